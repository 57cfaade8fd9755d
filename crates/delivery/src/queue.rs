//! Which news goes next to the program that tells a person, or to a webhook.
//!
//! The program runs for one alarm at a time, and each is owed until the program has taken it. A member
//! or a stranger can raise any number, so they do not go in order: the committees take turns, and
//! those in which the key has a seat come first. A committee's open proposals are few, so the alarms
//! of those that have come to nothing wait in a line of their own. A webhook's openings and outcomes
//! wait with the invitations, so that no flood of them delays an alarm.

use crate::{INVITED, ROUTINE, UNLISTED};
use quorate_protocol::Subject;
use quorate_protocol::reply::{Change, Event, Outcome};
use serde_json::{Value, json};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::{Instant, sleep_until};

/// The pause before a retry doubles from the one to the other.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// Once a receiver has refused so many openings and outcomes, later ones stay with the service.
const MOST_REFUSED: usize = 10_000;
/// Up to so many, it costs little to save them all after each page.
const FLOOD: usize = 20;
/// So many new alarms may pass a retry, on which the program may hang again.
const MOST_AHEAD_OF_A_RETRY: usize = 10;

/// The field that marks an alarm whose proposal has since come to nothing.
const MOOT: &str = "moot";

/// News that has yet to be taken. Each piece may carry a `T`, which is not saved.
pub struct Queue<T> {
    /// None is empty.
    lanes: BTreeMap<LaneId, Lane<T>>,
    /// The alarm that is being tried.
    offered: Option<(LaneId, Place)>,
    /// Numbers the alarms and the turns.
    count: u64,
    /// First tries of seats' alarms since the last retry of one.
    ahead_of_a_retry: usize,
    /// The last try was a retry of a seat's alarm, and failed. Such alarms may always be due.
    is_invitations_turn: bool,
    /// When the receiver asked to be left alone, and for how long. The next try ends it.
    rest: Option<(Instant, Duration)>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct LaneId {
    /// Empty for news that is no proposal's.
    committee: String,
    is_invitation: bool,
    is_retry: bool,
    is_moot: bool,
}

struct Lane<T> {
    turn: u64,
    owed: BTreeMap<Place, Owed<T>>,
}

/// When an alarm is due, and its number.
type Place = (Instant, u64);

struct Owed<T> {
    body: Value,
    extra: Option<T>,
    /// Zero until the program has refused it in this run.
    pause: Duration,
}

impl<T: Clone> Queue<T> {
    /// Begins with what an earlier run still [owed](Self::owed).
    pub fn new(owed: Vec<Value>) -> Self {
        let mut queue = Self {
            lanes: BTreeMap::new(),
            offered: None,
            count: 0,
            ahead_of_a_retry: 0,
            is_invitations_turn: false,
            rest: None,
        };
        owed.into_iter().for_each(|body| queue.admit(body, None, true));
        queue
    }

    /// The oldest first.
    pub fn owed(&self) -> Vec<Value> {
        let all = self.owed_in(|_| true).map(|((_, number), it)| (number, it.body.clone()));
        BTreeMap::from_iter(all).into_values().collect()
    }

    fn owed_in(&self, lanes: fn(&LaneId) -> bool) -> impl Iterator<Item = (&Place, &Owed<T>)> {
        self.lanes.iter().filter(move |(id, _)| lanes(id)).flat_map(|(_, lane)| &lane.owed)
    }

    /// Whether nothing is owed.
    pub fn is_done(&self) -> bool {
        self.lanes.is_empty()
    }

    /// Whether so many openings and outcomes were refused that it should be given no more of those.
    /// It always has room for an alarm.
    pub fn is_full(&self) -> bool {
        let retries = match self.rest {
            None => self.owed_in(|id| id.is_retry && id.is_invitation),
            Some(_) => self.owed_in(|id| id.is_invitation),
        };
        retries.filter(|(_, it)| it.body[ROUTINE] == true).count() >= MOST_REFUSED
    }

    /// Whether it has yet to try something that is no invitation.
    pub fn has_news(&self) -> bool {
        self.owed_in(|id| !id.is_retry && !id.is_invitation).next().is_some()
    }

