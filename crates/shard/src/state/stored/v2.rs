//! A book as this release stores it. Types that are not here have the layout of version 1.

use crate::state::{self, committee, decision, proposal, rate, retention};
use quorate_crypto::Signature;
use quorate_protocol::ledger::{Ballot, EntryId, Head, Placement, Record};
use quorate_protocol::stored::{V2, layouts};
use quorate_protocol::{Choice, Epoch, Link, Open, Proposal, Signed, Vote, fleet, reply};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

layouts! {
    version 2:
    state::Batch => Batch,
    state::Clocks => Clocks,
    state::Settled => Settled,
    state::Command => Command,
    state::Adoption => Adoption,
    state::Salvage => Salvage,
    state::Salvaged => Salvaged,
    state::Saved => Saved,
    state::Ledger => Ledger,
    state::Marks => Marks,
    state::Endings => Endings,
    state::Recovery => Recovery,
    state::Retention => Retention,
    retention::Cohort => Cohort,
    retention::Horizon => Horizon,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "state::Batch")]
struct Batch {
    #[serde(with = "V2")]
    clocks: state::Clocks,
    #[serde(with = "V2")]
    checkpoint: Option<state::Settled>,
    #[serde(with = "V2")]
    commands: Vec<state::Command>,
    #[serde(skip)]
    is_v1: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "state::Clocks")]
struct Clocks {
    reached_ms: u64,
    likely_ms: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "state::Settled")]
struct Settled {
    index: u64,
    time_ms: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "state::Command")]
enum Command {
    Vote {
        decision: u64,
        seat: u16,
        weight: u16,
        #[serde(with = "V2")]
        choice: Choice,
        signature: Signature,
    },
    Open(#[serde(with = "V2")] Box<Signed<Open>>),
    Propose(#[serde(with = "V2")] Box<Signed<Proposal>>),
    VoteOnProposal(#[serde(with = "V2")] Box<Vote>),
    Found(#[serde(with = "V2")] Arc<Link>),
    Order(#[serde(with = "V2")] Arc<fleet::SignedOrder>),
    Adopt(#[serde(with = "V2")] Box<state::Adoption>),
    Witnessed {
        #[serde(with = "V2")]
        ballot: Ballot,
        length: u64,
    },
    WitnessBy {
        roster_version: u64,
    },
    Stage {
        #[serde(with = "V2")]
        ballot: Ballot,
        #[serde(with = "V2")]
        piece: Box<state::Salvaged>,
    },
    Mark {
        lease_ms: u64,
    },
    Age {
        lived_ms: u64,
        retention_ms: u64,
    },
    SetTimeBack,
    Tick,
    RosterReceipt(#[serde(with = "V2")] Box<fleet::RosterReceipt>),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "state::Adoption")]
struct Adoption {
    #[serde(with = "V2")]
    ballot: Ballot,
    #[serde(with = "V2")]
    placement: Placement,
    found: u64,
    had_intact_quorum: bool,
    #[serde(with = "V2")]
    salvage: Option<state::Salvage>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "state::Salvage")]
struct Salvage {
    #[serde(with = "V2")]
    witnessed: Head,
    #[serde(with = "V2")]
    rest: state::Salvaged,
    generation: u16,
    generations: Vec<u16>,
    #[serde(with = "V2")]
    placement: Placement,
    roster_version: u64,
    #[serde(with = "V2")]
    roster: Option<fleet::Roster>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "state::Salvaged")]
struct Salvaged {
    #[serde(with = "V2")]
    tail: Vec<Record>,
    #[serde(with = "V2")]
    epochs: Vec<Arc<Epoch>>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "state::Saved")]
struct Saved {
    time_ms: u64,
    generation: u16,
    #[serde(with = "V2")]
    ledger: state::Ledger,
    #[serde(with = "V2")]
    roster: Option<fleet::Roster>,
    #[serde(with = "V2")]
    foundings: rate::Rate,
    #[serde(with = "V2")]
    committees: Vec<committee::Committee>,
    #[serde(with = "V2")]
    decisions: Vec<decision::Decision>,
    #[serde(with = "V2")]
    proposals: BTreeMap<u64, proposal::ProposalState>,
    next_decision: u64,
    next_proposal: u64,
    events: u64,
    #[serde(with = "V2")]
    endings: state::Endings,
    #[serde(with = "V2")]
    recovery: state::Recovery,
    #[serde(with = "V2")]
    retention: state::Retention,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "state::Ledger")]
struct Ledger {
    #[serde(with = "V2")]
    ballot: Ballot,
    needs_sweep: bool,
    established: bool,
    #[serde(with = "V2")]
    witnessed: Head,
    #[serde(with = "V2")]
    tail: VecDeque<(Head, Record)>,
    #[serde(with = "V2")]
    placement: Placement,
    roster_version: u64,
    #[serde(with = "V2")]
    marks: Option<state::Marks>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "state::Marks")]
struct Marks {
    #[serde(with = "V2")]
    entry: EntryId,
    first_of_term: Option<u64>,
    is_owed: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "state::Endings")]
struct Endings {
    gates: BTreeMap<u64, u64>,
    leased_until_ms: u64,
    lease_position: u64,
    wants_lease: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "state::Recovery")]
struct Recovery {
    used: BTreeSet<u16>,
    position: u64,
    elections: u64,
    doubted_decisions: u64,
    doubted_proposals: u64,
    #[serde(with = "V2")]
    gaps: Vec<reply::Gap>,
    #[serde(with = "V2")]
    staged: Option<(Ballot, state::Salvaged)>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "state::Retention")]
struct Retention {
    age_ms: u64,
    aged_at_ms: u64,
    #[serde(with = "V2")]
    fresh: Option<retention::Horizon>,
    #[serde(with = "V2")]
    cohorts: VecDeque<retention::Cohort>,
    forgotten_before: u64,
    #[serde(with = "V2")]
    forgotten: retention::Horizon,
    #[serde(with = "V2")]
    inherited: retention::Horizon,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "retention::Cohort")]
struct Cohort {
    began_ms: u64,
    stamp: u64,
    since_ms: u64,
    #[serde(with = "V2")]
    horizon: retention::Horizon,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "retention::Horizon")]
struct Horizon {
    submit_by_ms: u64,
    opened_ms: u64,
}
