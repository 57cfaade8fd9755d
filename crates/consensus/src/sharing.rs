//! Lets followers find the commit themselves, where the voters are far apart.
//!
//! Without every voter's acceptance an entry is stable once a majority has recorded its commit. If that news
//! comes from the leader, it takes two round trips. So each voter also tells the followers what it has durably
//! accepted. A follower then commits by the rule of [`proven`](crate::stability::proven), and records that. If the
//! nearest majority spans two regions, three records exist after one round trip, even with a replica down.
//!
//! Claims and records mean what they did, so stability and elections are unchanged. A follower commits an entry only:
//!
//! - **If a quorum has claimed it in its own term,** under the membership that holds there. A joint one is left to the leader.
//! - **If those claims name its content, and that of each entry since the last commit.** A leader that is restored with
//!   its memory can send y to a follower that has missed x, at the same index and term. The others' claims are for x.

use quorate_planted::planted;
use std::collections::BTreeMap;

use crate::local::Local;
use crate::message::{Accepted, Body};
use crate::{Index, NodeId};

/// Set in an append's attempt by a leader that shares.
pub(crate) const SHARES: u64 = 1 << 61;
/// No more entries than this are told of at once, or counted past the commit.
const MOST_ENTRIES: u64 = 1024;

impl Local {
    /// Whether this leader asks the voters to share their acceptances. It does not before its first entry is committed.
    pub fn shares(&self) -> bool {
        self.wants_sharing && self.log.position(self.log.commit()).term == self.term()
    }
}

/// What one replica has told and heard of acceptances in the present term.
#[derive(Clone, Debug, Default)]
pub(crate) struct Acceptances {
    told: Index,
    /// The fingerprint of what each voter has accepted, by index.
    heard: BTreeMap<(Index, NodeId), u64>,
}

impl Acceptances {
    /// Tells the voters other than `leader` of what it has newly claimed, up to `accepted`.
    pub fn tell(&mut self, local: &mut Local, leader: NodeId, accepted: Index) {
        let (log, own) = (&local.log, local.id());
        let first = 1 + self.told.max(log.stable()).max(accepted.saturating_sub(MOST_ENTRIES));
        self.told = self.told.max(accepted);
        let fingerprints = (first..=accepted).map(|index| log.fingerprint(index));
        let Some(fingerprints) = fingerprints.collect::<Option<Vec<_>>>() else { return };
        let Some(membership) = log.membership().filter(|it| it.is_voter(own)) else { return };
        if fingerprints.is_empty() {
            return;
        }
        let news = Accepted { first, fingerprints };
        for voter in membership.voters.clone().into_iter().filter(|voter| *voter != leader) {
            if voter == own {
                self.hear(local, own, &news);
            } else {
                local.send(voter, Body::Accepted(news.clone()));
            }
        }
    }

    pub fn hear(&mut self, local: &Local, from: NodeId, news: &Accepted) {
        let wanted = local.log.commit() + 1..=local.log.commit() + MOST_ENTRIES;
        if local.log.membership().is_some_and(|it| it.is_voter(from)) {
            let claims = (news.first..=*wanted.end()).zip(&news.fingerprints);
            let claims = claims.filter(|(index, _)| wanted.contains(index));
            self.heard.extend(claims.map(|(index, fingerprint)| ((index, from), *fingerprint)));
        }
    }

    /// Commits what the claims prove of a log that equals the leader's up to `matched`.
    pub fn find_commit(&mut self, local: &mut Local, matched: Index) {
        while !self.heard.is_empty() && self.proves_next(local, matched) {
            local.log.commit_through(local.log.commit() + 1);
        }
        while let Some(oldest) = self.heard.first_entry()
            && oldest.key().0 <= local.log.commit()
        {
            oldest.remove();
        }
    }

    fn proves_next(&self, local: &Local, matched: Index) -> bool {
        let (log, index) = (&local.log, local.log.commit() + 1);
        let Some(voters) = log.membership().filter(|it| !it.is_joint()) else { return false };
        let claim = |node| self.heard.get(&(index, node)).copied();
        let is_claimed = (log.membership_index()..=matched).contains(&index)
            && log.position(index).term == local.term()
            && voters.is_quorum(|node| claim(node).is_some());
        is_claimed
            && log.fingerprint(index).is_some_and(|own| {
                voters.is_quorum(|node| claim(node) == Some(own))
                    || planted!("follower-commits-by-index")
            })
    }
}
