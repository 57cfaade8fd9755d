//! Clients. Each request goes to a random node, and is sent again until it is done or refused.

use crate::oracle::{Before, Oracle};
use crate::scenario::OPERATORS;
use crate::{World, operator};
use quorate_crypto::{PublicKey, SecretKey};
use quorate_rules::fleet::Order;
use quorate_rules::reply::{Change, Events, Outcome};
use quorate_rules::{
    Answer, Choice, Config, Epoch, EpochNumber, Failure, Generation, Id, Link, Name, NodeId, Nonce,
    Open, Payload, Proposal, Refusal, Reply, Request, Subject, Terms, Topic, Vote,
};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub(crate) struct Load {
    pub oracle: Oracle,
    pub committees: Vec<Name>,
    generations: BTreeMap<Name, Generation>,
    due: BTreeMap<(u64, u64), Request>,
    sent: BTreeMap<u64, (Request, Before)>,
    count: u64,
    /// Decisions and proposals that were acknowledged, and so have had their votes scheduled.
    pub items: BTreeMap<Id, (Name, Subject)>,
    pub outcomes: BTreeMap<Id, Outcome>,
    /// The last epoch that each committee's watch has shown, while it is unbroken.
    watched: BTreeMap<Name, EpochNumber>,
    /// In the end, everyone approves at once and nobody watches.
    pub is_calm: bool,
    /// Nodes that the fleet committee has removed, and that clients have therefore stopped using.
    pub removed: BTreeSet<NodeId>,
    /// The newest version of the roster that an answer has reported.
    pub roster_version: u64,
    pub last_failure: Option<Failure>,
}

fn secret(key: &PublicKey) -> &'static SecretKey {
    (0..OPERATORS)
        .map(operator)
        .find(|(_, member)| member.key == *key)
        .expect("an operator's key")
        .0
}

fn draw_config(world: &mut World) -> Config {
    let size = world.rng.random_range(1..=4);
    let members =
        (0..6).choose_multiple(&mut world.rng, size).into_iter().map(|number| operator(number).1);
    Config::new(members.collect(), world.rng.random_range(1..=size as u32))
}

impl Load {
    pub fn new(world: &mut World) -> Self {
        let committees = (0..world.scenario.committees)
            .map(|at| format!("c{at}").parse().expect("a valid name"));
        let mut load = Self {
            oracle: Oracle::new(world),
            committees: committees.collect(),
            generations: BTreeMap::new(),
            due: BTreeMap::new(),
            sent: BTreeMap::new(),
            count: 0,
            items: BTreeMap::new(),
            outcomes: BTreeMap::new(),
            watched: BTreeMap::new(),
            is_calm: false,
            removed: BTreeSet::new(),
            roster_version: 0,
            last_failure: None,
        };
        for name in load.committees.clone() {
            let epoch = Epoch::first(world.charter.network(), name, draw_config(world))
                .expect("a valid epoch");
            let founders: Vec<_> =
                epoch.members().iter().map(|member| secret(&member.key)).collect();
            load.send_after(world, 0, Request::Found(Arc::new(Link::found(epoch, founders))));
        }
        load
    }

    pub fn send_after(&mut self, world: &mut World, within_ms: u64, request: Request) {
        self.count += 1;
        self.due.insert((world.now() + world.rng.random_range(0..=within_ms), self.count), request);
    }

    pub fn any_node(&self, world: &mut World) -> NodeId {
        let in_use = world.ids().filter(|id| !self.removed.contains(id));
        in_use.choose(&mut world.rng).expect("a roster is never empty")
    }

    /// Any request that is not yet done or refused.
    pub fn unanswered(&self) -> Option<&Request> {
        self.due.values().chain(self.sent.values().map(|(request, _)| request)).next()
    }

