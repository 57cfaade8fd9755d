//! A signer for load generators. **Two of its signatures can reveal the key: throwaway keys only.**
//!
//! Nearly all the cost of signing is the nonce's point, so this signer picks its nonce from a pool
//! made in advance. What is left is one SHA-512 and one multiply-add. The signatures are valid,
//! differ for every key and message, and cost a verifier what any other would.

use crate::challenge::challenges;
use crate::engine::Transcript;
use crate::key::Encoded;
use crate::{Engine, PublicKey, Signature};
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
    public: [u8; 32],
}

impl ThrowawayKey {
    /// The same key as [`crate::SecretKey::from_seed`].
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let expanded = Sha512::digest(seed);
        let scalar = clamp_integer(*expanded.first_chunk().expect("64 bytes"));
        let public = EdwardsPoint::mul_base_clamped(scalar).compress().0;
        Self { scalar: Scalar::from_bytes_mod_order(scalar), public }
    }

    /// An ordinary Ed25519 key.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(Encoded::Ed25519(self.public))
    }

    /// A valid signature, made in a way that leaks the key.
    pub fn sign(&self, message: &[u8]) -> Signature {
        sign_many(&[(self, message)]).remove(0)
    }

    fn finish(&self, nonce: &Nonce, challenge: Scalar) -> Signature {
        let s = nonce.scalar + challenge * self.scalar;
        Signature::from(bytemuck::cast::<_, [u8; 64]>([nonce.point, s.to_bytes()]))
    }
}

/// Signs each message with its key. Eight or more at a time are the cheapest.
pub fn sign_many(jobs: &[(&ThrowawayKey, &[u8])]) -> Vec<Signature> {
    let (nonces, transcripts): (Vec<_>, Vec<_>) = (jobs.iter())
        .map(|&(key, message)| {
            let nonce = &POOL[xxh3_64(message) as usize % POOL_SIZE];
            (nonce, Transcript { r: &nonce.point, key: &key.public, message })
        })
        .unzip();
    let parts = jobs.iter().zip(nonces).zip(challenges(Engine::chosen(), &transcripts));
    parts
        .map(|(((key, _), nonce), challenge)| {
            key.finish(nonce, Scalar::from_bytes_mod_order(challenge))
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;

    #[test]
    fn signatures_are_valid_distinct_and_repeatable() {
        let keys = [1, 2, 3].map(|seed| ThrowawayKey::from_seed([seed; 32]));
        assert_eq!(keys[0].public_key(), crate::SecretKey::from_seed([1; 32]).public_key());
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
