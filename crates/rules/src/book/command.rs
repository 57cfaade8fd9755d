//! What a shard's log holds.

use super::Serial;
use crate::fleet::{Roster, SignedOrder};
use crate::ledger::{Ballot, Head, Placement, Record};
use crate::{Choice, Epoch, Generation, Link, Millis, Open, Proposal, Seat, Signed, Vote};
use quorate_crypto::Signature;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// One log entry.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    /// The median of the replicas' clocks, as the leader knew them.
    pub time_ms: Millis,
    /// Every replica takes a checkpoint after this entry.
    pub checkpoint: bool,
    pub commands: Vec<Command>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// A vote on a decision, in 73 bytes rather than 190. The leader may resolve the id and the key
    /// beforehand, because a decision's serial and captured epoch never change.
    Vote {
        decision: Serial,
        seat: Seat,
        weight: u16,
        choice: Choice,
        signature: Signature,
    },
    Open(Box<Signed<Open>>),
    Propose(Box<Signed<Proposal>>),
    VoteOnProposal(Box<Vote>),
    Found(Arc<Link>),
    Order(Arc<SignedOrder>),
    Adopt(Box<Adoption>),
    /// A majority of the fleet holds this much of the ledger, so a later leader need not resend it.
    Witnessed {
        ballot: Ballot,
        length: u64,
    },
    WitnessBy {
        roster_version: u64,
    },
}

/// What a logged vote is known by, without its id and key.
#[derive(Debug, Clone, Copy)]
pub struct LoggedVote {
    pub(super) decision: Serial,
    pub(super) seat: Seat,
    pub(super) choice: Choice,
}

impl Command {
    pub fn as_vote(&self) -> Option<LoggedVote> {
        let Self::Vote { decision, seat, choice, .. } = *self else { return None };
        Some(LoggedVote { decision, seat, choice })
    }
}

/// The result of a sweep of the witnesses.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Adoption {
    pub ballot: Ballot,
    /// The replicas that made the sweep.
    pub placement: Placement,
    /// Present if the shard has lost data.
    pub salvage: Option<Salvage>,
}

/// What the witnesses hold of a shard.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Salvage {
    /// The part of the ledger that is known to be witnessed, and the records after it.
    pub witnessed: Head,
    pub tail: Vec<Record>,
    /// The rest describes the end of that tail.
    pub epochs: Vec<Arc<Epoch>>,
    pub generation: Generation,
    pub placement: Placement,
    pub roster_version: u64,
    /// Only for the fleet committee's shard.
    pub roster: Option<Roster>,
}
