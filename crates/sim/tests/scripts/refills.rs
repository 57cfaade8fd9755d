//! A replica with an empty disk votes at once, and counts as a copy only when it has the history.

use crate::items::Item;
use crate::script::Script;
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario};
use quorate_store::{Options, Store};

/// A megabyte of history takes this long to write on a disk that was replaced.
pub const SLOW_DISK_MS: u64 = 40;

/// Returns the oldest decision. Each of the others adds 100 kB.
pub fn with_history(nodes: u32, replicas: u32, decisions: usize) -> (Script, Item) {
    let mut scenario = Scenario { has_one_zone: true, ..Scenario::calm(nodes, replicas, 1) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.heal_after_ms) = (1000, 1500);
    let mut script = Script::new(scenario);
    let oldest = script.approved(0);
    script.add_history(0, decisions);
    script.world.sleep(5000);
    (script, oldest)
}

impl Script {
    pub fn add_history(&mut self, node: NodeId, decisions: usize) {
        for _ in 0..decisions {
            let item = self.sign_open_of(node, 2000, Payload(vec![7; 100_000].into()));
            self.send(node, item.request.clone()).unwrap();
            assert_eq!(self.send(node, item.vote(Choice::Approve)), Ok(Outcome::Approved));
        }
    }

    pub fn replace_disk(&mut self, node: NodeId) {
        self.world.kill(node);
        self.world.machine(node).disk.wipe();
        self.world.machine(node).slow_disk_ms = SLOW_DISK_MS;
        self.world.start(node);
    }

    /// Runs until the node is unready for this reason, or ready, and returns how long that took.
    pub fn await_standing(&mut self, node: NodeId, unready: Option<&str>) -> u64 {
        let start = self.world.now();
        while self.world.metrics(node).unwrap().unready != unready {
            assert!(self.world.now() < start + 60_000, "node {node} never became {unready:?}");
            self.world.sleep(5);
        }
        self.world.now() - start
    }

    pub fn certify(&mut self, node: NodeId, item: &Item) -> Result<Outcome, Refusal> {
        let reply = self.insist(
            node,
            Request::Certificate {
                committee: self.name,
                id: item.id,
                generation_id: None,
                times: false,
            },
        )?;
        let Reply::Certificate(certificate) = reply else { panic!("{reply:?}") };
        Ok(certificate.outcome)
    }

    /// Nodes 1 and 2 vote, and only node 0, which is then killed, has the history.
    pub fn leave_the_history_on_a_dead_node(&mut self) {
        for node in [1, 2] {
            self.replace_disk(node);
            self.await_standing(node, Some("copying_history"));
        }
        self.world.kill(0);
        self.world.sleep(20_000);
    }
}

#[test]
fn ten_times_the_history_does_not_delay_the_vote() {
    let [short, long] = [30, 300].map(|decisions| {
        let (mut script, _) = with_history(3, 3, decisions);
        let leader = script.replicas(0)[0];
        script.replace_disk(leader);
        let votes_after = script.await_standing(leader, Some("copying_history"));
        let report = &script.fleet(leader).reports[leader as usize];
        assert!(decisions == 30 || report.lacks == [0] && report.replicas[0].entries_to_copy > 0);
        (votes_after, script.await_standing(leader, None))
    });
    assert!(long.0 <= short.0 + 200 && long.1 > 2 * short.1, "{short:?}, {long:?}");
}

#[test]
fn a_history_is_copied_though_every_piece_comes_late() {
    let (mut script, _) = with_history(3, 3, 5);
    for lender in [0, 1] {
        script.world.machine(lender).slow_lanes_ms.insert(Lane::Reader, 3500);
    }
    script.replace_disk(2);
    script.await_standing(2, Some("copying_history"));
    script.await_standing(2, None);
}

#[test]
fn a_replica_that_has_just_become_ready_has_its_history_on_its_disk() {
    let (mut script, oldest) = with_history(3, 3, 30);
    script.replace_disk(2);
    script.await_standing(2, Some("copying_history"));
    script.world.machine(2).slow_lanes_ms.insert(Lane::Log, 400);
    script.await_standing(2, None);
    script.cut_power(&[0, 1, 2]);
    let disk = std::sync::Arc::new(script.world.machine(2).disk.clone());
    let (store, _) = Store::open(disk, quorate_core::LOG_DIR, Options::default()).unwrap();
    assert_eq!(Vec::from_iter(store.groups().map(|it| store.is_whole(it))), [true]);
    drop(store);
    [0, 1].into_iter().for_each(|node| script.world.machine(node).disk.wipe());
    script.start(&[0, 1, 2]);
    assert_eq!(script.certify(2, &oldest), Ok(Outcome::Approved));
}

