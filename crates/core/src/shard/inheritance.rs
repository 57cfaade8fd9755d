//! Whether a replica still has all that release 0.1.0 archived.
//!
//! There each node dropped history by itself, the oldest first, and kept no note of that. An open
//! decision keeps the log whole meanwhile. But such a log tells which record was archived first.

use super::{Group, Replay};
use crate::Stop;
use crate::host::Host;
use quorate_consensus::Index;
use quorate_store::{Key, Snapshot};
use std::sync::{Arc, Mutex};

const STEP_BYTES: usize = 64 << 10;

/// The log is replayed that far once, by the first reader who asks.
#[derive(Clone)]
pub(crate) struct Inheritance(Arc<Mutex<Search>>);

enum Search {
    Replaying(Box<Replay>),
    /// The first record that the release archived, if there was any.
    Over(Option<Key>),
}

impl Inheritance {
    pub fn new(host: &Host, group: Group) -> Result<Self, Stop> {
        Ok(Self(Arc::new(Search::Replaying(Replay::of_empty_log(host, group)?.into()).into())))
    }

    pub fn is_whole(&self, log: &Snapshot) -> Result<bool, Stop> {
        if log.first_index() > 1 {
            return Ok(false);
        }
        let first = self.first_record(log)?;
        Ok(first.map(|key| log.get(&key)).transpose()?.is_none_or(|record| record.is_some()))
    }

    fn first_record(&self, log: &Snapshot) -> Result<Option<Key>, Stop> {
        let mut search = self.0.lock().expect("a replay does not panic");
        loop {
            let replay = match &mut *search {
                Search::Over(first) => return Ok(*first),
                Search::Replaying(replay) => replay,
            };
            if replay.next_index() > log.last_index() {
                return Ok(None);
            }
            let (entries, mut first) = (log.read(replay.next_index(), STEP_BYTES)?, None);
            replay.advance(
                &entries,
                |_| true,
                Index::MAX,
                |_, key, _| _ = first.get_or_insert(*key),
            )?;
            // Only later releases count entries.
            if first.is_some() || replay.state().progress().index > 0 {
                *search = Search::Over(first);
            }
        }
    }
}
