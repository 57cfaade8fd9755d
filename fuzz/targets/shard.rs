//! What a shard reads from its own disk or its leader: entries, their batches, and checkpoints.

#![no_main]

use quorate_consensus::{Entry, Summary};
use quorate_fuzz::{Shard, decode, is_admitted};
use quorate_protocol::Request;
use quorate_shard::state::{Command, FORMAT, commands_in};

/// Leaves out forged foundings, which are checked only where they enter, and counters at their limit.
fn could_be_logged(command: &Command) -> bool {
    match command.clone() {
        Command::Found(link) => is_admitted(&Request::Found(link)),
        Command::Adopt(adoption) => adoption
            .salvage
            .is_none_or(|it| it.generation < 60_000 && it.witnessed.length < 1 << 63),
        _ => true,
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((kind, bytes)) = input.split_first() else { return };
    match kind {
        0 => drop(decode::<Entry>(bytes)),
        1 => drop(decode::<Summary>(bytes)),
        2 => drop(Shard::empty().book.restore(FORMAT, bytes)),
        4 => drop(Shard::empty().book.restore(1, bytes)),
        _ => {
            if commands_in(bytes).is_ok_and(|commands| commands.iter().all(could_be_logged)) {
                let mut shard = Shard::after_story();
                shard.apply(bytes.to_vec().into());
                shard.wind_down();
            }
        }
    }
});
