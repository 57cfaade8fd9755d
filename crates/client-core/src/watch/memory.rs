//! What a watch has told of one topic: enough to work out later what it has not.
//!
//! Every event passes through here, whether a shard sent it or it was made from the history. The
//! history is read after the new cursor is taken, so the two overlap, and this drops the repeats.

use super::catch_up::{Finding, Sighting};
use super::{Missing, Progress};
use quorate_crypto::Hash;
use quorate_protocol::reply::{Change, Event, LockView, Outcome};
use quorate_protocol::stream::Bookmark;
use quorate_protocol::{
    Alarm, AlarmCause, Cursor, Epoch, EpochNumber, Id, MAX_PAGE, Millis, Name, Subject, Weight,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Memory {
    /// Whether `epochs` and `items` also hold what was there before the watch began.
    pub is_whole: bool,
    /// On the shard's clock. Whatever opens after the cursor opens no earlier.
    pub since_ms: Millis,
    /// The shard's place at that time. Releases up to 0.7.0 saved none.
    #[serde(default)]
    pub bookmark: Option<Bookmark>,
    /// For an inbox, of every committee in the shard: the key may come and go in any of them.
    pub epochs: BTreeMap<Name, EpochNumber>,
    /// Of those epochs, since a restore can give a number to another. Release 0.3.0 saved none.
    #[serde(default)]
    pub hashes: BTreeMap<Name, Hash>,
    /// What is open, and what has ended so lately that it could be taken for new.
    pub(super) items: BTreeMap<Id, Item>,
    /// The last recovery may have told the events up to here. Of later ones, only an alarm is ever dropped.
    overlap: Option<Cursor>,
    /// That of its pages, which must not change.
    #[serde(default)]
    pub scope: Option<u32>,
    /// Alarms that were told ahead of their turn. They say nothing of what else was told.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    early: BTreeMap<Id, Alarms>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Item {
    pub committee: Name,
    pub subject: Subject,
    pub epoch: EpochNumber,
    /// Release 0.3.0 saved none.
    #[serde(default)]
    pub epoch_hash: Option<Hash>,
    /// Nothing for one that was found open, and has had no event yet.
    pub told: Option<Outcome>,
    /// Once it has ended, it is forgotten when `since_ms` passes this.
    keep_until_ms: Millis,
    #[serde(default, skip_serializing_if = "Alarms::are_none")]
    alarms: Alarms,
}

/// Those of a proposal's alarms that were told.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Alarms {
    recovery: bool,
    waiting: bool,
    veto_weight: Weight,
}

impl Alarms {
    fn are_none(&self) -> bool {
        *self == Self::default()
    }

    /// Returns whether it is news.
    fn add(&mut self, Alarm { cause, lock }: Alarm) -> bool {
        let before = *self;
        match cause {
            AlarmCause::Recovery => self.recovery = true,
            AlarmCause::Waiting => self.waiting = true,
            AlarmCause::Veto => self.veto_weight = self.veto_weight.max(lock.veto_weight),
            // The ending comes in the same step, and nothing is news after that.
            AlarmCause::Interrupted => return true,
        }
        *self != before
    }
}

impl Item {
    fn new(committee: Name, subject: Subject, epoch: EpochNumber, hash: Hash) -> Self {
        let (epoch_hash, alarms) = (Some(hash), Alarms::default());
        Self { committee, subject, epoch, epoch_hash, told: None, keep_until_ms: 0, alarms }
    }

    /// What is known of the lock of a proposal that the shard has lost. `parent` is the epoch that it named.
    pub fn lost_lock(&self, parent: &Epoch) -> Option<LockView> {
        let (safeguards, Alarms { recovery, veto_weight, .. }) =
            (parent.config().safeguards.as_ref()?, self.alarms);
        let guardians = safeguards.recovery.as_ref().filter(|_| recovery);
        let delay_ms = guardians.map_or(safeguards.rotation_delay_ms, |it| it.delay_ms);
        let veto_needed = safeguards.veto_threshold;
        (self.subject == Subject::Proposal && delay_ms > 0).then_some(LockView {
            recovery,
            delay_ms,
            approved_ms: None,
            veto_weight,
            veto_needed,
        })
    }

    pub fn missing(&self, id: Id) -> Missing {
        Missing::Item { committee: self.committee, subject: self.subject, id }
    }

    /// `alarms` are those that the proposal has now.
    pub fn has_more_vetoes_than(&self, alarms: &[Alarm]) -> bool {
        self.alarms.veto_weight > alarms.iter().map(|it| it.lock.veto_weight).max().unwrap_or(0)
    }

