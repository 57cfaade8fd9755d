use super::*;
use quorate_crypto::{Hash, SecretKey};
use quorate_protocol::fleet::Node;
use quorate_protocol::reply::{Branch, NetworkView, OlderRoster};
use quorate_protocol::{Config, Epoch, Member, Name};

const ALL: [NodeId; 5] = [0, 1, 2, 3, 4];

/// One shard on nodes 0 to 2. Nodes 3 and 4 only witness.
fn sound_fleet() -> FleetView {
    let node = |id| Node {
        id,
        key: SecretKey::from_seed([id as u8; 32]).public_key(),
        peer_address: String::new(),
        client_address: String::new(),
        zone: String::new(),
    };
    let report = |node| {
        let leads = node == 0;
        let replica = ReplicaReport {
            sure: true,
            leads,
            serving: leads,
            roster_version: 1,
            ..<_>::default()
        };
        let replicas = Vec::from_iter((node < 3).then_some(replica));
        NodeReport { node, witness_sure: true, replicas, ..<_>::default() }
    };
    let network = NetworkView {
        network: Hash::ZERO,
        limits: Default::default(),
        retention_ms: None,
        replicas: 3,
        roster_version: 1,
        next_node: 6,
        nodes: ALL.map(node).into(),
        written_off: Vec::new(),
        shards: vec![ShardView { lineage: 0, log: 0, lost: false, replicas: vec![0, 1, 2] }],
    };
    FleetView {
        drained: Vec::new(),
        on_hold: false,
        unvouched: Vec::new(),
        excused: Vec::new(),
        regions: None,
        network,
        reports: ALL.map(report).into(),
        down: Vec::new(),
        order_epoch: None,
        older_rosters: Vec::new(),
    }
}

fn health_after(change: impl FnOnce(&mut FleetView)) -> Health {
    let mut fleet = sound_fleet();
    change(&mut fleet);
    Health::of(&fleet)
}

#[test]
fn a_node_short_of_its_share_makes_the_fleet_neither_healthy_nor_ready() {
    let sound = health_after(|_| ());
    assert_eq!((sound.healthy, sound.check_ready(&ALL)), (true, Ok(())));
    let check = |complaint: &str, change: fn(&mut FleetView)| {
        let health = health_after(change);
        assert!(health.serving && !health.healthy, "{complaint}");
        assert_eq!(health.check_ready(&ALL), Err(complaint.into()));
        assert_eq!(health.check_ready(&[0, 1]), Ok(()));
    };
    check("the witness of node 4 is catching up", |it| it.reports[4].witness_sure = false);
    check("node 2 is catching up on shard 0", |it| it.reports[2].replicas.clear());
    check("node 3 is catching up on shard 0", |it| it.reports[3].lacks = vec![0]);
    check("node 3 does not find its key in the roster", |it| it.reports[3].not_in_roster = true);
    check("node 2 awaits a repair", |it| it.reports[2].damaged = 1);
}

#[test]
fn a_change_of_roster_is_over_only_when_no_shard_needs_the_old_one() {
    assert_eq!(health_after(|_| ()).check_moved(1), Ok(()));
    assert!(health_after(|_| ()).check_moved(2).is_err());
    let old_witnesses = health_after(|it| it.reports[0].replicas[0].roster_version = 0);
    let old_replica = health_after(|it| it.network.shards[0].replicas.push(5));
    assert_eq!(old_replica.shards[0].leaving, [5]);
    for health in [old_witnesses, old_replica] {
        assert!(health.serving && !health.healthy && health.check_moved(1).is_err());
    }
}

#[test]
fn written_off_nodes_in_the_roster_count_against_the_next_failure() {
    let writing_off = |nodes: &[NodeId]| {
        health_after(|it| {
            it.reports.retain(|report| !nodes.contains(&report.node));
            (it.down, it.network.written_off) = (nodes.into(), nodes.into());
        })
    };
    assert!(writing_off(&[4]).healthy);
    let bare = writing_off(&[3, 4]);
    assert!(bare.serving && bare.bare_majority && !bare.healthy);
}

