//! Each play ends in a schedule that single random acts would never add up to.

use super::{MEMORIES, NODES, Play, Reader};
use crate::script::Script;
use quorate_protocol::Choice;
use quorate_protocol::stream::FeedQuery;
use quorate_sim::Scenario;
use rand::Rng;

const HOUR_MS: u64 = 3_600_000;

impl Play {
    pub(super) fn end(&mut self) {
        self.script.skew(&Vec::from_iter(0..NODES), 0);
        // The shard's time may be 40 s ahead.
        self.script.world.sleep(45_000);
        match self.rng.random_range(0..80) {
            0 => self.outlive_the_lineage(),
            1..32 => self.roll_back_a_crash_loop(),
            _ => self.bring_back_an_overwritten_tail(),
        }
    }

    fn restart(&mut self) {
        self.script.restart(&Vec::from_iter(self.script.world.ids()));
        self.survey();
    }

    /// A fleet that is on hold refuses them.
    fn approve(&mut self, count: u32) {
        for _ in 0..count {
            let item = self.script.sign_open(0, HOUR_MS);
            self.script.send(0, item.request.clone()).ok();
            self.script.send(0, item.vote(Choice::Approve)).ok();
        }
        self.script.world.sleep(500);
        self.survey();
    }

    fn catch_up(&mut self, reader: &mut Reader) {
        while !self.read(reader) {}
    }

    /// A shard remembers its last 1,024 generations. So many starts are cheap only in a new fleet of one node.
    fn outlive_the_lineage(&mut self) {
        let mut lone = Scenario::calm(1, 1, 1);
        (lone.tuning.checkpoint_ms, lone.tuning.witness_segment_bytes) = (1000, 4096);
        lone.tuning.segment_bytes = 4096;
        self.script = Script::seeded(lone, self.rng.random());
        (self.feed, self.first_seen, self.went_back_at, self.restored_at) = Default::default();
        let reader = &mut self.hire(MEMORIES[0]);
        let item = self.script.sign_open(0, HOUR_MS);
        self.script.send(0, item.request.clone()).ok();
        let first = self.rng.random_range(100..900);
        for restarts in [first, 1030 - first] {
            for _ in 0..restarts {
                self.restart();
                self.script.world.sleep(if self.rng.random_ratio(1, 10) { 2000 } else { 0 });
            }
            self.catch_up(reader);
        }
        self.script.send(0, item.vote(Choice::Approve)).ok();
        self.approve(1);
        self.catch_up(reader);
    }

    /// A bookmark has room for eight ancestors, and generations in which nothing ended must take none of it.
    fn roll_back_a_crash_loop(&mut self) {
        self.restart();
        let reader = &mut self.hire(MEMORIES[0]);
        self.approve(2);
        let disks = self.script.back_up(&Vec::from_iter(0..NODES));
        for _ in 0..self.rng.random_range(1..4) {
            (0..self.rng.random_range(1..12)).for_each(|_| self.restart());
            self.approve(1);
        }
        self.catch_up(reader);
        self.went_back_at = self.script.world.now();
        self.script.restore(&disks);
        self.script.world.drop_frames();
        self.approve(0);
        let page = self.page(FeedQuery { after: Some(reader.bookmark), ..FeedQuery::default() });
        let starts_over = !page.endings.is_empty() || !page.withheld.is_empty();
        assert!(!starts_over || reader.told.is_empty(), "the reader starts over: {page:?}");
        self.catch_up(reader);
    }

    /// A leader that restarts drops such a tail, so the whole fleet comes back with its memory.
    fn bring_back_an_overwritten_tail(&mut self) {
        self.restart();
        self.resume_snapshots_for(0);
    }

    fn resume_snapshots_for(&mut self, more_ms: u64) {
        let reader = &mut self.hire(MEMORIES[0]);
        let (all, leader) = (Vec::from_iter(0..NODES), self.script.replicas(0)[0]);
        let (script, rng) = (&mut self.script, &mut self.rng);
        let count = rng.random_range(1..4);
        let tail = Vec::from_iter((0..count).map(|_| script.sign_open(0, HOUR_MS)));
        for item in tail.iter().filter(|_| rng.random()) {
            script.send(0, item.request.clone()).ok();
        }
        script.world.sleep(20);
        let requests = tail.iter().flat_map(|it| [it.request.clone(), it.vote(Choice::Approve)]);
        script.send_to_be_logged(leader, &Vec::from_iter(requests), 0);
        script.world.isolate(&[leader]);
        script.world.sleep(20);
        let snapshots = Vec::from_iter(all.iter().map(|id| script.world.snapshot(*id)));
        let taken_at = script.world.now();
        script.world.sleep(3000);
        script.world.cuts.clear();
        script.world.sleep(3000);
        let count = rng.random_range(1..4);
        self.approve(count);
        self.catch_up(reader);
        let lister = self.list(None);

        let world = &mut self.script.world;
        self.went_back_at = world.now();
        // No node is left to see a connection close.
        world.scenario.refusals = false;
        (0..).zip(&snapshots).for_each(|(id, it)| world.restore(id, it));
        world.drop_frames();
        self.script.skew(&all, taken_at as i64 - self.went_back_at as i64);
        self.script.world.sleep(self.rng.random_range(100..400) + more_ms);
        self.script.skew(&all, 0);
        self.restart();
        self.approve(1);
        self.catch_up(reader);
        self.list(Some(lister));
    }
}

#[test]
fn a_reader_skips_nothing_of_an_overwritten_tail_that_came_back_and_was_archived() {
    for seed in 0..8 {
        let mut play = super::new_play(seed);
        play.script.world.scenario.tuning.checkpoint_ms = 1000;
        play.restart();
        play.script.world.sleep(15_000);
        play.resume_snapshots_for(30_000);
    }
}
