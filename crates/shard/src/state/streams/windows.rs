//! Finds archived outcomes by their numbers.
//!
//! Checkpoints archive rising ranges of numbers, and the archive is read in *parts*. A part has every
//! record of some checkpoints, in any order, and after a repair it may have a few of other parts too.
//! So one that holds 1, 3 and 5 does not show that 2 is gone, nor that the next begins with 6.
//!
//! Guesses find nearly every number: the part after the last one read, or a bisection. Only [`walk`]
//! may conclude that a number is not there.

use crate::state::lineage::Rung;
use crate::state::stored::Row;
use crate::state::{ArchiveReader, LogIndex, OutcomeNumber, ShardState, Slot};
use quorate_planted::planted;
use quorate_protocol::stream::OutcomesHash;
use quorate_protocol::{Failure, Id, Millis};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// Readers at different places that can each keep their window in memory.
const MAX_KEPT: usize = 4;
/// A window reaches this far each way. A checkpoint's outcomes fit, and those of a whole file do not.
const REACH: u64 = 1 << 16;

#[derive(Default)]
pub(super) struct Windows(Vec<Window>);

/// What the state knows of its archived outcomes.
pub(super) struct Shelf {
    pub last: OutcomeNumber,
    /// No checkpoint is after this.
    newest: LogIndex,
    /// The latest submit-by time that the retention has dropped, if it has dropped anything.
    dropped_ms: Option<Millis>,
    /// For some checkpoints within the retention, the last outcome that was archived before.
    archived_before: BTreeMap<LogIndex, OutcomeNumber>,
}

impl ShardState {
    /// The hash of the outcomes up to `number`, unless the archive has dropped it.
    pub fn stored_hash(
        &self,
        number: OutcomeNumber,
        archive: &impl ArchiveReader,
    ) -> Result<Option<OutcomesHash>, Failure> {
        let number = self.saved.recovery.continuity.past_holes(number);
        if let Some(hash) = self.hash_through(number) {
            return Ok(Some(hash));
        }
        if !archive.is_whole() {
            return Ok(None);
        }
        let mut windows = Windows::default();
        let window = windows.find(number + 1, &self.shelf(), archive)?;
        Ok(window.and_then(|it| it.rows_from(number + 1).next()).map(|(_, row)| row.hash_before()))
    }

    pub(super) fn shelf(&self) -> Shelf {
        Shelf {
            last: self.ended.archived(),
            newest: self.saved.ledger.marks.as_ref().map_or(0, |it| it.entry.index),
            dropped_ms: (self.forgotten_before() > 0)
                .then_some(self.saved.retention.forgotten.submit_by_ms),
            archived_before: self.saved.archived_before.clone(),
        }
    }
}

impl Shelf {
    /// The retention has taken no later outcome. The store may have trimmed further than the log knows.
    pub fn kept_after(&self, archive: &impl ArchiveReader) -> Option<OutcomeNumber> {
        let through = archive.trimmed().map(|cut| cut.index).or(archive.is_whole().then_some(0))?;
        self.archived_before.iter().find(|(first, _)| **first > through).map(|(_, it)| *it)
    }
}

/// The outcomes of one part that lie near a wanted number.
#[derive(Default)]
pub(super) struct Window {
    /// The part's index.
    index: LogIndex,
    /// The part that follows this index should have the outcomes beyond the window.
    goes_on_after: LogIndex,
    rows: Vec<u8>,
    /// Each outcome's number and where its row starts, in order.
    starts: Vec<(OutcomeNumber, usize)>,
    /// How many of the part's outcomes are below the wanted number, and how many are not.
    sides: (usize, usize),
    /// The least of the latter.
    least: Option<(OutcomeNumber, Slot, Id)>,
    /// The latest submit-by time among the former.
    latest_below_ms: Millis,
    is_in_use: bool,
}

impl Window {
    /// Reads the first part after the index `after` that holds an outcome. It wants the first of `kept`, and takes none
    /// past the last, which this replica may not have archived yet.
    fn read(
        archive: &impl ArchiveReader,
        mut after: LogIndex,
        kept: &RangeInclusive<OutcomeNumber>,
    ) -> Result<Option<Self>, Failure> {
        let (mut it, wanted, mut has_more) = (Self::default(), *kept.start(), false);
        while it.sides == (0, 0) {
            let index = archive.read_part_after(after, &mut |slot, id, record| {
                let number = Row::outcome_number_in(record).filter(|number| number <= kept.end());
                let Some(number) = number else { return };
                *(if number < wanted { &mut it.sides.0 } else { &mut it.sides.1 }) += 1;
                if number < wanted {
                    it.latest_below_ms = it.latest_below_ms.max(id.submit_by_ms());
                } else if it.least.is_none_or(|(least, ..)| number < least) {
                    it.least = Some((number, slot, id));
                }
                if number.abs_diff(wanted) < REACH {
                    it.starts.push((number, it.rows.len()));
                    Row::wrap(slot, &id, record, &mut it.rows);
                } else {
                    has_more |= number > wanted;
                }
            })?;
            let Some(index) = index else { return Ok(None) };
            (it.index, it.goes_on_after) = (index, if has_more { after } else { index });
            after = index;
        }
        it.starts.sort_unstable();
        it.starts.dedup_by_key(|(number, _)| *number);
        Ok(Some(it))
    }

    fn holds(&self, number: OutcomeNumber) -> bool {
        self.first_from(number) == Some(number)
    }

    fn starts_from(&self, number: OutcomeNumber) -> &[(OutcomeNumber, usize)] {
        &self.starts[self.starts.partition_point(|(each, _)| *each < number)..]
    }

