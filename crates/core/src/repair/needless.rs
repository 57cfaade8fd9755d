//! A closed replica cuts its log short at an entry that nobody lends, if its shard can do without the rest.
//!
//! That peers lack an entry proves nothing, so it asks the members what their disks have *claimed*. It cuts if:
//!
//! - **The entry was never stable.** A stable entry was accepted by every voter, or its commit was recorded by most.
//!   This replica has not recorded it, so another member would show either, unless most disks are lost. An election
//!   would drop such an entry even if it were sound.
//! - **The shard has gone on without this replica,** and has dropped the entry. A sound replica would then get a
//!   checkpoint in place of its whole log, or most of the others hold all that it has acknowledged.
//!
//! A replica is unsure after a start, so to consensus the cut is a rollback on which no stable entry rests. Its
//! claims stay, and the store is set aside. [`superseded`](super::superseded) needs only one peer's word, but also a
//! commit in a later term.

use super::claims::recorded;
use super::errand::Verdict;
use super::{RepairMessage, Repairs, replica};
use crate::frame::Message;
use crate::host::Host;
use crate::shard::{Group, Shards};
use crate::stop::unless_damaged;
use crate::{Data, Stop, format};
use quorate_consensus::{Claims, Entry, Index, Membership, follows_in_one_life};
use quorate_planted::planted;
use quorate_protocol::NodeId;
use quorate_protocol::fleet::since;
use quorate_shard::summary_of;
use quorate_store::Want;
use rand::Rng;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// What a member says of its own log.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Testimony {
    claims: Claims,
    /// The entries that it holds, synced or not. It is empty if it has no log.
    kept: Range<Index>,
    /// Whether its node runs on its own disk.
    is_own: bool,
}

/// One closed replica's question to its members.
pub(super) struct Hearing {
    nonce: u64,
    /// The first entry that cannot be read, and the membership before it.
    index: Index,
    membership: Membership,
    /// No pack can give that entry, since it has expired or its checksum is lost.
    is_past_lending: bool,
    answers: BTreeMap<NodeId, Testimony>,
}

impl Hearing {
    fn was_never_stable(
        &self,
        own: NodeId,
        claims: &Claims,
        is_off: impl Fn(NodeId) -> bool,
    ) -> bool {
        let lacks_it =
            |it: &Testimony| it.kept.end <= self.index && it.claims.end_before(self.index);
        let is_whole =
            |it: &Testimony| it.is_own && !it.claims.are_lost() && it.claims.committed().index > 0;
        let mut others = self.membership.members().filter(|it| *it != own && !is_off(*it));
        let counts = |node| self.answers.get(&node).is_some_and(is_whole);
        claims.committed().index < self.index
            && (others.all(|node| self.answers.get(&node).is_some_and(lacks_it))
                || planted!("closed-replica-cuts-on-some-voters-word"))
            && self.membership.members().any(|node| self.membership.is_voter(node) && counts(node))
            && self.membership.is_quorum(|node| node == own || counts(node))
    }

    fn has_gone_on(&self, claims: &Claims, last: Index) -> bool {
        let is_past = |it: &Testimony| {
            let (theirs, latest) = (it.claims.committed(), claims.latest());
            it.is_own
                && !it.claims.are_lost()
                && follows_in_one_life(theirs.term, latest.term)
                && theirs.index >= last
                && it.kept.end > theirs.index
        };
        let begins = self.answers.values().filter(|it| is_past(it)).map(|it| it.kept.start).max();
        let are_most = self.membership.is_quorum(|it| self.answers.get(&it).is_some_and(is_past));
        self.is_past_lending
            && begins.is_some_and(|first| first > self.index && (first > last + 1 || are_most))
    }
}

/// The first entry after the checkpoint that cannot be read, and the membership before it.
fn first_unreadable(host: &Host, group: Group) -> Result<Option<(Index, Membership)>, Stop> {
    let (store, id) = (&host.disk.store, group.id());
    let Some(found) = unless_damaged(store.recover(id).map_err(Stop::from))? else {
        return Ok(None);
    };
    let mut summary =
        found.checkpoint.map(|it| summary_of(&it.bytes)).transpose()?.unwrap_or_default();
    while summary.index < found.last_index {
        let next = summary.index + 1;
        let Some(records) = unless_damaged(store.read(id, next, 1 << 20).map_err(Stop::from))?
        else {
            return Ok(summary.membership.map(|it| (next, it)));
        };
        for record in records {
            summary.extend(&format::decode::<Entry>(&record)?.0);
        }
    }
    Ok(None)
}

