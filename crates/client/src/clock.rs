//! The time of day.

use quorate_protocol::*;
use std::time::SystemTime;

/// This machine's time of day.
pub fn now_ms() -> Millis {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as Millis
}
