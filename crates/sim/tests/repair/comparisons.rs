//! B23: nothing is made of an old entry that another replica contradicts, whatever the audit has seen.
//!
//! Each foreign entry here has the true term, and lies in the middle of its run. So the audit misses it.

use super::Fleet;
use crate::script::Script;
use crate::{ALL, Aged, open_copy};
use bytes::Bytes;
use quorate_protocol::fleet::{LEVEL, Order};
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Failure, Id, NodeId, Reply, Request};
use quorate_sim::foreign::{at_another_time, in_another_term, without_the_vote};
use quorate_sim::{LEVEL_OF_OLD_DATA, Lane, Scenario, Stores};
use quorate_store::Disk;

/// Whichever node leads, it is in one of these.
const PAIRS: [[NodeId; 2]; 3] = [[0, 1], [2, 3], [4, 0]];

/// A fleet of level 6, and the decision whose only vote is in the entry `voted_at`.
struct Voted {
    fleet: Fleet,
    id: Id,
    voted_at: u64,
}

impl Aged {
    /// Deletes the files of a stopped node's log that have this ending.
    fn lose_files(&mut self, node: NodeId, ending: &str) {
        let (files, disk) = (self.files(node, "log", ending), self.disk(node));
        files.iter().for_each(|(path, _)| disk.remove(path).unwrap());
        disk.sync_dir("log").unwrap();
    }
}

impl Voted {
    fn new(has_checkpoints: bool) -> Self {
        let mut scenario = Scenario { first_level: LEVEL_OF_OLD_DATA, ..Scenario::calm(5, 5, 1) };
        if !has_checkpoints {
            (scenario.tuning.checkpoint_ms, scenario.tuning.checkpoint_bytes) = (1 << 40, 1 << 40);
        }
        let mut aged = Aged { script: Script::new(scenario), approved: Vec::new() };
        aged.decide();
        let fleet = Fleet::of(aged, 0);
        let mut this = Self { id: fleet.aged.approved[0], fleet, voted_at: 0 };
        this.fleet.aged.script.start(&ALL);
        let signature = this.insist().approvals[0].signature.clone();
        this.fleet.aged.script.cut_power(&ALL);
        let store = open_copy(&this.fleet.aged.disk(0), "log");
        let has_vote =
            |at: &u64| store.entry(0, *at).unwrap().windows(64).any(|it| it == signature.bare());
        let voted_at = (1..this.fleet.index).find(has_vote).unwrap();
        assert_eq!(store.checkpoint_index(0) > Some(voted_at), has_checkpoints);
        Self { voted_at, ..this }
    }

    fn spoil(&mut self, nodes: &[NodeId], how: fn(&[u8]) -> Bytes) {
        nodes
            .iter()
            .for_each(|node| drop(self.fleet.alter(*node, self.voted_at..=self.voted_at, how)));
    }

    fn request(&self) -> Request {
        let committee = self.fleet.aged.script.name;
        Request::Certificate { committee, id: self.id, generation_id: None, times: true }
    }

    fn insist(&mut self) -> Certificate {
        match self.fleet.aged.script.insist(0, self.request()) {
            Ok(Reply::Certificate(it)) => *it,
            other => panic!("{other:?}"),
        }
    }

    /// The certificate's outcome and times, as the unspoilt fleet gives them.
    fn truth(has_checkpoints: bool) -> (Outcome, Vec<u64>) {
        let mut sound = Self::new(has_checkpoints);
        sound.fleet.migrate();
        let Certificate { outcome, voted_ms, .. } = sound.insist();
        assert_eq!((outcome, voted_ms.len()), (Outcome::Approved, 1));
        (outcome, voted_ms)
    }

    /// Each node gives the true answer, or none.
    fn assert_no_other(&mut self, truth: &(Outcome, Vec<u64>)) {
        for (node, _) in ALL.into_iter().cycle().zip(0..20) {
            match self.fleet.aged.script.world.call(node, self.request()) {
                Ok(Reply::Certificate(it)) => assert_eq!(&(it.outcome, it.voted_ms), truth),
                other => assert!(matches!(other, Err(Failure::Unknown(_))), "{other:?}"),
            }
        }
    }

