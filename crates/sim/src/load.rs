//! The members of the committees: what they ask for, and what they do with the answers.

mod foundings;
mod holds;
mod references;
mod thefts;

use crate::client::Client;
use crate::executor::{Executor, SignedAt};
use crate::inbox::Inbox;
use crate::keys::{endorse, secret};
use crate::orders::Orders;
use crate::proofs::Proofs;
use crate::{Losses, World, configs, pick};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::proof::Chain;
use quorate_protocol::reply::{CommitteeView, Items, Outcome, ProposalView};
use quorate_protocol::stream::Outcomes;
use quorate_protocol::{
    Answer, Choice, Config, Cursor, Epoch, Failure, GenerationId, Id, Link, MAX_PAYLOAD_BYTES,
    MAX_SUBMIT_WINDOW_MS, Member, Millis, Name, Nonce, Open, Payload, Proposal, Refusal, Reply,
    Request, Route, Signed, Subject, Terms, Topic, Vote,
};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use references::References;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The life of what is asked for once the faults have ended.
const CALM_LIFE_MS: Millis = 60_000;

/// With some of these, a request is submitted by the last moment allowed, or just after.
const LONG_LIVES_MS: &[Millis] =
    &[20_000, 3_600_000, MAX_SUBMIT_WINDOW_MS, MAX_SUBMIT_WINDOW_MS + 4000];

pub(crate) struct Load {
    pub client: Client,
    pub orders: Orders,
    pub proofs: Proofs,
    pub committees: BTreeMap<Name, Committee>,
    /// Decisions and proposals that were signed, whatever became of them.
    pub items: BTreeMap<Id, (Name, Subject, Option<GenerationId>)>,
    /// What each decision is, which a wallet displays as it votes.
    opens: BTreeMap<Id, Open>,
    /// The first ending that was reported of each.
    pub outcomes: BTreeMap<Id, Outcome>,
    /// In the end, everyone approves at once and nobody watches.
    pub is_calm: bool,
    /// One for each shard, or none.
    pub executors: Vec<Executor>,
    pub signed_at: SignedAt,
    /// The same.
    inboxes: Vec<Inbox>,
    /// Every epoch that was founded or proposed, or that reports were seen to make.
    epochs: BTreeMap<Hash, Arc<Epoch>>,
    /// Those that were proposed or made before the last restore, and so may have come back by a proof.
    old_epochs: BTreeSet<Hash>,
    /// Items, each with an epoch under which its votes have been cast.
    voted: BTreeSet<(Id, Hash)>,
    /// Items that one key has both approved and rejected.
    signed_both_ways: BTreeSet<Id>,
    /// Proposals that were seen to wait out their delay.
    awaited: BTreeSet<Id>,
    /// A proposal that everyone approves at once, until it has ended.
    hurried: Option<Id>,
    signed: Vec<Request>,
    /// Topics with a poll under way.
    watched: Vec<Topic>,
    references: References,
    foundings: foundings::Foundings,
    suspects: thefts::Suspects,
    /// The epochs that reports were seen to make.
    stops: Vec<Arc<Epoch>>,
    /// While a restored fleet is on hold, the items that were signed before.
    before_hold: Option<BTreeSet<Id>>,
}

/// A committee as its members last read it.
pub(crate) struct Committee {
    first: Config,
    known: Option<CommitteeView>,
}

