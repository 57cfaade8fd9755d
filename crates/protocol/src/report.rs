//! How a committee stops a stolen key, and how it goes on.
//!
//! A member signs a [`Report`]. It has no nonce, proposer or deadline, so the reports of one key are
//! signatures over one message, and add up in any order. Once they [suffice](Epoch::is_stopped_by), they
//! prove the next epoch: the same one, frozen. A thaw must then [settle](Epoch::settlement) each report.
//! `journal/rules/reports.md` says why.

mod hindsight;

pub use hindsight::PastReports;

use crate::canonical::Canonical;
use crate::{
    Config, Endorsement, Epoch, EpochError, EpochNumber, MAX_MEMBERS, MAX_PARDONED, Name, Nonce,
    StandingReport, Suspect, Weight,
};
use quorate_crypto::{Hash, PublicKey, SecretKey, Signature};
use quorate_planted::planted;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// A member's or a guardian's word that a key is stolen. Nobody can withdraw or reject it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
#[schemars(rename = "Report")]
pub struct Report {
    /// The committee's name. It only routes the report, and is not signed.
    pub committee: Name,
    /// The committee's genesis hash, which also binds the network.
    pub genesis: Hash,
    /// The epoch of the committee's last pardon, or 1. So no report can be used again after a pardon.
    pub since: EpochNumber,
    /// The [hash](Pardon::hash) of that pardon. After a restore, another pardon can have the same epoch number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pardon: Option<Hash>,
    /// The key that is stolen. It need not have a seat, and may be the reporter's own.
    pub stolen: PublicKey,
    /// A member or a guardian.
    pub reporter: PublicKey,
    /// Over `genesis`, `since`, `stolen` and `pardon`.
    pub signature: Signature,
}
crate::stored::in_json_or_stored_layout!(Report);

impl Report {
    /// What a reporter signs, given any epoch since the last pardon.
    pub fn message_for(epoch: &Epoch, stolen: &PublicKey) -> Vec<u8> {
        message(&epoch.genesis(), epoch.reports_since(), stolen, epoch.pardon_hash())
    }

    /// The bytes that the reporter signs.
    pub fn message(&self) -> Vec<u8> {
        message(&self.genesis, self.since, &self.stolen, self.pardon)
    }

    /// `by` is over [`Self::message_for`].
    pub fn new(epoch: &Epoch, stolen: PublicKey, by: Endorsement) -> Self {
        let (committee, genesis) = (epoch.committee(), epoch.genesis());
        let (since, pardon) = (epoch.reports_since(), epoch.pardon_hash());
        Self {
            committee,
            genesis,
            since,
            pardon,
            stolen,
            reporter: by.key,
            signature: by.signature,
        }
    }

    /// Signs with a key held in memory.
    pub fn sign(epoch: &Epoch, stolen: PublicKey, key: &SecretKey) -> Self {
        Self::new(epoch, stolen, Endorsement::new(key, &Self::message_for(epoch, &stolen)))
    }

    /// The reporter's key and signature.
    pub fn endorsement(&self) -> Endorsement {
        Endorsement { key: self.reporter, signature: self.signature.clone() }
    }
}

fn message(
    genesis: &Hash,
    since: EpochNumber,
    stolen: &PublicKey,
    pardon: Option<Hash>,
) -> Vec<u8> {
    let head = Canonical::new("quorate/1/report").raw(&genesis.0).number(since).key(stolen);
    pardon.iter().fold(head, |to, hash| to.raw(&hash.0)).finish()
}

/// The reports that froze a committee. Each later epoch keeps this, until one settles them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Reported {
    /// The key that is said to be stolen.
    pub key: PublicKey,
    /// The voters who said so.
    pub by: BTreeSet<PublicKey>,
}

/// A committee's word that some reported keys are not stolen. Each later epoch keeps this, until the next.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Pardon {
    /// The epoch that gave it.
    pub epoch: EpochNumber,
    /// From 1 to 1,000. Any of them can be reported anew.
    pub keys: BTreeSet<Suspect>,
    /// Random, so that it differs from any pardon that a restore has lost. No proposal may give one without it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nonce: Option<Nonce>,
}

impl Pardon {
    /// The pardon of `keys` by the epoch after `parent`, if there are any keys. Draw `nonce` at random.
    pub fn after(
        parent: &Epoch,
        keys: impl IntoIterator<Item = Suspect>,
        nonce: Nonce,
    ) -> Option<Self> {
        let (epoch, keys) = (parent.number().wrapping_add(1), BTreeSet::from_iter(keys));
        (!keys.is_empty()).then_some(Self { epoch, keys, nonce: Some(nonce) })
    }

