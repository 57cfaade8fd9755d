//! A lock's clock runs exactly while the service does.

mod regions;

use crate::items::{Item, outcome_of};
use crate::script::{Script, signer};
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario, operator};
use rand::Rng;
use std::sync::Arc;

const MINUTE_MS: Millis = 60_000;

fn lock(rotation_delay_ms: Millis) -> Option<Safeguards> {
    Some(Safeguards { rotation_delay_ms, veto_threshold: 1, recovery: None })
}

/// The script, with a lock on its committee, and the replicas of its one shard.
pub fn locked(scenario: Scenario, delay_ms: Millis) -> (Script, Vec<NodeId>) {
    let mut script = Script::new(scenario);
    let locking = script.propose(0, |config| config.safeguards = lock(delay_ms));
    script.execute(0, locking.vote(Choice::Approve));
    let replicas = script.replicas(0);
    (script, replicas)
}

pub fn begin_takeover(script: &mut Script, node: NodeId) -> Item {
    let takeover = script.propose(node, |config| config.safeguards = None);
    assert_eq!(script.send(node, takeover.vote(Choice::Approve)), Ok(Outcome::Open));
    takeover
}

pub fn found_neighbour(script: &mut Script, name: &str, safeguards: Option<Safeguards>) -> Epoch {
    let (key, member) = operator(7);
    let config = Config { safeguards, ..Config::new(vec![member], 1) };
    let epoch = script.first_epoch(0, name.parse().unwrap(), config);
    script.insist(0, Request::Found(Link::found(epoch.clone(), [key]).into())).unwrap();
    epoch
}

/// A neighbour's proposal to change nothing, and a vote on it.
pub fn drill(script: &mut Script, live: &Epoch, choice: Choice) -> (Request, Request) {
    let (deadline_ms, nonce) =
        (script.world.time_of_day() + 10 * MINUTE_MS, script.world.rng.random());
    let node = script.world.ids().find(|id| script.world.is_up(*id)).unwrap();
    let read = script.insist(node, Request::Committee { committee: live.committee() });
    let Ok(Reply::Committee(view)) = read else { panic!("{read:?}") };
    sign_drill(live, terms_in(&view, Nonce(nonce), deadline_ms), choice)
}

fn terms_in(view: &reply::CommitteeView, nonce: Nonce, deadline_ms: Millis) -> Terms {
    let (generation, generation_id) = (view.generation, view.generation_id);
    Terms { generation, generation_id, nonce, submit_by_ms: deadline_ms, deadline_ms }
}

fn sign_drill(live: &Epoch, terms: Terms, choice: Choice) -> (Request, Request) {
    let (key, next) = (operator(7).0, Arc::new(live.successor(live.config().clone()).unwrap()));
    let proposal = Proposal { next, proposer: key.public_key(), terms };
    let vote = Vote::sign(Subject::Proposal, live, proposal.id(), choice, key);
    (Request::Propose(proposal.sign(key).into()), Request::Vote(vote))
}

/// Runs `disturb` until the takeover has executed, which must take its delay and not a fifth more.
fn assert_opens_on_time(
    script: &mut Script,
    node: NodeId,
    delay_ms: Millis,
    mut disturb: impl FnMut(&mut Script),
) {
    let began = script.world.now();
    let takeover = begin_takeover(script, node);
    while script.outcome(node, &takeover) == Ok(Outcome::Open) {
        let waited_ms = script.world.now() - began;
        assert!(waited_ms < delay_ms * 6 / 5, "a lock of {delay_ms} ms is shut after {waited_ms}");
        disturb(script);
    }
    assert_eq!(script.outcome(node, &takeover), Ok(Outcome::Executed));
    assert!(script.world.now() - began >= delay_ms);
}

#[test]
fn a_lock_opens_on_time_though_its_leader_crashes_every_minute() {
    let (mut script, replicas) = locked(Scenario::calm(5, 5, 1), 16 * MINUTE_MS);
    assert_opens_on_time(&mut script, replicas[1], 16 * MINUTE_MS, |script| {
        script.world.sleep(MINUTE_MS - 1000);
        script.world.kill(replicas[0]);
        script.world.sleep(1000);
        script.world.start(replicas[0]);
    });
}

