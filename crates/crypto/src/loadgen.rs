//! A signer for load generators. **Two of its signatures can reveal the key: throwaway keys only.**
//!
//! Nearly all the cost of signing is the nonce's point, so this signer picks its nonce from a pool
//! made in advance. What is left is one SHA-512 and one multiply-add. The signatures are valid,
//! differ for every key and message, and cost a verifier what any other would.

use crate::challenge::challenge;
use crate::{PublicKey, SecretKey, Signature};
use curve25519_dalek::{EdwardsPoint, Scalar, scalar::clamp_integer};
use sha2::{Digest, Sha512};
use std::{iter::successors, sync::LazyLock};
use xxhash_rust::xxh3::xxh3_64;

/// 256 KiB, which stays in a core's cache.
const POOL_SIZE: usize = 1 << 12;

static POOL: LazyLock<Vec<Nonce>> = LazyLock::new(|| {
    let step = Scalar::from_bytes_mod_order_wide(&Sha512::digest("quorate loadgen").into());
    let point = EdwardsPoint::mul_base(&step);
    let (scalars, points): (Vec<_>, Vec<_>) =
        successors(Some((step, point)), |(r, sum)| Some((r + step, sum + point)))
            .take(POOL_SIZE)
            .unzip();
    let points = EdwardsPoint::compress_batch_alloc(&points);
    scalars
        .into_iter()
        .zip(points)
        .map(|(scalar, point)| Nonce { scalar, point: point.0 })
        .collect()
});

struct Nonce {
    scalar: Scalar,
    point: [u8; 32],
}

/// An Ed25519 key that signs fast, and unsafely. The same message gets the same signature.
#[derive(Clone)]
pub struct ThrowawayKey {
    scalar: Scalar,
    public: PublicKey,
}

impl ThrowawayKey {
    /// The same key as [`SecretKey::from_seed`].
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let expanded = Sha512::digest(seed);
        let scalar = clamp_integer(*expanded.first_chunk().expect("64 bytes"));
        let public = SecretKey::from_seed(seed).public_key();
        Self { scalar: Scalar::from_bytes_mod_order(scalar), public }
    }

    pub fn public_key(&self) -> PublicKey {
        self.public
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        let nonce = nonce_for(message);
        self.finish(nonce, challenge(&nonce.point, self.public.as_bytes(), message))
    }

    fn finish(&self, nonce: &Nonce, challenge: Scalar) -> Signature {
        let s = nonce.scalar + challenge * self.scalar;
        let mut signature = Signature::ZERO;
        signature.0.copy_from_slice([nonce.point, s.to_bytes()].as_flattened());
        signature
    }
}

/// Signs each message with its key, as [`ThrowawayKey::sign`] would.
pub fn sign_many(jobs: &[(&ThrowawayKey, &[u8])]) -> Vec<Signature> {
    jobs.iter().map(|(key, message)| key.sign(message)).collect()
}

fn nonce_for(message: &[u8]) -> &'static Nonce {
    &POOL[xxh3_64(message) as usize % POOL_SIZE]
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;

    #[test]
    fn signatures_are_valid_distinct_and_repeatable() {
        let keys = [1, 2, 3].map(|seed| ThrowawayKey::from_seed([seed; 32]));
        let messages: Vec<_> = (0..301).map(|length| vec![7; length]).collect();
        let jobs: Vec<_> = keys.iter().cycle().zip(messages.iter().map(Vec::as_slice)).collect();
        let signatures = sign_many(&jobs);
        for ((key, message), signature) in jobs.iter().zip(&signatures) {
            assert!(key.public_key().verify(message, signature));
            assert_eq!(key.sign(message), *signature);
        }
        assert_eq!(signatures.iter().collect::<HashSet<_>>().len(), jobs.len());
    }
}
