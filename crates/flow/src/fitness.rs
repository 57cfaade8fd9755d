//! Whether this node is too slow to lead.
//!
//! A leader's answers wait for its own sync, and for a round trip to a majority. Each node tells its
//! peers the *worst* that those two have lately taken, and is slow if its own *best* is far above
//! that. So neither one stall nor a fleet that is slow all over moves any leader. And the less far
//! above it is, the longer that must last, since a burst of work leaves the weakest machine behind too.
//!
//! An open with a reference reads the index before anything is synced, so a long search counts as a sync.
//! Other reads are [judged apart](ReadDelays), and drive out one node at a time.
//!
//! A busy node cannot wait for that much evidence, since its backlog grows meanwhile. It is slow as soon as
//! one sync hangs, or it is *starved*: it needs more CPU than it gets. Neither counts if its peers fare alike.
//!
//! A node is also slow if it *stutters*: its pauses hold up a time lock.

use crate::ReadDelays;
use std::collections::VecDeque;

/// A second, or longer for a disk that is seldom used.
const WINDOW_TICKS: usize = 10;
/// A round trip is the lesser of two, to the median peer. So it has been long for a while before it shows.
const LINK_TICKS: usize = 5;
/// What the delay past the limit must add up to, tick after tick: half a second of a disk that takes
/// 300 ms, or five seconds of one that takes 60.
const TOLERATED_MS: u64 = 1500;
/// A shorter search says nothing of the disk, which it may not have touched.
const LONG_SEARCH_MS: u64 = 100;
/// An idle node stops telling its peers of a sync that took over [`LONG_SYNC_MS`], once it is this old.
/// The disk may have recovered, and its old delay would excuse a leader's that is slow now.
const STALE_AFTER_MS: u64 = 2000;
const LONG_SYNC_MS: u64 = 100;
/// How long it stays slow after the last sign of it. Each relapse doubles that, up to the longest.
const LEAST_REST_MS: u64 = 5000;
const LONGEST_REST_MS: u64 = 320_000;
/// A busy node's sync counts as hung once it has taken this much longer than is sound. A handover takes less.
const HUNG_MS: u64 = 100;
/// A busy node steps more often than this. A longer gap may be a pause, which is not the disk's fault.
const LONGEST_STEP_MS: u64 = 25;
/// With fewer requests a second than this, a node builds no backlog, and has time to be sure.
const BUSY_RATE: u32 = 150;
/// Beside busy peers, or with little to do, a node is starved once it has seemed so at this many ticks in a row.
const STARVED_TICKS: u32 = 20;

/// How a node stands beside its peers.
#[derive(Debug, Clone, Copy)]
pub struct Comparison {
    /// To the nearer half of them.
    pub round_trip_ms: u64,
    /// The longest that a sync and a round trip may take, to go by theirs.
    pub sound_delay_ms: Option<u64>,
    /// It is denied CPU, of which it needs much, and they have not been of late.
    pub is_denied_cpu: bool,
    /// It is denied much more than they are.
    pub may_be_denied_cpu: bool,
    /// Its requests queue for the CPU, or have for the last seconds.
    pub is_pressed: bool,
    /// One of them says that it is slow.
    pub is_any_slow: bool,
    /// The requests a second of the shards that it leads.
    pub led_rate: u32,
}

impl Comparison {
    /// One node at a time, or a shard that is too hot for any machine would drive out node after node.
    fn calls_for_haste(self) -> bool {
        self.led_rate >= BUSY_RATE && !self.is_any_slow
    }
}

/// Judges whether a node is slow. All times are milliseconds of its monotonic clock.
#[derive(Default)]
pub struct Fitness {
    /// Its caller tells this of the disk's other work.
    pub reads: ReadDelays,
    syncs: Window,
    round_trips: Window,
    syncing_since: Option<u64>,
    last_sync_ms: u64,
    has_synced: bool,
    /// When each search of the index that is under way began.
    searches: VecDeque<u64>,
    excess_ms: u64,
    /// For how long it has seen the present sync under way, and when it last looked.
    watched_ms: u64,
    watched_at: u64,
    /// It is slow for lack of CPU, which it may have again by now.
    was_starved: bool,
    is_starved: bool,
    denied_ticks: u32,
    stutters: bool,
    slow_until: u64,
    rest_ms: u64,
    worst_ms: Option<u64>,
}

/// Each sample with its time, the newest first.
#[derive(Default)]
struct Window(VecDeque<(u64, u64)>);

impl Window {
    fn push(&mut self, now: u64, sample: u64) {
        self.0.truncate(WINDOW_TICKS - 1);
        self.0.push_front((now, sample));
    }

    fn samples(&self) -> impl Iterator<Item = u64> {
        self.0.iter().map(|(_, sample)| *sample)
    }

    fn best(&self, ticks: usize) -> u64 {
        self.samples().take(ticks).min().filter(|_| self.0.len() >= ticks).unwrap_or(0)
    }

    fn worst(&self) -> Option<u64> {
        self.samples().max()
    }

    fn worst_of_late(&self, now: u64) -> Option<u64> {
        self.0.iter().filter(|(at, _)| now <= at + STALE_AFTER_MS).map(|(_, sample)| *sample).max()
    }
}

impl Fitness {
    /// Notes that a write of the log has begun.
    pub fn begin_sync(&mut self, now: u64) {
        (self.syncing_since, self.watched_ms, self.watched_at) = (Some(now), 0, now);
    }

