//! Answers that need the disk: archived items, old links, and the signatures in the log.
//!
//! The state never reads the disk. It puts what memory knows into a [`Lookup`], and any thread can
//! finish the answer from that and an [`ArchiveReader`].

use super::abandoned::{Cuts, Visible};
use super::answer::{about_decision, about_proposal};
use super::committee::Present;
use super::decision::Decision;
use super::duplicates::Met;
use super::lists::HistoryPage;
use super::proving::rival;
use super::references::{Digest, Referenced, Spelling};
use super::retention::{Archived, Recall};
use super::returners::Vetting;
use super::streams::Unfinished;
use super::winners::{Candidates, Winners};
use super::{Gated, LogIndex, ProposalState, Slot, Trimmed};
use bytes::Bytes;
use quorate_planted::planted;
use quorate_protocol::proof::{Chain, Receipt};
use quorate_protocol::reply::Outcome;
use quorate_protocol::stored::Unreadable;
use quorate_protocol::{
    Answer, Birth, Epoch, EpochNumber, Failure, Id, Link, Millis, Name, Refusal, Reply, Request,
    Subject, Unknown,
};
use std::sync::Arc;

/// Takes a record with its key.
pub type VisitRecord<'a> = dyn FnMut(Slot, Id, &[u8]) + 'a;

/// Records with their ids.
pub(super) type Records = Vec<(Id, Vec<u8>)>;

/// The node's disk, as a [`Lookup`] reads it. It must hold what every checkpoint before the lookup
/// archived, and may hold more. One that is still copying its history fails, and never says that
/// there is nothing.
pub trait ArchiveReader {
    /// The record that a checkpoint archived.
    fn archived(&self, slot: Slot, id: &Id) -> Result<Option<Vec<u8>>, Failure>;
    /// The committee's first `limit` archived records after `after`, by stamp and then hash.
    fn archived_after(
        &self,
        slot: Slot,
        after: Option<&Id>,
        limit: usize,
    ) -> Result<Vec<(Id, Vec<u8>)>, Failure>;
    /// Like `archived_after`, for a page of history, which may end early so that it reads little. Also returns the id
    /// up to which the records are complete, unless no more follow. That may be no item's.
    fn archived_page(
        &self,
        slot: Slot,
        after: Option<&Id>,
        limit: usize,
    ) -> Result<(Records, Option<Id>), Failure> {
        let records = self.archived_after(slot, after, limit)?;
        let end = records.last().filter(|_| records.len() == limit).map(|(id, _)| *id);
        Ok((records, end))
    }
    /// Hints that the index is about to be asked for this key.
    fn prefetch_reference(&self, _key: &Digest, _: Spelling) {}
    /// The records where the latest archived decision with this [reference](super::reference_in) would
    /// be. It fails unless it can speak for all the checkpoints up to the entry `through`.
    fn referenced(
        &self,
        _: Slot,
        _key: &Digest,
        _through: LogIndex,
    ) -> Result<Vec<(Id, Vec<u8>)>, Failure> {
        Err(Unknown::Busy.into())
    }
    /// Whether `referenced` may find any record. This does not read the archive.
    fn may_be_referenced(
        &self,
        _key: &Digest,
        _: Spelling,
        _through: LogIndex,
    ) -> Result<bool, Failure> {
        Ok(true)
    }
    /// Visits the first *part* of the archive whose index is past `after`, and returns that index.
    ///
    /// A part has every record of the checkpoints since the part before, up to its index. They come in
    /// any order, and among them may be repeats, and records of earlier or later parts.
    fn read_part_after(
        &self,
        after: LogIndex,
        visit: &mut VisitRecord<'_>,
    ) -> Result<Option<LogIndex>, Failure>;
    /// The index of the last part that has this record.
    fn last_part_with(&self, slot: Slot, id: &Id) -> Result<LogIndex, Failure>;
    /// Reports that an outcome which was archived and never dropped is not there, and gives what to answer.
    fn lacks_outcome(&self, number: super::OutcomeNumber) -> Failure;
    /// Reports an entry of an earlier release that lacks a valid signature which a decision places
    /// there, and gives what to answer. Another replica may have the true entry.
    fn has_foreign_entry(&self, index: LogIndex) -> Failure;
    /// Where to keep what has been collected of a decision that opened in this entry, if that is on the shelf alone.
    fn halts(&self, _opened_at: LogIndex) -> Option<&super::HaltsIn> {
        None
    }
    /// Whether the entry that was last `busy` is on a shelf for which it is no use to wait. The shelf is then asked for
    /// it in the background.
    fn puts_off(&self) -> bool {
        false
    }
    /// Fails unless the other replicas have been asked for this entry, and none has a batch with another XXH3.
    fn confirm_batch(&self, _index: LogIndex, _hash: u64) -> Result<(), Failure> {
        Ok(())
    }
    /// Those of the links `first..=last` that have passed the gate.
    fn links(
        &self,
        committee: Name,
        first: EpochNumber,
        last: EpochNumber,
    ) -> Result<Vec<Arc<Link>>, Failure>;
    /// For a chain, the births that have passed the gate, in order.
    fn births(&self) -> &[Birth] {
        &[]
    }
    /// The data of a log entry.
    fn entry(&self, index: LogIndex) -> Result<Bytes, Failure>;
    /// Whether the log still has its first entry, or has lost nothing but to the shelf.
    fn is_whole(&self) -> bool;
    /// Whether it has all that the first release archived. There, each node dropped history by itself.
    fn has_all_inherited(&self) -> Result<bool, Failure> {
        Ok(self.is_whole())
    }
    /// How far it has been trimmed, which may be further than the state knows.
    fn trimmed(&self) -> Option<Trimmed> {
        None
    }
    /// The entry of the oldest checkpoint of which it has anything. This reads the disk.
    fn first_part(&self) -> Result<LogIndex, Failure> {
        Ok(LogIndex::MAX)
    }
    /// What is missing, if no replica has the older history any more.
    fn lost(&self) -> Option<LostHistory> {
        None
    }
    /// Reports a record that was read intact, and gives what to answer.
    fn unreadable(&self, why: Unreadable) -> Failure;
    /// Signs with the node's key.
    fn receipt(&self, message: &[u8]) -> Receipt;
    /// Signs each message with the node's key, which a node does faster for several together.
    fn receipts(&self, messages: &[&[u8]]) -> Vec<Receipt> {
        messages.iter().map(|message| self.receipt(message)).collect()
    }
}

