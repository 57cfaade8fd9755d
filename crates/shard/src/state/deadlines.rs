//! When open items expire.
//!
//! Nearly all end before that, so an ending is only counted, and its deadline is left to be skipped.

use super::{Serial, ShardState};
use quorate_protocol::Millis;
use quorate_protocol::reply::Outcome;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

#[derive(Default)]
pub(super) struct Deadlines {
    /// After each entry, the first is that of an open item.
    heap: BinaryHeap<Reverse<(Millis, Serial)>>,
    open: usize,
}

impl Deadlines {
    pub fn insert(&mut self, deadline_ms: Millis, serial: Serial) {
        self.heap.push(Reverse((deadline_ms, serial)));
        self.open += 1;
    }

    pub fn count_ending(&mut self) {
        self.open -= 1;
    }

    fn first(&self) -> Option<(Millis, Serial)> {
        self.heap.peek().map(|first| first.0)
    }
}

impl ShardState {
    /// When the next item expires. It does so only once an entry carries that time.
    pub fn next_deadline(&self) -> Option<Millis> {
        self.deadlines.first().map(|(deadline_ms, _)| deadline_ms)
    }

    /// Decisions and proposals that are open.
    pub fn open_items(&self) -> usize {
        self.deadlines.open
    }

    pub(super) fn advance_time(&mut self, time_ms: Millis) {
        self.saved.time_ms = self.saved.time_ms.max(time_ms);
        self.spent
            .forget_too_late(self.saved.time_ms.saturating_sub(self.saved.retention.ids_linger_ms));
        self.refund_lapsed_ids();
        while let Some((deadline_ms, serial)) = self.deadlines.first()
            && deadline_ms <= self.saved.time_ms
        {
            self.deadlines.heap.pop();
            match self.decisions.find(serial) {
                _ if !self.is_open(serial) => {}
                Some(place) => drop(self.end_decision(place, Outcome::Expired)),
                None => self.expire_proposal(serial),
            }
        }
    }

    fn is_open(&self, serial: Serial) -> bool {
        match self.decisions.find(serial) {
            Some(_) => !self.held.contains(&serial),
            None => self.saved.proposals.get(&serial).is_some_and(|it| it.outcome == Outcome::Open),
        }
    }

    /// Must come after each entry is applied.
    pub(super) fn skip_ended_deadlines(&mut self) {
        let mut heap = std::mem::take(&mut self.deadlines.heap);
        if heap.len() > 3 * self.deadlines.open {
            heap.retain(|Reverse((_, serial))| self.is_open(*serial));
            heap.shrink_to(4 * heap.len());
        }
        while heap.peek().is_some_and(|Reverse((_, serial))| !self.is_open(*serial)) {
            heap.pop();
        }
        self.deadlines.heap = heap;
    }

    pub(super) fn collect_deadlines(&mut self) {
        let decisions = self.decisions.all().map(|it| (it.outcome, it.deadline_ms, it.serial));
        let proposals = self.saved.proposals.iter();
        let proposals = proposals.map(|(serial, it)| (it.outcome, it.deadline_ms(), *serial));
        let open = decisions.chain(proposals).filter(|(outcome, ..)| *outcome == Outcome::Open);
        let heap = BinaryHeap::from_iter(open.map(|(_, at, serial)| Reverse((at, serial))));
        self.deadlines = Deadlines { open: heap.len(), heap };
    }
}
