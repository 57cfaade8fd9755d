//! What a history says. The order of fields and variants is the file format.

use serde::{Deserialize, Serialize};

/// Microseconds since [`Header::origin_unix_us`], by a steady clock.
pub type Micros = u64;
/// Names a decision or proposal within its lane.
pub type Serial = u64;
/// Stands for one name and key.
pub type Operator = u32;
/// The first eight bytes of a hash.
pub type Digest = u64;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Histories with the same network and prefix speak of the same committees.
    pub network: Digest,
    /// A committee's name is this, then its number.
    pub prefix: String,
    pub origin_unix_us: u64,
    /// Shards may lose most of their disks in this run, so decisions may be interrupted.
    pub rebuilds_expected: bool,
}

/// A lane's records are in the order in which they happened.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Read from the clock after an answer arrived, or before a request left.
    pub at: Micros,
    pub committee: u32,
    pub fact: Fact,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    /// From this epoch on, only this lane changes the committee. Any lane may read it.
    Began(Epoch),
    /// An open is sent for the first time.
    Opening { item: Serial, opener: Operator, deadline: Micros },
    /// A proposal is sent for the first time.
    Proposing { item: Serial, next: Epoch, deadline: Micros },
    /// A vote is sent for the first time.
    Voting { item: Serial, vote: Vote },
    /// The try that left at `sent` was done or refused. "Unknown" says nothing, and is left out.
    Answered { sent: Micros, ask: Ask, answer: Answer },
    /// No later record names this item.
    Forgot { item: Serial },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub number: u64,
    pub hash: Digest,
    pub parent: Digest,
    pub members: Vec<Operator>,
    pub threshold: u32,
    pub rotation_threshold: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub voter: Operator,
    pub approves: bool,
    /// The signature is over another message.
    pub forged: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ask {
    /// Send an open or a proposal, perhaps again.
    Submit(Serial),
    Vote(Serial, Vote),
    /// Read a decision or proposal, or a decision's certificate.
    Item(Serial),
    /// Read the live epoch.
    Committee,
    /// Read a page of the chain.
    Chain,
    /// Start a watch, or go on with it. After the `last` poll it has nothing more to tell.
    Watch {
        last: bool,
        /// Whose inbox is watched, if not the whole committee. Other committees' events are left out.
        inbox: Option<Operator>,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Voted(Tally),
    Opened {
        epoch: Digest,
        tally: Tally,
    },
    Decision {
        epoch: Digest,
        tally: Tally,
        votes: Vec<Vote>,
    },
    Proposal {
        next: Digest,
        outcome: Outcome,
        votes: Vec<Vote>,
    },
    Committee(Epoch),
    Chain {
        epochs: Vec<Epoch>,
        live: u64,
    },
    Events {
        events: Vec<Event>,
        cursor: Cursor,
    },
    Refused(Refusal),
    /// A chain or certificate that the client could not verify, and why.
    BadProof(String),
    /// A reply or refusal that none of these requests should get.
    Other(String),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    BadSignature,
    NoSuchCommittee,
    NoSuchItem,
    Stale {
        live: u64,
    },
    NotAnOpener {
        epoch: u64,
    },
    NotAVoter {
        epoch: u64,
    },
    DecisionEnded(Tally),
    ProposalEnded(Outcome),
    TooLate,
    LimitReached,
    /// The shard was rebuilt after the request was signed.
    Interrupted,
    CursorExpired,
    PastRetention,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Open,
    Approved,
    Rejected,
    Withdrawn,
    Expired,
    Executed,
    Stale,
    Interrupted,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub epoch: u64,
    pub outcome: Outcome,
    pub approvals: u32,
    pub rejections: u32,
    pub threshold: u32,
}

/// A generation, and a place within it.
pub type Cursor = (u16, u64);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub cursor: Cursor,
    pub epoch: u64,
    pub epoch_hash: Digest,
    pub change: Change,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Activated,
    Item(Serial, Outcome),
    /// About an item that was never sent, or whose end the watch has already told.
    Stray,
}
