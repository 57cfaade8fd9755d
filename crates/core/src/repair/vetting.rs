//! Decides whether a segment that the store withholds is of this node's own log.
//!
//! Two logs that agree on one entry agree on all before it. So a group's last entry in a segment stands
//! for all its entries there. It is nearly always judged by what else this disk holds: the terms that
//! the checkpoint lists, or the entry after it.
//!
//! But an election can follow anything, and a checkpoint lists only its last 64 terms. Then the other
//! replicas are asked, and the entry passes once all have answered and none contradicts it. Their word
//! never condemns a segment. Replicas copy from each other, so all four may have one foreign entry, and
//! this node the last true one. A segment that they dispute, or have all lost, stays withheld and as it is,
//! unless they say that its entries have expired.
//!
//! They do settle a *rivalry*. The segments that end a log pass unproved, so if they do not go on from the one
//! before, the disk shows that one side is foreign, and not which.

use super::errand::Verdict::Trimmed;
use super::last_resort::outlive;
use super::{ask, holders, is_left_behind, replica};
use crate::host::Host;
use crate::shard::{Group, Shards, may_have_old_restore};
use crate::{LOG_DIR, Stop, format};
use bytes::Bytes;
use quorate_consensus::{Entry, Index, Payload, Summary};
use quorate_planted::planted;
use quorate_protocol::NodeId;
use quorate_shard::summary_of;
use quorate_store::{Disk, FileName, GroupId, Options, Recovered, Seam, Store, Supply, Want};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// How many segments are judged in a tick. Each costs a few reads on the core's thread, which may have to seek.
const JUDGED_PER_TICK: usize = 8;
/// The first question may be sent before any link is up.
const FIRST_REST_MS: u64 = 250;
const LONGEST_REST_MS: u64 = 2000;
/// The nodes of a fleet are not all started at once, and a peer may still be judging its own file.
const REPORT_EVERY_MS: u64 = 30_000;

#[derive(Default)]
pub(crate) struct Vetting {
    /// The summary of each group's newest checkpoint at the start.
    summaries: BTreeMap<GroupId, Summary>,
    /// The questions to peers, by segment and group.
    polls: BTreeMap<(u64, GroupId), Poll>,
    /// For one segment of a group, all the later ones, if they have passed only because they end the log.
    unproved_ends: BTreeMap<(u64, GroupId), Vec<u64>>,
    report_at: Option<u64>,
}

struct Poll {
    seam: Seam,
    due: u64,
    rest_ms: u64,
    /// Each holder's latest answer. One that agreed may trim the entry before the last has answered, so its word then
    /// stands, unless any holder has ever contradicted it.
    answers: BTreeMap<NodeId, Option<Answer>>,
    was_disputed: bool,
    /// A holder has said that the entries before this one have expired.
    expired_before: Index,
    /// The holders that have the last entry, and another next one.
    with_another_next: BTreeSet<NodeId>,
    /// The checkpoint covers the entry, or a peer has the next. So it is no tail that consensus will cut.
    is_settled: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Answer {
    Agrees,
    Contradicts,
    CannotTell,
}

#[derive(PartialEq)]
enum Rival {
    Earlier,
    End,
}

#[derive(Debug, PartialEq)]
enum Verdict {
    Own,
    Foreign,
    Open,
}

/// Opens the shards' store, which withholds each segment that may be a peer's.
pub(crate) fn open_store(
    disk: &Arc<dyn Disk>,
    options: Options,
    settings: &quorate_shard::Settings,
) -> Result<(Store, Recovered), Stop> {
    let mut opened = Store::open(disk.clone(), LOG_DIR, options.clone())?;
    // Release 0.4.0 gave the same numbers to all the nodes that it restored.
    if may_have_old_restore(&opened.0, &opened.1, settings) {
        drop(opened);
        Store::doubt(&**disk, LOG_DIR)?;
        opened = Store::open(disk.clone(), LOG_DIR, options)?;
    }
    opened.0.withhold()?;
    Ok(opened)
}

impl Vetting {
    /// Gives every verdict that needs no peer. The newest segment comes first, and vouches for the one before.
    pub fn begin(store: &mut Store, recovered: &Recovered) -> Result<Self, Stop> {
        let mut this = Self::default();
        for (&id, found) in recovered.groups.iter().filter(|(id, _)| store.withholds(**id)) {
            let summary = found.checkpoint.as_ref().map(|it| summary_of(&it.bytes));
            this.summaries.extend(summary.transpose()?.map(|it| (id, it)));
        }
        for (segment, id) in Vec::from_iter(store.withheld().rev()) {
            this.judge_alone(store, segment, id)?;
        }
        Ok(this)
    }

