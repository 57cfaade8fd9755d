//! An optional duration in a configuration file.

use quorate_protocol::duration::{parse, show};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::time::Duration;

pub(crate) fn serialize<S: Serializer>(it: &Option<Duration>, to: S) -> Result<S::Ok, S::Error> {
    it.map(show).serialize(to)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
    from: D,
) -> Result<Option<Duration>, D::Error> {
    let text = Option::<String>::deserialize(from)?;
    text.map(|text| parse(&text).map_err(de::Error::custom)).transpose()
}
