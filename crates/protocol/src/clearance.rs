//! Whether an approval may be acted on: promise S.
//!
//! An outcome is judged by the epoch that the decision captured, and never changes. Its clearance is
//! judged by the live epoch, and does. Every epoch lists all the keys that its committee has ever
//! revoked, so those two epochs are all of the chain that is needed. `journal/rules/revocation.md` says why.

use crate::proof::{Certificate, ProofError};
use crate::reply::Outcome;
use crate::{Epoch, EpochNumber, Failure, Jury, MAX_REVOKED, Unknown};
use quorate_crypto::PublicKey;
use quorate_planted::planted;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, fmt};

/// Whether an approval may be acted on now. The gravest sorts last.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Clearance {
    /// It may.
    Clear,
    /// Not until its committee thaws, or has settled a revocation that it has approved.
    Frozen,
    /// Not even then: a revoked key opened it, or it is short of its threshold or its rule without such keys.
    Revoked,
}

impl Clearance {
    /// For a decision that `approvers` approved. Each counts once.
    ///
    /// It reads none of them unless the committee has revoked a key.
    pub fn of<'a>(
        live: &Epoch,
        jury: Jury<'_>,
        approvers: impl IntoIterator<Item = &'a PublicKey>,
    ) -> Self {
        Self::whoever_signed(live, jury.captured().number()).unwrap_or_else(|| {
            let sound = approvers
                .into_iter()
                .filter(|key| !live.has_revoked(key) || planted!("revoked-approver-counts"));
            let stands = jury.count(sound, []).outcome == Outcome::Approved;
            if live.has_revoked(&jury.opener().key) || !stands {
                Self::Revoked
            } else {
                Self::if_sound(live)
            }
        })
    }

    /// As [`Self::of`], for the `approvers` of a verified certificate that anyone may have handled.
    ///
    /// Any key of the captured epoch can sign a vote at home, however long ago it left. Say that Alice
    /// and a thief approved, and Bob did not:
    ///
    /// - A plain receipt fits Alice and Bob as well. So once a juror is revoked, only a receipt that
    ///   `names_voters` can clear an approval.
    /// - Such a receipt lists the approvers and then the rejecters, so a rejection by Bob could be passed
    ///   off as a third approval. But a decision ends with the vote that approves it, so none after
    ///   that one counts.
    pub fn of_saved(
        live: &Epoch,
        jury: Jury<'_>,
        approvers: &[PublicKey],
        names_voters: bool,
    ) -> Result<Self, ProofError> {
        let captured = jury.captured();
        if live.genesis() != captured.genesis()
            || live.number() <= captured.number() && live != captured
        {
            return Err(ProofError::OtherEpoch);
        }
        let counted = if names_voters { until_approved(jury, approvers) } else { approvers };
        let is_in_doubt = || jury.members().any(|it| live.has_revoked(&it.key));
        match Self::of(live, jury, counted) {
            Self::Clear if !names_voters && is_in_doubt() => Err(ProofError::Unvouched),
            found => Ok(found),
        }
    }

    /// The clearance of every approval of the epoch `captured`, if they all have the same.
    ///
    /// No epoch seats a key that it has revoked, so the live epoch's own approvals rest on none.
    #[inline]
    pub fn whoever_signed(live: &Epoch, captured: EpochNumber) -> Option<Self> {
        (captured == live.number() || !live.config().has_revoked_any())
            .then(|| Self::if_sound(live))
    }

    /// What it becomes if a revocation is [unfinished](crate::reply::Revocation), which no epoch shows.
    #[inline]
    pub fn held_if(self, is_revoking: bool) -> Self {
        if is_revoking { self.max(Self::Frozen) } else { self }
    }

    /// Whether every approval has the same clearance under `next` as under `live`, as after a routine rotation.
    pub fn is_unchanged(live: &Epoch, next: &Epoch) -> bool {
        let (old, new) = (live.config(), next.config());
        (old.frozen, &old.revoked) == (new.frozen, &new.revoked) && new.revoked.len() < MAX_REVOKED
    }

    /// Whether the service keeps such an approval's proof from where release 0.3.0's clients look for it.
    ///
    /// They would pay on the proof alone, and never read the epoch that revoked the key.
    pub fn is_fenced(self, live: &Epoch) -> bool {
        self != Self::Clear && live.config().has_revoked_any()
    }

    #[inline]
    fn if_sound(live: &Epoch) -> Self {
        if live.config().frozen { Self::Frozen } else { Self::Clear }
    }
}