    /// No node gives another answer, neither at first nor while the spoilt nodes are refilled in turn.
    fn assert_only(&mut self, truth: &(Outcome, Vec<u64>), spoilt: &[NodeId]) {
        self.assert_no_other(truth);
        // A refill may copy the foreign entry from a node that still has it.
        spoilt.iter().for_each(|node| self.fleet.aged.script.world.kill(*node));
        spoilt.iter().for_each(|node| self.fleet.aged.disk(*node).wipe());
        self.fleet.aged.script.start(spoilt);
        self.fleet.aged.wait_for_the_scrubber();
        let Certificate { outcome, voted_ms, .. } = self.insist();
        assert_eq!(&(outcome, voted_ms), truth);
        assert_eq!(self.fleet.aged.damaged(), [0; 5]);
    }
}

#[test]
fn a_node_that_starts_from_an_old_checkpoint_does_not_apply_a_foreign_entry() {
    let truth = Voted::truth(false);
    for spoilt in PAIRS {
        let mut voted = Voted::new(false);
        voted.spoil(&spoilt, without_the_vote);
        voted.fleet.aged.script.world.migrate();
        voted.assert_only(&truth, &spoilt);
    }
}

#[test]
fn no_lost_archive_or_checkpoint_is_computed_from_a_foreign_entry() {
    let truth = Voted::truth(true);
    for (spoilt, lost) in PAIRS.into_iter().flat_map(|it| [(it, ".archive"), (it, ".checkpoint")]) {
        let mut voted = Voted::new(true);
        voted.spoil(&spoilt, without_the_vote);
        ALL.into_iter().for_each(|node| voted.fleet.aged.lose_files(node, lost));
        voted.fleet.migrate();
        assert!(voted.fleet.aged.damaged().iter().all(|it| *it > 0), "{lost} was computed");
        voted.assert_only(&truth, &spoilt);
    }
}

#[test]
fn no_certificate_has_the_time_of_a_foreign_entry() {
    let truth = Voted::truth(true);
    for spoilt in PAIRS {
        let mut voted = Voted::new(true);
        voted.spoil(&spoilt, at_another_time);
        voted.fleet.migrate();
        voted.assert_only(&truth, &spoilt);
    }
}

#[test]
fn the_status_names_an_entry_that_differs() {
    let (truth, mut voted) = (Voted::truth(true), Voted::new(true));
    voted.spoil(&PAIRS[0], at_another_time);
    voted.fleet.migrate();
    voted.assert_no_other(&truth);
    let reports = voted.fleet.aged.script.fleet(0).reports;
    let notes = String::from_iter(reports.into_iter().flat_map(|it| it.held_back));
    assert!(notes.contains(&format!("differ in entry {}", voted.voted_at)), "{notes}");
}

/// A majority reads a pack back. Here that may be the spoilt nodes alone, whichever leads.
#[test]
fn no_foreign_entry_moves_to_the_shelf_while_a_replica_has_the_true_one() {
    let (_, true_times) = Voted::truth(true);
    for spoilt in [&[0, 1, 2, 3][..], &[1, 2, 3, 4], &[]] {
        let mut voted = Voted::new(true);
        voted.spoil(spoilt, at_another_time);
        voted.fleet.migrate();
        let script = &mut voted.fleet.aged.script;
        script.order(0, Order::RaiseLevel { level: LEVEL.into() }).unwrap();
        script.world.sleep(5000);
        let version = script.fleet(0).network.roster_version;
        script.order(0, Stores::order(version, 4000)).unwrap();
        script.world.sleep(300_000);
        let kept = ALL.map(|node| open_copy(&voted.fleet.aged.disk(node), "log").first_index(0));
        assert_eq!(kept.map(|first| first > voted.voted_at), [spoilt.is_empty(); 5], "{spoilt:?}");
        if spoilt.is_empty() {
            assert_eq!(voted.insist().voted_ms, true_times);
        }
    }
}

