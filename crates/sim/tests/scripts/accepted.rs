//! An order that is accepted takes effect, hits what its signers meant, and is not forgotten.

use crate::revivals::says;
use crate::script::Script;
use quorate_protocol::fleet::{LEVEL, Level, OLDEST_LEVEL, Order};
use quorate_protocol::{Failure, Millis, NodeId, Refusal, Reply};
use quorate_sim::{Scenario, node};

const HOUR_MS: Millis = 3_600_000;

fn seven() -> Script {
    Script::new(Scenario::calm(7, 3, 1))
}

fn drain(made_ms: Millis, span_ms: Millis) -> Order {
    Order::Drain { nodes: vec![1], made_ms, until_ms: made_ms + span_ms }
}

impl Script {
    fn lose(&mut self, id: NodeId) {
        self.cut_power(&[id]);
        self.world.sleep(5000);
    }

    fn assert_drained(&mut self, nodes: &[NodeId]) {
        self.world.sleep(500);
        assert_eq!(self.fleet(0).drained, nodes);
    }
}

#[test]
fn a_drain_that_would_do_nothing_is_refused() {
    let mut script = seven();
    let now = script.world.time_of_day();
    says(script.order(0, drain(now - 120_000, 60_000)), "is over");
    says(script.order(0, drain(now + HOUR_MS, HOUR_MS)), "after the fleet's time");
    script.order(0, drain(now, HOUR_MS)).unwrap();
    says(script.order(2, drain(now - 120_000, 0)), "dated after this one");
    script.assert_drained(&[1]);

    script.order(0, drain(now + 8000, 0)).unwrap();
    script.assert_drained(&[]);
    says(script.order(2, drain(now - 120_000, HOUR_MS)), "dated after this one");
    says(script.order(2, drain(now, HOUR_MS)), "has replaced it");
}

#[test]
fn a_node_that_has_missed_an_order_judges_no_other() {
    for seed in 0..10 {
        let mut script = Script::seeded(Scenario::calm(7, 3, 1), seed);
        let now = script.world.time_of_day();
        script.world.isolate(&[6]);
        script.order(0, drain(now, 0)).unwrap();
        script.world.sleep(2000);
        script.world.drop_frames();
        script.world.cuts.clear();
        says(script.order(6, drain(now - 1, HOUR_MS)), "dated after this one");
    }
}

#[test]
fn an_accepted_order_outlasts_any_minority_of_the_disks() {
    for slow_disk_ms in [100, 700] {
        let mut script = seven();
        script.lose(6);
        (2..6).for_each(|id| script.world.machine(id).slow_disk_ms = slow_disk_ms);
        script.order(0, Order::WriteOff { nodes: vec![6] }).unwrap();
        let living = [0, 1, 2, 3, 4, 5];
        script.cut_power(&living);
        script.wipe_disks(&[0, 1]);
        script.world.drop_frames();
        (2..6).for_each(|id| script.world.machine(id).slow_disk_ms = 0);
        script.start(&living);
        script.world.sleep(15_000);
        for id in living {
            assert_eq!(script.fleet(id).network.written_off, [6]);
        }
    }
}

#[test]
fn an_order_that_is_sent_again_is_not_accepted_by_a_minority() {
    let mut script = seven();
    let order = script.sign_order(drain(script.world.time_of_day(), HOUR_MS));
    (1..7).for_each(|id| script.world.machine(id).slow_disk_ms = 20_000);
    for _ in 0..3 {
        let answer = script.world.call(0, order.clone());
        assert!(matches!(answer, Err(Failure::Unknown(_))), "{answer:?}");
    }
    assert_eq!(script.fleet(0).drained, [1]);
}

#[test]
fn no_rekey_goes_back_to_a_key_that_a_revival_has_shut_out() {
    let mut script = seven();
    script.lose(6);
    for order in script.revival(0, &[6]) {
        script.order(0, order).unwrap();
    }
    let back = Order::ChangeRoster { from_version: 1, put: vec![node(6)], remove: Vec::new() };
    says(script.order(0, back), "has shut out that key");
}