    /// Sends what is due, and takes answers, until `until`.
    pub fn run(&mut self, world: &mut World, until: u64) {
        while world.now() < until {
            while let Some(next) = self.due.first_entry().filter(|next| next.key().0 <= world.now())
            {
                let ((_, ticket), request) = next.remove_entry();
                // A removed node need not answer, but P1 binds it if it does.
                let is_probe =
                    matches!(request, Request::Committee { .. }) && world.rng.random_bool(0.3);
                let node = if is_probe {
                    world.rng.random_range(world.ids())
                } else {
                    self.any_node(world)
                };
                let before = self.oracle.sending(&request);
                world.submit(node, ticket, request.clone());
                self.sent.insert(ticket, (request, before));
            }
            let next = self.due.keys().next().map_or(until, |(at, _)| until.min(*at));
            for (ticket, answer) in world.advance(next) {
                let (request, before) = self.sent.remove(&ticket).expect("a request of this load");
                tracing::trace!(now = world.now(), ?request, ?answer);
                self.oracle.check(world, &before, &request, &answer);
                self.react(world, request, answer);
            }
        }
    }

    /// Starts one random piece of work.
    pub fn arrive(&mut self, world: &mut World) {
        let committee = *self.committees.choose(&mut world.rng).expect("there are committees");
        let old_item = self.items.iter().choose(&mut world.rng).map(|(id, about)| (*id, *about));
        let request = match (world.rng.random_range(0..20), old_item) {
            (0..6, _) => self.open(world, committee),
            (6..10, _) => self.propose(world, committee),
            (10, _) => Some(Request::Chain { committee, from: 1, limit: 1000 }),
            (11, _) => Some(Request::Committees { key: None, after: None, limit: 100 }),
            (12, Some((id, (committee, Subject::Decision)))) => {
                Some(Request::Certificate { committee, id })
            }
            (12..15, Some((id, (committee, subject)))) => {
                Some(Request::Item { committee, subject, id, wait_ms: 300 })
            }
            _ => Some(Request::Committee { committee }),
        };
        if let Some(request) = request {
            if world.rng.random_bool(0.2) {
                self.send_after(world, 6000, request.clone());
            }
            self.send_after(world, 0, request);
        }
    }

    fn terms(&self, world: &mut World, committee: Name) -> Terms {
        let life_ms = if self.is_calm { 60_000 } else { world.rng.random_range(200..6000) };
        let (now, generation) =
            (world.time_of_day(), self.generations.get(&committee).copied().unwrap_or(0));
        let submit_by_ms = now + if world.rng.random() { life_ms } else { life_ms / 4 };
        Terms {
            generation,
            nonce: Nonce(world.rng.random()),
            submit_by_ms,
            deadline_ms: now + life_ms,
        }
    }

    /// The newest known epoch, or sometimes the one before, as a client with an old cache has it.
    fn known(&self, world: &mut World, committee: Name) -> Option<Arc<Epoch>> {
        let newest = self.oracle.newest(committee)?;
        let lags = !self.is_calm && newest.number() > 1 && world.rng.random_bool(0.2);
        Some(if lags { self.oracle.epoch(&newest.parent()) } else { newest }.clone())
    }

    pub fn open(&self, world: &mut World, committee: Name) -> Option<Request> {
        let epoch = self.known(world, committee)?;
        let (opener, terms) =
            (epoch.members().choose(&mut world.rng)?.key, self.terms(world, committee));
        let payload = Payload(vec![7; world.rng.random_range(0..600)].into());
        let open = Open { committee, genesis: epoch.genesis(), opener, terms, payload };
        Some(Request::Open(Box::new(open.sign(secret(&opener)))))
    }

    pub fn propose(&self, world: &mut World, committee: Name) -> Option<Request> {
        let epoch = self.known(world, committee)?;
        let (proposer, terms) =
            (epoch.members().choose(&mut world.rng)?.key, self.terms(world, committee));
        let next = Arc::new(epoch.successor(draw_config(world)).expect("a valid epoch"));
        Some(Request::Propose(Box::new(Proposal { next, proposer, terms }.sign(secret(&proposer)))))
    }

