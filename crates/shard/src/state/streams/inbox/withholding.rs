//! Keeps one committee's news back, so that the others' need not wait behind it.
//!
//! A page waits at the gate for all that it reveals. That is soon over, unless the fleet is out of reach.
//! Then a committee is [`Withheld`] from its first unwitnessed notice on. The node hands that place back
//! with each request, and once the gate has opened it is told the committee's news from there, in order.

use quorate_protocol::Name;
use quorate_protocol::stream::Withheld;
use std::collections::BTreeMap;

/// What one page keeps back. Events are named by their sequence.
pub(super) struct Withholding {
    /// The page may reveal this much of the ledger.
    limit: u64,
    /// The node has had the events up to here, but for those of `behind`.
    told: u64,
    behind: BTreeMap<Name, Withheld>,
}

impl Withholding {
    pub fn new(asked: &[Withheld], told: u64, limit: u64) -> Self {
        Self { limit, told, behind: asked.iter().map(|it| (it.committee, *it)).collect() }
    }

    /// No event up to here is due.
    pub fn start(&self) -> u64 {
        let freed = self.behind.values().filter(|it| it.until <= self.limit);
        freed.map(|it| it.after).fold(self.told, u64::min)
    }

    pub fn is_due(&self, committee: Name, event: u64) -> bool {
        match self.behind.get(&committee) {
            Some(it) => it.until <= self.limit && event > it.after,
            None => event > self.told,
        }
    }

    /// Whether something that `reveals` so much may be told. If not, nor may any event past `after`.
    pub fn lets_pass(&mut self, committee: Name, after: u64, reveals: u64) -> bool {
        if reveals > self.limit {
            self.behind.insert(committee, Withheld { committee, after, until: reveals });
        }
        reveals <= self.limit
    }

    /// The page has all that was due up to `event`. Returns the node's new place.
    pub fn end_news_at(&mut self, event: u64) -> u64 {
        self.behind.retain(|_, it| it.until > self.limit || event < self.told);
        for it in self.behind.values_mut().filter(|it| it.until <= self.limit) {
            it.after = it.after.max(event);
        }
        self.told = self.told.max(event);
        self.told
    }

    /// Like `lets_pass`, for a list, which shows the present and so must not overtake the news.
    pub fn lets_list(&mut self, committee: Name, reveals: u64) -> bool {
        !self.behind.contains_key(&committee) && self.lets_pass(committee, self.told, reveals)
    }

    pub fn withheld(&self) -> Vec<Withheld> {
        self.behind.values().copied().collect()
    }
}
