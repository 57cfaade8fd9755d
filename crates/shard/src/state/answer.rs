//! How things stand for a request.

use super::past::{Found, ReadAhead};
use super::{ArchiveReader, Clocks, LoggedVote, Novelty, ShardState};
use quorate_protocol::fleet::SignedOrder;
use quorate_protocol::proof::Chain;
use quorate_protocol::reply::{Change, CommitteeView, Opened, Outcome};
use quorate_protocol::{
    Answer, Choice, Cursor, Epoch, EpochNumber, Failure, Id, Millis, Name, Open, Proposal, Refusal,
    Reply, Request, Signed, Subject, Terms, Topic, Vote,
};
use std::sync::Arc;

/// An answer that may leave the shard only once the fleet has witnessed `reveals` records of the ledger.
#[derive(Debug)]
pub struct Gated {
    pub answer: Answer,
    pub reveals: u64,
}

/// `Ok(None)` means that the request is acceptable but has not run.
type Standing = Result<Option<Reply>, Failure>;

impl ShardState {
    /// The answer to `request`, or nothing if it has not run and now could: prepare it again.
    ///
    /// The caller must know that this book holds everything committed before the request arrived.
    pub fn answer(
        &self,
        request: &Request,
        clocks: Clocks,
        past: &impl ArchiveReader,
    ) -> Option<Gated> {
        let now = self.no_earlier(clocks);
        // Only an answer about one decision is free of the live epoch, so only it need not wait for it.
        let mut captured_at = None;
        let mut recall = |committee, id: &Id| {
            let found = self.recall_decision(committee, id, past)?;
            captured_at = found.as_ref().map(|found| found.reveals);
            Ok::<_, Failure>(found)
        };
        let mut require = |committee, id: &Id| {
            recall(committee, id)?
                .ok_or_else(|| Failure::from(self.absence(Subject::Decision, id, past)))
        };
        let standing = match request {
            Request::Vote(vote) if vote.subject == Subject::Decision => {
                require(vote.committee, &vote.id).and_then(|found| answer_vote(&found, vote))
            }
            Request::Item { committee, subject: Subject::Decision, id, .. } => {
                require(*committee, id).map(|found| {
                    Some(Reply::Decision(Box::new(found.decision.view(&found.captured))))
                })
            }
            Request::Certificate { committee, id } => require(*committee, id)
                .and_then(|found| found.certificate(past))
                .map(|certificate| Some(Reply::Certificate(Box::new(certificate)))),
            Request::Open(open) => {
                let id = open.body.id();
                recall(open.body.committee, &id)
                    .and_then(|found| self.answer_open(found, &open.body, &id, now, past))
            }
            Request::Vote(vote) => {
                self.answer_proposal_item(vote.committee, &vote.id, Some(vote), past)
            }
            Request::Item { committee, id, .. } => {
                self.answer_proposal_item(*committee, id, None, past)
            }
            Request::Propose(proposal) => self.answer_proposal(proposal, now, past),
            Request::Found(link) => self.answer_founding(link.epoch(), now.reached_ms),
            Request::Order(order) => self.answer_order(order, now.reached_ms),
            Request::Committee { committee } => {
                self.live(*committee).map(|live| Some(self.committee_reply(live)))
            }
            Request::Chain { committee, from, limit, times } => {
                self.answer_chain(*committee, *from, *limit, *times, past)
            }
            Request::Pending { topic, after, limit } => {
                self.pending(topic, *after, *limit).map(Some)
            }
            Request::History { committee, after, limit } => {
                self.history(*committee, *after, *limit, past).map(Some)
            }
            Request::Events { topic, after, .. } => return Some(self.answer_events(topic, *after)),
            Request::Committees { .. } | Request::Network | Request::Fleet | Request::Roster => {
                Err(Refusal::invalid("no shard answers this request").into())
            }
        };
        let reveals = captured_at.unwrap_or_else(|| match request {
            Request::Order(_) => self.reveals(None),
            Request::Vote(Vote { id, .. }) | Request::Item { id, .. } => {
                self.reveals(request.committee()).max(self.gate_of_id(id))
            }
            _ => self.reveals(request.committee()),
        });
        Some(self.gated(standing.transpose()?, reveals))
    }

