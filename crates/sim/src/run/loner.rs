//! A committee of one member, for stages that must choose when each request is sent.

use super::PATIENCE_MS;
use crate::{World, operator};
use quorate_protocol::fleet::{Order, since};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{
    Answer, Choice, Config, Epoch, Failure, Link, Millis, Name, NodeId, Nonce, Open, Payload,
    Proposal, Reply, Request, ShardId, Signed, Subject, Terms, Vote,
};
use rand::Rng;
use std::sync::Arc;

/// How long the fleet is left alone after each step of an upgrade.
const RESTART_MS: u64 = 5000;

pub(super) struct Loner {
    pub epoch: Arc<Epoch>,
    /// The node that it talks to.
    pub via: NodeId,
}

pub(super) fn is_approval(answer: &Answer) -> bool {
    matches!(answer, Ok(Reply::Voted(tally)) if tally.outcome == Outcome::Approved)
}

pub(super) fn is_execution(answer: &Answer) -> bool {
    matches!(answer, Ok(Reply::Proposal(it)) if it.outcome == Outcome::Executed)
}

impl Loner {
    pub fn found(world: &mut World, prefix: &str, shard: ShardId, via: NodeId) -> Self {
        Self::found_with(world, prefix, shard, via, Config::new(vec![operator(1).1], 1))
    }

    /// Its members are the first operators from 1 on. The caller signs for the others.
    pub fn found_with(
        world: &mut World,
        prefix: &str,
        shard: ShardId,
        via: NodeId,
        config: Config,
    ) -> Self {
        let mut names = (0..).filter_map(|at| format!("{prefix}{at}").parse::<Name>().ok());
        let name = names.find(|it| it.shard(world.scenario.shards) == shard).expect("a name");
        let keys = (1..=config.members.len()).map(|it| operator(it).0);
        let mut loner = Self { epoch: Arc::new(world.charter.fleet_genesis()), via };
        let asked = loner.insist(world, &Request::Founding { committee: name });
        let Ok(Reply::Founding { generation_id }) = asked else {
            panic!("{asked:?} names no generation")
        };
        let epoch = Epoch::first_in(generation_id, world.charter.network(), name, config.clone())
            .expect("a valid epoch");
        loner.epoch = Arc::new(epoch.clone());
        let founding = Request::Found(Link::found(epoch, keys).into());
        let answer = loner.insist(world, &founding);
        if crate::wiped::awaits_the_upgrade(&founding, &answer) {
            loner.finish_upgrade(world);
            return Self::found_with(world, prefix, shard, via, config);
        }
        answer.expect("a founding");
        loner
    }

    /// Does as the refusal of its founding says.
    fn finish_upgrade(&self, world: &mut World) {
        assert!(
            world.machines[self.via as usize].level < since::STAMPED_FOUNDINGS,
            "it need not wait"
        );
        world.upgrading = Some(1.0);
        for id in world.ids() {
            if world.is_up(id) && !world.machine(id).has_next_release {
                world.kill(id);
                world.start(id);
                world.sleep(RESTART_MS);
            }
        }
        let read = self.insist(world, &Request::Committee { committee: Name::fleet() });
        let Ok(Reply::Committee(fleet)) = read else { panic!("{read:?}") };
        let deadline = world.now() + PATIENCE_MS;
        while world.machine(self.via).level < since::STAMPED_FOUNDINGS {
            let order = Order::RaiseLevel { level: world.scenario.newest_level(true).into() };
            let signed = crate::fleet_committee::signed_by(world, &fleet.epoch, order);
            let answer = world.call(self.via, signed);
            assert!(world.now() < deadline, "the upgrade did not finish: {answer:?}");
            world.sleep(RESTART_MS);
        }
    }

    /// Sends a request until it is done or refused.
    pub fn insist(&self, world: &mut World, request: &Request) -> Answer {
        let deadline = world.now() + PATIENCE_MS;
        loop {
            match world.call(self.via, request.clone()) {
                Err(Failure::Unknown(why)) => assert!(world.now() < deadline, "{why}: {request:?}"),
                answer => return answer,
            }
            world.sleep(100);
        }
    }

    pub fn reading(&self) -> Request {
        Request::Committee { committee: self.epoch.committee() }
    }

    fn terms(&self, world: &mut World, life_ms: Millis) -> Terms {
        let read = self.insist(world, &self.reading());
        let Ok(Reply::Committee(view)) = read else { panic!("a committee is lost: {read:?}") };
        assert_eq!(view.epoch, self.epoch, "an old epoch is shown");
        let deadline_ms = world.time_of_day() + life_ms;
        Terms {
            generation: view.generation,
            generation_id: view.generation_id,
            nonce: Nonce(world.rng.random()),
            submit_by_ms: deadline_ms,
            deadline_ms,
        }
    }

    /// An open and its approval. Neither is sent.
    pub fn decision(&self, world: &mut World, life_ms: Millis) -> [Request; 2] {
        let key = operator(1).0;
        let open = Open {
            committee: self.epoch.committee(),
            genesis: self.epoch.genesis(),
            opener: key.public_key(),
            terms: self.terms(world, life_ms),
            payload: Payload::default(),
            reference: None,
            rule: None,
        };
        let vote = Vote::sign(Subject::Decision, &self.epoch, open.id(), Choice::Approve, key);
        [Request::Open(Box::new(open.sign(key))), Request::Vote(vote)]
    }

    /// It is not sent.
    pub fn proposal(&self, world: &mut World, config: Config) -> Signed<Proposal> {
        let (key, terms) = (operator(1).0, self.terms(world, 2 * PATIENCE_MS));
        let next = Arc::new(self.epoch.successor(config).expect("an epoch"));
        Proposal { next, proposer: key.public_key(), terms }.sign(key)
    }

    /// Proposes the next epoch, and returns it with the vote that would execute it.
    pub fn propose(&self, world: &mut World) -> (Arc<Epoch>, Request) {
        let proposal = self.proposal(world, self.epoch.config().clone());
        let (next, id) = (proposal.body.next.clone(), proposal.body.id());
        let vote = Vote::sign(Subject::Proposal, &self.epoch, id, Choice::Approve, operator(1).0);
        self.insist(world, &Request::Propose(Box::new(proposal))).expect("a proposal");
        (next, Request::Vote(vote))
    }

    pub fn rotate(&mut self, world: &mut World) {
        let (next, vote) = self.propose(world);
        let answer = self.insist(world, &vote);
        assert!(is_execution(&answer), "a rotation failed: {answer:?}");
        self.epoch = next;
    }
}
