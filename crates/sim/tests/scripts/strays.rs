//! A move reaches a newcomer but no majority of the fleet. The shard's old voters then go back to copies
//! from before it, so only the newcomer's log has that move. That log ends in a later term than theirs.

use crate::script::Script;
use quorate_protocol::fleet::OLDEST_LEVEL;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::Scenario;

fn fleet_of(mut scenario: Scenario) -> Script {
    scenario.tuning.heal_after_ms = 1500;
    Script::new(scenario)
}

impl Script {
    /// Cuts `movers` off from the fleet, and has them hold elections.
    fn elect_apart(&mut self, movers: &[NodeId]) {
        for round in 0..9 {
            self.world.cuts.clear();
            self.world.isolate(movers);
            if round % 2 == 1 {
                movers.iter().for_each(|id| self.world.isolate(&[*id]));
            }
            self.world.sleep(3000);
        }
    }

    /// Starts the node that has the stray replica. It must set that aside, and cost the shard nothing.
    fn welcome_stray(&mut self, stray: NodeId, voter: NodeId) {
        let item = self.sign_open(voter, 3_600_000);
        self.send(voter, item.request.clone()).unwrap();
        self.send(voter, item.vote(Choice::Approve)).unwrap();
        self.start(&[stray]);
        let [own, shards] = [stray, voter].map(|id| self.world.replica(id, 0).unwrap());
        assert!(own.membership().unwrap().is_voter(stray));
        assert!(own.position(own.last_index()).unwrap().term > shards.term());

        self.await_standing(stray, None);
        assert!(self.world.replica(stray, 0).is_none());
        // The copy is made by the write that drops the replica, which may still be under way.
        self.world.sleep(10);
        let files = self.world.machine(stray).disk.files();
        assert!(files.iter().any(|(path, _)| path.contains("aside")));
        assert_eq!(self.certify(stray, &item), Ok(Outcome::Approved));
        self.rotate(stray);
    }
}

/// After its restart it has applied nothing, not even the shard's first sweep.
#[test]
fn a_replica_of_a_lost_move_is_set_aside_though_it_has_restarted() {
    let calm = Scenario::calm(9, 3, 1);
    for first_level in [OLDEST_LEVEL, calm.first_level] {
        let mut script = fleet_of(Scenario { first_level, ..calm.clone() });
        let old = script.replicas(0);
        let (others, copies) = (script.others(&old), script.back_up(&old[..2]));
        script.cut_power(&old[2..]);
        let newcomer = loop {
            assert!(script.world.now() < 60_000, "the shard never moved");
            script.world.sleep(1);
            if let Some(id) = others.iter().find(|id| script.world.replica(**id, 0).is_some()) {
                break *id;
            }
        };
        let movers = [old[0], old[1], newcomer];
        script.elect_apart(&movers);
        script.cut_power(&movers);
        script.world.drop_frames();
        script.world.cuts.clear();
        script.restore(&copies);
        script.start(&old[2..]);
        script.world.sleep(10_000);
        script.welcome_stray(newcomer, old[2]);
    }
}

/// The newcomer and four old voters are five of nine, but witness nothing, since it is excused.
#[test]
fn so_is_one_on_a_node_that_a_power_cut_did_not_wait_for() {
    let mut script = fleet_of(Scenario { has_one_zone: true, ..Scenario::calm(9, 5, 1) });
    let old = script.replicas(0);
    let excused = script.others(&old)[0];
    script.cut_power(&[excused]);
    script.world.sleep(15_000);
    assert_eq!(script.fleet(old[0]).excused, [excused]);
    let (copies, movers) = (script.back_up(&old[..4]), [&old[..4], &[excused]].concat());
    script.world.isolate(&movers);
    script.start(&[excused]);
    script.world.sleep(10_000);
    script.elect_apart(&movers);
    script.cut_power(&script.others(&[]));
    script.world.drop_frames();
    script.world.cuts.clear();
    script.restore(&copies);
    script.start(&script.others(&movers));
    script.world.sleep(10_000);
    script.welcome_stray(excused, old[0]);
}

/// Each polls the other, which is no sign that the shard still needs it. Seed 2000102166 found this.
#[test]
fn two_learners_of_a_lost_move_are_dropped() {
    let mut script = fleet_of(Scenario { has_one_zone: true, ..Scenario::calm(9, 5, 1) });
    let old = script.replicas(0);
    let (others, copies) = (script.others(&old), script.back_up(&old));
    // No newcomer can store the history, so none is promoted.
    for id in &others {
        script.world.machine(*id).slow_lanes_ms.insert(quorate_core::Lane::Background, 20_000);
    }
    script.cut_power(&old[3..]);
    let learners = loop {
        assert!(script.world.now() < 60_000, "the shard never had two learners");
        script.world.sleep(1);
        let knows_both = |id: &NodeId| {
            let membership = script.world.replica(*id, 0).and_then(|it| it.membership());
            membership.is_some_and(|it| it.learners.len() == 2)
        };
        let learners = Vec::from_iter(others.iter().copied().filter(knows_both));
        if learners.len() == 2 {
            break learners;
        }
    };
    script.cut_power(&old[..3]);
    others.iter().for_each(|id| script.world.machine(*id).slow_lanes_ms.clear());
    script.world.sleep(25_000);
    // Otherwise the shard would take the same learners again for a moment.
    script.world.isolate(&learners);
    script.restore(&copies);
    script.world.sleep(10_000);
    script.world.cuts.clear();
    script.world.sleep(120_000);
    script.rotate(old[0]);
    assert_eq!(script.replicas(0), old);
    let kept = learners.iter().filter(|id| script.world.replica(**id, 0).is_some()).count();
    assert!(kept == 0, "{kept} nodes kept a copy of the shard");
}
