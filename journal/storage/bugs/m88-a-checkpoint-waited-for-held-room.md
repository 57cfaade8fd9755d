# M88: a checkpoint waited for room that its node held

**Found by** a model tester, on real processes. It came with the second fix of [M63](m63-votes-used-up-the-last-room.md).

**How it showed.** One open decision kept 28 MiB of log, and another program left each disk 9.7 MiB. The decision expired, but nothing was ever freed.
In a second case, which was no regression, a checkpoint of 8 MB did not fit in the 16 MiB that a node gives back.

**Cause.** A checkpoint of any size had to leave 10 MiB free, and the node gave back its spare room only at 9. That room also had one size, whatever the checkpoints'.

**Fix.** The checkpoint that archives the last items need leave only an eighth of what is free above the headroom. The spare room grows by what the next checkpoints need, and is given back as soon as they would not fit.
While anything is open, a checkpoint leaves room for a whole second one, and not only for the archive.

**What failed.** At first every checkpoint had that small margin. The tester's scripts passed, but the simulator's disks stayed full.

**Tests.** `full_disks::disks_that_are_just_above_their_headroom_take_the_small_checkpoint_that_frees_them`, and `a_disk_that_is_already_low_holds_room_for_its_checkpoints` in the node's `ballast.rs`.

**Cost.** A node holds about twice its checkpoints more of its disk, at their largest since it last gave that back.
