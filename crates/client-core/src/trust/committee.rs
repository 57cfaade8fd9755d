//! A committee's pin: its genesis, and the part of its chain that has been verified.

use crate::error::require;
use crate::leavers::{Leavers, is_reported, retired};
use crate::{Error, Held, Moment, PERMIT_MS, Reader, Service, VerifiedCertificate, lock};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::reply::{Outcome, Revocation};
use quorate_protocol::{Clearance, Epoch, EpochNumber, Failure, Name, Refusal};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};

/// Past epochs that are kept whole. A reader of a feed meets them nearly in order.
const EPOCHS_KEPT: usize = 16;

/// Consecutive epochs that were activated. They only grow, so no answer can move a client to a fork or
/// back to an older epoch. Clones share them.
#[derive(Debug, Clone)]
pub struct Committee(Arc<Mutex<Verified>>);

#[derive(Debug)]
struct Verified {
    head: Arc<Epoch>,
    /// The newest first.
    hashes: VecDeque<Hash>,
    kept: VecDeque<Arc<Epoch>>,
    leavers: Leavers,
    /// The retired keys that were reported when [`Reader::check_retired`] last asked about them.
    reported: BTreeSet<PublicKey>,
    /// Otherwise it is whichever committee the server showed under its name.
    is_chosen: bool,
}

impl Verified {
    fn hash_at(&self, number: EpochNumber) -> Option<Hash> {
        let age = self.head.number().checked_sub(number)?;
        self.hashes.get(usize::try_from(age).ok()?).copied()
    }

    fn reported_in<'a>(&'a self, of: &'a VerifiedCertificate) -> impl Iterator<Item = PublicKey> {
        let keys = (!self.reported.is_empty()).then(|| retired(of, &self.head));
        keys.into_iter().flatten().filter(|key| self.reported.contains(key))
    }

    fn first(&self) -> EpochNumber {
        self.head.number() - (self.hashes.len() as u64 - 1)
    }
}

impl Committee {
    /// Starts from an epoch that the caller vouches for, such as one that an earlier run verified.
    pub fn trusting(head: Arc<Epoch>) -> Self {
        Self::starting(head, true)
    }

    pub(super) fn starting(head: Arc<Epoch>, is_chosen: bool) -> Self {
        let (hashes, (kept, leavers, reported)) = ([head.hash()].into(), Default::default());
        Self(Arc::new(Mutex::new(Verified { head, hashes, kept, leavers, reported, is_chosen })))
    }

    /// For whatever leads to a payment. Anyone can found a committee under a free name.
    pub(crate) fn require_choice(&self) -> Result<(), Error> {
        let (name, is_chosen) = (self.name(), || lock(&self.0).is_chosen);
        require!(
            is_chosen(),
            "nobody has given the genesis of {name}, so it may be a stranger's; get that hash from a member, and pass it as `genesis`"
        );
        Ok(())
    }

    /// The newest epoch that has been verified.
    pub fn head(&self) -> Arc<Epoch> {
        lock(&self.0).head.clone()
    }

    /// Whether an approval that was verified against this pin may be acted on, as of the last [`Reader::live`].
    /// That read also says whether the committee [`is_revoking`](quorate_protocol::reply::Revocation::holds).
    /// [`Reader::check_retired`] must have followed it.
    pub fn clearance(&self, of: &VerifiedCertificate, is_revoking: bool) -> Option<Clearance> {
        let it = lock(&self.0);
        let is_held = is_revoking || it.reported_in(of).next().is_some();
        it.leavers.judge(of, of.clearance(&it.head)).map(|found| found.held_if(is_held))
    }

