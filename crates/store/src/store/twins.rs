//! The twins of sealed segments only borrow their room. The scrubber writes them again once there is enough.

use super::{Background, Store};
use crate::job::Work;

/// While the disk is short of room, twins are looked for this often.
const GIVE_BACK_EVERY_MS: u64 = 500;

#[derive(Default)]
pub(super) struct Twins {
    is_due: bool,
    next_ms: u64,
}

impl Store {
    pub(super) fn tick_twins(&mut self, now_ms: u64) {
        // A disk that cannot say fails the caller's own measurement.
        if now_ms >= self.twins.next_ms && self.dir.can_spare(0).is_ok_and(|can| !can) {
            self.twins = Twins { is_due: true, next_ms: now_ms + GIVE_BACK_EVERY_MS };
        }
    }

    pub(super) fn place_giving_back(&mut self) -> Option<(Background, Work)> {
        let (tail, ..) = std::mem::take(&mut self.twins.is_due).then(|| self.log.tail())??;
        let suspects = self.suspects();
        Some((Background::Deleting, Work::GiveBackTwins { tail: tail.number(), suspects }))
    }
}
