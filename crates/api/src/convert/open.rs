//! A short cut for a `Request` that holds a small open with no reference and no rule.
//!
//! It reads the fields if they are in order, as protobuf libraries leave them. Anything else, every
//! error included, is left to prost.

use bytes::Bytes;
use prost::encoding::decode_varint;
use quorate_crypto::PublicKey;
use quorate_protocol::sheaf::MAX_ROW_PAYLOAD_BYTES;
use quorate_protocol::{Name, Open, Payload, Signed, Terms};

pub(crate) fn read(request: &[u8]) -> Option<Box<Signed<Open>>> {
    let mut signed = Fields(Fields(request).last(2)?);
    let mut open = Fields(signed.bytes(1)?);
    let signature = signed.last(2)?.try_into().ok()?;
    let committee = Name::from_ascii(open.bytes(1)?)?;
    let genesis = open.bytes(2)?.try_into().ok()?;
    let opener = PublicKey::from_bytes(open.bytes(3)?).ok()?;
    let terms = read_terms(Fields(open.bytes(4)?))?;
    let payload = open.last(5).filter(|it| it.len() <= MAX_ROW_PAYLOAD_BYTES)?;
    let payload = Payload(Bytes::copy_from_slice(payload));
    let body = Open { committee, genesis, opener, terms, payload, reference: None, rule: None };
    Some(Box::new(Signed { body, signature }))
}

fn read_terms(mut from: Fields<'_>) -> Option<Terms> {
    Some(Terms {
        generation: from.number(1)?.try_into().ok()?,
        nonce: from.bytes(2)?.try_into().ok()?,
        submit_by_ms: from.number(3)?,
        deadline_ms: from.number(4)?,
        generation_id: match from.0 {
            [] => None,
            _ => Some(from.last(5)?.try_into().ok()?),
        },
    })
}

struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    /// Zero if it is left out.
    fn number(&mut self, field: u8) -> Option<u64> {
        let Some(rest) = self.0.strip_prefix(&[field << 3]) else { return Some(0) };
        self.0 = rest;
        decode_varint(&mut self.0).ok()
    }

    fn bytes(&mut self, field: u8) -> Option<&'a [u8]> {
        self.0 = self.0.strip_prefix(&[field << 3 | 2])?;
        let length = usize::try_from(decode_varint(&mut self.0).ok()?).ok()?;
        self.0.split_off(..length)
    }

    fn last(mut self, field: u8) -> Option<&'a [u8]> {
        self.bytes(field).filter(|_| self.0.is_empty())
    }
}
