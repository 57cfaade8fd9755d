//! Sweeps, orders and rebuilds act only on a proof that nobody has more, and say whom they wait for.

use crate::orders::signed;
use crate::script::Script;
use quorate_protocol::fleet::Order;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario};
use std::sync::Arc;

impl Script {
    /// The epoch that `node` shows, and whether the member of `old` can have a decision approved there.
    fn shown_by(&mut self, node: NodeId, old: &Arc<Epoch>) -> Option<(EpochNumber, bool)> {
        let Ok(Reply::Committee(view)) = self.world.call(node, self.reading()) else { return None };
        let live = std::mem::replace(&mut self.epoch, old.clone());
        let (open, vote) = self.decision(node);
        self.epoch = live;
        let approves = self.insist(node, open).is_ok()
            && matches!(self.insist(node, vote), Ok(Reply::Voted(it)) if it.outcome == Outcome::Approved);
        Some((view.epoch.number(), approves))
    }

    /// The new and the outgoing voters, as the committee's leader has them.
    fn voters(&self) -> Option<(Vec<NodeId>, Vec<NodeId>)> {
        let cores = self.world.ids().filter_map(|id| Some((id, self.world.core(id)?)));
        let mut rafts = cores.flat_map(|(id, it)| it.replicas().map(move |(_, raft)| (id, raft)));
        let membership = rafts.find(|(id, raft)| raft.leader() == Some(*id))?.1.membership()?;
        Some((
            membership.voters.iter().copied().collect(),
            membership.outgoing.iter().copied().collect(),
        ))
    }
}

/// Some founders are down while two nodes join and the committee rotates. The other founders, a minority
/// of the fleet, lose their data and keep `node.peers.json`. The two newcomers are cut off.
fn grow_behind_a_founders_back(founders: u32) {
    let mut script = Script::new(Scenario::calm(founders, founders, 1));
    let (first, all) = (script.epoch.clone(), script.others(&[]));
    let (wiped, absent) = all.split_at(all.len() / 2 + 1);
    script.cut_power(absent);
    let later = [(); 2].map(|()| script.world.add_machine(all.clone()));
    let put = later.iter().map(|id| quorate_sim::node(*id)).collect();
    script.order(0, Order::ChangeRoster { from_version: 0, put, remove: Vec::new() }).unwrap();
    script.world.sleep(20_000);
    script.rotate(0);
    script.world.sleep(3000);

    script.wipe_disks(wiped);
    script.world.drop_frames();
    script.world.isolate(&later);
    script.start(&all);
    script.world.sleep(20_000);
    let during = script.shown_by(absent[0], &first);
    script.world.cuts.clear();
    script.world.sleep(30_000);
    let after = script.shown_by(later[0], &first);
    assert_eq!((during, after), (None, Some((2, false))));
}

#[test]
fn a_founder_that_missed_the_growth_to_five_does_not_sweep_the_founders_alone() {
    grow_behind_a_founders_back(3);
}

#[test]
fn a_founder_that_missed_the_growth_to_seven_does_not_sweep_the_founders_alone() {
    grow_behind_a_founders_back(5);
}

/// The new voters are cut off as they leave the joint membership. Two old ones then really die.
fn cut_off_at_the_end_of_a_move(is_heard: bool) {
    let mut script = Script::new(Scenario::calm(11, 3, 1));
    let old = script.replicas(0);
    let dead = old[1..].to_vec();
    let removal = Order::ChangeRoster { from_version: 0, put: Vec::new(), remove: dead.clone() };
    script.order(old[0], removal).unwrap();
    for is_joint in [true, false] {
        while script.voters().is_none_or(|(_, outgoing)| outgoing.is_empty() == is_joint) {
            assert!(script.world.now() < 60_000, "the shard never moved");
            script.world.sleep(1);
        }
    }
    let (voters, _) = script.voters().unwrap();
    let side =
        Vec::from_iter(script.world.ids().filter(|id| voters.contains(id) || old.contains(id)));
    let rest = script.others(&side);
    script.world.isolate(&side);
    script.world.cuts.retain(|(from, _)| !is_heard || rest.contains(from));
    script.world.sleep(1000);
    script.world.isolate(&side);
    script.cut_power(&dead);
    script.world.sleep(5000);

    script.order(rest[0], Order::WriteOff { nodes: dead }).unwrap();
    script.world.sleep(3000);
    assert!(!script.fleet(rest[0]).network.shards[0].lost);
    let rebuild = Order::Rebuild { shard: 0, lineage: 1, replicas: rest[..3].to_vec() };
    let refused = script.order(rest[0], rebuild);
    assert!(matches!(refused, Err(Refusal::OrderRefused { .. })), "{refused:?}");
    script.world.cuts.clear();
    script.rotate(rest[0]);
    assert_eq!(script.fleet(rest[0]).network.shards[0].lineage, 0);
}

#[test]
fn a_shard_that_has_left_its_old_voters_is_not_rebuilt_when_they_die() {
    cut_off_at_the_end_of_a_move(false);
}

