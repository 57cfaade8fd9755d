//! The bytes of a pack.
//!
//! ```text
//! object = id(table) ‖ seal(table) ‖ seal(block) ‖ seal(block) ‖ ...
//! table  = 0x01 ‖ postcard(blocks, children)
//! block  = postcard(entries)
//! ```
//!
//! The table has the hash of each block. So the hash of the sealed table, which names the object, covers
//! all of it, and one entry can be read and checked without the rest.

use crate::{Key, PackRef};
use bytes::Bytes;
use quorate_crypto::Hash;
use quorate_planted::planted;
use quorate_protocol::stored::append;
use serde::{Deserialize, Serialize};
use std::ops::Range;

const VERSION: u8 = 1;
/// A block ends with the entry that brings it to this size.
const BLOCK_BYTES: usize = 64 << 10;

/// A pack as it is stored.
pub struct Pack {
    /// What goes in the list.
    pub reference: PackRef,
    pub(crate) object: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Table {
    pub blocks: Vec<Block>,
    pub children: Vec<PackRef>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Block {
    pub entries: Range<u64>,
    /// Counted from the end of the table.
    pub place: Range<u64>,
    /// Of its text before it was sealed.
    pub hash: Hash,
}

impl Pack {
    /// There must be at least one entry.
    pub(crate) fn new(
        key: &Key,
        first: u64,
        entries: &[Bytes],
        children: &[PackRef],
        height: u8,
    ) -> Self {
        // It has room for the table too, so that a pack takes fresh memory only once.
        let bytes: usize = entries.iter().map(|it| it.len() + 8).sum();
        let mut body = Vec::with_capacity(bytes + bytes / 256 + 128 * (2 + children.len()));
        let (mut blocks, mut rest, mut next) = (Vec::new(), entries, first);
        while !rest.is_empty() {
            let mut bytes = 0;
            let is_last = |entry: &Bytes| {
                bytes += entry.len();
                bytes >= BLOCK_BYTES
            };
            let count = rest.iter().position(is_last).map_or(rest.len(), |at| at + 1);
            let start = body.len();
            append(&&rest[..count], &mut body);
            let hash = Hash::of(&body[start..]);
            key.seal(&hash, &mut body, start);
            let entries = next..next + count as u64;
            (next, rest) = (entries.end, &rest[count..]);
            blocks.push(Block { entries, place: start as u64..body.len() as u64, hash });
        }
        let mut table = vec![VERSION];
        append(&Table { blocks, children: children.to_vec() }, &mut table);
        let id = key.id_of(&table);
        key.seal(&id, &mut table, 0);
        let head = [&id.0, &table[..]].concat();
        let reference = PackRef {
            first,
            last: next - 1,
            reaches_from: children.first().map_or(first, |it| it.reaches_from),
            height,
            table_bytes: head.len() as u64,
            size: (head.len() + body.len()) as u64,
            hash: Hash::of(&head),
        };
        body.splice(..0, head);
        Self { reference, object: body.into() }
    }

    /// None unless these are the very bytes of that pack.
    pub(crate) fn check(key: &Key, reference: PackRef, object: Bytes) -> Option<Self> {
        let (head, body) = object.split_at_checked(reference.table_bytes as usize)?;
        let table = Table::open(key, &reference, head)?;
        let is_sound = table.blocks.iter().all(|it| it.text(key, body, 0).is_some());
        (is_sound && object.len() as u64 == reference.size).then_some(Self { reference, object })
    }
}

impl Table {
    pub fn open(key: &Key, pack: &PackRef, head: &[u8]) -> Option<Self> {
        let (id, sealed) = head.split_first_chunk()?;
        (Hash::of(head) == pack.hash || planted!("shelf-believes-any-table")).then_some(())?;
        postcard::from_bytes(key.open(&Hash(*id), sealed)?.strip_prefix(&[VERSION])?).ok()
    }
}

impl Block {
    /// `stretch` is the part of the pack's blocks that begins at `offset`.
    pub fn open(&self, key: &Key, stretch: &[u8], offset: u64) -> Option<Vec<Bytes>> {
        postcard::from_bytes(&self.text(key, stretch, offset)?).ok()
    }

    fn text(&self, key: &Key, stretch: &[u8], offset: u64) -> Option<Vec<u8>> {
        let place = (self.place.start - offset) as usize..(self.place.end - offset) as usize;
        key.open(&self.hash, stretch.get(place)?).filter(|text| Hash::of(text) == self.hash)
    }
}
