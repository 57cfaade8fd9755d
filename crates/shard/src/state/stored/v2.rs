//! A shard as this release stores it. Types that are not here have the layout of version 1.

use super::Image;
use crate::state::batch::{OpenEffect, VoteEffect};
use crate::state::ids::Spent;
use crate::state::votes::{SEAT_VOTE_BITS, SeatVote};
use crate::state::{self, Serial, Slot, committee, proposal, rate, retention, time_lock};
use quorate_protocol::ledger::{Ballot, EntryId, Head, Placement, Record};
use quorate_protocol::stored::{Read, Unreadable, V1, V2, Write, layouts};
use quorate_protocol::{Epoch, Id, Link, Proposal, Signed, Vote, fleet, reply};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteBuf;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

layouts! {
    version 2:
    Image => StoredImage,
    state::Clocks => Clocks,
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

#[derive(Serialize, Deserialize)]
struct Batch {
    #[serde(with = "V2")]
    clocks: state::Clocks,
    settled_before_reached_ms: u64,
    checkpoint: Option<u64>,
    /// The highest serial that a vote names.
    newest: u64,
    /// How far before that its decision opened; and its seat and choice, under its weight less one.
    votes: Vec<(u64, u32)>,
    opens: Vec<Open>,
    #[serde(with = "V2")]
    commands: Vec<state::Command>,
}

#[derive(Serialize, Deserialize)]
struct Open {
    id: Id,
    slot: Slot,
    epoch: u64,
    opener: u16,
    deadline_after_submit_by_ms: u64,
    payload_bytes: u32,
}

pub(super) fn encode_batch(batch: &state::Batch, to: &mut Vec<u8>) {
    let newest = batch.votes.iter().map(|vote| vote.decision.0).max().unwrap_or(0);
    let vote = |&VoteEffect { decision, seat_vote, weight }| {
        (
            newest - decision.0,
            u32::from(weight.wrapping_sub(1)) << SEAT_VOTE_BITS | u32::from(seat_vote.pack()),
        )
    };
    let open = |&OpenEffect { id, slot, epoch, opener, deadline_ms, payload_bytes }| {
        let deadline_after_submit_by_ms = deadline_ms.wrapping_sub(id.submit_by_ms());
        Open { id, slot, epoch, opener, deadline_after_submit_by_ms, payload_bytes }
    };
    let stored = Batch {
        clocks: batch.clocks,
        settled_before_reached_ms: batch.clocks.reached_ms.saturating_sub(batch.settled_ms),
        checkpoint: batch.checkpoint,
        newest,
        votes: batch.votes.iter().map(vote).collect(),
        opens: batch.opens.iter().map(open).collect(),
        commands: batch.commands.clone(),
    };
    *to = postcard::to_extend(&stored, std::mem::take(to)).expect("stored values serialise");
}

/// Also returns the bytes that follow it.
pub(super) fn decode_batch(bytes: &[u8]) -> Result<(state::Batch, &[u8]), Unreadable> {
    let (stored, evidence) = postcard::take_from_bytes(bytes)?;
    let Batch { clocks, settled_before_reached_ms, checkpoint, newest, votes, opens, commands } =
        stored;
    let settled_ms = clocks.reached_ms.saturating_sub(settled_before_reached_ms);
    let vote = |(before, bits): (u64, u32)| VoteEffect {
        decision: Serial(newest.wrapping_sub(before)),
        seat_vote: SeatVote::unpack(bits.into()),
        weight: ((bits >> SEAT_VOTE_BITS) as u16).wrapping_add(1),
    };
    let open = |Open { id, slot, epoch, opener, deadline_after_submit_by_ms, payload_bytes }| {
        let deadline_ms = id.submit_by_ms().wrapping_add(deadline_after_submit_by_ms);
        OpenEffect { id, slot, epoch, opener, deadline_ms, payload_bytes }
    };
    let (votes, opens) =
        (votes.into_iter().map(vote).collect(), opens.into_iter().map(open).collect());
    Ok((state::Batch { clocks, settled_ms, checkpoint, votes, opens, commands }, evidence))
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Image")]
struct StoredImage {
    #[serde(with = "V2")]
    saved: state::Saved,
    next_decision: Serial,
    #[serde(with = "serde_bytes")]
    open: Vec<u8>,
    archived: u64,
    #[serde(with = "serde_bytes")]
    ended: Vec<u8>,
    #[serde(serialize_with = "write_spent", deserialize_with = "read_spent")]
    spent: Spent,
}

/// Each second, and its fingerprints in eight bytes each.
fn write_spent<S: Serializer>(spent: &Spent, to: S) -> Result<S::Ok, S::Error> {
    let bytes =
        |all: Vec<u64>| ByteBuf::from(Vec::from_iter(all.iter().flat_map(|it| it.to_le_bytes())));
    (
        spent.complete_after_ms,
        Vec::from_iter(spent.sorted().map(|(second, all)| (second, bytes(all)))),
    )
        .serialize(to)
}

fn read_spent<'de, D: Deserializer<'de>>(from: D) -> Result<Spent, D::Error> {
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
}

#[derive(Serialize, Deserialize)]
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
    proposals: BTreeMap<Serial, proposal::ProposalState>,
    next_proposal: Serial,
    events: u64,
    #[serde(with = "V2")]
    endings: state::Endings,
    #[serde(with = "V2")]
    recovery: state::Recovery,
    #[serde(with = "V2")]
    retention: state::Retention,
    #[serde(with = "V2")]
    limits: Option<quorate_protocol::Limits>,
    long_ids: state::usage::LongIds,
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
    continuity: crate::state::streams::Continuity,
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
