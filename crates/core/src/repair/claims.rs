//! What a replica's own claims say of entries that it cannot read.

use crate::host::Host;
use crate::shard::Group;
use crate::{Stop, format};
use quorate_consensus::{Entry, HardState, Payload, Position};
use quorate_store::{Want, unless_damaged};

/// The hard state, or `None` if the replica has stored no claims.
fn decode(state: &[u8]) -> Option<HardState> {
    format::decode(state).ok().map(|it| it.0)
}

/// The latest entry that this replica had claimed when the segment that lacks these entries was sealed. A
/// lender whose log ends with that term can be proved by it, and by no entry that is left.
pub(super) fn claim_after(
    group: Group,
    host: &Host,
    want: &Want,
) -> Result<Option<Position>, Stop> {
    // Only an election hides the term before it. Entries of any other term would not fit the next one.
    let (store, after) = (&host.disk.store, want.entries().end);
    let next = (after <= store.last_index(group.id())).then(|| store.entry(group.id(), after));
    let next = unless_damaged(next.transpose())?.flatten();
    let next = next.map(|it| format::decode::<Entry>(&it).map(|it| it.0.payload)).transpose()?;
    if next.is_some_and(|it| !matches!(it, Payload::Elected { .. })) {
        return Ok(None);
    }
    let state = store.state_after(group.id(), want)?;
    let Some(HardState { term, claims }) = state.as_deref().and_then(decode) else {
        return Ok(None);
    };
    // The leader of a later term may have overwritten what was only accepted.
    let claim = if claims.latest().term == term { claims.latest() } else { claims.committed() };
    Ok(Some(claim).filter(|it| it.index >= want.entries().start))
}

/// The term and the claims that this disk has recorded.
pub(super) fn recorded(group: Group, host: &Host) -> HardState {
    decode(host.disk.store.state(group.id())).unwrap_or_default()
}
