//! The layouts in which values are stored, apart from the types that hold them in memory.
//!
//! Stored bytes are postcard, which is positional. If the types derived their own layout, one new
//! field in [`Config`](crate::Config) would change every stored epoch, and with them the digest of
//! every ledger. So each layout is a frozen copy of its type's definition, tied to the type by
//! serde's `remote`. A type that gains, loses or retypes a field stops compiling here, and the
//! answer is a new version of the layout. An enum may gain a variant at its end.
//!
//! A field names its version: `#[serde(with = "V1")]`.

mod grown;
mod terms;
mod v1;
mod v2;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// A version of the stored layouts, for `#[serde(with)]`.
pub struct Version<const N: u8>;
/// What release 0.1.0 wrote.
pub type V1 = Version<1>;
/// What release 0.2.0 wrote. Most types kept the layout of [`V1`].
pub type V2 = Version<2>;
/// What release 0.3.0 wrote, and this one still does. Most types kept the layout of [`V2`].
pub type V3 = Version<3>;

/// A type that can be written in the layout of version `N`.
pub trait Write<const N: u8> {
    /// Writes it in the layout of version `N`.
    fn write<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error>;
}

/// A type that can be read from the layout of version `N`.
pub trait Read<const N: u8>: Sized {
    /// Reads it from the layout of version `N`.
    fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error>;
}

/// Bytes that are not a value in the layout that they claim.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Unreadable {
    #[error("it has format {0}, which a later release wrote")]
    Newer(u8),
    #[error("it has no format version")]
    NoVersion,
    #[error("it does not fit the rest: {0}")]
    Inconsistent(&'static str),
    #[error(transparent)]
    Malformed(#[from] postcard::Error),
}

impl<const N: u8> Version<N> {
    /// For `#[serde(with = "V1")]` and its like.
    pub fn serialize<T: Write<N>, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        value.write(to)
    }

    /// For `#[serde(with = "V1")]` and its like.
    pub fn deserialize<'de, T: Read<N>, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        T::read(from)
    }

    /// Appends `value` to `to`.
    pub fn encode(value: &impl Write<N>, to: &mut Vec<u8>) {
        append(&InLayout::<_, N>(value), to);
    }

    /// Reads one value in this version's layout.
    pub fn decode<T: Read<N>>(bytes: &[u8]) -> Result<T, Unreadable> {
        Ok(postcard::from_bytes::<InLayout<T, N>>(bytes)?.0)
    }
}

/// Appends `value` as postcard. That crate's own `to_extend` copies a string of bytes one by one.
pub fn append(value: &impl Serialize, to: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appending(to)).expect("our own types serialise");
}

struct Appending<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appending<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            // Most numbers are this short, and a call of `memcpy` costs more than all else.
            [byte] => self.0.push(byte),
            [first, second] => self.0.extend_from_slice(&[first, second]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

struct InLayout<T, const N: u8>(T);

impl<T: Write<N>, const N: u8> Serialize for InLayout<&T, N> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.0.write(to)
    }
}

impl<'de, T: Read<N>, const N: u8> Deserialize<'de> for InLayout<T, N> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        T::read(from).map(Self)
    }
}

/// Ties each type to the copy of its definition: in every version, or only in the one given.
/// Old versions are only read.
#[macro_export]
macro_rules! layouts {
    (every version: $($type:ty => $copy:ident),* $(,)?) => {$(
        $crate::stored::layouts!(@read [const N: u8] N, $type, $copy);
        $crate::stored::layouts!(@write [const N: u8] N, $type, $copy);
    )*};
    (old version $version:literal: $($type:ty => $copy:ident),* $(,)?) => {$(
        $crate::stored::layouts!(@read [] $version, $type, $copy);
    )*};
    (version $version:literal: $($type:ty => $copy:ident),* $(,)?) => {$(
        $crate::stored::layouts!(@read [] $version, $type, $copy);
        $crate::stored::layouts!(@write [] $version, $type, $copy);
    )*};
    (@read [$($generics:tt)*] $version:tt, $type:ty, $copy:ident) => {
        impl<$($generics)*> $crate::stored::Read<$version> for $type {
            fn read<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                $copy::deserialize(from)
            }
        }
    };
    (@write [$($generics:tt)*] $version:tt, $type:ty, $copy:ident) => {
        impl<$($generics)*> $crate::stored::Write<$version> for $type {
            fn write<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                $copy::serialize(self, to)
            }
        }
    };
}
pub use layouts;

