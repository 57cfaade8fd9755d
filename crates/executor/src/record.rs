//! What an executor stores: small records, each under a key of its own.

use quorate_client_core::Held;
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::reply::Revocation;
use quorate_protocol::stream::{Bookmark, Outcomes, Selection};
use quorate_protocol::{EpochNumber, Generation, Id, Millis, Name, Reference, ShardId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::fmt;

/// So many of the last payments are remembered. Every command reads them all, so there is a bound.
pub const PAID_KEPT: u64 = 1 << 16;

/// What to write, or with `None` to delete, in one transaction. The last change of a key counts.
pub type Changes = Vec<(Key, Option<Record>)>;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Record {
    Origin(Origin),
    /// Each approval before it is done, has a record, or lies after its committee's `more_after`.
    Bookmark(ShardId, Box<Bookmark>),
    /// Only a state that nobody [asked for](Origin::is_unasked) has these.
    Horizon(ShardId, Horizon),
    /// Only format 6 writes one. The next run moves it into the shard's bookmarks.
    Floor(ShardId, Floor),
    Backlog(Name, Box<Backlog>),
    Waiting(Approval),
    Held(Approval, Hold),
    /// It has acted for this committee. So if that has no pin, the pin was lost, and it is no stranger.
    Served(Name),
    /// The shard has lost outcomes, so an approval may come a second time. The number is no longer used.
    Rewound(ShardId, u64),
    /// The payment with this number is done, so a loss that brings it again is passed over. It replaces the oldest.
    Paid(u64, Id),
    /// Only an operator's command writes one. It is kept for good, since a restore can bring its approval again.
    Order(u64, Order),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    Origin,
    Bookmark(ShardId),
    Horizon(ShardId),
    Floor(ShardId),
    Backlog(Name),
    Waiting(u64),
    Held(Id),
    Served(Name),
    Rewound(ShardId),
    Paid(u64),
    Order(u64),
}

/// How the state began.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Origin {
    pub follows: Followed,
    /// A shard without a bookmark is not to be read from its oldest outcome.
    pub from_now: bool,
    /// When it was taken over from a release that had no mark for a revoked key.
    pub upgraded_ms: Option<Millis>,
    /// Nobody asked for a new state. So one that is lost may have paid or skipped all up to its [`Horizon`]s.
    #[serde(default)]
    pub is_unasked: bool,
}

/// Where a shard stood at a state's first read. This machine's clock may have gone back with it, so it has no say.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Horizon {
    /// The newest outcome then, until the state has read that far. A restore gives its number out again.
    newest: Option<u64>,
    generation: Generation,
    /// Nothing that had ended by then has a later date of opening.
    pub opened_ms: Millis,
}

impl Horizon {
    /// Whether a lost state may have paid or skipped a decision with this date.
    pub fn covers(&self, opened_ms: Millis) -> bool {
        opened_ms <= self.opened_ms
    }

    /// Fast clocks may have dated a decision after what is now the shard's time, so later pages can raise it.
    pub fn after(known: Option<Self>, page: &Outcomes) -> Self {
        let Bookmark { generation: present, time_ms, .. } = page.bookmark;
        let first = Self { newest: Some(page.newest), generation: present, opened_ms: time_ms };
        let known = known.unwrap_or(first);
        let Some(newest) = known.newest else { return known };
        let has_restarted = present != known.generation;
        let last = if has_restarted { newest.min(page.newest) } else { newest };
        let is_later = |id: Id| has_restarted && id.generation() == present;
        let older = page.endings.iter().filter(|it| it.number <= newest && !is_later(it.id));
        Self {
            newest: (!page.bookmark.has_passed(last)).then_some(newest),
            opened_ms: older.map(|it| it.opened_ms).fold(known.opened_ms, Millis::max),
            ..known
        }
    }
}

/// A bookmark passes over whatever was not followed, so a state serves only one choice of these.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Followed {
    pub network: Hash,
    pub committee: Option<Name>,
    pub prefix: Option<Name>,
    /// It takes the shards that leave the first as their remainder by the second.
    pub part: (u32, u32),
}

/// Where `--from-now` or a rescope began.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Floor {
    pub number: u64,
}

