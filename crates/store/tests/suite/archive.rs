//! Searches of the archive.

use crate::{DIR, entry, files_ending, fill, open, remove_durably, run_of, stamped};
use quorate_store::{Options, Run, SimDisk, Store, key};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

#[test]
fn searches_agree_with_one_sorted_map() {
    let (disk, mut rng) = (SimDisk::new(1), SmallRng::seed_from_u64(1));
    let (mut store, _) = Store::open(Arc::new(disk.clone()), DIR, Options::default()).unwrap();
    let mut all = BTreeMap::new();
    fill(&mut store, 1, 300);
    for index in 1..=300 {
        store.flush().unwrap();
        let mut run = Run::new();
        for _ in 0..if index % 20 == 0 { 2000 } else { 20 } {
            let oldest = if rng.random_ratio(1, 10) { 0 } else { index * 100 - 100 };
            let key =
                key(rng.random_range(0..4), rng.random_range(oldest..index * 100), &rng.random());
            let value = vec![rng.random(); if rng.random_ratio(1, 500) { 20_000 } else { 30 }];
            run.push(&key, &value);
            all.insert(key, value);
        }
        store.checkpoint(1, index, index, 1, entry(index), run);
    }
    assert_eq!(files_ending(&disk, ".archive").len(), 2);
    assert_eq!(files_ending(&disk, ".checkpoint").len(), 1);

    let keys: Vec<_> = all.keys().copied().collect();
    for _ in 0..300 {
        let at = rng.random_range(0..keys.len());
        let reach = 1 << rng.random_range(0..15);
        let (after, end) = (keys[at], keys[(at + reach).min(keys.len() - 1)]);
        assert_eq!(store.get(1, &after).unwrap().as_ref(), all.get(&after));
        let mut absent = after;
        absent[43] ^= 1;
        assert_eq!(store.get(1, &absent).unwrap(), None);

        let limit = rng.random_range(0..200);
        let expected = all.range((Excluded(after), Included(end))).take(limit);
        let expected: Vec<_> = expected.map(|(key, value)| (*key, value.clone())).collect();
        assert_eq!(store.scan(1, &after, &end, limit).unwrap(), expected);
    }
}

#[test]
fn one_old_record_does_not_make_its_run_cover_the_time_between() {
    let disk = SimDisk::new(2);
    let mut store = open(&disk);
    fill(&mut store, 1, 1);
    store.checkpoint(1, 1, 0, 1, entry(1), run_of((0..100).map(|n| 900_000 + 3 * n).chain([5])));
    store.flush().unwrap();
    remove_durably(&disk, &files_ending(&disk, ".archive")[0]);
    assert_eq!(store.get(1, &stamped(400_000)).unwrap(), None, "the file is not even opened");
    assert!(store.get(1, &stamped(5)).is_err());
}
