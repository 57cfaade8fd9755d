//! When open items expire.
//!
//! Nearly all end before that, so an ending is only counted, and its deadline is left to be skipped.

use super::{Serial, ShardState};
use quorate_protocol::Millis;
use quorate_protocol::reply::Outcome;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

/// A deadline that belongs further than this from the end of the run goes to the heap.
const MOST_SHIFTED: usize = 64;

type Due = (Millis, Serial);

/// Gives the earliest first. Most decisions live equally long, and so come nearly in order. Those are
/// kept in a sorted run, of which only the ends are touched, where a heap would miss the cache at each level.
#[derive(Default)]
struct Queue {
    run: VecDeque<Due>,
    heap: BinaryHeap<Reverse<Due>>,
}

impl Queue {
    fn len(&self) -> usize {
        self.run.len() + self.heap.len()
    }

    fn push(&mut self, due: Due) {
        let later = self.run.iter().rev().take(MOST_SHIFTED).take_while(|it| **it > due).count();
        if later == MOST_SHIFTED {
            // The last goes too, or a few far deadlines would keep all others out for as long as they last.
            self.heap.extend(self.run.pop_back().into_iter().chain([due]).map(Reverse));
        } else {
            self.run.insert(self.run.len() - later, due);
        }
    }

    fn first(&self) -> Option<Due> {
        self.run.front().into_iter().chain(self.heap.peek().map(|it| &it.0)).min().copied()
    }

    fn pop(&mut self) {
        if self.run.front().copied() == self.first() {
            self.run.pop_front();
        } else {
            self.heap.pop();
        }
    }

    fn retain(&mut self, is_kept: impl Fn(Serial) -> bool) {
        self.run.retain(|(_, serial)| is_kept(*serial));
        self.heap.retain(|Reverse((_, serial))| is_kept(*serial));
        self.run.shrink_to(4 * self.run.len());
        self.heap.shrink_to(4 * self.heap.len());
    }
}

#[derive(Default)]
pub(super) struct Deadlines {
    /// The deadlines in order. After each entry, the first is that of an open item.
    queue: Queue,
    open: usize,
}

impl Deadlines {
    pub fn insert(&mut self, deadline_ms: Millis, serial: Serial) {
        self.queue.push((deadline_ms, serial));
        self.open += 1;
    }

    pub fn count_ending(&mut self) {
        self.open -= 1;
    }

    fn first(&self) -> Option<(Millis, Serial)> {
        self.queue.first()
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

    /// When the oldest open decision opened.
    pub fn oldest_open_ms(&self) -> Option<Millis> {
        let Queue { run, heap } = &self.deadlines.queue;
        let mut oldest: Option<(Serial, Millis)> = None;
        // The run is nearly in the order of opening, so few of its decisions are looked up.
        for &(_, serial) in run.iter().chain(heap.iter().map(|it| &it.0)) {
            if oldest.is_none_or(|(first, _)| serial < first)
                && let Some(place) = self.decisions.find(serial).filter(|_| self.is_open(serial))
            {
                oldest = Some((serial, self.decisions[place].opened_ms));
            }
        }
        oldest.map(|(_, opened_ms)| opened_ms)
    }

    pub(super) fn advance_time(&mut self, time_ms: Millis) {
        self.saved.time_ms = self.saved.time_ms.max(time_ms);
        self.spent
            .forget_too_late(self.saved.time_ms.saturating_sub(self.saved.retention.ids_linger_ms));
        self.refund_lapsed_ids();
        while let Some((deadline_ms, serial)) = self.deadlines.first()
            && deadline_ms <= self.saved.time_ms
        {
            self.deadlines.queue.pop();
            match self.decisions.find(serial) {
                _ if !self.is_open(serial) => {}
                Some(place) => self.end_at_deadline(place),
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
        let mut queue = std::mem::take(&mut self.deadlines.queue);
        if queue.len() > 3 * self.deadlines.open {
            queue.retain(|serial| self.is_open(serial));
        }
        while queue.first().is_some_and(|(_, serial)| !self.is_open(serial)) {
            queue.pop();
        }
        self.deadlines.queue = queue;
    }

    pub(super) fn collect_deadlines(&mut self) {
        let decisions = self.decisions.all().map(|it| (it.outcome, it.deadline_ms, it.serial));
        let proposals = self.saved.proposals.iter();
        let proposals = proposals.map(|(serial, it)| (it.outcome, it.deadline_ms(), *serial));
        let open = decisions.chain(proposals).filter(|(outcome, ..)| *outcome == Outcome::Open);
        let heap = BinaryHeap::from_iter(open.map(|(_, at, serial)| Reverse((at, serial))));
        self.deadlines = Deadlines { open: heap.len(), queue: Queue { heap, ..Queue::default() } };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};
    use std::collections::BTreeSet;

    #[test]
    fn the_queue_agrees_with_a_sorted_set_however_the_deadlines_come() {
        for (seed, spread) in (0..).zip([1, 20, 300, 100_000]) {
            let mut rng = SmallRng::seed_from_u64(seed);
            let (mut queue, mut set) = (Queue::default(), BTreeSet::new());
            for now in 0..20_000 {
                let life = if rng.random_ratio(1, 50) { 1_000_000 } else { 0 };
                let due = (now + life + rng.random_range(0..spread), Serial(now));
                queue.push(due);
                set.insert(due);
                if rng.random_ratio(2, 3) {
                    queue.pop();
                    set.pop_first();
                }
                if now % 5000 == 4999 {
                    queue.retain(|it| it.0 % 3 > 0);
                    set.retain(|(_, it)| it.0 % 3 > 0);
                }
                assert_eq!((queue.first(), queue.len()), (set.first().copied(), set.len()));
            }
        }
    }
}
