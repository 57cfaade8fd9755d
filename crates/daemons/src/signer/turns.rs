//! The queue before each stage of a signer's work, which stays useful when more comes than can be done.
//!
//! Decisions go in the order of their arrival. If that were all, then under a backlog each would reach the key
//! just as it expires, and none would be approved. So one that has waited for a quarter of its time is *late*.
//! It gets a turn only when nothing timely waits, and the latest to become late goes first. That needs no
//! estimate of the key's speed. `journal/clients/slow-keys.md` has the alternatives.
//!
//! An opener chooses that time, so it must not decide between committees. They take turns in rounds, in each of
//! which a committee has one. Lateness orders a committee's own decisions, and the committees within a round.

use quorate_client::now_ms;
use quorate_planted::planted;
use quorate_protocol::{Millis, Name};
use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet, VecDeque};
use std::iter::from_fn;
use std::rc::Rc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The part of a decision's time that it may wait before it is late.
const PATIENT_PART: u32 = 4;

/// Whose a decision is, and how long it had left when the signer found it.
#[derive(Clone, Copy)]
pub struct Urgency {
    committee: Name,
    found: Instant,
    left: Duration,
}

impl Urgency {
    pub fn new(committee: Name, deadline_ms: Millis) -> Self {
        Self {
            committee,
            found: Instant::now(),
            left: Duration::from_millis(deadline_ms.saturating_sub(now_ms())),
        }
    }

    /// For work that has no deadline.
    pub fn never_late(committee: Name) -> Self {
        Self { committee, found: Instant::now(), left: Duration::MAX }
    }

    /// When it expires, if this machine's clock is right.
    pub fn deadline(self) -> Instant {
        self.found + self.left
    }

    fn is_late(self) -> bool {
        self.found.elapsed() > self.left / PATIENT_PART && !planted!("signer-serves-the-oldest")
    }
}

/// The timely ones in order, and then the late ones from the last.
struct Line<T> {
    timely: VecDeque<(Urgency, T)>,
    late: VecDeque<(Urgency, T)>,
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        Self { timely: VecDeque::new(), late: VecDeque::new() }
    }
}

impl<T> Line<T> {
    fn peek(&mut self) -> Option<Urgency> {
        while let Some(late) = self.timely.pop_front_if(|(urgency, _)| urgency.is_late()) {
            self.late.push_back(late);
        }
        self.timely.front().or(self.late.back()).map(|(urgency, _)| *urgency)
    }

    fn pop(&mut self) -> Option<(Urgency, T)> {
        self.peek()?;
        self.timely.pop_front().or_else(|| self.late.pop_back())
    }
}

#[derive(Default)]
struct Rounds {
    waiters: HashMap<Name, Line<oneshot::Sender<Turn>>>,
    /// Claims to a turn in this round. A committee may have several, of which the first counts.
    claims: Line<()>,
    /// Those that have had theirs.
    served: HashSet<Name>,
}

impl Rounds {
    fn join(&mut self, urgency: Urgency, waiter: oneshot::Sender<Turn>) {
        self.waiters.entry(urgency.committee).or_default().timely.push_back((urgency, waiter));
        if !self.served.contains(&urgency.committee) {
            self.claims.timely.push_back((urgency, ()));
        }
    }

    fn next(&mut self) -> Option<oneshot::Sender<Turn>> {
        loop {
            if self.claims.peek().is_none() {
                self.begin_round();
            }
            let committee = self.claims.pop()?.0.committee;
            let has_turn = !self.served.contains(&committee);
            let Some(line) = self.waiters.get_mut(&committee).filter(|_| has_turn) else {
                continue;
            };
            // Those that gave up would otherwise gather for as long as an overload lasts.
            while line.late.pop_front_if(|(_, it)| it.is_closed()).is_some() {}
            if let Some((_, waiter)) = from_fn(|| line.pop()).find(|(_, it)| !it.is_closed()) {
                self.served.insert(committee);
                return Some(waiter);
            }
        }
    }

    fn begin_round(&mut self) {
        self.served.clear();
        let claims = &mut self.claims.timely;
        self.waiters.retain(|_, line| line.peek().map(|it| claims.push_back((it, ()))).is_some());
        claims.make_contiguous().sort_by_key(|(urgency, ())| urgency.found);
    }
}

