//! Public keys, and the reference verdict on a signature.

use crate::Signature;
use curve25519_dalek::edwards::CompressedEdwardsY;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::{fmt, str::FromStr};

/// A signature scheme. The discriminant is the tag in signed bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum Algorithm {
    /// RFC 8032, judged without the cofactor and with no point of small order.
    Ed25519 = 1,
    /// ECDSA over SHA-256 on NIST P-256. Both forms of S count.
    P256 = 2,
}

impl Algorithm {
    /// The name that precedes a key in text.
    pub fn name(self) -> &'static str {
        match self {
            Self::Ed25519 => "ed25519",
            Self::P256 => "p256",
        }
    }
}

impl fmt::Display for Algorithm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Algorithm {
    type Err = KeyError;
    fn from_str(text: &str) -> Result<Self, KeyError> {
        [Self::Ed25519, Self::P256]
            .into_iter()
            .find(|algorithm| text.trim().eq_ignore_ascii_case(algorithm.name()))
            .ok_or(KeyError::UnknownAlgorithm)
    }
}

/// Why bytes or text are no key.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum KeyError {
    #[error("a key is `ed25519:` and 64 hex digits, or `p256:` and 66 that start with 02 or 03")]
    Malformed,
    #[error("the key is not a canonical point of prime order")]
    Weak,
    #[error("the algorithm must be ed25519 or p256")]
    UnknownAlgorithm,
    #[error("the private key is damaged")]
    DamagedSecret,
}

/// A public key of the right shape. [`PublicKey::check_enrollable`] says whether it is sound.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PublicKey(pub(crate) Encoded);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Encoded {
    Ed25519([u8; 32]),
    /// A compressed SEC1 point.
    P256([u8; 33]),
}

impl PublicKey {
    /// Reads a raw key. Its length tells its algorithm.
    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, KeyError> {
        match (bytes.try_into(), <[u8; 33]>::try_from(bytes)) {
            (Ok(point), _) => Ok(Self(Encoded::Ed25519(point))),
            (_, Ok(point @ [2 | 3, ..])) => Ok(Self(Encoded::P256(point))),
            _ => Err(KeyError::Malformed),
        }
    }

    /// Reads a P-256 point in SEC1 form, compressed or not.
    pub fn from_sec1(bytes: &[u8]) -> Result<Self, KeyError> {
        let key = p256::ecdsa::VerifyingKey::from_sec1_bytes(bytes).map_err(|_| KeyError::Weak)?;
        Ok(Self::from_p256(&key))
    }

    pub(crate) fn from_p256(key: &p256::ecdsa::VerifyingKey) -> Self {
        Self::from_bytes(key.to_sec1_point(true).as_bytes()).expect("a compressed point")
    }

    /// Ed25519 or P-256.
    #[inline]
    pub fn algorithm(&self) -> Algorithm {
        match self.0 {
            Encoded::Ed25519(_) => Algorithm::Ed25519,
            Encoded::P256(_) => Algorithm::P256,
        }
    }

    /// 32 bytes for Ed25519, and 33 (compressed SEC1) for P-256.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match &self.0 {
            Encoded::Ed25519(bytes) => bytes,
            Encoded::P256(bytes) => bytes,
        }
    }

    /// The check made once, when a key enters a committee.
    pub fn check_enrollable(&self) -> Result<(), KeyError> {
        let sound = match &self.0 {
            Encoded::Ed25519(bytes) => CompressedEdwardsY(*bytes).decompress_nist_full().is_some(),
            Encoded::P256(bytes) => Self::from_sec1(bytes).is_ok(),
        };
        sound.then_some(()).ok_or(KeyError::Weak)
    }

    /// The reference verdict.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> bool {
        match &self.0 {
            Encoded::Ed25519(bytes) => ed25519_dalek::VerifyingKey::from_bytes(bytes)
                .is_ok_and(|key| key.verify_strict(message, &signature.0.into()).is_ok()),
            Encoded::P256(bytes) => p256::ecdsa::VerifyingKey::from_sec1_bytes(bytes)
                .is_ok_and(|key| verify_p256(&key, message, signature)),
        }
    }
}

/// ring is several times faster than p256, but takes only uncompressed points.
#[cfg(not(target_family = "wasm"))]
fn verify_p256(key: &p256::ecdsa::VerifyingKey, message: &[u8], signature: &Signature) -> bool {
    use ring::signature::{ECDSA_P256_SHA256_FIXED, UnparsedPublicKey};
    let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, key.to_sec1_point(false));
    key.verify(message, &signature.0).is_ok()
}

#[cfg(target_family = "wasm")]
fn verify_p256(key: &p256::ecdsa::VerifyingKey, message: &[u8], signature: &Signature) -> bool {
    use p256::ecdsa::signature::Verifier;
    p256::ecdsa::Signature::from_slice(&signature.0)
        .is_ok_and(|it| key.verify(message, &it).is_ok())
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // An export prints fifty for each certificate, so this allocates nothing.
        let (name, mut text) = (self.algorithm().name(), [b':'; 80]);
        let end = name.len() + 1 + 2 * self.as_bytes().len();
        text[..name.len()].copy_from_slice(name.as_bytes());
        hex::encode_to_slice(self.as_bytes(), &mut text[name.len() + 1..end])
            .expect("there is room");
        f.pad(str::from_utf8(&text[..end]).expect("it is ASCII"))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:.20}")
    }
}

impl FromStr for PublicKey {
    type Err = KeyError;
    fn from_str(text: &str) -> Result<Self, KeyError> {
        let (name, digits) = text.split_once(':').ok_or(KeyError::Malformed)?;
        let key = Self::from_bytes(&hex::decode(digits.trim()).map_err(|_| KeyError::Malformed)?)?;
        (name.parse() == Ok(key.algorithm())).then_some(key).ok_or(KeyError::Malformed)
    }
}

impl Serialize for PublicKey {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            to.collect_str(self)
        } else {
            to.serialize_bytes(self.as_bytes())
        }
    }
}

impl<'de> Deserialize<'de> for PublicKey {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            String::deserialize(from)?.parse().map_err(D::Error::custom)
        } else {
            Self::from_bytes(<&[u8]>::deserialize(from)?).map_err(D::Error::custom)
        }
    }
}
