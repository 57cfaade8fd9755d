//! A shard as release 0.1.0 stored it. Never edit a definition.
//!
//! A skipped field came with a later version, and starts at its default.

use crate::state::batch::VoteEffect;
use crate::state::legacy::first_release::{FirstBatch, FirstCommand};
use crate::state::stored::{Image, Row};
use crate::state::votes::{SEAT_VOTE_BITS, SeatVote, Votes};
use crate::state::{self, Serial, Slot, committee, decision, proposal, rate};
use quorate_crypto::Signature;
use quorate_protocol::ledger::{Ballot, Head, Placement, Record};
use quorate_protocol::reply::Outcome;
use quorate_protocol::stored::{Read, Unreadable, V1, Write, layouts};
use quorate_protocol::{
    Choice, Endorsement, Epoch, Id, Link, Open, Proposal, Quorum, Signed, Vote, fleet,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

layouts! {
    every version:
    rate::Rate => Rate,
    committee::Committee => Committee,
}

layouts! {
    old version 1:
    state::Adoption => Adoption,
    state::Salvage => Salvage,
    state::Salvaged => Salvaged,
    state::Ledger => Ledger,
}

#[derive(Deserialize)]
struct Batch {
    time_ms: u64,
    checkpoint: bool,
    commands: Vec<Command>,
}

#[derive(Deserialize)]
enum Command {
    Vote {
        decision: Serial,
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

pub(super) fn decode_batch(bytes: &[u8]) -> Result<FirstBatch, Unreadable> {
    use {FirstCommand::Other, state::Command as Now};
    let Batch { time_ms, checkpoint, commands } = postcard::from_bytes(bytes)?;
    let commands = commands.into_iter().map(|command| match command {
        Command::Vote { decision, seat, weight, choice, signature } => FirstCommand::Vote(
            VoteEffect { decision, seat_vote: SeatVote { seat, choice }, weight },
            signature,
        ),
        Command::Open(open) => FirstCommand::Open(open),
        Command::Propose(proposal) => Other(Now::Propose(proposal)),
        Command::VoteOnProposal(vote) => Other(Now::VoteOnProposal(vote)),
        Command::Found(link) => Other(Now::Found(link)),
        Command::Order(order) => Other(Now::Order(order)),
        Command::Adopt(adoption) => Other(Now::Adopt(adoption)),
        Command::Witnessed { ballot, length } => Other(Now::Witnessed { ballot, length }),
        Command::WitnessBy { roster_version } => Other(Now::WitnessBy { roster_version }),
    });
    Ok(FirstBatch { time_ms, checkpoint, commands: commands.collect() })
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
    #[serde(skip)]
    had_wiped_replica: bool,
}

#[derive(Deserialize)]
#[serde(remote = "state::Salvage")]
struct Salvage {
    #[serde(with = "V1")]
    witnessed: Head,
    #[serde(with = "V1")]
    rest: state::Salvaged,
    generation: u16,
    #[serde(skip)]
    generation_id: Option<quorate_protocol::GenerationId>,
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
struct State<'a> {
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
    #[serde(borrow)]
    decisions: Vec<Decision<'a>>,
    #[serde(with = "V1")]
    proposals: BTreeMap<Serial, Arc<proposal::ProposalState>>,
    next_decision: Serial,
    next_proposal: Serial,
    events: u64,
}

pub(super) fn decode_image(bytes: &[u8]) -> Result<Image, Unreadable> {
    let old: State<'_> = postcard::from_bytes(bytes)?;
    let saved = state::Saved {
        time_ms: old.time_ms,
        generation: old.generation,
        ledger: old.ledger,
        roster: old.roster,
        foundings: old.foundings,
        committees: old.committees,
        proposals: old.proposals,
        next_proposal: old.next_proposal,
        events: old.events,
        ..Default::default()
    };
    let (next_decision, mut open) = (old.next_decision, Vec::new());
    old.decisions.into_iter().for_each(|decision| Row::encode(&decision.into(), 0, &mut open));
    Ok(Image {
        saved,
        next_decision,
        open,
        archived: 0,
        ended: Vec::new(),
        spent: Default::default(),
        events: Default::default(),
    })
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
    epochs: Vec<committee::KeptEpoch>,
    rivals: Vec<Serial>,
    #[serde(with = "V1")]
    rotations: rate::Rate,
    #[serde(skip)]
    usage: state::usage::Usage,
    #[serde(skip)]
    logged: rate::Rate,
}

#[derive(Serialize, Deserialize)]
struct ProposalState {
    id: Id,
    slot: Slot,
    #[serde(with = "V1")]
    outcome: Outcome,
    #[serde(with = "V1")]
    parent: Arc<Epoch>,
    #[serde(with = "V1")]
    proposal: Signed<Proposal>,
    #[serde(with = "V1")]
    votes: Vec<(Choice, Endorsement)>,
}

impl Write<1> for proposal::ProposalState {
    fn write<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { id, slot, outcome, .. } = *self;
        let votes = self.votes.signed().collect();
        let (parent, proposal) = (self.parent.clone(), self.signed());
        ProposalState { id, slot, outcome, parent, proposal, votes }.serialize(to)
    }
}

impl Read<1> for proposal::ProposalState {
    fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let ProposalState { slot, outcome, parent, proposal, votes, .. } =
            ProposalState::deserialize(from)?;
        let mut seen = foldhash::HashSet::default();
        let could_count = |(choice, by): &(Choice, Endorsement)| {
            let is_known = parent.holds(&by.key) || proposal.body.next.holds(&by.key);
            is_known && seen.insert((by.key, *choice as u8))
        };
        if !votes.iter().all(could_count) {
            return Err(serde::de::Error::custom("a stranger's vote, or one twice"));
        }
        Ok(Self { outcome, ..Self::new(slot, parent, proposal, votes) })
    }
}

#[derive(Serialize, Deserialize)]
struct KeptEpoch {
    #[serde(with = "V1")]
    epoch: Arc<Epoch>,
    ledger_position: u64,
    holders: u32,
    open: Vec<u32>,
}

impl<const N: u8> Write<N> for committee::KeptEpoch {
    fn write<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self {
            epoch,
            ledger_position,
            holders,
            open,
            number: _,
            quorum: _,
            long_ids: _,
            clearance_position: _,
            start_of_hash: _,
        } = self.clone();
        KeptEpoch { epoch, ledger_position, holders, open }.serialize(to)
    }
}