impl Load {
    pub fn new(world: &mut World) -> Self {
        let mut load = Self {
            client: Client::new(world),
            orders: Orders::new(world),
            proofs: Proofs::default(),
            committees: BTreeMap::new(),
            items: BTreeMap::new(),
            opens: BTreeMap::new(),
            outcomes: BTreeMap::new(),
            is_calm: false,
            executors: Vec::new(),
            signed_at: SignedAt::new(),
            inboxes: Vec::new(),
            epochs: BTreeMap::new(),
            old_epochs: BTreeSet::new(),
            voted: BTreeSet::new(),
            signed_both_ways: BTreeSet::new(),
            awaited: BTreeSet::new(),
            hurried: None,
            signed: Vec::new(),
            watched: Vec::new(),
            references: References::new(world),
            foundings: Default::default(),
            suspects: BTreeMap::new(),
            stops: Vec::new(),
            before_hold: None,
        };
        for number in 0..world.scenario.committees {
            let name = format!("c{number}").parse().expect("a valid name");
            let config = configs::fresh(world);
            load.found(world, name, config);
        }
        if world.rng.random() && world.scenario.losses != Losses::OfEverything {
            load.hire_executors(world);
        }
        let shards = world.scenario.shards;
        if world.rng.random_bool(0.3) && world.scenario.losses != Losses::OfEverything {
            let follow = |shard| Inbox::follow(world, &mut load.client, shard);
            load.inboxes = (0..shards).map(follow).collect();
        }
        load
    }

    pub fn found(&mut self, world: &mut World, name: Name, config: Config) {
        self.client.send(world, 0, Request::Founding { committee: name });
        self.committees.insert(name, Committee { first: config, known: None });
    }

    /// Its members sign a founding for that generation, unless they have.
    fn sign_founding(&mut self, world: &mut World, name: Name, id: Option<GenerationId>) {
        let config = self.committees[&name].first.clone();
        let epoch = Epoch::first_in(id, world.charter.network(), name, config);
        let epoch = Arc::new(epoch.expect("a valid epoch"));
        if self.epochs.insert(epoch.hash(), epoch.clone()).is_none() {
            let founders =
                epoch.keys().map(|key| endorse(key, &epoch.founding_message())).collect();
            let link = Arc::new(Link::genesis(epoch, founders));
            self.proofs.note_sent(&Request::Found(link.clone()));
            self.foundings.note(link);
        }
    }

    /// Returns the chains that members have saved.
    pub fn note_restore(&mut self) -> Vec<Arc<Chain>> {
        let chains = self.proofs.note_restore(self.items.keys());
        let saved = chains.iter().flat_map(|it| &it.links).map(|it| it.epoch().hash());
        self.old_epochs.extend(self.epochs.keys().copied().chain(saved));
        chains
    }

    pub fn forge(&mut self, world: &mut World, committee: Name) {
        if let Some(CommitteeView { epoch: live, .. }) = &self.committees[&committee].known {
            let is_new = !self.old_epochs.contains(&live.hash());
            self.proofs.forge(world, &mut self.client, live, is_new);
        }
    }

    /// Each starts from its shard's oldest outcome. Once the run is calm, it stops when it has caught up.
    pub fn hire_executors(&mut self, world: &mut World) {
        let hire = |shard| Executor::new(shard, world.rng.random());
        self.executors = (0..world.scenario.shards).map(hire).collect();
        self.wake_executors(world);
    }

    pub fn wake_executors(&mut self, world: &mut World) {
        self.executors.iter().for_each(|executor| self.client.send(world, 0, executor.poll(0)));
    }

    /// The executors have caught up since `outcomes` were reported.
    pub fn check_executors(&self, world: &World, outcomes: &BTreeMap<Id, Outcome>) {
        for (id, outcome) in outcomes {
            let (committee, subject, _) = self.items[id];
            let executor = self.executors.get(committee.shard(world.scenario.shards) as usize);
            if let Some(executor) = executor.filter(|_| subject == Subject::Decision) {
                let is_signed_both_ways = self.signed_both_ways.contains(id);
                executor.check_has(
                    id,
                    *outcome,
                    is_signed_both_ways,
                    &self.signed_at,
                    &self.client,
                );
            }
        }
    }

