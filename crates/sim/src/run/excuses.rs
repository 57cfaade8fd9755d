//! A node is away until it is excused, and the power then fails. The fleet must serve without that node, and show
//! every epoch that it has reported, even if the node was back for the last one.
//! Or all other disks go back while that node runs on, and it must then stop no live node.

use super::loner::{Loner, is_execution};
use super::sleepers::group_of;
use super::{PATIENCE_MS, Run};
use crate::{World, pick};
use quorate_protocol::fleet::{most_excused, since};
use quorate_protocol::reply::FleetView;
use quorate_protocol::{NodeId, Reply, Request};
use rand::Rng;
use rand::seq::SliceRandom;

/// Runs until the status that `via` gives is as wanted. Otherwise it returns the last.
fn await_status(
    world: &mut World,
    via: NodeId,
    is_met: impl Fn(&FleetView) -> bool,
) -> Result<(), Option<Box<FleetView>>> {
    let (deadline, mut last) = (world.now() + PATIENCE_MS, None);
    while world.now() < deadline {
        match world.call(via, Request::Fleet) {
            Ok(Reply::Fleet(fleet)) if is_met(&fleet) => return Ok(()),
            Ok(Reply::Fleet(fleet)) => last = Some(fleet),
            _ => {}
        }
        world.sleep(500);
    }
    Err(last)
}

fn serves(fleet: &FleetView) -> bool {
    let serving = fleet.reports.iter().flat_map(|it| &it.replicas).filter(|it| it.serving);
    serving.count() == fleet.network.shards.len()
}

/// The absentee is back for a time with many sweeps, and is cut off again. The others abandon that time.
fn go_back_without(world: &mut World, absentee: NodeId, others: &[NodeId]) {
    // A removed node that ran on would bring that time back.
    world.ids().filter(|id| *id != absentee && !others.contains(id)).for_each(|id| world.kill(id));
    let old = Vec::from_iter(others.iter().map(|id| world.machine(*id).disk.snapshot()));
    world.cuts.clear();
    for _ in 0..3 {
        others.iter().for_each(|id| world.kill(*id));
        others.iter().for_each(|id| world.start(*id));
        await_status(world, others[0], super::is_healthy).expect("the fleet restarts");
    }
    world.isolate(&[absentee]);
    for (id, old) in others.iter().zip(&old) {
        world.kill(*id);
        world.machine(*id).disk.restore(old);
    }
    world.drop_frames();
    others.iter().for_each(|id| world.start(*id));
    let has_gone_on = |it: &FleetView| serves(it) && it.reports.iter().all(|it| it.witness_sure);
    await_status(world, others[0], has_gone_on).expect("it goes on without the excused node");
    world.sleep(5000);
    world.cuts.clear();
    world.sleep(20_000);
    assert!(others.iter().all(|id| world.is_up(*id)), "an excused node has stopped a live one");
    assert!(!world.is_up(absentee), "an excused node runs on in another timeline");
}

impl Run {
    /// Returns whether it has run.
    pub(super) fn prove_excuse(&mut self) -> bool {
        if self.world.scenario.tuning.heal_after_ms > PATIENCE_MS / 10 {
            return false;
        }
        let FleetView { network, reports, .. } = self.await_health();
        let world = &mut self.world;
        let mut nodes = Vec::from_iter(network.nodes.iter().map(|it| it.id));
        if most_excused(&network.nodes, network.replicas) == 0
            || reports.iter().any(|it| it.level < since::EXCUSED_WITNESSES.into())
            || world.rng.random_bool(0.3)
        {
            return false;
        }
        world.machines.iter_mut().for_each(|machine| machine.clock_error_ms = 0);
        nodes.shuffle(&mut world.rng);
        let (size, absentee) = (nodes.len(), nodes.pop().expect("a node"));
        let (shard, via) = (world.rng.random_range(0..world.scenario.shards), nodes[0]);
        tracing::debug!(now = world.now(), shard, absentee, "excusing");
        let mut loner = Loner::found(world, "excusing", shard, via);
        let is_only_cut_off = world.rng.random();
        if is_only_cut_off {
            world.isolate(&[absentee])
        } else {
            world.kill(absentee)
        }
        if let Err(last) = await_status(world, via, |it| it.excused == [absentee]) {
            // The zones may leave its replica no stand-in.
            let shards = last.expect("a status").network.shards;
            assert!(shards.iter().any(|it| it.replicas.contains(&absentee)), "it is not excused");
            return true;
        }
        loner.rotate(world);
        if is_only_cut_off && world.rng.random_bool(0.4) {
            go_back_without(world, absentee, &nodes);
            loner.rotate(world);
            self.load.client.summary.add("runs", "excused_nodes_overruled", 1);
            return true;
        }
        let Some((leader, voters)) = group_of(world, shard, &nodes) else { return true };
        nodes.sort_by_key(|id| (*id != leader, !voters.contains(id)));
        let lost = &nodes[..pick(&mut world.rng, &[0, (size - 1) / 2, (size - 1) / 2])];
        loner.via = leader;
        let (next, vote) = loner.propose(world);
        let old = Vec::from_iter(lost.iter().map(|id| world.machine(*id).disk.snapshot()));
        if is_only_cut_off {
            // It makes a bare majority with those that will lose their disks.
            world.cuts.clear();
            world.isolate(&[&nodes[..size / 2], &[absentee]].concat());
        }
        if is_execution(&world.call(leader, vote)) {
            loner.epoch = next;
        }

        world.ids().for_each(|id| world.kill(id));
        lost.iter().zip(&old).for_each(|(id, old)| world.machine(*id).disk.restore(old));
        world.cuts.clear();
        world.drop_frames();
        nodes.iter().for_each(|id| world.start(*id));
        // A shard may have begun to move back to a node that it could hear, and then rightly waits for it.
        if let Err(last) = await_status(world, via, serves) {
            assert!(is_only_cut_off, "shards wait for an excused node: {last:?}");
            world.start(absentee);
        }
        let answer = loner.insist(world, &loner.reading());
        assert!(
            matches!(&answer, Ok(Reply::Committee(it)) if it.epoch.number() >= loner.epoch.number()),
            "an epoch was on an excused node alone: {answer:?}"
        );
        world.start(absentee);
        let is_back = |it: &FleetView| it.excused.is_empty() && super::is_healthy(it);
        await_status(world, via, is_back).expect("it is taken back");
        self.load.client.summary.add("runs", "power_cuts_without_an_excused_node", 1);
        true
    }
}
