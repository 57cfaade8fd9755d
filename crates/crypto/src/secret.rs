//! Signing keys held in memory.

use crate::key::Encoded;
use crate::{Algorithm, Engine, KeyError, PublicKey, Signature};
use ed25519_dalek::Signer;
use ed25519_dalek::pkcs8::KeypairBytes;
use pkcs8::{AssociatedOid, EncodePrivateKey, PrivateKeyInfoRef};
use std::fmt;
use zeroize::Zeroizing;

/// A signing key. It is wiped when dropped, and `Debug` shows only its public half.
#[derive(Clone)]
pub struct SecretKey(Scheme);

#[derive(Clone)]
enum Scheme {
    Ed25519(ed25519_dalek::SigningKey),
    P256(p256::ecdsa::SigningKey),
}

impl SecretKey {
    /// The Ed25519 key with this RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Scheme::Ed25519(ed25519_dalek::SigningKey::from_bytes(&seed)))
    }

    /// The key with this Ed25519 seed, or this big-endian P-256 scalar.
    pub fn from_bytes(algorithm: Algorithm, secret: &[u8]) -> Result<Self, KeyError> {
        match algorithm {
            Algorithm::Ed25519 => secret.try_into().map(Scheme::Ed25519),
            Algorithm::P256 => p256::ecdsa::SigningKey::from_slice(secret).map(Scheme::P256),
        }
        .map(Self)
        .map_err(|_| KeyError::DamagedSecret)
    }

    /// A new key from the operating system's randomness.
    #[cfg(not(target_family = "wasm"))]
    pub fn generate(algorithm: Algorithm) -> Self {
        let mut secret = Zeroizing::new([0; 32]);
        loop {
            getrandom::fill(&mut *secret).expect("the operating system supplies randomness");
            // One draw in 2^32 is too large to be a P-256 scalar.
            if let Ok(key) = Self::from_bytes(algorithm, &*secret) {
                return key;
            }
        }
    }

    /// Reads unencrypted PKCS#8, of either version.
    pub fn from_pkcs8_der(der: &[u8]) -> Result<Self, KeyError> {
        let info = PrivateKeyInfoRef::try_from(der).map_err(|_| KeyError::DamagedSecret)?;
        if info.algorithm.oid == ed25519_dalek::pkcs8::ALGORITHM_OID {
            info.try_into().map(Scheme::Ed25519)
        } else if info.algorithm.parameters_oid() == Ok(p256::NistP256::OID) {
            info.try_into().map(Scheme::P256)
        } else {
            return Err(KeyError::UnknownAlgorithm);
        }
        .map(Self)
        .map_err(|_| KeyError::DamagedSecret)
    }

    /// Unencrypted PKCS#8 version 1, the one that OpenSSL and rustls both read.
    pub fn to_pkcs8_der(&self) -> Zeroizing<Vec<u8>> {
        match &self.0 {
            Scheme::Ed25519(key) => {
                KeypairBytes { secret_key: key.to_bytes(), public_key: None }.to_pkcs8_der()
            }
            Scheme::P256(key) => key.to_pkcs8_der(),
        }
        .expect("a valid key has an encoding")
        .to_bytes()
    }

    /// The key that verifies its signatures.
    pub fn public_key(&self) -> PublicKey {
        match &self.0 {
            Scheme::Ed25519(key) => PublicKey(Encoded::Ed25519(key.verifying_key().to_bytes())),
            Scheme::P256(key) => PublicKey::from_p256(key.verifying_key()),
        }
    }

    /// Signs deterministically: by RFC 8032, or by RFC 6979.
    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(match &self.0 {
            Scheme::Ed25519(key) => key.sign(message).to_bytes(),
            Scheme::P256(key) => {
                Signer::<p256::ecdsa::Signature>::sign(key, message).to_bytes().into()
            }
        })
    }

    /// What [`Self::sign`] gives for each message, several times as fast for many.
    pub fn sign_all(&self, messages: &[&[u8]]) -> Vec<Signature> {
        let together = match &self.0 {
            Scheme::Ed25519(key) => crate::signing::sign_all(Engine::chosen(), key, messages),
            Scheme::P256(_) => None,
        };
        together.unwrap_or_else(|| messages.iter().map(|message| self.sign(message)).collect())
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey({:?})", self.public_key())
    }
}
