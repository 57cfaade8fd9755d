//! Wrong clocks cost a shard time, and only while most of them are wrong.

mod deadlines;

use crate::items::{DAY_MS, FIVE, Item};
use crate::script::Script;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::Scenario;

const YEAR_MS: i64 = 365 * DAY_MS as i64;

impl Script {
    /// The shard has no quorum without the `fast` clocks. Neither its time nor the date of a new entry may
    /// be ahead. A timely request must wait, with those clocks named in the error and the status. They are
    /// then corrected. Returns by how much the time or that date was behind.
    pub fn correct_needed_clocks(
        &mut self,
        node: NodeId,
        fast: &[NodeId],
        timely: Request,
    ) -> Millis {
        let from_now = stream::FeedQuery { from_now: true, ..Default::default() };
        let Ok(Reply::Outcomes(page)) = self.insist(node, Request::Outcomes(from_now.into()))
        else {
            panic!("no feed")
        };
        let lag_ms = self.world.time_of_day().checked_sub(page.bookmark.time_ms);
        let early_ms = self.date_a_founding(node);
        let answer = self.world.call(node, timely);
        let Err(Failure::Unknown(Unknown::WaitingForClocks { ahead, unheard, .. })) = answer else {
            panic!("it does not wait: {answer:?}")
        };
        assert_eq!(self.others(&ahead), self.others(fast));
        assert!(unheard.iter().copied().eq(self.world.ids().filter(|id| !self.world.is_up(*id))));
        let causes = self.fleet(node).reports.into_iter().flat_map(|it| it.held_back);
        let (causes, way_out) = (String::from_iter(causes), format!("or start nodes {unheard:?}"));
        assert!(
            causes.contains("the clocks of shard 0 disagree") && causes.contains(&way_out),
            "{causes}"
        );
        self.skew(fast, 0);
        lag_ms.expect("the shard's time is not ahead").max(early_ms)
    }

    /// As [`assert_listed_by_true_time`], with the one dated request that never waits for the clocks.
    fn date_a_founding(&mut self, node: NodeId) -> Millis {
        let (committee, founding) = self.founding(&format!("at{}", self.world.time_of_day()));
        let sent_ms = self.world.time_of_day();
        self.insist(node, founding).unwrap();
        let read = Request::Chain { committee, from: 1, limit: 1, times: true };
        let Ok(Reply::Chain(chain)) = self.insist(node, read) else { panic!("no chain") };
        let date_ms = chain.links[0].activated_ms().unwrap();
        assert!(date_ms <= self.world.time_of_day(), "its date is ahead");
        assert!(self.history(node).dating.unwrap().earliest_date_ms(sent_ms) <= date_ms);
        sent_ms.saturating_sub(date_ms)
    }
}

#[test]
fn a_jump_of_both_of_a_leaders_clocks_expires_nothing() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let leader = script.replicas(0)[0];
    let item = script.open(leader, 60_000);
    let machine = script.world.machine(leader);
    (machine.clock_error_ms, machine.monotonic_error_ms) = (3_600_000, 3_600_000);
    script.world.sleep(5000);
    assert_eq!(script.send(leader, item.vote(Choice::Approve)), Ok(Outcome::Approved));
    script.decide(leader);
    assert_eq!(script.read(leader).1, 0);
}

#[test]
fn two_fast_clocks_expire_nothing_while_two_other_nodes_are_down() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let shard = script.replicas(0);
    let item = script.open(shard[0], 60_000);
    script.cut_power(&shard[3..]);
    script.skew(&shard[..2], YEAR_MS);
    script.world.sleep(5000);
    script.correct_needed_clocks(shard[0], &shard[..2], item.vote(Choice::Approve));
    assert_eq!(script.send(shard[0], item.vote(Choice::Approve)), Ok(Outcome::Approved));
}

