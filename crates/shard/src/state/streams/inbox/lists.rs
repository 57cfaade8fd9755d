//! The lists of a page of notices: how things stand for new streams, and what slow ones are owed.
//!
//! A committee outside the scope costs one look, whatever it holds.

use super::{BYTES_PER_WEIGHT, Line, PAGE_WEIGHT, What, Withholding, keys_of};
use crate::state::decision::Decision;
use crate::state::{ProposalState, Serial, ShardState, Slot};
use foldhash::{HashMap, HashSet};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::ledger::Record;
use quorate_protocol::reply::{Change, Outcome};
use quorate_protocol::stream::{BacklogQuery, Owed, Place};
use quorate_protocol::{Name, Prefixes, Refusal};
use std::ops::ControlFlow::{self, Break, Continue};

/// Looking at this many items or seats weighs 1, whether or not any is told of.
const LOOKS_PER_WEIGHT: usize = 32;
/// A committee's turn takes at least this part of its stream's bytes, so that turns stay worth a read.
const MOST_TURNS: usize = 8;

type Keys<'a> = HashSet<&'a PublicKey>;

/// The answer to one [`BacklogQuery`], before its payloads are read.
pub(super) struct Plan {
    pub stretches: Vec<PlannedStretch>,
    pub bytes: usize,
    pub bytes_per_turn: usize,
}

pub(super) struct PlannedStretch {
    /// The lines, each with what is owed before it is told.
    pub lines: Vec<(Owed, Line)>,
    pub rest: Owed,
}

pub(super) struct Lists<'a> {
    state: &'a ShardState,
    scope: &'a Prefixes,
    withholding: &'a mut Withholding,
    looks: usize,
    /// The list that is being made ends at this many.
    most_looks: usize,
    /// How much of the ledger the lists reveal by what they leave out.
    reveals: u64,
}

impl<'a> Lists<'a> {
    pub fn new(
        state: &'a ShardState,
        scope: &'a Prefixes,
        withholding: &'a mut Withholding,
    ) -> Self {
        Self { state, scope, withholding, looks: 0, most_looks: 0, reveals: 0 }
    }

    pub fn reveals(&self) -> u64 {
        self.reveals
    }

    pub fn looks(&self) -> usize {
        self.looks
    }

    fn allow(&mut self, weight: usize) {
        self.most_looks = self.looks + weight * LOOKS_PER_WEIGHT;
    }

    fn is_full(&self) -> bool {
        self.looks >= self.most_looks
    }

    fn weigh(&mut self, line: Line) -> Line {
        self.looks += LOOKS_PER_WEIGHT * line.weight();
        line
    }

    /// The live epochs of `keys`, and the committees in which a decision or proposal may await them.
    pub fn standing(
        &mut self,
        keys: &[PublicKey],
        from: Place,
    ) -> Result<(Vec<Line>, Option<Place>), Refusal> {
        let (keys, mut lines) = (Keys::from_iter(keys), Vec::new());
        let first = match from {
            Place::Committees { slot } => match self.committees(&keys, slot, &mut lines) {
                Break(slot) => return Ok((lines, Some(Place::Committees { slot }))),
                Continue(()) => 0,
            },
            Place::Proposals { serial } => {
                self.allow(PAGE_WEIGHT);
                serial
            }
        };
        let unwitnessed = self.unwitnessed_epochs();
        for (serial, proposal) in self.state.saved.proposals.range(Serial(first)..) {
            if self.is_full() {
                return Ok((lines, Some(Place::Proposals { serial: serial.0 })));
            }
            let (committee, to) = (proposal.parent.committee(), self.concerned(&keys, proposal));
            lines.extend(self.debt(committee, Owed::proposals_from(serial.0), to));
            if let Some(&position) = unwitnessed.get(&proposal.next.hash()) {
                lines.extend(self.unwitnessed_rotation(&keys, proposal, position));
            }
        }
        self.withheld_rotations(&keys, &mut lines)?;
        Ok((lines, None))
    }

