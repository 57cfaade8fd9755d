//! The latest events of a shard, for watchers.
//!
//! Events are numbered by the log, so a cursor from one replica is good on another. Only the newest
//! are kept; a watcher that falls further behind is told so, and is never handed a gap.

mod epochs;
mod hashes;
mod tail;

pub(super) use hashes::EventHashes;

use super::{Serial, ShardState, Slot};
use epochs::{Held, HeldEpochs};
use foldhash::HashMap;
use quorate_crypto::PublicKey;
use quorate_planted::planted;
use quorate_protocol::ledger::EntryId;
use quorate_protocol::reply::{Change, Event, Events, Outcome};
use quorate_protocol::{
    Alarm, Cursor, Epoch, EpochNumber, Id, MAX_PAGE, Prefixes, Refusal, Subject, Topic,
};
use std::{collections::VecDeque, sync::Arc};

/// The most events that a leader keeps. At each checkpoint, those from before the previous one go,
/// down to the least.
const MOST_KEPT: usize = 1 << 15;
/// A follower's events serve only the watchers who were behind when it took over.
const MOST_KEPT_BY_FOLLOWER: usize = 1 << 13;
const LEAST_KEPT: usize = 1 << 12;
/// A checkpoint keeps fewer events if the epochs that they hold pass this part of the shard's memory, since nobody is
/// charged for those. Until then the proposals hold the same epochs, and are charged.
const PART_OF_MEMORY: u64 = 5;
/// The bounds of that part. The least holds both sides of a rotation of 1,000 members.
const EPOCH_BYTES: (u64, u64) = (256 << 10, 8 << 20);

#[derive(Default)]
pub(super) struct EventRing {
    records: VecDeque<EventRecord>,
    /// For each record, the [hash](hashes) of all events before it.
    hashes: VecDeque<u32>,
    /// The number of events at the last checkpoint.
    checkpointed: u64,
    /// What that checkpoint's [`tail`] took.
    tail_bytes: u64,
    epochs: HeldEpochs,
    /// What the held epochs took at the last checkpoint.
    uncharged_bytes: u64,
    /// The shard's memory at the last event.
    memory_bytes: u64,
    /// The last entry that had events, and how many. Nobody may have read them yet.
    last_entry: Option<EntryId>,
    fresh: usize,
    /// Epochs that the state has let go, each with the number of events at that time.
    freed_epochs: HashMap<(Slot, EpochNumber), (u64, Arc<Epoch>)>,
}

enum EventRecord {
    /// A decision's event. It names its epoch by number, since a count of references would cost a wait for memory.
    Decision {
        slot: Slot,
        epoch: EpochNumber,
        id: Id,
        outcome: Outcome,
    },
    Governance(Box<Governance>),
}

struct Governance {
    epoch: Arc<Epoch>,
    other: Option<Arc<Epoch>>,
    /// The keys that a folded proposal adds, in place of `other`.
    added: Option<Arc<[PublicKey]>>,
    change: Change,
    alarm: Option<Alarm>,
}

impl EventRecord {
    fn epochs(&self) -> impl Iterator<Item = Held> {
        let event = if let Self::Governance(event) = self { Some(event) } else { None };
        let added = event.and_then(|it| it.added.as_ref()).map(Held::keys);
        let whole = event.into_iter().flat_map(|it| it.other.iter().chain([&it.epoch]));
        whole.map(Held::epoch).chain(added)
    }
}

impl EventRing {
    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn bytes(&self) -> u64 {
        self.epochs.bytes().min(self.uncharged_bytes)
            + (self.records.len() * size_of::<EventRecord>()) as u64
    }

    pub fn clear(&mut self) {
        *self = Self { tail_bytes: self.tail_bytes, ..Self::default() };
    }

    pub fn keep_epoch(&mut self, slot: Slot, epoch: Arc<Epoch>, events: u64) {
        self.freed_epochs.insert((slot, epoch.number()), (events, epoch));
    }

    fn push(&mut self, record: EventRecord, hash_before: u32) {
        self.hashes.push_back(hash_before);
        record.epochs().for_each(|epoch| self.epochs.add(epoch));
        self.records.push_back(record);
    }

    fn drop_oldest(&mut self) {
        self.hashes.pop_front();
        let record = self.records.pop_front().expect("an empty ring is within every bound");
        record.epochs().for_each(|epoch| self.epochs.remove(epoch));
    }

    fn drop_epochs_past(&mut self, bytes: u64) {
        while self.len() > self.fresh && self.epochs.bytes() > bytes {
            self.drop_oldest();
        }
    }