/// A committee that has fallen behind. One that keeps up has no such record.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Backlog {
    /// Its approvals after this are left in the feed, to be read again.
    pub more_after: Option<Bookmark>,
    pub obstacle: Option<Obstacle>,
}

/// Why a committee's queue does not move.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    Unpinned,
    Frozen(EpochNumber),
    Revoking,
    Restored,
    Failing(String),
    Slow,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    /// It orders a committee's approvals.
    pub number: u64,
    pub committee: Name,
    pub id: Id,
    /// Stored before the program is given it. So if this is false, it never was.
    pub may_have_started: bool,
    /// A skip needs it, and the service may have lost it by then. It is absent if it is not known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<ReferenceHash>,
}

/// Stands for one reference of one committee.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReferenceHash(Hash);

impl ReferenceHash {
    /// For a decision that is known to have none.
    pub const NONE: Self = Self(Hash::ZERO);

    pub fn of(committee: Name, reference: &Option<Reference>) -> Self {
        let hash = |it: &Reference| Hash::of(format!("{committee} {}", it.as_str()).as_bytes());
        reference.as_ref().map(hash).map_or(Self::NONE, Self)
    }
}

/// Why an approval waits for an operator.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hold {
    /// The last epoch that revoked one of its keys. Only a release that knew of it counts.
    pub since: EpochNumber,
    /// When that epoch was activated. A release from before then knew another epoch of that number, which a restore has lost.
    #[serde(default)]
    pub since_ms: Millis,
    pub why: String,
    /// Those of its keys that are revoked.
    #[serde(default)]
    pub revoked: Vec<PublicKey>,
    /// That epoch's hash. Formats before 6 lack it.
    #[serde(default)]
    pub since_hash: Option<Hash>,
    /// Its shard has lost data at some time, so that epoch's number may have been given out twice.
    #[serde(default)]
    pub follows_loss: bool,
    /// It has the reference of a skipped decision.
    #[serde(default)]
    pub is_for_reference: bool,
}

impl Hold {
    /// For an approval that the feed has withheld. It names no epoch, so any release answers it.
    pub fn withheld() -> Self {
        let why = "its shard has gone back, and it may be from before --from-now or a rescope";
        Self { why: why.into(), ..Self::default() }
    }

    /// For an approval that has the reference of one that was skipped. It names no epoch either.
    pub fn skipped_before() -> Self {
        let why = "its reference is that of another decision, which was skipped";
        Self { why: why.into(), is_for_reference: true, ..Self::default() }
    }