    /// Notes that it has ended.
    pub fn finish_sync(&mut self, now: u64) {
        self.watched_ms = 0;
        if let Some(since) = self.syncing_since.take() {
            (self.last_sync_ms, self.has_synced) = (now.saturating_sub(since), true);
        }
    }

    /// Notes that so many searches of the index have begun.
    pub fn begin_searches(&mut self, now: u64, count: usize) {
        self.searches.extend(std::iter::repeat_n(now, count));
    }

    /// Notes that the oldest has ended.
    pub fn finish_search(&mut self) {
        self.searches.pop_front();
    }

    /// Notes that its pauses hold up a time lock.
    pub fn note_stutter(&mut self) {
        self.stutters = true;
    }

    /// Whether others should lead.
    pub fn is_slow(&self, now: u64) -> bool {
        now < self.slow_until
    }

    /// Whether it is slow, and for lack of CPU.
    pub fn was_starved(&self) -> bool {
        self.was_starved
    }

    /// Whether it has been short of CPU ever since. It stays slow for much longer, but only
    /// that is a reason to turn a request away.
    pub fn is_starved(&self) -> bool {
        self.is_starved
    }

    /// Whether a tick would find it starved.
    pub fn starves(&self, now: u64, peers: Comparison) -> bool {
        (peers.is_denied_cpu || self.denied_ticks >= STARVED_TICKS)
            && (self.is_slow(now) || peers.calls_for_haste())
    }

    /// Call this at every step. It says whether it is time to ask [`Self::hangs`].
    pub fn watch(&mut self, now: u64) -> bool {
        let since = now.saturating_sub(std::mem::replace(&mut self.watched_at, now));
        self.watched_ms += self.syncing_since.map_or(0, |_| since.min(LONGEST_STEP_MS));
        self.watched_ms > HUNG_MS && !self.is_slow(now)
    }

    /// Whether a tick would find that its sync hangs.
    pub fn hangs(&self, peers: Comparison) -> bool {
        peers.calls_for_haste()
            && peers.sound_delay_ms.is_some_and(|sound| self.watched_ms > sound + HUNG_MS)
    }

    /// The worst that a sync and a round trip have lately taken, once it has written anything. The sync that is
    /// under way counts, so that when all disks hang at once, each node has heard so before it blames its own.
    pub fn delay_ms(&self, now: u64) -> Option<u32> {
        let syncing_ms = now.saturating_sub(self.syncing_since.unwrap_or(now));
        Some(self.worst_ms?.max(syncing_ms).try_into().unwrap_or(u32::MAX))
    }

    /// Call this ten times a second.
    pub fn tick(&mut self, now: u64, peers: Comparison) {
        self.denied_ticks =
            u32::from(peers.may_be_denied_cpu) * self.denied_ticks.saturating_add(1);
        let (starves, hangs) = (self.starves(now, peers), self.hangs(peers));
        self.was_starved = starves || self.was_starved && self.is_slow(now);
        self.is_starved = starves || self.is_starved && self.was_starved && peers.is_pressed;
        let search_ms = self.searches.front().map(|since| now - since);
        let search_ms = search_ms.filter(|it| *it >= LONG_SEARCH_MS);
        // Or the sync that follows would pass for fast while it is young.
        self.last_sync_ms = self.last_sync_ms.max(search_ms.unwrap_or(0));
        let sync_ms = (std::mem::take(&mut self.has_synced) || self.syncing_since.is_some())
            .then(|| self.last_sync_ms.max(now - self.syncing_since.unwrap_or(now)));
        if let Some(sample) = sync_ms.max(search_ms) {
            self.syncs.push(now, sample);
        }
        self.round_trips.push(now, peers.round_trip_ms);
        let worst = self.syncs.worst().filter(|it| *it <= LONG_SYNC_MS);
        let worst = worst.or(self.syncs.worst_of_late(now)).zip(self.round_trips.worst());
        self.worst_ms = worst.map(|(sync, trip)| sync + trip);
        let best = self.syncs.best(WINDOW_TICKS) + self.round_trips.best(LINK_TICKS);
        let excess_ms = peers.sound_delay_ms.map_or(0, |sound| best.saturating_sub(sound));
        self.excess_ms = if excess_ms > 0 { self.excess_ms + excess_ms } else { 0 };
        let lags = excess_ms > 0 && (self.excess_ms >= TOLERATED_MS || self.is_slow(now));
        let is_slow = self.is_slow(now);
        let reads_slowly = self.reads.tick(now, is_slow) && (is_slow || !peers.is_any_slow);
        let stutters = std::mem::take(&mut self.stutters);
        if !(starves || hangs || lags || reads_slowly || stutters) {
            return;
        }
        if !is_slow {
            tracing::warn!(
                ms = best,
                sound_ms = peers.sound_delay_ms,
                starves,
                hangs,
                reads_slowly,
                stutters,
                "the disk, link or CPU is slow; others will lead"
            );
            let is_relapse = now < self.slow_until + LONGEST_REST_MS;
            let doubled = if is_relapse { 2 * self.rest_ms } else { 0 };
            self.rest_ms = doubled.clamp(LEAST_REST_MS, LONGEST_REST_MS);
        }
        self.slow_until = now + self.rest_ms;
    }
}
