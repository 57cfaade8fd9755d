//! Promise Z, stand-ins and drains. Node N lies in zone N % 3.

use crate::script::Script;
use quorate_protocol::fleet::{Node, Order};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{NodeId, Reply};
use quorate_sim::{Scenario, node};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

/// Where the shards are once they have replaced what they can of `dead`.
fn healed(nodes: u32, dead: &[NodeId]) -> Vec<Vec<NodeId>> {
    let mut scenario = Scenario::calm(nodes, 5, 12);
    scenario.tuning.heal_after_ms = 1500;
    let mut script = Script::new(scenario);
    script.cut_power(dead);
    script.world.sleep(30_000);
    let shards = Vec::from_iter(script.fleet(0).network.shards.into_iter().map(|it| it.replicas));
    for (replicas, zone) in shards.iter().flat_map(|it| (0..3).map(move |zone| (it, zone))) {
        assert_eq!(replicas.len(), 5);
        assert!(held_by(zone, replicas) <= 2, "zone {zone} has most of {replicas:?}");
    }
    shards
}

fn held_by(zone: u32, replicas: &[NodeId]) -> usize {
    replicas.iter().filter(|id| *id % 3 == zone).count()
}

#[test]
fn the_stand_ins_of_a_dead_node_give_no_zone_most_of_a_shard() {
    for dead in 1..6 {
        assert!(healed(15, &[dead]).iter().all(|replicas| !replicas.contains(&dead)));
    }
}

/// The dead zone has the fewest live replicas, and more spare nodes than a leader asks.
#[test]
fn a_dead_zone_is_replaced_as_far_as_the_others_have_room() {
    let dead = Vec::from_iter((2..30).step_by(3));
    assert!(healed(30, &dead).iter().all(|replicas| held_by(2, replicas) == 1));
}

fn healing_after(heal_after_ms: u64, nodes: u32, replicas: u32, shards: u32) -> Scenario {
    let mut scenario = Scenario::calm(nodes, replicas, shards);
    scenario.tuning.heal_after_ms = heal_after_ms;
    scenario
}

impl Script {
    /// An order that adds a running node to each of `zones`.
    fn growth(&mut self, zones: &[u32]) -> Order {
        let contacts = Vec::from_iter(0..self.world.ids().end + zones.len() as NodeId);
        let new = |zone| Node {
            zone: format!("zone{zone}"),
            ..node(self.world.add_machine(contacts.clone()))
        };
        let put = zones.iter().map(new).collect();
        Order::ChangeRoster {
            from_version: self.fleet(0).network.roster_version,
            put,
            remove: Vec::new(),
        }
    }

    fn refuses_for_a_zone(&mut self, asked: NodeId, order: &Order) -> bool {
        let refusal = self.insist(asked, self.sign_order(order.clone())).err();
        refusal
            .inspect(|it| assert!(it.to_string().contains("--allow-fatal-zone"), "{it}"))
            .is_some()
    }
}

/// Every shard would be spread, and no epoch could be witnessed without that zone.
#[test]
fn a_zone_gets_half_the_nodes_only_if_that_very_change_is_signed_as_intended() {
    let mut script = Script::new(Scenario::calm(9, 5, 4));
    let growth = script.growth(&[0, 0, 0]);
    let removal = Order::ChangeRoster { from_version: 0, put: Vec::new(), remove: vec![1, 2, 4] };
    assert!(script.refuses_for_a_zone(0, &growth));
    script.order(0, growth.allowing_a_fatal_zone().unwrap()).unwrap();
    assert!(script.refuses_for_a_zone(0, &removal));
    assert!(!script.refuses_for_a_zone(5, &growth));
}

#[test]
fn a_growth_into_new_zones_can_be_called_off_if_its_nodes_never_come() {
    for do_they_come in [false, true] {
        let mut script = Script::new(Scenario { has_one_zone: true, ..Scenario::calm(3, 3, 2) });
        let (growth, new) = (script.growth(&[1, 1, 1, 2, 2, 2]), Vec::from_iter(3..9));
        if !do_they_come {
            script.cut_power(&new);
        }
        script.order(0, growth).unwrap();
        script.world.sleep(20_000);
        let removal = Order::ChangeRoster { from_version: 1, put: Vec::new(), remove: new };
        assert_eq!(script.refuses_for_a_zone(0, &removal), do_they_come);
    }
}

