//! The shelf's real stores, and the file that says where they are.
//!
//! A store is a bucket of an S3-compatible service, or a directory that all nodes share. Its endpoint and
//! its credentials come from [`ShelfFile`] and from nowhere else. Nothing here reads them from the
//! environment, asks a machine's metadata service, assumes a public endpoint, uses a proxy or follows a redirect.

#![warn(missing_docs)]

mod bucket;
mod file;

pub use file::{ShelfFile, Store, write_new_key};
