//! Delivers what a watch tells, at least once.
//!
//! A piece of *news* is an [`Event`](quorate_protocol::reply::Event) as a JSON object, or some other
//! object for a gap. A [`Queue`] keeps each until it is taken, and a [`Webhook`] posts it.
//! Save [`Queue::owed`] together with the watch's position, so that a crash loses nothing.
//!
//! ```no_run
//! use quorate_delivery::{Queue, Webhook};
//! use quorate_protocol::reply::Event;
//!
//! async fn post_all(webhook: &Webhook, events: &[Event]) {
//!     let mut queue = Queue::<()>::new(Vec::new());
//!     for event in events {
//!         if let Some(news) = webhook.select(serde_json::json!(event)) {
//!             queue.owe(news, None);
//!         }
//!     }
//!     while !queue.is_done() {
//!         let (news, _) = queue.offer().await;
//!         queue.settle(webhook.deliver(news).await.is_ok());
//!     }
//! }
//! ```

#![warn(missing_docs)]

mod queue;
mod summary;
mod webhook;

pub use queue::Queue;
pub use summary::{proposal_in_json, proposal_in_words};
pub use webhook::{Address, Kind, Rest, Secrets, Webhook};

/// The field that marks an alarm of a committee which merely invites the watched key.
pub const INVITED: &str = "invited";
/// The same, if all that is known is that the committee is not among the key's seats.
pub const UNLISTED: &str = "unlisted";
/// The field that marks an opening or an outcome which is kept for a webhook.
pub const ROUTINE: &str = "routine";
