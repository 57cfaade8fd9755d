//! What has left memory: archived items, old links, and the signatures in the log.

use super::checkpoint::Item;
use super::{Batch, Command, Decision, LogIndex, ProposalState, ShardState, Slot};
use quorate_protocol::proof::{Certificate, Receipt};
use quorate_protocol::reply::Outcome;
use quorate_protocol::stored::Unreadable;
use quorate_protocol::{
    Choice, Endorsement, Epoch, EpochNumber, Failure, Id, Link, Name, Refusal, Subject, Unknown,
};
use std::borrow::Cow;
use std::sync::Arc;

/// An id does not say which epoch its proposal made, so only the newest links are searched for it.
const WINNERS_SEARCHED: usize = 64;

/// The host's disk, as a book reads it. Only answers depend on it, never the state.
pub trait ArchiveReader {
    /// The record that a checkpoint archived.
    fn archived(&self, slot: Slot, id: &Id) -> Result<Option<Vec<u8>>, Failure>;
    /// The committee's first `limit` archived records after `after`, by stamp and then hash.
    fn archived_after(
        &self,
        slot: Slot,
        after: Option<&Id>,
        limit: usize,
    ) -> Result<Vec<Vec<u8>>, Failure>;
    /// Those of the links `first..=last` that have passed the gate.
    fn links(
        &self,
        committee: Name,
        first: EpochNumber,
        last: EpochNumber,
    ) -> Result<Vec<Arc<Link>>, Failure>;
    fn link(&self, committee: Name, number: EpochNumber) -> Result<Option<Arc<Link>>, Failure> {
        Ok(self.links(committee, number, number)?.pop())
    }
    fn batch(&self, index: LogIndex) -> Result<Batch, Failure>;
    /// Whether the log still has its first entry.
    fn is_whole(&self) -> bool;
    /// Reports a record that the host read intact, and gives what to answer.
    fn unreadable(&self, why: Unreadable) -> Failure;
    /// Signs with the node's key.
    fn receipt(&self, message: &[u8]) -> Receipt;
}

/// A decision with its captured epoch, and the ledger position that reveals them.
pub(super) struct Found<'a> {
    pub decision: Cow<'a, Decision>,
    pub captured: Cow<'a, Arc<Epoch>>,
    pub reveals: u64,
}

pub(super) fn decode(past: &impl ArchiveReader, record: &[u8]) -> Result<Item<'static>, Failure> {
    Item::decode(record).map_err(|why| past.unreadable(why))
}

/// A link that the fleet is known to have witnessed, though this node's copy may still lag.
pub(super) fn witnessed_link(
    past: &impl ArchiveReader,
    committee: Name,
    number: EpochNumber,
) -> Result<Arc<Link>, Failure> {
    Ok(past.link(committee, number)?.ok_or(Unknown::Busy)?)
}

/// Reads witnessed links for a page. Finding a link costs many reads and its neighbours one each,
/// so this reads further ahead for as long as the caller goes in order.
pub(super) struct ReadAhead<'a, P> {
    past: &'a P,
    committee: Name,
    first: EpochNumber,
    run: Vec<Arc<Link>>,
}

impl<'a, P: ArchiveReader> ReadAhead<'a, P> {
    const LONGEST_RUN: u64 = 64;

    pub fn new(past: &'a P, committee: Name) -> Self {
        Self { past, committee, first: 0, run: Vec::new() }
    }

    pub fn link(&mut self, number: EpochNumber) -> Result<Arc<Link>, Failure> {
        let held = self.first..self.first + self.run.len() as u64;
        if !held.contains(&number) {
            let doubled = (2 * self.run.len() as u64).clamp(1, Self::LONGEST_RUN);
            let length = if number == held.end { doubled } else { 1 };
            self.run = self.past.links(self.committee, number, number + length - 1)?;
            self.first = number;
        }
        Ok(self.run.get((number - self.first) as usize).ok_or(Unknown::Busy)?.clone())
    }
}