impl Repairs {
    /// Call this when a round has brought nothing for a want of a closed replica.
    pub(super) fn ask_for_claims(
        &mut self,
        host: &mut Host,
        group: Group,
        want: &Want,
        verdict: Verdict,
    ) -> Result<(), Stop> {
        let (store, id, wanted) = (&host.disk.store, group.id(), want.entries());
        if host.level < since::NEEDLESS_ENTRIES
            || wanted.end <= store.checkpoint_index(id).unwrap_or(0) + 1
        {
            return Ok(());
        }
        let is_mended = |it: &Hearing| store.entry(id, it.index).is_ok();
        if self.hearings.get(&group).is_none_or(is_mended) {
            let Some((index, membership)) = first_unreadable(host, group)? else { return Ok(()) };
            let (nonce, answers) = (host.rng.random(), BTreeMap::new());
            let hearing = Hearing { nonce, index, membership, is_past_lending: false, answers };
            self.hearings.insert(group, hearing);
        }
        if let Some(hearing) = self.hearings.get_mut(&group).filter(|it| wanted.contains(&it.index))
        {
            hearing.is_past_lending = want.needs_same_log_through().is_some()
                || matches!(verdict, Verdict::Trimmed(first) if first > hearing.index.max(1));
            hearing.answers.clear();
            let own = host.id();
            for node in hearing.membership.members().filter(|it| *it != own) {
                let ask = RepairMessage::AskClaims(group, hearing.nonce);
                host.io.outbox.send(node, Message::Repair(Box::new(ask)));
            }
        }
        Ok(())
    }

    pub(super) fn answer_asks_for_claims(&mut self, host: &mut Host) {
        for (to, group, nonce) in std::mem::take(&mut self.asks_for_claims) {
            let (store, id) = (&host.disk.store, group.id());
            // Its own damage may hide some of what it has claimed.
            if store.is_inspecting() || store.has_failed_reads() {
                continue;
            }
            let testimony = Testimony {
                claims: recorded(group, host).claims,
                kept: store.first_index(id)..store.last_index(id) + 1,
                is_own: host.condition.data == Data::Own,
            };
            let answer = RepairMessage::Claimed(group, nonce, testimony);
            host.io.outbox.send(to, Message::Repair(Box::new(answer)));
        }
    }

    pub(super) fn hear_claims(&mut self, from: NodeId, group: Group, nonce: u64, it: Testimony) {
        if let Some(hearing) = self.hearings.get_mut(&group).filter(|it| it.nonce == nonce) {
            hearing.answers.insert(from, it);
        }
    }

    pub(super) fn drop_needless(
        &mut self,
        host: &mut Host,
        shards: &mut Shards,
    ) -> Result<(), Stop> {
        self.hearings.retain(|it, _| self.closed.contains(it) && replica(shards, *it).is_none());
        let (store, written_off) = (&host.disk.store, host.witness.written_off());
        let may_cut = |group: &Group, hearing: &mut Hearing| {
            let (id, claims) = (group.id(), recorded(*group, host).claims);
            hearing.answers.retain(|node, _| !written_off.contains(node));
            (hearing.was_never_stable(host.id(), &claims, |node| written_off.contains(&node))
                || hearing.has_gone_on(&claims, store.last_index(id)))
                && !store.has_failed_reads()
                && store.wants().iter().any(|(of, want)| {
                    *of == id
                        && want.entries().contains(&hearing.index)
                        && !store.may_salvage(id, want)
                })
        };
        for (group, Hearing { index, .. }) in Vec::from_iter(self.hearings.extract_if(.., may_cut))
        {
            tracing::warn!(
                shard = group.shard,
                index,
                "the shard does not need this replica's log from a damaged entry on; dropping that part"
            );
            host.disk.store.set_aside(group.id())?;
            host.disk.store.truncate(group.id(), index);
            self.open_closed(host, shards)?;
        }
        Ok(())
    }
}
