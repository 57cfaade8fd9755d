//! Pairs each answer with its request, and splits those that span committees.

use crate::translate::{self, Origin, digest};
use foldhash::HashMap;
use quorate_check::record::{
    self, Ask, Fact, FeedStep, Header, ItemId, List, Micros, Page, Record, Upset,
};
use quorate_crypto::BulkVerifier;
use quorate_protocol::fleet::Order;
use quorate_protocol::proof::Trust;
use quorate_protocol::reply::{Committees, Items, Outcome, Tally};
use quorate_protocol::stream::{Ending, Outcomes};
use quorate_protocol::{
    Answer, Epoch, Failure, Id, Limits, Millis, Name, Refusal, Reply, Request, ShardId, Subject,
    Topic,
};
use std::sync::Arc;

/// How long before its deadline a restart may interrupt an item.
const EXPIRY_LEASE: Micros = 1_000_000;

/// What is known of a network before anything is asked of it.
#[derive(Clone)]
pub struct Network {
    /// What proofs are verified against.
    pub trust: Trust,
    /// How many the network has.
    pub shards: u32,
    /// Those that refusals are held to.
    pub limits: Limits,
    /// Checks the signatures of proofs.
    pub verifier: Arc<BulkVerifier>,
}

impl Network {
    /// The header of a history that holds only some of the network's requests.
    pub fn header(&self, origin_unix_us: u64, clock_error: Micros) -> Header {
        Header {
            first_level: 0,
            network: digest(&self.trust.network),
            origin_unix_us,
            is_whole: false,
            clock_error,
            expiry_lease: EXPIRY_LEASE,
            max_life: translate::span(self.limits.max_life_ms),
        }
    }
}

/// A request that awaits its answer.
#[derive(Debug, Clone, Default)]
pub struct Sent {
    at: Micros,
    /// None if its answer is not judged.
    question: Option<(Scope, Ask)>,
    /// It asks for a page of the feed that may not lag.
    is_fresh_page: bool,
    names_generation: bool,
    /// Its answer was taken from a page of the feed that may lag, and so owes no clearance.
    pub may_lag: bool,
}

/// The committees that an answer speaks of.
#[derive(Debug, Clone)]
enum Scope {
    One(u32),
    Shard(ShardId),
    NamesAfter(Option<Box<Name>>),
}

/// Makes one lane's records.
pub struct Observer {
    /// What it knows of the service.
    pub network: Network,
    /// What has been observed, for the caller to take away.
    pub records: Vec<Record>,
    origin: Origin,
    numbers: HashMap<Name, u32>,
    /// By number.
    committees: Vec<(Name, ShardId)>,
}

impl Observer {
    /// Its records count microseconds from `origin_unix_us`.
    pub fn new(network: Network, origin_unix_us: u64) -> Self {
        Self {
            network,
            records: Vec::new(),
            origin: Origin { unix_us: origin_unix_us },
            numbers: HashMap::default(),
            committees: Vec::new(),
        }
    }

    fn number(&mut self, at: Micros, name: Name) -> u32 {
        *self.numbers.entry(name).or_insert_with(|| {
            let (committee, shard) =
                (self.committees.len() as u32, name.shard(self.network.shards));
            self.committees.push((name, shard));
            let fact = Fact::Named { name: name.to_string(), shard };
            self.records.push(Record::About { committee, at, fact });
            committee
        })
    }

    fn record(&mut self, at: Micros, name: Name, fact: Fact) {
        let committee = self.number(at, name);
        self.records.push(Record::About { committee, at, fact });
    }

    /// From `epoch` on, nobody else changes its committee.
    pub fn begin(&mut self, at: Micros, epoch: &Epoch) {
        self.record(at, epoch.committee(), Fact::Began(translate::epoch(epoch)));
    }

    /// Reports made `epoch` before the whole network was wiped.
    pub fn recall_stop(&mut self, at: Micros, epoch: &Epoch) {
        self.record(at, epoch.committee(), Fact::Stopped(translate::epoch(epoch)));
    }

