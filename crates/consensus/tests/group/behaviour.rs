//! Everyday behaviour: how quickly, how quietly, and within which limits.

use std::cell::Cell;
use std::rc::Rc;

use quorate_consensus::message::Body;
use quorate_consensus::{Entry, Limits, Payload, Raft, Refusal, Role};

use crate::host::Disk;
use crate::network::{Fate, Group, Packet};
use crate::script::*;

fn entry_bytes(packet: &Packet) -> usize {
    packet.entries().iter().map(Entry::size).sum()
}

/// Sums `measure` over the packets from now on, which all arrive after `delay`.
fn meter(group: &mut Group, delay: u64, measure: fn(&Packet) -> usize) -> Rc<Cell<usize>> {
    let total = Rc::new(Cell::new(0));
    let sum = Rc::clone(&total);
    group.route(move |packet| {
        sum.set(sum.get() + measure(packet));
        Fate::After(delay)
    });
    total
}

#[test]
fn founding_waits_for_every_founder() {
    for size in [3, 5] {
        let mut group = Group::new(0, size, size);
        (1..size).for_each(|id| group.restart(id));
        group.run(LONG);
        assert_eq!(group.leader(), None);
        assert_eq!(group.raft(B).status().waiting_for, [A]);
        group.restart(A);
        group.converge();
    }
}

#[test]
fn a_group_of_one_commits_reads_and_restarts() {
    let mut group = Group::led_by_a(1, 1);
    group.commit(A, "x");
    assert!(group.begin_read(A));
    group.run(1);
    assert_eq!(group.checker.reads_answered, 1);
    group.restart(A);
    group.converge();
}

#[test]
fn a_closed_connection_brings_one_quick_election() {
    for delay in 1..=60 {
        let mut group = Group::led_by_a(5, 5);
        group.route(move |_| Fate::After(delay));
        for _ in 0..20 {
            let old = group.leader().unwrap();
            let term = group.raft(old).term();
            group.crash(old);
            // The close arrives behind the last packets.
            group.run(delay + 1);
            let now = group.now;
            group.ids().filter(|&id| id != old).for_each(|id| group.raft(id).peer_down(now, old));
            assert!(group.run_until(50 + 4 * delay, |it| it.leader().is_some()), "at {delay} ms");
            group.restart(old);
            group.run(2000);
            assert_eq!(group.raft(old).term(), term + 1);
        }
    }
}

#[test]
fn false_hints_pauses_and_a_cut_off_follower_depose_nobody() {
    let mut group = Group::led_by_a(5, 5);
    let polls = meter(&mut group, 40, |it| it.is_poll().into());
    group.run(60_000);
    for paused in [vec![B], vec![A, B, C, D, E]] {
        paused.iter().for_each(|&id| group.pause(id));
        group.run(5000);
        paused.iter().for_each(|&id| group.resume(id));
        group.run(5000);
    }
    assert_eq!(polls.get(), 0);

    let now = group.now;
    group.raft(B).peer_down(now, A);
    group.run(1000);
    group.route(|it| if (it.from, it.to) == (A, E) { Fate::Lost } else { DELIVER });
    group.run(LONG);
    group.converge();
    assert_eq!((group.leader(), group.raft(A).term()), (Some(A), 1));
}

#[test]
fn a_leader_without_a_quorum_steps_down() {
    let mut group = Group::led_by_a(3, 3);
    group.connect(&[]);
    assert!(group.run_until(1000, |it| it.leader().is_none()));
}

#[test]
fn disks_slower_than_the_election_timeout_still_elect() {
    let mut group = Group::led_by_a(3, 3);
    group.ids().for_each(|id| group.node(id).sync_ms = 900);
    group.crash(A);
    group.wait("there is a leader", |it| it.leader().is_some());
    group.commit(group.leader().unwrap(), "x");
}

#[test]
fn a_transfer_waits_for_the_successor_or_gives_up() {
    let mut group = Group::led_by_a(3, 4);
    assert_eq!(group.raft(A).transfer_leadership(D), Err(Refusal::NotReady(D)));
    group.crash(C);
    group.raft(A).transfer_leadership(C).unwrap();
    assert_eq!(group.raft(A).propose("y".into()), Err(Refusal::HandingOver));
    group.run(1000);

    group.propose(A, "x");
    group.raft(A).transfer_leadership(B).unwrap();
    assert!(group.run_until(20, |it| it.leader() == Some(B)));
    group.converge();
    assert!(group.is_committed("x"));
}

