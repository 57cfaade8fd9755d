//! The front of a node: gRPC and HTTP on one port, over one path to the [`Backend`].
//!
//! ```text
//! listener -> access -> grpc | http -> intake -> Backend
//!                          ^                        |
//!                          +------- Responder <-----+
//! ```
//!
//! Each gRPC stream or HTTP request is a *session* with a mailbox. `intake` sheds what the node has
//! no room for, checks the signatures of the rest in slices, and hands them on with tickets that
//! name their mailboxes. Nothing is allocated, spawned or timed per request, and no mailbox can make
//! the backend wait. All of it runs on the [`Crew`].

mod access;
mod account;
mod backend;
mod body;
mod commits;
mod credential;
mod crew;
mod fair;
mod grpc;
mod http;
mod inbox;
mod intake;
mod limits;
mod listener;
mod meter;
mod metrics;
mod pace;
mod responder;
mod room;
mod throttle;
mod ticket;
mod waits;

pub use access::{Credentials, Security, Tls};
pub use backend::{Backend, Metric, Pieces, Ticket};
pub use credential::{Credential, Quota};
pub use crew::Crew;
pub use limits::ServerLimits;
pub use listener::{Options, Server, SetupError};
pub use responder::Responder;
pub use waits::Waits;
