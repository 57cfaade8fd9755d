//! The state of one shard: its committees, their decisions and proposals, and its ledger.
//!
//! Every request is safe to send twice, so the reply to a request is the reply to its retry. That
//! leaves one path for each:
//!
//! 1. [`ShardState::prepare`] gives the [`Command`] to log, if the request would change anything.
//! 2. [`ShardState::apply`] runs committed commands on every replica. It checks each again, since the log
//!    may have moved on, and skips those that no longer fit.
//! 3. [`ShardState::answer`] says how things stand for the request, and changes nothing.
//!
//! A book holds no signature of a decision, only the log indexes at which they stand. Ended items
//! leave memory at a [checkpoint](ShardState::checkpoint); answers reach them through a [`ArchiveReader`].

mod answer;
mod checkpoint;
mod command;
mod committee;
mod decision;
mod endings;
mod events;
mod governance;
mod ledger;
mod lists;
mod past;
mod proposal;
mod rate;
mod recovery;
mod retention;
mod stored;
mod votes;
mod warm;

pub use answer::Gated;
pub use checkpoint::Checkpoint;
pub use command::{Adoption, Batch, Clocks, Command, LoggedVote, Salvage, Salvaged, Settled};
pub use events::EventRecord;
pub use ledger::Ledger;
pub use past::ArchiveReader;
pub use recovery::MAX_TIME_AHEAD_MS;
pub use retention::PARTS_OF_RETENTION;
pub use stored::FORMAT;

use committee::Committee;
use decision::Decision;
use endings::Endings;
use events::EventRing;
use foldhash::HashMap;
use ledger::Marks;
use proposal::ProposalState;
use quorate_crypto::BulkVerifier;
use quorate_protocol::fleet::{Charter, Roster};
use quorate_protocol::ledger::{EntryId, Placement};
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::{
    Epoch, Generation, Id, Limits, Millis, Name, Request, ShardId, Subject, Terms,
};
use rate::Rate;
use recovery::{Recovery, Times};
use retention::Retention;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A place in the shard's log.
pub type LogIndex = u64;
/// Numbers a shard's decisions and proposals in the order they opened.
pub type Serial = u64;
/// Numbers a shard's committees in the order they were founded.
pub type Slot = u32;

pub struct ShardState {
    saved: Saved,
    limits: Limits,
    fleet_genesis: Arc<Epoch>,
    verifier: Arc<BulkVerifier>,
    slots: HashMap<Name, Slot>,
    serials: HashMap<Id, Serial>,
    /// One entry for each item that is still open.
    deadlines: BTreeSet<(Millis, Serial)>,
    events: EventRing,
}

/// What a checkpoint holds. It is the same on every replica at the same index.
struct Saved {
    /// The greatest time in the log. It only ends things, and goes back only with a new generation.
    time_ms: Millis,
    generation: Generation,
    ledger: Ledger,
    /// Only on the fleet committee's shard.
    roster: Option<Roster>,
    foundings: Rate,
    committees: Vec<Committee>,
    /// In order of their serials.
    decisions: Vec<Decision>,
    proposals: BTreeMap<Serial, ProposalState>,
    next_decision: Serial,
    next_proposal: Serial,
    events: u64,
    endings: Endings,
    recovery: Recovery,
    retention: Retention,
}

/// Proposals take their serials from here up, so that those of decisions are dense.
const FIRST_PROPOSAL: Serial = 1 << 63;

impl ShardState {
    /// The book of a shard whose log is empty.
    pub fn new(
        charter: &Charter,
        first_roster: &Roster,
        shard: ShardId,
        verifier: Arc<BulkVerifier>,
    ) -> Self {
        let saved = Saved {
            time_ms: 0,
            generation: 0,
            ledger: Ledger::new(first_roster.planned(shard)),
            roster: (Name::fleet().shard(charter.shards) == shard).then(|| first_roster.clone()),
            foundings: Rate::default(),
            committees: Vec::new(),
            decisions: Vec::new(),
            proposals: BTreeMap::new(),
            next_decision: 0,
            next_proposal: FIRST_PROPOSAL,
            events: 0,
            endings: Endings::default(),
            recovery: Recovery::default(),
            retention: Retention::default(),
        };
        Self {
            saved,
            limits: charter.limits,
            fleet_genesis: Arc::new(charter.fleet_genesis()),
            verifier,
            slots: HashMap::default(),
            serials: HashMap::default(),
            deadlines: BTreeSet::new(),
            events: EventRing::default(),
        }
    }