    /// The epochs that may not be witnessed, each with its position in the ledger. Their proposals stay in the state
    /// for as long.
    fn unwitnessed_epochs(&self) -> HashMap<Hash, u64> {
        let epochs =
            self.state.saved.ledger.tail.iter().filter_map(|(head, record)| match record {
                Record::Link(link) => Some((link.epoch().hash(), head.length)),
                _ => None,
            });
        epochs.collect()
    }

    /// A key that it removes has no line in the list, which would reveal the rotation.
    /// So the page waits for the fleet, or in a stall the key is owed the live epoch.
    fn unwitnessed_rotation(
        &mut self,
        keys: &Keys,
        proposal: &ProposalState,
        position: u64,
    ) -> Option<Line> {
        let (committee, to) =
            (proposal.parent.committee(), self.among(keys, proposal.parent.keys()));
        if to.is_empty() || !self.scope.covers(&committee) {
            None
        } else if self.withholding.lets_list(committee, position) {
            self.reveals = self.reveals.max(position);
            None
        } else {
            self.debt(committee, Owed::EPOCH, to)
        }
    }

    /// Withheld rotations will come as news, and may be older than the streams. So the streams are owed the live epoch
    /// instead.
    fn withheld_rotations(&mut self, keys: &Keys, lines: &mut Vec<Line>) -> Result<(), Refusal> {
        let (state, withheld) = (self.state, self.withholding.withheld());
        let Some(sequence) = withheld.iter().map(|it| it.after).min() else { return Ok(()) };
        for (cursor, event) in state.events_after(state.cursor_at(sequence)?)? {
            self.looks += 1;
            let name = event.epoch.committee();
            if matches!(event.change, Change::EpochActivated)
                && let Ok(at) = withheld.binary_search_by_key(&name, |it| it.committee)
                && cursor.sequence > withheld[at].after
            {
                let to = self.among(keys, event.keys());
                lines.extend(self.debt(name, Owed::EPOCH, to));
            }
        }
        Ok(())
    }

    /// Breaks off with the slot at which the page was full.
    fn committees(&mut self, keys: &Keys, first: u32, lines: &mut Vec<Line>) -> ControlFlow<u32> {
        let state = self.state;
        let seats = keys.iter().flat_map(|key| state.seating.of(key)).inspect(|_| self.looks += 1);
        let mut slots = Vec::from_iter(seats.filter(|slot| slot.0 >= first));
        slots.sort_unstable();
        slots.dedup();
        self.allow(PAGE_WEIGHT);
        for slot in slots {
            if self.is_full() {
                return Break(slot.0);
            }
            self.looks += 1;
            let committee = state.committee(slot);
            let (live, name) = (&committee.live().epoch, committee.live().epoch.committee());
            if !self.scope.covers(&name) {
                continue;
            }
            let seated = self.among(keys, live.keys());
            if !seated.is_empty() && self.may_list(slot) {
                lines.push(self.weigh(Line::epoch(live)));
            } else {
                // With the decisions that open before the node knows whom they concern.
                lines.extend(self.debt(name, Owed::ALL, seated));
            }
            let captured = committee.epochs.iter().filter(|kept| kept.holders > 0);
            let to = self.among(keys, captured.flat_map(|kept| kept.epoch.keys()));
            lines.extend(self.debt(name, Owed::decisions_from(0), to));
        }
        Continue(())
    }

    fn may_list(&mut self, slot: Slot) -> bool {
        let live = self.state.committee(slot).live();
        self.withholding.lets_list(live.epoch.committee(), live.ledger_position)
    }

    fn debt(&mut self, committee: Name, owed: Owed, to: Vec<PublicKey>) -> Option<Line> {
        (!to.is_empty()).then(|| self.weigh(Line { committee, what: What::Debt, owed, to }))
    }

