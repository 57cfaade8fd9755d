//! The circumstances of one answer: when it was asked for and given, and what can excuse it.
//!
//! Every allowance that the checker makes is a method here.

use crate::record::{Header, Micros, Terms, Upset};
use std::collections::BTreeMap;

/// A shard's time comes from clocks as it last heard them, so it may be this far behind.
const CLOCK_LAG: Micros = 2_000_000;
/// With one wrong clock, its guess at the time may rest on a reading that the network held this long.
const STALEST_READING: Micros = 10_000_000;
/// With as many fast clocks as right ones, a deadline may pass the longest life by this much.
const SPLIT_SLACK: Micros = 2_000_000;
/// How far ahead a request may put the last moment for its submission.
const SUBMIT_WINDOW: Micros = 24 * 60 * 60 * 1_000_000;

/// Until when each kind of upset last held a shard. One that is not over lasts for ever.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Upsets([Option<Micros>; 5]);

impl Upsets {
    pub fn record(&mut self, kind: Upset, at: Micros, is_over: bool) {
        let until = &mut self.0[kind as usize];
        *until = if is_over { until.map(|until| until.min(at)) } else { Some(Micros::MAX) };
    }
}

/// What a history says of the service, as far as it has been read.
#[derive(Default)]
pub(crate) struct Circumstances {
    pub header: Header,
    /// By shard. Those of every shard are under `None`.
    pub upsets: BTreeMap<Option<u32>, Upsets>,
    /// The shortest that the network has had.
    pub retention: Option<Micros>,
    /// Each rise of the latest `submit_by` among proposals, with its time.
    pub horizons: Vec<(Micros, Micros)>,
}

impl Circumstances {
    pub fn note_proposal(&mut self, submit_by: Micros, at: Micros) {
        if self.horizons.last().is_none_or(|&(latest, _)| submit_by > latest) {
            self.horizons.push((submit_by, at));
        }
    }

    pub fn moment(&self, shard: u32, sent: Micros, at: Micros) -> Moment<'_> {
        let [all, own] =
            [None, Some(shard)].map(|of| self.upsets.get(&of).copied().unwrap_or_default());
        let upsets = Upsets(std::array::from_fn(|kind| all.0[kind].max(own.0[kind])));
        Moment {
            sent,
            at,
            header: &self.header,
            upsets,
            retention: self.retention,
            horizons: &self.horizons,
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Moment<'a> {
    pub sent: Micros,
    pub at: Micros,
    pub header: &'a Header,
    pub upsets: Upsets,
    pub retention: Option<Micros>,
    pub horizons: &'a [(Micros, Micros)],
}

impl Moment<'_> {
    pub fn unix_s(&self) -> f64 {
        self.header.origin_unix_us.saturating_add(self.at) as f64 / 1e6
    }

    pub fn upset_since(&self, kind: Upset, time: Micros) -> bool {
        let holds = |kind: Upset| self.upsets.0[kind as usize] >= Some(time);
        holds(kind) || kind == Upset::Loss && holds(Upset::FleetLoss)
    }

    /// Whether most of the shard has restarted, with or without its disks.
    pub fn restarted_since(&self, time: Micros) -> bool {
        self.upset_since(Upset::Restart, time) || self.upset_since(Upset::Loss, time)
    }

    /// A shard begins a generation when most of it has restarted, and when it sets its time back.
    pub fn may_have_new_generation(&self, since: Micros) -> bool {
        self.restarted_since(since) || self.upset_since(Upset::Clocks, since)
    }

    /// Whether this answer may come from a part of the log that has since been lost.
    pub fn is_shaky(&self) -> bool {
        self.upset_since(Upset::Loss, self.sent)
    }

    /// Whether the shard may have taken it to be `time` at some point from `since` until now.
    pub fn may_have_reached(&self, time: Micros, since: Micros) -> bool {
        self.at.saturating_add(self.header.clock_error) >= time
            || self.upset_since(Upset::Clocks, since)
    }

    /// Whether split clocks may have let it start an item's life at `time`, which is yet to come.
    /// One that stayed fast when most had been looks just like a right one beside a slow one.
    pub fn may_guess_ahead_to(&self, time: Micros, since: Micros) -> bool {
        self.upset_since(Upset::SplitClocks, since)
            && self.may_have_reached(time.saturating_sub(SPLIT_SLACK), 0)
    }

    /// Whether something that began no earlier than `time` may be past the retention. No wrong
    /// clock excuses this.
    pub fn may_have_dropped(&self, time: Micros) -> bool {
        let now = self.at.saturating_add(self.header.clock_error);
        self.retention.is_some_and(|kept| now >= time.saturating_add(kept))
    }

    /// Whether an unknown id may look like one that was dropped. The service knows no more of it than
    /// its `submit_by`. A stale proposal may be dropped before its own has passed, and so may any
    /// item of an old generation.
    pub fn may_seem_dropped(&self, submit_by: Micros) -> bool {
        let reaching = self.horizons.partition_point(|&(latest, _)| latest < submit_by);
        self.may_have_dropped(submit_by)
            || self.horizons.get(reaching).is_some_and(|&(_, at)| self.may_have_dropped(at))
            || self.may_have_dropped(0) && self.may_have_new_generation(0)
    }

    /// The earliest time at which `terms` may be accepted, in an epoch that allows `max_life`.
    pub fn first_chance(&self, terms: &Terms, max_life: Micros) -> Micros {
        let by_deadline = terms.deadline.saturating_sub(max_life.min(self.header.max_life));
        by_deadline.max(terms.submit_by.saturating_sub(SUBMIT_WINDOW))
    }

    /// Whether the shard may have taken `time` to lie ahead while it answered.
    pub fn may_precede(&self, time: Micros) -> bool {
        self.sent.saturating_sub(self.header.clock_error).saturating_sub(STALEST_READING) < time
            || self.upset_since(Upset::Clocks, self.sent)
    }

    /// The least that a shard with right clocks can take the time to be at `time`.
    pub fn earliest_reading(&self, time: Micros) -> Micros {
        time.saturating_sub(self.header.clock_error).saturating_sub(CLOCK_LAG)
    }
}
