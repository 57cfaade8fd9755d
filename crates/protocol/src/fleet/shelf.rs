//! What the fleet committee says of the shelf, to which old log entries move.

use super::FleetError;
use crate::canonical::Canonical;
use crate::{MAX_EXACT_NUMBER, MIN_RETENTION_MS, Millis, Name};
use quorate_crypto::Hash;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Where old log entries are kept, and when nodes drop their own copies.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ShelfTerms {
    /// One or two names, in order. Each node's configuration says where those stores are.
    pub stores: Vec<Name>,
    /// Names the key that encrypts what is stored there.
    pub key_hash: Hash,
    /// How long nodes keep their own copies.
    pub window_ms: Millis,
    /// Says that a single store is intended. It must be set with one store, and not with two.
    pub has_one_store: bool,
}

impl ShelfTerms {
    /// Begins each note about the shelf in a node's status.
    pub const NOTE: &str = "the shelf: ";

    /// Whether an order may have these terms.
    pub fn check(&self) -> Result<(), FleetError> {
        Err(FleetError::Shelf(match (&self.stores[..], self.has_one_store) {
            _ if !(MIN_RETENTION_MS..=MAX_EXACT_NUMBER).contains(&self.window_ms) => {
                "its window must be from a second to 2^53 ms"
            }
            ([_], true) => return Ok(()),
            ([first, second], false) if first < second => return Ok(()),
            ([_], false) => "it needs two stores, unless a single one is signed as intended",
            _ => "it names two different stores in order, or one that is signed as intended",
        }))
    }

    /// Old packs are only in the old stores, under the old key.
    pub fn check_after(&self, old: &Self) -> Result<(), FleetError> {
        if self.key_hash != old.key_hash {
            return Err(FleetError::Shelf("its key cannot change"));
        }
        let keeps_all = old.stores.iter().all(|it| self.stores.contains(it));
        keeps_all.then_some(()).ok_or(FleetError::Shelf(
            "it cannot drop a store; to replace one, give its name another place in shelf.toml",
        ))
    }

    pub(super) fn write(&self, to: Canonical) -> Canonical {
        to.list(&self.stores, |to, name| to.text(name.as_str()))
            .raw(&self.key_hash.0)
            .number(self.window_ms)
            .number(self.has_one_store)
    }
}
