//! Fetching the records that the local copy lacks, one piece at a time for each shard.

use std::collections::BTreeMap;

use quorate_protocol::{NodeId, ShardId};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::Error;
use crate::context::Context;
use crate::ledger::{Ledgers, Stamp};
use crate::message::{Body, Offer};
use crate::relay::peers::Changes;

/// Pieces in flight at once. With the size of an offer, this bounds what waits for the disk.
const MAX_IN_FLIGHT: usize = 32;
/// The wait after a peer had nothing to give, most often because it is still fetching too.
const RETRY_MS: u64 = 10;
const MAX_RETRY_DOUBLINGS: u32 = 7;
/// A stamp of an abandoned timeline is never reached, and would hide every lower one. Whoever still
/// needs a fetch that is given up asks for it again.
const MAX_FAILURES: u32 = 10;
/// Until so many tries have failed, a random witness is one of the neighbours. To ask another costs a new connection.
const NEAR_FAILURES: u32 = 6;

struct Fetch {
    wanted: Stamp,
    /// Somebody who spoke of `wanted`, or who gave the last piece.
    holder: Option<NodeId>,
    after: u64,
    failures: u32,
    asked: Option<NodeId>,
    due: u64,
}

#[derive(Default)]
pub(crate) struct Fetches {
    wanted: BTreeMap<ShardId, Fetch>,
    next_deadline: Option<u64>,
}

impl Fetches {
    pub fn want(&mut self, shard: ShardId, stamp: Stamp, holder: Option<NodeId>, after: u64) {
        let new = Fetch { wanted: stamp, holder, after, failures: 0, asked: None, due: 0 };
        let fetch = self.wanted.entry(shard).or_insert(new);
        if stamp > fetch.wanted {
            (fetch.wanted, fetch.holder, fetch.failures) = (stamp, holder.or(fetch.holder), 0);
            if fetch.asked.is_none() {
                fetch.due = 0;
            }
        } else if fetch.failures > 0 {
            // The first holder may have lost the records, and this one may be in no roster to draw from.
            fetch.holder = holder.or(fetch.holder);
        }
    }

    /// Whether the shard lacks records, and may not fetch them until its last write is done.
    pub fn waits_for_disk(&self, ledgers: &Ledgers, shard: ShardId) -> bool {
        self.wanted.contains_key(&shard) && !ledgers.is_durable(ledgers.get(shard).written)
    }

    pub fn next_deadline(&self) -> Option<u64> {
        self.next_deadline
    }
}

pub(crate) fn handle_piece(cx: &mut Context, from: NodeId, offer: &Offer) -> Result<(), Error> {
    let resume = match crate::inheritance::defers(cx, from, offer) {
        true => None,
        false => cx.ledgers.absorb(offer)?,
    };
    let Some(fetch) = cx.fetches.wanted.get_mut(&offer.shard) else { return Ok(()) };
    if fetch.asked.take_if(|asked| *asked == from).is_none() {
        return Ok(());
    }
    // A holder whose copy is damaged there, or of another timeline, must not be asked for ever. In the
    // second case it may be unsure too, and only the piece of a sure one says which timeline is live.
    if let Some(after) = resume.filter(|after| *after != fetch.after) {
        (fetch.after, fetch.holder, fetch.failures, fetch.due) = (after, Some(from), 0, 0);
    } else {
        fetch.after = resume.unwrap_or(cx.ledgers.get(offer.shard).accepted.head.length);
        fetch.due = cx.now + (RETRY_MS << fetch.failures.min(MAX_RETRY_DOUBLINGS));
        fetch.failures += 1;
    }
    Ok(())
}

pub(crate) fn advance(cx: &mut Context, changes: &Changes) {
    let mut wanted = std::mem::take(&mut cx.fetches.wanted);
    wanted.retain(|&shard, fetch| {
        cx.ledgers.get(shard).accepted < fetch.wanted && fetch.failures < MAX_FAILURES
    });
    for fetch in wanted.values_mut() {
        if fetch
            .asked
            .take_if(|asked| cx.now >= fetch.due || changes.lost.contains(asked))
            .is_some()
        {
            fetch.due =
                fetch.due.min(cx.now + (RETRY_MS << fetch.failures.min(MAX_RETRY_DOUBLINGS)));
            fetch.failures += 1;
        }
    }
    let mut in_flight = wanted.values().filter(|fetch| fetch.asked.is_some()).count();
    for (&shard, fetch) in &mut wanted {
        let is_ready = fetch.asked.is_none() && cx.now >= fetch.due && in_flight < MAX_IN_FLIGHT;
        if is_ready && cx.ledgers.is_durable(cx.ledgers.get(shard).written) {
            let source = choose_source(cx, shard, fetch);
            cx.peers.request(cx.now, source, Body::Fetch { shard, after: fetch.after });
            (fetch.asked, fetch.due) = (Some(source), cx.now + 2 * cx.peers.patience());
            in_flight += 1;
        }
    }
    // The others wait for a piece or for the disk, and either wakes the witness.
    let next_deadline = wanted.values().map(|fetch| fetch.due).filter(|&due| due > cx.now).min();
    cx.fetches = Fetches { wanted, next_deadline };
}

/// Whom to ask next: the holder twice, and then the holder and a random witness in turn.
fn choose_source(cx: &mut Context, shard: ShardId, fetch: &Fetch) -> NodeId {
    let is_holders_turn = fetch.failures == 0 || fetch.failures % 2 == 1;
    let holder = fetch.holder.filter(|&node| node != cx.peers.me && !cx.peers.is_suspected(node));
    if let Some(holder) = holder.filter(|_| is_holders_turn) {
        return holder;
    }
    let (newest, oldest) = (cx.fleet.newest().version(), cx.ledgers.get(shard).rosters_up_to(0)[0]);
    let version = if cx.rng.random() { newest } else { oldest };
    let overlay = cx.fleet.overlay(version).unwrap_or_else(|| cx.fleet.newest_overlay().clone());
    if overlay.depth() > 1
        && fetch.failures < NEAR_FAILURES
        && let Some(&branch) = overlay.branches(overlay.everyone()).choose(&mut cx.rng)
        && let Some(neighbour) = overlay.candidates(branch).next()
        && !cx.peers.is_suspected(neighbour)
    {
        return neighbour;
    }
    overlay.node_at(cx.rng.random_range(0..overlay.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fetch_turns_to_a_later_holder_only_once_a_try_has_failed() {
        for (failures, holder) in [(0, 1), (1, 2)] {
            let mut fetches = Fetches::default();
            fetches.want(0, Stamp::default(), Some(1), 0);
            fetches.wanted.get_mut(&0).unwrap().failures = failures;
            fetches.want(0, Stamp::default(), Some(2), 0);
            fetches.want(0, Stamp::default(), None, 0);
            assert_eq!(fetches.wanted[&0].holder, Some(holder));
        }
    }
}
