//! A node that has long been dead is excused, so that a power cut does not wait for it.

use crate::backups::restore;
use crate::script::Script;
use quorate_core::Stop;
use quorate_protocol::fleet::{OLDEST_LEVEL, Order};
use quorate_protocol::ledger::Record;
use quorate_protocol::*;
use quorate_sim::{Backup, Scenario, node};

const HEAL_AFTER_MS: u64 = 2000;
/// A replica is replaced within twice `heal_after`, and its node is then excused within twice that again.
const EXCUSED_WITHIN_MS: u64 = 8 * HEAL_AFTER_MS;

fn fleet_of(mut scenario: Scenario) -> Script {
    scenario.tuning.heal_after_ms = HEAL_AFTER_MS;
    Script::new(scenario)
}

/// Five nodes in one zone, the replicas of their only shard, and the other two. The last of all is cut off and excused.
fn five_with_one_excused() -> (Script, [NodeId; 5]) {
    let mut script = fleet_of(Scenario { has_one_zone: true, ..Scenario::calm(5, 3, 1) });
    let replicas = script.replicas(0);
    let nodes: [_; 5] = [replicas.clone(), script.others(&replicas)].concat().try_into().unwrap();
    script.world.isolate(&nodes[4..]);
    script.world.sleep(EXCUSED_WITHIN_MS);
    assert_eq!(script.fleet(nodes[0]).excused, nodes[4..]);
    (script, nodes)
}

impl Script {
    fn kill_for_long(&mut self, nodes: &[NodeId]) {
        self.cut_power(nodes);
        self.world.sleep(EXCUSED_WITHIN_MS);
    }

    /// Cuts the power, and says whether every shard then serves without `dead`.
    fn serves_after_a_power_cut(&mut self, dead: &[NodeId]) -> bool {
        let living = self.others(dead);
        self.cut_power(&self.others(&[]));
        self.world.drop_frames();
        self.start(&living);
        self.world.sleep(10_000);
        let reports = self.fleet(living[0]).reports;
        let serving = reports.iter().flat_map(|it| &it.replicas).filter(|it| it.serving);
        serving.count() == self.world.scenario.shards as usize
    }

    fn excuses_recorded(&self, node: NodeId, shard: ShardId) -> usize {
        let records =
            self.world.core(node).unwrap().witness().witnessed(shard).records(0, usize::MAX);
        records.unwrap().iter().filter(|it| matches!(it, Record::Excused(_))).count()
    }
}

#[test]
fn nine_nodes_serve_after_a_power_cut_without_one_that_is_long_dead_and_take_it_back() {
    let mut script = fleet_of(Scenario::calm(9, 5, 6));
    script.kill_for_long(&[8]);
    assert_eq!(script.fleet(0).excused, [8]);
    script.rotate(0);
    assert!(script.serves_after_a_power_cut(&[8]));
    script.decide(0);
    script.rotate(0);

    script.start(&[8]);
    while !script.world.metrics(8).is_some_and(|it| it.ready) {
        assert!(script.world.now() < 100_000, "it is not taken back");
        script.world.sleep(10);
    }
    assert!(
        script
            .world
            .core(8)
            .unwrap()
            .witness()
            .witnessed(Name::fleet().shard(6))
            .excused()
            .is_empty()
    );
    script.world.sleep(10_000);
    assert_eq!(script.fleet(0).excused, [0; 0]);
    assert!((0..6).all(|shard| script.excuses_recorded(0, shard) == 2));
    assert!(!script.serves_after_a_power_cut(&[8]));
}

/// Z70. The node was only cut off, so it is sure of every shard. One of those is down, and cannot take it back.
#[test]
fn no_node_is_reported_as_a_sure_witness_while_any_shard_excuses_it() {
    let mut script = fleet_of(Scenario::calm(9, 3, 2));
    let (fleets, shards) = (script.replicas(0), script.fleet(0).network.shards);
    let others = shards[1 - Name::fleet().shard(2) as usize].replicas.clone();
    let away = script.others(&[&fleets[..], &others].concat())[0];
    let is_sure = |script: &mut Script| {
        let fleet = script.fleet(fleets[0]);
        assert_eq!(fleet.excused, [0; 0]);
        fleet.reports.iter().any(|it| it.node == away && it.witness_sure)
    };
    script.world.isolate(&[away]);
    script.world.sleep(EXCUSED_WITHIN_MS);
    assert_eq!(script.fleet(fleets[0]).excused, [away]);
    let down = Vec::from_iter(others.into_iter().filter(|it| !fleets.contains(it)).take(2));
    script.cut_power(&down);
    script.world.cuts.clear();
    script.world.sleep(EXCUSED_WITHIN_MS);
    assert!(!is_sure(&mut script));
    script.start(&down);
    script.world.sleep(EXCUSED_WITHIN_MS);
    assert!(is_sure(&mut script));
}

#[test]
fn three_hundred_nodes_serve_after_a_power_cut_without_ten() {
    let mut script = fleet_of(Scenario::calm(300, 5, 6));
    let mut dead = Vec::from_iter((1..=9).map(|nth| 31 * nth));
    let replica = script.replicas(0).into_iter().find(|it| *it != 0 && !dead.contains(it));
    dead.extend(replica);
    dead.sort_unstable();
    script.kill_for_long(&dead);
    assert_eq!(script.fleet(0).excused, dead);
    assert!(script.serves_after_a_power_cut(&dead));
    script.decide(0);
    script.rotate(0);
}

#[test]
fn no_node_is_excused_before_the_upgrade_is_finished() {
    let mut script = fleet_of(Scenario { first_level: OLDEST_LEVEL, ..Scenario::calm(9, 5, 1) });
    script.kill_for_long(&[8]);
    assert_eq!(script.excuses_recorded(0, 0), 0);
}

