//! Schedules that break simpler restart protocols. The checker watches every step of each.

use quorate_consensus::{Entry, Membership, Payload, Refusal, Role};

use crate::host::Disk;
use crate::network::{Fate, Group, Packet};
use crate::script::*;

/// B votes for C, forgets it, and rejoins A. C's election must not complete over a commit of A's.
#[test]
fn a_forgotten_vote_cannot_elect_over_a_commit() {
    let mut group = Group::led_by_a(3, 3);
    let old = group.copy_disk(B);
    group.pause(A);
    group.route(|it| if it.is_vote() { Fate::Held } else { it.favouring(C, &[B, C]) });
    group.await_held(1);
    group.pause(C);

    group.restore(B, old);
    group.connect(&[A, B]);
    group.resume(A);
    group.run(SHORT);
    group.propose(A, "x");
    group.run(SHORT);

    group.release();
    group.resume(C);
    group.await_role(C, Role::Leader);
    assert!(!group.is_committed("x"));
    group.converge();
}

/// x is on A and B only. B rolls back, and A is cut off.
#[test]
fn a_rolled_back_replica_and_a_lagging_one_elect_nobody() {
    let mut group = Group::led_by_a(3, 3);
    let old = group.copy_disk(B);
    group.connect(&[A, B]);
    group.commit(A, "x");

    group.restore(B, old);
    group.connect(&[B, C]);
    group.run(LONG);
    assert_eq!(group.leader(), None);
    assert_eq!(group.raft(C).status().waiting_for, [A]);
    group.converge();
}

/// A asks for every vote and stalls. The others commit x, then each in turn rolls back, sees A's
/// delayed request, and recovers. At no time is more than one disk behind.
#[test]
fn votes_from_later_starts_do_not_make_an_election_unanimous() {
    let (mut group, all) = (Group::led_by_a(5, 5), [A, B, C, D, E]);
    let old = all.map(|id| group.copy_disk(id));
    group.restart(A);
    group.route(move |it| if it.is_vote_request() { Fate::Held } else { it.favouring(A, &all) });
    group.await_held(4);
    group.pause(A);
    let requests = std::mem::take(&mut group.held);

    group.elect(B, &[B, C, D, E]);
    group.commit(B, "x");
    group
        .route(|it| if it.is_vote() || it.is_within(&[B, C, D, E]) { DELIVER } else { Fate::Lost });
    for request in requests {
        let voter = request.to;
        group.restore(voter, old[voter as usize].clone());
        group.deliver(request);
        group.wait("the voter is sure again", |it| it.running(voter).unwrap().raft.is_sure());
    }

    group.resume(A);
    group.run(SHORT);
    assert_eq!(group.raft(A).role(), Role::Candidate);
    group.converge();
}

/// A wins, is rolled back to before its campaign, and stands again.
#[test]
fn a_rolled_back_leader_does_not_win_its_term_twice() {
    let mut group = Group::led_by_a(3, 3);
    let old = group.copy_disk(A);
    group.cut_power();
    group.route(|it| if it.is_append() { Fate::Lost } else { it.favouring(A, &[A, B, C]) });
    group.await_role(A, Role::Leader);
    let first_term = group.raft(A).term();

    group.restore(A, old);
    group.await_role(A, Role::Leader);
    assert!(group.raft(A).term() > first_term);
    group.converge();
}

/// As above, but the network repeats the replies that elected A the first time.
#[test]
fn replies_to_an_earlier_start_count_for_nothing() {
    let mut group = Group::led_by_a(3, 3);
    let old = group.copy_disk(A);
    group.cut_power();
    group.route(|it| if it.to == A { Fate::Held } else { it.favouring(A, &[A, B, C]) });
    let mut replies = Vec::new();
    while group.raft(A).role() != Role::Leader {
        group.held.retain(|it| !it.is_poll());
        replies.extend(group.held.clone());
        group.release();
        group.run(10);
    }

    group.restore(A, old);
    group.connect(&[]);
    group.await_role(A, Role::Candidate);
    for reply in replies {
        group.deliver(reply);
        group.run(5);
    }
    group.run(SHORT);
    assert_eq!(group.raft(A).role(), Role::Candidate);
    group.converge();
}