    /// No later request names this item.
    pub fn forget(&mut self, at: Micros, committee: Name, subject: Subject, id: &Id) {
        self.record(at, committee, Fact::Forgot { item: translate::item(subject, id) });
    }

    /// The reader of the feed has waited for this decision in vain, and was told of no gap.
    pub fn uncollected(&mut self, at: Micros, committee: Name, id: &Id) {
        self.record(
            at,
            committee,
            Fact::Uncollected { item: translate::item(Subject::Decision, id) },
        );
    }

    /// Records what the reader of a shard's feed was given.
    pub fn feed(&mut self, at: Micros, shard: ShardId, step: FeedStep) {
        self.records.push(Record::Feed { shard, at, step });
    }

    /// The next page of a shard's one reader.
    pub fn outcomes(&mut self, at: Micros, page: &Outcomes) {
        let endings = page.endings.iter().map(|Ending { number, id, tally, .. }| {
            let item = translate::item(Subject::Decision, id);
            FeedStep::Ending { number: *number, item, outcome: translate::outcome(tally.outcome) }
        });
        let gap = page.gap.map(translate::cause).map(FeedStep::Gap);
        gap.into_iter().chain(endings).for_each(|step| self.feed(at, page.shard, step));
    }

    /// With no shard, it befalls them all.
    pub fn upset(&mut self, at: Micros, shard: Option<ShardId>, kind: Upset, is_over: bool) {
        self.records.push(Record::Upset { shard, at, kind, is_over });
    }

    /// Notes that the network has, or may soon have, this retention.
    pub fn retention(&mut self, retention_ms: Option<Millis>) {
        self.records.extend(retention_ms.map(translate::span).map(Record::Retention));
    }

    /// A send by the user. The signature is not looked at: the caller says if it `is_forged`.
    pub fn sending(&mut self, at: Micros, request: &Request, is_forged: bool) -> Sent {
        if let Request::Order(signed) = request
            && let Order::SetRetention { retention_ms, .. } = signed.order
        {
            self.retention(retention_ms);
        }
        let is_fresh_page = matches!(request, Request::Outcomes(query) if !query.may_lag);
        let Some((ask, fact)) = self.restate(request) else {
            return Sent { at, is_fresh_page, ..Sent::default() };
        };
        let (ask, fact) = if is_forged { (Ask::Forgery, None) } else { (ask, fact) };
        let scope = match (request.committee(), request) {
            (Some(name), _) => {
                let committee = self.number(at, name);
                let referring = fact.as_ref().and_then(|fact| referring(request, fact));
                let ruling = fact.as_ref().and_then(|fact| ruling(request, fact));
                let facts =
                    fact.into_iter().chain(referring).chain(ruling).chain(approvals(request, ask));
                self.records.extend(facts.map(|fact| Record::About { committee, at, fact }));
                Scope::One(committee)
            }
            (None, Request::Pending { topic: Topic::Inbox { shard, .. }, .. })
            | (None, Request::Events { topic: Topic::Inbox { shard, .. }, .. }) => {
                Scope::Shard(*shard)
            }
            (None, Request::Committees { after, .. }) => Scope::NamesAfter(after.map(Box::new)),
            (None, _) => return Sent::default(),
        };
        let names_generation = request.generation_id().is_some();
        Sent { at, question: Some((scope, ask)), is_fresh_page, names_generation, may_lag: false }
    }

    /// Of an inbox, only what concerns `committee` will be judged.
    pub fn narrow(&mut self, sent: &mut Sent, committee: Name) {
        let number = self.number(sent.at, committee);
        sent.question.iter_mut().for_each(|(scope, _)| *scope = Scope::One(number));
    }

    /// The client tells its user that this write is refused, whatever became of each send.
    pub fn tell_refused(&mut self, at: Micros, request: &Request) {
        if let (Some(committee), Some((ask, _))) = (request.committee(), self.restate(request)) {
            self.record(at, committee, Fact::Told(ask));
        }
    }

