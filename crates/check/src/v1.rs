//! Histories of version 1, restated in today's records.
//!
//! In those every member has one vote and may open, and only the first send of a request is
//! recorded. What they cannot justify, such as `past_retention`, goes unjudged as it did then.

use crate::record::{self, Choice, Cursor, Digest, Event, Key, Micros, Outcome, Tally};
use foldhash::HashMap;
use serde::Deserialize;

#[derive(Debug, Clone, Deserialize)]
pub struct Header {
    network: Digest,
    /// A committee's name is this, then its number.
    prefix: String,
    origin_unix_us: u64,
    rebuilds_expected: bool,
}

#[derive(Deserialize)]
pub struct Record {
    at: Micros,
    committee: u32,
    fact: Fact,
}

#[derive(Deserialize)]
enum Fact {
    Began(Epoch),
    Opening { item: u64, opener: u32, deadline: Micros },
    Proposing { item: u64, next: Epoch, deadline: Micros },
    Voting { item: u64, vote: Vote },
    Answered { sent: Micros, ask: Ask, answer: Answer },
    Forgot { item: u64 },
}

#[derive(Deserialize)]
struct Epoch {
    number: u64,
    hash: Digest,
    parent: Digest,
    members: Vec<u32>,
    threshold: u32,
    rotation_threshold: u32,
}

#[derive(Clone, Copy, Deserialize)]
struct Vote {
    voter: u32,
    approves: bool,
    forged: bool,
}

#[derive(Clone, Copy, Deserialize)]
enum Ask {
    Submit(u64),
    Vote(u64, Vote),
    Item(u64),
    Committee,
    Chain,
    Watch { last: bool, inbox: Option<u32> },
}

#[derive(Deserialize)]
enum Answer {
    Voted(Tally),
    Opened { epoch: Digest, tally: Tally },
    Decision { epoch: Digest, tally: Tally, votes: Vec<Vote> },
    Proposal { next: Digest, outcome: Outcome, votes: Vec<Vote> },
    Committee(Epoch),
    Chain { epochs: Vec<Epoch>, live: u64 },
    Events { events: Vec<(Cursor, u64, Digest, Change)>, cursor: Cursor },
    Refused(Refusal),
    BadProof(String),
    Other(String),
}

#[derive(Clone, Copy, Deserialize)]
enum Refusal {
    BadSignature,
    NoSuchCommittee,
    NoSuchItem,
    Stale { live: u64 },
    NotAnOpener { epoch: u64 },
    NotAVoter { epoch: u64 },
    DecisionEnded(Tally),
    ProposalEnded(Outcome),
    TooLate,
    LimitReached,
    Interrupted,
    CursorExpired,
    PastRetention,
}

#[derive(Deserialize)]
enum Change {
    Activated,
    Item(u64, Outcome),
    /// About an item that was never sent, or whose end the watch had already told.
    Stray,
}

/// Restates one lane.
pub struct Upgrade {
    header: Header,
    committees: HashMap<u32, Committee>,
}

#[derive(Default)]
struct Committee {
    cursor: Option<Cursor>,
    /// A member of each epoch, to stand for the proposer, who was not recorded.
    proposers: HashMap<Digest, Key>,
    /// The first send of each open and proposal.
    sent: HashMap<u64, record::Fact>,
}

impl Header {
    pub fn upgrade(&self) -> record::Header {
        record::Header {
            first_level: 0,
            network: self.network,
            origin_unix_us: self.origin_unix_us,
            is_whole: false,
            clock_error: 2_000_000,
            expiry_lease: 0,
            max_life: Micros::MAX,
        }
    }
}

impl Upgrade {
    pub fn new(header: Header) -> Self {
        Self { header, committees: HashMap::default() }
    }

    pub fn restate(&mut self, old: Record, mut emit: impl FnMut(record::Record)) {
        let Record { at, committee: number, fact } = old;
        let mut emit = |fact| emit(record::Record::About { committee: number, at, fact });
        let committee = self.committees.entry(number).or_insert_with(|| {
            emit(record::Fact::Named { name: format!("{}{number}", self.header.prefix), shard: 0 });
            Committee::default()
        });
        let terms = |author, deadline| record::Terms {
            author,
            generation: 0,
            submit_by: 0,
            deadline,
            stamp: 0,
        };
        match fact {
            Fact::Began(epoch) => emit(record::Fact::Began(committee.learn(epoch))),
            Fact::Opening { item, opener, deadline } => {
                let fact = record::Fact::Opening { item, terms: terms(opener.into(), deadline) };
                emit(committee.sent.entry(item).or_insert(fact).clone());
            }
            Fact::Proposing { item, next, deadline } => {
                let author = committee.proposers.get(&next.parent).copied().unwrap_or_default();
                let (terms, next) = (terms(author, deadline), Box::new(committee.learn(next)));
                let fact = record::Fact::Proposing { item, terms, next };
                emit(committee.sent.entry(item).or_insert(fact).clone());
            }
            Fact::Voting { vote: Vote { forged: true, .. }, .. } => {}
            Fact::Voting { item, vote } => {
                emit(record::Fact::Voting { item, vote: vote.upgrade() })
            }
            Fact::Answered { answer: Answer::Refused(Refusal::PastRetention), .. } => {}
            Fact::Answered { answer: Answer::Refused(Refusal::Interrupted), .. }
                if self.header.rebuilds_expected => {}
            Fact::Answered { sent, ask, answer } => {
                // The send that is refused may be a repeat, which was not recorded.
                if let (Ask::Submit(item), Answer::Refused(_)) = (ask, &answer) {
                    committee.sent.get(&item).cloned().into_iter().for_each(&mut emit);
                }
                let is_last = matches!(ask, Ask::Watch { last: true, .. });
                let (ask, is_first) = (ask.upgrade(committee.cursor), committee.cursor.is_none());
                if let Answer::Events { cursor, .. } = answer {
                    committee.cursor = Some(cursor);
                }
                emit(record::Fact::Answered {
                    sent,
                    ask,
                    answer: answer.upgrade(is_first || is_last),
                });
            }
            Fact::Forgot { item } => {
                committee.sent.remove(&item);
                emit(record::Fact::Forgot { item });
            }
        }
    }
}