    /// The same, or it has many others to offer with no pause before them.
    pub fn is_busy(&self) -> bool {
        let now = Instant::now();
        self.has_news()
            || self.owed_in(|_| true).filter(|((due, _), _)| *due <= now).nth(FLOOD).is_some()
    }

    /// Adds a piece of news, which is due at once.
    pub fn owe(&mut self, body: Value, extra: Option<T>) {
        self.admit(body, extra, false);
    }

    fn admit(&mut self, body: Value, extra: Option<T>, is_retry: bool) {
        let committee = body["committee"].as_str().unwrap_or_default().into();
        let is_invitation = [INVITED, UNLISTED, ROUTINE].iter().any(|mark| body[mark] == true);
        let due = Instant::now() + if is_retry { FIRST_PAUSE } else { Duration::ZERO };
        self.count += 1;
        let id = LaneId { committee, is_invitation, is_retry, is_moot: body[MOOT] == true };
        self.put(id, (due, self.count), Owed { body, extra, pause: Duration::ZERO });
    }

    /// If `event` is the end of a proposal that has come to nothing, its alarms make way. One that
    /// was interrupted is not among those, since it may have to be made again.
    pub fn hear(&mut self, event: &Event) {
        let Change::Item { subject: Subject::Proposal, id, outcome } = event.change else { return };
        if matches!(outcome, Outcome::Open | Outcome::Executed | Outcome::Interrupted) {
            return;
        }
        let (id, offered) = (json!(id), self.offered.as_ref().map(|(_, place)| *place));
        for (is_invitation, is_retry) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            let committee = event.committee.to_string();
            let from = LaneId { committee, is_invitation, is_retry, is_moot: false };
            let Some(lane) = self.lanes.get_mut(&from) else { continue };
            let is_moot = |place: &Place, it: &mut Owed<T>| {
                it.body["change"]["item"]["id"] == id && Some(*place) != offered
            };
            let moot = Vec::from_iter(lane.owed.extract_if(.., is_moot));
            if lane.owed.is_empty() {
                self.lanes.remove(&from);
            }
            for (place, mut owed) in moot {
                owed.body[MOOT] = true.into();
                self.put(LaneId { is_moot: true, ..from.clone() }, place, owed);
            }
        }
    }

    fn put(&mut self, id: LaneId, place: Place, owed: Owed<T>) {
        let new = Lane { turn: self.count, owed: BTreeMap::new() };
        self.lanes.entry(id).or_insert(new).owed.insert(place, owed);
    }

    /// Waits until something is due. It stays owed until it is [settled](Self::settle) as taken, so
    /// dropping the future loses nothing. If nothing is owed, this never returns.
    pub async fn offer(&mut self) -> (Value, Option<T>) {
        if let Some((since, asked)) = self.rest {
            let owes_an_alarm = self.owed_in(|id| !id.is_invitation).next().is_some();
            sleep_until(since + if owes_an_alarm { asked.min(LONGEST_PAUSE) } else { asked }).await;
        }
        let Some((id, place, next)) = self.next() else { return std::future::pending().await };
        if place.0 > Instant::now() {
            sleep_until(place.0).await;
        }
        let (mut body, extra) = (next.body.clone(), next.extra.clone());
        // It is for the state file. The program reads the proposal's outcome.
        body.as_object_mut().and_then(|it| it.remove(MOOT));
        self.offered = Some((id.clone(), place));
        (body, extra)
    }

    /// Ends the last offer. What was not taken comes again after a pause.
    pub fn settle(&mut self, is_taken: bool) {
        self.rest = None;
        if let Some((id, place)) = self.offered.take() {
            self.settle_at(id, place, is_taken);
        }
    }

    /// Offers nothing for so long, since the receiver has asked for that. While an alarm is owed, it waits
    /// only for its longest pause.
    pub fn rest(&mut self, asked: Duration) {
        self.rest = Some((Instant::now(), asked));
    }

    fn next(&self) -> Option<(&LaneId, Place, &Owed<T>)> {
        let now = Instant::now();
        let rank = |id: &LaneId| match (id.is_invitation, id.is_retry) {
            (false, true) if self.ahead_of_a_retry >= MOST_AHEAD_OF_A_RETRY => 0,
            (false, false) => 1,
            (true, _) if self.is_invitations_turn => 2,
            (false, true) => 3,
            (true, _) => 4,
        };
        let heads = self.lanes.iter().filter_map(|(id, lane)| {
            let (place, owed) = lane.owed.first_key_value()?;
            Some(((place.0.max(now), rank(id), lane.turn), (id, *place, owed)))
        });
        heads.min_by_key(|(order, _)| *order).map(|(_, head)| head)
    }

