//! The shelf: old log entries, kept in object stores instead of on every replica's disk.
//!
//! A [`Pack`] holds consecutive entries of one shard. It is encrypted with the fleet's [`Key`], and the
//! same entries always give the same bytes, so any replica can check a stored pack against its own log.
//! A shard's state has a [`List`] of its packs, which stays short however many there are. A [`Shelf`]
//! puts packs in the stores, reads entries back, and mends one store from the other.
//!
//! No store is trusted. Every byte that is read is checked against a hash that leads back to the list.
//!
//! This crate has no socket, thread or clock. A store is anything that implements [`Objects`], and calls
//! that reach one block. See `journal/storage/the-shelf.md` for why it is built this way.

#![warn(missing_docs)]

mod cache;
mod key;
mod label;
mod list;
mod memory;
mod pack;
mod reading;
mod stores;
mod upkeep;

pub use key::Key;
pub use list::{List, PackRef};
pub use memory::InMemory;
pub use pack::Pack;
pub use reading::Cached;
pub use stores::{Error, Objects, Shelf, Sizes};
pub use upkeep::Scrubbed;
