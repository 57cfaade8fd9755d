//! Checks the signatures of a large enactment in pieces, before it is applied.
//!
//! Two thousand of them would stop every replica's loop, and so every other tenant. The leader's readers
//! therefore check them a stretch at a time before it is logged, and a follower checks a few in each step
//! before it takes the entry. Each remembers only what it has checked itself, by the hash of those bytes.
//! So one faulty verifier misleads no other replica, and a bit that flips on the way is still caught.

use super::lookup::Search;
use super::returners::Place;
use super::stored::{asks_for_precheck, commands_in};
use super::{Command, ShardState};
use quorate_crypto::{Algorithm, BulkVerifier, Hash};
use quorate_protocol::stored::V2;
use quorate_protocol::{Approved, Endorsement, Failure, Refusal, Request};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

const APPROVALS_PER_STRETCH: usize = 256;
/// The loop checks one stretch itself, unless it has more of these, which cannot be checked in bulk.
const MOST_SLOW_ON_THE_LOOP: usize = 32;
/// What a follower checks in one step. Every commit of its node waits for several of those.
const APPROVALS_PER_STEP: usize = 8;
/// The latest that are kept for retries, besides those that a request or an entry holds.
const KEPT: usize = 64;

/// By the hash of an enactment, how many of its approvals are known to be true.
pub(super) type Prechecks = VecDeque<(Hash, Place)>;

/// What is left to check of one enactment.
pub(super) struct Precheck {
    pub place: Place,
    verifier: Arc<BulkVerifier>,
}

/// The same for all in one entry. Keep it until that is applied.
pub struct EntryCheck(Vec<(Box<Approved>, Precheck)>);

fn hash_of(approved: &Approved) -> Hash {
    let mut bytes = Vec::new();
    V2::encode(approved, &mut bytes);
    Hash::of(&bytes)
}

pub(super) fn takes_precheck(approved: &Approved) -> bool {
    let is_slow = |by: &&Endorsement| by.key.algorithm() != Algorithm::Ed25519;
    approved.approvals.len() > APPROVALS_PER_STRETCH
        || approved.approvals.iter().filter(is_slow).count() > MOST_SLOW_ON_THE_LOOP
}

impl ShardState {
    /// For a request that the rules allow: the check that must come before it is logged, if any must.
    pub(super) fn precheck_for(&self, request: &Request) -> Option<Search> {
        let Request::Enact(approved) = request else { return None };
        self.precheck_of(approved).filter(|it| !it.is_done(approved)).map(Search::Precheck)
    }

    fn precheck_of(&self, approved: &Approved) -> Option<Precheck> {
        let place = takes_precheck(approved).then(|| self.place_of_precheck(approved))?;
        Some(Precheck { place, verifier: self.verifier.clone() })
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

    /// Whether every signature is true. It checks them now, unless this replica has already.
    pub(super) fn is_true(&self, approved: &Approved) -> bool {
        self.precheck_of(approved).is_some_and(|it| it.is_done(approved))
            || approved.first_forged(&self.verifier).is_none()
    }
}

impl Precheck {
    /// Checks one stretch. Unless it fails, the request goes on: to the next stretch, or to the log.
    pub fn advance(&self, request: &Request) -> Result<(), Failure> {
        let Request::Enact(whole) = request else { unreachable!("only an enactment has one") };
        let is_true = self.check_next(whole, APPROVALS_PER_STRETCH);
        is_true.then_some(()).ok_or(Refusal::BadSignature.into())
    }

    fn is_done(&self, whole: &Approved) -> bool {
        self.place.load(Relaxed) >= whole.approvals.len() as u64
    }

    /// Returns whether so many more of its approvals are true.
    fn check_next(&self, whole: &Approved, count: usize) -> bool {
        let first = self.place.load(Relaxed) as usize;
        let approvals = Vec::from_iter(whole.approvals.iter().skip(first).take(count).cloned());
        let stretch = Approved { proposal: whole.proposal.clone(), approvals };
        let is_true = stretch.first_forged(&self.verifier).is_none();
        if is_true {
            self.place.fetch_max((first + stretch.approvals.len()) as u64, Relaxed);
        }
        is_true
    }
}

impl EntryCheck {
    /// Whether the entry with this data wants one. It reads only the first bytes.
    pub fn is_wanted(data: &[u8]) -> bool {
        asks_for_precheck(data)
    }

    /// For the entry that `state` applies next.
    pub fn new(state: &ShardState, data: &[u8]) -> Self {
        let commands = commands_in(data).unwrap_or_default().into_iter();
        Self(Vec::from_iter(commands.filter_map(|command| {
            let Command::Enact { approved, .. } = command else { return None };
            state.precheck_of(&approved).map(|check| (approved, check))
        })))
    }

    /// Does the work of so many steps, and returns whether the entry can be applied.
    /// One that is forged is left to that, which finds the forgery again.
    pub fn advance(&mut self, steps: usize) -> bool {
        let Some(at) = self.0.iter().position(|(whole, check)| !check.is_done(whole)) else {
            return true;
        };
        let (whole, check) = &self.0[at];
        if !check.check_next(whole, steps * APPROVALS_PER_STEP) {
            self.0.remove(at);
        }
        false
    }
}