/// A and B hold x, and B rolls back. A wins every vote and stalls, which leaves B and lagging C.
#[test]
fn voters_are_not_sure_before_the_winners_first_entry() {
    let mut group = Group::led_by_a(3, 3);
    let old = group.copy_disk(B);
    group.connect(&[A, B]);
    group.commit(A, "x");
    group.restart(A);
    group.restore(B, old);
    group.route(|it| if it.is_append() { Fate::Lost } else { it.favouring(A, &[A, B, C]) });
    group.await_role(A, Role::Leader);

    group.connect(&[B, C]);
    group.run(LONG);
    assert_eq!(group.leader(), None);
    group.converge();
}

/// Removed A is no elector, and its campaign in a high term holds a vote that B has forgotten.
/// C, which has been sure all along, votes in the unanimous election and then hears A's request.
#[test]
fn a_unanimous_voter_cannot_complete_an_outsiders_campaign() {
    let (mut group, all) = (Group::led_by_a(3, 4), [A, B, C, D]);
    group.add_learners(A, &[D]);
    group.enter_joint(A, &[B, C, D]);
    group.route(move |it| match it.is_append_reply() || it.is_vote_request() {
        true => Fate::Lost,
        false => it.favouring(A, &all),
    });
    group.raft(A).leave_joint().unwrap();
    group.wait("A has failed in term 2", |it| it.running(A).unwrap().raft.term() == 2);
    group.run(SHORT);
    let old = group.copy_disk(B);
    group.route(|it| match it.is_vote_request() && it.to == C {
        true => Fate::Held,
        false => it.favouring(A, &[A, B, C]),
    });
    group.await_held(1);
    group.run(SHORT);
    group.pause(A);

    group.restore(B, old);
    group.restart(D);
    group.route(|it| match (it.is_append() && it.to == C, it.is_vote()) {
        (true, _) => Fate::Lost,
        (_, true) => DELIVER,
        _ => it.favouring(B, &[B, C, D]),
    });
    group.await_role(B, Role::Leader);
    group.commit(B, "x");
    assert!(!group.raft(C).is_sure(), "it has not heard from the winner");

    group.release();
    group.resume(A);
    group.run(SHORT);
    assert_eq!(group.leader(), Some(B));
    group.converge();
}

#[test]
fn a_learner_with_the_best_log_wins_and_hands_over() {
    let mut group = Group::led_by_a(3, 4);
    group.add_learners(A, &[D]);
    group.connect(&[A, D]);
    group.node(A).sync_ms = LONG;
    group.propose(A, "x");
    group.run(SHORT);
    group.node(A).sync_ms = 1;
    group.cut_power();

    group.heal();
    group.await_role(D, Role::Leader);
    group.converge();
    assert!(!group.is_committed("x"), "no voter had accepted it");
    assert_ne!(group.leader(), Some(D));
}

#[test]
fn a_leaving_replica_with_the_best_log_wins_and_hands_over() {
    let mut group = Group::led_by_a(3, 4);
    group.add_learners(A, &[D]);
    group.enter_joint(A, &[B, C, D]);
    group.connect(&[]);
    group.raft(A).leave_joint().unwrap();
    group.run(SHORT);
    group.cut_power();

    group.converge();
    assert!(!group.checker.membership().unwrap().contains(A));
    assert_ne!(group.leader(), Some(A));
}

