//! The keys that left in a freeze, and that nobody marked as stolen.
//!
//! From level 8 the service refuses such a rotation, but older chains can have one. Release 0.3.0 could not
//! revoke a key at all, and its guide stopped a thief by a freeze, a removal and a thaw. So every payer takes
//! such a key for stolen.

use quorate_crypto::PublicKey;
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Clearance, Epoch, EpochNumber, Link, Reports};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// What an approval can rest on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is what a key did to the decision")]
pub enum Deed {
    Opened,
    Approved,
}

impl Deed {
    /// Whether `key` may do this in `epoch`.
    pub fn is_allowed(self, epoch: &Epoch, key: &PublicKey) -> bool {
        match self {
            Self::Opened => crate::guards::may_open(epoch, key),
            Self::Approved => epoch.decides(key),
        }
    }

    /// Each with its key, and the open first.
    pub fn all_in(certificate: &Certificate) -> impl Iterator<Item = (Self, PublicKey)> {
        let approvals = certificate.approvals.iter().map(|by| (Self::Approved, by.key));
        [(Self::Opened, certificate.open.body.opener)].into_iter().chain(approvals)
    }
}

/// Whether this step of a chain takes that power from `key`.
pub fn removes(parent: &Epoch, child: &Epoch, deed: Deed, key: &PublicKey) -> bool {
    deed.is_allowed(parent, key) && !deed.is_allowed(child, key)
}

/// Whether this step [`removes`] that power with or during a freeze, and does not revoke `key`.
pub fn removes_in_a_freeze(parent: &Epoch, child: &Epoch, deed: Deed, key: &PublicKey) -> bool {
    has_a_freeze(parent, child) && removes(parent, child, deed, key) && !child.has_revoked(key)
}

/// The keys that have opened or approved an approval, and have since lost that power without being revoked. No
/// epoch says whether such a key is stolen, so a payer asks whether it [is reported](is_reported).
pub fn retired<'a>(
    certificate: &'a Certificate,
    live: &'a Epoch,
) -> impl Iterator<Item = PublicKey> {
    let may_have_any =
        certificate.outcome == Outcome::Approved && certificate.epoch.number() < live.number();
    let deeds = may_have_any.then(|| Deed::all_in(certificate)).into_iter().flatten();
    retired_among(deeds, live)
}

/// As [`retired`], for an approval of which only the deeds are kept.
pub fn retired_among(
    deeds: impl Iterator<Item = (Deed, PublicKey)>,
    live: &Epoch,
) -> impl Iterator<Item = PublicKey> {
    deeds.filter(|(deed, key)| !deed.is_allowed(live, key) && !live.has_revoked(key)).map(|it| it.1)
}

/// Whether a report of `key` stands, or has just been ended by its revocation.
pub fn is_reported(reports: &Reports, key: &PublicKey) -> bool {
    reports.epoch.has_revoked(key) || reports.keys.iter().any(|it| it.key.is(key))
}

fn has_a_freeze(parent: &Epoch, child: &Epoch) -> bool {
    parent.config().frozen || child.config().frozen
}

/// For each power that a key has lost so, the last epoch that took it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Leavers(BTreeMap<(Deed, PublicKey), EpochNumber>);

impl Leavers {
    /// Those of consecutive links.
    pub fn of(links: &[Arc<Link>]) -> Self {
        let mut all = Self::default();
        links.windows(2).for_each(|step| all.note(step[0].epoch(), step[1].epoch()));
        all
    }

    /// The same, for links that start at the genesis or just after `trusted`.
    pub(crate) fn since(trusted: Option<&Epoch>, links: &[Arc<Link>]) -> Self {
        let mut all = Self::of(links);
        let step = trusted.zip(links.first()).filter(|(it, first)| first.epoch().follows(it));
        step.inspect(|(parent, first)| all.note(parent, first.epoch()));
        all
    }

    /// For a host, which keeps it beside a verified chain.
    pub(crate) fn to_text(&self) -> String {
        hex::encode(postcard::to_stdvec(self).expect("it serialises"))
    }

    pub(crate) fn from_text(text: &str) -> Option<Self> {
        postcard::from_bytes(&hex::decode(text).ok()?).ok()
    }

    /// Steps may come in any order.
    pub fn note(&mut self, parent: &Epoch, child: &Epoch) {
        if has_a_freeze(parent, child) {
            let powers =
                parent.keys().flat_map(|key| [(Deed::Opened, *key), (Deed::Approved, *key)]);
            let lost = powers.filter(|(deed, key)| removes_in_a_freeze(parent, child, *deed, key));
            self.merge(Self(lost.map(|it| (it, child.number())).collect()));
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for (power, number) in other.0 {
            self.0.entry(power).and_modify(|it| *it = number.max(*it)).or_insert(number);
        }
    }

    /// Each key, with the last epoch that took a power from it.
    pub fn keys(&self) -> BTreeMap<PublicKey, EpochNumber> {
        let mut keys = BTreeMap::new();
        for (&(_, key), &number) in &self.0 {
            keys.entry(key).and_modify(|it| *it = number.max(*it)).or_insert(number);
        }
        keys
    }

    /// `Revoked` if one of an approval's `deeds` is by a key that has left so since the epoch `captured`.
    pub fn hold(
        &self,
        captured: EpochNumber,
        mut deeds: impl Iterator<Item = (Deed, PublicKey)>,
    ) -> Option<Clearance> {
        deeds.any(|it| self.0.get(&it) > Some(&captured)).then_some(Clearance::Revoked)
    }

    /// The clearance of a certificate to which the last of these epochs alone gives `found`.
    pub fn judge(&self, certificate: &Certificate, found: Option<Clearance>) -> Option<Clearance> {
        found.and(self.hold(certificate.epoch.number(), Deed::all_in(certificate))).or(found)
    }
}
