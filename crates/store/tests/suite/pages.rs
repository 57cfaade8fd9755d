//! Pages of a committee's records: together they have every record, however early each ends.

use crate::{DIR, entry};
use quorate_store::{Key, Options, Run, SimDisk, Snapshot, Store, key};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Follows the pages to the end, and holds each to its own range.
pub fn all_pages(
    archive: &Snapshot,
    committee: u32,
    limit: usize,
    most_reads: usize,
) -> Vec<(Key, Vec<u8>)> {
    let (mut after, mut all) = (key(committee, 0, &[0; 32]), Vec::new());
    loop {
        let page = archive.page(&after, limit, most_reads).unwrap();
        let is_within = |key: &Key| after < *key && page.end.is_none_or(|end| *key <= end);
        assert!(page.records.len() <= limit && page.records.iter().all(|it| is_within(&it.0)));
        all.extend(page.records.iter().cloned());
        let Some(end) = page.end else { return all };
        assert!(end > after, "a page made no progress");
        after = end;
    }
}

/// The first volume is full before the store writes summaries, the second has runs with and without.
#[test]
fn no_page_skips_a_record_that_was_archived_long_after_its_stamp() {
    for seed in 0..4 {
        let (disk, mut rng) = (Arc::new(SimDisk::new(seed)), SmallRng::seed_from_u64(seed));
        let mut store = Store::open(disk, DIR, Options::default()).unwrap().0;
        let mut expected = BTreeMap::new();
        for index in 1..=1100 {
            (index == 300).then(|| store.write_summaries());
            let mut run = Run::new();
            for _ in 0..rng.random_range(1..4) {
                // Committee 0 is busy, and each later one is quieter. A few keys come twice.
                let committee = 9 - rng.random_range(1..1024u32).ilog2();
                let age = if rng.random_ratio(1, 10) { rng.random_range(0..index) } else { 0 };
                let key = key(committee, index - age, &[rng.random_range(1..3); 32]);
                run.push(&key, &entry(index));
                expected.entry(key).or_insert(entry(index));
            }
            store.append(1, index, b"entry");
            store.checkpoint(1, index, 0, index, "state", run);
            // The last runs are still in the queue.
            (index < 1097).then(|| store.flush().unwrap());
        }
        for (limit, most_reads) in [(7, 1), (1000, 5), (40, 256)] {
            let paged = (0..11).flat_map(|it| all_pages(&store.snapshot(1), it, limit, most_reads));
            assert!(paged.eq(expected.clone()), "seed {seed}: {limit} in {most_reads} reads");
        }
    }
}
