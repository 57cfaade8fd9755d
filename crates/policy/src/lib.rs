//! What a vault may pay. The crate has no I/O and no clock, and builds for WebAssembly.
//!
//! A *vault* is a committee whose epoch holds the hash of a [`Policy`]. The service never reads the
//! document, so a change of policy is an ordinary rotation. Reviews read it to show people what they sign,
//! and the gate reads it to decide what it will pay.
//!
//! A [`Transfer`] is the payload of a decision to pay. It gives the amount as people write it, so that any
//! screen shows it plainly. The policy that the decision captured says which chain and token that means.
//!
//! [`Policy::judge`] checks all that follows from one transfer. Waits and [limits](Limit) need a clock and a
//! record, so the gate enforces those. `docs/payments.md` describes both formats.

#![warn(missing_docs)]

mod address;
mod amount;
mod document;
mod judge;
mod transfer;
mod words;

pub use address::Address;
pub use amount::{Amount, Symbol, Units};
pub use document::{Asset, Limit, MAX_POLICY_BYTES, MAX_WINDOW_MS, Policy, PolicyError, Tier};
pub use judge::{Allowed, Breach, Movement};
pub use transfer::{Transfer, TransferError};

/// Writes a type as its text, and reads it with `FromStr`.
macro_rules! as_text {
    ($type:ty) => {
        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                to.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}
use as_text;

/// The start of a text that was refused, made safe to print.
fn quoted(text: &str) -> String {
    let more = if text.chars().count() > 60 { "..." } else { "" };
    format!("\"{}{more}\"", String::from_iter(text.chars().take(60).flat_map(char::escape_default)))
}
