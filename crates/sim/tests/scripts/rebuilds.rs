//! A rebuild keeps what the surviving replicas hold.

use crate::items::Item;
use crate::references::{ARCHIVED_MS, archiving};
use crate::script::Script;
use quorate_protocol::fleet::Order;
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::FeedQuery;
use quorate_protocol::{NodeId, Refusal, Reply, Request};
use quorate_sim::Scenario;

/// It holds no replica at first, and is never lost.
const ASKED: NodeId = 14;

fn fifteen() -> Scenario {
    Scenario::calm(15, 5, 1)
}

impl Script {
    fn destroy(&mut self, dead: &[NodeId]) {
        self.cut_power(dead);
        self.order(ASKED, Order::WriteOff { nodes: dead.into() }).unwrap();
        self.world.sleep(3000);
    }

    fn rebuild_anywhere(&mut self) {
        let living = Vec::from_iter(self.world.ids().filter(|id| self.world.is_up(*id)));
        let order = self.rebuild(ASKED, &living);
        self.order(ASKED, order).unwrap();
    }

    fn assert_certifies(&mut self, items: &[Item]) {
        items.iter().for_each(|it| assert_eq!(self.certify(ASKED, it), Ok(Outcome::Approved)));
    }
}

/// The second loss takes the first one's survivors.
#[test]
fn certificates_outlive_two_rebuilds_whether_or_not_they_were_archived() {
    let (mut script, mut approved) = (Script::new(fifteen()), Vec::new());
    let mut survivors = Vec::new();
    for _ in 0..2 {
        approved.push(script.approved(ASKED));
        script.world.sleep(3 * script.world.scenario.tuning.checkpoint_ms);
        approved.push(script.approved(ASKED));
        script.world.sleep(300);
        let mut dead = script.replicas(ASKED);
        dead.sort_by_key(|node| !survivors.contains(node));
        survivors = dead.split_off(3);
        script.destroy(&dead);
        script.rebuild_anywhere();
        script.assert_certifies(&approved);
        script.rotate(ASKED);
    }
}

/// The lost majority has approved one more decision, and perhaps a rotation.
#[test]
fn survivors_that_lagged_keep_their_history_and_the_shard_admits_its_loss() {
    for misses_a_rotation in [false, true] {
        let mut script = archiving(fifteen());
        let early = script.approved(ASKED);
        script.world.sleep(ARCHIVED_MS);
        let page = |script: &mut Script, after| {
            let request = Request::Outcomes(FeedQuery { after, ..FeedQuery::default() }.into());
            let Ok(Reply::Outcomes(page)) = script.insist(ASKED, request) else { panic!() };
            page
        };
        let bookmark = page(&mut script, None).bookmark;
        let replicas = script.replicas(ASKED);
        script.world.isolate(&replicas[3..]);
        let late = script.ended(ASKED, "invoice", quorate_protocol::Choice::Approve);
        misses_a_rotation.then(|| script.rotate(ASKED));
        script.cut_power(&replicas[..3]);
        script.world.cuts.clear();
        script.destroy(&replicas[..3]);
        script.rebuild_anywhere();

        script.assert_certifies(&[early]);
        assert_eq!(script.read(ASKED).0, script.epoch.number());
        assert_eq!(script.outcome(ASKED, &late), Err(Refusal::Interrupted));
        assert_eq!(page(&mut script, Some(bookmark)).gap, Some(GapCause::Loss));
        let first = page(&mut script, None);
        let told = [first.gap, page(&mut script, Some(first.bookmark)).gap];
        assert!(told.contains(&Some(GapCause::Loss)), "a new reader is told {told:?}");
        let again = script.refer(ASKED, "invoice", "pay");
        assert!(matches!(script.given(ASKED, &again), Err(Refusal::OnHold { .. })));
    }
}

#[test]
fn no_rebuild_passes_over_a_survivor() {
    let mut script = Script::new(fifteen());
    let replicas = script.replicas(ASKED);
    let elsewhere = script.others(&replicas)[..5].to_vec();
    script.destroy(&replicas[..4]);
    let orders = [
        script.fleet(ASKED).rebuild(0, elsewhere.clone()),
        Order::Rebuild { shard: 0, lineage: 1, replicas: elsewhere },
    ];
    for order in orders.clone() {
        let refusal = script.order(ASKED, order).unwrap_err();
        assert!(refusal.to_string().contains("still hold the log"), "{refusal}");
    }
    script.cut_power(&replicas[4..]);
    let failure = script.world.call(ASKED, script.sign_order(orders[1].clone())).unwrap_err();
    assert!(failure.to_string().contains("may hold the history"), "{failure}");
}