    /// The cause and the remedy, if that [clearance](Self::clearance) holds the approval. `revocation` is what
    /// the last [`Reader::live`] has shown.
    pub fn held(&self, of: &VerifiedCertificate, revocation: Option<Revocation>) -> Option<Held> {
        let it = lock(&self.0);
        let all =
            || Held::of_committee(&it.head, revocation).filter(|_| of.outcome == Outcome::Approved);
        Held::of_keys(of, &it.head, &it.leavers).or_else(all).or_else(|| {
            let keys = BTreeSet::from_iter(it.reported_in(of));
            (!keys.is_empty()).then(|| Held::of_reports(&of.epoch, keys))
        })
    }

    /// Its name.
    pub fn name(&self) -> Name {
        lock(&self.0).head.committee()
    }

    pub(super) fn first(&self) -> EpochNumber {
        lock(&self.0).first()
    }

    pub(super) fn hash_at(&self, number: EpochNumber) -> Option<Hash> {
        lock(&self.0).hash_at(number)
    }

    pub(super) fn kept(&self, number: EpochNumber) -> Option<Arc<Epoch>> {
        let it = lock(&self.0);
        [&it.head].into_iter().chain(&it.kept).find(|it| it.number() == number).cloned()
    }

    pub(super) fn keep(&self, epoch: Arc<Epoch>) {
        let kept = &mut lock(&self.0).kept;
        kept.truncate(EPOCHS_KEPT - 1);
        kept.push_front(epoch);
    }

    /// Adds a verified successor of an epoch that it holds. Another task may have added it, or a rival.
    pub(super) fn push(&self, epoch: &Arc<Epoch>) -> Result<(), Error> {
        let mut it = lock(&self.0);
        if epoch.follows(&it.head) {
            it.hashes.push_front(epoch.hash());
            let parent = std::mem::replace(&mut it.head, epoch.clone());
            it.leavers.note(&parent, epoch);
        }
        let (name, number) = (epoch.committee(), epoch.number());
        require!(it.hash_at(number) == Some(epoch.hash()), "{name} forks at epoch {number}");
        Ok(())
    }

    /// Adds the ancestors from epoch `from` on, whose hashes lead to one that it holds.
    pub(super) fn push_ancestors(&self, from: EpochNumber, hashes: &[Hash], leavers: Leavers) {
        let mut it = lock(&self.0);
        it.leavers.merge(leavers);
        let lacking = it.first().saturating_sub(from) as usize;
        it.hashes.extend(hashes[..lacking].iter().rev());
    }
}

/// The retired keys whose reports a payer has just read. They count for long enough to get one more attestation.
#[derive(Default)]
pub struct Asked {
    keys: BTreeSet<(Name, PublicKey)>,
    answered: Option<Moment>,
}

impl<S: Service> Reader<S> {
    /// Learns whether these approvals rest on a key that has left and is reported. One report then holds them.
    /// It reads nothing unless one of their keys has left, as of the pin's head.
    ///
    /// Call it between an attestation and the look at its permit. Keep `asked` from one try to the next, so that a
    /// try which this read has made lapse is followed by one without it.
    pub async fn check_retired<'a>(
        &self,
        of: &Committee,
        approvals: impl IntoIterator<Item = &'a VerifiedCertificate>,
        asked: &mut Asked,
    ) -> Result<(), Error> {
        let (head, mut keys) = (of.head(), BTreeSet::new());
        approvals.into_iter().for_each(|it| keys.extend(retired(it, &head)));
        let name = head.committee();
        if asked.answered.is_some_and(|it| self.service.now().ms_since(it) > 2 * PERMIT_MS) {
            asked.keys.clear();
        }
        if keys.iter().any(|key| !asked.keys.contains(&(name, *key))) {
            let reports = self.service.reports(name).await?;
            asked.answered = Some(self.service.now());
            asked.keys.extend(keys.iter().map(|key| (name, *key)));
            let reported = &mut lock(&of.0).reported;
            reported.retain(|key| !keys.contains(key));
            reported.extend(keys.into_iter().filter(|key| is_reported(&reports, key)));
        }
        Ok(())
    }
}

