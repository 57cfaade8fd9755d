//! Where a bookmark lies in the shard's [lineage](crate::state::lineage). Feeds, watches and exports all resume by this.

use super::windows::{Shelf, Windows};
use crate::state::lineage::{Agreement, Row, Rung};
use crate::state::retention::Recall;
use crate::state::trims::KnownTrims;
use crate::state::{Answering, ArchiveReader, OutcomeNumber, ShardState};
use quorate_planted::planted;
use quorate_protocol::reply::GapCause;
use quorate_protocol::stream::{Bookmark, Ending, Located, Position, Start, Tag};
use quorate_protocol::{Answer, Generation, Millis, Reply};

/// Where a reader's history and the shard's part, if they do.
struct Fork {
    /// The row of the last generation that both have.
    at: usize,
    /// How far the reader followed that one.
    position: Position,
    /// The shard holds all that the reader has seen.
    is_whole: bool,
}

/// How a feed goes on after a bookmark.
#[derive(Default)]
pub(super) struct Resumption {
    pub number: OutcomeNumber,
    pub gap: Option<GapCause>,
    pub start: Option<Start>,
    pub fence: Option<Fence>,
    /// A rung of the reader's that only the archive can check, and how to go on if that has another.
    pub unless: Option<(Rung, Box<Self>)>,
}

impl Resumption {
    /// The reader's place, in a shard that ends at `head`.
    pub fn place(&self, mut head: Bookmark) -> Bookmark {
        (head.trail.start, head.trail.fence) = (self.start, self.fence.as_ref().map(|it| it.tag));
        head.trail.strand.fence_ms = self.fence.as_ref().map_or(0, |it| it.from_ms);
        Bookmark { number: self.number, ..head }
    }
}

/// Only what opened in one of these generations is surely from after a reader's start.
pub(super) struct Fence {
    tag: Tag,
    generations: Vec<Generation>,
    /// In the first of the generations, that holds only from this date on.
    from_ms: Millis,
}

impl Fence {
    pub fn lets_through(&self, ending: &Ending) -> bool {
        let at = self.generations.iter().position(|it| *it == ending.id.generation());
        at.is_some_and(|at| at > 0 || ending.opened_ms >= self.from_ms)
    }
}

struct Search<'a> {
    state: &'a ShardState,
    bookmark: &'a Bookmark,
}

impl Search<'_> {
    /// An old bookmark has only its generation's number, which a lost generation may have had before.
    /// One that was made from a bare cursor has no term, and no date of the shard's.
    fn find(&self, tag: Tag) -> Option<usize> {
        let Bookmark { generation, term, time_ms, .. } = *self.bookmark;
        self.state.lineage().rposition(|row| match tag {
            Tag::UNSTATED => row.number == generation && (row.first_ms <= time_ms || term == 0),
            tag => row.tag == tag,
        })
    }

    fn fork(&self) -> Option<Fork> {
        let Bookmark { number, term, time_ms, ref trail, .. } = *self.bookmark;
        let own = Position { tag: trail.tag, term, number, time_ms };
        let mut all = std::iter::once(&own).chain(&*trail.ancestors);
        let (at, end) = all.find_map(|it| Some((self.find(it.tag)?, *it)))?;
        let is_whole = (end == own || planted!("feed-hides-a-lost-generation"))
            && self.state.row(at).holds(term, number);
        let position = Position { number: number.min(end.number), ..end };
        // Only a fleet that began again from empty disks is behind its own generation.
        let is_namesake = end == own && !is_whole && self.after(at).len() == 0;
        (!is_namesake).then_some(Fork { at, position, is_whole })
    }

    fn after(&self, at: usize) -> impl ExactSizeIterator<Item = Row> {
        self.state.lineage_from(at + 1)
    }

    fn gap(&self, fork: Option<&Fork>) -> Option<GapCause> {
        match fork {
            Some(&Fork { at, is_whole: true, .. })
                if !self.after(at).any(|it| it.follows_loss)
                    || planted!("feed-hides-a-known-loss") =>
            {
                self.after(at).next().map(|_| GapCause::Restart)
            }
            _ => Some(GapCause::Loss),
        }
    }

    fn generations_from(&self, at: usize) -> Vec<Generation> {
        self.state.lineage_from(at).map(|it| it.number).collect()
    }
}

impl ShardState {
    pub(super) fn resume(&self, bookmark: &Bookmark) -> Resumption {
        let (believed, at) = self.resume_within(bookmark, OutcomeNumber::MAX);
        let agreement = self.agreement(&bookmark.trail.strand.ladder, at, believed.number);
        let back_to = |number| Resumption {
            gap: Some(GapCause::Loss),
            ..self.resume_within(bookmark, number).0
        };
        let Agreement { through, unchecked, floor, .. } = agreement;
        let unless = unchecked.map(|rung| (rung, back_to(floor).into()));
        Resumption { unless, ..if through < believed.number { back_to(through) } else { believed } }
    }

