//! The hashes of a shard's outcomes in its ledger: when they are recorded, and what a salvage makes of them.

mod level_7;

use crate::items::Item;
use crate::script::Script;
use quorate_core::timeline;
use quorate_protocol::fleet::{LEVEL, OLDEST_LEVEL, Order};
use quorate_protocol::ledger::Record;
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::*;
use quorate_sim::Scenario;
use quorate_store::SimImage;
use std::sync::Arc;

const MINUTE_MS: u64 = 60_000;
const NEVER_MS: u64 = 3_600_000;

/// Seven nodes, and those of them that hold the one shard. The last value is a node that does not.
fn fleet(checkpoint_ms: u64) -> (Script, Vec<NodeId>, NodeId) {
    let mut scenario = Scenario::calm(7, 3, 1);
    (scenario.tuning.checkpoint_ms, scenario.tuning.heal_after_ms) = (checkpoint_ms, NEVER_MS);
    let mut script = Script::new(scenario);
    let shard = script.replicas(0);
    let witness = script.others(&shard)[0];
    (script, shard, witness)
}

impl Script {
    /// The highest outcome of each record of outcomes that this node has.
    fn recorded(&self, node: NodeId) -> Vec<u64> {
        let ledger = self.world.core(node).unwrap().witness().accepted(0);
        let top = |record| match record {
            Record::Outcomes(rungs) => Some(rungs[0].0),
            _ => None,
        };
        ledger.records(0, usize::MAX).unwrap().into_iter().filter_map(top).collect()
    }

    /// Has the witnesses store a record that says nothing of any outcome.
    fn found_another(&mut self, node: NodeId) {
        let (_, founding) = self.founding("another");
        self.insist(node, founding).unwrap();
        // The answer needs only a majority, which may be just the nodes whose disks are then replaced.
        self.world.sleep(1000);
    }

    /// Restarts the fleet, with these disks of another timeline in place and given up.
    fn meet(&mut self, abandoned: &[(NodeId, SimImage)], drops_logs: bool) {
        let all = self.others(&[]);
        self.cut_power(&all);
        self.world.drop_frames();
        for (id, image) in abandoned {
            let disk = self.world.machine(*id).disk.clone();
            if drops_logs {
                disk.wipe();
            } else {
                disk.restore(image);
                timeline::give_up(Arc::new(disk), &[0], 1).unwrap();
            }
        }
        self.start(&all);
    }

    fn wipe_and_start(&mut self, nodes: &[NodeId]) {
        self.cut_power(nodes);
        nodes.iter().for_each(|id| self.world.machine(*id).disk.wipe());
        self.start(nodes);
    }

    /// Puts back the logs alone, so that no witness has anything to stop these nodes for.
    fn put_back_logs(&mut self, disks: &[(NodeId, SimImage)]) {
        let nodes = Vec::from_iter(disks.iter().map(|(id, _)| *id));
        self.cut_power(&nodes);
        self.world.drop_frames();
        for (id, image) in disks {
            let disk = self.world.machine(*id).disk.clone();
            disk.restore(image);
            let ledgers = disk.files().into_iter().filter(|it| it.0.starts_with("witness/"));
            ledgers.for_each(|(path, _)| quorate_store::Disk::remove(&disk, &path).unwrap());
        }
        self.start(&nodes);
    }

    fn upgrade_in_turn(&mut self, nodes: &[NodeId]) {
        for &id in nodes {
            self.world.machine(id).has_next_release = true;
            self.restart(&[id]);
            self.world.sleep(5000);
        }
        self.order(0, Order::RaiseLevel { level: LEVEL.into() }).unwrap();
    }

    fn assert_approved(&mut self, node: NodeId, items: &[Item]) {
        items.iter().for_each(|it| assert_eq!(self.certify(node, it), Ok(Outcome::Approved)));
    }
}