    /// What a request asks, and what it adds to the history if it is a write.
    fn restate(&self, request: &Request) -> Option<(Ask, Option<Fact>)> {
        let read = |ask| Some((ask, None));
        let page = |list, after: &Option<Id>| {
            read(Ask::List { list, after: after.as_ref().map(translate::boundary) })
        };
        let owner = |topic: &Topic| match topic {
            Topic::Committee(_) => None,
            Topic::Inbox { key, .. } => Some(translate::key(key)),
        };
        match request {
            Request::Vote(signed) => {
                let (item, vote) =
                    (translate::item(signed.subject, &signed.id), translate::vote(signed));
                Some((Ask::Vote(item, vote), Some(Fact::Voting { item, vote })))
            }
            Request::Open(open) => {
                let id = open.body.id();
                let item = translate::item(Subject::Decision, &id);
                let terms = self.origin.terms(&open.body.opener, &open.body.terms, &id);
                Some((Ask::Submit(item), Some(Fact::Opening { item, terms })))
            }
            Request::Report(signed) => {
                let report = translate::report(signed);
                Some((Ask::Report(report), Some(Fact::Reporting(report))))
            }
            Request::Reports { .. } => read(Ask::Reports),
            Request::Propose(_) | Request::Enact(_) => {
                let (body, id) = request.proposal().map(|it| (&it.body, it.body.id()))?;
                let ask = if let Request::Enact(_) = request { Ask::Enact } else { Ask::Submit };
                let item = translate::item(Subject::Proposal, &id);
                let terms = self.origin.terms(&body.proposer, &body.terms, &id);
                let next = Box::new(translate::epoch(&body.next));
                Some((ask(item), Some(Fact::Proposing { item, terms, next })))
            }
            Request::Found(link) => {
                let epoch = translate::epoch(link.epoch());
                Some((Ask::Found(epoch.hash), Some(Fact::Founding(epoch))))
            }
            Request::Committee { .. } => read(Ask::Committee),
            Request::Chain { .. } => read(Ask::Chain),
            Request::Item { subject, id, .. } => read(Ask::Item(translate::item(*subject, id))),
            Request::Certificate { id, .. } => {
                read(Ask::Certificate(translate::item(Subject::Decision, id)))
            }
            Request::Referenced { reference, .. } => {
                read(Ask::Referenced(translate::text(reference.as_str())))
            }
            Request::Pending { topic, after, .. } => {
                page(owner(topic).map_or(List::Pending, List::Inbox), after)
            }
            Request::History { after, .. } => page(List::History, after),
            Request::Events { topic, after, .. } => {
                read(Ask::Events { inbox: owner(topic), after: after.map(translate::cursor) })
            }
            Request::Committees { key, .. } => {
                read(Ask::Directory(key.as_ref().map(translate::key)))
            }
            _ => None,
        }
    }

    /// Records the answer to a send.
    pub fn answered(&mut self, at: Micros, sent: &Sent, answer: &Answer) {
        if let (true, Ok(Reply::Outcomes(page))) = (sent.is_fresh_page, answer) {
            for Ending { committee, id, tally, .. } in &page.endings {
                let number = self.number(at, *committee);
                self.cleared(at, sent, number, translate::item(Subject::Decision, id), tally);
            }
        }
        let Some((scope, ask)) = &sent.question else { return };
        let numbers = match *scope {
            Scope::One(number) => number..number + 1,
            _ => 0..self.committees.len() as u32,
        };
        for committee in numbers {
            let (name, shard) = &self.committees[committee as usize];
            let answer = match (scope, answer) {
                (Scope::Shard(asked), _) if asked != shard => None,
                (_, Err(Failure::Unknown(_))) => None,
                (_, Err(Failure::Refused(why))) => {
                    Some(translate::refusal(why, &self.network.limits))
                }
                (Scope::NamesAfter(after), Ok(Reply::Committees(page))) => {
                    listing(page, after.as_deref(), name, shard)
                }
                (_, Ok(reply)) => Some(self.reply(name, *ask, reply)),
            };
            let fact = answer.map(|answer| Fact::Answered { sent: sent.at, ask: *ask, answer });
            self.records.extend(fact.map(|fact| Record::About { committee, at, fact }));
        }
        let &Scope::One(committee) = scope else { return };
        if let (Ask::Item(item) | Ask::Certificate(item), true) = (*ask, sent.names_generation)
            && let Err(Failure::Refused(Refusal::Interrupted)) = answer
        {
            let fact = Fact::Disowned { sent: sent.at, item };
            self.records.push(Record::About { committee, at, fact });
        }
        let item = |id| translate::item(Subject::Decision, id);
        let mut cleared = |item, tally| self.cleared(at, sent, committee, item, tally);
        match (*ask, answer) {
            (
                Ask::Vote(own, _),
                Ok(Reply::Voted(tally)) | Err(Failure::Refused(Refusal::DecisionEnded { tally })),
            ) => cleared(own, tally),
            (Ask::Submit(own), Ok(Reply::Opened(it))) => {
                cleared(it.id.as_deref().map_or(own, item), &it.tally)
            }
            (_, Ok(Reply::Decision(it))) => cleared(item(&it.id), &it.tally),
            (_, Ok(Reply::Items(page))) => {
                page.decisions.iter().for_each(|it| cleared(item(&it.id), &it.tally))
            }
            _ => {}
        }
    }

