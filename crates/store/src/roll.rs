//! Keeps the heads of segments short, however long the history is.
//!
//! Four lists in the [catalog](crate::catalog) grow with age: each group's spans, volumes and copied
//! segments, and the marks. A *roll* is a copy of those lists in a file of its own. Once the log has named
//! a roll, a head holds the groups without their lists, which is their *outline*, and then each list as
//! pieces: stretches of the roll's list, and the items that the roll lacks.
//!
//! ```text
//! head = 0xff * 10 rolls outline pieces [shelved groups]
//! ```
//!
//! A head follows from the catalog and the roll alone, so a lost one can be made again byte for byte. A
//! roll need not be up to date: an item that the catalog has dropped since is simply in no piece.
//!
//! Only recovery needs the lists, and it reads the last two heads. Older heads name rolls that are gone,
//! and those who check an old segment do with its outline.

use crate::archive::Volume;
use crate::backfill::CopiedSegment;
use crate::catalog::{Catalog, Group, Groups, Span, decode_shelved, encode_shelved};
use crate::files::{Dir, FileName, checksum, encode};
use crate::marks::Marks;
use crate::repair::Inspection;
use crate::{Error, GroupId, checkpoint, unless_damaged};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// No peer has a roll. A head has as many sources: its segment, its twin, and the segment before.
pub const COPIES: u64 = 3;
/// Begins a head that uses a roll. No number is encoded so, and a release that knows no rolls therefore stops, and
/// takes no file for garbage.
const PREFIX: &[u8] = &[0xff; 10];

/// What the log records about a roll. Its copies have consecutive numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollFile {
    pub number: u64,
    pub size: u64,
    /// A checksum of the roll's content, so that no other file of that number passes for it.
    checksum: u64,
}

impl RollFile {
    pub fn names(self) -> impl Iterator<Item = FileName> {
        (self.number..self.number.saturating_add(COPIES)).map(FileName::Roll)
    }
}

/// The rolls that a store needs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rolls {
    /// The roll that the next head will use.
    pub newest: RollFile,
    /// The roll that the open segment's head uses.
    pub of_head: Option<RollFile>,
    /// The roll that the head before uses. Recovery may step back there, or make the newer head from it.
    pub of_head_before: Option<RollFile>,
    /// Counts the changes other than appends. By it two outlines differ even if only their lists do.
    pub changes: u64,
}

impl Rolls {
    pub fn files(self) -> impl Iterator<Item = RollFile> {
        [Some(self.newest), self.of_head, self.of_head_before].into_iter().flatten()
    }
}

/// The long lists of a catalog, as they once were. It shares them with the catalog until they change.
#[derive(Default, Serialize, Deserialize)]
pub struct Roll {
    groups: BTreeMap<GroupId, Lists>,
    marks: Arc<Marks>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Lists {
    spans: Arc<Vec<Span>>,
    volumes: Arc<Vec<Volume>>,
    copied: Arc<Vec<CopiedSegment>>,
}

impl Lists {
    fn of(group: &Group) -> Self {
        let Group { spans, volumes, copied, .. } = group;
        Self { spans: spans.clone(), volumes: volumes.clone(), copied: copied.clone() }
    }
}

#[derive(Serialize, Deserialize)]
enum Piece<T> {
    Rolled(Range<usize>),
    Item(T),
}

/// A group's lists as a head has them.
type GroupPieces = (Vec<Piece<Span>>, Vec<Piece<Volume>>, Vec<Piece<CopiedSegment>>);
/// The pieces of each group's lists, in the order of the groups, and those of the marks.
type Pieces = (Vec<GroupPieces>, Vec<Piece<(FileName, u64)>>);
/// The groups without their lists, each with its `missing_runs_through`.
type Outline = Vec<(GroupId, Group, Option<u64>)>;

impl Roll {
    pub fn of(catalog: &Catalog) -> Self {
        let groups = catalog.groups.iter().map(|(id, group)| (*id, Lists::of(group))).collect();
        Self { groups, marks: catalog.marks.clone() }
    }

    /// Counts its items, but for the last of each list, which is still changing.
    pub fn items(&self) -> usize {
        let each = |it: &Lists| [it.spans.len(), it.volumes.len(), it.copied.len()];
        let lengths = self.groups.values().flat_map(each).chain([self.marks.len()]);
        lengths.map(|length| length.saturating_sub(1)).sum()
    }

    /// Makes its copies durable.
    pub fn write(&self, dir: &Dir, number: u64) -> io::Result<RollFile> {
        let bytes = encode(self);
        let (size, checksum) = (bytes.len() as u64, checksum(&bytes, (number, 0)));
        let file = RollFile { number, size, checksum };
        file.names().try_for_each(|name| checkpoint::write_as(dir, name, &bytes))?;
        dir.sync().map(|()| file)
    }

    /// Takes the first sound copy. If there is none, it takes one in which it can correct the wrong bytes.
    pub fn read(dir: &Dir, file: RollFile) -> Result<Self, Error> {
        let tries = file.names().map(|it| (it, false)).chain(file.names().map(|it| (it, true)));
        for (name, corrects) in tries {
            if corrects {
                Inspection::of_frames(name, checkpoint::file_size(file.size)).finish(dir)?;
            }
            let bytes = unless_damaged(checkpoint::read_as(dir, name, 0..file.size))?;
            if let Some(bytes) = bytes.filter(|it| checksum(it, (file.number, 0)) == file.checksum)
            {
                return postcard::from_bytes(&bytes).map_err(|why| dir.unreadable(name, why));
            }
        }
        Err(dir.damaged(FileName::Roll(file.number), "it is damaged, and so are its other copies"))
    }