    /// What later reports sign, beside its epoch's number. One that was stored without a nonce has none.
    pub fn hash(&self) -> Option<Hash> {
        self.nonce.map(|_| self.write(Canonical::new("quorate/1/pardon")).hash())
    }

    fn write(&self, to: Canonical) -> Canonical {
        let to = to.number(self.epoch).list(&Vec::from_iter(&self.keys), |to, key| key.write(to));
        self.nonce.iter().fold(to, |to, nonce| to.raw(&nonce.0))
    }
}

/// The reports that stand in a committee.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Reports {
    /// The live epoch, which says whether the committee is frozen.
    pub epoch: Arc<Epoch>,
    /// The weight of one key's reports that freezes it.
    pub stop_threshold: Weight,
    /// A thaw must revoke or pardon each. Revoking a reporter ends only what it implied of keys without a seat.
    pub keys: Vec<ReportedKey>,
}

/// All the reports of one key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ReportedKey {
    /// The key that is said to be stolen.
    pub key: Suspect,
    /// That of `by`, in the live epoch.
    pub weight: Weight,
    /// Those who signed a report.
    pub by: Vec<PublicKey>,
    /// Those who only made or approved a proposal that would revoke the key, or that accuses it.
    pub implied_by: Vec<PublicKey>,
}

impl ReportedKey {
    /// The service lists only [`Suspect::LOST`] so.
    pub fn by_nobody(key: Suspect) -> Self {
        Self { key, weight: 0, by: Vec::new(), implied_by: Vec::new() }
    }
}

impl Reports {
    /// The keys that bar `next`, if it thaws or pardons.
    pub fn unsettled_by(&self, next: &Epoch) -> Vec<Suspect> {
        let settlement = next.settlement();
        let bars = |it: &&ReportedKey| {
            let of =
                |is_signed| move |&reporter| StandingReport { key: it.key, reporter, is_signed };
            let (signed, implied) =
                (it.by.iter().map(of(true)), it.implied_by.iter().map(of(false)));
            let mut reports = signed.chain(implied).peekable();
            match reports.peek() {
                None => !settlement.covers(&it.key),
                Some(_) => reports.any(|report| !settlement.ends(&report, &self.epoch)),
            }
        };
        self.keys.iter().filter(bars).map(|it| it.key).collect()
    }
}

impl Config {
    /// The weight that could block every decision anyway, and at most the rotation threshold.
    /// Weight blocks no rule, so with rules it is the latter.
    pub fn default_stop_threshold(&self) -> Weight {
        let spare = self.total_weight().saturating_sub(self.threshold);
        spare.saturating_add(1).min(self.rotation_threshold)
    }

    /// What its fields about reports add to the number that holds `frozen`.
    pub(crate) fn flags_of_reports(&self) -> u8 {
        u8::from(self.stop_threshold.is_some()) << 3
            | u8::from(self.reported.is_some()) << 4
            | u8::from(self.pardon.is_some()) << 5
            | u8::from(self.pardon.as_ref().is_some_and(|it| it.nonce.is_some())) << 7
    }

    pub(crate) fn write_reports(&self, to: Canonical) -> Canonical {
        let to = self.stop_threshold.into_iter().fold(to, Canonical::number);
        let to = self.reported.iter().fold(to, |to, Reported { key, by }| {
            to.key(key).list(&Vec::from_iter(by), |to, key| to.key(key))
        });
        self.pardon.iter().fold(to, |to, pardon| pardon.write(to))
    }

    /// How many keys those fields name.
    pub(crate) fn size_of_reports(&self) -> usize {
        self.reported.as_ref().map_or(0, |it| 1 + it.by.len())
            + self.pardon.as_ref().map_or(0, |it| it.keys.len())
    }

    /// For the epoch of this `number`.
    pub(crate) fn check_reports(&self, number: EpochNumber) -> Result<(), EpochError> {
        let most = self.rotation_threshold;
        if let Some(threshold) = self.stop_threshold.filter(|it| !(1..=most).contains(it)) {
            return Err(EpochError::StopThreshold { threshold, most });
        }
        if let Some(Reported { key, by }) = &self.reported {
            if number == 1 || !(1..=MAX_MEMBERS).contains(&by.len()) {
                return Err(EpochError::Reporters);
            }
            if !self.frozen {
                return Err(EpochError::Reported(*key));
            }
        }
        let is_sound = |Pardon { epoch, keys, .. }: &Pardon| {
            (2..=number).contains(epoch) && (1..=MAX_PARDONED).contains(&keys.len())
        };
        self.pardon.as_ref().is_none_or(is_sound).then_some(()).ok_or(EpochError::Pardon)
    }
}