#[test]
fn after_a_power_cut_a_shard_waits_for_every_missing_node() {
    let without_node_4 = |witness_sure, unheard: &[NodeId]| {
        health_after(|it| {
            it.down = vec![it.reports.remove(4).node];
            it.reports.iter_mut().for_each(|report| report.witness_sure = witness_sure);
            let leader = &mut it.reports[0].replicas[0];
            (leader.serving, leader.waiting_for) = (false, unheard.into());
        })
    };
    assert_eq!(without_node_4(false, &[]).awaited(), [4].into());
    assert_eq!(without_node_4(false, &[4, 5]).awaited(), [4, 5].into(), "node 5 was removed");
    let with_sure_majority = without_node_4(true, &[3, 4]);
    assert_eq!(with_sure_majority.shards[0].state, ShardState::AwaitingWitnesses);
    assert_eq!(with_sure_majority.shards[0].unheard, [3]);
    assert!(with_sure_majority.awaited().is_empty());
}

#[test]
fn a_node_that_reports_and_does_not_answer_a_sweep_is_named() {
    let health = health_after(|it| {
        it.reports.iter_mut().for_each(|report| report.witness_sure = false);
        let leader = &mut it.reports[0].replicas[0];
        (leader.serving, leader.waiting_for) = (false, vec![4, 5, 6]);
    });
    assert_eq!(health.shards[0].state, ShardState::Waiting);
    assert_eq!(health.awaited(), [5].into(), "only node 5 can be written off as it is");
    assert_eq!((health.mute, health.later), (vec![4], vec![6]));
}

fn start_copying(fleet: &mut FleetView, node: usize) {
    (fleet.reports[node].lacks, fleet.reports[node].replicas[0].entries_to_copy) = (vec![0], 7);
}

#[test]
fn a_replica_without_its_history_votes_but_is_no_copy() {
    let health = health_after(|it| start_copying(it, 2));
    assert!(!health.healthy && health.check_ready(&[2]).is_err());
    assert_eq!((health.entries_to_copy[&2], &health.shards[0].copying[..]), (7, &[2][..]));
    assert_eq!(health.obstacles_to_stopping(&[1], false), []);
    assert_eq!(health.obstacles_to_stopping(&[1], true), [Obstacle::FewCopies { shard: 0 }]);
    assert_eq!(health.obstacles_to_stopping(&[2], true), []);

    let one_copy = health_after(|it| [1, 2].into_iter().for_each(|node| start_copying(it, node)));
    assert_eq!(one_copy.obstacles_to_stopping(&[0], false), [Obstacle::FewCopies { shard: 0 }]);
}

#[test]
fn the_only_current_copies_may_not_stop_while_a_third_is_behind() {
    let health = health_after(|it| {
        (it.network.replicas, it.network.shards[0].replicas) = (5, ALL.into());
        let follower = it.reports[1].replicas.clone();
        it.reports[3..].iter_mut().for_each(|report| report.replicas = follower.clone());
        [3, 4].into_iter().for_each(|node| start_copying(it, node));
        (it.reports[2].lacks, it.reports[2].replicas[0].sure) = (vec![0], false);
    });
    assert_eq!(health.obstacles_to_stopping(&[0, 1], false), [Obstacle::FewVoters { shard: 0 }]);
    assert_eq!(health.obstacles_to_stopping(&[1], false), []);
}

#[test]
fn a_node_that_reports_a_replica_which_the_map_lacks_may_not_stop() {
    let health = health_after(|it| it.reports[3].replicas = it.reports[1].replicas.clone());
    assert_eq!(health.obstacles_to_stopping(&[3], true), [Obstacle::FewVoters { shard: 0 }]);
    assert_eq!(health.obstacles_to_stopping(&[4], true), []);
}

#[test]
fn a_node_that_some_shard_does_not_hear_is_no_witness_to_count_on() {
    // Nodes 0 and 1 are cut off from 3 and 4. Node 2 reaches all, and holds no replica.
    let health = health_after(|it| {
        it.network.shards[0].replicas = vec![0, 1, 3];
        it.network.shards.push(ShardView {
            lineage: 0,
            log: 0,
            lost: false,
            replicas: vec![0, 3, 4],
        });
        it.reports[3].replicas = std::mem::take(&mut it.reports[2].replicas);
        it.reports[0].replicas[0].waiting_for = vec![3];
        for (node, like) in [(3, 0), (4, 1), (0, 1)] {
            let waiting_for = Vec::from_iter((node == 3).then_some(0));
            let like = it.reports[like].replicas[0].clone();
            it.reports[node].replicas.push(ReplicaReport { shard: 1, waiting_for, ..like });
        }
    });
    assert_eq!(health.obstacles_to_stopping(&[2], false), [Obstacle::FewWitnesses]);
    let one_unheard = health_after(|it| it.reports[0].replicas[0].waiting_for = vec![2]);
    assert_eq!(one_unheard.obstacles_to_stopping(&[2, 3], false), []);
}

