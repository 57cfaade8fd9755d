//! A signature: 64 bytes, and then an *envelope* if the key did not sign the message itself.
//!
//! The envelope holds what a verifier needs to get from the message to what the key did sign. It is
//! part of the signature's bytes, so it goes wherever a signature does.

use crate::batch::Path;
use crate::passkey::Assertion;
use crate::reader::{Reader, put_bytes};
use crate::{Algorithm, PublicKey, Reason, fixed, reason};
use serde::de::{Error, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::{fmt, str::FromStr, sync::Arc};

const ASSERTION: u8 = 1;
const OPEN: u8 = 2;
const PATH: u8 = 3;
const REASON: u8 = 4;

/// An Ed25519 signature or ECDSA's `r` and `s`, with a well-formed envelope or none.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Signature(Bytes);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Bytes {
    Bare([u8; Signature::BARE_BYTES]),
    Enveloped(Arc<[u8]>),
}

/// Why bytes are no signature, or not that of a given key over a given message.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum SignatureError {
    #[error("expected 64 bytes (128 hex digits), and then a well-formed envelope or nothing")]
    Malformed,
    #[error("the envelope is not the one that this kind of key needs for this message")]
    WrongEnvelope,
    #[error("the key did not sign this message")]
    Forged,
    #[error("a batch holds only foundings, proposals, votes on proposals and reports")]
    NotGovernance,
    #[error("a passkey's authenticator data and client data are at most 1,024 bytes together")]
    LongAssertion,
    #[error("the passkey's client data is not that of an assertion: {0}")]
    ClientData(String),
    #[error("the passkey signed the challenge of another message")]
    Challenge,
    #[error("the passkey signed at another origin than the one that it was enrolled for")]
    Origin,
    #[error("the passkey signed inside a frame of another site")]
    Framed,
    #[error("the passkey's relying party must be the very host of its origin")]
    RelyingParty,
    #[error("the passkey did not verify its user, by a PIN or a biometric")]
    UserNotVerified,
    #[error("the passkey's authenticator data is malformed")]
    AuthenticatorData,
    #[error("a wallet's open or vote needs the open that its id names")]
    OtherOpen,
    #[error("a wallet signs only what a member can")]
    NotAnAct,
    #[error("a reason is one line of text, of 1 to {} bytes", Reason::MAX_BYTES)]
    Reason,
    #[error("only the rejection of a decision can have a reason")]
    NoRejection,
}

/// The parts of an envelope, in the order of their bytes.
#[derive(Default, Clone, Copy)]
pub(crate) struct Envelope<'a> {
    /// Why the signer rejects a decision.
    pub reason: Option<&'a str>,
    pub assertion: Option<Assertion<'a>>,
    /// The canonical bytes of the open whose fields a wallet displayed.
    pub open: Option<&'a [u8]>,
    pub path: Option<Path<'a>>,
}

impl<'a> Envelope<'a> {
    fn read(bytes: &'a [u8]) -> Option<Self> {
        let (mut from, mut parts) = (Reader(bytes), Self::default());
        if from.skip(&[REASON]) {
            parts.reason = Some(reason::read(&mut from)?);
        }
        if from.skip(&[OPEN]) {
            parts.open = Some(from.bytes().filter(|it| it.len() <= Signature::MAX_OPEN_BYTES)?);
            return from.0.is_empty().then_some(parts);
        }
        if from.skip(&[ASSERTION]) {
            parts.assertion = Some(Assertion::new(from.bytes()?, from.bytes()?).ok()?);
        }
        if parts.reason.is_none() && from.skip(&[PATH]) {
            parts.path = Some(Path::read(&mut from)?);
        }
        from.0.is_empty().then_some(parts)
    }

    /// The signature that has these parts after `bare`.
    pub fn around(self, bare: &[u8; Signature::BARE_BYTES]) -> Result<Signature, SignatureError> {
        let mut to = bare.to_vec();
        if let Some(reason) = self.reason {
            to.push(REASON);
            put_bytes(reason.as_bytes(), &mut to);
        }
        if let Some(assertion) = self.assertion {
            to.push(ASSERTION);
            assertion.write(&mut to);
        }
        if let Some(open) = self.open {
            to.push(OPEN);
            put_bytes(open, &mut to);
        }
        if let Some(path) = self.path {
            to.push(PATH);
            path.write(&mut to);
        }
        to[..].try_into()
    }
}

impl Signature {
    /// The length of one that has no envelope.
    pub const BARE_BYTES: usize = 64;
    /// The longest open in an envelope: the largest payload, and 1 KiB for the other fields.
    pub const MAX_OPEN_BYTES: usize = 129 << 10;
    /// All zeroes.
    pub const ZERO: Self = Self(Bytes::Bare([0; Self::BARE_BYTES]));

