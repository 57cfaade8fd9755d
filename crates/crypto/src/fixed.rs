//! Fixed-length byte strings: hex for people and JSON, raw bytes in binary formats.

use serde::de::{Error, Visitor};
use serde::{Deserializer, Serializer};
use std::fmt;

#[doc(hidden)]
pub use serde;

/// Text or bytes that do not have the length or alphabet of the value wanted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("expected {bytes} bytes ({} hex digits)", bytes * 2)]
pub struct WrongLength {
    /// The length that was expected.
    pub bytes: usize,
}

#[doc(hidden)]
pub fn parse<const N: usize>(text: &str) -> Result<[u8; N], WrongLength> {
    let mut bytes = [0; N];
    hex::decode_to_slice(text.trim(), &mut bytes).map_err(|_| WrongLength { bytes: N })?;
    Ok(bytes)
}

/// `hex::encode` pushes one character at a time, which takes several times as long.
pub(crate) fn to_hex(bytes: &[u8]) -> String {
    let mut digits = vec![0; 2 * bytes.len()];
    hex::encode_to_slice(bytes, &mut digits).expect("there is room");
    String::from_utf8(digits).expect("hex is ASCII")
}

#[doc(hidden)]
pub fn display(bytes: &[u8], f: &mut fmt::Formatter<'_>) -> fmt::Result {
    f.pad(&to_hex(bytes))
}

#[doc(hidden)]
#[inline]
pub fn serialize<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    if to.is_human_readable() {
        to.serialize_str(&to_hex(bytes))
    } else {
        to.serialize_bytes(bytes)
    }
}

#[doc(hidden)]
#[inline]
pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(
    from: D,
) -> Result<[u8; N], D::Error> {
    struct Exactly<const N: usize>;
    impl<const N: usize> Visitor<'_> for Exactly<N> {
        type Value = [u8; N];
        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(f, "{N} bytes in hex")
        }
        fn visit_str<E: Error>(self, text: &str) -> Result<Self::Value, E> {
            parse(text).map_err(E::custom)
        }
        #[inline]
        fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<Self::Value, E> {
            bytes.try_into().map_err(|_| E::custom(WrongLength { bytes: N }))
        }
    }
    if from.is_human_readable() {
        from.deserialize_str(Exactly)
    } else {
        from.deserialize_bytes(Exactly)
    }
}

/// Declares a newtype over `[u8; N]` that prints, parses and serialises as described above.
#[macro_export]
macro_rules! fixed_bytes {
    ($(#[$doc:meta])* $name:ident, $len:expr) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $len]);

        impl $name {
            /// All zeroes.
            pub const ZERO: Self = Self([0; $len]);
        }
        impl TryFrom<&[u8]> for $name {
            type Error = $crate::fixed::WrongLength;
            #[inline]
            fn try_from(bytes: &[u8]) -> Result<Self, Self::Error> {
                bytes.try_into().map(Self).map_err(|_| $crate::fixed::WrongLength { bytes: $len })
            }
        }
        impl ::std::str::FromStr for $name {
            type Err = $crate::fixed::WrongLength;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $crate::fixed::parse(text).map(Self)
            }
        }
        impl ::std::fmt::Display for $name {
            fn fmt(&self, f: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                $crate::fixed::display(&self.0, f)
            }
        }
        impl ::std::fmt::Debug for $name {
            fn fmt(&self, f: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                write!(f, "{self:.12}")
            }
        }
        impl $crate::fixed::serde::Serialize for $name {
            #[inline]
            fn serialize<S: $crate::fixed::serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                $crate::fixed::serialize(&self.0, to)
            }
        }
        impl<'de> $crate::fixed::serde::Deserialize<'de> for $name {
            #[inline]
            fn deserialize<D: $crate::fixed::serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                $crate::fixed::deserialize(from).map(Self)
            }
        }
    };
}