/// For a type whose JSON leaves out absent fields, which postcard could not read back: between
/// nodes it travels as it is stored. Its derives must have `#[serde(remote = "Self")]`.
macro_rules! in_json_or_stored_layout {
    ($type:ty) => {
        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                match to.is_human_readable() {
                    true => Self::serialize(self, to),
                    false => $crate::stored::V2::serialize(self, to),
                }
            }
        }
        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                match from.is_human_readable() {
                    true => Self::deserialize(from),
                    false => $crate::stored::V2::deserialize(from),
                }
            }
        }
    };
}
pub(crate) use in_json_or_stored_layout;

/// The same for a type that is not stored whole: between nodes it travels as all of its fields, `but` for
/// an optional one that only a client is given.
macro_rules! in_json_or_as_fields {
    ($type:ty { $($field:ident),* } $(but $absent:ident)?) => {
        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                match to.is_human_readable() {
                    true => Self::serialize(self, to),
                    false => serde::Serialize::serialize(&($(&self.$field),*), to),
                }
            }
        }
        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                match from.is_human_readable() {
                    true => Self::deserialize(from),
                    false => serde::Deserialize::deserialize(from).map(|($($field),*)| Self { $($field,)* $($absent: None)? }),
                }
            }
        }
    };
}
pub(crate) use in_json_or_as_fields;

macro_rules! pointers {
    ($($pointer:ident),*) => {$(
        impl<T: Write<N>, const N: u8> Write<N> for $pointer<T> {
            fn write<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                T::write(self, to)
            }
        }
        impl<T: Read<N>, const N: u8> Read<N> for $pointer<T> {
            fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                T::read(from).map(Self::new)
            }
        }
    )*};
}
pointers!(Box, Arc);

macro_rules! sequences {
    ($($sequence:ident),*) => {$(
        impl<T: Write<N>, const N: u8> Write<N> for $sequence<T> {
            fn write<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                to.collect_seq(self.iter().map(InLayout::<_, N>))
            }
        }
        impl<T: Read<N>, const N: u8> Read<N> for $sequence<T> {
            fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                let all = Vec::<InLayout<T, N>>::deserialize(from)?;
                Ok(all.into_iter().map(|each| each.0).collect())
            }
        }
    )*};
}
sequences!(Vec, VecDeque);

impl<T: Write<N>, const N: u8> Write<N> for Option<T> {
    fn write<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.as_ref().map(InLayout::<_, N>).serialize(to)
    }
}

impl<T: Read<N>, const N: u8> Read<N> for Option<T> {
    fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(Option::<InLayout<T, N>>::deserialize(from)?.map(|some| some.0))
    }
}

/// A map from numbers, which have one layout.
impl<K: Serialize, T: Write<N>, const N: u8> Write<N> for BTreeMap<K, T> {
    fn write<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(self.iter().map(|(key, value)| (key, InLayout::<_, N>(value))))
    }
}

impl<K: DeserializeOwned + Ord, T: Read<N>, const N: u8> Read<N> for BTreeMap<K, T> {
    fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let all = Vec::<(K, InLayout<T, N>)>::deserialize(from)?;
        Ok(all.into_iter().map(|(key, value)| (key, value.0)).collect())
    }
}

impl<A: Write<N>, B: Write<N>, const N: u8> Write<N> for (A, B) {
    fn write<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (InLayout::<_, N>(&self.0), InLayout::<_, N>(&self.1)).serialize(to)
    }
}

impl<A: Read<N>, B: Read<N>, const N: u8> Read<N> for (A, B) {
    fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (a, b) = <(InLayout<A, N>, InLayout<B, N>)>::deserialize(from)?;
        Ok((a.0, b.0))
    }
}