/// The first of `approvers`, up to the one whose vote approves the decision.
fn until_approved<'a>(jury: Jury<'_>, mut approvers: &'a [PublicKey]) -> &'a [PublicKey] {
    while let [earlier @ .., _] = approvers
        && jury.count(earlier, []).outcome == Outcome::Approved
    {
        approvers = earlier;
    }
    approvers
}

impl fmt::Display for Clearance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

impl Certificate {
    /// Nothing unless it is an approval. It is as fresh as `live`, so read that just before you act.
    ///
    /// Whoever carried the certificate may have changed its votes, unless it [names them](Self::require_voters).
    /// Judge one that may not by [`Self::clearance_as_saved`].
    pub fn clearance(&self, live: &Epoch) -> Option<Clearance> {
        let jury = self.jury().ok().filter(|_| self.outcome == Outcome::Approved)?;
        Clearance::whoever_signed(live, self.epoch.number()).or_else(|| {
            let all = Vec::from_iter(self.approvals.iter().map(|by| by.key));
            let counted = if self.names_voters() { until_approved(jury, &all) } else { &all };
            Some(Clearance::of(live, jury, counted))
        })
    }

    /// Fails for an approval whose receipt does not say who voted. Every payer asks for one that does.
    ///
    /// A relay could otherwise put a vote that came too late in the place of a thief's.
    pub fn require_voters(&self) -> Result<(), Failure> {
        if self.outcome != Outcome::Approved || self.names_voters() {
            return Ok(());
        }
        let reason = "the approval's receipt does not say who voted, although that was asked for";
        Err(Unknown::Disconnected { reason: reason.into() }.into())
    }

    /// The same for one that has been in a file or in other hands. [Verify](Self::verify) it first.
    pub fn clearance_as_saved(&self, live: &Epoch) -> Result<Option<Clearance>, ProofError> {
        let approvers = Vec::from_iter(self.approvals.iter().map(|by| by.key));
        let jury = self.jury().ok().filter(|_| self.outcome == Outcome::Approved);
        jury.map(|it| Clearance::of_saved(live, it, &approvers, self.names_voters())).transpose()
    }

    /// Whether its receipt covers who voted, and in which order.
    pub fn names_voters(&self) -> bool {
        !self.voted_ms.is_empty()
    }

