//! The rules, tested through a book as a leader drives it.

mod bounds;
mod model;
mod proofs;
mod public_bugs;
mod roster;
mod shard;
