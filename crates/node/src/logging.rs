//! The node's log. A thread of its own writes it, so a reader that stalls holds up nothing else.

use crate::config::{Config, LogFormat, LogLevel};
use std::sync::OnceLock;
use tracing::Level;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};

/// Lines that may wait for the reader. Further ones are dropped.
const MOST_WAITING: usize = 1024;

static DROPPED: OnceLock<ErrorCounter> = OnceLock::new();

/// Dropping the guard waits up to a second for the last lines to be written.
pub fn start(config: &Config) -> WorkerGuard {
    let level = match config.log_level.unwrap_or_default() {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
    };
    let queue = NonBlockingBuilder::default().buffered_lines_limit(MOST_WAITING).lossy(true);
    let (writer, guard) = queue.thread_name("logger").finish(std::io::stderr());
    DROPPED.get_or_init(|| writer.error_counter());
    let logs = tracing_subscriber::fmt().with_max_level(level).with_writer(writer);
    let logs = logs.with_target(false).with_ansi(false);
    match config.log_format.unwrap_or_default() {
        LogFormat::Text => logs.init(),
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }
    guard
}

pub fn dropped_lines() -> usize {
    DROPPED.get().map_or(0, ErrorCounter::dropped_lines)
}
