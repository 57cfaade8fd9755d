//! The keys that were lately found sound.
//!
//! To check one costs as much as five signatures, and a proposal repeats nearly all the keys of the epoch
//! that it would replace.

use crate::{Engine, PublicKey};
use foldhash::HashSet;
use std::sync::{Mutex, MutexGuard};

/// What a key takes in a set that has just doubled.
const KEY_BYTES: usize = 80;
/// Room for the members and guardians of the largest epoch.
const LEAST_KEYS: usize = 2048;

pub(super) struct SoundKeys {
    /// Once the first is full it replaces the second. A key that is found only there joins the first again.
    sets: Mutex<[HashSet<PublicKey>; 2]>,
    keys_per_set: usize,
}

impl SoundKeys {
    pub fn within(bytes: usize) -> Self {
        Self { sets: Mutex::default(), keys_per_set: LEAST_KEYS.max(bytes / 2 / KEY_BYTES) }
    }

    pub fn are_enrollable(&self, engine: Engine, keys: &[&PublicKey]) -> Vec<bool> {
        let sets = self.lock();
        let mut verdicts = Vec::from_iter(keys.iter().map(|key| sets[0].contains(*key)));
        let unlisted = (0..keys.len()).filter(|at| !verdicts[*at]);
        let (older, strangers): (Vec<_>, Vec<_>) =
            unlisted.partition(|at| sets[1].contains(keys[*at]));
        drop(sets);
        let judged = engine.are_enrollable(&Vec::from_iter(strangers.iter().map(|at| keys[*at])));
        let sound = strangers.into_iter().zip(judged).filter(|it| it.1).map(|it| it.0);
        let mut sets = self.lock();
        for at in older.into_iter().chain(sound) {
            if sets[0].len() >= self.keys_per_set {
                sets.swap(0, 1);
                sets[0].clear();
            }
            sets[0].insert(*keys[at]);
            verdicts[at] = true;
        }
        verdicts
    }

    fn lock(&self) -> MutexGuard<'_, [HashSet<PublicKey>; 2]> {
        self.sets.lock().expect("no panic under the lock")
    }
}

#[test]
fn only_sound_keys_are_remembered_and_no_more_than_fit() {
    let memory = SoundKeys { sets: Mutex::default(), keys_per_set: 8 };
    let key = |seed| match seed % 5 {
        0 => PublicKey::from_bytes(&[seed; 32]).unwrap(),
        _ => crate::SecretKey::from_seed([seed; 32]).public_key(),
    };
    let keys = Vec::from_iter((0..60).map(key));
    for some in keys.windows(12) {
        let expected = Vec::from_iter(some.iter().map(|it| it.check_enrollable().is_ok()));
        assert_eq!(memory.are_enrollable(Engine::chosen(), &Vec::from_iter(some)), expected);
        let sets = memory.lock();
        assert!(!sets[0].is_empty() && sets.iter().all(|it| it.len() <= 8));
    }
}
