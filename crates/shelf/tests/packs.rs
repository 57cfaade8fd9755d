//! Packs in two stores that fail, forget and lie.

use bytes::Bytes;
use quorate_crypto::Hash;
use quorate_shelf::{Cached, Error, InMemory, Key, List, Objects, Shelf, Sizes};
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const ENTRIES_PER_PACK: u64 = 5;

struct Rig {
    stores: [Arc<InMemory>; 2],
    list: List,
}

fn entry(index: u64) -> Bytes {
    format!("payload {index};").repeat(index as usize % 3 * 3000).into()
}

impl Rig {
    fn with(packs: u64) -> Self {
        let mut rig = Self { stores: Default::default(), list: List::default() };
        rig.cold().label_stores().unwrap();
        (0..packs).for_each(|_| rig.add(rig.list.last() + 1));
        rig
    }

    fn add(&mut self, first: u64) {
        let (shelf, entries) = (self.cold(), (first..first + ENTRIES_PER_PACK).map(entry));
        let pack = shelf.pack(&self.list, first, &Vec::from_iter(entries));
        shelf.put(7, &pack).and_then(|()| shelf.read_back(7, &pack)).unwrap();
        self.list.push(pack.reference);
    }

    /// A shelf with an empty cache.
    fn cold(&self) -> Shelf {
        self.with_key(1)
    }

    fn with_key(&self, key: u8) -> Shelf {
        let stores = self.stores.clone().map(|it| it as Arc<dyn Objects>);
        let stores = ["a", "b"].map(|it| it.parse().unwrap()).into_iter().zip(stores).collect();
        Shelf::new(
            Hash::ZERO,
            Key::new(&[key; 32]),
            stores,
            Sizes { fan_out: 3, ..Sizes::default() },
        )
    }

    fn read(&self, index: u64) -> Cached {
        let shelf = self.cold();
        _ = shelf.fetch(7, &self.list, index);
        shelf.cached(&self.list, index)
    }

    fn assert_whole(&self, from: u64) {
        (from..=self.list.last())
            .for_each(|it| assert_eq!(self.read(it), Cached::Entry(entry(it))));
    }
}

#[test]
fn every_entry_is_found_through_the_tree_and_a_hole_is_unlisted() {
    let mut rig = Rig::with(26);
    rig.assert_whole(1);
    rig.add(200);
    assert_eq!((rig.list.unbroken(), rig.list.newest().unwrap().height), (200..205, 3));
    assert_eq!([131, 199, 205].map(|it| rig.read(it)), [const { Cached::Unlisted }; 3]);
    assert_eq!(
        [1, 130, 200].map(|it| rig.read(it)),
        [1, 130, 200].map(|it| Cached::Entry(entry(it)))
    );
}

#[test]
fn a_pack_is_encrypted_and_always_has_the_same_bytes() {
    let [one, other] = [Rig::with(3), Rig::with(3)];
    assert_eq!(*one.stores[0].objects(), *other.stores[0].objects());
    assert!(one.stores[0].objects().values().all(|it| !it.windows(7).any(|it| it == b"payload")));
    assert!(matches!(one.with_key(2).fetch(7, &one.list, 1), Err(Error::Mislabelled(_))));
    // Stored packs depend on these bytes for years.
    assert_eq!(
        one.list.newest().unwrap().hash.to_string(),
        "dc2c2c9f930ea6415d139016a73ba6f8fb784f1e7de922d2d03cbf792651b6c6"
    );
}

#[test]
fn one_store_that_is_emptied_altered_or_shuffled_changes_no_entry_and_is_mended() {
    type Spoil = fn(&mut Vec<Bytes>);
    let spoils: [Spoil; 5] = [
        Vec::clear,
        |all| all.rotate_left(1),
        |all| all.iter_mut().for_each(|it| it.truncate(it.len() / 2)),
        |all| all.iter_mut().for_each(|it| *it = [&it[..], b"more"].concat().into()),
        |all| {
            all.iter_mut()
                .for_each(|it| *it = [&it[..999], &[!it[999]], &it[1000..]].concat().into())
        },
    ];
    for spoil in spoils {
        let rig = Rig::with(9);
        let sound = rig.stores[0].objects().clone();
        let mut objects = Vec::from_iter(sound.values().cloned());
        objects.pop().expect("the label comes last");
        spoil(&mut objects);
        rig.stores[0].lose_packs();
        rig.stores[0].objects().extend(sound.keys().cloned().zip(objects));
        rig.assert_whole(1);
        let (shelf, mut next) = (rig.cold(), 1);
        while let Some(pack) = shelf.find(7, &rig.list, next).unwrap() {
            let found = shelf.scrub(7, pack);
            assert_eq!(found.bad, ["a".parse().unwrap()]);
            shelf.put_in(found.bad[0], 7, &found.good.unwrap()).unwrap();
            next = pack.last + 1;
        }
        assert_eq!(*rig.stores[0].objects(), sound);
    }
}

#[test]
fn another_timelines_pack_under_the_same_name_is_not_believed() {
    let rig = Rig::with(1);
    let rival = rig.cold().pack(&List::default(), 1, &[6, 7, 8, 9, 10].map(|it| entry(it - 2)));
    let name = rig.stores[0].objects().keys().next().unwrap().clone();
    rig.cold().put(7, &rival).unwrap();
    let forged = rig.stores[0].objects().iter().find(|it| *it.0 != name).unwrap().1.clone();
    assert_eq!(rival.reference.table_bytes, rig.list.newest().unwrap().table_bytes);
    rig.stores[0].objects().insert(name, forged);
    rig.assert_whole(1);
}