    /// The client says that this send of an open or a proposal was not admitted, and that no try is in doubt.
    pub fn not_admitted(&mut self, at: Micros, sent: &Sent) {
        if let Some((Scope::One(committee), ask @ Ask::Submit(_))) = sent.question {
            let answer = record::Answer::Refused(record::Refusal::NotAdmitted);
            let fact = Fact::Answered { sent: sent.at, ask, answer };
            self.records.push(Record::About { committee, at, fact });
        }
    }

    fn cleared(&mut self, at: Micros, sent: &Sent, committee: u32, item: ItemId, tally: &Tally) {
        if tally.outcome == Outcome::Approved && (tally.clearance.is_some() || !sent.may_lag) {
            let clearance = tally.clearance.map(translate::clearance);
            let fact = Fact::Cleared { sent: sent.at, item, clearance };
            self.records.push(Record::About { committee, at, fact });
        }
    }

    /// What `reply` says of one committee.
    fn reply(&self, name: &Name, ask: Ask, reply: &Reply) -> record::Answer {
        use record::Answer as To;
        let Network { trust, verifier, .. } = &self.network;
        let is_asked = |subject, id: &Id| matches!(ask, Ask::Submit(item) | Ask::Enact(item) | Ask::Vote(item, _) | Ask::Item(item) | Ask::Certificate(item) if item == translate::item(subject, id));
        match reply {
            Reply::Voted(tally) => To::Voted(translate::tally(tally)),
            Reply::Opened(opened) => {
                let (epoch, tally) = (digest(&opened.epoch_hash), translate::tally(&opened.tally));
                match opened.id.as_deref().filter(|id| !is_asked(Subject::Decision, id)) {
                    Some(id) => holder(id, To::Opened { epoch, tally }),
                    None => To::Opened { epoch, tally },
                }
            }
            Reply::Decision(view) if matches!(ask, Ask::Referenced(_)) => {
                holder(&view.id, translate::decision(view))
            }
            Reply::Committee(view) if view.epoch.committee() == *name => To::Committee {
                epoch: Box::new(translate::epoch(&view.epoch)),
                generation: Some(view.generation),
            },
            Reply::Decision(view) if is_asked(Subject::Decision, &view.id) => {
                translate::decision(view)
            }
            Reply::Proposal(view) if is_asked(Subject::Proposal, &view.id) => {
                translate::proposal(view)
            }
            Reply::Certificate(it) | Reply::HeldCertificate { certificate: it, .. }
                if is_asked(Subject::Decision, &it.open.body.id()) =>
            {
                match it.verify(trust, &it.epoch, verifier) {
                    Ok(_) => translate::certificate(it),
                    Err(flaw) => To::BadProof(flaw.to_string()),
                }
            }
            Reply::Chain(chain) => {
                // A later page can be verified only with the epoch before it.
                let is_whole = chain.links.first().is_none_or(|link| link.epoch().number() == 1);
                let epochs =
                    chain.links.iter().map(|link| translate::epoch(link.epoch())).collect();
                match is_whole.then(|| chain.verify_page(trust, None, verifier)) {
                    Some(Err(flaw)) => To::BadProof(flaw.to_string()),
                    _ => To::Chain { epochs, live: chain.live },
                }
            }
            Reply::Reports(all) if all.epoch.committee() == *name => translate::reports(all),
            Reply::Items(page) => self.page(name, page),
            Reply::Events(page) => {
                let own = page.events.iter().filter(|event| event.committee == *name);
                let (events, cursor) =
                    (own.filter_map(translate::event).collect(), translate::cursor(page.cursor));
                To::Events { events, cursor, is_complete: page.events.is_empty() }
            }
            other => To::Other(format!("{other:?}")),
        }
    }

