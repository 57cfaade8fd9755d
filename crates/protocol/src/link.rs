//! A link of a committee's chain: an epoch, and the signatures that put it there.

use crate::{Choice, Epoch, Millis, Name, Proposal, Signed, Subject, Succession, Vote};
use quorate_crypto::{BulkVerifier, Claim, PublicKey, SecretKey, Signature};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// One key's signature over a message that the context gives.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Endorsement {
    /// The signer.
    pub key: PublicKey,
    /// Over a message that the context gives.
    pub signature: Signature,
}

impl Endorsement {
    /// Signs `message`.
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

/// `activated_ms` is the shard's time, which only a [`TimeReceipt`](crate::proof::TimeReceipt)
/// vouches for. Release 0.1.0 did not record it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self", rename_all = "snake_case", deny_unknown_fields)]
#[schemars(rename = "Link")]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Link {
    /// Epoch 1, with each member's and guardian's signature over [`Epoch::founding_message`].
    Genesis {
        epoch: Arc<Epoch>,
        founders: Vec<Endorsement>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        activated_ms: Option<Millis>,
    },
    /// A later epoch, with the approvals and consents that passed its proposal.
    Rotation {
        proposal: Signed<Proposal>,
        approvals: Vec<Endorsement>,
        /// Present exactly if the epoch before made it wait.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        wait: Option<Wait>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        activated_ms: Option<Millis>,
    },
}
crate::stored::in_json_or_stored_layout!(Link);

/// How a rotation or a recovery sat out its delay.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Wait {
    /// When the wait began, by the shard's time.
    pub approved_ms: Millis,
    /// Every veto that the service took. They fell short.
    pub vetoes: Vec<Endorsement>,
}

/// Why a link does not follow from its parent.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum LinkError {
    #[error("it does not follow the epoch before it")]
    NotNext,
    #[error("founder {0} has not signed")]
    MissingFounder(Name),
    #[error("it carries signatures that are not one for each founder")]
    ExtraFounder,
    #[error("its proposer was neither a voter nor a guardian")]
    ProposerNotVoter,
    #[error("it lacks joint approval")]
    NotApproved,
    #[error("it did not wait out the delay of the epoch before it")]
    SkippedDelay,
    #[error("it claims a wait, though it had no delay")]
    NeedlessWait,
    #[error("it was vetoed")]
    Vetoed,
    #[error("it carries a vote by {0} that could not have been counted")]
    StrayVote(PublicKey),
    #[error("the signature of {0} is not valid")]
    BadSignature(PublicKey),
}

impl Link {
    /// A first link, with no time of activation yet. Nothing is checked here.
    pub fn genesis(epoch: Arc<Epoch>, founders: Vec<Endorsement>) -> Self {
        Self::Genesis { epoch, founders, activated_ms: None }
    }

    /// A rotation that did not wait.
    pub fn rotation(proposal: Signed<Proposal>, approvals: Vec<Endorsement>) -> Self {
        Self::Rotation { proposal, approvals, wait: None, activated_ms: None }
    }

