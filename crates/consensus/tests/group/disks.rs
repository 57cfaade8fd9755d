//! No unanimous election does without disks that may only be unmounted.

use std::cell::Cell;
use std::rc::Rc;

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

    /// Whether A wins while only its polls arrive.
    fn a_wins(&mut self) -> bool {
        self.route(|it| if it.is_poll() && it.from != A { Fate::Lost } else { Fate::Held });
        (0..LONG).any(|_| {
            self.release();
            self.run(1);
            matches!(self.raft(A).role(), Role::Provisional | Role::Leader)
        })
    }
}

#[test]
fn a_blank_minority_holds_nothing_up() {
    let (mut group, _) = Group::after_a_power_cut();
    group.unmount(C);
    assert!(group.a_wins());
    group.converge();
}

#[test]
fn a_blank_voter_is_waited_for_beside_a_lost_one() {
    let (mut group, [.., disk]) = Group::after_a_power_cut();
    group.restore(B, Disk::default());
    group.unmount(C);
    assert!(!group.a_wins());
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
    assert!(!group.a_wins());
    assert_eq!(group.raft(A).awaited_disks(), [C].into());
}

#[test]
fn a_blank_majority_is_waited_for() {
    let (mut group, _) = Group::after_a_power_cut();
    [B, C].into_iter().for_each(|id| group.unmount(id));
    assert!(!group.a_wins());
    assert_eq!(group.raft(A).awaited_disks(), [B, C].into());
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
fn empty_voters_that_miss_no_disk_hold_nothing_up() {
    let (mut group, _) = Group::after_a_power_cut();
    [B, C].into_iter().for_each(|id| group.restore(id, Disk::default()));
    assert!(group.a_wins());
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
fn part_of_an_abandoned_log_does_not_outrank_the_whole() {
    let mut group = Group::led_by_a(3, 3);
    group.commit(A, "x");
    group.run(LONG);
    let mut disk = group.copy_disk(A);
    disk.hard_state.claims.abandon();
    group.restore(A, disk);
    [B, C].into_iter().for_each(|id| group.restore(id, Disk::default()));
    ALL.into_iter().for_each(|id| group.raft(id).seek_last_resorts(true));
    assert!(group.a_wins());
    group.heal();
    group.wait("B has entries", |it| it.running(B).unwrap().raft.last_index() > 0);
    group.route(|_| Fate::Lost);
    group.run(LONG);
    group.restart(A);
    group.sweep_ms = u32::MAX.into();
    assert!(group.a_wins());
    group.raft(A).yield_to_later_life(|_| Ok::<_, ()>(true)).unwrap();
    assert!(!group.raft(A).is_contradicted());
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
        assert!(group.a_wins());
        group.raft(A).yield_to_later_life(|_| Ok::<_, ()>(true)).unwrap();
        assert_eq!(group.raft(A).is_contradicted(), abandoned != ALL);
    }
}
