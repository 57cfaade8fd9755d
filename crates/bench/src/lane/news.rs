//! What an answer about an item means to the one who plays the members.

use quorate_crypto::Hash;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Answer, EpochNumber, Failure, Refusal, Reply};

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
    /// It is signed for another generation, and the shard has no record of it.
    Interrupted,
    /// The service does not know it, or no longer.
    Lost,
    Nothing,
}

impl From<&Answer> for News {
    fn from(answer: &Answer) -> Self {
        let stands = |outcome, captured, counted| Self::Stands { outcome, captured, counted };
        match answer {
            Ok(Reply::Voted(tally)) => stands(tally.outcome, None, true),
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