#[test]
fn a_ready_replica_is_a_whole_copy_and_leads_only_then() {
    let (mut script, oldest) = with_history(3, 3, 300);
    let preferred = script.replicas(0)[0];
    for node in 0..3 {
        script.replace_disk(node);
        script.await_standing(node, Some("copying_history"));
        while !script.world.metrics(node).unwrap().ready {
            assert_eq!(script.world.metrics(node).unwrap().leading, 0);
            script.world.sleep(5);
        }
        script.world.machine(node).slow_disk_ms = 0;
    }
    script.world.sleep(5000);
    assert_eq!(script.replicas(0)[0], preferred);
    assert_eq!((script.certify(0, &oldest), script.gaps(0)), (Ok(Outcome::Approved), vec![]));
}

#[test]
fn a_leader_that_lacks_the_history_serves_but_denies_none_of_it() {
    let (mut script, oldest) = with_history(3, 3, 600);
    script.leave_the_history_on_a_dead_node();
    script.approved(1);
    let (committee, id) = (script.name, oldest.id);
    let history = Request::History { committee, after: None, limit: 1 };
    for request in
        [Request::Certificate { committee, id, generation_id: None, times: false }, history]
    {
        assert!(matches!(script.world.call(1, request), Err(Failure::Unknown(_))));
    }
    assert_eq!(script.world.metrics(1).unwrap().unready, Some("copying_history"));

    script.world.start(0);
    assert_eq!(script.certify(1, &oldest), Ok(Outcome::Approved));
    (0..3).for_each(|node| _ = script.await_standing(node, None));
}

#[test]
fn history_that_no_replica_has_reads_interrupted_and_holds_nobody_back() {
    let (mut script, oldest) = with_history(3, 3, 600);
    let (never_sent, later) = (script.sign_open(0, 2000), script.sign_open(0, 30_000));
    let last = script.approved(0);
    script.world.sleep(5000);
    script.leave_the_history_on_a_dead_node();
    script.replace_disk(0);
    (0..3).for_each(|node| _ = script.await_standing(node, None));
    assert_eq!(script.certify(1, &oldest), Err(Refusal::Interrupted));
    for request in [oldest.reading(), oldest.request.clone()] {
        let outcome = script.send(1, request);
        assert!(
            matches!(outcome, Ok(Outcome::Approved) | Err(Refusal::Interrupted)),
            "{outcome:?}"
        );
    }
    assert!(script.gaps(1).iter().any(|gap| gap.cause == GapCause::Loss));
    assert!((0..3).all(|node| script.world.metrics(node).unwrap().lost_histories == 1));
    let fresh = script.approved(1);
    script.world.sleep(5000);
    assert_eq!(script.certify(1, &fresh), Ok(Outcome::Approved));
    assert_eq!(script.outcome(1, &never_sent), Err(Refusal::Interrupted), "it cannot tell");
    assert_eq!(script.outcome_in_its_generation(1, &never_sent), Err(Refusal::Interrupted));
    assert_eq!(
        script.outcome_in_its_generation(1, &later),
        Err(Refusal::NoSuchItem),
        "it is past all that was lost"
    );
    assert_ne!(script.outcome(1, &last), Err(Refusal::NoSuchItem));
}

/// The checkpoint has the decision, and only the log had its request.
#[test]
fn an_open_decision_outlives_a_lost_history_without_its_certificate() {
    let (mut script, _) = with_history(3, 3, 0);
    let item = script.open(0, crate::items::DAY_MS);
    script.add_history(0, 100);
    script.world.sleep(5000);
    assert_eq!(script.certify(0, &item), Ok(Outcome::Open));
    script.world.lost_pieces = 1.0;
    script.leave_the_history_on_a_dead_node();
    script.world.lost_pieces = 0.0;
    script.replace_disk(0);
    (0..3).for_each(|node| _ = script.await_standing(node, None));
    assert!(matches!(script.certify(1, &item), Err(Refusal::OnHold { .. })));
    assert_eq!(script.outcome(1, &item), Ok(Outcome::Open));
    assert_eq!(script.send(1, item.vote(Choice::Approve)), Ok(Outcome::Approved));
    assert_eq!(script.certify(1, &item), Err(Refusal::Interrupted));
}

/// That gap would also end later with each checkpoint, and bar every export for good.
#[test]
fn a_lost_history_is_not_taken_for_a_trim() {
    let (mut script, _) = with_history(3, 3, 100);
    script.world.lost_pieces = 1.0;
    script.leave_the_history_on_a_dead_node();
    script.world.lost_pieces = 0.0;
    script.replace_disk(0);
    (0..3).for_each(|node| _ = script.await_standing(node, None));
    let gaps = script.gaps(1);
    assert!(gaps.iter().any(|gap| gap.cause == GapCause::Loss), "{gaps:?}");
    assert!(gaps.iter().all(|gap| gap.cause != GapCause::Retention), "{gaps:?}");
}