#[test]
fn a_busy_shard_adds_one_record_a_minute_and_an_idle_one_none() {
    let (mut script, _, witness) = fleet(30_000);
    script.world.sleep(3 * MINUTE_MS);
    assert_eq!(script.recorded(witness), [0; 0]);
    for _ in 0..25 {
        script.approved(witness);
        script.world.sleep(7000);
    }
    script.world.sleep(MINUTE_MS);
    let recorded = script.recorded(witness);
    assert_eq!((recorded.len(), recorded.last()), (3, Some(&25)), "{recorded:?}");
    script.world.sleep(5 * MINUTE_MS);
    assert_eq!(script.recorded(witness).len(), 3);
}

#[test]
fn shards_record_at_the_same_moments_so_that_a_witness_stores_many_records_in_one_write() {
    let mut script = Script::new(Scenario::calm(9, 3, 24));
    for shard in 0..24 {
        script.turn_to(shard);
        script.approved(0);
        script.world.sleep(500);
    }
    script.world.sleep(20_000);
    let witness = |script: &Script| {
        let witness = script.world.core(0).unwrap().witness();
        let length = |shard| witness.accepted(shard).head().length;
        ((0..24).map(length).sum::<u64>(), witness.store().durable())
    };
    let before = witness(&script);
    script.world.sleep(MINUTE_MS);
    let after = witness(&script);
    let (records, writes) = (after.0 - before.0, after.1 - before.1);
    assert!(records >= 24 && writes < 24, "{records} records took {writes} writes");
}

#[test]
fn a_shard_that_keeps_changing_its_leader_records_its_outcomes_too() {
    let (mut script, _, witness) = fleet(30_000);
    for _ in 0..5 {
        script.approved(witness);
        let leader = script.replicas(witness)[0];
        script.restart(&[leader]);
        script.world.sleep(20_000);
    }
    assert!(!script.recorded(witness).is_empty());
}

#[test]
fn nothing_waits_for_a_record_and_a_fleet_that_is_out_of_reach_is_owed_only_one() {
    let (mut script, shard, witness) = fleet(30_000);
    let others = script.others(&shard);
    script.approved(shard[0]);
    script.cut_power(&others);
    for _ in 0..4 {
        script.world.sleep(MINUTE_MS);
        script.approved(shard[0]);
    }
    let topic = Topic::Inbox { key: quorate_sim::operator(1).1.key, shard: 0 };
    let inbox = script.world.call(shard[0], Request::Pending { topic, after: None, limit: 1 });
    assert!(inbox.is_ok(), "{inbox:?}");
    assert_eq!(script.recorded(shard[0]), [1]);
    script.start(&others);
    script.world.sleep(MINUTE_MS + 10_000);
    assert_eq!(script.recorded(witness), [1, 5]);
}

#[test]
fn the_first_record_follows_the_upgrade_and_proves_all_before_it() {
    let scenario = Scenario { first_level: OLDEST_LEVEL, ..Scenario::calm(5, 3, 1) };
    let mut script = Script::new(scenario);
    let (all, shard) = (script.others(&[]), script.replicas(0));
    let witness = script.others(&shard)[0];
    let past = script.go_on((3, 0));
    script.rotate_apart(0, 1);
    script.world.sleep(2 * MINUTE_MS);
    assert_eq!(script.recorded(witness), [0; 0], "release 0.9.0 could not read one");
    script.upgrade_in_turn(&all);
    script.world.sleep(MINUTE_MS + 5000);
    assert_eq!(script.recorded(witness), [3]);

    let (memories, first_epoch) = (script.snapshots(), script.epoch.clone());
    let abandoned = script.approved(0);
    script.rotate_apart(0, 2);
    let disks = script.back_up(&shard);
    script.resume_all(&memories);
    script.epoch = first_epoch;
    script.found_another(0);
    script.meet(&disks, false);
    assert_eq!(script.outcome(witness, &abandoned), Err(Refusal::Interrupted));
    script.assert_approved(witness, &past);
}