    /// The command that would carry out `request`, unless it is a read, a retry or refused.
    pub fn prepare(&self, request: &Request, clocks: Clocks) -> Option<Command> {
        let now = self.no_earlier(clocks);
        // Only the log's time makes a request too late, and that refusal is the one that is final.
        let has_lapsed =
            |terms: &Terms| (self.saved.time_ms + 1..=now.reached_ms).contains(&terms.submit_by_ms);
        match request {
            Request::Vote(vote) if vote.subject == Subject::Decision => self.prepare_vote(vote),
            Request::Open(open) if has_lapsed(&open.body.terms) => Some(Command::Tick),
            Request::Propose(proposal) if has_lapsed(&proposal.body.terms) => Some(Command::Tick),
            Request::Vote(vote) => {
                let is_new = self.proposal_of(vote.committee, &vote.id)?.check_vote(vote)
                    == Ok(Novelty::New);
                is_new.then(|| Command::VoteOnProposal(Box::new(vote.clone())))
            }
            Request::Open(open) => self
                .check_open(&open.body, &open.body.id(), now)
                .ok()
                .map(|_| Command::Open(open.clone())),
            Request::Propose(proposal) => self
                .check_proposal(&proposal.body, now)
                .ok()
                .map(|_| Command::Propose(proposal.clone())),
            Request::Found(link) => self
                .check_founding(link.epoch(), now.reached_ms)
                .ok()
                .map(|()| Command::Found(link.clone())),
            Request::Order(order) => {
                self.check_order(order, now.reached_ms).ok().map(|_| Command::Order(order.clone()))
            }
            _ => None,
        }
    }

    /// Applies a leader's first entry. After an election by every replica, the log may be older
    /// than what was reported.
    pub fn apply_election(&mut self, entry: EntryId, unanimous: bool) {
        self.saved.ledger.enter(entry);
        if unanimous {
            self.saved.ledger.require_sweep();
            self.saved.recovery.elections += u64::from(self.saved.ledger.has_marks());
        }
    }

    /// Applies an entry that changes the shard's replicas.
    pub fn apply_placement(&mut self, entry: EntryId, placement: Placement) {
        self.saved.ledger.enter(entry);
        self.saved.ledger.place(placement);
    }

    /// Applies an entry that holds a batch.
    pub fn apply(&mut self, entry: EntryId, batch: Batch) {
        if !batch.is_v1 && !self.saved.ledger.has_marks() {
            self.leave_v1();
        }
        self.saved.ledger.enter(entry);
        let index = entry.index;
        let times = Times { before_ms: self.saved.time_ms, clocks_ms: batch.clocks.likely_ms };
        self.advance_time(batch.clocks.reached_ms);
        self.warm_commands(&batch.commands);
        for command in batch.commands {
            match command {
                Command::Vote { decision, seat, weight, choice, .. } => {
                    self.apply_vote(index, decision, seat, weight, choice)
                }
                Command::Open(open) => self.apply_open(index, &open.body, batch.clocks),
                Command::Propose(proposal) => self.apply_proposal(*proposal, batch.clocks),
                Command::VoteOnProposal(vote) => self.apply_proposal_vote(&vote),
                Command::Found(link) => self.apply_founding(link),
                Command::Order(order) => self.apply_order(order),
                Command::RosterReceipt(receipt) => self.apply_roster_receipt(*receipt),
                Command::Adopt(adoption) => self.apply_adoption(*adoption, times),
                Command::Witnessed { ballot, length } => {
                    self.saved.ledger.mark_witnessed(ballot, length);
                    self.forget_passed_gates();
                }
                Command::WitnessBy { roster_version } => {
                    self.saved.ledger.witness_by(roster_version)
                }
                Command::Stage { ballot, piece } => self.apply_stage(ballot, *piece),
                Command::Mark { lease_ms } => self.apply_mark(lease_ms),
                Command::Age { lived_ms, retention_ms } => {
                    self.saved.retention.grow_older(self.saved.time_ms, lived_ms, retention_ms)
                }
                Command::Tick => {}
                Command::SetTimeBack => self.apply_time_set_back(times),
            }
        }
    }