#[test]
fn a_lock_opens_on_time_though_its_shard_keeps_changing_hands() {
    let (mut script, _) = locked(Scenario::calm(5, 5, 1), 4 * MINUTE_MS);
    assert_opens_on_time(&mut script, 0, 4 * MINUTE_MS, |script| {
        script.world.sleep(9000);
        let leader = script.replicas(0)[0];
        script.world.hand_over(leader);
        script.world.sleep(500);
        script.world.kill(leader);
        script.world.start(leader);
    });
}

#[test]
fn a_lock_opens_on_time_though_its_neighbours_begin_200_waits_a_second() {
    let scenario = Scenario { latency_ms: 2, sync_ms: 3, ..Scenario::calm(5, 5, 1) };
    let (mut script, replicas) = locked(scenario, 2000);
    script.world.keep_frames_in_order();
    let found = |at| found_neighbour(&mut script, &format!("n{at}"), lock(MAX_DELAY_MS));
    let (neighbours, mut tickets) = (Vec::from_iter((0..20).map(found)), 0..);
    assert_opens_on_time(&mut script, replicas[0], 2000, |script| {
        for neighbour in &neighbours {
            let (proposal, approval) = drill(script, neighbour, Choice::Approve);
            script.world.submit(replicas[0], tickets.next().unwrap(), proposal);
            script.world.submit_after(50, replicas[0], tickets.next().unwrap(), approval);
            script.world.sleep(5);
        }
        assert!(script.world.advance(0).iter().all(|(_, answer)| answer.is_ok()));
    });
}

/// The shard keeps its majority and the fleet does not. A neighbour's rotation then holds up every
/// inbox of the shard, and its withdrawal the watch of any key that it shares.
#[test]
fn a_lock_stands_still_while_answers_wait_for_the_fleet() {
    for choice in [Choice::Approve, Choice::Withdraw] {
        let (mut script, replicas) = locked(Scenario::calm(11, 5, 1), MINUTE_MS);
        let neighbour = found_neighbour(&mut script, "neighbour", None);
        let (proposal, ending) = drill(&mut script, &neighbour, choice);
        script.insist(replicas[0], proposal).unwrap();
        let witnesses = script.others(&replicas);
        script.world.isolate(&witnesses);
        assert!(matches!(script.world.call(replicas[0], ending), Err(Failure::Unknown(_))));
        let takeover = begin_takeover(&mut script, replicas[0]);

        let topic = Topic::Inbox { key: signer(&script.epoch).public_key(), shard: 0 };
        let inbox =
            script.world.call(replicas[0], Request::Pending { topic, after: None, limit: 1 });
        assert_eq!(inbox.is_err(), choice == Choice::Approve);
        script.world.sleep(2 * MINUTE_MS);
        script.world.cuts.clear();
        script.world.sleep(MINUTE_MS - 2000);
        assert_eq!(script.outcome(witnesses[0], &takeover), Ok(Outcome::Open), "{choice:?}");
        script.world.sleep(10_000);
        assert_eq!(script.outcome(witnesses[0], &takeover), Ok(Outcome::Executed), "{choice:?}");
    }
}

/// The fleet answers every read, but the gate also waits for the witnesses of most replicas.
#[test]
fn a_lock_stands_still_while_its_gate_waits_for_its_own_replicas() {
    let (mut script, replicas) = locked(Scenario::calm(11, 5, 1), MINUTE_MS);
    let neighbour = found_neighbour(&mut script, "neighbour", None);
    let (proposal, ending) = drill(&mut script, &neighbour, Choice::Approve);
    script.insist(replicas[0], proposal).unwrap();
    let takeover = begin_takeover(&mut script, replicas[0]);
    for id in &replicas[2..] {
        script.world.machine(*id).slow_lanes_ms.insert(Lane::Witness, 2 * MINUTE_MS);
    }
    assert!(matches!(script.world.call(replicas[0], ending), Err(Failure::Unknown(_))));
    script.world.machines.iter_mut().for_each(|it| it.slow_lanes_ms.clear());
    script.world.sleep(2 * MINUTE_MS + 10_000);
    assert_eq!(script.outcome(replicas[0], &takeover), Ok(Outcome::Open));
    script.world.sleep(MINUTE_MS);
    assert_eq!(script.outcome(replicas[0], &takeover), Ok(Outcome::Executed));
}

