//! What a node heard before it was cut off or paused says nothing about the present.

use crate::items::{DAY_MS, Item};
use crate::locks::{begin_takeover, drill, found_neighbour, locked};
use crate::script::Script;
use quorate_protocol::fleet::{Order, SignedOrder};
use quorate_protocol::reply::Outcome;
use quorate_protocol::stream::Subscription;
use quorate_protocol::*;
use quorate_sim::{Scenario, operator};
use std::collections::BTreeSet;

/// Nine nodes, and a committee on a shard that shares none with the fleet committee's. Also that
/// shard's replicas, and a node that is none of them.
fn apart_from_the_fleet_committee(retention_ms: Option<u64>) -> (Script, Vec<NodeId>, NodeId) {
    let mut scenario = Scenario { retention_ms, ..Scenario::calm(9, 3, 3) };
    scenario.tuning.checkpoint_ms = 1000;
    let mut script = Script::new(scenario);
    let (fleets, shards) = (script.replicas(0), script.fleet(0).network.shards);
    let apart = shards.iter().position(|it| it.replicas.iter().all(|id| !fleets.contains(id)));
    script.turn_to(apart.unwrap() as ShardId);
    script.world.sleep(2000);
    let replicas = script.replicas(0);
    (script, replicas, fleets[0])
}

#[test]
fn a_shard_that_is_cut_off_drops_nothing_once_history_is_kept_for_ever() {
    let (mut script, replicas, outsider) = apart_from_the_fleet_committee(Some(20_000));
    let before = script.approved(replicas[0]);
    script.world.isolate(&replicas);
    script.order(outsider, Order::SetRetention { from_version: 0, retention_ms: None }).unwrap();
    let after = script.approved(replicas[0]);
    script.world.sleep(120_000);
    script.world.cuts.clear();
    script.world.sleep(10_000);
    for item in [before, after] {
        assert_eq!(script.outcome(outsider, &item), Ok(Outcome::Approved));
    }
}

#[test]
fn time_apart_from_the_fleet_does_not_count_towards_the_retention() {
    let (mut script, replicas, outsider) = apart_from_the_fleet_committee(Some(20_000));
    let item = script.approved(replicas[0]);
    script.world.isolate(&replicas);
    script.world.sleep(120_000);
    script.world.cuts.clear();
    script.world.sleep(15_000);
    assert_eq!(script.outcome(outsider, &item), Ok(Outcome::Approved));
    script.world.sleep(15_000);
    assert_eq!(script.outcome(outsider, &item), Err(Refusal::PastRetention));
}

/// The cut and the order come at each moment of the last second of the item's retention.
#[test]
fn what_comes_of_age_just_after_history_is_kept_for_ever_stays() {
    let begin = || {
        let (mut script, replicas, outsider) = apart_from_the_fleet_committee(Some(20_000));
        let item = script.approved(replicas[0]);
        (script, replicas, outsider, item)
    };
    let (mut script, replicas, _, item) = begin();
    while script.outcome(replicas[0], &item).is_ok() {
        script.world.sleep(20);
    }
    let dropped_at = script.world.now();
    for early_ms in (200..1000).step_by(100) {
        let (mut script, replicas, outsider, item) = begin();
        while script.world.now() < dropped_at - early_ms {
            assert!(script.outcome(replicas[0], &item).is_ok());
            script.world.sleep(20);
        }
        script.world.isolate(&replicas);
        let order = Order::SetRetention { from_version: 0, retention_ms: None };
        script.order(outsider, order).unwrap();
        let as_reported = script.outcome(replicas[0], &item);
        script.world.sleep(5000);
        assert_eq!(script.outcome(replicas[0], &item), as_reported, "{early_ms} ms early");
    }
}

#[test]
fn a_lock_stands_still_while_most_of_its_shard_is_cut_off_from_the_fleet() {
    let (mut script, replicas) = locked(Scenario::calm(7, 3, 1), 20_000);
    let takeover = begin_takeover(&mut script, replicas[0]);
    let outsider = script.others(&replicas)[0];
    script.world.sleep(1000);
    script.world.isolate(&replicas[..2]);
    script.world.sleep(60_000);
    script.world.cuts.clear();
    script.world.sleep(17_000);
    assert_eq!(script.send(outsider, takeover.vote(Choice::Veto)), Ok(Outcome::Vetoed));
}

#[test]
fn each_cut_from_the_fleet_counts_for_a_second_of_a_lock_at_most() {
    let (mut script, replicas) = locked(Scenario::calm(7, 3, 1), 600_000);
    let takeover = begin_takeover(&mut script, replicas[0]);
    script.world.sleep(540_000);
    for _ in 0..19 {
        script.world.isolate(&replicas);
        script.world.sleep(5000);
        script.world.cuts.clear();
        script.world.sleep(2000);
    }
    assert_eq!(script.send(replicas[0], takeover.vote(Choice::Veto)), Ok(Outcome::Vetoed));
}

