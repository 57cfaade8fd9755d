//! One page of a committee's records, for a bounded number of reads.
//!
//! A quiet committee's next record may lie in any later run. So a page takes volumes and runs in the order
//! of the least stamp that it could want from each, and may stop before any of them. It then has every
//! record below that stamp, however late a long-lived one was archived, and says that it ends there.

use super::volume::{Volume, runs_with, search_run};
use super::{Key, Place, Run, Search, Stamps, committee, key, stamp};
use crate::Error;
use crate::files::{Dir, FileName, OpenFile};
use quorate_planted::planted;
use std::collections::BTreeMap;

/// Some of one committee's archived records, in key order.
#[derive(Debug)]
pub struct Page {
    /// Every record from the page's start up to its end.
    pub records: Vec<(Key, Vec<u8>)>,
    /// The key at which the page ends, unless there is nothing more. That key is past the start, and may be no
    /// record's.
    pub end: Option<Key>,
}

enum Unread<'a> {
    Volume(&'a Volume),
    Run(OpenFile, Stamps, u64),
}

/// Up to `limit` records after `after`, of its committee. `queued` are the runs that are in no volume yet.
///
/// It reads `most_reads` volumes and runs, beside those that span its start. Counting those too could
/// keep it from ever getting further.
pub fn read_page<'a>(
    dir: &Dir,
    (volumes, queued): (&[Volume], impl Iterator<Item = &'a Run>),
    after: &Key,
    limit: usize,
    mut most_reads: usize,
) -> Result<Page, Error> {
    let (committee, start) = (committee(after), stamp(after));
    let last_at = |stamp| key(committee, stamp, &[u8::MAX; 32]);
    // The record at `after` itself may be among those found.
    let mut search = Search::new(*after, last_at(u64::MAX), limit.saturating_add(1));
    search.place = (volumes.len(), 0);
    queued.for_each(|run| search.offer_run(run));
    let mut unread = BTreeMap::<(u64, Place), _>::new();
    for (nth, volume) in volumes.iter().enumerate() {
        let least = volume.stamps.least_from(start);
        let least = least.filter(|it| *it > start || !planted!("page-skips-late-records"));
        unread.extend(least.map(|least| ((least, (nth, 0)), Unread::Volume(volume))));
    }
    let mut end = None;
    while let Some(((least, place), next)) = unread.pop_first() {
        if least > stamp(&search.high) {
            break;
        }
        if let Some(before) = least.checked_sub(1).map(last_at).filter(|before| before > after) {
            if most_reads == 0 {
                end = Some(before);
                break;
            }
            most_reads -= 1;
        }
        match next {
            Unread::Volume(volume) => {
                let file = dir.open(FileName::Volume(volume.number))?;
                for (nth, stamps, offset) in runs_with(&file, volume, committee)? {
                    if let Some(least) = stamps.least_from(start) {
                        unread.insert(
                            (least, (place.0, nth)),
                            Unread::Run(file.clone(), stamps, offset),
                        );
                    }
                }
            }
            Unread::Run(file, stamps, offset) => {
                search.place = place;
                search_run(&file, &stamps, offset, &mut search)?;
            }
        }
    }
    let mut records = search.into_records();
    records.retain(|(key, _)| key != after && end.is_none_or(|end| *key <= end));
    records.truncate(limit);
    let last = records.last().filter(|_| records.len() == limit).map(|(key, _)| *key);
    Ok(Page { records, end: last.or(end) })
}
