//! The real binary, as its users run it. These tests mostly wait, and in one program their waits overlap.

#[path = "../desk/mod.rs"]
mod desk;

mod backup;
mod commands;
mod guide;
mod repair;
mod safeguards;
mod signers;
mod streams;
mod trust;
