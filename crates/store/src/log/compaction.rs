//! Rewrites a sealed segment without its old states and the entries that are no longer kept, or with
//! the labels that it lacks.

use super::Rewrite;
use super::label::LABEL_BYTES;
use super::sealed::Sealed;
use super::write::encode_empty_head;
use crate::files::{Dir, FileName};
use crate::{Error, GroupId};
use std::ops::Range;

/// What a rewrite is to free.
#[derive(Clone, Copy)]
pub enum Cause {
    /// The entries of groups that have let the segment go, if those are most of the segment.
    Retention,
    /// Superseded states, if those are most of the segment.
    OldStates,
    /// The entries of groups that are gone. The caller has weighed those.
    Desertion,
    /// Nothing. The segment has no labels, and gets them.
    Labels,
}

pub struct Compaction {
    pub segment: u64,
    /// For each group, a range that includes all the entries that it keeps there.
    kept: Vec<(GroupId, Range<u64>)>,
    cause: Cause,
    rewrite: Option<Rewrite>,
}

impl Compaction {
    pub fn new(segment: u64, kept: Vec<(GroupId, Range<u64>)>, cause: Cause) -> Self {
        Self { segment, kept, cause, rewrite: None }
    }

    /// Keeps every entry that the seal lists, so the new file stands for the old whatever is trimmed or copied later.
    pub fn for_labels(segment: u64) -> Self {
        Self::new(segment, Vec::new(), Cause::Labels)
    }

    /// Whether the next step puts the new file in place of the old.
    pub fn is_written(&self) -> bool {
        self.rewrite.as_ref().is_some_and(Rewrite::is_complete)
    }

    /// Does a little work, and says whether that was the last.
    pub fn step(&mut self, dir: &Dir) -> Result<bool, Error> {
        let name = FileName::Segment(self.segment);
        match &mut self.rewrite {
            None => {
                self.rewrite = self.plan(&Sealed::open(dir.open(name)?)?)?;
                Ok(self.rewrite.is_none())
            }
            Some(rewrite) if rewrite.is_complete() => rewrite.install(dir).map(|()| true),
            Some(rewrite) if rewrite.can_copy() => rewrite.copy(dir).map(|()| false),
            Some(_) => Err(dir.damaged(name, "an entry is corrupt")),
        }
    }

    fn plan(&self, sealed: &Sealed) -> Result<Option<Rewrite>, Error> {
        if let Cause::Labels = self.cause {
            return Ok(Some(Rewrite::new(self.segment, sealed.ranges())));
        }
        let (mut ranges, mut bytes) = (Vec::new(), 0);
        for (group, held) in sealed.ranges() {
            let Some((_, kept)) = self.kept.iter().find(|(id, _)| *id == group) else { continue };
            let end = held.end.min(kept.end);
            let start = held.start.max(kept.start).min(end);
            if start < end {
                let locations = sealed.locations(group, start, end - start)?;
                bytes += locations.iter().map(|it| LABEL_BYTES + u64::from(it.len)).sum::<u64>();
            }
            ranges.push((group, start..end));
        }
        let is_most = 2 * bytes + (encode_empty_head(self.segment).len() as u64) < sealed.start();
        let is_worth_it = match self.cause {
            Cause::Retention => is_most && ranges.len() < sealed.ranges().count(),
            Cause::OldStates => is_most,
            Cause::Desertion | Cause::Labels => true,
        };
        Ok(is_worth_it.then(|| Rewrite::new(self.segment, ranges.into_iter())))
    }
}