/// One order stays with a node that is cut off, until the other has got some way. If the survivors
/// are wiped between the two, the orders also name different logs.
#[test]
fn two_orders_for_one_lineage_leave_a_shard_that_serves_what_survived() {
    for seed in 0..80 {
        let mut script = Script::seeded(fifteen(), seed);
        let (approved, replicas) = (script.approved(ASKED), script.replicas(ASKED));
        script.world.sleep(300);
        script.destroy(&replicas[..3]);
        let (others, are_wiped) = (script.others(&replicas), seed % 4 >= 2);
        let (hidden, mut pools) = (others[8], [&others[..], &others[2..]]);
        pools.rotate_left(seed as usize % 2);
        script.world.machine(hidden).slow_link_ms = 5;
        let first = script.rebuild(ASKED, pools[0]);
        script.world.submit(hidden, 0, script.sign_order(first));
        let lineage = |it: &mut Script| {
            let Ok(Reply::Network(map)) = it.insist(hidden, Request::Network) else { panic!() };
            map.shards[0].lineage
        };
        while lineage(&mut script) == 0 {
            assert!(script.world.now() < 60_000, "the first order was never taken");
            script.world.sleep(1);
        }
        script.world.drop_frames();
        script.world.isolate(&[hidden]);
        replicas[3..].iter().filter(|_| are_wiped).for_each(|node| script.replace_disk(*node));
        script.world.sleep(3000);
        let second = script.rebuild(ASKED, pools[1]);
        script.order(ASKED, second).unwrap();
        script.world.sleep(seed / 4 * 60);
        script.world.cuts.clear();
        script.world.sleep(10_000);
        script.rotate(ASKED);
        if !are_wiped {
            script.assert_certifies(&[approved]);
        }
    }
}

/// The shard cannot move, so the removed node still has the only copy.
#[test]
fn a_rebuild_waits_for_a_survivor_that_was_removed_until_it_is_back_or_written_off() {
    for comes_back in [true, false] {
        let mut script = Script::new(Scenario::calm(15, 3, 5));
        let shard = (quorate_protocol::Name::fleet().shard(5) + 1) % 4;
        script.turn_to(shard);
        let approved = script.approved(ASKED);
        script.world.sleep(300);
        let replicas = script.replicas(ASKED);
        let (dead, leaver) = (&replicas[..2], replicas[2]);
        script.cut_power(dead);
        let removal = Order::ChangeRoster { from_version: 0, put: vec![], remove: vec![leaver] };
        script.order(ASKED, removal).unwrap();
        script.world.sleep(3000);
        script.cut_power(&[leaver]);
        script.destroy(dead);

        let elsewhere = script.others(&replicas)[..3].to_vec();
        let without_it = script.fleet(ASKED).rebuild(shard, elsewhere.clone());
        let failure = script.world.call(ASKED, script.sign_order(without_it.clone())).unwrap_err();
        assert!(failure.to_string().contains(&format!("node {leaver} may hold")), "{failure}");
        if comes_back {
            script.start(&[leaver]);
            script.world.sleep(3000);
            let order =
                script.fleet(ASKED).rebuild(shard, vec![leaver, elsewhere[0], elsewhere[1]]);
            script.order(ASKED, order).unwrap();
            script.assert_certifies(&[approved]);
        } else {
            script.destroy(&[leaver]);
            script.order(ASKED, without_it).unwrap();
            script.decide(ASKED);
        }
    }
}

/// A move has given the shard three learners, which never get its history.
#[test]
fn no_rebuild_leaves_out_the_only_whole_copy_for_learners() {
    let mut scenario = Scenario::calm(15, 3, 1);
    (scenario.tuning.checkpoint_ms, scenario.tuning.consensus.tail_bytes) = (300, 0);
    scenario.tuning.spare_log_bytes = 0;
    let mut script = Script::new(scenario);
    let (old, approved) = (script.replicas(ASKED), script.approved(ASKED));
    script.world.sleep(2000);
    script.world.lost_pieces = 1.0;
    let removal = Order::ChangeRoster { from_version: 0, put: Vec::new(), remove: old.clone() };
    script.order(ASKED, removal).unwrap();
    script.await_that("it has three learners", |it| it.fleet(ASKED).survivors(0).len() == 6);
    script.world.sleep(2000);
    script.destroy(&old[1..]);

    let mut learners = script.fleet(ASKED).survivors(0);
    learners.retain(|id| *id != old[0]);
    let order = script.fleet(ASKED).rebuild(0, learners);
    let refusal = script.order(ASKED, order).unwrap_err().to_string();
    assert!(refusal.contains(&format!("leaves out node {}", old[0])), "{refusal}");

    let fleet = script.fleet(ASKED);
    script.order(ASKED, fleet.rebuild(0, fleet.survivors(0)[..3].into())).unwrap();
    script.world.lost_pieces = 0.0;
    assert_eq!(script.certify(ASKED, &approved), Ok(Outcome::Approved));
}
