//! Whole groups of the shipped replica, on simulated disks and a simulated network.

mod behaviour;
mod checker;
mod disks;
mod host;
mod lives;
mod moves;
mod network;
mod random;
mod reported_bugs;
mod restarts;
mod script;
mod sharing;
mod tails;
