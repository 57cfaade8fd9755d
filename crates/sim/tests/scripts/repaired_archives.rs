//! The feed reads the same from an archive that was repaired, or copied from one that was.

use crate::items::DAY_MS;
use crate::script::Script;
use quorate_protocol::fleet::Order;
use quorate_protocol::stream::{FeedQuery, Selection};
use quorate_protocol::*;
use quorate_sim::Scenario;
use quorate_store::Disk;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

const RETENTION_MS: u64 = 100_000;

/// Three nodes with one shard, and its outcomes in order.
struct Archiving {
    script: Script,
    rng: SmallRng,
    decided: Vec<Id>,
}

impl Archiving {
    fn new(retention_ms: Option<u64>, seed: u64) -> Self {
        let mut scenario = Scenario { retention_ms, ..Scenario::calm(3, 3, 1) };
        (scenario.tuning.checkpoint_ms, scenario.tuning.consensus.tail_bytes) = (1000, 0);
        let (script, rng) = (Script::seeded(scenario, seed), SmallRng::seed_from_u64(seed));
        let mut this = Self { script, rng, decided: Vec::new() };
        this.live(RETENTION_MS + 30_000);
        if retention_ms.is_some() {
            // So that what has been dropped stays the same.
            let order = Order::SetRetention { from_version: 0, retention_ms: Some(DAY_MS) };
            this.script.order(0, order).unwrap();
            this.live(3000);
        }
        this
    }

    /// Decisions end in another order than that of their keys.
    fn live(&mut self, span_ms: u64) {
        let until = self.script.world.now() + span_ms;
        while self.script.world.now() < until {
            let mut items =
                Vec::from_iter((0..self.rng.random_range(0..4)).map(|_| self.script.open(0, 9000)));
            while let Some(item) = items.pop() {
                self.decided.push(item.id);
                self.script.send(0, item.vote(Choice::Approve)).unwrap();
            }
            self.script.world.sleep(self.rng.random_range(0..1000));
        }
    }

    /// Damages the oldest archive file, or another, past correcting.
    fn damage(&mut self, node: NodeId) {
        let disk = self.script.world.machine(node).disk.clone();
        let mut files = disk.files();
        files.retain(|(path, _)| path.starts_with("log/") && path.ends_with(".archive"));
        let among = if self.rng.random() { 1 } else { files.len() };
        let (path, size) = files[..among].choose(&mut self.rng).unwrap();
        let within = if self.rng.random() { 400.min(*size) } else { *size };
        let (file, at) = (disk.open(path).unwrap(), self.rng.random_range(0..within - 7));
        match self.rng.random_range(0..6) {
            0 => file.truncate(at).unwrap(),
            _ => file.write_at(at, b"smashed").unwrap(),
        }
        file.sync().unwrap();
    }

    /// Its lenders repair their files between its checkpoint and its copy of them.
    fn refill(&mut self, node: NodeId) {
        self.script.world.lost_pieces = 1.0;
        self.script.replace_disk(node);
        self.script.await_standing(node, Some("copying_history"));
        self.script.world.machine(node).slow_disk_ms = 0;
        self.live(3000);
        for lender in self.script.others(&[node]) {
            self.damage(lender);
            self.await_repair(lender);
        }
        self.script.world.lost_pieces = 0.0;
        self.script.await_standing(node, None);
    }

    fn await_repair(&mut self, node: NodeId) {
        for (path, _) in self.script.world.machine(node).disk.files() {
            self.script.world.core(node).unwrap().suspect_file(&path);
        }
        self.live(1000);
        self.script.await_standing(node, None);
    }

    /// How many outcomes a new reader misses. It must get all the later ones, with no gap.
    fn dropped(&mut self, node: NodeId, what: &str) -> usize {
        let (mut after, mut read) = (None, Vec::new());
        loop {
            let selection = Selection::default();
            let query = FeedQuery { selection, after, may_lag: true, ..FeedQuery::default() };
            let reply = self.script.insist(node, Request::Outcomes(query.into()));
            let Ok(Reply::Outcomes(page)) = reply else { panic!("{what}: {reply:?}") };
            assert_eq!(page.gap, None, "{what}: after {after:?}");
            read.extend(page.endings.iter().map(|it| it.id));
            after = Some(page.bookmark);
            if page.bookmark.number >= self.decided.len() as u64 {
                break;
            }
        }
        assert!(self.decided.ends_with(&read), "{what}: other outcomes");
        self.decided.len() - read.len()
    }
}

fn repair_and_refill(retention_ms: Option<u64>) {
    for seed in 0..4 {
        let mut archiving = Archiving::new(retention_ms, seed);
        let dropped = archiving.dropped(0, "at first");
        assert_eq!(dropped > 0, retention_ms.is_some());
        for round in 0..6 {
            let (leader, what) = (archiving.script.replicas(0)[0], format!("{seed}.{round}"));
            if archiving.rng.random_ratio(1, 3) {
                archiving.refill(leader);
            } else {
                archiving.damage(leader);
                archiving.await_repair(leader);
            }
            archiving.live(1000);
            assert_eq!([0, 1, 2].map(|via| archiving.dropped(via, &what)), [dropped; 3], "{what}");
        }
    }
}

#[test]
fn the_feed_is_whole_after_repairs_and_refills() {
    repair_and_refill(None);
}

#[test]
fn the_feed_is_whole_after_repairs_and_refills_under_a_retention() {
    repair_and_refill(Some(RETENTION_MS));
}