/// Without the record, the nodes could not tell this from a power cut.
#[test]
fn a_shard_that_goes_back_by_a_minute_of_approvals_knows_of_its_loss_and_keeps_all_that_it_has() {
    let (mut script, shard, witness) = fleet(NEVER_MS);
    let kept = script.go_on((20, 0));
    script.world.sleep(2000);
    let old = script.back_up(&shard);
    let lost = script.go_on((20, 0));
    script.world.sleep(MINUTE_MS);
    // The second time, the generation of those disks has ended in a salvage.
    for _ in 0..2 {
        script.put_back_logs(&old);
        script.assert_approved(witness, &kept);
        assert_eq!(script.outcome(witness, &lost[0]), Err(Refusal::Interrupted));
        assert!(script.gaps(witness).iter().any(|it| it.cause == GapCause::Loss));
        script.world.sleep(5000);
    }
}

/// The loss shows only by a founding, so no record has the hashes of the outcomes that the first salvage keeps.
#[test]
fn a_second_salvage_from_the_same_disks_keeps_as_much_as_the_first() {
    let (mut script, shard, witness) = fleet(NEVER_MS);
    let kept = script.go_on((20, 0));
    script.world.sleep(2000);
    let old = script.back_up(&shard);
    script.found_another(witness);
    for _ in 0..2 {
        script.put_back_logs(&old);
        script.assert_approved(witness, &kept);
        script.world.sleep(5000);
    }
}

/// The generation that follows began with empty logs, so no record says where the last one had ended.
#[test]
fn a_log_whose_generation_has_ended_with_no_record_keeps_what_the_hashes_prove_and_no_more() {
    for checkpoint_ms in [1000, NEVER_MS] {
        let (mut script, shard, witness) = fleet(checkpoint_ms);
        let past = script.go_on((20, 0));
        script.world.sleep(MINUTE_MS + 1000);
        let first = script.back_up(&script.others(&[]));
        let abandoned = script.go_on((3, 0));
        script.world.sleep(5000);
        let disks = script.back_up(&shard);
        script.world.drop_frames();
        script.restore(&first);
        script.wipe_and_start(&shard);
        script.rotate_apart(witness, 1);
        script.world.sleep(5000);
        script.put_back_logs(&disks);
        script.assert_approved(witness, &past);
        for item in &abandoned {
            assert_eq!(script.outcome(witness, item), Err(Refusal::Interrupted));
        }
    }
}

/// Its log has the birth of a generation that no witness keeps.
#[test]
fn so_does_a_log_that_has_not_marked_its_own_generation_as_witnessed() {
    let (mut script, shard, witness) = fleet(NEVER_MS);
    let all = script.others(&[]);
    let past = script.go_on((20, 0));
    script.world.sleep(MINUTE_MS + 1000);
    let first = script.back_up(&all);
    script.cut_power(&shard);
    shard.iter().for_each(|id| script.world.start(*id));
    let births = |script: &Script, id| {
        let core = script.world.core(id);
        core.map_or(0, |it| it.witness().accepted(0).births().len())
    };
    let before = births(&script, witness);
    while shard.iter().all(|id| births(&script, *id) <= before) {
        script.world.sleep(1);
    }
    let disks = script.back_up(&shard);
    script.world.drop_frames();
    script.restore(&first);
    script.wipe_and_start(&shard);
    script.rotate_apart(witness, 1);
    script.put_back_logs(&disks);
    script.assert_approved(witness, &past);
}

/// The archive names an epoch by its number, so the abandoned approval would be read under the kept rival.
#[test]
fn a_request_that_both_timelines_approve_under_rival_epochs_is_not_from_before_the_fork() {
    let mut scenario = Scenario::calm(7, 3, 1);
    (scenario.tuning.checkpoint_ms, scenario.tuning.record_outcomes_ms) = (1000, 1000);
    let mut script = Script::new(scenario);
    let shard = script.replicas(0);
    let witness = script.others(&shard)[0];
    let common = script.approved(witness);
    let both = script.sign_open(witness, 10 * MINUTE_MS);
    // Both are proposed before the fork, or the hash of opens would tell the timelines apart.
    let rivals = [1, 2].map(|mark| script.propose(witness, |it| it.max_life_ms -= mark));
    script.world.sleep(2000);
    let (memories, first_epoch) = (script.snapshots(), script.epoch.clone());
    let [disks, _] = rivals.map(|rival| {
        script.resume_all(&memories);
        script.epoch = first_epoch.clone();
        script.execute(witness, rival.vote(Choice::Approve));
        assert_eq!(script.send(witness, both.request.clone()), Ok(Outcome::Open));
        let key = crate::script::signer(&script.epoch);
        let vote = Vote::sign(Subject::Decision, &script.epoch, both.id, Choice::Approve, key);
        assert_eq!(script.send(witness, Request::Vote(vote)), Ok(Outcome::Approved));
        script.world.sleep(5000);
        script.back_up(&shard)
    });
    script.meet(&disks, false);
    assert_eq!(script.outcome(witness, &both), Err(Refusal::Interrupted));
    script.assert_approved(witness, &[common]);
}

