//! Finds archived outcomes by their numbers.
//!
//! Each checkpoint archives one range of numbers as a run, sorted by committee and id. A reader that
//! is far behind finds its first run by bisection, and then takes one after another.

use crate::state::stored::Row;
use crate::state::{ArchiveReader, LogIndex, OutcomeNumber};
use quorate_protocol::{Failure, Unknown};
use std::ops::ControlFlow::{Break, Continue};

/// Readers at different places that can each keep their run in memory.
const MAX_KEPT: usize = 4;

#[derive(Default)]
pub(super) struct Runs(Vec<Run>);

pub(super) struct Run {
    /// Of the checkpoint that archived it.
    index: LogIndex,
    rows: Vec<u8>,
    /// Each outcome's number and where its row starts, in order. Never empty.
    starts: Vec<(OutcomeNumber, usize)>,
    is_in_use: bool,
}

impl Run {
    pub fn first(&self) -> OutcomeNumber {
        self.starts[0].0
    }

    fn place_of(&self, number: OutcomeNumber) -> Option<usize> {
        self.starts.binary_search_by_key(&number, |(each, _)| *each).ok()
    }

    /// The rows from `number` on, for as long as their numbers are consecutive.
    pub fn rows_from(
        &self,
        number: OutcomeNumber,
    ) -> impl Iterator<Item = (OutcomeNumber, Row<'_>)> {
        let starts = &self.starts[self.place_of(number).unwrap_or(self.starts.len())..];
        let consecutive = starts.iter().zip(number..).take_while(|((each, _), due)| each == due);
        consecutive
            .filter_map(|(&(number, at), _)| Some((number, Row::all_in(&self.rows[at..]).next()?)))
    }
}

/// The first run after the checkpoint at `after` that holds an outcome, and is `wanted`.
fn next(
    archive: &impl ArchiveReader,
    after: LogIndex,
    mut wanted: impl FnMut(&Run) -> bool,
) -> Result<Option<Run>, Failure> {
    let mut found = None;
    archive.runs_after(after, &mut |index, records| {
        let mut run = Run { index, rows: Vec::new(), starts: Vec::new(), is_in_use: true };
        for (slot, id, record) in records {
            if let Some(number) = Row::outcome_number_in(record) {
                run.starts.push((number, run.rows.len()));
                Row::wrap(slot, &id, record, &mut run.rows);
            }
        }
        run.starts.sort_unstable();
        run.starts.dedup_by_key(|(number, _)| *number);
        found = (!run.starts.is_empty() && wanted(&run)).then_some(run);
        if found.is_some() { Break(()) } else { Continue(()) }
    })?;
    Ok(found)
}

impl Runs {
    /// The run that holds `number`, or if the retention has taken that, the oldest; if any is left.
    /// No checkpoint is after `newest`, and `has_dropped` says whether any is past the retention.
    pub fn find(
        &mut self,
        number: OutcomeNumber,
        newest: LogIndex,
        has_dropped: bool,
        archive: &impl ArchiveReader,
    ) -> Result<Option<&Run>, Failure> {
        let holds = |run: &Run| run.place_of(number).is_some();
        let run = match self.0.iter().position(holds) {
            Some(at) => self.0.remove(at),
            None => {
                let before = self.0.iter().find(|run| run.place_of(number - 1).is_some());
                let following = before.map(|run| next(archive, run.index, |_| true)).transpose()?;
                match following.flatten().filter(holds) {
                    Some(run) => run,
                    None => match search(number, newest, has_dropped, archive)? {
                        Some(run) => run,
                        None => return Ok(None),
                    },
                }
            }
        };
        self.0.truncate(MAX_KEPT - 1);
        self.0.insert(0, Run { is_in_use: true, ..run });
        Ok(self.0.first())
    }

    /// Drops what has not been used since the last sweep.
    pub fn sweep(&mut self) {
        self.0.retain_mut(|run| std::mem::take(&mut run.is_in_use));
    }
}

fn search(
    number: OutcomeNumber,
    newest: LogIndex,
    has_dropped: bool,
    archive: &impl ArchiveReader,
) -> Result<Option<Run>, Failure> {
    let holds = |run: &Run| run.place_of(number).is_some();
    let mut below = match next(archive, 0, |_| true)? {
        Some(oldest) if holds(&oldest) => return Ok(Some(oldest)),
        Some(oldest) if oldest.first() < number => oldest.index,
        // An open decision keeps the log whole, long after the first runs have gone.
        oldest if has_dropped || !archive.is_whole() => return Ok(oldest),
        _ => newest,
    };
    let mut above = newest;
    while below < above {
        let middle = below.midpoint(above);
        match next(archive, middle, |_| true)? {
            Some(run) if holds(&run) => return Ok(Some(run)),
            Some(run) if run.first() < number => below = run.index,
            _ => above = middle,
        }
    }
    // A run that was repaired may be out of its place. What is nowhere is not here yet.
    Ok(Some(next(archive, 0, holds)?.ok_or(Unknown::Busy)?))
}
