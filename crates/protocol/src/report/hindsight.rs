//! What can still be told of the revocations that a committee approved before holds were recorded.
//!
//! The upgrade to level 7, and a salvage at that level, find only the reports. To hold for each would let one
//! key stop a committee that can no longer rotate, since only a rotation ends a hold. So they guess, and may
//! miss a revocation that the committee's history still shows. Level 8 has a [record](crate::ledger::Hold) instead.

use crate::reply::{Outcome, ProposalView};
use crate::{
    Epoch, EpochNumber, IMPLYING_APPROVERS, MAX_REPORTS, MAX_REPORTS_OF_STRANGERS, Name, Pardon,
    Proposal, ReportedKey, Suspect, Weight,
};
use quorate_crypto::PublicKey;
use std::collections::{BTreeMap, BTreeSet};

/// A committee's reports since its last pardon, as the ledger has them. Some may have ended with their reporters.
#[derive(Debug, Default)]
pub struct PastReports {
    /// Who has reported each key.
    pub keys: Vec<ReportedKey>,
    /// For each of those keys, the epoch that was live at its first report.
    pub first_under: BTreeMap<Suspect, EpochNumber>,
    /// Whether the shard has begun a generation since one of the reports.
    pub span_generations: bool,
    /// The keys that were first reported after the shard's last loss of data.
    pub since_the_last_loss: BTreeSet<Suspect>,
}

impl ReportedKey {
    fn reporters(&self) -> impl Iterator<Item = &PublicKey> {
        self.by.iter().chain(&self.implied_by)
    }

    fn is_stranger_to(&self, live: &Epoch) -> bool {
        !self.key.key().is_some_and(|key| live.holds(key))
    }
}

impl Epoch {
    /// Whether a revocation may have had to wait under this epoch, or under one before it.
    pub fn may_have_had_safeguards(&self) -> bool {
        (self.number() > 1 || self.config().safeguards.is_some())
            && self.committee() != Name::fleet()
    }

    /// Whether the search of the old history may hold a committee for what is `reported`, if that history is not
    /// whole. `earlier` are the epochs before its live one. It errs toward yes, since no report shows its age.
    pub fn any_may_have_accused<'a>(
        earlier: impl IntoIterator<Item = &'a Self>,
        reported: &[ReportedKey],
    ) -> bool {
        earlier.into_iter().any(|it| !it.may_have_accused(reported).is_empty())
    }

    /// Those of the `reported` keys whose revocation may have had its quorum, and waited, under this very epoch.
    /// [`Suspect::LOST`] stands for any that its signers had no place to report.
    pub fn may_have_accused(&self, reported: &[ReportedKey]) -> Vec<Suspect> {
        if self.config().safeguards.is_none() {
            return Vec::new();
        }
        let full = self.full_reporters(reported);
        let has_quorum = |it: &&ReportedKey| {
            self.may_stand_for_a_quorum(&it.reporters().chain(full.iter().copied()).collect())
        };
        let unnamed = self.may_have_revoked_unnamed(reported).map(|_| Suspect::LOST);
        reported.iter().filter(has_quorum).map(|it| it.key).chain(unnamed).collect()
    }

    /// Whether it has safeguards, and these reports may be all that is left of an
    /// [unfinished](crate::reply::Revocation::Unfinished) revocation.
    pub fn may_have_been_revoking(&self, reported: &[ReportedKey]) -> bool {
        // A key without a seat may then have had one, of any weight.
        let has_rotated = self.number() > self.reports_since();
        let full = self.full_reporters(reported);
        let is_in_doubt = |it: &ReportedKey| {
            self.may_stand_for_a_quorum(&it.reporters().chain(full.iter().copied()).collect())
                || it.reporters().any(|by| {
                    it.key == Suspect::LOST
                        || has_rotated && (it.is_stranger_to(self) || !self.holds(by))
                })
        };
        self.config().safeguards.is_some() && reported.iter().any(is_in_doubt)
    }

    /// One of its signers, if a quorum may have approved a revocation that had to wait, and had no place
    /// left to report one of its keys.
    pub fn may_have_revoked_unnamed(&self, reported: &[ReportedKey]) -> Option<PublicKey> {
        self.config().safeguards.as_ref()?;
        let full = self.full_reporters(reported);
        full.first().filter(|_| self.may_stand_for_a_quorum(&full)).map(|it| **it)
    }

    /// Those who may have backed a revocation without a trace. A signed report may have replaced an implied one.
    fn full_reporters<'a>(&self, reported: &'a [ReportedKey]) -> BTreeSet<&'a PublicKey> {
        let mut counts = BTreeMap::<_, (usize, usize)>::new();
        for it in reported {
            let stranger = usize::from(it.is_stranger_to(self));
            for by in it.reporters() {
                let (all, strangers) = counts.entry(by).or_default();
                (*all, *strangers) = (*all + 1, *strangers + stranger);
            }
        }
        counts.retain(|_, it| it.0 >= MAX_REPORTS || it.1 >= MAX_REPORTS_OF_STRANGERS);
        counts.into_keys().collect()
    }

    /// Whether `backers` are a quorum of members or of guardians, or may be the first approvers of one.
    fn may_stand_for_a_quorum(&self, backers: &BTreeSet<&PublicKey>) -> bool {
        let weight: Weight = backers.iter().map(|key| self.weight_of(key)).sum();
        let guardians = backers.iter().filter(|key| self.guardian(key).is_some()).count();
        backers.len() >= IMPLYING_APPROVERS
            || weight >= self.config().rotation_threshold
            || self.config().recovery().is_some_and(|it| guardians as Weight >= it.threshold)
    }
}

impl ProposalView {
    /// Whether the old quorum approved it, and it had to wait, and it then ended without executing.
    pub fn has_waited_in_vain(&self) -> bool {
        self.lock.is_some()
            && self.tally.old_weight >= self.tally.old_needed
            && !matches!(self.outcome, Outcome::Open | Outcome::Executed)
    }
}

impl Proposal {
    /// The keys that it would have revoked, and that its committee has neither revoked nor pardoned since.
    /// `pardons` must be all that the committee has given.
    pub fn unsettled_revocations(&self, live: &Epoch, pardons: &[Pardon]) -> Vec<PublicKey> {
        let later = pardons.iter().filter(|it| it.epoch >= self.next.number());
        let is_pardoned = |key| later.clone().flat_map(|it| &it.keys).any(|it| it.is(key));
        let revoked = self.next.config().revoked.iter();
        revoked.filter(|key| !live.has_revoked(key) && !is_pardoned(key)).copied().collect()
    }
}
