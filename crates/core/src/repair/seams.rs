//! Has the other replicas vouch for a segment when nothing on this disk can.
//!
//! Stores of early releases shared their file numbers, so such a segment may be a peer's, and end in
//! entries that the peer later cut. Two logs that agree on one entry agree on all before it. So one
//! question for each group covers the whole segment: the terms of its last entry, and of the one after.
//!
//! All the others must differ, and at least two. The foreign file may be on any one's disk, and refills
//! may have copied it from there to most. A replica with another next entry has no say: it may have
//! been rolled back, and this node may have the last copy of the truth.
//! A segment that nobody can judge stays as it is.

use super::{ask, holders, is_left_behind};
use crate::Stop;
use crate::format::term_of;
use crate::host::Host;
use crate::shard::{Group, Shards};
use quorate_protocol::NodeId;
use quorate_store::{Supply, Want};
use std::collections::BTreeMap;

/// Each costs two reads on the core's thread, which may have to seek.
const ASKED_PER_TICK: usize = 2;
/// The first question may be sent before any link is up.
const FIRST_REST_MS: u64 = 500;
/// The others may have dropped the entries for good.
const LONGEST_REST_MS: u64 = 60_000;

/// By group, and by the index of its last entry in the segment.
#[derive(Default)]
pub(super) struct Seams(BTreeMap<(Group, u64), Poll>);

#[derive(Default)]
struct Poll {
    due: u64,
    rest_ms: u64,
    /// Of the entry and the next, as they read here.
    terms: [u64; 2],
    /// Whether each of the other replicas agrees, once it has said.
    answers: BTreeMap<NodeId, Option<bool>>,
}

impl Seams {
    pub fn tick(&mut self, host: &mut Host, shards: &Shards) -> Result<(), Stop> {
        for (id, index) in host.disk.store.take_unvouched()? {
            self.0.entry((Group::from_id(id), index)).or_default();
        }
        let now = host.clock();
        let due = self.0.extract_if(.., |_, poll| poll.due <= now).take(ASKED_PER_TICK);
        for ((group, index), last) in Vec::from_iter(due) {
            let store = &host.disk.store;
            let kept = store.first_index(group.id())..=store.last_index(group.id());
            if !kept.contains(&index) || is_left_behind(host, shards, group) {
                continue;
            }
            let rest_ms = (2 * last.rest_ms).clamp(FIRST_REST_MS, LONGEST_REST_MS);
            let mut poll = Poll { due: now + rest_ms, rest_ms, ..Poll::default() };
            let term =
                |at| term_of(&kept.contains(&at).then(|| store.entry(group.id(), at))?.ok()?);
            if let Some(terms) = term(index).zip(term(index + 1)) {
                poll.terms = terms.into();
                for node in holders(host, shards, group) {
                    ask(host, shards, node, group, Want::AnyOf { from: index, until: index + 2 })?;
                    poll.answers.insert(node, None);
                }
            }
            self.0.insert((group, index), poll);
        }
        Ok(())
    }

    pub fn hear(
        &mut self,
        host: &mut Host,
        from: NodeId,
        group: Group,
        want: &Want,
        supply: &Supply,
    ) {
        let index = want.entries().start;
        if let Some(Poll { terms, answers, .. }) = self.0.get_mut(&(group, index))
            && let Some(answer) = answers.get_mut(&from)
            && let Supply::Entries(entries) = supply
            && let [last, next, ..] = &entries[..]
            && term_of(next) == Some(terms[1])
        {
            *answer = term_of(last).map(|it| it == terms[0]);
            let is_vouched_for = *answer == Some(true);
            let is_foreign = answers.len() > 1 && answers.values().all(|it| *it == Some(false));
            if is_foreign || is_vouched_for {
                self.0.remove(&(group, index));
            }
            if is_foreign {
                tracing::warn!(group.shard, index, "a segment of the log is another node's");
                host.disk.store.disown_unvouched(group.id(), index);
            }
        }
    }
}
