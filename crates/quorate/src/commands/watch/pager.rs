//! Hands news to the program that tells a person, or to a webhook.
//!
//! The program runs for one alarm at a time, and each is owed until the program has taken it. A member
//! or a stranger can raise any number, so they do not go in order: the committees take turns, and
//! those in which the key has a seat come first. A committee's open proposals are few, so the alarms
//! of those that have come to nothing wait in a line of their own. A webhook's openings and outcomes
//! wait with the invitations, so that no flood of them delays an alarm.

use super::news::{INVITED, News, ROUTINE, UNLISTED, Unread};
use super::webhook::Webhook;
use crate::{daemon, terminal};
use anyhow::Result;
use quorate_programs::{Ended, Guard, Tree};
use quorate_protocol::Subject;
use quorate_protocol::reply::{Change, Event, Outcome};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::{self, Read};
use std::{ffi::OsString, process::Stdio, sync::Arc, time::Duration};
use tokio::process::Command;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// A program that hangs would silence every later alarm.
const PATIENCE: Duration = Duration::from_secs(60);
/// Once it has refused so many, it is the program that is out of order.
const MOST_REFUSED: usize = 10_000;
/// Up to so many, it costs little to save them all after each page.
const FLOOD: usize = 20;
/// So many new alarms may pass a retry, on which the program may hang again.
const MOST_AHEAD_OF_A_RETRY: usize = 10;
/// A read of a proposal that fails after so long has kept every other alarm waiting, as the next may.
const SLOW_READ: Duration = Duration::from_secs(1);
/// For so long after it, queued alarms go without their proposals.
const PAUSE_IN_READS: Duration = Duration::from_secs(60);

/// The field that marks an alarm whose proposal has since come to nothing.
const MOOT: &str = "moot";

pub struct Pager {
    program: Vec<OsString>,
    guard: Option<Guard>,
    /// It takes the place of the program.
    webhook: Option<Arc<Webhook>>,
    /// None is empty.
    lanes: BTreeMap<LaneId, Lane>,
    /// At most one.
    running: JoinSet<Result<Tried>>,
    /// The place of the alarm that was last handed to it.
    offered: Option<Place>,
    reads_resume: Instant,
    /// Numbers the alarms and the turns.
    count: u64,
    /// First tries of seats' alarms since the last retry of one.
    ahead_of_a_retry: usize,
    /// The last try was a retry of a seat's alarm, and failed. Such alarms may always be due.
    is_invitations_turn: bool,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct LaneId {
    /// Empty for news that is no proposal's.
    committee: String,
    is_invitation: bool,
    is_retry: bool,
    is_moot: bool,
}

struct Lane {
    turn: u64,
    owed: BTreeMap<Place, Owed>,
}

/// When an alarm is due, and its number.
type Place = (Instant, u64);

struct Owed {
    body: Value,
    unread: Option<Box<Unread>>,
    /// Zero until the program has refused it in this run.
    pause: Duration,
}

struct Tried {
    id: LaneId,
    place: Place,
    is_taken: bool,
    has_read_stalled: bool,
}

impl Pager {
    /// With no program, it takes everything.
    pub fn new(program: Vec<OsString>, owed: Vec<Value>) -> Self {
        let mut pager = Self {
            program,
            guard: None,
            webhook: None,
            lanes: BTreeMap::new(),
            running: JoinSet::new(),
            offered: None,
            reads_resume: Instant::now(),
            count: 0,
            ahead_of_a_retry: 0,
            is_invitations_turn: false,
        };
        owed.into_iter().for_each(|body| pager.admit(body, None, true));
        pager
    }

    pub fn guarded(self, guard: Option<Guard>) -> Self {
        Self { guard, ..self }
    }

    pub fn posting_to(self, webhook: Option<Webhook>) -> Self {
        Self { webhook: webhook.map(Arc::new), ..self }
    }

    /// A webhook counts as one.
    pub fn has_program(&self) -> bool {
        !self.program.is_empty() || self.webhook.is_some()
    }

    /// Owes whatever of `news` its program or its webhook is to get.
    pub fn owe_any(&mut self, news: impl IntoIterator<Item = News>) {
        for it in news {
            let chosen = match &self.webhook {
                Some(webhook) => webhook.select(it),
                None => it.is_urgent.then_some(it),
            };
            chosen.into_iter().for_each(|it| self.owe(it.json, it.unread));
        }
    }

