//! Follows the events of a committee or a key, pins each new epoch, and delivers each alarm at least once.

mod news;
mod pager;
mod pinner;
mod seats;

pub use news::{Details, Story};

use anyhow::{Result, ensure};
use news::{News, Unread};
use pager::Pager;
use pinner::{Contradiction, Pinner};
use quorate_client::{Missing, Position, Progress};
use quorate_crypto::{Hash, PublicKey};
use quorate_delivery::Webhook;
use quorate_files::Version;
use quorate_programs::Guard;
use quorate_protocol::reply::{Change, Event};
use quorate_protocol::{Failure, Name, Refusal};
use quorate_session::Session;
use quorate_session::error::{Stop, usage};
use seats::Seats;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// Events wait so long for their epochs to be pinned. After that it goes on beside them.
const PATIENCE_FOR_PINS: Duration = Duration::from_secs(5);
/// In one batch, so many alarms of invitations have their proposal read. With a program, so many of
/// seats have it read at once, and the rest as they are paged.
const DETAILED: usize = 10;
/// With a program, a batch begins no such read after so long.
const TIME_FOR_DETAILS: Duration = Duration::from_secs(1);
/// Under a flood of alarms, the state is large and changes with each page.
const PAUSE_BETWEEN_SAVES: Duration = Duration::from_secs(5);

/// What a watch follows.
#[derive(Clone, Copy)]
pub enum Watched {
    /// One committee.
    Committee(Name),
    /// Every committee in which this key has a say.
    Key(PublicKey),
}

/// What to watch, and for how long.
#[derive(Clone)]
pub struct Options {
    /// A committee, or a key.
    pub watched: Watched,
    /// It keeps its position and what it owes in this file, and resumes from there.
    pub state: Option<PathBuf>,
    /// It returns once it has told so many events. The last batch is told whole.
    pub count: Option<usize>,
}

/// Who must take the news. Each piece is kept in the state, and offered again until it is taken.
pub enum Delivery {
    /// Nobody. The [`Audience`] alone is told.
    None,
    /// A program with its arguments. It reads each alarm and each gap as JSON, and exits 0.
    /// The guard, if there is one, ends it if this process is killed.
    Program(Vec<OsString>, Option<Guard>),
    /// A receiver of signed posts.
    Webhook(Box<Webhook>),
}

