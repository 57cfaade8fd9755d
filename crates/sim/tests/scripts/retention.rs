//! History goes when the network's retention has really passed, and is then said to be gone.

use crate::items::{DAY_MS, FIVE};
use crate::refills::with_history;
use crate::script::Script;
use quorate_protocol::fleet::Order;
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::FeedQuery;
use quorate_protocol::*;
use quorate_sim::Scenario;

fn keeping(retention_ms: Option<u64>) -> Script {
    let mut scenario = Scenario { retention_ms, ..Scenario::calm(5, 5, 1) };
    scenario.tuning.checkpoint_ms = 1000;
    Script::new(scenario)
}

fn set_retention(script: &mut Script, from_version: u64, retention_ms: Option<u64>) {
    script.order(0, Order::SetRetention { from_version, retention_ms }).unwrap();
}

#[test]
fn one_wrong_clock_at_boot_deletes_no_history() {
    let mut script = keeping(Some(90 * DAY_MS));
    let leader = script.replicas(0)[0];
    let item = script.approved(leader);
    script.world.sleep(200_000);
    script.world.kill(leader);
    script.skew(&[leader], 91 * DAY_MS as i64);
    script.start(&[leader]);
    script.world.sleep(50);
    script.skew(&[leader], 0);
    script.world.sleep(10_000);
    assert_eq!(script.replicas(0)[0], leader);
    assert_eq!(script.outcome(leader, &item), Ok(Outcome::Approved));
}

#[test]
fn a_spell_in_which_every_clock_is_wrong_deletes_no_history() {
    let mut script = keeping(Some(600_000));
    let item = script.approved(0);
    script.world.sleep(60_000);
    for id in FIVE {
        let machine = script.world.machine(id);
        (machine.clock_error_ms, machine.monotonic_error_ms) = (DAY_MS as i64, DAY_MS as i64);
    }
    script.world.sleep(120_000);
    script.skew(&FIVE, 0);
    script.world.sleep(120_000);
    assert_eq!(script.outcome(0, &item), Ok(Outcome::Approved));
    script.world.sleep(480_000);
    assert_eq!(script.outcome(0, &item), Err(Refusal::PastRetention));
}

#[test]
fn time_without_a_quorum_does_not_count_towards_the_retention() {
    let mut script = keeping(Some(600_000));
    let (replicas, item) = (script.replicas(0), script.approved(0));
    script.world.sleep(60_000);
    replicas[2..].iter().for_each(|id| script.world.isolate(&[*id]));
    script.world.sleep(600_000);
    script.world.cuts.clear();
    script.world.sleep(500_000);
    assert_eq!(script.outcome(0, &item), Ok(Outcome::Approved));
    script.world.sleep(200_000);
    assert_eq!(script.outcome(0, &item), Err(Refusal::PastRetention));
}

#[test]
fn time_in_which_the_gate_is_stuck_does_not_count_towards_the_retention() {
    let mut scenario = Scenario { retention_ms: Some(60_000), ..Scenario::calm(7, 3, 1) };
    scenario.tuning.checkpoint_ms = 1000;
    let mut script = Script::new(scenario);
    let (replicas, item) = (script.replicas(0), script.approved(0));
    let rotation = script.propose(0, |it| it.max_life_ms -= 1);
    script.world.isolate(&replicas);
    assert!(script.world.call(replicas[0], rotation.vote(Choice::Approve)).is_err());
    script.world.sleep(120_000);
    script.world.cuts.clear();
    assert_eq!(script.outcome(0, &item), Ok(Outcome::Approved));
}

#[test]
fn time_in_which_only_a_dead_node_has_the_history_does_not_count_towards_the_retention() {
    let (mut script, oldest) = with_history(3, 3, 600);
    set_retention(&mut script, 0, Some(60_000));
    script.leave_the_history_on_a_dead_node();
    script.world.sleep(120_000);
    script.world.start(0);
    assert_eq!(script.certify(1, &oldest), Ok(Outcome::Approved));
}

#[test]
fn the_retention_runs_on_though_every_leader_soon_crashes() {
    let mut script = keeping(Some(1_000_000));
    let item = script.approved(0);
    while script.world.now() < 1_400_000 {
        script.world.sleep(20_000);
        let leader = script.replicas(0)[0];
        script.restart(&[leader]);
    }
    assert_eq!(script.outcome(0, &item), Err(Refusal::PastRetention));
}

#[test]
fn what_was_dropped_is_past_the_retention_whoever_leads() {
    let mut script = keeping(Some(10_000));
    let (old, proposal) = (script.approved(0), script.propose(0, |_| ()));
    assert_eq!(script.send(0, proposal.vote(Choice::Withdraw)), Ok(Outcome::Withdrawn));
    script.world.sleep(9000);
    assert_eq!((script.outcome(0, &old), script.gaps(0)), (Ok(Outcome::Approved), vec![]));
    script.world.sleep(80_000);

    let (recent, never_sent) = (script.approved(0), script.sign_open(0, 5000));
    for id in FIVE {
        let other = (id + 1) % 5;
        script.world.kill(id);
        for request in
            [old.reading(), old.request.clone(), proposal.reading(), proposal.request.clone()]
        {
            assert_eq!(script.send(other, request), Err(Refusal::PastRetention));
        }
        assert_eq!(script.outcome_in_its_generation(other, &never_sent), Err(Refusal::NoSuchItem));
        assert_eq!(script.outcome(other, &recent), Ok(Outcome::Approved));
        script.world.machine(id).disk.wipe();
        script.start(&[id]);
        script.world.sleep(1000);
    }
    let gaps = script.gaps(0);
    assert!(matches!(gaps[..], [gap] if gap.cause == GapCause::Retention), "{gaps:?}");
    assert!(
        (old.id.submit_by_ms() - 2000..recent.id.submit_by_ms() - 12_000)
            .contains(&gaps[0].until_ms)
    );
}

