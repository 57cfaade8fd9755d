//! Credentials take turns at a node's processors, however many connections each has.

use crate::account::Account;
use foldhash::HashMap;
use quorate_protocol::Name;

/// A queue for each credential. The next turn goes to the one that has been served least.
#[derive(Default)]
pub(crate) struct Turns<Q> {
    /// With the effort spent on each.
    queues: HashMap<Name, (u64, Q)>,
    /// That of the queue last served, before its turn. An idle queue saves up nothing below this.
    floor: u64,
}

impl<Q: Default> Turns<Q> {
    pub fn of(&mut self, account: &Account) -> &mut Q {
        &mut self.queues.entry(account.name).or_default().1
    }

    pub fn get(&self, account: &Account) -> Option<&Q> {
        self.queues.get(&account.name).map(|(_, queue)| queue)
    }

    pub fn all(&self) -> impl Iterator<Item = &Q> {
        self.queues.values().map(|(_, queue)| queue)
    }

    /// `take` gives a piece of work and its effort, from a queue that `has_work`.
    pub fn next<T>(
        &mut self,
        has_work: impl Fn(&Q) -> bool,
        take: impl FnOnce(&mut Q) -> Option<(T, usize)>,
    ) -> Option<T> {
        let waiting = self.queues.values_mut().filter(|(_, queue)| has_work(queue));
        let (spent, queue) = waiting.min_by_key(|(spent, _)| *spent)?;
        let (work, effort) = take(queue)?;
        self.floor = self.floor.max(*spent);
        *spent = self.floor + effort as u64;
        Some(work)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_share_effort_and_idling_earns_none() {
        let [heavy, light] =
            ["heavy", "light"].map(|name| Account::new(name.parse().unwrap(), Default::default()));
        let turns = &mut Turns::<Vec<usize>>::default();
        let serve = |turns: &mut Turns<Vec<usize>>, count| -> Vec<_> {
            let take = |queue: &mut Vec<usize>| queue.pop().map(|effort| (effort, effort));
            (0..count).filter_map(|_| turns.next(|queue| !queue.is_empty(), take)).collect()
        };
        turns.of(&heavy).extend([100; 1000]);
        serve(turns, 500);
        turns.of(&light).extend([1; 5000]);
        let heavy_turns = serve(turns, 1010).iter().filter(|effort| **effort == 100).count();
        assert!((9..=10).contains(&heavy_turns), "{heavy_turns}");
    }
}
