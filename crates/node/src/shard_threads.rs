//! The threads that share the loop's shards when it is busy.

use quorate_core::Spread;
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::num::NonZeroUsize;
use std::sync::OnceLock;

/// They start when they are first wanted, so a node that is never busy has none.
pub struct ShardThreads {
    most: usize,
    pool: OnceLock<ThreadPool>,
}

impl ShardThreads {
    /// `threads` is all that the node may keep busy. Most of them are needed for signatures.
    pub fn new(threads: NonZeroUsize) -> Self {
        Self { most: (threads.get() - 1) / 2, pool: OnceLock::new() }
    }
}

impl Spread for ShardThreads {
    fn run(&self, others: usize, work: &(dyn Fn() + Sync)) {
        let others = others.min(self.most);
        if others == 0 {
            return work();
        }
        let start = || {
            let builder = ThreadPoolBuilder::new().num_threads(self.most);
            builder.thread_name(|_| "shards".into()).build().expect("a few threads can start")
        };
        self.pool.get_or_init(start).in_place_scope(|scope| {
            (0..others).for_each(|_| scope.spawn(|_| work()));
            work();
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{Barrier, Mutex};

    #[test]
    fn work_runs_side_by_side_on_no_more_threads_than_the_node_may_use() {
        for (threads, others, expected) in [(2, 5, 1), (8, 1, 2), (8, 5, 4)] {
            let (all_in, calls) = (Barrier::new(expected), Mutex::new(0));
            ShardThreads::new(NonZeroUsize::new(threads).unwrap()).run(others, &|| {
                let nth = {
                    let mut calls = calls.lock().unwrap();
                    *calls += 1;
                    *calls
                };
                (nth <= expected).then(|| all_in.wait());
            });
            assert_eq!(*calls.lock().unwrap(), expected);
        }
    }
}
