//! The service, as far as an executor sees it: feeds, epochs and certificates.

use quorate_crypto::{Hash, PublicKey, SecretKey};
use quorate_executor::machine::{Proofs, Proven, Trouble, Word};
use quorate_executor::record::Hold;
use quorate_protocol::reply::{GapCause, Outcome, Tally};
use quorate_protocol::stream::{Bookmark, Ending, Outcomes, Proof, Tag, Trail};
use quorate_protocol::{
    Endorsement, EpochNumber, Generation, GenerationId, Id, Millis, Name, Open, Payload, ShardId,
    Terms,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

/// What the bank does with a committee's payments.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Temper {
    Sound,
    Hangs,
    Fails,
    /// Each is slow, fails or succeeds, by chance.
    Fickle,
}

pub struct Committee {
    pub temper: Temper,
    pub is_pinned: bool,
    pub epoch: EpochNumber,
    restores: u8,
    pub frozen_since: Option<Millis>,
    /// For each key, the epoch that revoked it and when.
    pub revoked: BTreeMap<u8, (EpochNumber, Millis)>,
    /// In the order of the feed.
    pub approvals: Vec<Id>,
}

pub struct Approval {
    pub committee: Name,
    pub key: u8,
    /// Its place among its committee's.
    pub nth: usize,
    /// Lost, or past the retention.
    pub is_gone: bool,
}

#[derive(Default)]
pub struct Shard {
    /// Rejections have no id.
    feed: Vec<(Name, Option<Id>)>,
    /// So many are past the retention.
    dropped: usize,
    /// For each loss, what was left of the feed.
    cuts: Vec<usize>,
    pub away_until: Millis,
}

#[derive(Default)]
pub struct Service {
    pub committees: BTreeMap<Name, Committee>,
    pub approvals: BTreeMap<Id, Approval>,
    pub shards: Vec<Shard>,
    /// Even if a restore has lost that.
    pub ever_revoked: BTreeSet<(Name, u8)>,
    /// The same, with each epoch that did it and its time.
    pub revocations: BTreeSet<(Name, u8, (EpochNumber, Millis))>,
}

/// The machine looks only at whether an ending has one.
static PROOF: LazyLock<Proof> = LazyLock::new(|| {
    let key = SecretKey::from_seed([1; 32]);
    let open = Open {
        committee: Name::fleet(),
        genesis: Hash::of(b""),
        opener: key.public_key(),
        terms: Terms {
            generation: 0,
            generation_id: None,
            nonce: quorate_protocol::Nonce(Default::default()),
            submit_by_ms: 0,
            deadline_ms: 0,
        },
        payload: Payload(Default::default()),
        reference: None,
        rule: None,
    };
    let open = open.sign(&key);
    let receipt = Endorsement { key: key.public_key(), signature: open.signature.clone() };
    Proof {
        open,
        approvals: Vec::new(),
        rejections: Vec::new(),
        withdrawal: None,
        receipt,
        voted_ms: Vec::new(),
    }
});

/// Every second rollback draws the number of the generation that it loses.
fn generation(cuts: &[usize]) -> Generation {
    (cuts.len() / 2) as _
}

fn generation_id(cuts: &[usize]) -> GenerationId {
    GenerationId((cuts.len() as u128 + 1).to_le_bytes())
}

impl Service {
    pub fn found(&mut self, temper: Temper) -> Name {
        let name = format!("c{}", self.committees.len()).parse().unwrap();
        let (revoked, approvals) = Default::default();
        let committee = Committee {
            temper,
            is_pinned: true,
            epoch: 1,
            restores: 0,
            frozen_since: None,
            revoked,
            approvals,
        };
        self.committees.insert(name, committee);
        name
    }

    pub fn committee(&mut self, name: Name) -> &mut Committee {
        self.committees.get_mut(&name).unwrap()
    }

    pub fn shard_of(&self, committee: Name) -> ShardId {
        committee.shard(self.shards.len() as u32)
    }

    pub fn approve(&mut self, committee: Name, key: u8) {
        let id = Id::from_parts(Hash([0; 32]), self.approvals.len() as u64);
        let own = &mut self.committee(committee).approvals;
        let nth = own.len();
        own.push(id);
        self.approvals.insert(id, Approval { committee, key, nth, is_gone: false });
        self.end(committee, Some(id));
    }

    pub fn end(&mut self, committee: Name, id: Option<Id>) {
        let shard = self.shard_of(committee);
        self.shards[shard as usize].feed.push((committee, id));
    }

    pub fn revoke(&mut self, committee: Name, key: u8, now: Millis) {
        self.ever_revoked.insert((committee, key));
        let it = self.committee(committee);
        it.epoch += 1;
        let standing = *it.revoked.entry(key).or_insert((it.epoch, now));
        self.revocations.insert((committee, key, standing));
    }

    /// Whether that approval's key was ever revoked in the epoch, and at the time, that the hold names.
    pub fn is_true(&self, id: Id, hold: &Hold) -> bool {
        let Approval { committee, key, .. } = self.approvals[&id];
        self.revocations.contains(&(committee, key, (hold.since, hold.since_ms)))
    }