    /// A new shard passes through here too, at its first entry.
    fn leave_v1(&mut self) {
        let saved = &mut self.saved;
        saved.ledger.marks = Some(Marks::default());
        saved.retention = Retention::inheriting(saved.time_ms);
        saved.recovery.used.extend(0..saved.generation);
        if saved.generation > 0 {
            saved.recovery.add_gap(0, saved.time_ms, GapCause::Loss);
        }
    }

    /// The clocks, or the log's time where that is later.
    fn no_earlier(&self, Clocks { reached_ms, likely_ms }: Clocks) -> Clocks {
        let reached_ms = reached_ms.max(self.saved.time_ms);
        Clocks { reached_ms, likely_ms: likely_ms.max(reached_ms) }
    }

    /// The greatest time in the log.
    pub fn time_ms(&self) -> Millis {
        self.saved.time_ms
    }

    fn advance_time(&mut self, time_ms: Millis) {
        self.saved.time_ms = self.saved.time_ms.max(time_ms);
        while let Some(&(deadline, serial)) = self.deadlines.first()
            && deadline <= self.saved.time_ms
        {
            if serial >= FIRST_PROPOSAL {
                self.end_proposal(serial, Outcome::Expired);
            } else {
                self.end_decision(
                    self.find_decision(serial).expect("open decisions are in memory"),
                    Outcome::Expired,
                );
            }
        }
    }

    /// When the next item expires. It does so only once an entry carries that time.
    pub fn next_deadline(&self) -> Option<Millis> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    pub fn ledger(&self) -> &Ledger {
        &self.saved.ledger
    }

    /// Decisions and proposals that are open.
    pub fn open_items(&self) -> usize {
        self.deadlines.len()
    }

    /// Decisions and proposals in memory, open or not.
    pub fn resident_items(&self) -> usize {
        self.serials.len()
    }

    /// Epochs in memory, live ones included.
    pub fn resident_epochs(&self) -> usize {
        self.saved.committees.iter().map(Committee::resident_epochs).sum()
    }

    fn committee(&self, slot: Slot) -> &Committee {
        &self.saved.committees[slot as usize]
    }

    fn committee_mut(&mut self, slot: Slot) -> &mut Committee {
        &mut self.saved.committees[slot as usize]
    }

    /// Derives the lookup tables from the state.
    fn reindex(&mut self) {
        let Saved { committees, decisions, proposals, .. } = &self.saved;
        let founded = (0..).zip(committees).filter(|(_, committee)| committee.is_founded());
        self.slots =
            founded.map(|(slot, committee)| (committee.live().epoch.committee(), slot)).collect();
        let items = decisions.iter().map(|it| (it.id, it.serial, it.outcome, it.deadline_ms));
        let items = items.chain(
            proposals.iter().map(|(serial, it)| (it.id, *serial, it.outcome, it.deadline_ms())),
        );
        self.serials = items.clone().map(|(id, serial, ..)| (id, serial)).collect();
        let open = items.filter(|(_, _, outcome, _)| *outcome == Outcome::Open);
        self.deadlines = open.map(|(_, serial, _, deadline)| (deadline, serial)).collect();
    }
}

/// Whether an acceptable vote has been counted already.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Novelty {
    New,
    Counted,
}