impl Committee {
    fn learn(&mut self, epoch: Epoch) -> record::Epoch {
        self.proposers.extend(epoch.members.first().map(|&member| (epoch.hash, member.into())));
        epoch.upgrade()
    }
}

impl Epoch {
    fn upgrade(self) -> record::Epoch {
        let Self { number, hash, parent, members, threshold, rotation_threshold } = self;
        let member = |key: u32| record::Member { key: key.into(), weight: 1, may_open: true };
        let (members, max_life) = (members.into_iter().map(member).collect(), Micros::MAX);
        let frozen = false;
        record::Epoch {
            number,
            hash,
            parent,
            members,
            threshold,
            rotation_threshold,
            max_life,
            frozen,
            safeguards: None,
            revoked: Vec::new(),
            reporting: Default::default(),
            rules: Default::default(),
        }
    }
}

impl Vote {
    fn upgrade(self) -> record::Vote {
        let choice = if self.approves { Choice::Approve } else { Choice::Reject };
        record::Vote { cast: (self.voter.into(), choice), epoch: None }
    }
}

impl Ask {
    fn upgrade(self, after: Option<Cursor>) -> record::Ask {
        match self {
            Self::Submit(item) => record::Ask::Submit(item),
            Self::Vote(_, Vote { forged: true, .. }) => record::Ask::Forgery,
            Self::Vote(item, vote) => record::Ask::Vote(item, vote.upgrade()),
            Self::Item(item) => record::Ask::Item(item),
            Self::Committee => record::Ask::Committee,
            Self::Chain => record::Ask::Chain,
            Self::Watch { inbox, .. } => record::Ask::Events { inbox: inbox.map(Key::from), after },
        }
    }
}

impl Answer {
    fn upgrade(self, is_complete: bool) -> record::Answer {
        use record::Answer as To;
        let casts = |votes: Vec<Vote>| votes.into_iter().map(|vote| vote.upgrade().cast).collect();
        let event = |(cursor, epoch, epoch_hash, change)| {
            let change = match change {
                Change::Activated => record::Change::Activated,
                Change::Item(item, outcome) => record::Change::Item(item, outcome),
                Change::Stray => record::Change::Item(u64::MAX, Outcome::Open),
            };
            Event { cursor, epoch, epoch_hash, change }
        };
        match self {
            Self::Voted(tally) => To::Voted(tally),
            Self::Opened { epoch, tally } => To::Opened { epoch, tally },
            Self::Decision { epoch, tally, votes } => {
                To::Decision { epoch, tally, votes: casts(votes) }
            }
            Self::Proposal { next, outcome, votes } => {
                To::Proposal { next, outcome, tally: None, votes: casts(votes) }
            }
            Self::Committee(epoch) => {
                To::Committee { epoch: Box::new(epoch.upgrade()), generation: None }
            }
            Self::Chain { epochs, live } => {
                To::Chain { epochs: epochs.into_iter().map(Epoch::upgrade).collect(), live }
            }
            Self::Events { events, cursor } => {
                To::Events { events: events.into_iter().map(event).collect(), cursor, is_complete }
            }
            Self::Refused(refusal) => To::Refused(refusal.upgrade()),
            Self::BadProof(why) => To::BadProof(why),
            Self::Other(what) => To::Other(what),
        }
    }
}

impl Refusal {
    fn upgrade(self) -> record::Refusal {
        use record::Refusal as To;
        match self {
            Self::BadSignature => To::BadSignature,
            Self::NoSuchCommittee => To::NoSuchCommittee,
            Self::NoSuchItem => To::NoSuchItem,
            Self::Stale { live } => To::Stale { live },
            Self::NotAnOpener { epoch } => To::NotAnOpener { epoch },
            Self::NotAVoter { epoch } => To::NotAVoter { epoch },
            Self::DecisionEnded(tally) => To::DecisionEnded(tally),
            Self::ProposalEnded(outcome) => To::ProposalEnded(outcome),
            Self::TooLate => To::TooLate,
            Self::LimitReached => To::LimitReached(record::Limit::DecisionsPerShard, 0),
            Self::Interrupted => To::Interrupted,
            Self::CursorExpired => To::CursorExpired,
            Self::PastRetention => To::PastRetention,
        }
    }
}