    /// How the feed goes on for a reader that shares no outcome after `most`. Also returns the last row that it knows.
    fn resume_within(&self, bookmark: &Bookmark, most: OutcomeNumber) -> (Resumption, usize) {
        let (search, trail) = (Search { state: self, bookmark }, &bookmark.trail);
        let fork = search.fork();
        let is_whole = fork.as_ref().is_some_and(|it| it.is_whole);
        let shared = fork.as_ref().map_or(0, |Fork { at, position, .. }| {
            self.row(*at).shared(position.term, position.number).min(most)
        });
        // A reader that has lost nothing has outlived a generation that is not found.
        let find = |tag| search.find(tag).or(is_whole.then_some(0));
        let start = trail.start.and_then(|Start { tag, number }| {
            let (row, number) = (self.row(find(tag)?), number.min(bookmark.number));
            let is_kept = number <= shared.max(row.shared(bookmark.term, number)).min(most);
            is_kept.then_some(Start { tag: row.tag, number })
        });
        // Not at the fork: the shard may have returned to a branch that is older than the start.
        let present = self.lineage().len() - 1;
        let fence = match trail.start.filter(|_| start.is_none()) {
            // This branch of the start's own generation may be the older one too.
            Some(lost)
                if self.rules().fences_within_a_generation() && find(lost.tag) == Some(present) =>
            {
                Some((present, self.saved.time_ms + 1))
            }
            Some(_) => Some((present, 0)),
            None => (trail.fence)
                .map(|tag| find(tag).map_or((present, 0), |at| (at, trail.strand.fence_ms))),
        };
        let known = fork.as_ref().map(|it| it.at).max(start.and_then(|it| find(it.tag)));
        let resumption = Resumption {
            number: shared.max(start.map_or(0, |it| it.number)),
            gap: search.gap(fork.as_ref()),
            start,
            fence: fence.map(|(at, from_ms)| Fence {
                tag: self.row(at).tag,
                generations: search.generations_from(at),
                from_ms,
            }),
            unless: None,
        };
        (resumption, known.unwrap_or(0))
    }

    /// Where to list from, for all that has opened since `bookmark`.
    pub(in crate::state) fn locate(&self, bookmark: &Bookmark) -> Answering {
        let (believed, at) = self.resume_within(bookmark, OutcomeNumber::MAX);
        let claimed = believed.number;
        let Agreement { through, unchecked, has_parted, .. } =
            self.agreement(&bookmark.trail.strand.ladder, at, claimed);
        let page = Page {
            located: self.located(bookmark, has_parted && through < claimed),
            unless: unchecked.map(|rung| (rung, self.located(bookmark, true))),
            unproved: self.unproved(bookmark, through),
            shelf: self.shelf(),
            recall: self.recall(),
            trims: self.known_trims(),
        };
        self.hand_to_reader(super::Page::Located(page.into()), 0)
    }

    /// Where the opens begin that a reader may lack, whatever its date. It shares the outcomes `through` that one.
    fn unproved(&self, bookmark: &Bookmark, through: OutcomeNumber) -> Option<Unproved> {
        // An older client keeps no hash of opens.
        let hash = bookmark.trail.opens.filter(|_| !planted!("list-believes-its-date"))?;
        let row = self.row(Search { state: self, bookmark }.fork()?.at);
        let after = self.saved.recovery.continuity.past_holes(through);
        let from_ms = match self.saved.opens.passed_by(hash, row.number) {
            None if after < row.inherited => Some(row.first_ms),
            None => self.date_of_opens_after(after),
            exact => exact,
        };
        Some(Unproved { from_ms, after, first_ms: row.first_ms })
    }

    /// Hashes do not say when two histories have parted, so then all of that generation may be new.
    fn located(&self, bookmark: &Bookmark, has_parted: bool) -> Located {
        let search = Search { state: self, bookmark };
        let fork = search.fork();
        let gap = if has_parted { Some(GapCause::Loss) } else { search.gap(fork.as_ref()) };
        let mut located = Located { gap, ..Located::default() };
        if let Some(Fork { at, position, .. }) = fork {
            let row = self.row(at);
            let until_ms = if has_parted { row.first_ms } else { Millis::MAX };
            located.shared_ms = row.shared_ms(position.term, position.time_ms).min(until_ms);
            if located.shared_ms > 0 {
                located.generations = search.generations_from(at);
            }
            located.from_ms =
                search.after(at).map(|it| it.first_ms).fold(located.shared_ms, u64::min);
        }
        located
    }
}

/// The first opens, in the last generation of both, that no hash proves a reader to have passed.
struct Unproved {
    /// The date of those opens, unless only the archive has it, in the row that follows the outcome `after`.
    from_ms: Option<Millis>,
    after: OutcomeNumber,
    /// That generation's first date.
    first_ms: Millis,
}

/// An answer that has yet to allow for what has left the archive.
pub(super) struct Page {
    located: Located,
    /// The answer instead, if the archive has another hash at this rung.
    unless: Option<(Rung, Located)>,
    unproved: Option<Unproved>,
    shelf: Shelf,
    recall: Recall,
    trims: KnownTrims,
}

impl Page {
    pub fn finish(&self, windows: &mut Windows, archive: &impl ArchiveReader) -> Answer {
        let mut located = match &self.unless {
            Some((rung, it)) if windows.contradict(*rung, &self.shelf, archive)? => it.clone(),
            _ => self.located.clone(),
        };
        let dropped_ms = self.trims.dropped(&self.recall, archive)?.map(|it| it.date_ms);
        if archive.lost().is_some_and(|it| it.until_ms >= located.from_ms) {
            located.gap = Some(GapCause::Loss);
        } else if dropped_ms >= Some(located.from_ms) && located.gap != Some(GapCause::Loss) {
            located.gap = Some(GapCause::Retention);
        }
        // This comes last, since to list an item again is no sign that one is missing.
        if let Some(Unproved { from_ms, after, first_ms }) = self.unproved {
            let from_ms = match from_ms {
                Some(from_ms) => from_ms,
                None => windows.date_of_opens_after(after, &self.shelf, archive)?,
            };
            located.shared_ms = located.shared_ms.min(from_ms.max(first_ms));
            located.from_ms = located.from_ms.min(located.shared_ms);
        }
        Ok(Reply::Located(located.into()))
    }
}
