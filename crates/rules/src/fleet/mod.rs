//! Which nodes make up a network, and how its fleet committee changes that.

mod charter;
mod order;
mod plan;
mod roster;

pub use charter::Charter;
pub use order::{Order, SignedOrder};
pub(crate) use plan::Plan;
pub use roster::{FleetError, MAX_NODES, Node, Roster};
