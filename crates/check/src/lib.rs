//! A black-box check of Quorate's promises, from what clients sent and got back.
//!
//! A general linearizability search is not needed, because everything here only grows: a chain
//! gains epochs, a decision gains votes and then one outcome. So each answer is held between two
//! bounds, in one pass:
//!
//! - it shows **at least** what any answer had shown before its request was sent, and
//! - it shows **at most** what the requests sent before it arrived can justify.
//!
//! Committees are independent, so a history is split into *lanes*, each with its own [`Checker`].
//! A checker holds only the decisions that its lane still cares about. What one lane knows of each
//! chain is compared with the others at the end, by [`judge`], which allows for their clocks.
//!
//! A history also says when most of a shard restarted, lost its disks or had wrong clocks. Those
//! [upsets](record::Upset) are all that excuses an interruption, a lost vote or an early expiry.
//!
//! This crate shares no code with the service. `quorate-observer` makes its records from requests
//! and answers, for the bench and the simulator alike.

#![warn(missing_docs)]

mod ballots;
mod chain;
mod checker;
mod command;
mod committee;
mod decision;
mod feed;
pub mod file;
mod generations;
mod item;
mod jury;
mod moment;
mod proposal;
pub mod record;
mod sends;
mod succession;
mod verdict;
mod violation;

pub use checker::Checker;
pub use command::{Args, run};
pub use verdict::{Findings, Verdict, judge};
pub use violation::{Promise, Violation};