/// The group moves from ABC to ADE while C lags. A and B roll back, and ABC agree on a leader.
#[test]
fn the_old_replicas_of_a_moved_group_cannot_revive_it() {
    let mut group = Group::led_by_a(3, 5);
    let old = [A, B].map(|id| (id, group.copy_disk(id)));
    group.connect(&[A, B, D, E]);
    group.add_learners(A, &[D, E]);
    group.enter_joint(A, &[A, D, E]);
    group.raft(A).leave_joint().unwrap();
    group.commit(A, "x");

    old.into_iter().for_each(|(id, disk)| group.restore(id, disk));
    group.favour(C, &[A, B, C]);
    group.sweep_ms = 3000;
    group.await_role(C, Role::Provisional);
    assert_eq!(group.raft(C).propose("y".into()), Err(Refusal::NotLeader));
    group.await_role(C, Role::Follower);
    assert!([A, B, C].iter().all(|&id| !group.raft(id).is_sure()));
    group.converge();
}

/// The others know only the joint membership, so they need its vote, and its log is the best.
#[test]
fn a_replica_that_has_just_left_stands_if_the_rest_lose_their_disks() {
    let mut group = Group::led_by_a(3, 4);
    let empty = group.copy_disk(D);
    group.add_learners(A, &[D]);
    group.enter_joint(A, &[B, C, D]);
    let joint = group.raft(A).membership().unwrap().clone();
    group.route(|packet| if packet.is_vote_request() { Fate::Lost } else { Fate::After(1) });
    group.raft(A).leave_joint().unwrap();
    group.await_role(A, Role::Follower);
    group.heal();
    for id in [B, C, D] {
        group.restore(id, empty.clone());
        group.raft(id).set_known_membership(joint.clone());
    }
    group.await_role(A, Role::Provisional);
    group.converge();
}

/// The limit of the promise: a write-off is a lost disk, so this is two of three.
#[test]
#[should_panic(expected = "lacks a commit")]
fn a_write_off_and_a_rollback_out_of_three_lose_data() {
    let mut group = Group::led_by_a(3, 3);
    let old = group.copy_disk(B);
    group.connect(&[A, B]);
    group.commit(A, "x");
    group.write_off(A);
    group.restore(B, old);
    group.converge();
}

#[test]
fn an_election_does_without_write_offs_only_while_they_are_a_minority() {
    let mut group = Group::led_by_a(3, 3);
    group.connect(&[A, B]);
    group.commit(A, "x");
    let mut without_a = Group::led_by_a(3, 3);
    without_a.cut_power();
    without_a.crash(A);
    without_a.run(LONG);
    assert_eq!(without_a.leader(), None);
    without_a.write_off(A);
    without_a.converge();

    group.write_off(A);
    group.write_off(B);
    group.run(LONG);
    assert_eq!(group.leader(), None);
}

/// A group of five whose logs say, as release 0.2.0 put it, that E is excused. Only A, C and D have x.
fn group_that_had_excused_e() -> Group {
    let stored = [2, 5, 0, 1, 2, 3, 4, 4, 0, 1, 2, 3, 1, 4];
    let excused: Membership = postcard::from_bytes(&stored).unwrap();
    assert!(excused.is_valid() && excused.members().eq([A, B, C, D, E]));
    assert_eq!(postcard::to_stdvec(&excused).unwrap(), stored);

    let mut group = Group::led_by_a(5, 5);
    group.connect(&[A, C, D]);
    group.commit(A, "x");
    group.run(SHORT);
    for id in group.ids() {
        let mut disk = group.copy_disk(id);
        if [A, C, D].contains(&id) {
            let (last, payload) =
                (disk.entries.last().unwrap(), Payload::Membership(excused.clone()));
            disk.entries.push(Entry { index: last.index + 1, term: last.term, payload });
        }
        group.restore(id, disk);
    }
    group
}

#[test]
fn a_replica_that_an_older_release_excused_is_waited_for_and_counts_again() {
    let mut group = group_that_had_excused_e();
    group.connect(&[A, B, C, D]);
    group.run(LONG);
    assert_eq!((group.leader(), group.raft(A).status().waiting_for), (None, vec![E]));
    group.elect(A, &[A, B, C, D, E]);
    group.run(SHORT);
    group.connect(&[A, B, E]);
    group.commit(A, "y");
    assert!(group.is_committed("x"));
}