/// Node 2's last checkpoint is from before half of the history, which lies in one volume on node 1.
#[test]
fn nor_is_a_history_that_two_lenders_have_supplied() {
    for lag_ms in (0..12).map(|it| it * 50) {
        let (mut script, _) = with_history(3, 3, 10);
        script.world.machine(2).slow_lanes_ms.insert(Lane::Background, 600_000);
        script.add_history(0, 30);
        script.world.sleep(5000);
        script.replace_disk(0);
        script.await_standing(0, Some("copying_history"));
        script.world.sleep(lag_ms);
        script.world.cuts.extend([(0, 1), (1, 0)]);
        script.world.sleep(5000);
        script.world.cuts.clear();
        script.await_standing(0, None);
        script.world.hand_over(1);
        script.world.hand_over(2);
        script.await_that("node 0 leads", |it| it.replicas(0)[0] == 0);
        let gaps = script.gaps(0);
        assert!(gaps.iter().all(|gap| gap.cause != GapCause::Retention), "{lag_ms}: {gaps:?}");
    }
}

#[test]
fn a_lost_history_casts_no_doubt_on_a_later_generation() {
    let (mut script, _) = with_history(3, 3, 600);
    let far_ahead = script.open(0, 60_000);
    assert_eq!(script.send(0, far_ahead.vote(Choice::Approve)), Ok(Outcome::Approved));
    script.world.sleep(3000);
    script.leave_the_history_on_a_dead_node();
    script.replace_disk(0);
    for _ in 0..2 {
        script.restart(&[0, 1, 2]);
        (0..3).for_each(|node| _ = script.await_standing(node, None));
        assert_eq!(script.world.metrics(1).unwrap().lost_histories, 1);
        let late = script.sign_open(1, 1000);
        script.world.sleep(3000);
        let (committee, generation_id) = (script.name, script.view(1).generation_id);
        let (subject, id) = (quorate_protocol::Subject::Decision, late.id);
        let read = Request::Item { committee, subject, id, wait_ms: 0, generation_id };
        assert_eq!(script.send(1, read), Err(Refusal::NoSuchItem));
        assert!(matches!(script.send(1, late.request), Err(Refusal::TooLate { .. })));
    }
}

#[test]
fn a_move_keeps_a_living_replica_until_the_new_one_has_the_history() {
    let (mut script, _) = with_history(4, 3, 300);
    let planned = script.replicas(0);
    let (mover, asked) = (planned[2], planned[0]);
    script.world.kill(mover);
    script.world.sleep(20_000);
    assert!(!script.replicas(asked).contains(&mover), "a stand-in has taken its place");

    script.replace_disk(mover);
    let mut was_seen_copying = false;
    for _ in 0..2000 {
        script.world.sleep(10);
        let metrics = script.world.metrics(mover).unwrap();
        assert_ne!(metrics.unready, Some("copying_history"), "it votes without the history");
        was_seen_copying |= metrics.entries_to_copy > 0;
    }
    assert!(was_seen_copying && script.replicas(asked).contains(&mover));
}

#[test]
fn a_replica_that_was_only_away_keeps_its_log_however_far_behind() {
    let (mut script, oldest) = with_history(3, 3, 10);
    let away = script.replicas(0)[2];
    let others = script.others(&[away]);
    script.world.kill(away);
    for _ in 0..10 {
        script.approved(others[0]);
        script.world.sleep(1500);
    }
    // The leader's memory no longer holds what it lacks.
    for &node in &others {
        script.world.kill(node);
    }
    script.start(&[0, 1, 2]);
    while !script.world.metrics(away).unwrap().ready {
        assert_eq!(script.world.metrics(away).unwrap().entries_to_copy, 0);
        script.world.sleep(1);
    }
    assert_eq!(script.certify(away, &oldest), Ok(Outcome::Approved));
}

#[test]
fn a_refill_starts_from_a_fresh_checkpoint_if_the_last_is_far_back() {
    let mut scenario = Scenario::calm(3, 3, 1);
    (scenario.tuning.checkpoint_bytes, scenario.tuning.consensus.tail_bytes) = (1, 0);
    let mut script = Script::new(scenario);
    // Open decisions make checkpoints large, and so rare.
    (0..300).for_each(|_| drop(script.open(0, 600_000)));
    let item = script.sign_open_of(0, 2000, Payload(vec![7; 100_000].into()));
    (0..3).for_each(|_| drop(script.approved(0)));
    script.send(0, item.request).unwrap();
    let (shard, fleet) = (script.replicas(0), script.fleet(0));
    let logged = fleet.reports[shard[0] as usize].replicas[0].applied;
    script.world.sleep(200);
    script.replace_disk(shard[2]);
    let mut most = 0;
    for _ in 0..1000 {
        script.world.sleep(5);
        most = most.max(script.world.metrics(shard[2]).unwrap().entries_to_copy);
    }
    assert!(most > logged, "it started from entry {most}, of {logged}");
}
