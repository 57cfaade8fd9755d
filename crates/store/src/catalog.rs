//! What the store holds and where, as the result of applying log records in order.
//!
//! Staging and recovery call the same [`Catalog::apply`], so they cannot disagree. Each segment starts
//! with a copy of the groups, so recovery replays one segment however long the history is. The lists that
//! grow with the history are left out of that copy once there is a [roll](crate::roll).

use crate::archive::Volume;
use crate::backfill::{CopiedSegment, FIRST_COPIED_SEGMENT, Step};
use crate::files::{FileName, encode};
use crate::log::Location;
use crate::marks::Marks;
use crate::roll::{RollFile, Rolls};
use crate::{GroupId, MAX_STATE_BYTES, Shelved};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

/// Leaves room to count past any index without overflow.
const MAX_INDEX: u64 = 1 << 62;

/// A change to one group.
#[derive(Debug, Serialize, Deserialize)]
pub enum Change {
    Append {
        index: u64,
        location: Location,
    },
    Truncate {
        from: u64,
    },
    SetState(Vec<u8>),
    /// Adds a checkpoint after the oldest `keep`, and the volume that took its run.
    Checkpoint {
        new: CheckpointFile,
        keep: usize,
        volume: Option<Volume>,
    },
    /// Drops runs up to an index. `base` names a checkpoint and the segment of the entry after it.
    Trim {
        runs_through: u64,
        base: Option<(u64, u64)>,
    },
    InstallBase(CheckpointFile),
    Drop,
    /// Puts a repaired file in place of a damaged one, or only removes that.
    ReplaceCheckpoint {
        number: u64,
        with: Option<CheckpointFile>,
    },
    ReplaceVolume {
        number: u64,
        with: Option<Volume>,
    },
    /// Notes that the history before a base that was just installed is still to be copied.
    AwaitHistory,
    Backfill(Step),
    /// Names the roll for the heads to come. It concerns no group.
    Roll(RollFile),
    /// Notes that the archive may reach back before the base. Only level 8 writes it.
    Shelve(Shelved),
    /// Makes a [hollow](CheckpointFile::is_hollow) checkpoint the base. Only level 9 writes it.
    BeginAfter(CheckpointFile),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckpointFile {
    pub number: u64,
    pub size: u64,
    pub index: u64,
    pub time_ms: u64,
    pub oldest_needed_index: u64,
}

impl CheckpointFile {
    /// The time of a checkpoint that came from a peer. History is never dropped on its account.
    pub const UNDATED: u64 = u64::MAX;

    pub fn is_dated(&self) -> bool {
        self.time_ms != Self::UNDATED
    }

    /// Whether it has no state, and only says where a log begins. The newest checkpoint is never hollow.
    pub fn is_hollow(&self) -> bool {
        self.size == 0
    }
}

/// Consecutive sealed segments that each continue a group's log where the one before left off.
///
/// Within a span an entry is found by bisecting the segments' own indexes, so a busy group needs one
/// span for its whole history. A span ends where the next begins.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub first_index: u64,
    pub segments: RangeInclusive<u64>,
    /// Whether the span's last entries were truncated, so that no later segment continues it.
    cut: bool,
}

/// The lists that grow with history are shared with snapshots, and copied if they change meanwhile.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Group {
    pub state: Vec<u8>,
    pub last_index: u64,
    pub spans: Arc<Vec<Span>>,
    /// The checkpoint that stands for the entries that are gone.
    pub base: Option<CheckpointFile>,
    /// The checkpoints after the base, oldest first.
    pub checkpoints: Vec<CheckpointFile>,
    pub volumes: Arc<Vec<Volume>>,
    /// The oldest entries, in consecutive segments that were copied from peers.
    #[serde(skip)]
    pub copied: Arc<Vec<CopiedSegment>>,
    /// Set until the history is whole: the runs up to this index are among what is still to be copied.
    #[serde(skip)]
    pub missing_runs_through: Option<u64>,
    /// How far back the archive reaches, if that may be before the base. Only a group that is whole has this.
    #[serde(skip)]
    pub shelved: Option<Shelved>,
}

/// The fields of groups that format 1 did not have. They follow the rest, if there are any.
type Additions = Vec<(GroupId, Arc<Vec<CopiedSegment>>, Option<u64>)>;

