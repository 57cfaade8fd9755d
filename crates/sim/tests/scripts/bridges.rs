//! A shard of which only one replica reaches the rest of the fleet.

use crate::script::Script;
use quorate_protocol::reply::Outcome;
use quorate_sim::Scenario;

#[test]
fn a_restarted_shard_sweeps_through_its_one_bridge() {
    for (nodes, nth) in
        [11, 15, 21].into_iter().flat_map(|nodes| (0..5).map(move |nth| (nodes, nth)))
    {
        println!("{nodes} nodes, replica {nth}");
        let mut script = Script::seeded(Scenario::calm(nodes, 5, 1), nth as u64);
        let (item, replicas) = (script.approved(0), script.replicas(0));
        let (bridge, others) = (replicas[nth], script.others(&replicas));
        for &replica in replicas.iter().filter(|it| **it != bridge) {
            script.world.cuts.extend(others.iter().flat_map(|&it| [(replica, it), (it, replica)]));
        }
        script.world.sleep(3000);
        script.rotate(bridge);
        script.restart(&replicas);
        assert_eq!(script.outcome(bridge, &item), Ok(Outcome::Approved));
    }
}