    fn collect(&mut self, world: &mut World, page: Outcomes) {
        let executor = &mut self.executors[page.shard as usize];
        let may_have_revoked = |name| {
            self.epochs.values().any(|it| it.committee() == name && it.config().has_revoked_any())
        };
        executor.collect(&page, world.now(), &self.signed_at, may_have_revoked, &self.client);
        self.client.summary.add("runs", "collected", page.endings.len() as u64);
        page.gap.iter().for_each(|cause| self.client.summary.note("feed_gaps", cause));
        if !self.is_calm {
            // Now and then it is off for so long that what it missed has left memory.
            let within_ms = if world.rng.random_bool(0.05) { 8000 } else { 200 };
            self.client.send(world, within_ms, executor.poll(2000));
        } else if !page.is_caught_up() {
            self.client.send(world, 0, executor.poll(0));
        }
        for ending in page.endings.into_iter().filter(|it| it.proof.is_some()) {
            let is_captured = |it: &&Arc<Epoch>| {
                (it.committee(), it.number()) == (ending.committee, ending.tally.epoch)
            };
            let rivals = self.epochs.values().filter(is_captured);
            let mut certificates =
                rivals.filter_map(|it| ending.clone().into_certificate(it.clone()));
            let verifies = certificates.any(|it| self.client.referee.verifies(&it));
            assert!(verifies, "the proof in {ending:?} does not verify");
        }
    }

    pub fn is_founded(&self) -> bool {
        self.committees.values().all(|committee| committee.known.is_some())
    }

    /// The whole fleet was wiped. Its members found new committees under the old names, and resend much of what they signed.
    pub fn start_anew(&mut self, world: &mut World) {
        let foundings = self.foundings.requests();
        self.client.start_anew(world, &self.stops, foundings.iter().chain(&self.signed));
        self.committees.values_mut().for_each(|committee| committee.known = None);
        foundings.into_iter().for_each(|old| self.client.send(world, 0, old));
        for &committee in self.committees.keys() {
            self.client.send(world, 0, Request::Founding { committee });
        }
        self.outcomes.clear();
        self.resend(world, 6000, 25);
    }

    /// Sends what is due, and acts on answers, until `until`.
    pub fn run(&mut self, world: &mut World, until: u64) {
        while world.now() < until {
            for (request, answer) in self.client.advance(world, until) {
                self.react(world, request, answer);
            }
        }
    }

    pub fn any_committee(&self, world: &mut World) -> Name {
        *self.committees.keys().choose(&mut world.rng).expect("a committee")
    }

    /// Starts one random piece of work.
    pub fn arrive(&mut self, world: &mut World) {
        let committee = self.any_committee(world);
        if self.report(world, committee) {
            return;
        }
        match world.rng.random_range(0..24) {
            0..7 => _ = self.open(world, committee),
            7..11 => _ = self.propose(world, committee),
            11 => self.resend(world, 0, 1),
            14 => self.foundings.arrive(world, &mut self.client),
            13 if world.rng.random_bool(0.1) => self.forge(world, committee),
            12 if world.rng.random_bool(0.5) => {
                (0..world.scenario.burst).for_each(|_| _ = self.open(world, committee))
            }
            _ => self.read(world, committee),
        }
    }

    /// Starts a decision or reads an epoch, neither of which needs the fleet or waits for news.
    pub fn arrive_calmly(&mut self, world: &mut World) {
        let committee = self.any_committee(world);
        match world.rng.random() {
            true => _ = self.open(world, committee),
            false => self.client.send(world, 0, Request::Committee { committee }),
        }
    }

