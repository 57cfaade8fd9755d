//! Waves: one request put to a whole roster, and its answers merged on the way back.
//!
//! The node that covers a block answers for itself and hands each of its branches to one node
//! there. Reports are cumulative and merging is idempotent, so they may be lost, repeated or late,
//! and a branch may be handed to a second node while the first is merely slow. A node reports as
//! soon as nothing more is expected, and otherwise after a short wait, so a paused node holds up
//! nobody else's answer.
//!
//! A wave stays parked at each node for a while. A node that starts or heals in that time is
//! reached from its neighbour, without the origin asking the whole fleet again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quorate_protocol::NodeId;

use super::overlay::{Block, Branch, Overlay};
use super::peers::{Changes, Peers};
use super::timers::Timers;
use crate::message::{Ask, Body, Delegation, Ticket};
use crate::tally::Tally;

/// Waves that one node relays at once. More are dropped, and their origins retry.
const MAX_WAVES: usize = 16_384;
/// How long an incomplete report first waits for more answers. It doubles with each report.
const LINGER_MS: u64 = 16;
const MAX_LINGER_DOUBLINGS: u32 = 6;

pub(crate) type WaveId = u64;

/// The node's own part in waves.
pub(crate) trait Respondent {
    /// This node's answer, and the write that must be on disk before the answer counts. `None` if
    /// it cannot answer yet.
    fn answer(&mut self, ask: &Ask, position: u32) -> Option<(Tally, u64)>;
    fn is_durable(&self, write: u64) -> bool;
}

enum Own {
    Unanswered,
    Syncing { answer: Tally, write: u64 },
    Done,
}

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    Unassigned,
    Delegated(NodeId),
    /// No live node of the branch is known.
    Unreachable,
    Settled,
}

enum Role {
    /// Asks again at each deadline, until released.
    Origin {
        retries: u32,
    },
    /// The origin has what it wanted; the wave goes on only to reach stragglers.
    Released,
    Relay(Upstream),
}

struct Upstream {
    parent: NodeId,
    ticket: Ticket,
    reports: u32,
    told_settled: bool,
    report_at: Option<u64>,
}

struct Wave {
    role: Role,
    roster: u64,
    overlay: Arc<Overlay>,
    ask: Arc<Ask>,
    size: u32,
    own: Own,
    branches: Vec<(Branch, Progress)>,
    tally: Tally,
    /// Whether the tally has grown since it was last reported.
    grew: bool,
    lifetime: u64,
    deadline: u64,
}

#[derive(Default)]
pub(crate) struct Waves {
    running: BTreeMap<WaveId, Box<Wave>>,
    timers: Timers<WaveId>,
    /// The waves that wait for this node's own answer.
    owed: BTreeSet<WaveId>,
}

impl Waves {
    /// Starts a wave here. It is repeated until it is released.
    pub fn launch(
        &mut self,
        now: u64,
        peers: &mut Peers,
        (roster, overlay): (u64, Arc<Overlay>),
        ask: Arc<Ask>,
    ) -> WaveId {
        let (role, block) = (Role::Origin { retries: 0 }, overlay.everyone());
        let wave = Wave::new(now, role, (roster, overlay), ask, block, peers.backoff(0));
        self.add(peers, wave)
    }

    pub fn release(&mut self, id: WaveId) {
        if let Some(wave) = self.running.get_mut(&id) {
            wave.role = Role::Released;
            self.timers.wake(id);
        }
    }

    /// The answers so far to a wave that was launched here and not released.
    pub fn tally(&self, id: WaveId) -> &Tally {
        &self.running[&id].tally
    }

    /// Whether everyone has answered such a wave, or is thought dead.
    pub fn is_settled(&self, id: WaveId) -> bool {
        self.running[&id].is_settled()
    }

    pub fn handle_delegation(
        &mut self,
        now: u64,
        peers: &mut Peers,
        parent: NodeId,
        overlay: Arc<Overlay>,
        delegation: Delegation,
    ) {
        let Delegation { ticket, roster, block, lifetime, ask } = delegation;
        if self.running.len() < MAX_WAVES && overlay.is_mine(block) {
            let upstream =
                Upstream { parent, ticket, reports: 0, told_settled: false, report_at: None };
            let role = Role::Relay(upstream);
            let wave = Wave::new(now, role, (roster, overlay), ask, block, lifetime);
            self.add(peers, wave);
        }
    }

    pub fn handle_report(&mut self, from: NodeId, id: WaveId, tally: Tally, settled: bool) {
        let Some(wave) = self.running.get_mut(&id) else { return };
        wave.grew |= wave.tally.merge(tally);
        self.timers.wake(id);
        let position = wave.overlay.position(from);
        for (branch, progress) in &mut wave.branches {
            if settled && position.is_some_and(|position| branch.block.contains(position)) {
                *progress = Progress::Settled;
            }
        }
    }

    pub fn reroute(&mut self, changes: &Changes) {
        if changes.is_empty() {
            return;
        }
        for (&id, wave) in &mut self.running {
            for (_, progress) in &mut wave.branches {
                let stale = match progress {
                    Progress::Delegated(node) => changes.lost.contains(node),
                    Progress::Unreachable => changes.look_again,
                    Progress::Unassigned | Progress::Settled => false,
                };
                if stale {
                    *progress = Progress::Unassigned;
                    self.timers.wake(id);
                }
            }
        }
    }