#[test]
fn a_shard_serves_again_once_its_clocks_are_corrected_and_nothing_runs_twice() {
    for restarts in [false, true] {
        let mut script = Script::new(Scenario::calm(5, 5, 1));
        let (approved, late) = (script.open(0, 60_000), script.sign_open(0, 60_000));
        assert_eq!(script.send(0, approved.vote(Choice::Approve)), Ok(Outcome::Approved));
        script.skew(&FIVE[..3], YEAR_MS);
        script.world.sleep(31_000);
        assert!(matches!(script.send(0, late.request.clone()), Err(Refusal::TooLate { .. })));
        assert_eq!(script.world.metrics(0).unwrap().resident_items, 0, "it was archived");

        script.skew(&FIVE, 0);
        if restarts {
            script.restart(&FIVE);
        }
        script.world.sleep(3000);
        assert_eq!(script.send(0, approved.request), Ok(Outcome::Approved));
        assert_eq!(script.send(0, late.request), Err(Refusal::Interrupted));
        let brief = script.open(0, 1000);
        script.world.sleep(1200);
        assert_eq!(script.outcome(0, &brief), Ok(Outcome::Expired));
        script.rotate(0);
    }
}

#[test]
fn a_minority_of_slow_clocks_sets_no_time_back() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let shard = script.replicas(0);
    script.cut_power(&shard[3..]);
    script.skew(&shard[..2], -YEAR_MS);
    script.world.sleep(30_000);
    assert_eq!(script.read(shard[0]).1, 0);
}

#[test]
fn one_slow_clock_refuses_nothing_while_a_bare_majority_is_up() {
    for (nodes, down) in [(3, 2..3), (5, 3..5)] {
        let mut script = Script::new(Scenario::calm(nodes, nodes, 1));
        let earlier = script.open(0, DAY_MS);
        script.cut_power(&FIVE[down.clone()]);
        script.skew(&[1], -YEAR_MS);
        script.world.sleep(10_000);
        assert_eq!(script.send(0, earlier.vote(Choice::Approve)), Ok(Outcome::Approved));
        // Both clocks may have been a year fast, and that one corrected.
        let item = script.sign_open(0, 7 * DAY_MS - 1000);
        let answer = script.world.call(0, item.request.clone());
        let waits = matches!(answer, Err(Failure::Unknown(Unknown::WaitingForClocks { .. })));
        assert!(waits, "{answer:?}");
        script.start(&FIVE[down][..1]);
        assert_eq!(script.send(0, item.request.clone()), Ok(Outcome::Open));
        assert_eq!(script.send(0, item.vote(Choice::Approve)), Ok(Outcome::Approved));
    }
}

#[test]
fn a_leader_that_wakes_with_a_fast_clock_admits_no_deadline_past_the_longest_life() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let shard = script.replicas(0);
    let item = script.sign_open(shard[0], 100 * DAY_MS);
    // Its monotonic clock leaps too, so that every other clock seems long unheard.
    let machine = script.world.machine(shard[0]);
    (machine.clock_error_ms, machine.monotonic_error_ms) = (YEAR_MS, 1200);
    assert!(matches!(script.send(shard[0], item.request), Err(Refusal::TooFarAhead { .. })));
}

#[test]
fn a_leap_does_not_let_a_leaders_clock_outweigh_the_first_follower_that_it_hears() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let shard = script.replicas(0);
    let item = script.sign_open(shard[0], 100 * DAY_MS);
    script.world.machine(shard[2]).slow_link_ms = 150;
    let machine = script.world.machine(shard[0]);
    (machine.clock_error_ms, machine.monotonic_error_ms) = (YEAR_MS, 1200);
    assert!(matches!(script.send(shard[1], item.request), Err(Refusal::TooFarAhead { .. })));
}

#[test]
fn time_is_not_set_back_to_a_clock_that_is_still_fast() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let shard = script.replicas(0);
    script.skew(&shard[..2], YEAR_MS);
    script.world.sleep(500);
    let late = script.sign_open(shard[0], 60_000);
    assert!(matches!(script.send(shard[0], late.request), Err(Refusal::TooLate { .. })));
    script.cut_power(&shard[2..]);
    script.world.sleep(2000);
    script.skew(&shard[..1], 0);
    script.skew(&shard[1..2], DAY_MS as i64);
    script.world.sleep(3000);
    let item = script.sign_open(shard[0], 60_000);
    script.correct_needed_clocks(shard[0], &shard[1..2], item.request);
    script.decide(shard[0]);
}