/// Encodes the groups, then their `Additions`, the marks and the shelved groups. Empty lists at the end are left out.
pub fn encode_catalog(Catalog { groups, marks, .. }: &Catalog) -> Vec<u8> {
    let additions = groups.iter().map(|(id, it)| (*id, it.copied.clone(), it.missing_runs_through));
    let additions: Additions = additions.filter(|it| !it.1.is_empty() || it.2.is_some()).collect();
    let shelved = encode_shelved(groups);
    match (additions.is_empty(), marks.is_empty() && shelved.is_empty()) {
        (true, true) => encode(groups),
        (false, true) => encode(&(groups, additions)),
        (_, false) => [encode(&(groups, additions, marks)), shelved].concat(),
    }
}

/// Encodes the shelved groups. Gives no bytes if there are none.
pub fn encode_shelved(groups: &Groups) -> Vec<u8> {
    let shelved = Vec::from_iter(groups.iter().filter_map(|(id, it)| Some((id, it.shelved?))));
    if shelved.is_empty() { Vec::new() } else { encode(&shelved) }
}

pub fn decode_shelved(bytes: &[u8], groups: &mut Groups) -> postcard::Result<()> {
    for (id, shelved) in take_if_any::<Vec<(GroupId, Shelved)>>(bytes)?.0 {
        groups.entry(id).or_default().shelved = Some(shelved);
    }
    Ok(())
}

fn take_if_any<T: Default + DeserializeOwned>(bytes: &[u8]) -> postcard::Result<(T, &[u8])> {
    if bytes.is_empty() { Ok((T::default(), bytes)) } else { postcard::take_from_bytes(bytes) }
}

pub fn decode_catalog(bytes: &[u8]) -> postcard::Result<Catalog> {
    let (mut groups, rest) = postcard::take_from_bytes::<Groups>(bytes)?;
    let (additions, rest) = take_if_any::<Additions>(rest)?;
    for (id, copied, missing_runs_through) in additions {
        let group = groups.entry(id).or_default();
        (group.copied, group.missing_runs_through) = (copied, missing_runs_through);
    }
    let (marks, rest) = take_if_any(rest)?;
    decode_shelved(rest, &mut groups)?;
    Ok(Catalog { groups, marks, ..Catalog::default() })
}

/// A group's entries in the tail segment.
#[derive(Clone)]
pub struct Extent {
    pub first_index: u64,
    pub locations: Arc<Vec<Location>>,
}

pub type Groups = BTreeMap<GroupId, Group>;
pub type Extents = BTreeMap<GroupId, Extent>;

#[derive(Clone, Default)]
pub struct Catalog {
    pub groups: Groups,
    pub tail: Extents,
    /// The marks of the files that the store has inherited, which tell them from a peer's of the same name.
    pub marks: Arc<Marks>,
    pub rolls: Option<Rolls>,
    /// Whether the catalog was read from a head without its roll, so that the lists lack all that came before that
    /// head.
    pub is_outline: bool,
    /// Files that a group has let go. Another group may still need a segment among them.
    released: Vec<FileName>,
    /// The files with a mark that were taken from `released` since the last seal.
    released_with_marks: Vec<FileName>,
}

impl Group {
    /// A copy of the group without the lists that grow with its history.
    pub fn outline(&self) -> Self {
        let (spans, volumes, copied) = Default::default();
        Self { spans, volumes, copied, ..self.clone() }
    }

    pub fn first_index(&self) -> u64 {
        self.base.map_or(1, |base| base.index + 1)
    }

    /// The entries that can be read.
    pub fn indexes(&self) -> Range<u64> {
        let copied = self.copied.first().filter(|_| self.missing_runs_through.is_some());
        copied.map_or(self.first_index(), |oldest| oldest.indexes.start)..self.last_index + 1
    }

    pub fn newest_checkpoint(&self) -> Option<CheckpointFile> {
        self.checkpoints.last().copied().or(self.base)
    }

    pub fn files(&self) -> impl Iterator<Item = FileName> {
        let shared = self.spans.iter().flat_map(|span| span.segments.clone());
        shared.map(FileName::Segment).chain(self.own_files())
    }