/// The machines are copied with their memory just before an approval, or just after it. The shard's disks then come
/// back from the original, whose ledger merely lags, so no fork shows and nobody gives anything up.
fn back_from_a_quiet_original(
    is_before_the_copy: bool,
    kept: fn(&mut Script, NodeId),
) -> Result<Outcome, Refusal> {
    let (mut script, shard, witness) = fleet(1000);
    let past = script.go_on((3, 0));
    script.world.sleep(MINUTE_MS + 1000);
    let early = is_before_the_copy.then(|| script.approved(witness));
    let memories = script.snapshots();
    let item = early.unwrap_or_else(|| script.approved(witness));
    script.world.sleep(3000);
    let disks = script.back_up(&shard);
    script.resume_all(&memories);
    kept(&mut script, witness);
    script.cut_power(&shard);
    script.world.drop_frames();
    script.restore(&disks);
    script.assert_approved(witness, &past);
    script.outcome(witness, &item)
}

/// The rotation may have removed the very key that made the abandoned approval.
#[test]
fn a_log_that_has_run_past_a_rotation_which_it_lacks_keeps_only_what_came_before() {
    let rotate = |script: &mut Script, node| script.rotate_apart(node, 1);
    assert_eq!(back_from_a_quiet_original(false, rotate), Err(Refusal::Interrupted));
    assert_eq!(back_from_a_quiet_original(true, rotate), Ok(Outcome::Approved));
}

#[test]
fn so_does_one_that_has_run_past_a_record_of_outcomes() {
    let (mut script, shard, witness) = fleet(1000);
    let past = script.go_on((3, 0));
    let memories = script.snapshots();
    let abandoned = script.approved(witness);
    script.world.sleep(3000);
    let disks = script.back_up(&shard);
    script.resume_all(&memories);
    script.world.sleep(MINUTE_MS + 1000);
    script.put_back_logs(&disks);
    assert_eq!(script.outcome(witness, &abandoned), Err(Refusal::Interrupted));
    script.assert_approved(witness, &past);
}

/// Past the bounds. The kept ledger has gained nothing that tells of outcomes, so the log looks like one that lags.
#[test]
fn a_log_that_nobody_gives_up_keeps_what_no_record_contradicts() {
    for is_before_the_copy in [true, false] {
        let outcome = back_from_a_quiet_original(is_before_the_copy, Script::found_another);
        assert_eq!(outcome, Ok(Outcome::Approved));
    }
}

/// The copy is made just after the approval with this number, or just before it. The kept timeline then comes to
/// 300 outcomes before its first record.
fn around_a_copy_of_a_busy_shard(
    number: u32,
    is_before_the_copy: bool,
) -> Result<Outcome, Refusal> {
    let (mut script, shard, witness) = fleet(1000);
    let past = script.go_on((number - 1, 0));
    let early = is_before_the_copy.then(|| script.approved(witness));
    let (memories, first_epoch) = (script.snapshots(), script.epoch.clone());
    let item = early.unwrap_or_else(|| script.approved(witness));
    script.rotate_apart(witness, 1);
    let disks = script.back_up(&shard);
    script.resume_all(&memories);
    script.epoch = first_epoch;
    script.go_on((300 - number + u32::from(!is_before_the_copy), 0));
    script.rotate_apart(witness, 2);
    assert_eq!(script.recorded(witness), [300]);
    script.meet(&disks, false);
    script.assert_approved(witness, &past[..100]);
    script.outcome(witness, &item)
}