    fn read(&mut self, world: &mut World, committee: Name) {
        let old_item = self.items.iter().choose(&mut world.rng).map(|(id, about)| (*id, *about));
        let limit = pick(&mut world.rng, &[2, 7, 1000]);
        let request = match (world.rng.random_range(0..12), old_item) {
            (0, _) => Request::Chain { committee, from: 1, limit: 1000, times: false },
            (1, _) => {
                let key = world.rng.random_bool(0.3).then(|| anyone(world));
                Request::Committees { key, after: None, limit: 100 }
            }
            (2, _) => Request::History { committee, after: None, limit },
            (3, _) => Request::Pending { topic: Topic::Committee(committee), after: None, limit },
            (4, _) => Request::Pending { topic: inbox(world, committee), after: None, limit },
            (5, Some((id, (committee, Subject::Decision, generation_id)))) => {
                Request::Certificate { committee, id, generation_id, times: id.0[0] % 2 == 0 }
            }
            (kind @ 5..8, Some((id, (committee, subject, signed_for)))) => {
                // Some readers were given only the id.
                let generation_id = signed_for.filter(|_| kind != 7);
                let wait_ms = pick(&mut world.rng, &[0, 300, 3000]);
                Request::Item { committee, subject, id, wait_ms, generation_id }
            }
            (8, _) => match self.references.any(world) {
                Some(reference) => Request::Referenced { committee, reference },
                None => Request::Committee { committee },
            },
            (11, _) => {
                let nonce = quorate_protocol::Nonce(u128::from(world.now()).to_be_bytes());
                let others =
                    self.committees.keys().filter(|it| **it != committee).take(limit as usize - 2);
                Request::Attest {
                    nonce,
                    committees: [&committee].into_iter().chain(others).take(8).copied().collect(),
                    decisions: Vec::new(),
                }
            }
            _ => Request::Committee { committee },
        };
        self.client.send(world, 0, request);
    }

    /// Sends old signed requests again, the recent ones most often.
    pub fn resend(&mut self, world: &mut World, within_ms: u64, count: usize) {
        let reach = pick(&mut world.rng, &[count, 4 * count, usize::MAX]);
        let recent = &self.signed[self.signed.len().saturating_sub(reach)..];
        for request in recent.choose_multiple(&mut world.rng, count) {
            if let Request::Report(_) = request {
                self.proofs.note_sent(request);
            }
            self.client.send(world, within_ms, request.clone());
        }
    }

    /// Sends every founding, open and proposal again, and some votes. None may run a second time.
    pub fn resend_all(&mut self, world: &mut World) {
        self.foundings.look_for_all(world, &mut self.client);
        for request in &self.signed {
            if !matches!(request, Request::Vote(_)) || world.rng.random_bool(0.1) {
                self.client.send(world, 200, request.clone());
            }
        }
    }

    fn send_signed(&mut self, world: &mut World, within_ms: u64, request: Request) {
        if !self.is_calm && world.rng.random_bool(0.1) {
            self.client.send(world, 6000, request.clone());
        }
        self.proofs.note_sent(&request);
        self.signed.push(request.clone());
        self.client.send(world, within_ms, request);
    }

    /// The epoch last read, or sometimes the one before, as a client with an old cache has it.
    fn draw_basis(
        &self,
        world: &mut World,
        committee: Name,
        now: Millis,
        may_last: bool,
    ) -> Option<(Arc<Epoch>, Terms)> {
        let CommitteeView { epoch: newest, generation, generation_id, .. } =
            self.committees[&committee].known.clone()?;
        let lags = !self.is_calm && newest.number() > 1 && world.rng.random_bool(0.15);
        let epoch = if lags { self.epochs[&newest.parent()].clone() } else { newest };
        let life_ms = match self.is_calm {
            true => CALM_LIFE_MS.min(epoch.config().max_life_ms / 2),
            false if may_last && world.rng.random_bool(world.scenario.long_windows) => {
                pick(&mut world.rng, LONG_LIVES_MS)
            }
            false => world.rng.random_range(200..6000),
        };
        let submit_by_ms = now + if world.rng.random() { life_ms } else { life_ms / 4 };
        let nonce = Nonce(world.rng.random());
        Some((
            epoch,
            Terms { generation, generation_id, nonce, submit_by_ms, deadline_ms: now + life_ms },
        ))
    }

