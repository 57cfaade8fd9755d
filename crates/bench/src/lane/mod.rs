//! One thread's share of the load, as a state machine with no socket and no clock.
//!
//! A lane founds its committees, plays the workload, waits for every decision and proposal to end,
//! and then reads back what it was told. Its driver gives it the time and the answers, and sends
//! what it asks. A request in flight is a small [`Task`], from which it can be built again.

mod audit;
mod committee;
mod decision;
mod delivery;
mod flight;
mod guest;
mod item;
mod lists;
mod news;
mod recorder;
mod reference;
mod round;

pub use recorder::Recorder;

use crate::announcements::{Announcement, Announcements};
use crate::deal::{Hand, Turn};
use crate::followers::Followers;
use crate::layout::Layout;
use crate::measures::{Count, Kind, Measures};
use crate::schedule::{Arrival, Schedule, What};
use crate::wheel::Wheel;
use crate::{Micros, SECOND};
use anyhow::{Result, bail};
use committee::Committee;
use flight::{Flight, Task};
use foldhash::HashMap;
use item::{Item, Slot};
use quorate_check::Findings;
use quorate_observer::{Network, Observer};
use quorate_protocol::{Generation, GenerationId, Millis, NodeId, ShardId};
use rand::rngs::SmallRng;
use slab::Slab;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, mpsc::SyncSender};

/// Requests of the founding and of the read-back that a lane has in flight at once.
const WINDOW: usize = 256;
/// Past this many requests in flight, a lane drops arrivals and counts them as unanswered.
const MAX_IN_FLIGHT: usize = 2_000_000;
/// When several machines play, one read of a live epoch in this many is made by any of them, so
/// that P1 is checked between machines too.
const SHARED_READS: u64 = 10;

/// What all lanes of a process know.
pub struct Plan {
    pub layout: Layout,
    pub network: Network,
    /// This machine's number, from 0, and how many machines play.
    pub part: (u32, u32),
    pub origin_unix_us: u64,
    /// How long the cluster may be silent before the bench gives up on it.
    pub patience: Micros,
    /// An open that a node turns away as busy is dropped. It might yet take effect, so a watch
    /// would have to remember it for ever, and nothing is watched.
    pub shed: bool,
    /// Every open has one.
    pub references: bool,
    /// The share of decisions and proposals that are read back.
    pub read_back_share: f64,
    /// The share of the workload's reads that go to a random node.
    pub stray_read_share: f64,
    pub spread_above_per_s: u32,
    pub retention_ms: Option<Millis>,
    /// Told in advance when the deciding vote of a rotation is due.
    pub rotations: SyncSender<(ShardId, Micros)>,
    pub followers: Option<Arc<Followers>>,
    pub cues: Cues,
}

/// How lanes and the session keep in step.
#[derive(Default)]
pub struct Cues {
    /// Lanes whose committees all exist.
    pub ready: AtomicUsize,
    /// Lanes that have finished.
    pub done: AtomicUsize,
    /// Time 0 of the workload.
    pub start: OnceLock<Micros>,
    /// When the last fault was undone.
    pub healed: OnceLock<Micros>,
    pub upsets: Arc<Announcements>,
    pub abort: Arc<AtomicBool>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Founding,
    Ready,
    Playing,
    ReadingBack,
    Done,
}

enum Timer {
    /// The next of an item's planned votes.
    Votes(Slot),
    Outsider(Slot),
    SignAnew(Slot, Box<reference::Errand>),
    /// A duplicate, or a wait for an expiry.
    Send(Task, Option<Kind>),
    /// A request whose answer was "unknown".
    Retry(usize),
}

pub struct Lane<'a> {
    plan: &'a Plan,
    /// The first lane of a machine makes its reads of other machines' committees.
    number: u16,
    stage: Stage,
    now: Micros,
    start: Micros,
    /// When the cluster last answered something other than a watch.
    heard: Micros,
    rng: SmallRng,
    schedule: Schedule<'a>,
    timers: Wheel<Timer>,
    /// The roster, as last read.
    nodes: Vec<NodeId>,
    roster_due: Micros,
    /// Each shard's generation, its id, and when the read that showed it was sent.
    generations: Vec<(Generation, Option<GenerationId>, Micros)>,
    /// Whether it is the home of each committee.
    owned: Vec<bool>,
    turns: Vec<Option<Turn>>,
    /// The generation that each committee's founding names.
    founded_in: HashMap<u32, Option<GenerationId>>,
    committees: HashMap<u32, Committee>,
    items: Slab<Item>,
    next_serial: u64,
    /// Items with a request in flight or a timer set.
    active_items: usize,
    /// Approvals that the executor has yet to get.
    uncollected: u64,
    untold: delivery::Untold,
    flights: Slab<Flight>,
    /// Flights that are long polls of a watch.
    polls: usize,
    outbox: Vec<usize>,
    /// When each of the workload's requests that were last taken to be sent was due.
    leaving: Vec<Micros>,
    backlog: VecDeque<(Task, Option<NodeId>)>,
    observer: Observer,
    upsets_heard: usize,
    recorder: Recorder,
    measures: Measures,
}

