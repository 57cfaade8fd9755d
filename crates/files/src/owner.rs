//! Whose a file is that has just been made.

use rustix::fs::{Mode, OFlags, XattrFlags, fsetxattr, getxattr};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

const ROOT: u32 = 0;
const ACCESS_LIST: &str = "system.posix_acl_access";
const MOST_ATTRIBUTE_BYTES: usize = 64 << 10;

/// Gives `new` the owner, the group, the mode and the access list of the file at `old`.
///
/// Only root can give a file away. So one that users share through its group passes to its last
/// writer, and it is an error if that writer cannot keep the group.
pub fn copy_access(old: &Path, new: &File) -> io::Result<()> {
    let (theirs, ours) = (fs::metadata(old)?, new.metadata()?);
    if ours.uid() != theirs.uid() {
        _ = fchown(new, Some(theirs.uid()), None);
    }
    let group_matters = (theirs.mode() >> 3) & 0o7 != theirs.mode() & 0o7;
    if ours.gid() != theirs.gid()
        && let Err(why) = fchown(new, None, Some(theirs.gid()))
        && group_matters
    {
        return Err(io::Error::other(format!("it would lose its group, {}: {why}", theirs.gid())));
    }
    let mut list = vec![0; MOST_ATTRIBUTE_BYTES];
    if let Ok(length) = getxattr(old, ACCESS_LIST, &mut list[..]) {
        fsetxattr(new, ACCESS_LIST, &list[..length], XattrFlags::empty())?;
    }
    new.set_permissions(theirs.permissions())
}

/// If root has made `new` in another user's folder, it becomes that user's.
pub(crate) fn hand_over(new: &File, folder: &Path) -> io::Result<()> {
    let theirs = fs::metadata(folder)?;
    if new.metadata()?.uid() == ROOT && theirs.uid() != ROOT {
        fchown(new, Some(theirs.uid()), Some(theirs.gid()))?;
    }
    Ok(())
}

/// The other user may have put a link in its place by now, so none is followed.
pub(crate) fn hand_over_folder(new: &Path) -> io::Result<()> {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    hand_over(&rustix::fs::open(new, flags, Mode::empty())?.into(), &new.with_file_name("."))
}
