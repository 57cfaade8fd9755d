//! Faults that other Raft implementations have had, replayed against this one.

use std::cell::RefCell;
use std::rc::Rc;

use quorate_consensus::{Refusal, Role};

use crate::host::Disk;
use crate::network::{Fate, Group};
use crate::script::*;

/// Figure 8 of the Raft paper. A majority holds x, and yet C's later term can overwrite it.
#[test]
fn an_earlier_terms_entry_is_not_committed_by_counting() {
    let mut group = Group::led_by_a(3, 3);
    // So large that it travels without the entry after it.
    let x = bytes::Bytes::from(vec![0; 500]);
    group.connect(&[]);
    let index = group.raft(A).propose(x).unwrap();
    group.route(|it| if it.is_append() { Fate::Lost } else { it.favouring(C, &[B, C]) });
    group.await_role(C, Role::Leader);
    group.route(move |it| match it.entries().last() {
        Some(entry) if entry.index > index => Fate::Lost,
        _ => it.favouring(A, &[A, B]),
    });
    group.wait("B holds x", |it| it.running(B).unwrap().raft.last_index() == index);
    group.run(SHORT);

    group.elect(C, &[B, C]);
    group.converge();
}

/// etcd 20418, and raft-rs 0.7.0 when a read's context is used twice.
#[test]
fn delayed_heartbeat_replies_do_not_confirm_a_later_read() {
    let mut group = Group::led_by_a(3, 3);
    group.route(|it| if it.to == A { Fate::Held } else { DELIVER });
    assert!(group.begin_read(A));
    group.await_held(2);
    group.pause(A);
    group.elect(B, &[B, C]);
    group.commit(B, "x");

    assert!(group.begin_read(A));
    group.resume(A);
    group.release();
    group.run(LONG);
    assert_eq!(group.checker.reads_answered, 1);
}

/// TiKV 964: a blocked thread outlived its lease.
#[test]
fn a_thawed_leader_answers_and_commits_nothing() {
    let mut group = Group::led_by_a(3, 3);
    group.pause(A);
    group.elect(B, &[B, C]);
    group.commit(B, "x");

    assert!(group.begin_read(A));
    group.propose(A, "stale");
    group.resume(A);
    group.converge();
    assert_eq!(group.checker.reads_answered, 0);
    assert!(!group.is_committed("stale"));
}

/// etcd 7280: a node that was slow to apply campaigned under an old voter set.
#[test]
fn stalled_apply_does_not_revive_an_old_voter_set() {
    let mut group = Group::led_by_a(3, 5);
    group.node(C).process.as_mut().unwrap().apply_stalled = true;
    group.connect(&[A, C, D, E]);
    group.add_learners(A, &[D, E]);
    group.enter_joint(A, &[A, D, E]);
    group.raft(A).leave_joint().unwrap();
    group.commit(A, "x");

    group.connect(&[B, C]);
    group.run(LONG);
    assert_eq!(group.leader(), None);
    group.converge();
}

/// Camunda 60086: a new leader left a joint membership that it had recovered but not committed.
#[test]
fn a_recovered_joint_membership_needs_both_sides() {
    for (heir, side) in [(B, [A, B, C]), (D, [D, E, F])] {
        let mut group = Group::led_by_a(3, 6);
        group.add_learners(A, &[D, E, F]);
        let committed = group.checker.log.len();
        group.route(|it| if it.to == A { Fate::Lost } else { DELIVER });
        group.raft(A).enter_joint([D, E, F]).unwrap();
        group.run(SHORT);
        group.crash(A);

        group.route(move |it| match it.is_append() && !it.is_within(&side) {
            true => Fate::Lost,
            false => it.favouring(heir, &[B, C, D, E, F]),
        });
        group.await_role(heir, Role::Leader);
        group.run(SHORT);
        assert_eq!(group.checker.log.len(), committed);
        assert_eq!(group.raft(heir).leave_joint(), Err(Refusal::ChangePending));
        group.converge();
    }
}

#[test]
fn a_move_survives_the_leaders_death_at_every_step() {
    for (step, ms) in (0..2).flat_map(|step| (0..8).map(move |ms| (step, ms))) {
        let mut group = Group::led_by_a(3, 6);
        group.add_learners(A, &[D, E, F]);
        if step == 0 {
            group.raft(A).enter_joint([D, E, F]).unwrap();
        } else {
            group.enter_joint(A, &[D, E, F]);
            group.raft(A).leave_joint().unwrap();
        }
        group.run(ms);
        group.restart(A);
        group.route(|it| if (it.from < D) == (it.to < D) { DELIVER } else { Fate::Lost });
        group.run(3000);
        group.converge();
    }
}