/// The cut is one-way at first, so the fleet holds the last placement and not the news that it passed.
#[test]
fn a_shard_is_not_rebuilt_by_witnesses_that_hold_the_end_of_its_move() {
    cut_off_at_the_end_of_a_move(true);
}

/// Two replicas of three are replaced behind the backs of four nodes. Four others are wiped, and join
/// those in a majority. Six disks of fourteen are lost, and none is the shard's. With two shards, the
/// fleet committee's is on that side, so only the rebuild lacks a ceiling. With one, the write-off does too.
#[test]
fn a_rebuild_is_not_admitted_on_the_word_of_wiped_witnesses() {
    order_among_wiped_witnesses(14, 4);
}

/// Here three are wiped. A bare majority of an odd fleet cannot tell half of the fleet of their starts,
/// so even the write-off waits for the others.
#[test]
fn a_bare_majority_with_wiped_witnesses_admits_no_order_until_the_rest_return() {
    order_among_wiped_witnesses(13, 3);
}

fn order_among_wiped_witnesses(nodes: u32, wipes: usize) {
    for shards in [1, 2] {
        let mut scenario = Scenario::calm(nodes, 3, shards);
        scenario.tuning.heal_after_ms = 1500;
        let mut script = Script::new(scenario);
        let mut stale = Vec::new();
        if shards == 2 {
            stale = script.replicas(0);
            script.turn_to(1 - Name::fleet().shard(2));
        }
        let (old, approved) = (script.replicas(0), script.approved(0));
        stale.extend(script.others(&[&old[..], &stale].concat()));
        stale.truncate(4);
        script.world.isolate(&stale);
        for dead in &old[1..] {
            script.cut_power(&[*dead]);
            script.await_that("it was replaced", |it| !it.replicas(old[0]).contains(dead));
        }
        script.world.sleep(3000);
        let present = script.replicas(old[0]);
        let wiped = script.others(&[&old[..], &stale, &present].concat())[..wipes].to_vec();
        script.wipe_disks(&wiped);
        script.world.drop_frames();
        script.world.cuts.clear();
        script.world.isolate(&[&stale[..], &wiped].concat());
        script.start(&wiped);
        script.world.sleep(5000);

        let (shard, first) = (script.name.shard(shards), script.world.charter.fleet_genesis());
        let mut is_admitted = |order: Order| {
            (0..3).any(|_| script.world.call(stale[0], signed(order.clone(), &first, 0)).is_ok())
        };
        let write_off = Order::WriteOff { nodes: old[1..].to_vec() };
        let must_wait = shards == 1 || nodes % 2 == 1;
        assert_eq!(is_admitted(write_off.clone()), !must_wait);
        assert!(!is_admitted(Order::Rebuild { shard, lineage: 1, replicas: stale[..3].to_vec() }));
        assert!(!script.fleet(stale[0]).network.shards[shard as usize].lost);
        script.world.cuts.clear();
        script.world.sleep(20_000);
        assert_eq!(script.outcome(stale[0], &approved), Ok(Outcome::Approved));
        if must_wait {
            script.order(stale[0], write_off).unwrap();
        }
    }
}

/// Two replicas of three are removed, and the shard goes joint out of the fleet's hearing. Then the third
/// dies, with a newcomer. The fleet's record names no living node of the roster.
#[test]
fn a_shard_comes_back_though_its_record_names_no_node_of_the_roster() {
    let mut script = Script::new(Scenario::calm(11, 3, 1));
    let (old, approved) = (script.replicas(0), script.approved(0));
    let others = script.others(&old);
    let removal =
        Order::ChangeRoster { from_version: 0, put: Vec::new(), remove: old[..2].to_vec() };
    script.order(old[0], removal).unwrap();
    while script.voters().is_none_or(|(_, outgoing)| outgoing.is_empty()) {
        assert!(script.world.now() < 60_000, "the shard never moved");
        script.world.sleep(1);
    }
    let (voters, _) = script.voters().unwrap();
    let mut gone = Vec::from_iter(voters.iter().copied().filter(|id| others.contains(id)).take(2));
    script.cut_power(&gone);
    script.world.sleep(1000);
    script.cut_power(&old[2..]);
    gone.push(old[2]);
    let asked = script.others(&[&old[..], &voters].concat())[0];
    script.order(asked, Order::WriteOff { nodes: gone }).unwrap();
    script.world.sleep(5000);
    assert!(!script.fleet(asked).network.shards[0].lost);
    assert_eq!(script.certify(asked, &approved), Ok(Outcome::Approved));
    script.rotate(asked);
}

/// Every witness has the fleet committee's link in memory, and none on disk. Three disks of nine are lost.
#[test]
fn the_status_shows_no_epoch_that_has_not_passed_the_gate() {
    let mut script = Script::new(Scenario::calm(9, 3, 1));
    let (shard, all) = (script.replicas(0), script.others(&[]));
    let (_, consent) = script.prepare_fleet_rotation(shard[0], 2);
    for machine in &mut script.world.machines {
        machine.slow_lanes_ms.insert(Lane::Witness, 60_000);
    }
    assert!(script.world.call(shard[0], consent).is_err());
    let shown = script.fleet(shard[0]).order_epoch.map_or(1, |it| it.number());
    script.cut_power(&all);
    script.wipe_disks(&shard);
    script.world.drop_frames();
    script.world.machines.iter_mut().for_each(|it| it.slow_lanes_ms.clear());
    script.start(&all);
    script.name = Name::fleet();
    let (live, _) = script.read(0);
    assert!(live >= shown, "epoch {live} after epoch {shown}");
}

