//! The Rust client of Quorate.
//!
//! ```no_run
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! use quorate_client::{Client, ClusterFile, Options};
//!
//! let client = Client::new(&ClusterFile::load("cluster.toml")?, Options::default())?;
//! let treasury = client.committee("treasury".parse()?).await?;
//! println!("epoch {}", treasury.epoch.number());
//! # Ok(())
//! # }
//! ```
//!
//! Every request is safe to send twice, so the client resends whatever ends in `Unknown` until its
//! deadline. A caller therefore sees one of three things: the reply; `Failure::Refused`, which had
//! no effect and will have none; or `Failure::Unknown`, which may have one and can be sent again.
//! A refusal that could clear while an earlier copy is unanswered is `Unknown::Unsettled`.
//!
//! To pay, use [`Client::approvals_of`], which verifies each approval and holds back what a freeze or a
//! revoked key forbids. [`Client::reader`] has the other reads that do not take the server's word.
//!
//! Requests are not ordered. Send a vote only after its open or proposal has been answered.
//!
//! [`Client`] has a method for each request, and [`Client::bulk`] for many at a time. Both hand
//! their requests to one task, which owns the connections and the map of shards.

#![warn(missing_docs)]

mod approvals;
mod bulk;
mod client;
mod clock;
mod cluster_file;
mod dispatch;
mod feed;
mod fleet;
mod inbox;
mod limits;
mod lists;
mod options;
mod reports;
mod rest;
mod rounds;
mod service;
mod tray;
mod watch;

pub use approvals::{Approvals, Batch, Owing, Turn};
pub use bulk::{BulkReceiver, BulkSender, Submission};
pub use client::{Client, SUBMIT_WINDOW_MS, nonce, terms};
pub use clock::now_ms;
pub use cluster_file::{ClusterFile, ConfigError, NodeEntry, tls_trusting};
pub use feed::Feed;
pub use inbox::InboxStream;
pub use lists::{ChainError, Inbox};
pub use options::Options;
pub use quorate_client_core::feed::{Bookmarks, FeedOptions, why_gone};
pub use quorate_client_core::ledger;
pub use quorate_client_core::watch::{Missing, Position, Progress};
pub use quorate_client_core::{
    Asked, Attested, Challenge, ChangeError, Changes, Committee, Error, Fleet, Held, HoldCause,
    Live, Moment, Payment, Permit, Permits, Place, Policies, Reader, Roster, VerifiedCertificate,
    Vetoable, completeness, guards, leavers, plan, references, retirement, visible, words, written,
};
pub use tray::Finished;
pub use watch::Watch;
