//! Histories on disk.

use crate::rotation::{first, honest};
use crate::story::{Story, header, live};
use quorate_check::file::{self, Chunk, Writer};
use quorate_check::{Promise, Verdict, judge};
use xxhash_rust::xxh3::xxh3_64;

/// Written by 0.1.0: `quorate bench workloads/smoke.toml --nodes 3 --replicas 3 --duration 3 --scale 0.1`.
const VERSION_1: &[u8] = include_bytes!("v1.history");

fn write(story: &Story) -> Vec<u8> {
    let (mut bytes, chunk) = (Vec::new(), Chunk::new(story.steps.iter().map(|(_, record)| record)));
    let mut writer = Writer::new(&mut bytes, &header()).unwrap();
    writer.write(0, &chunk).unwrap();
    writer.finish().unwrap();
    bytes
}

fn verdict(bytes: &[u8]) -> Verdict {
    let replayed = file::replay(bytes).unwrap();
    assert!(replayed.complete);
    judge(replayed.lanes, 0)
}

#[test]
fn a_file_gives_the_same_verdict() {
    for story in [&honest(), honest().with("read", live(first()))] {
        assert_eq!(verdict(&write(story)), story.verdict());
    }
}

#[test]
fn a_damaged_or_cut_file_never_passes_for_whole() {
    let whole = write(&honest());
    let passes = |bytes: &[u8]| file::replay(bytes).is_ok_and(|replayed| replayed.complete);
    for at in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[at] ^= 1;
        assert!(!passes(&flipped) && !passes(&whole[..at]), "at byte {at}");
    }
}

#[test]
fn a_history_of_version_1_gives_the_verdict_that_it_gave_then() {
    assert_eq!(verdict(VERSION_1), Verdict { records: 1907, ..Verdict::default() });
}

#[test]
fn a_history_of_version_1_is_really_judged() {
    // One more record of lane 0: after the run, a read of committee 0 says that there is none.
    let late = [255, 255, 255, 127];
    let body = [&[1, 0, 13][..], &late, &[0, 4], &late, &[3, 7, 1]].concat();
    let frame = [&(body.len() as u32).to_le_bytes()[..], &xxh3_64(&body).to_le_bytes(), &body];
    let (records, end_mark) = VERSION_1.split_at(VERSION_1.len() - 13);
    let doctored = [records, &frame.concat(), end_mark].concat();
    let verdict = verdict(&doctored);
    assert_eq!(verdict.by_promise, [(Promise::P1, 1)].into(), "{verdict}");
}
