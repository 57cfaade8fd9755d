//! How often a replica steps.
//!
//! A sync or a packet costs about the same whatever it carries, so under load the cheapest node is
//! the one that steps least often. A lone request should not wait for that, so steps that were not
//! used are saved up, as in a token bucket.

/// Enough for a request's whole way through a quiet node.
const SAVED_STEPS: u64 = 16;
/// The replies of all of a shard's followers.
const LIGHT_INPUTS: u32 = 4;

pub(crate) struct Pace {
    interval_ms: u64,
    /// When the steps so far will have been paid for.
    paid_at: u64,
    /// Since the last step.
    inputs: u32,
}

impl Pace {
    pub fn new(interval_ms: u64) -> Self {
        Self { interval_ms, paid_at: 0, inputs: 0 }
    }

    /// The earliest time of the next step.
    pub fn rests_until(&self) -> u64 {
        self.paid_at.saturating_sub(SAVED_STEPS * self.interval_ms)
    }

    pub fn count_input(&mut self, weight: u32) {
        self.inputs = self.inputs.saturating_add(weight);
    }

    /// A step that wrote nothing and had next to no input is free: waiting would have merged it with
    /// nothing, and a client that asks one thing after another would pay the pace at every hop.
    pub fn record_step(&mut self, now: u64, wrote: bool) {
        if !(1..=LIGHT_INPUTS).contains(&std::mem::take(&mut self.inputs)) || wrote {
            self.paid_at = self.paid_at.max(now) + self.interval_ms;
        }
    }
}