    /// A member who has the right, or now and then anyone.
    fn draw_author(
        &self,
        world: &mut World,
        epoch: &Epoch,
        may: fn(&&Member) -> bool,
    ) -> PublicKey {
        let entitled = epoch.members().iter().filter(may).choose(&mut world.rng);
        let entitled = entitled.filter(|_| self.is_calm || world.rng.random_bool(0.9));
        entitled.map_or_else(|| anyone(world), |member| member.key)
    }

    pub fn open(&mut self, world: &mut World, committee: Name) -> Option<Id> {
        // Openers may share the nodes' wrong source of time.
        let node = world.rng.random_range(world.ids());
        let shares_clock = !self.is_calm && world.rng.random_bool(0.3);
        let now = if shares_clock { world.clocks(node).wall_ms } else { world.time_of_day() };
        let (epoch, terms) = self.draw_basis(world, committee, now, true)?;
        let opener = self.draw_author(world, &epoch, |member| member.may_open);
        let most_bytes = if world.rng.random_bool(world.scenario.large_payloads) {
            MAX_PAYLOAD_BYTES
        } else {
            600
        };
        let payload = Payload(vec![7; world.rng.random_range(0..=most_bytes)].into());
        let (reference, payload) = self.references.draw(world, payload, self.is_calm);
        let rule = configs::rule_to_name(world, epoch.config(), self.is_calm);
        let open =
            Open { committee, genesis: epoch.genesis(), opener, terms, payload, reference, rule };
        let id = open.id();
        self.items.insert(id, (committee, Subject::Decision, terms.generation_id));
        self.opens.insert(id, open.clone());
        self.signed_at.entry(id).or_insert(world.now());
        if let Some(inbox) = self.inboxes.get_mut(committee.shard(world.scenario.shards) as usize) {
            inbox.note_signed(id, committee);
        }
        self.send_signed(world, 0, Request::Open(Box::new(open.sign(secret(&opener)))));
        // Eager members guess the epoch, and may get there before the open.
        if !self.is_calm && world.rng.random_bool(0.1) {
            self.cast_votes(world, id, opener, &epoch, &epoch);
        }
        Some(id)
    }

    /// By the last read of it.
    pub fn is_known_as_frozen(&self, committee: Name) -> bool {
        self.committees[&committee].known.as_ref().is_some_and(|it| it.epoch.config().frozen)
    }

    pub fn propose(&mut self, world: &mut World, committee: Name) -> Option<Id> {
        // Two proposals that last would keep their author from ever proposing again.
        let may_last = world.scenario.limits.proposals_per_member > 2;
        let (epoch, terms) = self.draw_basis(world, committee, world.time_of_day(), may_last)?;
        let proposer = match epoch.config().guardians().choose(&mut world.rng) {
            Some(guardian) if world.rng.random_bool(0.4) => guardian.key,
            _ => self.draw_author(world, &epoch, |member| member.weight > 0),
        };
        let config = match self.is_calm {
            // An edit of the policy would lift no hold on references.
            true => Config { policy: epoch.config().policy, ..configs::plain() },
            false => configs::changed(world, epoch.config()),
        };
        let only_frozen = Config { frozen: config.frozen, ..epoch.config().clone() };
        let mut next = Arc::new(self.successor(world, &epoch, config));
        if epoch.check_leavers(&next).is_err() {
            next = Arc::new(self.successor(world, &epoch, only_frozen));
        }
        self.epochs.insert(next.hash(), next.clone());
        let proposal = Proposal { next, proposer, terms };
        let id = proposal.id();
        self.items.insert(id, (committee, Subject::Proposal, terms.generation_id));
        let signature = endorse(&proposer, &proposal.message()).signature;
        let request = self.submission(world, &epoch, Signed { body: proposal, signature });
        self.send_signed(world, 0, request);
        Some(id)
    }

    pub fn hurry_rotation(&mut self, world: &mut World, committee: Name) -> Option<Id> {
        let was_calm = std::mem::replace(&mut self.is_calm, true);
        self.hurried = self.propose(world, committee);
        self.is_calm = was_calm;
        self.hurried
    }

