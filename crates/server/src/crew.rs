//! Who runs the clients' connections, and when.
//!
//! Handing work to another thread costs more than most requests do, so connections run *at home*:
//! on the runtime's own thread, which in a node also orders requests. While that thread batches, it
//! holds them, and gives them a turn when it can use what they read. Only when it is too busy do they
//! go *away*, to the runtime's pool of threads, which exist only while they have work.

use crate::Waits;
use async_task::Runnable;
use rustix::time::{ClockId, clock_gettime};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::task::coop::has_budget_remaining;

/// After this long, a turn lets the rest of the thread's work go first.
const STRETCH: Duration = Duration::from_millis(1);
/// The share of a core above which connections leave home, and below which they return.
const BUSY: f32 = 0.75;
/// The weight of the latest review in the estimate of that share.
const SMOOTHING: f32 = 0.3;
/// Waiting tasks for each helper, above which another is called.
const TASKS_PER_HELPER: usize = 2;

/// Runs the tasks of a server's connections.
#[derive(Clone)]
pub struct Crew(Arc<Shared>);

struct Shared {
    runtime: Handle,
    waits: Waits,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    ready: VecDeque<Runnable>,
    home: Option<Waker>,
    is_held: bool,
    /// When the first of the tasks that wait for a turn became ready.
    held_since: Option<Instant>,
    /// A turn lasts until no task is ready.
    has_turn: bool,
    is_away: bool,
    helpers: usize,
    most_helpers: usize,
    /// Since the last review.
    helped: Duration,
    /// When that was, and the CPU time of the home thread then.
    reviewed: Option<(Instant, Duration)>,
    load: f32,
}

impl Crew {
    pub(crate) fn new() -> Self {
        let crew = Self(Arc::new(Shared {
            runtime: Handle::current(),
            waits: Waits::default(),
            state: Mutex::default(),
        }));
        crew.set_threads(std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN));
        crew
    }

    /// The most threads that serve connections or check signatures, the home thread included.
    pub fn set_threads(&self, threads: NonZeroUsize) {
        self.lock().most_helpers = threads.get() - 1;
    }

    /// While they are held, connections at home run only when they are given a turn.
    pub fn hold(&self, is_held: bool) {
        let mut state = self.lock();
        state.is_held = is_held;
        state.held_since.take_if(|_| !is_held);
        state.call_home();
    }

    /// Returns whether any task waits for it. They run once the caller yields.
    pub fn give_turn(&self) -> bool {
        let mut state = self.lock();
        state.has_turn = !state.is_away && !state.ready.is_empty();
        state.call_home();
        if let Some(since) = state.held_since.take() {
            self.0.waits.record("held", since.elapsed());
        }
        state.has_turn
    }

    /// Sends the connections away, or calls them home. Call it on the home thread, ten times a second.
    ///
    /// It goes by CPU time, since more threads would not help one that waits for a crowded machine.
    pub fn review(&self) {
        let (now, cpu) = (Instant::now(), thread_cpu());
        let mut state = self.lock();
        let helped = std::mem::take(&mut state.helped);
        if let Some((then, cpu_then)) = state.reviewed.replace((now, cpu)) {
            let span = (now - then).max(STRETCH);
            let share = (cpu.saturating_sub(cpu_then) + helped).div_duration_f32(span);
            state.load += SMOOTHING * (share - state.load);
        }
        let busy = std::env::var("QUORATE_X_BUSY").map_or(BUSY, |it| it.parse().unwrap());
        state.is_away = state.load > busy && state.most_helpers > 0;
        self.call(state);
    }

    /// Whether the connections have left the home thread.
    pub fn is_away(&self) -> bool {
        self.lock().is_away
    }

    /// What `/metrics` shows of waits. The backend adds its own.
    pub fn waits(&self) -> &Waits {
        &self.0.waits
    }

    pub(crate) fn most_helpers(&self) -> usize {
        self.lock().most_helpers
    }

    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let crew = self.clone();
        let (runnable, task) = async_task::spawn(task, move |runnable| {
            let mut state = crew.lock();
            if state.is_held && !state.has_turn && !state.is_away {
                state.held_since.get_or_insert_with(Instant::now);
            }
            state.ready.push_back(runnable);
            crew.call(state);
        });
        task.detach();
        runnable.schedule();
    }

    fn call(&self, mut state: MutexGuard<'_, State>) {
        if !state.is_away {
            state.call_home();
        } else if state.ready.len() > state.helpers * TASKS_PER_HELPER
            && state.helpers < state.most_helpers
        {
            state.helpers += 1;
            drop(state);
            let crew = self.clone();
            self.0.runtime.spawn_blocking(move || crew.help());
        }
    }

    fn help(&self) {
        let mut since = Instant::now();
        let next = || {
            let (mut state, now) = (self.lock(), Instant::now());
            state.helped += now - std::mem::replace(&mut since, now);
            let task = if state.is_away { state.ready.pop_front() } else { None };
            state.helpers -= usize::from(task.is_none());
            task
        };
        for task in std::iter::from_fn(next) {
            // This gives the task tokio's budget, so that a flooded connection yields to the others.
            self.0.runtime.block_on(async { task.run() });
        }
    }

    pub(crate) async fn run_at_home(self) {
        loop {
            let (mut next, began) = (Some(poll_fn(|cx| self.poll_task(cx)).await), Instant::now());
            while let Some(task) = next.take() {
                task.run();
                if has_budget_remaining() && began.elapsed() < STRETCH {
                    next = self.lock().take_at_home();
                } else {
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    fn poll_task(&self, cx: &Context<'_>) -> Poll<Runnable> {
        let mut state = self.lock();
        let task = state.take_at_home();
        state.home = task.is_none().then(|| cx.waker().clone());
        task.map_or(Poll::Pending, Poll::Ready)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().expect("no holder of this lock panics")
    }
}

impl State {
    fn may_run_at_home(&self) -> bool {
        !self.is_away && (self.has_turn || !self.is_held) && !self.ready.is_empty()
    }

    fn call_home(&mut self) {
        if self.may_run_at_home() {
            self.home.take().into_iter().for_each(Waker::wake);
        }
    }

    fn take_at_home(&mut self) -> Option<Runnable> {
        self.has_turn = self.may_run_at_home();
        self.has_turn.then(|| self.ready.pop_front())?
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Crew {
    fn execute(&self, task: F) {
        self.spawn(task);
    }
}

/// Goes to the back of the crew's queue. Unlike tokio's yield, this stays within the turn.
pub(crate) async fn let_others_run() {
    let mut has_yielded = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

pub(crate) fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