    /// A genesis signed by keys held in memory.
    pub fn found<'a>(epoch: Epoch, founders: impl IntoIterator<Item = &'a SecretKey>) -> Self {
        let message = epoch.founding_message();
        let founders = founders.into_iter().map(|key| Endorsement::new(key, &message)).collect();
        Self::genesis(Arc::new(epoch), founders)
    }

    /// The epoch that it made live.
    pub fn epoch(&self) -> &Arc<Epoch> {
        match self {
            Self::Genesis { epoch, .. } => epoch,
            Self::Rotation { proposal, .. } => &proposal.body.next,
        }
    }

    /// Its founders, or its approvals and consents.
    pub fn signers(&self) -> &[Endorsement] {
        let (Self::Genesis { founders: all, .. } | Self::Rotation { approvals: all, .. }) = self;
        all
    }

    /// Its epoch's [size](Epoch::size), and its signatures. What it costs to keep or to send follows this.
    pub fn size(&self) -> usize {
        self.epoch().size() + self.signers().len() + self.wait().map_or(0, |it| it.vetoes.len())
    }

    /// Present if it waited out a time lock or a recovery delay.
    pub fn wait(&self) -> Option<&Wait> {
        match self {
            Self::Genesis { .. } => None,
            Self::Rotation { wait, .. } => wait.as_ref(),
        }
    }

    /// Absent if release 0.1.0 activated it, or if the chain was read without times.
    pub fn activated_ms(&self) -> Option<Millis> {
        let (Self::Genesis { activated_ms, .. } | Self::Rotation { activated_ms, .. }) = self;
        *activated_ms
    }

    /// The same link with another time of activation, or none.
    pub fn dated(mut self: Arc<Self>, time_ms: Option<Millis>) -> Arc<Self> {
        if self.activated_ms() != time_ms {
            let (Self::Genesis { activated_ms, .. } | Self::Rotation { activated_ms, .. }) =
                Arc::make_mut(&mut self);
            *activated_ms = time_ms;
        }
        self
    }

    /// Checks that the members really made this link the successor of `parent`, or a genesis.
    pub fn check(&self, parent: Option<&Epoch>, verifier: &BulkVerifier) -> Result<(), LinkError> {
        self.check_rules(parent)?;
        let forged = match self {
            Self::Genesis { epoch, founders, .. } => {
                Endorsement::first_forged(founders, &epoch.founding_message(), verifier)
            }
            Self::Rotation { proposal, approvals, wait, .. } => {
                let (body, id) = (&proposal.body, proposal.body.id());
                let forged = |votes: &[Endorsement], choice| {
                    let vote =
                        Vote::message_for(Subject::Proposal, &body.next.parent(), &id, choice);
                    Endorsement::first_forged(votes, &vote, verifier)
                };
                Endorsement::first_forged(&[proposal.endorsement()], &body.message(), verifier)
                    .or_else(|| forged(approvals, Choice::Approve))
                    .or_else(|| forged(&wait.as_ref()?.vetoes, Choice::Veto))
            }
        };
        forged.map_or(Ok(()), |key| Err(LinkError::BadSignature(key)))
    }

    /// All of [`Link::check`] but the signatures, for a caller that has verified each as it came.
    pub fn check_rules(&self, parent: Option<&Epoch>) -> Result<(), LinkError> {
        match (self, parent) {
            (Self::Genesis { epoch, founders, .. }, None) if epoch.number() == 1 => {
                let signed = BTreeSet::from_iter(keys(founders));
                match epoch.config().holders().find(|(_, key)| !signed.contains(key)) {
                    Some((name, _)) => Err(LinkError::MissingFounder(name)),
                    None if founders.len() != epoch.keys().count() => Err(LinkError::ExtraFounder),
                    None => Ok(()),
                }
            }
            (Self::Rotation { proposal, approvals, .. }, Some(parent))
                if proposal.body.next.follows(parent) =>
            {
                if !parent.may_propose(&proposal.body.proposer) {
                    return Err(LinkError::ProposerNotVoter);
                }
                let succession = Succession::of(parent, &proposal.body);
                if !succession.tally(keys(approvals)).passes() {
                    return Err(LinkError::NotApproved);
                }
                self.check_wait(succession)
            }
            _ => Err(LinkError::NotNext),
        }
    }

    /// [`Link::check_rules`], and that it carries only votes that the service would have counted.
    ///
    /// Readers do not ask this, since a chain may hold a link that release 0.2.0 took without it.
    pub fn check_as_made(&self, parent: Option<&Epoch>) -> Result<(), LinkError> {
        self.check_rules(parent)?;
        let (Self::Rotation { proposal, approvals, wait, .. }, Some(parent)) = (self, parent)
        else {
            return Ok(());
        };
        let succession = Succession::of(parent, &proposal.body);
        let vetoes = wait.as_ref().map_or(&[][..], |wait| &wait.vetoes);
        let stray = first_stray(approvals, |key| succession.has_a_say(key))
            .or_else(|| first_stray(vetoes, |key| parent.weight_of(key) > 0));
        stray.map_or(Ok(()), |key| Err(LinkError::StrayVote(key)))
    }

    fn check_wait(&self, succession: Succession<'_>) -> Result<(), LinkError> {
        match (succession.delay_ms(), self.wait()) {
            (None, None) => Ok(()),
            (None, Some(_)) => Err(LinkError::NeedlessWait),
            (Some(_), None) => Err(LinkError::SkippedDelay),
            (Some(delay_ms), Some(Wait { approved_ms, vetoes })) => {
                let waited_ms = self.activated_ms().and_then(|at| at.checked_sub(*approved_ms));
                if waited_ms < Some(delay_ms) {
                    return Err(LinkError::SkippedDelay);
                }
                let is_vetoed =
                    succession.old.weight_among(keys(vetoes)) >= succession.veto_threshold();
                if is_vetoed { Err(LinkError::Vetoed) } else { Ok(()) }
            }
        }
    }
}

/// The first key that may not vote, or does so again.
fn first_stray(votes: &[Endorsement], may_vote: impl Fn(&PublicKey) -> bool) -> Option<PublicKey> {
    let mut seen = BTreeSet::new();
    keys(votes).find(|key| !may_vote(key) || !seen.insert(*key)).copied()
}

fn keys(endorsements: &[Endorsement]) -> impl Iterator<Item = &PublicKey> {
    endorsements.iter().map(|each| &each.key)
}
