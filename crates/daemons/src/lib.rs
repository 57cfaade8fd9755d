//! The work that runs unattended, on a [`Session`](quorate_session::Session).
//!
//! | Module | Job |
//! |---|---|
//! | [`signer`] | Votes on each decision in a key's inbox, as a policy says |
//! | [`watch`] | Follows events, and pages a program or a webhook until it has taken each |
//! | [`executor`] | Pays the approvals of the committees that a home has chosen, and takes an operator's orders |
//! | [`lines`] | The JSON in which a policy or a payer is given a decision |
//! | [`monitor`] | `/healthz` and `/metrics` |
//!
//! None of them prints, or handles a signal. Their futures are not `Send`, so run each with `block_on`.

#![warn(missing_docs)]

pub mod executor;
pub mod lines;
pub mod monitor;
mod retry;
pub mod signer;
pub mod watch;