#[test]
fn a_minority_is_heard_against_most_replicas() {
    for spoilt in [[0, 1, 2], [2, 3, 4]] {
        let mut voted = Voted::new(false);
        voted.spoil(&spoilt, without_the_vote);
        voted.fleet.migrate();
        let answer = voted.fleet.aged.script.world.call(0, voted.request());
        assert!(matches!(answer, Err(Failure::Unknown(_))), "{answer:?}");
    }
}

/// The only sound node that the spoilt ones reach has missed some terms, and so at first cannot tell what it has.
/// One of them is then elected. Seed 2000105341 found this.
#[test]
fn a_new_leader_does_not_take_a_lagging_replica_for_one_that_lacks_the_entry() {
    let (truth, spoilt, lagging, sound) = (Voted::truth(false), [3, 4], 2, [0, 1]);
    for delay_ms in (0..1000).step_by(125) {
        let mut voted = Voted::new(false);
        voted.spoil(&spoilt, at_another_time);
        let world = &mut voted.fleet.aged.script.world;
        world.migrate();
        world.sleep(3000);
        world.isolate(&[lagging]);
        world.sleep(5000 + delay_ms);
        world.cuts.clear();
        world.isolate(&sound);
        world.sleep(3000);
        voted.assert_no_other(&truth);
        voted.fleet.aged.script.world.cuts.clear();
        voted.assert_only(&truth, &spoilt);
    }
}

/// The spoilt nodes have lost their checkpoints, and so cannot start their replicas. Node 2 has missed some
/// terms. All nodes are down.
fn closed_beside_a_lagging_replica(spoilt: [NodeId; 2], how: fn(&[u8]) -> Bytes) -> Voted {
    let mut voted = Voted::new(true);
    voted.spoil(&spoilt, how);
    voted.fleet.migrate();
    let aged = &mut voted.fleet.aged;
    aged.script.cut_power(&[2]);
    go_on_without_node_2(aged);
    spoilt.into_iter().for_each(|node| aged.lose_files(node, ".checkpoint"));
    voted
}

/// The others elect in turn, decide, and then stop.
fn go_on_without_node_2(aged: &mut Aged) {
    for node in [0, 1, 3, 4] {
        aged.script.cut_power(&[node]);
        aged.script.start(&[node]);
        aged.script.world.sleep(5000);
    }
    (0..30).for_each(|_| aged.decide());
    aged.script.world.sleep(60_000);
    aged.script.cut_power(&ALL);
}

#[test]
fn nor_does_a_replica_that_computes_its_checkpoint_again() {
    let (truth, spoilt, sound) = (Voted::truth(true), [3, 4], [0, 1]);
    let mut voted = closed_beside_a_lagging_replica(spoilt, without_the_vote);
    let aged = &mut voted.fleet.aged;
    aged.script.start(&[2, 3, 4]);
    aged.script.world.sleep(60_000);
    for node in spoilt {
        assert!(aged.script.world.replica(node, 0).is_none(), "node {node} has computed it");
    }
    aged.script.start(&sound);
    voted.assert_only(&truth, &spoilt);
}

/// No peer is silent here, and the lagging one is the only one with the true entry.
#[test]
fn a_closed_replica_believes_no_foreign_entry_beside_empty_disks() {
    let (truth, spoilt) = (Voted::truth(true), [3, 4]);
    for how in [without_the_vote, in_another_term] {
        let mut voted = closed_beside_a_lagging_replica(spoilt, how);
        let aged = &mut voted.fleet.aged;
        [0, 1].into_iter().for_each(|node| aged.disk(node).wipe());
        aged.script.start(&ALL);
        aged.script.world.sleep(60_000);
        assert!(aged.script.world.is_up(2), "{:?}", aged.script.world.machine(2).stopped);
        for node in spoilt {
            assert!(aged.script.world.replica(node, 0).is_none(), "node {node} has computed it");
        }
        voted.assert_no_other(&truth);
    }
}