    fn page(&self, name: &Name, page: &Items) -> record::Answer {
        let decisions = page.decisions.iter().filter(|it| it.committee == *name);
        let proposals =
            page.proposals.iter().filter(|it| it.proposal.body.next.committee() == *name);
        let mut entries: Vec<_> = decisions
            .map(|it| (translate::place(Subject::Decision, &it.id), translate::decision(it)))
            .collect();
        // The two kinds come apart. Each keeps the order that it came in, for the checker to judge.
        let mut behind = 0;
        for view in proposals {
            let place = translate::place(Subject::Proposal, &view.id);
            behind += entries[behind..].iter().take_while(|(other, _)| *other < place).count();
            entries.insert(behind, (place, translate::proposal(view)));
            behind += 1;
        }
        record::Answer::Page(Box::new(Page {
            entries,
            next: page.next.as_ref().map(translate::boundary),
            cursor: translate::cursor(page.cursor),
            gaps: page.gaps.iter().map(|gap| self.origin.gap(gap)).collect(),
        }))
    }
}

/// What follows the `fact` of an open that has a reference.
fn referring(request: &Request, fact: &Fact) -> Option<Fact> {
    let (Request::Open(open), &Fact::Opening { item, .. }) = (request, fact) else { return None };
    let reference = translate::text(open.body.reference.as_ref()?.as_str());
    // Under another rule, the same payload is another question.
    let rule = open.body.rule.map_or(0, |it| translate::text(it.as_str()));
    Some(Fact::Referring { item, reference, payload: translate::text(&open.body.payload.0) ^ rule })
}

/// What follows the `fact` of an open that names a rule.
fn ruling(request: &Request, fact: &Fact) -> Option<Fact> {
    let (Request::Open(open), &Fact::Opening { item, .. }) = (request, fact) else { return None };
    Some(Fact::Ruling { item, rule: translate::text(open.body.rule.as_ref()?.as_str()) })
}

/// The votes that come with a proposal.
fn approvals(request: &Request, ask: Ask) -> Vec<Fact> {
    let (Request::Enact(approved), Ask::Enact(item)) = (request, ask) else { return Vec::new() };
    let casts =
        approved.approvals.iter().map(|by| (translate::key(&by.key), record::Choice::Approve));
    casts.map(|cast| Fact::Voting { item, vote: record::Vote { cast, epoch: None } }).collect()
}

fn holder(id: &Id, shown: record::Answer) -> record::Answer {
    record::Answer::Holder {
        item: translate::item(Subject::Decision, id),
        shown: Some(shown.into()),
    }
}

/// What a page of committees says of one, if anything.
fn listing(
    page: &Committees,
    after: Option<&Name>,
    name: &Name,
    shard: &ShardId,
) -> Option<record::Answer> {
    let Some(epoch) = page.epochs.iter().find(|epoch| epoch.committee() == *name) else {
        let is_in_range = Some(name) > after && page.next.is_none_or(|next| *name <= next);
        return (is_in_range && !page.unreachable.contains(shard))
            .then_some(record::Answer::Unlisted);
    };
    Some(record::Answer::Committee { epoch: Box::new(translate::epoch(epoch)), generation: None })
}
