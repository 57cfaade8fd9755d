//! How things stand for a request.
//!
//! An answer is read off the state, so a request and its retry get the same. `ShardState::answer` gives that answer
//! with the part of the ledger that it reveals, or says that the request has yet to run, or gives a lookup if the
//! answer needs the disk.

use super::committee::Present;
use super::decision::Decision;
use super::lists::Window;
use super::lookup::Search;
use super::references::{Referenced, Screened};
use super::{Clocks, Lookup, Novelty, ProposalState, ShardState};
use quorate_planted::planted;
use quorate_protocol::fleet::SignedOrder;
use quorate_protocol::reply::{Change, CommitteeView, Outcome};
use quorate_protocol::{
    Answer, Approved, Cursor, Epoch, Failure, Id, Link, Millis, Name, Prefixes, Proposal, Refusal,
    Reply, Report, Request, Signed, Subject, Topic, Unknown, Vote,
};
use std::sync::Arc;

/// An answer that may leave the shard only once the fleet has witnessed enough of the ledger.
#[derive(Debug)]
pub struct Gated<T = Answer> {
    /// What the caller is told.
    pub answer: T,
    /// How many records of the ledger it reveals.
    pub reveals: u64,
}

/// What memory can say of a request.
pub enum Answering {
    /// The request's answer.
    Done(Gated),
    /// The request has not run, and now could. Prepare it again.
    NotYet,
    /// The answer needs the disk.
    Lookup(Box<Lookup>),
}

/// `Ok(None)` means that the request is acceptable but has not run.
type Standing = Result<Option<Reply>, Failure>;

impl<T> Gated<T> {
    /// An answer that reveals nothing by itself.
    pub(super) fn open(answer: T) -> Self {
        Self { answer, reveals: 0 }
    }

    pub(crate) fn map<U>(self, change: impl FnOnce(T) -> U) -> Gated<U> {
        Gated { answer: change(self.answer), reveals: self.reveals }
    }
}

impl ShardState {
    /// What memory can say of a request. The caller must know that this state holds everything committed before the
    /// request arrived. An inbox shows only the committees in `scope`.
    pub fn answer(&self, request: &Request, scope: &Prefixes, clocks: Clocks) -> Answering {
        self.answer_screened(request, scope, clocks, Screened::No)
    }

