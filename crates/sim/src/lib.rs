//! Runs whole clusters of the shipped replica and storage code on one thread, from a seed.
//!
//! The seed picks a [`Scenario`], a load and the faults. An oracle holds every answer to the
//! promises. Then the faults end, and the cluster must answer everything, decide and rotate again,
//! and still hold all that it acknowledged. A broken promise panics, and the seed replays it:
//!
//! ```text
//! cargo run --profile simulate -p quorate-sim --example seeds -- --first 17 --count 1 --trace
//! ```
//!
//! A [`World`] can also be driven by hand, for scripted schedules.

mod faults;
mod load;
mod oracle;
mod process;
mod run;
mod scenario;
mod world;

pub use process::Snapshot;
pub use run::{Summary, simulate};
pub use scenario::{Losses, Scenario, node_key, operator};
pub use world::World;