    fn names_no_epoch(&self) -> bool {
        self.since == 0
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Order {
    pub committee: Name,
    pub id: Id,
    pub ruling: Ruling,
    /// Of a release, by its shard's clock. Earlier programs went by the operator's.
    pub at_ms: Millis,
    /// The revoked keys that a release knew of, since a restore gives out its epoch's number again.
    /// The first builds of 0.4.0 did not record them.
    #[serde(default)]
    pub excused: Option<Vec<PublicKey>>,
    /// The epochs that a release knew to have revoked or retired one of the approval's keys. Formats
    /// before 6 lack them, and nothing else tells for sure whether such a release came before a restore.
    #[serde(default)]
    pub answered: Option<Vec<Hash>>,
    /// That of a skipped decision. A restore can lose the decision, and so free its reference.
    /// It is absent if it is not known, as in a skip by 0.8.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<ReferenceHash>,
    /// The operator of this release was shown that its reference is that of a skipped decision.
    #[serde(default)]
    pub excuses_reference: bool,
}

impl Order {
    pub fn skip(committee: Name, id: Id, reference: Option<ReferenceHash>, at_ms: Millis) -> Self {
        let (ruling, excused, answered) = (Ruling::Skipped, None, None);
        Self {
            committee,
            id,
            ruling,
            at_ms,
            excused,
            answered,
            reference,
            excuses_reference: false,
        }
    }

    /// A release that also answers the `hold` which its operator was shown. A restore may have lost that hold's
    /// epoch, or the shard's time may have been set back, and the release would then never reach it.
    pub fn answering(mut self, hold: &Hold) -> Self {
        if let Ruling::ReleasedIn(epoch) = &mut self.ruling {
            (*epoch, self.at_ms) = (hold.since.max(*epoch), hold.since_ms.max(self.at_ms));
            self.excused.iter_mut().for_each(|keys| keys.extend(&hold.revoked));
            self.answered.iter_mut().for_each(|epochs| epochs.extend(hold.since_hash));
            self.excuses_reference = hold.is_for_reference;
            // That hold spoke of no revoked key, so its release excuses none.
            if hold.names_no_epoch() {
                *epoch = hold.since;
            }
        }
        self
    }
}

/// The orders for each approval.
#[derive(Default)]
pub struct Rulings {
    by_id: HashMap<Id, Vec<Order>>,
    skipped: HashSet<ReferenceHash>,
    /// The skipped decisions whose references are not known.
    blind: BTreeSet<(Name, Id)>,
}

impl Rulings {
    pub fn add(&mut self, order: Order) {
        let Order { committee, id, reference, .. } = order;
        self.skipped.extend(reference.filter(|it| *it != ReferenceHash::NONE));
        self.by_id.entry(id).or_default().push(order);
        match self.skips(id) && !self.any(id, |it| it.reference.is_some()) {
            true => self.blind.insert((committee, id)),
            false => self.blind.remove(&(committee, id)),
        };
    }

    /// Any approval of their committees may have the reference of one of these.
    pub fn blind_skips(&self) -> impl Iterator<Item = (Name, Id)> {
        self.blind.iter().copied()
    }

    fn any(&self, id: Id, test: impl Fn(&Order) -> bool) -> bool {
        self.by_id.get(&id).is_some_and(|all| all.iter().any(test))
    }

    pub fn skips(&self, id: Id) -> bool {
        self.any(id, |it| it.ruling == Ruling::Skipped)
    }

    /// The hold of an approval whose reference was skipped, unless it has been released.
    pub fn hold_by_reference(&self, id: Id, reference: Option<ReferenceHash>) -> Option<Hold> {
        let hold = self.skipped.contains(&reference?).then(Hold::skipped_before)?;
        (!self.excuses(id, &hold)).then_some(hold)
    }

    /// Whether a release knew of all that it is held for.
    pub fn excuses(&self, id: Id, hold: &Hold) -> bool {
        let covers = |known: &Vec<PublicKey>| hold.revoked.iter().all(|key| known.contains(key));
        self.any(id, |it| {
            matches!(it.ruling, Ruling::ReleasedIn(epoch) if epoch >= hold.since)
                && it.at_ms >= hold.since_ms
                && (it.excuses_reference || !hold.is_for_reference)
                && it.excused.as_ref().is_none_or(covers)
                && match &it.answered {
                    // A hold without a hash is made anew before anything is paid.
                    Some(epochs) => hold.since_hash.is_none_or(|hash| epochs.contains(&hash)),
                    None => !hold.follows_loss,
                }
        })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ruling {
    /// It excuses the keys that were revoked up to this epoch, and no later ones.
    ReleasedIn(EpochNumber),
    Skipped,
}

impl Followed {
    pub fn selection(&self) -> Selection {
        Selection { committee: self.committee, prefix: self.prefix, ..Selection::default() }
    }

    pub fn takes(&self, shard: ShardId) -> bool {
        shard % self.part.1 == self.part.0
    }

    /// Those that it reads, in a network of so many.
    pub fn shards(&self, count: u32) -> Vec<ShardId> {
        self.selection().shards(count).filter(|it| self.takes(*it)).collect()
    }
}

impl Record {
    pub fn key(&self) -> Key {
        match self {
            Self::Origin(_) => Key::Origin,
            Self::Bookmark(shard, _) => Key::Bookmark(*shard),
            Self::Horizon(shard, _) => Key::Horizon(*shard),
            Self::Floor(shard, _) => Key::Floor(*shard),
            Self::Backlog(committee, _) => Key::Backlog(*committee),
            Self::Waiting(approval) => Key::Waiting(approval.number),
            Self::Held(approval, _) => Key::Held(approval.id),
            Self::Served(committee) => Key::Served(*committee),
            Self::Rewound(shard, _) => Key::Rewound(*shard),
            Self::Paid(number, _) => Key::Paid(number % PAID_KEPT),
            Self::Order(number, _) => Key::Order(*number),
        }
    }
}

/// The texts of one kind sort as their numbers do.
impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Origin => f.write_str("origin"),
            Self::Bookmark(shard) => write!(f, "bookmark {shard}"),
            Self::Horizon(shard) => write!(f, "horizon {shard}"),
            Self::Floor(shard) => write!(f, "floor {shard}"),
            Self::Backlog(committee) => write!(f, "backlog {committee}"),
            Self::Waiting(number) => write!(f, "waiting {number:016x}"),
            Self::Held(id) => write!(f, "held {id}"),
            Self::Served(committee) => write!(f, "served {committee}"),
            Self::Rewound(shard) => write!(f, "rewound {shard}"),
            Self::Paid(slot) => write!(f, "paid {slot:04x}"),
            Self::Order(number) => write!(f, "order {number:016x}"),
        }
    }
}

impl Obstacle {
    /// The cause and the remedy, if it is a hold of all that committee's approvals.
    pub fn held(&self, committee: impl fmt::Display) -> Option<Held> {
        match *self {
            Self::Frozen(epoch) => Held::of_read(committee, Some(epoch), None),
            Self::Revoking => Held::of_read(committee, None, Some(Revocation::Unfinished)),
            Self::Restored => Held::of_read(committee, None, Some(Revocation::Lost)),
            Self::Unpinned | Self::Failing(_) | Self::Slow => None,
        }
    }
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unpinned => f.write_str(
                "not pinned; to act for one, run `quorate committee show NAME --genesis HASH`",
            ),
            Self::Frozen(_) | Self::Revoking | Self::Restored => {
                self.held("NAME").map_or(Ok(()), |it| it.fmt(f))
            }
            Self::Failing(why) => f.write_str(why),
            Self::Slow => f.write_str("the program has taken over a second"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_protocol::reply::{Outcome, Tally};
    use quorate_protocol::stream::Ending;

    /// Each ending is its number, the generation in which it opened, and its date.
    fn page(generation: Generation, newest: u64, endings: &[(u64, u64, Millis)]) -> Outcomes {
        let ending = |&(number, stamp, opened_ms)| Ending {
            number,
            committee: "treasury".parse().unwrap(),
            id: Id::from_parts(Hash::ZERO, stamp),
            tally: Tally {
                epoch: 1,
                outcome: Outcome::Approved,
                approvals: 1,
                rejections: 0,
                threshold: 1,
                clearance: None,
            },
            opened_ms,
            proof: None,
        };
        let number = endings.last().unwrap().0;
        let bookmark = Bookmark { number, generation, time_ms: 100, ..Bookmark::default() };
        let endings = endings.iter().map(ending).collect();
        Outcomes { endings, bookmark, newest, ..Outcomes::default() }
    }

    #[test]
    fn after_a_restore_amid_the_first_read_only_older_outcomes_raise_the_horizon() {
        let begun = Horizon::after(None, &page(7, 9, &[(1, 7, 50)]));
        let restored = Horizon::after(Some(begun), &page(3, 3, &[(2, 7, 200), (3, 3, 300)]));
        assert_eq!(restored.opened_ms, 200);
        let restarted = Horizon::after(Some(restored), &page(5, 4, &[(4, 3, 400)]));
        assert_eq!(restarted.opened_ms, 200);
    }

    #[test]
    #[should_panic(expected = "open bug M108: ")]
    fn nor_do_those_of_a_restored_fleet_that_has_restarted_before_the_read_goes_on() {
        let begun = Horizon::after(None, &page(7, 9, &[(1, 7, 50)]));
        let resumed = Horizon::after(Some(begun), &page(5, 2, &[(2, 3, 300)]));
        assert!(!resumed.covers(300), "open bug M108: a new approval is refused");
    }

    #[test]
    #[should_panic(expected = "open bug M108: ")]
    fn a_fast_date_from_before_the_first_read_bars_nothing_that_opens_after_it() {
        let begun = Horizon::after(None, &page(7, 1, &[(1, 7, 900)]));
        let later = Horizon::after(Some(begun), &page(7, 2, &[(2, 7, 300)]));
        assert!(later.covers(900));
        assert!(!later.covers(300), "open bug M108: a new approval is refused");
    }
}