#[test]
fn a_write_off_does_not_hit_a_later_holder_of_the_number() {
    for (is_revival, is_listed, is_removed) in
        [(true, false, false), (true, true, false), (false, true, false), (true, true, true)]
    {
        let mut script = seven();
        let mut signed = vec![Order::WriteOff { nodes: vec![6] }];
        for _ in 0..2 {
            script.lose(6);
            let [revive, list] = script.revival(0, &[6]);
            for (order, _) in
                [(revive, is_revival), (list, is_listed)].into_iter().filter(|it| it.1)
            {
                script.order(0, order).unwrap();
            }
            script.world.sleep(10_000);
            let keys = vec![script.fleet(0).network.nodes[6].key];
            signed.push(Order::WriteOffByKey { nodes: vec![6], keys });
        }
        if is_removed {
            let removal = Order::ChangeRoster { from_version: 2, put: Vec::new(), remove: vec![6] };
            script.order(0, removal).unwrap();
        }
        script.lose(6);
        let meant = signed.pop().unwrap();
        for stale in signed {
            says(script.order(0, stale), "does not name its present key");
        }
        script.order(0, meant).unwrap();
        script.restart(&[0]);
        assert_eq!(script.fleet(0).network.written_off, [6]);
    }
}

/// No client could name the key of its new machine afterwards, so a write-off of the old one would hit that.
#[test]
fn a_revived_node_is_not_removed_before_its_key_is_listed() {
    let mut script = seven();
    script.lose(6);
    let [revive, list] = script.revival(0, &[6]);
    script.order(0, revive).unwrap();
    let removal = |from_version| Order::ChangeRoster { from_version, put: vec![], remove: vec![6] };
    says(script.order(0, removal(0)), "is not listed yet");
    script.order(0, list).unwrap();
    script.order(0, removal(1)).unwrap();
}

#[test]
fn of_two_revivals_of_a_node_at_one_moment_only_the_winner_is_accepted() {
    let count_races =
        |level| (0..40).filter(|it| are_rival_revivals_both_stored(level, *it)).count();
    assert!(count_races(OLDEST_LEVEL) > 0, "no two were judged without each other");
    assert_eq!(count_races(LEVEL), 0, "a turn had two winners");
}

fn are_rival_revivals_both_stored(first_level: Level, seed: u64) -> bool {
    let mut script = Script::seeded(Scenario { first_level, ..Scenario::calm(7, 3, 1) }, seed);
    script.lose(6);
    let entries = [0, 1 + seed as NodeId % 5];
    let rivals = entries.map(|entry| (entry, script.revival(0, &[6])[0].clone()));
    for (ticket, (entry, order)) in (u64::MAX / 2..).zip(&rivals) {
        script.world.submit(*entry, ticket, script.sign_order(order.clone()));
    }
    script.world.sleep(20_000);
    let answers = script.world.advance(0);
    assert_eq!(answers.iter().filter(|(_, it)| it.is_ok()).count(), 1, "{seed}: {answers:?}");
    let key = script.fleet(0).network.nodes[6].key;
    for (entry, order) in rivals {
        let has_won = matches!(&order, Order::Revive { nodes, .. } if nodes[0].key == key);
        assert_eq!(script.order(entry, order).is_ok(), has_won, "{seed}");
    }
    script.world.metrics(0).unwrap().revivals == 2
}

/// Node 1 takes the first `steps` of an order's turn, and is cut off before it has told anyone of the last.
fn cut_off_in_a_turn(script: &mut Script, order: Order, steps: usize) {
    script.world.sleep(10_000);
    script.world.machine(1).slow_link_ms = 5;
    script.world.submit(1, u64::MAX / 2, script.sign_order(order));
    let is_stored = (0..20_000).any(|_| {
        script.world.sleep(1);
        script.world.core(1).unwrap().witness().orders().count() == steps
    });
    assert!(is_stored);
    script.world.isolate(&[1]);
    script.world.drop_frames();
}

