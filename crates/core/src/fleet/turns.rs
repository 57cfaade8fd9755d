//! Write-offs and revivals are agreed, one in each *turn*, before they are in force.
//!
//! An order is in force on every node that holds it. So a node that stored one and was then cut off could
//! bring it back after a rival had been accepted. No log can put these orders in sequence, since they must
//! work while no shard serves. So the fleet agrees on them within its set of detached orders, by adding
//! [intents](Order::Intent), which have no effect.
//!
//! A set is *confirmed* once a survey shows that most nodes have stored exactly that set. Each node's set
//! only grows, and any two majorities share a node, so of two confirmed sets one contains the other.
//! A node adds something only to a set that it has just seen confirmed:
//!
//! | The turn's last round | The node adds |
//! |---|---|
//! | None, or 1 | Its own request's order in round 1, or in round 2 if round 1 has it |
//! | A later one, and the last two rounds have one order alone | That order itself, which ends the turn |
//! | Any other | One of that round's orders, in the next round |
//!
//! Say that a confirmed set has only one order in rounds R-1 and R. A rival could enter round R only from a
//! confirmed set that has it in round R-1 and has no round R. That set would be part of the first, which has
//! no rival there. So a turn has one winner, and most nodes know of round 2 before anyone obeys it.
//!
//! From round 2 the turn is *under way*. Its order may be in force on a node that is out of reach, so any
//! node finishes it, with no further check, before it judges another.

use super::{Statuses, holdings};
use crate::host::Host;
use quorate_protocol::fleet::{Order, SignedOrder};
use quorate_witness::Ceiling;
use rand::Rng;

/// How long a turn is left to the node that began it.
const FINISH_AFTER_MS: u64 = 3000;
/// Nodes wait up to this much longer for each node of the roster, so that few survey at once.
const SPREAD_MS_PER_NODE: u64 = 500;

/// The present turn in a set of detached orders.
pub(super) struct Turn {
    /// How many write-offs and revivals the set holds.
    number: u32,
    /// Each intent's round, and the order that it intends.
    intents: Vec<(u32, SignedOrder)>,
}

impl Turn {
    pub fn of<'a>(orders: impl Iterator<Item = &'a SignedOrder>) -> Self {
        let orders = Vec::from_iter(orders);
        let number = orders.iter().filter(|it| !it.order.gives_up().is_empty()).count() as u32;
        let intent = |signed: &SignedOrder| match signed.order {
            Order::Intent { turn, round, .. } if turn == number => {
                Some((round, SignedOrder { order: signed.order.intended()?, ..signed.clone() }))
            }
            _ => None,
        };
        Self { number, intents: orders.into_iter().filter_map(intent).collect() }
    }

    fn last_round(&self) -> u32 {
        self.intents.iter().map(|(round, _)| *round).max().unwrap_or(0)
    }

    pub fn is_under_way(&self) -> bool {
        self.last_round() > 1
    }

    fn intent(&self, round: u32, signed: &SignedOrder) -> SignedOrder {
        let order = signed.order.intent(self.number, round).expect("it gives nodes up");
        SignedOrder { order, ..signed.clone() }
    }

    /// What to add for a request that has passed its checks, while the turn is not under way.
    pub fn proposal(&self, signed: &SignedOrder) -> SignedOrder {
        let is_known = self.intents.iter().any(|(_, it)| it.order == signed.order);
        self.intent(if is_known { 2 } else { 1 }, signed)
    }

    /// What to add next, if the turn is under way.
    fn step(&self) -> Option<SignedOrder> {
        let last = Some(self.last_round()).filter(|_| self.is_under_way())?;
        let since = |first| self.intents.iter().filter(move |it| it.0 >= first).map(|it| &it.1);
        // Nodes that see the same round choose the same order, so rivalry soon ends.
        let chosen = since(last).min_by_key(|it| it.order.digest())?;
        let is_agreed = since(last - 1).all(|other| other.order == chosen.order);
        Some(if is_agreed { chosen.clone() } else { self.intent(last + 1, chosen) })
    }
}

/// Why no other write-off, revival or change of roster can be judged yet.
pub(super) fn hindrance(host: &Host) -> Option<String> {
    let is_under_way = Turn::of(host.witness.orders()).is_under_way();
    is_under_way.then(|| "the nodes have yet to agree on a write-off or a revival".into())
}

/// Takes the next step of a turn that is under way, if this survey confirms the node's orders.
pub(super) fn advance(host: &mut Host, reached: &Statuses, ceiling: Option<&Ceiling>) {
    // To give up the nodes of one timeline would choose the other.
    let has_forked = reached.values().any(|it| !it.report.branches.is_empty());
    let step = Turn::of(host.witness.orders()).step();
    if let Some(next) =
        step.filter(|_| !has_forked && holdings::are_confirmed(host, reached, ceiling))
    {
        if !next.order.gives_up().is_empty() {
            tracing::warn!(order = ?next.order, "the fleet committee has given an order");
        }
        host.witness.add_order(host.clock(), next);
    }
}

/// Has a node survey with no request, so that a turn does not outlive the node that began it.
#[derive(Default)]
pub(super) struct Finisher {
    survey_at: Option<u64>,
}

impl Finisher {
    pub fn is_survey_due(&mut self, host: &mut Host) -> bool {
        if !host.fleet.standing.is_turn_under_way {
            self.survey_at = None;
            return false;
        }
        let (now, nodes) = (host.clock(), host.witness.roster().nodes().len() as u64);
        let draw = || now + FINISH_AFTER_MS + host.rng.random_range(0..=SPREAD_MS_PER_NODE * nodes);
        self.survey_at.get_or_insert_with(draw);
        self.survey_at.take_if(|at| *at <= now).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_crypto::Hash;
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    /// Three nodes each propose an order. Their confirmed sets are stale, and what they add stays hidden for
    /// any time. Returns the orders that were put in force, and the last round.
    fn race(seed: u64) -> (Vec<Order>, u32) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut stored, mut hidden, mut winners) = (Vec::new(), Vec::new(), Vec::new());
        for step in 0..100 {
            let nodes = vec![rng.random_range(0..3)];
            let own = SignedOrder::unsigned(Order::WriteOff { nodes }, Hash::ZERO, 0);
            // The last steps are calm, so that the turn can end.
            let lag = if step < 90 { rng.random_range(0..4) } else { 0 };
            let turn = Turn::of(stored[..stored.len().saturating_sub(lag)].iter());
            match turn.step().unwrap_or_else(|| turn.proposal(&own)) {
                SignedOrder { order: order @ Order::WriteOff { .. }, .. } => winners.push(order),
                intent if stored.contains(&intent) => {}
                intent => hidden.push(intent),
            }
            stored.extend(hidden.extract_if(.., |_| step >= 90 || rng.random_bool(0.3)));
        }
        (winners, Turn::of(stored.iter()).last_round())
    }

    #[test]
    fn a_turn_has_one_winner_however_its_steps_are_delayed() {
        let mut most_rounds = 0;
        for seed in 0..3000 {
            let (winners, rounds) = race(seed);
            assert!(!winners.is_empty() && winners.iter().all(|it| *it == winners[0]), "{seed}");
            most_rounds = most_rounds.max(rounds);
        }
        assert!(most_rounds > 4, "no race was close");
    }
}
