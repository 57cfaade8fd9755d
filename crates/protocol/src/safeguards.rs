//! What an epoch may set aside for bad days: a time lock, a recovery quorum, and a veto on both.

use crate::canonical::Canonical;
use crate::{EpochError, MAX_MEMBERS, Millis, Name, Weight};
use quorate_crypto::PublicKey;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The longest wait of a rotation or a recovery, which holds it in memory: 365 days.
pub const MAX_DELAY_MS: Millis = 365 * 24 * 60 * 60 * 1000;

/// They govern the proposals that would replace this epoch, so weakening them waits too.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Safeguards {
    /// How long an approved rotation waits. Zero for no time lock.
    pub rotation_delay_ms: Millis,
    /// The members' weight that stops a proposal which has to wait.
    pub veto_threshold: Weight,
    /// Who can replace the committee from outside, if anyone.
    pub recovery: Option<RecoveryQuorum>,
}

/// Keys outside the committee that can replace it, unless its members veto that in time.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RecoveryQuorum {
    /// Their names and keys differ from the members'.
    pub guardians: Vec<Guardian>,
    /// How many guardians must approve.
    pub threshold: Weight,
    /// How long an approved recovery waits.
    pub delay_ms: Millis,
}

/// A key outside a committee, which can propose and approve its recovery.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Guardian {
    /// Distinct within the epoch.
    pub name: Name,
    /// Distinct within the epoch.
    pub key: PublicKey,
}

impl Safeguards {
    pub(crate) fn write(&self, to: Canonical) -> Canonical {
        let to = to.number(self.rotation_delay_ms).number(self.veto_threshold);
        to.list(self.recovery.as_slice(), |to, recovery| {
            to.list(&recovery.guardians, |to, it| to.text(it.name.as_str()).key(&it.key))
                .number(recovery.threshold)
                .number(recovery.delay_ms)
        })
    }

    /// `total` is the members' voting weight.
    pub(crate) fn check(&self, total: Weight) -> Result<(), EpochError> {
        if !(1..=total).contains(&self.veto_threshold) {
            return Err(EpochError::VetoThreshold { threshold: self.veto_threshold, total });
        }
        let Some(RecoveryQuorum { guardians, threshold, delay_ms }) = &self.recovery else {
            return match self.rotation_delay_ms {
                0 => Err(EpochError::NothingToVeto),
                1..=MAX_DELAY_MS => Ok(()),
                _ => Err(EpochError::LongDelay),
            };
        };
        if guardians.len() > MAX_MEMBERS || !(1..=guardians.len()).contains(&(*threshold as usize))
        {
            return Err(EpochError::RecoveryThreshold {
                threshold: *threshold,
                guardians: guardians.len(),
            });
        }
        // Or the guardians would be a way round the time lock.
        if *delay_ms < self.rotation_delay_ms.max(1) {
            return Err(EpochError::QuickRecovery);
        }
        if *delay_ms > MAX_DELAY_MS { Err(EpochError::LongDelay) } else { Ok(()) }
    }
}