/// The older part of a history, which no replica has.
#[derive(Debug, Clone, Copy)]
pub struct LostHistory {
    /// All of the lost part had opened by this date.
    pub until_ms: Millis,
    /// All of the lost part had opened by this uptime.
    pub uptime_ms: Millis,
    /// The ids in the lost part, unless the checkpoint that follows it cannot be read.
    pub ids: Option<Archived>,
    /// The archive lacks what the checkpoints up to this entry put there. Zero if only the log is lost.
    pub through: LogIndex,
}

/// A decision or a proposal, as the archive records it.
pub(super) enum Item {
    Decision(Box<Decision>),
    Proposal(Box<ProposalState>),
}

impl Item {
    pub fn id(&self) -> &Id {
        match self {
            Self::Decision(decision) => &decision.id,
            Self::Proposal(proposal) => &proposal.id,
        }
    }

    pub fn slot(&self) -> Slot {
        match self {
            Self::Decision(decision) => decision.slot,
            Self::Proposal(proposal) => proposal.slot,
        }
    }
}

/// What memory knows towards an answer that needs the disk.
pub struct Lookup {
    pub(super) committee: Name,
    pub(super) slot: Slot,
    pub(super) live: Arc<Epoch>,
    pub(super) is_revoking: bool,
    /// Whether every node knows [`Reply::InHold`].
    pub(super) marks_holds: bool,
    pub(super) recall: Recall,
    pub(super) cuts: Cuts,
    pub(super) winners: Winners,
    pub(super) search: Search,
    /// The ledger position that the answer reveals.
    pub(super) reveals: u64,
    /// The ledger position that an answer about an archived decision reveals, which is free of the live epoch.
    pub(super) generation_position: u64,
    /// What such an answer reveals besides, if the decision is approved.
    pub(super) clearance_position: u64,
}

