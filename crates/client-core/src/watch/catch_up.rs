//! The reads behind a watch: a page of events, a first look at what is open, the alarms that stand
//! at its start, and a recovery.
//!
//! After a cursor has expired, whatever ended unseen either was open at that cursor, and so is in
//! the memory, or opened later. The history is ordered by `submit_by_ms`, which is after an item's
//! opening, and the shard says from which date to list it for the memory's bookmark.
//!
//! After a restore the chain may lack the epoch that was told. Then none of that committee's counts as told.

use super::memory::Memory;
use super::{LeftOut, Missing, Reads, Source, all_items, reports};
use futures_util::lock::Mutex;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use quorate_crypto::{Hash, PublicKey};
use quorate_planted::planted;
use quorate_protocol::reply::{
    Cast, Change, Committees, DecisionView, Event, Events, Gap, GapCause, Items, Outcome,
    ProposalView,
};
use quorate_protocol::stream::{Bookmark, Located, Tag};
use quorate_protocol::{
    Alarm, AlarmCause, Cursor, Epoch, EpochNumber, Failure, Id, MAX_PAGE, MAX_WAIT_MS, Millis,
    Name, Refusal, Request, Subject, Topic, Unknown,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// Committees of one shard that are read at once.
const FAN_OUT: usize = 8;
/// Before a shard that a listing could not reach is reported, so that its caller does not spin.
const UNREACHABLE_PAUSE: Duration = Duration::from_millis(500);

pub(super) struct Finding {
    pub page: Events,
    /// Alarms from before the page, if they were looked for. The watcher may have been told of some.
    pub standing: Option<Vec<Event>>,
    pub survey: Option<Survey>,
    /// If the page was made from the history: where the shard stood once all of it had been read.
    pub recovered_at: Option<Events>,
    /// Committees whose chain lacks the epoch that was told.
    pub rewound: Vec<Name>,
    pub missing: Vec<Missing>,
}

impl From<Events> for Finding {
    fn from(page: Events) -> Self {
        let (rewound, missing) = Default::default();
        Self { page, standing: None, survey: None, recovered_at: None, rewound, missing }
    }
}

impl Finding {
    /// Adds an event for each item that was left out and is not among the `told`. It may be a takeover.
    pub fn tell_left_out(&mut self, told: &mut BTreeSet<LeftOut>) {
        let Some(Survey { epochs, left_out, .. }) = &self.survey else { return };
        for item in left_out {
            if let Some(live) = epochs.iter().find(|it| Some(it.committee()) == item.0)
                && told.insert(item.clone())
            {
                self.page.events.push(about_epoch(self.page.cursor, live, Change::Unrecognized));
            }
        }
    }
}

/// How things stand, apart from the page's events.
pub(super) struct Survey {
    pub epochs: Vec<Arc<Epoch>>,
    pub open: Vec<Sighting>,
    /// What any list of this client has left out, since only a newer release can read it.
    pub left_out: BTreeSet<LeftOut>,
}

/// An item as a list shows it.
pub(super) struct Sighting {
    pub id: Id,
    pub committee: Name,
    pub subject: Subject,
    pub epoch: EpochNumber,
    pub epoch_hash: Hash,
    outcome: Outcome,
    opened_by_ms: Millis,
    deadline_ms: Millis,
    votes: Vec<Cast>,
    /// What a proposal would bring.
    next: Option<Arc<Epoch>>,
    alarms: Vec<Alarm>,
}

impl From<DecisionView> for Sighting {
    fn from(view: DecisionView) -> Self {
        let DecisionView { id, committee, epoch_hash, tally, opened_ms: opened_by_ms, .. } = view;
        let (subject, epoch, outcome) = (Subject::Decision, tally.epoch, tally.outcome);
        Self {
            id,
            committee,
            subject,
            epoch,
            epoch_hash,
            outcome,
            opened_by_ms,
            deadline_ms: view.deadline_ms,
            votes: view.votes,
            next: None,
            alarms: Vec::new(),
        }
    }
}

impl From<ProposalView> for Sighting {
    fn from(view: ProposalView) -> Self {
        let alarms = view.alarms().collect();
        let ProposalView { id, proposal, outcome, votes, .. } = view;
        let next = proposal.body.next;
        Self {
            id,
            committee: next.committee(),
            subject: Subject::Proposal,
            epoch: next.number() - 1,
            epoch_hash: next.parent(),
            outcome,
            opened_by_ms: id.submit_by_ms(),
            deadline_ms: proposal.body.terms.deadline_ms,
            votes,
            next: Some(next),
            alarms,
        }
    }
}

impl Sighting {
    fn event(&self, cursor: Cursor, outcome: Outcome, alarm: Option<Alarm>) -> Event {
        let Self { id, committee, subject, epoch, epoch_hash, .. } = *self;
        let change = Change::Item { subject, id, outcome };
        Event { cursor, committee, epoch, epoch_hash, change, alarm }
    }

    /// Each shows the outcome that the proposal had when it was raised.
    fn alarm_events(&self, cursor: Cursor) -> impl Iterator<Item = Event> {
        self.alarms.iter().map(move |&alarm| match alarm.cause {
            AlarmCause::Interrupted => self.event(cursor, Outcome::Interrupted, Some(alarm)),
            _ => self.event(cursor, Outcome::Open, Some(alarm)),
        })
    }
}

pub(super) fn sightings(items: Items) -> impl Iterator<Item = Sighting> {
    items.decisions.into_iter().map(Into::into).chain(items.proposals.into_iter().map(Into::into))
}

/// The alarms of a topic's open proposals, which a shard gives from memory. `at` is the watch's cursor.
pub(super) async fn open_alarms(
    source: &impl Source,
    topic: Topic,
    at: Option<Cursor>,
) -> Result<Vec<Event>, Failure> {
    let (shard, committee, key) = match topic {
        Topic::Committee(name) => (0, Some(name), None),
        Topic::Inbox { key, shard } => (shard, None, Some(key)),
    };
    let (alarming, limit) = (true, MAX_PAGE);
    let request = |after| Request::Proposals { shard, committee, key, alarming, after, limit };
    let items = all_items(source, request).await?;
    let cursor = at.unwrap_or(items.cursor);
    Ok(sightings(items).flat_map(|it| Vec::from_iter(it.alarm_events(cursor))).collect())
}

/// Every committee of the network. The topics of an inbox all need it at once, so they share it.
#[derive(Clone, Default)]
pub(super) struct Listing {
    last: Arc<Mutex<Option<Listed>>>,
    clock: Arc<AtomicU64>,
}

/// It says only which of two things came first.
type Moment = u64;

impl Listing {
    pub fn now(&self) -> Moment {
        self.clock.fetch_add(1, Ordering::Relaxed)
    }
}

struct Listed {
    began: Moment,
    shards: u32,
    committees: Committees,
}

pub(super) struct Reader<S> {
    pub client: Reads<S>,
    pub listing: Listing,
    pub topic: Topic,
    pub memory: Arc<Memory>,
}

/// What all the committees of a topic share in one recovery.
struct Recovery {
    /// It takes the place of the one that has expired.
    cursor: Cursor,
    since: Located,
    /// The watch knows only what an inbox listed, since it never had its first look.
    is_only_listed: bool,
    /// Otherwise the shard was away even then.
    has_list: bool,
}

/// What a recovery finds of one committee.
#[derive(Default)]
struct Part {
    events: Vec<Event>,
    rewound: Option<Name>,
    missing: Vec<Missing>,
}

impl<S: Source> Reader<S> {
    /// The next page. The first time, this also looks at what was there before the watch began.
    pub async fn follow(&self, after: Option<Cursor>, asked: Moment) -> Result<Finding, Failure> {
        if self.memory.is_whole {
            return Ok(self.events(after, MAX_WAIT_MS).await?.into());
        }
        // In this order, no epoch that follows the page counts as told, and no item is lacking.
        let live = self.live_epochs(asked).await?;
        let page = self.events(after, 0).await?;
        if page.events.len() >= MAX_PAGE as usize {
            return Ok(page.into());
        }
        let open = self.open(&live).await?;
        let mut standing = self.standing_reports(&live, after.unwrap_or(page.cursor)).await?;
        // An item that has ended since that page is not in the list, and a recovery would not find it.
        let mut page = self.events(after.or(Some(page.cursor)), 0).await?;
        if page.events.len() >= MAX_PAGE as usize {
            return Ok(page.into());
        }
        drop_repeats(&mut standing, &page.events);
        page.events.splice(..0, standing);
        let survey = Survey { open, epochs: live, left_out: self.client.0.left_out() };
        Ok(Finding { survey: Some(survey), ..page.into() })
    }

    /// The next page, with the earlier alarms of the proposals that were open at `after`.
    pub async fn resume(&self, after: Cursor) -> Result<Finding, Failure> {
        let open = self.memory.items.iter();
        let open = open.filter(|(_, it)| it.subject == Subject::Proposal && !it.has_ended());
        let reads =
            Vec::from_iter(open.map(|(id, it)| self.client.item(it.committee, it.subject, *id)));
        let (mut reads, mut standing) = (stream::iter(reads).buffered(FAN_OUT), Vec::new());
        while let Some(read) = reads.next().await {
            match read {
                // The page tells of these, or else the recovery does.
                Err(
                    Failure::Refused(
                        Refusal::Interrupted
                        | Refusal::PastRetention
                        | Refusal::NoSuchCommittee
                        | Refusal::NoSuchItem
                        | Refusal::Unrecognized { .. },
                    )
                    | Failure::Unknown(Unknown::Unsettled { .. }),
                ) => {}
                read => standing.extend(read?.alarm_events(after)),
            }
        }
        // It is read last, so unless it is full it holds each of those alarms that came after `after`.
        let page = self.events(Some(after), 0).await?;
        let gist = |event: &Event| (event.change, event.alarm.map(|it| it.cause));
        standing.retain(|old| page.alarms.iter().all(|new| gist(new) != gist(old)));
        Ok(Finding { standing: Some(standing), ..page.into() })
    }

    /// What has happened since `old`, as a page of events.
    pub async fn recover(&self, old: Option<Cursor>) -> Result<Finding, Failure> {
        let start = self.events(None, 0).await?;
        let generation = start.bookmark.trail.tag;
        let found = self.recover_until(old, start).await;
        if let Err(Failure::Refused(_)) = found {
            // A rollback takes away epochs that were live when the reading began.
            self.end_of(generation).await?;
        }
        found
    }

    /// The shard's present place, if it is still in that generation.
    async fn end_of(&self, generation: Tag) -> Result<Events, Failure> {
        let end = self.events(None, 0).await?;
        if end.bookmark.trail.tag == generation { Ok(end) } else { Err(Unknown::Busy.into()) }
    }

    async fn recover_until(&self, old: Option<Cursor>, start: Events) -> Result<Finding, Failure> {
        let (cursor, live) = (start.cursor, self.live_epochs(self.listing.now()).await?);
        let is_only_listed = !self.memory.is_whole && self.memory.since_ms > 0;
        let recovery = Recovery {
            cursor,
            since: self.locate(old, &start, &live).await?,
            is_only_listed,
            has_list: old.is_some(),
        };
        let mut has_parted = self.has_parted(old, &start).await?;
        let mut open = BTreeMap::<_, Vec<_>>::new();
        for item in self.open(&live).await? {
            has_parted |= self.has_gone_back(&item, start.time_ms);
            open.entry(item.committee).or_default().push(item);
        }

        let each = live.iter().map(|live| {
            let open = open.remove(&live.committee()).unwrap_or_default();
            self.recover_one(&recovery, live, open).map(move |part| match part {
                // Something has happened there, and the other committees must not wait for an upgrade.
                Err(Failure::Refused(Refusal::Unrecognized { .. })) => {
                    let events = vec![about_epoch(cursor, live, Change::Unrecognized)];
                    Ok(Part { events, ..Part::default() })
                }
                part => part,
            })
        });
        let parts: Vec<_> =
            stream::iter(Vec::from_iter(each)).buffered(FAN_OUT).try_collect().await?;
        let (mut events, (mut rewound, mut missing)) = (Vec::new(), self.vanished(&live));
        for part in parts {
            events.extend(part.events);
            rewound.extend(part.rewound);
            missing.extend(part.missing);
        }

        // The retention may have moved on while we read.
        let Located { gap, from_ms, .. } = self.locate(old, &start, &live).await?;
        let end = self.end_of(start.bookmark.trail.tag).await?;
        let (cause, from_ms) = match gap.filter(|it| *it != GapCause::Restart) {
            // Nothing says when the two histories have parted.
            None if has_parted && !planted!("watch-believes-the-outcomes") => {
                (Some(GapCause::Loss), 0)
            }
            cause => (cause, from_ms),
        };
        let period =
            cause.map(|cause| Missing::Period(Gap { from_ms, until_ms: end.time_ms, cause }));
        Ok(Finding {
            page: Events { events, ..start },
            standing: Some(Vec::new()),
            rewound,
            missing: period.into_iter().chain(missing).collect(),
            survey: Some(Survey {
                epochs: live,
                open: Vec::new(),
                left_out: self.client.0.left_out(),
            }),
            recovered_at: Some(end),
        })
    }

    /// Whether the watch has told more of an item than the shard, which lists it as `open`, now has.
    fn has_gone_back(&self, open: &Sighting, now_ms: Millis) -> bool {
        match self.memory.items.get(&open.id) {
            Some(told) => told.has_ended() || told.has_more_vetoes_than(&open.alarms),
            // The memory has all that was open at its place, so it has told this one's end, and then forgotten it.
            None => {
                let Memory { is_whole, since_ms, bookmark, .. } = *self.memory;
                let has_place = is_whole && bookmark.is_some() && since_ms <= now_ms;
                has_place && !open.alarms.is_empty() && open.opened_by_ms < since_ms
            }
        }
    }

    /// Whether the shard is in the generation of the `old` cursor, and yet has not had the events up to it. A fleet that
    /// resumes with its memory can so lose a veto, which the hashes of outcomes do not cover.
    async fn has_parted(&self, old: Option<Cursor>, now: &Events) -> Result<bool, Failure> {
        let is_of_this_generation = |old: &Cursor| {
            old.generation == now.cursor.generation
                && self.memory.bookmark.is_none_or(|it| it.trail.tag == now.bookmark.trail.tag)
        };
        let Some(old) = old.filter(is_of_this_generation) else { return Ok(false) };
        if old.sequence > now.cursor.sequence {
            return Ok(true);
        }
        // If the events after it are still kept, it has expired for its hash.
        match self.events(Some(Cursor { hash: 0, ..old }), 0).await {
            Err(Failure::Refused(Refusal::CursorExpired)) => Ok(false),
            Err(why) => Err(why),
            Ok(_) => match self.events(Some(old), 0).await {
                Err(Failure::Refused(Refusal::CursorExpired)) => Ok(true),
                page => page.map(|_| false),
            },
        }
    }

    async fn locate(
        &self,
        old: Option<Cursor>,
        now: &Events,
        live: &[Arc<Epoch>],
    ) -> Result<Located, Failure> {
        let time_ms = self.memory.since_ms;
        if let Some(old @ Cursor { generation, .. }) = old {
            // No log has a number twice, and the shard could find a bare cursor only by that.
            let is_lost = generation == now.cursor.generation && now.is_past(old);
            if is_lost && self.memory.bookmark.is_none() && !planted!("watch-hides-a-loss") {
                return Ok(Located { gap: Some(GapCause::Loss), ..Located::default() });
            }
            let bare = Bookmark { generation, time_ms, ..Bookmark::default() };
            let mut since =
                self.client.locate(self.topic, self.memory.bookmark.unwrap_or(bare)).await?;
            // What was open at the cursor may be of any generation.
            since.generations.retain(|_| self.memory.is_whole);
            return Ok(since);
        }
        // The shard has never given this watch a place, so it has only the time at which it began.
        let mut since = Located { from_ms: time_ms, ..Located::default() };
        if let Some(any) = live.first() {
            let end = Id::from_parts(Hash::ZERO, u64::MAX);
            let gaps = self.client.history(any.committee(), Some(end), 1).await?.gaps.into_iter();
            let mut causes = gaps.filter(|it| it.until_ms >= time_ms).map(|it| it.cause);
            since.gap = causes.rfind(|it| *it != GapCause::Restart);
        }
        Ok(since)
    }

    /// The committees that the shard no longer has, and what was open in them.
    fn vanished(&self, live: &[Arc<Epoch>]) -> (Vec<Name>, Vec<Missing>) {
        let kept = BTreeSet::from_iter(live.iter().map(|epoch| epoch.committee()));
        let committees = self.memory.epochs.keys().filter(|name| !kept.contains(name));
        let items = self.memory.items.iter();
        let items = items.filter(|(_, it)| !it.has_ended() && !kept.contains(&it.committee));
        (committees.copied().collect(), items.map(|(id, item)| item.missing(*id)).collect())
    }

    async fn recover_one(
        &self,
        recovery: &Recovery,
        live: &Arc<Epoch>,
        open: Vec<Sighting>,
    ) -> Result<Part, Failure> {
        let committee = live.committee();
        let mut chain = Epochs::new(&self.client, live);
        let mut told = self.memory.epochs.get(&committee).copied().unwrap_or(0);
        let hash = self.memory.hashes.get(&committee).copied();
        let has_lost = recovery.since.gap == Some(GapCause::Loss);
        let is_rewound =
            told > 0 && ((hash.is_none() && has_lost) || !chain.has(told, hash).await?);
        if is_rewound {
            told = 0;
        }
        let mut found: BTreeMap<_, _> = open.into_iter().map(|item| (item.id, item)).collect();
        let untold = self.untold(&recovery.since, committee, told).await?;
        found.extend(untold.into_iter().map(|it| (it.id, it)));
        let mut missing = self.look_up_the_rest(&mut chain, &mut found).await?;

        let mut events = Vec::new();
        let mut unlisted = Vec::new();
        if recovery.is_only_listed {
            unlisted = self.unlisted(recovery, &mut chain).await?;
        }
        let first =
            self.first_untold_epoch(&mut chain, told, found.values().chain(&unlisted)).await?;
        let mut has_sat = false;
        for number in first..=live.number() {
            let epoch = chain.get(number).await?;
            let parent = if number > 1 { Some(chain.get(number - 1).await?) } else { None };
            let sat_in_parent = parent.as_ref().is_some_and(|it| self.concerns(it));
            if self.concerns(&epoch) || sat_in_parent {
                events.push(about_epoch(recovery.cursor, &epoch, Change::EpochActivated));
            }
            // A report outlasts the key's seat, so any later epoch can have settled it.
            has_sat |= sat_in_parent;
            if let Some(parent) = parent.filter(|_| has_sat) {
                events.extend(reports::that_froze(&parent, &epoch, recovery.cursor));
                missing.extend(reports::settled_by(&parent, &epoch));
            }
        }
        if has_sat || self.concerns(live) {
            let mut standing = reports::standing(&self.client, committee, recovery.cursor).await?;
            drop_repeats(&mut standing, &events);
            events.extend(standing);
        }
        for item in unlisted.iter().filter(|it| !found.contains_key(&it.id)) {
            events.extend(item.alarm_events(recovery.cursor));
            events.push(item.event(recovery.cursor, item.outcome, None));
        }
        let mut found = Vec::from_iter(found.into_values());
        found.sort_by_key(|item| (item.epoch, item.opened_by_ms));
        for item in found {
            let known = self.memory.items.get(&item.id);
            let is_ours = known.is_some()
                || self.key().is_none()
                || item.next.as_ref().is_some_and(|next| self.concerns(next))
                || self.concerns(&*chain.get(item.epoch).await?);
            if !is_ours {
                continue;
            }
            let is_open = item.outcome == Outcome::Open;
            let has_opened = known.is_none_or(|known| is_open && known.has_ended());
            events.extend(has_opened.then(|| item.event(recovery.cursor, Outcome::Open, None)));
            events.extend(item.alarm_events(recovery.cursor));
            events.extend((!is_open).then(|| item.event(recovery.cursor, item.outcome, None)));
        }
        events.sort_by_key(|event| event.epoch);
        Ok(Part { events, rewound: is_rewound.then_some(committee), missing })
    }

    /// The items of the history that may have opened or changed since the old cursor.
    async fn untold(
        &self,
        since: &Located,
        committee: Name,
        told_epoch: EpochNumber,
    ) -> Result<Vec<Sighting>, Failure> {
        let is_untold = |item: &Sighting| {
            // An epoch ends every proposal that names an earlier one. But one that was lost may be made again.
            let had_ended = item.subject == Subject::Proposal
                && item.epoch < told_epoch
                && (since.gap != Some(GapCause::Loss)
                    || since.generations.first() == Some(&item.id.generation()));
            self.memory.items.contains_key(&item.id)
                || (since.is_new(&item.id, item.opened_by_ms) && !had_ended)
        };
        self.history(committee, since.from_ms, is_untold).await
    }

    /// The ended items that may have been open when the inbox was listed, although it did not show them.
    /// The history does not say when each ended, so some may be from before.
    async fn unlisted(
        &self,
        Recovery { since, has_list, .. }: &Recovery,
        chain: &mut Epochs<'_, S>,
    ) -> Result<Vec<Sighting>, Failure> {
        let Some(key) = self.key() else { return Ok(Vec::new()) };
        // The network's limit on lives says nothing here, since it may have been another then.
        let (mut longest_ms, mut has_seat, mut unlisted) = (0, false, Vec::new());
        for number in 1..=chain.live {
            let epoch = chain.get(number).await?;
            longest_ms = longest_ms.max(longest_open_ms(&epoch));
            has_seat |= epoch.holds(key);
        }
        if !has_seat {
            return Ok(unlisted);
        }
        // A proposal that has had to wait outlives its deadline.
        let was_alive = |it: &Sighting| {
            it.outcome != Outcome::Open
                && (it.deadline_ms >= since.from_ms || !it.alarms.is_empty())
        };
        for item in self
            .history(chain.committee, since.from_ms.saturating_sub(longest_ms), was_alive)
            .await?
        {
            let judge = chain.get(item.epoch).await?;
            let has_voted = item.votes.iter().any(|it| it.key == *key);
            let always_votes = judge.weight_of(key) > 0 && judge.config().rules.is_empty();
            let is_ours = judge.holds(key) || item.next.as_ref().is_some_and(|it| it.holds(key));
            if is_ours && (has_voted || !always_votes || !has_list || !item.alarms.is_empty()) {
                unlisted.push(item);
            }
        }
        Ok(unlisted)
    }

    /// The wanted items among all that could still be submitted at `from_ms`.
    async fn history(
        &self,
        committee: Name,
        from_ms: Millis,
        is_wanted: impl Fn(&Sighting) -> bool,
    ) -> Result<Vec<Sighting>, Failure> {
        let (mut wanted, mut after) = (Vec::new(), Id::from_parts(Hash::ZERO, from_ms << 16));
        loop {
            let page = self.client.history(committee, Some(after), MAX_PAGE).await?;
            let next = page.next;
            wanted.extend(sightings(page).filter(&is_wanted));
            let Some(next) = next else { return Ok(wanted) };
            after = next;
        }
    }

    /// Adds to `found` what was open and is in no list that we read. Returns what is gone.
    async fn look_up_the_rest(
        &self,
        chain: &mut Epochs<'_, S>,
        found: &mut BTreeMap<Id, Sighting>,
    ) -> Result<Vec<Missing>, Failure> {
        let (committee, mut missing) = (chain.committee, Vec::new());
        for (&id, item) in &self.memory.items {
            if item.committee != committee || item.has_ended() || found.contains_key(&id) {
                continue;
            }
            let (subject, epoch) = (item.subject, item.epoch);
            if !chain.has(epoch, item.epoch_hash).await? {
                missing.push(item.missing(id));
                continue;
            }
            let sighting = match self.client.item(committee, subject, id).await {
                // The shard cannot tell a lost id from one on its way, but the watch has seen it open.
                Err(
                    Failure::Refused(Refusal::PastRetention | Refusal::NoSuchItem)
                    | Failure::Unknown(Unknown::Unsettled { .. }),
                ) => {
                    missing.push(item.missing(id));
                    continue;
                }
                Err(Failure::Refused(Refusal::Interrupted)) => {
                    let (judge, cause) = (chain.get(epoch).await?, AlarmCause::Interrupted);
                    let alarm = item.lost_lock(&judge).map(|lock| Alarm { cause, lock });
                    Sighting {
                        id,
                        committee,
                        subject,
                        epoch,
                        epoch_hash: judge.hash(),
                        outcome: Outcome::Interrupted,
                        opened_by_ms: 0,
                        deadline_ms: 0,
                        votes: Vec::new(),
                        next: None,
                        alarms: Vec::from_iter(alarm),
                    }
                }
                read => read?,
            };
            found.insert(id, sighting);
        }
        Ok(missing)
    }

    async fn first_untold_epoch<'a>(
        &self,
        chain: &mut Epochs<'_, S>,
        told: EpochNumber,
        found: impl Iterator<Item = &'a Sighting>,
    ) -> Result<EpochNumber, Failure> {
        if self.memory.is_whole || self.memory.since_ms == 0 {
            return Ok(told + 1);
        }
        // The watch has a time, but never saw which epoch was live then.
        let executed = found.filter(|item| item.outcome == Outcome::Executed);
        let last_old = executed.map(|item| item.epoch).fold(chain.live, EpochNumber::min);
        // Reports freeze a committee with no proposal, so no history says when.
        Ok(last_old + u64::from(chain.get(last_old).await?.config().reported.is_none()))
    }

    fn key(&self) -> Option<&PublicKey> {
        match &self.topic {
            Topic::Committee(_) => None,
            Topic::Inbox { key, .. } => Some(key),
        }
    }

    fn concerns(&self, epoch: &Epoch) -> bool {
        self.key().is_none_or(|key| epoch.holds(key))
    }

    async fn events(&self, after: Option<Cursor>, wait_ms: u32) -> Result<Events, Failure> {
        let page = self.client.events(self.topic, after, wait_ms).await?;
        if self.memory.scope.is_some_and(|scope| scope != page.scope) {
            let reason = "the watch began under another scope, so events would be skipped; \
                          put the credential's scope back, or start a new watch";
            return Err(Refusal::invalid(reason).into());
        }
        // The shard has lost the cursor's generation, and drawn its number again.
        let is_namesake = |it: Bookmark| it.trail.tag != page.bookmark.trail.tag;
        if after.is_some() && self.memory.bookmark.is_some_and(is_namesake) {
            return Err(Refusal::CursorExpired.into());
        }
        Ok(page)
    }

    /// Of every committee that the topic could concern, as read no earlier than `not_before`.
    async fn live_epochs(&self, not_before: Moment) -> Result<Vec<Arc<Epoch>>, Failure> {
        let shard = match self.topic {
            Topic::Committee(name) => return Ok(vec![self.client.live(name).await?]),
            Topic::Inbox { shard, .. } => shard,
        };
        let mut shared = self.listing.last.lock().await;
        let listed = match shared.take().filter(|listed| listed.began >= not_before) {
            Some(listed) => listed,
            None => {
                let began = self.listing.now();
                let (shards, committees) = self.client.0.all_committees().await?;
                Listed { began, shards, committees }
            }
        };
        let Listed { shards, committees, .. } = shared.insert(listed);
        if committees.unreachable.contains(&shard) {
            drop(shared);
            self.client.0.pause(UNREACHABLE_PAUSE).await;
            return Err(Unknown::NoLeader { shard }.into());
        }
        let own = committees.epochs.iter().filter(|it| it.committee().shard(*shards) == shard);
        Ok(own.cloned().collect())
    }

    async fn standing_reports(
        &self,
        live: &[Arc<Epoch>],
        at: Cursor,
    ) -> Result<Vec<Event>, Failure> {
        let seats = live.iter().filter(|epoch| self.concerns(epoch));
        let reads =
            Vec::from_iter(seats.map(|it| reports::standing(&self.client, it.committee(), at)));
        stream::iter(reads).buffered(FAN_OUT).try_concat().await
    }

    /// An inbox lists only what its key can still vote on, so the key's committees are listed too.
    async fn open(&self, live: &[Arc<Epoch>]) -> Result<Vec<Sighting>, Failure> {
        let seats = live.iter().filter(|epoch| self.concerns(epoch));
        let topics = seats.map(|epoch| Topic::Committee(epoch.committee()));
        let topics = topics.chain(self.key().map(|_| self.topic));
        let lists = Vec::from_iter(topics.map(|topic| self.client.pending(topic)));
        let lists: Vec<_> = stream::iter(lists).buffered(FAN_OUT).try_collect().await?;
        Ok(lists.into_iter().flat_map(sightings).collect())
    }
}

