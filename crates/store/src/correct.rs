//! Corrects one wrong byte by trying changes until the checksum fits.
//!
//! Headers, catalogs and lists of changes differ from node to node, so no peer has a copy. A frame's
//! checksum has 64 bits and fewer than 2^21 changes are tried, so a false fit is less likely than
//! one in 2^43. Entries have only 32 bits, and are never corrected this way.

use crate::Error;
use crate::files::{FRAME_HEADER_BYTES, OpenFile, checksum, u32_at, u64_at};

/// The most bytes that one search hashes. It admits a flipped bit in 32 KiB, or any byte in 5 KiB.
const MAX_HASHED_BYTES: usize = 1 << 33;
/// A wrong length is searched for among frames up to this size.
const MAX_FRAME_BYTES: u64 = 2 << 20;

/// Changes one byte so that `is_right` holds, and returns its position. Flipped bits are tried first.
pub fn one_byte(bytes: &mut [u8], is_right: impl Fn(&[u8]) -> bool) -> Option<usize> {
    let affordable = MAX_HASHED_BYTES / bytes.len().saturating_pow(2).max(1);
    let (bits, others): (Vec<u8>, Vec<u8>) = (1..=u8::MAX).partition(|it| it.is_power_of_two());
    for masks in [bits, others].into_iter().filter(|masks| masks.len() <= affordable) {
        for at in 0..bytes.len() {
            for mask in &masks {
                bytes[at] ^= mask;
                if is_right(bytes) {
                    return Some(at);
                }
                bytes[at] ^= mask;
            }
        }
    }
    None
}

/// Corrects the frame at `offset` in place, if one byte is all that is wrong with it.
pub fn frame(file: &OpenFile, offset: u64) -> Result<bool, Error> {
    let mut header = file.read(offset, FRAME_HEADER_BYTES)?;
    let start = offset + FRAME_HEADER_BYTES;
    let mut rest = file.read(start, (file.file.size()? - start).min(MAX_FRAME_BYTES))?;
    let (len, stored) = (u32_at(&header, 0) as usize, u64_at(&header, 4));
    let sum = |payload: &[u8]| checksum(payload, (file.name.number(), offset));
    let actual = rest.get(..len).map(sum);

    let in_header = one_byte(&mut header, |header| match u32_at(header, 0) as usize {
        same if same == len => actual == Some(u64_at(header, 4)),
        other => rest.get(..other).map(sum) == Some(stored),
    });
    if let Some(at) = in_header {
        file.overwrite(offset + at as u64, &header[at..=at])?;
        return Ok(true);
    }
    let in_payload = rest.get_mut(..len).and_then(|it| one_byte(it, |it| sum(it) == stored));
    let Some(at) = in_payload else { return Ok(false) };
    file.overwrite(start + at as u64, &rest[at..=at])?;
    Ok(true)
}