#[test]
fn proposals_and_rounds_share_one_message_per_follower() {
    let mut group = Group::led_by_a(3, 3);
    group.run(110 - group.now % 100);
    let appends = meter(&mut group, 1, |it| it.is_append().into());
    for _ in 0..3 {
        group.propose(A, "x");
        group.begin_read(A);
    }
    group.run(90);
    assert_eq!((appends.get(), group.checker.reads_answered), (2, 3));
    assert_eq!((group.applied(A), group.applied(B)), (4, 1));
    group.run(2);
    assert_eq!((appends.get(), group.applied(B)), (4, 4), "a heartbeat falls on each 100 ms");
}

#[test]
fn a_stuck_follower_is_sent_one_window_and_holds_nobody_up() {
    let mut group = Group::led_by_a(3, 3);
    group.node(C).sync_ms = u64::MAX / 2;
    let sent = meter(&mut group, 1, |it| if it.to == C { entry_bytes(it) } else { 0 });
    (0..500).for_each(|_| group.commit(A, "x"));
    assert!(sent.get() <= group.limits.in_flight_bytes + group.limits.append_bytes);
    group.node(C).sync_ms = 1;
    group.converge();
}

#[test]
fn a_stuck_disk_ends_leadership_and_bounds_the_log_in_memory() {
    let mut group = Group::led_by_a(3, 3);
    group.node(A).sync_ms = u64::MAX / 2;
    group.propose(A, "x");
    assert!(group.run_until(2000, |it| it.leader() == Some(B)));
    for successor in [C, B].into_iter().cycle().take(20) {
        let leader = group.leader().unwrap();
        (0..20).for_each(|_| group.commit(leader, "y"));
        group.raft(leader).transfer_leadership(successor).unwrap();
        group.run(SHORT);
    }
    let Limits { backlog_bytes, in_flight_bytes, append_bytes, .. } = group.limits;
    let most_entries = (backlog_bytes + in_flight_bytes + append_bytes) / 128;
    assert!(group.raft(A).last_index() <= most_entries as u64);
    group.node(A).sync_ms = 1;
    group.converge();
}

#[test]
fn a_leader_refuses_what_passes_its_limits() {
    let mut group = Group::led_by_a(3, 3);
    let refusal = group.raft(A).propose(vec![0; 1001].into());
    assert_eq!(refusal, Err(Refusal::TooLarge { bytes: 1001, limit: 1000 }));
    let mut results = (0..100).map(|_| group.raft(A).propose(vec![0; 872].into()));
    assert_eq!(results.position(|it| it == Err(Refusal::Backlog)), Some(8));
    group.converge();
}

#[test]
fn membership_steps_that_make_no_sense_are_refused() {
    let mut group = Group::led_by_a(3, 4);
    group.crash(D);
    group.raft(A).add_learner(D).unwrap();
    group.run(SHORT);
    assert_eq!(group.raft(B).add_learner(E), Err(Refusal::NotLeader));
    let raft = group.raft(A);
    assert_eq!(raft.add_learner(B), Err(Refusal::AlreadyMember(B)));
    assert_eq!(raft.remove_learner(B), Err(Refusal::NotLearner(B)));
    assert_eq!(raft.enter_joint([A, B, D]), Err(Refusal::NotReady(D)));
    assert_eq!(raft.enter_joint([A, B, E]), Err(Refusal::NotReady(E)));
    assert_eq!(raft.enter_joint([]), Err(Refusal::BadSize));
    assert_eq!(raft.leave_joint(), Err(Refusal::NotJoint));
    group.enter_joint(A, &[A]);
    assert_eq!(group.raft(A).enter_joint([B]), Err(Refusal::Joint));
}

/// With the default limits, at 80 ms round trips, while live entries keep committing.
#[test]
fn a_wiped_follower_replays_tens_of_megabytes_a_second() {
    let mut group = Group::led_by_a(3, 3);
    group.limits = Limits::default();
    group.cut_power();
    group.elect(A, &[A, B, C]);
    let megabyte = bytes::Bytes::from(vec![7; 1 << 20]);
    for _ in 0..600 {
        group.raft(A).propose(megabyte.slice(..100_000)).unwrap();
        group.run(1);
    }
    group.route(|_| Fate::After(40));
    group.restore(C, Disk::default());
    let began = group.now;
    while !group.raft(C).is_sure() {
        let index = group.raft(A).propose("live".into()).unwrap();
        // With a voter out, the commit takes one round trip and its record another.
        for reached in [Raft::commit_index, Raft::stable_index] {
            assert!(group.run_until(100, |it| reached(&it.running(A).unwrap().raft) >= index));
        }
        assert!(group.now - began < 2000);
    }
}

#[test]
fn replicas_catch_up_across_more_terms_than_a_summary_lists() {
    let mut group = Group::led_by_a(5, 5);
    group.connect(&[A, D]);
    group.propose(A, "divergent");
    group.run(SHORT);
    group.elect(B, &[B, C, E]);
    for successor in [C, B].into_iter().cycle().take(150) {
        group.connect(&[B, C, E]);
        group.raft(group.leader().unwrap()).transfer_leadership(successor).unwrap();
        group.await_role(successor, Role::Leader);
        group.run(SHORT);
    }
    assert_eq!(group.running(B).unwrap().state.summary.terms.len(), 64);
    group.restore(D, Disk::default());
    group.converge();
    assert!(!group.is_committed("divergent"));
}

