//! What an epoch says about payments: the hash of its policy, and who may stop a decision.
//!
//! The service never reads a policy. It only keeps the hash, so that a change of policy is a rotation like
//! any other. A *stop* is a withdrawal by a member other than the opener. The decision then keeps its
//! reference, so that a backend's retry cannot open it again. `journal/rules/policies-and-stoppers.md` says why.

use crate::canonical::Canonical;
use crate::proof::Certificate;
use crate::reply::{DecisionView, Outcome};
use crate::{Choice, Config, Epoch, EpochError, Jury, Name, Request};
use foldhash::HashSet;
use quorate_crypto::PublicKey;

impl Config {
    /// Whether it has a policy or stoppers, which no release before 0.10.0 can read.
    pub fn governs_payments(&self) -> bool {
        self.policy.is_some() || !self.stoppers.is_empty()
    }

    /// What those two fields add to the number that holds `frozen`.
    pub(crate) fn flags_of_payments(&self) -> u16 {
        u16::from(self.policy.is_some()) << 8 | u16::from(!self.stoppers.is_empty()) << 9
    }

    pub(crate) fn write_payments(&self, to: Canonical) -> Canonical {
        let to = self.policy.iter().fold(to, |to, hash| to.raw(&hash.0));
        match self.stoppers.is_empty() {
            true => to,
            false => to.list(&self.stoppers, |to, name| to.text(name.as_str())),
        }
    }

    pub(crate) fn check_stoppers(&self) -> Result<(), EpochError> {
        if self.stoppers.is_empty() {
            return Ok(());
        }
        let mut unlisted = HashSet::from_iter(self.members.iter().map(|it| it.name));
        match self.stoppers.iter().find(|name| !unlisted.remove(*name)) {
            None => Ok(()),
            Some(&name) if self.members.iter().any(|it| it.name == name) => {
                Err(EpochError::RepeatedStopper(name))
            }
            Some(&name) => Err(EpochError::StrangeStopper(name)),
        }
    }
}

impl Epoch {
    /// Whether `key` may withdraw every decision that captures this epoch.
    pub fn is_stopper(&self, key: &PublicKey) -> bool {
        self.member(key).is_some_and(|it| self.config().stoppers.contains(&it.name))
    }

    /// Whether it has another policy than `parent`, or has gained or lost one.
    pub fn edits_policy(&self, parent: &Epoch) -> bool {
        self.config().policy != parent.config().policy
    }
}

impl Jury<'_> {
    /// Whether `key` is the opener's, or that of a stopper in the captured epoch.
    pub fn may_withdraw(&self, key: &PublicKey) -> bool {
        self.opener().key == *key || self.captured().is_stopper(key)
    }
}

impl Certificate {
    /// The member who stopped it, if it was withdrawn by anyone but its opener.
    pub fn stopper(&self) -> Option<Name> {
        let by = self.withdrawal.as_ref().filter(|by| by.key != self.open.body.opener)?;
        self.epoch.name_of(&by.key).filter(|_| self.outcome == Outcome::Withdrawn)
    }

    /// Each member who gave a reason with a rejection, and that reason. Escape it before it is shown.
    pub fn reasons(&self) -> impl Iterator<Item = (Name, &str)> {
        self.rejections
            .iter()
            .filter_map(|by| self.epoch.name_of(&by.key).zip(by.signature.reason()))
    }
}

impl DecisionView {
    /// The member who stopped it, if it was withdrawn by anyone but its opener.
    pub fn stopper(&self) -> Option<Name> {
        let by = self.votes.iter().find(|it| it.choice == Choice::Withdraw)?.voter;
        (by != self.opener && self.tally.outcome == Outcome::Withdrawn).then_some(by)
    }
}

impl crate::Rule {
    /// The member that is its last clause all alone, as a vault's gate is.
    pub fn lone_last_member(&self) -> Option<Name> {
        let [member] = self.clauses.last()?.members[..] else { return None };
        Some(member)
    }
}

impl Request {
    /// Whether it carries a policy, stoppers or a rejection's reason, which a node of release 0.9.0
    /// could not read.
    pub fn governs_payments(&self) -> bool {
        let is_in = |epoch: &Epoch| epoch.config().governs_payments();
        match self {
            Self::Vote(vote) => vote.signature.reason().is_some(),
            Self::Found(link) => is_in(link.epoch()),
            Self::Prove(chain) => chain.links.iter().any(|link| is_in(link.epoch())),
            _ => self.proposal().is_some_and(|it| is_in(&it.body.next)),
        }
    }
}
