//! How one node reaches thousands through a few dozen connections.
//!
//! [`waves`] go from one node to all, and [`questions`] from all to one. Both follow the
//! [`overlay`], around the nodes that [`peers`] suspects.

mod handed;
pub(crate) mod overlay;
pub(crate) mod peers;
pub(crate) mod positions;
pub(crate) mod questions;
mod storm;
mod timers;
pub(crate) mod waves;
pub(crate) mod window;