#[test]
fn a_zone_that_is_written_off_can_be_dropped_with_no_more_ado() {
    let mut script = Script::new(Scenario::calm(9, 5, 4));
    let removal = Order::ChangeRoster { from_version: 0, put: Vec::new(), remove: vec![2, 5, 8] };
    assert!(script.refuses_for_a_zone(0, &removal));
    script.cut_power(&[2, 5, 8]);
    script.order(0, Order::WriteOff { nodes: vec![2, 5, 8] }).unwrap();
    assert!(!script.refuses_for_a_zone(0, &removal));
}

#[test]
fn a_shard_whose_leader_keeps_changing_still_replaces_a_dead_replica() {
    let mut script = Script::new(healing_after(10_000, 10, 5, 1));
    let dead = script.replicas(9)[4];
    script.cut_power(&[dead]);
    for _ in 0..8 {
        let leader = script
            .world
            .ids()
            .find(|id| script.world.replica(*id, 0).is_some_and(|it| it.leader() == Some(*id)));
        script.world.machine(leader.unwrap()).paused_until = script.world.now() + 1500;
        script.world.sleep(5000);
    }
    assert!(!script.replicas(9).contains(&dead));
}

#[test]
fn a_drained_node_leads_nothing_and_keeps_its_replicas_until_the_drain_ends() {
    let mut script = Script::new(healing_after(1500, 10, 5, 1));
    let drained = script.replicas(9)[0];
    let made_ms = script.world.time_of_day();
    let drain = |made_ms, until_ms| Order::Drain { nodes: vec![drained], made_ms, until_ms };
    script.order(9, drain(made_ms, made_ms + 3_600_000)).unwrap();
    script.world.sleep(10_000);
    assert_eq!(script.world.metrics(drained).unwrap().leading, 0);
    script.cut_power(&[drained]);
    script.world.sleep(30_000);
    assert!(script.replicas(9).contains(&drained));
    assert_eq!(script.fleet(9).drained, [drained]);

    script.order(9, drain(made_ms + 1, made_ms + 1)).unwrap();
    script.world.sleep(15_000);
    assert!(!script.replicas(9).contains(&drained));
}

/// The third zone's only other node is down, so the leaver's copies have nowhere to go until that is back.
#[test]
fn a_removed_node_keeps_its_replicas_rather_than_crowd_a_zone() {
    let mut script = Script::new(healing_after(60_000, 6, 3, 8));
    script.cut_power(&[2]);
    script.world.sleep(4000);
    let removal = Order::ChangeRoster { from_version: 0, put: Vec::new(), remove: vec![5] };
    script.insist(0, script.sign_order(removal)).unwrap();
    let holders = |script: &mut Script| {
        script.world.sleep(20_000);
        let shards = script.fleet(0).network.shards.into_iter().map(|it| it.replicas);
        let is_spread = |replicas: &Vec<_>| (0..3).all(|zone| held_by(zone, replicas) == 1);
        Vec::from_iter(
            shards.inspect(|it| assert!(is_spread(it), "a shard is on {it:?}")).flatten(),
        )
    };
    assert!(holders(&mut script).contains(&5));
    script.start(&[2]);
    assert!(!holders(&mut script).contains(&5));
}

/// Zone 2 has no other node that runs. With three voters in one zone, a commit could be in that zone alone.
#[test]
fn a_written_off_replica_is_replaced_only_where_that_crowds_no_zone() {
    let mut script = Script::new(healing_after(60_000, 8, 5, 8));
    script.cut_power(&[2, 5]);
    script.world.sleep(4000);
    script.insist(0, script.sign_order(Order::WriteOff { nodes: vec![5] })).unwrap();
    let in_zone_2 = |script: &mut Script| {
        script.world.sleep(30_000);
        let shards = script.fleet(0).network.shards.into_iter().map(|it| it.replicas);
        Vec::from_iter(shards.map(|replicas| {
            assert!((0..3).all(|zone| held_by(zone, &replicas) <= 2), "{replicas:?}");
            Vec::from_iter(replicas.into_iter().filter(|id| id % 3 == 2))
        }))
    };
    assert!(in_zone_2(&mut script).contains(&vec![5]));
    script.decide(0);
    script.start(&[2]);
    assert!(in_zone_2(&mut script).iter().all(|it| it == &[2]));
}

