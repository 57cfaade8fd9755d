//! Room for what a committee may come to hold without asking: its members' first reports and [places](crate::state::places), and its first waits.
//!
//! Those must be taken however full the shard is, so the room is found when the seat or the safeguard is.
//! A revocation that adds no seat is never asked for it, since an earlier release may have stored more committees than fit.

use super::is_slight;
use crate::state::enactment::WAITS_WITHOUT_ROOM;
use crate::state::folded::Folded;
use crate::state::places::place_bytes;
use crate::state::reports::first_report_bytes;
use crate::state::usage::{SEAT_BYTES, Usage, epoch_bytes, proposal_bytes};
use crate::state::{ShardState, Slot};
use quorate_crypto::{Algorithm, PublicKey};
use quorate_protocol::{Epoch, Name, Refusal};
use std::sync::Arc;

/// The sixteenths of a shard's memory that may be set aside. Slight growth gets one more, and the pool of reports has
/// the last two.
const POOL_SIXTEENTHS: u64 = 13;
/// The longest envelopes: a path in the largest batch, and what a passkey adds.
const PATH_BYTES: u64 = 530;
const ASSERTION_BYTES: u64 = 1040;
/// No proposal needs more than so many times what it is charged.
pub(in crate::state) const MOST_NEEDED_PER_BYTE: u64 = 32;
/// What a wait that needs no room may change for each key. That is enough to replace and revoke them all.
const CHANGE_BYTES: u64 = 200;

pub(in crate::state) fn assertion_bytes(key: &PublicKey) -> u64 {
    if key.algorithm() == Algorithm::Passkey { ASSERTION_BYTES } else { 0 }
}

/// The room that is set aside for an epoch, with the epoch itself. Its marks and pardons are left out, so that none
/// needs this room.
///
/// As much again is withheld from the room for proposals, for its keys' places and the envelopes in its waits.
pub(in crate::state) fn set_aside_for(epoch: &Epoch) -> u64 {
    let kinds =
        epoch.config().safeguards.as_ref().map_or(0, |it| {
            usize::from(it.rotation_delay_ms > 0) + usize::from(it.recovery.is_some())
        });
    let marks = SEAT_BYTES * epoch.size().saturating_sub(epoch.keys().count()) as u64;
    let waits = (kinds * WAITS_WITHOUT_ROOM) as u64 * (proposal_bytes(epoch, epoch) - 3 * marks);
    let envelopes: u64 = epoch.keys().map(|key| PATH_BYTES + assertion_bytes(key)).sum();
    let keys = epoch.keys().count();
    let reports = keys as u64 * first_report_bytes(keys) + 2 * envelopes;
    let places: u64 = epoch.keys().map(place_bytes).sum();
    let withheld = places + (kinds * WAITS_WITHOUT_ROOM) as u64 * envelopes;
    withheld.max(epoch_bytes(epoch) - marks + waits + reports)
}

/// How much more must be set aside before `next` may follow `live`.
pub(in crate::state) fn needed_by(live: &Epoch, next: &Epoch) -> u64 {
    let more = set_aside_for(next).saturating_sub(set_aside_for(live));
    let revokes = || is_slight(live, next) && live.keys().any(|key| next.has_revoked(key));
    if more > 0 && next.keys().count() <= live.keys().count() && revokes() { 0 } else { more }
}

impl ShardState {
    /// What proposals may take that are not in place. An earlier release may have stored more committees than fit.
    pub(super) fn room_for_proposals(&self) -> u64 {
        let whole = self.room.share_bytes;
        let left = || self.left_of(whole, |it| it.set_aside_bytes).max(whole / 8);
        if self.rules().sets_room_aside() { left() } else { whole }
    }

    /// Whether a wait for `next` fits in what is set aside. It may also settle every report that stands.
    pub(super) fn has_set_aside_a_wait_for(&self, slot: Slot, next: &Arc<Epoch>) -> bool {
        let live = self.live_in(slot);
        let keys = 8 + live.keys().count().max(next.keys().count()) as u64;
        let most = CHANGE_BYTES * keys + self.committee(slot).usage.report_bytes;
        Folded::new(live, next).bytes() <= most
    }

    /// Checks that room can be set aside for a new committee. A founder may hold no more than is left.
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
        // Most requests are far from the limit, and spared the search.
        if more + own + MOST_NEEDED_PER_BYTE * self.totals.all.proposal_bytes <= left {
            return Ok(());
        }
        let promised = self.promised(|it| it.needed()).into_iter();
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
