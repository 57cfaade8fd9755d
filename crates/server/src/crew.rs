//! Who runs connections, and when. A node has one crew for its clients, and one for its peers.
//!
//! Handing work to another thread costs more than most requests do, so connections run *at home*:
//! on the runtime's own thread, which in a node also orders requests. Only when it is too busy do they
//! go *away*, to the runtime's pool of threads, which exist only while they have work.
//!
//! While the node batches, it holds those at home, and gives them a *turn* when it can use
//! what they read. So a socket is read once for many packets, and signatures are checked in full slices.

use crate::Waits;
use crate::commits::Commits;
use async_task::{Runnable, Task};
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
/// What work costs at home, for each second that it costs away.
const HOME_COST: f32 = 0.6;
/// The weight of the latest review in the estimate of that share.
const SMOOTHING: f32 = 0.3;
/// Waiting tasks for each helper, above which another is called.
const TASKS_PER_HELPER: usize = 2;
/// On a small machine the home thread is full long before it uses a whole core. It then runs for at least
/// the first of these shares of its time, and runs or waits for a core for the second.
const OWN_SHARE: f32 = 0.5;
const NEVER_IDLE: f32 = 0.8;
const HELPERS_APART: usize = 2;

/// The estimate of a turn's length grows by this after a longer turn, and shrinks by this after a
/// shorter one. So it settles where one turn in seven is longer.
const TURN_STEPS: [f32; 2] = [1.06, 0.99];
const SHORTEST_TURN: Duration = Duration::from_micros(20);
const LONGEST_TURN: Duration = Duration::from_millis(20);

/// Runs the tasks of some connections.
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
    /// When the last turn began, and how long it has taken so far.
    last_turn: Option<(Instant, Duration)>,
    turn_time: Duration,
    lag: Duration,
    commits: Commits,
    is_away: bool,
    helpers: usize,
    most_helpers: usize,
    /// Since the last review.
    helped: Duration,
    /// When that was, and the CPU time of the home thread then.
    reviewed: Option<(Instant, Duration)>,
    load: f32,
    crowding: u8,
}

