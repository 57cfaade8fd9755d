//! What a host can see of a replica.

use serde::{Deserialize, Serialize};

use crate::raft::{Raft, State};
use crate::{Index, Membership, NodeId, Position, Term};

/// What a replica is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It follows a leader, or waits for one.
    Follower,
    /// It is polling or campaigning.
    Candidate,
    /// It has won a unanimous election, and waits for [`Raft::confirm`].
    Provisional,
    /// It takes proposals. Its state is current once it has applied its own first entry.
    Leader,
}

/// A full report on a replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// See [`Raft::role`].
    pub role: Role,
    /// See [`Raft::term`].
    pub term: Term,
    /// See [`Raft::leader`].
    pub leader: Option<NodeId>,
    /// See [`Raft::is_sure`].
    pub sure: bool,
    /// See [`Raft::last_index`].
    pub last_index: Index,
    /// See [`Raft::commit_index`].
    pub commit_index: Index,
    /// The last entry given by [`Raft::take_committed`].
    pub applied_index: Index,
    /// With no leader: the silent members, without which there can be no unanimous election.
    pub waiting_for: Vec<NodeId>,
    /// On a leader: every other member.
    pub followers: Vec<FollowerStatus>,
}

/// A leader's view of another member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowerStatus {
    /// The member.
    pub id: NodeId,
    /// The member durably holds the log up to here.
    pub match_index: Index,
    /// Whether the member's votes and acknowledgements count.
    pub sure: bool,
    /// Whether it has said that it has the history before its log too.
    pub is_whole: bool,
    /// When it last replied to this leader, on the host's clock, less any local pause since.
    pub heard_at: Option<u64>,
}

impl Raft {
    /// Whether this replica leads, and that follower has answered the [round](Self::request_round) while sure.
    pub fn has_answered(&self, node: NodeId, round: crate::Round) -> bool {
        let State::Leader(leader) = &self.state else { return false };
        leader.followers.get(&node).is_some_and(|it| it.counted_round() >= round)
    }

    /// The number that the next [request for a round](Self::request_round) will give.
    pub fn next_round(&self) -> crate::Round {
        self.local.round + 1
    }

    /// What this replica is doing.
    pub fn role(&self) -> Role {
        match &self.state {
            State::Follower(_) => Role::Follower,
            State::Polling(_) | State::Campaigning(_) => Role::Candidate,
            State::Leader(leader) if leader.is_provisional(&self.local) => Role::Provisional,
            State::Leader(_) => Role::Leader,
        }
    }

    /// The newest term that it has entered.
    pub fn term(&self) -> Term {
        self.local.term()
    }

    /// The leader that it has lately heard from, or itself. A hint only; the leader may be provisional.
    pub fn leader(&self) -> Option<NodeId> {
        match &self.state {
            State::Follower(follower) => follower.leader.map(|leader| leader.id),
            State::Polling(_) | State::Campaigning(_) => None,
            State::Leader(_) => Some(self.local.id()),
        }
    }

    /// Whether its votes and acknowledgements count.
    pub fn is_sure(&self) -> bool {
        self.local.sure
    }

    /// Whether it could tell an election that it has lost its log. A sure replica can until it has recorded that the
    /// entry which admitted it is committed.
    pub fn admits_a_loss(&self) -> bool {
        self.local.claimant.has_loss_on_disk()
    }

    /// Whether it leads by a unanimous election in which a quorum had been sure since they started,
    /// but could not reach each other. Such an election has lost no committed entry.
    pub fn had_intact_quorum(&self) -> bool {
        matches!(&self.state, State::Leader(leader) if leader.had_intact_quorum)
    }

    /// Whether it leads, and can commit nothing until some follower has caught up. What followers lack is
    /// then sent without asking [`History::may_catch_up`](crate::History::may_catch_up).
    pub fn awaits_laggards(&self) -> bool {
        matches!(&self.state, State::Leader(leader) if leader.awaits_laggards(&self.local))
    }

    /// Whether what it must apply next has to be read from the disk, as after a start.
    pub fn is_replaying(&self) -> bool {
        let log = &self.local.log;
        log.has_committed() && !log.is_in_memory(log.applied() + 1)
    }

    /// The end of its log.
    pub fn last_index(&self) -> Index {
        self.local.log.last().index
    }

    /// The entry at `index`, unless that is past the end or so old that its term is forgotten.
    pub fn position(&self, index: Index) -> Option<Position> {
        (index <= self.last_index())
            .then(|| self.local.log.position(index))
            .filter(|it| it.term > 0)
    }

    /// The last entry that it knows to be committed.
    pub fn commit_index(&self) -> Index {
        self.local.log.commit()
    }

    /// The last entry that it knows to be [stable](crate#stability).
    pub fn stable_index(&self) -> Index {
        self.local.log.stable()
    }

    /// The last entry that [`take_committed`](Self::take_committed) would give now.
    pub fn applicable_index(&self) -> Index {
        self.local.log.applicable()
    }

    /// The newer of the log's last membership, which may be uncommitted, and the host's known one.
    pub fn membership(&self) -> Option<&Membership> {
        self.local.membership()
    }

    /// A full report on the replica. Unlike the single getters, it allocates.
    pub fn status(&self) -> Status {
        Status {
            role: self.role(),
            term: self.term(),
            leader: self.leader(),
            sure: self.is_sure(),
            last_index: self.last_index(),
            commit_index: self.commit_index(),
            applied_index: self.local.log.applied(),
            waiting_for: self.waiting_for(),
            followers: self.followers(),
        }
    }

    fn waiting_for(&self) -> Vec<NodeId> {
        let leaderless = self.membership().filter(|_| self.leader().is_none());
        let electors = leaderless.into_iter().flat_map(|it| self.local.electors(it));
        electors.filter(|node| *node != self.local.id() && !self.heard.contains_key(node)).collect()
    }

    fn followers(&self) -> Vec<FollowerStatus> {
        let State::Leader(leader) = &self.state else { return Vec::new() };
        let statuses = leader.followers.iter().map(|(&id, progress)| FollowerStatus {
            id,
            match_index: progress.matched,
            sure: progress.is_sure(),
            is_whole: progress.is_whole,
            heard_at: progress.heard.map(|heard| self.now - (self.local.awake - heard)),
        });
        statuses.collect()
    }
}
