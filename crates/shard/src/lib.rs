//! One replica of one shard.

pub mod state;
