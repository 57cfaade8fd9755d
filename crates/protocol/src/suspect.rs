//! A key that is said to be stolen, and what ends such a report.

use crate::canonical::Canonical;
use crate::{Epoch, EpochError, MAX_REVOKED, Member, Proposal, Terms};
use quorate_crypto::{Hash, KeyError, PublicKey, fixed_bytes};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::{borrow::Cow, cell::OnceCell, collections::BTreeSet, fmt, str::FromStr};

/// What the nonce of a proposal starts with, if the rest of it is a [`Fingerprint`].
const ACCUSES: &[u8; 8] = b"accuses:";
const FINGERPRINT: &str = "fingerprint:";

fixed_bytes! {
    /// The start of the hash of a key's text. A collision can only bar a thaw.
    Fingerprint, 8
}

impl Fingerprint {
    /// That of `key`.
    pub fn of(key: &PublicKey) -> Self {
        Self(*Hash::of(key.to_string().as_bytes()).0.first_chunk().expect("a hash is longer"))
    }
}

/// A key that is reported or pardoned.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Suspect {
    /// All that is known of a key without a seat, if a proposal's nonce accused it.
    Fingerprint(Fingerprint),
    /// Any other.
    Key(PublicKey),
}

impl Suspect {
    /// The one that sorts first.
    pub const FIRST: Self = Self::Fingerprint(Fingerprint::ZERO);

    /// Stands for whichever keys were reported in a part of the history that is gone, as after a restore.
    /// Only its pardon settles it, which says that every stolen key has been revoked.
    pub const LOST: Self = Self::Fingerprint(Fingerprint::ZERO);

    /// Its length tells its kind.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, KeyError> {
        let fingerprint = Fingerprint::try_from(bytes).map(Self::Fingerprint);
        fingerprint.or_else(|_| PublicKey::from_bytes(bytes).map(Self::Key))
    }

    /// The inverse of [`Self::from_bytes`].
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Fingerprint(fingerprint) => &fingerprint.0,
            Self::Key(key) => key.as_bytes(),
        }
    }

    /// Nothing for a fingerprint.
    pub fn key(&self) -> Option<&PublicKey> {
        if let Self::Key(key) = self { Some(key) } else { None }
    }

    /// Whether it names `key`.
    pub fn is(&self, key: &PublicKey) -> bool {
        match self {
            Self::Fingerprint(fingerprint) => *fingerprint == Fingerprint::of(key),
            Self::Key(own) => own == key,
        }
    }

    pub(crate) fn write(&self, to: Canonical) -> Canonical {
        match self {
            Self::Fingerprint(fingerprint) => to.raw(&[0]).raw(&fingerprint.0),
            Self::Key(key) => to.key(key),
        }
    }
}

/// One key's report of another.
#[derive(Debug, Clone, Copy)]
pub struct StandingReport {
    /// The key that is said to be stolen.
    pub key: Suspect,
    /// Who says so.
    pub reporter: PublicKey,
    /// Otherwise a proposal or an approval has implied it.
    pub is_signed: bool,
}

/// The reports that one epoch ends. Keep it while you ask of many, since it remembers its keys' fingerprints.
pub struct Settlement<'a> {
    epoch: &'a Epoch,
    pardoned: Option<&'a BTreeSet<Suspect>>,
    /// Of the keys that it lists as revoked or pardoned, and of those that it holds.
    fingerprints: OnceCell<[BTreeSet<Fingerprint>; 2]>,
}

impl<'a> Settlement<'a> {
    /// What `epoch` revokes, together with its committee's last pardon, whichever epoch gave that.
    pub(crate) fn with_last_pardon(epoch: &'a Epoch) -> Self {
        let pardoned = epoch.config().pardon.as_ref().map(|it| &it.keys);
        Self { pardoned, ..epoch.revocations() }
    }

    /// Whether the epoch revokes or pardons `key`.
    pub fn covers(&self, key: &Suspect) -> bool {
        let revoked = &self.epoch.config().revoked;
        let fingerprints = || {
            let pardoned = self.pardoned.into_iter().flatten().filter_map(Suspect::key);
            let listed = revoked.iter().chain(pardoned).map(Fingerprint::of).collect();
            [listed, self.epoch.keys().map(Fingerprint::of).collect()]
        };
        self.pardoned.is_some_and(|keys| keys.contains(key))
            || match key {
                Suspect::Key(key) => self.epoch.has_revoked(key),
                &Suspect::LOST => false,
                Suspect::Fingerprint(it) => {
                    let [listed, held] = self.fingerprints.get_or_init(fingerprints);
                    listed.contains(it) || revoked.len() == MAX_REVOKED && !held.contains(it)
                }
            }
    }

    /// Whether the epoch [covers](Self::covers) `key`, or revokes its reporter. That is all that a chain
    /// asks of a thaw, and all that a report asks which comes after the thaw was proposed.
    pub fn settles(&self, key: &Suspect, reporter: &PublicKey) -> bool {
        self.epoch.has_revoked(reporter) || self.covers(key)
    }