/// Its drive fails most reads, so an answer has some entries and gaps in the place of others.
#[test]
fn nor_if_the_lagging_replica_cannot_read_the_true_one_at_first() {
    let (truth, spoilt) = (Voted::truth(true), [3, 4]);
    for share in [0.7, 0.8, 0.9, 0.95, 0.98] {
        let mut voted = closed_beside_a_lagging_replica(spoilt, without_the_vote);
        let aged = &mut voted.fleet.aged;
        [0, 1].into_iter().for_each(|node| aged.disk(node).wipe());
        aged.script.start(&[2]);
        aged.wait_for_the_scrubber();
        aged.disk(2).fail_reads(".log", share);
        aged.script.start(&[0, 1, 3, 4]);
        aged.script.world.sleep(30_000);
        aged.disk(2).fail_reads(".log", 0.0);
        aged.script.world.sleep(30_000);
        for node in spoilt {
            assert!(
                aged.script.world.replica(node, 0).is_none(),
                "{share}: node {node} has computed it"
            );
        }
        voted.assert_no_other(&truth);
    }
}

/// The lagging replica's entry then looks like a tail that is yet to be cut.
#[test]
fn nor_one_of_another_term_if_the_lagging_replica_has_no_checkpoint_past_it() {
    let (truth, spoilt) = (Voted::truth(false), [3, 4]);
    let mut voted = Voted::new(false);
    voted.fleet.migrate();
    let aged = &mut voted.fleet.aged;
    aged.script.world.scenario.tuning = Scenario::calm(5, 5, 1).tuning;
    aged.restart_all();
    aged.script.world.sleep(3000);
    aged.script.cut_power(&[2]);
    aged.wait_for_the_scrubber();
    go_on_without_node_2(aged);
    assert_eq!(open_copy(&aged.disk(2), "log").checkpoint_index(0), None);
    voted.spoil(&spoilt, |it| without_the_vote(&in_another_term(it)));
    let aged = &mut voted.fleet.aged;
    spoilt.into_iter().for_each(|node| aged.lose_files(node, ".checkpoint"));
    [0, 1].into_iter().for_each(|node| aged.disk(node).wipe());
    aged.script.start(&ALL);
    aged.script.world.sleep(60_000);
    for node in spoilt {
        assert!(aged.script.world.replica(node, 0).is_none(), "node {node} has computed it");
    }
    voted.assert_no_other(&truth);
}

#[test]
fn a_lagging_replica_that_has_the_same_entries_holds_up_no_closed_one() {
    let mut voted = closed_beside_a_lagging_replica([3, 4], Bytes::copy_from_slice);
    [0, 1].into_iter().for_each(|node| voted.fleet.aged.disk(node).wipe());
    voted.fleet.aged.script.start(&ALL);
    voted.fleet.aged.script.world.sleep(60_000);
    let Certificate { outcome, voted_ms, .. } = voted.insist();
    assert_eq!((outcome, voted_ms), Voted::truth(true));
}

/// Each answer of a peer takes two seconds. The second certificate needs no more than two answers, unless it waits
/// behind repeats of the first one's question.
#[test]
fn one_old_certificate_floods_no_slow_disk() {
    let mut fleet = Fleet::of_level_6(0);
    fleet.migrate();
    let Aged { script, approved } = &mut fleet.aged;
    // A restart makes them forget what they have compared.
    script.cut_power(&ALL);
    script.start(&ALL);
    script.world.sleep(10_000);
    let leader = script.replicas(0)[0];
    for node in script.others(&[leader]) {
        let machine = script.world.machine(node);
        machine.slow_lanes_ms.insert(Lane::Reader, 2000);
        machine.queues_slow_jobs = true;
    }
    let waits_ms = [approved[100], approved[0]].map(|id| {
        let (began, committee) = (script.world.now(), script.name);
        let request = Request::Certificate { committee, id, generation_id: None, times: true };
        while script.world.now() < began + 25_000
            && script.world.call(leader, request.clone()).is_err()
        {
            script.world.sleep(200);
        }
        script.world.now() - began
    });
    assert!(waits_ms.iter().all(|it| *it < 8000), "they took {waits_ms:?} ms");
}

