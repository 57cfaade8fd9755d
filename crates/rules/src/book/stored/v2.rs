//! A book as this release stores it. Types that are not here have the layout of version 1.

use crate::book::{self, committee, decision, proposal, rate, retention};
use crate::ledger::{Ballot, EntryId, Head, Placement, Record};
use crate::stored::{V2, layouts};
use crate::{Choice, Epoch, Link, Open, Proposal, Signed, Vote, fleet, reply};
use quorate_crypto::{Hash, Signature};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

layouts! {
    version 2:
    book::Batch => Batch,
    book::Clocks => Clocks,
    book::Settled => Settled,
    book::Command => Command,
    book::Adoption => Adoption,
    book::Salvage => Salvage,
    book::Salvaged => Salvaged,
    book::State => State,
    book::Ledger => Ledger,
    book::Marks => Marks,
    book::Endings => Endings,
    book::Recovery => Recovery,
    book::Retention => Retention,
    retention::Cohort => Cohort,
    retention::Horizon => Horizon,
    reply::Gap => Gap,
    reply::GapCause => GapCause,
    fleet::Roster => Roster,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "book::Batch")]
struct Batch {
    #[serde(with = "V2")]
    clocks: book::Clocks,
    #[serde(with = "V2")]
    checkpoint: Option<book::Settled>,
    #[serde(with = "V2")]
    commands: Vec<book::Command>,
    #[serde(skip)]
    is_v1: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "book::Clocks")]
struct Clocks {
    reached_ms: u64,
    likely_ms: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "book::Settled")]
struct Settled {
    index: u64,
    time_ms: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "book::Command")]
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
    Adopt(#[serde(with = "V2")] Box<book::Adoption>),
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
        piece: Box<book::Salvaged>,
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
#[serde(remote = "book::Adoption")]
struct Adoption {
    #[serde(with = "V2")]
    ballot: Ballot,
    #[serde(with = "V2")]
    placement: Placement,
    found: u64,
    had_intact_quorum: bool,
    #[serde(with = "V2")]
    salvage: Option<book::Salvage>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "book::Salvage")]
struct Salvage {
    #[serde(with = "V2")]
    witnessed: Head,
    #[serde(with = "V2")]
    rest: book::Salvaged,
    generation: u16,
    generations: Vec<u16>,
    #[serde(with = "V2")]
    placement: Placement,
    roster_version: u64,
    #[serde(with = "V2")]
    roster: Option<fleet::Roster>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "book::Salvaged")]
struct Salvaged {
    #[serde(with = "V2")]
    tail: Vec<Record>,
    #[serde(with = "V2")]
    epochs: Vec<Arc<Epoch>>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "book::State")]
struct State {
    time_ms: u64,
    generation: u16,
    #[serde(with = "V2")]
    ledger: book::Ledger,
    #[serde(with = "V2")]
    roster: Option<fleet::Roster>,
    #[serde(with = "V2")]
    foundings: rate::Rate,
    #[serde(with = "V2")]
    committees: Vec<committee::Committee>,
    #[serde(with = "V2")]
    decisions: Vec<decision::Decision>,
    #[serde(with = "V2")]
    proposals: BTreeMap<u64, proposal::Rotation>,
    next_decision: u64,
    next_proposal: u64,
    events: u64,
    #[serde(with = "V2")]
    endings: book::Endings,
    #[serde(with = "V2")]
    recovery: book::Recovery,
    #[serde(with = "V2")]
    retention: book::Retention,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "book::Ledger")]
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
    marks: Option<book::Marks>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "book::Marks")]
struct Marks {
    #[serde(with = "V2")]
    entry: EntryId,
    first_of_term: Option<u64>,
    is_owed: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "book::Endings")]
struct Endings {
    gates: BTreeMap<u64, u64>,
    leased_until_ms: u64,
    lease_position: u64,
    wants_lease: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "book::Recovery")]
struct Recovery {
    used: BTreeSet<u16>,
    position: u64,
    elections: u64,
    doubted_decisions: u64,
    doubted_proposals: u64,
    #[serde(with = "V2")]
    gaps: Vec<reply::Gap>,
    #[serde(with = "V2")]
    staged: Option<(Ballot, book::Salvaged)>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "book::Retention")]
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

#[derive(Serialize, Deserialize)]
#[serde(remote = "reply::Gap")]
struct Gap {
    from_ms: u64,
    until_ms: u64,
    #[serde(with = "V2")]
    cause: reply::GapCause,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "reply::GapCause")]
enum GapCause {
    Retention,
    Loss,
    Restart,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "fleet::Roster")]
struct Roster {
    changes: Vec<Hash>,
    #[serde(with = "V2")]
    nodes: Vec<fleet::Node>,
    next_id: u32,
    replicas: u32,
    #[serde(with = "V2")]
    plan: fleet::Plan,
    retention_ms: Option<u64>,
}
