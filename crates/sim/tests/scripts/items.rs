//! Decisions and proposals with chosen terms, and what a client can see of them.

use crate::script::{Script, signer};
use quorate_protocol::reply::{Gap, Outcome};
use quorate_protocol::*;
use quorate_store::SimImage;
use rand::Rng;
use std::sync::Arc;

pub const DAY_MS: u64 = 86_400_000;
pub const FIVE: [NodeId; 5] = [0, 1, 2, 3, 4];

/// A signed request by the committee's one member, and the epoch that was live then.
#[derive(Clone)]
pub struct Item {
    pub request: Request,
    pub id: Id,
    subject: Subject,
    epoch: Arc<Epoch>,
}

impl Item {
    pub fn vote(&self, choice: Choice) -> Request {
        let key = signer(&self.epoch);
        Request::Vote(Vote::sign(self.subject, &self.epoch, self.id, choice, key))
    }

    pub fn reading(&self) -> Request {
        let Self { subject, id, .. } = *self;
        Request::Item {
            committee: self.epoch.committee(),
            subject,
            id,
            wait_ms: 0,
            generation_id: None,
        }
    }
}

pub fn outcome_of(reply: Reply) -> Outcome {
    match reply {
        Reply::Voted(tally) => tally.outcome,
        Reply::Opened(opened) => opened.tally.outcome,
        Reply::Decision(view) => view.tally.outcome,
        Reply::Proposal(view) => view.outcome,
        other => panic!("{other:?} has no outcome"),
    }
}

impl Script {
    fn terms_for(&mut self, node: NodeId, life_ms: u64) -> Terms {
        let (view, now) = (self.view(node), self.world.time_of_day());
        let (submit_by_ms, deadline_ms) = (now + life_ms.min(60_000), now + life_ms);
        Terms {
            generation: view.generation,
            generation_id: view.generation_id,
            nonce: Nonce(self.world.rng.random()),
            submit_by_ms,
            deadline_ms,
        }
    }

    pub fn sign_open(&mut self, node: NodeId, life_ms: u64) -> Item {
        self.sign_open_of(node, life_ms, Payload::default())
    }

    pub fn sign_open_of(&mut self, node: NodeId, life_ms: u64, payload: Payload) -> Item {
        self.sign_open_with(node, life_ms, payload, None)
    }

    pub fn sign_open_with(
        &mut self,
        node: NodeId,
        life_ms: u64,
        payload: Payload,
        reference: Option<Reference>,
    ) -> Item {
        let (terms, epoch) = (self.terms_for(node, life_ms), self.epoch.clone());
        let (committee, genesis, key) = (self.name, epoch.genesis(), signer(&epoch));
        let open = Open {
            committee,
            genesis,
            opener: key.public_key(),
            terms,
            payload,
            reference,
            rule: None,
        };
        let (id, request) = (open.id(), Request::Open(Box::new(open.sign(key))));
        Item { request, id, subject: Subject::Decision, epoch }
    }

    /// The founding of another committee. It has no time limit, so a leader logs it with no peer's word.
    pub fn founding(&mut self, name: &str) -> (Name, Request) {
        let ((key, member), name) = (quorate_sim::operator(1), name.parse().unwrap());
        let node = self.world.ids().find(|id| self.world.is_up(*id)).expect("a node runs");
        let epoch = self.first_epoch(node, name, Config::new(vec![member], 1));
        (name, Request::Found(Arc::new(Link::found(epoch, [key]))))
    }

    pub fn open(&mut self, node: NodeId, life_ms: u64) -> Item {
        let item = self.sign_open(node, life_ms);
        assert_eq!(self.send(node, item.request.clone()), Ok(Outcome::Open));
        item
    }

    /// A proposal that the member's approval alone executes. Its opens stay valid, as it keeps the key.
    pub fn propose(&mut self, node: NodeId, edit: impl FnOnce(&mut Config)) -> Item {
        self.propose_for(node, DAY_MS, edit)
    }

    pub fn propose_for(
        &mut self,
        node: NodeId,
        life_ms: u64,
        edit: impl FnOnce(&mut Config),
    ) -> Item {
        let (terms, epoch) = (self.terms_for(node, life_ms), self.epoch.clone());
        let (mut config, key) = (epoch.config().clone(), signer(&epoch));
        edit(&mut config);
        let next = Arc::new(epoch.successor(config).unwrap());
        let proposal = Proposal { next, proposer: key.public_key(), terms };
        let (id, request) = (proposal.id(), Request::Propose(Box::new(proposal.sign(key))));
        assert_eq!(self.send(node, request.clone()), Ok(Outcome::Open));
        Item { request, id, subject: Subject::Proposal, epoch }
    }

    pub fn send(&mut self, node: NodeId, request: Request) -> Result<Outcome, Refusal> {
        self.insist(node, request).map(outcome_of)
    }

    pub fn outcome(&mut self, node: NodeId, item: &Item) -> Result<Outcome, Refusal> {
        self.send(node, item.reading())
    }

    /// Only a read that names the generation's id can be told that there is no such item.
    pub fn outcome_in_its_generation(
        &mut self,
        node: NodeId,
        item: &Item,
    ) -> Result<Outcome, Refusal> {
        let (committee, generation_id) = (item.epoch.committee(), item.request.generation_id());
        let Item { subject, id, .. } = *item;
        self.send(node, Request::Item { committee, subject, id, wait_ms: 0, generation_id })
    }

    pub fn approved(&mut self, node: NodeId) -> Item {
        let item = self.open(node, 2000);
        assert_eq!(self.send(node, item.vote(Choice::Approve)), Ok(Outcome::Approved));
        item
    }

    pub fn gaps(&mut self, node: NodeId) -> Vec<Gap> {
        self.history(node).gaps
    }

    /// Its first page, as a client with a right clock takes it.
    pub fn history(&mut self, node: NodeId) -> reply::Items {
        let history = Request::History { committee: self.name, after: None, limit: 1 };
        let Ok(Reply::Items(page)) = self.insist(node, history) else { panic!("no history") };
        page.received_at(self.world.time_of_day())
    }

    pub fn back_up(&mut self, nodes: &[NodeId]) -> Vec<(NodeId, SimImage)> {
        nodes.iter().map(|id| (*id, self.world.machine(*id).disk.snapshot())).collect()
    }

    /// Restarts the nodes from their backups.
    pub fn restore(&mut self, backups: &[(NodeId, SimImage)]) {
        for (id, backup) in backups {
            self.cut_power(&[*id]);
            self.world.machine(*id).disk.restore(backup);
        }
        backups.iter().for_each(|(id, _)| self.world.start(*id));
    }

    pub fn restart(&mut self, nodes: &[NodeId]) {
        self.cut_power(nodes);
        self.start(nodes);
    }

    pub fn skew(&mut self, nodes: &[NodeId], error_ms: i64) {
        nodes.iter().for_each(|id| self.world.machine(*id).clock_error_ms = error_ms);
    }
}