    pub fn forget_unused_epochs(&mut self, events: u64) {
        let recent = events.saturating_sub(std::mem::replace(&mut self.checkpointed, events));
        while self.len() > LEAST_KEPT.max(recent as usize) {
            self.drop_oldest();
        }
        self.drop_epochs_past(
            (self.memory_bytes / PART_OF_MEMORY).clamp(EPOCH_BYTES.0, EPOCH_BYTES.1),
        );
        (self.uncharged_bytes, self.fresh) = (self.epochs.bytes(), 0);
        let kept = LEAST_KEPT.max(self.records.len());
        // A ring that shrank at every checkpoint would fault its pages in again each time.
        if self.records.capacity() >= 4 * kept {
            self.records.shrink_to(2 * kept);
            self.hashes.shrink_to(2 * kept);
        }
        let dropped = events - self.records.len() as u64;
        self.freed_epochs.retain(|_, (last_event, _)| *last_event > dropped);
    }
}

/// An event, with the epochs that say whom it concerns.
pub struct EventView<'a> {
    /// The epoch that was captured, named or activated.
    pub epoch: &'a Arc<Epoch>,
    /// The other side of a rotation.
    other: Option<&'a Arc<Epoch>>,
    added: &'a [PublicKey],
    /// What happened.
    pub change: Change,
    /// Present if it is an alarm about the proposal in `change`, and not its opening.
    pub alarm: Option<Alarm>,
}

impl EventView<'_> {
    /// The keys whose inbox it belongs to. Some may appear twice.
    pub fn keys(&self) -> impl Iterator<Item = &PublicKey> {
        let epochs = std::iter::once(self.epoch).chain(self.other);
        epochs.flat_map(|epoch| epoch.keys()).chain(self.added)
    }

    fn concerns(&self, topic: &Topic) -> bool {
        match topic {
            Topic::Committee(name) => self.epoch.committee() == *name,
            Topic::Inbox { key, .. } => {
                std::iter::once(self.epoch).chain(self.other).any(|it| it.holds(key))
                    || self.added.contains(key)
            }
        }
    }
}

impl ShardState {
    pub(super) fn announce(
        &mut self,
        epoch: Arc<Epoch>,
        other: Option<Arc<Epoch>>,
        change: Change,
    ) {
        let event = Governance { epoch, other, added: None, change, alarm: None };
        self.record_event(EventRecord::Governance(Box::new(event)));
    }

    /// Tells how it stands, or raises an alarm about it.
    pub(super) fn announce_proposal(&mut self, serial: Serial, alarm: Option<Alarm>) {
        let state = &self.saved.proposals[&serial];
        let outcome = if alarm.is_some() { Outcome::Open } else { state.outcome };
        self.record_event(EventRecord::Governance(Box::new(Governance {
            epoch: state.parent.clone(),
            other: state.next.whole().cloned(),
            added: state.next.folded().map(|it| it.added.clone()),
            change: Change::Item { subject: Subject::Proposal, id: state.id, outcome },
            alarm,
        })));
    }

    pub(super) fn announce_decision(
        &mut self,
        slot: Slot,
        epoch: EpochNumber,
        id: Id,
        outcome: Outcome,
    ) {
        if outcome == Outcome::Open {
            self.note_open(slot, &id);
        }
        self.record_event(EventRecord::Decision { slot, epoch, id, outcome });
    }

    fn record_event(&mut self, record: EventRecord) {
        let most = if self.decisions.is_indexed() { MOST_KEPT } else { MOST_KEPT_BY_FOLLOWER };
        let ring = &mut self.events;
        while ring.len() >= most {
            ring.drop_oldest();
        }
        let hash_before = self.saved.event_hashes.add(self.saved.events + 1, &record);
        ring.push(record, hash_before);
        let entry = self.saved.ledger.marks.as_ref().map(|marks| marks.entry);
        ring.fresh = if entry.is_some() && entry == ring.last_entry { ring.fresh + 1 } else { 1 };
        (ring.last_entry, ring.memory_bytes) = (entry, self.room.witnessed_bytes);
        self.saved.events += 1;
    }

    /// An epoch that is live, or that a decision holds or a kept event names.
    pub(super) fn epoch(&self, slot: Slot, number: EpochNumber) -> Option<&Arc<Epoch>> {
        let kept = self.committee(slot).find(number).map(|kept| &kept.epoch);
        kept.or_else(|| self.events.freed_epochs.get(&(slot, number)).map(|(_, epoch)| epoch))
    }

    /// The cursor of the newest event.
    pub fn cursor(&self) -> Cursor {
        let origin = self.origin_of_cursors();
        let hash = self.saved.event_hashes.latest();
        Cursor { sequence: origin.sequence + self.saved.events, hash, ..origin }
    }

    /// The cursor with that count and this shard's hash, unless the events after it are no longer kept.
    pub(super) fn cursor_at(&self, sequence: u64) -> Result<Cursor, Refusal> {
        let newest = self.cursor();
        let first = self.place_in_ring(sequence)?;
        let hash = self.events.hashes.get(first).copied().unwrap_or(newest.hash);
        Ok(Cursor { sequence, hash, ..newest })
    }

