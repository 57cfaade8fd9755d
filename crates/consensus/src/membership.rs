//! Who is in the group, and what counts as a quorum of them.
//!
//! # Excusing a dead voter
//!
//! A unanimous election needs E because a commit may be on C, D and E alone, with C and D rolled back. It
//! need not once E has stopped counting. So a leader first *narrows* the group: a joint membership whose
//! second set lacks E, so that a commit is on three of the other four. Only then does it *excuse* E.
//! The way back has the same two steps, and each is committed before the next.
//!
//! - **Narrow before excusing.** Otherwise A holds an excuse that nobody else has seen, while C, D and E
//!   commit x. C and D roll back, and A is elected without E.
//! - **Recall before widening.** A membership holds from when it is appended. Otherwise C, D and E commit
//!   the wide one and x, while A and B still excuse E.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The most voters in one set.
pub const MAX_VOTERS: usize = 9;
/// The most learners.
pub const MAX_LEARNERS: usize = 9;

/// The replicas of a group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Membership {
    /// Rises by one with each step of a change.
    pub version: u64,
    /// A quorum needs a majority of these.
    pub voters: BTreeSet<NodeId>,
    /// While joint, the former voters, of which a quorum needs a majority too. Otherwise empty.
    pub outgoing: BTreeSet<NodeId>,
    /// They receive the log, and count only in a unanimous election.
    pub learners: BTreeSet<NodeId>,
    /// Whether a unanimous election does without the [uncounted](Self::uncounted) voter.
    pub excuses: bool,
}

/// It lists an excused voter among the learners, which no other voter is.
#[derive(Serialize, Deserialize)]
struct Stored {
    version: u64,
    voters: BTreeSet<NodeId>,
    outgoing: BTreeSet<NodeId>,
    learners: BTreeSet<NodeId>,
}

impl From<Membership> for Stored {
    fn from(membership: Membership) -> Self {
        let excused = membership.excused();
        let Membership { version, voters, outgoing, mut learners, .. } = membership;
        learners.extend(excused);
        Self { version, voters, outgoing, learners }
    }
}

impl From<Stored> for Membership {
    fn from(Stored { version, voters, outgoing, learners }: Stored) -> Self {
        let mut it = Self { version, voters, outgoing, learners, excuses: false };
        it.excuses = it.uncounted().is_some_and(|node| it.learners.remove(&node));
        it
    }
}

impl Membership {
    /// The first membership of a group: version 0, and voters only.
    pub fn founding(voters: impl IntoIterator<Item = NodeId>) -> Self {
        let voters = voters.into_iter().collect();
        Self {
            version: 0,
            voters,
            outgoing: BTreeSet::new(),
            learners: BTreeSet::new(),
            excuses: false,
        }
    }

    /// Whether it has a voter, keeps to the limits, and lists no voter as a learner.
    pub fn is_valid(&self) -> bool {
        (1..=MAX_VOTERS).contains(&self.voters.len())
            && self.outgoing.len() <= MAX_VOTERS
            && self.learners.len() <= MAX_LEARNERS
            && !self.learners.iter().any(|&node| self.is_voter(node))
            && (!self.excuses || self.uncounted().is_some())
    }

    /// In a narrowed group, the one voter that every quorum would be a quorum without.
    pub fn uncounted(&self) -> Option<NodeId> {
        let is_narrow = self.is_joint()
            && self.voters.len() % 2 == 1
            && self.voters.len() == self.outgoing.len() + 1
            && self.outgoing.is_subset(&self.voters);
        self.voters.difference(&self.outgoing).next().copied().filter(|_| is_narrow)
    }

    /// The voter that a unanimous election does not wait for.
    pub fn excused(&self) -> Option<NodeId> {
        self.uncounted().filter(|_| self.excuses)
    }

    /// Whether a quorum needs two majorities.
    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    /// Whether `node` is in either voter set.
    pub fn is_voter(&self, node: NodeId) -> bool {
        self.voters.contains(&node) || self.outgoing.contains(&node)
    }

    /// Whether `node` is a voter or a learner.
    pub fn contains(&self, node: NodeId) -> bool {
        self.is_voter(node) || self.learners.contains(&node)
    }

    /// Every voter and learner, once each.
    pub fn members(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.union(&self.outgoing).chain(&self.learners).copied()
    }

    /// The greatest number that a quorum has reached, given what each voter has.
    pub fn reached_by_quorum(&self, reached: impl Fn(NodeId) -> u64) -> u64 {
        let by_majority = |set: &BTreeSet<NodeId>| {
            let mut values = [0; MAX_VOTERS];
            let values = &mut values[..set.len()];
            values.iter_mut().zip(set).for_each(|(value, &node)| *value = reached(node));
            values.sort_unstable();
            values[(set.len() - 1) / 2]
        };
        self.voter_sets().map(by_majority).min().unwrap_or(0)
    }

    /// Whether the voters that agree make a quorum.
    pub fn is_quorum(&self, agrees: impl Fn(NodeId) -> bool) -> bool {
        self.reached_by_quorum(|node| agrees(node).into()) == 1
    }

    /// Whose votes a unanimous election needs. A write-off is a lost disk, so once write-offs reach
    /// half of a voter set, the rest may lack a committed entry and nobody is excused.
    pub(crate) fn electors(&self, written_off: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        if let Some(widened) = self.widened(written_off) {
            return widened.electors(written_off);
        }
        let are_few = self.voter_sets().all(|set| is_minority(written_off, set));
        let is_needed = |node: &NodeId| {
            Some(*node) != self.excused() && !(are_few && written_off.contains(node))
        };
        self.members().filter(is_needed).collect()
    }

    /// What a unanimous election leads to, if write-offs have left a narrowed group no quorum though they
    /// are a minority of its voters. The uncounted voter is an elector then, so nothing is missed.
    pub(crate) fn widened(&self, written_off: &BTreeSet<NodeId>) -> Option<Self> {
        let is_stuck = self.uncounted().is_some()
            && !is_minority(written_off, &self.outgoing)
            && is_minority(written_off, &self.voters);
        let (version, outgoing) = (self.version + 1, BTreeSet::new());
        is_stuck.then(|| Self { version, outgoing, excuses: false, ..self.clone() })
    }

    /// Whether electors that have forgotten nothing show that no committed entry is lost, whatever the
    /// others forgot. Two of four do where the fifth is excused, since no quorum is without them.
    pub(crate) fn is_vouched_for(&self, is_intact: impl Fn(NodeId) -> bool) -> bool {
        match self.uncounted() {
            None => self.is_quorum(is_intact),
            Some(_) if self.excuses => !self.is_quorum(|node| !is_intact(node)),
            // The wide membership may be in force, unknown to these electors.
            Some(_) => {
                2 * self.voters.iter().filter(|it| is_intact(**it)).count() > self.voters.len()
            }
        }
    }

    fn voter_sets(&self) -> impl Iterator<Item = &BTreeSet<NodeId>> {
        [&self.voters, &self.outgoing].into_iter().filter(|set| !set.is_empty())
    }
}

fn is_minority(nodes: &BTreeSet<NodeId>, of: &BTreeSet<NodeId>) -> bool {
    2 * of.intersection(nodes).count() < of.len()
}