#[test]
fn the_only_link_between_two_halves_may_not_stop_though_few_shards_span_them() {
    // The same cut, with one shard.
    let health = health_after(|it| {
        it.network.shards[0].replicas = vec![0, 1, 3];
        it.reports[3].replicas = std::mem::take(&mut it.reports[2].replicas);
        it.reports[0].replicas[0].waiting_for = vec![3];
        it.reports[4].unreached = vec![0];
    });
    assert_eq!(health.obstacles_to_stopping(&[2], false), [Obstacle::FewWitnesses]);
}

#[test]
fn nodes_may_stop_while_every_majority_stays() {
    let sound = health_after(|_| ());
    assert_eq!(sound.obstacles_to_stopping(&[0, 3], true), []);
    assert_eq!(sound.obstacles_to_stopping(&[0, 1], false), [Obstacle::FewVoters { shard: 0 }]);
    assert_eq!(sound.obstacles_to_stopping(&[0, 3, 4], false), [Obstacle::FewWitnesses]);
    let stopping = health_after(|it| it.reports[2].stopping = true);
    assert!(!stopping.healthy);
    assert_eq!(stopping.obstacles_to_stopping(&[1], false), [Obstacle::FewVoters { shard: 0 }]);
    let restarted = health_after(|it| it.reports[2].replicas[0].sure = false);
    assert_eq!(restarted.obstacles_to_stopping(&[1], false), [Obstacle::FewVoters { shard: 0 }]);
    assert_eq!(restarted.obstacles_to_stopping(&[2, 3], false), []);
}

/// Z70. It was only cut off, and has yet to hear of its excuse.
#[test]
fn an_excused_node_is_no_witness_to_count_on_whatever_it_says() {
    let health = health_after(|it| it.excused = vec![4]);
    assert_eq!(health.obstacles_to_stopping(&[2, 3], false), [Obstacle::FewWitnesses]);
    assert_eq!(health.obstacles_to_stopping(&[2, 4], false), []);
    assert!(!health.healthy && health.check_ready(&[4]).is_err());
}

/// Z70. A node that restarts in a bare majority cannot catch up, although no shard needs it.
#[test]
fn a_step_is_left_while_every_shard_serves_and_too_few_witnesses_count() {
    let remedy_after = |down: &[NodeId], change: fn(&mut FleetView)| {
        let health = health_after(|it| {
            let member = Member::voter(Name::fleet(), it.network.nodes[0].key);
            let epoch = Epoch::first(Hash::ZERO, Name::fleet(), Config::new(vec![member], 1));
            it.order_epoch = Some(epoch.unwrap().into());
            change(it);
            it.reports.retain(|report| !down.contains(&report.node));
            it.down = down.into();
        });
        assert!(health.serving && !health.healthy);
        health.remedy()
    };
    let write_off = Remedy::WriteOff { nodes: vec![2, 4] };
    assert_eq!(remedy_after(&[2, 4], |it| it.reports[3].witness_sure = false), write_off);
    assert_eq!(remedy_after(&[2, 4], |it| it.excused = vec![3]), write_off);
    assert_eq!(remedy_after(&[2, 4], |_| ()), Remedy::Nothing);
    let takes_no_order = |it: &mut FleetView| (it.excused, it.order_epoch) = (vec![3], None);
    assert_eq!(remedy_after(&[2, 4], takes_no_order), Remedy::StartNodes { nodes: vec![2, 4] });
    let restart =
        |it: &mut FleetView| it.reports[2..].iter_mut().for_each(|it| it.witness_sure = false);
    assert_eq!(remedy_after(&[], restart), Remedy::Wait);
}

/// Nodes 5 to 7 were removed, and a shard is still witnessed by them and by nodes 3 and 4.
fn add_older_roster(fleet: &mut FleetView) {
    fleet.network.next_node = 8;
    fleet.older_rosters = vec![OlderRoster { version: 0, nodes: (3..8).collect() }];
    let removed = |node| NodeReport { node, not_in_roster: true, ..fleet.reports[4].clone() };
    let reports = [5, 6].map(removed);
    fleet.reports.extend(reports);
}

