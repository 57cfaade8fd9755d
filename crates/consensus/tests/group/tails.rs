//! Old disks bring back no entry that was overwritten, and lost disks take none that was applied.

use quorate_consensus::{Claims, NodeId, Payload, Role};

use crate::checker::Checker;
use crate::host::Disk;
use crate::network::{Fate, Group};
use crate::script::*;

impl Group {
    fn copy_disks(&mut self) -> Vec<Disk> {
        self.ids().map(|id| self.copy_disk(id)).collect()
    }

    /// Whether `data` is in the log once every disk has been put back. Later commits are lost by right.
    fn is_back(&mut self, disks: Vec<Disk>, data: &'static str) -> bool {
        self.checker = Checker::default();
        self.ids().zip(disks).for_each(|(id, disk)| self.restore(id, disk));
        self.converge();
        self.is_committed(data)
    }

    /// Cuts the power at once, so that no later message records anything.
    fn cut_power_and_wipe(&mut self, wiped: &[NodeId]) {
        self.connect(&[]);
        self.cut_power();
        wiped.iter().for_each(|&id| self.restore(id, Disk::default()));
    }

    /// Applies x on the leader with no record of its commit, and leaves every node cut off.
    fn apply_unrecorded(&mut self) {
        self.raft(A).delay_records(None);
        self.commit(A, "x");
        self.connect(&[]);
    }

    /// Rolls a disk back to before it had claimed its last entries.
    fn forget_claims(&mut self, id: NodeId) {
        self.node(id).disk.hard_state.claims = Claims::default();
        self.restart(id);
    }

    fn time_to_apply(&mut self) -> u64 {
        let began = self.now;
        self.commit(A, "x");
        self.now - began
    }
}

#[test]
fn an_entry_takes_one_round_with_every_voter_and_two_without_and_no_timer() {
    let mut group = Group::led_by_a(5, 5);
    group.route(|_| Fate::After(5));
    assert!((10..15).contains(&group.time_to_apply()));
    group.run(SHORT);
    group.pause(E);
    for _ in 0..5 {
        assert!((20..30).contains(&group.time_to_apply()));
    }
}

#[test]
fn only_the_first_entry_that_a_voter_misses_waits_for_it() {
    let mut group = Group::led_by_a(5, 5);
    group.route(|_| Fate::After(5));
    group.raft(A).delay_records(Some(10));
    group.pause(E);
    assert!((30..40).contains(&group.time_to_apply()));
    assert!((20..30).contains(&group.time_to_apply()));
}

#[test]
fn voters_that_keep_up_write_once_for_an_entry_and_record_it_when_idle() {
    let mut group = Group::led_by_a(5, 5);
    group.route(|it| Fate::After(1 + u64::from(it.from)));
    group.raft(A).delay_records(Some(10));
    group.commit(A, "x");
    let claims = |group: &mut Group| group.copy_disk(B).hard_state.claims;
    let first = claims(&mut group);
    group.run(3 * SHORT);
    assert_eq!(claims(&mut group), first);
    group.run(1000);
    group.cut_power_and_wipe(&[A, C, D, E]);
    group.converge();
}

#[test]
fn a_record_that_is_held_rides_on_the_next_entry() {
    let mut group = Group::led_by_a(3, 3);
    group.pause(C);
    group.raft(A).delay_records(None);
    let index = group.propose(A, "x");
    group.run(SHORT);
    assert!(group.raft(A).commit_index() == index && group.applied(A) < index);
    group.propose(A, "y");
    group.run(10);
    assert_eq!(group.applied(A), index);
}

#[test]
fn the_tail_of_a_cut_off_leader_stays_overwritten() {
    let mut group = Group::led_by_a(5, 5);
    group.commit(A, "kept");
    group.connect(&[A, B]);
    group.propose(A, "x");
    group.run(SHORT);
    let disks = group.copy_disks();
    group.elect(C, &[C, D, E]);
    assert!(!group.is_back(disks, "x") && group.is_committed("kept"));
}

#[test]
fn an_entry_that_was_applied_outlives_any_minority_of_disks() {
    for reached in [&[A, B, C][..], &[A, B, C, D], &[A, B, C, D, E]] {
        for wiped in [[A, B], [B, C], [D, E]] {
            let mut group = Group::led_by_a(5, 5);
            group.connect(reached);
            group.commit(A, "x");
            group.cut_power_and_wipe(&wiped);
            group.converge();
        }
    }
}

/// Figure 8 of the Raft paper: x is on A and B, and C can still overwrite it.
#[test]
fn an_entry_that_a_later_leader_spread_is_not_thereby_proven() {
    let mut group = Group::led_by_a(3, 3);
    group.connect(&[]);
    // It fills a message, so that it travels without the later leader's first entry.
    let x = "x".repeat(300).leak();
    group.propose(A, x);
    group.route(|it| if it.entries().is_empty() { it.favouring(C, &[B, C]) } else { Fate::Lost });
    group.await_role(C, Role::Leader);
    group.run(SHORT);
    group.route(|it| match it.entries() {
        [.., last] if !matches!(last.payload, Payload::Data(_)) => Fate::Lost,
        _ => it.favouring(A, &[A, B]),
    });
    let term = group.raft(C).term();
    group.wait("A leads again", |it| {
        it.leader() == Some(A) && it.running(A).unwrap().raft.term() > term
    });
    group.run(SHORT);
    assert_eq!(group.raft(B).last_index() + 1, group.raft(A).last_index());
    let disks = group.copy_disks();
    group.elect(C, &[B, C]);
    assert!(!group.is_committed(x));

    // With C's disk from before its term, nothing but the claims tells that x was never committed.
    let disks = vec![disks[0].clone(), disks[1].clone(), Disk::default()];
    assert!(!group.is_back(disks, x));
}

