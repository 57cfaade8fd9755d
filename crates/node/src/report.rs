//! What the loop last said about the node, for the threads that answer `/readyz` and `/metrics`.

use crate::certificate::Validity;
use crate::readiness::Sample;
use std::time::{Duration, Instant};

#[derive(Default, Clone)]
pub struct Report {
    /// Absent while the core is being opened.
    pub sample: Option<Sample>,
    pub stopping: bool,
    pub reload_failed: bool,
    pub certificate: Option<Validity>,
    pub is_removed: bool,
    /// The core has gone back to a roster before one that this node has known.
    pub has_forgotten_nodes: bool,
    /// Zero unless it beats.
    pub period: Duration,
    pub load: quorate_core::Load,
    pub stored_bytes: u64,
    /// The time of day.
    pub backed_up_s: u64,
    pub steps: u64,
    pub last_step: Option<Instant>,
    pub busy_seconds: f64,
}
