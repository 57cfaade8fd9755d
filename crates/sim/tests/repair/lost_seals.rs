//! Sealed segments that have lost their ends, and have no twins.

use crate::{ALL, Aged};
use quorate_protocol::{Failure, NodeId, Reply, Request};
use quorate_sim::Scenario;
use quorate_store::Disk;

impl Aged {
    /// Cuts the segment that holds these bytes, some batches after them. Returns its path.
    fn cut_after(&mut self, node: NodeId, bytes: &[u8], kept: u64) -> String {
        let place = self.files(node, "log", ".log").into_iter().find_map(|(path, size)| {
            let at = self.contents(node, &path).windows(bytes.len()).position(|it| it == bytes)?;
            Some((path, at as u64 + kept, size))
        });
        let (path, end, size) = place.expect("the log holds those bytes");
        assert!(end + 2000 < size, "more than the seal is to be lost");
        let file = self.disk(node).open(&path).unwrap();
        file.truncate(end).and_then(|()| file.sync()).unwrap();
        self.disk(node).remove(&path.replace(".log", ".twin")).unwrap();
        self.disk(node).sync_dir("log").unwrap();
        path
    }

    fn with_large_segments() -> Self {
        let mut scenario = Scenario::calm(5, 5, 1);
        scenario.tuning.segment_bytes = 64 << 10;
        Self { script: crate::Script::new(scenario), approved: Vec::new() }
    }
}

/// Four nodes lose the end of the segment, and the fifth has the entry damaged. The replicas run if a
/// checkpoint covers that segment, and cannot start if none does.
#[test]
fn an_entry_before_the_cut_is_salvaged_and_never_called_lost() {
    [0, 200_000]
        .into_iter()
        .for_each(|settle_ms| cut_four_and_spoil_the_fifth(settle_ms, Loss::End));
}

#[test]
fn so_is_one_behind_a_lost_head_and_a_lost_batch() {
    [0, 200_000]
        .into_iter()
        .for_each(|settle_ms| cut_four_and_spoil_the_fifth(settle_ms, Loss::EndHeadAndBatch));
}

/// It has no batches, so only their labels say where its entries lie.
#[test]
fn so_is_one_in_a_segment_that_has_been_rewritten() {
    cut_four_and_spoil_the_fifth(200_000, Loss::EndOfACopy);
}

/// Releases before 0.9.0 wrote no labels, and the scrubber has them added.
#[test]
fn so_is_one_in_a_segment_that_an_earlier_release_has_rewritten() {
    cut_four_and_spoil_the_fifth(200_000, Loss::EndOfAnUnlabelledCopy);
}

#[derive(PartialEq)]
enum Loss {
    End,
    EndHeadAndBatch,
    EndOfACopy,
    EndOfAnUnlabelledCopy,
}

fn cut_four_and_spoil_the_fifth(settle_ms: u64, loss: Loss) {
    let mut aged = Aged::with_large_segments();
    let (earlier, _) = aged.script.decision(0);
    let Request::Open(in_lost_batch) = earlier.clone() else { panic!() };
    aged.script.insist(0, earlier).unwrap();
    (0..3).for_each(|_| aged.decide());
    let (open, vote) = aged.script.decision(0);
    let (Request::Open(signed), Request::Vote(cast)) = (&open, &vote) else { panic!() };
    let (id, signature) = (signed.body.id(), cast.signature.clone());
    [open, vote].into_iter().for_each(|it| drop(aged.script.insist(0, it).unwrap()));
    while aged.files(0, "log", ".log").len() < 3 {
        aged.decide();
    }
    aged.script.world.sleep(settle_ms);
    let is_a_copy = matches!(loss, Loss::EndOfACopy | Loss::EndOfAnUnlabelledCopy);
    for node in (1..5).filter(|_| is_a_copy) {
        aged.script.world.kill(node);
        aged.cut_after(node, signature.bare(), 0);
        aged.script.start(&[node]);
        aged.script.world.sleep(settle_ms);
    }
    if loss == Loss::EndOfAnUnlabelledCopy {
        aged.script.cut_power(&ALL);
        (1..5).for_each(|node| assert!(!aged.disk(node).strip_labels("log").unwrap().is_empty()));
        aged.script.start(&ALL);
        aged.script.world.sleep(settle_ms);
        assert!(matches!(aged.script.insist(0, aged.certificate(id)), Ok(Reply::Certificate(_))));
    }
    aged.script.cut_power(&ALL);
    aged.spoil(0, "log", signature.bare());
    for node in 1..5 {
        let path = aged.cut_after(node, signature.bare(), 5000);
        if loss == Loss::EndHeadAndBatch {
            let file = aged.disk(node).open(&path).unwrap();
            let (bytes, mark) = (aged.contents(node, &path), in_lost_batch.signature.bare());
            let at = bytes.windows(mark.len()).position(|it| it == mark).unwrap();
            file.write_at(at as u64, &[0; 400]).unwrap();
            file.write_at(0, &[0; 64]).and_then(|()| file.sync()).unwrap();
        }
    }
    aged.script.start(&ALL);
    for turn in 0..200 {
        let answer = aged.script.world.call(turn % 5, aged.certificate(id));
        assert!(!matches!(answer, Err(Failure::Refused(_))), "{answer:?}");
        aged.script.world.sleep(100);
    }
    assert!(matches!(aged.script.insist(0, aged.certificate(id)), Ok(Reply::Certificate(_))));
    aged.assert_heals();
}

/// Returns a deposed leader that is down, and the signature in its entry that was replaced.
fn with_a_replaced_entry() -> (Aged, NodeId, Vec<u8>) {
    let mut aged = Aged::with_large_segments();
    let leader = aged.script.replicas(0)[0];
    let (open, _) = aged.script.decision(leader);
    let Request::Open(signed) = open.clone() else { panic!() };
    aged.script.send_to_be_logged(leader, &[open], 0);
    aged.script.world.isolate(&[leader]);
    aged.script.next_answer().unwrap_err();
    aged.script.world.sleep(5000);
    aged.script.world.cuts.clear();
    while aged.files(leader, "log", ".log").len() < 3 {
        aged.decide();
    }
    aged.script.world.sleep(200_000);
    aged.script.cut_power(&[leader]);
    (aged, leader, signed.signature.bare().into())
}

fn assert_heals_without(mut aged: Aged, node: NodeId, doomed: &[u8]) {
    aged.script.start(&[node]);
    aged.assert_heals();
    for (path, _) in aged.files(node, "log", ".log") {
        assert!(aged.contents(node, &path).windows(doomed.len()).all(|it| it != doomed));
    }
}

/// A deposed leader's segment has its own entry before the cut, and lost the batch that replaced it.
#[test]
fn an_entry_that_a_lost_batch_had_replaced_is_not_salvaged() {
    let (mut aged, leader, doomed) = with_a_replaced_entry();
    aged.cut_after(leader, &doomed, 200);
    assert_heals_without(aged, leader, &doomed);
}

/// The later entries are proved, and must not prove those before the damage.
#[test]
fn nor_is_one_that_is_followed_by_damage_and_then_by_sound_entries() {
    let (mut aged, leader, doomed) = with_a_replaced_entry();
    let path = aged.cut_after(leader, &doomed, 20_000);
    let at = aged.contents(leader, &path).windows(doomed.len()).position(|it| it == doomed);
    let file = aged.disk(leader).open(&path).unwrap();
    file.write_at(at.unwrap() as u64 + 200, &[0; 3000]).and_then(|()| file.sync()).unwrap();
    assert_heals_without(aged, leader, &doomed);
}
