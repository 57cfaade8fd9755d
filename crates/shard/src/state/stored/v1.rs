//! A book as release 0.1.0 stored it. Never edit a definition.
//!
//! A skipped field came with a later version, and starts at its default.

use crate::state::{self, committee, decision, proposal, rate, votes};
use quorate_crypto::Signature;
use quorate_protocol::ledger::{Ballot, Head, Placement, Record};
use quorate_protocol::reply::Outcome;
use quorate_protocol::stored::{V1, layouts};
use quorate_protocol::{
    Choice, Endorsement, Epoch, Id, Link, Open, Proposal, Quorum, Signed, Vote, fleet,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

layouts! {
    every version:
    rate::Rate => Rate,
    committee::Pinned => Pinned,
    committee::Committee => Committee,
    votes::Votes => Votes,
    decision::Decision => Decision,
    proposal::ProposalState => ProposalState,
}

layouts! {
    old version 1:
    state::Batch => Batch,
    state::Command => Command,
    state::Adoption => Adoption,
    state::Salvage => Salvage,
    state::Salvaged => Salvaged,
    state::Saved => Saved,
    state::Ledger => Ledger,
}

#[derive(Deserialize)]
#[serde(remote = "state::Batch")]
struct Batch {
    #[serde(deserialize_with = "one_time")]
    clocks: state::Clocks,
    #[serde(deserialize_with = "checkpoint_of_everything")]
    checkpoint: Option<state::Settled>,
    #[serde(with = "V1")]
    commands: Vec<state::Command>,
    #[serde(skip)]
    is_v1: bool,
}

fn one_time<'de, D: serde::Deserializer<'de>>(from: D) -> Result<state::Clocks, D::Error> {
    u64::deserialize(from).map(state::Clocks::at)
}

fn checkpoint_of_everything<'de, D: serde::Deserializer<'de>>(
    from: D,
) -> Result<Option<state::Settled>, D::Error> {
    Ok(bool::deserialize(from)?.then_some(state::Settled { index: u64::MAX, time_ms: u64::MAX }))
}

#[derive(Deserialize)]
#[serde(remote = "state::Command")]
enum Command {
    Vote {
        decision: u64,
        seat: u16,
        weight: u16,
        #[serde(with = "V1")]
        choice: Choice,
        signature: Signature,
    },
    Open(#[serde(with = "V1")] Box<Signed<Open>>),
    Propose(#[serde(with = "V1")] Box<Signed<Proposal>>),
    VoteOnProposal(#[serde(with = "V1")] Box<Vote>),
    Found(#[serde(with = "V1")] Arc<Link>),
    Order(#[serde(with = "V1")] Arc<fleet::SignedOrder>),
    Adopt(#[serde(with = "V1")] Box<state::Adoption>),
    Witnessed {
        #[serde(with = "V1")]
        ballot: Ballot,
        length: u64,
    },
    WitnessBy {
        roster_version: u64,
    },
}

#[derive(Deserialize)]
#[serde(remote = "state::Adoption")]
struct Adoption {
    #[serde(with = "V1")]
    ballot: Ballot,
    #[serde(with = "V1")]
    placement: Placement,
    #[serde(with = "V1")]
    salvage: Option<state::Salvage>,
    #[serde(skip)]
    found: u64,
    #[serde(skip)]
    had_intact_quorum: bool,
}

#[derive(Deserialize)]
#[serde(remote = "state::Salvage")]
struct Salvage {
    #[serde(with = "V1")]
    witnessed: Head,
    #[serde(with = "V1")]
    rest: state::Salvaged,
    generation: u16,
    #[serde(with = "V1")]
    placement: Placement,
    roster_version: u64,
    #[serde(with = "V1")]
    roster: Option<fleet::Roster>,
    #[serde(skip)]
    generations: Vec<u16>,
}

#[derive(Deserialize)]
#[serde(remote = "state::Salvaged")]
struct Salvaged {
    #[serde(with = "V1")]
    tail: Vec<Record>,
    #[serde(with = "V1")]
    epochs: Vec<Arc<Epoch>>,
}

#[derive(Deserialize)]
#[serde(remote = "state::Saved")]
struct Saved {
    time_ms: u64,
    generation: u16,
    #[serde(with = "V1")]
    ledger: state::Ledger,
    #[serde(with = "V1")]
    roster: Option<fleet::Roster>,
    #[serde(with = "V1")]
    foundings: rate::Rate,
    #[serde(with = "V1")]
    committees: Vec<committee::Committee>,
    #[serde(with = "V1")]
    decisions: Vec<decision::Decision>,
    #[serde(with = "V1")]
    proposals: BTreeMap<u64, proposal::ProposalState>,
    next_decision: u64,
    next_proposal: u64,
    events: u64,
    #[serde(skip)]
    endings: state::Endings,
    #[serde(skip)]
    recovery: state::Recovery,
    #[serde(skip)]
    retention: state::Retention,
}

#[derive(Deserialize)]
#[serde(remote = "state::Ledger")]
struct Ledger {
    #[serde(with = "V1")]
    ballot: Ballot,
    needs_sweep: bool,
    established: bool,
    #[serde(with = "V1")]
    witnessed: Head,
    #[serde(with = "V1")]
    tail: VecDeque<(Head, Record)>,
    #[serde(with = "V1")]
    placement: Placement,
    roster_version: u64,
    #[serde(skip)]
    marks: Option<state::Marks>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "rate::Rate")]
struct Rate {
    minute: u64,
    count: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "committee::Committee")]
struct Committee {
    #[serde(with = "V1")]
    epochs: Vec<committee::Pinned>,
    rivals: Vec<u64>,
    #[serde(with = "V1")]
    rotations: rate::Rate,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "committee::Pinned")]
struct Pinned {
    #[serde(with = "V1")]
    epoch: Arc<Epoch>,
    position: u64,
    holders: u32,
    open: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "votes::Votes")]
struct Votes {
    filter: u64,
    #[serde(with = "serde_bytes")]
    packed: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "decision::Decision")]
struct Decision {
    serial: u64,
    opened_at: u64,
    #[serde(with = "V1")]
    votes: votes::Votes,
    approvals: u32,
    rejections: u32,
    #[serde(with = "V1")]
    quorum: Quorum,
    #[serde(with = "V1")]
    outcome: Outcome,
    opener: u16,
    slot: u32,
    epoch: u64,
    id: Id,
    opened_ms: u64,
    deadline_ms: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "proposal::ProposalState")]
struct ProposalState {
    id: Id,
    slot: u32,
    #[serde(with = "V1")]
    outcome: Outcome,
    #[serde(with = "V1")]
    parent: Arc<Epoch>,
    #[serde(with = "V1")]
    proposal: Signed<Proposal>,
    #[serde(with = "V1")]
    votes: Vec<(Choice, Endorsement)>,
}
