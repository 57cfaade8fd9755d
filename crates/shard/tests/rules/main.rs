//! The rules, tested through a state as a leader drives it.

mod audits;
mod bounds;
mod budgets;
mod effects;
mod enactments;
mod envelopes;
mod feed;
mod finality;
mod generations;
mod horizons;
mod lineage;
mod model;
mod named_rules;
mod proofs;
mod public_bugs;
mod reconciling;
mod reports;
mod restores;
mod returners;
mod roster;
mod shard;
mod shares;
mod tails;
mod thieves;
mod time_locks;
mod unfinished;
