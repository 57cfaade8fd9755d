//! How long a read of a committee allows anybody to act: the age of a clearance, for promise S.
//!
//! Read the committee, stall on a full pipe, and pay a minute later: a freeze in that minute is missed.
//! So a [`Permit`] is taken *before* the read is sent, and is checked against the clock *after*
//! everything else, just before the act. If it has lapsed, the committee is read again.

use crate::Service;
use quorate_protocol::{Failure, Millis, Unknown};
use serde::{Deserialize, Serialize};

/// How long a permit is good.
pub const PERMIT_MS: Millis = 1000;
/// Reads that may come too late in a row, before the caller is told.
const MOST_TRIES: u32 = 5;

/// A reading of two clocks. One is never set back, and the other goes on while the machine sleeps.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// Since any fixed start.
    pub uptime_ms: Millis,
    /// The time of day.
    pub wall_ms: Millis,
}

impl Moment {
    /// By whichever clock has gone further.
    pub(crate) fn ms_since(self, earlier: Self) -> Millis {
        let up = self.uptime_ms.saturating_sub(earlier.uptime_ms);
        up.max(self.wall_ms.saturating_sub(earlier.wall_ms))
    }

    /// By this machine's clocks.
    #[cfg(not(target_arch = "wasm32"))]
    pub fn now() -> Self {
        use std::sync::LazyLock;
        use std::time::{Instant, SystemTime};
        static START: LazyLock<Instant> = LazyLock::new(Instant::now);
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self {
            uptime_ms: START.elapsed().as_millis() as Millis,
            wall_ms: wall.as_millis() as Millis,
        }
    }

    /// By the clocks that the module's host gives it.
    #[cfg(target_arch = "wasm32")]
    #[expect(unsafe_code, reason = "it declares two imports, which take no argument")]
    pub fn now() -> Self {
        #[link(wasm_import_module = "clock")]
        unsafe extern "C" {
            safe fn uptime_ms() -> f64;
            safe fn wall_ms() -> f64;
        }
        Self { uptime_ms: uptime_ms() as Millis, wall_ms: wall_ms() as Millis }
    }
}

/// Leave to act on what a read has shown, until [`PERMIT_MS`] after that read began.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit(Moment);

impl Permit {
    /// For a read that is sent after this call.
    pub fn begin() -> Self {
        Self(Moment::now())
    }

    /// For one that is sent after `moment`.
    pub fn since(moment: Moment) -> Self {
        Self(moment)
    }

    /// What is left of it, by whichever clock has gone further.
    pub fn left_ms(self, now: Moment) -> Millis {
        PERMIT_MS.saturating_sub(now.ms_since(self.0))
    }

    /// Nothing that can wait may come between this and the act.
    pub fn is_good(self) -> bool {
        self.left_ms(Moment::now()) > 0
    }

    /// Whether there is time to read another committee under it.
    pub(crate) fn has_room(self, now: Moment) -> bool {
        self.left_ms(now) > PERMIT_MS / 2
    }
}

/// The permits for one act. Take the next whenever the last has lapsed.
#[derive(Debug, Default)]
pub struct Permits {
    tries: u32,
}

impl Permits {
    /// Fails if too many have lapsed, as all do on a link whose round trip takes over a second.
    pub async fn next(&mut self, service: &impl Service) -> Result<Permit, Failure> {
        self.tries += 1;
        if self.tries > MOST_TRIES {
            let reason =
                "a read of the committee keeps taking over a second, and is then too old to act on";
            return Err(Unknown::Disconnected { reason: reason.into() }.into());
        }
        // Under a low rate, a read that follows another at once spends its permit waiting for a turn.
        if self.tries > 2 {
            service.pause(PERMIT_MS as u32).await;
        }
        Ok(Permit::since(service.now()))
    }
}

#[test]
fn a_permit_lapses_through_a_sleep_of_the_machine_and_a_clock_that_is_set_back() {
    let permit = Permit::since(Moment { uptime_ms: 5_000, wall_ms: 90_000 });
    let left = |uptime_ms, wall_ms| permit.left_ms(Moment { uptime_ms, wall_ms });
    assert_eq!(left(5_400, 90_400), 600);
    assert_eq!(left(5_001, 91_000), 0);
    assert_eq!(left(6_000, 10_000), 0);
}