/// Nobody becomes sure of that shard, so no read of it succeeds.
#[test]
fn a_lock_opens_while_the_fleet_committees_shard_is_down_and_most_nodes_have_restarted() {
    let (mut script, replicas, outsider) = apart_from_the_fleet_committee(None);
    let safeguards = Safeguards { rotation_delay_ms: 20_000, veto_threshold: 1, recovery: None };
    let locking = script.propose(outsider, |config| config.safeguards = Some(safeguards));
    script.execute(outsider, locking.vote(Choice::Approve));
    let down = script.fleet(0).network.shards[Name::fleet().shard(3) as usize].replicas.clone();
    script.cut_power(&down[..2]);
    for node in script.others(&[&replicas, &down[..2]].concat()) {
        script.restart(&[node]);
        script.world.sleep(5000);
    }
    let takeover = begin_takeover(&mut script, replicas[0]);
    script.world.sleep(24_000);
    assert_eq!(script.outcome(replicas[0], &takeover), Ok(Outcome::Executed));
}

/// A decision, a rotation and an open that has not been sent, each with a second to go. Gives the
/// requests that are then too late.
fn about_to_lapse(script: &mut Script, node: NodeId) -> [Request; 3] {
    let rotation = script.propose_for(node, 1000, |config| config.frozen = true);
    let (decision, unsent) = (script.open(node, 1000), script.sign_open(node, 1000));
    [decision.vote(Choice::Approve), unsent.request, rotation.vote(Choice::Approve)]
}

fn assert_all_lapsed(script: &mut Script, node: NodeId, requests: [Request; 3], case: &str) {
    script.world.sleep(3000);
    for request in requests {
        let answer = script.send(node, request);
        let has_lapsed = matches!(
            answer,
            Err(Refusal::TooLate { .. }
                | Refusal::DecisionEnded { .. }
                | Refusal::ProposalEnded { outcome: Outcome::Expired })
        );
        assert!(has_lapsed, "{case}: {answer:?}");
    }
}

fn submit_all(script: &mut Script, node: NodeId, requests: &[Request]) {
    (0..).zip(requests).for_each(|(ticket, it)| script.world.submit(node, ticket, it.clone()));
}

/// The followers go on for a moment, so that their frames wait for the leader, which wakes first.
#[test]
fn nothing_passes_after_its_deadline_when_most_of_a_shard_wakes_from_a_pause() {
    for stops_monotonic_clocks in [false, true] {
        let mut script = Script::new(Scenario::calm(5, 5, 1));
        let shard = script.replicas(0);
        let requests = about_to_lapse(&mut script, shard[0]);
        let wakes_at = script.world.now() + 12_000;
        let pause = |script: &mut Script, node, until: u64| {
            let span_ms = if stops_monotonic_clocks { until - script.world.now() } else { 0 };
            let machine = script.world.machine(node);
            machine.paused_until = until;
            machine.monotonic_error_ms -= span_ms as i64;
        };
        // The followers answer one last heartbeat.
        script.world.machine(shard[0]).slow_link_ms = 60;
        script.world.sleep(300);
        pause(&mut script, shard[0], wakes_at);
        script.world.machine(shard[0]).slow_link_ms = 0;
        script.world.sleep(200);
        shard[1..4].iter().for_each(|node| pause(&mut script, *node, wakes_at + 100));
        script.world.sleep(11_000);
        submit_all(&mut script, shard[0], &requests);
        assert_all_lapsed(&mut script, shard[0], requests, &format!("{stops_monotonic_clocks}"));
    }
}

#[test]
fn the_last_word_of_a_wrong_clock_that_has_stopped_expires_nothing() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let shard = script.replicas(0);
    let item = script.open(shard[0], 3_600_000);
    for node in [shard[1], shard[2]] {
        script.skew(&[node], DAY_MS as i64);
        script.world.sleep(2000);
        script.cut_power(&[node]);
        script.world.sleep(2000);
    }
    script.skew(&[shard[3]], DAY_MS as i64);
    script.world.sleep(3000);
    script.correct_needed_clocks(shard[0], &[shard[3]], item.vote(Choice::Approve));
    assert_eq!(script.send(shard[0], item.vote(Choice::Approve)), Ok(Outcome::Approved));
}

