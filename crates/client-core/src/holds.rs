//! The one answer to "may this approval be acted on, and if not, why not and what now?"
//!
//! A [`Clearance`] says only whether to wait or to give up. A [`Held`] adds the cause and the remedy, so
//! that the command line, the libraries, the page and the console all say the same. It is made from the
//! verified chain and from the [`Revocation`] that one read of the committee has shown.

use crate::leavers::{Deed, Leavers};
use crate::words::{holder, list};
use quorate_crypto::PublicKey;
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::Revocation;
use quorate_protocol::{Clearance, Epoch};
use schemars::JsonSchema;
use serde::Serialize;
use std::{collections::BTreeSet, fmt};

/// What holds an approval. Where several apply, the one that is listed last is given.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldCause {
    /// The committee's shard did not answer, and the rest of the fleet cannot tell whether a hold stands.
    Unknown,
    /// The committee is frozen.
    Frozen,
    /// A quorum has approved a revocation that has not executed, or a reported key left without one.
    UnfinishedRevocation,
    /// A restore or a loss of data may have undone a revocation.
    Lost,
    /// The approval rests on a key that left in a freeze, and that nobody has revoked.
    LeftInFreeze,
    /// The approval rests on a revoked key.
    RevokedKey,
}

impl HoldCause {
    /// The clearance of an approval that is held for this cause.
    pub fn clearance(self) -> Clearance {
        if self >= Self::LeftInFreeze { Clearance::Revoked } else { Clearance::Frozen }
    }
}

/// Why an approval must not be acted on, and what to do about it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, JsonSchema)]
pub struct Held {
    /// The cause, for programs.
    pub cause: HoldCause,
    /// The keys that the approval rests on, if the cause is that they are revoked or have left.
    pub keys: BTreeSet<PublicKey>,
    /// The cause, for people. It is a clause that can follow "held, since".
    pub why: String,
    /// What ends the hold or takes the approval's place, in whole sentences.
    pub remedy: String,
}

impl Held {
    /// What holds all of a committee's approvals, given its live epoch and what the read of it has shown.
    pub fn of_committee(live: &Epoch, revocation: Option<Revocation>) -> Option<Self> {
        let (name, is_frozen) = (live.committee(), live.config().frozen);
        let thaw =
            if is_frozen { " The committee is also frozen, so it must thaw too." } else { "" };
        let (cause, why, remedy) = match revocation {
            Some(Revocation::Lost) => (
                HoldCause::Lost,
                "a restore or a loss of data may have undone a revocation".into(),
                format!(
                    "Once proving is closed, revoke again each key that was stolen, and then run \
                     `quorate rotation propose {name} --pardon lost`.{thaw}"
                ),
            ),
            Some(Revocation::Unfinished) => (
                HoldCause::UnfinishedRevocation,
                "the revocation of a key is unfinished".into(),
                format!(
                    "If its proposal is still open, wait until that executes. Otherwise revoke or \
                     pardon each key that `quorate committee show {name}` lists as reported.{thaw}"
                ),
            ),
            _ if is_frozen => (
                HoldCause::Frozen,
                format!("the committee is frozen in epoch {}", live.number()),
                format!(
                    "Revoke each key that was stolen, and then thaw with \
                     `quorate rotation propose {name} --unfreeze`."
                ),
            ),
            Some(Revocation::Unknown) => (
                HoldCause::Unknown,
                "only the committee's shard can tell whether a revocation waits, and it did not answer"
                    .into(),
                "Ask again once that shard is back.".into(),
            ),
            None => return None,
        };
        Some(Self { cause, keys: BTreeSet::new(), why, remedy })
    }

    /// What holds a verified certificate for good, if it is an approval that rests on a key which is gone.
    /// `leavers` must cover the chain from the epoch that it captured to `live`.
    pub fn of_keys(certificate: &Certificate, live: &Epoch, leavers: &Leavers) -> Option<Self> {
        let left =
            |deed: &_| leavers.hold(certificate.epoch.number(), [*deed].into_iter()).is_some();
        let (cause, keys, fate) = match certificate.clearance(live)? {
            Clearance::Revoked => {
                (HoldCause::RevokedKey, certificate.revoked_keys(live), "a revoked key")
            }
            _ => (
                HoldCause::LeftInFreeze,
                Deed::all_in(certificate).filter(left).map(|(_, key)| key).collect(),
                "a key that left in a freeze, and so may have been stolen",
            ),
        };
        if cause == HoldCause::LeftInFreeze && keys.is_empty() {
            return None;
        }
        let whose = list(keys.iter().map(|key| holder(key, [&*certificate.epoch])));
        let remedy = "This hold never ends. If the decision was honest and has not been acted on, open it \
            again with a new reference, or let it through with `quorate executor release`.";
        Some(Self {
            cause,
            keys,
            why: format!("it rests on {fate} ({whose})"),
            remedy: remedy.into(),
        })
    }
}

impl fmt::Display for Held {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "held, since {}. {}", self.why, self.remedy)
    }
}
