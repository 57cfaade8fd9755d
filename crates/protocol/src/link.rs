//! A link of a committee's chain: an epoch, and the signatures that put it there.

use crate::{Choice, Epoch, Name, Proposal, Signed, Subject, Vote, Weight};
use quorate_crypto::{BulkVerifier, Claim, PublicKey, SecretKey, Signature};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// One key's signature over a message that the context gives.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Endorsement {
    pub key: PublicKey,
    pub signature: Signature,
}

impl Endorsement {
    pub fn new(key: &SecretKey, message: &[u8]) -> Self {
        Self { key: key.public_key(), signature: key.sign(message) }
    }

    /// The first key of `endorsements` that did not sign `message`.
    pub fn first_forged(
        endorsements: &[Self],
        message: &[u8],
        verifier: &BulkVerifier,
    ) -> Option<PublicKey> {
        let claims: Vec<_> = endorsements
            .iter()
            .map(|each| Claim { key: &each.key, message, signature: &each.signature })
            .collect();
        verifier.verify(&claims).iter().position(|valid| !valid).map(|at| endorsements[at].key)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Link {
    /// Epoch 1, with every member's signature over [`Epoch::founding_message`].
    Genesis { epoch: Arc<Epoch>, founders: Vec<Endorsement> },
    /// A later epoch, with the approvals and consents that passed its proposal.
    Rotation { proposal: Signed<Proposal>, approvals: Vec<Endorsement> },
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error("it does not follow the epoch before it")]
    NotNext,
    #[error("founder {0} has not signed")]
    MissingFounder(Name),
    #[error("it carries signatures that are not one for each founder")]
    ExtraFounder,
    #[error("its proposer was not a voter")]
    ProposerNotVoter,
    #[error("it lacks joint approval")]
    NotApproved,
    #[error("the signature of {0} is not valid")]
    BadSignature(PublicKey),
}

impl Link {
    /// A genesis signed by keys held in memory.
    pub fn found<'a>(epoch: Epoch, founders: impl IntoIterator<Item = &'a SecretKey>) -> Self {
        let message = epoch.founding_message();
        let founders = founders.into_iter().map(|key| Endorsement::new(key, &message)).collect();
        Self::Genesis { epoch: Arc::new(epoch), founders }
    }

    pub fn epoch(&self) -> &Arc<Epoch> {
        match self {
            Self::Genesis { epoch, .. } => epoch,
            Self::Rotation { proposal, .. } => &proposal.body.next,
        }
    }

    /// Checks that the members really made this link the successor of `parent`, or a genesis.
    pub fn check(&self, parent: Option<&Epoch>, verifier: &BulkVerifier) -> Result<(), LinkError> {
        let forged = match (self, parent) {
            (Self::Genesis { epoch, founders }, None) if epoch.number() == 1 => {
                let signed = |key| founders.iter().any(|founder| founder.key == key);
                if let Some(member) = epoch.members().iter().find(|member| !signed(member.key)) {
                    return Err(LinkError::MissingFounder(member.name));
                }
                if founders.len() != epoch.members().len() {
                    return Err(LinkError::ExtraFounder);
                }
                Endorsement::first_forged(founders, &epoch.founding_message(), verifier)
            }
            (Self::Rotation { proposal: Signed { body, signature }, approvals }, Some(parent))
                if body.next.follows(parent) =>
            {
                if parent.weight_of(&body.proposer) == 0 {
                    return Err(LinkError::ProposerNotVoter);
                }
                if !JointTally::of(parent, &body.next, |key| {
                    approvals.iter().any(|each| each.key == *key)
                })
                .passes()
                {
                    return Err(LinkError::NotApproved);
                }
                let approval = Vote::message_for(
                    Subject::Proposal,
                    &parent.hash(),
                    &body.id(),
                    Choice::Approve,
                );
                let proposer = Endorsement { key: body.proposer, signature: *signature };
                Endorsement::first_forged(&[proposer], &body.message(), verifier)
                    .or_else(|| Endorsement::first_forged(approvals, &approval, verifier))
            }
            _ => return Err(LinkError::NotNext),
        };
        forged.map_or(Ok(()), |key| Err(LinkError::BadSignature(key)))
    }
}

/// The three conditions of joint approval, so that nobody rotates into a committee that cannot act.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct JointTally {
    /// Approving weight in the epoch that is being replaced.
    pub old_weight: Weight,
    pub old_needed: Weight,
    /// Approving weight in the proposed epoch. A member who stays counts on both sides.
    pub new_weight: Weight,
    pub new_needed: Weight,
    /// Added keys that have not consented.
    pub consents_missing: u32,
}

impl JointTally {
    /// Walks the members rather than the signatures, so that no key can count twice.
    pub fn of(old: &Epoch, new: &Epoch, approves: impl Fn(&PublicKey) -> bool) -> Self {
        let weight = |epoch: &Epoch| {
            epoch
                .members()
                .iter()
                .filter(|member| approves(&member.key))
                .map(|member| Weight::from(member.weight))
                .sum()
        };
        let silent = new
            .members()
            .iter()
            .filter(|member| !approves(&member.key) && old.member(&member.key).is_none());
        Self {
            old_weight: weight(old),
            old_needed: old.config().rotation_threshold,
            new_weight: weight(new),
            new_needed: new.config().rotation_threshold,
            consents_missing: silent.count() as u32,
        }
    }

    pub fn passes(&self) -> bool {
        self.old_weight >= self.old_needed
            && self.new_weight >= self.new_needed
            && self.consents_missing == 0
    }

    /// Whether `key` counts towards any of the three conditions.
    pub fn has_a_say(old: &Epoch, new: &Epoch, key: &PublicKey) -> bool {
        let added = new.member(key).is_some() && old.member(key).is_none();
        added || old.weight_of(key) > 0 || new.weight_of(key) > 0
    }
}
