//! Where a bookmark lies in the shard's [lineage](crate::state::lineage). Feeds, watches and exports all resume by this.

use crate::state::lineage::Row;
use crate::state::retention::Recall;
use crate::state::trims::KnownTrims;
use crate::state::{Answering, ArchiveReader, OutcomeNumber, ShardState};
use quorate_protocol::reply::GapCause;
use quorate_protocol::stream::{Bookmark, Located, Position, Start, Tag};
use quorate_protocol::{Answer, Generation, Reply};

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
}

/// Only what opened in one of these generations is surely from after a reader's start.
pub(super) struct Fence {
    pub tag: Tag,
    pub generations: Vec<Generation>,
}

struct Search<'a> {
    state: &'a ShardState,
    bookmark: &'a Bookmark,
}

impl Search<'_> {
    /// A bookmark of 0.7.0 has only its generation's number, which a lost generation may have had before.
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
        let is_whole = end == own && self.state.row(at).holds(term, number);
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
            Some(&Fork { at, is_whole: true, .. }) if !self.after(at).any(|it| it.follows_loss) => {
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
        let (search, trail) = (Search { state: self, bookmark }, &bookmark.trail);
        let fork = search.fork();
        let is_whole = fork.as_ref().is_some_and(|it| it.is_whole);
        let shared = fork.as_ref().map_or(0, |Fork { at, position, .. }| {
            self.row(*at).shared(position.term, position.number)
        });
        // A reader that has lost nothing has outlived a generation that is not found.
        let find = |tag| search.find(tag).or(is_whole.then_some(0));
        let start = trail.start.and_then(|Start { tag, number }| {
            let (row, number) = (self.row(find(tag)?), number.min(bookmark.number));
            let is_kept = number <= shared.max(row.shared(bookmark.term, number));
            is_kept.then_some(Start { tag: row.tag, number })
        });
        // Not at the fork: the shard may have returned to a branch that is older than the start.
        let present = self.lineage().len() - 1;
        let fence = match trail.start.is_some() && start.is_none() {
            true => Some(present),
            false => trail.fence.map(|tag| find(tag).unwrap_or(present)),
        };
        Resumption {
            number: shared.max(start.map_or(0, |it| it.number)),
            gap: search.gap(fork.as_ref()),
            start,
            fence: fence.map(|at| Fence {
                tag: self.row(at).tag,
                generations: search.generations_from(at),
            }),
        }
    }

    /// Where to list from, for all that has opened since `bookmark`.
    pub(in crate::state) fn locate(&self, bookmark: &Bookmark) -> Answering {
        let search = Search { state: self, bookmark };
        let fork = search.fork();
        let mut located = Located { gap: search.gap(fork.as_ref()), ..Located::default() };
        if let Some(Fork { at, position, .. }) = fork {
            located.shared_ms = self.row(at).shared_ms(position.term, position.time_ms);
            if located.shared_ms > 0 {
                located.generations = search.generations_from(at);
            }
            located.from_ms =
                search.after(at).map(|it| it.first_ms).fold(located.shared_ms, u64::min);
        }
        let page = Page { located, recall: self.recall(), trims: self.known_trims() };
        self.hand_to_reader(super::Page::Located(page.into()), 0)
    }
}

/// An answer that has yet to allow for what has left the archive.
pub(super) struct Page {
    located: Located,
    recall: Recall,
    trims: KnownTrims,
}

impl Page {
    pub fn finish(&self, archive: &impl ArchiveReader) -> Answer {
        let mut located = self.located.clone();
        let dropped_ms = self.trims.dropped(&self.recall, archive)?.map(|it| it.date_ms);
        if archive.lost().is_some_and(|it| it.until_ms >= located.from_ms) {
            located.gap = Some(GapCause::Loss);
        } else if dropped_ms >= Some(located.from_ms) && located.gap != Some(GapCause::Loss) {
            located.gap = Some(GapCause::Retention);
        }
        Ok(Reply::Located(located.into()))
    }
}