/// RethinkDB 5289: a replayed message revived a removed member with an empty log.
#[test]
fn replayed_messages_do_not_revive_a_wiped_replica() {
    let mut group = Group::led_by_a(3, 4);
    let tape = Rc::new(RefCell::new(Vec::new()));
    let recorder = Rc::clone(&tape);
    group.route(move |it| {
        recorder.borrow_mut().extend((it.to == D).then(|| it.clone()));
        DELIVER
    });
    group.add_learners(A, &[D]);
    for voters in [[A, B, D], [A, B, C]] {
        group.enter_joint(A, &voters);
        group.raft(A).leave_joint().unwrap();
        group.run(SHORT);
        if voters.contains(&D) {
            group.add_learners(A, &[C]);
        }
    }

    group.restore(D, Disk::default());
    for packet in tape.take() {
        group.deliver(packet);
        group.run(5);
    }
    assert!(group.raft(D).last_index() > 0);
    assert!(!group.raft(D).is_sure());
    group.converge();
}

/// NATS 7567: a power failure dropped writes that had been acknowledged.
#[test]
fn an_unsynced_write_is_not_acknowledged() {
    let mut group = Group::led_by_a(5, 5);
    group.connect(&[A, B, C]);
    group.node(C).sync_ms = LONG;
    let index = group.propose(A, "x");
    group.run(3000);
    assert!(!group.is_committed("x") && group.raft(A).commit_index() < index);
    group.node(C).sync_ms = 1;
    group.run(SHORT);
    assert!(group.is_committed("x"));
}

/// NATS 7567 with an old copy of the disk, and raft-rs 0.7.0 with an empty one.
#[test]
fn a_forgetful_overlap_does_not_elect_the_lagging_side() {
    for is_wiped in [false, true] {
        let mut group = Group::led_by_a(5, 5);
        let disk = if is_wiped { Disk::default() } else { group.copy_disk(C) };
        group.connect(&[A, B, C]);
        group.commit(A, "x");
        group.restore(C, disk);
        group.connect(&[C, D, E]);
        group.run(LONG);
        assert_eq!(group.leader(), None);
        group.converge();
    }
}

/// TiKV 12618: recovery mishandled a snapshot over a long uncommitted log.
#[test]
fn a_base_replaces_a_divergent_tail_whenever_the_replica_crashes() {
    for crash_ms in 100..130 {
        let mut group = Group::led_by_a(3, 3);
        group.connect(&[]);
        (0..40).for_each(|_| _ = group.propose(A, "divergent"));
        group.elect(B, &[B, C]);
        (0..10).for_each(|_| group.commit(B, "x"));
        let node = group.node(B);
        node.process.as_ref().unwrap().checkpoint(&mut node.disk, true);
        group.node(A).sync_ms = 3;

        // Healed just after a heartbeat, so that the next one starts the transfer.
        group.run(101 - group.now % 100);
        group.heal();
        group.run(crash_ms);
        group.restart(A);
        group.converge();
        assert!(!group.is_committed("divergent"));
        assert!(crash_ms < 129 || group.checker.bases_installed == 1);
    }
}

/// In raft-rs 0.7.0, a leader that removes itself keeps leading, or panics if a write is under way.
#[test]
fn a_removed_leader_hands_over_and_steps_down() {
    let mut group = Group::led_by_a(3, 3);
    group.enter_joint(A, &[B]);
    group.node(A).sync_ms = 50;
    group.raft(A).leave_joint().unwrap();
    group.propose(A, "x");
    group.run(SHORT);
    assert_eq!(group.leader(), Some(B));
    group.run(1000);
    assert_eq!(group.raft(A).role(), Role::Follower);
    assert!(group.is_committed("x"));
}

/// In raft-rs 0.7.0, such a follower panics, or stays empty while it is counted as matched.
#[test]
fn a_wiped_follower_of_an_idle_group_catches_up() {
    let mut group = Group::led_by_a(3, 3);
    (0..50).for_each(|_| group.commit(A, "x"));
    group.run(SHORT);
    group.restore(C, Disk::default());
    group.converge();
    assert_eq!(group.raft(A).term(), 1);
}

/// raft-rs 0.7.0 drops such a read. Answering it at once would miss x.
#[test]
fn a_read_before_the_leaders_first_commit_waits_for_it() {
    let mut group = Group::led_by_a(3, 3);
    group.commit(A, "x");
    group.crash(A);
    group.favour(B, &[B, C]);
    group.await_role(B, Role::Leader);
    group.node(C).sync_ms = 50;
    assert!(group.begin_read(B));
    group.run(SHORT);
    assert_eq!(group.checker.reads_answered, 1);
}

/// raft-rs 0.7.0 accepts the second change, and does nothing.
#[test]
fn a_second_membership_change_is_refused_while_one_is_pending() {
    let mut group = Group::led_by_a(3, 5);
    group.raft(A).add_learner(D).unwrap();
    assert_eq!(group.raft(A).add_learner(E), Err(Refusal::ChangePending));
    group.run(SHORT);
    group.add_learners(A, &[E]);
}
