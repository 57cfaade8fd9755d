//! Signing keys held in memory.

use crate::key::Encoded;
use crate::{Algorithm, Engine, KeyError, Origin, PublicKey, Signature, SignatureError, TypedData};
use crate::{passkey, wallet};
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
    Passkey(p256::ecdsa::SigningKey, Origin),
    Ethereum(k256::ecdsa::SigningKey),
}

impl SecretKey {
    /// The origin of a passkey in memory, which stands in for a person's in tests and under load.
    pub const ORIGIN: &str = "https://approve.example.com";

    /// The Ed25519 key with this RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Scheme::Ed25519(ed25519_dalek::SigningKey::from_bytes(&seed)))
    }

    /// The key with this Ed25519 seed, or this big-endian scalar.
    pub fn from_bytes(algorithm: Algorithm, secret: &[u8]) -> Result<Self, KeyError> {
        match algorithm {
            Algorithm::Ed25519 => secret.try_into().map(Scheme::Ed25519),
            Algorithm::P256 => p256::ecdsa::SigningKey::from_slice(secret).map(Scheme::P256),
            Algorithm::Passkey => {
                let origin = Self::ORIGIN.parse()?;
                p256::ecdsa::SigningKey::from_slice(secret).map(|key| Scheme::Passkey(key, origin))
            }
            Algorithm::Ethereum => {
                k256::ecdsa::SigningKey::from_slice(secret).map(Scheme::Ethereum)
            }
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
            Scheme::P256(key) | Scheme::Passkey(key, _) => key.to_pkcs8_der(),
            Scheme::Ethereum(key) => key.to_pkcs8_der(),
        }
        .expect("a valid key has an encoding")
        .to_bytes()
    }

    /// The key that verifies its signatures.
    pub fn public_key(&self) -> PublicKey {
        match &self.0 {
            Scheme::Ed25519(key) => PublicKey(Encoded::Ed25519(key.verifying_key().to_bytes())),
            Scheme::P256(key) => PublicKey::from_p256(key.verifying_key()),
            Scheme::Passkey(key, origin) => passkey::at_origin(key.verifying_key(), origin),
            Scheme::Ethereum(key) => wallet::address(key.verifying_key()),
        }
    }

    /// Signs deterministically: by RFC 8032, or by RFC 6979.
    ///
    /// # Panics
    ///
    /// Where [`Self::sign_about`] would fail without an open, which only a wallet's key can.
    pub fn sign(&self, message: &[u8]) -> Signature {
        self.sign_about(message, None).expect("a wallet can display the message")
    }

    /// The same, given the canonical bytes of the `open` if the message opens a decision or votes on one.
    pub fn sign_about(
        &self,
        message: &[u8],
        open: Option<&[u8]>,
    ) -> Result<Signature, SignatureError> {
        Ok(match &self.0 {
            Scheme::Ed25519(key) => key.sign(message).to_bytes().into(),
            Scheme::P256(key) => Signer::<p256::ecdsa::Signature>::sign(key, message).into(),
            Scheme::Passkey(key, origin) => passkey::sign(key, origin, message),
            Scheme::Ethereum(key) => TypedData::new(message, open)?.sign(key)?,
        })
    }

    /// What [`Self::sign`] gives for each message, several times as fast for many. `checker` verifies each
    /// signature before it is returned.
    pub fn sign_all(&self, messages: &[&[u8]], checker: &crate::BulkVerifier) -> Vec<Signature> {
        let together = match &self.0 {
            Scheme::Ed25519(key) => {
                crate::signing::sign_all(Engine::chosen(), key, messages, checker)
            }
            _ => None,
        };
        together.unwrap_or_else(|| messages.iter().map(|message| self.sign(message)).collect())
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey({:?})", self.public_key())
    }
}
