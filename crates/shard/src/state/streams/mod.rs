//! The pages that inboxes and feeds are made of.
//!
//! The state chooses the decisions of a page. A reader then adds their payloads and signatures from
//! the log, through a [`Cache`] that all the pages of a shard share. An inbox that keeps up needs no
//! reader, since its opens are [`Recent`].

mod feed;
mod inbox;
mod locate;
mod recent;
mod windows;

pub(super) use feed::{Chosen, MOST_SCANNED};
pub(super) use recent::Recent;

use super::certificate::Evidence;
use super::decision::Decision;
use super::lookup::Search;
use super::{Answering, ArchiveReader, LogIndex, Lookup, ShardState, Slot};
use bytes::Bytes;
use foldhash::HashMap;
use inbox::Invited;
use quorate_protocol::{Answer, Epoch, EpochNumber, Failure, Name, Refusal, Request, Unknown};
use std::sync::{Arc, Mutex};
use windows::Windows;

/// A page ends with the decision that takes it past this many bytes of payloads and signatures.
const PAGE_BYTES: usize = 1 << 20;

pub(super) struct Streams {
    cache: Arc<Mutex<Cache>>,
    recent: Recent,
    /// See [`ShardState::set_stalled_at`].
    stalled_at: Option<u64>,
}

impl Default for Streams {
    fn default() -> Self {
        let recent = Recent::default();
        let evidence = Evidence::with(recent.clone());
        let cache = Cache { evidence, windows: Windows::default(), epochs: HashMap::default() };
        Self { cache: Arc::new(cache.into()), recent, stalled_at: None }
    }
}

/// What readers have lately taken from the disk. All of it is committed, so none can go stale.
pub(super) struct Cache {
    evidence: Evidence,
    windows: Windows,
    /// Epochs that have left the state.
    epochs: HashMap<(Name, EpochNumber), Arc<Epoch>>,
}

impl Cache {
    /// Epoch `number` of the committee that `known` is an epoch of.
    fn epoch(
        &mut self,
        known: &Arc<Epoch>,
        number: EpochNumber,
        archive: &impl ArchiveReader,
    ) -> Result<Arc<Epoch>, Failure> {
        let committee = known.committee();
        if let Some(found) =
            Some(known).filter(|it| it.number() == number).or(self.epochs.get(&(committee, number)))
        {
            return Ok(found.clone());
        }
        let link = archive.links(committee, number, number)?.pop().ok_or(Unknown::Busy)?;
        self.epochs.insert((committee, number), link.epoch().clone());
        Ok(link.epoch().clone())
    }
}

/// A page that a reader has yet to finish.
pub(super) struct Unfinished {
    cache: Arc<Mutex<Cache>>,
    page: Page,
}

enum Page {
    Feed(Box<feed::Page>),
    Inbox(inbox::Page),
    Located(Box<locate::Page>),
}

impl Unfinished {
    pub fn needs_archive(&self) -> bool {
        match &self.page {
            Page::Feed(page) => page.needs_archive(),
            Page::Inbox(_) => false,
            Page::Located(_) => true,
        }
    }

    /// The committees whose old epochs the page may need.
    pub fn committees(&self) -> Vec<Name> {
        match &self.page {
            Page::Feed(page) => page.committees(),
            Page::Inbox(_) | Page::Located(_) => Vec::new(),
        }
    }

    pub fn finish(&self, archive: &impl ArchiveReader) -> Answer {
        let mut cache = self.cache.lock().expect("no holder of this lock panics");
        match &self.page {
            Page::Feed(page) => page.finish(cache, archive),
            Page::Located(page) => page.finish(&mut cache.windows, archive),
            Page::Inbox(page) => page.finish(None, |it: &Decision, captured: &Epoch| {
                match cache.evidence.open_of(it, captured, archive) {
                    Err(Failure::Refused(Refusal::Interrupted)) => Ok(Invited::Lost),
                    Err(Failure::Unknown(_)) if page.may_put_off && archive.puts_off() => {
                        Ok(Invited::PutOff)
                    }
                    open => Ok(inbox::invite(it, captured, open?)),
                }
            }),
        }
    }
}

impl ShardState {
    /// Whether `request` is that of a stream which goes on from a place that this state holds.
    pub fn can_continue(&self, request: &Request) -> bool {
        match request {
            Request::Outcomes(query) => self.continues_feed(query),
            Request::Notices(asked) => {
                !asked.has_lists() && asked.after.is_some_and(|it| self.events_after(it).is_ok())
            }
            _ => false,
        }
    }

    /// A leader that has waited long for the fleet says how much of the ledger is witnessed. Pages of
    /// notices then leave out the committees that would reveal more.
    pub fn set_stalled_at(&mut self, witnessed: Option<u64>) {
        self.streams.stalled_at = witnessed;
    }

    /// A leader calls this with each entry that it has applied.
    pub fn keep_for_streams(&self, index: LogIndex, data: &Bytes) {
        self.streams.recent.keep(index, data);
    }

    /// A page concerns no one committee, so what a lookup knows of one is left blank.
    fn hand_to_reader(&self, page: Page, reveals: u64) -> Answering {
        let generation_position = self.saved.recovery.position;
        Answering::Lookup(Box::new(Lookup {
            committee: Name::fleet(),
            slot: Slot(0),
            live: self.fleet_genesis.clone(),
            is_revoking: false,
            marks_holds: false,
            clearance_position: 0,
            recall: self.recall(),
            cuts: self.saved.abandoned.cuts.clone(),
            winners: self.winners.clone(),
            search: Search::Stream(Unfinished { cache: self.streams.cache.clone(), page }),
            reveals: reveals.max(generation_position),
            generation_position,
        }))
    }

    /// Frees what no page has used since the last call. False if a reader is at work.
    pub fn sweep_cache(&self) -> bool {
        let Ok(mut cache) = self.streams.cache.try_lock() else { return false };
        self.streams.recent.sweep();
        cache.evidence.sweep();
        cache.windows.sweep();
        cache.epochs = HashMap::default();
        true
    }
}
