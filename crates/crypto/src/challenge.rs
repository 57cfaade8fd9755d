//! The challenge of an Ed25519 signature: SHA-512 of R, the key and the message, modulo L.

use crate::Engine;
use crate::bulk::Bytes;
use curve25519_dalek::Scalar;
use sha2::{Digest, Sha512};

/// What a challenge is the hash of.
#[derive(Clone, Copy)]
pub(crate) struct Transcript<'a> {
    pub r: &'a Bytes,
    pub key: &'a Bytes,
    pub message: &'a [u8],
}

impl Transcript<'_> {
    pub fn digest(&self) -> [u8; 64] {
        let hasher = Sha512::new().chain_update(self.r).chain_update(self.key);
        hasher.chain_update(self.message).finalize().into()
    }
}

pub(crate) fn challenges(engine: Engine, transcripts: &[Transcript<'_>]) -> Vec<Scalar> {
    engine.0.digests(transcripts).iter().map(Scalar::from_bytes_mod_order_wide).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

    #[test]
    fn messages_of_every_length_hash_alike_side_by_side() {
        let mut rng = StdRng::seed_from_u64(0);
        let (r, key) = (&rng.random(), &rng.random());
        let bytes: Vec<u8> = (0..70_000).map(|_| rng.random()).collect();
        let lengths = (0..600).chain([bytes.len()]);
        let mut all: Vec<_> =
            lengths.map(|n| Transcript { r, key, message: &bytes[..n] }).collect();
        for _ in 0..4 {
            for Engine(engine) in Engine::available() {
                assert!(engine.digests(&all).into_iter().eq(all.iter().map(Transcript::digest)));
            }
            all.shuffle(&mut rng);
        }
    }
}
