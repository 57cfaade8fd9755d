//! What a signer asks, and whom.

use crate::lines;
use anyhow::Result;
use quorate_client::VerifiedCertificate;
use quorate_crypto::Reason;
use quorate_protocol::stream::Invitation;
use quorate_protocol::{Choice, Epoch, Id, Open};
use serde_json::Value;

/// Decides how a signer votes. The signer still holds a vote back after a freeze or a theft.
///
/// ```
/// use quorate_daemons::signer::{Case, Policy};
/// use quorate_protocol::Choice;
///
/// struct Refunds;
///
/// impl Policy for Refunds {
///     async fn ask(&self, case: Case<'_>) -> anyhow::Result<Option<Choice>> {
///         Ok(case.open().payload.0.starts_with(b"refund ").then_some(Choice::Approve))
///     }
/// }
/// ```
pub trait Policy: Send + Sync + 'static {
    /// An approval, a rejection, or nothing to abstain. After an error it is asked again.
    fn ask(&self, case: Case<'_>) -> impl Future<Output = Result<Option<Choice>>> + Send;

    /// What the signer calls. Replace it if your rejections give a reason.
    fn answer(&self, case: Case<'_>) -> impl Future<Output = Result<Option<Answer>>> + Send {
        async move { Ok(self.ask(case).await?.map(Answer::Plain)) }
    }

    /// Whether it can judge a [`Case::Invited`], which saves a read for each decision.
    fn takes_invitations(&self) -> bool {
        false
    }

    /// Whether it has taken up all that it was asked. If so, and it is silent for seconds, it is asked more.
    fn has_taken_all(&self) -> bool {
        true
    }
}

/// The vote that a policy chooses.
#[derive(Debug, Clone)]
pub enum Answer {
    /// An approval, or a rejection that gives no reason.
    Plain(Choice),
    /// A rejection whose reason is signed with it.
    Rejection(Reason),
}

impl Answer {
    /// The vote alone.
    pub fn choice(&self) -> Choice {
        if let Self::Plain(choice) = self { *choice } else { Choice::Reject }
    }
}

/// A verified decision that awaits the signer's vote.
#[derive(Debug, Clone, Copy)]
pub enum Case<'a> {
    /// It has been read.
    Read {
        /// It has the votes so far.
        certificate: &'a VerifiedCertificate,
        /// The committee's live epoch, which may be later than the captured one.
        live: &'a Epoch,
    },
    /// It is as the inbox told of it, with no votes.
    Invited {
        /// It has the request.
        invitation: &'a Invitation,
        /// The epoch that judges it, which is still live by the inbox's word.
        captured: &'a Epoch,
    },
}

impl<'a> Case<'a> {
    /// What is to be decided, and who asks.
    pub fn open(self) -> &'a Open {
        match self {
            Self::Read { certificate, .. } => &certificate.open.body,
            Self::Invited { invitation, .. } => &invitation.open.body,
        }
    }

    /// The decision's id.
    pub fn id(self) -> Id {
        match self {
            Self::Read { .. } => self.open().id(),
            Self::Invited { invitation, .. } => invitation.id,
        }
    }

    /// The form in which a [`Program`](super::Program) reads it.
    pub fn to_json(self) -> Value {
        match self {
            Self::Read { certificate, live } => lines::with_hindsight(certificate, live),
            Self::Invited { invitation, captured } => lines::invitation_json(invitation, captured),
        }
    }
}
