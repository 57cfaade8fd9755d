//! What one seed makes happen.

use crate::service::Temper;
use crate::world::{Kind, TIMEOUT, World};
use quorate_executor::machine::{PATIENCE, Rules};
use quorate_executor::record::{Key, Record};
use quorate_protocol::{Id, Millis, Name};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeSet;

const KEYS: u8 = 4;
/// What the steps of one payment take, when no answer is slow.
const PROMPT: Millis = 200;

/// Returns what it has come to. With `restores`, committees lose epochs in the storm.
pub fn play(seed: u64, restores: bool) -> BTreeSet<&'static str> {
    let mut rng = StdRng::seed_from_u64(seed);
    let kinds =
        [Kind::PerPayment, Kind::PerPayment, Kind::Sequential, Kind::Threaded, Kind::Batches];
    let kind = *kinds.choose(&mut rng).unwrap();
    let mut rules = match kind {
        Kind::PerPayment => Rules::per_payment(rng.random_range(1..=8)),
        Kind::Sequential | Kind::Threaded => Rules::long_lived(),
        Kind::Batches => Rules { places: rng.random_range(2..=16), ..Rules::batches() },
    };
    // Small bounds, so that a short run meets them.
    (rules.window, rules.long_queue) = (rng.random_range(8..200), rng.random_range(2..30));
    rules.proven_ahead = rng.random_range(1..20);
    rules.marked_ahead = rules.marked_ahead.min(rules.proven_ahead);
    let mut world = World::new(seed, rng.random_range(1..=3), kind, rules);
    world.page_span = rng.random_range(4..60);
    for _ in 0..rng.random_range(1..25) {
        let tempers = [Temper::Sound, Temper::Sound, Temper::Hangs, Temper::Fails, Temper::Fickle];
        let committee = world.service.found(*tempers.choose(&mut rng).unwrap());
        world.service.committee(committee).is_pinned = rng.random_ratio(7, 8);
    }
    world.storm(restores);
    world.calm();
    world.mend();
    world.note_outlived_releases();
    world.marks
}

impl World {
    fn any_committee(&mut self) -> Name {
        *self.service.committees.keys().choose(&mut self.rng).unwrap()
    }

    /// Mostly one that is about to start, since there an order can race.
    fn any_approval(&mut self) -> Option<Id> {
        let committee = self.any_committee();
        let mut stored = self.disk.values().filter_map(|record| match record {
            Record::Waiting(it) | Record::Held(it, _) if it.committee == committee => Some(it.id),
            _ => None,
        });
        match self.rng.random_range(0..4) {
            0 => self.service.approvals.keys().choose(&mut self.rng).copied(),
            1 => stored.choose(&mut self.rng),
            _ => stored.nth(self.rng.random_range(0..3)),
        }
    }

    fn approve_some(&mut self, committee: Name) {
        let most = *[1, 3, 40].choose(&mut self.rng).unwrap();
        for _ in 0..self.rng.random_range(1..=most) {
            let key = self.rng.random_range(0..KEYS);
            self.approve(committee, key);
        }
    }

    fn storm(&mut self, restores: bool) {
        self.is_stormy = true;
        let (loses_data, mut committee) = (self.rng.random_ratio(1, 3), self.any_committee());
        for _ in 0..200 {
            // Troubles come in runs, so that one meets a payment which another has set going.
            if self.rng.random_ratio(1, 2) {
                committee = self.any_committee();
            }
            let (now, shard) = (self.now, self.service.shard_of(committee) as usize);
            let (count, key) = (self.rng.random_range(1..20), self.rng.random_range(0..KEYS));
            match self.rng.random_range(0..100) {
                0..35 => self.approve_some(committee),
                35..38 => self.service.end(committee, None),
                38..44 => self.service.set_frozen(committee, true, now),
                44..56 => self.service.set_frozen(committee, false, now),
                56..61 => self.service.revoke(committee, key, now),
                61..63 => self.service.committee(committee).is_pinned = true,
                63..75 => self.any_approval().into_iter().for_each(|id| self.skip(id)),
                75..83 => {
                    self.any_approval().into_iter().for_each(|id| self.release(id, key > 0, 0))
                }
                83..87 => self.crash(),
                87..89 => self.stop(),
                89..91 => self.service.shards[shard].away_until = now + 300 * count as Millis,
                91..93 => self.end_hangs(),
                93 if loses_data => self.service.drop_oldest(shard, count),
                94 if loses_data => self.service.lose_newest(shard, count),
                95.. if restores => self.restore(committee, count),
                _ => {}
            }
            if self.life.is_none() && self.rng.random_ratio(2, 3) {
                (self.rules.once, self.rules.allow_gaps) =
                    (self.rng.random_ratio(1, 4), self.rng.random());
                self.start();
            }
            let most = *[3, 20, 200, 1000].choose(&mut self.rng).unwrap();
            let pause = self.rng.random_range(0..most);
            self.run_for(pause);
        }
        self.is_stormy = false;
    }

