//! The threads that check the signatures of proposals and their votes, so that the loop need not.
//!
//! The loop waits for none of them. See [`Inspection`].

use quorate_core::Inspection;
use quorate_crypto::BulkVerifier;
use std::collections::VecDeque;
use std::io;
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::runtime::{self, Runtime};

const MOST_THREADS: usize = 3;
/// A thread takes entries until it has this much, which is about one round of the verifier.
/// Each further thread starts once that much more is waiting.
const ROUND_BYTES: usize = 32 << 10;
/// A node that sees no rotations keeps no thread for them.
const THREAD_LIFE: Duration = Duration::from_secs(1);

pub struct Inspectors {
    shared: Arc<Shared>,
    most: usize,
    /// Only its pool of threads is used.
    pool: Option<Runtime>,
}

struct Shared {
    verifier: Arc<BulkVerifier>,
    line: Mutex<Line>,
}

#[derive(Default)]
struct Line {
    urgent: VecDeque<Inspection>,
    others: VecDeque<Inspection>,
    bytes: usize,
    threads: usize,
}

impl Line {
    fn push(&mut self, inspection: Inspection) {
        let queue = if inspection.is_urgent { &mut self.urgent } else { &mut self.others };
        while let Some(overtaken) = queue.pop_front_if(|it| !it.is_wanted()) {
            self.bytes -= overtaken.bytes;
        }
        self.bytes += inspection.bytes;
        queue.push_back(inspection);
    }

    /// A round is all urgent or not at all, so that the urgent ones are done soonest.
    fn take_round(&mut self) -> Option<Vec<Inspection>> {
        let queue = if self.urgent.is_empty() { &mut self.others } else { &mut self.urgent };
        let rest = self.bytes.saturating_sub(ROUND_BYTES);
        let mut round = Vec::new();
        while let Some(next) = queue.pop_front_if(|_| self.bytes > rest) {
            self.bytes -= next.bytes;
            round.push(next);
        }
        self.threads -= usize::from(round.is_empty());
        Some(round).filter(|it| !it.is_empty())
    }
}

impl Shared {
    fn line(&self) -> MutexGuard<'_, Line> {
        self.line.lock().expect("no holder panics")
    }

    fn work(&self) {
        for round in std::iter::from_fn(|| self.line().take_round()) {
            Inspection::run_all(&round, &self.verifier);
        }
    }
}

impl Inspectors {
    pub fn start(verifier: Arc<BulkVerifier>, most: NonZeroUsize) -> io::Result<Self> {
        let most = MOST_THREADS.min(most.get());
        let pool = runtime::Builder::new_current_thread()
            .max_blocking_threads(most)
            .thread_keep_alive(THREAD_LIFE)
            .thread_name("inspector")
            .build()?;
        Ok(Self {
            shared: Shared { verifier, line: Mutex::default() }.into(),
            most,
            pool: Some(pool),
        })
    }

    pub fn offer(&self, inspections: Vec<Inspection>) {
        let Some(pool) = self.pool.as_ref().filter(|_| !inspections.is_empty()) else { return };
        let mut line = self.shared.line();
        inspections.into_iter().for_each(|it| line.push(it));
        let more = line.bytes.div_ceil(ROUND_BYTES).min(self.most).saturating_sub(line.threads);
        line.threads += more;
        drop(line);
        for shared in std::iter::repeat_n(self.shared.clone(), more) {
            pool.spawn_blocking(move || shared.work());
        }
    }
}

impl Drop for Inspectors {
    fn drop(&mut self) {
        self.pool.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