#[test]
fn removed_nodes_may_not_stop_while_their_roster_needs_them_for_its_majority() {
    let health = health_after(add_older_roster);
    assert_eq!(
        (&health.still_witnessing[..], &health.not_in_roster[..]),
        (&[5, 6, 7][..], &[][..])
    );
    assert_eq!(health.obstacles_to_stopping(&[5, 7], true), []);
    assert_eq!(health.obstacles_to_stopping(&[5, 6], true), [Obstacle::FewWitnesses]);
    assert_eq!(health.obstacles_to_stopping(&[3, 4], false), [Obstacle::FewWitnesses]);
}

/// Y403. Node 3 was a founding replica, beside node 7 which has long been removed.
#[test]
fn an_empty_node_has_no_say_about_a_shard_that_has_left_it() {
    let health = health_after(|it| {
        it.network.next_node = 8;
        for report in &mut it.reports {
            report.witness_sure = false;
            report.replicas.iter_mut().for_each(|it| (it.leads, it.sure) = (false, false));
        }
        let phantom = ReplicaReport { waiting_for: vec![3, 7], ..ReplicaReport::default() };
        (it.reports[3].blank, it.reports[3].replicas) = (true, vec![phantom]);
        it.down = vec![it.reports.pop().unwrap().node];
    });
    assert_eq!((&health.shards[0].waiting_for[..], health.lacks_disks), (&[4][..], false));
}

/// Y404.
#[test]
fn no_second_disk_may_go_while_a_refilled_one_still_counts_as_empty() {
    let health = health_after(|it| it.reports[2].blank = true);
    assert_eq!(health.obstacles_to_stopping(&[1], true), [Obstacle::FewCopies { shard: 0 }]);
    assert_eq!(health.obstacles_to_stopping(&[1], false), []);
    assert_eq!(health.obstacles_to_stopping(&[2], true), []);
}

/// Y402.
#[test]
fn a_removed_node_may_not_stop_while_a_shard_needs_it() {
    let witnessing = health_after(|it| {
        add_older_roster(it);
        it.reports[0].replicas[0].roster_version = 0;
    });
    assert_eq!(witnessing.obstacles_to_stopping(&[5, 7], false), [Obstacle::StillNeeded]);
    let health = health_after(|it| it.network.shards[0].replicas.push(5));
    assert_eq!(health.obstacles_to_stopping(&[5], false), [Obstacle::StillNeeded]);
    assert_eq!(health.obstacles_to_stopping(&[4], false), []);
    assert_eq!(health_after(|_| ()).obstacles_to_stopping(&[5], true), []);
}

#[test]
fn removed_nodes_are_needed_until_every_replica_has_synced_the_change_of_roster() {
    let health = health_after(|it| it.reports[2].replicas[0].roster_version = 0);
    assert!(!health.healthy && health.check_moved(1).is_err());
    assert_eq!(health.obstacles_to_stopping(&[5], false), [Obstacle::FewWitnesses]);
    assert_eq!(health.obstacles_to_stopping(&[2], true), []);
}

#[test]
fn no_write_off_is_advised_that_would_end_an_older_roster() {
    let (two, three) = (&[5, 6][..], &[5, 6, 7][..]);
    for (awaited, silent, is_advised) in
        [(two, two, true), (two, three, false), (three, three, false)]
    {
        let awaited = awaited.to_vec();
        let health = health_after(|it| {
            add_older_roster(it);
            it.reports.push(NodeReport { node: 7, ..it.reports[6].clone() });
            it.reports.retain(|it| !silent.contains(&it.node));
            let member = Member::voter("a".parse().unwrap(), it.network.nodes[0].key);
            let epoch = Epoch::first(Hash::ZERO, Name::fleet(), Config::new(vec![member], 1));
            it.order_epoch = Some(epoch.unwrap().into());
            it.reports.iter_mut().for_each(|it| it.witness_sure = false);
            let leader = &mut it.reports[0].replicas[0];
            (leader.serving, leader.waiting_for) = (false, awaited.clone());
        });
        assert_eq!((Vec::from_iter(health.awaited()), health.takes_orders), (awaited, is_advised));
    }
}

#[test]
fn a_shard_on_removed_nodes_is_judged_by_their_reports() {
    let on_removed_nodes = |waiting_for: &[NodeId]| {
        health_after(|it| {
            add_older_roster(it);
            it.network.shards[0].replicas = vec![5, 6, 7];
            for (old, new) in [(0, 5), (1, 6)] {
                it.reports[new].replicas = std::mem::take(&mut it.reports[old].replicas);
            }
            it.reports[2].replicas.clear();
            for report in it.reports[5..].iter_mut().filter(|_| !waiting_for.is_empty()) {
                report.replicas =
                    vec![ReplicaReport { waiting_for: waiting_for.into(), ..<_>::default() }];
            }
        })
    };
    let serving = on_removed_nodes(&[]);
    assert!(serving.serving && !serving.healthy && serving.awaited().is_empty());
    assert_eq!(on_removed_nodes(&[7]).awaited(), [7].into());
}