#[test]
fn an_overtaken_reply_does_not_pass_a_follower_off_as_whole() {
    let mut group = Group::led_by_a(3, 3);
    (0..40).for_each(|_| group.commit(A, "history"));
    let leader = group.node(A);
    leader.process.as_ref().unwrap().checkpoint(&mut leader.disk, true);
    group.route(|it| match &it.message.body {
        Body::AppendReply(reply) if it.from == C && reply.holds == 0 && reply.gap.is_none() => {
            Fate::Twice(1, 2 * SHORT)
        }
        _ => DELIVER,
    });
    group.restore(C, Disk::default());
    group.run(SHORT);
    for _ in 0..3 * SHORT {
        group.run(1);
        let followers = group.raft(A).status().followers;
        assert!(followers.iter().any(|it| it.id == C && it.match_index > 0 && !it.is_whole));
    }
}

/// A leader that is still copying its history may be unable to send older entries at all.
#[test]
fn heartbeats_alone_do_not_rewind_the_log_of_a_restarted_follower() {
    let mut group = Group::led_by_a(3, 3);
    (0..5).for_each(|_| group.commit(A, "held by all"));
    group.run(LONG);
    group.sweep_ms = SHORT;
    let resent = meter(&mut group, 1, |it| {
        it.entries().iter().filter(|entry| matches!(entry.payload, Payload::Data(_))).count()
    });
    group.cut_power();
    group.run(LONG);
    assert!(resent.get() <= 2, "{} entries, where each follower needs one", resent.get());
    group.converge();
}

#[test]
fn a_lost_request_or_vote_does_not_cost_an_election() {
    for is_lost in [Packet::is_vote_request, Packet::is_vote] {
        let mut group = Group::led_by_a(5, 5);
        let (term, mut has_lost_one) = (group.raft(A).term(), false);
        group.route(move |it| match is_lost(it) && !std::mem::replace(&mut has_lost_one, true) {
            true => Fate::Lost,
            false => it.favouring(A, &[A, B, C, D, E]),
        });
        group.cut_power();
        group.await_role(A, Role::Leader);
        assert_eq!(group.raft(A).term(), term + 1);
    }
}

#[test]
fn a_leader_that_cannot_apply_hands_over() {
    let mut group = Group::led_by_a(3, 3);
    group.node(A).process.as_mut().unwrap().apply_stalled = true;
    group.propose(A, "x");
    assert!(group.run_until(2000, |it| it.leader() == Some(B)));
}

#[test]
fn a_learner_that_brings_a_later_term_costs_no_election_timeout() {
    let mut group = Group::led_by_a(3, 4);
    group.node(D).disk.hard_state.term = 1000;
    group.restart(D);
    group.raft(A).add_learner(D).unwrap();
    group.run(SHORT);
    assert!(group.raft(A).role() == Role::Leader && group.raft(A).term() > 1000);
}

#[test]
fn a_follower_catches_up_at_the_hosts_pace_unless_the_quorum_waits_for_it() {
    let mut group = Group::led_by_a(5, 5);
    group.ids().for_each(|id| group.node(id).disk.has_no_slack = true);
    group.connect(&[A, B, C, D]);
    group.commit(A, "missed");
    group.heal();
    group.run(LONG);
    assert!(group.raft(E).last_index() < group.raft(A).commit_index());

    group.connect(&[A, B, E]);
    group.commit(A, "needs E");
}

#[test]
fn a_spared_round_goes_to_the_prompt_followers_and_the_next_to_all_if_one_of_those_hangs() {
    let mut group = Group::led_by_a(5, 5);
    group.route(|it| Fate::After(1 + u64::from(it.from)));
    group.raft(A).spare_rounds(true);
    group.commit(A, "x");
    let confirms = |group: &mut Group| {
        let round = group.raft(A).request_round().unwrap();
        group.run(8);
        let answers = [B, C, D, E].map(|id| group.raft(A).has_answered(id, round));
        (group.raft(A).confirmed_round() == round, answers)
    };
    // Just after a heartbeat has been answered.
    group.run(110 - group.now % 100);
    assert_eq!(confirms(&mut group), (true, [true, true, false, false]));
    group.pause(B);
    assert_eq!(confirms(&mut group), (false, [false, true, false, false]));
    assert_eq!(confirms(&mut group), (true, [false, true, true, true]));
    assert_eq!(confirms(&mut group), (true, [false, true, true, false]));
}
