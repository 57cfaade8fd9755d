//! Why a member rejects a decision.
//!
//! The key signs the reason together with the vote, and the reason then travels in the signature's envelope.
//! So a vote, an entry of the log and a certificate need no field for it, and nobody can drop or change it.

use crate::SignatureError;
use crate::reader::{Reader, put_bytes};
use serde::{Deserialize, Serialize};
use std::str::FromStr;

const HASH_AND_ID_BYTES: usize = 32 + 40;

/// One line of text, of 1 to 280 bytes. It may hold any printable character, so escape it before it is shown.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Reason(String);

impl Reason {
    /// The length of the longest, in UTF-8.
    pub const MAX_BYTES: usize = 280;

    /// Its text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// What a key signs in place of `rejection`, which must be the message that rejects a decision.
    pub fn message(&self, rejection: &[u8]) -> Result<Vec<u8>, SignatureError> {
        message(&self.0, rejection)
    }
}

pub(crate) fn message(reason: &str, rejection: &[u8]) -> Result<Vec<u8>, SignatureError> {
    let subject = rejection.strip_prefix(b"quorate/1/vote\0\x01");
    let subject = subject.and_then(|it| it.strip_suffix(b"\x02"));
    let subject = subject.filter(|it| it.len() == HASH_AND_ID_BYTES);
    let mut message =
        [b"quorate/1/reasoned-vote\0", subject.ok_or(SignatureError::NoRejection)?].concat();
    put_bytes(reason.as_bytes(), &mut message);
    Ok(message)
}

/// Takes a valid reason, with its length, from the front of some bytes.
pub(crate) fn read<'a>(from: &mut Reader<'a>) -> Option<&'a str> {
    str::from_utf8(from.bytes()?).ok().filter(|text| is_valid(text))
}

fn is_valid(text: &str) -> bool {
    (1..=Reason::MAX_BYTES).contains(&text.len()) && !text.contains(char::is_control)
}

impl TryFrom<String> for Reason {
    type Error = SignatureError;
    fn try_from(text: String) -> Result<Self, SignatureError> {
        is_valid(&text).then_some(Self(text)).ok_or(SignatureError::Reason)
    }
}

impl FromStr for Reason {
    type Err = SignatureError;
    fn from_str(text: &str) -> Result<Self, SignatureError> {
        text.to_owned().try_into()
    }
}
