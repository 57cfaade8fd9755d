//! A proposed epoch that is kept as its difference from its parent.
//!
//! Some proposals must be taken however full the shard is: a few that wait, and a removal by each member.
//! Whole, they would take memory by the square of the seats, and again for every key ever revoked. *Folded,* a
//! removal takes a few hundred bytes in a committee of any size.
//!
//! To unfold it costs as much as to hash the epoch. So what is asked of all proposals in one step is noted
//! beside the difference, and only a request about this one unfolds it.

mod delta;

use super::share::needed_by;
use super::usage::epoch_bytes;
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::stored::V1;
use quorate_protocol::{Clearance, Epoch, MAX_REVOKED, Seat};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The epoch that a proposal would bring. Each method takes that proposal's parent.
#[derive(Clone)]
pub(super) enum Next {
    Whole(Arc<Epoch>),
    Folded(Arc<Folded>),
}

/// A proposed epoch as its difference from its parent. Its fields are a stored layout.
#[derive(Serialize, Deserialize)]
pub(super) struct Folded {
    delta: Box<[u8]>,
    hash: Hash,
    /// The keys that it seats, and those that it adds to the revoked ones.
    pub added: Arc<[PublicKey]>,
    marked: Box<[PublicKey]>,
    /// In order, the [places](place_of) of the keys that leave, and of those that stay and gain or lose their vote.
    leaving: Box<[Seat]>,
    turning: Box<[Seat]>,
    has_full_list: bool,
    is_revocation: bool,
    must_settle: bool,
    growth: u64,
    needed: u64,
}

/// A key's place among [`Epoch::keys`].
pub(super) fn place_of(epoch: &Epoch, key: &PublicKey) -> Option<Seat> {
    let of_guardian = || epoch.config().guardians().iter().position(|it| it.key == *key);
    epoch.seat_of(key).or_else(|| Some((epoch.members().len() + of_guardian()?) as Seat))
}

fn encoded(epoch: &Arc<Epoch>) -> Vec<u8> {
    let mut bytes = Vec::new();
    V1::encode(epoch, &mut bytes);
    bytes
}

fn is_among(places: &[Seat], parent: &Epoch, key: &PublicKey) -> bool {
    place_of(parent, key).is_some_and(|place| places.binary_search(&place).is_ok())
}

impl Folded {
    pub fn new(parent: &Arc<Epoch>, next: &Arc<Epoch>) -> Self {
        let whole = Next::Whole(next.clone());
        let places = |is_wanted: &dyn Fn(&PublicKey) -> bool| {
            (0..).zip(parent.keys()).filter(|(_, key)| is_wanted(key)).map(|it| it.0).collect()
        };
        Self {
            delta: delta::between(&encoded(parent), &encoded(next)),
            hash: next.hash(),
            added: next.keys().filter(|key| !parent.holds(key)).copied().collect(),
            marked: next.config().revoked.difference(&parent.config().revoked).copied().collect(),
            leaving: places(&|key| !next.holds(key)),
            turning: places(&|key| {
                next.holds(key) && (parent.weight_of(key) > 0) != (next.weight_of(key) > 0)
            }),
            has_full_list: next.config().revoked.len() == MAX_REVOKED,
            is_revocation: whole.is_revocation(parent),
            must_settle: next.must_settle(parent),
            growth: whole.growth(parent),
            needed: whole.needed(parent),
        }
    }

    /// Beyond its own size.
    pub fn bytes(&self) -> u64 {
        let keys = size_of_val(&*self.added) + size_of_val(&*self.marked);
        (self.delta.len() + keys + size_of_val(&*self.leaving) + size_of_val(&*self.turning)) as u64
    }

    fn unfold(&self, parent: &Arc<Epoch>) -> Arc<Epoch> {
        let bytes = delta::apply(&encoded(parent), &self.delta);
        let next = bytes.and_then(|bytes| V1::decode::<Arc<Epoch>>(&bytes).ok());
        next.filter(|next| next.hash() == self.hash).expect("it was folded against this parent")
    }
}

impl Next {
    pub fn folded(&self) -> Option<&Arc<Folded>> {
        if let Self::Folded(folded) = self { Some(folded) } else { None }
    }

    pub fn whole(&self) -> Option<&Arc<Epoch>> {
        if let Self::Whole(next) = self { Some(next) } else { None }
    }

    pub fn unfold(&self, parent: &Arc<Epoch>) -> Arc<Epoch> {
        match self {
            Self::Whole(next) => next.clone(),
            Self::Folded(it) => it.unfold(parent),
        }
    }

    pub fn hash(&self) -> Hash {
        match self {
            Self::Whole(next) => next.hash(),
            Self::Folded(it) => it.hash,
        }
    }

    /// All the keys that the parent lacks, and perhaps others of the proposed epoch.
    pub fn newer_keys(&self) -> impl Iterator<Item = &PublicKey> {
        let added = self.folded().into_iter().flat_map(|it| it.added.iter());
        self.whole().into_iter().flat_map(|next| next.keys()).chain(added)
    }