/// Node 1 has begun `late`, and is back once `revival` has been answered.
fn revive_beside_a_late_order(
    script: &mut Script,
    (late, steps): (Order, usize),
    revival: Order,
) -> Result<Reply, Refusal> {
    cut_off_in_a_turn(script, late, steps);
    script.world.sleep(20_000);
    assert!(script.world.advance(0).iter().all(|(_, answer)| answer.is_err()));
    let answer = script.order(0, revival);
    script.world.cuts.clear();
    script.world.sleep(20_000);
    answer
}

/// By its third step the late order is in force on node 1, so the other must be refused.
#[test]
fn an_accepted_revival_is_not_replaced_by_one_that_was_never_answered() {
    for (later, steps) in (0..2).flat_map(|later| (1..=3).map(move |steps| (later, steps))) {
        let mut script = seven();
        script.lose(6);
        let orders = [(); 2].map(|()| script.revival(0, &[6])[0].clone());
        let late = (orders[1 - later].clone(), steps);
        let answer = revive_beside_a_late_order(&mut script, late, orders[later].clone());
        assert_eq!(answer.is_ok(), steps < 3, "{answer:?}");
        let winner = if answer.is_ok() { later } else { 1 - later };
        let Order::Revive { nodes, .. } = &orders[winner] else { panic!() };
        for id in 0..2 {
            assert_eq!(script.fleet(id).network.nodes[6].key, nodes[0].key);
        }
    }
}

#[test]
fn a_write_off_that_was_never_answered_spares_the_machine_of_a_later_revival() {
    for steps in 1..=3 {
        let mut script = seven();
        script.lose(6);
        let [revival, _] = script.revival(0, &[6]);
        let late = (Order::WriteOff { nodes: vec![6] }, steps);
        let answer = revive_beside_a_late_order(&mut script, late, revival);
        assert_eq!(answer.is_ok(), steps < 3, "{answer:?}");
        for id in 0..2 {
            assert_eq!(script.fleet(id).network.written_off.is_empty(), answer.is_ok());
        }
    }
}

/// Otherwise it would wait for the next write-off or revival, and could hit its node a year later.
#[test]
fn a_turn_is_finished_without_the_node_that_began_it_once_most_nodes_know_its_second_round() {
    for (steps, written_off) in [(2, vec![]), (3, vec![6])] {
        let mut script = seven();
        script.lose(6);
        cut_off_in_a_turn(&mut script, Order::WriteOff { nodes: vec![6] }, steps);
        script.world.sleep(20_000);
        assert_eq!(script.world.core(0).unwrap().written_off(), &written_off.into_iter().collect());
    }
}

#[test]
fn no_client_can_send_an_intent() {
    let mut script = seven();
    let intent = Order::WriteOff { nodes: vec![6] }.intent(0, 2).unwrap();
    says(script.order(0, intent), "only nodes make intents");
}

#[test]
fn a_revival_of_most_of_a_shard_takes_effect() {
    let mut script = seven();
    let shard = script.replicas(0);
    let item = script.approved(shard[2]);
    script.world.sleep(2000);
    shard[..2].iter().for_each(|id| script.lose(*id));
    let [revival, _] = script.revival(shard[2], &shard[..2]);
    script.cut_power(&shard[..2]);
    shard[..2].iter().for_each(|id| script.world.machine(*id).data = quorate_core::Data::Inherited);
    script.start(&shard[..2]);
    script.order(shard[2], revival).unwrap();
    script.world.sleep(30_000);
    let answer = script.world.call(shard[2], item.reading());
    assert!(answer.is_ok(), "the successors leave it at {answer:?}");
}
