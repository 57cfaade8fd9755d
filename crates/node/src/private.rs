//! Secrets and state are for their owner alone.

use anyhow::{Context, Result};
use rustix::process::geteuid;
use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

const GROUP_AND_OTHERS: u32 = 0o077;

/// Replaces a file with one that only its owner can read, unless that is another user who shares it.
pub fn write(path: &Path, text: &str) -> Result<()> {
    restrict(path)?;
    quorate_files::replace(path, text, quorate_files::For::Program)
}

/// Takes every permission on `path` from all but its owner, if it exists and is ours. What belongs
/// to another user, such as a mounted volume or a key that root shares with a group, is theirs to guard.
pub fn restrict(path: &Path) -> Result<()> {
    let attempt = || {
        let found = fs::metadata(path)?;
        // A device or a pipe is not where the secret is kept.
        let is_ours = found.uid() == geteuid().as_raw() && (found.is_file() || found.is_dir());
        if is_ours && found.mode() & GROUP_AND_OTHERS != 0 {
            fs::set_permissions(path, Permissions::from_mode(found.mode() & !GROUP_AND_OTHERS))?;
        }
        io::Result::Ok(())
    };
    match attempt() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot make {} private", path.display())),
    }
}
