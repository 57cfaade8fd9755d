//! A revoked key's approval must not count at once while the other jurors could approve without it.
//!
//! The checker takes a deferred vote for a delayed one, so it cannot tell if none is deferred. This judges only
//! the plain cases: a key that was shown as revoked before it voted, and others against whom nothing was ever sent.

use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Choice, Epoch, Id, Name, Open, Reply, Request};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct Deferrals {
    epochs: BTreeMap<Hash, Arc<Epoch>>,
    opens: BTreeMap<Id, Open>,
    /// Keys that a live epoch was shown to have revoked.
    revoked: BTreeSet<(Name, PublicKey)>,
    /// Keys that any request has reported, or would revoke.
    accused: BTreeSet<(Name, PublicKey)>,
    rejected: BTreeSet<(Id, PublicKey)>,
    /// Whether each approval was first sent after its key was shown as revoked.
    is_late: BTreeMap<(Id, PublicKey), bool>,
}

fn revoked_by(epoch: &Epoch) -> impl Iterator<Item = (Name, PublicKey)> {
    epoch.config().revoked_keys().map(|key| (epoch.committee(), *key))
}

impl Deferrals {
    pub fn sending(&mut self, request: &Request) {
        match request {
            Request::Open(open) => _ = self.opens.insert(open.body.id(), open.body.clone()),
            Request::Report(it) => _ = self.accused.insert((it.committee, it.stolen)),
            Request::Vote(it) if it.choice == Choice::Approve => {
                let is_late = self.revoked.contains(&(it.committee, it.voter));
                self.is_late.entry((it.id, it.voter)).or_insert(is_late);
            }
            Request::Vote(it) => _ = self.rejected.insert((it.id, it.voter)),
            _ => self
                .accused
                .extend(request.proposal().iter().flat_map(|it| revoked_by(&it.body.next))),
        }
    }

    /// For a fleet that has always had deferred votes, and has never gone back.
    ///
    /// # Panics
    /// If such an approval has counted. A decision that is still open has not met its deadline.
    pub fn judge(&mut self, request: &Request, reply: &Reply, now: u64) {
        match (request, reply) {
            (_, Reply::Committee(view)) => {
                self.revoked.extend(revoked_by(&view.epoch));
                self.epochs.insert(view.epoch.hash(), view.epoch.clone());
            }
            (Request::Vote(vote), Reply::Voted(tally))
                if (vote.choice, tally.outcome) == (Choice::Approve, Outcome::Open)
                    && self.is_late.get(&(vote.id, vote.voter)) == Some(&true)
                    && let Some(open) = self.opens.get(&vote.id)
                    && let Some(captured) = self.epochs.get(&vote.epoch_hash)
                    && let Ok(jury) = captured.jury(open) =>
            {
                let is_sound = |key: &PublicKey| !self.accused.contains(&(vote.committee, *key));
                let keys = captured.members().iter().map(|it| &it.key);
                let willing =
                    keys.filter(|key| is_sound(key) && !self.rejected.contains(&(vote.id, **key)));
                assert!(
                    !is_sound(&open.opener) || jury.count(willing, []).outcome != Outcome::Approved,
                    "at {now} ms, a revoked key's approval has counted at once: {vote:?}"
                );
            }
            _ => {}
        }
    }
}
