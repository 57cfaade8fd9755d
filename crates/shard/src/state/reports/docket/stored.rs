//! A docket as a checkpoint stores it.

use super::Docket;
use quorate_crypto::{PublicKey, Signature};
use quorate_protocol::Suspect;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The reports, the position, and the bytes of the envelopes.
type Stored = (Vec<(PublicKey, Suspect, Option<Signature>)>, u64, u64);

impl Serialize for Docket {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (Vec::from_iter(self.entries()), self.position, self.envelope_bytes).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Docket {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (reports, position, _) = Stored::deserialize(from)?;
        let mut docket = Self { position, ..Self::new() };
        reports
            .iter()
            .for_each(|(by, key, signature)| docket.insert((*by, *key, signature.as_ref())));
        Ok(docket)
    }
}
