//! Checks the signatures of a large enactment away from the loop, before it is logged.
//!
//! Two thousand of them would stop every replica's loop, and so every other tenant. The leader's readers
//! therefore check them a stretch at a time, and it logs the hash of what they checked. A replica that
//! finds other bytes in the log checks those itself, so a bit that flips on the way is still caught.

use super::lookup::Search;
use super::returners::Place;
use super::{Command, ShardState};
use quorate_crypto::{Algorithm, BulkVerifier, Hash};
use quorate_protocol::stored::V2;
use quorate_protocol::{Approved, Failure, Refusal, Request};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

const APPROVALS_PER_STRETCH: usize = 256;
/// The loop checks one stretch itself, unless it has more of these, which cannot be checked in bulk.
const MOST_SLOW_ON_THE_LOOP: usize = 32;
/// The latest that are kept for retries, besides those that a request holds.
const KEPT: usize = 64;

/// By the hash of an enactment, how many of its approvals are known to be true.
pub(super) type Prechecks = VecDeque<(Hash, Place)>;

/// What is left to check of one enactment.
pub(super) struct Precheck {
    pub place: Place,
    verifier: Arc<BulkVerifier>,
}

pub(super) fn hash_of(approved: &Approved) -> Hash {
    let mut bytes = Vec::new();
    V2::encode(approved, &mut bytes);
    Hash::of(&bytes)
}

impl ShardState {
    pub(super) fn takes_precheck(&self, approved: &Approved) -> bool {
        let slow = approved.approvals.iter().filter(|by| by.key.algorithm() != Algorithm::Ed25519);
        self.saved.has_v7_entry
            && (approved.approvals.len() > APPROVALS_PER_STRETCH
                || slow.count() > MOST_SLOW_ON_THE_LOOP)
    }

    /// For a request that the rules allow: the check that must come before it is logged, if any must.
    pub(super) fn precheck_for(&self, request: &Request) -> Option<Search> {
        let Request::Enact(approved) = request else { return None };
        let place = self.takes_precheck(approved).then(|| self.place_of_precheck(approved))?;
        (place.load(Relaxed) < approved.approvals.len() as u64)
            .then(|| Search::Precheck(Precheck { place, verifier: self.auditor.verifier.clone() }))
    }

    fn place_of_precheck(&self, approved: &Approved) -> Place {
        let (hash, mut all) = (hash_of(approved), self.sightings.prechecks.borrow_mut());
        if let Some((_, place)) = all.iter().find(|it| it.0 == hash) {
            return place.clone();
        }
        let mut idle = 0;
        all.retain(|(_, place)| {
            let is_held = Arc::strong_count(place) > 1;
            idle += usize::from(!is_held);
            is_held || idle <= KEPT
        });
        all.push_front((hash, Place::default()));
        all[0].1.clone()
    }

    /// What a leader logs for an enactment. It vouches only for the very bytes that were checked.
    pub(super) fn command_to_enact(&self, approved: Box<Approved>, has_room: bool) -> Command {
        let (all, count) = (self.sightings.prechecks.borrow(), approved.approvals.len() as u64);
        let is_done =
            |hash: &Hash| all.iter().any(|it| it.0 == *hash && it.1.load(Relaxed) >= count);
        match self.takes_precheck(&approved).then(|| hash_of(&approved)).filter(is_done) {
            Some(checked) => Command::EnactChecked { approved, has_room, checked: checked.into() },
            None => Command::Enact { approved, has_room },
        }
    }
}

impl Precheck {
    /// Checks one stretch. Unless it fails, the request goes on: to the next stretch, or to the log.
    pub fn advance(&self, request: &Request) -> Result<(), Failure> {
        let Request::Enact(whole) = request else { unreachable!("only an enactment has one") };
        let first = self.place.load(Relaxed) as usize;
        let approvals = whole.approvals.iter().skip(first).take(APPROVALS_PER_STRETCH);
        let stretch =
            Approved { proposal: whole.proposal.clone(), approvals: approvals.cloned().collect() };
        if stretch.first_forged(&self.verifier).is_some() {
            return Err(Refusal::BadSignature.into());
        }
        self.place.fetch_max((first + stretch.approvals.len()) as u64, Relaxed);
        Ok(())
    }
}
