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
use quorate_protocol::{Clearance, Epoch, EpochNumber, Link};
use schemars::JsonSchema;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, sync::Arc};

const LEFT_IN_A_FREEZE: &str = "a key that left in a freeze, and so may have been stolen";
const FOR_GOOD: &str = "This hold never ends.";
const FOR_EXECUTORS: &str = "If the decision was honest and has not been acted on, open it again with \
    a new reference, or let it through with `quorate executor release`.";
/// A hold does not stop a transaction that is signed, and the chain may not show one for a long time.
const FOR_VAULTS: &str = "The gate may have signed the transfer before the hold began, so pay it again \
    only if `quorate payment` verifies that it is never paid.";

/// What holds an approval. Where several apply, the one that is listed last is given.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldCause {
    /// The committee's shard did not answer, and the rest of the fleet cannot tell whether a hold stands.
    /// Or only a clearance is at hand, which does not name the cause.
    Unknown,
    /// The committee is frozen.
    Frozen,
    /// A quorum has approved a revocation that has not executed, or a reported key left without one.
    /// Or the approval rests on a key that was reported after it had left.
    UnsettledKey,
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
        Self::of_read(live.committee(), live.config().frozen.then(|| live.number()), revocation)
    }

    /// The same for a caller who has kept only the number of the live epoch, if that is frozen.
    pub fn of_read(
        name: impl fmt::Display,
        frozen_in: Option<EpochNumber>,
        revocation: Option<Revocation>,
    ) -> Option<Self> {
        let thaw = frozen_in.map_or(String::new(), |number| {
            format!(" The committee is also frozen in epoch {number}, so it must thaw too.")
        });
        let (cause, why, remedy) = match (revocation, frozen_in) {
            (Some(Revocation::Lost), _) => (
                HoldCause::Lost,
                "a restore or a loss of data may have undone a revocation".into(),
                format!(
                    "Once proving is closed, revoke again each key that was stolen, and then run \
                     `quorate rotation propose {name} --pardon lost`.{thaw}"
                ),
            ),
            (Some(Revocation::Unfinished), _) => (
                HoldCause::UnsettledKey,
                "a key that may be stolen has been neither revoked nor pardoned".into(),
                format!(
                    "A quorum has approved its revocation, or it was reported and has then lost its \
                     seat or a right. If a proposal to revoke it is still open, wait until that \
                     executes. Otherwise revoke or pardon each key that \
                     `quorate committee show {name}` lists as reported.{thaw}"
                ),
            ),
            (_, Some(number)) => (
                HoldCause::Frozen,
                format!("the committee is frozen in epoch {number}"),
                format!(
                    "Revoke each key that was stolen, and then thaw with \
                     `quorate rotation propose {name} --unfreeze`."
                ),
            ),
            (Some(Revocation::Unknown), None) => (
                HoldCause::Unknown,
                "only the committee's shard can tell whether a revocation waits, and it did not answer"
                    .into(),
                "Ask again once that shard is back.".into(),
            ),
            (None, None) => return None,
        };
        Some(Self { cause, keys: BTreeSet::new(), why, remedy })
    }

    /// What holds a verified certificate for good, if it is an approval that rests on a key which is gone.
    /// `leavers` must cover the chain from the epoch that it captured to `live`.
    pub fn of_keys(certificate: &Certificate, live: &Epoch, leavers: &Leavers) -> Option<Self> {
        let found = certificate.clearance(live)?;
        if leavers.judge(certificate, Some(found)) != Some(Clearance::Revoked) {
            return None;
        }
        let deeds = Vec::from_iter(Deed::all_in(certificate));
        Some(Self::of_deeds(&certificate.epoch, &deeds, found, live, leavers))
    }

    /// The same for an approval of the epoch `captured` that is known to be held for good. `found` is the
    /// clearance that `live` alone gives it.
    pub fn of_deeds(
        captured: &Epoch,
        deeds: &[(Deed, PublicKey)],
        found: Clearance,
        live: &Epoch,
        leavers: &Leavers,
    ) -> Self {
        let keys_where = |is_meant: &dyn Fn(&&(Deed, PublicKey)) -> bool| {
            BTreeSet::from_iter(deeds.iter().filter(is_meant).map(|it| it.1))
        };
        let revoked = keys_where(&|(_, key)| found == Clearance::Revoked && live.has_revoked(key));
        let left = keys_where(&|it| leavers.hold(captured.number(), [**it].into_iter()).is_some());
        let remedy = format!("{FOR_GOOD} {}", next_step(captured.config().policy.is_some()));
        let (cause, keys, fate) = match (revoked.is_empty(), left.is_empty()) {
            (true, true) => return Self { remedy, ..Self::for_good() },
            (false, _) => (HoldCause::RevokedKey, revoked, "a revoked key"),
            (true, false) => (HoldCause::LeftInFreeze, left, LEFT_IN_A_FREEZE),
        };
        let whose = list(keys.iter().map(|key| holder(key, [captured])));
        Self { cause, keys, why: format!("it rests on {fate} ({whose})"), remedy }
    }

    /// What holds an approval that rests on these `keys`, which have left and are reported.
    pub fn of_reports(captured: &Epoch, keys: BTreeSet<PublicKey>) -> Self {
        let (name, whose) =
            (captured.committee(), list(keys.iter().map(|key| holder(key, [captured]))));
        Self {
            cause: HoldCause::UnsettledKey,
            why: format!("it rests on a key that has left and is reported as stolen ({whose})"),
            remedy: format!(
                "Revoke that key if it was stolen, and otherwise pardon it. `quorate committee show {name}` \
                 lists who reported it."
            ),
            keys,
        }
    }

    /// What can be said of a clearance alone, such as that of a reply to a vote or of a saved certificate.
    pub fn of_clearance(clearance: Clearance) -> Option<Self> {
        match clearance {
            Clearance::Clear => None,
            Clearance::Frozen => Some(Self {
                cause: HoldCause::Unknown,
                keys: BTreeSet::new(),
                why: "its committee was frozen, or had yet to revoke or pardon a key or to pardon \
                      `lost` after a restore"
                    .into(),
                remedy: "`quorate decision show` tells whether that is still so, and what ends it."
                    .into(),
            }),
            Clearance::Revoked => Some(Self::for_good()),
        }
    }

    /// Why a certificate has this `clearance`, by what is known here. The clearance may rest on more.
    pub fn explaining(
        clearance: Clearance,
        certificate: &Certificate,
        live: &Epoch,
        leavers: &Leavers,
    ) -> Option<Self> {
        let known = match clearance {
            Clearance::Clear => None,
            Clearance::Frozen => Self::of_committee(live, None),
            Clearance::Revoked => Self::of_keys(certificate, live, leavers),
        };
        known.or_else(|| Self::of_clearance(clearance))
    }

    /// It gives no advice, since that depends on who pays for the committee.
    fn for_good() -> Self {
        Self {
            cause: HoldCause::RevokedKey,
            keys: BTreeSet::new(),
            why: "it rests on a revoked key or on one that left in a freeze".into(),
            remedy: format!("{FOR_GOOD} `quorate decision show` tells what to do about it."),
        }
    }
}

