//! One string of bytes, as the pieces that it shares with another and what lies between them.
//!
//! Replicas compare their checkpoints, so every release must find the very same pieces. No library promises that.

use foldhash::HashMap;
use quorate_protocol::stored::append;
use serde_bytes::Bytes;

/// Any shared piece of twice this length is found, and so is any Ed25519 key.
const BLOCK: usize = 16;

/// Bytes to add, and then where in the old ones to copy from, and how many.
type Step<'a> = (&'a Bytes, usize, usize);

fn shared<'a>(old: impl Iterator<Item = &'a u8>, new: impl Iterator<Item = &'a u8>) -> usize {
    old.zip(new).take_while(|(old, new)| old == new).count()
}

pub fn between(old: &[u8], new: &[u8]) -> Box<[u8]> {
    let blocks = HashMap::from_iter(old.chunks_exact(BLOCK).zip((0..).step_by(BLOCK)));
    let (mut delta, mut done, mut at) = (Vec::new(), 0, 0);
    while let Some(block) = new.get(at..at + BLOCK) {
        let Some(&from) = blocks.get(block) else {
            at += 1;
            continue;
        };
        let before = shared(old[..from].iter().rev(), new[done..at].iter().rev());
        let after = shared(old[from..].iter(), new[at..].iter());
        let step: Step = (Bytes::new(&new[done..at - before]), from - before, before + after);
        append(&step, &mut delta);
        at += after;
        done = at;
    }
    let last: Step = (Bytes::new(&new[done..]), 0, 0);
    append(&last, &mut delta);
    delta.into()
}

pub fn apply(old: &[u8], mut delta: &[u8]) -> Option<Vec<u8>> {
    let mut new = Vec::with_capacity(old.len());
    while !delta.is_empty() {
        let ((added, from, length), rest) = postcard::take_from_bytes::<Step>(delta).ok()?;
        new.extend_from_slice(added);
        new.extend_from_slice(old.get(from..)?.get(..length)?);
        delta = rest;
    }
    Some(new)
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn it_gives_back_any_bytes(old in "[ab]{0,400}", new in "[ab]{0,40}", cut in 0..400usize) {
        let (head, tail) = old.split_at(cut.min(old.len()));
        let new = [tail, &new, head, &new].concat().into_bytes();
        let delta = between(old.as_bytes(), &new);
        assert_eq!(apply(old.as_bytes(), &delta), Some(new));
    }
}