#[test]
fn a_history_owns_up_to_what_opened_while_its_time_stood_still() {
    let mut scenario = Scenario { retention_ms: Some(2000), ..Scenario::calm(3, 3, 1) };
    scenario.tuning.checkpoint_ms = 1000;
    let mut script = Script::new(scenario);
    script.cut_power(&[2]);
    script.skew(&[1], -YEAR_MS);
    script.world.sleep(20_000);
    let (opened_ms, item) = (script.world.time_of_day(), script.approved(0));
    script.world.sleep(5000);
    script.skew(&[1], 0);
    script.world.sleep(10_000);
    assert_eq!(script.outcome(0, &item), Err(Refusal::PastRetention));
    let gaps = script.gaps(0);
    assert!(gaps.iter().any(|gap| gap.until_ms >= opened_ms), "{gaps:?}");
}

/// A shard of three with one down, whose leader's clock is off by `error_ms`, and a proposal that has begun to wait 2 s.
fn waiting_with_one_down(error_ms: i64) -> (Script, NodeId, Item) {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let shard = script.replicas(0);
    let safeguards = Safeguards { rotation_delay_ms: 2000, veto_threshold: 1, recovery: None };
    let locking = script.propose(shard[0], |config| config.safeguards = Some(safeguards));
    script.execute(shard[0], locking.vote(Choice::Approve));
    script.cut_power(&shard[2..]);
    // Beside a fast clock, the proposal might be late.
    script.skew(&shard[..1], error_ms.min(30_000));
    script.world.sleep(5000);
    let waiting = script.propose(shard[0], |config| config.safeguards = None);
    assert_eq!(script.send(shard[0], waiting.vote(Choice::Approve)), Ok(Outcome::Open));
    script.skew(&shard[..1], error_ms);
    (script, shard[0], waiting)
}

#[test]
fn a_leader_whose_slow_clocks_catch_up_opens_no_lock_early() {
    let (mut script, leader, waiting) = waiting_with_one_down(-10_000);
    for _ in 0..40 {
        script.world.sleep(40);
        let machine = script.world.machine(leader);
        machine.clock_error_ms += 250;
        machine.monotonic_error_ms += 250;
    }
    assert_eq!(script.outcome(leader, &waiting), Ok(Outcome::Open));
    script.world.sleep(5000);
    assert_eq!(script.outcome(leader, &waiting), Ok(Outcome::Executed));
}

#[test]
fn one_fast_clock_of_two_holds_no_lock_shut() {
    let (mut script, leader, waiting) = waiting_with_one_down(YEAR_MS);
    script.world.sleep(3000);
    assert_eq!(script.outcome(leader, &waiting), Ok(Outcome::Executed));
}

/// Opens a decision, whose date must not be ahead. An export from its true time on must list it, now and later.
/// Returns by how much its date is early.
fn assert_listed_by_true_time(script: &mut Script, node: NodeId) -> Millis {
    let item = script.sign_open(node, 60_000);
    assert_is_listed_by_true_time(script, node, item)
}

/// The same, where the open has to wait until the `fast` clocks are corrected.
fn assert_listed_after(script: &mut Script, node: NodeId, fast: &[NodeId]) -> Millis {
    let item = script.sign_open(node, 60_000);
    let lag_ms = script.correct_needed_clocks(node, fast, item.request.clone());
    lag_ms.max(assert_is_listed_by_true_time(script, node, item))
}

fn assert_is_listed_by_true_time(script: &mut Script, node: NodeId, item: Item) -> Millis {
    let sent_ms = script.world.time_of_day();
    script.send(node, item.request.clone()).unwrap();
    let Ok(Reply::Decision(view)) = script.insist(node, item.reading()) else {
        panic!("no decision")
    };
    assert!(view.opened_ms <= script.world.time_of_day(), "its date is ahead");
    for _ in 0..2 {
        let earliest_ms = script.history(node).dating.unwrap().earliest_date_ms(sent_ms);
        assert!(earliest_ms <= view.opened_ms, "it is dated {} ms early", sent_ms - view.opened_ms);
        script.world.sleep(5000);
    }
    sent_ms.saturating_sub(view.opened_ms)
}