#[test]
fn the_fleet_committee_sets_the_retention_for_every_node() {
    let mut script = keeping(None);
    let first = script.approved(0);
    script.world.sleep(60_000);
    set_retention(&mut script, 0, Some(10_000));
    script.world.sleep(5000);
    assert_eq!(script.outcome(0, &first), Ok(Outcome::Approved));
    script.world.sleep(10_000);
    assert_eq!(script.outcome(0, &first), Err(Refusal::PastRetention));

    set_retention(&mut script, 1, None);
    let second = script.approved(0);
    script.world.sleep(60_000);
    assert_eq!(script.outcome(0, &second), Ok(Outcome::Approved));
}

/// A wiped node starts from the charter, and a refill copies the gaps of whoever leads.
#[test]
fn one_node_with_a_short_retention_costs_the_others_nothing() {
    let mut script = keeping(Some(1000));
    set_retention(&mut script, 0, Some(DAY_MS));
    script.world.sleep(1000);
    let item = script.approved(0);
    for id in FIVE {
        script.world.kill(id);
        script.world.machine(id).disk.wipe();
        script.start(&[id]);
        script.world.sleep(10_000);
        assert_eq!(script.outcome(id, &item), Ok(Outcome::Approved));
    }
}

#[test]
fn an_idle_shard_holds_no_more_disk_as_time_passes() {
    let mut scenario = Scenario { retention_ms: Some(2000), ..Scenario::calm(3, 3, 1) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.segment_bytes) = (1000, 8 << 10);
    let mut script = Script::new(scenario);
    let mut used_after = |span_ms| {
        script.world.sleep(span_ms);
        script.world.machine(0).disk.used_bytes()
    };
    let (early, late) = (used_after(30_000), used_after(300_000));
    assert!(late < 2 * early, "{early} bytes, then {late}");
}

#[test]
fn a_flood_of_reads_of_the_archive_is_answered_though_history_is_trimmed_meanwhile() {
    let mut scenario = Scenario { retention_ms: Some(800), sync_ms: 10, ..Scenario::calm(3, 3, 1) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.pace_ms) = (50, 10);
    let mut script = Script::new(scenario);
    let leader = script.replicas(0)[0];
    let read = Request::History { committee: script.name, after: None, limit: 1 };
    script.world.sleep(5000);
    let (until, mut answered) = (script.world.now() + 3000, 0);
    (0..1000).for_each(|ticket| script.world.submit(leader, ticket, read.clone()));
    // Each answer is followed by a new read, so the queue never shortens.
    while script.world.now() < until {
        for (ticket, answer) in script.world.advance(until) {
            answered += u32::from(answer.is_ok());
            script.world.submit(leader, ticket, read.clone());
        }
    }
    assert!(answered >= 2000, "{answered} answers");
}

#[test]
fn a_request_with_a_long_window_holds_back_no_history_and_does_not_run_again() {
    let mut script = keeping(None);
    let (long, old) = (script.open(0, DAY_MS / 2), script.approved(0));
    assert_eq!(script.send(0, long.vote(Choice::Approve)), Ok(Outcome::Approved));
    assert!(long.id.submit_by_ms() > old.id.submit_by_ms() + 50_000);
    set_retention(&mut script, 0, Some(5000));
    script.world.sleep(20_000);
    let late = script.sign_open(0, 100);
    script.world.sleep(1500);
    assert_eq!(script.outcome(0, &old), Err(Refusal::PastRetention));
    assert_eq!(script.send(0, long.request.clone()), Err(Refusal::PastRetention));
    assert!(matches!(script.send(0, late.request), Err(Refusal::TooLate { .. })));
}

#[test]
fn the_feed_starts_past_what_was_dropped_while_an_open_decision_keeps_the_log_whole() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    script.open(0, DAY_MS);
    script.approved(0);
    set_retention(&mut script, 0, Some(2000));
    script.world.sleep(100_000);
    let recent = script.approved(0);
    let mut query = FeedQuery::default();
    for _ in 0..3 {
        let reply = script.insist(0, Request::Outcomes(Box::new(query.clone())));
        let Ok(Reply::Outcomes(page)) = reply else { panic!("{reply:?}") };
        if let [ending] = &page.endings[..] {
            return assert_eq!(ending.id, recent.id);
        }
        query.after = Some(page.bookmark);
    }
    panic!("the feed never reached the newest outcome");
}

#[test]
fn what_the_retention_takes_after_a_loss_is_not_blamed_on_the_loss() {
    let (mut script, _) = with_history(3, 3, 5);
    // It keeps the log from being trimmed, which would end the doubt.
    script.open(0, DAY_MS);
    script.world.lost_pieces = 1.0;
    script.leave_the_history_on_a_dead_node();
    script.replace_disk(0);
    script.world.lost_pieces = 0.0;
    (0..3).for_each(|node| _ = script.await_standing(node, None));
    set_retention(&mut script, 0, Some(2000));
    let item = script.ended(0, "17", Choice::Approve);
    script.world.sleep(20_000);
    assert_eq!(script.world.metrics(0).unwrap().lost_histories, 1);
    assert_eq!(script.send(0, item.request), Err(Refusal::PastRetention));
}