/// One witness that runs has synced the fleet committee's link, and gossip has yet to spread it.
#[test]
fn the_status_shows_no_epoch_that_only_some_hold() {
    let mut script = Script::new(Scenario::calm(9, 3, 1));
    let shard = script.replicas(0);
    let (_, consent) = script.prepare_fleet_rotation(shard[0], 2);
    script.world.isolate(&shard);
    assert!(script.world.call(shard[0], consent).is_err());
    script.cut_power(&shard);
    script.world.cuts.clear();
    script.start(&shard[..1]);
    let fleet = script.fleet(shard[0]);
    assert_eq!((fleet.reports.len(), fleet.order_epoch), (7, None));
}

/// Three nodes of five hold the fleet committee's epoch 2. One is wiped, and two are cut off.
#[test]
fn a_retired_fleet_committee_gives_no_order_on_the_word_of_a_wiped_witness() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let nodes = script.replicas(0);
    let (cut_off, wiped, behind) = (&nodes[..2], &nodes[2..3], &nodes[3..]);
    let (_, consent) = script.prepare_fleet_rotation(nodes[0], 2);
    script.world.isolate(behind);
    script.insist(nodes[0], consent).unwrap();
    script.wipe_disks(wiped);
    script.world.drop_frames();
    script.world.cuts.clear();
    script.world.isolate(cut_off);
    script.start(wiped);
    script.world.sleep(5000);
    let retired = script.world.charter.fleet_genesis();
    let order = signed(Order::WriteOff { nodes: vec![cut_off[0]] }, &retired, 0);
    for _ in 0..3 {
        let answer = script.world.call(behind[0], order.clone());
        assert!(answer.is_err(), "{answer:?}");
    }
}

/// The news that a rotation passed the gate is on no disk, and the order must name its epoch.
#[test]
fn the_status_gives_the_epoch_for_an_order_though_the_power_failed_as_it_was_reported() {
    let mut script = Script::new(Scenario { sync_ms: 20, ..Scenario::calm(5, 5, 1) });
    let (next, consent) = script.prepare_fleet_rotation(0, 2);
    script.insist(0, consent).unwrap();
    script.cut_power(&[0, 1, 2, 3, 4]);
    script.start(&[0, 1, 2, 3]);
    script.world.sleep(5000);
    assert_eq!(script.fleet(0).order_epoch, Some(next.clone()));
    script.insist(0, signed(Order::WriteOff { nodes: vec![4] }, &next, 2)).unwrap();
    script.decide(0);
}

#[test]
fn a_fleet_comes_back_from_a_power_cut_with_any_one_link_broken() {
    let mut script = Script::new(Scenario::calm(11, 3, 2));
    let all = script.others(&[]);
    for (a, b) in (0..11).flat_map(|a| (0..a).map(move |b| (a, b))) {
        script.cut_power(&all);
        script.world.cuts.extend([(a, b), (b, a)]);
        script.start(&all);
        script.world.sleep(10_000);
        for asked in [a, b] {
            let fleet = script.fleet(asked);
            let replicas = fleet.reports.iter().flat_map(|it| &it.replicas);
            let serving = replicas.filter(|it| it.serving).count();
            assert_eq!((serving, &fleet.down[..]), (2, &[][..]), "{a} to {b}");
        }
        script.world.cuts.clear();
        script.decide(a);
        script.world.sleep(2000);
    }
}

#[test]
fn a_node_whose_disk_is_full_after_a_power_cut_is_named_and_can_be_written_off() {
    for (replicas, seed) in [3, 5].into_iter().flat_map(|it| (0..8).map(move |seed| (it, seed))) {
        let mut script = Script::seeded(Scenario::calm(5, replicas, 1), seed);
        let (all, approved) = (script.others(&[]), script.approved(0));
        let shard = script.replicas(0);
        let (asked, full) = (shard[0], *script.others(&shard[..2]).last().unwrap());
        script.cut_power(&all);
        script.world.machine(full).disk.set_capacity(0);
        if seed % 2 == 0 {
            // Its log has no room left for a vote either.
            script.world.machine(full).slow_lanes_ms.insert(Lane::Log, 600_000);
        }
        script.start(&all);
        script.world.sleep(10_000);
        let fleet = script.fleet(asked);
        let awaited =
            fleet.reports.iter().flat_map(|it| &it.replicas).flat_map(|it| &it.waiting_for);
        assert_eq!(awaited.collect::<std::collections::BTreeSet<_>>(), [&full].into());
        assert!(fleet.down.is_empty());

        script.cut_power(&[full]);
        assert!(script.fleet(asked).order_epoch.is_some());
        script.order(asked, Order::WriteOff { nodes: vec![full] }).unwrap();
        assert_eq!(script.outcome(asked, &approved), Ok(Outcome::Approved));
    }
}