/// Words the news, and hears all of it.
pub trait Audience: Send + Sync {
    /// One line for a person. A program or a webhook gets it too, as `text`.
    fn words(&self, story: Story<'_>) -> String;
    /// One piece of news. A failure ends the watch, unless there is a [`Delivery`] to go on with.
    fn tell(&self, json: &Value, text: &str) -> Result<()>;
    /// A line for the watch's operator, such as that it is still trying.
    fn note(&self, text: &str);
    /// What the program has written.
    fn relay(&self, output: &[u8]);
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct State {
    version: Version,
    network: Hash,
    /// A committee's name, or a key.
    about: String,
    position: Position,
    /// What lies before the position, and the program has yet to take.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    owed: Vec<Value>,
    /// Committees of which an epoch was told that has yet to be pinned.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unpinned: Vec<Name>,
    /// Release 0.8.0 had yet to read the reports that stand.
    #[serde(default, skip_serializing)]
    may_lack_reports: bool,
}

/// Runs until it has told enough. It fails with [`Stop::Incomplete`] once it has told of a gap, unless it
/// has a [`Delivery`] and no count.
pub async fn run(
    session: &Session,
    options: Options,
    delivery: Delivery,
    audience: Arc<dyn Audience>,
) -> Result<()> {
    let is_kept = options.state.is_some() || matches!(delivery, Delivery::None);
    ensure!(is_kept, usage("a watch that delivers needs a state, or a crash would lose alarms"));
    let (client, network) = (session.client()?, session.cluster()?.network);
    let (about, key) = match options.watched {
        Watched::Committee(committee) => (committee.to_string(), None),
        Watched::Key(key) => (key.to_string(), Some(key)),
    };
    let old_state = options.state.as_deref().filter(|path| path.exists());
    let (position, mut owed, unpinned) = match (old_state, options.watched) {
        (Some(path), _) => match quorate_files::json::read_checked::<State>(path)? {
            mut it if (it.network, &it.about) == (network, &about) => {
                if it.may_lack_reports {
                    it.position.look_again();
                }
                (it.position, it.owed, it.unpinned)
            }
            _ => return Err(usage(format!("{} belongs to another watch", path.display()))),
        },
        (None, Watched::Committee(committee)) => {
            (Position::committee(committee, None), vec![], vec![])
        }
        (None, Watched::Key(key)) => (client.inbox(key).await?.position, vec![], vec![]),
    };
    if matches!(delivery, Delivery::None) {
        for News { json, text, .. } in owed.drain(..).map(News::of_owed) {
            audience.tell(&json, &text)?;
        }
    }
    let mut pager = Pager::new(delivery, owed, audience.clone());
    let (seats, pinner) =
        (key.map(|key| Seats::new(client, key)), Pinner::new(session, &*audience));
    let mut teller =
        Teller { session, audience: &*audience, seats, pinner, has_program: pager.has_program() };
    unpinned.into_iter().for_each(|committee| teller.pinner.add(committee));
    // Only here has nothing answered yet, so a wrong address is not retried for ever.
    let is_untried = old_state.is_none() && key.is_none();
    let (mut watch, mut saved) = (client.watch(position), String::new());
    let (mut printed, mut has_started, mut is_gapless) = (0, false, true);
    // A pager gets the gap as an alarm, and a takeover is never more likely than after a loss.
    let outlasts_gaps = pager.has_program() && options.count.is_none();

    // While the queue has no room for openings and outcomes, `watch` stays before them, and this one
    // reads on for everything else. `watch` repeats that later.
    let mut scout = None;
    let (mut busy_since, mut failure, mut has_said_so) = (None, None::<Failure>, false);
    loop {
        let can_wait = has_started
            && pager.queue.is_busy()
            && busy_since.get_or_insert_with(Instant::now).elapsed() < PAUSE_BETWEEN_SAVES;
        // The position is saved with what is owed, so a crash before that repeats events rather than losing them.
        if let Some(path) = options.state.as_ref().filter(|_| !can_wait) {
            let (about, position) = (about.clone(), watch.position().clone());
            let (owed, unpinned) = (pager.queue.owed(), teller.pinner.due());
            let (version, may_lack_reports) = (Version, false);
            let state =
                State { version, network, about, position, owed, unpinned, may_lack_reports };
            let text = serde_json::to_string(&state)?;
            if text != saved {
                match quorate_files::json::write_checked(path, &state) {
                    Ok(()) => saved = text,
                    // An older state repeats alarms, which is better than to stop paging.
                    Err(why) if pager.has_program() && path.exists() => {
                        audience.note(&format!("{why:#}"));
                    }
                    Err(why) => return Err(why),
                }
            }
            busy_since = None;
        }
        if !is_gapless && !outlasts_gaps && pager.queue.is_done() {
            let summary = "some outcomes cannot be recovered; run this again to go on without them";
            return Err(Stop::Incomplete(summary.into()).into());
        }
        // It may come again at each start, so what was read before it is paged first.
        if let Some(why) = failure.take_if(|_| !pager.queue.has_news()) {
            return Err(why.into());
        }
        has_started |= watch.position().has_started();
        if has_started && !has_said_so {
            has_said_so = true;
            audience.note(&format!("watching {about}"));
        }
        let has_enough = has_started && options.count.is_some_and(|count| printed >= count);
        if has_enough && pager.queue.is_done() {
            return Ok(());
        }
        let is_full = pager.queue.is_full();
        scout.take_if(|_| pager.queue.is_done());
        let reader = match is_full {
            true => scout.get_or_insert_with(|| client.watch(watch.position().clone())),
            false => &mut watch,
        };
        let step = tokio::select! {
            step = reader.advance(), if !has_enough && failure.is_none() => step,
            tried = pager.page() => {
                tried?;
                continue;
            }
            found = teller.pinner.next() => {
                if let Some(news) = found.map(|it| News::of_contradiction(&*audience, it)) {
                    pager.owe_any(teller.say(news)?);
                }
                continue;
            }
        };
        match step {
            Ok(mut progress) => {
                let is_routine =
                    |it: &Event| it.alarm.is_none() && matches!(it.change, Change::Item { .. });
                progress.events.retain(|it| !is_full || !is_routine(it));
                let news = pager.page_during(teller.tell(&progress)).await?;
                pager.owe_any(news);
                progress.events.iter().for_each(|event| pager.queue.hear(event));
                // Reports that stand come again at each start and recovery, so they do not count.
                let is_old = |it: &&Event| {
                    (progress.recovered || !has_started)
                        && matches!(it.change, Change::Reported { .. })
                };
                printed += progress.events.iter().filter(|it| !is_old(it)).count();
                // A theft is the worst time for a watch to end, and that alarm says all there is to say.
                let is_alarm = |it: &Missing| matches!(it, Missing::Reports { .. });
                is_gapless &= is_full || progress.missing.iter().all(is_alarm);
            }
            Err(Failure::Unknown(why)) if has_started || !is_untried => {
                audience.note(&format!("still trying: {why}"));
            }
            Err(Failure::Refused(why @ Refusal::LimitReached { .. })) => {
                audience.note(&format!("still trying: {why}"));
            }
            Err(why) => failure = Some(why),
        }
    }
}

struct Teller<'a> {
    session: &'a Session,
    audience: &'a dyn Audience,
    /// For a watch by key.
    seats: Option<Seats>,
    pinner: Pinner<'a>,
    has_program: bool,
}

impl Teller<'_> {
    /// Tells all of it, and returns it if there is a program.
    async fn tell(&mut self, progress: &Progress) -> Result<Vec<News>> {
        if progress.restarted {
            self.audience.note(
                "most of a shard has restarted; nothing is missing unless its disks were rolled back too",
            );
        }
        if progress.recovered && !progress.events.is_empty() {
            self.audience.note("catching up from the history, since the events are no longer held");
        }
        let contradictions = self.pin(&progress.events).await;
        let (client, is_recovered) = (self.session.client()?, progress.recovered);
        let (unseated, reader) = match &mut self.seats {
            Some(seats) => {
                let reader = seats.reader_for(&progress.events);
                (seats.without(&reader, &progress.events).await, reader)
            }
            None => (BTreeMap::new(), client.clone()),
        };
        let (began, mut told) = (Instant::now(), Vec::new());
        let (mut invitations, mut own) = (0, 0);
        let has_room = |so_far: &mut usize| {
            *so_far += 1;
            *so_far <= DETAILED && (!self.has_program || began.elapsed() < TIME_FOR_DETAILS)
        };
        for event in &progress.events {
            let news = match event.alarm.map(|_| unseated.get(&(event.committee, event.epoch))) {
                Some(Some(known)) => {
                    let reader = has_room(&mut invitations).then_some(&reader);
                    News::of_event(self.audience, reader, event, is_recovered, Some(*known)).await
                }
                Some(None) if self.has_program && !has_room(&mut own) => {
                    let (client, event) = (client.clone(), event.clone());
                    Unread { client, event, is_recovered }.put_off(self.audience).await
                }
                _ => News::of_event(self.audience, Some(client), event, is_recovered, None).await,
            };
            told.extend(self.say(news)?);
        }
        let gaps = progress.missing.iter().map(|it| News::of_gap(self.audience, it));
        for news in gaps
            .chain(contradictions.into_iter().map(|it| News::of_contradiction(self.audience, it)))
        {
            told.extend(self.say(news)?);
        }
        Ok(told)
    }

    /// Before the epochs among `events` are reported, unless that would hold the rest back for long.
    async fn pin(&mut self, events: &[Event]) -> Vec<Contradiction> {
        let epochs = events.iter().filter(|event| event.change == Change::EpochActivated);
        // One that is still due has been waited for before.
        let (slow, fresh): (BTreeSet<_>, BTreeSet<_>) =
            epochs.map(|event| event.committee).partition(|name| self.pinner.is_due(name));
        slow.union(&fresh).for_each(|committee| self.pinner.add(*committee));
        let (mut found, deadline) = (Vec::new(), Instant::now() + PATIENCE_FOR_PINS);
        while fresh.iter().any(|name| self.pinner.is_due(name))
            && let Ok(ended) = timeout_at(deadline, self.pinner.next()).await
        {
            found.extend(ended);
        }
        found
    }

    /// Gives it back if there is a program.
    fn say(&self, news: News) -> Result<Option<News>> {
        let printed = self.audience.tell(&news.json, &news.text);
        match self.has_program {
            // A pager outlives its terminal, and the disk of its log.
            true => Ok(Some(news)),
            false => printed.map(|()| None),
        }
    }
}
