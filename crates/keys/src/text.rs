//! Text files as editors and shells leave them.

use crate::error::{Problem, Result, about};
use std::{fs::File, io::Read, path::Path};
use zeroize::Zeroizing;

/// Room for the exported chain of a large committee with a long history.
const MAX_TEXT_BYTES: u64 = 1 << 30;
/// The most that is read as a key or a signature.
pub(crate) const MAX_KEY_BYTES: u64 = 64 << 10;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Reads a UTF-8 file, without its byte order mark. Errors name the file and the cause.
pub fn read_text(path: impl AsRef<Path>) -> Result<String> {
    let path = path.as_ref();
    about(path.display(), || {
        let mut bytes = Vec::new();
        read_bounded(File::open(path)?, MAX_TEXT_BYTES, &mut bytes)?;
        decode(&bytes).map(String::from)
    })
}

/// Reads what may be a secret. The buffer never grows, so no copy escapes the wipe.
pub(crate) fn read_key_bytes(from: impl Read) -> Result<Zeroizing<Vec<u8>>, Problem> {
    let mut bytes = Zeroizing::new(Vec::with_capacity(MAX_KEY_BYTES as usize + 1));
    read_bounded(from, MAX_KEY_BYTES, &mut bytes)?;
    Ok(bytes)
}

fn read_bounded(from: impl Read, limit: u64, into: &mut Vec<u8>) -> Result<(), Problem> {
    let length = from.take(limit + 1).read_to_end(into)?;
    if length as u64 > limit { Err(Problem::TooLarge { limit }) } else { Ok(()) }
}

pub(crate) fn decode(bytes: &[u8]) -> Result<&str, Problem> {
    // With its own mark, or without one and starting in ASCII.
    if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] | [_, 0, _, 0, ..] | [0, _, 0, _, ..] = bytes {
        return Err(Problem::Utf16);
    }
    let bytes = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes);
    str::from_utf8(bytes).map_err(|error| Problem::NotUtf8 {
        line: bytes[..error.valid_up_to()].split(|&byte| byte == b'\n').count(),
    })
}
