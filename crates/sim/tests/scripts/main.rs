//! Schedules that random search seldom finds, run on the shipped replica.

mod fleet;
mod script;
mod shard;
