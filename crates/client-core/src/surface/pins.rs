//! The file that `quorate committee pin --json` prints: `{"NAME": "GENESIS"}`.

use crate::Error;
use crate::error::{invalid, require};
use quorate_crypto::Hash;
use quorate_protocol::Name;
use serde::Deserializer;
use serde::de::{Error as _, MapAccess, Visitor};
use std::collections::BTreeMap;
use std::fmt;

pub(super) fn read(text: &str) -> Result<BTreeMap<Name, Hash>, Error> {
    let mut json = serde_json::Deserializer::from_str(text);
    let pins = json.deserialize_map(EachOnce).map_err(invalid)?;
    json.end().map_err(invalid)?;
    require!(!pins.is_empty(), "it names no committee");
    Ok(pins)
}

/// A map would keep the last of two geneses with one name.
struct EachOnce;

impl<'de> Visitor<'de> for EachOnce {
    type Value = BTreeMap<Name, Hash>;

    fn expecting(&self, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str("genesis hashes by the names of their committees")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        let mut pins = BTreeMap::new();
        while let Some(name) = entries.next_key::<Name>()? {
            let lacking = |_| A::Error::custom(format!("it has no genesis hash for {name}"));
            let genesis = entries.next_value().map_err(lacking)?;
            if pins.insert(name, genesis).is_some_and(|earlier| earlier != genesis) {
                return Err(A::Error::custom(format!("it has two geneses for {name}")));
            }
        }
        Ok(pins)
    }
}
