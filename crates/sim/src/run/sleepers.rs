//! A leader is suspended and replaced, and its shard then loses every disk. When it wakes, it must
//! show no old epoch and undo no approval.

use super::loner::{Loner, is_approval};
use super::{PATIENCE_MS, Run};
use crate::{World, pick};
use quorate_consensus::TERM_STEP;
use quorate_protocol::{NodeId, Refusal, Reply, ShardId};
use rand::Rng;

/// The leader of the highest term among `nodes` and its voters, unless it is moving the shard.
pub(super) fn group_of(
    world: &World,
    shard: ShardId,
    nodes: &[NodeId],
) -> Option<(NodeId, Vec<NodeId>)> {
    let leads = |id: &NodeId| world.replica(*id, shard).filter(|it| it.leader() == Some(*id));
    let raft = nodes.iter().filter_map(leads).max_by_key(|it| it.term())?;
    let membership = raft.membership().filter(|it| !it.is_joint())?;
    Some((raft.leader()?, Vec::from_iter(membership.voters.iter().copied())))
}

/// Whether every shard that still has the sleeper would keep a majority without it and the `wiped`.
/// Any other would rightly wait for it.
fn can_lose(world: &World, wiped: &[NodeId], sleeper: NodeId, awake: &[NodeId]) -> bool {
    (0..world.scenario.shards).all(|shard| {
        group_of(world, shard, awake).is_some_and(|(_, voters)| {
            let left = voters.iter().filter(|id| **id != sleeper && !wiped.contains(id));
            !voters.contains(&sleeper) || 2 * left.count() > voters.len()
        })
    })
}

fn life_of(world: &World, shard: ShardId, id: NodeId) -> Option<u64> {
    let raft = world.replica(id, shard).filter(|it| it.last_index() > 0)?;
    Some(raft.position(raft.last_index())?.term % TERM_STEP)
}

fn await_readiness(world: &mut World, nodes: &[NodeId]) {
    let deadline = world.now() + PATIENCE_MS;
    while let Some(id) = nodes.iter().find(|id| !world.metrics(**id).is_some_and(|it| it.ready)) {
        assert!(world.now() < deadline, "node {id} is not ready beside a suspended leader");
        world.sleep(100);
    }
    world.sleep(5000);
}

impl Run {
    /// Returns whether the fleet is large enough. Those that keep their disks and run must be a majority.
    pub(super) fn prove_sleeper(&mut self) -> bool {
        let network = self.await_health().network;
        let (world, mut awake) =
            (&mut self.world, Vec::from_iter(network.nodes.iter().map(|it| it.id)));
        let shard = world.rng.random_range(0..world.scenario.shards);
        let is_large = awake.len() > 2 * (world.scenario.replicas as usize + 1);
        let Some((sleeper, mut stayers)) = group_of(world, shard, &awake).filter(|_| is_large)
        else {
            return false;
        };
        tracing::debug!(now = world.now(), shard, sleeper, "sleeper");
        world.machines.iter_mut().for_each(|machine| machine.clock_error_ms = 0);
        awake.retain(|id| *id != sleeper);
        let via = pick(&mut world.rng, &awake);
        let mut loner = Loner::found(world, "outlived", shard, via);
        world.sleep(2000);
        world.isolate(&[sleeper]);
        world.drop_frames();
        world.machine(sleeper).paused_until = u64::MAX;

        let deadline = world.now() + 2 * world.scenario.tuning.heal_after_ms + 20_000;
        let hosts = loop {
            world.sleep(500);
            match group_of(world, shard, &awake) {
                Some((_, hosts)) if can_lose(world, &hosts, sleeper, &awake) => break hosts,
                // The zones may leave it no stand-in.
                _ if world.now() > deadline => return true,
                _ => {}
            }
        };
        await_readiness(world, &awake);
        loner.rotate(world);
        for &id in &hosts {
            world.kill(id);
            world.machine(id).disk.wipe();
        }
        world.drop_frames();
        hosts.iter().for_each(|id| world.start(*id));
        await_readiness(world, &hosts);
        let [open, approval] = loner.decision(world, 2 * PATIENCE_MS);
        loner.insist(world, &open).expect("an open");
        assert!(is_approval(&loner.insist(world, &approval)));

        let dead = life_of(world, shard, sleeper);
        // Its stand-in may rightly leave once it is back.
        stayers.retain(|id| hosts.contains(id));
        self.load.client.summary.add("runs", "replaced_leaders_woken", 1);
        for id in hosts.iter().take(pick(&mut world.rng, &[0, 0, 1, hosts.len()])) {
            world.kill(*id);
            world.start(*id);
        }
        // Its old followers hear it before any witness can tell it that the shard has moved.
        world.cuts.retain(|(from, to)| !hosts.contains(from) && !hosts.contains(to));
        world.machine(sleeper).paused_until = 0;
        if let Ok(Reply::Committee(view)) = world.call(sleeper, loner.reading()) {
            assert_eq!(view.epoch, loner.epoch, "a replaced leader shows an old epoch");
        }
        world.cuts.clear();
        for _ in 0..100 {
            let keep_theirs = stayers
                .iter()
                .all(|id| life_of(world, shard, *id).is_some_and(|it| Some(it) != dead));
            assert!(keep_theirs, "a replaced leader has taken a replica's log away");
            world.sleep(10);
        }
        let answer = loner.insist(world, &approval);
        let is_dropped = answer == Err(Refusal::PastRetention.into());
        assert!(
            is_approval(&answer) || is_dropped,
            "a replaced leader undid an approval: {answer:?}"
        );
        true
    }
}
