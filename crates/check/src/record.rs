//! What a history says. The order of fields and variants is the file format.
#![allow(missing_docs, reason = "what has no comment restates its namesake in `docs/api.md`")]

use serde::{Deserialize, Serialize};

/// Microseconds since [`Header::origin_unix_us`], by a steady clock.
pub type Micros = u64;
/// Eight bytes of a hash, or of a key.
pub type Digest = u64;
/// Names a decision or proposal.
pub type ItemId = Digest;
pub type Key = Digest;
/// In a pardon, it stands for whichever keys were reported in a part of the history that is gone.
pub const LOST: Key = 0;
pub type Generation = u16;
/// A generation, and a place within it.
pub type Cursor = (Generation, u64);
/// Lists are in this order: by [`Terms::stamp`], then by id.
pub type Place = (u64, ItemId);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Histories with the same network speak of the same committees.
    pub network: Digest,
    pub origin_unix_us: u64,
    /// One lane holds every request that the network was ever sent, and forgets none.
    pub is_whole: bool,
    /// The most by which the service's clocks differ from the history's while they count as right.
    pub clock_error: Micros,
    /// A restart may interrupt an item this long before its deadline.
    pub expiry_lease: Micros,
    /// The network's cap on the life of an item.
    pub max_life: Micros,
    /// The level at which the network was founded, or zero if that is not known. No file holds it.
    #[serde(skip)]
    pub first_level: u8,
}

/// A lane's records are in the order in which they happened.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// `at` is read from the clock after an answer arrived, or before a request left.
    About { committee: u32, at: Micros, fact: Fact },
    /// An upset of one shard, or of all, begins or is over.
    Upset { shard: Option<u32>, at: Micros, kind: Upset, is_over: bool },
    /// The network has this retention, or has been asked to take it.
    Retention(Micros),
    /// What the lane's one reader of a shard's feed was given.
    Feed { shard: u32, at: Micros, step: FeedStep },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedStep {
    Gap(Cause),
    Ending {
        number: u64,
        item: ItemId,
        outcome: Outcome,
    },
    /// The reader goes back to its start, or to the last gap that took something,
    Rewound,
    /// and has come as far as before.
    Reread,
}

