//! Pages of decisions and proposals.

use super::checkpoint::Item;
use super::past::{ReadAhead, decode};
use super::{ArchiveReader, Decision, Novelty, ProposalState, ShardState, Slot};
use quorate_crypto::Hash;
use quorate_protocol::reply::{Gap, Items, Outcome};
use quorate_protocol::{Choice, Epoch, Failure, Id, MAX_PAGE_SEATS, Name, Reply, Topic};
use std::borrow::Cow;
use std::collections::{BTreeMap, btree_map::Entry};
use std::sync::Arc;

fn order(id: &Id) -> (u64, Hash) {
    (id.stamp(), id.hash())
}

impl Item<'_> {
    fn id(&self) -> &Id {
        match self {
            Self::Decision(decision) => &decision.id,
            Self::Proposal(rotation) => &rotation.id,
        }
    }
}

impl ShardState {
    pub(super) fn pending(
        &self,
        topic: &Topic,
        after: Option<Id>,
        limit: u32,
    ) -> Result<Reply, Failure> {
        let is_open = |outcome| outcome == Outcome::Open;
        let items = match topic {
            Topic::Committee(name) => {
                let slot = self.slot_of(*name)?;
                self.resident(
                    |it| it.slot == slot && is_open(it.outcome),
                    |it| it.slot == slot && is_open(it.outcome),
                )
            }
            Topic::Inbox { key, .. } => {
                let seated = |epoch: &Arc<Epoch>| epoch.member(key).is_some();
                let concerned: Vec<_> =
                    self.saved.committees.iter().map(|it| it.epochs().any(seated)).collect();
                let awaits = |decision: &Decision| {
                    let captured = self.captured_by(decision);
                    let novelty = captured.seat_of(key).map(|seat| {
                        decision.check_seat(seat, captured.weight_of(key) as u16, Choice::Approve)
                    });
                    novelty == Some(Ok(Novelty::New))
                };
                self.resident(
                    |it| concerned[it.slot as usize] && is_open(it.outcome) && awaits(it),
                    |it| {
                        is_open(it.outcome)
                            && it.check_key(key, Choice::Approve) == Ok(Novelty::New)
                    },
                )
            }
        };
        self.page(items, after, limit, Vec::new(), |decision| {
            Ok(self.committee(decision.slot).pinned(decision.epoch).epoch.clone())
        })
    }

    pub(super) fn history(
        &self,
        name: Name,
        after: Option<Id>,
        limit: u32,
        past: &impl ArchiveReader,
    ) -> Result<Reply, Failure> {
        let slot: Slot = self.slot_of(name)?;
        let mut items = self.resident(|it| it.slot == slot, |it| it.slot == slot);
        for record in past.archived_after(slot, after.as_ref(), limit as usize + 1)? {
            items.push(decode(past, &record)?);
        }
        let mut epochs: BTreeMap<_, _> =
            self.committee(slot).epochs().map(|it| (it.number(), it.clone())).collect();
        let mut witnessed = ReadAhead::new(past, name);
        self.page(items, after, limit, self.gaps(past), |decision| {
            match epochs.entry(decision.epoch) {
                Entry::Occupied(known) => Ok(known.get().clone()),
                Entry::Vacant(place) => {
                    Ok(place.insert(witnessed.link(decision.epoch)?.epoch().clone()).clone())
                }
            }
        })
    }

    fn resident(
        &self,
        decision: impl Fn(&Decision) -> bool,
        proposal: impl Fn(&ProposalState) -> bool,
    ) -> Vec<Item<'_>> {
        let decisions = self.saved.decisions.iter().filter(|it| decision(it)).map(Cow::Borrowed);
        let proposals = self.saved.proposals.values().filter(|it| proposal(it)).map(Cow::Borrowed);
        decisions.map(Item::Decision).chain(proposals.map(Item::Proposal)).collect()
    }

    fn page(
        &self,
        mut items: Vec<Item<'_>>,
        after: Option<Id>,
        limit: u32,
        gaps: Vec<Gap>,
        mut captured_by: impl FnMut(&Decision) -> Result<Arc<Epoch>, Failure>,
    ) -> Result<Reply, Failure> {
        items.retain(|item| Some(order(item.id())) > after.as_ref().map(order));
        items.sort_unstable_by_key(|item| order(item.id()));
        let mut page = Items {
            decisions: Vec::new(),
            proposals: Vec::new(),
            next: None,
            cursor: self.cursor(),
            gaps,
        };
        let (mut last, mut seats) = (None, 0);
        for (count, item) in (0..).zip(&items) {
            if count == limit || seats >= MAX_PAGE_SEATS {
                page.next = last;
                break;
            }
            last = Some(*item.id());
            match item {
                Item::Decision(decision) => {
                    seats += decision.votes.iter().len();
                    page.decisions.push(decision.view(&*captured_by(decision)?));
                }
                Item::Proposal(rotation) => {
                    seats += rotation.next().members().len() + rotation.votes.len();
                    page.proposals.push(rotation.view());
                }
            }
        }
        Ok(Reply::Items(Box::new(page)))
    }
}
