//! A checkpoint file: the preamble, then the state in frames of one size.
//!
//! Equal frames let any part be read and verified alone, which is how a base is sent to a peer.

use crate::files::{
    Dir, FRAME_HEADER_BYTES, FileName, OpenFile, PREAMBLE_BYTES, checksum, pieces, preamble,
};
use crate::{Error, unless_damaged};
use std::{io, ops::Range};

pub const CHUNK_BYTES: u64 = 1 << 20;

fn chunk_offset(chunk: u64) -> u64 {
    chunk.saturating_mul(FRAME_HEADER_BYTES + CHUNK_BYTES).saturating_add(PREAMBLE_BYTES)
}

/// The chunk whose frame starts at `offset`.
pub fn chunk_at(offset: u64) -> u64 {
    (offset - PREAMBLE_BYTES) / (FRAME_HEADER_BYTES + CHUNK_BYTES)
}

/// The part of a state of `size` bytes that a chunk holds.
pub fn part(size: u64, chunk: u64) -> Range<u64> {
    let start = chunk.saturating_mul(CHUNK_BYTES).min(size);
    start..start.saturating_add(CHUNK_BYTES).min(size)
}

/// Where the last frame ends, for a state of `size` bytes.
pub fn file_size(size: u64) -> u64 {
    (PREAMBLE_BYTES + size.div_ceil(CHUNK_BYTES).max(1) * FRAME_HEADER_BYTES).saturating_add(size)
}

pub fn chunk_checksum(number: u64, chunk: u64, bytes: &[u8]) -> u64 {
    checksum(bytes, (number, chunk_offset(chunk)))
}

pub fn overwrite_chunk(dir: &Dir, number: u64, chunk: u64, bytes: &[u8]) -> Result<(), Error> {
    let (name, mut frame) = (FileName::Checkpoint(number), Vec::new());
    name.put_frame(&mut frame, chunk_offset(chunk), bytes);
    dir.open(name)?.overwrite(chunk_offset(chunk), &frame)
}

/// Writes and syncs the file. The caller syncs the directory.
pub fn write(dir: &Dir, number: u64, state: &[u8]) -> io::Result<()> {
    write_as(dir, FileName::Checkpoint(number), state)
}

/// Like `write`, for any file that has the form of a checkpoint.
pub fn write_as(dir: &Dir, name: FileName, state: &[u8]) -> io::Result<()> {
    let file = dir.create(name)?;
    let (mut offset, mut buffer) = (0, preamble());
    let mut chunks = state.chunks(CHUNK_BYTES as usize);
    let first = chunks.next().unwrap_or_default();
    for chunk in [first].into_iter().chain(chunks) {
        name.put_frame(&mut buffer, offset, chunk);
        pieces(offset, &buffer).try_for_each(|(offset, piece)| file.append(offset, piece))?;
        offset += buffer.len() as u64;
        buffer.clear();
    }
    file.sync()
}

/// Whether `file` holds a state of another size. Damage does not make it seem so.
pub fn is_another(file: &OpenFile, size: u64) -> Result<bool, Error> {
    let last = size.saturating_sub(1) / CHUNK_BYTES;
    let found = unless_damaged(file.frame(chunk_offset(last)))?;
    Ok(found.is_some_and(|(_, end)| end != file_size(size)))
}

/// Reads a part of the state.
pub fn read(dir: &Dir, number: u64, part: Range<u64>) -> Result<Vec<u8>, Error> {
    read_as(dir, FileName::Checkpoint(number), part)
}

/// Like `read`, for any file that has the form of a checkpoint.
pub fn read_as(dir: &Dir, name: FileName, part: Range<u64>) -> Result<Vec<u8>, Error> {
    let file = dir.open(name)?;
    let mut state = Vec::new();
    let mut at = part.start;
    while at < part.end {
        let (chunk, _) = file.frame(chunk_offset(at / CHUNK_BYTES))?;
        let skip = at % CHUNK_BYTES;
        let take = (CHUNK_BYTES - skip).min(part.end - at);
        let wanted = chunk.get(skip as usize..(skip + take) as usize);
        state.extend(wanted.ok_or_else(|| file.damaged("a chunk is short"))?);
        at += take;
    }
    Ok(state)
}