    /// All of it, as it is sent and stored.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match &self.0 {
            Bytes::Bare(bytes) => bytes,
            Bytes::Enveloped(bytes) => bytes,
        }
    }

    /// Its first 64 bytes.
    #[inline]
    pub fn bare(&self) -> &[u8; Self::BARE_BYTES] {
        self.as_bytes().first_chunk().expect("no signature is shorter")
    }

    /// The rest, which is usually empty.
    #[inline]
    pub fn envelope(&self) -> &[u8] {
        &self.as_bytes()[Self::BARE_BYTES..]
    }

    /// Whether it has no envelope.
    #[inline]
    pub fn is_bare(&self) -> bool {
        matches!(self.0, Bytes::Bare(_))
    }

    /// The canonical bytes of the open that a wallet displayed, if its envelope has them.
    #[inline]
    pub fn open(&self) -> Option<&[u8]> {
        if self.is_bare() { None } else { self.parts().open }
    }

    /// The reason that was signed with a rejection, if any was. Escape it before it is shown.
    #[inline]
    pub fn reason(&self) -> Option<&str> {
        if self.is_bare() { None } else { self.parts().reason }
    }

    /// Makes the signature of a rejection from one over that [reason's message](Reason::message).
    pub fn with_reason(&self, reason: &Reason) -> Result<Self, SignatureError> {
        Envelope { reason: Some(reason.as_str()), ..self.parts() }.around(self.bare())
    }

    /// How it is kept beside its decision's open, of which a wallet's envelope is only a copy.
    pub fn without_open(&self) -> Self {
        Envelope { open: None, ..self.parts() }.around(self.bare()).expect("the rest is unchanged")
    }

    /// Undoes [`Self::without_open`] for a signature by `key`. `open` gives the canonical bytes.
    #[inline]
    pub fn with_open(&self, key: &PublicKey, open: impl FnOnce() -> Vec<u8>) -> Self {
        if key.algorithm() != Algorithm::Ethereum || self.open().is_some() {
            return self.clone();
        }
        let enveloped = Envelope { open: Some(&open()), ..self.parts() }.around(self.bare());
        // No such signature verifies, and no open that is too long for an envelope is valid.
        enveloped.unwrap_or_else(|_| self.clone())
    }

    /// The same with its first bit flipped, for tests of what is refused.
    pub fn forged(&self) -> Self {
        let mut bare = *self.bare();
        bare[0] ^= 1;
        self.parts().around(&bare).expect("the envelope is unchanged")
    }

    pub(crate) fn parts(&self) -> Envelope<'_> {
        Envelope::read(self.envelope()).expect("it was read when the signature was made")
    }

    #[cold]
    fn enveloped(bytes: &[u8]) -> Result<Self, SignatureError> {
        let parts = bytes.get(Self::BARE_BYTES..).and_then(Envelope::read);
        parts.map(|_| Self(Bytes::Enveloped(bytes.into()))).ok_or(SignatureError::Malformed)
    }
}

impl From<[u8; Signature::BARE_BYTES]> for Signature {
    #[inline]
    fn from(bytes: [u8; Self::BARE_BYTES]) -> Self {
        Self(Bytes::Bare(bytes))
    }
}

impl From<p256::ecdsa::Signature> for Signature {
    fn from(ecdsa: p256::ecdsa::Signature) -> Self {
        Self(Bytes::Bare(ecdsa.to_bytes().into()))
    }
}

impl TryFrom<&[u8]> for Signature {
    type Error = SignatureError;
    #[inline]
    fn try_from(bytes: &[u8]) -> Result<Self, SignatureError> {
        bytes.try_into().map(|bare| Self(Bytes::Bare(bare))).or_else(|_| Self::enveloped(bytes))
    }
}

impl FromStr for Signature {
    type Err = SignatureError;
    fn from_str(text: &str) -> Result<Self, SignatureError> {
        fixed::parse(text).map(|bare| Self(Bytes::Bare(bare))).or_else(|_| {
            Self::enveloped(&hex::decode(text.trim()).map_err(|_| SignatureError::Malformed)?)
        })
    }
}

impl fmt::Display for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fixed::display(self.as_bytes(), f)
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:.12}")
    }
}

impl Serialize for Signature {
    #[inline]
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        fixed::serialize(self.as_bytes(), to)
    }
}

impl<'de> Deserialize<'de> for Signature {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        struct HexOrBytes;
        impl Visitor<'_> for HexOrBytes {
            type Value = Signature;
            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a signature in hex")
            }
            fn visit_str<E: Error>(self, text: &str) -> Result<Signature, E> {
                text.parse().map_err(E::custom)
            }
            #[inline]
            fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<Signature, E> {
                bytes.try_into().map_err(E::custom)
            }
        }
        match from.is_human_readable() {
            true => from.deserialize_str(HexOrBytes),
            false => from.deserialize_bytes(HexOrBytes),
        }
    }
}