    /// Like `answer`, given what the archive has said of the request's reference.
    pub fn answer_screened(
        &self,
        request: &Request,
        scope: &Prefixes,
        clocks: Clocks,
        screened: Screened,
    ) -> Answering {
        if self.seal_awaited_by(request).is_some() {
            return Answering::NotYet;
        }
        let now = self.no_earlier(clocks);
        let answering = match *request {
            Request::Vote(Vote { committee, subject: Subject::Decision, id, .. })
            | Request::Item { committee, subject: Subject::Decision, id, .. }
            | Request::Certificate { committee, id, .. } => {
                self.answer_decision(request, committee, id, now, screened)
            }
            Request::Open(ref open) => {
                self.answer_decision(request, open.body.committee, open.body.id(), now, screened)
            }
            Request::Referenced { committee, ref reference } => {
                self.answer_by_reference(committee, reference, None, Refusal::NoSuchItem.into())
            }
            Request::Vote(Vote { committee, id, .. }) | Request::Item { committee, id, .. } => {
                self.answer_proposal_item(request, committee, id, || self.denial(request, &id))
            }
            Request::Propose(ref proposal) => self.answer_proposal(request, proposal, now),
            Request::Enact(ref approved) => self.answer_enactment(request, approved, now),
            Request::Report(ref report) => self.answer_report(request, report),
            Request::Reports { .. } if self.awaits_inquiry(request).is_some() => {
                Ok(Answering::NotYet)
            }
            Request::Reports { committee } => self
                .slot_of(committee)
                .map(|slot| self.done(request, Ok(Some(self.reports_reply(slot))))),
            Request::Found(ref link) => {
                Ok(self.done(request, self.answer_founding(link.epoch(), now.reached_ms)))
            }
            Request::Prove(ref chain) => {
                match request.committee().zip(self.search_for_proof(chain)) {
                    Some((name, search)) => self.lookup(name, search, self.reveals(Some(name))),
                    None => Ok(self.done(request, self.answer_proof(chain))),
                }
            }
            Request::Order(ref order) => Ok(match self.answer_order(order, now.reached_ms) {
                // A retry must not wait for the records of the moves that its own order has set off.
                made @ Ok(Some(_)) => {
                    let roster = self.saved.ledger.roster_position();
                    self.done_at(made, roster.max(self.reveals(Some(Name::fleet()))))
                }
                standing => self.done(request, standing),
            }),
            Request::Committee { committee } => self.slot_of(committee).map(|slot| {
                self.done(
                    request,
                    Ok(Some(self.committee_reply(&self.committee(slot).live().epoch))),
                )
            }),
            Request::Chain { committee, from, limit, times } => {
                let at_the_gate = self.links_at_the_gate(committee);
                let births = self.saved.ledger.records_after(0).filter_map(|it| it.birth());
                let births_at_the_gate = births.collect();
                let search = Search::Chain { from, limit, times, at_the_gate, births_at_the_gate };
                self.lookup(committee, search, self.reveals(Some(committee)))
            }
            Request::Pending { ref topic, after, limit } => {
                Ok(self
                    .done(request, self.pending(topic, scope, Window { after, limit }).map(Some)))
            }
            Request::Proposals { committee, ref key, alarming, after, limit, .. } => {
                let is_wanted = |it: &ProposalState| {
                    let (old, new) = (&it.parent, &it.next);
                    // An alarm is for those who can veto, and a key with no seat cannot.
                    let revokes =
                        |key| !alarming && new.has_revoked(old, key) && !old.has_revoked(key);
                    scope.covers(&it.parent.committee())
                        && (!alarming || it.alarms().next().is_some())
                        && key
                            .as_ref()
                            .is_none_or(|it| old.holds(it) || new.holds(old, it) || revokes(it))
                };
                let page = self.open_proposals(committee, is_wanted, Window { after, limit });
                Ok(self.done(request, page.map(Some)))
            }
            Request::History { committee, after, limit } => {
                self.slot_of(committee).and_then(|slot| {
                    let (page, gate) = self.begin_history(slot, Window { after, limit }, clocks);
                    self.lookup(
                        committee,
                        Search::History(page),
                        self.reveals(Some(committee)).max(gate),
                    )
                })
            }
            Request::Events { ref topic, after, .. } => {
                Ok(Answering::Done(self.answer_events(topic, scope, after)))
            }
            Request::Outcomes(ref query) => Ok(self.answer_feed(query, scope)),
            Request::Locate { ref bookmark, .. } => Ok(self.locate(bookmark)),
            Request::Notices(ref asked) => self.answer_subscription(asked, scope),
            Request::Progress { .. } => {
                Ok(self.done(request, Ok(Some(Reply::Progress(self.progress())))))
            }
            Request::Committees { .. }
            | Request::Founding { .. }
            | Request::Attest { .. }
            | Request::Listing { .. }
            | Request::Network
            | Request::Fleet
            | Request::Roster { .. } => Err(Refusal::invalid("no shard answers this request")),
        };
        match answering {
            Ok(Answering::NotYet) if let Some(why) = self.why_overdue(request, clocks) => {
                self.done(request, Err(why.into()))
            }
            Ok(Answering::NotYet)
                if let Request::Vote(vote) = request
                    && let Err(why) = self.check_vote_was_shown(vote) =>
            {
                self.done(request, Err(why.into()))
            }
            Ok(Answering::NotYet)
                if let Request::Vote(vote) = request
                    && let Err(why) = self.check_not_deferred(vote) =>
            {
                self.done(request, Err(why.into()))
            }
            Ok(Answering::NotYet) => {
                let voted_on = self.voted_on(request);
                match request.committee().zip(self.search_before(request, voted_on)) {
                    Some((name, search)) => self
                        .lookup(name, search, self.reveals(Some(name)))
                        .expect("its committee was found"),
                    None => self.done(request, self.check_share(request, voted_on).map(|()| None)),
                }
            }
            Ok(answering) => answering,
            Err(refusal) => self.done(request, Err(refusal.into())),
        }
    }