#[test]
fn one_slow_clock_beside_two_stopped_nodes_backdates_no_decision_in_silence() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    script.cut_power(&FIVE[3..]);
    script.skew(&[1], -YEAR_MS);
    script.world.sleep(600_000);
    assert_listed_by_true_time(&mut script, 0);
}

#[test]
fn a_minority_of_slow_clocks_backdates_nothing_whoever_leads_and_whenever_they_fell_behind() {
    // By their places among the replicas, where the leader is first.
    for (nodes, slow, down) in [
        (3, 0..1, 2..3),
        (3, 1..2, 2..3),
        (3, 1..2, 0..1),
        (3, 2..3, 0..1),
        (5, 0..2, 3..5),
        (5, 1..3, 4..5),
        (5, 2..3, 0..2),
        (5, 3..5, 0..2),
    ] {
        for was_slow_before in [true, false] {
            let mut script = Script::new(Scenario::calm(nodes, nodes, 1));
            let shard = script.replicas(0);
            let (slow, down) = (&shard[slow.clone()], &shard[down.clone()]);
            script.skew(slow, if was_slow_before { -3_600_000 } else { 0 });
            script.world.sleep(5000);
            script.cut_power(down);
            script.world.sleep(5000);
            script.skew(slow, -3_600_000);
            script.world.sleep(30_000);
            assert_listed_by_true_time(&mut script, slow[0]);
        }
    }
}

#[test]
fn a_fast_clock_beside_a_slow_one_and_two_stopped_nodes_postdates_nothing() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let shard = script.replicas(0);
    script.cut_power(&shard[3..]);
    for round in 1..4 {
        script.skew(&shard[1..2], -YEAR_MS);
        script.world.sleep(3000);
        script.skew(&shard[1..2], 0);
        let machine = script.world.machine(shard[0]);
        (machine.clock_error_ms, machine.monotonic_error_ms) = (YEAR_MS, round * 3_600_000);
        script.world.sleep(3000);
        assert!(assert_listed_after(&mut script, shard[0], &shard[..1]) < 2000);
    }
}

/// Its clock then seems to fall behind and to catch up.
#[test]
fn a_link_that_is_slow_by_turns_does_not_let_a_fast_clock_pull_the_time_ahead() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let shard = script.replicas(0);
    script.cut_power(&shard[2..]);
    script.skew(&shard[..1], YEAR_MS);
    for slow_link_ms in [300, 0, 1500, 0, 3000, 0, 1500, 0] {
        script.world.machine(shard[1]).slow_link_ms = slow_link_ms;
        script.world.sleep(15_000);
    }
    assert!(assert_listed_after(&mut script, shard[0], &shard[..1]) < 2000);
}

#[test]
fn a_clock_that_runs_slowly_beside_two_stopped_nodes_backdates_no_decision_in_silence() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    script.cut_power(&FIVE[3..]);
    for _ in 0..1200 {
        script.world.sleep(100);
        script.world.machine(1).clock_error_ms -= 60;
    }
    assert_listed_by_true_time(&mut script, 0);
}

#[test]
fn one_clock_that_stays_fast_does_not_carry_on_what_most_clocks_leapt_to() {
    // By their places among the replicas, where the leader is first.
    for (nodes, corrected) in [(3, 0..1), (3, 1..2), (5, 0..2), (5, 1..3)] {
        for (stop_first, steps) in [(true, 1), (false, 1), (true, 400)] {
            let mut script = Script::new(Scenario::calm(nodes, nodes, 1));
            let shard = script.replicas(0);
            let (up, down) = shard.split_at(shard.len() / 2 + 1);
            let item = script.open(up[0], 130_000);
            script.cut_power(if stop_first { down } else { &[] });
            script.world.sleep(3000);
            for step in 1..=steps {
                script.skew(up, 100_000 * step / steps);
                script.world.sleep(20);
            }
            script.world.sleep(3000);
            script.cut_power(if stop_first { &[] } else { down });
            script.skew(&up[corrected.clone()], 0);
            script.world.sleep(60_000);
            assert_eq!(script.outcome(up[0], &item), Ok(Outcome::Open));
            let fast = script.others(&[down, &up[corrected.clone()]].concat());
            script.correct_needed_clocks(up[0], &fast, item.vote(Choice::Approve));
            script.approved(up[0]);
        }
    }
}

