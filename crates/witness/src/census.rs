//! Who has had which records on disk.
//!
//! After a power cut, one disk has records that all the others lack. They may have lagged, and the few that had those
//! records may have gone back. Then the records must stand. Or the one disk is from a copy of the fleet, and they must not.
//!
//! So the fleet takes a *census* soon after its ledgers have grown, and every witness stores it. If most of the fleet was
//! counted and now lacks what it had, then no faults within the bounds can be the cause. The
//! [comparison](crate::comparison) then leaves the choice to an operator.

use quorate_planted::planted;
use quorate_protocol::ledger::Head;
use quorate_protocol::majority::is_majority;
use quorate_protocol::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::context::Context;
use crate::fleet::Fleet;
use crate::ledger::format::{decode, encode};
use crate::ledger::{Ledgers, files};
use crate::message::Ask;
use crate::relay::positions::Positions;
use crate::relay::waves::WaveId;

/// A census costs every node a write, so the whole fleet takes at most one in this time.
const EVERY_MS: u64 = 60_000;
/// The first witness of the roster takes it this long after the news, and each other waits as long for the one before.
const TURN_MS: u64 = 5000;
/// Whoever has not answered by then is left out.
const PATIENCE_MS: u64 = 3000;
/// In a smaller fleet, the other nodes are no majority.
const LEAST_NODES: u32 = 3;

/// Its fields are a stored layout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Census {
    /// A witnessed prefix of each ledger.
    pub heads: Vec<Head>,
    roster: u64,
    /// The nodes of that roster whose disks had them all.
    holders: Positions,
}

impl Census {
    /// The last one that this witness has stored, unless it has since given up a ledger.
    pub fn stored(ledgers: &Ledgers) -> Result<Option<Self>, Error> {
        let Ok(census) = decode::<Self>(files::census(&ledgers.store)) else { return Ok(None) };
        Ok(lacked(ledgers, &census.heads)?.is_empty().then_some(census))
    }

    /// Whether most of its roster was counted, and is among these nodes.
    pub fn has_counted_most(&self, fleet: &mut Fleet, nodes: impl Iterator<Item = NodeId>) -> bool {
        fleet.overlay(self.roster).is_some_and(|overlay| {
            let positions = nodes.filter_map(|it| overlay.position(it));
            is_majority(
                positions.filter(|at| self.holders.contains(*at)).count() as u32,
                overlay.len(),
            )
        })
    }
}

/// The shards whose ledgers do not reach these heads.
pub(crate) fn lacked(ledgers: &Ledgers, heads: &[Head]) -> Result<Vec<ShardId>, Error> {
    let mut lacked = Vec::new();
    for (shard, head) in ledgers.shards().zip(heads) {
        lacked.extend(ledgers.lacks(shard, *head)?.then_some(shard));
    }
    Ok(lacked)
}

/// When this witness takes the next census.
#[derive(Default)]
pub(crate) struct Counter {
    /// What the last census has counted.
    heads: Vec<Head>,
    rests_until: u64,
    due_at: Option<u64>,
    /// The census that is being taken here, its wave, and when that ends.
    run: Option<(Census, WaveId, u64)>,
}

impl Counter {
    pub fn of(ledgers: &Ledgers) -> Self {
        let stored = Census::stored(ledgers).ok().flatten();
        Self { heads: stored.map(|it| it.heads).unwrap_or_default(), ..Self::default() }
    }

    /// Notes that some witness has begun a census.
    pub fn hear(&mut self, now: u64) {
        (self.rests_until, self.due_at) = (now + EVERY_MS, None);
    }
}

/// Stores a census of this timeline.
pub(crate) fn handle_result(cx: &mut Context, census: &Census) -> Result<(), Error> {
    cx.counter.hear(cx.now);
    if lacked(&cx.ledgers, &census.heads)?.is_empty() {
        files::set_census(&mut cx.ledgers.store, &encode(census));
        cx.counter.heads.clone_from(&census.heads);
    }
    Ok(())
}

/// Call this about once a second.
pub(crate) fn advance(cx: &mut Context) -> Result<(), Error> {
    let overlay = cx.fleet.newest_overlay();
    let (nodes, seat) = (overlay.len(), overlay.my_position());
    let has_ended = |(_, wave, until): &mut (Census, WaveId, u64)| {
        cx.now >= *until || cx.waves.tally(*wave).answered.len() == nodes
    };
    if let Some((census, wave, _)) = cx.counter.run.take_if(has_ended) {
        let census = Census { holders: cx.waves.tally(wave).answered.clone(), ..census };
        cx.waves.release(wave);
        // The last census says more than one that a minority has answered.
        if is_majority(census.holders.len(), nodes) {
            handle_result(cx, &census)?;
            cx.broadcast(Ask::Counted(census));
        }
    }
    let heads = || cx.ledgers.shards().map(|shard| cx.ledgers.get(shard).witnessed.head);
    let is_wanted = cx.comparison.is_spoken
        && nodes >= LEAST_NODES
        && cx.counter.run.is_none()
        && cx.now >= cx.counter.rests_until
        && cx.ledgers.unsure().is_empty()
        && !heads().eq(cx.counter.heads.iter().copied())
        && !planted!("timelines-take-no-census");
    let Some(seat) = seat.filter(|_| is_wanted) else { return Ok(()) };
    if cx.now >= *cx.counter.due_at.get_or_insert(cx.now + TURN_MS * (u64::from(seat) + 1)) {
        let (heads, roster) = (Vec::from_iter(heads()), cx.fleet.newest().version());
        let wave = cx.launch(Ask::Count(heads.clone()));
        let census = Census { heads, roster, holders: Positions::default() };
        cx.counter.run = Some((census, wave, cx.now + PATIENCE_MS * cx.peers.stretch));
        cx.counter.hear(cx.now);
    }
    Ok(())
}
