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
    [0, 200_000].into_iter().for_each(|settle_ms| cut_four_and_spoil_the_fifth(settle_ms, false));
}

#[test]
#[should_panic(expected = "open bug B13")]
fn so_is_one_of_a_segment_that_has_lost_its_head_too() {
    cut_four_and_spoil_the_fifth(200_000, true);
}

fn cut_four_and_spoil_the_fifth(settle_ms: u64, loses_head: bool) {
    let mut aged = Aged::with_large_segments();
    let (open, vote) = aged.script.decision(0);
    let (Request::Open(signed), Request::Vote(cast)) = (&open, &vote) else { panic!() };
    let (id, signature) = (signed.body.id(), cast.signature.clone());
    [open, vote].into_iter().for_each(|it| drop(aged.script.insist(0, it).unwrap()));
    while aged.files(0, "log", ".log").len() < 3 {
        aged.decide();
    }
    aged.script.world.sleep(settle_ms);
    aged.script.cut_power(&ALL);
    aged.spoil(0, "log", signature.bare());
    for node in 1..5 {
        let path = aged.cut_after(node, signature.bare(), 5000);
        if loses_head {
            let file = aged.disk(node).open(&path).unwrap();
            file.write_at(0, &[0; 64]).and_then(|()| file.sync()).unwrap();
        }
    }
    aged.script.start(&ALL);
    for turn in 0..200 {
        let answer = aged.script.world.call(turn % 5, aged.certificate(id));
        assert!(
            !matches!(answer, Err(Failure::Refused(_))),
            "{}{answer:?}",
            if loses_head { "open bug B13: " } else { "" }
        );
        aged.script.world.sleep(100);
    }
    assert!(matches!(aged.script.insist(0, aged.certificate(id)), Ok(Reply::Certificate(_))));
    aged.assert_heals();
}

/// A deposed leader's segment has its own entry before the cut, and lost the batch that replaced it.
#[test]
fn an_entry_that_a_lost_batch_had_replaced_is_not_salvaged() {
    let mut aged = Aged::with_large_segments();
    let leader = aged.script.replicas(0)[0];
    let (open, _) = aged.script.decision(leader);
    let Request::Open(signed) = open.clone() else { panic!() };
    aged.script.world.isolate(&[leader]);
    aged.script.world.call(leader, open).unwrap_err();
    aged.script.world.sleep(5000);
    aged.script.world.cuts.clear();
    while aged.files(leader, "log", ".log").len() < 3 {
        aged.decide();
    }
    aged.script.world.sleep(200_000);
    aged.script.cut_power(&[leader]);
    aged.cut_after(leader, signed.signature.bare(), 200);
    aged.script.start(&[leader]);
    aged.assert_heals();
    for (path, _) in aged.files(leader, "log", ".log") {
        let doomed = signed.signature.bare();
        assert!(aged.contents(leader, &path).windows(doomed.len()).all(|it| it != doomed));
    }
}
