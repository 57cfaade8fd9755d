//! The store's part in copying history from peers. See [`crate::backfill`].

use super::{Background, Store};
use crate::backfill::{Content, Draft, Lack, Piece, Step};
use crate::catalog::{Change, Group};
use crate::job::Work;
use crate::repair::STEP_BYTES;
use crate::{Error, GroupId, Want, unless_damaged};

/// What has been copied of one group since its catalog last changed.
#[derive(Default)]
pub(super) struct Backfill {
    draft: Option<Draft>,
    /// A piece that has come, and waits for the background lane.
    supplied: Option<Content>,
    /// The oldest entry that a lender had.
    first_index: Option<u64>,
    /// The base and the first entry that the draft was begun under.
    under: Standing,
}

type Standing = (Option<u64>, Option<u64>, u64);

fn standing(group: &Group) -> Standing {
    (group.base.map(|base| base.number), group.missing_runs_through, group.indexes().start)
}

impl Store {
    /// False from [`Store::install_base`] until the history before that base has been copied.
    pub fn is_whole(&self, group: GroupId) -> bool {
        self.group(group).is_none_or(|group| group.missing_runs_through.is_none())
    }

    /// Whether it would be whole after a power cut too.
    pub fn is_durably_whole(&self, group: GroupId) -> bool {
        self.is_whole(group) && self.whole_from.get(&group).is_none_or(|it| *it <= self.durable())
    }

    /// The archive has every run after this index.
    pub fn missing_runs_through(&self, group: GroupId) -> u64 {
        self.group(group).and_then(|group| group.missing_runs_through).unwrap_or(0)
    }

    /// About how many entries the group has yet to copy: at least one, unless it is whole.
    pub fn missing_entries(&self, id: GroupId) -> u64 {
        let Some(group) = self.group(id).filter(|_| !self.is_whole(id)) else { return 0 };
        let backfill = self.backfills.get(&id);
        let first = backfill.and_then(|it| it.first_index).unwrap_or(1);
        let drafted = backfill.and_then(|it| it.draft.as_ref()).map_or(0, Draft::entries);
        group.indexes().start.saturating_sub(first + drafted).max(1)
    }

    /// What to ask a peer's [`Store::lend`] for next, unless the group is whole or is writing the last
    /// answer. Bring the new answer to [`Store::supply`].
    pub fn want_of_history(&self, id: GroupId) -> Option<Want> {
        let (group, backfill) = (self.group(id)?, self.backfills.get(&id));
        let is_writing = matches!(self.background, Some(Background::Backfilling(it)) if it == id)
            || backfill.is_some_and(|it| it.supplied.is_some());
        (!is_writing).then_some(Want::History(
            Lack {
                base: group.base?.index,
                runs_through: group.missing_runs_through?,
                entries_before: group.indexes().start,
                // A busy group's entries are a few times larger than the average.
                segment_entries: self.options.segment_entries.div_ceil(4) as u64,
                cursor: backfill.and_then(|it| it.draft.as_ref()).map(Draft::cursor),
                same_through: 0,
            }
            .into(),
        ))
    }

    /// Durably copies a group that this store lacks, with all the history that `from` has of it. It blocks.
    pub fn copy_group(&mut self, from: &Self, id: GroupId) -> Result<(), Error> {
        if let Some(checkpoint) = from.recover(id)?.checkpoint {
            self.install_base(id, checkpoint.index, checkpoint.bytes);
        }
        while self.last_index(id) < from.last_index(id) {
            for entry in from.read(id, self.last_index(id) + 1, STEP_BYTES as usize)? {
                self.append(id, self.last_index(id) + 1, &entry);
            }
            self.flush()?;
        }
        self.set_state(id, from.state(id));
        self.flush()?;
        while let Some(want) = self.want_of_history(id)
            && let Some(whole) = want.within(u64::MAX)
            && self.supply(id, &want, from.lend(id, &whole).run())
        {
            self.flush()?;
        }
        Ok(())
    }

    pub(super) fn supply_history(&mut self, id: GroupId, want: &Want, piece: Piece) -> bool {
        let Some(group) = self.group(id) else { return false };
        if self.want_of_history(id).as_ref() != Some(want) {
            return false;
        }
        let (under, until, number) =
            (standing(group), group.indexes().start, self.new_file_number());
        let backfill = self.backfills.entry(id).or_default();
        if !backfill.draft.as_ref().is_some_and(|draft| draft.is_continued_by(&piece.content)) {
            let draft = Draft::begin(id, number, &piece.content, until);
            if draft.is_none() && !matches!(piece.content, Content::Step(_)) {
                return false;
            }
            self.garbage.discard(std::mem::replace(&mut backfill.draft, draft).map(|it| it.name));
        }
        (backfill.supplied, backfill.first_index) = (Some(piece.content), Some(piece.first_index));
        backfill.under = under;
        true
    }

    pub(super) fn place_backfill(&mut self) -> Option<(Background, Work)> {
        loop {
            let (&id, backfill) =
                self.backfills.iter_mut().find(|(_, it)| it.supplied.is_some())?;
            match (backfill.supplied.take()?, backfill.draft.take()) {
                (Content::Step(step), _) => self.take_step(id, step),
                (content, draft) => {
                    let draft = draft.expect("a file's content has a draft").into();
                    return Some((Background::Backfilling(id), Work::Backfill(draft, content)));
                }
            }
        }
    }

    pub(super) fn finish_backfill(
        &mut self,
        draft: Draft,
        result: Result<Option<Step>, Error>,
    ) -> Result<(), Error> {
        let Some(Background::Backfilling(id)) = self.background.take() else {
            panic!("the job is another store's");
        };
        match (result, self.backfills.get_mut(&id)) {
            (Ok(None), Some(backfill)) => backfill.draft = Some(draft),
            (Ok(Some(step)), Some(_)) => self.take_step(id, step),
            // The file did not fit, or its group was dropped or trimmed meanwhile.
            (result, _) => {
                self.garbage.discard([draft.name]);
                unless_damaged(result)?;
            }
        }
        Ok(())
    }

    /// Stages a step of the copy. One that does not fit comes from a faulty peer, and is asked for again.
    fn take_step(&mut self, id: GroupId, step: Step) {
        if self.group(id).is_some_and(|group| group.admits(&step)) {
            let first_index = self.backfills.get(&id).and_then(|it| it.first_index);
            self.stage(id, Change::Backfill(step));
            if let Some(group) = self.group(id).filter(|_| !self.is_whole(id)) {
                let under = standing(group);
                self.backfills.insert(id, Backfill { first_index, under, ..Backfill::default() });
            }
        }
    }

    /// Lets go of a copy whose group has changed under it.
    pub(super) fn prune_backfill(&mut self, id: GroupId) {
        let now = self.group(id).map(standing);
        if self.backfills.get(&id).is_some_and(|backfill| Some(backfill.under) != now) {
            let draft = self.backfills.remove(&id).and_then(|backfill| backfill.draft);
            self.garbage.discard(draft.map(|draft| draft.name));
        }
    }
}
