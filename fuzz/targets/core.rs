//! Changes some of the frames that a running node hears from its peers, from its first election to
//! its last request. It may ignore them or stop with an error. A panic or a hang is a finding.

#![no_main]

use quorate_fuzz::recording::{Input, RECORDINGS, start, tell};

/// How many more inputs it gets after the last changed one.
const AFTERMATH: usize = 60;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((node, mut rest)) = input.split_first() else { return };
    let node = usize::from(*node) % RECORDINGS.len();
    let recording = &RECORDINGS[node];
    let places = Vec::from_iter(
        (0..recording.len()).filter(|at| matches!(recording[*at].1, Input::Frame(..))),
    );
    // Each edit puts its bytes in the place of one or more of a frame's.
    let mut edits = Vec::new();
    while let Some((&[f0, f1, o0, o1, len], after)) = rest.split_first_chunk() {
        let bytes;
        (bytes, rest) = after.split_at(after.len().min(usize::from(len & 0x7f)));
        let place = places[usize::from(u16::from_le_bytes([f0, f1])) % places.len()];
        let replaced = if len & 0x80 == 0 { bytes.len() } else { 1 };
        edits.push((place, usize::from(u16::from_le_bytes([o0, o1])), replaced, bytes));
    }
    let Some(last) = edits.iter().map(|edit| edit.0).max() else { return };
    let mut core = start(node as u32);
    for (at, (ms, input)) in recording.iter().enumerate().take(last + AFTERMATH) {
        let changed = match input {
            Input::Frame(from, bytes) => {
                let mut bytes = bytes.clone();
                for &(_, offset, replaced, new) in edits.iter().filter(|edit| edit.0 == at) {
                    let offset = offset % (bytes.len() + 1);
                    bytes.splice(offset..bytes.len().min(offset + replaced), new.iter().copied());
                }
                Some(Input::Frame(*from, bytes))
            }
            _ => None,
        };
        if tell(&mut core, *ms, changed.as_ref().unwrap_or(input)).is_none() {
            return;
        }
    }
});
