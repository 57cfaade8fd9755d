//! Runs users' programs: payers, policies, pagers and signer commands.
//!
//! A program is a [`Tree`] of processes. It has ended when its first process has, whoever still holds
//! its pipes, and to end it is to end all of them. A [`Guard`] does that if the caller is killed.
//! In a container, [`init`] collects the processes that have lost their parents.
//!
//! A process that detaches itself as a daemon does is still a descendant of the tree's keeper. Once its
//! program has succeeded, it has left the tree. If the keeper is killed, the daemon can [take its place](adopt_orphans).
//! If both are killed, the next daemon learns that from their [`Tries`].
//! `journal/clients/one-runner-of-programs.md` has the reasons for this design.

mod guard;
pub mod init;
mod keeper;
mod launch;
mod line;
mod orphans;
mod processes;
mod tree;
mod tries;

pub use guard::{Guard, Locks, stand_guard};
pub use launch::{Command, reset_signals};
pub use line::one_line;
pub use orphans::{OwnChild, adopt_orphans};
pub use tree::{Ended, Tree};
pub use tries::{Tries, Unfinished};