    pub fn has_ended(&self) -> bool {
        self.told.is_some_and(|outcome| outcome != Outcome::Open)
    }
}

impl Memory {
    pub fn since(since_ms: Millis) -> Self {
        Self { since_ms, ..Self::default() }
    }

    /// Remembers items that a list shows as open.
    pub(super) fn add_open(&mut self, open: impl IntoIterator<Item = Sighting>) {
        for Sighting { id, committee, subject, epoch, epoch_hash, .. } in open {
            self.items.entry(id).or_insert(Item::new(committee, subject, epoch, epoch_hash));
        }
    }

    pub(super) fn take(&mut self, finding: Finding) -> Progress {
        let Finding { page, standing, survey, recovered_at, rewound, missing } = finding;
        for committee in rewound {
            self.epochs.remove(&committee);
            self.hashes.remove(&committee);
        }
        let mut standing = standing.unwrap_or_default();
        standing.retain(|alarm| self.is_news(alarm, page.time_ms, false));
        self.scope = Some(page.scope);
        let (recovered, mut events) = (recovered_at.is_some(), page.events);
        let is_full = !recovered && events.len() >= MAX_PAGE as usize;
        events.extend(page.alarms);
        events.sort_by_key(|event| event.cursor);
        let now_ms = recovered_at.as_ref().map_or(page.time_ms, |end| end.time_ms);
        self.overlap = recovered_at.map(|end| end.cursor).or(self.overlap);
        events.retain(|event| {
            let may_repeat = event.alarm.is_some()
                || self.overlap.is_some_and(|end| event.cursor.sequence <= end.sequence);
            self.is_news(event, now_ms, recovered) || !may_repeat
        });
        for gone in &missing {
            if let Missing::Item { id, .. } = gone {
                self.items.remove(id);
            }
        }
        if let Some(survey) = survey {
            for live in survey.epochs {
                self.add_epoch(live.committee(), live.number(), live.hash());
            }
            self.add_open(survey.open);
            self.is_whole = true;
        }
        if self.is_whole && !is_full {
            (self.since_ms, self.bookmark) = (page.time_ms, Some(page.bookmark));
            self.items.retain(|_, it| !it.has_ended() || it.keep_until_ms >= page.time_ms);
            self.early.retain(|id, _| match self.items.get(id) {
                Some(item) => !item.has_ended(),
                None => id.submit_by_ms() >= page.time_ms,
            });
        }
        events.splice(..0, standing);
        Progress { events, recovered, missing, restarted: false }
    }

    /// Takes an alarm of a proposal that is open now. Returns whether it is news.
    pub fn take_early(&mut self, event: &Event) -> bool {
        let (Change::Item { id, .. }, Some(alarm)) = (event.change, event.alarm) else {
            return false;
        };
        let open = self.items.get(&id).filter(|item| !item.has_ended());
        let mut told = open.map(|item| item.alarms).unwrap_or_default();
        told.add(alarm) && self.early.entry(id).or_default().add(alarm)
    }

    /// Returns whether it is news.
    fn add_epoch(&mut self, committee: Name, number: EpochNumber, hash: Hash) -> bool {
        let told = self.epochs.entry(committee).or_default();
        if number >= *told {
            self.hashes.insert(committee, hash);
        }
        number > std::mem::replace(told, number.max(*told))
    }

    /// `event` happened no later than `now_ms`.
    fn is_news(&mut self, event: &Event, now_ms: Millis, recovered: bool) -> bool {
        // No history has these, so no recovery has told them.
        if matches!(event.change, Change::Unrecognized | Change::Reported { .. }) {
            return true;
        }
        let Event { committee, epoch, epoch_hash, .. } = *event;
        let Change::Item { subject, id, outcome } = event.change else {
            return self.add_epoch(committee, epoch, epoch_hash);
        };
        let item = self.items.entry(id).or_insert(Item::new(committee, subject, epoch, epoch_hash));
        if let Some(alarm) = event.alarm {
            let mut early = self.early.get(&id).copied().unwrap_or_default();
            return !item.has_ended() && item.alarms.add(alarm) && early.add(alarm);
        }
        // Only a rollback opens an item again, and only the history can show that.
        if item.told == Some(outcome)
            || (outcome == Outcome::Open && item.has_ended() && !recovered)
        {
            return false;
        }
        if outcome == Outcome::Open && item.has_ended() {
            item.alarms = Alarms::default();
        }
        item.told = Some(outcome);
        // The history does not say when a proposal opened, only that it was before this.
        let opened_by_ms = if subject == Subject::Proposal { id.submit_by_ms() } else { 0 };
        item.keep_until_ms = now_ms.max(opened_by_ms);
        true
    }
}
