//! The byte stream: each frame follows its length in four bytes. Two lengths are signals instead.

use super::Host;
use std::io;

/// Asks the other end to send anything at all.
pub(super) const PING: [u8; 4] = u32::MAX.to_be_bytes();
pub(super) const PONG: [u8; 4] = (u32::MAX - 1).to_be_bytes();

/// Appends `frame`, unless it is too large for the other end to accept.
pub(super) fn push<H: Host>(frame: &H::Frame, to: &mut Vec<u8>) -> bool {
    let start = to.len();
    to.extend_from_slice(&[0; 4]);
    H::encode(frame, to);
    let length = to.len() - start - 4;
    if length > H::MAX_FRAME_BYTES {
        tracing::error!(length, "dropped a frame that is too large to send");
        to.truncate(start);
        return false;
    }
    to[start..start + 4].copy_from_slice(&(length as u32).to_be_bytes());
    true
}

/// The whole frames and signals at the start of a buffer.
pub(super) struct Parsed<F> {
    pub frames: Vec<F>,
    pub pinged: bool,
    pub bytes: usize,
}

pub(super) fn parse<H: Host>(buffer: &[u8]) -> io::Result<Parsed<H::Frame>> {
    let (mut frames, mut pinged, mut rest) = (Vec::new(), false, buffer);
    while let Some((&header, after)) = rest.split_first_chunk() {
        if header == PING || header == PONG {
            pinged |= header == PING;
            rest = after;
            continue;
        }
        let length = u32::from_be_bytes(header) as usize;
        if length > H::MAX_FRAME_BYTES {
            return Err(io::Error::other(format!("a frame of {length} bytes is too large")));
        }
        let Some((frame, after)) = after.split_at_checked(length) else { break };
        frames.push(H::decode(frame)?);
        rest = after;
    }
    Ok(Parsed { frames, pinged, bytes: buffer.len() - rest.len() })
}
