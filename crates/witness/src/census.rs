//! Who has had which records on disk.
//!
//! After a power cut, one disk has records that all the others lack. They may have lagged, and the few that had those
//! records may have gone back. Then the records must stand. Or the one disk is from a copy of the fleet, and they must not.
//!
//! So the fleet takes a *census* soon after its ledgers have grown, and every witness stores it. If most of the fleet was
//! counted and now lacks what it had, then no faults within the bounds can be the cause. The
//! [comparison](crate::comparison) then leaves the choice to an operator.

use std::collections::BTreeSet;

use quorate_planted::planted;
use quorate_protocol::ledger::Head;
use quorate_protocol::majority::is_majority;
use quorate_protocol::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::context::Context;
use crate::ledger::format::{decode, encode};
use crate::ledger::{Ledgers, files};
use crate::message::Ask;
use crate::relay::waves::WaveId;

/// A census costs every node a write, so the whole fleet takes at most one in this time.
const EVERY_MS: u64 = 60_000;
/// The first witness of the roster takes it this long after the news, and each other waits as long for the one before.
const TURN_MS: u64 = 5000;
/// Whoever has not answered by then is left out.
const PATIENCE_MS: u64 = 3000;
/// In a smaller fleet, the other nodes are no majority.
const LEAST_NODES: u32 = 3;
/// Each takes room in every comparison. Beyond these, the one that speaks for the fewest nodes goes.
const MOST_KEPT: usize = 3;

/// Its fields are a stored layout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Census {
    /// A witnessed prefix of each ledger.
    pub heads: Vec<Head>,
    /// The nodes whose disks had them all. A stored census leaves out those that a later one has counted.
    pub holders: BTreeSet<NodeId>,
}

/// The censuses that this witness has stored, the last one first. None counts if it has since given up a ledger.
pub(crate) fn stored(ledgers: &Ledgers) -> Result<Vec<Census>, Error> {
    let all = decode::<Vec<Census>>(files::census(&ledgers.store)).unwrap_or_default();
    let Some(last) = all.first() else { return Ok(all) };
    Ok(if lacked(ledgers, &last.heads)?.is_empty() { all } else { Vec::new() })
}

/// Puts `last` in front. A node that it has missed still had what an earlier census counted.
fn add(kept: &mut Vec<Census>, last: &Census) {
    kept.retain_mut(|it| {
        it.holders.retain(|node| !last.holders.contains(node));
        !it.holders.is_empty() && !planted!("timelines-a-census-forgets-the-absent")
    });
    let least = (0..kept.len()).rev().min_by_key(|at| kept[*at].holders.len());
    if let Some(at) = least.filter(|_| kept.len() >= MOST_KEPT) {
        kept.remove(at);
    }
    kept.insert(0, last.clone());
}

/// The shards whose ledgers do not reach these heads.
pub(crate) fn lacked(ledgers: &Ledgers, heads: &[Head]) -> Result<Vec<ShardId>, Error> {
    let mut lacked = Vec::new();
    for (shard, head) in ledgers.shards().zip(heads) {
        lacked.extend(ledgers.lacks(shard, *head)?.then_some(shard));
    }
    Ok(lacked)
}

struct Run {
    heads: Vec<Head>,
    roster: u64,
    wave: WaveId,
    until: u64,
}

/// When this witness takes the next census.
#[derive(Default)]
pub(crate) struct Counter {
    /// What the last census has counted.
    heads: Vec<Head>,
    rests_until: u64,
    due_at: Option<u64>,
    /// The census that is being taken here.
    run: Option<Run>,
}

impl Counter {
    pub fn of(ledgers: &Ledgers) -> Self {
        let stored = stored(ledgers).unwrap_or_default().into_iter().next();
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
        let mut kept = stored(&cx.ledgers)?;
        add(&mut kept, census);
        files::set_census(&mut cx.ledgers.store, &encode(&kept));
        cx.counter.heads.clone_from(&census.heads);
    }
    Ok(())
}

/// Call this about once a second.
pub(crate) fn advance(cx: &mut Context) -> Result<(), Error> {
    let overlay = cx.fleet.newest_overlay().clone();
    let (nodes, seat) = (overlay.len(), overlay.my_position());
    let has_ended =
        |run: &mut Run| cx.now >= run.until || cx.waves.tally(run.wave).answered.len() == nodes;
    if let Some(run) = cx.counter.run.take_if(has_ended) {
        let (answered, newest) = (&cx.waves.tally(run.wave).answered, cx.fleet.newest());
        let has_answered =
            |node: &NodeId| overlay.position(*node).is_some_and(|at| answered.contains(at));
        let holders = newest.nodes().iter().map(|it| it.id).filter(has_answered).collect();
        let census = Census { heads: run.heads, holders };
        // The positions are those of the roster that was asked.
        let counts =
            run.roster == newest.version() && is_majority(census.holders.len() as u32, nodes);
        cx.waves.release(run.wave);
        if counts {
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
        let until = cx.now + PATIENCE_MS * cx.peers.stretch;
        cx.counter.run = Some(Run { heads, roster, wave, until });
        cx.counter.hear(cx.now);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every message of a comparison carries it, and a slow start of such a fleet sends hundreds of thousands.
    #[test]
    #[should_panic(expected = "open bug Y490: ")]
    fn a_census_names_three_thousand_holders_in_under_a_kilobyte() {
        let bytes = encode(&Census { heads: Vec::new(), holders: (0..3000).collect() }).len();
        assert!(bytes < 1000, "open bug Y490: it takes {bytes} bytes");
    }
}