/// Each pause is shorter than a step of the lock, so the step is not even late.
#[test]
fn a_lock_stands_still_while_every_machine_is_paused() {
    let (mut script, replicas) = locked(Scenario::calm(3, 3, 1), 16 * MINUTE_MS);
    let takeover = begin_takeover(&mut script, replicas[0]);
    script.world.sleep(14 * MINUTE_MS);
    for _ in 0..10 {
        for node in &replicas {
            let machine = script.world.machine(*node);
            machine.clock_error_ms += 30_000;
            machine.monotonic_error_ms += 30_000;
        }
        script.world.sleep(2000);
    }
    assert_eq!(script.outcome(replicas[0], &takeover), Ok(Outcome::Open));
}

/// Each outage may count for a second, but only if the service has answered since the last.
#[test]
fn a_lock_stands_still_through_outages_too_close_together_for_an_answer() {
    let scenario = Scenario { latency_ms: 2, ..Scenario::calm(3, 3, 1) };
    let (mut script, replicas) = locked(scenario, 20_000);
    let takeover = begin_takeover(&mut script, replicas[0]);
    for up_ms in (1..=10).cycle().take(200) {
        replicas.iter().for_each(|node| script.world.isolate(&[*node]));
        script.world.sleep(3000);
        script.world.cuts.clear();
        script.world.sleep(up_ms);
    }
    script.world.sleep(17_000);
    assert_eq!(script.send(replicas[0], takeover.vote(Choice::Veto)), Ok(Outcome::Vetoed));
}

/// Node 0 reads from the witnesses for the whole fleet. It answers the leader, and hears nobody else.
#[test]
fn a_lock_opens_on_time_though_one_node_reaches_only_its_leader() {
    let (mut script, replicas) = locked(Scenario::calm(7, 3, 1), 20_000);
    if replicas[0] == 0 {
        script.world.hand_over(0);
        script.world.sleep(500);
    }
    let leader = script.winner();
    assert_ne!(leader, 0);
    for other in script.others(&[0, leader]) {
        script.world.cuts.extend([(0, other), (other, 0)]);
    }
    script.world.sleep(3000);
    assert_opens_on_time(&mut script, leader, 20_000, |script| script.world.sleep(100));
    assert_eq!(script.winner(), leader);
}

/// They reach everyone, so a veto would arrive.
#[test]
fn a_lock_opens_on_time_though_its_leader_reaches_only_its_followers() {
    for nodes in [7, 15] {
        let (mut script, replicas) = locked(Scenario::calm(nodes, 3, 1), 20_000);
        let leader = replicas[0];
        for other in script.others(&replicas) {
            script.world.cuts.extend([(leader, other), (other, leader)]);
        }
        script.world.sleep(3000);
        assert_opens_on_time(&mut script, leader, 20_000, |script| script.world.sleep(100));
    }
}

/// A shard of three with one node down, on which a lock of `delay_ms` has begun to run. Returns its
/// leader and the follower that it needs.
fn waiting_on_two_nodes(delay_ms: Millis) -> (Script, [NodeId; 2], Item) {
    let (mut script, replicas) = locked(Scenario::calm(3, 3, 1), delay_ms);
    script.cut_power(&replicas[2..]);
    let takeover = begin_takeover(&mut script, replicas[0]);
    (script, [replicas[0], replicas[1]], takeover)
}

/// For so long, no read is answered within the time that a request is usually given.
fn assert_reads_are_late(script: &mut Script, node: NodeId, item: &Item, span_ms: u64) {
    let until = script.world.now() + span_ms;
    while script.world.now() < until {
        let (began, read) = (script.world.now(), script.world.call(node, item.reading()));
        let is_late = script.world.now() >= began + 2000;
        assert!(is_late && !matches!(read, Err(Failure::Refused(_))), "{read:?}");
    }
}

