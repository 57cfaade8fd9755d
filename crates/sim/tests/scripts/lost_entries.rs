//! Old entries and archived records with no good copy: they cost no more than they must, and the
//! status never says healthy while a reader is stuck.

use crate::items::{DAY_MS, Item};
use crate::script::Script;
use quorate_core::{LOG_DIR, give_up};
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::{Bookmark, Ending, FeedQuery, Selection};
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario};
use quorate_store::{Disk, Options, Scrub, Store};
use std::sync::Arc;

const ALL: [NodeId; 3] = [0, 1, 2];

fn archiving() -> Script {
    archiving_with(1)
}

fn archiving_with(seed: u64) -> Script {
    let mut scenario = Scenario::calm(3, 3, 1);
    (scenario.tuning.checkpoint_ms, scenario.tuning.consensus.tail_bytes) = (1000, 0);
    Script::seeded(scenario, seed)
}

/// Decisions that are approved, and then archived.
fn archived<const COUNT: usize>(script: &mut Script) -> [Item; COUNT] {
    let items = [(); COUNT].map(|()| script.approved(0));
    script.world.sleep(5000);
    items
}

/// Overwrites these bytes in the node's files with this ending.
fn smash(script: &mut Script, node: NodeId, ending: &str, found: &[u8]) {
    let (disk, mut count) = (script.world.machine(node).disk.clone(), 0);
    for (path, size) in disk.files().into_iter().filter(|(path, _)| path.ends_with(ending)) {
        let (file, mut bytes) = (disk.open(&path).unwrap(), vec![0; size as usize]);
        file.read_at(0, &mut bytes).unwrap();
        if let Some(at) = bytes.windows(found.len()).position(|it| it == found) {
            file.write_at(at as u64, b"smashed").and_then(|()| file.sync()).unwrap();
            count += 1;
        }
    }
    assert_eq!(count, 1);
}

pub fn spoil_approval(script: &mut Script, node: NodeId, item: &Item) {
    let Request::Vote(vote) = item.vote(Choice::Approve) else { unreachable!() };
    smash(script, node, ".log", vote.signature.bare());
}

fn scrub(script: &mut Script) {
    script.world.sleep(Scrub::default().every_ms + 10_000);
}

fn after(after: Option<Bookmark>) -> Request {
    let selection = Selection { proofs: true, ..Selection::default() };
    Request::Outcomes(FeedQuery { selection, after, ..FeedQuery::default() }.into())
}

/// All of the feed from its start, and the gaps that it reports.
fn feed(script: &mut Script) -> (Vec<Ending>, Vec<GapCause>) {
    let (mut endings, mut gaps, mut bookmark) = (Vec::new(), Vec::new(), None);
    loop {
        let Ok(Reply::Outcomes(page)) = script.insist(0, after(bookmark)) else { panic!() };
        let is_caught_up = page.is_caught_up();
        endings.extend(page.endings);
        gaps.extend(page.gap);
        bookmark = Some(page.bookmark);
        if is_caught_up {
            return (endings, gaps);
        }
    }
}

#[test]
fn the_status_tells_of_an_entry_with_no_good_copy() {
    let mut script = archiving();
    let [item] = archived(&mut script);
    (0..3).for_each(|node| spoil_approval(&mut script, node, &item));
    scrub(&mut script);
    assert!(script.fleet(0).reports.iter().all(|it| it.damaged == 0 && it.has_history_at_risk()));
}

fn awaiting_repair(script: &mut Script) -> Vec<NodeId> {
    script.world.sleep(500);
    script.fleet(0).reports.iter().filter(|it| it.damaged > 0).map(|it| it.node).collect()
}

#[test]
fn two_entries_with_no_good_copy_cost_two_proofs_however_many_disks_are_replaced() {
    let mut script = archiving();
    let items = archived::<4>(&mut script);
    for (node, lost) in ALL.into_iter().flat_map(|node| [(node, 0), (node, 1)]) {
        spoil_approval(&mut script, node, &items[lost]);
    }
    scrub(&mut script);
    for node in ALL {
        script.replace_disk(node);
        scrub(&mut script);
        // Nor do they keep a later entry of their file from its repair.
        spoil_approval(&mut script, node, &items[3]);
        scrub(&mut script);

        let (endings, gaps) = feed(&mut script);
        assert!(endings.iter().map(|it| it.id).eq(items.iter().map(|it| it.id)) && gaps.is_empty());
        assert!(endings.iter().map(|it| it.proof.is_some()).eq([false, false, true, true]));
        assert_eq!(awaiting_repair(&mut script), [0; 0]);
        assert_eq!(script.world.metrics(node).unwrap().health.damaged, 2);
        assert_eq!(script.world.core(node).unwrap().pin_files().lost_entries.len(), 2);
    }
}

