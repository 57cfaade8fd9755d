//! Histories on disk.

use crate::rotation::{first, honest};
use crate::story::{Story, header, live};
use quorate_check::file::{self, Chunk, Writer};
use quorate_check::{Verdict, judge};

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
fn a_history_of_another_version_is_refused_by_its_number() {
    let mut old = write(&honest());
    old[8] = 1;
    assert!(matches!(file::replay(&old[..]), Err(file::Error::Version(1))));
}
