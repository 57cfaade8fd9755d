//! Credentials take turns at a front's thread, however many connections each has.
//!
//! The runtime is fair to tasks, so 500 connections would get 500 turns for another credential's one.
//! Here a credential whose connections have run for a [`SLICE`] lets everything else run before they go on.

use crate::Pressure;
use crate::account::Account;
use crate::apart::Apart;
use crate::front::Fronts;
use crate::meter::Meter;
use foldhash::HashMap;
use quorate_protocol::Name;
use std::future::poll_fn;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant};
use tokio::task::yield_now;

/// Twice what the checking of signatures takes at a stretch, so that a backlog gathers where it is measured.
pub(crate) const SLICE: Duration = Duration::from_millis(2);
/// One that overruns its slice sits out turns, but no more than these: the whole process may have stood still.
const MOST_OWED: u32 = 32;
/// Enough to show a credential. A new connection has this before it must queue with the other strangers.
const GREETING: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(crate) struct Lanes {
    pub apart: Apart,
    all: Mutex<HashMap<Owner, Arc<Lane>>>,
    pressure: Pressure,
}

/// A front and a credential. Strangers have none, and share a lane.
type Owner = (usize, Option<Name>);

#[derive(Default)]
struct Lane {
    /// Nanoseconds since it last gave way.
    spent: AtomicU64,
    queue: tokio::sync::Mutex<()>,
}

impl Lane {
    fn slices_spent(&self) -> u64 {
        self.spent.load(Relaxed) / SLICE.as_nanos() as u64
    }

    async fn turn(&self) {
        if self.slices_spent() > 0 {
            let _first = self.queue.lock().await;
            for left in (0..self.slices_spent().min(MOST_OWED.into())).rev() {
                yield_now().await;
                self.spent.store(left * SLICE.as_nanos() as u64, Relaxed);
            }
        }
    }
}

impl Lanes {
    pub fn new(pressure: Pressure) -> Self {
        Self { pressure, ..Self::default() }
    }

    /// On a crowded machine most of a long poll is a wait for a core. If that were owed too, a modest credential
    /// would sit out many turns for each, and in every one the front would check another's flood of signatures.
    fn charge(&self, lane: &Lane, account: Option<&Arc<Account>>, took: Duration) {
        let may_have_waited = took > SLICE && account.is_some_and(|it| it.has_neighbours());
        let owed = if may_have_waited { took / self.pressure.stretch() } else { took };
        lane.spent.fetch_add(owed.as_nanos() as u64, Relaxed);
    }

    fn of(&self, credential: Option<Name>) -> Arc<Lane> {
        let mut all = self.all.lock().expect("no holder of this lock panics");
        all.entry((Fronts::current(), credential)).or_default().clone()
    }

    /// Runs a connection and all its calls: on its front, or apart while its credential is wasteful.
    pub async fn run<F>(&self, meter: &Arc<Meter>, connection: F) -> F::Output
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let mut connection = Box::pin(meter.clone().count(connection));
        let (mut owner, mut lane, mut spent) = (None, self.of(None), Duration::ZERO);
        loop {
            let grant = meter.grant();
            let account = grant.as_ref().map(|grant| &grant.account);
            if account.map(|it| it.name) != owner {
                owner = account.map(|it| it.name);
                lane = self.of(owner);
            }
            if account.is_some_and(|it| it.is_wasteful()) {
                let first = lane.queue.lock().await;
                match self.apart.poll(connection, || drop(first)).await {
                    Ok(output) => return output,
                    Err(unfinished) => connection = unfinished,
                }
                continue;
            }
            if owner.is_some() || spent > GREETING {
                lane.turn().await;
            }
            let mut is_polled = false;
            let once = poll_fn(|cx| {
                if std::mem::replace(&mut is_polled, true) {
                    return Poll::Ready(None);
                }
                let began = Instant::now();
                let polled = connection.as_mut().poll(cx);
                let took = began.elapsed();
                spent += took;
                self.charge(&lane, account, took);
                polled.map(Some)
            });
            if let Some(output) = once.await {
                return output;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::account::{Pool, Users};
    use crate::credential::{Credential, Grant};
    use crate::room::{Room, Yields};

    #[test]
    fn a_credential_sits_out_no_turns_for_having_waited_for_a_core() {
        let users = Arc::<Users>::default();
        users.tenants.store(2, Relaxed);
        let (lanes, account) = (Lanes::default(), Account::new(Name::fleet(), users));
        let turns_owed = |waiting_percent| {
            let lane = Lane::default();
            lanes.pressure.note_load(10, waiting_percent);
            lanes.charge(&lane, Some(&account), 24 * SLICE);
            lane.slices_spent()
        };
        assert_eq!([0, 20, 70].map(turns_owed), [24, 8, 3]);
    }

    #[tokio::test]
    async fn a_credential_with_many_busy_connections_gets_one_turn_for_anothers_one() {
        const ROUNDS: usize = 10;
        let room = Room::new(Pool::Buffers, Yields::Largest, u32::MAX);
        let connect = |name: &str| {
            let account = Account::new(name.parse().unwrap(), Arc::default());
            let meter = Meter::new(room.enter(None), &room);
            let mut call = meter.begin_call(&axum::http::Request::new(()));
            call.allow(&Grant::new(Credential::default(), account));
            meter
        };
        let (lanes, polls) = (Arc::<Lanes>::default(), Arc::<AtomicU64>::default());
        for _ in 0..100 {
            let (lanes, polls, meter) = (lanes.clone(), polls.clone(), connect("greedy"));
            let busy = poll_fn(move |cx| {
                std::thread::sleep(SLICE);
                polls.fetch_add(1, Relaxed);
                cx.waker().wake_by_ref();
                Poll::<()>::Pending
            });
            tokio::spawn(async move { lanes.run(&meter, busy).await });
        }
        let modest = async move {
            for _ in 0..ROUNDS {
                yield_now().await;
            }
            polls.load(Relaxed) as usize
        };
        let meter = connect("modest");
        let meanwhile = tokio::spawn(async move { lanes.run(&meter, modest).await }).await.unwrap();
        assert!((1..100).contains(&meanwhile), "{meanwhile} turns for {ROUNDS}");
    }
}
