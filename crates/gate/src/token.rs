//! What the gate needs of the device that holds its keys.

use anyhow::Result;
use k256::ecdsa::VerifyingKey;
use quorate_crypto::{Hash, PublicKey, Signature};
use quorate_protocol::Name;

/// The public half of one vault's asset key.
#[derive(Debug, Clone, Copy)]
pub struct AssetKey {
    /// The vault's name.
    pub vault: Name,
    /// The genesis to which the key was bound when it was made.
    pub genesis: Hash,
    /// A point of secp256k1.
    pub public: VerifyingKey,
}

/// A hardware security module, or a test's stand-in for one.
pub trait Token {
    /// Every asset key that it holds for the gate.
    fn keys(&self) -> Vec<AssetKey>;

    /// Signs a digest by ECDSA with the key of this genesis. Returns `r` and then `s`.
    fn sign(&self, genesis: Hash, digest: &[u8; 32]) -> Result<[u8; 64]>;

    /// The gate's keys as a member, the newest last. They were made in the token and cannot leave it, so no
    /// gate with another token is the same member.
    fn member_keys(&self) -> Vec<PublicKey>;

    /// Signs a message with one of those.
    fn sign_as_member(&self, key: &PublicKey, message: &[u8]) -> Result<Signature>;

    /// The mark of the newest state of the record from which a signature may have left. A record that
    /// never had this mark is an old copy, or another gate's.
    fn mark(&self) -> Result<Option<Hash>>;

    /// Replaces the mark.
    fn set_mark(&self, mark: Hash) -> Result<()>;
}
