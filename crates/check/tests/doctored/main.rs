//! Honest histories, and a doctored copy of one for each check.

mod clearances;
mod feed;
mod files;
mod lists;
mod locks;
mod misfits;
mod references;
mod refusals;
mod reports;
mod roles;
mod rotation;
mod story;
mod upsets;
