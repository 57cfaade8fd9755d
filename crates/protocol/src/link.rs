//! A link of a committee's chain: an epoch, and the signatures that put it there.

use crate::{
    Choice, Epoch, Millis, Name, Proposal, Report, Reported, Signed, Subject, Succession, Vote,
};
use quorate_crypto::{BulkVerifier, Claim, PublicKey, SecretKey, Signature};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, ops::Range, sync::Arc};

/// One key's signature over a message that the context gives.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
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

    /// What these cost to keep or to send, in the seats of [`Epoch::size`]. One with no envelope is one seat.
    pub fn size_of<'a>(all: impl IntoIterator<Item = &'a Self>) -> usize {
        all.into_iter().map(|it| 1 + seats_of_envelope(&it.signature)).sum()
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

fn seats_of_envelope(signature: &Signature) -> usize {
    const SEAT_BYTES: usize = 128;
    signature.envelope().len().div_ceil(SEAT_BYTES)
}

/// `activated_ms` is the shard's time, which only a [`TimeReceipt`](crate::proof::TimeReceipt)
/// vouches for. Release 0.1.0 did not record it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self", rename_all = "snake_case", deny_unknown_fields)]
#[schemars(rename = "Link")]
#[allow(missing_docs, reason = "each variant explains its fields")]
#[allow(
    clippy::large_enum_variant,
    reason = "it is always behind an `Arc`, and its signatures are far larger"
)]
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
    /// The epoch before, frozen, with the signatures of the [`Report`]s that froze it.
    Stop {
        epoch: Arc<Epoch>,
        reports: Vec<Endorsement>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        activated_ms: Option<Millis>,
    },
}
crate::stored::in_json_or_stored_layout!(Link);

/// A proposal with all its approvals and consents. The service applies it whole, or refuses it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Approved {
    /// It need not have been sent before.
    pub proposal: Signed<Proposal>,
    /// Each is the key and the signature of a vote to approve it.
    pub approvals: Vec<Endorsement>,
}