    /// A restore loses so many of its epochs, and their numbers are given out again.
    pub fn lose_epochs(&mut self, committee: Name, count: EpochNumber) {
        let it = self.committee(committee);
        (it.epoch, it.restores) = (it.epoch.saturating_sub(count).max(1), it.restores + 1);
        it.revoked.retain(|_, (since, _)| *since <= it.epoch);
    }

    /// The epoch that has revoked the approval's key, and when.
    pub fn revocation(&self, id: Id) -> Option<(EpochNumber, Millis)> {
        let Approval { committee, key, .. } = &self.approvals[&id];
        self.committees[committee].revoked.get(key).copied()
    }

    pub fn public_key(&self, id: Id) -> PublicKey {
        PublicKey::from_bytes(&[self.approvals[&id].key; 32]).unwrap()
    }

    pub fn set_frozen(&mut self, committee: Name, is_frozen: bool, now: Millis) {
        let committee = self.committee(committee);
        committee.epoch += 1;
        committee.frozen_since = is_frozen.then(|| committee.frozen_since.unwrap_or(now));
    }

    /// The retention takes so many more of the oldest outcomes.
    pub fn drop_oldest(&mut self, shard: usize, count: usize) {
        let Shard { feed, dropped, .. } = &mut self.shards[shard];
        *dropped = feed.len().min(*dropped + count);
        for id in feed[..*dropped].iter().filter_map(|it| it.1) {
            self.approvals.get_mut(&id).unwrap().is_gone = true;
        }
    }

    /// A rollback takes so many of the newest, and their numbers are given out again.
    pub fn lose_newest(&mut self, shard: usize, count: usize) {
        let Shard { feed, dropped, cuts, .. } = &mut self.shards[shard];
        let left = feed.len().saturating_sub(count).max(*dropped);
        cuts.push(left);
        for id in feed.drain(left..).filter_map(|it| it.1) {
            self.approvals.get_mut(&id).unwrap().is_gone = true;
        }
    }

    /// It passes over `span` outcomes at most.
    pub fn page(
        &self,
        shard: ShardId,
        only: Option<Name>,
        after: Option<Bookmark>,
        span: usize,
    ) -> Outcomes {
        let Shard { feed, dropped, cuts, .. } = &self.shards[shard as usize];
        let after = after.unwrap_or_default();
        let (mut from, mut gap) = (after.number as usize, None);
        if let Some(left) = cuts[after.term as usize..].iter().min() {
            (from, gap) = (from.min(*left), Some(GapCause::Loss));
        }
        if from < *dropped {
            (from, gap) = (*dropped, gap.or(Some(GapCause::Retention)));
        }
        let end = feed.len().min(from + span);
        let ending = |at: usize| {
            let (committee, id) = feed[at];
            let outcome = if id.is_some() { Outcome::Approved } else { Outcome::Rejected };
            let tally = Tally {
                outcome,
                epoch: 1,
                approvals: 1,
                rejections: 0,
                threshold: 1,
                clearance: None,
            };
            let (number, proof) = (at as u64 + 1, Some(PROOF.clone()));
            Ending { number, committee, id: id.unwrap_or(Id::ZERO), tally, opened_ms: 0, proof }
        };
        let wanted = (from..end).filter(|at| only.is_none_or(|it| it == feed[*at].0));
        let trail = Trail { tag: Tag::from(generation_id(cuts)), ..Trail::default() };
        let bookmark = Bookmark {
            number: end as u64,
            generation: generation(cuts),
            term: cuts.len() as _,
            trail,
            ..Bookmark::default()
        };
        Outcomes {
            shard,
            gap,
            endings: wanted.map(ending).collect(),
            bookmark,
            newest: feed.len() as u64,
            ..Outcomes::default()
        }
    }

    pub fn has_more(&self, shard: ShardId, after: &Bookmark) -> bool {
        let Shard { feed, cuts, .. } = &self.shards[shard as usize];
        (after.number as usize, after.term as usize) != (feed.len(), cuts.len())
    }

    pub fn word(&self, committee: Name) -> Result<Word, Trouble> {
        let it = &self.committees[&committee];
        let cuts = &self.shards[self.shard_of(committee) as usize].cuts;
        let word = Word {
            number: it.epoch,
            hash: Hash([it.restores; 32]),
            is_frozen: it.frozen_since.is_some() && it.epoch.is_multiple_of(2),
            is_revoking: it.frozen_since.is_some() && !it.epoch.is_multiple_of(2),
            is_restored: it.frozen_since.is_some() && it.epoch % 4 == 3,
            generation: generation(cuts),
            generation_id: Some(generation_id(cuts)),
            departures: 0,
        };
        it.is_pinned.then_some(word).ok_or(Trouble::Unpinned)
    }

    /// By the epoch `word`, which may no longer be live. Each id comes with whether its proof is at hand.
    pub fn prove(&self, word: Word, claims: &[(Id, bool)]) -> Proofs {
        let prove = |(id, has_proof): &(Id, bool)| {
            let revoked = self.revocation(*id).filter(|it| it.0 <= word.number);
            let hold = revoked.map(|(since, since_ms)| Hold {
                since,
                since_ms,
                revoked: vec![self.public_key(*id)],
                ..Hold::default()
            });
            (*has_proof || !self.approvals[id].is_gone)
                .then_some(Proven { line: String::new(), hold, reference: None })
                .ok_or(Trouble::Gone(GapCause::Loss))
        };
        (word, claims.iter().map(prove).collect())
    }
}
