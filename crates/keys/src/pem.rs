//! Finds the key in a PEM file.
//!
//! The libraries' readers follow the strict grammar of RFC 7468, and so refuse a key that was
//! indented, rewrapped or pasted with trailing spaces. This one ignores all white space.

use crate::error::{Problem, Result};
use base64ct::{Base64, Encoding};
use zeroize::Zeroizing;

pub(crate) const BEGIN: &str = "-----BEGIN ";

pub(crate) struct Block<'a> {
    pub label: &'a str,
    body: &'a str,
}

/// The one block in `text` that holds a key, passing over certificates and curve parameters.
pub(crate) fn key_block(text: &str) -> Result<Option<Block<'_>>, Problem> {
    let mut found = None;
    for rest in text.split(BEGIN).skip(1) {
        let (label, body) = rest
            .split_once("-----")
            .and_then(|(label, rest)| Some((label, rest.split_once("-----END ")?.0)))
            .ok_or(Problem::Damaged("PEM block"))?;
        if label.ends_with(" KEY") && found.replace(Block { label, body }).is_some() {
            return Err(Problem::SeveralKeys);
        }
    }
    Ok(found)
}

impl Block<'_> {
    pub fn bytes(&self) -> Result<Zeroizing<Vec<u8>>, Problem> {
        // OpenSSL's encryption from before PKCS#8, which stretches a passphrase by one MD5.
        if self.body.contains("Proc-Type:") {
            return Err(Problem::UnsupportedCipher);
        }
        base64(self.body).ok_or(Problem::Damaged("PEM block"))
    }
}

pub(crate) fn base64(text: &str) -> Option<Zeroizing<Vec<u8>>> {
    let mut digits = Zeroizing::new(String::with_capacity(text.len()));
    digits.extend(text.split_whitespace());
    Base64::decode_vec(&digits).ok().map(Zeroizing::new)
}