    /// The oldest first.
    pub fn owed(&self) -> Vec<Value> {
        let all = self.owed_in(|_| true).map(|((_, number), it)| (number, it.body.clone()));
        BTreeMap::from_iter(all).into_values().collect()
    }

    fn owed_in(&self, lanes: fn(&LaneId) -> bool) -> impl Iterator<Item = (&Place, &Owed)> {
        self.lanes.iter().filter(move |(id, _)| lanes(id)).flat_map(|(_, lane)| &lane.owed)
    }

    pub fn is_done(&self) -> bool {
        self.lanes.is_empty()
    }

    /// Invitations and untried alarms do not count, or a flood could stop the watch.
    pub fn is_full(&self) -> bool {
        let retries = self.owed_in(|id| id.is_retry && !id.is_invitation);
        let routine = self.owed_in(|id| id.is_retry && id.is_invitation);
        let routine = routine.filter(|(_, it)| it.body[ROUTINE] == true);
        retries.chain(routine).filter(|(_, it)| !it.pause.is_zero()).count() >= MOST_REFUSED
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

    /// If it is `unread`, its proposal is read when its turn comes.
    fn owe(&mut self, body: Value, unread: Option<Box<Unread>>) {
        self.admit(body, unread, false);
    }

    fn admit(&mut self, body: Value, unread: Option<Box<Unread>>, is_retry: bool) {
        let committee = body["committee"].as_str().unwrap_or_default().into();
        let is_invitation = [INVITED, UNLISTED, ROUTINE].iter().any(|mark| body[mark] == true);
        let due = Instant::now() + if is_retry { daemon::FIRST_PAUSE } else { Duration::ZERO };
        self.count += 1;
        let id = LaneId { committee, is_invitation, is_retry, is_moot: body[MOOT] == true };
        self.put(id, (due, self.count), Owed { body, unread, pause: Duration::ZERO });
    }

    /// If `event` is the end of a proposal that has come to nothing, its alarms make way. One that
    /// was interrupted is not among those, since it may have to be made again.
    pub fn hear(&mut self, event: &Event) {
        let Change::Item { subject: Subject::Proposal, id, outcome } = event.change else { return };
        if matches!(outcome, Outcome::Open | Outcome::Executed | Outcome::Interrupted) {
            return;
        }
        let (id, offered) = (json!(id), self.offered.filter(|_| !self.running.is_empty()));
        for (is_invitation, is_retry) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            let committee = event.committee.to_string();
            let from = LaneId { committee, is_invitation, is_retry, is_moot: false };
            let Some(lane) = self.lanes.get_mut(&from) else { continue };
            let is_moot = |place: &Place, it: &mut Owed| {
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

    fn put(&mut self, id: LaneId, place: Place, owed: Owed) {
        let new = Lane { turn: self.count, owed: BTreeMap::new() };
        self.lanes.entry(id).or_insert(new).owed.insert(place, owed);
    }

    /// Returns once something that is owed has been tried. Dropping the future loses nothing.
    pub async fn page(&mut self) -> Result<()> {
        if self.running.is_empty() {
            let Some((id, place, next)) = self.next() else { return std::future::pending().await };
            if place.0 > Instant::now() {
                sleep_until(place.0).await;
            }
            let (program, guard, id) = (self.program.clone(), self.guard.clone(), id.clone());
            let (mut body, webhook) = (next.body.clone(), self.webhook.clone());
            let unread = next.unread.clone().filter(|_| Instant::now() >= self.reads_resume);
            self.offered = Some(place);
            self.running.spawn(async move {
                let (began, mut has_read_stalled) = (Instant::now(), false);
                if let Some(unread) = unread {
                    body = unread.read().await.json;
                    has_read_stalled = body["proposal"].is_null() && began.elapsed() >= SLOW_READ;
                }
                // It is for the state file. The program reads the proposal's outcome.
                body.as_object_mut().and_then(|it| it.remove(MOOT));
                let is_taken = match webhook {
                    Some(webhook) => post(&webhook, body).await,
                    None => offer(&program, guard, &body).await?,
                };
                Ok(Tried { id, place, is_taken, has_read_stalled })
            });
        }
        let tried = self.running.join_next().await.expect("one is running")??;
        if tried.has_read_stalled {
            self.reads_resume = Instant::now() + PAUSE_IN_READS;
        }
        self.settle(tried.id, tried.place, tried.is_taken);
        Ok(())
    }

    /// Pages for as long as `work` takes.
    pub async fn page_during<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                done = &mut work => return done,
                tried = self.page() => tried?,
            }
        }
    }