pub(super) enum Search {
    /// A decision that is in memory. Its captured epoch may have left.
    Resident(Box<Decision>, Option<Arc<Epoch>>),
    /// A proposal in memory that was interrupted, and may be a link all the same.
    Interrupted(Box<ProposalState>),
    /// An item that is not in memory, and what to answer if it is known never to have existed.
    Archived {
        subject: Subject,
        id: Id,
        otherwise: Failure,
    },
    Chain {
        from: EpochNumber,
        limit: u32,
        times: bool,
        at_the_gate: Vec<Arc<Link>>,
        births_at_the_gate: Vec<Birth>,
    },
    /// The end of a proof, and what to answer if the committee has had that very epoch.
    Proved {
        last: Arc<Epoch>,
        reply: Box<Reply>,
    },
    Referenced(Referenced),
    History(HistoryPage),
    Stream(Unfinished),
    Vetting(Vetting),
    Precheck(super::prechecks::Precheck),
    Inquiry(super::legacy::Inquiry),
}

impl Lookup {
    pub(super) fn present(&self) -> Present<'_> {
        Present { live: &self.live, is_revoking: self.is_revoking }
    }

    pub(crate) fn committees(&self) -> Vec<Name> {
        match &self.search {
            Search::Stream(page) => page.committees(),
            _ => vec![self.committee],
        }
    }

    /// Whether it must wait until the store has what checkpoints have taken.
    pub fn needs_archive(&self) -> bool {
        !matches!(&self.search, Search::Stream(page) if !page.needs_archive())
    }

    /// Finishes the answer to the request for which this was made. With none, prepare it again.
    pub fn run(self, request: &Request, archive: &impl ArchiveReader) -> Option<Gated> {
        let archive = &Visible(archive, &self.cuts);
        let mut links = ReadAhead::new(archive, self.committee);
        let mut reveals = self.reveals;
        let answer = match &self.search {
            Search::Resident(decision, captured) => {
                self.answer_decision(request, decision, captured.clone(), &mut links)
            }
            Search::Interrupted(proposal) => self.answer_ended(request, proposal, &mut links),
            Search::Archived { subject: Subject::Decision, id, otherwise } => {
                self.archived(id, archive).and_then(|item| {
                    let Some(Item::Decision(decision)) = item else {
                        // An open that was turned away is known never to have been a decision.
                        return Err(match Met::archived(self.slot, id, archive)? {
                            Some(_) if matches!(request, Request::Open(_)) => otherwise.clone(),
                            Some(_) => Refusal::NoSuchItem.into(),
                            None => self.absence(Subject::Decision, id, otherwise, archive),
                        });
                    };
                    reveals = match decision.outcome {
                        Outcome::Approved => self.generation_position.max(self.clearance_position),
                        _ => self.generation_position,
                    };
                    self.answer_decision(request, &decision, None, &mut links)
                })
            }
            Search::Archived { id, otherwise, .. } => {
                self.answer_proposal(request, id, otherwise, &mut links).transpose()?
            }
            Search::Chain { from, limit, times, at_the_gate, births_at_the_gate } => {
                let link = |number| links.link_or_gated(number, at_the_gate);
                let chain = Chain::page(*from, *limit, *times, self.live.number(), link, |it| {
                    archive.receipt(it)
                });
                let births = [archive.births(), births_at_the_gate].concat();
                chain.map(|chain| Reply::Chain(Box::new(chain.with_births(&births))))
            }
            Search::Proved { last, reply } => links.epoch(last.number()).and_then(|own| {
                if own == *last { Ok(Reply::clone(reply)) } else { Err(rival(own.number()).into()) }
            }),
            Search::Referenced(search) => search.finish(&self, request, &mut links),
            Search::Stream(page) => page.finish(archive),
            Search::History(page) => page.finish(&self, &mut links),
            Search::Inquiry(inquiry) => Err(inquiry.advance(&self, &mut links).err()?),
            Search::Precheck(precheck) => Err(precheck.advance().err()?),
            Search::Vetting(vetting) => Err(vetting.advance(&self.live, &mut links).err()?),
        };
        Some(Gated { answer, reveals })
    }

    pub(super) fn archived(
        &self,
        id: &Id,
        archive: &impl ArchiveReader,
    ) -> Result<Option<Item>, Failure> {
        let decode = |record: Vec<u8>| Item::decode(self.slot, id, &record);
        archive
            .archived(self.slot, id)?
            .map(decode)
            .transpose()
            .map_err(|it| archive.unreadable(it))
    }

    pub(super) fn absence(
        &self,
        subject: Subject,
        id: &Id,
        otherwise: &Failure,
        archive: &impl ArchiveReader,
    ) -> Failure {
        // A proposal that may have run and been dropped is still stale, say. But one that was lost with
        // its parent, or is too late now, may have run.
        let is_sure = subject == Subject::Proposal
            && !matches!(
                otherwise,
                Failure::Refused(
                    Refusal::NoSuchItem
                        | Refusal::WrongParent { .. }
                        | Refusal::TooLate { .. }
                        | Refusal::Interrupted
                ) | Failure::Unknown(_)
            );
        let may_hold = |it: &LostHistory| it.ids.is_none_or(|it| self.recall.may_be_among(it, id));
        let loss = archive.lost().filter(may_hold).map(|_| Refusal::Interrupted);
        // The retention comes first, since it also takes what was decided after the loss.
        let is_whole = loss.as_ref().map_or_else(|| self.recall.is_whole_in(archive), |_| Ok(true));
        let ignorance = match is_whole {
            Ok(is_whole) => self.recall.ignorance(id, is_whole),
            Err(unreadable) => return unreadable,
        };
        let loss = if planted!("lost-history-is-denied") { None } else { loss };
        let ignorance = ignorance.or(loss).filter(|_| !is_sure);
        ignorance.map_or_else(|| otherwise.clone(), Failure::from)
    }

    /// Gives nothing while the chain is still being searched.
    fn answer_proposal(
        &self,
        request: &Request,
        id: &Id,
        otherwise: &Failure,
        links: &mut ReadAhead<'_, impl ArchiveReader>,
    ) -> Result<Option<Reply>, Failure> {
        let archive = links.archive;
        if let Some(Item::Proposal(proposal)) = self.archived(id, archive)? {
            return self.answer_ended(request, &proposal, links).map(Some);
        }
        // The chain outlasts a retention and a rebuild, so a retried winner says "executed" for ever,
        // and whoever waited on one while its shard was lost does not hear that it was interrupted.
        let named = request.proposal().map(|it| it.body.next.number());
        let Candidates { numbers, is_complete } = if named.is_some() || self.recall.is_present(id) {
            let named = named.filter(|it| *it <= self.live.number());
            Candidates { numbers: Vec::from_iter(named), is_complete: true }
        } else {
            self.winners.search(&self.live, id, archive)?
        };
        for number in numbers {
            let Some(link) = archive.links(self.committee, number, number)?.pop() else { continue };
            if let Some(winner) = self.winner(&link, id, links)? {
                return Ok(Some(about_proposal(request, &winner)?.expect("it has ended")));
            }
        }
        if !is_complete {
            return Ok(None);
        }
        Err(self.absence(Subject::Proposal, id, otherwise, archive))
    }

    fn answer_ended(
        &self,
        request: &Request,
        proposal: &ProposalState,
        links: &mut ReadAhead<'_, impl ArchiveReader>,
    ) -> Answer {
        let proved = self.proved(proposal, links)?;
        Ok(about_proposal(request, proved.as_ref().unwrap_or(proposal))?.expect("it has ended"))
    }

    /// A restore interrupts a proposal that was open in the backup. If it ran afterwards and its epoch
    /// is proved, the chain knows better than the record.
    pub(super) fn proved(
        &self,
        proposal: &ProposalState,
        links: &mut ReadAhead<'_, impl ArchiveReader>,
    ) -> Result<Option<ProposalState>, Failure> {
        if !proposal.may_have_won(self.live.number()) {
            return Ok(None);
        }
        let link = links.link(proposal.parent.number() + 1)?;
        self.winner(&link, &proposal.id, links)
    }

    /// The proposal that made `link`, if it has this id.
    fn winner(
        &self,
        link: &Link,
        id: &Id,
        links: &mut ReadAhead<'_, impl ArchiveReader>,
    ) -> Result<Option<ProposalState>, Failure> {
        if !matches!(link, Link::Rotation { proposal, .. } if proposal.body.id() == *id) {
            return Ok(None);
        }
        let parent = links.epoch(link.epoch().number() - 1)?;
        Ok(ProposalState::winner(self.slot, parent, link))
    }

    pub(super) fn answer_decision(
        &self,
        request: &Request,
        decision: &Decision,
        captured: Option<Arc<Epoch>>,
        links: &mut ReadAhead<'_, impl ArchiveReader>,
    ) -> Answer {
        let captured = captured.map_or_else(|| links.epoch(decision.epoch), Ok)?;
        decision.check_seats(&captured).map_err(|why| links.archive.unreadable(why))?;
        if let Request::Certificate { times, .. } = *request {
            let certificate = match decision.certificate(&captured, times, links.archive) {
                // That would say that it is never judged.
                Err(Failure::Refused(Refusal::Interrupted))
                    if decision.outcome == Outcome::Open =>
                {
                    let reason = "the decision is open and takes votes, but its payload or a signature is lost";
                    return Err(Refusal::OnHold { reason: reason.into() }.into());
                }
                collected => Box::new(collected?),
            };
            let clearance =
                certificate.clearance(&self.live).map(|it| it.held_if(self.is_revoking));
            let fenced_as = clearance.filter(|it| it.is_fenced(&self.live));
            return Ok(match clearance.is_some() && self.is_revoking && self.marks_holds {
                true => Reply::InHold { certificate, fenced_as },
                false => Reply::of_certificate(certificate, fenced_as),
            });
        }
        Ok(about_decision(request, decision, &captured, self.present())?.expect("it has ended"))
    }
}