/// Past the bounds, by choice. That record has every fourth hash, and none at or below 103 differs between the executions.
#[test]
fn a_busy_shard_can_lose_the_outcomes_between_two_of_its_hashes() {
    assert_eq!(around_a_copy_of_a_busy_shard(103, true), Err(Refusal::Interrupted));
    assert_eq!(around_a_copy_of_a_busy_shard(103, false), Err(Refusal::Interrupted));
    assert_eq!(around_a_copy_of_a_busy_shard(104, true), Ok(Outcome::Approved));
    assert_eq!(around_a_copy_of_a_busy_shard(104, false), Err(Refusal::Interrupted));
}

#[test]
fn a_generation_records_its_last_hashes_as_it_ends() {
    let (mut script, shard, witness) = fleet(1000);
    let past = script.go_on((21, 0));
    let first = script.back_up(&script.others(&[]));
    script.go_on((60, 1));
    let kept = script.back_up(&script.others(&shard));
    script.world.drop_frames();
    script.restore(&first);
    script.go_on((1, 0));
    let disks = script.back_up(&shard);
    script.restore(&kept);
    script.meet(&disks, false);
    script.assert_approved(witness, &past);
}

/// Machines are copied with their memory just after an approval, or just before it. The original goes on and is
/// given up. Returns what the kept ledger then has of outcomes, and how the approval reads.
fn around_a_copy(
    is_before_the_copy: bool,
    kept_for_ms: u64,
    drops_logs: bool,
) -> (Vec<u64>, Result<Outcome, Refusal>) {
    let (mut script, shard, witness) = fleet(1000);
    script.approved(witness);
    script.world.sleep(MINUTE_MS + 1000);
    let early = is_before_the_copy.then(|| script.approved(witness));
    let (memories, first_epoch) = (script.snapshots(), script.epoch.clone());
    let item = early.unwrap_or_else(|| script.approved(witness));
    script.rotate_apart(witness, 1);
    script.world.sleep(5000);
    let disks = script.back_up(&shard);
    script.resume_all(&memories);
    script.epoch = first_epoch;
    script.found_another(witness);
    script.world.sleep(kept_for_ms);
    let recorded = script.recorded(witness);
    script.meet(&disks, drops_logs);
    (recorded, script.outcome(witness, &item))
}

/// Past the bounds. The abandoned logs have the approval in both executions, and the kept ledger in neither.
#[test]
fn an_approval_of_the_last_minute_before_a_fork_cannot_be_told_from_one_just_after_it() {
    let unproved = (vec![1], Err(Refusal::Interrupted));
    assert_eq!(around_a_copy(true, 5000, false), unproved);
    assert_eq!(around_a_copy(false, 5000, false), unproved);
    assert_eq!(around_a_copy(true, MINUTE_MS + 1000, false), (vec![1, 2], Ok(Outcome::Approved)));
    assert_eq!(around_a_copy(false, MINUTE_MS + 1000, false), unproved);
}

/// Past the bounds. The ledger has at most a hash, and no disk that is left has the decision.
#[test]
fn no_hash_brings_back_an_approval_of_which_no_log_is_left() {
    for is_before_the_copy in [true, false] {
        let (_, outcome) = around_a_copy(is_before_the_copy, MINUTE_MS + 1000, true);
        assert_eq!(outcome, Err(Refusal::Interrupted));
    }
}

#[test]
#[should_panic(expected = "open bug K24: ")]
fn giving_up_a_timeline_keeps_the_last_minute_before_the_fork() {
    assert_eq!(
        around_a_copy(true, 5000, false).1,
        Ok(Outcome::Approved),
        "open bug K24: it is lost"
    );
}

#[test]
#[should_panic(expected = "open bug K25: ")]
fn giving_up_a_timeline_keeps_the_last_outcomes_of_a_busy_shard() {
    let outcome = around_a_copy_of_a_busy_shard(103, true);
    assert_eq!(outcome, Ok(Outcome::Approved), "open bug K25: it is lost");
}
