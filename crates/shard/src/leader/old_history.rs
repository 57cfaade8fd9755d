//! Drives the [search of the history](HistorySearch) of a log that is older than holds.
//!
//! One stretch is out at a time, and the disk then rests for as long as that took. The committees take turns,
//! so a long or damaged history keeps only its own committee waiting. A new leader begins each unfinished
//! search again.

use crate::replicated::Replicated;
use crate::state::{ArchiveReader, Command, HistorySearch};
use crate::{Effect, Output};
use quorate_consensus::Term;
use quorate_protocol::ledger::{Ballot, Head};
use quorate_protocol::{EpochNumber, Failure, Name, PastReports};
use std::collections::BTreeMap;

/// How soon a stretch that the disk could not give is read again.
const RETRY_MS: u64 = 1000;
/// How often it looks whether the witnesses and the archive have caught up.
const POLL_MS: u64 = 20;

/// The next reads of a search, on their way to another thread and back.
pub struct Stretch {
    search: HistorySearch,
    /// The term and the ballot of the leader that handed it out.
    by: (Term, Ballot),
    has_failed: bool,
    /// The links and reports that it may read are those of the ledger up to here.
    pub witnessed: Head,
}

impl Stretch {
    /// The committee whose links and reports it reads.
    pub fn committee(&self) -> Name {
        self.search.committee()
    }

    /// See [`HistorySearch::advance`].
    pub fn run(
        &mut self,
        archive: &impl ArchiveReader,
        past_reports: impl FnOnce(EpochNumber) -> Result<PastReports, Failure>,
    ) {
        self.has_failed = self.search.advance(archive, past_reports).is_err();
    }
}

#[derive(Default)]
pub(super) struct Searcher {
    /// The search whose turn it is, or whose finding has yet to be logged.
    search: Option<HistorySearch>,
    /// The others that have begun.
    paused: BTreeMap<Name, HistorySearch>,
    /// The committee that had the last turn.
    last: Option<Name>,
    /// When the stretch that is out left.
    out_since: Option<u64>,
    rests_until: u64,
}

impl Searcher {
    /// Hands out the next stretch if one is due. Call it only once all findings so far are applied.
    pub fn advance(
        &mut self,
        now: u64,
        shard: &Replicated,
        (ballot, witnessed): (Ballot, Head),
        out: &mut Output,
    ) {
        // A pardon can end a search that has begun.
        if !shard.state.has_history_to_search() {
            self.paused.clear();
        }
        if self.next_deadline(shard) > now {
            return;
        }
        if self.search.is_none() {
            self.last = shard.state.next_to_search(self.last);
            let resume =
                |name| self.paused.remove(&name).or_else(|| shard.state.begin_search(name));
            self.search = self.last.and_then(resume);
        }
        let is_ready = |it: &mut HistorySearch| {
            witnessed.length >= it.ledger_length && shard.checkpoints.are_stored()
        };
        let Some(search) = self.search.take_if(is_ready) else {
            return self.rests_until = now + POLL_MS;
        };
        self.out_since = Some(now);
        let stretch =
            Stretch { search, by: (shard.raft.term(), ballot), has_failed: false, witnessed };
        out.effects.push(Effect::Search(stretch.into()));
    }

    /// A stretch of an earlier leadership may have read a history that a salvage has since replaced.
    pub fn finish(&mut self, now: u64, stretch: Stretch, by: (Term, Ballot)) {
        if stretch.by == by
            && let Some(since) = self.out_since.take()
        {
            self.rests_until = now + if stretch.has_failed { RETRY_MS } else { now - since };
            match stretch.search.finding() {
                Some(_) => self.search = Some(stretch.search),
                None => _ = self.paused.insert(stretch.committee(), stretch.search),
            }
        }
    }

    /// What the leader must log, if a search is over.
    pub fn finding(&self) -> Option<Command> {
        Some(Command::Searched(self.search.as_ref()?.finding()?.clone().into()))
    }

    /// Notes that any [finding](Self::finding) is in the log.
    pub fn logged(&mut self) {
        self.search.take_if(|it| it.finding().is_some());
    }

    /// Whether a search is under way.
    pub fn is_busy(&self) -> bool {
        self.search.is_some() || !self.paused.is_empty() || self.out_since.is_some()
    }

    /// When the next stretch is due.
    pub fn next_deadline(&self, shard: &Replicated) -> u64 {
        let is_due = match &self.search {
            Some(search) => search.finding().is_none(),
            None => self.out_since.is_none() && shard.state.has_history_to_search(),
        };
        if is_due { self.rests_until } else { u64::MAX }
    }
}