pub(super) fn about_epoch(cursor: Cursor, epoch: &Epoch, change: Change) -> Event {
    let (committee, epoch_hash) = (epoch.committee(), epoch.hash());
    Event { cursor, committee, epoch: epoch.number(), epoch_hash, change, alarm: None }
}

fn drop_repeats(reports: &mut Vec<Event>, told: &[Event]) {
    reports.retain(|it| {
        told.iter().all(|old| (old.committee, old.change) != (it.committee, it.change))
    });
}

/// How long an item of this epoch may stay open. A lock counts twice, since outages lengthen it.
fn longest_open_ms(epoch: &Epoch) -> Millis {
    let delays = epoch.config().safeguards.iter().flat_map(|it| {
        [it.rotation_delay_ms].into_iter().chain(it.recovery.as_ref().map(|it| it.delay_ms))
    });
    epoch.config().max_life_ms.saturating_add(delays.max().unwrap_or(0).saturating_mul(2))
}

/// One committee's epochs, fetched a page at a time. Like events, they are the node's word.
struct Epochs<'a, S> {
    client: &'a Reads<S>,
    committee: Name,
    live: EpochNumber,
    known: BTreeMap<EpochNumber, Arc<Epoch>>,
}

impl<'a, S: Source> Epochs<'a, S> {
    fn new(client: &'a Reads<S>, live: &Arc<Epoch>) -> Self {
        let known = [(live.number(), live.clone())].into();
        Self { client, committee: live.committee(), live: live.number(), known }
    }

    /// Whether the chain has an epoch with that number, and with that hash if one is known.
    async fn has(&mut self, number: EpochNumber, hash: Option<Hash>) -> Result<bool, Failure> {
        Ok(match hash {
            Some(hash) if number <= self.live => self.get(number).await?.hash() == hash,
            _ => number <= self.live,
        })
    }

    async fn get(&mut self, number: EpochNumber) -> Result<Arc<Epoch>, Failure> {
        if !self.known.contains_key(&number) {
            let page = self.client.chain_page(self.committee, number).await?;
            self.known
                .extend(page.links.iter().map(|it| (it.epoch().number(), it.epoch().clone())));
        }
        Ok(self.known.get(&number).ok_or(Unknown::Busy)?.clone())
    }
}
