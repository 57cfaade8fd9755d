//! Some replicas get an entry of another log, and nothing may be made of it.
//!
//! The audit is tried on the run's own fleet. Only entries from below level 7 are compared before each use,
//! and no fleet under the random load has any. So that is tried on a second fleet of the same shape.

use super::loner::{Loner, is_approval};
use super::sleepers::group_of;
use super::{PATIENCE_MS, Run};
use crate::foreign::{
    at_another_time, copy_of_log, have_one_term, in_another_term, plant, without_the_vote,
};
use crate::{LEVEL_OF_OLD_DATA, Scenario, World, pick};
use quorate_core::LOG_DIR;
use quorate_protocol::proof::Certificate;
use quorate_protocol::{Answer, Failure, NodeId, Reply, Request};
use quorate_store::Store;
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

impl Run {
    /// One node gets an entry of another term amid a run, and has all its entries audited.
    pub(super) fn prove_audit(&mut self) {
        let network = self.await_health().network;
        let nodes = Vec::from_iter(network.nodes.iter().map(|it| it.id));
        let world = &mut self.world;
        let shard = world.rng.random_range(0..world.scenario.shards);
        let Some((_, voters)) = group_of(world, shard, &nodes) else { return };
        let node = pick(&mut world.rng, &voters);
        world.kill(node);
        let disk = world.machine(node).disk.clone();
        // A store that is doubted seals its open segment.
        Store::doubt(&disk, LOG_DIR).expect("the faults are over");
        world.start(node);
        self.await_health();
        let world = &mut self.world;
        world.kill(node);
        let (log, group) = (copy_of_log(&disk), shard.into());
        let amid_a_run = |index: u64| {
            let [before, entry, after] =
                [index - 1, index, index + 1].map(|it| log.entry(group, it));
            have_one_term(&before.ok()?, &after.ok()?).then_some((index, entry.ok()?))
        };
        let applied = log.first_index(group) + 1..log.checkpoint_index(group).unwrap_or(0);
        let chosen = applied.choose_multiple(&mut world.rng, 4).into_iter().filter_map(amid_a_run);
        let mut chosen = chosen.map(|(index, entry)| (index, in_another_term(&entry)));
        let Some((index, foreign)) = chosen.find(|(at, it)| plant(&disk, group, *at, it)) else {
            return world.start(node);
        };
        tracing::debug!(now = world.now(), shard, node, index, "foreign entry");
        Store::doubt(&disk, LOG_DIR).expect("the faults are over");
        world.start(node);

        // Its segment may be replaced, or be trimmed. If it stays, it must stay withheld.
        world.sleep(PATIENCE_MS / 4);
        let is_withheld = world.metrics(node).is_some_and(|it| it.health.damaged > 0);
        let is_gone = || copy_of_log(&disk).entry(group, index).ok() != Some(foreign);
        assert!(is_withheld || is_gone(), "node {node} believes a foreign entry at {index}");
        self.load.client.summary.add("foreign", if is_withheld { "withheld" } else { "gone" }, 1);
    }

    /// A minority has another entry in the place of an old vote. After the migration, and amid crashes
    /// and cuts, a certificate is the true one or is not given. Refills of that minority end all doubt.
    pub(super) fn prove_comparison(&mut self) {
        let own = &self.world.scenario;
        let mut scenario = Scenario {
            first_level: LEVEL_OF_OLD_DATA,
            tuning: own.tuning.clone(),
            latency_ms: own.latency_ms,
            sync_ms: own.sync_ms,
            loss: own.loss,
            ..Scenario::calm(own.replicas, own.replicas, 1)
        };
        scenario.tuning.segment_bytes = 2 << 10;
        let world = &mut World::new(scenario, self.world.rng.random());
        let loner = Loner::found(world, "old", 0, 0);
        let decide = |world: &mut World| {
            let [open, approval] = loner.decision(world, 10_000);
            loner.insist(world, &open).expect("an open");
            assert!(is_approval(&loner.insist(world, &approval)));
            let Request::Vote(vote) = approval else { unreachable!("it is a vote") };
            vote
        };
        let votes = Vec::from_iter((0..16).map(|_| decide(world)));
        let vote = pick(&mut world.rng, &votes[..8]);
        let (committee, id) = (vote.committee, vote.id);
        let read = Request::Certificate { committee, id, generation_id: None, times: true };
        let gist = |answer: Answer| match answer {
            Ok(Reply::Certificate(it)) => {
                let Certificate { outcome, opened_ms, approvals, voted_ms, .. } = *it;
                Some((outcome, opened_ms, approvals, voted_ms))
            }
            Err(Failure::Unknown(_)) => None,
            other => panic!("a foreign entry has cost a certificate: {other:?}"),
        };
        let rest_ms = pick(&mut world.rng, &[1000, 70_000]);
        world.sleep(rest_ms);
        let truth = gist(loner.insist(world, &read));

        let mut nodes = Vec::from_iter(world.ids());
        let leader = group_of(world, 0, &nodes).map(|it| it.0);
        nodes.shuffle(&mut world.rng);
        // Only a leader answers, and the one that leads now is likely to lead again.
        nodes.sort_by_key(|id| Some(*id) != leader);
        nodes.iter().for_each(|id| world.kill(*id));
        let count = world.rng.random_range(1..=nodes.len() / 2);
        let mut spoilt = nodes[..count].to_vec();
        let how = pick(&mut world.rng, &[at_another_time, without_the_vote]);
        spoilt.retain(|id| {
            let disk = &world.machine(*id).disk;
            let log = copy_of_log(disk);
            let entries =
                (1..=log.last_index(0)).filter_map(|it| Some((it, log.entry(0, it).ok()?)));
            let mut voted =
                entries.filter(|it| it.1.windows(64).any(|it| it == vote.signature.bare()));
            voted.next().is_some_and(|(index, entry)| plant(disk, 0, index, &how(&entry)))
        });
        tracing::debug!(now = world.now(), ?spoilt, "foreign entry in an old fleet");
        world.migrate();
        for _ in 0..12 {
            // A shard whose every replica has restarted needs a moment with all of them.
            let rest_ms = pick(&mut world.rng, &[100, 4000]);
            world.sleep(rest_ms);
            let victim = pick(&mut world.rng, &nodes);
            shake(world, victim);
            let node = pick(&mut world.rng, &nodes);
            let given = gist(world.call(node, read.clone()));
            assert!(given.is_none() || given == truth, "a foreign entry is believed: {given:?}");
            self.load.client.summary.add(
                "foreign",
                if given.is_some() { "true" } else { "refused" },
                1,
            );
            world.cuts.clear();
            world.start(victim);
        }

        spoilt.iter().for_each(|id| world.kill(*id));
        spoilt.iter().for_each(|id| world.machine(*id).disk.wipe());
        nodes.iter().for_each(|id| world.start(*id));
        assert_eq!(gist(loner.insist(world, &read)), truth);
        self.load.client.summary.add("foreign", "compared", spoilt.len() as u64);
    }
}

/// The node crashes, is cut off, or is spared.
fn shake(world: &mut World, victim: NodeId) {
    if world.rng.random_bool(0.3) {
        world.kill(victim);
        world.machine(victim).disk.power_loss();
    } else if world.rng.random() {
        world.isolate(&[victim]);
    }
    let span_ms = world.rng.random_range(0..3000);
    world.sleep(span_ms);
}
