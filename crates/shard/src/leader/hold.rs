//! Whether a leader may say that a restored fleet is still on hold.
//!
//! Close proving, and then give every replica of a shard a new disk. Its nodes get the fleet's orders
//! back by gossip, and the shard may serve before that. To its leader the order was never given, and
//! clients would take that refusal as final. So it says `busy`, until it has read the orders from a
//! majority of the fleet.

use super::internal::fleet_shard;
use crate::{Context, Effect};
use quorate_protocol::{Answer, Failure, Refusal, Unknown};

#[derive(Default)]
pub(super) struct HoldCheck {
    /// When this leader first found the fleet on hold, by the monotonic clock.
    since: Option<u64>,
    is_in_doubt: bool,
}

impl HoldCheck {
    /// Takes what the state is told of the hold. Returns the read that would confirm it.
    pub fn note(&mut self, cx: &Context<'_>, is_on_hold: bool) -> Option<Effect> {
        self.is_in_doubt = false;
        let since = *is_on_hold.then(|| self.since.get_or_insert(cx.clock()))?;
        let shard = fleet_shard(cx);
        self.is_in_doubt = !cx.has_read_since(shard, since);
        self.is_in_doubt.then_some(Effect::ReadFleet { shard, since })
    }

    pub fn screen(&self, answer: Answer) -> Answer {
        match answer {
            Err(Failure::Refused(Refusal::OnHold { .. })) if self.is_in_doubt => {
                Err(Unknown::Busy.into())
            }
            answer => answer,
        }
    }
}
