//! The load generator: it plays a workload against a cluster, and checks every answer.
//!
//! Committees are independent, so they are dealt out to *lanes*. A lane has its own timer wheel,
//! histograms, client and checker, on three threads; lanes share nothing on the request path. Every lane,
//! on every machine, draws the same stream of arrivals from the seed and keeps those of its own
//! committees, so the load does not depend on how it is split. Lanes take turns at a very busy one.
//!
//! The loop is open. A request has a time at which it is due, and its wait runs from then, so a slow
//! generator shows as a slow service, never as a fast one.

#![warn(missing_docs)]

mod abuser;
mod announcements;
mod clock;
mod command;
mod deal;
mod draw;
mod driver;
mod faults;
mod followers;
mod keys;
mod lane;
mod layout;
mod measures;
mod report;
mod schedule;
mod session;
mod target;
mod usage;
mod wheel;
mod workload;

pub use command::{Args, parse_part, run};
pub use faults::LIBFAKETIME;
pub use workload::Workload;

use quorate_check::record::Micros;

const MILLISECOND: Micros = 1000;
const SECOND: Micros = 1_000_000;

fn micros(seconds: f64) -> Micros {
    (seconds * SECOND as f64).round() as Micros
}

fn seconds(micros: Micros) -> f64 {
    micros as f64 / SECOND as f64
}
