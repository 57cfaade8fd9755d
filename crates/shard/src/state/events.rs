//! The latest events of a shard, for watchers.
//!
//! Events are numbered by the log, so a cursor from one replica is good on another. Only the newest
//! are kept; a watcher that falls further behind is told so, and is never handed a gap.

use super::ShardState;
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{Change, Event, Events};
use quorate_protocol::{Cursor, Epoch, MAX_PAGE, Refusal, Topic};
use std::{collections::VecDeque, sync::Arc};

/// Events kept by each replica of a shard.
const KEPT_EVENTS: usize = 1 << 16;

pub(super) type EventRing = VecDeque<EventRecord>;

/// An event, with the epochs that say whom it concerns.
pub struct EventRecord {
    pub epoch: Arc<Epoch>,
    /// The other side of a rotation.
    other: Option<Arc<Epoch>>,
    pub change: Change,
}

impl EventRecord {
    /// The keys whose inbox it belongs to. Some may appear twice.
    pub fn keys(&self) -> impl Iterator<Item = &PublicKey> {
        let epochs = std::iter::once(&self.epoch).chain(&self.other);
        epochs.flat_map(|epoch| epoch.members()).map(|member| &member.key)
    }

    fn concerns(&self, topic: &Topic) -> bool {
        match topic {
            Topic::Committee(name) => self.epoch.committee() == *name,
            Topic::Inbox { key, .. } => self.keys().any(|member| member == key),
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
        if self.events.len() == KEPT_EVENTS {
            self.events.pop_front();
        }
        self.events.push_back(EventRecord { epoch, other, change });
        self.saved.events += 1;
    }

    /// The cursor of the newest event.
    pub fn cursor(&self) -> Cursor {
        Cursor { generation: self.saved.generation, sequence: self.saved.events }
    }

    /// Every event after `cursor`, with its own cursor.
    pub fn happenings(
        &self,
        cursor: Cursor,
    ) -> Result<impl Iterator<Item = (Cursor, &EventRecord)>, Refusal> {
        let newer = self
            .saved
            .events
            .checked_sub(cursor.sequence)
            .filter(|_| cursor.generation == self.saved.generation);
        let first = newer.and_then(|newer| self.events.len().checked_sub(newer as usize));
        let cursors =
            (cursor.sequence..).map(move |before| Cursor { sequence: before + 1, ..cursor });
        Ok(cursors.zip(self.events.range(first.ok_or(Refusal::CursorExpired)?..)))
    }

    pub(super) fn events(&self, topic: &Topic, after: Option<Cursor>) -> Result<Events, Refusal> {
        let event = |(cursor, EventRecord { epoch, change, .. }): (Cursor, &EventRecord)| Event {
            cursor,
            committee: epoch.committee(),
            epoch: epoch.number(),
            epoch_hash: epoch.hash(),
            change: *change,
        };
        let happenings = self.happenings(after.unwrap_or(self.cursor()))?;
        let events: Vec<_> = happenings
            .filter(|(_, it)| it.concerns(topic))
            .take(MAX_PAGE as usize)
            .map(event)
            .collect();
        let cursor = events.get(MAX_PAGE as usize - 1).map_or(self.cursor(), |last| last.cursor);
        Ok(Events { events, cursor, time_ms: self.saved.time_ms })
    }
}