    pub fn is_hurrying(&self) -> bool {
        self.hurried.is_some()
    }

    fn react(&mut self, world: &mut World, request: Request, answer: Answer) {
        if let (&Request::Founding { committee }, &Ok(Reply::Founding { generation_id })) =
            (&request, &answer)
            && self.committees.contains_key(&committee)
        {
            self.sign_founding(world, committee, generation_id);
        }
        self.foundings.handle_answer(world, &mut self.client, &request, &answer);
        if request.committee().is_some_and(|it| self.foundings.is_latecomer(&it)) {
            return;
        }
        self.judge_hold(&request, &answer);
        self.proofs.handle_answer(world, &mut self.client, &request, &answer);
        if let Route::Shard(shard) = request.route(world.scenario.shards)
            && let Some(inbox) = self.inboxes.get_mut(shard as usize)
        {
            inbox.handle_answer(world, &mut self.client, &request, &answer, self.is_calm);
        }
        let refusal = match (&request, answer) {
            (Request::Order(signed), answer) => {
                return self.orders.handle_answer(world, &mut self.client, &signed.order, &answer);
            }
            (_, answer) if request.committee() == Some(Name::fleet()) => {
                return self.orders.committee.handle_answer(
                    world,
                    &mut self.client,
                    &request,
                    answer,
                );
            }
            (_, Ok(reply)) => return self.handle_reply(world, request, reply),
            (_, Err(Failure::Unknown(_))) => return,
            (_, Err(Failure::Refused(refusal))) => refusal,
        };
        if let Request::Propose(proposal) = &request
            && self.hurried.take_if(|id| *id == proposal.body.id()).is_some()
        {
            let committee = proposal.body.next.committee();
            self.client.send(world, 0, Request::Committee { committee });
        }
        if let Request::Events { topic, .. } = request {
            self.watched.retain(|it| *it != topic);
        }
        let next = match (refusal, request.committee()) {
            // Only the loss of the whole fleet can take a founding.
            (Refusal::NoSuchCommittee, Some(committee)) => Request::Founding { committee },
            (Refusal::Interrupted | Refusal::WrongGeneration { .. }, Some(committee)) => {
                Request::Committee { committee }
            }
            (Refusal::CursorExpired, Some(committee)) => {
                Request::Pending { topic: Topic::Committee(committee), after: None, limit: 1000 }
            }
            _ => return,
        };
        self.client.send(world, 100, next);
    }