    fn react(&mut self, world: &mut World, request: Request, answer: Answer) {
        match (&request, answer) {
            (_, Err(failure @ Failure::Unknown(_))) => {
                self.last_failure = Some(failure);
                self.send_after(world, 400, request);
            }
            (Request::Order(signed), answer) => match (&signed.order, answer) {
                (Order::ChangeRoster { from_version, remove, .. }, Ok(_)) => {
                    self.roster_version = self.roster_version.max(from_version + 1);
                    self.removed.extend(remove);
                }
                // It overtook the change before it.
                (Order::ChangeRoster { .. }, Err(_)) => self.send_after(world, 400, request),
                _ => {}
            },
            (Request::Open(open), Ok(Reply::Opened(opened))) => {
                let captured = self.oracle.epoch(&opened.epoch_hash).clone();
                self.cast_votes(world, Subject::Decision, open.body.id(), &captured, &captured);
            }
            (Request::Vote(vote), Ok(Reply::Voted(tally))) if tally.outcome != Outcome::Open => {
                self.outcomes.insert(vote.id, tally.outcome);
            }
            (_, Ok(Reply::Proposal(view))) => {
                let next = &view.proposal.body.next;
                self.cast_votes(
                    world,
                    Subject::Proposal,
                    view.id,
                    &self.oracle.epoch(&next.parent()).clone(),
                    next,
                );
                if view.outcome == Outcome::Executed
                    && self.outcomes.insert(view.id, view.outcome).is_none()
                {
                    self.send_after(world, 0, Request::Committee { committee: next.committee() });
                    self.send_after(world, 4000, Request::Propose(Box::new(view.proposal.clone())));
                }
            }
            (_, Ok(Reply::Committee(view))) => {
                let committee = view.epoch.committee();
                self.generations.insert(committee, view.generation);
                if matches!(request, Request::Found(_)) {
                    self.send_after(
                        world,
                        0,
                        Request::Events {
                            topic: Topic::Committee(committee),
                            after: None,
                            wait_ms: 0,
                        },
                    );
                }
            }
            (Request::Events { topic, .. }, answer) if !self.is_calm => {
                let committee = topic.committee().expect("only committees are watched");
                let after = match answer {
                    Ok(Reply::Events(page)) => Some(self.follow(&request, committee, &page)),
                    Err(Failure::Refused(Refusal::CursorExpired)) => {
                        self.watched.remove(&committee).and(None)
                    }
                    other => panic!("a watch got {other:?}"),
                };
                self.send_after(world, 100, Request::Events { topic: *topic, after, wait_ms: 500 });
            }
            _ => {}
        }
    }

    /// Checks that a watch has no gap, repeat or reordering, and gives its next cursor.
    fn follow(
        &mut self,
        request: &Request,
        committee: Name,
        page: &Events,
    ) -> quorate_rules::Cursor {
        let Request::Events { after, .. } = request else {
            unreachable!("only a watch gets events")
        };
        let cursors = || page.events.iter().map(|event| event.cursor);
        assert!(
            after.iter().copied().chain(cursors()).is_sorted_by(|a, b| a < b),
            "a watch went back"
        );
        for event in page.events.iter().filter(|event| event.change == Change::EpochActivated) {
            let before = self.watched.insert(committee, event.epoch);
            assert!(
                before.is_none_or(|before| before + 1 == event.epoch),
                "a watch went from {before:?} to {}",
                event.epoch
            );
        }
        page.cursor
    }

    /// Schedules the votes of the members of both epochs, and now and then ones that must not count.
    fn cast_votes(
        &mut self,
        world: &mut World,
        subject: Subject,
        id: Id,
        epoch: &Epoch,
        next: &Epoch,
    ) {
        if self.items.insert(id, (epoch.committee(), subject)).is_some() {
            return;
        }
        let members: BTreeSet<_> =
            epoch.members().iter().chain(next.members()).map(|member| member.key).collect();
        let outsider = (!self.is_calm)
            .then(|| operator(world.rng.random_range(0..6)).1.key)
            .filter(|key| !members.contains(key));
        let within_ms = if self.is_calm {
            0
        } else {
            *[5, 100, 2000].choose(&mut world.rng).expect("there are spans")
        };
        for key in members.into_iter().chain(outsider) {
            let roll = if self.is_calm { 99 } else { world.rng.random_range(0..100) };
            let choice = match roll {
                0..4 => continue,
                4..6 => Choice::Withdraw,
                6..14 => Choice::Reject,
                _ => Choice::Approve,
            };
            let vote = Vote::sign(subject, epoch, id, choice, secret(&key));
            match roll {
                14..18 => self.send_after(
                    world,
                    within_ms,
                    Request::Vote(Vote { choice: Choice::Reject, ..vote.clone() }),
                ),
                18..28 => self.send_after(world, 6000, Request::Vote(vote.clone())),
                _ => {}
            }
            self.send_after(world, within_ms, Request::Vote(vote));
        }
    }
}