/// Three clocks of five have put the log two minutes ahead, and one of those has stopped. The true time
/// has since caught up. Returns the replicas.
fn after_a_false_time(restarts: bool) -> (Script, Vec<NodeId>) {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let shard = script.replicas(0);
    script.world.sleep(3000);
    script.skew(&shard[2..], 120_000);
    script.world.sleep(3000);
    let late = script.sign_open(shard[0], 60_000);
    assert!(matches!(script.send(shard[0], late.request), Err(Refusal::TooLate { .. })));
    script.cut_power(&shard[4..]);
    script.world.sleep(3000);
    if restarts {
        script.restart(&shard[..1]);
    }
    script.world.sleep(130_000);
    (script, shard)
}

#[test]
fn a_false_time_in_the_log_waits_for_the_true_one_beside_a_minority_of_fast_clocks() {
    for restarts in [false, true] {
        let (mut script, shard) = after_a_false_time(restarts);
        assert!(assert_listed_after(&mut script, shard[0], &shard[2..4]) < 2000);
    }
}

#[test]
fn a_timely_open_that_waits_for_the_clocks_is_taken_once_the_missing_node_starts() {
    let (mut script, shard) = after_a_false_time(true);
    let item = script.sign_open(shard[0], 60_000);
    assert!(script.world.call(shard[0], item.request.clone()).is_err());
    script.skew(&shard[4..], 0);
    script.start(&shard[4..]);
    script.world.sleep(5000);
    assert!(assert_is_listed_by_true_time(&mut script, shard[0], item) < 2000);
    assert!(script.fleet(shard[0]).reports.iter().all(|it| it.held_back.is_empty()));
}

#[test]
fn a_fast_clock_holds_up_nothing_while_a_quorum_of_right_ones_runs() {
    for (nodes, fast, down) in [(3, 0..1, 3..3), (3, 1..2, 3..3), (5, 0..2, 5..5), (5, 1..2, 4..5)]
    {
        let mut script = Script::new(Scenario::calm(nodes, nodes, 1));
        let shard = script.replicas(0);
        script.cut_power(&shard[down]);
        script.skew(&shard[fast], YEAR_MS);
        script.world.machine(shard[2]).slow_link_ms = 10;
        script.world.sleep(5000);
        for _ in 0..10 {
            let (open, vote) = script.decision(shard[0]);
            let began = script.world.now();
            script.world.call(shard[0], open).unwrap();
            script.world.call(shard[0], vote).unwrap();
            assert!(script.world.now() < began + 300);
        }
    }
}

/// Only one follower answers, so no second frame wakes the leader.
#[test]
fn an_open_with_a_reference_goes_on_as_soon_as_the_clocks_are_read() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let shard = script.replicas(0);
    script.cut_power(&shard[2..]);
    script.world.sleep(5000);
    for number in 0..20 {
        let open = script.refer(shard[0], &format!("invoice/{number}"), "pay").request;
        script.world.sleep(137);
        let began = script.world.now();
        script.world.call(shard[0], open).unwrap();
        assert!(script.world.now() < began + 40, "it waited for a tick");
    }
}

/// The far clock's old reading must not look like one that would outvote the leader's.
#[test]
fn a_slow_clock_has_no_request_wait_for_a_far_follower() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let shard = script.replicas(0);
    script.skew(&shard[1..2], -YEAR_MS);
    script.world.machine(shard[2]).slow_link_ms = 400;
    script.world.sleep(5000);
    let began = script.world.now();
    script.decide(shard[0]);
    assert!(script.world.now() < began + 300);
}