/// Reads links that the fleet is known to have witnessed, though this node's copy may still lag.
///
/// Finding a link costs many reads and its neighbours one each, so this reads further ahead for as
/// long as the caller goes in order.
pub(super) struct ReadAhead<'a, A> {
    pub archive: &'a A,
    committee: Name,
    first: EpochNumber,
    run: Vec<Arc<Link>>,
}

impl<'a, A: ArchiveReader> ReadAhead<'a, A> {
    const LONGEST_RUN: u64 = 64;

    fn new(archive: &'a A, committee: Name) -> Self {
        Self { archive, committee, first: 0, run: Vec::new() }
    }

    fn link(&mut self, number: EpochNumber) -> Result<Arc<Link>, Failure> {
        let held = self.first..self.first + self.run.len() as u64;
        if !held.contains(&number) {
            let doubled = (2 * self.run.len() as u64).clamp(1, Self::LONGEST_RUN);
            let length = if number == held.end { doubled } else { 1 };
            self.run =
                self.archive.links(self.committee, number, number.saturating_add(length - 1))?;
            self.first = number;
        }
        Ok(self.run.get((number - self.first) as usize).ok_or(Unknown::Busy)?.clone())
    }

    /// `at_the_gate` are those of its committee that the fleet may not have witnessed.
    pub fn link_or_gated(
        &mut self,
        number: EpochNumber,
        at_the_gate: &[Arc<Link>],
    ) -> Result<Arc<Link>, Failure> {
        let gated = at_the_gate.iter().find(|link| link.epoch().number() == number);
        gated.cloned().map_or_else(|| self.link(number), Ok)
    }

    pub fn epoch(&mut self, number: EpochNumber) -> Result<Arc<Epoch>, Failure> {
        Ok(self.link(number)?.epoch().clone())
    }
}
