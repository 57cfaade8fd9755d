//! What it takes for one epoch to replace another: whose approval, how long a wait, whose veto.
//!
//! | Proposed by | Change | Approved by | Waits |
//! |---|---|---|---|
//! | A voter | Freezes, and nothing else | The rotation threshold | Never |
//! | A voter | Any other | The rotation threshold | The rotation delay, if there is one |
//! | A guardian | Any | The recovery threshold | The recovery delay |
//!
//! All of it is the old epoch's. Each also needs the new epoch's rotation threshold, and the
//! consent of every added key. `journal/rules/time-locks.md` has the bad days behind these rules.

use crate::{Config, Epoch, Millis, Proposal, RecoveryQuorum, Weight};
use quorate_crypto::PublicKey;
use quorate_planted::planted;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// One epoch's replacement by the next, with the rules that govern it.
#[derive(Debug, Clone, Copy)]
pub struct Succession<'a> {
    /// The epoch that is replaced.
    pub old: &'a Epoch,
    /// The epoch that is proposed.
    pub new: &'a Epoch,
    recovery: Option<&'a RecoveryQuorum>,
}

/// What one key's approval adds to each condition of a [`JointTally`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Say {
    /// Its weight in the old epoch. In a recovery, 1 for a guardian.
    pub old_weight: Weight,
    /// Its weight in the proposed epoch.
    pub new_weight: Weight,
    /// Whether its consent is needed.
    pub is_added: bool,
}

impl<'a> Succession<'a> {
    /// A rotation that a voter proposes.
    pub fn by_vote(old: &'a Epoch, new: &'a Epoch) -> Self {
        Self { old, new, recovery: None }
    }

    /// It is a recovery if a guardian of `old` proposed it.
    pub fn of(old: &'a Epoch, proposal: &'a Proposal) -> Self {
        let is_guardian = old.guardian(&proposal.proposer).is_some();
        Self { old, new: &proposal.next, recovery: old.config().recovery().filter(|_| is_guardian) }
    }

    /// Whether guardians approve it, in place of the old members.
    pub fn is_recovery(&self) -> bool {
        self.recovery.is_some()
    }

    /// How long it waits once approved. Only what waits can be vetoed.
    pub fn delay_ms(&self) -> Option<Millis> {
        if let Some(recovery) = self.recovery {
            return Some(recovery.delay_ms);
        }
        let (old, new) = (self.old.config(), self.new.config());
        let delay_ms = old.safeguards.as_ref()?.rotation_delay_ms;
        let only_freezes =
            || !old.frozen && new.frozen && *new == Config { frozen: true, ..old.clone() };
        if planted!("any-freeze-skips-the-wait") && !old.frozen && new.frozen {
            return None;
        }
        (delay_ms > 0 && !only_freezes()).then_some(delay_ms)
    }

    /// Zero for an epoch without safeguards.
    pub fn veto_threshold(&self) -> Weight {
        self.old.config().safeguards.as_ref().map_or(0, |it| it.veto_threshold)
    }

    /// What an approval by `key` adds.
    pub fn say(&self, key: &PublicKey) -> Say {
        let [old, new] = [self.old, self.new].map(|it| it.member(key).map(|it| it.weight.into()));
        let was_guardian = self.old.guardian(key).is_some();
        let old_weight = if self.is_recovery() { was_guardian.into() } else { old.unwrap_or(0) };
        let is_added =
            old.is_none() && !was_guardian && (new.is_some() || self.new.guardian(key).is_some());
        Say { old_weight, new_weight: new.unwrap_or(0), is_added }
    }

    /// Whether `key` may approve or reject.
    pub fn has_a_say(&self, key: &PublicKey) -> bool {
        !self.is_recovery() && self.old.weight_of(key) > 0 || self.say(key) != Say::default()
    }

    /// The count if these keys approve, each once however often it appears.
    pub fn tally<'k>(&self, approvers: impl IntoIterator<Item = &'k PublicKey>) -> JointTally {
        let old_needed =
            self.recovery.map_or(self.old.config().rotation_threshold, |it| it.threshold);
        let mut tally = JointTally {
            old_weight: 0,
            old_needed,
            new_weight: 0,
            new_needed: self.new.config().rotation_threshold,
            consents_missing: self.new.keys().filter(|key| !self.old.holds(key)).count() as u32,
        };
        BTreeSet::from_iter(approvers).into_iter().for_each(|key| tally.add(self.say(key)));
        tally
    }

    /// What `tally` would be if everyone approved.
    pub fn at_best(&self, tally: JointTally) -> JointTally {
        let guardians = self.recovery.map(|it| it.guardians.len() as Weight);
        JointTally {
            old_weight: guardians.unwrap_or(self.old.quorum().total_weight),
            new_weight: self.new.quorum().total_weight,
            consents_missing: 0,
            ..tally
        }
    }
}

/// The three conditions of joint approval, so that nobody rotates into a committee that cannot act.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct JointTally {
    /// Approving weight in the epoch that is being replaced. In a recovery, approving guardians.
    pub old_weight: Weight,
    /// The old rotation threshold. In a recovery, the guardians' threshold.
    pub old_needed: Weight,
    /// Approving weight in the proposed epoch. A member who stays counts on both sides.
    pub new_weight: Weight,
    /// The new rotation threshold.
    pub new_needed: Weight,
    /// Added keys that have not consented.
    pub consents_missing: u32,
}

impl JointTally {
    /// Whether all three conditions are met.
    pub fn passes(&self) -> bool {
        self.old_weight >= self.old_needed
            && self.new_weight >= self.new_needed
            && (self.consents_missing == 0 || planted!("no-consent"))
    }

    /// Counts one key's approval.
    pub fn add(&mut self, say: Say) {
        self.old_weight += say.old_weight;
        self.new_weight += say.new_weight;
        self.consents_missing -= u32::from(say.is_added);
    }

    /// Undoes [`Self::add`].
    pub fn remove(&mut self, say: Say) {
        self.old_weight -= say.old_weight;
        self.new_weight -= say.new_weight;
        self.consents_missing += u32::from(say.is_added);
    }
}