    /// The files in which no other group has a share.
    fn own_files(&self) -> impl Iterator<Item = FileName> {
        let checkpoints = self.base.iter().chain(&self.checkpoints);
        (self.copied.iter().map(|segment| FileName::Segment(segment.number)))
            .chain(checkpoints.map(|checkpoint| FileName::Checkpoint(checkpoint.number)))
            .chain(self.volumes.iter().map(|volume| FileName::Volume(volume.number)))
    }

    fn validate(&self, tail: u64) -> Result<(), &'static str> {
        require(self.last_index < MAX_INDEX, "the index is too large")?;
        let checkpoints = self.base.iter().chain(&self.checkpoints).map(|file| file.index);
        let indexes = checkpoints.chain([self.last_index + 1]);
        require(indexes.is_sorted_by(|a, b| a < b), "checkpoints are out of order")?;
        let mut copied = self.copied.iter().map(|segment| &segment.indexes);
        let is_chain = copied.clone().is_sorted_by(|a, b| a.end == b.start);
        let is_within = |it: &Range<u64>| !it.is_empty() && it.end <= self.last_index + 1;
        require(is_chain && copied.all(is_within), "copied segments are out of order")?;
        let mut free = 0;
        self.spans.iter().try_for_each(|span| {
            let (first, last) = span.segments.clone().into_inner();
            require(free <= first && first <= last && last < tail, "segments are out of order")?;
            free = last + 1;
            Ok(())
        })
    }

    /// The position of the span that includes a segment.
    pub fn span_with(&self, segment: u64) -> Option<usize> {
        let later = self.spans.partition_point(|span| *span.segments.end() < segment);
        self.spans.get(later).is_some_and(|span| span.segments.contains(&segment)).then_some(later)
    }

    /// The entries that it reads from a segment that was copied from a peer.
    pub fn copied_into(&self, segment: u64) -> Option<Range<u64>> {
        // Segments were copied, and so numbered, from the newest to the oldest.
        let at = self.copied.binary_search_by(|it| segment.cmp(&it.number)).ok()?;
        let Range { start, end } = self.copied[at].indexes;
        Some(start.max(self.indexes().start)..end)
    }

    /// Whether this is a next step in copying its history.
    pub fn admits(&self, step: &Step) -> bool {
        let (Some(runs_through), Some(base)) = (self.missing_runs_through, self.base) else {
            return false;
        };
        let first = self.indexes().start;
        match step {
            Step::Volume { after, .. } | Step::NoRunsAfter(after) => *after < runs_through,
            Step::NoOlderRuns | Step::WholeFromBase => true,
            // Entries and checkpoints never reach further back than the archive.
            Step::Segment(CopiedSegment { indexes, .. }) => {
                indexes.end == first && (runs_through + 1..first).contains(&indexes.start)
            }
            Step::Base(older) => {
                (runs_through..base.index).contains(&older.index) && first <= older.index + 1
            }
            Step::WholeFromStart => first == 1,
            Step::WholeFromShelf(_) => runs_through == 0,
        }
    }

    fn backfill(&mut self, step: Step, released: &mut Vec<FileName>) {
        match step {
            Step::Volume { mut volume, after } => {
                let through = self.missing_runs_through.replace(after);
                volume.last_index = volume.last_index.min(through.unwrap_or(0));
                Arc::make_mut(&mut self.volumes).insert(0, volume);
            }
            Step::NoOlderRuns => self.missing_runs_through = Some(0),
            Step::NoRunsAfter(after) => self.missing_runs_through = Some(after),
            Step::Segment(segment) => Arc::make_mut(&mut self.copied).insert(0, segment),
            Step::Base(older) => drop(self.checkpoints.splice(..0, self.base.replace(older))),
            Step::WholeFromBase => self.forgo_history_before_base(released),
            Step::WholeFromShelf(shelved) => {
                self.forgo_history_before_base(released);
                self.shelved = Some(shelved);
            }
            Step::WholeFromStart => {
                self.checkpoints.splice(..0, self.base.take());
                self.missing_runs_through = None;
            }
        }
    }

    fn forgo_history_before_base(&mut self, released: &mut Vec<FileName>) {
        let unneeded = self.copied.partition_point(|it| it.indexes.end <= self.first_index());
        let unneeded = Arc::make_mut(&mut self.copied).drain(..unneeded);
        released.extend(unneeded.map(|segment| FileName::Segment(segment.number)));
        self.missing_runs_through = None;
    }

    fn release_segments_before(&mut self, segment: u64, released: &mut Vec<FileName>) {
        let spans = Arc::make_mut(&mut self.spans);
        for span in spans.iter_mut() {
            let (first, last) = span.segments.clone().into_inner();
            released.extend((first..=last).take_while(|n| *n < segment).map(FileName::Segment));
            span.segments = first.max(segment)..=last;
        }
        spans.retain(|span| !span.segments.is_empty());
    }
}