#[test]
fn a_lock_stands_still_while_slow_syncs_let_no_read_through_in_time() {
    let (mut script, [leader, follower], takeover) = waiting_on_two_nodes(2000);
    let opens = Vec::from_iter((0..250).map(|_| script.sign_open(leader, MINUTE_MS).request));
    script.world.machine(follower).slow_disk_ms = 1200;
    for (nth, open) in (0..).zip(opens) {
        script.world.submit_after(200 * nth, leader, nth, open);
    }
    script.world.sleep(2000);
    assert_reads_are_late(&mut script, leader, &takeover, 45_000);
    script.world.machine(follower).slow_disk_ms = 0;
    assert_eq!(script.send(leader, takeover.vote(Choice::Veto)), Ok(Outcome::Vetoed));
}

/// A client that waits for each answer leaves the log idle for a moment, in which a probe passes.
#[test]
fn a_lock_stands_still_though_a_probe_passes_between_any_two_slow_commits() {
    let (mut script, [leader, follower], takeover) = waiting_on_two_nodes(20_000);
    script.world.machine(follower).slow_disk_ms = 2000;
    let is_idle = |script: &Script| {
        let (_, raft) = script.world.core(leader).unwrap().replicas().next().unwrap();
        raft.applicable_index() == raft.last_index()
    };
    let mut open = script.sign_open(leader, MINUTE_MS);
    for _ in 0..80 {
        script.world.submit(leader, 0, open.request);
        script.world.sleep(100);
        while !is_idle(&script) {
            script.world.sleep(5);
        }
        script.world.sleep(20);
        open = script.sign_open(leader, MINUTE_MS);
    }
    script.world.machine(follower).slow_disk_ms = 0;
    assert_eq!(script.send(leader, takeover.vote(Choice::Veto)), Ok(Outcome::Vetoed));
}

/// Between its own slow entries the shard answers at once, and takes a veto into its log.
#[test]
fn a_lock_on_an_idle_shard_with_a_slow_disk_runs_only_for_as_long_as_reads_are_answered() {
    let (mut script, [leader, follower], takeover) = waiting_on_two_nodes(10_000);
    script.world.machine(follower).slow_disk_ms = 1500;
    let (began, mut answered_ms) = (script.world.now(), 0);
    for ticket in 0.. {
        assert!(script.world.now() < began + 10 * MINUTE_MS, "the lock never opens");
        script.world.submit(leader, ticket, takeover.reading());
        script.world.sleep(50);
        let answers = script.world.advance(0).into_iter();
        let read = Vec::from_iter(answers.filter_map(|(at, it)| Some((at, outcome_of(it.ok()?)))));
        if read.iter().any(|(_, outcome)| *outcome == Outcome::Executed) {
            break;
        }
        answered_ms += if read.iter().any(|(at, _)| *at == ticket) { 50 } else { 0 };
    }
    assert!(answered_ms >= 10_000, "reads were answered for {answered_ms} ms");
}

/// Most of the fleet is near its leader, and answers every read.
#[test]
fn a_lock_stands_still_while_its_followers_are_too_far_for_an_answer() {
    let (mut script, replicas) = locked(Scenario::calm(9, 3, 1), 16 * MINUTE_MS);
    let takeover = begin_takeover(&mut script, replicas[0]);
    script.world.sleep(14 * MINUTE_MS);
    let slow_down = |script: &mut Script, by_ms| {
        replicas[1..].iter().for_each(|id| script.world.machine(*id).slow_link_ms = by_ms);
    };
    for by_ms in (0..=1100).step_by(20) {
        slow_down(&mut script, by_ms);
        script.world.sleep(500);
    }
    assert_reads_are_late(&mut script, replicas[0], &takeover, 210_000);
    slow_down(&mut script, 0);
    assert_eq!(script.send(replicas[0], takeover.vote(Choice::Veto)), Ok(Outcome::Vetoed));
}