    /// Those of its opener and its approvers that `live` has revoked.
    pub fn revoked_keys(&self, live: &Epoch) -> BTreeSet<PublicKey> {
        let keys = self.approvals.iter().map(|by| by.key).chain([self.open.body.opener]);
        keys.filter(|key| live.has_revoked(key)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::Clearance::{Clear, Frozen, Revoked};
    use super::*;
    use crate::{Config, EpochError, Member};
    use quorate_crypto::Hash;

    fn key(who: impl Into<u32>) -> PublicKey {
        PublicKey::from_bytes(&Hash::of(&who.into().to_le_bytes()).0).unwrap()
    }

    /// `h` weighs 2, and the others 1.
    fn config(seated: &str, revoked: &str, frozen: bool) -> Config {
        let member = |who: char| Member {
            weight: 1 + u16::from(who == 'h'),
            ..Member::voter(who.to_string().parse().unwrap(), key(who))
        };
        let revoked = revoked.chars().map(key).collect();
        Config { frozen, revoked, ..Config::new(seated.chars().map(member).collect(), 2) }
    }

    fn first() -> Epoch {
        Epoch::first(Hash::ZERO, "vault".parse().unwrap(), config("abcdh", "", false)).unwrap()
    }

    fn judge(live: &Epoch, opener: char, approvers: &str) -> Clearance {
        let first = first();
        let jury = Jury::new(&first, None, first.seat_of(&key(opener)).unwrap());
        Clearance::of(live, jury, &Vec::from_iter(approvers.chars().map(key)))
    }

    #[test]
    fn no_config_ends_a_freeze_by_saying_nothing_of_it() {
        let frozen = first().successor(config("abcd", "", true)).unwrap();
        let anew = Config::new(frozen.members().to_vec(), 2);
        assert_eq!(frozen.successor(anew.clone()), Err(EpochError::Thaws));
        assert_eq!(judge(&frozen.settling(anew, None).unwrap(), 'a', "ab"), Clear);
    }

    #[test]
    fn an_approval_is_held_by_a_freeze_or_by_a_revoked_key_that_it_needs() {
        for (seated, revoked, frozen, opener, approvers, expected) in [
            ("abcdh", "", false, 'a', "ab", Clear),
            ("cdh", "", false, 'a', "ab", Clear),
            ("abcdh", "", true, 'a', "ab", Frozen),
            ("bcdh", "a", false, 'a', "bc", Revoked),
            ("bcdh", "a", false, 'b', "ab", Revoked),
            ("bcdh", "a", true, 'b', "ab", Revoked),
            ("bcdh", "a", false, 'b', "abb", Revoked),
            ("bcdh", "a", false, 'b', "bc", Clear),
            ("bcdh", "a", true, 'b', "bc", Frozen),
            ("bcdh", "a", false, 'b', "ah", Clear),
            ("bcd", "ah", false, 'b', "ah", Revoked),
            ("abcdh", "z", false, 'a', "ab", Clear),
        ] {
            let live = first().successor(config(seated, revoked, frozen)).unwrap();
            assert_eq!(judge(&live, opener, approvers), expected, "{live:?} {opener} {approvers}");
        }
    }

    #[test]
    fn a_key_can_be_revoked_long_after_it_left_and_stays_revoked() {
        let retired = first().successor(config("bcd", "", false)).unwrap();
        let marked = retired.successor(config("bcd", "a", false)).unwrap();
        let later = marked.successor(config("bc", "", false)).unwrap();
        assert_eq!(
            [&retired, &marked, &later].map(|it| judge(it, 'b', "ab")),
            [Clear, Revoked, Revoked]
        );
        let seated_again = later.successor(config("abc", "", false));
        assert_eq!(seated_again, Err(EpochError::Revoked("a".parse().unwrap())));

        let (network, name, unmarked) = (Hash::ZERO, marked.committee(), config("bc", "", false));
        let forgetful = Epoch::new(network, name, marked.genesis(), 4, marked.hash(), unmarked);
        assert!(later.follows(&marked) && !forgetful.unwrap().follows(&marked));
    }

    #[test]
    fn a_saved_approval_is_cleared_only_by_votes_that_were_counted() {
        let first = first();
        let saved = |live: &Epoch, approvers: &str, names_voters| {
            let jury = Jury::new(&first, None, first.seat_of(&key('b')).unwrap());
            let approvers = Vec::from_iter(approvers.chars().map(key));
            Clearance::of_saved(live, jury, &approvers, names_voters)
        };
        let live = first.successor(config("bcdh", "a", false)).unwrap();
        assert_eq!(saved(&live, "bc", false), Err(ProofError::Unvouched));
        assert_eq!(saved(&live, "ab", false), Ok(Revoked));
        assert_eq!(saved(&live, "bc", true), Ok(Clear));
        assert_eq!(saved(&live, "ah", true), Ok(Clear));
        assert_eq!(saved(&live, "abcd", true), Ok(Revoked));
        let unrelated = first.successor(config("abcdh", "z", false)).unwrap();
        assert_eq!(saved(&unrelated, "ab", false), Ok(Clear));

        let other = Epoch::first(Hash::ZERO, first.committee(), config("xy", "", false)).unwrap();
        let later = other.successor(config("xy", "", false)).unwrap();
        assert_eq!(saved(&later, "ab", true), Err(ProofError::OtherEpoch));
    }

    #[test]
    fn once_the_list_is_full_every_key_that_leaves_is_revoked() {
        let mut next = config("bcd", "", false);
        (1000..).take(MAX_REVOKED - 1).for_each(|who: u32| next.revoke(key(who)));
        assert_eq!(judge(&first().successor(next.clone()).unwrap(), 'b', "ab"), Clear);
        next.revoke(key('z'));
        next.revoke(key('a'));
        let full = first().successor(next.clone()).unwrap();
        assert_eq!([judge(&full, 'b', "ab"), judge(&full, 'b', "bc")], [Revoked, Clear]);
        next.revoked.insert(key('a'));
        assert_eq!(first().successor(next), Err(EpochError::ManyRevoked));
    }
}