    fn handle_reply(&mut self, world: &mut World, request: Request, reply: Reply) {
        match (request, reply) {
            (Request::Open(open), Reply::Opened(opened))
                if opened.id.as_ref().is_some_and(|id| **id != open.body.id()) =>
            {
                self.client.summary.add("runs", "found_by_reference", 1)
            }
            (Request::Open(open), Reply::Opened(opened)) => {
                let captured = self.epochs[&opened.epoch_hash].clone();
                self.cast_votes(world, open.body.id(), open.body.opener, &captured, &captured);
            }
            (Request::Vote(vote), Reply::Voted(tally)) => self.note(vote.id, tally.outcome),
            (_, Reply::Decision(view)) => {
                view.stopper().iter().for_each(|_| self.client.summary.add("runs", "stopped", 1));
                view.rule
                    .iter()
                    .for_each(|_| self.client.summary.note("ruled", view.tally.outcome));
                view.tally
                    .clearance
                    .iter()
                    .for_each(|it| self.client.summary.note("clearances", it));
                self.note(view.id, view.tally.outcome)
            }
            (
                Request::Certificate { id, .. },
                Reply::Certificate(it) | Reply::HeldCertificate { certificate: it, .. },
            ) => self.note(id, it.outcome),
            (asked, Reply::Proposal(view)) => {
                let Proposal { next, proposer, .. } = &view.proposal.body;
                let parent = self.epochs[&next.parent()].clone();
                if let Some(lock) = view.lock
                    && !self.is_calm
                    && self.hurried != Some(view.id)
                    && !self.voted.contains(&(view.id, parent.hash()))
                {
                    self.oppose(world, &view, &parent, lock.delay_ms);
                }
                self.cast_votes(world, view.id, *proposer, &parent, next);
                if view.outcome == Outcome::Executed && !self.outcomes.contains_key(&view.id) {
                    let retry = Request::Propose(Box::new(view.proposal.clone()));
                    self.client.send(world, 0, Request::Committee { committee: next.committee() });
                    self.client.send(world, if self.is_calm { 0 } else { 4000 }, retry);
                }
                // Nothing else would tell of its end.
                if view.is_waiting()
                    && (matches!(asked, Request::Item { .. }) && self.is_calm
                        || self.awaited.insert(view.id))
                {
                    let (committee, subject, id) = (next.committee(), Subject::Proposal, view.id);
                    self.client.send(
                        world,
                        0,
                        Request::Item {
                            committee,
                            subject,
                            id,
                            wait_ms: 4000,
                            generation_id: None,
                        },
                    );
                }
                self.note(view.id, view.outcome);
            }
            (Request::Found(link), _) => {
                let committee = link.epoch().committee();
                self.client.send(world, 0, Request::Committee { committee });
                self.watch(world, Topic::Committee(committee), None);
            }
            (Request::Committee { committee }, Reply::Committee(view)) => {
                if self.epochs.insert(view.epoch.hash(), view.epoch.clone()).is_none() {
                    self.client.summary.add("runs", "stops", 1);
                    self.stops.push(view.epoch.clone());
                    // Unless this generation was seen without it, the backup may have held it.
                    let seen = self.committees[&committee].known.as_ref();
                    if self.old_epochs.contains(&view.epoch.parent())
                        && seen.is_none_or(|it| it.generation_id != view.generation_id)
                    {
                        self.old_epochs.insert(view.epoch.hash());
                    }
                }
                let known = Some(view);
                self.committees.entry(committee).and_modify(|it| it.known = known);
            }
            (_, Reply::Outcomes(page)) => self.collect(world, *page),
            (request, Reply::Items(page)) => self.turn_page(world, request, &page),
            (Request::Events { topic, .. }, Reply::Events(page)) => {
                self.watched.retain(|it| *it != topic);
                self.watch(world, topic, Some(page.cursor));
            }
            _ => {}
        }
    }

    fn note(&mut self, id: Id, outcome: Outcome) {
        if outcome != Outcome::Open {
            self.outcomes.entry(id).or_insert(outcome);
            self.hurried.take_if(|hurried| *hurried == id);
        }
    }

    fn turn_page(&mut self, world: &mut World, mut request: Request, page: &Items) {
        if let Request::Pending { topic, after: None, .. } = request
            && self.watched.len() <= self.committees.len()
        {
            self.watch(world, topic, Some(page.cursor));
        }
        if let Request::Pending { after, limit, .. } | Request::History { after, limit, .. } =
            &mut request
            && page.next.is_some()
        {
            *after = page.next;
            // Hundreds of items, two at a time, would outlast the run's patience.
            *limit = if self.is_calm { 100 } else { *limit };
            self.client.send(world, 50, request);
        }
    }

    /// Polls a topic, unless it has a watcher. Now and then the watcher is off for a while.
    fn watch(&mut self, world: &mut World, topic: Topic, after: Option<Cursor>) {
        if !self.is_calm && !self.watched.contains(&topic) {
            self.watched.push(topic);
            let within_ms = if world.rng.random_bool(0.05) { 4000 } else { 100 };
            let wait_ms = pick(&mut world.rng, &[0, 500, 500, 3000]);
            self.client.send(world, within_ms, Request::Events { topic, after, wait_ms });
        }
    }