    /// Where the event after that count is, or will be.
    fn place_in_ring(&self, sequence: u64) -> Result<usize, Refusal> {
        let newer = self.cursor().sequence.checked_sub(sequence);
        let first = newer.and_then(|newer| self.events.len().checked_sub(newer as usize));
        first.ok_or(Refusal::CursorExpired)
    }

    /// The shard's own form of a reader's cursor, which may lack a hash.
    pub(super) fn check_cursor(&self, cursor: Cursor) -> Result<Cursor, Refusal> {
        let is_from_founding = cursor == Cursor::FOUNDING && self.saved.generation == 0;
        let cursor = if is_from_founding { self.origin_of_cursors() } else { cursor };
        let own = self.cursor_at(cursor.sequence)?;
        let has_same_events =
            [0, own.hash].contains(&cursor.hash) || planted!("cursor-ignores-its-hash");
        let is_own = cursor.generation == own.generation && has_same_events;
        is_own.then_some(own).ok_or(Refusal::CursorExpired)
    }

    fn origin_of_cursors(&self) -> Cursor {
        match self.trusts_first_start() {
            true => Cursor::FOUNDING,
            false => Cursor::origin(self.saved.generation, self.generation_id().into()),
        }
    }

    /// Every event after `cursor`, with its own cursor.
    pub fn events_after(
        &self,
        cursor: Cursor,
    ) -> Result<impl Iterator<Item = (Cursor, EventView<'_>)>, Refusal> {
        Ok(self.records_after(cursor)?.map(|(cursor, record)| (cursor, self.view(record))))
    }

    fn records_after(
        &self,
        cursor: Cursor,
    ) -> Result<impl Iterator<Item = (Cursor, &EventRecord)>, Refusal> {
        let Cursor { generation, sequence, .. } = self.check_cursor(cursor)?;
        let first = self.place_in_ring(sequence)?;
        let hashes = self.events.hashes.range(first..).skip(1).copied().chain([self.cursor().hash]);
        let cursors = (sequence + 1..).zip(hashes);
        let cursors = cursors.map(move |(sequence, hash)| Cursor { generation, sequence, hash });
        Ok(cursors.zip(self.events.records.range(first..)))
    }

    fn view<'a>(&'a self, record: &'a EventRecord) -> EventView<'a> {
        match *record {
            EventRecord::Decision { slot, epoch, id, outcome } => EventView {
                epoch: self.epoch(slot, epoch).expect("an epoch is kept as long as its events"),
                other: None,
                added: &[],
                change: Change::Item { subject: Subject::Decision, id, outcome },
                alarm: None,
            },
            EventRecord::Governance(ref event) => {
                let Governance { ref epoch, ref other, ref added, change, alarm } = **event;
                let added = added.as_deref().unwrap_or_default();
                EventView { epoch, other: other.as_ref(), added, change, alarm }
            }
        }
    }

    pub(super) fn events(
        &self,
        topic: &Topic,
        scope: &Prefixes,
        after: Option<Cursor>,
    ) -> Result<Events, Refusal> {
        topic.committee().map(|name| self.slot_of(name)).transpose()?;
        let event = |(cursor, record)| {
            let EventView { epoch, change, alarm, .. } = self.view(record);
            let (committee, epoch_hash) = (epoch.committee(), epoch.hash());
            Event { cursor, committee, epoch: epoch.number(), epoch_hash, change, alarm }
        };
        let judge = |record| {
            let view = self.view(record);
            scope.covers(&view.epoch.committee()) && view.concerns(topic)
        };
        // Looking for a key among 1,000 members takes as long as passing over a hundred events.
        let mut verdicts = HashMap::default();
        let mut is_wanted = |record| match record {
            &EventRecord::Decision { slot, epoch, .. } => {
                *verdicts.entry((slot, epoch)).or_insert_with(|| judge(record))
            }
            EventRecord::Governance(_) => judge(record),
        };
        let all = self.records_after(after.unwrap_or(self.cursor()))?;
        let (cursor, time_ms) = (self.cursor(), self.saved.time_ms);
        let mut page = Events {
            events: Vec::new(),
            alarms: Vec::new(),
            cursor,
            time_ms,
            scope: scope.fingerprint(),
            bookmark: self.bookmark(),
        };
        for event in all.filter(move |&(_, record)| is_wanted(record)).map(event) {
            let cursor = event.cursor;
            if event.alarm.is_some() { &mut page.alarms } else { &mut page.events }.push(event);
            if page.events.len() == MAX_PAGE as usize {
                page.cursor = cursor;
                break;
            }
        }
        Ok(page)
    }
}
