//! Disks that lose or spoil parts of their files.
