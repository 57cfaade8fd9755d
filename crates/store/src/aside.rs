//! Keeping what a node is about to give up, where only an operator will delete it.

use crate::disk::is_unreadable;
use crate::files::{Dir, FileName};
use crate::unread::Gaps;
use crate::{Disk, File};
use std::io::{self, ErrorKind};

const COPY_BYTES: u64 = 1 << 20;

/// `<dir>.aside-N`, for the least N that holds nothing.
pub fn unused_name(disk: &dyn Disk, dir: &str) -> io::Result<String> {
    let mut number = 1;
    loop {
        let name = format!("{dir}.aside-{number}");
        if disk.list(&name)?.is_empty() {
            return Ok(name);
        }
        number += 1;
    }
}

/// Makes `to` a store like this one. The first `size` bytes of the tail segment are copied, and the
/// other files are shared by hard links, but for the twins, which go on changing. Running it again after a failure is harmless.
pub fn keep(dir: &Dir, original: &dyn File, tail: FileName, size: u64, to: &str) -> io::Result<()> {
    let disk = &dir.disk;
    let copy = disk.create(&format!("{to}/{tail}"))?;
    for offset in (0..size).step_by(COPY_BYTES as usize) {
        let mut bytes = vec![0; COPY_BYTES.min(size - offset) as usize];
        match dir.unread.read((tail, original), offset, &mut bytes, Gaps::Fail) {
            // The copy gets zeros for bytes that the original may yet give.
            Err(error) if is_unreadable(&error) => {
                link(dir, tail, &format!("{to}/{tail}.unread"))?;
                dir.unread.read((tail, original), offset, &mut bytes, Gaps::AreZeros)?;
            }
            result => result?,
        }
        copy.write_at(offset, &bytes)?;
    }
    copy.sync()?;
    let names = disk.list(&dir.path)?.into_iter().filter_map(|name| FileName::parse(&name));
    for name in names.filter(|name| !matches!(name, FileName::Twin(_))) {
        link(dir, name, &format!("{to}/{name}"))?;
    }
    disk.sync_dir(to)
}

/// Gives a file a second name, unless that is taken or the file is gone, as the other lane may have seen to.
pub fn link(dir: &Dir, name: FileName, to: &str) -> io::Result<()> {
    match dir.disk.link(&dir.path_of(name), to) {
        Err(why) if [ErrorKind::AlreadyExists, ErrorKind::NotFound].contains(&why.kind()) => Ok(()),
        result => result,
    }
}
