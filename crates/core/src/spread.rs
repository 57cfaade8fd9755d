//! Advances a node's shards, on several threads if there is enough to do.
//!
//! A replica changes nothing outside itself while it advances, so any number can at once. What they
//! give back is then taken in order. They share only allowances, which pace work and change no result.

use crate::Stop;
use crate::host::Host;
use crate::shard::Shard;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// What one step applies, over all shards.
const APPLY_BYTES_PER_STEP: usize = 1 << 20;
/// A thread is called for each so many bytes of entries, which take a few times as long as waking it.
const BYTES_PER_THREAD: usize = 32 << 10;

/// Threads that the core may borrow for part of a step.
pub trait Spread: Send + Sync {
    /// Calls `work` here and on up to `others` more threads, and returns when every call has.
    fn run(&self, others: usize, work: &(dyn Fn() + Sync));
}

/// Earlier shards have the first claim on the step's allowances. One that fails stops no other.
pub(crate) fn advance(
    host: &mut Host,
    mut shards: Vec<&mut Shard>,
    spread: Option<&dyn Spread>,
) -> Result<(), Stop> {
    shards.iter_mut().for_each(|shard| shard.begin_advance(host));
    let (cx, disk, budget) = (host.context(), &host.disk, AtomicUsize::new(APPLY_BYTES_PER_STEP));
    let help = spread.map(|it| (it, others_wanted(shards.iter().map(|it| it.due_bytes(&cx)))));
    let queue = Mutex::new(shards.iter_mut());
    let work = || {
        for shard in std::iter::from_fn(|| queue.lock().expect("no holder panics").next()) {
            let offered = budget.load(Relaxed);
            let mut left = offered;
            shard.advance(&cx, disk, &mut left);
            budget.update(Relaxed, Relaxed, |budget| budget.saturating_sub(offered - left));
        }
    };
    match help {
        Some((spread, others @ 1..)) => spread.run(others, &work),
        _ => work(),
    }
    shards.into_iter().map(|shard| shard.finish_advance(host)).fold(Ok(()), Result::and)
}

/// The step cannot end before the largest shard has, so no thread gets less than that.
fn others_wanted(sizes: impl Iterator<Item = usize> + Clone) -> usize {
    let largest = sizes.clone().max().unwrap_or(0);
    let rest = sizes.sum::<usize>() - largest;
    (rest / BYTES_PER_THREAD).min(rest.div_ceil(largest.max(1)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_are_called_only_for_work_that_they_could_shorten() {
        let wanted = |kib: &[usize]| others_wanted(kib.iter().map(|kib| kib << 10));
        assert_eq!([wanted(&[]), wanted(&[900]), wanted(&[900, 8]), wanted(&[4; 4])], [0; 4]);
        assert_eq!([wanted(&[900, 100, 100]), wanted(&[100; 4]), wanted(&[8; 10])], [1, 3, 2]);
    }
}
