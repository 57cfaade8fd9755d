//! A fleet of which some nodes start late. All times are simulated.

use crate::script::Script;
use quorate_sim::Scenario;

/// From a power cut until half of thirty nodes are ready, if one with no replica starts so much later.
fn ms_until_half_are_ready(late_ms: u64) -> u64 {
    let mut script = Script::new(Scenario::calm(30, 3, 1));
    script.decide(0);
    let replicas = script.replicas(0);
    let (late, all) = (script.others(&replicas)[0], Vec::from_iter(script.world.ids()));
    script.cut_power(&all);
    script.start(&script.others(&[late]));
    let began = script.world.now();
    let is_ready = |script: &Script, id| script.world.metrics(id).is_some_and(|it| it.ready);
    while 2 * all.iter().filter(|id| is_ready(&script, **id)).count() < all.len() {
        assert!(script.world.now() < began + 60_000, "it never gets ready");
        if script.world.now() >= began + late_ms {
            script.start(&[late]);
        }
        script.world.sleep(20);
    }
    script.world.now() - began
}

#[test]
#[should_panic(expected = "open bug Z84: ")]
fn one_slow_start_does_not_hold_up_the_fleet_after_a_power_cut() {
    let [alike, late] = [0, 8000].map(ms_until_half_are_ready);
    assert!(alike < 5000, "it takes {alike} ms if all start at once");
    assert!(late < 5000, "open bug Z84: it takes {late} ms");
}

/// Twelve nodes start so far apart. Returns for how long after all are ready some report still names a node as
/// unreached. `can-stop` counts such a node as down.
fn ms_of_stale_suspicions(apart_ms: u64) -> u64 {
    let mut script = Script::new(Scenario::calm(12, 3, 2));
    let all = Vec::from_iter(script.world.ids());
    script.cut_power(&all);
    for id in &all {
        script.start(&[*id]);
        script.world.sleep(apart_ms);
    }
    let deadline = script.world.now() + 60_000;
    while !all.iter().all(|id| script.world.metrics(*id).unwrap().ready) {
        assert!(script.world.now() < deadline, "it never gets ready");
        script.world.sleep(20);
    }
    let began = script.world.now();
    while script.fleet(0).reports.iter().any(|it| !it.unreached.is_empty()) {
        assert!(script.world.now() < deadline, "they never end");
        script.world.sleep(500);
    }
    script.world.now() - began
}

#[test]
#[should_panic(expected = "open bug Y480: ")]
fn no_node_is_called_unreached_for_long_after_a_staggered_start() {
    let [together, staggered] = [0, 700].map(ms_of_stale_suspicions);
    assert!(together < 5000, "it takes {together} ms if all start at once");
    assert!(staggered < 5000, "open bug Y480: one is for {staggered} ms");
}