    /// Returns the seam, unless the entries can now be read.
    fn judge_alone(
        &mut self,
        store: &mut Store,
        segment: u64,
        id: GroupId,
    ) -> Result<Option<Seam>, Stop> {
        let seam = store.seam(segment, id)?;
        let verdict = match &seam {
            Seam::Unused => Verdict::Own,
            Seam::Unreadable => Verdict::Open,
            Seam::At { last, next, .. } => {
                let next = next.as_deref().map(format::decode).transpose()?.map(|it| it.0);
                let (summary, end) = (self.summaries.get(&id), store.last_index(id));
                let last: Entry = format::decode(last)?.0;
                let verdict = judge(&last, next.as_ref(), summary, end);
                let is_unlisted = judge(&last, None, summary, Index::MAX) == Verdict::Open;
                let is_rivalry = is_unlisted && verdict == Verdict::Foreign;
                if is_rivalry && self.unproved_ends.contains_key(&(segment, id)) {
                    return Ok(Some(seam));
                }
                let mut ends = self.unproved_ends.remove(&(segment, id)).unwrap_or_default();
                if is_unlisted && verdict == Verdict::Own && (last.index == end || !ends.is_empty())
                {
                    ends.push(segment);
                    let before = store.withheld().rev().find(|it| it.1 == id && it.0 < segment);
                    self.unproved_ends.extend(before.map(|it| (it, ends)));
                }
                verdict
            }
        };
        match verdict {
            Verdict::Own => store.vouch(segment, id),
            Verdict::Open => return Ok(Some(seam)),
            Verdict::Foreign => {
                disown(store, segment);
                return Ok(Some(Seam::Unreadable));
            }
        }
        Ok(None)
    }

    /// Says whether more entries can be read than before.
    pub(super) fn tick(&mut self, host: &mut Host, shards: &Shards) -> Result<bool, Stop> {
        let (now, mut has_vouched) = (host.clock(), false);
        let is_due = |key: &_| self.polls.get(key).is_none_or(|poll| poll.due <= now);
        let due = host.disk.store.withheld().rev().filter(is_due).take(JUDGED_PER_TICK);
        for key @ (segment, id) in Vec::from_iter(due) {
            let last_round = self.polls.remove(&key);
            if let Some(seam) = self.judge_alone(&mut host.disk.store, segment, id)? {
                // Who has agreed still counts once the next entry can be read. A rivalry is about that entry.
                let is_rivalry = self.unproved_ends.contains_key(&key);
                let mut poll = match last_round {
                    Some(poll) if poll.seam == seam => poll,
                    Some(poll) if !is_rivalry && has_gained_next(&poll.seam, &seam) => {
                        Poll { seam, ..poll }
                    }
                    _ => Poll::of(seam),
                };
                let covered = self.summaries.get(&id).map_or(0, |it| it.index);
                poll.is_settled |= matches!(poll.seam, Seam::At { index, .. } if index <= covered);
                let passes = poll.passes_or_asks(host, shards, Group::from_id(id))?;
                if let Some(loser) = poll.loser(passes)
                    && let Some(ends) = self.unproved_ends.remove(&key)
                {
                    let foreign = if loser == Rival::End { ends } else { vec![segment] };
                    foreign.into_iter().for_each(|it| disown(&mut host.disk.store, it));
                    continue;
                } else if !passes {
                    poll.drop_if_expired(host, shards, Group::from_id(id))?;
                    // However many stay open, the older ones get their turn.
                    let longest_ms = LONGEST_REST_MS.max(FIRST_REST_MS * self.polls.len() as u64);
                    poll.rest_ms = (2 * poll.rest_ms).clamp(FIRST_REST_MS, longest_ms);
                    poll.due = now + poll.rest_ms;
                    self.polls.insert(key, poll);
                    continue;
                }
                host.disk.store.vouch(segment, id);
            }
            has_vouched = true;
        }
        self.report(now);
        Ok(has_vouched)
    }

