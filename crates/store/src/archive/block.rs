//! A block: a few sorted records, each without the part of its key that the one before has too.
//!
//! ```text
//! record = shared:u8 rest_of_key length:varint value
//! ```

use super::{KEY_BYTES, Key, Run};

pub(super) struct BlockWriter {
    pub bytes: Vec<u8>,
    previous: Option<Key>,
}

impl BlockWriter {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), previous: None }
    }

    pub fn push(&mut self, key: &Key, value: &[u8]) {
        let previous = self.previous.replace(*key);
        let shared = previous.iter().flatten().zip(key).take_while(|(a, b)| a == b).count();
        self.bytes.push(shared as u8);
        self.bytes.extend_from_slice(&key[shared..]);
        let length = postcard::to_extend(&value.len(), std::mem::take(&mut self.bytes));
        self.bytes = length.expect("a number always encodes");
        self.bytes.extend_from_slice(value);
    }
}

/// The block's records, unless it is malformed.
pub(super) fn expand(mut block: &[u8]) -> Option<Run> {
    let (mut run, mut key) = (Run::with_capacity(block.len() * 5 / 4), [0; KEY_BYTES]);
    while let Some((&shared, rest)) = block.split_first() {
        let own = key.get_mut(usize::from(shared)..)?;
        let (suffix, rest) = rest.split_at_checked(own.len())?;
        own.copy_from_slice(suffix);
        let value: &[u8];
        (value, block) = postcard::take_from_bytes(rest).ok()?;
        run.push(&key, value);
    }
    Some(run)
}