    /// What must be read or checked before a request that the rules allow is carried out.
    pub(super) fn search_before(
        &self,
        request: &Request,
        voted_on: Option<&ProposalState>,
    ) -> Option<Search> {
        self.vetting_for(request, voted_on)
            .or_else(|| self.inquiry_for(request))
            .or_else(|| self.precheck_for(request))
    }

    /// The links of a committee that the fleet may not have witnessed, but for sealed ones.
    pub(super) fn links_at_the_gate(&self, committee: Name) -> Vec<Arc<Link>> {
        self.saved
            .ledger
            .links()
            .filter(|it| it.epoch().committee() == committee && !self.is_sealed(it))
            .cloned()
            .collect()
    }

    /// An answer that reveals the live epoch of the request's committee.
    fn done(&self, request: &Request, standing: Standing) -> Answering {
        let about = request.committee().filter(|_| !matches!(request, Request::Order(_)));
        self.done_at(standing, self.reveals(about))
    }

    fn done_at(&self, standing: Standing, reveals: u64) -> Answering {
        let gated = standing.transpose().map(|answer| self.gated(answer, reveals));
        gated.map_or(Answering::NotYet, Answering::Done)
    }

    pub(super) fn lookup(
        &self,
        committee: Name,
        search: Search,
        reveals: u64,
    ) -> Result<Answering, Refusal> {
        let (slot, generation_position) = (self.slot_of(committee)?, self.saved.recovery.position);
        let sought = match &search {
            Search::Archived { id, .. } => Some(id),
            Search::Referenced(search) => search.own.as_ref(),
            _ => None,
        };
        let unspent = sought.filter(|id| self.would_be_spent(id) && !self.spent.contains(id));
        let recall = self.recall().knowing(unspent.copied());
        let refusal = match &search {
            Search::Archived { otherwise, .. }
            | Search::Referenced(Referenced { otherwise, .. }) => self.gate_of_failure(otherwise),
            _ => 0,
        };
        Ok(Answering::Lookup(Box::new(Lookup {
            committee,
            slot,
            live: self.live_in(slot).clone(),
            is_revoking: self.is_revoking(slot),
            marks_holds: self.rules().can_record_holds(),
            clearance_position: self.clearance_position(slot),
            recall,
            cuts: self.saved.abandoned.cuts.clone(),
            winners: self.winners.clone(),
            search,
            reveals: reveals.max(refusal).max(generation_position),
            generation_position,
        })))
    }

    /// Holds an answer for `reveals`, and for any ending that it lists.
    fn gated(&self, answer: Answer, reveals: u64) -> Gated {
        let listed = match &answer {
            Err(failure) => self.gate_of_failure(failure),
            Ok(Reply::Proposal(view)) => self.last_gate([&view.id].into_iter()),
            Ok(Reply::Events(page)) => {
                let events = page.events.iter().chain(&page.alarms);
                self.last_gate(events.filter_map(|event| match &event.change {
                    Change::Item { id, .. } => Some(id),
                    Change::EpochActivated | Change::Reported { .. } | Change::Unrecognized => None,
                }))
            }
            _ => 0,
        };
        self.gated_by(answer, reveals.max(listed))
    }

    /// Every answer reveals the generation too.
    pub(crate) fn gated_by<T>(&self, answer: T, reveals: u64) -> Gated<T> {
        Gated { answer, reveals: reveals.max(self.saved.recovery.position) }
    }

    /// An overwritten tail may hold a request that is too late here, and a rollback would bring that back.
    fn gate_of_failure(&self, failure: &Failure) -> u64 {
        let is_late = matches!(failure, Failure::Refused(Refusal::TooLate { .. }));
        if is_late && !planted!("too-late-skips-the-gate") {
            self.saved.ledger.mark_of_term()
        } else {
            0
        }
    }

