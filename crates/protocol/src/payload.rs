//! What a decision is about.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::borrow::Cow;

/// Bytes that mean something only to the committee. JSON shows them in hex.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Payload(pub Bytes);

impl Serialize for Payload {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        quorate_crypto::fixed::serialize(&self.0, to)
    }
}

impl<'de> Deserialize<'de> for Payload {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            let digits = String::deserialize(from)?;
            // `const_hex` would take it off, and another reader of the same text may not.
            if digits.starts_with("0x") || digits.starts_with("0X") {
                return Err(D::Error::custom("a payload is hex, with no `0x` before it"));
            }
            // `hex` branches on each digit, which was most of the cost of a large payload.
            const_hex::decode(digits)
                .map(|bytes| Self(bytes.into()))
                .map_err(|why| D::Error::custom(format!("a payload is hex: {why}")))
        } else {
            Bytes::deserialize(from).map(Self)
        }
    }
}

impl schemars::JsonSchema for Payload {
    fn schema_name() -> Cow<'static, str> {
        "Payload".into()
    }
    fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
        schemars::json_schema!({"type": "string", "pattern": "^([0-9a-fA-F]{2})*$"})
    }
}
