//! A file of history that is being written.

use super::{Content, CopiedSegment, Cursor, FIRST_COPIED_SEGMENT, Original, Source, Step};
use crate::archive::close_volume;
use crate::catalog::{CheckpointFile, Extent};
use crate::files::{
    Dir, FRAME_HEADER_BYTES, FileName, PREAMBLE_BYTES, checksum, pieces, u32_at, u64_at,
};
use crate::log::{Labelled, Location, encode_empty_head, encode_seal, write_twin_without_batches};
use crate::{Error, File, GroupId};
use bytes::Bytes;
use std::ops::Range;
use std::sync::Arc;

pub struct Draft {
    pub name: FileName,
    group: GroupId,
    file: Option<Arc<dyn File>>,
    size: u64,
    kind: Kind,
}

enum Kind {
    Frames(Source),
    Segment { indexes: Range<u64>, locations: Vec<Location> },
}

impl Draft {
    /// The draft that `content` begins, if it begins one.
    pub fn begin(group: GroupId, number: u64, content: &Content, until: u64) -> Option<Self> {
        let (name, kind) = match content {
            Content::Frames { source, offset: 0, .. } => match source.file {
                Original::Volume { .. } => (FileName::Volume(number), Kind::Frames(source.clone())),
                Original::Checkpoint(_) => {
                    (FileName::Checkpoint(number), Kind::Frames(source.clone()))
                }
            },
            Content::Entries { from, .. } | Content::Hole(from) if *from < until => (
                FileName::Segment(FIRST_COPIED_SEGMENT + number),
                Kind::Segment { indexes: *from..until, locations: Vec::new() },
            ),
            _ => return None,
        };
        Some(Self { name, group, file: None, size: 0, kind })
    }

    pub fn cursor(&self) -> Cursor {
        match &self.kind {
            Kind::Frames(source) => Cursor::File { source: source.clone(), offset: self.size },
            Kind::Segment { indexes, locations } => {
                Cursor::Entries { next: indexes.start + locations.len() as u64 }
            }
        }
    }

    pub fn entries(&self) -> u64 {
        if let Kind::Segment { locations, .. } = &self.kind { locations.len() as u64 } else { 0 }
    }

    pub fn is_continued_by(&self, content: &Content) -> bool {
        match content {
            Content::Frames { source, offset, .. } => {
                self.cursor() == Cursor::File { source: source.clone(), offset: *offset }
            }
            Content::Entries { from, .. } | Content::Hole(from) => {
                self.cursor() == Cursor::Entries { next: *from }
            }
            Content::Step(_) => false,
        }
    }

    /// Adds `content` to the file. Once the file is whole and durable, returns the step that names it.
    pub fn write(&mut self, dir: &Dir, content: &Content) -> Result<Option<Step>, Error> {
        let file = match self.file.take() {
            Some(file) => file,
            None => dir.create(self.name)?,
        };
        let bytes = match content {
            Content::Frames { source, bytes, .. } => {
                reframe(bytes, self.size, source, self.name)
                    .ok_or_else(|| dir.damaged(self.name, "a peer's frames are malformed"))?
            }
            Content::Entries { entries, .. } => self.lay_out(entries.iter().map(Some)),
            Content::Hole(_) => self.lay_out([None].into_iter()),
            Content::Step(_) => unreachable!("a step needs no file"),
        };
        pieces(self.size, &bytes).try_for_each(|(offset, piece)| file.append(offset, piece))?;
        self.size += bytes.len() as u64;
        let Some(step) = self.step() else {
            self.file = Some(file);
            return Ok(None);
        };
        file.truncate(self.size)?;
        file.sync()?;
        dir.sync()?;
        if let Some((offset, seal)) = self.seal() {
            write_twin_without_batches(dir, self.name.number(), offset, seal)?;
        }
        Ok(Some(match step {
            // The volume's last runs may repeat the group's own, which therefore go in another file.
            Step::Volume { volume, after } if volume.has_room() => {
                Step::Volume { volume: close_volume(dir, &volume)?, after }
            }
            step => step,
        }))
    }

    /// The entries as the segment stores them, with its head before the first and its seal after the last.
    fn lay_out<'a>(&mut self, entries: impl Iterator<Item = Option<&'a Bytes>>) -> Vec<u8> {
        let Kind::Segment { indexes, locations } = &mut self.kind else {
            unreachable!("only a segment is continued by entries")
        };
        let number = self.name.number();
        let bytes = if self.size == 0 { encode_empty_head(number) } else { Vec::new() };
        let mut labelled = Labelled { segment: number, start: self.size, bytes };
        for (index, entry) in indexes.clone().skip(locations.len()).zip(entries) {
            locations.push(labelled.push(self.group, index, entry.map(|it| &it[..])));
        }
        let mut bytes = labelled.bytes;
        bytes.extend(self.seal().into_iter().flat_map(|(_, seal)| seal));
        bytes
    }

    /// The seal and its offset, if this is a segment that has all its entries.
    fn seal(&self) -> Option<(u64, Vec<u8>)> {
        let Kind::Segment { indexes, locations } = &self.kind else { return None };
        let is_whole = indexes.start + locations.len() as u64 == indexes.end;
        let start = locations.last().filter(|_| is_whole)?.end();
        let extent = Extent { first_index: indexes.start, locations: locations.clone().into() };
        Some((start, encode_seal(self.name.number(), start, &[(self.group, extent)].into(), None)))
    }

    fn step(&self) -> Option<Step> {
        let number = self.name.number();
        match &self.kind {
            Kind::Frames(source) if self.size < source.file.end() => None,
            Kind::Frames(source) => Some(match &source.file {
                Original::Checkpoint(file) => Step::Base(CheckpointFile { number, ..*file }),
                Original::Volume { volume, after } => {
                    let mut volume = volume.clone();
                    volume.number = number;
                    Step::Volume { volume, after: *after }
                }
            }),
            Kind::Segment { indexes, .. } => (self.cursor()
                == Cursor::Entries { next: indexes.end })
            .then(|| Step::Segment(CopiedSegment { number, indexes: indexes.clone() })),
        }
    }
}

/// Checks frames that lay at `offset` of the source, and gives them the checksums of their new file.
fn reframe(bytes: &[u8], offset: u64, source: &Source, name: FileName) -> Option<Vec<u8>> {
    let (preamble, mut rest) =
        bytes.split_at_checked(PREAMBLE_BYTES.saturating_sub(offset) as usize)?;
    let mut reframed = Vec::with_capacity(bytes.len());
    reframed.extend_from_slice(preamble);
    while !rest.is_empty() {
        let (header, after) = rest.split_at_checked(FRAME_HEADER_BYTES as usize)?;
        let payload;
        (payload, rest) = after.split_at_checked(u32_at(header, 0) as usize)?;
        let place = (source.file.name().number(), offset + reframed.len() as u64);
        if checksum(payload, place) != u64_at(header, 4) {
            return None;
        }
        name.put_frame(&mut reframed, offset, payload);
    }
    Some(reframed)
}