    pub fn advance(&mut self, now: u64, peers: &mut Peers, respondent: &mut impl Respondent) {
        self.owed.retain(|&id| {
            let Some(wave) = self.running.get_mut(&id) else { return false };
            let has_answered = wave.answer(respondent);
            if has_answered {
                self.timers.wake(id);
            }
            !has_answered
        });
        for id in self.timers.take_due(now) {
            let wave = self.running.get_mut(&id).expect("a wave ends only here");
            let is_live = now < wave.deadline || wave.repeat(now, peers);
            if is_live {
                if !wave.answer(respondent) {
                    self.owed.insert(id);
                }
                wave.delegate(now, peers, id);
                wave.schedule_report(now, peers);
                wave.report(now, peers);
            }
            if is_live && !wave.is_finished() {
                self.timers.set(id, wave.next_deadline());
            } else {
                self.running.remove(&id);
            }
        }
    }

    pub fn next_deadline(&self) -> Option<u64> {
        self.timers.next_deadline()
    }

    fn add(&mut self, peers: &mut Peers, wave: Wave) -> WaveId {
        let id = peers.issue_ticket().serial;
        self.running.insert(id, wave.into());
        self.timers.wake(id);
        id
    }
}

impl Wave {
    fn new(
        now: u64,
        role: Role,
        (roster, overlay): (u64, Arc<Overlay>),
        ask: Arc<Ask>,
        block: Block,
        lifetime: u64,
    ) -> Self {
        let branches = overlay.branches(block).into_iter();
        Self {
            role,
            roster,
            overlay,
            ask,
            size: block.len(),
            own: Own::Unanswered,
            branches: branches.map(|branch| (branch, Progress::Unassigned)).collect(),
            tally: Tally::default(),
            grew: false,
            lifetime,
            deadline: now.saturating_add(lifetime),
        }
    }

    /// At its deadline the origin asks again; anywhere else the wave ends.
    fn repeat(&mut self, now: u64, peers: &Peers) -> bool {
        let Role::Origin { retries } = &mut self.role else { return false };
        *retries += 1;
        self.lifetime = peers.backoff(*retries);
        self.deadline = now + self.lifetime;
        self.branches.iter_mut().for_each(|(_, progress)| *progress = Progress::Unassigned);
        self.own = Own::Unanswered;
        if self.ask.answers_go_stale() {
            self.tally = Tally::default();
        }
        true
    }

    /// Says whether this node's part is done.
    fn answer(&mut self, respondent: &mut impl Respondent) -> bool {
        let Some(position) = self.overlay.my_position() else {
            self.own = Own::Done;
            return true;
        };
        if let Own::Unanswered = self.own
            && let Some((answer, write)) = respondent.answer(&self.ask, position)
        {
            self.own = Own::Syncing { answer, write };
        }
        if let Own::Syncing { answer, write } = &mut self.own
            && respondent.is_durable(*write)
        {
            self.grew |= self.tally.merge(std::mem::take(answer));
            self.own = Own::Done;
        }
        matches!(self.own, Own::Done)
    }

    fn next_deadline(&self) -> u64 {
        match self.role {
            Role::Relay(Upstream { report_at: Some(at), .. }) => at.min(self.deadline),
            _ => self.deadline,
        }
    }

    fn delegate(&mut self, now: u64, peers: &mut Peers, id: WaveId) {
        for (branch, progress) in &mut self.branches {
            if *progress != Progress::Unassigned {
                continue;
            }
            *progress = Progress::Unreachable;
            if let Some(node) = peers.pick(now, &self.overlay, *branch).found() {
                *progress = Progress::Delegated(node);
                let delegation = Delegation {
                    ticket: peers.ticket(id),
                    roster: self.roster,
                    block: branch.block,
                    lifetime: self.lifetime,
                    ask: self.ask.clone(),
                };
                peers.request(now, node, Body::Delegation(delegation));
            }
        }
    }

    fn schedule_report(&mut self, now: u64, peers: &Peers) {
        let (settled, complete) = (self.is_settled(), self.is_complete());
        let Role::Relay(upstream) = &mut self.role else { return };
        if settled && (complete || !upstream.told_settled) {
            upstream.report_at = Some(now);
        } else if self.grew && upstream.report_at.is_none() {
            // Rounding to a multiple lets the reports of many waves share a packet.
            let linger = (LINGER_MS << upstream.reports.min(MAX_LINGER_DOUBLINGS))
                .max(peers.round_trip().next_power_of_two());
            upstream.report_at = Some((now + linger).next_multiple_of(linger));
        }
    }

    fn report(&mut self, now: u64, peers: &mut Peers) {
        if !matches!(self.role, Role::Relay(Upstream { report_at: Some(at), .. }) if at <= now) {
            return;
        }
        let settled = self.is_settled();
        let Role::Relay(upstream) = &mut self.role else { return };
        let report =
            Body::Report { ticket: upstream.ticket, tally: self.tally.clone().into(), settled };
        peers.send(upstream.parent, report);
        upstream.reports += 1;
        upstream.told_settled |= settled;
        upstream.report_at = None;
        self.grew = false;
    }

    fn is_settled(&self) -> bool {
        let rests = |progress| matches!(progress, Progress::Settled | Progress::Unreachable);
        matches!(self.own, Own::Done) && self.branches.iter().all(|&(_, progress)| rests(progress))
    }

    fn is_complete(&self) -> bool {
        self.tally.answered.len() == self.size
    }

    fn is_finished(&self) -> bool {
        match &self.role {
            Role::Origin { .. } => false,
            Role::Released => self.is_complete(),
            Role::Relay(upstream) => {
                upstream.told_settled && upstream.report_at.is_none() && self.is_complete()
            }
        }
    }
}