    /// Schedules the votes of the members of both epochs, and now and then ones that must not count.
    fn cast_votes(
        &mut self,
        world: &mut World,
        id: Id,
        author: PublicKey,
        epoch: &Epoch,
        next: &Epoch,
    ) {
        if !self.voted.insert((id, epoch.hash())) {
            return;
        }
        let open = self.opens.get(&id).cloned();
        let reason = "it looks wrong".parse().ok().filter(|_| configs::governs_payments(world));
        let sign = |key: &PublicKey, choice| match &open {
            Some(open) if let (Choice::Reject, Some(reason)) = (choice, &reason) => {
                open.reject(epoch, reason, secret(key))
            }
            Some(open) => open.vote(epoch, choice, secret(key)),
            None => Vote::signed_by(Subject::Proposal, epoch, id, choice, *key, |it| {
                endorse(key, it).signature
            }),
        };
        let members: BTreeSet<_> = epoch.keys().chain(next.keys()).copied().collect();
        if self.is_calm || self.hurried == Some(id) {
            let approvals = members.iter().map(|key| Request::Vote(sign(key, Choice::Approve)));
            return approvals.for_each(|vote| self.client.send(world, 0, vote));
        }
        let (absent, against) =
            pick(&mut world.rng, &[(0.0, 0.0), (0.0, 0.0), (0.05, 0.1), (0.1, 0.5), (0.6, 0.0)]);
        let mut votes = Vec::new();
        for key in &members {
            let choice =
                if world.rng.random_bool(against) { Choice::Reject } else { Choice::Approve };
            if !world.rng.random_bool(absent) {
                votes.push(sign(key, choice));
            }
        }
        if world.rng.random_bool(0.15) {
            votes.push(sign(&author, Choice::Withdraw));
        }
        // They race each other, the opener and the last approval.
        for stopper in epoch.members().iter().filter(|it| epoch.is_stopper(&it.key)) {
            if world.rng.random_bool(0.25) && stopper.key != author {
                votes.push(sign(&stopper.key, Choice::Withdraw));
            }
        }
        let other = anyone(world);
        votes.extend(match world.rng.random_range(0..12) {
            0..3 if !members.contains(&other) => Some(sign(&other, Choice::Approve)),
            3 if other != author => Some(sign(&other, Choice::Withdraw)),
            4 => Some(Vote { voter: author, ..sign(&other, Choice::Approve) })
                .filter(|_| other != author),
            5 => Some(Vote { choice: Choice::Reject, ..sign(&author, Choice::Approve) }),
            6 => {
                if votes.iter().any(|it| (it.voter, it.choice) == (other, Choice::Approve)) {
                    self.signed_both_ways.insert(id);
                }
                Some(sign(&other, Choice::Reject))
            }
            _ => None,
        });
        let within_ms = pick(&mut world.rng, &[5, 100, 2000]);
        votes.into_iter().for_each(|vote| self.send_signed(world, within_ms, Request::Vote(vote)));
    }

    /// Vetoes and second thoughts come before the approval, during the wait and after it.
    fn oppose(&mut self, world: &mut World, view: &ProposalView, parent: &Epoch, delay_ms: Millis) {
        let share = pick(&mut world.rng, &[0.0, 0.0, 0.2, 0.7]);
        let vetoes = parent.keys().map(|key| (key, Choice::Veto));
        for (key, choice) in vetoes.chain([(&view.proposal.body.proposer, Choice::Withdraw)]) {
            if world.rng.random_bool(share) {
                let vote = Vote::sign(Subject::Proposal, parent, view.id, choice, secret(key));
                self.send_signed(world, 500 + 2 * delay_ms, Request::Vote(vote));
            }
        }
    }
}

fn anyone(world: &mut World) -> PublicKey {
    configs::candidates(world).choose(&mut world.rng).expect("there are candidates").key
}

fn inbox(world: &mut World, committee: Name) -> Topic {
    Topic::Inbox { key: anyone(world), shard: committee.shard(world.scenario.shards) }
}