    /// The ledger position that the endings of these items wait for.
    pub(super) fn last_gate<'a>(&self, ids: impl Iterator<Item = &'a Id>) -> u64 {
        if self.saved.endings.gates.is_empty() {
            return 0;
        }
        let serials = ids.filter_map(|id| {
            let decision = self.decisions.by_id(id).map(|decision| decision.serial);
            decision.or_else(|| self.proposal_serials.get(id).copied())
        });
        serials.map(|serial| self.gate_of(serial)).max().unwrap_or(0)
    }

    /// What happened after the cursor.
    pub fn answer_events(&self, topic: &Topic, scope: &Prefixes, after: Option<Cursor>) -> Gated {
        let events = self.events(topic, scope, after);
        let answer = events.map(|events| Reply::Events(Box::new(events))).map_err(Failure::from);
        self.gated(answer, self.reveals(topic.committee()))
    }

    /// The position of a committee's live epoch and reports, or with no committee, of everything.
    pub(super) fn reveals(&self, committee: Option<Name>) -> u64 {
        let Some(name) = committee else { return self.last_active_change() };
        let live = self.slot_of(name).map_or(0, |slot| self.committee(slot).live().ledger_position);
        if planted!("report-skips-the-gate") { live } else { live.max(self.gate_of_reports(name)) }
    }

    pub(super) fn committee_reply(&self, epoch: &Arc<Epoch>) -> Reply {
        let generation_id = self.rules().names_generations().then(|| self.generation_id());
        Reply::Committee(CommitteeView {
            epoch: epoch.clone(),
            generation: self.saved.generation,
            generation_id,
            revocation: self.slot_of(epoch.committee()).ok().and_then(|it| self.revocation(it)),
        })
    }

    /// Only an answer about one decision need not wait for the live epoch, unless that is a freeze, a
    /// thaw or a revocation and the decision is approved.
    fn answer_decision(
        &self,
        request: &Request,
        committee: Name,
        id: Id,
        now: Clocks,
        screened: Screened,
    ) -> Result<Answering, Refusal> {
        let slot = self.slot_of(committee)?;
        let found = |decision: &Decision, reveals: u64| {
            let (live, reveals) =
                (self.present(slot), reveals.max(self.gate_of_clearance(decision)));
            let captured = self.epoch(slot, decision.epoch);
            match captured.filter(|_| !matches!(request, Request::Certificate { .. })) {
                Some(captured) => {
                    Ok(self.done_at(about_decision(request, decision, captured, live), reveals))
                }
                None => {
                    let search = Search::Resident(Box::new(decision.clone()), captured.cloned());
                    self.lookup(committee, search, reveals)
                }
            }
        };
        if let Some(decision) = self.decisions.by_id(&id).filter(|it| it.slot == slot) {
            return found(decision, decision.ledger_position.max(self.gate_of(decision.serial)));
        }
        if let Some(decision) = self.ended.find(slot, &id) {
            return found(&decision, 0);
        }
        let is_new = self.is_known_unarchived(&id);
        let mut gate = 0;
        let otherwise = match request {
            // This open shares its fingerprint with another, and waits to be too late.
            Request::Open(_) if self.could_be_accepted(&id) && !is_new => Unknown::Busy.into(),
            Request::Open(open) => {
                match self.check_open(&open.body, id, now, self.use_of(&open.body, screened)) {
                    Ok(_) => return Ok(Answering::NotYet),
                    Err(refusal) => refusal.into(),
                }
            }
            _ => {
                let denial = self.denial(request, &id);
                gate = denial.reveals;
                denial.answer
            }
        };
        if let Request::Open(open) = request
            && let Some(reference) = &open.body.reference
            && !(is_new && self.could_be_accepted(&id))
        {
            return self.answer_by_reference(
                committee,
                reference,
                (!is_new).then_some(id),
                otherwise,
            );
        }
        let reveals = self.reveals(Some(committee)).max(gate);
        if is_new || self.saved.duplicates.contains_key(&id) {
            return Ok(self.done_at(Err(otherwise), reveals));
        }
        let search = Search::Archived { subject: Subject::Decision, id, otherwise };
        self.lookup(committee, search, reveals)
    }

    /// Whether the spent ids would have this one, had its item been in this log.
    pub(super) fn would_be_spent(&self, id: &Id) -> bool {
        let (generation, saved) = (id.generation(), &self.saved);
        (generation == saved.generation || saved.spent_generations.contains(&generation))
            && self.spent.covers(id)
    }

    /// Whether an item that is not in memory has surely never existed.
    fn is_known_unarchived(&self, id: &Id) -> bool {
        self.recall().is_present(id) && self.spent.covers(id) && !self.spent.contains(id)
    }

    fn answer_proposal_item(
        &self,
        request: &Request,
        committee: Name,
        id: Id,
        otherwise: impl FnOnce() -> Gated<Failure>,
    ) -> Result<Answering, Refusal> {
        let reveals = self.reveals(Some(committee));
        let Some(proposal) = self.proposal_of(committee, &id) else {
            let Gated { answer: otherwise, reveals: gate } = otherwise();
            let reveals = reveals.max(gate);
            if self.is_known_unarchived(&id) {
                self.slot_of(committee)?;
                return Ok(self.done_at(Err(otherwise), reveals));
            }
            let search = Search::Archived { subject: Subject::Proposal, id, otherwise };
            return self.lookup(committee, search, reveals);
        };
        if proposal.may_have_won(self.committee(proposal.slot).live().number) {
            let search = Search::Interrupted(Box::new(proposal.clone()));
            return self.lookup(committee, search, reveals.max(self.last_gate([&id].into_iter())));
        }
        let standing = about_proposal(request, proposal);
        if let (Request::Vote(vote), Ok(None)) = (request, &standing) {
            self.check_signature(vote.endorsement(), &vote.message())?;
        }
        Ok(self.done_at(standing, reveals.max(self.last_gate([&id].into_iter()))))
    }

    fn answer_proposal(
        &self,
        request: &Request,
        signed: &Signed<Proposal>,
        now: Clocks,
    ) -> Result<Answering, Refusal> {
        let proposal = &signed.body;
        let Err(refusal) = self.check_proposal(proposal, now) else {
            self.check_signature(signed.endorsement(), &proposal.message())?;
            return Ok(Answering::NotYet);
        };
        if planted!("retried-winner-is-stale") && matches!(refusal, Refusal::Stale { .. }) {
            return Err(refusal);
        }
        let refusal = || Gated::open(refusal.into());
        self.answer_proposal_item(request, proposal.next.committee(), proposal.id(), refusal)
    }

    fn answer_enactment(
        &self,
        request: &Request,
        approved: &Approved,
        now: Clocks,
    ) -> Result<Answering, Refusal> {
        let Err(refusal) = self.check_enactment(approved, now) else {
            if super::prechecks::takes_precheck(approved) {
                return Ok(Answering::NotYet);
            }
            let forged = approved.first_forged(&self.verifier);
            return forged.map_or(Ok(Answering::NotYet), |_| Err(Refusal::BadSignature));
        };
        let proposal = &approved.proposal.body;
        let earlier = self.proposal_of(proposal.next.committee(), &proposal.id());
        if earlier.is_some_and(|it| it.outcome == Outcome::Open && !it.is_waiting()) {
            return Err(refusal);
        }
        let refusal = || Gated::open(refusal.into());
        self.answer_proposal_item(request, proposal.next.committee(), proposal.id(), refusal)
    }

    fn answer_report(&self, request: &Request, report: &Report) -> Result<Answering, Refusal> {
        let (slot, false) = self.check_report(report)? else {
            self.check_signature(report.endorsement(), &report.message())?;
            return Ok(Answering::NotYet);
        };
        Ok(self.done(request, Ok(Some(self.reports_reply(slot)))))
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
}

/// The answer to a vote, an open or a read, from its decision and two epochs.
pub(super) fn about_decision(
    request: &Request,
    decision: &Decision,
    captured: &Epoch,
    live: Present<'_>,
) -> Standing {
    let tally = || decision.tally(captured, live);
    Ok(match request {
        Request::Vote(vote) => match decision.check_vote(captured, vote) {
            Ok((_, novelty)) => (novelty == Novelty::Counted).then(|| Reply::Voted(tally())),
            Err(Refusal::DecisionEnded { .. }) => Err(Refusal::DecisionEnded { tally: tally() })?,
            Err(refusal) => Err(refusal)?,
        },
        Request::Open(_) => Some(decision.opened(captured, live)),
        _ => Some(Reply::Decision(Box::new(decision.view(captured, live)))),
    })
}

/// The answer to a vote, a proposal or a read, from its proposal alone.
pub(super) fn about_proposal(request: &Request, proposal: &ProposalState) -> Standing {
    let is_new =
        matches!(request, Request::Vote(vote) if proposal.check_vote(vote)? == Novelty::New);
    Ok((!is_new).then(|| Reply::Proposal(Box::new(proposal.view()))))
}
