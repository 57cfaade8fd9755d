//! Keeps a key that has left from coming back, once the list of revoked keys is full.
//!
//! A full list stands for every key without a seat, so a seat would clear all that such a key had
//! signed. Only the chain tells it from a new key. A leader therefore *vets* the keys that a proposal
//! adds, by reading the chain, before it logs that proposal or an approval of it. It reads a stretch at
//! a time, and keeps its place for a retry, so a long chain holds up nobody else and still ends.
//!
//! Keys are compared by [identity](PublicKey::identity), and the live epoch is searched too. To seat a
//! member's key in another spelling would look like its revocation, and leave the seat to its thief.

use super::ProposalState;
use super::lookup::{ReadAhead, Search};
use super::{ArchiveReader, Lookup, ShardState};
use foldhash::{HashMap, HashSet};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Choice, Epoch, Failure, Link, MAX_REVOKED, Proposal, Refusal, Request};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A stretch ends once its links have named this many keys.
const KEYS_PER_STRETCH: usize = 16_000;
const LINKS_PER_STRETCH: usize = 64;
/// The latest that are kept for retries and votes, besides those that a request holds. Each proposer
/// has its own, so no member can make another start again.
const VETTINGS_PER_PROPOSER: usize = 4;

/// The first epoch that has yet to be searched.
pub(crate) type Place = Arc<AtomicU64>;

/// Under one live epoch, whose hash stands for the whole chain.
#[derive(Default)]
pub(super) struct Vettings {
    live: Option<Hash>,
    /// Each proposer's vettings, each with the hash of the epoch that is proposed.
    by_proposer: HashMap<PublicKey, VecDeque<(Hash, Place)>>,
}

/// What is left of the search for one proposal's new keys.
pub(super) struct Vetting {
    next: Arc<Epoch>,
    place: Place,
    at_the_gate: Vec<Arc<Link>>,
    /// Under old rules the next leader may vet less, and so take a delayed copy.
    may_be_overruled: bool,
}

impl Vettings {
    fn place_of(&mut self, proposal: &Proposal) -> Place {
        let (live, next) = (proposal.next.parent(), proposal.next.hash());
        if self.live.replace(live) != Some(live) {
            self.by_proposer = HashMap::default();
        }
        let mut own = self.by_proposer.get(&proposal.proposer).into_iter().flatten();
        if let Some((_, place)) = own.find(|(hash, _)| *hash == next) {
            return place.clone();
        }
        let place = Place::new(1.into());
        self.by_proposer.entry(proposal.proposer).or_default().push_front((next, place.clone()));
        for places in self.by_proposer.values_mut() {
            let mut idle = 0;
            places.retain(|(_, place)| {
                let is_held = Arc::strong_count(place) > 1;
                idle += usize::from(!is_held);
                is_held || idle <= VETTINGS_PER_PROPOSER
            });
            places.shrink_to(2 * places.len());
        }
        place
    }
}

impl Lookup {
    /// What its request must hold until it is answered, or its search could be forgotten at every turn.
    pub(crate) fn place_of_vetting(&self) -> Option<Place> {
        match &self.search {
            Search::Vetting(it) => Some(it.place.clone()),
            Search::Precheck(it) => Some(it.place.clone()),
            _ => None,
        }
    }
}

fn added<'a>(live: &'a Epoch, next: &'a Epoch) -> impl Iterator<Item = &'a PublicKey> {
    let held = HashSet::from_iter(live.keys());
    next.keys().filter(move |key| !held.contains(key))
}

/// The proposal that `request` brings nearer to executing, given the one that it [votes on](ShardState::voted_on).
pub(super) fn furthered_by(
    request: &Request,
    voted_on: Option<&ProposalState>,
) -> Option<Proposal> {
    match request {
        Request::Vote(vote) => voted_on
            .filter(|it| (vote.choice, it.outcome) == (Choice::Approve, Outcome::Open))
            .map(ProposalState::body),
        _ => request.proposal().map(|it| it.body.clone()),
    }
}

impl ShardState {
    /// For a request that the rules allow: the search that must come before it is logged, if any must.
    pub(super) fn vetting_for(
        &self,
        request: &Request,
        voted_on: Option<&ProposalState>,
    ) -> Option<Search> {
        let proposal = &furthered_by(request, voted_on)
            .filter(|it| it.next.config().revoked.len() >= MAX_REVOKED)?;
        let (next, name) = (&proposal.next, proposal.next.committee());
        let slot = self.slot_of(name).ok()?;
        let live = self.live_in(slot);
        added(live, next).next()?;
        let place =
            self.sightings.vettings.borrow_mut().entry(slot).or_default().place_of(proposal);
        (place.load(Relaxed) <= live.number()).then(|| {
            let at_the_gate = self.links_at_the_gate(name);
            let may_be_overruled = !self.rules().vetting_is_final();
            Search::Vetting(Vetting { next: next.clone(), place, at_the_gate, may_be_overruled })
        })
    }
}

impl Vetting {
    /// Searches one stretch. Unless it fails, the request goes on: to the next stretch, or to the log.
    pub fn advance(
        &self,
        live: &Epoch,
        links: &mut ReadAhead<'_, impl ArchiveReader>,
    ) -> Result<(), Failure> {
        let added = HashMap::from_iter(added(live, &self.next).map(|key| (key.identity(), key)));
        let (first, mut keys) = (self.place.load(Relaxed), 0);
        for number in (first..=live.number()).take(LINKS_PER_STRETCH) {
            let link = links.link_or_gated(number, &self.at_the_gate)?;
            if let Some(key) = link.epoch().keys().find_map(|key| added.get(key.identity())) {
                let name = self.next.name_of(key).expect("it adds that key");
                let why = format!(
                    "the key of {name} has left, and counts as revoked since the list of those is \
                     full; it can never have a seat again"
                );
                let is_old_rule =
                    live.config().revoked.len() == MAX_REVOKED && link.epoch().holds(key);
                Err(match self.may_be_overruled && !is_old_rule {
                    true => {
                        let whose = format!("{}; {why}", live.committee());
                        Refusal::limit("revoked_keys", MAX_REVOKED as u64, whose)
                    }
                    false => Refusal::invalid(why),
                })?;
            }
            self.place.fetch_max(number + 1, Relaxed);
            keys += link.epoch().size();
            if keys >= KEYS_PER_STRETCH {
                break;
            }
        }
        Ok(())
    }
}
