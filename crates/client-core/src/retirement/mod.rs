//! What it takes to retire a key from one committee. It does no I/O.
//!
//! A stolen key is *stopped* once the committee is frozen or has revoked it. Reports freeze, and
//! a freeze makes every proposal stale. So where the removal could not run at once, they go first.
//!
//! Every member works from the same rules, with no word between them. One who proposes the removal
//! then looks again, and approves each equal proposal. So all approve whichever came first.

mod threats;

pub use threats::Threat;

use crate::{ChangeError, Changes};
use quorate_crypto::PublicKey;
use quorate_protocol::reply::ProposalView;
use quorate_protocol::{Choice, Epoch, Fingerprint, Succession};
use std::cmp::Reverse;

/// The key that is to go, and how.
#[derive(Debug, Clone, Copy)]
pub struct Retirement {
    /// The key that leaves.
    pub old: PublicKey,
    /// The key that takes its seats. Without one, they go.
    pub heir: Option<PublicKey>,
    /// It is stolen, so it is reported and marked, and its proposals are opposed.
    pub revoke: bool,
    /// Freeze even a committee that could drop it at once.
    pub freeze: bool,
}

/// What some keys have yet to sign for a removal.
#[derive(Debug, Default)]
pub struct Removal<'a> {
    /// Proposals of it that lack a vote of theirs.
    pub approve: Vec<&'a ProposalView>,
    /// Whether they should make one too.
    pub propose: bool,
    /// The proposal of it that counts for most: one that waits, or else one that the old key cannot withdraw.
    pub leading: Option<&'a ProposalView>,
}

impl Retirement {
    /// Whether nothing is left to do in a committee that has reached `epoch`.
    pub fn is_done(&self, epoch: &Epoch) -> bool {
        if self.revoke { epoch.has_revoked(&self.old) } else { !epoch.holds(&self.old) }
    }

    /// Whether nothing that rests on the key is paid under `epoch`.
    pub fn is_stopped(&self, epoch: &Epoch) -> bool {
        epoch.config().frozen || epoch.has_revoked(&self.old)
    }

    /// What follows `live`, once the key is retired.
    pub fn retired(&self, live: &Epoch) -> Result<Epoch, ChangeError> {
        let mut changes = Changes::default();
        match (live.name_of(&self.old), self.heir) {
            (Some(name), Some(heir)) => changes.rekey.push((name, heir)),
            (name, _) => changes.remove.extend(name),
        }
        changes.revoke.extend(self.revoke.then_some(self.old));
        Ok(live.successor(changes.apply(live.config())?)?)
    }

    /// Whether the key is reported before its removal is tried. Otherwise it is reported only if that does not execute.
    pub fn reports_first(&self, live: &Epoch) -> bool {
        let is_slow = |next: Epoch| Succession::by_vote(live, &next).delay_ms().is_some();
        self.revoke
            && !self.is_done(live)
            && (self.freeze || self.retired(live).map_or(true, is_slow))
    }

    /// Whether a removal that was proposed now would go stale with the freeze that is to come.
    pub fn awaits_freeze(&self, live: &Epoch) -> bool {
        !live.config().frozen && self.reports_first(live)
    }

    /// What `keys` should sign so that `next` follows `live`, given its `open` proposals.
    /// With `None`, it is not known who will sign.
    ///
    /// A proposer may withdraw, so a thief could propose the removal first, collect the approvals, and
    /// take them away. A proposal by the old key therefore never stands in for our own.
    pub fn removal<'a>(
        &self,
        live: &Epoch,
        next: &Epoch,
        open: &'a [ProposalView],
        keys: Option<&[PublicKey]>,
    ) -> Removal<'a> {
        let is_equal = |view: &&ProposalView| {
            let body = &view.proposal.body;
            *body.next == *next
                && live.guardian(&body.proposer).is_none()
                && body.terms.accused().is_none_or(|it| it == Fingerprint::of(&self.old))
        };
        let equal = Vec::from_iter(open.iter().filter(is_equal));
        if let leading @ Some(_) = equal.iter().copied().find(|view| view.is_waiting()) {
            return Removal { leading, ..Removal::default() };
        }
        let rotation = Succession::by_vote(live, next);
        if keys.is_some_and(|keys| rotation.tally(keys).passes()) {
            return Removal { propose: true, ..Removal::default() };
        }
        let everyone = || live.keys().chain(next.keys()).copied().collect();
        let mut keys = keys.map_or_else(everyone, <[_]>::to_vec);
        keys.retain(|key| rotation.has_a_say(key));
        let (by_old_key, firm): (Vec<_>, Vec<_>) =
            equal.into_iter().partition(|view| view.proposal.body.proposer == self.old);
        // The old key may be honest, and its vote needed. It cannot make us sign for a heap of its own.
        let by_old_key = by_old_key.into_iter().min_by_key(|view| Reverse(view.votes.len()));
        let unvoted = |view: &&ProposalView| keys.iter().any(|key| !has_voted(view, key));
        let may_propose =
            |key: &PublicKey| live.weight_of(key) > 0 && (*key != self.old || by_old_key.is_none());
        Removal {
            approve: by_old_key.iter().chain(&firm).copied().filter(unvoted).collect(),
            propose: firm.is_empty() && keys.iter().any(may_propose),
            leading: firm.first().copied().or(by_old_key),
        }
    }
}

/// Whether `key` has approved or rejected it.
pub fn has_voted(view: &ProposalView, key: &PublicKey) -> bool {
    view.votes.iter().any(|cast| cast.key == *key && cast.choice != Choice::Veto)
}