fn next_step(is_vault: bool) -> &'static str {
    if is_vault { FOR_VAULTS } else { FOR_EXECUTORS }
}

/// One sentence for each key that left a committee in a freeze and is not revoked. `links` are its whole chain.
pub fn warnings_of_leavers(links: &[Arc<Link>]) -> BTreeMap<PublicKey, String> {
    let Some(live) = links.last().map(|it| it.epoch()) else { return BTreeMap::new() };
    let sentence = |(key, number): (PublicKey, EpochNumber)| {
        let before = links.iter().map(|it| &**it.epoch()).find(|it| it.number() + 1 == number);
        let mut earlier = links.iter().map(|it| it.epoch()).take_while(|it| it.number() < number);
        let text = format!(
            "the key of {} left in a freeze in epoch {number} and was not revoked, so payers hold \
             each earlier approval that rests on it. No pardon changes that. {} The key is {key}",
            holder(&key, before),
            next_step(earlier.any(|it| it.config().policy.is_some()))
        );
        (key, text)
    };
    let leavers = Leavers::of(links).keys().into_iter();
    leavers.filter(|(key, _)| !live.has_revoked(key)).map(sentence).collect()
}

impl fmt::Display for Held {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "held, since {}. {}", self.why, self.remedy)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The console does not load this crate, so it has a copy of the words.
    #[test]
    fn the_console_says_the_same() {
        let console = include_str!("../../server/console/holds.js");
        let of = |frozen_in, revocation| Held::of_read("NAME", frozen_in, revocation).unwrap();
        let reasons = [Revocation::Lost, Revocation::Unfinished, Revocation::Unknown];
        let all = reasons.map(|it| of(None, Some(it))).into_iter().chain([of(Some(0), None)]);
        let [plain, frozen] = [None, Some(0)].map(|it| of(it, Some(Revocation::Lost)).remedy);
        let others =
            [LEFT_IN_A_FREEZE, FOR_GOOD, FOR_EXECUTORS, FOR_VAULTS, &frozen[plain.len()..]]
                .map(String::from);
        for words in all.flat_map(|it| [it.why, it.remedy]).chain(others) {
            let quoted = format!("{:?}", words.replace("epoch 0", "epoch NUMBER"));
            assert!(console.contains(&quoted), "holds.js lacks {quoted}");
        }
    }
}
