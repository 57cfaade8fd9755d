//! What a shard reads back long after: an archived record, or the evidence in an old entry. Either is
//! replaced by the input, and then every kind of read is answered.

#![no_main]

use quorate_fuzz::{STORY, Shard};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&place, bytes)) = input.split_first() else { return };
    let mut shard = Shard::after_story();
    match place.checked_sub(1).and_then(|at| shard.log.get_mut(usize::from(at))) {
        Some(entry) => *entry = bytes.to_vec().into(),
        None => shard.archive.iter_mut().for_each(|record| record.2 = bytes.to_vec()),
    }
    // The past holds late votes and retries for what is archived.
    let reads = STORY.next.iter().filter(|request| !request.is_write());
    for request in reads.chain(&STORY.past[1..4]) {
        shard.serve(request);
    }
});