    pub(super) fn hear(
        &mut self,
        from: NodeId,
        (group, want): (Group, &Want),
        supply: &Supply,
        expired_before: Index,
    ) {
        for (_, poll) in self.polls.iter_mut().filter(|((_, id), _)| *id == group.id()) {
            if let Seam::At { index, last, next } = &poll.seam
                && *want == question(*index)
                && let Some(answer) = poll.answers.get_mut(&from)
            {
                let latest = compare(last, next.as_ref(), supply);
                poll.expired_before = poll.expired_before.max(expired_before);
                poll.was_disputed |= latest == Answer::Contradicts;
                let has_lost_it = (*answer, latest) == (Some(Answer::Agrees), Answer::CannotTell);
                if poll.was_disputed || !has_lost_it {
                    *answer = Some(latest);
                }
                if let (Supply::Entries(entries), Some(own)) = (supply, next)
                    && let [theirs, after] = &entries[..]
                {
                    poll.is_settled |= after == own;
                    if theirs == last && !after.is_empty() && after != own {
                        poll.with_another_next.insert(from);
                    }
                }
            }
        }
    }

    fn report(&mut self, now: u64) {
        if self.polls.is_empty() || now < *self.report_at.get_or_insert(now + REPORT_EVERY_MS) {
            return;
        }
        self.report_at = None;
        let mut silent = BTreeMap::new();
        for (&(segment, id), poll) in &self.polls {
            let (file, shard) = (FileName::Segment(segment), Group::from_id(id).shard);
            let nodes = Vec::from_iter(poll.who(Some(Answer::Contradicts)));
            silent.extend(poll.who(None).map(|node| (node, shard)));
            if !nodes.is_empty() {
                tracing::error!(
                    shard, %file, ?nodes,
                    "these nodes have other entries than this segment of the log, so it is not read. \
                     It may be the sound one: delete nothing. Find the node to which a peer's segment \
                     was copied, stop it, and move that file and its twin out of `log`"
                );
            } else if poll.is_last_copy() {
                tracing::error!(
                    shard, %file,
                    "no other replica still has the end of this segment of the log, so it is not read. \
                     It is the last copy: delete nothing. If nobody ever copied a file to this node's `log`, \
                     stop the node, remove `log/unvetted` if it exists, and create the empty file `log/vetted`"
                );
            }
        }
        for (node, shard) in silent {
            tracing::warn!(
                shard,
                node,
                "some old entries are not read until this node confirms them, or is written off"
            );
        }
    }
}

impl Poll {
    fn of(seam: Seam) -> Self {
        Self {
            seam,
            due: 0,
            rest_ms: 0,
            answers: BTreeMap::new(),
            was_disputed: false,
            expired_before: 0,
            with_another_next: BTreeSet::new(),
            is_settled: false,
        }
    }

    /// Whether all the other replicas have lost the entry. Only the operator can then know whose this one is.
    fn is_last_copy(&self) -> bool {
        let cannot_tell = self.who(Some(Answer::CannotTell)).count();
        self.is_settled && cannot_tell > 0 && cannot_tell == self.answers.len()
    }

    /// A last copy of what has expired needs no verdict. The segment is unused once the log begins after it.
    fn drop_if_expired(&self, host: &mut Host, shards: &Shards, group: Group) -> Result<(), Stop> {
        if let (Seam::At { index, .. }, Some(local)) = (&self.seam, replica(shards, group))
            && self.is_last_copy()
            && !planted!("expired-segment-awaits-a-verdict")
        {
            let last = Want::Entries { from: *index, until: index + 1 };
            outlive(host, local, &last, Trimmed(self.expired_before))?;
        }
        Ok(())
    }

    /// Which rival is foreign, once that is settled. The end loses only if every holder has answered,
    /// and all that have the entry before it go on otherwise.
    fn loser(&self, passes: bool) -> Option<Rival> {
        let agreeing = BTreeSet::from_iter(self.who(Some(Answer::Agrees)));
        match passes {
            true if !agreeing.is_empty() && agreeing.is_subset(&self.with_another_next) => {
                Some(Rival::End)
            }
            true => Some(Rival::Earlier),
            false => self.who(Some(Answer::Contradicts)).next().map(|_| Rival::Earlier),
        }
    }

    fn who(&self, answer: Option<Answer>) -> impl Iterator<Item = NodeId> {
        self.answers.iter().filter(move |it| *it.1 == answer).map(|it| *it.0)
    }