    /// Whether the epoch ends a report that stood under `parent`, where its signers could read it.
    ///
    /// A thief has two keys, and the owner of one reports the other. To revoke her key must not clear what
    /// the other has approved. So that ends only what she implied of keys without a seat.
    pub fn ends(&self, report: &StandingReport, parent: &Epoch) -> bool {
        let StandingReport { key, reporter, is_signed } = report;
        let is_slight = || !is_signed && !key.key().is_some_and(|it| parent.holds(it));
        self.covers(key)
            || self.epoch.has_revoked(reporter) && !parent.has_revoked(reporter) && is_slight()
    }
}

impl Epoch {
    /// The members from whom `next` takes their seat, their vote or their right to open.
    pub fn demoted_by<'a>(&'a self, next: &'a Self) -> impl Iterator<Item = &'a Member> {
        self.members().iter().filter(|old| {
            self.decides(&old.key) && !next.decides(&old.key)
                || next.member(&old.key).is_none_or(|new| old.may_open && !new.may_open)
        })
    }

    /// Refuses to [demote](Self::demoted_by) a member with or during a freeze, unless `next` revokes that key.
    /// Nothing would show whether it was stolen.
    pub fn check_leavers(&self, next: &Self) -> Result<(), EpochError> {
        if !self.config().frozen && !next.config().frozen {
            return Ok(());
        }
        let unrevoked = self.demoted_by(next).find(|it| !next.has_revoked(&it.key));
        unrevoked.map_or(Ok(()), |it| Err(EpochError::LeavesInFreeze(it.name)))
    }

    /// What it does to the reports that stood before it.
    pub fn settlement(&self) -> Settlement<'_> {
        Settlement { pardoned: self.pardoned(), ..self.revocations() }
    }

    /// What it does to later ones, which its pardon does not reach.
    pub fn revocations(&self) -> Settlement<'_> {
        Settlement { epoch: self, pardoned: None, fingerprints: OnceCell::new() }
    }
}

impl Terms {
    /// The key that a proposal's nonce accuses, as clients did before there were reports.
    pub fn accused(&self) -> Option<Fingerprint> {
        self.nonce.0.strip_prefix(ACCUSES)?.try_into().ok()
    }
}

impl Proposal {
    /// The keys that it says are stolen, and that `parent` has not revoked: the one that its nonce
    /// accuses, and those that it would revoke. Seated ones come before the rest of those.
    pub fn suspects(&self, parent: &Epoch) -> Vec<Suspect> {
        let accused = self.terms.accused().map(Suspect::Fingerprint).map(|accused| {
            parent.keys().find(|key| accused.is(key)).map_or(accused, |key| Suspect::Key(*key))
        });
        let mut suspects = Vec::from_iter(accused.filter(|it| !parent.revocations().covers(it)));
        let (before, after) = (&parent.config().revoked, &self.next.config().revoked);
        if after.len() > before.len() || after.len() == MAX_REVOKED {
            let seated = parent.keys().filter(|key| self.next.has_revoked(key));
            let others = after.difference(before).filter(|key| !parent.holds(key));
            let revoked = seated.chain(others).map(|key| Suspect::Key(*key));
            suspects.extend(revoked.filter(|it| Some(*it) != accused));
        }
        suspects
    }
}

impl From<PublicKey> for Suspect {
    fn from(key: PublicKey) -> Self {
        Self::Key(key)
    }
}

impl fmt::Display for Suspect {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Fingerprint(fingerprint) => f.pad(&format!("{FINGERPRINT}{fingerprint}")),
            Self::Key(key) => fmt::Display::fmt(key, f),
        }
    }
}

impl FromStr for Suspect {
    type Err = KeyError;
    fn from_str(text: &str) -> Result<Self, KeyError> {
        match text.strip_prefix(FINGERPRINT) {
            Some(digits) => digits.parse().map(Self::Fingerprint).map_err(|_| KeyError::Malformed),
            None => text.parse().map(Self::Key),
        }
    }
}

impl Serialize for Suspect {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match to.is_human_readable() {
            true => to.collect_str(self),
            false => to.serialize_bytes(self.as_bytes()),
        }
    }
}

impl<'de> Deserialize<'de> for Suspect {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        match from.is_human_readable() {
            true => String::deserialize(from)?.parse().map_err(D::Error::custom),
            false => Self::from_bytes(<&[u8]>::deserialize(from)?).map_err(D::Error::custom),
        }
    }
}

impl schemars::JsonSchema for Suspect {
    fn schema_name() -> Cow<'static, str> {
        "Suspect".into()
    }
    fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
        let pattern = format!("^({}|fingerprint:[0-9a-f]{{16}})$", PublicKey::PATTERN);
        schemars::json_schema!({"type": "string", "pattern": pattern})
    }
}
