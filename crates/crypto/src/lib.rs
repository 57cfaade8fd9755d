//! Hashes, keys and the one rule that says which signatures count.

mod bulk;
mod challenge;
mod engine;
pub mod fixed;
mod key;
#[cfg(feature = "loadgen")]
pub mod loadgen;
mod schema;
mod secret;

pub use bulk::{BulkVerifier, Claim};
pub use engine::Engine;
pub use key::{Algorithm, KeyError, PublicKey};
pub use secret::SecretKey;

use sha2::{Digest, Sha256};

fixed_bytes! {
    /// A SHA-256 digest.
    Hash, 32
}

fixed_bytes! {
    /// An Ed25519 signature, or a P-256 signature as `r` then `s`.
    Signature, 64
}

impl Hash {
    /// The SHA-256 digest of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }
}
