//! A founding names the generation of its shard that it was made for, and no other generation takes it.
//!
//! A founding is public, since it is the first link of every chain. Say that a committee revokes a stolen
//! key, and the fleet then loses that committee. If the thief could send its founding again, his key would
//! be back under the genesis that its payers have pinned. But every loss begins a new generation.
//!
//! The generation's id is part of the genesis hash, so not even the founders' keys can move a genesis to
//! another generation. It is written as a *stamp*: an entry of [`Config::revoked`] that is nobody's key.
//! Every verifier already hashes that list and carries it on, so those of release 0.9.0 read new committees.
//! `journal/consensus/bound-foundings.md` has the other forms that were weighed.

use crate::{Config, Epoch, EpochError, GenerationId, Name};
use quorate_crypto::{Hash, PublicKey};

/// The first half of a stamp, which has the form of an Ed25519 key. Finding a private key whose public key
/// begins with 16 given bytes is as hard as breaking one.
const STAMP: &[u8; 16] = b"quorate/founded:";

impl GenerationId {
    /// The entry of [`Config::revoked`] by which a first epoch names this generation.
    pub fn stamp(self) -> PublicKey {
        PublicKey::from_bytes([*STAMP, self.0].as_flattened()).expect("any 32 bytes have that form")
    }

    /// The generation that `key` names, if it is a stamp.
    pub fn of_stamp(key: &PublicKey) -> Option<Self> {
        key.as_bytes().strip_prefix(STAMP)?.try_into().ok().map(Self)
    }
}

impl Config {
    /// The keys that the committee has revoked, without the stamp of its founding.
    pub fn revoked_keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.revoked.iter().filter(|key| GenerationId::of_stamp(key).is_none())
    }

    /// Whether there is any [such key](Self::revoked_keys).
    #[inline]
    pub fn has_revoked_any(&self) -> bool {
        self.revoked_keys().next().is_some()
    }

    /// The generations that its stamps name. A founding must have exactly one.
    pub fn stamps(&self) -> impl Iterator<Item = GenerationId> {
        self.revoked.iter().filter_map(GenerationId::of_stamp)
    }
}

impl Epoch {
    /// The first epoch of a committee, for the generation that [`Request::Founding`](crate::Request::Founding)
    /// has given. `config` may be copied from another committee, whose stamp is then left out.
    pub fn first_in(
        generation_id: Option<GenerationId>,
        network: Hash,
        committee: Name,
        config: Config,
    ) -> Result<Self, EpochError> {
        let revoked = config.revoked_keys().copied().chain(generation_id.map(GenerationId::stamp));
        Self::first(network, committee, Config { revoked: revoked.collect(), ..config })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Member;
    use quorate_crypto::{Algorithm, SecretKey};

    fn first(generation: u8, config: Config) -> Epoch {
        let id = GenerationId([generation; 16]);
        Epoch::first_in(Some(id), Hash::ZERO, "vault".parse().unwrap(), config).unwrap()
    }

    fn key() -> PublicKey {
        SecretKey::generate(Algorithm::Ed25519).public_key()
    }

    fn config() -> Config {
        Config::new(vec![Member::voter("alice".parse().unwrap(), key())], 1)
    }

    #[test]
    fn each_generation_gives_another_genesis() {
        let config = config();
        assert_eq!(first(1, config.clone()).hash(), first(1, config.clone()).hash());
        assert_ne!(first(1, config.clone()).hash(), first(2, config).hash());
    }

    #[test]
    fn a_stamp_is_no_revoked_key() {
        assert!(!first(1, config()).config().has_revoked_any());
    }

    #[test]
    fn a_copied_configuration_keeps_its_revoked_keys_and_loses_its_stamp() {
        let (mut config, stolen) = (config(), key());
        config.revoke(stolen);
        let copy = first(2, first(1, config).config().clone());
        assert_eq!(Vec::from_iter(copy.config().stamps()), [GenerationId([2; 16])]);
        assert_eq!(Vec::from_iter(copy.config().revoked_keys()), [&stolen]);
    }
}
