//! The challenge of an Ed25519 signature: SHA-512 of R, the key and the message, modulo L.

use curve25519_dalek::Scalar;
use sha2::{Digest, Sha512};

pub(crate) fn challenge(r: &[u8; 32], key: &[u8], message: &[u8]) -> Scalar {
    let digest = Sha512::new().chain_update(r).chain_update(key).chain_update(message).finalize();
    Scalar::from_bytes_mod_order_wide(&digest.into())
}