/// The committees of a stream. If the user has named any, all others are passed over, since anyone can
/// found one. Otherwise each is pinned to the genesis that is first shown.
#[derive(Debug)]
pub struct Committees {
    known: Mutex<BTreeMap<Name, Committee>>,
    /// Of those whose chains are read only once the stream meets them.
    geneses: BTreeMap<Name, Hash>,
    /// The genesis that was found under a name in place of the pinned one. Its founding can be large.
    strangers: Mutex<BTreeMap<Name, Hash>>,
    is_closed: bool,
}

impl Committees {
    /// As [`Self::only`], for a payer. Each must have been chosen, and there must be one.
    pub fn to_pay(pinned: impl IntoIterator<Item = Committee>) -> Result<Self, Error> {
        let all = Self::only(pinned);
        require!(!all.covers_none(), "no committee is pinned, so the feed would give nothing");
        lock(&all.known).values().try_for_each(Committee::require_choice)?;
        Ok(all)
    }

    /// Whichever committees the server shows. Never pay from these.
    pub fn any() -> Self {
        Self {
            known: Mutex::default(),
            geneses: BTreeMap::new(),
            strangers: Mutex::default(),
            is_closed: false,
        }
    }

    /// These and no others.
    pub fn only(pinned: impl IntoIterator<Item = Committee>) -> Self {
        let known = pinned.into_iter().map(|it| (it.name(), it)).collect();
        Self { known: Mutex::new(known), is_closed: true, ..Self::any() }
    }

    /// Those with these geneses, and no others.
    pub fn by_genesis(geneses: BTreeMap<Name, Hash>) -> Self {
        Self { geneses, is_closed: true, ..Self::any() }
    }

    /// Whether the stream gives the items of this committee.
    pub fn covers(&self, name: &Name) -> bool {
        !self.is_closed || self.geneses.contains_key(name) || lock(&self.known).contains_key(name)
    }

    pub(crate) fn covers_none(&self) -> bool {
        self.is_closed && self.geneses.is_empty() && lock(&self.known).is_empty()
    }

    /// The text of a failed check of one committee, if the others can go on without it. Otherwise the error.
    pub(crate) fn set_aside(&self, why: Error) -> Result<String, Error> {
        let has_others = self.is_closed && self.geneses.len().max(lock(&self.known).len()) > 1;
        match why {
            // A node refuses so a read past the end of the chain.
            Error::Failure(Failure::Refused(Refusal::Invalid { .. }))
            | Error::Invalid(_)
            | Error::Proof(_)
                if has_others =>
            {
                Ok(why.to_string())
            }
            other => Err(other),
        }
    }

    /// As [`Self::get`], but none if a stranger's committee has the name, which must not stop the others.
    /// If no other is pinned, that is an error.
    pub(crate) async fn unless_a_strangers(
        &self,
        reader: &Reader<impl Service>,
        name: Name,
    ) -> Result<Option<Committee>, Error> {
        let is_known = lock(&self.known).contains_key(&name);
        if let Some(genesis) = self.geneses.get(&name)
            && !is_known
            && self.geneses.len() > 1
        {
            // After a restore, the name may be that of the pinned committee.
            let stranger = lock(&self.strangers).get(&name).copied();
            let found = match stranger {
                Some(it) if it == reader.service.live(name).await?.genesis => it,
                _ => reader.receipted_genesis(name).await?,
            };
            if found != *genesis {
                lock(&self.strangers).insert(name, found);
                return Ok(None);
            }
        }
        self.get(reader, name).await.map(Some)
    }

    /// The pin of a committee that it covers.
    pub async fn get(&self, reader: &Reader<impl Service>, name: Name) -> Result<Committee, Error> {
        if let Some(known) = lock(&self.known).get(&name) {
            return Ok(known.clone());
        }
        require!(self.covers(&name), "{name} is not pinned");
        let met = reader.committee(name, self.geneses.get(&name).copied(), None).await?;
        Ok(lock(&self.known).entry(name).or_insert(met).clone())
    }
}
