//! How late it may be. A request is in time only if a quorum's clocks say so, since one of those is right.
//!
//! One node of three is down, and of the other two clocks one is an hour ahead. Either it has leapt, or
//! both machines were suspended for an hour and the other clock stood still. Nothing tells these apart, so a
//! request whose limit lies in that hour waits. This ends nothing, and refuses nothing for good.

use super::{is_current, last_clock_of};
use crate::Context;
use crate::liveness::LONGEST_GAP_MS;
use crate::peers::FRESH_MS;
use quorate_consensus::Membership;
use quorate_protocol::{Dispute, Millis, NodeId};

/// A node's last time of day, if it `counts`. This node's own clock always does.
fn reading(cx: &Context<'_>, node: NodeId, counts: impl Fn(NodeId) -> bool) -> Option<Millis> {
    last_clock_of(cx, node).filter(|_| node == cx.id() || counts(node))
}

/// The most that the clock can show by now.
fn aged_reading(cx: &Context<'_>, node: NodeId, counts: impl Fn(NodeId) -> bool) -> Option<Millis> {
    Some(reading(cx, node, counts)?.saturating_add(cx.peers.greatest_age_ms(cx.clock(), node)))
}

fn unpassed_by(voters: &Membership, read: impl Fn(NodeId) -> Option<Millis>) -> Millis {
    !voters.reached_by_quorum(|node| !read(node).unwrap_or(Millis::MAX))
}

/// The time that a quorum's clocks had not passed, by those readings that count.
pub(crate) fn unpassed_ms(
    cx: &Context<'_>,
    voters: &Membership,
    counts: impl Fn(NodeId) -> bool,
) -> Millis {
    unpassed_by(voters, |node| reading(cx, node, &counts))
}

/// What to expect of `unpassed_ms`, if the clocks that count were read anew.
pub(crate) fn expected_ms(
    cx: &Context<'_>,
    voters: &Membership,
    counts: impl Fn(NodeId) -> bool,
) -> Millis {
    unpassed_by(voters, |node| aged_reading(cx, node, &counts))
}

/// The readings that count, if they are a quorum's and no quorum agrees, even allowing for their age.
pub(crate) fn dispute_by(
    cx: &Context<'_>,
    voters: &Membership,
    counts: impl Fn(NodeId) -> bool,
) -> Option<Dispute> {
    let reached_ms = voters.reached_by_quorum(|node| aged_reading(cx, node, &counts).unwrap_or(0));
    let readings =
        voters.voters.union(&voters.outgoing).map(|node| (*node, reading(cx, *node, &counts)));
    (reached_ms > 0 && unpassed_ms(cx, voters, &counts) > reached_ms.saturating_add(FRESH_MS))
        .then(|| Dispute(readings.collect()))
}

/// The voters' clocks, if they disagree so that requests which may be late have to wait.
pub fn dispute_among(cx: &Context<'_>, voters: &Membership) -> Option<Dispute> {
    dispute_by(cx, voters, |node| is_current(cx, node, LONGEST_GAP_MS))
}