/// Its followers have nothing to compare with, and share its position only once it has sent them its log.
#[test]
fn a_leader_with_the_only_copy_of_an_old_log_goes_on() {
    for has_checkpoints in [false, true] {
        let (truth, mut voted) = (Voted::truth(has_checkpoints), Voted::new(has_checkpoints));
        ALL[1..].iter().for_each(|node| voted.fleet.aged.disk(*node).wipe());
        voted.fleet.aged.script.world.migrate();
        let Certificate { outcome, voted_ms, .. } = voted.insist();
        assert_eq!((outcome, voted_ms), truth);
    }
}

/// In the first fleet, no other node has a log. In the second one node is dead, and another is wiped.
#[test]
fn a_sound_checkpoint_is_computed_again_after_a_loss() {
    let truth = Voted::truth(true);
    for (wiped, dead) in [(&ALL[1..], &[][..]), (&[1], &[2])] {
        let mut voted = Voted::new(true);
        let aged = &mut voted.fleet.aged;
        ALL.into_iter().for_each(|node| aged.lose_files(node, ".checkpoint"));
        wiped.iter().for_each(|node| aged.disk(*node).wipe());
        aged.script.world.migrate();
        aged.script.cut_power(dead);
        aged.script.world.sleep(60_000);
        assert!(aged.script.world.replica(0, 0).is_some(), "{wiped:?}");
        aged.script.start(dead);
        let Certificate { outcome, voted_ms, .. } = voted.insist();
        assert_eq!((outcome, voted_ms), truth);
    }
}

/// Each must apply its whole log at each start, and has nobody to compare it with but those that run.
#[test]
fn a_sound_old_log_is_applied_on_one_node_and_beside_a_dead_one() {
    for (nodes, dead) in [(1, &[][..]), (5, &[1])] {
        let mut scenario =
            Scenario { first_level: LEVEL_OF_OLD_DATA, ..Scenario::calm(nodes, nodes, 1) };
        (scenario.tuning.checkpoint_ms, scenario.tuning.checkpoint_bytes) = (1 << 40, 1 << 40);
        let mut aged = Aged { script: Script::new(scenario), approved: Vec::new() };
        (0..300).for_each(|_| aged.decide());
        aged.script.world.migrate();
        aged.wait_for_the_scrubber();
        let running = Vec::from_iter((0..nodes).filter(|it| !dead.contains(it)));
        dead.iter().for_each(|node| aged.script.world.kill(*node));
        for &node in &running {
            aged.script.world.kill(node);
            aged.script.start(&[node]);
            aged.script.world.sleep(10_000);
            assert_eq!(aged.script.world.metrics(node).unwrap().unready, None);
        }
        for id in aged.approved.clone() {
            let committee = aged.script.name;
            let request = Request::Certificate { committee, id, generation_id: None, times: true };
            let reply = aged.script.insist(running[0], request);
            assert!(matches!(reply, Ok(Reply::Certificate(_))), "{nodes}: {reply:?}");
        }
    }
}

/// Past the bounds. In one execution the three nodes that run have the foreign entry, and the two with the
/// true one are down. In the other those same bytes are the true entry, which all five have.
#[test]
fn an_entry_that_no_running_replica_contradicts_is_believed_since_it_may_be_the_true_one() {
    let (_, true_times) = Voted::truth(true);
    let [foreign, sound] = [&ALL[..3], &ALL].map(|have_it| {
        let mut voted = Voted::new(true);
        voted.spoil(have_it, at_another_time);
        let files = Vec::from_iter((0..3).map(|node| voted.fleet.aged.disk(node)).map(|disk| {
            let store = open_copy(&disk, "log");
            let entries =
                Vec::from_iter((1..=store.last_index(0)).map(|it| store.entry(0, it).unwrap()));
            (entries, store.recover(0).unwrap().checkpoint.unwrap().bytes)
        }));
        voted.fleet.migrate();
        [3, 4].into_iter().for_each(|node| voted.fleet.aged.script.world.kill(node));
        (files, voted.insist().voted_ms)
    });
    assert!(foreign == sound);
    assert_ne!(foreign.1, true_times);
}