    /// Holds an answer for `reveals`, for the generation, and for any ending that it lists.
    fn gated(&self, answer: Answer, reveals: u64) -> Gated {
        let last_gate = |ids: &mut dyn Iterator<Item = &Id>| {
            ids.map(|id| self.gate_of_id(id)).max().unwrap_or(0)
        };
        let listed = match &answer {
            // An overwritten tail may hold the request, and a rollback would bring that back.
            Err(Failure::Refused(Refusal::TooLate { .. })) => self.saved.ledger.mark_of_term(),
            _ if self.saved.endings.gates.is_empty() => 0,
            Ok(Reply::Proposal(view)) => self.gate_of_id(&view.id),
            Ok(Reply::Items(page)) => {
                let decisions = page.decisions.iter().map(|view| &view.id);
                last_gate(&mut decisions.chain(page.proposals.iter().map(|view| &view.id)))
            }
            Ok(Reply::Events(page)) => {
                last_gate(&mut page.events.iter().filter_map(|event| match &event.change {
                    Change::Item { id, .. } => Some(id),
                    Change::EpochActivated => None,
                }))
            }
            _ => 0,
        };
        Gated { answer, reveals: reveals.max(listed).max(self.saved.recovery.position) }
    }

    fn gate_of_id(&self, id: &Id) -> u64 {
        self.serials.get(id).map_or(0, |serial| self.gate_of(*serial))
    }

    /// The answer to a logged vote that counted. It spares [`ShardState::answer`]'s search for id and key.
    pub fn answer_counted(
        &self,
        LoggedVote { decision, seat, choice }: LoggedVote,
    ) -> Option<Gated> {
        let decision = &self.saved.decisions[self.find_decision(decision)?];
        let mut reveals = self.committee(decision.slot).pinned(decision.epoch).position;
        if decision.outcome != Outcome::Open {
            reveals = reveals.max(self.gate_of(decision.serial));
        }
        let is_counted = decision.votes.choice_of(seat, choice == Choice::Withdraw) == Some(choice);
        is_counted.then(|| self.gated(Ok(Reply::Voted(decision.tally())), reveals))
    }

    /// Roughly what an answer costs, in reads of the disk. It is 0 for one that is a lookup in memory.
    pub fn effort(&self, request: &Request) -> u32 {
        let may_be_archived =
            |id: &Id| !self.could_be_accepted(id) && !self.serials.contains_key(id);
        match request {
            Request::Vote(Vote { id, .. }) | Request::Item { id, .. } => may_be_archived(id).into(),
            Request::Open(open) => {
                let Terms { submit_by_ms, generation, .. } = open.body.terms;
                (submit_by_ms <= self.saved.time_ms || generation != self.saved.generation).into()
            }
            Request::Certificate { .. } | Request::History { .. } | Request::Chain { .. } => 4,
            Request::Pending { .. } => 2,
            Request::Events { after: Some(after), .. } => {
                (self.saved.events.saturating_sub(after.sequence) > 1000).into()
            }
            _ => 0,
        }
    }

    pub fn answer_events(&self, topic: &Topic, after: Option<Cursor>) -> Gated {
        let exists = topic.committee().map_or(Ok(0), |name| self.slot_of(name));
        let events = exists.and_then(|_| self.events(topic, after));
        let answer = events.map(|events| Reply::Events(Box::new(events))).map_err(Failure::from);
        self.gated(answer, self.reveals(topic.committee()))
    }

    /// The position of a committee's live epoch, or with no committee, of everything.
    fn reveals(&self, committee: Option<Name>) -> u64 {
        match committee {
            Some(name) => self.slot_of(name).map_or(0, |slot| self.committee(slot).live().position),
            None => self.saved.ledger.last_change(),
        }
    }

    fn live(&self, committee: Name) -> Result<&Arc<Epoch>, Failure> {
        Ok(&self.committee(self.slot_of(committee)?).live().epoch)
    }

    fn committee_reply(&self, epoch: &Arc<Epoch>) -> Reply {
        Reply::Committee(CommitteeView { epoch: epoch.clone(), generation: self.saved.generation })
    }

