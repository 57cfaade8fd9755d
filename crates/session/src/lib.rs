//! Acts for a member, with the same checks and the same files as the command line.
//!
//! A [`Session`] has a home folder, a cluster and some keys. It believes the service only about what is
//! pending. Whatever it signs is a [`signing::Signable`], which is rebuilt from its parts and checked
//! against an epoch that descends from a pinned genesis. It prints nothing and asks nothing.
//!
//! ```no_run
//! # async fn example() -> anyhow::Result<()> {
//! use quorate_protocol::Choice;
//! use quorate_session::signing::Signing;
//! use quorate_session::{Session, Settings};
//!
//! let key = quorate_keys::open_signer("alice.key", quorate_keys::no_passphrase)?;
//! let session = Session::new(Settings::new(".quorate", "cluster.toml")).with_keys(vec![key.into()]);
//!
//! let invoice = session.find("treasury".parse()?, "invoice-17".parse()?).await?;
//! let vote = session.draft_vote(invoice, Choice::Approve, Signing::Now).await?;
//! // Look at it first: it has the payload, and what has changed since the decision opened.
//! let done = session.carry_out(vote).await?;
//! println!("{:?}", done.outcome());
//! # Ok(())
//! # }
//! ```
//!
//! | Module | Job |
//! |---|---|
//! | [`verified`] | Epochs, chains and certificates, tied to the pins on disk |
//! | [`decisions`], [`lingering`] | What to sign for an open or a vote, and what a rotation leaves open |
//! | [`signing`] | Checks, signs and sends that, at once or by way of a file |
//! | [`plans`] | Changes to many committees, which each person signs once |
//! | [`retiring`] | Replaces or revokes a key in every committee |
//! | [`fleet`] | The orders that change the nodes, and the cluster file that follows them |
//! | [`error`] | The failures that a caller can tell apart |
//!
//! Signing may block on a device or a person, and some futures are not `Send`. Run them with `block_on`,
//! on a runtime whose workers keep the connections alive.

#![warn(missing_docs)]

pub mod decisions;
pub mod error;
pub mod fleet;
mod history;
pub mod lingering;
mod observer;
pub mod plans;
mod policies;
mod proving;
pub mod retiring;
mod rotations;
mod session;
pub mod signing;
pub mod verified;

pub use observer::{Notice, Observer, Progress, Task};
pub use proving::Proved;
pub use session::{IN_FLIGHT, PeerProbe, Session, Settings};