/// What befalls most replicas of a shard at once. A minority's faults excuse nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Upset {
    /// They restart. It is over when the shard has a sure majority and serves again.
    Restart,
    /// They restart with empty or older disks, or are replaced. It is over as a restart is.
    Loss,
    /// Their clocks are wrong. It is over when the shard's time is right again.
    Clocks,
    /// A loss of most of the whole fleet's disks, so of its witnesses too. From then on a chain may
    /// be cut back or fork, and only what is promised of decisions is judged.
    FleetLoss,
    /// They are silent or fast, and no more right clocks run than fast ones. A deadline may then be
    /// accepted that is a few seconds too far ahead.
    SplitClocks,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    /// Comes first, and says what the committee's number stands for in this lane.
    Named {
        name: String,
        shard: u32,
    },
    /// From this epoch on, only this lane changes the committee. Any lane may read it.
    Began(Epoch),
    /// Each of these four is one well-signed send by the user, however often a client repeats it.
    Founding(Epoch),
    Opening {
        item: ItemId,
        terms: Terms,
    },
    Proposing {
        item: ItemId,
        terms: Terms,
        next: Box<Epoch>,
    },
    Voting {
        item: ItemId,
        vote: Vote,
    },
    /// The send that left at `sent` was done or refused. "Unknown" says nothing, and is left out.
    Answered {
        sent: Micros,
        ask: Ask,
        answer: Answer,
    },
    /// The client has told its user that this write is refused, whatever became of each send.
    Told(Ask),
    /// No later request names this item.
    Forgot {
        item: ItemId,
    },
    /// A reader of the feed has waited for this decision in vain, and was told of no gap.
    Uncollected {
        item: ItemId,
    },
    /// Follows the [`Fact::Opening`] of a decision that has a reference.
    Referring {
        item: ItemId,
        reference: Digest,
        payload: Digest,
    },
    /// Follows an answer that shows this decision as approved, unless that was allowed to lag.
    Cleared {
        sent: Micros,
        item: ItemId,
        clearance: Option<Clearance>,
    },
    /// One well-signed send of a report.
    Reporting(Report),
    /// Reports made this epoch before the whole network was wiped, and copies of them may make it again.
    Stopped(Epoch),
    /// Follows the [`Fact::Opening`] of a decision that names a rule.
    Ruling {
        item: ItemId,
        rule: Digest,
    },
    /// Follows the answer `interrupted` to a read that named the generation for which its item was signed.
    Disowned {
        sent: Micros,
        item: ItemId,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rule {
    pub name: Digest,
    pub clauses: Vec<Clause>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clause {
    pub need: u32,
    pub keys: Vec<Key>,
    pub except_opener: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Report {
    pub since: u64,
    /// The hash of the pardon that epoch `since` gave.
    pub pardon: Option<Digest>,
    pub reporter: Key,
    pub stolen: Key,
}

/// An epoch's fields about reports.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reporting {
    pub stop_threshold: Option<u32>,
    /// A key, and who reported it.
    pub reported: Option<(Key, Vec<Key>)>,
    /// An epoch's number, and the keys that it pardoned.
    pub pardon: Option<(u64, Vec<Key>)>,
    pub pardon_hash: Option<Digest>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Clearance {
    Clear,
    Frozen,
    Revoked,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub author: Key,
    pub generation: Generation,
    pub submit_by: Micros,
    pub deadline: Micros,
    pub stamp: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredEpoch", into = "StoredEpoch")]
pub struct Epoch {
    pub number: u64,
    pub hash: Digest,
    pub parent: Digest,
    pub members: Vec<Member>,
    pub threshold: u32,
    pub rotation_threshold: u32,
    pub max_life: Micros,
    pub frozen: bool,
    pub safeguards: Option<Box<Safeguards>>,
    pub revoked: Vec<Key>,
    pub reporting: Reporting,
    pub rules: Box<[Rule]>,
    pub payments: Option<Box<Payments>>,
}

impl Epoch {
    pub(crate) fn policy(&self) -> Option<Digest> {
        self.payments.as_ref()?.policy
    }
}

/// An epoch's policy, and the members who may withdraw its decisions.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payments {
    pub policy: Option<Digest>,
    pub stoppers: Vec<Key>,
}

#[derive(Serialize, Deserialize)]
struct StoredEpoch((u64, Digest, Digest, Vec<Member>, u32, u32, Micros, bool), Rest);

/// Older histories have an `Option` here, whose bytes are those of the first two cases.
#[derive(Serialize, Deserialize)]
enum Rest {
    Plain,
    Safeguarded(Box<Safeguards>),
    Revoking(Option<Box<Safeguards>>, Vec<Key>),
    Reporting(Option<Box<Safeguards>>, Vec<Key>, Reporting),
    Ruled(Option<Box<Safeguards>>, Vec<Key>, Reporting, Box<[Rule]>),
    Paying(Option<Box<Safeguards>>, Vec<Key>, Reporting, Box<[Rule]>, Box<Payments>),
}

impl From<Epoch> for StoredEpoch {
    fn from(it: Epoch) -> Self {
        let rest = match it.safeguards {
            safeguards if let Some(payments) = it.payments => {
                Rest::Paying(safeguards, it.revoked, it.reporting, it.rules, payments)
            }
            safeguards if !it.rules.is_empty() => {
                Rest::Ruled(safeguards, it.revoked, it.reporting, it.rules)
            }
            safeguards if it.reporting != Reporting::default() => {
                Rest::Reporting(safeguards, it.revoked, it.reporting)
            }
            safeguards if !it.revoked.is_empty() => Rest::Revoking(safeguards, it.revoked),
            safeguards => safeguards.map_or(Rest::Plain, Rest::Safeguarded),
        };
        let Epoch { number, hash, parent, threshold, rotation_threshold, max_life, frozen, .. } =
            it;
        Self(
            (number, hash, parent, it.members, threshold, rotation_threshold, max_life, frozen),
            rest,
        )
    }
}

impl From<StoredEpoch> for Epoch {
    fn from(StoredEpoch(plain, rest): StoredEpoch) -> Self {
        let (number, hash, parent, members, threshold, rotation_threshold, max_life, frozen) =
            plain;
        let (mut rules, mut payments) = Default::default();
        let (safeguards, revoked, reporting) = match rest {
            Rest::Plain => (None, Vec::new(), Reporting::default()),
            Rest::Safeguarded(safeguards) => (Some(safeguards), Vec::new(), Reporting::default()),
            Rest::Revoking(safeguards, revoked) => (safeguards, revoked, Reporting::default()),
            Rest::Reporting(safeguards, revoked, reporting) => (safeguards, revoked, reporting),
            Rest::Ruled(safeguards, revoked, reporting, named) => {
                rules = named;
                (safeguards, revoked, reporting)
            }
            Rest::Paying(safeguards, revoked, reporting, named, stored) => {
                (rules, payments) = (named, Some(stored));
                (safeguards, revoked, reporting)
            }
        };
        Self {
            number,
            hash,
            parent,
            members,
            threshold,
            rotation_threshold,
            max_life,
            frozen,
            safeguards,
            revoked,
            reporting,
            rules,
            payments,
        }
    }
}

/// They bind the proposals that would replace their epoch.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Safeguards {
    /// Zero for no time lock.
    pub rotation_delay: Micros,
    pub veto_threshold: u32,
    /// Empty for no recovery.
    pub guardians: Vec<Key>,
    pub recovery_threshold: u32,
    pub recovery_delay: Micros,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub key: Key,
    pub weight: u16,
    pub may_open: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Choice {
    Approve,
    Reject,
    Withdraw,
    Veto,
}

/// A key's choice, as an answer lists it.
pub type Cast = (Key, Choice);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub cast: Cast,
    /// The epoch that it is signed for. None stands for the one that judges the item.
    pub epoch: Option<Digest>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ask {
    Found(Digest),
    /// Send an open or a proposal.
    Submit(ItemId),
    Vote(ItemId, Vote),
    /// Send anything with a bad signature.
    Forgery,
    /// Read a decision or proposal.
    Item(ItemId),
    /// Read the live epoch.
    Committee,
    /// Read the live epochs that hold a key, or all, as far as that concerns this committee.
    Directory(Option<Key>),
    /// Read a page of the chain.
    Chain,
    List {
        list: List,
        after: Option<Place>,
    },
    /// Start a watch, or go on with it. Other committees' part of an inbox is left out.
    Events {
        inbox: Option<Key>,
        after: Option<Cursor>,
    },
    /// Read a decision with its signatures.
    Certificate(ItemId),
    /// Read the latest decision with this reference.
    Referenced(Digest),
    Report(Report),
    /// Read the reports that stand.
    Reports,
    /// Send a proposal with its approvals.
    Enact(ItemId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum List {
    Pending,
    /// What this key can still vote on. Other committees' items are left out.
    Inbox(Key),
    History,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Voted(Tally),
    Opened {
        epoch: Digest,
        tally: Tally,
    },
    Decision {
        epoch: Digest,
        tally: Tally,
        votes: Vec<Cast>,
    },
    Proposal {
        next: Digest,
        outcome: Outcome,
        tally: Option<JointTally>,
        votes: Vec<Cast>,
    },
    Committee {
        epoch: Box<Epoch>,
        generation: Option<Generation>,
    },
    /// The directory leaves this committee out.
    Unlisted,
    Chain {
        epochs: Vec<Epoch>,
        live: u64,
    },
    Page(Box<Page>),
    Events {
        events: Vec<Event>,
        cursor: Cursor,
        /// The watch has nothing more to tell.
        is_complete: bool,
    },
    Refused(Refusal),
    /// A chain or certificate that the client could not verify, and why.
    BadProof(String),
    /// A reply or refusal that none of these requests should get.
    Other(String),
    /// The decision that has the reference of an open or a read, and what is shown of it. To an open
    /// it is another decision, and with nothing shown it is a refusal.
    Holder {
        item: ItemId,
        shown: Option<Box<Answer>>,
    },
    Reports {
        epoch: Box<Epoch>,
        stop_threshold: u32,
        /// Each with whether it is signed, and not only implied.
        standing: Vec<(Report, bool)>,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// Each is an [`Answer::Decision`] or an [`Answer::Proposal`].
    pub entries: Vec<(Place, Answer)>,
    /// Where the page ends, unless it is the last.
    pub next: Option<Place>,
    pub cursor: Cursor,
    pub gaps: Vec<Gap>,
}

/// Items opened in this span may be missing from a history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub from: Micros,
    pub until: Micros,
    pub cause: Cause,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    Retention,
    Loss,
    Restart,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    BadSignature,
    NoSuchCommittee,
    NoSuchItem,
    NameTaken {
        genesis: Digest,
    },
    Stale {
        live: u64,
    },
    WrongParent {
        live: u64,
    },
    WrongEpoch {
        epoch: u64,
    },
    NotAnOpener {
        epoch: u64,
    },
    NotAVoter {
        epoch: u64,
    },
    NotTheAuthor,
    AlreadyVoted(Choice),
    DecisionEnded(Tally),
    ProposalEnded(Outcome),
    Frozen {
        epoch: u64,
    },
    /// A loss may have taken the decision that has its reference.
    OnHold,
    TooLate,
    TooFarAhead,
    /// The number is what the network allows.
    LimitReached(Limit, u32),
    WrongGeneration {
        current: Generation,
    },
    /// The shard has no record of the id, and is at another generation than it names.
    Interrupted,
    CursorExpired,
    PastRetention,
    AlreadyApproved,
    Reported,
    WrongRule {
        epoch: u64,
    },
    /// There was no room for it.
    NotAdmitted,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limit {
    OpenPerMember,
    ProposalsPerMember,
    DecisionsPerShard,
    FoundingsPerMin,
    RotationsPerMin,
    /// A pool of memory. No history can show that it was reached.
    OfNode,
    /// Nor that a credential's quota was, which any request meets before it is looked at.
    Quota,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Open,
    Approved,
    Rejected,
    Withdrawn,
    Expired,
    Executed,
    Stale,
    Interrupted,
    Vetoed,
    Barred,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub epoch: u64,
    pub outcome: Outcome,
    pub approvals: u32,
    pub rejections: u32,
    pub threshold: u32,
}

/// The weight that approves a proposal and the weight needed, in the epoch named and in the next.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct JointTally {
    pub sides: [(u32, u32); 2],
    pub consents_missing: u32,
    /// Present if it has to wait once it is approved.
    pub lock: Option<Lock>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub is_recovery: bool,
    pub delay: Micros,
    pub is_approved: bool,
    /// The weight that vetoes it, and the weight needed.
    pub vetoes: (u32, u32),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub cursor: Cursor,
    pub epoch: u64,
    pub epoch_hash: Digest,
    pub change: Change,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Activated,
    Item(ItemId, Outcome),
}

impl Epoch {
    pub(crate) fn member(&self, key: Key) -> Option<&Member> {
        self.members.iter().find(|member| member.key == key)
    }

    pub(crate) fn guardians(&self) -> &[Key] {
        self.safeguards.as_ref().map_or(&[], |it| &it.guardians)
    }

    /// The members' keys and the guardians'.
    pub(crate) fn keys(&self) -> impl Iterator<Item = Key> {
        self.members.iter().map(|member| member.key).chain(self.guardians().iter().copied())
    }

    pub(crate) fn holds(&self, key: Key) -> bool {
        self.keys().any(|held| held == key)
    }

    /// A full list stands for every key that has no seat.
    pub(crate) fn has_revoked(&self, key: Key) -> bool {
        self.revoked.contains(&key) || self.revoked.len() == 1000 && !self.holds(key)
    }

    pub(crate) fn weight_of(&self, key: Key) -> u32 {
        self.member(key).map_or(0, |member| member.weight.into())
    }

    pub(crate) fn weight_where(&self, counts: impl Fn(Key) -> bool) -> u32 {
        let counted = self.members.iter().filter(|member| counts(member.key));
        counted.map(|member| u32::from(member.weight)).sum()
    }

    pub(crate) fn lets_open(&self, key: Key) -> bool {
        self.member(key).is_some_and(|member| member.may_open)
    }
}