#[test]
fn the_last_node_that_clients_accept_may_not_stop() {
    let health =
        health_after(|it| it.reports[1..].iter_mut().for_each(|it| it.bad_certificate = true));
    assert!(health.serving && !health.healthy);
    assert_eq!(health.obstacles_to_stopping(&[0], false), [Obstacle::NoCertificate]);
    assert_eq!(health.obstacles_to_stopping(&[1], false), []);
}

#[test]
fn the_nodes_that_an_older_roster_lacks_for_its_majority_are_named() {
    assert!(health_after(add_older_roster).missing_witnesses.is_empty());
    let health = health_after(|it| {
        add_older_roster(it);
        it.reports.truncate(5);
    });
    assert_eq!((health.healthy, health.missing_witnesses), (false, vec![5, 6, 7]));
}

#[test]
fn a_majority_with_room_must_stay_but_a_node_without_room_may_stop() {
    let health = health_after(|it| it.reports[0].disk_low = true);
    assert_eq!(health.obstacles_to_stopping(&[1], false), [Obstacle::FewWithRoom { shard: 0 }]);
    assert_eq!(health.obstacles_to_stopping(&[0, 3], true), []);
    let all_low = health_after(|it| it.reports.iter_mut().for_each(|it| it.disk_low = true));
    assert_eq!(all_low.obstacles_to_stopping(&[1], false), []);
}

#[test]
fn a_fleet_with_a_key_that_clients_cannot_learn_is_not_healthy() {
    let health = health_after(|it| it.unvouched = vec![2]);
    assert_eq!((health.serving, health.healthy, health.unvouched), (true, false, vec![2]));
}

/// No shard serves. Nodes 0 to 2 hold one timeline and nodes 3 and 4 another, and all have met.
fn fork(fleet: &mut FleetView) {
    for report in &mut fleet.reports {
        let [own, other] = [report.node < 3, report.node >= 3].map(|it| Hash::of(&[it.into()]));
        let (timeline, witnessed, rival) = (own, own, Some(other));
        report.branches = vec![Branch { shard: 0, timeline, witnessed, rival, epochs: vec![] }];
        report.witness_sure = false;
        report.replicas.iter_mut().for_each(|it| *it = ReplicaReport::default());
    }
}

#[test]
fn a_timeline_without_a_replica_is_marked() {
    let health = health_after(fork);
    let sides = health.forks[0].timelines.iter().map(|it| (&it.nodes[..], &it.lacks[..]));
    assert!(sides.eq([(&[0, 1, 2][..], &[][..]), (&[3, 4], &[0])]));
}

#[test]
fn two_timelines_of_one_generation_are_told_apart_by_their_ends() {
    let health = health_after(|fleet| {
        fork(fleet);
        fleet.reports.iter_mut().for_each(|it| it.branches[0].timeline = Hash::ZERO);
    });
    let sides = health.forks[0].timelines.iter().map(|it| &it.nodes[..]);
    assert!(sides.eq([&[0, 1, 2][..], &[3, 4]]));
}

#[test]
fn an_empty_ledger_is_no_timeline_even_if_its_nodes_hold_one_of_another_shard() {
    let mut reports = Vec::new();
    health_after(|fleet| {
        fork(fleet);
        reports = fleet.reports.clone();
    });
    for report in &mut reports {
        let mut branch = Branch { shard: 1, rival: Some(Hash::ZERO), ..report.branches[0].clone() };
        if report.node >= 3 {
            (branch.timeline, branch.witnessed, branch.rival) = (Hash::ZERO, Hash::ZERO, None);
        }
        report.branches.push(branch);
    }
    let empty = |fork: &Fork| Vec::from_iter(fork.timelines.iter().map(|it| it.is_empty));
    let forks = Vec::from_iter(Fork::all_in(&reports, &[]).iter().map(empty));
    assert_eq!(forks, [[false, false], [false, true]]);
}

