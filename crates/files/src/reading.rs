//! What the readers of our JSON files share.

use anyhow::Result;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::io::{BufRead, BufReader};
use std::{fs, path::Path};

/// The `version` field of each of our files. Reading any other version fails.
#[derive(Debug, Clone, Copy, Default)]
pub struct Version;

impl Serialize for Version {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_u32(1)
    }
}

impl<'de> Deserialize<'de> for Version {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        match u32::deserialize(from)? {
            1 => Ok(Self),
            other => Err(de::Error::custom(format!("this program reads version 1, not {other}"))),
        }
    }
}

/// For a file too large to hold in memory.
pub fn open_text(path: &Path) -> Result<BufReader<fs::File>> {
    const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
    let mut file = BufReader::new(fs::File::open(path)?);
    if file.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
        file.consume(BYTE_ORDER_MARK.len());
    }
    Ok(file)
}