impl Epoch {
    /// What a [`Report`] must name: the epoch of the last pardon, or else the first.
    pub fn reports_since(&self) -> EpochNumber {
        self.config().pardon.as_ref().map_or(1, |pardon| pardon.epoch)
    }

    /// What a [`Report`] must name too: the [hash](Pardon::hash) of the last pardon.
    pub fn pardon_hash(&self) -> Option<Hash> {
        self.config().pardon.as_ref()?.hash()
    }

    /// What a proposed epoch must pass. A stored or proved one need not.
    pub(crate) fn check_new_pardon(&self) -> Result<(), EpochError> {
        let lacks_nonce = |it: &Pardon| it.epoch == self.number() && it.nonce.is_none();
        match self.config().pardon.as_ref().is_some_and(lacks_nonce) {
            true => Err(EpochError::PardonNonce),
            false => Ok(()),
        }
    }

    /// The keys that this very epoch pardons, if it pardons any.
    pub fn pardoned(&self) -> Option<&BTreeSet<Suspect>> {
        self.config().pardon.as_ref().filter(|it| it.epoch == self.number()).map(|it| &it.keys)
    }

    /// The weight of one key's reports that freezes it.
    ///
    /// An *elder* is a committee that was founded before there were reports, and so never agreed to the
    /// default. No signature shows that, so only the service can tell one.
    pub fn stop_threshold(&self, is_elder: bool) -> Weight {
        let config = self.config();
        config.stop_threshold.unwrap_or_else(|| match is_elder {
            true => config.rotation_threshold,
            false => config.default_stop_threshold(),
        })
    }

    /// Whether these keys' reports of one key are enough to freeze it: they have the weight, or they
    /// could block every rule.
    pub fn is_stopped_by<'a>(
        &self,
        reporters: impl IntoIterator<Item = &'a PublicKey>,
        is_elder: bool,
    ) -> bool {
        let reporters = BTreeSet::from_iter(reporters);
        self.is_blocked_by(&reporters)
            || self.weight_among(reporters) >= self.stop_threshold(is_elder)
    }

    /// The epoch that these reports would make of this one.
    pub fn stopped(&self, reported: Reported) -> Result<Self, EpochError> {
        self.child(Config { frozen: true, reported: Some(reported), ..self.config().clone() })
    }

    /// A [successor](Self::successor) that thaws unless `config` is frozen, and that may give a [pardon](Pardon::after).
    ///
    /// A thaw lets every held approval be paid, unless it rests on a revoked key.
    pub fn settling(&self, config: Config, pardon: Option<Pardon>) -> Result<Self, EpochError> {
        self.carrying_on(Config { pardon, ..config })
    }

    /// Whether it may follow `parent` only if it settles every report. A pardon voids them all, so it must too.
    pub fn must_settle(&self, parent: &Epoch) -> bool {
        parent.config().frozen && !self.config().frozen
            || self.pardoned().is_some() && !planted!("pardon-drops-other-reports")
    }

    /// Whether it gives a full pardon, and no thaw. Reports that such a pardon leaves out stand on, with no weight.
    pub fn pardons_in_part(&self, parent: &Epoch) -> bool {
        self.pardoned().is_some_and(|it| it.len() == MAX_PARDONED)
            && (self.config().frozen || !parent.config().frozen)
    }

    /// Whether it may follow `parent` though the keys `left` stay reported, as more are than one pardon holds.
    ///
    /// It does not ask whether the pardoned keys are reported. A later report could then lift a final refusal.
    pub fn may_leave<'a>(
        &self,
        parent: &Epoch,
        left: impl IntoIterator<Item = &'a Suspect>,
    ) -> bool {
        self.pardons_in_part(parent)
            && !left.into_iter().filter_map(Suspect::key).any(|it| parent.holds(it))
    }

    /// What it must list as [`Config::reported`], if a proposal makes it follow `parent`.
    pub fn still_reported<'a>(&self, parent: &'a Epoch) -> Option<&'a Reported> {
        let stands =
            |it: &&Reported| it.by.iter().any(|by| !self.settlement().settles(&it.key.into(), by));
        parent.config().reported.as_ref().filter(stands)
    }
}
