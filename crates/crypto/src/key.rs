//! Public keys, and the reference verdict on a signature.

use crate::passkey::{self, POINT_BYTES};
use crate::signature::Envelope;
use crate::{Signature, SignatureError, TypedData, wallet};
use curve25519_dalek::edwards::CompressedEdwardsY;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::{collections::BTreeSet, fmt, str::FromStr};

/// A signature scheme. The discriminant is the tag in signed bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum Algorithm {
    /// RFC 8032, judged without the cofactor and with no point of small order.
    Ed25519 = 1,
    /// ECDSA over SHA-256 on NIST P-256. Both forms of S count.
    P256 = 2,
    /// A WebAuthn assertion by a P-256 key, at one origin.
    Passkey = 3,
    /// EIP-712 typed data, by the secp256k1 key of an address.
    Ethereum = 4,
}

impl Algorithm {
    /// In the order of their tags.
    pub const ALL: [Self; 4] = [Self::Ed25519, Self::P256, Self::Passkey, Self::Ethereum];

    /// The one with this [name](Self::name), in either case.
    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|algorithm| name.trim().eq_ignore_ascii_case(algorithm.name()))
    }

    /// The name that precedes a key in text.
    pub fn name(self) -> &'static str {
        match self {
            Self::Ed25519 => "ed25519",
            Self::P256 => "p256",
            Self::Passkey => "passkey",
            Self::Ethereum => "ethereum",
        }
    }

    pub(crate) fn key_bytes(self) -> usize {
        match self {
            Self::Ed25519 => 32,
            Self::P256 => POINT_BYTES,
            Self::Passkey => passkey::KEY_BYTES,
            Self::Ethereum => wallet::ADDRESS_BYTES,
        }
    }
}

impl fmt::Display for Algorithm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

/// Only those that a key file can have.
impl FromStr for Algorithm {
    type Err = KeyError;
    fn from_str(text: &str) -> Result<Self, KeyError> {
        Self::named(text)
            .filter(|it| matches!(it, Self::Ed25519 | Self::P256))
            .ok_or(KeyError::UnknownAlgorithm)
    }
}

/// Why bytes or text are no key.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum KeyError {
    #[error(
        "a key is `ed25519:` and 64 hex digits, `p256:` and 66 that start with 02 or 03, `passkey:` and 82, or `ethereum:` and an address"
    )]
    Malformed,
    #[error("the key is not a canonical point of prime order")]
    Weak,
    #[error("the algorithm must be ed25519 or p256")]
    UnknownAlgorithm,
    #[error("the private key is damaged")]
    DamagedSecret,
    #[error("the capitals of the address do not match its checksum, so a digit may be mistyped")]
    Checksum,
    #[error(
        "a passkey's origin is https://HOST or http://localhost, with any port and no path; HOST is a name in ASCII"
    )]
    Origin,
    #[error("a passkey must be ES256, and given as SPKI or as a point")]
    PasskeyAlgorithm,
}

/// A public key of the right shape. [`PublicKey::check_enrollable`] says whether it is sound.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PublicKey(pub(crate) Encoded);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Encoded {
    Ed25519([u8; 32]),
    /// A compressed SEC1 point.
    P256([u8; POINT_BYTES]),
    Passkey([u8; passkey::KEY_BYTES]),
    Ethereum([u8; wallet::ADDRESS_BYTES]),
}

impl PublicKey {
    /// Reads a raw key. Its length tells its algorithm.
    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, KeyError> {
        if let Ok(point) = bytes.try_into() {
            Ok(Self(Encoded::Ed25519(point)))
        } else if let Ok(address) = bytes.try_into() {
            Ok(Self(Encoded::Ethereum(address)))
        } else if let [2 | 3, ..] = bytes {
            let key =
                bytes.try_into().map(Encoded::P256).or(bytes.try_into().map(Encoded::Passkey));
            key.map(Self).map_err(|_| KeyError::Malformed)
        } else {
            Err(KeyError::Malformed)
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

    /// Its kind.
    #[inline]
    pub fn algorithm(&self) -> Algorithm {
        match self.0 {
            Encoded::Ed25519(_) => Algorithm::Ed25519,
            Encoded::P256(_) => Algorithm::P256,
            Encoded::Passkey(_) => Algorithm::Passkey,
            Encoded::Ethereum(_) => Algorithm::Ethereum,
        }
    }

    /// 32 bytes for Ed25519, 33 (compressed SEC1) for P-256, 41 for a passkey and 20 for a wallet.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match &self.0 {
            Encoded::Ed25519(bytes) => bytes,
            Encoded::P256(bytes) => bytes,
            Encoded::Passkey(bytes) => bytes,
            Encoded::Ethereum(bytes) => bytes,
        }
    }

