//! The reports that stand in one committee.
//!
//! Every limit is a reporter's own, so nobody's reports crowd out another's. A thief shares the limits of
//! the key that he has copied, so that key's report of itself counts towards none.

use crate::state::usage::REPORT_BYTES;
use quorate_crypto::{PublicKey, Signature};
use quorate_protocol::ledger::Filing;
use quorate_protocol::{
    Endorsement, Epoch, MAX_REPORTS, MAX_REPORTS_OF_STRANGERS, ReportedKey, StandingReport, Suspect,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Version 6 stores it as it is.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Docket {
    /// By reporter. One that a proposal or an approval implied has no signature.
    reports: BTreeMap<(PublicKey, Suspect), Option<Signature>>,
    /// That of the last, in the ledger.
    pub position: u64,
    envelope_bytes: u64,
}

fn standing(
    &(reporter, key): &(PublicKey, Suspect),
    signature: &Option<Signature>,
) -> StandingReport {
    StandingReport { key, reporter, is_signed: signature.is_some() }
}

impl Docket {
    pub const fn new() -> Self {
        Self { reports: BTreeMap::new(), position: 0, envelope_bytes: 0 }
    }

    pub fn len(&self) -> usize {
        self.reports.len()
    }

    /// Roughly the memory that it holds.
    pub fn bytes(&self) -> u64 {
        REPORT_BYTES * self.len() as u64 + self.envelope_bytes
    }

    /// Each reporter, with the key that it reported.
    pub fn all(&self) -> impl Iterator<Item = (PublicKey, Suspect)> {
        self.reports.keys().copied()
    }

    pub fn standing(&self) -> impl Iterator<Item = StandingReport> {
        self.reports.iter().map(|(report, signature)| standing(report, signature))
    }

    pub fn has_any_signed(&self) -> bool {
        self.reports.values().any(Option::is_some)
    }

    /// Whether such a report would add nothing.
    pub fn has(&self, by: &PublicKey, stolen: &Suspect, is_signed: bool) -> bool {
        self.reports.get(&(*by, *stolen)).is_some_and(|own| own.is_some() || !is_signed)
    }

    pub fn add(&mut self, filing: &Filing, position: u64) {
        let own = self.reports.entry((filing.reporter, filing.stolen)).or_default();
        if let (None, Some(signature)) = (&own, &filing.signature) {
            self.envelope_bytes += signature.envelope().len() as u64;
            *own = Some(signature.clone());
        }
        self.position = position;
    }

    pub fn retain(&mut self, stands: impl Fn(&StandingReport) -> bool) {
        self.reports.retain(|report, signature| stands(&standing(report, signature)));
        self.envelope_bytes =
            self.reports.values().flatten().map(|it| it.envelope().len() as u64).sum();
    }

    /// Signed reports and implied ones are counted apart, so that no approval uses up the former.
    fn counted(&self, by: PublicKey, is_signed: bool) -> impl Iterator<Item = &Suspect> {
        let own = self.reports.range((by, Suspect::FIRST)..).take_while(move |(it, _)| it.0 == by);
        let own = own.filter(move |(_, signature)| signature.is_some() == is_signed);
        own.map(|((_, stolen), _)| stolen).filter(move |stolen| **stolen != by.into())
    }

    /// How many `by` would hold as the last of these is added, if any of them counts.
    pub fn count_before_last(
        &self,
        by: &PublicKey,
        suspects: &[Suspect],
        is_signed: bool,
    ) -> Option<usize> {
        let is_new = |it: &&Suspect| **it != (*by).into() && !self.has(by, it, is_signed);
        let before = suspects.iter().filter(is_new).take(MAX_REPORTS).count().checked_sub(1)?;
        Some(MAX_REPORTS.min(before + self.counted(*by, is_signed).count()))
    }

    /// Each limit that a new report must be under: its name, its use and its size.
    pub fn limits(
        &self,
        live: &Epoch,
        by: &PublicKey,
        stolen: &Suspect,
        is_signed: bool,
    ) -> impl Iterator<Item = (&'static str, usize, usize)> + use<> {
        let is_stranger = |it: &&Suspect| !matches!(it, Suspect::Key(key) if live.holds(key));
        let own = || self.counted(*by, is_signed);
        let all = || ("reports_per_member", own().count(), MAX_REPORTS);
        let strangers = || {
            ("reports_of_strangers", own().filter(is_stranger).count(), MAX_REPORTS_OF_STRANGERS)
        };
        let all = (*stolen != (*by).into()).then(all);
        all.into_iter().chain(is_stranger(&stolen).then(strangers))
    }

    pub fn has_place(
        &self,
        live: &Epoch,
        by: &PublicKey,
        stolen: &Suspect,
        is_signed: bool,
    ) -> bool {
        self.limits(live, by, stolen, is_signed).all(|(_, used, limit)| used < limit)
    }

    /// The signed reports by voters of `live`, by the key that they are about, unless that is revoked.
    pub fn by_voters_of(&self, live: &Epoch) -> BTreeMap<PublicKey, Vec<Endorsement>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (&(key, stolen), signature) in &self.reports {
            if let (Suspect::Key(stolen), Some(signature)) = (stolen, signature)
                && live.is_voter(&key)
                && !live.has_revoked(&stolen)
            {
                all.entry(stolen)
                    .or_default()
                    .push(Endorsement { key, signature: signature.clone() });
            }
        }
        all
    }

    pub fn view(&self, live: &Epoch) -> Vec<ReportedKey> {
        let mut all = BTreeMap::new();
        for (&(by, key), signature) in &self.reports {
            let reported = all.entry(key).or_insert_with(|| ReportedKey::by_nobody(key));
            if signature.is_some() {
                reported.weight += live.weight_of(&by);
                reported.by.push(by);
            } else {
                reported.implied_by.push(by);
            }
        }
        all.into_values().collect()
    }
}