fn release_checkpoints(
    released: &mut Vec<FileName>,
    files: impl IntoIterator<Item = CheckpointFile>,
) {
    released.extend(files.into_iter().map(|file| FileName::Checkpoint(file.number)));
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), &'static str> {
    if holds { Ok(()) } else { Err(otherwise) }
}

impl Catalog {
    pub fn in_outline(groups: Groups, rolls: Rolls) -> Self {
        Self { groups, rolls: Some(rolls), is_outline: true, ..Self::default() }
    }

    /// Whether both show the store at the same point of its log.
    pub fn is_same_as(&self, other: &Self) -> bool {
        let outline = |it: &Self| {
            Groups::from_iter(it.groups.iter().map(|(id, group)| (*id, group.outline())))
        };
        self.rolls.map(|it| it.changes) == other.rolls.map(|it| it.changes)
            && match self.is_outline || other.is_outline {
                true => outline(self) == outline(other),
                false => self.groups == other.groups,
            }
    }

    /// Fails if this cannot be the catalog at the start of `segment`.
    pub fn validate(&self, segment: u64) -> Result<(), &'static str> {
        self.groups.values().try_for_each(|group| group.validate(segment))
    }

    /// Every file that it needs, once each, and in order. Groups share their segments, so this takes no
    /// longer for many groups than for one.
    pub fn files(&self) -> impl Iterator<Item = FileName> + use<> {
        let spans = self.groups.values().flat_map(|group| group.spans.iter());
        let mut shared = Vec::from_iter(spans.map(|span| span.segments.clone().into_inner()));
        shared.sort_unstable();
        let mut next = 0;
        let shared = shared.into_iter().flat_map(move |(first, last)| {
            let first = first.max(next);
            next = next.max(last + 1);
            (first..=last).map(FileName::Segment)
        });
        let rolls = self.rolls.into_iter().flat_map(Rolls::files).flat_map(RollFile::names);
        let mut own = Vec::from_iter(self.groups.values().flat_map(Group::own_files).chain(rolls));
        own.sort_unstable();
        own.dedup();
        shared.chain(own)
    }

    /// The roll of which the file `name` is a copy, if that roll is needed.
    pub fn roll(&self, name: FileName) -> Option<RollFile> {
        self.rolls?.files().find(|file| file.names().any(|it| it == name))
    }

    /// Changes the rolls, and releases the one that is then left out, if any.
    fn change_rolls(&mut self, rolls: Rolls) {
        let old = self.rolls.replace(rolls).into_iter().flat_map(Rolls::files);
        let gone = old.filter(|old| rolls.files().all(|it| it != *old));
        self.released.extend(gone.flat_map(RollFile::names));
    }

    /// Applies a change, or says which rule it breaks.
    pub fn apply(&mut self, id: GroupId, change: &Change) -> Result<(), &'static str> {
        if let Change::Roll(newest) = *change {
            let first = Rolls { newest, of_head: None, of_head_before: None, changes: 0 };
            self.change_rolls(Rolls { newest, ..self.rolls.unwrap_or(first) });
        }
        if let Some(rolls) = &mut self.rolls {
            rolls.changes += u64::from(!matches!(change, Change::Append { .. }));
        }
        self.apply_to_group(id, change)
    }

    fn apply_to_group(&mut self, id: GroupId, change: &Change) -> Result<(), &'static str> {
        let group = match change {
            Change::Roll(_) => return Ok(()),
            // An outline lacks that volume, and the change concerns nothing else.
            Change::ReplaceVolume { .. } if self.is_outline => return Ok(()),
            _ => self.groups.entry(id).or_default(),
        };
        match *change {
            Change::Roll(_) => unreachable!("it concerns no group"),
            Change::Append { index, location } => {
                require(index == group.last_index + 1, "an entry would leave a gap")?;
                group.last_index = index;
                let empty = || Extent { first_index: index, locations: Arc::default() };
                Arc::make_mut(&mut self.tail.entry(id).or_insert_with(empty).locations)
                    .push(location);
            }
            Change::Truncate { from } => {
                let checkpointed = group.newest_checkpoint().map_or(0, |newest| newest.index);
                require(from > checkpointed, "a checkpointed entry would be replaced")?;
                require(from <= group.last_index, "there is nothing to truncate")?;
                group.last_index = from - 1;
                let tail_start = self.tail.get(&id).map_or(u64::MAX, |tail| tail.first_index);
                match self.tail.get_mut(&id) {
                    Some(tail) if from > tail_start => {
                        Arc::make_mut(&mut tail.locations).truncate((from - tail_start) as usize);
                    }
                    _ => drop(self.tail.remove(&id)),
                }
                if from < tail_start {
                    let spans = Arc::make_mut(&mut group.spans);
                    while let Some(span) = spans.pop_if(|span| span.first_index >= from) {
                        self.released.extend(span.segments.map(FileName::Segment));
                    }
                    if let Some(span) = spans.last_mut() {
                        span.cut = true;
                    }
                }
            }
            Change::SetState(ref state) => {
                require(state.len() <= MAX_STATE_BYTES, "the state is too large")?;
                group.state.clone_from(state);
            }
            Change::Checkpoint { new, keep, ref volume } => {
                let newer = group.newest_checkpoint().is_none_or(|old| old.index < new.index);
                require(newer, "checkpoints are out of order")?;
                require(new.index <= group.last_index, "a checkpoint is ahead of the log")?;
                require(keep <= group.checkpoints.len(), "a kept checkpoint does not exist")?;
                release_checkpoints(&mut self.released, group.checkpoints.drain(keep..));
                group.checkpoints.push(new);
                if let Some(volume) = volume {
                    let volumes = Arc::make_mut(&mut group.volumes);
                    volumes.pop_if(|last| last.number == volume.number);
                    volumes.push(volume.clone());
                }
            }
            Change::Trim { runs_through, base } => {
                let old = Arc::make_mut(&mut group.volumes)
                    .extract_if(.., |volume| volume.last_index <= runs_through);
                self.released.extend(old.map(|volume| FileName::Volume(volume.number)));
                if let Some((index, first_segment)) = base {
                    let older = group.checkpoints.iter().position(|file| file.index == index);
                    let older = older.ok_or("the new base is not a checkpoint")?;
                    release_checkpoints(&mut self.released, group.checkpoints.drain(..older));
                    let old_base = group.base.replace(group.checkpoints.remove(0));
                    release_checkpoints(&mut self.released, old_base);
                    group.release_segments_before(first_segment, &mut self.released);
                    group.forgo_history_before_base(&mut self.released);
                }
            }
            Change::BeginAfter(base) => {
                let older = group.checkpoints.partition_point(|file| file.index <= base.index);
                require(older < group.checkpoints.len(), "no checkpoint would have a state")?;
                require(base.index >= group.first_index(), "the log would begin earlier")?;
                release_checkpoints(&mut self.released, group.checkpoints.drain(..older));
                release_checkpoints(&mut self.released, group.base.replace(base));
                group.forgo_history_before_base(&mut self.released);
            }
            Change::InstallBase(base) => {
                require(base.index < MAX_INDEX, "the index is too large")?;
                self.released.extend(group.files());
                self.tail.remove(&id);
                let state = std::mem::take(&mut group.state);
                *group =
                    Group { state, last_index: base.index, base: Some(base), ..Group::default() };
            }
            Change::Drop => {
                self.released.extend(group.files());
                self.tail.remove(&id);
                self.groups.remove(&id);
            }
            Change::ReplaceCheckpoint { number, with } => {
                let is_within = with.is_none_or(|new| new.index <= group.last_index);
                require(is_within, "a checkpoint is ahead of the log")?;
                if let Some(base) = group.base.as_mut().filter(|base| base.number == number) {
                    *base = with.ok_or("the base would be lost")?;
                } else {
                    let at = group.checkpoints.iter().position(|file| file.number == number);
                    let at = at.ok_or("a replaced checkpoint does not exist")?;
                    group.checkpoints.splice(at..=at, with);
                }
                self.released.push(FileName::Checkpoint(number));
            }
            Change::ReplaceVolume { number, ref with } => {
                let at = group.volumes.iter().position(|volume| volume.number == number);
                let at = at.ok_or("a replaced volume does not exist")?;
                Arc::make_mut(&mut group.volumes).splice(at..=at, with.clone());
                self.released.push(FileName::Volume(number));
            }
            Change::AwaitHistory => {
                group.missing_runs_through = Some(group.base.ok_or("there is no base")?.index);
                group.shelved = None;
            }
            Change::Shelve(shelved) => group.shelved = Some(shelved),
            Change::Backfill(ref step) => {
                require(self.is_outline || group.admits(step), "history was copied out of order")?;
                group.backfill(step.clone(), &mut self.released);
            }
        }
        Ok(())
    }

    /// Records that the tail is now the sealed segment `segment`, and returns its index.
    pub fn seal(&mut self, segment: u64) -> Extents {
        self.released.push(FileName::Segment(segment));
        let extents = std::mem::take(&mut self.tail);
        for (id, extent) in &extents {
            let group = self.groups.get_mut(id).expect("an extent goes when its group goes");
            if group.first_index() > group.last_index {
                continue;
            }
            let spans = Arc::make_mut(&mut group.spans);
            match spans.last_mut() {
                Some(span) if !span.cut && span.segments.end() + 1 == segment => {
                    span.segments = *span.segments.start()..=segment;
                }
                _ => spans.push(Span {
                    first_index: extent.first_index,
                    segments: segment..=segment,
                    cut: false,
                }),
            }
        }
        self.forget_marks();
        if let Some(rolls @ Rolls { newest, of_head, .. }) = self.rolls {
            self.change_rolls(Rolls { of_head: Some(newest), of_head_before: of_head, ..rolls });
        }
        extents
    }

    /// Forgets the marks of the files that are no longer needed. It looks only at those that have been let
    /// go, and at the last inherited segment, which got its mark after its own seal.
    fn forget_marks(&mut self) {
        let last = self.marks.range(..FileName::Segment(FIRST_COPIED_SEGMENT)).next_back();
        let mut names = std::mem::take(&mut self.released_with_marks);
        names.extend(self.released.iter().chain(last.map(|(name, _)| name)));
        names.retain(|name| self.marks.contains_key(name) && self.is_unneeded(*name));
        names.iter().for_each(|name| _ = Arc::make_mut(&mut self.marks).remove(name));
    }

    /// Whether a file that one group has let go is needed by no other.
    fn is_unneeded(&self, name: FileName) -> bool {
        !matches!(name, FileName::Segment(segment) if self.needs_segment(segment))
    }

    pub fn needs_segment(&self, segment: u64) -> bool {
        self.groups
            .values()
            .any(|group| group.span_with(segment).is_some() || group.copied_into(segment).is_some())
    }

    /// The checkpoint with this file number, and its group.
    pub fn checkpoint(&self, number: u64) -> Option<(GroupId, CheckpointFile)> {
        self.groups.iter().find_map(|(&id, group)| {
            let mut kept = group.base.iter().chain(&group.checkpoints);
            Some((id, *kept.find(|file| file.number == number)?))
        })
    }

    /// The group of the volume with this number, the index at which the one before it ends, and itself.
    pub fn volume(&self, number: u64) -> Option<(GroupId, u64, &Volume)> {
        self.groups.iter().find_map(|(&id, group)| {
            let at = group.volumes.iter().position(|volume| volume.number == number)?;
            let before = group.volumes[..at].last().map(|it| it.last_index);
            Some((id, before.or(group.missing_runs_through).unwrap_or(0), &group.volumes[at]))
        })
    }

    pub fn take_released_rolls(&mut self) -> Vec<FileName> {
        self.released.extract_if(.., |name| matches!(name, FileName::Roll(_))).collect()
    }

    /// The files that were let go since the last call: those that no group needs, and the rest.
    pub fn take_released(&mut self) -> (Vec<FileName>, Vec<FileName>) {
        let released = std::mem::take(&mut self.released);
        self.released_with_marks.extend(released.iter().filter(|it| self.marks.contains_key(it)));
        released.into_iter().partition(|name| self.is_unneeded(*name))
    }
}
