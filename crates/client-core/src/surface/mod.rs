//! The core for hosts in other languages. Arguments and results are JSON, so a binding holds no logic.
//!
//! [`call`] runs an operation that needs no read. A [`Session`] starts those that do, as [`Task`]s:
//!
//! ```text
//! task = session.start("certificate", {"committee": 1, "id": "…"})
//! step = task.step(None)
//! while step is Asks(asks):
//!     start each of them, and wait until any that is under way has ended
//!     step = task.step((its id, Ok(body of a 200) or Err(the API's error body)))
//! step is Done(result) or Failed(the API's error body)
//! ```
//!
//! The tables in `calls.rs` and `session.rs` list each operation with its arguments. Values have the
//! JSON form of the HTTP API, and bytes are hex.

mod attempts;
mod calls;
mod feeds;
mod http;
mod inboxes;
mod items;
mod lists;
mod newer;
mod pages;
mod pins;
mod positions;
mod review;
mod saved;
mod session;
mod task;
mod vetoes;
mod watches;
mod writes;

pub use calls::call;
pub use review::Review;
pub use session::Session;
pub use task::{Step, Task};
pub use writes::Write;

use crate::Error;
use crate::error::invalid;
use quorate_crypto::BulkVerifier;
use quorate_protocol::{Failure, Refusal};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::json;
use std::sync::{Arc, LazyLock};

/// Of one task. A host may need a thread or a connection for each.
const READS_AT_ONCE: usize = 8;

/// Its tables grow with the keys that it meets. These hold 10,000.
static VERIFIER: LazyLock<Arc<BulkVerifier>> = LazyLock::new(|| BulkVerifier::new(64 << 20).into());

impl Error {
    /// `{"kind", "message", "details"}`. The kind is `invalid`, `unrecognized` or `gap`.
    pub fn to_json(&self) -> String {
        let (kind, details) = match self {
            Self::Failure(Failure::Refused(Refusal::Unrecognized { .. })) => {
                ("unrecognized", json!({}))
            }
            Self::Failure(_) | Self::Proof(_) | Self::Untrusted(_) | Self::Invalid(_) => {
                ("invalid", json!({}))
            }
            Self::Gap { shard, cause } => ("gap", json!({"shard": shard, "gap": cause})),
        };
        json!({"kind": kind, "message": self.to_string(), "details": details}).to_string()
    }
}

fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(json).map_err(|why| invalid(without_place(&why)))
}

/// The host made the text, so a place in it means nothing to the user.
fn without_place(why: &serde_json::Error) -> String {
    let place = format!(" at line {} column {}", why.line(), why.column());
    why.to_string().trim_end_matches(&place).into()
}

fn write(value: impl Serialize) -> Vec<u8> {
    serde_json::to_vec(&value).expect("results serialise")
}

/// Runs the operation `$name` with its fields of the object `$json`, and writes its result.
macro_rules! operations {
    ($name:expr, $json:expr; $($operation:literal ($($field:ident: $kind:ty),* $(,)?) => $result:expr,)*) => {
        match $name {
            $($operation => {
                #[derive(serde::Deserialize)]
                #[serde(deny_unknown_fields)]
                struct Arguments { $($field: $kind),* }
                let Arguments { $($field),* } = super::parse($json)?;
                Ok(super::write($result))
            })*
            other => Err(crate::error::invalid(format!("the core has no operation `{other}`"))),
        }
    };
}
use operations;