    fn settle_at(&mut self, id: LaneId, place: Place, is_taken: bool) {
        self.count += 1;
        let lane = self.lanes.get_mut(&id).expect("an alarm is owed while it is offered");
        let mut owed = lane.owed.remove(&place).expect("an alarm is owed while it is offered");
        lane.turn = self.count;
        if lane.owed.is_empty() {
            self.lanes.remove(&id);
        }
        self.is_invitations_turn = !is_taken && id.is_retry && !id.is_invitation;
        if !id.is_invitation {
            self.ahead_of_a_retry = if id.is_retry { 0 } else { self.ahead_of_a_retry + 1 };
        }
        if !is_taken {
            owed.pause = (owed.pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE);
            self.put(LaneId { is_retry: true, ..id }, (Instant::now() + owed.pause, place.1), owed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Queue = super::Queue<()>;

    fn make_all_due(queue: &mut Queue) {
        let now = Instant::now();
        for Lane { owed, .. } in queue.lanes.values_mut() {
            *owed = std::mem::take(owed).into_iter().map(|(at, it)| ((now, at.1), it)).collect();
        }
    }

    #[tokio::test]
    async fn an_invitation_passes_alarms_that_are_refused_and_always_due() {
        let mut queue = Queue::new(vec![json!({}), json!({INVITED: true})]);
        for _ in 0..2 {
            make_all_due(&mut queue);
            let (news, _) = queue.offer().await;
            queue.settle(news[INVITED] == true);
        }
        assert_eq!(queue.owed(), [json!({})]);
    }

    /// Committees take turns, but a stranger can found any number.
    #[tokio::test]
    #[should_panic(expected = "open bug W3: ")]
    async fn a_strangers_many_committees_keep_no_real_invitation_waiting() {
        let mut queue = Queue::new(Vec::new());
        for committee in (0..1000).map(|nth| format!("c{nth}")).chain(["real".into()]) {
            queue.owe(json!({INVITED: true, "committee": committee}), None);
        }
        let mut ahead = 0;
        while queue.offer().await.0["committee"] != "real" {
            queue.settle(true);
            ahead += 1;
        }
        assert!(ahead <= FLOOD, "open bug W3: {ahead} of his were paged first");
    }

    #[test]
    fn no_flood_fills_the_queue_and_none_of_it_is_dropped() {
        for invited in [true, false] {
            let mut queue = Queue::new(Vec::new());
            let alarm =
                |nth| json!({INVITED: invited, "nth": nth, "committee": format!("c{}", nth % 3)});
            let alarms = Vec::from_iter((0..=MOST_REFUSED).map(alarm));
            alarms.iter().for_each(|it| queue.owe(it.clone(), None));
            assert!(!queue.is_full() && !Queue::new(queue.owed()).is_full());
            assert!(queue.owed() == alarms, "only {} are owed", queue.owed().len());
        }
    }

    #[test]
    fn only_openings_and_outcomes_that_were_refused_fill_the_queue() {
        for is_routine in [true, false] {
            let mut queue = Queue::new(Vec::new());
            (0..MOST_REFUSED).for_each(|_| queue.owe(json!({ROUTINE: is_routine}), None));
            assert!(!queue.is_full());
            for _ in 0..2 * MOST_REFUSED {
                let (id, place, _) = queue.next().unwrap();
                queue.settle_at(id.clone(), place, false);
            }
            assert_eq!(queue.is_full(), is_routine);
        }
    }

    #[tokio::test]
    async fn a_flood_of_new_alarms_leaves_room_for_a_retry() {
        let refused = json!({"committee": "vault"});
        let mut queue = Queue::new(vec![refused.clone()]);
        (0..100).for_each(|_| queue.owe(json!({"committee": "noisy"}), None));
        make_all_due(&mut queue);
        for _ in 0..=MOST_AHEAD_OF_A_RETRY {
            assert!(queue.owed().contains(&refused));
            queue.offer().await;
            queue.settle(true);
        }
        assert!(!queue.owed().contains(&refused));
    }
}