impl Crew {
    /// Its home is the current runtime, once [`Self::run_at_home`] is spawned there.
    pub fn on_this_runtime() -> Self {
        let crew = Self(Arc::new(Shared {
            runtime: Handle::current(),
            waits: Waits::default(),
            state: Mutex::default(),
        }));
        crew.set_threads(std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN));
        crew
    }

    /// One that never runs at home, and has few threads. It takes work that may be slow and is not urgent.
    pub(crate) fn apart(&self) -> Self {
        let state = State { is_away: true, most_helpers: HELPERS_APART, ..State::default() };
        let (runtime, waits) = (self.0.runtime.clone(), Waits::default());
        Self(Arc::new(Shared { runtime, waits, state: state.into() }))
    }

    /// The most threads that serve connections or check signatures, the home thread included.
    pub fn set_threads(&self, threads: NonZeroUsize) {
        self.lock().most_helpers = threads.get() - 1;
    }

    /// While they are held, connections at home run only when they are given a turn.
    pub fn hold(&self, is_held: bool) {
        let mut state = self.lock();
        let is_held = is_held && !state.is_away;
        state.is_held = is_held;
        state.held_since.take_if(|_| !is_held);
        state.lag *= u32::from(is_held);
        self.call(state);
    }

    /// Returns whether any task waits for it. Those at home run once the caller yields.
    pub fn give_turn(&self) -> bool {
        let (mut state, now) = (self.lock(), Instant::now());
        if state.is_away || state.ready.is_empty() {
            return false;
        }
        if let Some((_, took)) =
            state.last_turn.replace((now, Duration::ZERO)).filter(|it| !it.1.is_zero())
        {
            let step = TURN_STEPS[usize::from(took <= state.turn_time)];
            state.turn_time = state.turn_time.mul_f32(step).clamp(SHORTEST_TURN, LONGEST_TURN);
        }
        if let Some(since) = state.held_since.take() {
            self.0.waits.record("held", now - since);
        }
        state.has_turn = true;
        self.call(state);
        true
    }

    /// How long most turns take to bring what they read to the backend. Away, none is needed.
    pub fn turn_time(&self) -> Duration {
        let state = self.lock();
        if state.is_away { Duration::ZERO } else { state.turn_time }
    }

    /// Notes how late the backend was for a turn. Its own backlog shows in nothing else.
    pub fn note_lag(&self, lag: Duration) {
        self.0.waits.record("lag", lag);
        let mut state = self.lock();
        state.lag = (3 * state.lag + lag) / 4;
    }

    pub(crate) fn lag(&self) -> Duration {
        self.lock().lag
    }

    /// Notes how long a batch took to commit.
    pub fn note_commit(&self, took: Duration) {
        self.lock().commits.note(Instant::now(), took);
    }

    /// How long commits queue, if that can be for want of CPU that this node's own work has used.
    pub(crate) fn commit_backlog(&self, now: Instant) -> Duration {
        let state = self.lock();
        let demand = state.load + f32::from(state.crowding) / 100.0;
        let is_short = state.is_away || state.load >= OWN_SHARE && demand >= NEVER_IDLE;
        if is_short { state.commits.backlog(now) } else { Duration::ZERO }
    }

    /// Requests that were read at `since` have had their signatures checked.
    pub(crate) fn note_checked(&self, since: Instant) {
        let now = Instant::now();
        self.0.waits.record("verify", now - since);
        if let Some((began, took)) = &mut self.lock().last_turn {
            *took = (now - since.min(*began)).max(*took);
        }
    }

    /// Sends the connections away if the home thread would use over `busy` of a core with them, and
    /// otherwise calls them home. Call it on that thread, ten times a second.
    ///
    /// It goes by CPU time, since more threads would not help one that waits for a crowded machine.
    pub fn review(&self, busy: f32) {
        let (now, cpu) = (Instant::now(), thread_cpu());
        let mut state = self.lock();
        let helped = std::mem::take(&mut state.helped);
        if let Some((then, cpu_then)) = state.reviewed.replace((now, cpu)) {
            let span = (now - then).max(STRETCH);
            let share =
                (cpu.saturating_sub(cpu_then) + helped.mul_f32(HOME_COST)).div_duration_f32(span);
            state.load += SMOOTHING * (share - state.load);
        }
        state.is_away = state.load > busy && state.most_helpers > 0;
        self.call(state);
    }

    /// Notes the percentage of its time that the home thread waits for a core. Clients are told of it.
    pub fn set_crowding(&self, percent: u8) {
        self.lock().crowding = percent;
    }

    pub(crate) fn crowding(&self) -> u8 {
        self.lock().crowding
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
        self.start(task).detach();
    }

    /// The task ends when the result is dropped.
    pub fn start<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let crew = self.clone();
        let (runnable, task) = async_task::spawn(task, move |runnable| crew.schedule(runnable));
        runnable.schedule();
        task
    }

    pub(crate) fn schedule(&self, runnable: Runnable) {
        let mut state = self.lock();
        if state.is_held && !state.has_turn {
            state.held_since.get_or_insert_with(Instant::now);
        }
        state.ready.push_back(runnable);
        self.call(state);
    }

    fn call(&self, mut state: MutexGuard<'_, State>) {
        if !state.may_run() {
            return;
        } else if !state.is_away {
            return state.home.take().into_iter().for_each(Waker::wake);
        }
        let wanted = state.ready.len().div_ceil(TASKS_PER_HELPER).min(state.most_helpers);
        let missing = wanted.saturating_sub(state.helpers);
        state.helpers += missing;
        drop(state);
        for _ in 0..missing {
            let crew = self.clone();
            self.0.runtime.spawn_blocking(move || crew.help());
        }
    }

    fn help(&self) {
        let mut since = thread_cpu();
        let next = || {
            let (now, mut state) = (thread_cpu(), self.lock());
            state.helped += now.saturating_sub(std::mem::replace(&mut since, now));
            let task = if state.is_away { state.ready.pop_front() } else { None };
            state.helpers -= usize::from(task.is_none());
            task
        };
        for task in std::iter::from_fn(next) {
            // This gives the task tokio's budget, so that a flooded connection yields to the others.
            self.0.runtime.block_on(async { task.run() });
        }
    }

    /// Runs its tasks on the caller's thread, whenever they are at home. It never returns.
    pub async fn run_at_home(self) {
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
    fn may_run(&self) -> bool {
        (self.is_away || self.has_turn || !self.is_held) && !self.ready.is_empty()
    }

    fn take_at_home(&mut self) -> Option<Runnable> {
        if self.is_away {
            return None;
        }
        self.has_turn = self.may_run();
        self.has_turn.then(|| self.ready.pop_front())?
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

#[cfg(test)]
mod tests {
    use super::*;
    use std::thread;

    #[tokio::test]
    async fn held_tasks_wait_for_a_turn_unless_they_are_away() {
        let crew = Crew::on_this_runtime();
        crew.set_threads(NonZeroUsize::new(2).unwrap());
        tokio::spawn(crew.clone().run_at_home());
        crew.hold(true);
        let at_home = crew.start(async { thread::current().id() });
        tokio::task::yield_now().await;
        assert!(!at_home.is_finished() && crew.give_turn());
        assert_eq!(at_home.await, thread::current().id());

        let waiting = crew.start(async { thread::current().id() });
        crew.lock().load = 1.0;
        crew.review(0.5);
        assert_ne!(waiting.await, thread::current().id());
    }
}