    fn next(&self) -> Option<(&LaneId, Place, &Owed)> {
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

    fn settle(&mut self, id: LaneId, place: Place, is_taken: bool) {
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
            owed.pause = (owed.pause * 2).clamp(daemon::FIRST_PAUSE, daemon::LONGEST_PAUSE);
            self.put(LaneId { is_retry: true, ..id }, (Instant::now() + owed.pause, place.1), owed);
        }
    }
}

/// Returns whether the receiver took it.
async fn post(webhook: &Webhook, body: Value) -> bool {
    let tell = |why| {
        terminal::note(format!("the webhook has yet to take an event ({why:#}); trying again"))
    };
    webhook.deliver(body).await.map_err(tell).is_ok()
}

/// Returns whether the program took it.
async fn offer(program: &[OsString], guard: Option<Guard>, body: &Value) -> Result<bool> {
    let Some((name, arguments)) = program.split_first() else { return Ok(true) };
    let (output, line) = (relay()?, format!("{body}\n"));
    let mut command = Command::new(name);
    command.args(arguments).stdin(Stdio::piped()).stdout(output.try_clone()?).stderr(output);
    let mut tree = Tree::start(command, guard)?;
    let why = match tokio::time::timeout(PATIENCE, tree.run(line.as_bytes(), 0)).await {
        Ok(ended) => match ended? {
            Ended::Badly(status) => status.to_string(),
            _ => return Ok(true),
        },
        Err(_) => "it did not end in time".into(),
    };
    terminal::note(format!("{} did not take an alarm ({why}); trying again", name.display()));
    Ok(false)
}

/// Leads to standard error, since standard output is for the events alone. A write to it succeeds
/// even if the terminal has closed or the log's disk is full.
fn relay() -> io::Result<io::PipeWriter> {
    let (mut reader, writer) = io::pipe()?;
    std::thread::Builder::new().spawn(move || {
        let mut bytes = [0; 4096];
        while let Ok(count @ 1..) = reader.read(&mut bytes) {
            terminal::note_trusted(&bytes[..count]);
        }
    })?;
    Ok(writer)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_all_due(pager: &mut Pager) {
        let now = Instant::now();
        for Lane { owed, .. } in pager.lanes.values_mut() {
            *owed = std::mem::take(owed).into_iter().map(|(at, it)| ((now, at.1), it)).collect();
        }
    }

    #[tokio::test]
    async fn an_invitation_passes_alarms_that_are_refused_and_always_due() {
        let program = ["grep", "-q", INVITED].map(OsString::from).into();
        let mut pager = Pager::new(program, vec![json!({}), json!({INVITED: true})]);
        for _ in 0..2 {
            make_all_due(&mut pager);
            pager.page().await.unwrap();
        }
        assert_eq!(pager.owed(), [json!({})]);
    }

    #[test]
    fn no_flood_fills_the_pager_and_none_of_it_is_dropped() {
        for invited in [true, false] {
            let mut pager = Pager::new(vec!["false".into()], Vec::new());
            let alarm =
                |nth| json!({INVITED: invited, "nth": nth, "committee": format!("c{}", nth % 3)});
            let alarms = Vec::from_iter((0..=MOST_REFUSED).map(alarm));
            alarms.iter().for_each(|it| pager.owe(it.clone(), None));
            assert!(!pager.is_full() && !Pager::new(Vec::new(), pager.owed()).is_full());
            assert!(pager.owed() == alarms, "only {} are owed", pager.owed().len());
        }
    }

    #[test]
    fn a_program_that_refuses_everything_fills_the_pager() {
        let mut pager = Pager::new(Vec::new(), Vec::new());
        (0..MOST_REFUSED).for_each(|_| pager.owe(json!({}), None));
        for _ in 0..2 * MOST_REFUSED {
            let (id, place, _) = pager.next().unwrap();
            pager.settle(id.clone(), place, false);
        }
        assert!(pager.is_full());
    }

    #[tokio::test]
    async fn a_flood_of_new_alarms_leaves_room_for_a_retry() {
        let refused = json!({"committee": "vault"});
        let mut pager = Pager::new(Vec::new(), vec![refused.clone()]);
        (0..100).for_each(|_| pager.owe(json!({"committee": "noisy"}), None));
        make_all_due(&mut pager);
        for _ in 0..=MOST_AHEAD_OF_A_RETRY {
            assert!(pager.owed().contains(&refused));
            pager.page().await.unwrap();
        }
        assert!(!pager.owed().contains(&refused));
    }
}
