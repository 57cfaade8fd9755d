//! Holds a credential's slow signatures to a rate before they are checked, where a node has several tenants.
//!
//! A passkey's, a wallet's or a P-256 key's signature takes twenty times as long as an Ed25519 key's. Turns give a
//! flood of them all the time that others leave, so a front never rests and its helpers take the loop's cores.
//! Each front has its own rate, so that a flood on one takes no turn from a connection on another.
//! See `journal/rules/slow-signatures.md`.

use super::queue::Lone;
use crate::account::{Account, Rate};
use crate::fair::Line;
use crate::meter::Connection;
use quorate_crypto::{Algorithm, PublicKey};
use quorate_protocol::Request;
use std::time::{Duration, Instant};

/// For each unit of effort. That allows about 3,000 signatures a second, in a quarter of a front's time.
const PRICE: Duration = Duration::from_micros(10);
/// How far a credential may run ahead of that, which is about 150 signatures.
const BURST: Duration = Duration::from_millis(50);
/// Of one connection's opens and votes on decisions. All the votes of the largest committee fit twice.
const MOST_HELD: usize = 2048;

#[derive(Default)]
pub(super) struct Slow {
    line: Line<Lone>,
    rate: Rate,
    /// How long the last to leave had waited, or zero once none is left.
    delay: Duration,
}

/// The key that the request names as its signer, if that is of a slow kind.
#[inline]
fn slow_signer(request: &Request) -> Option<&PublicKey> {
    let key = match request {
        Request::Vote(vote) => &vote.voter,
        Request::Open(open) => &open.body.opener,
        Request::Report(report) => &report.reporter,
        _ => return None,
    };
    (key.algorithm() != Algorithm::Ed25519).then_some(key)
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
        slow_signer(request).is_none()
            || request.is_governance()
            || self.line.count(&Connection::current(), None) < MOST_HELD
    }

    /// Charges for a slow signature that need not be held.
    #[inline]
    pub fn must_hold(&mut self, request: &Request, effort: usize, account: &Account) -> bool {
        slow_signer(request).is_some()
            && account.has_neighbours()
            && !(self.line.is_empty() && try_charge(&mut self.rate, effort))
    }

    /// Governance takes turns by signer too, so a removal passes a flood on its own connection.
    pub fn hold(&mut self, it: Lone) {
        let signer = slow_signer(&it.request).filter(|_| it.request.is_governance()).copied();
        self.line.push(Connection::current(), signer, it.effort as u64, it);
    }

    /// A request whose connection has closed costs nothing, since it will not be checked.
    pub fn pop_due(&mut self, now: Instant) -> Option<(Connection, Lone)> {
        let Self { line, rate, delay } = self;
        let (from, it) = line.pop_if(|from, it| from.is_closed() || try_charge(rate, it.effort))?;
        *delay = if line.is_empty() { Duration::ZERO } else { now.duration_since(it.since) };
        Some((from, it))
    }
}

fn try_charge(rate: &mut Rate, effort: usize) -> bool {
    let is_due = !rate.owes_over(BURST);
    if is_due {
        let price = PRICE * effort as u32;
        rate.owe(price, BURST + price);
    }
    is_due
}