#[test]
fn a_refill_does_not_rest_between_consecutive_entries_with_no_good_copy() {
    let mut script = archiving();
    let items = [(); 88].map(|()| script.sign_open(0, 100_000));
    items.iter().for_each(|it| _ = script.send(0, it.request.clone()).unwrap());
    items.iter().for_each(|it| _ = script.send(0, it.vote(Choice::Approve)).unwrap());
    script.world.sleep(5000);
    let lent = &items[40];
    for (node, item) in items.iter().flat_map(|item| [(0, item), (1, item)]) {
        if node == 0 || item.id != lent.id {
            spoil_approval(&mut script, node, item);
        }
    }
    script.world.kill(2);
    scrub(&mut script);
    script.replace_disk(2);
    script.world.sleep(60_000);
    assert_eq!(script.world.metrics(2).unwrap().entries_to_copy, 0);
    assert_eq!(script.certify(2, lent), Ok(Outcome::Approved));
}

#[test]
fn a_lost_file_that_no_peer_can_fill_keeps_its_node_unready() {
    let mut script = archiving();
    let [lost, _] = archived(&mut script);
    ALL.into_iter().for_each(|node| spoil_approval(&mut script, node, &lost));
    script.replace_disk(2);
    scrub(&mut script);
    let disk = script.world.machine(2).disk.clone();
    let copied = disk.files().into_iter().filter(|(path, _)| path.starts_with("log/1"));
    copied.for_each(|(path, _)| disk.open(&path).unwrap().truncate(0).unwrap());
    script.world.kill(2);
    script.world.start(2);
    // For all that node 2 knows, this one has a good copy.
    script.world.sleep(1500);
    script.world.kill(1);
    scrub(&mut script);
    assert!(awaiting_repair(&mut script).contains(&2));
    assert!(script.world.metrics(2).unwrap().health.damaged > 1, "it went past the entry");

    script.world.start(1);
    scrub(&mut script);
    assert_eq!(awaiting_repair(&mut script), [0; 0]);
    assert_eq!(script.world.metrics(2).unwrap().health.damaged, 1);
}

/// The record could be computed again, but for an entry that is lost too.
#[test]
fn an_outcome_with_no_good_copy_waits_for_an_operator_and_then_leaves_a_gap() {
    let mut script = archiving();
    let [lost] = archived(&mut script);
    for node in ALL {
        spoil_approval(&mut script, node, &lost);
        smash(&mut script, node, ".archive", &lost.id.hash().0[16..]);
    }
    scrub(&mut script);
    let [later] = archived(&mut script);
    assert_eq!(script.world.call(0, after(None)), Err(Unknown::Busy.into()));
    assert_eq!(awaiting_repair(&mut script), ALL);

    for node in ALL {
        script.world.kill(node);
        let disk = Arc::new(script.world.machine(node).disk.clone());
        assert!(give_up::history(disk, 0).unwrap().is_some());
        script.world.start(node);
        script.world.sleep(5000);
    }
    ALL.into_iter().for_each(|node| _ = script.await_standing(node, None));
    let newest = script.approved(0);
    let (endings, gaps) = feed(&mut script);
    assert_eq!(Vec::from_iter(endings.iter().map(|it| it.id)), [later.id, newest.id]);
    assert_eq!(gaps, [GapCause::Loss]);
    assert_eq!(script.outcome(0, &lost), Err(Refusal::Interrupted));
    assert_eq!(script.outcome(0, &later), Ok(Outcome::Approved));
    assert_eq!(script.certify(0, &newest), Ok(Outcome::Approved));
    scrub(&mut script);
    assert_eq!(awaiting_repair(&mut script), [0; 0]);
}

#[test]
fn a_history_that_one_node_gives_up_comes_back_from_the_others() {
    let mut script = archiving();
    let [item] = archived(&mut script);
    script.world.kill(0);
    smash(&mut script, 0, ".archive", &item.id.hash().0[16..]);
    give_up::history(Arc::new(script.world.machine(0).disk.clone()), 0).unwrap().unwrap();
    script.world.start(0);
    script.await_standing(0, None);
    script.world.sleep(5000);
    assert_eq!(script.replicas(0)[0], 0);
    assert_eq!(script.certify(0, &item), Ok(Outcome::Approved));
    assert_eq!(feed(&mut script).1, []);
}