#[test]
fn a_node_that_is_away_for_less_than_heal_after_is_not_excused_and_the_fleet_dozes_on() {
    let mut script = fleet_of(Scenario::calm(9, 3, 1));
    let replicas = script.replicas(0);
    let witness = script.others(&replicas)[0];
    for _ in 0..5 {
        script.cut_power(&[witness]);
        script.world.sleep(HEAL_AFTER_MS * 9 / 10);
        script.start(&[witness]);
        script.world.sleep(2 * HEAL_AFTER_MS);
    }
    assert_eq!(script.excuses_recorded(replicas[0], 0), 0);
    script.world.sleep(15_000);
    for _ in 0..100 {
        script.world.sleep(100);
        assert!(replicas.iter().all(|id| script.world.core(*id).unwrap().is_dozing()));
    }
}

/// Two nodes are cut off for long. They are back just as a whole zone is lost.
#[test]
fn so_few_are_excused_that_the_fleet_still_outlives_a_zone() {
    let mut script = fleet_of(Scenario::calm(9, 3, 1));
    let replicas = script.replicas(0);
    let away = Vec::from_iter(script.others(&replicas).into_iter().filter(|it| it % 3 == 1));
    script.world.isolate(&away);
    script.world.sleep(EXCUSED_WITHIN_MS);
    assert_eq!((away.len(), script.fleet(0).excused.len()), (2, 1));
    script.cut_power(&[2, 5, 8]);
    script.world.cuts.clear();
    script.rotate(0);
}

#[test]
fn a_node_that_dies_in_the_power_cut_is_written_off_without_naming_the_excused() {
    let mut script = fleet_of(Scenario::calm(9, 5, 3));
    script.kill_for_long(&[8]);
    assert!(!script.serves_after_a_power_cut(&[7, 8]));
    script.order(0, Order::WriteOff { nodes: vec![7] }).unwrap();
    script.rotate(0);
}

#[test]
fn an_excuse_is_recorded_again_after_a_growth_and_ends_with_a_removal() {
    let mut script = fleet_of(Scenario::calm(9, 5, 3));
    script.kill_for_long(&[8]);
    let added = Vec::from_iter((0..3).map(|_| script.world.add_machine(vec![0, 1, 2])));
    script.start(&added);
    let put = added.into_iter().map(node).collect();
    script.order(0, Order::ChangeRoster { from_version: 0, put, remove: vec![] }).unwrap();
    script.world.sleep(10_000);
    assert!(script.serves_after_a_power_cut(&[8]));

    script.order(0, Order::ChangeRoster { from_version: 1, put: vec![], remove: vec![8] }).unwrap();
    script.world.sleep(10_000);
    assert_eq!(script.fleet(0).excused, [0; 0]);
    assert!(script.serves_after_a_power_cut(&[8]));
}

#[test]
fn a_revived_node_and_a_restored_fleet_end_an_excuse() {
    for is_restored in [false, true] {
        let mut script = fleet_of(Scenario::calm(9, 5, 2));
        script.kill_for_long(&[8]);
        if is_restored {
            let backup = Backup::take(&mut script.world, 0).unwrap();
            restore(&mut script, backup);
            script.start(&script.others(&[]));
        } else {
            let heir = fleet::Node { key: script.world.replace_machine(8), ..node(8) };
            script.start(&[8]);
            for order in script.fleet(0).network.revive(&[heir]) {
                script.order(0, order).unwrap();
            }
        }
        script.world.sleep(20_000);
        assert_eq!(script.fleet(0).excused, [0; 0]);
        assert!(script.world.metrics(8).unwrap().ready);
    }
}

/// It is back just as two others die, so it cannot be taken back.
#[test]
fn no_order_rests_on_an_excused_node_but_the_write_off_that_lets_it_count() {
    let (mut script, [first, _, third, fourth, excused]) = five_with_one_excused();
    script.cut_power(&[third, fourth]);
    script.world.cuts.clear();
    script.world.sleep(5000);
    assert_eq!(script.world.metrics(excused).unwrap().unready, Some("excused"));
    let drain = script.sign_order(Order::Drain { nodes: vec![third], made_ms: 0, until_ms: 0 });
    let answer = script.world.call(first, drain.clone());
    assert!(format!("{answer:?}").contains("apart from the excused"), "{answer:?}");

    script.order(first, Order::WriteOff { nodes: vec![fourth] }).unwrap();
    script.insist(first, drain).unwrap();
    script.rotate(first);
}

/// The excused node is back for a time with many sweeps, and is cut off again. All other disks then go back.
#[test]
fn an_excused_node_that_ran_on_in_an_abandoned_time_stops_and_stops_no_other() {
    let (mut script, nodes) = five_with_one_excused();
    let (rest, excused) = (&nodes[..4], nodes[4]);
    let (old, first_epoch) = (script.back_up(rest), script.epoch.clone());
    script.world.cuts.clear();
    for _ in 0..4 {
        script.restart(rest);
        script.world.sleep(4000);
        script.rotate(rest[0]);
    }
    script.world.sleep(3000);
    script.world.isolate(&[excused]);
    script.world.drop_frames();
    script.restore(&old);
    script.epoch = first_epoch;
    script.world.sleep(5000);
    script.rotate(rest[0]);
    script.world.sleep(3000);

    script.world.cuts.clear();
    script.world.sleep(10_000);
    assert!(matches!(script.world.machine(excused).stopped, Some(Stop::Contradicted { .. })));
    assert!(rest.iter().all(|id| script.world.is_up(*id)));
    assert_eq!(script.fleet(rest[0]).excused, [excused]);
    script.rotate(rest[0]);
}
