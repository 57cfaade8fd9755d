//! The record of a hold that no epoch shows, and the one rule for its end.
//!
//! A freeze and a revoked key are in the signed epoch. Every other reason to hold a committee's approvals
//! is a [`Hold`] in the ledger. The shard, a salvage and a read from the witnesses all go by these records,
//! so they give the same answer. `journal/rules/recorded-holds.md` says why.

use crate::reply::Revocation;
use crate::{Epoch, EpochNumber, Name, Settlement, Suspect};
use serde::{Deserialize, Serialize};

/// Says that all of a committee's approvals are held, until an epoch revokes or pardons the subject.
/// Version 8 stores it as it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// The committee whose approvals are held.
    pub committee: Name,
    /// The epoch that was live when this was recorded. Only a later one can end the hold.
    pub epoch: EpochNumber,
    /// The key that may be stolen, or [`Suspect::LOST`] for keys that cannot be named.
    pub subject: Suspect,
    /// Why the hold began.
    pub cause: Cause,
}

/// Why a [`Hold`] began. Version 8 stores it as it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// A quorum approved the subject's revocation, and that had to wait.
    Revocation,
    /// A rotation took a power from a reported key, and neither revoked nor pardoned it.
    Removal,
    /// The rules of level 7 held for the subject when holds came to be recorded.
    Earlier,
    /// A restore or a wipe may have lost a freeze or a revocation.
    Loss,
}

impl Cause {
    /// What a read of a committee shows, given the causes of the holds that stand there.
    pub fn shown(standing: impl IntoIterator<Item = Self>) -> Option<Revocation> {
        let is_lost = standing.into_iter().map(|it| it == Self::Loss).max()?;
        Some(if is_lost { Revocation::Lost } else { Revocation::Unfinished })
    }
}

impl Hold {
    /// The first epoch whose records can stand under `live`.
    ///
    /// An epoch shows only its committee's last pardon. So a hold that outlasts a pardon is recorded again
    /// just before it, and no older record needs to be read.
    pub fn first_epoch_under(live: &Epoch) -> EpochNumber {
        live.reports_since() - 1
    }

    /// Keeps those of one committee's records that stand under its live epoch.
    pub fn keep_standing(records: &mut Vec<Self>, live: &Epoch) {
        let (first, revocations) = (Self::first_epoch_under(live), live.revocations());
        let with_pardon = Settlement::with_last_pardon(live);
        records.retain(|it| {
            let settlement = if it.epoch == first { &with_pardon } else { &revocations };
            it.epoch >= first && !settlement.covers(&it.subject)
        });
    }
}
