//! Checks the signatures of a large enactment or proof in pieces, before it is applied.
//!
//! Two thousand of them would stop every replica's loop, and so every other tenant. The leader's readers
//! therefore check them a stretch at a time before it is logged, and a follower checks a few in each step
//! before it takes the entry. Each remembers only what it has checked itself, by the hash of those bytes.
//! So one faulty verifier misleads no other replica, and a bit that flips on the way is still caught.
//!
//! A shard that takes proofs is on hold, so its leader checks those as a follower does, once they are logged.

use super::legacy::{asks_for_precheck, commands_in};
use super::lookup::Search;
use super::returners::Place;
use super::{Command, ShardState};
use quorate_crypto::{Algorithm, BulkVerifier, Hash};
use quorate_protocol::stored::V2;
use quorate_protocol::{Approved, Endorsement, Failure, Link, Refusal, Request};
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

/// Stands in place of a count, once a signature has been found false.
const FORGED: u64 = u64::MAX;

/// By the hash of a link, how many of its signatures are known to be true.
pub(super) type Prechecks = VecDeque<(Hash, Place)>;

/// What is left to check of one link. An enactment is checked as the link that it would make.
pub(super) struct Precheck {
    pub place: Place,
    link: Arc<Link>,
    verifier: Arc<BulkVerifier>,
}

/// What is left to check of all the links in one entry. Keep it until that entry is applied.
pub struct EntryCheck(Vec<Precheck>);

fn hash_of(link: &Arc<Link>) -> Hash {
    let mut bytes = Vec::new();
    V2::encode(link, &mut bytes);
    Hash::of(&bytes)
}

fn are_many<'a>(all: impl Iterator<Item = &'a Endorsement> + Clone) -> bool {
    let is_slow = |by: &&Endorsement| by.key.algorithm() != Algorithm::Ed25519;
    all.clone().count() > APPROVALS_PER_STRETCH
        || all.filter(is_slow).count() > MOST_SLOW_ON_THE_LOOP
}

pub(super) fn takes_precheck(approved: &Approved) -> bool {
    are_many(approved.approvals.iter())
}

fn large_link_of(approved: &Approved) -> Option<Arc<Link>> {
    let link = || Link::rotation(approved.proposal.clone(), approved.approvals.clone()).into();
    takes_precheck(approved).then(link)
}

impl Command {
    /// What must be checked in pieces before it is applied.
    pub(super) fn large_link(&self) -> Option<Arc<Link>> {
        match self {
            Self::Enact { approved, .. } => large_link_of(approved),
            Self::Prove(link) | Self::ProveByDescent(link, _) => {
                are_many(link.endorsements()).then(|| link.clone())
            }
            _ => None,
        }
    }
}

impl ShardState {
    /// For a request that the rules allow: the check that must come before it is logged, if any must.
    pub(super) fn precheck_for(&self, request: &Request) -> Option<Search> {
        let Request::Enact(approved) = request else { return None };
        let check = self.precheck_of(large_link_of(approved)?);
        (check.verdict() != Some(true)).then_some(Search::Precheck(check))
    }

    /// Whether all its signatures are true, if it is large and this replica has been through them.
    pub(super) fn verdict_on(&self, link: &Arc<Link>) -> Option<bool> {
        are_many(link.endorsements()).then(|| self.precheck_of(link.clone()).verdict())?
    }

    /// Whether it is large and true. What is left to check is checked now.
    pub(super) fn passes_precheck(&self, link: &Arc<Link>) -> bool {
        let check = are_many(link.endorsements()).then(|| self.precheck_of(link.clone()));
        check
            .iter()
            .filter(|it| it.verdict().is_none())
            .for_each(|it| it.check_next(usize::MAX / 2));
        check.is_some_and(|it| it.verdict() == Some(true))
    }

    fn precheck_of(&self, link: Arc<Link>) -> Precheck {
        Precheck { place: self.place_of_precheck(&link), link, verifier: self.verifier.clone() }
    }

    fn place_of_precheck(&self, link: &Arc<Link>) -> Place {
        let (hash, mut all) = (hash_of(link), self.sightings.prechecks.borrow_mut());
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
        large_link_of(approved).is_some_and(|link| self.passes_precheck(&link))
            || approved.first_forged(&self.verifier).is_none()
    }
}

impl Precheck {
    /// Checks one stretch. Unless it fails, the request goes on: to the next stretch, or to the log.
    pub fn advance(&self) -> Result<(), Failure> {
        self.check_next(APPROVALS_PER_STRETCH);
        if self.verdict() == Some(false) { Err(Refusal::BadSignature.into()) } else { Ok(()) }
    }

    fn verdict(&self) -> Option<bool> {
        let checked = self.place.load(Relaxed);
        (checked >= self.link.endorsements().count() as u64).then_some(checked != FORGED)
    }

    fn check_next(&self, count: usize) {
        let first = self.place.load(Relaxed) as usize;
        let end = first.saturating_add(count);
        let is_true = self.link.check_signatures(first..end, &self.verifier).is_ok();
        self.place.fetch_max(if is_true { end as u64 } else { FORGED }, Relaxed);
    }
}

impl EntryCheck {
    /// Whether the entry with this data wants one. It reads only the first bytes.
    pub fn is_wanted(data: &[u8]) -> bool {
        asks_for_precheck(data)
    }

    /// The checks for the entry that `state` applies next.
    pub fn new(state: &ShardState, data: &[u8]) -> Self {
        let commands = commands_in(data).unwrap_or_default().into_iter();
        Self(commands.filter_map(|it| it.large_link()).map(|it| state.precheck_of(it)).collect())
    }

    /// Does the work of so many steps, and returns whether the entry can be applied.
    /// One that is forged is left to that, which finds the forgery again.
    pub fn advance(&mut self, steps: usize) -> bool {
        let next = self.0.iter().find(|check| check.verdict().is_none());
        next.inspect(|check| check.check_next(steps * APPROVALS_PER_STEP)).is_none()
    }
}
