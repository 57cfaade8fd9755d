//! The jobs that wait for the shelf's stores.

use super::mending::{Mender, Tally};
use super::round::Ask;
use super::scrub::{self, Step, Task};
use crate::repair::Copies;
use crate::shard::Group;
use bytes::Bytes;
use quorate_consensus::Index;
use quorate_protocol::NodeId;
use quorate_shelf::{Error, List, PackRef, Shelf};
use quorate_store::{Snapshot, Supply, Want};
use std::ops::RangeInclusive;
use std::sync::Arc;

pub(super) const READ_BYTES: usize = 1 << 20;

pub(crate) struct ShelfJob {
    pub(super) group: Group,
    pub(super) instance: u64,
    pub(super) shelf: Arc<Shelf>,
    pub(super) list: Arc<List>,
    pub(super) work: Work,
}

pub(super) enum Work {
    Pack { asker: NodeId, ask: Ask, log: Snapshot },
    Scrub { task: Task, log: Snapshot },
    Glance { from: Index },
    Look { number: u64, at: RangeInclusive<Index>, log: Snapshot, may_write: bool },
    Fetch { reader: u64, index: Index },
    Lend { wants: Vec<Want> },
    LendToPeer { peer: NodeId, wants: Vec<Want> },
    Confirm { from: Index, log: Snapshot, copies: Copies },
}

pub(crate) struct ShelfDone {
    pub(super) group: Group,
    pub(super) instance: u64,
    pub(super) failure: Option<Error>,
    pub(super) outcome: Outcome,
}

pub(super) enum Outcome {
    Packed { asker: NodeId, ask: Ask, pack: Option<PackRef> },
    Scrubbed(Step, Tally),
    Glanced(scrub::Glance),
    Looked { number: u64, seen_through: Index, tally: Tally },
    Confirmed(Index),
    Lent(Vec<(Want, Supply)>),
    LentToPeer(NodeId, Vec<(Want, Supply)>),
    Fetched { reader: u64, index: Index, may_go_on: bool },
}

impl ShelfJob {
    pub fn run(self) -> ShelfDone {
        let Self { group, instance, shelf, list, work } = self;
        let (outcome, failure) = match work {
            Work::Pack { asker, ask, log } => {
                let entries = read_entries(&log, ask.first..=ask.through, shelf.sizes().pack_bytes);
                // It keeps files on the disk, so no wait for a store should hold it.
                drop(log);
                let made = entries.map(|entries| shelf.pack(&list, ask.first, &entries));
                let stored = made.map(|pack| match ask.is_read_back {
                    true => shelf.read_back(group.shard, &pack).map(|()| pack.reference),
                    false => shelf.put_unless_futile(group.shard, &pack).map(|()| pack.reference),
                });
                let pack = stored.as_ref().and_then(|it| it.as_ref().ok().copied());
                (Outcome::Packed { asker, ask, pack }, stored.and_then(Result::err))
            }
            Work::Scrub { task, log } => {
                let mut mender = Mender::new(&shelf, group.shard, &log, true);
                let (step, failure) = scrub::step(&mut mender, &list, task);
                (Outcome::Scrubbed(step, mender.tally), failure)
            }
            Work::Glance { from } => match scrub::glance(&shelf, group.shard, &list, from) {
                Ok(glance) => (Outcome::Glanced(glance), None),
                Err(why) => (Outcome::Glanced(Default::default()), Some(why)),
            },
            Work::Look { number, mut at, log, may_write } => {
                let mut mender = Mender::new(&shelf, group.shard, &log, may_write);
                let failure = super::looks::look(&mut mender, &list, &mut at).err();
                (
                    Outcome::Looked { number, seen_through: at.start() - 1, tally: mender.tally },
                    failure,
                )
            }
            Work::Confirm { from, log, copies } => {
                (Outcome::Confirmed(super::old::confirm(group, from, &log, &copies)), None)
            }
            Work::Lend { wants } => {
                let room = shelf.sizes().pack_bytes;
                let (lent, failure) = super::loans::lend(&shelf, group, &list, wants, room);
                (Outcome::Lent(lent), failure)
            }
            Work::LendToPeer { peer, wants } => {
                let (lent, failure) = super::loans::lend(&shelf, group, &list, wants, READ_BYTES);
                (Outcome::LentToPeer(peer, lent), failure)
            }
            Work::Fetch { reader, index } => {
                let failure = shelf.fetch(group.shard, &list, index).err();
                let may_go_on = matches!(failure, None | Some(Error::Lost(_)));
                (Outcome::Fetched { reader, index, may_go_on }, failure)
            }
        };
        ShelfDone { group, instance, failure, outcome }
    }
}

/// Stops after the entry that brings them to `most_bytes`. None if this disk does not give them.
pub(super) fn read_entries(
    log: &Snapshot,
    wanted: RangeInclusive<Index>,
    most_bytes: usize,
) -> Option<Vec<Bytes>> {
    let ((mut next, last), mut entries, mut bytes) = (wanted.into_inner(), Vec::new(), 0);
    while next <= last && bytes < most_bytes {
        for entry in log.read_among(next..last + 1, READ_BYTES).ok().filter(|it| !it.is_empty())? {
            if bytes < most_bytes {
                (next, bytes) = (next + 1, bytes + entry.len());
                entries.push(entry);
            }
        }
    }
    Some(entries).filter(|it| !it.is_empty())
}
