//! Rotations that are witnessed first, and activated afterwards.
//!
//! Nothing may show an epoch until most of the fleet has stored it, which takes two synced waves. A busy
//! committee's opens and reads would all wait for those. So a routine rotation may be *sealed*: its link enters
//! the ledger, and all else of it is put off. The committee goes on under its old epoch, and only its proposals
//! stand still. Once the link is witnessed, the leader logs the activation.
//!
//! To activate early is always safe, since answers then wait at the gate as for any other link. So anything
//! that is not routine does that first, and no rule about reports, holds or recovery ever meets a seal.
//! `journal/fleet/seals.md` has the argument.

use super::batch::OpenEffect;
use super::{Command, Draft, Serial, ShardState, Slot};
use quorate_planted::planted;
use quorate_protocol::ledger::{Head, Record};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Clearance, Link, Millis, Name, Request, Subject, Vote};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// While the fleet is out of reach, a member who has been voted out can open for this long.
const LONGEST_SEAL_MS: Millis = 10_000;

#[derive(Default, Clone, Serialize, Deserialize)]
pub(super) struct Seals {
    sealed: BTreeMap<Slot, Seal>,
    /// The ledger has a [`Record::Sealing`].
    has_begun: bool,
    /// The position that the epochs wait for which the last election has activated.
    inherited_position: u64,
    /// The entry that is being applied has [`Command::MaySeal`].
    #[serde(skip)]
    is_allowed: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Seal {
    winner: Serial,
    /// The position of the rotation's link in the ledger.
    position: u64,
}

impl Seals {
    pub fn allow(&mut self) {
        self.is_allowed = true;
    }
}

impl Draft {
    /// How many decisions it may open.
    pub fn opens(&self) -> usize {
        self.batch.opens.len()
    }

    /// Activates the seals up to `length` before its other commands.
    pub fn activate(&mut self, length: u64) {
        self.batch.commands.insert(0, Command::Activate { length });
    }

    /// Lets the routine rotations that pass in this entry be sealed.
    pub fn allow_seals(&mut self) {
        let may_pass = |it| matches!(it, &Command::VoteOnProposal(_) | &Command::Enact { .. });
        if self.batch.commands.iter().any(may_pass) {
            self.batch.commands.insert(0, Command::MaySeal);
        }
    }
}

impl ShardState {
    /// Whether the log's level has seals.
    pub fn can_seal(&self) -> bool {
        self.rules().can_seal()
    }

    /// The position of the first sealed link past `length`.
    pub fn next_seal(&self, length: u64) -> Option<u64> {
        self.saved.seals.sealed.values().map(|it| it.position).filter(|at| *at > length).min()
    }

    /// Whether the record at `position` of the ledger is a sealed link.
    pub fn has_seal_at(&self, position: u64) -> bool {
        let Some(Record::Link(link)) = self.saved.ledger.record_at(position) else { return false };
        self.seal_of(link.epoch().committee()).is_some_and(|it| it.position == position)
    }

    /// The part of the ledger that has no seal, once those up to `length` are activated.
    pub fn active_head(&self, length: u64) -> Head {
        let ledger = &self.saved.ledger;
        let before =
            |position| ledger.head_at(position - 1).expect("no seal is marked as witnessed");
        self.next_seal(length).map_or(ledger.head(), before)
    }

    /// The position of the seal whose activation `request` must wait for.
    #[inline]
    pub fn seal_awaited_by(&self, request: &Request) -> Option<u64> {
        match request {
            Request::Propose(_)
            | Request::Enact(_)
            | Request::Vote(Vote { subject: Subject::Proposal, .. })
            | Request::Item { subject: Subject::Proposal, .. } => {
                self.seal_of(request.committee()?).map(|it| it.position)
            }
            _ => None,
        }
    }

    fn seal_of(&self, committee: Name) -> Option<Seal> {
        let sealed = Some(&self.saved.seals.sealed).filter(|it| !it.is_empty())?;
        sealed.get(self.slots.get(&committee)?).copied()
    }

    pub(super) fn is_sealed(&self, link: &Link) -> bool {
        let seal = self.seal_of(link.epoch().committee());
        seal.is_some_and(|it| self.sealed_link(it).epoch().number() == link.epoch().number())
    }

    /// A position that reveals all that is active.
    pub(super) fn last_active_change(&self) -> u64 {
        let last = self.saved.ledger.last_change(|at| self.has_seal_at(at));
        last.max(self.saved.seals.inherited_position)
    }

    fn sealed_link(&self, seal: Seal) -> &Arc<Link> {
        match self.saved.ledger.record_at(seal.position) {
            Some(Record::Link(link)) => link,
            _ => unreachable!("no seal is marked as witnessed"),
        }
    }

