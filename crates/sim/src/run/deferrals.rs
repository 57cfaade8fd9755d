//! A thief approves a decision that was open when his key was revoked. That may count only at the deadline.
//!
//! The checker takes a deferred vote for a delayed one, so only this stage can tell that it was deferred.

use super::loner::{Loner, is_approval, is_execution};
use super::sleepers::group_of;
use super::{PATIENCE_MS, Run};
use crate::{World, operator, pick};
use quorate_protocol::fleet::since;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{
    Approved, Choice, Clearance, Config, Failure, NodeId, Refusal, Reply, Request, ShardId,
    Subject, Unknown, Vote,
};
use rand::Rng;

/// The opener is operator 1.
const HONEST: usize = 2;
const THIEF: usize = 3;

impl Run {
    pub(super) fn prove_deferral(&mut self) {
        let network = self.await_health().network;
        let nodes = Vec::from_iter(network.nodes.iter().map(|it| it.id));
        let world = &mut self.world;
        if nodes.iter().any(|id| world.machine(*id).level < since::DEFERRED_APPROVALS) {
            return;
        }
        world.machines.iter_mut().for_each(|machine| machine.clock_error_ms = 0);
        let shard = world.rng.random_range(0..world.scenario.shards);
        let config = |count| Config::new((1..=count).map(|it| operator(it).1).collect(), 2);
        let via = pick(&mut world.rng, &nodes);
        let loner = Loner::found_with(world, "robbed", shard, via, config(THIEF));
        let [open, opener] = loner.decision(world, PATIENCE_MS);
        let due_at = world.now() + PATIENCE_MS;
        loner.insist(world, &open).expect("an open");
        let Request::Open(open) = open else { unreachable!("it is an open") };
        let (id, generation_id) = (open.body.id(), open.body.terms.generation_id);
        let [honest, thief] = [HONEST, THIEF].map(|by| {
            let key = operator(by).0;
            Request::Vote(Vote::sign(Subject::Decision, &loner.epoch, id, Choice::Approve, key))
        });
        if world.rng.random() {
            loner.insist(world, &opener).expect("a vote");
        }

        let mut next = config(HONEST);
        next.revoke(operator(THIEF).1.key);
        let revocation =
            Approved::by(loner.proposal(world, next), [1, HONEST].map(|it| operator(it).0));
        let answer = loner.insist(world, &Request::Enact(Box::new(revocation)));
        assert!(is_execution(&answer), "a revocation failed: {answer:?}");
        crash_leader(world, shard, &nodes);
        loop {
            match world.call(via, thief.clone()) {
                Err(Failure::Unknown(Unknown::Unsettled { reason }))
                    if reason.contains("is revoked") =>
                {
                    break;
                }
                Err(Failure::Unknown(_)) if world.now() < due_at => world.sleep(100),
                other => panic!("a revoked key's approval is not deferred: {other:?}"),
            }
        }
        crash_leader(world, shard, &nodes);
        loner.insist(world, &opener).expect("a vote");

        let clearance = pick(&mut world.rng, &[Clearance::Clear, Clearance::Revoked]);
        if clearance == Clearance::Clear {
            assert!(is_approval(&loner.insist(world, &honest)));
        }
        let (committee, subject) = (loner.epoch.committee(), Subject::Decision);
        let read = Request::Item { committee, subject, id, wait_ms: 1000, generation_id };
        let tally = loop {
            match loner.insist(world, &read) {
                Ok(Reply::Decision(it)) if it.tally.outcome != Outcome::Open => break it.tally,
                Ok(_) => assert!(world.now() < due_at + PATIENCE_MS, "it outlasts its deadline"),
                Err(why) => return assert_eq!(why, Refusal::PastRetention.into()),
            }
        };
        // A fleet that was restored as old releases did it never closes proving, and so holds even a new committee.
        let has_closed = world.stand_ins.restore.is_some()
            && self.load.client.summary.get("orders", "CloseProving") > 0;
        let is_held = world.restores > 0 && !has_closed;
        let expected = if is_held { clearance.max(Clearance::Frozen) } else { clearance };
        assert_eq!((tally.outcome, tally.clearance), (Outcome::Approved, Some(expected)));
        self.load.client.summary.note("deferrals", clearance);
    }
}

/// In half the calls, its power fails for a moment.
fn crash_leader(world: &mut World, shard: ShardId, nodes: &[NodeId]) {
    if let Some((leader, _)) = group_of(world, shard, nodes).filter(|_| world.rng.random()) {
        world.kill(leader);
        world.machine(leader).disk.power_loss();
        world.start(leader);
    }
}
