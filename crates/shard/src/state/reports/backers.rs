//! Who implies that a proposal's suspects are stolen.
//!
//! Every limit on reports is a reporter's own, and a thaw ends a thief's late reports by revoking him. Both
//! hold only if he cannot invent reporters. But anyone can make a key, propose to add it, and consent with it.

use crate::state::ShardState;
use quorate_crypto::PublicKey;
use quorate_protocol::{Epoch, IMPLYING_APPROVERS, Link, Suspect};

/// Which approvers count.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::state) enum Backing {
    /// The members and guardians of the epoch that the proposal would replace.
    Seated,
    /// The keys that it would add, too. Old entries are applied so.
    Anyone,
}

impl Backing {
    /// `approvers` are in the order of their votes.
    pub fn backers<'a>(
        self,
        parent: &Epoch,
        proposer: PublicKey,
        approvers: impl Iterator<Item = &'a PublicKey>,
    ) -> impl Iterator<Item = PublicKey> {
        let counted = approvers.filter(move |key| self == Self::Anyone || parent.holds(key));
        counted.take(IMPLYING_APPROVERS).copied().chain([proposer])
    }
}

/// What a link's backers have implied, each with the key that it is about.
pub(in crate::state) fn implied_by(
    link: &Link,
    parent: &Epoch,
    backing: Backing,
) -> Vec<(PublicKey, Suspect)> {
    let Link::Rotation { proposal, approvals, .. } = link else { return Vec::new() };
    let settlement = link.epoch().settlement();
    let suspects = proposal.body.suspects(parent).into_iter().filter(|it| !settlement.covers(it));
    let backers =
        || backing.backers(parent, proposal.body.proposer, approvals.iter().map(|by| &by.key));
    suspects.flat_map(|stolen| backers().map(move |by| (by, stolen))).collect()
}

impl ShardState {
    pub(in crate::state) fn backing(&self) -> Backing {
        if self.rules().only_seats_imply_reports() { Backing::Seated } else { Backing::Anyone }
    }
}