#[test]
fn no_timeline_is_said_to_lack_a_replica_while_a_node_may_yet_show_one() {
    let unplaced: fn(&mut FleetView) = |it| it.reports[0].branches.clear();
    let silent = |it: &mut FleetView| it.down = vec![it.reports.remove(0).node];
    for leave_out in [unplaced, silent] {
        let health = health_after(|fleet| {
            fork(fleet);
            leave_out(fleet);
        });
        let other = &health.forks[0].timelines[1];
        assert_eq!((&other.lacks[..], &other.may_lack[..]), (&[][..], &[0][..]));
    }
}

#[test]
fn a_fork_stands_while_its_other_side_is_down_and_ends_once_that_is_given_up() {
    let health = health_after(|fleet| {
        fork(fleet);
        fleet.reports.truncate(3);
        fleet.down = vec![3, 4];
    });
    assert_eq!((health.shards[0].state, health.awaited()), (ShardState::Forked, [].into()));
    assert_eq!(health.forks[0].silent, [3, 4]);

    let health = health_after(|fleet| {
        fork(fleet);
        fleet.reports[3..].iter_mut().for_each(|it| it.branches.clear());
    });
    assert!(health.forks.is_empty());
}

#[test]
fn the_remedy_gives_nothing_up_while_a_milder_step_may_do() {
    let remedy_after = |down: &[NodeId], change: fn(&mut FleetView)| {
        let health = health_after(|it| {
            let key = SecretKey::from_seed([0; 32]).public_key();
            let config = Config::new(vec![Member::voter(Name::fleet(), key)], 1);
            it.order_epoch = Some(Epoch::first(Hash::ZERO, Name::fleet(), config).unwrap().into());
            it.reports.iter_mut().for_each(|report| report.witness_sure = false);
            it.reports[0].replicas[0].serving = false;
            change(it);
            it.reports.retain(|report| !down.contains(&report.node));
            it.down = down.into();
        });
        health.remedy()
    };
    assert_eq!(health_after(|_| ()).remedy(), Remedy::Nothing);
    assert_eq!(remedy_after(&[], |_| ()), Remedy::Wait);
    assert_eq!(remedy_after(&[3, 4], |_| ()), Remedy::WriteOff { nodes: vec![3, 4] });
    let all_down = Remedy::StartNodes { nodes: vec![2, 3, 4] };
    assert_eq!(remedy_after(&[2, 3, 4], |it| it.order_epoch = None), all_down);
    let is_mute = |it: &mut FleetView| it.reports[0].replicas[0].waiting_for = vec![3];
    assert_eq!(remedy_after(&[4], is_mute), Remedy::MendNodes { nodes: vec![3] });
    let may_have_joined = |it: &mut FleetView| it.reports[0].replicas[0].waiting_for = vec![6];
    assert_eq!(remedy_after(&[4], may_have_joined), Remedy::StartNodes { nodes: vec![6] });
    let are_empty = |it: &mut FleetView| it.reports[..3].iter_mut().for_each(|it| it.blank = true);
    assert_eq!(remedy_after(&[4], are_empty), Remedy::MountDisks { nodes: vec![0, 1, 2] });
}

#[test]
fn lost_history_and_trouble_with_the_shelf_need_attention_and_slowness_does_not() {
    let noting = |note: String| health_after(|it| it.reports[2].held_back.push(note));
    assert!(noting("it is overloaded, and turns opens away".into()).healthy);
    for start in [NodeReport::LOSS, quorate_protocol::fleet::ShelfTerms::NOTE] {
        let health = noting(format!("{start}something"));
        assert_eq!((health.healthy, &health.history_at_risk[..]), (false, &[2][..]));
        assert_eq!(health.healthy_but_for_loss, start == NodeReport::LOSS);
        assert_eq!(health.check_ready(&ALL), Ok(()));
    }
}

/// Z74. The shard waits for a founder, and the empty disks are those of newcomers.
#[test]
fn empty_disks_are_not_blamed_until_a_shard_has_taken_up_their_roster() {
    for (roster_version, lacks_disks) in [(0, false), (1, true)] {
        let health = health_after(|it| {
            it.older_rosters = vec![OlderRoster { version: 0, nodes: vec![0, 1] }];
            it.reports[2..].iter_mut().for_each(|it| it.blank = true);
            for replica in it.reports.iter_mut().flat_map(|it| &mut it.replicas) {
                *replica = ReplicaReport { roster_version, ..<_>::default() };
            }
        });
        assert_eq!(health.lacks_disks, lacks_disks);
    }
}

/// Y230.
#[test]
fn a_removed_node_cannot_be_revived() {
    let health = health_after(|_| ());
    assert!(health.may_revive(&[4]) && !health.may_revive(&[4, 5]));
}
