//! Stand-ins and zones. Node N lies in zone N % 3.

use crate::script::Script;
use quorate_protocol::NodeId;
use quorate_sim::Scenario;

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
