//! An order to rebuild is stored before any majority has it.

use crate::script::Script;
use quorate_core::Stop;
use quorate_protocol::fleet::Order;
use quorate_sim::Scenario;

/// A node is cut off and crashes, and the shard is rebuilt without it. Says whether it runs once it is back.
fn runs_after_a_rebuild_without_it(has_taken_an_order: bool) -> bool {
    let mut scenario = Scenario { has_one_zone: true, ..Scenario::calm(9, 3, 1) };
    scenario.tuning.heal_after_ms = 3_600_000;
    let mut script = Script::new(scenario);
    let replicas = script.replicas(0);
    let (dead, spares) = (&replicas[..2], script.others(&replicas));
    let (alone, asked) = (spares[0], spares[1]);
    script.cut_power(dead);
    script.world.sleep(3000);
    script.order(asked, Order::WriteOff { nodes: dead.into() }).unwrap();
    script.world.sleep(3000);

    let holds_a_rebuild = |it: &Script, id| {
        let core = it.world.core(id);
        core.is_some_and(|it| it.witness().orders().any(|it| it.order.rebuilds().is_some()))
    };
    if has_taken_an_order {
        let order = script.rebuild(alone, &spares);
        script.world.submit(alone, 1 << 40, script.sign_order(order));
        let deadline = script.world.now() + 30_000;
        while !holds_a_rebuild(&script, alone) {
            assert!(script.world.now() < deadline, "the order was not taken");
            // Whatever it sends is still on its way after this millisecond.
            let until = script.world.now() + 3;
            script.world.stalls.extend(script.world.ids().map(|id| ((alone, id), until)));
            script.world.sleep(1);
        }
    }
    script.world.isolate(&[alone]);
    script.world.drop_frames();
    script.world.sleep(300);
    script.cut_power(&[alone]);
    script.world.sleep(4000);
    assert!(!script.world.ids().any(|id| holds_a_rebuild(&script, id)));

    let order = script.rebuild(asked, &spares[1..]);
    script.order(asked, order).unwrap();
    script.decide(asked);
    script.world.sleep(6000);
    script.world.cuts.clear();
    script.start(&[alone]);
    script.world.sleep(30_000);
    let stopped = &script.world.machine(alone).stopped;
    assert!(matches!(stopped, None | Some(Stop::Contradicted { .. })), "{stopped:?}");
    stopped.is_none()
}

#[test]
#[should_panic(expected = "open bug Y446: ")]
fn a_node_that_took_a_rebuild_alone_is_not_of_another_timeline() {
    assert!(runs_after_a_rebuild_without_it(false));
    assert!(runs_after_a_rebuild_without_it(true), "open bug Y446: it stops for good");
}