    fn answer_open(
        &self,
        found: Option<Found<'_>>,
        open: &Open,
        id: &Id,
        now: Clocks,
        past: &impl ArchiveReader,
    ) -> Standing {
        let Some(Found { decision, captured, .. }) = found else {
            let Err(refusal) = self.check_open(open, id, now) else { return Ok(None) };
            return Err(self.ignorance(Subject::Decision, id, past).unwrap_or(refusal).into());
        };
        Ok(Some(Reply::Opened(Opened { epoch_hash: captured.hash(), tally: decision.tally() })))
    }

    fn answer_proposal_item(
        &self,
        committee: Name,
        id: &Id,
        vote: Option<&Vote>,
        past: &impl ArchiveReader,
    ) -> Standing {
        let rotation = self
            .recall_proposal(committee, id, past)?
            .ok_or_else(|| self.absence(Subject::Proposal, id, past))?;
        let novelty = vote.map(|vote| rotation.check_vote(vote)).transpose()?;
        if let (Some(vote), Some(Novelty::New)) = (vote, novelty) {
            self.check_signature(vote.endorsement(), &vote.message())?;
        }
        Ok((novelty != Some(Novelty::New)).then(|| Reply::Proposal(Box::new(rotation.view()))))
    }

    fn answer_proposal(
        &self,
        signed: &Signed<Proposal>,
        now: Clocks,
        past: &impl ArchiveReader,
    ) -> Standing {
        let proposal = &signed.body;
        let Err(refusal) = self.check_proposal(proposal, now) else {
            self.check_signature(signed.endorsement(), &proposal.message())?;
            return Ok(None);
        };
        let (committee, id) = (proposal.next.committee(), proposal.id());
        let mut found = self.recall_proposal(committee, &id, past)?.map(|it| it.view());
        if found.is_none() && matches!(refusal, Refusal::Stale { .. }) {
            let winner = self.recall_winner(committee, proposal.next.number(), &id, past)?;
            found = winner.map(|it| it.view());
        }
        let why = || match refusal {
            // It may have run and been dropped, and then neither of these is the reason.
            Refusal::TooLate { .. } | Refusal::Interrupted => {
                self.ignorance(Subject::Proposal, &id, past).unwrap_or(refusal)
            }
            _ => refusal,
        };
        Ok(Some(Reply::Proposal(Box::new(found.ok_or_else(why)?))))
    }

    fn answer_founding(&self, epoch: &Arc<Epoch>, now: Millis) -> Standing {
        match self.check_founding(epoch, now) {
            Ok(()) => Ok(None),
            Err(Refusal::NameTaken { genesis }) if genesis == epoch.hash() => {
                Ok(Some(self.committee_reply(epoch)))
            }
            Err(refusal) => Err(refusal.into()),
        }
    }

    fn answer_order(&self, signed: &SignedOrder, now: Millis) -> Standing {
        let Err(refusal) = self.check_order(signed, now) else { return Ok(None) };
        let made =
            self.saved.roster.as_ref().and_then(|roster| roster.version_made_by(&signed.order));
        Ok(Some(Reply::Ordered { roster_version: made.ok_or(refusal)? }))
    }

    fn answer_chain(
        &self,
        committee: Name,
        from: EpochNumber,
        limit: u32,
        times: bool,
        past: &impl ArchiveReader,
    ) -> Standing {
        let live = self.live(committee)?.number();
        let at_the_gate = |number| {
            let mut links = self.saved.ledger.links();
            links
                .find(|link| {
                    link.epoch().number() == number && link.epoch().committee() == committee
                })
                .cloned()
        };
        let mut witnessed = ReadAhead::new(past, committee);
        let link = |number| at_the_gate(number).map_or_else(|| witnessed.link(number), Ok);
        Ok(Some(Reply::Chain(Box::new(Chain::page(from, limit, times, live, link, |message| {
            past.receipt(message)
        })?))))
    }
}

fn answer_vote(Found { decision, captured, .. }: &Found<'_>, vote: &Vote) -> Standing {
    let (_, novelty) = decision.check_vote(captured, vote)?;
    Ok((novelty == Novelty::Counted).then(|| Reply::Voted(decision.tally())))
}
