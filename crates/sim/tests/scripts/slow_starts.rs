//! A fleet of which one node starts late. All times are simulated.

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
