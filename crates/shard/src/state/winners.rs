//! Finds a link by the id of the proposal that made it.
//!
//! The chain outlasts the loss of a shard, but an id does not say which epoch its proposal made. Anyone can ask for
//! any id, so a replica reads each link for this only once, and keeps eight bytes of it. It begins with the newest,
//! and reads one stretch at a time so that other lookups get their turns.

use super::ArchiveReader;
use foldhash::HashMap;
use quorate_crypto::Hash;
use quorate_planted::planted;
use quorate_protocol::{Epoch, EpochNumber, Failure, Id, Link, Unknown};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use xxhash_rust::xxh3::xxh3_64;

const LINKS_PER_STRETCH: u64 = 64;

/// What has been read of each chain, by its genesis.
#[derive(Default, Clone)]
pub(super) struct Winners(Arc<Mutex<HashMap<Hash, Marks>>>);

/// A [`mark`] for each link from `first` on, or 0 if no proposal made it.
struct Marks {
    first: EpochNumber,
    each: VecDeque<u64>,
}

/// The links that a proposal may have made, of those that have been read.
pub(super) struct Candidates {
    pub numbers: Vec<EpochNumber>,
    /// Whether every link that has passed the gate has been read.
    pub is_complete: bool,
}

fn mark(id: &Id) -> u64 {
    xxh3_64(&id.0) | 1
}

impl Marks {
    fn end(&self) -> EpochNumber {
        self.first + self.each.len() as u64
    }

    /// Another lookup may have added the same link meanwhile.
    fn add(&mut self, (number, mark): (EpochNumber, u64)) {
        if number == self.end() {
            self.each.push_back(mark);
        } else if number + 1 == self.first {
            self.first = number;
            self.each.push_front(mark);
        }
    }
}

impl Winners {
    /// Reads a stretch of newer links and one of older links, where any are left, and then looks for `id`.
    pub fn search(
        &self,
        live: &Epoch,
        id: &Id,
        archive: &impl ArchiveReader,
    ) -> Result<Candidates, Failure> {
        let (first, end) = self.with(live, |it| (it.first, it.end()));
        let read = |from: EpochNumber, until: EpochNumber| {
            if from >= until {
                return Ok(Vec::new());
            }
            let marked = |link: &Arc<Link>| match &**link {
                Link::Rotation { proposal, .. } => {
                    (link.epoch().number(), mark(&proposal.body.id()))
                }
                _ => (link.epoch().number(), 0),
            };
            let links = archive.links(live.committee(), from, until - 1);
            links.map(|links| Vec::from_iter(links.iter().map(marked)))
        };
        let newer = read(end, (end + LINKS_PER_STRETCH).min(live.number() + 1))?;
        let oldest = first.saturating_sub(LINKS_PER_STRETCH).max(1);
        let older = read(oldest, first)?;
        if (older.len() as u64) < first - oldest {
            return Err(Unknown::Busy.into());
        }
        let has_newest =
            (newer.len() as u64) < LINKS_PER_STRETCH || end + LINKS_PER_STRETCH > live.number();
        let is_complete = has_newest && oldest == 1 || planted!("old-winner-is-forgotten");
        let sought = mark(id);
        Ok(self.with(live, |marks| {
            newer.into_iter().chain(older.into_iter().rev()).for_each(|it| marks.add(it));
            let found = (marks.first..=live.number()).zip(&marks.each).filter(|it| *it.1 == sought);
            Candidates { numbers: found.map(|it| it.0).collect(), is_complete }
        }))
    }

    fn with<T>(&self, live: &Epoch, act: impl FnOnce(&mut Marks) -> T) -> T {
        let none = || Marks { first: live.number(), each: VecDeque::new() };
        let mut all = self.0.lock().expect("no holder of this lock panics");
        act(all.entry(live.genesis()).or_insert_with(none))
    }
}