    /// The window's least outcome that is not below `number`.
    pub fn first_from(&self, number: OutcomeNumber) -> Option<OutcomeNumber> {
        self.starts_from(number).first().map(|(first, _)| *first)
    }

    /// The rows from `number` on, for as long as their numbers are consecutive.
    pub fn rows_from(
        &self,
        number: OutcomeNumber,
    ) -> impl Iterator<Item = (OutcomeNumber, Row<'_>)> {
        let numbered = self.starts_from(number).iter().zip(number..);
        (numbered.take_while(|((each, _), due)| each == due))
            .filter_map(|(&(number, at), _)| Some((number, Row::all_in(&self.rows[at..]).next()?)))
    }
}

impl Windows {
    /// Whether the archive has another hash there. If that is gone, so is all that the reader could skip.
    pub fn contradict(
        &mut self,
        (number, hash): Rung,
        shelf: &Shelf,
        archive: &impl ArchiveReader,
    ) -> Result<bool, Failure> {
        let window = self.find(number + 1, shelf, archive)?;
        let next = window.and_then(|it| it.rows_from(number + 1).next());
        Ok(next.is_some_and(|(_, row)| row.hash_before() != hash))
    }

    /// Nothing that opened after the outcome `number` is older than this.
    pub fn date_of_opens_after(
        &mut self,
        number: OutcomeNumber,
        shelf: &Shelf,
        archive: &impl ArchiveReader,
    ) -> Result<Millis, Failure> {
        let window = self.find(number + 1, shelf, archive)?;
        let next = window.and_then(|it| it.rows_from(number + 1).next());
        Ok(next.map_or(0, |(_, row)| row.opens_since_ms().unwrap_or(Millis::MAX)))
    }

    /// A window with the least outcome from `number` on that the archive has, if it has any. That is
    /// `number`, unless history has been dropped.
    pub fn find(
        &mut self,
        number: OutcomeNumber,
        shelf: &Shelf,
        archive: &impl ArchiveReader,
    ) -> Result<Option<&Window>, Failure> {
        let (kept, newest) = (number..=shelf.last, shelf.newest);
        // An open decision keeps the log whole, long after the first outcomes have gone.
        let dropped_ms = match archive.lost() {
            Some(_) => Some(Millis::MAX),
            None => shelf.dropped_ms.or((!archive.is_whole()).then_some(Millis::MAX)),
        };
        let mut found = self.0.iter().position(|it| it.holds(number)).map(|at| self.0.remove(at));
        if found.is_none()
            && let Some(before) = self.0.iter().find(|it| it.holds(number - 1))
        {
            found = Window::read(archive, before.goes_on_after, &kept)?;
        }
        let found = match found.filter(|it| it.holds(number)) {
            Some(found) => Some(found),
            None => bisect(&kept, newest, archive)?,
        };
        let found = match found {
            Some(found) => Some(found),
            None => walk(&kept, dropped_ms, archive)?,
        };
        let Some(found) = found else { return Ok(None) };
        self.0.truncate(MAX_KEPT - 1);
        self.0.insert(0, Window { is_in_use: true, ..found });
        Ok(self.0.first())
    }

    /// Drops what has not been used since the last sweep.
    pub fn sweep(&mut self) {
        self.0.retain_mut(|it| std::mem::take(&mut it.is_in_use));
    }
}

/// Bisects the parts, from the oldest, since a new reader wants that. Most of a part's outcomes are its own.
fn bisect(
    kept: &RangeInclusive<OutcomeNumber>,
    newest: LogIndex,
    archive: &impl ArchiveReader,
) -> Result<Option<Window>, Failure> {
    let (mut middle, mut below, mut above) = (0, 0, newest);
    while below < above {
        match Window::read(archive, middle, kept)? {
            Some(it) if it.holds(*kept.start()) => return Ok(Some(it)),
            Some(it) if it.sides.0 > it.sides.1 => below = it.index,
            _ => above = middle,
        }
        middle = below.midpoint(above);
    }
    Ok(None)
}

/// Reads the parts in order, until no later one can have a lesser outcome than the least so far.
///
/// History is dropped from its old end. So an earlier outcome that is too recent to have been dropped
/// shows that the wanted one was not either. Any other may be a stray copy.
fn walk(
    kept: &RangeInclusive<OutcomeNumber>,
    dropped_ms: Option<Millis>,
    archive: &impl ArchiveReader,
) -> Result<Option<Window>, Failure> {
    // That outcome, and the index after which its part comes.
    let (mut least, mut after, mut until) = (None, 0, LogIndex::MAX);
    let mut latest_below_ms = 0;
    while after < until
        && let Some(it) = Window::read(archive, after, kept)?
    {
        if let Some((number, slot, id)) = it.least
            && least.is_none_or(|(least, _)| number < least)
        {
            if it.holds(*kept.start()) {
                return Ok(Some(it));
            }
            // This may be a stray copy. Whatever is less was archived no later than the last copy.
            (least, until) = (Some((number, after)), archive.last_part_with(slot, &id)?);
        }
        (after, latest_below_ms) = (it.index, latest_below_ms.max(it.latest_below_ms));
    }
    if dropped_ms.is_none_or(|dropped_ms| {
        dropped_ms < latest_below_ms && !planted!("feed-blames-the-retention")
    }) {
        return Err(archive.lacks_outcome(*kept.start()));
    }
    let Some((number, after)) = least else { return Ok(None) };
    Window::read(archive, after, &(number..=*kept.end()))
}
