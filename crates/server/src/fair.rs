//! Queues that are shared: by credentials in [`Turns`], and by one credential's connections in a [`Line`].

use crate::account::Account;
use crate::meter::Connection;
use foldhash::HashMap;
use quorate_crypto::PublicKey;
use quorate_planted::planted;
use quorate_protocol::Name;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};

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

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut Q> {
        self.queues.values_mut().map(|(_, queue)| queue)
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

/// The key that signed, if that has been checked.
type Signer = Option<PublicKey>;

/// Connections get even shares of the cost that leaves it, and so do the signers within one.
/// Signers alone would not do: anyone can make up thousands, or replay what another has signed.
///
/// Each item gets the time at which it would be through if all were served at once, and they leave in that order.
pub(crate) struct Line<T> {
    /// By that time, and then by arrival.
    items: BTreeMap<(u64, u64), (Connection, Signer, T)>,
    /// By connection and signer: the number of items, and the time of its last.
    flows: HashMap<usize, HashMap<Signer, (usize, u64)>>,
    /// The time of the last to leave.
    now: u64,
    arrivals: u64,
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), flows: HashMap::default(), now: 0, arrivals: 0 }
    }
}

impl<T> Line<T> {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn has(&self, connection: &Connection) -> bool {
        self.flows.contains_key(&connection.id())
    }

    pub fn count(&self, connection: &Connection, key: Signer) -> usize {
        self.flows.get(&connection.id()).and_then(|keys| keys.get(&key)).map_or(0, |it| it.0)
    }

    pub fn push(&mut self, connection: Connection, key: Signer, cost: u64, item: T) {
        let keys = self.flows.entry(connection.id()).or_default();
        let sharers = if planted!("made-up-keys-win-turns") { 1 } else { keys.len().max(1) };
        let (count, last) = keys.entry(key).or_insert((0, self.now));
        (*count, *last) = (*count + 1, *last + cost * sharers as u64);
        self.arrivals += 1;
        self.items.insert((*last, self.arrivals), (connection, key, item));
    }

    /// For an item that is dear. It counts as up to twice its cost, by a draw that no client can foresee.
    /// Equal ones from many connections would otherwise share one time, and once the first had left,
    /// even the cheapest newcomer would come after them all.
    pub fn push_scattered(&mut self, connection: Connection, key: Signer, cost: u64, item: T) {
        let draw = RandomState::new().hash_one(self.arrivals);
        self.push(connection, key, cost + draw % (cost + 1), item);
    }

    pub fn pop_if(
        &mut self,
        is_due: impl FnOnce(&Connection, &T) -> bool,
    ) -> Option<(Connection, T)> {
        let first = self.items.first_entry().filter(|it| is_due(&it.get().0, &it.get().2))?;
        let ((time, _), (connection, key, item)) = first.remove_entry();
        self.now = time;
        let keys = self.flows.get_mut(&connection.id()).expect("an item has a flow");
        let (count, _) = keys.get_mut(&key).expect("an item has a flow");
        *count -= 1;
        if *count == 0 {
            keys.remove(&key);
        }
        if keys.is_empty() {
            self.flows.remove(&connection.id());
        }
        Some((connection, item))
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
