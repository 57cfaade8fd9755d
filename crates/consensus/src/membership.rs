//! Who is in the group, and what counts as a quorum of them.

use quorate_majority::{greatest_minority, is_half_or_more, is_majority};
use quorate_planted::planted;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The most voters in one set.
pub const MAX_VOTERS: usize = 9;
/// The most learners.
pub const MAX_LEARNERS: usize = 9;

/// The replicas of a group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    /// Rises by one with each step of a change.
    pub version: u64,
    /// The voting replicas, of which a quorum needs a majority.
    pub voters: BTreeSet<NodeId>,
    /// While joint, the former voters, of which a quorum needs a majority too. Otherwise empty.
    pub outgoing: BTreeSet<NodeId>,
    /// The replicas that receive the log, but count only in a unanimous election.
    pub learners: BTreeSet<NodeId>,
}

impl Membership {
    /// The first membership of a group: version 0, and voters only.
    pub fn founding(voters: impl IntoIterator<Item = NodeId>) -> Self {
        let voters = voters.into_iter().collect();
        Self { version: 0, voters, outgoing: BTreeSet::new(), learners: BTreeSet::new() }
    }

    /// Whether it has a voter, keeps to the limits, and lists no voter as a learner.
    pub fn is_valid(&self) -> bool {
        (1..=MAX_VOTERS).contains(&self.voters.len())
            && self.outgoing.len() <= MAX_VOTERS
            && self.learners.len() <= MAX_LEARNERS
            && (self.is_narrowed() || !self.learners.iter().any(|&node| self.is_voter(node)))
    }

    /// Whether this membership is *narrowed*: joint with itself less one voter. Release 0.2.0 did that about a dead
    /// voter, which it then listed as a learner too.
    fn is_narrowed(&self) -> bool {
        self.is_joint()
            && self.voters.len() % 2 == 1
            && self.voters.len() == self.outgoing.len() + 1
            && self.outgoing.is_subset(&self.voters)
    }

    /// What a unanimous election leads to. It ends a narrowing, which is safe in one step: the
    /// quorums before and after are all majorities of the same voters.
    pub(crate) fn widened(&self) -> Self {
        if !self.is_narrowed() {
            return self.clone();
        }
        let learners = &self.learners - &self.voters;
        Self { version: self.version + 1, learners, ..Self::founding(self.voters.clone()) }
    }

    /// Whether write-offs have cost a move its new majority, and have left it the old one.
    pub(crate) fn must_go_back(&self, written_off: &BTreeSet<NodeId>) -> bool {
        stands(&self.outgoing, written_off) && !stands(&self.voters, written_off)
    }

    /// Whether write-offs have cost a move its old majority, and have left it the new one.
    pub(crate) fn must_go_on(&self, written_off: &BTreeSet<NodeId>) -> bool {
        self.is_joint() && !stands(&self.outgoing, written_off) && stands(&self.voters, written_off)
    }

    /// The step that ends a move.
    pub(crate) fn ended(&self) -> Self {
        Self { version: self.version + 1, outgoing: BTreeSet::new(), ..self.clone() }
    }

    /// The voters before the move. Its version passes that of the move's end, which a log may hold.
    pub(crate) fn undone(&self) -> Self {
        Self { version: self.version + 2, ..Self::founding(self.outgoing.clone()) }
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
        self.voters.union(&self.outgoing).chain(self.learners.difference(&self.voters)).copied()
    }

    /// The greatest number that a quorum has reached, given what each voter has.
    pub fn reached_by_quorum(&self, reached: impl Fn(NodeId) -> u64) -> u64 {
        let by_majority = |set: &BTreeSet<NodeId>| {
            let mut values = [0; MAX_VOTERS];
            let values = &mut values[..set.len()];
            values.iter_mut().zip(set).for_each(|(value, &node)| *value = reached(node));
            values.sort_unstable();
            values[greatest_minority(set.len())]
        };
        let reached = self.voter_sets().map(by_majority);
        if planted!("joint-quorum-needs-one-side") { reached.max() } else { reached.min() }
            .unwrap_or(0)
    }

    /// Whether the voters that agree make a quorum.
    pub fn is_quorum(&self, agrees: impl Fn(NodeId) -> bool) -> bool {
        self.reached_by_quorum(|node| agrees(node).into()) == 1
    }

    /// Whether the voters that count are most of either set.
    pub(crate) fn has_a_majority(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        self.voter_sets()
            .any(|set| is_majority(set.iter().filter(|it| counts(**it)).count(), set.len()))
    }

    /// Whether each voter set keeps a majority.
    pub(crate) fn stands(&self, written_off: &BTreeSet<NodeId>) -> bool {
        self.voter_sets().all(|set| stands(set, written_off))
    }

    /// Whether the two have a whole voter set in common.
    pub(crate) fn shares_voters_with(&self, other: &Self) -> bool {
        self.voter_sets().any(|set| other.voter_sets().any(|it| it == set))
    }

    pub(crate) fn voter_sets(&self) -> impl Iterator<Item = &BTreeSet<NodeId>> {
        [&self.voters, &self.outgoing].into_iter().filter(|set| !set.is_empty())
    }
}

fn stands(voters: &BTreeSet<NodeId>, written_off: &BTreeSet<NodeId>) -> bool {
    !is_half_or_more(voters.intersection(written_off).count(), voters.len())
}