    fn passes_or_asks(
        &mut self,
        host: &mut Host,
        shards: &Shards,
        group: Group,
    ) -> Result<bool, Stop> {
        if is_left_behind(host, shards, group) {
            return Ok(true);
        }
        let Seam::At { index, .. } = self.seam else { return Ok(false) };
        let with_answer = |node| (node, self.answers.get(&node).copied().flatten());
        self.answers = holders(host, shards, group).into_iter().map(with_answer).collect();
        let any = |answer| self.who(answer).next().is_some();
        // An old ledger may name only nodes that the shard has left. But the witness may not become
        // sure until this replica has started.
        let has_started = shards.get(&group.shard).is_some_and(|it| it.group() == group);
        let knows_holders = any(Some(Answer::Agrees)) || host.witness_is_sure() || !has_started;
        if knows_holders && !self.is_last_copy() && !any(None) && !any(Some(Answer::Contradicts)) {
            return Ok(true);
        }
        for &node in self.answers.keys() {
            ask(host, shards, node, group, question(index))?;
        }
        Ok(false)
    }
}

fn has_gained_next(before: &Seam, now: &Seam) -> bool {
    matches!((before, now), (Seam::At { last, next: None, .. }, Seam::At { last: same, .. }) if last == same)
}

fn disown(store: &mut Store, segment: u64) {
    let file = FileName::Segment(segment);
    tracing::warn!(%file, "a segment of the log is another node's, and will be set aside");
    store.disown(segment);
}

/// A lender answers this even from a segment that it withholds itself.
fn question(index: Index) -> Want {
    Want::AnyOf { from: index, until: index + 2 }
}

/// Whether `last` is of the log that holds `next` and the checkpoint with this `summary`, and ends at `end`.
fn judge(last: &Entry, next: Option<&Entry>, summary: Option<&Summary>, end: Index) -> Verdict {
    let listed = summary.filter(|it| last.index <= it.index);
    let first_of_term = listed.and_then(|it| it.terms.iter().rfind(|it| it.index <= last.index));
    let is_own = match (first_of_term, next) {
        (Some(first), _) => first.term == last.term,
        // In one log, the term rises at a leader's first entry and nowhere else.
        (_, Some(&Entry { term, payload: Payload::Elected { .. }, .. })) if term > last.term => {
            return Verdict::Open;
        }
        (_, Some(next)) => next.term == last.term,
        // Consensus compares the end of a log with the leader's, and cuts what does not match.
        (_, None) if last.index == end => true,
        (_, None) => return Verdict::Open,
    };
    if is_own { Verdict::Own } else { Verdict::Foreign }
}

/// A peer with no next entry, or with another, may only have a tail that it has yet to cut.
fn compare(last: &Bytes, next: Option<&Bytes>, supply: &Supply) -> Answer {
    let Supply::Entries(entries) = supply else { return Answer::CannotTell };
    match &entries[..] {
        [theirs, ..] if theirs == last => Answer::Agrees,
        [_, after] if next.is_some_and(|own| own != after) => Answer::CannotTell,
        _ if entries.iter().any(Bytes::is_empty) => Answer::CannotTell,
        _ => Answer::Contradicts,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_consensus::{Election, Membership};

    fn marker(term: u64, index: Index) -> Entry {
        Entry { term, index, payload: Payload::Marker }
    }

    fn elected(term: u64, index: Index) -> Entry {
        let (election, membership) = (Election::Ordinary, Membership::founding([0]));
        Entry { term, index, payload: Payload::Elected { election, membership } }
    }

    #[test]
    fn an_entry_of_a_deposed_leader_cannot_precede_one_in_the_middle_of_a_term() {
        assert_eq!(judge(&marker(4, 8), Some(&marker(5, 9)), None, 20), Verdict::Foreign);
        assert_eq!(judge(&marker(5, 8), Some(&marker(5, 9)), None, 20), Verdict::Own);
    }

    #[test]
    fn before_an_election_or_damage_only_a_checkpoint_that_lists_the_term_can_tell() {
        let mut summary = Summary::default();
        [elected(5, 8), elected(6, 9)].iter().for_each(|entry| summary.extend(entry));
        for (term, index, verdict) in [
            (4, 7, Verdict::Open),
            (4, 8, Verdict::Foreign),
            (5, 8, Verdict::Own),
            (6, 10, Verdict::Open),
        ] {
            for next in [Some(&elected(7, index + 1)), None] {
                assert_eq!(judge(&marker(term, index), next, Some(&summary), 20), verdict);
            }
        }
    }

    #[test]
    fn only_a_peer_whose_log_goes_on_like_this_one_contradicts_it() {
        for (theirs, answer) in [
            (["last", ""], Answer::Agrees),
            (["other", "next"], Answer::Contradicts),
            (["other", "tail"], Answer::CannotTell),
            (["other", ""], Answer::CannotTell),
            (["", "next"], Answer::CannotTell),
        ] {
            let supply = Supply::Entries(theirs.map(Bytes::from).into());
            assert!(compare(&"last".into(), Some(&"next".into()), &supply) == answer, "{theirs:?}");
        }
    }
}