    pub fn holds(&self, parent: &Epoch, key: &PublicKey) -> bool {
        match self {
            Self::Whole(next) => next.holds(key),
            Self::Folded(it) if parent.holds(key) => !is_among(&it.leaving, parent, key),
            Self::Folded(it) => it.added.contains(key),
        }
    }

    /// Whether `key` has a vote in it, or must consent to be added.
    pub fn gives_a_say(&self, parent: &Epoch, key: &PublicKey) -> bool {
        match self {
            _ if !parent.holds(key) => self.holds(parent, key),
            Self::Whole(next) => next.weight_of(key) > 0,
            Self::Folded(it) if is_among(&it.leaving, parent, key) => false,
            Self::Folded(it) => (parent.weight_of(key) > 0) != is_among(&it.turning, parent, key),
        }
    }

    /// See [`Epoch::has_revoked`].
    pub fn has_revoked(&self, parent: &Epoch, key: &PublicKey) -> bool {
        match self {
            Self::Whole(next) => next.has_revoked(key),
            Self::Folded(it) => {
                key.is_among(&parent.config().revoked)
                    || it.marked.iter().any(|mark| mark.identity() == key.identity())
                    || it.has_full_list && !self.holds(parent, key)
            }
        }
    }

    /// Whether it revokes any further key.
    pub fn is_revocation(&self, parent: &Epoch) -> bool {
        match self {
            Self::Whole(next) => {
                next.config().revoked.len() > parent.config().revoked.len()
                    || !Clearance::is_unchanged(parent, next)
                        && parent.keys().any(|it| next.has_revoked(it))
            }
            Self::Folded(it) => it.is_revocation,
        }
    }

    /// See [`Epoch::must_settle`].
    pub fn must_settle(&self, parent: &Epoch) -> bool {
        match self {
            Self::Whole(next) => next.must_settle(parent),
            Self::Folded(it) => it.must_settle,
        }
    }

    /// How much more its committee will hold.
    pub fn growth(&self, parent: &Epoch) -> u64 {
        match self {
            Self::Whole(next) => epoch_bytes(next).saturating_sub(epoch_bytes(parent)),
            Self::Folded(it) => it.growth,
        }
    }

    /// See [`needed_by`].
    pub fn needed(&self, parent: &Epoch) -> u64 {
        match self {
            Self::Whole(next) => needed_by(parent, next),
            Self::Folded(it) => it.needed,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{array::uniform8, proptest};
    use quorate_crypto::SecretKey;
    use quorate_protocol::*;
    use std::sync::LazyLock;

    static KEYS: LazyLock<Vec<PublicKey>> = LazyLock::new(|| {
        let seeds = (0..MAX_REVOKED + 9).map(|it| Hash::of(&it.to_le_bytes()).0);
        seeds.map(|seed| SecretKey::from_seed(seed).public_key()).collect()
    });

    /// Each of eight keys is absent, a voter, an opener, a guardian or revoked. A ninth always votes.
    fn config(roles: [u8; 8]) -> Config {
        let with = |role| {
            let chosen = (0..9).filter(move |at| *roles.get(*at).unwrap_or(&1) == role);
            chosen.map(|at| (format!("k{at}").parse().unwrap(), KEYS[at]))
        };
        let member = |(name, key)| Member::voter(name, key);
        let openers = with(2).map(|it| Member { weight: 0, ..member(it) });
        let guardians = Vec::from_iter(with(3).map(|(name, key)| Guardian { name, key }));
        let safeguards = (!guardians.is_empty()).then_some(Safeguards {
            rotation_delay_ms: 0,
            veto_threshold: 1,
            recovery: Some(RecoveryQuorum { guardians, threshold: 1, delay_ms: 1 }),
        });
        let plain = Config::new(with(1).map(member).chain(openers).collect(), 1);
        Config { safeguards, revoked: with(4).map(|it| it.1).collect(), ..plain }
    }

    proptest! {
        #[test]
        fn folded_it_answers_as_it_does_whole(old in uniform8(0..5u8), new in uniform8(0..5u8), fills: bool) {
            let parent = Arc::new(Epoch::first(Hash::ZERO, Name::fleet(), config(old)).unwrap());
            let mut next = config(std::array::from_fn(|at| if old[at] == 4 { 4 } else { new[at] }));
            KEYS[9..].iter().filter(|_| fills).for_each(|key| next.revoke(*key));
            let next = Arc::new(parent.successor(next).unwrap());
            let folded = Next::Folded(Folded::new(&parent, &next).into());
            assert_eq!(folded.unfold(&parent), next);
            for (key, it) in KEYS[..10].iter().flat_map(|key| [(key, folded.clone()), (key, Next::Whole(next.clone()))]) {
                let say = Succession::by_vote(&parent, &next).say(key);
                assert_eq!(it.gives_a_say(&parent, key), say.new_weight > 0 || say.is_added);
                assert_eq!(it.holds(&parent, key), next.holds(key));
                assert_eq!(it.has_revoked(&parent, key), next.has_revoked(key));
            }
        }
    }
}