/// Lets so many decisions into a stage at once.
#[derive(Default)]
pub struct Turns {
    free: Cell<usize>,
    rounds: RefCell<Rounds>,
}

/// Dropping it lets the next decision in.
pub struct Turn(Option<Rc<Turns>>);

impl Turns {
    pub fn new(count: usize) -> Rc<Self> {
        Rc::new(Self { free: count.into(), ..Self::default() })
    }

    pub fn is_full(&self) -> bool {
        self.free.get() == 0
    }

    pub async fn take(self: &Rc<Self>, urgency: Urgency) -> Turn {
        if !self.is_full() {
            self.free.update(|it| it - 1);
            return Turn(Some(self.clone()));
        }
        let (sender, turn) = oneshot::channel();
        self.rounds.borrow_mut().join(urgency, sender);
        turn.await.expect("a waiter is dropped only once it has given up")
    }

    /// Lets one more in at once.
    pub fn add(self: &Rc<Self>) {
        let waiter = self.rounds.borrow_mut().next();
        match waiter {
            // If it has just given up, the turn is dropped, and so goes to the next.
            Some(waiter) => _ = waiter.send(Turn(Some(self.clone()))),
            None => self.free.update(|it| it + 1),
        }
    }
}

impl Turn {
    /// Ends it for good, so that the stage lets one fewer in at once.
    pub fn forget(mut self) {
        self.0 = None;
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.iter().for_each(Turns::add);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::future::join_all;
    use tokio::time::{sleep, timeout_at};

    fn urgency(committee: u32, life_s: u64) -> Urgency {
        let committee = format!("c{committee}").parse().unwrap();
        Urgency { committee, found: Instant::now(), left: Duration::from_secs(life_s) }
    }

    /// Sends 400 decisions that live 3 s to a key that signs 10 a second. Gives those signed in time, in order.
    async fn signed_in_time(gap: Duration, committees: u32) -> Vec<u32> {
        let (key, signed) = (Turns::new(1), RefCell::new(Vec::new()));
        let decision = async |number| {
            sleep(gap * number).await;
            let urgency = urgency(number % committees, 3);
            let Ok(turn) = timeout_at(urgency.deadline(), key.take(urgency)).await else { return };
            sleep(Duration::from_millis(100)).await;
            drop(turn);
            signed.borrow_mut().extend((Instant::now() <= urgency.deadline()).then_some(number));
        };
        join_all((0..400).map(decision)).await;
        assert_eq!((key.free.get(), key.rounds.borrow().waiters.len()), (1, 0));
        signed.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn a_key_that_is_offered_twice_its_rate_works_at_its_rate() {
        for committees in [1, 7, 40, 100, 400] {
            let signed = signed_in_time(Duration::from_millis(50), committees).await.len();
            assert!(signed >= 200, "{signed} of {committees} committees");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_key_that_nearly_keeps_up_signs_all_in_order() {
        assert_eq!(signed_in_time(Duration::from_millis(99), 1).await, Vec::from_iter(0..400));
    }

    /// The others' decisions are timely if they live for a day, and become late after it if for 2 s.
    #[tokio::test(start_paused = true)]
    async fn a_late_decision_waits_for_one_turn_of_each_other_committee() {
        for life_s in [86_400, 2] {
            let (key, order) = (Turns::new(1), RefCell::new(Vec::new()));
            let sign = async |committee, life_s, found_ms, ready_ms| {
                sleep(Duration::from_millis(found_ms)).await;
                let urgency = urgency(committee, life_s);
                sleep(Duration::from_millis(ready_ms - found_ms)).await;
                let _turn = key.take(urgency).await;
                order.borrow_mut().push(committee);
                sleep(Duration::from_millis(100)).await;
            };
            let flood = (0..600).map(|nth| (1 + nth as u32 % 6, life_s, nth * 20, nth * 20));
            let all = flood.chain([(0, 24, 0, 7050)]);
            join_all(all.map(|(a, b, c, d)| sign(a, b, c, d))).await;
            let place = order.borrow().iter().position(|it| *it == 0).unwrap();
            assert!(place <= 71 + 6, "it was signed in place {place}");
        }
    }
}