impl Approved {
    /// Approves `proposal` with keys held in memory.
    pub fn by<'a>(
        proposal: Signed<Proposal>,
        keys: impl IntoIterator<Item = &'a SecretKey>,
    ) -> Self {
        let mut approved = Self { proposal, approvals: Vec::new() };
        let message = approved.message();
        approved.approvals.extend(keys.into_iter().map(|key| Endorsement::new(key, &message)));
        approved
    }

    /// What each approver signs.
    pub fn message(&self) -> [u8; Vote::MESSAGE_BYTES] {
        vote_on(&self.proposal.body, Choice::Approve)
    }

    /// The first key whose signature is not valid, the proposer's included.
    pub fn first_forged(&self, verifier: &BulkVerifier) -> Option<PublicKey> {
        first_forged(&self.proposal, &self.approvals, verifier)
    }

    /// Whether the approvals pass it as the successor of `parent`, and each could be counted.
    pub fn check_approvals(&self, parent: &Epoch) -> Result<(), LinkError> {
        let succession = Succession::of(parent, &self.proposal.body);
        if let Some(key) = first_stray(&self.approvals, |key| succession.has_a_say(key)) {
            return Err(LinkError::StrayVote(key));
        }
        succession.tally(keys(&self.approvals)).passes().then_some(()).ok_or(LinkError::NotApproved)
    }
}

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
    #[error("it neither keeps the last pardon nor gives one")]
    DropsPardon,
    #[error("its `reported` is not what it leaves unsettled of the epoch before it")]
    Misreported,
    #[error("it is not the freeze that its reports would make")]
    NotAStop,
    #[error("its reports are short of the stop threshold")]
    FewReports,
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
            Self::Genesis { epoch, .. } | Self::Stop { epoch, .. } => epoch,
            Self::Rotation { proposal, .. } => &proposal.body.next,
        }
    }

    /// Its founders, its approvals and consents, or its reports.
    pub fn signers(&self) -> &[Endorsement] {
        let (Self::Genesis { founders: all, .. }
        | Self::Rotation { approvals: all, .. }
        | Self::Stop { reports: all, .. }) = self;
        all
    }

    /// Its epoch's [size](Epoch::size), and its signatures. What it costs to keep or to send follows this.
    pub fn size(&self) -> usize {
        let vetoes = self.wait().into_iter().flat_map(|it| &it.vetoes);
        let proposer = match self {
            Self::Rotation { proposal, .. } => seats_of_envelope(&proposal.signature),
            _ => 0,
        };
        self.epoch().size() + proposer + Endorsement::size_of(self.signers().iter().chain(vetoes))
    }

    /// The id of the generation that its proposal was signed for, if that names one.
    pub fn generation_id(&self) -> Option<crate::GenerationId> {
        let Self::Rotation { proposal, .. } = self else { return None };
        proposal.body.terms.generation_id
    }

    /// Present if it waited out a time lock or a recovery delay.
    pub fn wait(&self) -> Option<&Wait> {
        match self {
            Self::Genesis { .. } | Self::Stop { .. } => None,
            Self::Rotation { wait, .. } => wait.as_ref(),
        }
    }

    /// Absent if release 0.1.0 activated it, or if the chain was read without times.
    pub fn activated_ms(&self) -> Option<Millis> {
        let (Self::Genesis { activated_ms, .. }
        | Self::Rotation { activated_ms, .. }
        | Self::Stop { activated_ms, .. }) = self;
        *activated_ms
    }

    /// The same link with another time of activation, or none.
    pub fn dated(mut self: Arc<Self>, time_ms: Option<Millis>) -> Arc<Self> {
        if self.activated_ms() != time_ms {
            let (Self::Genesis { activated_ms, .. }
            | Self::Rotation { activated_ms, .. }
            | Self::Stop { activated_ms, .. }) = Arc::make_mut(&mut self);
            *activated_ms = time_ms;
        }
        self
    }

    /// Checks that the members really made this link the successor of `parent`, or a genesis.
    pub fn check(&self, parent: Option<&Epoch>, verifier: &BulkVerifier) -> Result<(), LinkError> {
        self.check_rules(parent)?;
        self.check_signatures(0..usize::MAX, verifier)
    }

    /// Its [signers](Self::signers), and then its vetoes.
    pub fn endorsements(&self) -> impl Iterator<Item = &Endorsement> + Clone {
        self.signers().iter().chain(self.wait().into_iter().flat_map(|it| &it.vetoes))
    }

    /// Checks these of its [endorsements](Self::endorsements), and its proposer's signature.
    pub fn check_signatures(
        &self,
        which: Range<usize>,
        verifier: &BulkVerifier,
    ) -> Result<(), LinkError> {
        let within = |before: usize, count: usize| {
            which.start.saturating_sub(before).min(count)
                ..which.end.saturating_sub(before).min(count)
        };
        let signers = &self.signers()[within(0, self.signers().len())];
        let forged = match self {
            Self::Genesis { epoch, .. } => {
                Endorsement::first_forged(signers, &epoch.founding_message(), verifier)
            }
            Self::Rotation { proposal, approvals, wait, .. } => {
                first_forged(proposal, signers, verifier).or_else(|| {
                    let vetoes = &wait.as_ref()?.vetoes;
                    Endorsement::first_forged(
                        &vetoes[within(approvals.len(), vetoes.len())],
                        &vote_on(&proposal.body, Choice::Veto),
                        verifier,
                    )
                })
            }
            Self::Stop { epoch, .. } => {
                let stolen = &epoch.config().reported.as_ref().ok_or(LinkError::NotAStop)?.key;
                Endorsement::first_forged(signers, &Report::message_for(epoch, stolen), verifier)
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
                proposal.body.check_carried(parent)?;
                let succession = Succession::of(parent, &proposal.body);
                if !succession.tally(keys(approvals)).passes() {
                    return Err(LinkError::NotApproved);
                }
                self.check_wait(succession)
            }
            (Self::Stop { epoch, reports, .. }, Some(parent)) if epoch.follows(parent) => {
                check_stop(parent, epoch, reports)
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

impl Proposal {
    /// Whether it carries on the pardon and the reported key of `parent`.
    pub fn check_carried(&self, parent: &Epoch) -> Result<(), LinkError> {
        let next = &self.next;
        if next.pardoned().is_none() && next.config().pardon != parent.config().pardon {
            return Err(LinkError::DropsPardon);
        }
        let standing = next.still_reported(parent);
        let is_barred = standing.is_some() && next.must_settle(parent);
        if is_barred || next.config().reported.as_ref() != standing {
            return Err(LinkError::Misreported);
        }
        Ok(())
    }
}

fn check_stop(parent: &Epoch, epoch: &Epoch, reports: &[Endorsement]) -> Result<(), LinkError> {
    if let Some(key) = first_stray(reports, |key| parent.is_voter(key)) {
        return Err(LinkError::StrayVote(key));
    }
    let key = epoch.config().reported.as_ref().ok_or(LinkError::NotAStop)?.key;
    let stopped = parent.stopped(Reported { key, by: keys(reports).copied().collect() });
    if parent.config().frozen || parent.has_revoked(&key) || stopped.as_ref() != Ok(epoch) {
        return Err(LinkError::NotAStop);
    }
    parent.is_stopped_by(keys(reports), false).then_some(()).ok_or(LinkError::FewReports)
}

fn vote_on(proposal: &Proposal, choice: Choice) -> [u8; Vote::MESSAGE_BYTES] {
    Vote::message_for(Subject::Proposal, &proposal.next.parent(), &proposal.id(), choice)
}

fn first_forged(
    proposal: &Signed<Proposal>,
    approvals: &[Endorsement],
    verifier: &BulkVerifier,
) -> Option<PublicKey> {
    let approval = vote_on(&proposal.body, Choice::Approve);
    Endorsement::first_forged(&[proposal.endorsement()], &proposal.body.message(), verifier)
        .or_else(|| Endorsement::first_forged(approvals, &approval, verifier))
}

/// The first key that may not vote, or does so again.
fn first_stray(votes: &[Endorsement], may_vote: impl Fn(&PublicKey) -> bool) -> Option<PublicKey> {
    let mut seen = BTreeSet::new();
    keys(votes).find(|key| !may_vote(key) || !seen.insert(*key)).copied()
}

fn keys(endorsements: &[Endorsement]) -> impl Iterator<Item = &PublicKey> {
    endorsements.iter().map(|each| &each.key)
}