impl<'a> Lane<'a> {
    pub fn new(plan: &'a Plan, number: u16, hand: &Hand, recorder: Recorder) -> Self {
        let workload = &plan.layout.workload;
        let mut owned = vec![false; workload.committees as usize];
        hand.homes.iter().for_each(|&committee| owned[committee as usize] = true);
        let guests = hand.turns.keys().filter(|&&committee| !owned[committee as usize]);
        let backlog =
            hand.homes.iter().chain(guests).map(|&it| (Task::ReadToFound(it), None)).collect();
        let mut observer = Observer::new(plan.network.clone(), plan.origin_unix_us);
        observer.retention(plan.retention_ms);
        Self {
            plan,
            number,
            stage: Stage::Founding,
            now: 0,
            start: 0,
            heard: 0,
            rng: workload.rng(&format!("lane/{}/{number}", plan.part.0)),
            schedule: Schedule::new(workload),
            timers: Wheel::new(),
            nodes: Vec::new(),
            roster_due: 0,
            generations: vec![(0, None, 0); plan.network.shards as usize],
            owned,
            turns: (0..workload.committees).map(|it| hand.turns.get(&it).copied()).collect(),
            founded_in: HashMap::default(),
            committees: HashMap::default(),
            items: Slab::new(),
            next_serial: 0,
            active_items: 0,
            uncollected: 0,
            untold: HashMap::default(),
            flights: Slab::new(),
            polls: 0,
            outbox: Vec::new(),
            leaving: Vec::new(),
            backlog,
            observer,
            upsets_heard: 0,
            recorder,
            measures: Measures::new(workload),
        }
    }

    /// Call this after receiving answers and before handling them. The checker takes a request and
    /// an answer with the same time to be in that causal order, so time must always move on.
    pub fn set_time(&mut self, now: Micros) {
        if self.now == 0 {
            self.heard = now;
        }
        self.now = now.max(self.now + 1);
        for Announcement { shard, kind, is_over } in self.plan.cues.upsets.after(self.upsets_heard)
        {
            self.upsets_heard += 1;
            self.observer.upset(self.now, shard, kind, is_over);
        }
        self.recorder.collect(&mut self.observer.records);
    }

    pub fn is_done(&self) -> bool {
        self.stage == Stage::Done
    }

    /// Does whatever is due.
    pub fn advance(&mut self) -> Result<()> {
        if self.stage == Stage::Playing && self.now >= self.start {
            while let Some(arrival) = self.schedule.poll(self.now - self.start) {
                self.handle_arrival(arrival);
            }
        }
        if self.now >= self.roster_due && self.stage != Stage::ReadingBack {
            self.roster_due = Micros::MAX;
            self.send(Task::Roster { last: false }, self.now, None);
        }
        self.handle_deliveries();
        let timers = self.timers.take_due(self.now);
        self.warm(timers.iter().filter_map(|(_, timer)| timer.slot()));
        for (due, timer) in timers {
            self.handle_timer(due, timer);
        }
        while self.flights.len() < WINDOW
            && let Some((task, via)) = self.backlog.pop_front()
        {
            self.send(task, self.now, None).via = via;
        }
        self.change_stage()
    }