#[test]
fn a_leader_that_then_restarts_takes_an_open_that_is_in_time_by_every_clock() {
    open_in_time_by_every_clock(true);
}

#[test]
fn so_does_one_that_has_kept_running() {
    open_in_time_by_every_clock(false);
}

fn open_in_time_by_every_clock(restarts: bool) {
    let (mut script, shard) = after_a_false_time(restarts);
    let leader = shard[0];
    let mut item = script.sign_open(leader, 600_000);
    let Request::Open(open) = &mut item.request else { unreachable!() };
    open.body.terms.submit_by_ms = open.body.terms.deadline_ms;
    **open = open.body.clone().sign(crate::script::signer(&script.epoch));
    item.id = open.body.id();
    assert!(assert_is_listed_by_true_time(&mut script, leader, item) < 2000);
}

#[test]
fn a_leader_that_starts_beside_slow_clocks_backdates_no_decision_in_silence() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let shard = script.replicas(0);
    script.skew(&shard[2..4], -3_600_000);
    script.world.sleep(3000);
    script.cut_power(&shard[4..]);
    script.world.sleep(3000);
    script.approved(shard[0]);
    script.restart(&shard[..1]);
    script.world.sleep(130_000);
    assert_listed_by_true_time(&mut script, shard[0]);
}

#[test]
fn a_rebuilt_shard_that_is_rolled_back_into_a_spell_of_fast_clocks_owns_up_to_what_followed() {
    let mut script = Script::new(Scenario::calm(7, 3, 1));
    let shard = script.replicas(0);
    script.cut_power(&shard);
    shard.iter().for_each(|node| script.world.machine(*node).disk.wipe());
    script.start(&shard);
    script.world.sleep(10_000);

    script.skew(&shard, 40_000);
    for _ in 0..2 {
        script.world.sleep(2000);
        let from_now = stream::FeedQuery { from_now: true, ..Default::default() };
        script.insist(0, Request::Outcomes(from_now.into())).unwrap();
    }
    script.world.sleep(1000);
    let disks = script.back_up(&shard);
    script.skew(&shard, 0);
    script.world.sleep(5000);
    let opened_ms = script.world.time_of_day();
    script.approved(0);
    script.world.sleep(42_000);
    script.restore(&disks);
    script.world.sleep(10_000);
    let gaps = script.gaps(0);
    let losses = || gaps.iter().filter(|it| it.cause == reply::GapCause::Loss);
    assert!(losses().any(|it| it.from_ms == 0), "no rebuild: {gaps:?}");
    assert!(losses().any(|it| (it.from_ms..it.until_ms).contains(&opened_ms)), "{gaps:?}");
}

#[test]
fn one_fast_clock_does_not_carry_on_a_false_time_that_most_nodes_started_with() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let shard = script.replicas(0);
    script.skew(&shard, 100_000);
    script.restart(&shard);
    script.world.sleep(10_000);
    script.cut_power(&shard[2..]);
    script.world.sleep(3000);
    script.skew(&shard[1..2], 0);
    script.world.sleep(120_000);
    let item = script.sign_open(shard[0], 60_000);
    // One of two right clocks that was set back looks the same, and the open would then be late.
    let [ahead, behind, unheard] = [0, 1, 2].map(|nth| vec![shard[nth]]);
    let waits = Unknown::WaitingForClocks { ahead, behind, unheard };
    assert_eq!(script.world.call(shard[0], item.request.clone()), Err(waits.into()));
    script.skew(&shard[..1], 0);
    assert_eq!(script.send(shard[0], item.request), Ok(Outcome::Open));
}