/// The seeds of a schedule, which the variable `name` may give as `FIRST..END`.
pub fn seeds(name: &str, usual: u64) -> std::ops::Range<u64> {
    let Ok(range) = std::env::var(name) else { return 0..usual };
    let (first, end) = range.split_once("..").expect("FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn after_any_mix_of_growth_removal_and_deaths_each_zone_can_be_destroyed() {
    let refusals: u32 = seeds("ZONE_SEEDS", 12).map(lose_each_zone).sum();
    assert!(refusals > 0, "no seed drew a change that would have made a zone fatal");
}

/// Returns how many changes were refused. Nothing but the service keeps the fleet in shape.
fn lose_each_zone(seed: u64) -> u32 {
    println!("seed {seed}");
    let mut rng = SmallRng::seed_from_u64(seed);
    let (replicas, shards) = (if rng.random() { 3 } else { 5 }, 4);
    let mut script =
        Script::seeded(healing_after(1500, rng.random_range(6..=12), replicas, shards), seed);
    let (mut approved, mut refusals, mut waiting) = (Vec::new(), 0, Vec::new());
    for _ in 0..rng.random_range(2..=5) {
        script.turn_to(rng.random_range(0..shards));
        approved.push((script.name, script.approved(0)));
        let network = script.fleet(0).network;
        let (from_version, others) =
            (network.roster_version, network.nodes[1..].iter().map(|it| it.id));
        let spare = network.nodes.len() - replicas as usize;
        let removal = |remove| Order::ChangeRoster { from_version, put: Vec::new(), remove };
        let order = match rng.random_range(0..3) {
            0 if spare >= 3 => removal({
                let count = rng.random_range(1..=3);
                others.choose_multiple(&mut rng, count)
            }),
            1 if spare >= 1 => {
                let dead = others.choose(&mut rng).unwrap();
                script.cut_power(&[dead]);
                script.world.sleep(15_000);
                script.order(0, Order::WriteOff { nodes: vec![dead] }).unwrap();
                script.world.sleep(3000);
                // A dead node is replaced in its zone, with the same order or a later one.
                let zone = &network.nodes.iter().find(|it| it.id == dead).unwrap().zone;
                let Order::ChangeRoster { put, .. } = script.growth(&[zone[4..].parse().unwrap()])
                else {
                    unreachable!()
                };
                Order::ChangeRoster { from_version, put, remove: vec![dead] }
            }
            _ => {
                let (count, zones) = (rng.random_range(1..=4), rng.random_range(1..=4));
                script.growth(&Vec::from_iter((0..count).map(|_| rng.random_range(0..zones))))
            }
        };
        let Order::ChangeRoster { put, remove, .. } = &order else { unreachable!() };
        if script.refuses_for_a_zone(0, &order) {
            refusals += 1;
            waiting.extend(put.iter().map(|it| it.id));
            continue;
        }
        script.world.sleep(20_000);
        script.cut_power(remove);
    }
    script.cut_power(&waiting);
    let nodes = script.fleet(0).network.nodes;
    for zone in std::collections::BTreeSet::from_iter(nodes.iter().map(Node::zone)) {
        let (lost, left): (Vec<_>, Vec<_>) = nodes.iter().partition(|it| it.zone == zone);
        let (lost, asked) = (Vec::from_iter(lost.iter().map(|it| it.id)), left[0].id);
        script.cut_power(&lost);
        let began = script.world.now();
        for (committee, item) in &approved {
            script.name = *committee;
            assert_eq!(script.certify(asked, item), Ok(Outcome::Approved));
        }
        assert!(script.world.now() < began + 2000, "reads waited for zone {zone}");
        script.rotate(asked);
        let retention = Order::SetRetention {
            from_version: script.fleet(asked).network.roster_version,
            retention_ms: None,
        };
        assert!(matches!(script.order(asked, retention), Ok(Reply::Ordered { .. })));
        lost.iter().for_each(|id| script.replace_disk(*id));
        script.world.sleep(30_000);
    }
    refusals
}