    /// Those of `all` that are in `keys`, once each.
    fn among<'k>(
        &mut self,
        keys: &Keys,
        all: impl Iterator<Item = &'k PublicKey>,
    ) -> Vec<PublicKey> {
        let found = all.inspect(|_| self.looks += 1).filter(|key| keys.contains(key));
        Vec::from_iter(HashSet::from_iter(found.copied()))
    }

    fn concerned(&mut self, keys: &Keys, proposal: &ProposalState) -> Vec<PublicKey> {
        self.looks += 1;
        if proposal.outcome == Outcome::Open && self.scope.covers(&proposal.parent.committee()) {
            self.among(keys, keys_of(proposal))
        } else {
            Vec::new()
        }
    }

    /// Plans for as many of the queries as a page has room for.
    pub fn backlogs(&mut self, queries: &[BacklogQuery]) -> Vec<Plan> {
        let page_ends = self.looks + PAGE_WEIGHT * LOOKS_PER_WEIGHT;
        let mut plans = Vec::new();
        for BacklogQuery { keys, committees, bytes } in queries {
            if self.looks >= page_ends {
                break;
            }
            let (keys, bytes) = (Keys::from_iter(keys), BYTES_PER_WEIGHT.max(*bytes as usize));
            let bytes_per_turn = bytes / committees.len().clamp(1, MOST_TURNS);
            let mut plan = Plan { stretches: Vec::new(), bytes, bytes_per_turn };
            for (name, owed) in committees {
                self.allow(bytes_per_turn.div_ceil(BYTES_PER_WEIGHT).min(PAGE_WEIGHT));
                let mut stretch = PlannedStretch { lines: Vec::new(), rest: *owed };
                let slot = self.state.slot_of(*name).ok().filter(|_| self.scope.covers(name));
                if slot.is_none_or(|slot| self.fill(&keys, slot, &mut stretch).is_continue()) {
                    stretch.rest = Owed::NOTHING;
                }
                plan.stretches.push(stretch);
                if self.looks >= page_ends {
                    break;
                }
            }
            self.looks += keys.len();
            plans.push(plan);
        }
        plans
    }

    /// Breaks off if the committee's turn ends before its list does, or if it is withheld.
    fn fill(&mut self, keys: &Keys, slot: Slot, stretch: &mut PlannedStretch) -> ControlFlow<()> {
        if !self.may_list(slot) {
            return Break(());
        }
        let (state, PlannedStretch { lines, rest }) = (self.state, stretch);
        let committee = state.committee(slot);
        let live = &committee.live().epoch;
        if rest.epoch {
            lines.push((*rest, self.weigh(Line::epoch(live))));
            rest.epoch = false;
        }
        if let Some(first) = rest.proposals {
            for serial in &committee.rivals[committee.rivals.partition_point(|it| it.0 < first)..] {
                rest.proposals = Some(serial.0);
                self.go_on()?;
                let proposal = &state.saved.proposals[serial];
                if !self.concerned(keys, proposal).is_empty() {
                    lines.push((*rest, self.weigh(Line::proposal(*serial, proposal, Vec::new()))));
                }
            }
            rest.proposals = None;
        }
        let Some(first) = rest.decisions else { return Continue(()) };
        for (serial, decision) in state.decisions.opened_from(slot, Serial(first)) {
            rest.decisions = Some(serial.0);
            self.go_on()?;
            self.looks += 1;
            if let Some(decision) = decision.filter(|it| self.awaits(keys, it)) {
                lines.push((*rest, self.weigh(state.invitation(live.committee(), decision))));
            }
        }
        Continue(())
    }

    fn go_on(&self) -> ControlFlow<()> {
        if self.is_full() { Break(()) } else { Continue(()) }
    }

    fn awaits(&mut self, keys: &Keys, decision: &Decision) -> bool {
        let captured = self.state.captured_by(decision);
        let mut seats = (0..).zip(captured.members());
        decision.outcome == Outcome::Open
            && seats.any(|(seat, member)| {
                self.looks += 1;
                keys.contains(&member.key) && decision.awaits(captured, seat)
            })
    }
}
