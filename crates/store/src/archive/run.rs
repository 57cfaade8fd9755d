//! Records packed into one buffer, as `key length:u32 value`. Format 1 stored them so too.

use super::{KEY_BYTES, Key};
use bytes::Bytes;

/// The records that one checkpoint moves to the archive, in any order.
///
/// A key should be archived once in its group. If it is repeated, the first record wins.
#[derive(Clone, Debug, Default)]
pub struct Run(pub(super) Vec<u8>);

impl Run {
    /// An empty run.
    pub fn new() -> Self {
        Self::default()
    }

    /// An empty run with room for records of that [size](Run::size).
    pub fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    /// Adds a record. This only copies it; the sorting is left to a background job.
    pub fn push(&mut self, key: &Key, value: &[u8]) {
        let len = u32::try_from(value.len()).expect("a value is under 4 GiB");
        self.0.reserve(KEY_BYTES + 4 + value.len());
        self.0.extend_from_slice(key);
        self.0.extend_from_slice(&len.to_le_bytes());
        self.0.extend_from_slice(value);
    }

    pub(crate) fn from_bytes(bytes: Bytes) -> Self {
        Self(bytes.into())
    }

    pub(crate) fn into_bytes(self) -> Bytes {
        self.0.into()
    }

    /// Whether the run has no records.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The bytes that the records take.
    pub fn size(&self) -> usize {
        self.0.len()
    }

    /// The records in key order, with only the first of each key.
    pub(super) fn sorted(&self) -> Vec<(&Key, &[u8])> {
        // The first bytes settle nearly every comparison, without a visit to the record.
        let start = |key: &Key| u128::from_be_bytes(*key.first_chunk().expect("a key is longer"));
        let mut records: Vec<_> = self.records().map(|record| (start(record.0), record)).collect();
        records.sort_unstable_by_key(|&(start, (key, value))| (start, key, value.as_ptr()));
        records.dedup_by_key(|&mut (start, (key, _))| (start, key));
        records.into_iter().map(|(_, record)| record).collect()
    }

    /// The records, in the order they were added.
    pub fn records(&self) -> impl Iterator<Item = (&Key, &[u8])> {
        let mut rest = self.0.as_slice();
        std::iter::from_fn(move || {
            let (key, after_key) = rest.split_first_chunk()?;
            let (len, after_len) = after_key.split_first_chunk()?;
            let value;
            (value, rest) = after_len.split_at_checked(u32::from_le_bytes(*len) as usize)?;
            Some((key, value))
        })
    }
}
