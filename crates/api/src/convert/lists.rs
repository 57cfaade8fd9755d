//! Bounds the lists of a client's message before any of it is decoded.
//!
//! An empty item takes two bytes on the wire and up to 500 in memory, so the size of a message bounds
//! nothing. A valid item holds a key, or is a small number, and is nearly as large on the wire as in memory.
//! So a message may have only as many items as its size accounts for. `build.rs` finds every list.

use super::Malformed;
use crate::pb;
use bytes::Bytes;
use prost::DecodeError;
use prost::encoding::{self, DecodeContext, WireType};

/// A number under 128 takes one byte on the wire, and four in a list.
const MEMORY_PER_BYTE: usize = 4;
/// So that a short list with a field missing is told which.
const FREE_BYTES: usize = 4096;

/// Its number and name, the size of an item if it is a list, whether that is packed, and its own fields.
pub(super) struct Field(u32, &'static str, usize, bool, &'static [Field]);

pub(super) const REQUEST: &[Field] = include!(concat!(env!("OUT_DIR"), "/Request.fields"));
pub(super) const INBOX_QUERY: &[Field] = include!(concat!(env!("OUT_DIR"), "/InboxQuery.fields"));

pub(super) fn decode<M: prost::Message + Default>(
    fields: &[Field],
    message: Bytes,
) -> Result<M, Malformed> {
    count(fields, &message, &mut (FREE_BYTES + MEMORY_PER_BYTE * message.len()))?;
    M::decode(message).map_err(Malformed::new)
}

/// What is not protobuf is refused here too. prost decodes a field that overruns its parent before it objects.
fn count(fields: &[Field], mut message: &[u8], room: &mut usize) -> Result<(), Malformed> {
    while !message.is_empty() {
        let (number, value) = next_field(&mut message).map_err(Malformed::new)?;
        let Some(&Field(_, name, size, is_packed, inner)) = fields.iter().find(|it| it.0 == number)
        else {
            continue;
        };
        let items = if is_packed { value.len().max(1) } else { 1 };
        let too_many = || Malformed::new("the list has too many items for so few bytes");
        *room = room.checked_sub(items * size).ok_or_else(|| too_many().within(name))?;
        if !inner.is_empty() {
            count(inner, value, room).map_err(|why| why.within(name))?;
        }
    }
    Ok(())
}

/// A field's number, and its bytes if it has a length.
fn next_field<'a>(message: &mut &'a [u8]) -> Result<(u32, &'a [u8]), DecodeError> {
    let (number, wire_type) = encoding::decode_key(message)?;
    let mut value = *message;
    encoding::skip_field(wire_type, number, message, DecodeContext::default())?;
    let length = match wire_type {
        WireType::LengthDelimited => encoding::decode_varint(&mut value)? as usize,
        _ => 0,
    };
    Ok((number, &value[..length]))
}
