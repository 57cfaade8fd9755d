//! With `--references`: every open has one, and now and then an opener that has crashed signs it anew.

use super::item::Slot;
use super::{Lane, Timer};
use crate::Micros;
use quorate_protocol::{Open, Payload, Reference, Request};
use rand::Rng;

const SIGNED_ANEW_SHARE: f64 = 0.01;
/// Of those, and each apart from the others: sent together with the first; with another payload; and
/// only when the first has long ended, and may have left memory.
const RACING_SHARE: f64 = 0.2;
const ALTERED_SHARE: f64 = 0.2;
const LATE_SHARE: f64 = 0.3;

/// What an open is for.
pub struct Errand {
    pub payload: Payload,
    pub reference: Option<Reference>,
    pub is_signed_anew: bool,
}

impl Lane<'_> {
    /// As long as a UUID.
    pub(super) fn draw_reference(&mut self) -> Option<Reference> {
        // The lane's own numbers are the same in each run of a workload.
        let unique = self
            .plan
            .references
            .then(|| self.rng.random::<u128>() ^ u128::from(self.plan.origin_unix_us))?;
        Some(format!("ref-{unique:032x}").parse().expect("it is short and printable"))
    }

    /// Both opens are kept to be read back, so that the checker knows of each for as long as the other.
    pub(super) fn plan_signing_anew(&mut self, slot: Slot) {
        if !self.plan.references || !self.chance(SIGNED_ANEW_SHARE) {
            return;
        }
        let item = &mut self.items[slot];
        let Some(Request::Open(open)) = item.request.as_deref() else { return };
        let (Open { mut payload, reference, .. }, pace) = (open.body.clone(), item.pace);
        item.kept = true;
        if self.chance(ALTERED_SHARE) {
            payload = Payload([&payload.0[..], b"!"].concat().into());
        }
        let due: Micros = match (self.chance(RACING_SHARE), self.chance(LATE_SHARE)) {
            (true, _) => self.now,
            (_, true) => self.now + self.life(pace),
            _ => self.after_delay(pace),
        };
        let errand = Errand { payload, reference, is_signed_anew: true };
        self.set_timer(due, Timer::SignAnew(slot, errand.into()));
    }
}