    /// The payload of a head, if this is the catalog's newest roll. Also counts the [items](Self::items)
    /// that the head holds itself.
    pub fn encode_head(&self, catalog: &Catalog, rolls: Rolls) -> (Vec<u8>, usize) {
        let (none, mut items) = (Lists::default(), 0);
        let groups = catalog.groups.iter().map(|(id, group)| {
            let rolled = self.groups.get(id).unwrap_or(&none);
            (
                cut(&group.spans, &rolled.spans, |it| *it.segments.start(), &mut items),
                cut(&group.volumes, &rolled.volumes, |it| it.last_index, &mut items),
                cut(&group.copied, &rolled.copied, |it| it.indexes.start, &mut items),
            )
        });
        let groups = Vec::from_iter(groups);
        let marks = cut(&catalog.marks, &self.marks, |(name, _)| **name, &mut items);
        let outline =
            catalog.groups.iter().map(|(id, it)| (id, it.outline(), it.missing_runs_through));
        let head = encode(&(rolls, Vec::from_iter(outline), (groups, marks)));
        ([PREFIX, &head, &encode_shelved(&catalog.groups)].concat(), items)
    }
}

/// Cuts a list into pieces. Both lists should be in the order of `key`, or there are merely more pieces.
fn cut<'a, L, T: PartialEq, K: Ord>(
    list: &'a Arc<L>,
    rolled: &'a Arc<L>,
    key: impl Fn(&T) -> K,
    items: &mut usize,
) -> Vec<Piece<T>>
where
    &'a L: IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
{
    let (is_same, list) = (Arc::ptr_eq(list, rolled), (&**list).into_iter());
    let (length, mut pieces) = (list.len(), Vec::new());
    if is_same && length > 0 {
        return vec![Piece::Rolled(0..length)];
    }
    let mut rolled = (&**rolled).into_iter().enumerate().peekable();
    for (nth, item) in list.enumerate() {
        while rolled.next_if(|(_, old)| key(old) < key(&item)).is_some() {}
        match (rolled.next_if(|(_, old)| *old == item), pieces.last_mut()) {
            (Some((at, _)), Some(Piece::Rolled(range))) if range.end == at => range.end += 1,
            (Some((at, _)), _) => pieces.push(Piece::Rolled(at..at + 1)),
            (None, _) => {
                *items += usize::from(nth + 1 < length);
                pieces.push(Piece::Item(item));
            }
        }
    }
    pieces
}

/// Puts a list together again. Nothing, if a piece lies outside the roll's list.
fn join<T, L>(
    pieces: Vec<Piece<T>>,
    rolled: &Arc<L>,
    items: impl Fn() -> Vec<T>,
    length: usize,
) -> Option<Arc<L>>
where
    T: Clone,
    L: FromIterator<T>,
{
    if matches!(&pieces[..], [Piece::Rolled(range)] if *range == (0..length)) {
        return Some(rolled.clone());
    }
    let (rolled, mut list) = (items(), Vec::new());
    for piece in pieces {
        match piece {
            Piece::Rolled(range) => list.extend_from_slice(rolled.get(range)?),
            Piece::Item(item) => list.push(item),
        }
    }
    Some(Arc::new(list.into_iter().collect()))
}

/// The lists of a head, which only its roll can make whole.
pub struct Unjoined(Pieces);

/// Reads the payload of a head that uses a roll, or gives nothing if it uses none.
pub fn decode_head(payload: &[u8]) -> Option<postcard::Result<(Catalog, Unjoined)>> {
    let head = postcard::take_from_bytes::<(Rolls, Outline, Pieces)>(payload.strip_prefix(PREFIX)?);
    Some(head.and_then(|((rolls, outline, pieces), rest)| {
        let whole =
            |(id, group, missing_runs_through)| (id, Group { missing_runs_through, ..group });
        let mut groups = Groups::from_iter(outline.into_iter().map(whole));
        decode_shelved(rest, &mut groups)?;
        Ok((Catalog::in_outline(groups, rolls), Unjoined(pieces)))
    }))
}

impl Unjoined {
    /// Gives the outline its lists. Nothing, if they do not fit the roll.
    pub fn join(self, catalog: &mut Catalog, roll: &Roll) -> Option<()> {
        fn list<T: Clone>(pieces: Vec<Piece<T>>, rolled: &Arc<Vec<T>>) -> Option<Arc<Vec<T>>> {
            join(pieces, rolled, || rolled.to_vec(), rolled.len())
        }
        let (groups, marks) = self.0;
        (groups.len() == catalog.groups.len()).then_some(())?;
        for ((id, group), (spans, volumes, copied)) in catalog.groups.iter_mut().zip(groups) {
            let rolled = roll.groups.get(id).cloned().unwrap_or_default();
            group.spans = list(spans, &rolled.spans)?;
            group.volumes = list(volumes, &rolled.volumes)?;
            group.copied = list(copied, &rolled.copied)?;
        }
        let rolled_marks = || roll.marks.iter().map(|(name, mark)| (*name, *mark)).collect();
        catalog.marks = join(marks, &roll.marks, rolled_marks, roll.marks.len())?;
        catalog.is_outline = false;
        Some(())
    }
}
