//! Holds a credential's slow signatures to a rate before they are checked, where a node has several tenants.
//!
//! A passkey's, a wallet's or a P-256 key's signature takes twenty times as long as an Ed25519 key's, and a founding
//! or an enactment has one by every member. Turns give a flood of them all the time that others leave, so a front never rests and its
//! helpers take the loop's cores. Each front has its own rate, so that a flood on one takes no turn from a connection on another.
//! See `journal/rules/slow-signatures.md`.

use super::queue::Lone;
use crate::account::{Account, Rate};
use crate::fair::Line;
use crate::limits::SLOW_EFFORT;
use crate::meter::Connection;
use quorate_crypto::{Algorithm, PublicKey};
use quorate_protocol::{Endorsement, Request};
use std::time::{Duration, Instant};

/// For each unit of effort. That allows about 3,000 signatures a second, in a quarter of a front's time.
const PRICE: Duration = Duration::from_micros(10);
/// How far a credential may run ahead of that, which is about 150 signatures.
const BURST: Duration = Duration::from_millis(50);
/// Of one connection's opens and votes on decisions. All the votes of the largest committee fit twice.
const MOST_HELD: usize = 2048;
/// What one connection's held foundings may be priced at. In a longer line their client would give up,
/// and send copies that must all be checked too.
const MOST_FOUNDINGS: Duration = Duration::from_millis(500);

/// A queue has one for foundings, one for light enactments, one for single signatures, and one for all that is large.
/// So a small removal waits for no padded request.
#[derive(Default)]
pub(super) struct Slow {
    line: Line<Lone>,
    rate: Rate,
    /// How long the last to leave had waited, or zero once none is left.
    delay: Duration,
    /// The [`crate::Pressure::stretch`] at which the line was last served.
    stretch: u32,
}

fn is_slow(key: &PublicKey) -> bool {
    key.algorithm() != Algorithm::Ed25519
}

/// The key that the request names as its signer, if that is of a slow kind.
#[inline]
pub(super) fn slow_signer(request: &Request) -> Option<&PublicKey> {
    let key = match request {
        Request::Vote(vote) => &vote.voter,
        Request::Open(open) => &open.body.opener,
        Request::Propose(proposal) => &proposal.body.proposer,
        Request::Report(report) => &report.reporter,
        _ => return None,
    };
    is_slow(key).then_some(key)
}

/// The effort of a proposal, a proof or a founding is a bound, several times what most take.
fn price(request: &Request, effort: usize) -> Duration {
    let of_one = |by: &Endorsement| if is_slow(&by.key) { SLOW_EFFORT } else { SLOW_EFFORT / 4 };
    let of_all = |signers: &[Endorsement]| signers.iter().map(of_one).sum::<usize>();
    let effort = match request {
        Request::Propose(proposal) => SLOW_EFFORT + 2 * proposal.body.next.size(),
        Request::Enact(it) => {
            effort.min(SLOW_EFFORT + 2 * it.proposal.body.next.size() + of_all(&it.approvals))
        }
        Request::Found(link) => of_all(link.signers()),
        Request::Prove(chain) => {
            chain.links.iter().map(|it| of_all(it.signers()) + 2 * it.epoch().size()).sum()
        }
        _ => effort,
    };
    PRICE * effort as u32
}

impl Slow {
    pub fn line(&self) -> &Line<Lone> {
        &self.line
    }

    pub fn delay(&self) -> Duration {
        self.delay
    }

    /// Only the connection that has sent too many is turned away, and its governance never is.
    #[inline]
    pub fn has_room_for(&self, request: &Request) -> bool {
        let held = || self.line.count(&Connection::current(), None);
        match request {
            Request::Found(_) => {
                price(request, 0) * self.stretch.max(1) * (held() as u32) < MOST_FOUNDINGS
            }
            _ => slow_signer(request).is_none() || request.is_governance() || held() < MOST_HELD,
        }
    }

    /// Charges for a request that need not be held.
    #[inline]
    pub fn must_hold(&mut self, request: &Request, effort: usize, account: &Account) -> bool {
        account.has_neighbours()
            && !(self.line.is_empty() && try_charge(&mut self.rate, price(request, effort)))
    }

    /// Governance takes turns by signer too, so a removal passes a flood on its own connection.
    pub fn hold(&mut self, it: Lone) {
        let signer = slow_signer(&it.request).filter(|_| it.request.is_governance()).copied();
        let cost = price(&it.request, it.effort).as_micros() as u64;
        self.line.push(Connection::current(), signer, cost, it);
    }

    /// For requests of very different prices. A newcomer then waits for about its own price from each connection.
    pub fn hold_scattered(&mut self, it: Lone) {
        let cost = price(&it.request, it.effort).as_micros() as u64;
        self.line.push_scattered(Connection::current(), None, cost, it);
    }

    /// A request whose connection has closed costs nothing, since it will not be checked.
    pub fn pop_due(&mut self, now: Instant, stretch: u32) -> Option<(Connection, Lone)> {
        self.stretch = stretch;
        let Self { line, rate, delay, .. } = self;
        let (from, it) = line.pop_if(|from, it| {
            from.is_closed() || try_charge(rate, stretch * price(&it.request, it.effort))
        })?;
        *delay = if line.is_empty() { Duration::ZERO } else { now.duration_since(it.since) };
        Some((from, it))
    }
}

fn try_charge(rate: &mut Rate, price: Duration) -> bool {
    let is_due = !rate.owes_over(BURST);
    if is_due {
        rate.owe(price, BURST + price);
    }
    is_due
}
