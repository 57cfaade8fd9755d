//! The types of a shard, as release 0.2.0 laid them out. Types that are not here have the layout of version 1.
//!
//! Never edit a definition. A skipped field came with a later version, and starts at its default.

use crate::state::ids::Spent;
use crate::state::stored::effects::Effects;
use crate::state::{self, Serial, proposal, retention, time_lock};
use quorate_protocol::ledger::{Ballot, EntryId, Head, Placement, Record};
use quorate_protocol::stored::{Read, Unreadable, V1, V2, Write, layouts};
use quorate_protocol::{Epoch, Link, Proposal, Signed, Vote, fleet, reply};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteBuf;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

layouts! {
    old version 2:
    state::Command => Command,
}

layouts! {
    version 2:
    state::Clocks => Clocks,
    state::Adoption => Adoption,
    state::Salvage => Salvage,
    state::Salvaged => Salvaged,
    state::Ledger => Ledger,
    state::Marks => Marks,
    state::Endings => Endings,
    state::Recovery => Recovery,
    state::Retention => Retention,
    retention::Cohort => Cohort,
    retention::Horizon => Horizon,
    time_lock::Timer => Timer,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "time_lock::Timer")]
struct Timer {
    approved_ms: u64,
    counted_from_ms: u64,
    served_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct ProposalState(
    #[serde(with = "V1")] proposal::ProposalState,
    #[serde(with = "V2")] Option<time_lock::Timer>,
);

impl Write<2> for proposal::ProposalState {
    fn write<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        ProposalState(self.clone(), self.timer).serialize(to)
    }
}

impl Read<2> for proposal::ProposalState {
    fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        ProposalState::deserialize(from).map(|ProposalState(rest, timer)| Self { timer, ..rest })
    }
}

#[derive(Deserialize)]
struct Batch {
    effects: Effects,
    #[serde(with = "V2")]
    commands: Vec<state::Command>,
}

/// Decodes a batch of this version. Also returns the bytes that follow it.
pub(super) fn decode_batch(bytes: &[u8]) -> Result<(state::Batch, &[u8]), Unreadable> {
    let (Batch { effects, commands }, evidence) = postcard::take_from_bytes(bytes)?;
    Ok((effects.with(commands), evidence))
}

/// Each second, and its fingerprints in eight bytes each.
pub(super) fn write_spent<S: Serializer>(spent: &Spent, to: S) -> Result<S::Ok, S::Error> {
    let bytes =
        |all: Vec<u64>| ByteBuf::from(Vec::from_iter(all.iter().flat_map(|it| it.to_le_bytes())));
    (
        spent.complete_after_ms,
        Vec::from_iter(spent.sorted().map(|(second, all)| (second, bytes(all)))),
    )
        .serialize(to)
}

pub(super) fn read_spent<'de, D: Deserializer<'de>>(from: D) -> Result<Spent, D::Error> {
    let numbers =
        |bytes: ByteBuf| bytes.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)).collect();
    let (complete_after_ms, seconds) = <(u64, Vec<(u64, ByteBuf)>)>::deserialize(from)?;
    Ok(Spent::from_sorted(
        complete_after_ms,
        seconds.into_iter().map(|(second, bytes)| (second, numbers(bytes))),
    ))
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "state::Clocks")]
struct Clocks {
    reached_ms: u64,
    likely_ms: u64,
    #[serde(skip)]
    uptime_ms: u64,
}

#[derive(Deserialize)]
#[serde(remote = "state::Command")]
enum Command {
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
    Restored {
        #[serde(skip)]
        taken_ms: u64,
        until_ms: u64,
    },
    Prove(#[serde(with = "V2")] Arc<Link>),
    Served {
        span_ms: u64,
    },
    Limits(#[serde(with = "V2")] quorate_protocol::Limits),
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
    had_wiped_replica: bool,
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
    #[serde(skip)]
    generation_id: Option<quorate_protocol::GenerationId>,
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
    #[serde(skip)]
    has_ticks: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "state::Endings")]
struct Endings {
    gates: BTreeMap<Serial, u64>,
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
    settled_ms: u64,
    doubted_decisions: Serial,
    doubted_proposals: Serial,
    #[serde(with = "V2")]
    gaps: Vec<reply::Gap>,
    continuity: crate::state::lineage::Continuity,
    #[serde(with = "V2")]
    staged: Option<(Ballot, state::Salvaged)>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "state::Retention")]
struct Retention {
    age_ms: u64,
    aged_at_ms: u64,
    ids_linger_ms: u64,
    #[serde(with = "V2")]
    released: retention::Horizon,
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
