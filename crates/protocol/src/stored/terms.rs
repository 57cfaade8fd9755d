//! Terms, which may have a generation's id since version 6. Those without one keep their bytes.

use super::{Read, Write};
use crate::{Generation, Terms};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;

impl<const N: u8> Write<N> for Terms {
    fn write<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { generation, generation_id, nonce, submit_by_ms, deadline_ms } = *self;
        let (number, rest) = (u64::from(generation), (nonce, submit_by_ms, deadline_ms));
        match generation_id {
            None => (number, rest).serialize(to),
            Some(id) => (Self::HAS_GENERATION_ID + number, id, rest).serialize(to),
        }
    }
}

impl<const N: u8> Read<N> for Terms {
    fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(3, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = Terms;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("terms")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Terms, A::Error> {
        let number: u64 = next(&mut parts)?;
        let (number, generation_id) = match number.checked_sub(Terms::HAS_GENERATION_ID) {
            None => (number, None),
            Some(number) => (number, Some(next(&mut parts)?)),
        };
        let generation = Generation::try_from(number).map_err(Error::custom)?;
        let (nonce, submit_by_ms, deadline_ms) = next(&mut parts)?;
        Ok(Terms { generation, generation_id, nonce, submit_by_ms, deadline_ms })
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(parts: &mut A) -> Result<T, A::Error> {
    parts.next_element()?.ok_or_else(|| Error::custom("the terms are cut short"))
}
