//! Measures the loop's [`Load`] by the scheduler's own account of its thread.
//!
//! `/proc/stat` will not do. It samples at each kernel tick, and the beat keeps step with those.

use quorate_core::Load;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Instant;

/// The weight of the latest reading, of which there are ten a second.
const SMOOTHING: f32 = 0.3;

pub struct LoadMeter {
    /// A kernel that keeps no such account shows no load.
    account: Option<File>,
    /// When it was last read, and the nanoseconds run and waited by then.
    last: Option<(Instant, [u64; 2])>,
    percent: [f32; 2],
}

impl LoadMeter {
    pub fn of_this_thread() -> Self {
        let account = File::open("/proc/thread-self/schedstat").ok();
        Self { account, last: None, percent: [0.0; 2] }
    }

    pub fn measure(&mut self) -> Load {
        let (now, totals) = (Instant::now(), self.totals().unwrap_or_default());
        if let Some((then, before)) = self.last.replace((now, totals)) {
            let span = (now - then).as_nanos().max(1) as f32;
            for ((percent, total), before) in self.percent.iter_mut().zip(totals).zip(before) {
                let latest = (100.0 * total.saturating_sub(before) as f32 / span).min(100.0);
                *percent += SMOOTHING * (latest - *percent);
            }
        }
        let [running, waiting] = self.percent.map(|percent| percent as u8);
        Load { running, waiting }
    }

    fn totals(&self) -> Option<[u64; 2]> {
        let mut line = [0; 64];
        let length = self.account.as_ref()?.read_at(&mut line, 0).ok()?;
        let mut fields = str::from_utf8(&line[..length]).ok()?.split(' ').map(str::parse);
        Some([fields.next()?.ok()?, fields.next()?.ok()?])
    }
}
