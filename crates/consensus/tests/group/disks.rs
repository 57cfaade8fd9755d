//! No unanimous election does without disks that may only be unmounted.

use std::cell::Cell;
use std::rc::Rc;

use quorate_consensus::message::Body;
use quorate_consensus::{Election, NodeId, Payload, Role};

use crate::host::Disk;
use crate::network::{Fate, Group};
use crate::script::*;

const ALL: [NodeId; 3] = [A, B, C];

impl Group {
    /// The power fails once "x" is applied, before any disk has recorded its commit.
    fn after_a_power_cut() -> (Self, [Disk; 3]) {
        let mut group = Self::led_by_a(3, 3);
        let index = group.propose(A, "x");
        group.wait("it is applied", |it| it.applied(A) >= index);
        ALL.into_iter().for_each(|id| group.crash(id));
        let disks = ALL.map(|id| group.copy_disk(id));
        ALL.into_iter().for_each(|id| group.restart(id));
        (group, disks)
    }

    fn unmount(&mut self, id: NodeId) {
        let mut disk = Disk::default();
        disk.is_blank = true;
        self.restore(id, disk);
    }

    /// Whether A wins while the polls of `old`, and their answers, are as release 0.8.0 sends them.
    fn a_wins_beside(&mut self, old: &[NodeId]) -> bool {
        self.route(|it| if it.is_poll() && it.from != A { Fate::Lost } else { Fate::Held });
        (0..LONG).any(|_| {
            for packet in self.held.iter_mut().filter(|it| old.contains(&it.from)) {
                match &mut packet.message.body {
                    Body::Poll { number, .. } => *number &= u64::MAX >> 3,
                    Body::PollReply { number, .. } => *number &= u64::MAX >> 2,
                    _ => {}
                }
            }
            self.release();
            self.run(1);
            matches!(self.raft(A).role(), Role::Provisional | Role::Leader)
        })
    }
}

#[test]
fn a_blank_minority_holds_nothing_up() {
    for old in [&[][..], &[B, C]] {
        let (mut group, _) = Group::after_a_power_cut();
        group.unmount(C);
        assert!(group.a_wins_beside(old));
        group.converge();
    }
}

#[test]
fn a_blank_voter_is_waited_for_beside_a_lost_one() {
    let (mut group, [.., disk]) = Group::after_a_power_cut();
    group.restore(B, Disk::default());
    group.unmount(C);
    assert!(!group.a_wins_beside(&[]));
    assert_eq!(group.raft(A).awaited_disks(), [C].into());
    group.restore(C, disk);
    group.converge();
    assert!(group.is_committed("x"));
}

#[test]
fn a_blank_voter_is_waited_for_beside_one_that_is_written_off() {
    let (mut group, _) = Group::after_a_power_cut();
    group.crash(B);
    group.written_off.insert(B);
    group.restart(A);
    group.unmount(C);
    assert!(!group.a_wins_beside(&[]));
    assert_eq!(group.raft(A).awaited_disks(), [C].into());
}

#[test]
fn blank_voters_are_waited_for_whichever_side_runs_the_last_release() {
    for (old, knows) in [(&[A][..], C), (&[B, C], A)] {
        let (mut group, _) = Group::after_a_power_cut();
        [B, C].into_iter().for_each(|id| group.unmount(id));
        assert!(!group.a_wins_beside(old));
        assert!(group.raft(knows).awaited_disks().contains(&C));
    }
}

/// Only B runs this release, and it hears just what it would after a plain power cut.
#[test]
#[should_panic(expected = "open bug M29")]
fn so_they_are_if_they_and_the_winner_all_run_the_last_release() {
    let mut group = Group::led_by_a(5, 5);
    group.commit(A, "x");
    group.run(LONG);
    group.cut_power();
    // That release marks no disk as blank, and its winner takes an empty voter for a newcomer.
    [C, D, E].into_iter().for_each(|id| group.restore(id, Disk::default()));
    group.raft(A).set_newcomers([C, D, E].into());
    assert!(!group.a_wins_beside(&[A, C, D, E]), "open bug M29");
}

#[test]
fn a_move_records_no_loss_while_its_new_voters_have_their_disks() {
    for (wiped, is_a_loss) in [([B, C], false), ([D, E], true)] {
        let mut group = Group::led_by_a(3, 5);
        group.add_learners(A, &[D, E]);
        group.enter_joint(A, &[A, D, E]);
        group.run(LONG);
        group.cut_power();
        wiped.into_iter().for_each(|id| group.restore(id, Disk::default()));
        group.ids().for_each(|id| group.raft(id).log_losses(true));
        let has_told = Rc::new(Cell::new(None));
        let told = has_told.clone();
        group.route(move |it| {
            if let Some(Payload::Elected { election, membership }) =
                it.entries().last().map(|it| &it.payload)
                && membership.is_joint()
            {
                told.set(told.get().or(Some(*election == Election::AfterLoss)));
            }
            Fate::After(1)
        });
        group.run(LONG);
        assert_eq!(has_told.get(), Some(is_a_loss));
    }
}

/// As the new replicas of a rebuilt shard are.
#[test]
fn empty_voters_of_the_last_release_that_miss_no_disk_hold_nothing_up() {
    for old in [&[][..], &[B, C]] {
        let (mut group, _) = Group::after_a_power_cut();
        [B, C].into_iter().for_each(|id| group.restore(id, Disk::default()));
        group.raft(A).set_newcomers([B, C].into());
        assert!(group.a_wins_beside(old));
    }
}

/// The winner's sweep shows that the rebuilt shard has served, so they may have disks after all.
#[test]
fn a_winner_that_took_blank_voters_for_newcomers_stands_again() {
    let (mut group, _) = Group::after_a_power_cut();
    [B, C].into_iter().for_each(|id| group.unmount(id));
    group.raft(A).set_newcomers([B, C].into());
    assert!(group.a_wins_beside(&[B, C]));
    group.raft(A).set_newcomers([].into());
    assert!(!group.a_wins_beside(&[B, C]));
}

/// Its terms and indexes are the leader's, as they may be after machines have resumed with their memory.
#[test]
fn an_abandoned_log_follows_no_live_leader_though_it_seems_to_match() {
    let mut group = Group::led_by_a(3, 3);
    group.commit(A, "x");
    group.run(LONG);
    let mut disk = group.copy_disk(C);
    disk.hard_state.claims.abandon();
    group.restore(C, disk);
    group.wait("C is contradicted", |it| it.running(C).unwrap().raft.is_contradicted());
    assert!(!group.raft(C).is_sure());
}

#[test]
fn an_abandoned_log_leads_only_if_no_elector_has_another() {
    for abandoned in [&ALL[..2], &ALL] {
        let (mut group, disks) = Group::after_a_power_cut();
        for (id, mut disk) in abandoned.iter().zip(disks) {
            disk.hard_state.claims.abandon();
            group.restore(*id, disk);
        }
        group.sweep_ms = u32::MAX.into();
        assert!(group.a_wins_beside(&[]));
        group.raft(A).yield_to_later_life(|_| Ok::<_, ()>(true)).unwrap();
        assert_eq!(group.raft(A).is_contradicted(), abandoned != ALL);
    }
}