#[test]
fn the_gap_of_a_rollback_under_slow_clocks_ends_after_what_was_lost() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let disks = script.back_up(&FIVE[..3]);
    script.world.sleep(10_000);
    let opened_ms = script.world.time_of_day();
    script.approved(0);
    script.skew(&FIVE[..3], -3_600_000);
    script.restore(&disks);
    script.world.sleep(5000);
    // While they are slow, only the reader's clock can tell.
    for error_ms in [-3_600_000, 0] {
        script.skew(&FIVE[..3], error_ms);
        script.world.sleep(4000);
        let gaps = script.history(0).received_at(script.world.time_of_day()).gaps;
        assert!(gaps.iter().any(|it| (it.from_ms..=it.until_ms).contains(&opened_ms)), "{gaps:?}");
    }
}

#[test]
fn a_node_whose_clock_is_slow_says_so_and_no_other_does() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    script.cut_power(&FIVE[3..]);
    script.skew(&[1], -60_500);
    script.world.sleep(5000);
    let behind_s = [0, 1, 2].map(|id| script.world.metrics(id).unwrap().clock_behind_s);
    assert!(matches!(behind_s, [0, 59..=60, 0]), "{behind_s:?}");
}

#[test]
fn an_idle_shard_logs_its_uptime_once_a_minute_and_so_loses_no_more_at_a_power_cut() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let entries = |it: &Script| it.world.core(0).unwrap().replicas().next().unwrap().1.last_index();
    let before = entries(&script);
    script.world.sleep(630_000);
    assert_eq!(entries(&script) - before, 10);
    script.restart(&FIVE[..3]);
    let uptime_ms = script.history(0).dating.unwrap().uptime_ms;
    assert!((600_000..script.world.now()).contains(&uptime_ms), "{uptime_ms}");
}

/// Whether an entry that is made now still seems no older than it is, once `upset` is over.
fn keeps_its_age(
    script: &mut Script,
    leader: NodeId,
    upset: impl FnOnce(&mut Script) -> NodeId,
) -> bool {
    let sent_ms = script.world.time_of_day();
    script.open(leader, DAY_MS);
    let uptime_ms = script.world.core(leader).unwrap().uptime_ms(0).unwrap();
    let node = upset(script);
    sent_ms <= script.history(node).dating.unwrap().latest_time_ms(uptime_ms)
}

#[test]
fn a_leap_of_every_clock_adds_nothing_to_the_uptime() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let shard = script.replicas(0);
    assert!(keeps_its_age(&mut script, shard[0], |script| {
        script.skew(&shard, 30_000);
        shard.iter().for_each(|id| script.world.machine(*id).monotonic_error_ms += 30_000);
        script.world.sleep(3000);
        script.skew(&shard, 0);
        script.world.sleep(3000);
        shard[0]
    }));
}

/// Two replicas count for a minute while they wait for the third, which then leads.
#[test]
fn a_new_leader_counts_on_from_the_last_entry_and_not_from_its_own_higher_count() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let shard = script.replicas(0);
    script.cut_power(&shard);
    script.start(&shard[1..]);
    script.world.sleep(60_000);
    script.start(&shard[..1]);
    script.await_that("the first replica leads", |it| it.replicas(0)[0] == shard[0]);
    assert!(keeps_its_age(&mut script, shard[0], |script| {
        script.cut_power(&shard[..1]);
        shard[1]
    }));
}

/// In the twin, the other clock is a year fast, and the open's terms must be refused.
#[test]
#[should_panic(expected = "open bug K74")]
fn a_bare_majority_with_one_slow_clock_takes_an_open_of_the_longest_life() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    script.cut_power(&[2]);
    script.skew(&[1], -YEAR_MS);
    script.world.sleep(10_000);
    let item = script.sign_open(0, 7 * DAY_MS - 1000);
    let answer = script.world.call(0, item.request);
    assert!(answer.is_ok(), "open bug K74: {answer:?}");
}

/// In the twin, the node has come back with an old disk, and only the one that is down has the last decision.
#[test]
#[should_panic(expected = "open bug K74")]
fn a_bare_majority_goes_on_after_one_of_it_restarts() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let item = script.sign_open(0, DAY_MS);
    script.cut_power(&[2]);
    script.restart(&[1]);
    script.world.sleep(30_000);
    let answer = script.world.call(0, item.request);
    assert!(answer.is_ok(), "open bug K74: {answer:?}");
}
