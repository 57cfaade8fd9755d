//! Hands each approved decision to a program that pays it: at least once, in its committee's order,
//! and never against a freeze, a revocation or an operator's skip.
//!
//! | Module | Job |
//! |---|---|
//! | [`machine`] | All the rules, with no I/O. `tests/seeds` drives it through crashes, hangs and orders |
//! | [`record`], [`store`] | What survives a crash, in one SQLite file that operators' commands also write |
//! | [`program`] | Starts and ends programs, so that nothing of a payment outlives it |
//! | [`Executor`] | The loop that does what the machine asks |
//!
//! It cannot know whether a payment that was cut short has been made. It gives that one again, so the
//! program must act once for each id. `journal/clients/executor-machine.md` has the reasons for this design.

mod blind_skips;
pub mod machine;
mod past;
mod pool;
pub mod program;
mod prover;
pub mod record;
mod shell;
pub mod store;
mod tables;

pub use past::Past;
pub use shell::{Executor, Host, Options, Progress};

/// The errors that a script can tell apart.
#[derive(Debug, thiserror::Error)]
pub enum Halt {
    /// Approvals may be missing, and the operator has not accepted that.
    #[error("GAP: {0}; to pass it, run once with --once --allow-gaps")]
    Gap(String),
    /// What was asked does not fit the state.
    #[error("{0}")]
    Usage(String),
    #[error("{0}")]
    Unverified(String),
}