#[test]
fn a_replica_that_forgot_its_vote_does_not_prove_an_entry() {
    let mut group = Group::led_by_a(3, 3);
    let old = group.copy_disk(B);
    group.pause(A);
    group.elect(C, &[B, C]);
    group.restore(B, old);
    group.connect(&[A, B]);
    group.resume(A);
    let index = group.propose(A, "x");
    group.run(SHORT);
    assert!(group.raft(B).last_index() >= index);
    let disks = vec![group.copy_disk(A), group.copy_disk(B), Disk::default()];
    assert!(!group.is_back(disks, "x"));
}

/// B has accepted its own first entry since, and nobody but A knew that x was committed.
#[test]
fn a_claim_outlives_a_later_term() {
    let mut group = Group::led_by_a(3, 3);
    group.apply_unrecorded();
    group.route(|it| if it.is_append() { Fate::Lost } else { it.favouring(B, &[B, C]) });
    group.await_role(B, Role::Leader);
    group.run(10);
    group.cut_power_and_wipe(&[A]);
    group.converge();
}

/// C appends B's marker before it knows that x was committed, so only A has a record of that.
#[test]
fn a_refilled_replica_counts_only_once_it_has_the_record() {
    let mut group = Group::led_by_a(3, 3);
    group.apply_unrecorded();
    group.restore(B, Disk::default());
    group.raft(C).delay_records(None);
    group.route(|it| match (it.is_append() || it.is_append_reply()) && it.from == A {
        true => Fate::Lost,
        false => it.favouring(C, &[A, B, C]),
    });
    group.await_role(C, Role::Leader);
    group.run(50);
    group.node(B).sync_ms = 50;
    group.heal();
    group.wait("B is sure", |it| it.running(B).unwrap().raft.is_sure());
    group.cut_power_and_wipe(&[A]);
    group.converge();
}

/// B has lost its claim to x, and is elected all the same.
#[test]
fn a_winner_records_what_it_keeps_before_it_counts() {
    let mut group = Group::led_by_a(3, 3);
    group.apply_unrecorded();
    group.cut_power();
    group.forget_claims(B);
    group.node(B).sync_ms = 50;
    group.route(|it| if it.is_append() { Fate::Lost } else { it.favouring(B, &[A, B, C]) });
    group.await_role(B, Role::Leader);
    group.cut_power_and_wipe(&[A]);
    group.converge();
}

/// B and C have run throughout, so no host will suspect a loss. An older disk of A would prove x.
#[test]
fn an_intact_quorum_drops_nothing() {
    let mut group = Group::led_by_a(3, 3);
    group.route(|it| if it.to == B { DELIVER } else { Fate::Lost });
    group.propose(A, "x");
    group.run(SHORT);
    group.forget_claims(A);
    group.elect(A, &[A, B, C]);
    assert!(group.raft(A).had_intact_quorum() && group.is_committed("x"));
}

/// Every disk goes back. Then C returns on a disk from a term that was lost.
/// Its log has neither x nor the election that told of the loss.
#[test]
fn an_intact_quorum_does_not_vouch_for_a_log_from_a_lost_term() {
    let mut group = Group::led_by_a(3, 3);
    let early = group.copy_disks();
    group.lets_terms_repeat = false;
    for _ in 0..3 {
        group.cut_power();
        group.elect(A, &[A, B, C]);
    }
    let late = group.copy_disk(C);
    group.commit(A, "x");

    group.checker = Checker::default();
    group.ids().zip(early).for_each(|(id, disk)| group.restore(id, disk));
    group.elect(A, &[A, B, C]);
    group.connect(&[]);
    group.run(LONG);

    group.checker = Checker::default();
    group.restore(C, late);
    group.favour(C, &[A, B, C]);
    group.await_role(C, Role::Provisional);
    assert!(!group.raft(C).had_intact_quorum());
}

#[test]
fn only_what_was_written_without_claims_is_kept_without_proof() {
    let mut group = Group::led_by_a(3, 3);
    group.connect(&[]);
    group.propose(A, "x");
    group.run(SHORT);
    let mut disks = group.copy_disks();
    disks.iter_mut().for_each(|disk| disk.hard_state.claims = Claims::covering_all());
    assert!(group.is_back(disks.clone(), "x"));

    let leader = group.leader().unwrap();
    group.connect(&[]);
    group.propose(leader, "y");
    group.run(SHORT);
    let (mut later, stale) = (group.copy_disks(), usize::from(leader == A));
    later[stale] = disks[stale].clone();
    assert!(!group.is_back(later, "y"));
}

#[test]
fn a_joint_group_waits_for_a_record_though_every_voter_answers() {
    let mut group = Group::led_by_a(5, 5);
    group.raft(A).enter_joint([A, B, C]).unwrap();
    group.run(SHORT);
    // Records never land, and entries do.
    group.raft(A).delay_records(None);
    group.route(|it| if it.is_append() && it.entries().is_empty() { Fate::Lost } else { DELIVER });
    let index = group.propose(A, "x");
    group.run(SHORT);
    assert!(group.raft(A).commit_index() == index && group.applied(A) < index);
}

/// Only A has the step, so its election judges acceptances from there on.
#[test]
fn an_entry_that_all_accept_after_a_later_step_waits_for_a_record() {
    let mut group = Group::led_by_a(3, 4);
    group.raft(A).delay_records(None);
    let index = group.propose(A, "x");
    group.route(|it| if it.is_append_reply() { Fate::Held } else { DELIVER });
    group.run(10);
    group.connect(&[]);
    group.raft(A).add_learner(D).unwrap();
    group.run(10);
    group.release();
    group.run(10);
    assert!(group.raft(A).commit_index() == index && group.applied(A) < index);
}
