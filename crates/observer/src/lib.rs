//! Restates requests and answers as the records of `quorate-check`, without judging them.
//!
//! This is the only code that knows both the service's types and the checker's. The bench gives an
//! [`Observer`]'s records to a checker on another thread. The simulator uses a [`Referee`], which
//! judges each answer on the spot.

#![warn(missing_docs)]

mod observer;
mod referee;
mod translate;

pub use observer::{Network, Observer, Sent};
pub use quorate_check::Violation;
pub use quorate_check::record::Upset;
pub use referee::Referee;
pub use translate::digest;