/// Writes off the last node, which is killed, and gives the order a second.
fn brief_write_off(script: &mut Script) -> Request {
    let gone = script.world.ids().end - 1;
    script.cut_power(&[gone]);
    script.world.sleep(5000);
    let mut signed = SignedOrder::unsigned(
        Order::WriteOff { nodes: vec![gone] },
        script.world.charter.fleet_genesis().hash(),
        script.world.time_of_day() + 1000,
    );
    signed.approvals.push(Endorsement::new(operator(0).0, &signed.message()));
    Request::Order(signed.into())
}

#[test]
fn no_node_takes_an_expired_order_by_the_clocks_of_those_that_it_once_heard() {
    let mut script = Script::new(Scenario::calm(40, 5, 20));
    for node in script.world.ids() {
        for shard in 0..20 {
            script.insist(node, Request::Progress { shard }).unwrap();
        }
    }
    let order = brief_write_off(&mut script);
    script.world.sleep(20_000);
    for node in 0..39 {
        let answer = script.insist(node, order.clone());
        assert!(matches!(answer, Err(Refusal::TooLate { .. })), "node {node}: {answer:?}");
    }
}

#[test]
fn no_expired_order_is_taken_as_most_nodes_wake_from_a_pause() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let order = brief_write_off(&mut script);
    let wakes_at = script.world.now() + 12_000;
    (1..4).for_each(|node| script.world.machine(node).paused_until = wakes_at);
    script.world.sleep(11_950);
    let answer = script.insist(0, order);
    assert!(matches!(answer, Err(Refusal::TooLate { .. })), "{answer:?}");
}

/// A shard whose short retention has dropped an item that could be submitted for a minute more.
fn having_dropped_a_young_item() -> (Script, Item) {
    let mut scenario = Scenario { retention_ms: Some(2000), ..Scenario::calm(3, 3, 1) };
    scenario.tuning.checkpoint_ms = 1000;
    let mut script = Script::new(scenario);
    let dropped = script.open(0, 60_000);
    assert_eq!(script.send(0, dropped.vote(Choice::Approve)), Ok(Outcome::Approved));
    script.world.sleep(10_000);
    assert_eq!(script.outcome(0, &dropped), Err(Refusal::PastRetention));
    (script, dropped)
}

#[test]
fn a_restart_under_a_short_retention_tells_what_was_dropped_from_what_never_ran() {
    let (mut script, dropped) = having_dropped_a_young_item();
    let (proposal, unsent) = (script.propose(0, |_| ()), script.sign_open(0, 20_000));
    for _ in 0..2 {
        script.restart(&[0, 1, 2]);
        assert_eq!(script.send(0, unsent.request.clone()), Err(Refusal::Interrupted));
        assert_eq!(script.send(0, dropped.request.clone()), Err(Refusal::PastRetention));
    }
    script.send(0, proposal.vote(Choice::Reject)).unwrap();
    script.world.sleep(10_000);
    assert_eq!(script.outcome(0, &proposal), Err(Refusal::PastRetention));
}

/// It is turned away by a decision that is dropped before the answer is read from it.
#[test]
fn an_open_is_answered_though_the_holder_of_its_reference_is_just_being_dropped() {
    let scenario = Scenario { retention_ms: Some(20_000), sync_ms: 50, ..Scenario::calm(3, 3, 1) };
    let tuning = quorate_core::Tuning { checkpoint_ms: 1000, ..scenario.tuning.clone() };
    let mut script = Script::new(Scenario { tuning, ..scenario });
    let sign = |script: &mut Script| {
        script.sign_open_with(0, 60_000, Payload::default(), Some("17".parse().unwrap()))
    };
    let first = sign(&mut script);
    script.insist(0, first.request.clone()).unwrap();
    assert_eq!(script.send(0, first.vote(Choice::Approve)), Ok(Outcome::Approved));
    script.world.sleep(18_000);
    let opens = Vec::from_iter((0..800).map(|_| sign(&mut script)));
    for (ticket, open) in (0..).zip(opens) {
        script.world.submit_after(10 * ticket, 0, ticket, open.request);
    }
    script.world.sleep(10_000);
    let answers = script.world.advance(0);
    assert_eq!(answers.len(), 800);
    let given = BTreeSet::from_iter(answers.into_iter().map(|(_, answer)| match answer {
        Ok(Reply::Opened(opened)) => *opened.id.expect("it has a reference"),
        other => panic!("a fresh open is answered {other:?}"),
    }));
    assert!(given.len() == 2 && given.contains(&first.id), "{given:?}");
}