#[test]
fn an_entry_is_lost_only_if_every_store_says_so() {
    let rig = Rig::with(1);
    rig.stores[0].lose_packs();
    rig.stores[1].is_down.store(true, Relaxed);
    assert_eq!(rig.read(2), Cached::Unknown);
    rig.stores[1].is_down.store(false, Relaxed);
    rig.assert_whole(1);
    rig.stores[1].objects().clear();
    assert_eq!(rig.read(2), Cached::Unknown, "it may be the wrong place");
    rig.cold().label_stores().unwrap();
    assert_eq!(rig.read(2), Cached::Lost);
    let (pack, shelf) = (*rig.list.newest().unwrap(), rig.cold());
    assert!(shelf.remake(7, pack, &[1, 2, 3, 4, 6].map(entry)).is_none());
    shelf.put(7, &shelf.remake(7, pack, &[1, 2, 3, 4, 5].map(entry)).unwrap()).unwrap();
    rig.assert_whole(1);
}

#[test]
fn a_copy_that_its_store_cannot_read_is_bad_but_not_known_to_be_lost() {
    let rig = Rig::with(1);
    let (pack, shelf) = (*rig.list.newest().unwrap(), rig.cold());
    let object = rig.stores[0].objects().keys().next().unwrap().clone();
    rig.stores[0].unreadable().insert(object);
    let found = shelf.scrub(7, pack);
    assert_eq!((found.bad, found.failures.len()), (vec!["a".parse().unwrap()], 0));
    assert!(!shelf.is_everywhere(7, &pack).unwrap());
    rig.stores[1].lose_packs();
    assert_eq!(rig.read(2), Cached::Unknown);
    assert!(matches!(shelf.any_good_copy(7, pack), Err(Error::Unreadable(..))));
    rig.stores[0].is_down.store(true, Relaxed);
    assert_eq!(shelf.scrub(7, pack).bad, ["b".parse().unwrap()]);
    assert!(matches!(shelf.any_good_copy(7, pack), Err(Error::Failed(..))));
}

/// It adds up how long its callers would have waited.
#[derive(Default)]
struct Hanging(Mutex<Duration>);

impl Objects for Hanging {
    fn put(&self, name: &str, _: Bytes, patience: Duration) -> io::Result<()> {
        self.delete(name, patience)
    }

    fn get(&self, name: &str, _: Range<u64>, patience: Duration) -> io::Result<Option<Bytes>> {
        self.delete(name, patience).map(|()| None)
    }

    fn delete(&self, _: &str, patience: Duration) -> io::Result<()> {
        *self.0.lock().unwrap() += patience;
        Err(io::ErrorKind::TimedOut.into())
    }
}

#[test]
fn a_hanging_store_delays_the_search_for_good_copies_once_and_briefly() {
    let rig = Rig::with(20);
    for (hangs, sound, store) in [("a", "b", 1), ("b", "a", 0)] {
        let hanging = Arc::<Hanging>::default();
        let stores: [(_, Arc<dyn Objects>); 2] =
            [(hangs, hanging.clone()), (sound, rig.stores[store].clone())];
        let stores = stores.map(|(name, it)| (name.parse().unwrap(), it)).into();
        let shelf = Shelf::new(Hash::ZERO, Key::new(&[1; 32]), stores, Sizes::default());
        for first in (1..=rig.list.last()).rev().step_by(ENTRIES_PER_PACK as usize) {
            let pack = shelf.find(7, &rig.list, first).unwrap().unwrap();
            assert_eq!(shelf.any_good_copy(7, pack).unwrap().reference, pack);
        }
        assert!(*hanging.0.lock().unwrap() < Duration::from_secs(1));
    }
}

#[test]
fn one_place_does_not_pass_for_two_stores() {
    let store = Arc::<InMemory>::default();
    let rig = Rig { stores: [store.clone(), store], list: List::default() };
    assert!(matches!(rig.cold().label_stores(), Err(Error::Mislabelled(_))));
    let pack = rig.cold().pack(&rig.list, 1, &[entry(1)]);
    assert!(matches!(rig.cold().put(7, &pack), Err(Error::Mislabelled(_))));
    rig.cold().put_in("a".parse().unwrap(), 7, &pack).unwrap();
    assert!(matches!(rig.cold().read_back(7, &pack), Err(Error::Mislabelled(_))));
}

#[test]
fn a_store_that_keeps_nothing_fails_the_read_back() {
    let rig = Rig::with(0);
    rig.stores[1].drops_puts.store(true, Relaxed);
    let pack = rig.cold().pack(&rig.list, 1, &[entry(1)]);
    rig.cold().put(7, &pack).unwrap();
    assert!(
        matches!(rig.cold().read_back(7, &pack), Err(Error::NotKept(it)) if it.as_str() == "b")
    );
}

#[test]
fn deleting_what_has_expired_keeps_the_rest_and_can_break_off() {
    let rig = Rig::with(20);
    let expired = || rig.cold().expired(7, &rig.list, 58).unwrap();
    for left in (1..=11).rev() {
        assert_eq!(expired().len(), left);
        rig.cold().delete(7, &expired()[0]).unwrap();
    }
    assert_eq!((expired().len(), rig.stores[1].objects().len()), (0, 10));
    rig.assert_whole(56);
}
