//! Room for what a committee may come to hold without asking: its members' first reports, and its first waits.
//!
//! Those must be taken however full the shard is, so the room is found when the seat or the safeguard is.
//! A revocation that adds no seat is never asked for it, since an earlier release may have stored more committees than fit.

use super::is_slight;
use crate::state::enactment::WAITS_WITHOUT_ROOM;
use crate::state::usage::{REPORT_BYTES, SEAT_BYTES, Usage, epoch_bytes, proposal_bytes};
use crate::state::{ShardState, Slot};
use quorate_crypto::{Algorithm, PublicKey};
use quorate_protocol::{Epoch, Name, Refusal};

/// Of a shard's memory. Slight growth gets one more, and the pool of reports has the last two.
const POOL_SIXTEENTHS: u64 = 13;
/// The longest envelopes: a path in the largest batch, and what a passkey adds.
const PATH_BYTES: u64 = 530;
const ASSERTION_BYTES: u64 = 1040;

/// A key's first signed report, that of itself, and the first that it implies.
fn first_report_bytes(key: &PublicKey) -> u64 {
    let assertion = if key.algorithm() == Algorithm::Passkey { ASSERTION_BYTES } else { 0 };
    3 * REPORT_BYTES + 2 * (PATH_BYTES + assertion)
}

/// With the epoch itself. Its marks and pardons are left out, so that none needs this room.
pub(in crate::state) fn set_aside_for(epoch: &Epoch) -> u64 {
    let kinds =
        epoch.config().safeguards.as_ref().map_or(0, |it| {
            usize::from(it.rotation_delay_ms > 0) + usize::from(it.recovery.is_some())
        });
    let marks = SEAT_BYTES * epoch.size().saturating_sub(epoch.keys().count()) as u64;
    let waits = (kinds * WAITS_WITHOUT_ROOM) as u64 * (proposal_bytes(epoch, epoch) - 3 * marks);
    epoch_bytes(epoch) - marks + waits + epoch.keys().map(first_report_bytes).sum::<u64>()
}

/// How much more must be set aside before `next` may follow `live`.
pub(super) fn needed_by(live: &Epoch, next: &Epoch) -> u64 {
    let more = set_aside_for(next).saturating_sub(set_aside_for(live));
    let revokes = || is_slight(live, next) && live.keys().any(|key| next.has_revoked(key));
    if more > 0 && next.keys().count() <= live.keys().count() && revokes() { 0 } else { more }
}

impl ShardState {
    /// For a new committee. A founder may hold no more than is left.
    pub(in crate::state) fn check_set_aside_for_founding(
        &self,
        genesis: &Epoch,
        founder: Option<(Name, &Usage)>,
    ) -> Result<(), Refusal> {
        let (more, pool) = (set_aside_for(genesis), self.room.share_bytes / 16 * POOL_SIXTEENTHS);
        self.check_set_aside(more, pool, None, founder)
    }

    /// A few more members still fit once foundings have used up the pool.
    pub(super) fn check_set_aside_for_growth(
        &self,
        slot: Slot,
        next: &Epoch,
    ) -> Result<(), Refusal> {
        let live = self.live_in(slot);
        let more @ 1.. = needed_by(live, next) else { return Ok(()) };
        let pool =
            self.room.share_bytes / 16 * (POOL_SIXTEENTHS + u64::from(is_slight(live, next)));
        let founder = self.founder_of(slot).zip(self.totals.holdings.of(slot));
        self.check_set_aside(more, pool, Some(slot), founder)
    }

    fn check_set_aside(
        &self,
        more: u64,
        pool: u64,
        slot: Option<Slot>,
        founder: Option<(Name, &Usage)>,
    ) -> Result<(), Refusal> {
        let left = self.left_of(pool, |it| it.set_aside_bytes);
        let own = founder.map_or(0, |(_, it)| it.set_aside_bytes);
        // No proposal needs so many times its size. Most requests are far from the limit, and spared the search.
        if more + own + 32 * self.totals.all.proposal_bytes <= left {
            return Ok(());
        }
        let promised = self.promised(|it| needed_by(&it.parent, it.next())).into_iter();
        let is_own = |other| founder.is_some_and(|(name, _)| self.founder_of(other) == Some(name));
        let promised = promised.filter(|(other, _)| Some(*other) != slot);
        let promised: u64 = promised.map(|(other, bytes)| bytes << u8::from(is_own(other))).sum();
        if more + own + promised <= left {
            return Ok(());
        }
        let whose = founder.map(|(name, _)| format!("credential `{name}`"));
        let whose = whose.unwrap_or_else(|| "the committees of its shard".into());
        Err(Refusal::limit("committee_bytes", pool, whose))
    }
}
