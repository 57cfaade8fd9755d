//! What an answer about an item means to the one who plays the members.

use quorate_crypto::Hash;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Answer, EpochNumber, Failure, Id, Refusal, Reply};

#[derive(Clone, Copy)]
pub enum News {
    /// `captured` is an epoch's number and hash. `counted` is false for a refusal.
    Stands {
        outcome: Outcome,
        captured: Option<(EpochNumber, Hash)>,
        counted: bool,
    },
    /// A rotation removed the opener first.
    Overtaken {
        by: EpochNumber,
    },
    Frozen {
        epoch: EpochNumber,
    },
    Stale,
    /// Another decision has its reference.
    TurnedAway,
    /// It is signed for another generation, and the shard has no record of it.
    Interrupted,
    /// The service does not know it, or no longer.
    Lost,
    Nothing,
}

impl News {
    pub fn of(item: &Id, answer: &Answer) -> Self {
        let stands = |outcome, captured, counted| Self::Stands { outcome, captured, counted };
        match answer {
            Ok(Reply::Voted(tally)) => stands(tally.outcome, None, true),
            Ok(Reply::Opened(it)) if it.id.as_deref().is_some_and(|id| id != item) => {
                Self::TurnedAway
            }
            Ok(Reply::Decision(view)) if view.id != *item => Self::Nothing,
            Ok(Reply::Opened(it)) => {
                stands(it.tally.outcome, Some((it.tally.epoch, it.epoch_hash)), true)
            }
            Ok(Reply::Decision(view)) => stands(view.tally.outcome, None, true),
            Ok(Reply::Proposal(view)) => stands(view.outcome, None, true),
            Ok(_) | Err(Failure::Unknown(_)) => Self::Nothing,
            Err(Failure::Refused(refusal)) => match *refusal {
                Refusal::DecisionEnded { tally } => stands(tally.outcome, None, false),
                Refusal::ProposalEnded { outcome } => stands(outcome, None, false),
                Refusal::NotAnOpener { epoch } => Self::Overtaken { by: epoch },
                Refusal::Frozen { epoch } => Self::Frozen { epoch },
                Refusal::ReferenceTaken { .. } => Self::TurnedAway,
                Refusal::Stale { .. } => Self::Stale,
                Refusal::Interrupted | Refusal::WrongGeneration { .. } => Self::Interrupted,
                Refusal::NoSuchItem | Refusal::NoSuchCommittee | Refusal::PastRetention => {
                    Self::Lost
                }
                _ => Self::Nothing,
            },
        }
    }
}
