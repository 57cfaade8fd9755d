//! An operator who gives up a damaged record for which a node waits, once it is clear that nobody has it.

use super::Run;
use crate::faults::{copy_of, inspect};
use quorate_core::{LOG_DIR, give_up};
use quorate_protocol::{NodeId, ShardId};
use quorate_store::{Options, SimDisk, Store, Want};
use quorate_witness::files;
use std::sync::Arc;

/// Of a whole network with no more faults. A repair from a good copy takes a fraction of this.
const PATIENCE_MS: u64 = 20_000;

impl Run {
    pub(super) fn give_up_what_nobody_has(&mut self) {
        if !self.load.is_calm {
            return;
        }
        for id in self.world.ids() {
            if self.world.metrics(id).is_none_or(|it| it.ready || it.health.damaged == 0) {
                self.damaged_since.remove(&id);
                continue;
            }
            let now = self.world.now();
            if now < *self.damaged_since.entry(id).or_insert(now) + PATIENCE_MS {
                continue;
            }
            self.damaged_since.remove(&id);
            let mut wanting = self.world.wanting(id);
            wanting.retain(|shard| *shard < self.world.scenario.shards);
            wanting.into_iter().for_each(|shard| self.give_up_if_stuck(id, shard));
        }
    }

    fn give_up_if_stuck(&mut self, id: NodeId, shard: ShardId) {
        let disk = self.world.machine(id).disk.clone();
        let is_mending = self.world.is_up(id) && self.world.core(id).is_none();
        let cuts_log = || give_up::log(copy_of(&disk), shard).expect("a sound disk").is_some();
        let (dir, give_up): (_, fn(_, _) -> _) = match is_mending {
            true => ("witness", give_up::ledger),
            false if cuts_log() => (LOG_DIR, give_up::log),
            false => (LOG_DIR, give_up::history),
        };
        let obstacle = match is_mending {
            true => files::obstacle(&mut open(&disk, dir), shard).expect("a sound disk"),
            false => give_up(copy_of(&disk), shard).expect("a sound disk"),
        };
        if obstacle.is_none() {
            return;
        }
        // Nobody lends to a node that was removed.
        if !self.load.client.removed.contains(&id) {
            self.assert_that_nobody_has_it(id, dir);
        }
        tracing::debug!(now = self.world.now(), id, shard, dir, "give up");
        self.load.client.summary.add("given_up", dir, 1);
        self.faults.count_if_unprovable(&self.world, id, shard);
        self.world.kill(id);
        give_up(Arc::new(disk), shard).expect("a sound disk");
        self.world.start(id);
    }

    /// The operator must not cover for a repair that could have worked.
    fn assert_that_nobody_has_it(&self, id: NodeId, dir: &str) {
        let disk = |id: NodeId| &self.world.machines[id as usize].disk;
        let Some(mut own) = inspect(disk(id), dir) else { return };
        let wants = own.wants();
        for other in
            self.world.ids().filter(|it| self.world.metrics(*it).is_some_and(|it| !it.removed))
        {
            let lender = open(disk(other), dir);
            let may_lend = |group: u64| {
                let replicas =
                    self.world.ids().filter_map(|it| self.world.replica(it, group as ShardId));
                let newest = replicas.filter_map(|it| it.membership()).max_by_key(|it| it.version);
                dir != LOG_DIR || newest.is_some_and(|it| it.contains(other))
            };
            let proves_itself = |want: &Want| want.needs_same_log_through().is_none();
            for (group, want) in wants.iter().filter(|it| proves_itself(&it.1) && may_lend(it.0)) {
                let is_lent = own.supply(*group, want, lender.lend(*group, want).run());
                assert!(!is_lent, "node {id} waits for {want:?}, which node {other} has");
            }
        }
    }
}

fn open(disk: &SimDisk, dir: &str) -> Store {
    Store::open(copy_of(disk), dir, Options::default()).expect("its node has opened it").0
}