impl<const N: u8> Read<N> for committee::KeptEpoch {
    fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let KeptEpoch { epoch, ledger_position, holders, open } = KeptEpoch::deserialize(from)?;
        Ok(Self { holders, open, ..Self::new(epoch, ledger_position) })
    }
}

#[derive(Deserialize)]
struct Decision<'a> {
    serial: Serial,
    opened_at: u64,
    _voter_filter: u64,
    /// Seven bytes each. From the lowest bit: the seat and choice, and the entries since the open.
    #[serde(with = "serde_bytes")]
    votes: &'a [u8],
    approvals: u32,
    rejections: u32,
    #[serde(with = "V1")]
    quorum: Quorum,
    #[serde(with = "V1")]
    outcome: Outcome,
    opener: u16,
    slot: Slot,
    epoch: u64,
    id: Id,
    opened_ms: u64,
    deadline_ms: u64,
}

impl From<Decision<'_>> for decision::Decision {
    fn from(old: Decision<'_>) -> Self {
        let mut votes = Votes::new();
        for &[a, b, c, d, e, f, g] in old.votes.as_chunks().0 {
            let bits = u64::from_le_bytes([a, b, c, d, e, f, g, 0]);
            votes.push(SeatVote::unpack(bits), bits >> SEAT_VOTE_BITS);
        }
        Self {
            approvals: old.approvals,
            rejections: old.rejections,
            quorum: old.quorum,
            outcome: old.outcome,
            rule: None,
            opener: old.opener,
            slot: old.slot,
            epoch: old.epoch,
            ledger_position: 0,
            opened_at: old.opened_at,
            votes,
            serial: old.serial,
            id: old.id,
            opened_ms: old.opened_ms,
            deadline_ms: old.deadline_ms,
            claim: None,
        }
    }
}

pub(in crate::state) fn decode_first_decision(
    bytes: &[u8],
) -> Result<decision::Decision, Unreadable> {
    Ok(postcard::from_bytes::<Decision<'_>>(bytes)?.into())
}