#[test]
fn an_inbox_is_told_of_a_decision_while_another_committees_rotation_waits_for_the_fleet() {
    let (mut script, replicas, _) = apart_from_the_fleet_committee(None);
    let (node, shard) = (replicas[0], script.name.shard(3));
    let mut names = (0..).map(|at| format!("neighbour{at}").parse::<Name>().unwrap());
    let name = names.find(|name| name.shard(3) == shard).unwrap();
    let neighbour = found_neighbour(&mut script, &name.to_string(), None);
    let (proposal, approval) = drill(&mut script, &neighbour, Choice::Approve);
    script.insist(node, proposal).unwrap();
    let notices = |after| Request::Notices(Subscription { shard, after, ..<_>::default() }.into());
    let Ok(Reply::Notices(page)) = script.insist(node, notices(None)) else { panic!("no page") };

    script.world.isolate(&replicas);
    assert!(matches!(script.world.call(node, approval), Err(Failure::Unknown(_))));
    script.open(node, 60_000);
    let news = script.world.call(node, notices(Some(page.cursor)));
    assert!(
        matches!(news, Ok(Reply::Notices(it)) if it.news.iter().any(|it| it.committee == script.name)),
        "one rotation silences the inboxes of other committees"
    );
}

#[test]
fn withheld_news_is_told_once_and_in_order_when_the_fleet_is_back_however_many_pages_it_takes() {
    const OPENS: usize = 1200;
    let (mut script, replicas, _) = apart_from_the_fleet_committee(None);
    let (node, shard) = (replicas[0], script.name.shard(3));
    let (_, consent) = script.prepare_rotation(node);
    let (Request::Open(open), _) = script.decision(node) else { panic!("not an open") };
    let mut asked = Subscription { shard, ..<_>::default() };
    let mut read = |script: &mut Script| {
        let mut news = Vec::new();
        loop {
            let request = Request::Notices(asked.clone().into());
            let Ok(Reply::Notices(page)) = script.insist(node, request) else { panic!("no page") };
            (asked.after, asked.withheld) = (Some(page.cursor), page.withheld);
            news.extend(page.news);
            if !page.has_more {
                return (news, asked.withheld.len());
            }
        }
    };
    read(&mut script);

    script.world.isolate(&replicas);
    assert!(matches!(script.world.call(node, consent), Err(Failure::Unknown(_))));
    let (heir, _) = operator(2);
    for ticket in 0..OPENS as u64 {
        let mut body = Open { opener: heir.public_key(), ..open.body.clone() };
        body.terms.nonce = Nonce(u128::from(ticket).to_be_bytes());
        script.world.submit_after(0, node, ticket, Request::Open(body.sign(heir).into()));
    }
    script.world.sleep(3000);
    assert!(script.world.advance(0).iter().all(|(_, answer)| answer.is_err()));
    assert_eq!(read(&mut script), (Vec::new(), 1));

    script.world.cuts.clear();
    script.world.sleep(5000);
    let (news, withheld) = read(&mut script);
    assert_eq!((news.len(), withheld), (1 + OPENS, 0));
    assert!(news[0].owed.epoch && news.is_sorted_by(|a, b| a.owed.decisions < b.owed.decisions));
}

#[test]
fn a_cursor_that_is_two_events_old_outlasts_the_restart_of_one_node() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let (leader, committee) = (script.replicas(0)[0], script.name);
    let events = |after| Request::Events { topic: Topic::Committee(committee), after, wait_ms: 0 };
    let Ok(Reply::Events(page)) = script.insist(leader, events(None)) else { panic!("no page") };
    script.approved(leader);
    script.world.sleep(35_000);
    let Ok(Reply::Events(before)) = script.insist(leader, events(Some(page.cursor))) else {
        panic!("no page")
    };
    script.restart(&[leader]);
    script.world.sleep(15_000);
    let answer = script.insist(leader, events(Some(page.cursor)));
    assert!(matches!(&answer, Ok(Reply::Events(it)) if it.events == before.events), "{answer:?}");
}

/// The clock is the simulator's, so this asserts no speed.
#[test]
fn a_node_that_is_cut_off_says_so_within_about_two_seconds() {
    let reads: [fn(Name) -> Request; 3] = [
        |committee| Request::Committee { committee },
        |committee| Request::Chain { committee, from: 1, limit: 1, times: false },
        |_| Request::Committees { key: None, after: None, limit: 1 },
    ];
    for read in reads {
        let mut script = Script::new(Scenario::calm(5, 5, 1));
        let (node, request) = (script.replicas(0)[4], read(script.name));
        script.world.isolate(&[node]);
        let asked = script.world.now();
        let answer = script.world.call(node, request.clone());
        let took = script.world.now() - asked;
        assert!(matches!(answer, Err(Failure::Unknown(_))), "{answer:?}");
        assert!(took <= 2200, "{request:?} took {took} ms");
    }
}
