//! The rules that keep a client safe, written once for Rust, the command line and the bindings.
//!
//! The crate owns no socket, file or thread. It reads the clock only for a [`Permit`], and draws random
//! bytes only for a [`Challenge`], the signed read on which every payment rests.
//! A rule that needs several reads is an `async fn`
//! that asks a [`Service`] for them, and needs no runtime. The Rust client answers over gRPC, and the
//! simulator from its replicas. [`surface`] turns each read into a value, for hosts in other languages.
//!
//! - A [`Reader`] follows a [`Committee`]'s chain. Only a check makes a [`VerifiedCertificate`].
//! - [`feed`] says where a reader begins, and which approval may be paid when.
//! - [`Held`] says why an approval must not be acted on, and what ends that.
//! - A [`watch`] tells each event, through any outage or restart.
//! - A [`Vetoable`] proposal can be stopped while its chain cannot be read.
//! - [`guards`] say when a signer abstains.
//! - [`Doubts`] are the writes of which a copy may still take effect. [`references`] make an open safe to repeat.
//! - [`Changes`] spell a committee's next configuration, and [`retirement`] plans the votes that drop a key.
//! - [`visible`] and [`words`] show a person all that a signature would cover.
//! - [`Policies`] are the documents behind the hashes in epochs. Nobody backs a new hash without one.
//! - [`written`] reads configurations as people write them. A [`plan`] changes thousands at once.
//!
//! Left to each host: choosing nodes, timeouts, keys and storage. `journal/clients/client-core.md` says why.

#![warn(missing_docs)]

mod changes;
pub mod completeness;
mod doubts;
mod error;
pub mod feed;
pub mod guards;
mod holds;
pub mod leavers;
pub mod ledger;
mod permit;
pub mod plan;
mod policies;
pub mod references;
pub mod retirement;
mod returners;
mod service;
pub mod surface;
mod trust;
mod vetoes;
pub mod visible;
pub mod watch;
pub mod words;
pub mod written;

pub use changes::{ChangeError, Changes};
pub use doubts::Doubts;
pub use error::Error;
pub use holds::{Held, HoldCause};
pub use permit::{Moment, PERMIT_MS, Permit, Permits};
pub use policies::{Payment, Policies};
pub use service::{Live, Place, Service};
pub use trust::{
    Asked, Attested, Challenge, Committee, Committees, Fleet, Learned, Reader, Roster,
    VerifiedCertificate, check_shards,
};
pub use vetoes::Vetoable;

use std::sync::{Mutex, MutexGuard};

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of this lock panics")
}