/// Every checksum is right, so no scrubber would notice.
#[test]
fn a_node_whose_reads_keep_failing_says_that_it_is_damaged() {
    let mut script = archiving();
    // It keeps the log whole, so that the files show no sign of a trim.
    script.open(0, DAY_MS);
    archived::<2>(&mut script);
    script.world.kill(0);
    let disk = Arc::new(script.world.machine(0).disk.clone());
    let (mut store, _) = Store::open(disk, LOG_DIR, Options::default()).unwrap();
    store.trim(0, u64::MAX).and_then(|()| store.flush()).unwrap();
    script.world.start(0);
    scrub(&mut script);
    assert_eq!((script.replicas(0)[0], awaiting_repair(&mut script)), (0, vec![]));

    for _ in 0..6 {
        assert_eq!(script.world.call(0, after(None)), Err(Unknown::Busy.into()));
        script.world.sleep(1000);
    }
    assert_eq!(awaiting_repair(&mut script), [0]);
    // It has also handed its shard to a sound replica.
    let (endings, gaps) = feed(&mut script);
    assert_eq!((endings.len(), gaps), (2, vec![]));
}

#[test]
fn a_reference_that_was_approved_in_a_lost_history_is_not_approved_again() {
    let mut script = archiving();
    let lost = script.ended(0, "17", Choice::Approve);
    script.world.sleep(5000);
    for node in ALL {
        spoil_approval(&mut script, node, &lost);
        smash(&mut script, node, ".archive", &lost.id.hash().0[16..]);
    }
    scrub(&mut script);
    archived::<1>(&mut script);
    for node in ALL {
        script.world.kill(node);
        let disk = Arc::new(script.world.machine(node).disk.clone());
        assert!(give_up::history(disk, 0).unwrap().is_some());
        script.world.start(node);
        script.world.sleep(5000);
    }
    ALL.into_iter().for_each(|node| _ = script.await_standing(node, None));
    assert_eq!(script.latest(0, "17"), Err(Refusal::Interrupted));
    script.assert_held_until_it_rotates("17", &ALL);
}

/// The other two replicas have every entry of the second decision.
#[test]
fn a_leader_that_loses_the_segment_of_an_entry_with_no_good_copy_serves_the_rest() {
    let mut script = archiving();
    let [lost, kept] = archived(&mut script);
    ALL.into_iter().for_each(|node| spoil_approval(&mut script, node, &lost));
    let leader = script.replicas(0)[0];
    // The copied history is a closed segment, which has no twin.
    script.replace_disk(leader);
    scrub(&mut script);
    assert_eq!(script.certify(leader, &kept), Ok(Outcome::Approved));

    script.world.kill(leader);
    let disk = script.world.machine(leader).disk.clone();
    let copied = disk.files().into_iter().filter(|(path, _)| path.starts_with("log/1"));
    copied.for_each(|(path, _)| disk.remove(&path).unwrap());
    script.world.start(leader);
    scrub(&mut script);
    let request = Request::Certificate {
        committee: script.name,
        id: kept.id,
        generation_id: None,
        times: false,
    };
    let is_served = (0..20).any(|_| {
        script.world.sleep(1000);
        script.world.call(leader, request.clone()).is_ok()
    });
    assert!(is_served, "a stalled repair keeps a certificate busy");
    assert_eq!(awaiting_repair(&mut script), [0; 0]);
}

/// The shard leaves a node that is cut off. Then the approval is damaged on all of its replicas.
fn with_a_leaver() -> (Script, NodeId, Item) {
    leave(Scenario { has_one_zone: true, ..Scenario::calm(4, 3, 1) })
}

fn leave(mut scenario: Scenario) -> (Script, NodeId, Item) {
    (scenario.tuning.checkpoint_ms, scenario.tuning.consensus.tail_bytes) = (1000, 0);
    let mut script = Script::new(scenario);
    let [item] = archived(&mut script);
    let voters = script.replicas(0);
    let (asked, leaver) = (voters[0], script.others(&voters)[0]);
    script.world.kill(voters[2]);
    script.await_that("it was replaced", |it| !it.replicas(asked).contains(&voters[2]));
    script.world.start(voters[2]);
    script.await_that("the stand-in left", |it| !it.replicas(asked).contains(&leaver));
    script.world.isolate(&[leaver]);
    voters.iter().for_each(|node| spoil_approval(&mut script, *node, &item));
    scrub(&mut script);
    assert_eq!(script.certify(asked, &item), Err(Refusal::Interrupted));
    assert_eq!(script.world.metrics(leaver).unwrap().shards, 1);
    (script, leaver, item)
}

fn await_the_drop(script: &mut Script, leaver: NodeId) {
    script.world.cuts.clear();
    script.await_that("it was dropped", |it| it.world.metrics(leaver).unwrap().shards == 0);
    assert!(!script.world.machine(leaver).disk.files().iter().any(|it| it.0.contains("aside")));
}

#[test]
fn a_replica_that_the_shard_has_left_lends_the_last_good_copy_before_it_is_dropped() {
    let (mut script, leaver, item) = with_a_leaver();
    await_the_drop(&mut script, leaver);
    scrub(&mut script);
    assert_eq!(script.certify(leaver, &item), Ok(Outcome::Approved));
    assert!((0..4).all(|node| script.world.metrics(node).unwrap().health.damaged == 0));
}