#[test]
fn a_group_that_an_older_release_narrowed_can_write_off_any_two() {
    let mut group = group_that_had_excused_e();
    group.write_off(C);
    group.write_off(D);
    group.elect(A, &[A, B, E]);
    group.commit(A, "y");
    assert!(group.is_committed("x"));
}

#[test]
fn a_provisional_leader_holds_its_voters_and_changes_nothing() {
    let mut group = Group::led_by_a(5, 5);
    group.cut_power();
    group.sweep_ms = 10_000;
    group.favour(B, &[A, B, C, D, E]);
    group.await_role(B, Role::Provisional);
    let (term, last) = (group.raft(B).term(), group.raft(B).last_index());
    group.heal();
    group.run(3000);
    group.restore(E, Disk::default());
    group.run(3000);

    assert_eq!(group.raft(B).confirm(term - 1), Err(Refusal::NotProvisional(term - 1)));
    assert_eq!(group.raft(B).request_round(), Err(Refusal::NotLeader));
    for id in group.ids() {
        let status = group.raft(id).status();
        assert_eq!((status.term, status.leader, status.sure), (term, Some(B), false));
        assert_eq!(status.last_index, if id == E { 0 } else { last });
    }
    group.converge();
    assert_eq!(group.raft(B).term(), term);
}

#[test]
fn a_provisional_leader_that_loses_most_voters_starts_over() {
    let mut group = Group::led_by_a(3, 3);
    group.cut_power();
    group.sweep_ms = 3000;
    group.favour(A, &[A, B, C]);
    group.await_role(A, Role::Provisional);
    group.restart(B);
    group.restart(C);
    assert!(group.run_until(1000, |it| it.running(A).unwrap().raft.role() == Role::Follower));
    group.converge();
}

/// Only A holds its own removal. It sees a sure majority of the new voters, but they are stuck
/// under the joint membership, whose old voters have all restarted.
#[test]
fn a_sure_majority_that_cannot_elect_is_not_awaited_for_ever() {
    let mut group = Group::led_by_a(3, 6);
    group.add_learners(A, &[D, E, F]);
    group.enter_joint(A, &[D, E, F]);
    group.connect(&[]);
    group.raft(A).leave_joint().unwrap();
    group.run(SHORT);
    [A, B, C].into_iter().for_each(|id| group.restart(id));
    group.converge();
}

#[test]
fn ordinary_restarts_need_no_unanimous_election() {
    let mut group = Group::led_by_a(5, 5);
    for id in [B, C, D, E] {
        group.restart(id);
        group.run(SHORT);
        assert!(group.raft(id).is_sure());
    }
    assert_eq!((group.leader(), group.raft(A).term()), (Some(A), 1));
    for _ in 0..200 {
        group.restart(group.leader().unwrap());
        group.run(2000);
    }
    assert_eq!(group.unanimous_elections(), 1);
}

/// E refills slowly when C and D restart. The leader makes way only if an election by all can succeed.
#[test]
fn a_leader_whose_markers_wait_for_a_refill_makes_way() {
    for b_is_up in [true, false] {
        let mut group = Group::led_by_a(5, 5);
        group.commit(A, "x");
        group.restore(E, Disk::default());
        let is_refill = |it: &Packet| it.to == E && !it.entries().is_empty();
        group.route(move |it| if is_refill(it) { Fate::Lost } else { DELIVER });
        group.run(SHORT * 2);
        if !b_is_up {
            group.pause(B);
        }
        group.restart(C);
        group.restart(D);
        group.run(LONG);

        assert_eq!(group.unanimous_elections(), 1 + usize::from(b_is_up));
        if b_is_up {
            group.commit(group.leader().unwrap(), "y");
            assert!(!group.raft(E).is_sure());
        }
        group.resume(B);
        group.converge();
    }
}
