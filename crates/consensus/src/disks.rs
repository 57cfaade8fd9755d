//! Keeps a group from going on without disks that may only be unmounted.
//!
//! A unanimous election keeps every stable entry while most voters have their disks. Past that it goes on
//! with what is left, and its log then outranks the missing disks for good. That is right if they are gone.
//! But a bare mount point looks just like a new disk, so only an operator can say that they are.
//!
//! So every answer to a poll tells of its sender's [`Disk`], and no unanimous campaign begins while half of
//! a voter set lack theirs and one of those is blank.
//!
//! - **Lost disks count too.** A's disk is dead, and B's is unmounted. C's does not prove that the last entry
//!   was committed, so the election would drop it, though B's disk would have.
//! - **The poll is judged, and not its winner.** The poll fixes the electors' starts, so none has another disk
//!   by the time it votes. And a vote for an empty log would clear the marks of loss.
//!
//! The question and the answer travel in the top bits of the poll's number.

use quorate_majority::is_half_or_more;
use std::collections::BTreeSet;

use crate::local::Local;
use crate::raft::Raft;
use crate::{Membership, NodeId};

/// Set by a poller whose log is [abandoned](crate::lives).
pub(crate) const IS_ABANDONED: u64 = 1 << 60;
/// Set by every poller. A replica of release 0.9.0 tells of its disk only if it is set.
const ASKS: u64 = 1 << 61;
/// The two bits above `ASKS` carry the answer.
const ANSWER_SHIFT: u32 = 62;

/// Whether a replica has all that it has acknowledged, as far as it knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Disk {
    Kept = 1,
    /// The replica may lack entries that it has acknowledged, and their disk will not come back.
    Lost,
    /// See [`Restored::admit_blankness`](crate::Restored::admit_blankness).
    Blank,
}

impl Disk {
    /// The number as a poll carries it, with the question about disks set.
    pub fn ask(number: u64) -> u64 {
        number | ASKS
    }

    /// The number as the answer to a poll carries it, with this disk in its top bits.
    pub fn answer(self, carried: u64) -> u64 {
        carried | (self as u64) << ANSWER_SHIFT
    }

    /// The poll's number, and the disk of the replica that answered.
    pub fn read(carried: u64) -> (u64, Self) {
        let mut lacking = [Self::Lost, Self::Blank].into_iter();
        let disk = lacking.find(|it| *it as u64 == carried >> ANSWER_SHIFT);
        (carried % IS_ABANDONED, disk.unwrap_or(Self::Kept))
    }
}

impl Local {
    pub fn disk(&self) -> Disk {
        match self.intact {
            false if self.is_blank => Disk::Blank,
            _ if self.claimant.has_lost_claims() => Disk::Lost,
            _ => Disk::Kept,
        }
    }

    /// The blank voters without whose disks there must be no unanimous election.
    pub fn needed_disks(
        &self,
        membership: &Membership,
        disk_of: impl Fn(NodeId) -> Option<Disk>,
    ) -> BTreeSet<NodeId> {
        let disk_of =
            |node| if self.written_off.contains(&node) { Some(Disk::Lost) } else { disk_of(node) };
        let lacks = |node: &&NodeId| matches!(disk_of(**node), Some(Disk::Lost | Disk::Blank));
        let is_short =
            |set: &&BTreeSet<NodeId>| is_half_or_more(set.iter().filter(lacks).count(), set.len());
        let short = membership.voter_sets().filter(is_short).flatten().copied();
        short.filter(|node| disk_of(*node) == Some(Disk::Blank)).collect()
    }
}

impl Raft {
    /// The blank replicas for which the group waits, by what this one last heard. Each must get its disk
    /// back, or start again as one that has lost it.
    pub fn awaited_disks(&self) -> BTreeSet<NodeId> {
        let (local, own) = (&self.local, self.local.disk());
        let Some(membership) = self.membership().filter(|_| self.leader().is_none()) else {
            return BTreeSet::new();
        };
        let heard = |node| self.timer.disks.get(&node).copied();
        let disk_of = |node| if node == local.id() { Some(own) } else { heard(node) };
        local.needed_disks(membership, disk_of)
    }
}