/// A start forgets what was found, and their scrubbers take long to find it again.
#[test]
fn voters_that_have_restarted_keep_the_last_good_copy_until_they_have_read_their_own() {
    let mut scenario = Scenario { has_one_zone: true, ..Scenario::calm(4, 3, 1) };
    // A start reads only the open segment.
    scenario.tuning.segment_bytes = 4096;
    let (mut script, leaver, item) = leave(scenario);
    let voters = script.others(&[leaver]);
    for _ in 0..30 {
        script.approved(voters[0]);
    }
    script.restart(&voters);
    for node in &voters {
        script.world.machine(*node).slow_lanes_ms.insert(Lane::Background, 20_000);
    }
    script.world.cuts.clear();
    script.world.sleep(15_000);
    script.world.machines.iter_mut().for_each(|it| it.slow_lanes_ms.clear());
    await_the_drop(&mut script, leaver);
    scrub(&mut script);
    assert_eq!(script.certify(leaver, &item), Ok(Outcome::Approved));
}

#[test]
fn an_entry_with_no_good_copy_does_not_keep_a_replica_that_the_shard_has_left() {
    let (mut script, leaver, item) = with_a_leaver();
    spoil_approval(&mut script, leaver, &item);
    await_the_drop(&mut script, leaver);
    assert_eq!(script.certify(leaver, &item), Err(Refusal::Interrupted));
}

/// Asks once a second for half a minute.
fn count_certificates(script: &mut Script, node: NodeId, item: &Item) -> usize {
    let (committee, id) = (script.name, item.id);
    let read = Request::Certificate { committee, id, generation_id: None, times: false };
    let is_given = |_: &u32| {
        script.world.sleep(1000);
        script.world.call(node, read.clone()).is_ok()
    };
    (0..30).filter(is_given).count()
}

#[test]
fn a_leader_whose_drive_fails_reads_hands_over() {
    for seed in 1..=100 {
        let mut script = archiving_with(seed);
        let [item] = archived(&mut script);
        let leader = script.replicas(0)[0];
        script.world.machine(leader).disk.fail_reads(".archive", 1.0);
        let given = count_certificates(&mut script, leader, &item);
        assert!(given >= 20, "seed {seed}: only {given} of 30 were given");
    }
}

/// A new disk is a slow one, which is another reason to hand over. So only the first run leaves it slow.
#[test]
fn so_does_one_whose_repair_waits_for_a_replica_that_is_away() {
    for (seed, stays_slow) in [(1, true)].into_iter().chain((1..=100).map(|seed| (seed, false))) {
        let mut script = archiving_with(seed);
        let [lost, kept] = archived(&mut script);
        ALL.into_iter().for_each(|node| spoil_approval(&mut script, node, &lost));
        let [leader, away, _] = script.replicas(0)[..] else { panic!() };
        script.replace_disk(leader);
        if !stays_slow {
            script.world.machine(leader).slow_disk_ms = 0;
        }
        scrub(&mut script);
        assert_eq!(script.world.metrics(leader).unwrap().leading, 1, "seed {seed}");
        script.world.kill(away);
        let disk = script.world.machine(leader).disk.clone();
        let copied = disk.files().into_iter().filter(|(path, _)| path.starts_with("log/1"));
        copied.for_each(|(path, _)| disk.open(&path).unwrap().truncate(0).unwrap());
        let given = count_certificates(&mut script, leader, &kept);
        assert!(given >= 20, "seed {seed}: only {given} of 30 were given");
    }
}

#[test]
fn no_lock_runs_while_every_replicas_drive_fails_reads() {
    let mut script = archiving();
    let safeguards = Safeguards { rotation_delay_ms: 20_000, veto_threshold: 1, recovery: None };
    let locking = script.propose(0, |config| config.safeguards = Some(safeguards));
    script.execute(0, locking.vote(Choice::Approve));
    let [item] = archived(&mut script);
    let waiting = script.propose(0, |config| config.safeguards = None);
    assert_eq!(script.send(0, waiting.vote(Choice::Approve)), Ok(Outcome::Open));
    ALL.into_iter().for_each(|node| script.world.machine(node).disk.fail_reads(".archive", 1.0));
    count_certificates(&mut script, 0, &item);
    ALL.into_iter().for_each(|node| script.world.machine(node).disk.fail_reads("", 0.0));
    assert_eq!(script.outcome(0, &waiting), Ok(Outcome::Open));
    script.world.sleep(60_000);
    assert_eq!(script.outcome(0, &waiting), Ok(Outcome::Executed));
}
