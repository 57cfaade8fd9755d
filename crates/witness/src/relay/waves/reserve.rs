//! A calm rotation's two waves each leave a quarter of a large fleet in *reserve*.
//!
//! Each needs only a majority, and costs every node that it reaches a wake and a sync. So the origin of the first holds
//! back some of its branches. They get it as the announcement sets out, in the same packet, and store both with one
//! sync. The announcement holds back other branches, which have the records, and hear of their passage later.
//!
//! Only the route changes, since the origin counts the answers against the whole roster. It calls the reserve as soon
//! as the others are late or too few.

use quorate_protocol::ledger::Record;

use super::{Block, Course, Progress, Role, Wave, Waves};
use crate::message::{Ask, Offer, can_wait};
use crate::relay::peers::Peers;
use crate::respond::Responder;

/// The rest still has a majority if one of four zones is lost.
const NODES_PER_RESERVED: u32 = 4;
/// A fleet with fewer levels has too few nodes to gain.
const LEAST_DEPTH: u32 = 3;
/// How long a wave that has passed keeps its reserve for the announcement's packet.
const ANNOUNCEMENT_MS: u64 = 2;
/// Two thirds of those who are asked must answer, so a relay reports at each eighth of its block from the half on.
const REPORTS_PAST_HALF: u32 = 4;

#[derive(Default)]
pub(super) enum Reserve {
    #[default]
    None,
    /// It is chosen as the wave sets out, and must not have these blocks.
    Wanted { called: Vec<Block> },
    /// It is called then at the latest.
    Held { until: u64 },
}

/// Whether the offer has an epoch, and nothing that every node should hear of at once.
fn is_routine(Offer { accepted, witnessed, records, .. }: &Offer) -> bool {
    let is_link = |it: &Record| matches!(it, Record::Link(_));
    accepted.ballot == witnessed.ballot
        && records.iter().any(is_link)
        && records.iter().all(|it| is_link(it) || can_wait(it) || matches!(it, Record::Mark(_)))
}

impl Waves {
    /// Calls the reserve of the last wave that has passed, and says what a wave that is launched now may hold back.
    /// An announcement holds back nothing if its records have needed everyone.
    pub(super) fn plan_reserve(&mut self, ask: &Ask) -> Reserve {
        let earlier = self.last_passed.take().and_then(|id| Some((id, self.running.get_mut(&id)?)));
        let called = earlier.map_or(Vec::new(), |(id, wave)| {
            self.timers.wake(id);
            wave.call_reserve()
        });
        let is_wanted = match ask {
            Ask::Accept(offer) => is_routine(offer),
            Ask::Announce(_) | Ask::AnnounceActive { .. } => !called.is_empty(),
            _ => false,
        };
        if is_wanted { Reserve::Wanted { called } } else { Reserve::None }
    }
}

impl Wave {
    /// Whether its reserve lacks records, and so must be called even once the wave has passed.
    pub(super) fn owes_reserve(&self) -> bool {
        matches!((&self.reserve, &*self.ask), (Reserve::Held { .. }, Ask::Accept(_)))
    }

    pub(super) fn reserve_deadline(&self) -> u64 {
        if let Reserve::Held { until } = self.reserve { until } else { u64::MAX }
    }

    /// Must come before the branches are handed out.
    pub(super) fn tend_reserve(&mut self, now: u64, peers: &Peers, responder: &Responder) {
        let is_released = matches!(self.role, Role::Released);
        self.reserve = match std::mem::take(&mut self.reserve) {
            Reserve::Wanted { called } if !is_released && self.may_hold_back() => {
                self.hold_back(&called, responder);
                Reserve::Held { until: now + peers.patience() }
            }
            Reserve::Held { .. } if is_released && !matches!(*self.ask, Ask::Accept(_)) => {
                Reserve::None
            }
            Reserve::Held { until } => {
                let until = until.min(now.saturating_add(self.patience(now)));
                if now >= until {
                    self.call_reserve();
                    return;
                }
                Reserve::Held { until }
            }
            Reserve::Wanted { .. } | Reserve::None => Reserve::None,
        };
    }

    /// In a fleet that spans regions, the nearest majority is the only quick one.
    fn may_hold_back(&self) -> bool {
        self.course == Course::Spreading
            && self.overlay.depth() >= LEAST_DEPTH
            && !self.branches.iter().any(|(it, _)| self.overlay.is_zones(it.block))
    }

    /// The shard's replicas are asked for its records in any case, since its leader waits for most of them too.
    fn hold_back(&mut self, called: &[Block], responder: &Responder) {
        let mut voters = Vec::new();
        if let Ask::Accept(Offer { shard, .. }) = *self.ask {
            let recorded = responder.ledgers.get(shard).placements().next();
            let placement = responder.fleet.placement(shard, recorded);
            voters.extend(placement.nodes().filter_map(|it| self.overlay.position(it)));
        }
        let mut room = self.block.len() / NODES_PER_RESERVED;
        for (branch, progress) in &mut self.branches {
            let block = branch.block;
            let is_needed = called.contains(&block) || voters.iter().any(|at| block.contains(*at));
            if !is_needed && block.len() <= room {
                (room, *progress) = (room - block.len(), Progress::Reserved);
            }
        }
    }

    /// How much longer the reserve may wait. Once a quarter of the fleet has answered, the rest get as long again.
    fn patience(&self, now: u64) -> u64 {
        let is_pending = |it| matches!(it, Progress::Unassigned | Progress::Delegated(_));
        if matches!(self.role, Role::Released) {
            ANNOUNCEMENT_MS
        } else if !self.has_majority() && !self.branches.iter().any(|(_, it)| is_pending(*it)) {
            0
        } else if 4 * self.tally.answered.len() >= self.block.len() {
            now - self.since
        } else {
            u64::MAX
        }
    }

    /// Returns the blocks that were in reserve.
    fn call_reserve(&mut self) -> Vec<Block> {
        self.reserve = Reserve::None;
        let held = self.branches.iter_mut().filter(|(_, it)| *it == Progress::Reserved);
        Vec::from_iter(held.map(|(branch, progress)| {
            *progress = Progress::Unassigned;
            branch.block
        }))
    }

    /// How many reports the answers so far are worth, to a gate that waits for them.
    pub(super) fn milestone(&self, is_calm: bool) -> u32 {
        let may_lack_some = match &*self.ask {
            Ask::Accept(offer) => !offer.records.iter().all(can_wait),
            ask => matches!(ask, Ask::Announce(_) | Ask::AnnounceActive { .. }),
        };
        let (answered, all) = (self.tally.answered.len(), self.block.len());
        match self.ask.comes_in_storms() && self.has_majority() {
            true if is_calm && may_lack_some && self.overlay.depth() >= LEAST_DEPTH => {
                ((2 * answered - all) * REPORTS_PAST_HALF).div_ceil(all)
            }
            may_open_gate => may_open_gate.into(),
        }
    }
}
