//! The last events go into each checkpoint, so that a restart does not expire a recent cursor.
//!
//! Replicas compare their checkpoints, though they keep different numbers of events. So the tail is
//! no more than the least that any keeps. And an event only ever weighs more as time passes, so one
//! that is in a tail was in the tail before, from which a replica may have started.

use super::{EPOCH_BYTES, EventRecord, Governance, Held, LEAST_KEPT};
use crate::state::ShardState;
use crate::state::stored::events::{Event, RaisedAlarm, Tail};
use quorate_protocol::reply::Change;
use quorate_protocol::stored::Unreadable;
use quorate_protocol::{Epoch, Subject};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const MOST_EVENTS: usize = 256;
const _: () = assert!(MOST_EVENTS <= LEAST_KEPT);

const UNKNOWN_EPOCH: Unreadable =
    Unreadable::Inconsistent("a checkpoint's event names an epoch that it lacks");

impl ShardState {
    /// The epoch of a decision's event, if only events keep it.
    fn freed_epoch_of<'a>(&'a self, record: &'a EventRecord) -> Option<&'a Arc<Epoch>> {
        let EventRecord::Decision { slot, epoch, .. } = *record else { return None };
        self.committee(slot).find(epoch).is_none().then(|| self.view(record).epoch)
    }

    fn length_of_tail(&self) -> usize {
        let (mut bytes, mut freed) = (0, BTreeSet::new());
        let fits = |record: &&EventRecord| {
            let own = self.freed_epoch_of(record).filter(|epoch| freed.insert(epoch.hash()));
            // Shared epochs count each time, since replicas differ in which are copies.
            bytes += record.epochs().chain(own.map(Held::epoch)).map(|it| it.bytes).sum::<u64>();
            bytes <= EPOCH_BYTES.0
        };
        self.events.records.iter().rev().take(MOST_EVENTS).take_while(fits).count()
    }

    /// The last events, for a checkpoint. An older checkpoint has none, so none is saved until the rules say so.
    pub(in crate::state) fn save_events(&mut self) -> Tail {
        let length = if self.rules().saves_events() { self.length_of_tail() } else { 0 };
        let (mut epochs, mut places) = (Vec::new(), BTreeMap::new());
        let mut place = |epoch: &Arc<Epoch>| {
            *places.entry(epoch.hash()).or_insert_with(|| {
                epochs.push(epoch.clone());
                epochs.len() as u32 - 1
            })
        };
        let save = |record: &EventRecord| match *record {
            EventRecord::Decision { slot, epoch, id, outcome } => {
                let freed = self.freed_epoch_of(record).map(&mut place);
                Event::Decision { slot, epoch, freed, id, outcome }
            }
            EventRecord::Governance(ref event) => {
                let (epoch, other) = (place(&event.epoch), event.other.as_ref().map(&mut place));
                if let Change::Reported { stolen, reporter } = event.change {
                    return Event::Report { epoch, stolen, reporter };
                }
                let Change::Item { id, outcome, .. } = event.change else {
                    return Event::Activation { epoch, parent: other };
                };
                let alarm = event.alarm.map(RaisedAlarm);
                match event.added.clone() {
                    Some(added) => {
                        Event::FoldedProposal { parent: epoch, added, id, outcome, alarm }
                    }
                    None => Event::Proposal { parent: epoch, next: other, id, outcome, alarm },
                }
            }
        };
        let events = self.events.records.range(self.events.len() - length..).map(save).collect();
        let tail = Tail { epochs, events };
        self.events.tail_bytes = tail.bytes();
        tail
    }

    /// What the events took of the last checkpoint.
    pub fn saved_event_bytes(&self) -> u64 {
        self.events.tail_bytes
    }

    /// Takes a checkpoint's events. The rest of the state must be that of the same checkpoint.
    pub(in crate::state) fn restore_events(&mut self, tail: Tail) -> Result<(), Unreadable> {
        self.events.clear();
        self.events.tail_bytes = tail.bytes();
        if tail.events.len() as u64 > self.saved.events {
            return Err(Unreadable::Inconsistent("a checkpoint has more events than it counts"));
        }
        let at = |place: u32| tail.epochs.get(place as usize).cloned().ok_or(UNKNOWN_EPOCH);
        let governance = |epoch, other: Option<u32>, added, change, alarm| {
            let (epoch, other) = (at(epoch)?, other.map(at).transpose()?);
            let event = Governance { epoch, other, added, change, alarm };
            Ok::<_, Unreadable>(EventRecord::Governance(Box::new(event)))
        };
        let mut records = Vec::with_capacity(tail.events.len());
        for event in tail.events {
            let record = match event {
                Event::Decision { slot, epoch, freed, id, outcome } => {
                    if let Some(place) = freed {
                        self.events.keep_epoch(slot, at(place)?, self.saved.events);
                    }
                    let has_slot = (slot.0 as usize) < self.saved.committees.len();
                    if !has_slot || self.epoch(slot, epoch).is_none() {
                        return Err(UNKNOWN_EPOCH);
                    }
                    EventRecord::Decision { slot, epoch, id, outcome }
                }
                Event::Report { epoch, stolen, reporter } => {
                    governance(epoch, None, None, Change::Reported { stolen, reporter }, None)?
                }
                Event::Activation { epoch, parent } => {
                    governance(epoch, parent, None, Change::EpochActivated, None)?
                }
                Event::Proposal { parent, next, id, outcome, alarm } => {
                    let change = Change::Item { subject: Subject::Proposal, id, outcome };
                    governance(parent, next, None, change, alarm.map(|it| it.0))?
                }
                Event::FoldedProposal { parent, added, id, outcome, alarm } => {
                    let change = Change::Item { subject: Subject::Proposal, id, outcome };
                    governance(parent, None, Some(added), change, alarm.map(|it| it.0))?
                }
            };
            records.push(record);
        }
        let hashes = self.saved.event_hashes.before_each(self.saved.events, &records);
        records.into_iter().zip(hashes).for_each(|(record, hash)| self.events.push(record, hash));
        self.events.uncharged_bytes = self.events.epochs.bytes();
        Ok(())
    }
}