    fn change_stage(&mut self) -> Result<()> {
        let Plan { cues, patience, layout, .. } = self.plan;
        let waiting = self.flights.len() - self.polls + self.backlog.len();
        let silent = self.now > self.heard + patience;
        match self.stage {
            Stage::Founding if waiting == 0 => {
                cues.ready.fetch_add(1, SeqCst);
                self.stage = Stage::Ready;
            }
            Stage::Founding if silent => bail!(
                "the cluster did not found the committees in {} s; it answered {:?}",
                patience / SECOND,
                self.measures.failures
            ),
            Stage::Ready => {
                if let Some(&start) = cues.start.get() {
                    (self.start, self.stage) = (start, Stage::Playing);
                }
            }
            Stage::Playing => {
                let Some(&healed) = cues.healed.get() else { return Ok(()) };
                let end = healed.max(self.start + self.measures.window.end);
                // A probe's decision starts as late as a rotation can end, so two lives may remain.
                let overdue = self.now > end + 2 * layout.workload.longest_life() + patience;
                if self.now > end && waiting + self.active_items == 0 {
                    if !self.has_done_collecting() {
                        return Ok(());
                    }
                    (self.stage, self.heard) = (Stage::ReadingBack, self.now);
                    self.send(Task::Roster { last: true }, self.now, None);
                } else if overdue {
                    self.give_up(waiting.max(self.active_items));
                }
            }
            Stage::ReadingBack if self.flights.len() + self.backlog.len() == 0 => {
                self.stage = Stage::Done;
            }
            Stage::ReadingBack if silent => self.give_up(self.flights.len() + self.backlog.len()),
            _ => {}
        }
        Ok(())
    }

    fn give_up(&mut self, unanswered: usize) {
        self.measures.count(Count::Unanswered, unanswered as u64);
        self.stage = Stage::Done;
    }

    fn handle_arrival(&mut self, Arrival { due, committee, what }: Arrival) {
        let (part, parts) = self.plan.part;
        let mine = match what {
            What::Read(number) if parts > 1 && number % (2 * SHARED_READS) == 0 => {
                self.number == 0
                    && number / (2 * SHARED_READS) % u64::from(parts) == u64::from(part)
            }
            What::Decision => {
                let turn = self.turns[committee as usize].as_mut();
                turn.map_or(self.owned[committee as usize], Turn::take)
            }
            _ => self.owned[committee as usize],
        };
        if !mine {
            return;
        }
        if what == What::Decision {
            self.measures.offer(due);
        }
        let due = self.start + due;
        let is_list = matches!(what, What::Read(_))
            && self.knows_every_item(committee)
            && self.chance(self.plan.layout.workload.list_share);
        match what {
            _ if self.flights.len() >= MAX_IN_FLIGHT => self.measures.count(Count::Unanswered, 1),
            What::Decision => self.open(committee, due, false),
            What::Read(_) if is_list => self.read_a_list(committee, due),
            What::Read(number) => {
                let latest = self.committees.get(&committee).and_then(|it| it.latest);
                let item = latest.filter(|_| number % 2 == 1).map(Task::Item);
                let is_stray = self.chance(self.plan.stray_read_share);
                let via = self.any_node().filter(|_| is_stray);
                self.send(item.unwrap_or(Task::Committee(committee)), due, Some(Kind::Read)).via =
                    via;
            }
            What::Round(round) => self.start_round(committee, round, due),
        }
    }

    /// Only then can its lists and events be judged.
    fn knows_every_item(&self, committee: u32) -> bool {
        self.owned[committee as usize] && self.turns[committee as usize].is_none()
    }

    fn handle_timer(&mut self, due: Micros, timer: Timer) {
        let slot = timer.slot();
        match timer {
            Timer::Votes(slot) => self.cast_due_votes(slot),
            Timer::Outsider(slot) => self.cast_outsider_vote(slot, due),
            Timer::SignAnew(slot, errand) => {
                self.open_for(self.items[slot].committee, *errand, due, false)
            }
            Timer::Send(task, kind) => _ = self.send(task, due, kind),
            Timer::Retry(flight) => self.outbox.push(flight),
        }
        slot.into_iter().for_each(|slot| self.let_go(slot));
    }

    fn set_timer(&mut self, due: Micros, timer: Timer) {
        timer.slot().into_iter().for_each(|slot| self.hold(slot));
        self.timers.insert(due, timer);
    }

    pub fn finish(self) -> (Measures, Findings) {
        (self.measures, self.recorder.finish(self.observer.records))
    }
}

impl Timer {
    fn slot(&self) -> Option<Slot> {
        match self {
            Self::Votes(slot) | Self::Outsider(slot) | Self::SignAnew(slot, _) => Some(*slot),
            Self::Send(task, _) => task.slot(),
            Self::Retry(_) => None,
        }
    }
}
