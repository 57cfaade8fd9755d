//! Numbers, byte strings and containers.

use super::{Malformed, Wire};
use bytes::Bytes;
use quorate_crypto::{Hash, PublicKey, Signature};
use quorate_protocol::stream::Bookmark;
use quorate_protocol::{GenerationId, Id, Name, Nonce, Payload, Reference, Salt, Suspect};
use std::{collections::BTreeSet, sync::Arc};

macro_rules! unchanged {
    ($($type:ty),*) => {$(
        impl Wire<$type> for $type {
            #[inline]
            fn to_wire(&self) -> $type {
                self.to_owned()
            }
            #[inline]
            fn from_wire(wire: $type) -> Result<Self, Malformed> {
                Ok(wire)
            }
        }
    )*};
}
unchanged!(bool, u32, u64, i64, String);

macro_rules! fixed_length {
    ($($type:ty),*) => {$(
        impl Wire<Bytes> for $type {
            fn to_wire(&self) -> Bytes {
                Bytes::copy_from_slice(&self.0)
            }
            fn from_wire(wire: Bytes) -> Result<Self, Malformed> {
                Self::try_from(&wire[..]).map_err(Malformed::new)
            }
        }
    )*};
}
fixed_length!(Hash, Id, Nonce, GenerationId, Salt);

impl Wire<Bytes> for Signature {
    fn to_wire(&self) -> Bytes {
        Bytes::copy_from_slice(self.as_bytes())
    }
    fn from_wire(wire: Bytes) -> Result<Self, Malformed> {
        Self::try_from(&wire[..]).map_err(Malformed::new)
    }
}

impl Wire<u32> for u16 {
    fn to_wire(&self) -> u32 {
        (*self).into()
    }
    fn from_wire(wire: u32) -> Result<Self, Malformed> {
        wire.try_into().map_err(|_| Malformed::new(format!("{wire} is above {}", u16::MAX)))
    }
}

impl Wire<Bytes> for PublicKey {
    fn to_wire(&self) -> Bytes {
        Bytes::copy_from_slice(self.as_bytes())
    }
    fn from_wire(wire: Bytes) -> Result<Self, Malformed> {
        Self::from_bytes(&wire).map_err(|_| {
            Malformed::new("a key is 20 or 32 bytes, or 33 or 41 that start with 2 or 3")
        })
    }
}

impl Wire<Bytes> for Suspect {
    fn to_wire(&self) -> Bytes {
        Bytes::copy_from_slice(self.as_bytes())
    }
    fn from_wire(wire: Bytes) -> Result<Self, Malformed> {
        Self::from_bytes(&wire).map_err(|_| Malformed::new("it is neither a key nor 8 bytes"))
    }
}

impl Wire<Bytes> for Payload {
    fn to_wire(&self) -> Bytes {
        self.0.clone()
    }
    /// Copies, or a payload that is kept would keep its whole batch in memory.
    fn from_wire(wire: Bytes) -> Result<Self, Malformed> {
        Ok(Self(Bytes::copy_from_slice(&wire)))
    }
}

macro_rules! text {
    ($($type:ty),*) => {$(
        impl Wire<String> for $type {
            fn to_wire(&self) -> String {
                self.as_str().into()
            }
            fn from_wire(wire: String) -> Result<Self, Malformed> {
                wire.parse().map_err(Malformed::new)
            }
        }
    )*};
}
text!(Name, Reference);

impl Wire<String> for Bookmark {
    fn to_wire(&self) -> String {
        self.to_string()
    }
    fn from_wire(wire: String) -> Result<Self, Malformed> {
        wire.parse().map_err(Malformed::new)
    }
}

impl<P, T: Wire<P>> Wire<Vec<P>> for Vec<T> {
    fn to_wire(&self) -> Vec<P> {
        self.iter().map(T::to_wire).collect()
    }
    fn from_wire(wire: Vec<P>) -> Result<Self, Malformed> {
        wire.into_iter().map(T::from_wire).collect()
    }
}

impl<P, T: Wire<P> + Ord> Wire<Vec<P>> for BTreeSet<T> {
    fn to_wire(&self) -> Vec<P> {
        self.iter().map(T::to_wire).collect()
    }
    fn from_wire(wire: Vec<P>) -> Result<Self, Malformed> {
        wire.into_iter().map(T::from_wire).collect()
    }
}

impl<P, T: Wire<P>> Wire<Option<P>> for Option<T> {
    fn to_wire(&self) -> Option<P> {
        self.as_ref().map(T::to_wire)
    }
    fn from_wire(wire: Option<P>) -> Result<Self, Malformed> {
        wire.map(T::from_wire).transpose()
    }
}

macro_rules! pointer {
    ($($pointer:ident),*) => {$(
        impl<P, T: Wire<P>> Wire<P> for $pointer<T> {
            fn to_wire(&self) -> P {
                T::to_wire(self)
            }
            fn from_wire(wire: P) -> Result<Self, Malformed> {
                T::from_wire(wire).map(Self::new)
            }
        }
    )*};
}
pointer!(Box, Arc);
