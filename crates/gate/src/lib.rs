//! The gate holds the vaults' asset keys, and signs only the transfers that a vault and its policy allow.
//!
//! It has no network. A relay, which it does not trust, brings it proofs over a Unix socket and takes away
//! votes and signed transactions. The gate is the last clause of each of a vault's rules, so the shard's
//! log orders every stop against its vote. It is also the one place where all the payments of its vaults are
//! put in a row, so it alone can enforce a limit over time.
//!
//! | Module | Job |
//! |---|---|
//! | `gate` | Answers requests, and lets no signature out before the record has it |
//! | `vault` | One vault's verified chain, its policies and its waits |
//! | `rules` | When the gate votes and pays |
//! | `endings` | When it vouches that a reference is never paid, and when it cannot know |
//! | `fees` | The prices of a transaction, and when the gate signs a payment again |
//! | `windows`, `clock` | Limits over time, and the count on which they run |
//! | `record` | What survives a restart, in one SQLite file |
//! | `ethereum` | The bytes of a transaction |
//! | [`Token`], [`Pkcs11Token`] | The asset keys, the gate's keys as a member, and the mark that shows up an old copy of the record |
//! | [`serve`] | The socket |
//!
//! [`Gate`] reads no clock and owns no socket or thread, so a seeded test drives it as it is shipped.
//! After any fault of its disk or its token it must be dropped and opened again.
//! `journal/payments/the-gate.md` has the reasons for this design.

#![warn(missing_docs)]

mod clock;
mod endings;
mod ethereum;
mod fees;
mod gate;
mod pkcs11;
mod record;
mod rules;
mod server;
mod token;
mod vault;
mod windows;

pub use clock::machine_clocks;
pub use ethereum::address_of;
pub use gate::{Gate, Setup};
pub use pkcs11::{PinRefused, Pkcs11Token};
pub use record::Record;
pub use server::{listen, serve};
pub use token::{AssetKey, Token};

/// Why a request, or one decision in it, gets no further.
enum Stop {
    /// The relay is told, and nothing has changed.
    Refused(String),
    /// The disk, the token or a key has failed, and the gate must start again.
    Fault(anyhow::Error),
}

impl From<anyhow::Error> for Stop {
    fn from(fault: anyhow::Error) -> Self {
        Self::Fault(fault)
    }
}

fn refused(why: impl ToString) -> Stop {
    Stop::Refused(why.to_string())
}

/// Refuses with this message unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::Stop::Refused(format!($($message)+)));
        }
    };
}
use require;