    /// Seals the link of a proposal that has passed, if it may be. No payment and no report can depend on when
    /// such a rotation takes effect, and no rival of it can execute by the clock.
    pub(super) fn seals(&mut self, winner: Serial, link: &Arc<Link>) -> bool {
        if !self.saved.seals.is_allowed {
            return false;
        }
        let state = &self.saved.proposals[&winner];
        let (slot, live, next) = (state.slot, &state.parent, link.epoch());
        let mut rivals = self.committee(slot).rivals.iter().map(|it| &self.saved.proposals[it]);
        let is_routine = live.committee() != Name::fleet()
            && !rivals.any(|it| it.outcome == Outcome::Open && it.delay_ms.is_some())
            && (planted!("seal-takes-a-freeze")
                || !live.config().frozen
                    && Clearance::is_unchanged(live, next)
                    && next.pardoned().is_none()
                    && state.suspects().is_empty()
                    && self.count_reports(live.committee()) == 0
                    && !self.is_revoking(slot));
        if is_routine {
            if !std::mem::replace(&mut self.saved.seals.has_begun, true) {
                self.saved.ledger.append(Record::Sealing);
            }
            let position = self.record_link(slot, link);
            self.saved.seals.sealed.insert(slot, Seal { winner, position });
        }
        is_routine
    }

    /// Activates the seals up to `length`, in the order of the ledger.
    pub(super) fn activate_up_to(&mut self, length: u64) {
        self.activate_seals(length, 0);
    }

    fn activate_seals(&mut self, length: u64, least_position: u64) {
        let sealed = self.saved.seals.sealed.iter().map(|(slot, it)| (it.position, *slot));
        for slot in BTreeMap::from_iter(sealed.filter(|it| it.0 <= length)).into_values() {
            self.activate_seal(slot, least_position);
        }
    }

    /// Puts the committee's sealed rotation into force. Returns whether the committee had one.
    pub(super) fn activate_seal(&mut self, slot: Slot, least_position: u64) -> bool {
        let Some(seal) = self.saved.seals.sealed.remove(&slot) else { return false };
        let link = self.sealed_link(seal).clone();
        self.finish_rotation(seal.winner, &link, seal.position.max(least_position));
        true
    }

    /// A new leader activates every seal, since the old one may have sent its mark.
    ///
    /// The old one may also have logged an open under the old epoch, in a tail that a rollback can bring back.
    /// If the new one reports that open under the new epoch, the ledger must prove that tail to be out of date.
    pub(super) fn inherit_seals(&mut self) {
        if self.saved.seals.sealed.is_empty() || planted!("seal-outlives-an-election") {
            return;
        }
        if !planted!("seal-is-inherited-without-a-mark") {
            self.saved.seals.inherited_position = self.saved.ledger.owe_mark_of_term();
        }
        self.activate_seals(u64::MAX, self.saved.seals.inherited_position);
        self.skip_ended_deadlines();
    }

    /// Must come before an entry's opens. An auditor takes it that no decision outlives the date of the next
    /// epoch by more than the longest life, so an open that would do so finds that epoch live.
    pub(super) fn bound_seals(&mut self, opens: &[OpenEffect]) {
        self.saved.seals.is_allowed = false;
        let sealed = &self.saved.seals.sealed;
        if sealed.is_empty() {
            return;
        }
        let date = |seal: &Seal| self.sealed_link(*seal).activated_ms().unwrap_or(0);
        let is_old = |seal: &&Seal| date(seal).saturating_add(LONGEST_SEAL_MS) < self.saved.time_ms;
        let last_old = sealed.values().filter(is_old).map(|it| it.position).max();
        let outlives = |open: &&OpenEffect| {
            sealed.get(&open.slot).is_some_and(|seal| {
                let life_ms = self.live_in(open.slot).config().max_life_ms;
                open.deadline_ms > date(seal).saturating_add(life_ms)
                    && !planted!("seal-lets-an-open-outlive-its-epoch")
            })
        };
        for slot in Vec::from_iter(opens.iter().filter(outlives).map(|it| it.slot)) {
            self.activate_seal(slot, 0);
        }
        last_old.into_iter().for_each(|length| self.activate_up_to(length));
    }

    /// Activates the seals that `command` must not meet. Returns false if it must be skipped instead, and so
    /// be answered after the activation.
    pub(super) fn makes_way_for(&mut self, command: &Command) -> bool {
        use Command::*;
        if self.saved.seals.sealed.is_empty() {
            return true;
        }
        match command {
            Propose(it) | ProposeInPlace(it) => {
                return self.seal_of(it.body.next.committee()).is_none();
            }
            Enact { approved, .. } => {
                return self.seal_of(approved.proposal.body.next.committee()).is_none();
            }
            VoteOnProposal(vote) => return self.seal_of(vote.committee).is_none(),
            Report(report) => {
                let slot = self.slot_of(report.committee).ok();
                if let Some(slot) = slot.filter(|_| !planted!("seal-outlives-a-report")) {
                    self.activate_seal(slot, 0);
                }
            }
            Witnessed { length, .. } => self.activate_up_to(*length),
            WitnessBy { .. } if planted!("seal-outlives-a-roster") => {}
            MaySeal | Activate { .. } | Found(_) | Founder(_) | Mark { .. } | RecordOutcomes => {}
            Lease { .. } | Age { .. } | Served { .. } | Tick | Shelved(_) | Met(_) => {}
            _ => self.activate_up_to(u64::MAX),
        }
        true
    }
}
