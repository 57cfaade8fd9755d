//! The Quorate node.

pub mod config;
pub mod transport;
