//! Addresses on an Ethereum chain.

use crate::{as_text, quoted};
use sha3::{Digest, Keccak256};
use std::{fmt, str::FromStr};

/// An account or a contract. It is shown with the checksum of EIP-55.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Address(pub [u8; 20]);
as_text!(Address);

impl FromStr for Address {
    type Err = String;

    /// Takes lower case, which has no checksum, or the capitals that the checksum calls for.
    fn from_str(text: &str) -> Result<Self, String> {
        let mut address = Self([0; 20]);
        text.strip_prefix("0x")
            .and_then(|digits| hex::decode_to_slice(digits, &mut address.0).ok())
            .ok_or_else(|| {
                format!("{} is not an address: write 0x and 40 hex digits", quoted(text))
            })?;
        if text.bytes().any(|it| it.is_ascii_uppercase()) && address.to_string() != text {
            return Err(format!("the checksum of {text} is wrong, so it may have a typing error"));
        }
        Ok(address)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let digits = hex::encode(self.0);
        let checksum = hex::encode(Keccak256::digest(&digits));
        let cased = digits.chars().zip(checksum.chars());
        let cased = cased.map(|(it, sum)| if sum >= '8' { it.to_ascii_uppercase() } else { it });
        write!(f, "0x{}", String::from_iter(cased))
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
