//! The operators' keys. Anyone can derive them from the seed.

use quorate_crypto::loadgen::{self, ThrowawayKey};
use quorate_crypto::{Algorithm, PublicKey, SecretKey, Signature};

pub enum OperatorKey {
    Ed25519(ThrowawayKey),
    P256(Box<(PublicKey, SecretKey)>),
}

impl OperatorKey {
    pub fn new(algorithm: Algorithm, mut seed: [u8; 32]) -> Self {
        if algorithm == Algorithm::Ed25519 {
            return Self::Ed25519(ThrowawayKey::from_seed(seed));
        }
        // Any first byte from 1 to 127 makes a scalar.
        seed[0] = seed[0] >> 1 | 1;
        let secret =
            SecretKey::from_bytes(algorithm, &seed).expect("it is below the group's order");
        Self::P256(Box::new((secret.public_key(), secret)))
    }

    pub fn public_key(&self) -> PublicKey {
        match self {
            Self::Ed25519(key) => key.public_key(),
            Self::P256(pair) => pair.0,
        }
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        match self {
            Self::Ed25519(key) => key.sign(message),
            Self::P256(pair) => pair.1.sign(message),
        }
    }
}

/// Signs each message with its key, and all those of Ed25519 keys in one batch.
pub fn sign_many<'a>(
    jobs: impl Iterator<Item = (&'a OperatorKey, &'a [u8])> + Clone,
) -> impl Iterator<Item = Signature> {
    let fast = jobs.clone().filter_map(|(key, message)| match key {
        OperatorKey::Ed25519(key) => Some((key, message)),
        OperatorKey::P256(_) => None,
    });
    let mut batch = loadgen::sign_many(&fast.collect::<Vec<_>>()).into_iter();
    jobs.map(move |(key, message)| match key {
        OperatorKey::Ed25519(_) => batch.next().expect("it was in the batch"),
        OperatorKey::P256(_) => key.sign(message),
    })
}
