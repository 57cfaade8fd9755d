//! This machine's time of day.

use quorate_protocol::Millis;
use std::time::SystemTime;

pub fn now_ms() -> Millis {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as Millis
}
