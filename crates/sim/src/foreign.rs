//! Entries of another log in a sound file, as an earlier release's copy left them.

use crate::world::DAWN_MS;
use bytes::Bytes;
use quorate_core::LOG_DIR;
use quorate_store::{Disk, GroupId, Options, SimDisk, Store, Supply};
use std::sync::Arc;

/// An entry begins with a version, and with its index and term as varints.
fn term_of(entry: &[u8]) -> std::ops::Range<usize> {
    let mut ends = (1..entry.len()).filter(|at| entry[*at] < 128).map(|at| at + 1);
    ends.next().expect("an index")..ends.next().expect("a term")
}

pub(crate) fn have_one_term(one: &[u8], other: &[u8]) -> bool {
    one[term_of(one)] == other[term_of(other)]
}

/// As the leader of the term before or after might have logged it.
pub fn in_another_term(entry: &[u8]) -> Bytes {
    let mut foreign = entry.to_vec();
    foreign[term_of(entry).start] ^= 1;
    foreign.into()
}

/// As a leader that never got the vote would have logged there.
pub fn without_the_vote(entry: &[u8]) -> Bytes {
    const MARKER: u8 = 3;
    [&entry[..term_of(entry).end], &[MARKER]].concat().into()
}

/// Moves the batch's first date, which is a varint of six bytes, by 128 ms.
pub fn at_another_time(entry: &[u8]) -> Bytes {
    let upper_half = [21, 28, 35].map(|shift| (DAWN_MS >> shift) as u8 & 127);
    let is_date = |it: &[u8]| (0..3).all(|nth| it[3 + nth] & 127 == upper_half[nth]);
    let mut entry = entry.to_vec();
    let date = entry.windows(6).position(is_date).expect("a date");
    entry[date + 1] ^= 1;
    entry.into()
}

fn open(disk: &SimDisk) -> Option<Store> {
    Some(Store::open(Arc::new(disk.clone()), LOG_DIR, Options::default()).ok()?.0)
}

/// What a stopped node's log holds. To open it changes nothing on that disk.
pub(crate) fn copy_of_log(disk: &SimDisk) -> Store {
    let copy = SimDisk::new(0);
    copy.restore(&disk.snapshot());
    open(&copy).expect("it opens")
}

/// Has a stopped node's store write a segment anew, with `foreign` in the place of one entry.
/// It changes nothing, and returns false, unless that entry is in a sealed segment that can be written so.
pub(crate) fn plant(disk: &SimDisk, group: GroupId, index: u64, foreign: &Bytes) -> bool {
    let (image, lender) = (disk.snapshot(), copy_of_log(disk));
    let is_segment = |path: &String| path.starts_with(LOG_DIR) && path.ends_with(".log");
    let mut sealed = Vec::from_iter(disk.files().into_iter().map(|it| it.0).filter(is_segment));
    sealed.pop();
    let rewrite = |path: &String| {
        disk.remove(path).expect("it exists");
        _ = disk.remove(&path.replace(".log", ".twin"));
        let mut store = open(disk)?;
        store.flush().expect("the disk is sound");
        store.wants().iter().find(|it| it.0 == group && it.1.entries().contains(&index))?;
        while let Some((of, want)) = store.wants().into_iter().next() {
            let Supply::Entries(mut entries) = lender.lend(of, &want).run() else { return None };
            let own = want.entries().zip(&mut entries).filter(|it| (of, it.0) == (group, index));
            own.for_each(|(_, entry)| *entry = foreign.clone());
            store.supply(of, &want, Supply::Entries(entries)).then_some(())?;
            store.flush().expect("the disk is sound");
        }
        (store.entry(group, index).ok()? == foreign && store.health().damaged == 0).then_some(())
    };
    sealed.iter().any(|path| rewrite(path).ok_or_else(|| disk.restore(&image)).is_ok())
}