impl ShardState {
    fn retired(
        &self,
        committee: Name,
        id: &Id,
        past: &impl ArchiveReader,
    ) -> Result<Option<Item<'static>>, Failure> {
        let record = past.archived(self.slot_of(committee)?, id)?;
        record.map(|record| decode(past, &record)).transpose()
    }

    pub(super) fn recall_decision(
        &self,
        committee: Name,
        id: &Id,
        past: &impl ArchiveReader,
    ) -> Result<Option<Found<'_>>, Failure> {
        if let Some((decision, _)) = self.decision_of(committee, id) {
            let pinned = self.committee(decision.slot).pinned(decision.epoch);
            let captured = Cow::Borrowed(&pinned.epoch);
            return Ok(Some(Found {
                decision: Cow::Borrowed(decision),
                captured,
                reveals: pinned.position.max(self.gate_of(decision.serial)),
            }));
        }
        if self.could_be_accepted(id) {
            self.slot_of(committee)?;
            return Ok(None);
        }
        let Some(Item::Decision(decision)) = self.retired(committee, id, past)? else {
            return Ok(None);
        };
        let captured = Cow::Owned(witnessed_link(past, committee, decision.epoch)?.epoch().clone());
        Ok(Some(Found { decision, captured, reveals: 0 }))
    }

    pub(super) fn recall_proposal(
        &self,
        committee: Name,
        id: &Id,
        past: &impl ArchiveReader,
    ) -> Result<Option<Cow<'_, ProposalState>>, Failure> {
        if let Some(rotation) = self.proposal_of(committee, id) {
            return Ok(Some(Cow::Borrowed(rotation)));
        }
        if let Some(Item::Proposal(rotation)) = self.retired(committee, id, past)? {
            return Ok(Some(rotation));
        }
        // Whoever waited on a winner while its shard was lost must not hear that it was interrupted.
        if id.generation() != self.saved.generation {
            let live = self.committee(self.slot_of(committee)?).live().epoch.number();
            for number in (2..=live).rev().take(WINNERS_SEARCHED) {
                if let Some(winner) = self.recall_winner(committee, number, id, past)? {
                    return Ok(Some(Cow::Owned(winner)));
                }
            }
        }
        Ok(None)
    }

    /// The chain outlasts a retention and a rebuild, so a retried winner says "executed" for ever.
    pub(super) fn recall_winner(
        &self,
        committee: Name,
        number: EpochNumber,
        id: &Id,
        past: &impl ArchiveReader,
    ) -> Result<Option<ProposalState>, Failure> {
        let link = past.link(committee, number)?;
        let Some(Link::Rotation { proposal, approvals, .. }) = link.as_deref() else {
            return Ok(None);
        };
        if proposal.body.id() != *id {
            return Ok(None);
        }
        Ok(Some(ProposalState {
            id: *id,
            slot: self.slot_of(committee)?,
            outcome: Outcome::Executed,
            parent: witnessed_link(past, committee, number - 1)?.epoch().clone(),
            proposal: proposal.clone(),
            votes: approvals.iter().map(|by| (Choice::Approve, *by)).collect(),
        }))
    }

    /// A decision with such an id is in memory, or has never opened.
    pub(super) fn could_be_accepted(&self, id: &Id) -> bool {
        id.submit_by_ms() > self.saved.time_ms && id.generation() == self.saved.generation
    }

    /// Why an item that was not found may have existed, if it may.
    pub(super) fn ignorance(
        &self,
        subject: Subject,
        id: &Id,
        past: &impl ArchiveReader,
    ) -> Option<Refusal> {
        let may_be_dropped = (1..=self.horizon(past).submit_by_ms).contains(&id.submit_by_ms())
            && (subject == Subject::Proposal || !self.could_be_accepted(id));
        if may_be_dropped {
            return Some(Refusal::PastRetention);
        }
        let may_be_lost = self.saved.generation != 0 && id.generation() != self.saved.generation;
        may_be_lost.then_some(Refusal::Interrupted)
    }

    /// Why there is no item with this id.
    pub(super) fn absence(&self, subject: Subject, id: &Id, past: &impl ArchiveReader) -> Refusal {
        self.ignorance(subject, id, past).unwrap_or(Refusal::NoSuchItem)
    }
}

impl Found<'_> {
    /// Collects the decision's request and signatures from the log.
    pub fn certificate(&self, past: &impl ArchiveReader) -> Result<Certificate, Failure> {
        let Self { decision, captured, .. } = self;
        let open =
            past.batch(decision.opened_at)?.commands.into_iter().find_map(
                |command| match command {
                    Command::Open(open) if open.body.id() == decision.id => Some(*open),
                    _ => None,
                },
            );
        let open = open.expect("a decision's open stands at the index that it records");
        let message = Certificate::receipt_message(
            &open.body,
            captured,
            decision.opened_ms,
            decision.outcome,
        );
        let mut certificate = Certificate {
            open,
            epoch: Arc::clone(captured),
            opened_ms: decision.opened_ms,
            outcome: decision.outcome,
            approvals: Vec::new(),
            rejections: Vec::new(),
            withdrawal: None,
            receipt: past.receipt(&message),
        };
        for votes in Vec::from_iter(decision.votes.iter()).chunk_by(|a, b| a.offset == b.offset) {
            let batch = past.batch(decision.opened_at + votes[0].offset)?;
            for vote in votes {
                let signature = batch.commands.iter().find_map(|command| match *command {
                    Command::Vote { decision: serial, seat, choice, signature, .. } => {
                        ((serial, seat, choice) == (decision.serial, vote.seat, vote.choice))
                            .then_some(signature)
                    }
                    _ => None,
                });
                let signature =
                    signature.expect("a vote stands at the index that its decision records");
                let by =
                    Endorsement { key: captured.members()[usize::from(vote.seat)].key, signature };
                match vote.choice {
                    Choice::Approve => certificate.approvals.push(by),
                    Choice::Reject => certificate.rejections.push(by),
                    Choice::Withdraw => certificate.withdrawal = Some(by),
                    Choice::Veto => {}
                }
            }
        }
        Ok(certificate)
    }
}
