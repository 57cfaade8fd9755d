//! The Quorate node: threads, sockets and a disk around a [`quorate_core::Core`].
//!
//! | Threads | Work |
//! |---|---|
//! | main | The replica: takes its inputs from the inbox, steps, and hands out what comes back |
//! | one for each disk lane | Writes and syncs |
//! | up to four workers | Sockets, TLS, encoding and signature checks, for clients and for peers |
//!
//! A wake-up or a packet costs more than the requests in it, so everything crosses between threads
//! a step's worth at a time.

mod backend;
mod command;
pub mod config;
mod core_loop;
mod data_dir;
mod durable;
mod inbox;
mod known_peers;
mod lanes;
mod listen;
mod metrics;
pub mod private;
mod readiness;
mod reload;
mod transport;

pub use command::{Args, run};
pub use durable::{make_durable, replace_file};
pub use known_peers::introduce;