    /// What every name of one private key has in common.
    ///
    /// A P-256 point can be written as a plain key, and as a passkey at any origin. Seats and
    /// revocations go by this, so no other spelling gets a second seat or undoes a revocation.
    pub fn identity(&self) -> &[u8] {
        match &self.0 {
            Encoded::Passkey(bytes) => &bytes[..POINT_BYTES],
            _ => self.as_bytes(),
        }
    }

    /// Whether one of `keys` has its [identity](Self::identity).
    #[inline]
    pub fn is_among(&self, keys: &BTreeSet<Self>) -> bool {
        let Ok(point) = self.identity().try_into() else { return keys.contains(self) };
        let mut least = [0; passkey::KEY_BYTES];
        least[..POINT_BYTES].copy_from_slice(self.identity());
        let passkey = keys.range(Self(Encoded::Passkey(least))..).next();
        keys.contains(&Self(Encoded::P256(point)))
            || passkey.is_some_and(|it| it.identity() == self.identity())
    }

    /// The check made once, when a key enters a committee.
    pub fn check_enrollable(&self) -> Result<(), KeyError> {
        let sound = match &self.0 {
            Encoded::Ed25519(bytes) => CompressedEdwardsY(*bytes).decompress_nist_full().is_some(),
            Encoded::P256(_) | Encoded::Passkey(_) => Self::from_sec1(self.identity()).is_ok(),
            Encoded::Ethereum(_) => true,
        };
        sound.then_some(()).ok_or(KeyError::Weak)
    }

    /// The reference verdict.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> bool {
        self.check(message, signature).is_ok()
    }

    /// The same, with the reason for a refusal.
    pub fn check(&self, message: &[u8], signature: &Signature) -> Result<(), SignatureError> {
        let Envelope { reason, assertion, open, path } = signature.parts();
        let reasoned = reason.map(|reason| crate::reason::message(reason, message)).transpose()?;
        let message = reasoned.as_deref().unwrap_or(message);
        let root = path.map(|path| path.lead_from(message)).transpose()?;
        let message = root.as_deref().unwrap_or(message);
        let is_signed = match (&self.0, assertion, open) {
            (Encoded::Ed25519(bytes), None, None) => ed25519_dalek::VerifyingKey::from_bytes(bytes)
                .is_ok_and(|key| key.verify_strict(message, &signature.bare().into()).is_ok()),
            (Encoded::P256(point), None, None) => verify_p256(point, message, signature),
            (Encoded::Passkey(_), Some(it), None) => return it.check(self, message, signature),
            (Encoded::Ethereum(_), None, _) => {
                TypedData::new(message, open)?.signer(signature) == Some(*self)
            }
            _ => return Err(SignatureError::WrongEnvelope),
        };
        is_signed.then_some(()).ok_or(SignatureError::Forged)
    }
}

/// Ignores the envelope.
pub(crate) fn verify_p256(point: &[u8], message: &[u8], signature: &Signature) -> bool {
    p256::ecdsa::VerifyingKey::from_sec1_bytes(point)
        .is_ok_and(|key| verify_ecdsa(&key, message, signature.bare()))
}

/// ring is several times faster than p256, but takes only uncompressed points.
#[cfg(not(target_family = "wasm"))]
fn verify_ecdsa(key: &p256::ecdsa::VerifyingKey, message: &[u8], signature: &[u8]) -> bool {
    use ring::signature::{ECDSA_P256_SHA256_FIXED, UnparsedPublicKey};
    let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, key.to_sec1_point(false));
    key.verify(message, signature).is_ok()
}

#[cfg(target_family = "wasm")]
fn verify_ecdsa(key: &p256::ecdsa::VerifyingKey, message: &[u8], signature: &[u8]) -> bool {
    use p256::ecdsa::signature::Verifier;
    p256::ecdsa::Signature::from_slice(signature).is_ok_and(|it| key.verify(message, &it).is_ok())
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // An export prints fifty for each certificate, so this allocates nothing.
        let (name, mut text) = (self.algorithm().name(), [b':'; 96]);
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
        let (algorithm, digits) = (Algorithm::named(name), digits.trim());
        let is_address = algorithm == Some(Algorithm::Ethereum);
        let digits = digits.strip_prefix("0x").filter(|_| is_address).unwrap_or(digits);
        let key = Self::from_bytes(&hex::decode(digits).map_err(|_| KeyError::Malformed)?)?;
        if algorithm != Some(key.algorithm()) {
            return Err(KeyError::Malformed);
        }
        if is_address { wallet::check_capitals(digits).map(|()| key) } else { Ok(key) }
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