    /// Some of what waits is released first, and afterwards keys are revoked in the epochs that were lost.
    fn restore(&mut self, committee: Name, count: usize) {
        for id in
            self.service.committees[&committee].approvals.clone().into_iter().rev().take(count)
        {
            let has_keys = self.rng.random();
            self.release(id, has_keys, if has_keys { 3_600_000 } else { 0 });
        }
        self.run_for(1);
        self.service.lose_epochs(committee, count as u64);
        let key = self.rng.random_range(0..KEYS);
        self.service.revoke(committee, key, self.now);
    }

    fn stop(&mut self) {
        if let Some(life) = &mut self.life {
            life.machine.stop();
            life.is_stopping = true;
        }
    }

    /// A new committee waits for no other, although those hang, fail and flood, and a shard is away.
    fn calm(&mut self) {
        self.crash();
        (self.rules.once, self.rules.allow_gaps) = (false, true);
        let others = Vec::from_iter(self.service.committees.keys().copied());
        let crowd = Vec::from_iter(
            (0..self.rng.random_range(0..30)).map(|_| self.service.found(Temper::Hangs)),
        );
        let sound = self.service.found(Temper::Sound);
        let shard = self.service.shard_of(sound) as usize;
        self.service.shards[shard].away_until = 0;
        self.start();
        // A program that takes one line at a time cannot go round a hang, and one job is shared by all.
        let has_room = self.rules.places > 1 || self.kind == Kind::Threaded;
        // It reads the feed in order, and a window of it each second at least.
        let backlog = self.service.approvals.len() / self.rules.window + 2;
        self.run_for(backlog as Millis * (PATIENCE + PROMPT) + TIMEOUT);
        crowd.iter().for_each(|it| self.approve(*it, 0));
        self.run_for(20);
        let next = (shard + 1) % self.service.shards.len();
        if next != shard && self.rng.random() {
            self.service.shards[next].away_until = Millis::MAX;
        }
        self.run_for(2 * PATIENCE);
        for round in 0..10 {
            let other = *others.choose(&mut self.rng).unwrap();
            self.approve(other, 0);
            if let Some(id) =
                self.any_approval().filter(|it| self.service.approvals[it].committee != sound)
            {
                self.skip(id);
            }
            self.approve(sound, 0);
            // The feed may wait once for room, and the place that is kept may have just been taken.
            self.run_for(2 * PATIENCE + PROMPT);
            assert!(
                !has_room || self.unpaid(sound) == 0,
                "{sound} is sound, and was kept waiting in round {round}"
            );
            self.check_skips_have_ended();
        }
    }

    fn mend(&mut self) {
        for committee in Vec::from_iter(self.service.committees.keys().copied()) {
            self.service.set_frozen(committee, false, self.now);
            let committee = self.service.committee(committee);
            (committee.temper, committee.is_pinned) = (Temper::Sound, true);
        }
        self.service.shards.iter_mut().for_each(|shard| shard.away_until = 0);
        self.end_hangs();
        let is_left = |key: &Key| matches!(key, Key::Waiting(_) | Key::Backlog(_));
        // The longest pause after a failure is a minute.
        for _ in 0..30 {
            self.run_for(5000);
            if self.unaccounted().is_none() && !self.disk.keys().any(is_left) {
                return;
            }
        }
        panic!(
            "{:?} was skipped in silence, or {:?} is left",
            self.unaccounted(),
            self.disk.keys().find(|it| is_left(it))
        );
    }
}
