//! Seeded runs with every fault at once, followed by healing.
//!
//! `SEEDS=1000..200000 cargo test --release -p quorate-consensus random -- --nocapture` runs others.

use std::collections::BTreeSet;
use std::ops::Range;
use std::panic::catch_unwind;

use bytes::Bytes;
use quorate_consensus::{Membership, Message, NodeId, Payload, Role};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::host::Disk;
use crate::network::{Fate, Group};

const STEPS: usize = 400;
const HEALING_MS: u64 = 30_000;

type Action = fn(&mut Storm, NodeId);

struct Storm {
    group: Group,
    rng: SmallRng,
    /// Every membership that a leader has appended.
    memberships: Vec<Membership>,
    /// The nodes that lost data, and have not been sure since.
    damaged: BTreeSet<NodeId>,
    copies: Vec<(NodeId, Disk)>,
    proposals: u64,
    disks_lost: usize,
    /// The version that a leader last took a step from, and how much had been applied when one first did.
    last_step: Option<(u64, usize)>,
    /// While a move has lost one of its voter sets: the version that it must reach without them.
    awaited_version: Option<u64>,
}

impl Storm {
    fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let voters = [1, 3, 3, 3, 5, 5][rng.random_range(0..6)];
        let mut group = Group::new(rng.random(), voters, voters + rng.random_range(0..4));
        group.sweep_ms = [0, 100, 1500][rng.random_range(0..3)];
        group.lets_terms_repeat = !seed.is_multiple_of(4);
        group.spares_rounds = seed % 5 < 2;
        group.shares = seed.is_multiple_of(3);
        group.ids().for_each(|id| group.restart(id));
        let memberships = vec![group.witnessed.clone()];
        let (damaged, copies, last_step, awaited_version) = Default::default();
        Self {
            group,
            rng,
            memberships,
            damaged,
            copies,
            proposals: 0,
            disks_lost: 0,
            last_step,
            awaited_version,
        }
    }

    /// Plays the faults. Each seed draws its own mix, so that some runs are calm and some are not.
    fn rage(&mut self, mut after_step: impl FnMut(&mut Self)) {
        let actions: [(Action, u32); 12] = [
            (Self::propose, 20),
            (Self::read, 6),
            (Self::reconfigure, 10),
            (Self::witness, 4),
            (Self::checkpoint, 6),
            (Self::copy_disk, 6),
            (Self::change_weather, 10),
            (Self::crash, 2),
            (Self::restart, 4),
            (Self::lose_disk, 10),
            (Self::disturb, 10),
            (Self::cut_power, 1),
        ];
        let mut weights =
            actions.map(|(_, weight)| weight * [0, 1, 1, 4][self.rng.random_range(0..4)]);
        weights[0] += 1;
        let mix = rand::distr::weighted::WeightedIndex::new(weights).unwrap();
        let mut id = 0;
        self.group.run(1000);
        for _ in 0..STEPS {
            actions[self.rng.sample(&mix)].0(self, id);
            id = self.pass_time();
            self.damaged.retain(|&id| !self.group.running(id).is_some_and(|it| it.raft.is_sure()));
            after_step(self);
        }
    }

    /// Runs on, and picks the next victim. Half the time it stops at a replica that has just voted,
    /// won or become sure, because that is when a fault does most harm.
    fn pass_time(&mut self) -> NodeId {
        let anyone = self.rng.random_range(self.group.ids());
        if self.rng.random() {
            let longest = [3, 30, 300][self.rng.random_range(0..3)];
            self.group.run(self.rng.random_range(0..longest));
            return anyone;
        }
        let phase = |group: &Group, id| {
            let raft = &group.running(id)?.raft;
            let has_voted = group.nodes[id as usize].disk.hard_state.term == raft.term();
            Some((raft.term(), has_voted, raft.role() == Role::Leader, raft.is_sure()))
        };
        let before: Vec<_> = self.group.ids().map(|id| phase(&self.group, id)).collect();
        let changed =
            |group: &Group| group.ids().find(|&id| phase(group, id) != before[id as usize]);
        self.group.run_until(self.rng.random_range(0..700), |group| changed(group).is_some());
        changed(&self.group).unwrap_or(anyone)
    }

    /// Usually the leader, and sometimes a node that may only think that it leads.
    fn target(&mut self, id: NodeId) -> Option<NodeId> {
        let id = self.group.leader().filter(|_| self.rng.random_ratio(3, 4)).unwrap_or(id);
        self.group.running(id).map(|_| id)
    }

    fn propose(&mut self, id: NodeId) {
        let Some(id) = self.target(id) else { return };
        for _ in 0..self.rng.random_range(1..5) {
            self.proposals += 1;
            let data = self.proposals.to_le_bytes().repeat(self.rng.random_range(1..40));
            _ = self.group.raft(id).propose(data.into());
        }
    }

    fn read(&mut self, id: NodeId) {
        self.group.begin_read(id);
    }

    fn reconfigure(&mut self, node: NodeId) {
        let Some(id) = self.target(node).filter(|_| !self.is_broken()) else { return };
        let Some(now) = self.group.raft(id).membership().cloned() else { return };
        let size = [1, 3, 3, 5][self.rng.random_range(0..4)];
        let voters = BTreeSet::from_iter(now.members().choose_multiple(&mut self.rng, size));
        let may_enter = voters.len() == size && is_minority(&self.damaged, &voters);
        let may_leave = self.group.witnessed.version >= now.version;
        let raft = self.group.raft(id);
        let changed = match self.rng.random_range(0..10) {
            0..3 => raft.add_learner(node).is_ok(),
            3 => raft.remove_learner(node).is_ok(),
            4..6 => may_enter && raft.enter_joint(voters).is_ok(),
            6..9 => may_leave && raft.leave_joint().is_ok(),
            _ => {
                _ = raft.transfer_leadership(node);
                false
            }
        };
        if changed {
            self.memberships.extend(raft.membership().cloned());
            self.last_step.take_if(|(of, _)| *of != now.version);
            self.last_step.get_or_insert((now.version, self.group.checker.log.len()));
        }
    }

    fn witness(&mut self, id: NodeId) {
        if let Some(committed) = self.group.checker.membership().filter(|_| !self.is_broken()) {
            self.group.witnessed = committed.clone();
        }
        let witnessed = self.group.witnessed.clone();
        if let Some(process) = &mut self.group.node(id).process {
            process.raft.set_known_membership(witnessed);
        }
    }

    fn checkpoint(&mut self, id: NodeId) {
        let node = self.group.node(id);
        if let Some(process) = &node.process {
            process.checkpoint(&mut node.disk, self.rng.random());
        }
    }

    fn copy_disk(&mut self, id: NodeId) {
        self.copies.push((id, self.group.node(id).disk.clone()));
    }

    fn change_weather(&mut self, id: NodeId) {
        let loner = self.target(id);
        let mut rng = SmallRng::from_rng(&mut self.rng);
        let loss = [0.0, 0.0, 0.02, 0.25][rng.random_range(0..4)];
        let delay = [2, 2, 50, 200][rng.random_range(0..4)];
        let (side, cuts): (u8, u64) = (rng.random(), rng.random::<u64>() & rng.random::<u64>());
        let shape = rng.random_range(0..6);
        self.group.rule = Box::new(move |packet| {
            let is_cut = match shape {
                0 => (side >> packet.from ^ side >> packet.to) & 1 == 1,
                1 => cuts >> (packet.from * 8 + packet.to) & 1 == 1,
                2 | 3 => loner == Some(packet.from) || (shape == 2 && loner == Some(packet.to)),
                _ => false,
            };
            let (soon, late) = (rng.random_range(1..delay), rng.random_range(1..5000));
            match (is_cut || rng.random_bool(loss), rng.random_range(0..20)) {
                (true, 0..4) => Fate::After(late),
                (true, _) => Fate::Lost,
                (false, 0) => Fate::Twice(soon, late),
                (false, _) => Fate::After(soon),
            }
        });
    }

    fn crash(&mut self, id: NodeId) {
        // A write may reach the disk without the replica acting on it.
        let node = self.group.node(id);
        if let Some(process) = &mut node.process {
            while self.rng.random() && process.sync_one(&mut node.disk) {}
        }
        self.group.crash(id);
    }

    fn restart(&mut self, id: NodeId) {
        let down = self.group.ids().filter(|&id| self.group.running(id).is_none());
        let down: Vec<_> = down.collect();
        for id in if down.is_empty() { vec![id] } else { down } {
            if !self.group.written_off.contains(&id) {
                self.group.restart(id);
            }
        }
    }

    fn cut_power(&mut self, id: NodeId) {
        self.group.ids().for_each(|id| self.crash(id));
        self.restart(id);
    }

    /// The committed membership, and those that may yet follow it.
    fn live_memberships(&self) -> impl Iterator<Item = &Membership> {
        let committed = self.group.checker.membership().unwrap_or(&self.group.witnessed);
        let later = self.memberships.iter().filter(|it| it.version > committed.version);
        later.chain([committed])
    }

    fn lose_disk(&mut self, id: NodeId) {
        let damaged = &self.damaged | &BTreeSet::from([id]);
        let is_tolerated = self
            .live_memberships()
            .all(|it| is_minority(&damaged, &it.voters) && is_minority(&damaged, &it.outgoing));
        if !is_tolerated || self.group.written_off.contains(&id) {
            return;
        }
        self.damaged = damaged;
        self.disks_lost += 1;
        let copies = self.copies.iter().rev().filter(|copy| copy.0 == id).take(3);
        let copy = copies.choose(&mut self.rng).map(|copy| copy.1.clone());
        match self.rng.random_range(0..40) {
            0 => self.group.write_off(id),
            1..10 => self.group.restore(id, Disk::default()),
            _ => self.group.restore(id, copy.unwrap_or_default()),
        }
    }

    fn is_broken(&self) -> bool {
        let committed = self.group.checker.membership().map_or(0, |it| it.version);
        self.awaited_version.is_some_and(|version| committed < version)
    }

    /// Writes off most of a move's new voters, or of its old, if the other set then has all that a host
    /// may have revealed. Says whether it did.
    fn break_move(&mut self, goes_back: bool) -> bool {
        let Some(joint) = self.live_memberships().find(|it| it.is_joint()).cloned() else {
            return false;
        };
        let ended = Membership { version: joint.version + 1, outgoing: [].into(), ..joint.clone() };
        let is_committed = self.group.checker.membership() == Some(&joint);
        let is_before = |it: &Membership| {
            !it.is_joint() && it.version + 1 == joint.version && it.voters == joint.outgoing
        };
        let is_plain = self
            .live_memberships()
            .all(|it| [&joint, &ended].contains(&it) || goes_back && is_before(it));
        let rafts = || self.group.ids().filter_map(|id| Some((id, &self.group.running(id)?.raft)));
        let stable = rafts()
            .map(|(_, it)| it.stable_index() as usize)
            .fold(self.group.checker.log.len(), usize::max);
        let has_gone_on = |(from, applied)| from == joint.version && applied < stable;
        let may_break =
            if goes_back { !self.last_step.is_some_and(has_gone_on) } else { is_committed };
        let (doomed, spared) = if goes_back {
            (&joint.voters, &joint.outgoing)
        } else {
            (&joint.outgoing, &joint.voters)
        };
        let count = self.rng.random_range(doomed.len() / 2 + 1..=doomed.len());
        let dead =
            BTreeSet::from_iter(doomed.iter().copied().choose_multiple(&mut self.rng, count));
        let damaged = &self.damaged | &dead;
        if self.is_broken() || !is_plain || !may_break || !is_minority(&damaged, spared) {
            return false;
        }
        if is_committed {
            self.awaited_version = Some(ended.version + u64::from(goes_back));
            self.group.publish(joint);
        }
        self.damaged = damaged;
        dead.into_iter().for_each(|id| self.group.write_off(id));
        true
    }

    fn disturb(&mut self, id: NodeId) {
        let (now, other) = (self.group.now, self.group.leader().unwrap_or(0));
        let node = self.group.node(id);
        match (self.rng.random_range(0..4), &mut node.process) {
            (0, _) => node.paused_until = now + self.rng.random_range(0..2000),
            (1, _) => node.sync_ms = [1, 1, 10, 150][self.rng.random_range(0..4)],
            (2, Some(process)) => process.raft.peer_down(now, other),
            _ => node.disk.unreadable = self.rng.random_ratio(1, 4),
        }
    }

    /// Heals a sure quorum alone if there is one, and then everything. Both must make progress.
    fn heal(&mut self) {
        let is_sure = |id: &NodeId| self.group.running(*id).is_some_and(|it| it.raft.is_sure());
        let sure: BTreeSet<_> = self.group.ids().filter(is_sure).collect();
        let rest: BTreeSet<_> = self.group.ids().filter(|id| !sure.contains(id)).collect();
        let has_quorum = self
            .live_memberships()
            .all(|it| is_minority(&rest, &it.voters) && is_minority(&rest, &it.outgoing));
        self.group.rule = Box::new(|_| Fate::After(1));
        for id in self.group.ids() {
            let node = self.group.node(id);
            (node.sync_ms, node.paused_until, node.disk.unreadable) = (1, 0, false);
        }
        if has_quorum {
            rest.into_iter().for_each(|id| self.group.crash(id));
            // A unanimous request that is still on its way may rightly end the quorum.
            let is_intact = |group: &mut Group| sure.iter().all(|&id| group.raft(id).is_sure());
            let committed = self.commits_anew(|group| vec![group.leader().unwrap()]);
            assert!(committed || !is_intact(&mut self.group), "a sure quorum is stuck");
        }
        for id in self.group.ids() {
            if self.group.running(id).is_none() && !self.group.written_off.contains(&id) {
                self.group.restart(id);
            }
        }
        let members = |group: &Group| {
            let members = group.checker.membership().unwrap().members();
            members.filter(|id| !group.written_off.contains(id)).collect()
        };
        assert!(self.commits_anew(members), "the healed group is stuck");
    }

    /// Whether a new proposal is soon applied by all of `replicas`, each of them sure.
    fn commits_anew(&mut self, replicas: impl Fn(&Group) -> Vec<NodeId>) -> bool {
        let data = Bytes::from(format!("healed at {}", self.group.now));
        let payload = Payload::Data(data.clone());
        for _ in 0..HEALING_MS / 500 {
            if let Some(leader) = self.group.leader() {
                _ = self.group.raft(leader).propose(data.clone());
            }
            self.group.run(500);
            let group = &self.group;
            let first = group.checker.log.iter().find(|(entry, _)| entry.payload == payload);
            let Some((entry, _)) = first.filter(|_| group.leader().is_some()) else { continue };
            let mut processes = replicas(group).into_iter().map(|id| group.running(id).unwrap());
            if processes.all(|it| it.raft.is_sure() && it.state.summary.index >= entry.index) {
                return true;
            }
        }
        for process in self.group.ids().filter_map(|id| self.group.running(id)) {
            println!("{:?} under {:?}", process.raft.status(), process.raft.membership());
        }
        false
    }
}

fn is_minority(nodes: &BTreeSet<NodeId>, of: &BTreeSet<NodeId>) -> bool {
    of.is_empty() || 2 * nodes.intersection(of).count() < of.len()
}

fn seeds(default: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("SEEDS") else { return default };
    let (first, end) = text.split_once("..").expect("SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn storms_break_nothing_and_healing_restores_progress() {
    let names = ["entries", "unanimous", "moves", "reads", "bases", "lost disks", "write-offs"];
    let mut totals = [0; 7];
    for seed in seeds(0..600) {
        let counts = catch_unwind(|| {
            let mut storm = Storm::new(seed);
            storm.rage(|_| {});
            storm.heal();
            let (group, checker) = (&storm.group, &storm.group.checker);
            let is_move = |it: &Payload| matches!(it, Payload::Membership(it) if it.is_joint());
            [
                checker.log.len(),
                group.unanimous_elections(),
                checker.log.iter().filter(|(entry, _)| is_move(&entry.payload)).count(),
                checker.reads_answered,
                checker.bases_installed,
                storm.disks_lost,
                group.written_off.len(),
            ]
        });
        let counts = counts.unwrap_or_else(|_| panic!("failed with SEEDS={seed}..{}", seed + 1));
        totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
    }
    println!("{:?}", Vec::from_iter(names.iter().zip(totals)));
    assert!(totals[0] > 0 && (seeds(0..600).count() < 600 || !totals.contains(&0)));
}

#[test]
fn a_move_ends_with_whichever_voters_are_not_written_off() {
    let mut totals = [0; 2];
    for seed in seeds(0..600) {
        let counts = catch_unwind(|| {
            let (mut storm, mut counts) = (Storm::new(seed), [0; 2]);
            storm.rage(|storm| {
                // Chance alone seldom leaves a group in a move.
                let (id, goes_back) =
                    (storm.rng.random_range(storm.group.ids()), storm.rng.random());
                if storm.rng.random_ratio(1, 4) {
                    counts[usize::from(goes_back)] += usize::from(storm.break_move(goes_back));
                } else {
                    storm.reconfigure(id);
                }
            });
            storm.heal();
            counts
        });
        let counts = counts.unwrap_or_else(|_| panic!("failed with SEEDS={seed}..{}", seed + 1));
        totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
    }
    println!("moves that went on, and back: {totals:?}");
    assert!(seeds(0..600).count() < 600 || !totals.contains(&0));
}

#[test]
fn a_seed_gives_one_trace() {
    let trace = || {
        let (mut storm, mut statuses) = (Storm::new(7), Vec::new());
        storm.rage(|Storm { group, .. }| {
            statuses.extend(group.ids().filter_map(|id| Some(group.running(id)?.raft.status())));
        });
        statuses
    };
    assert!(trace() == trace());
}

/// Copies of live replicas are fed real messages with bytes changed, from any sender.
#[test]
fn corrupt_messages_never_panic_a_replica() {
    let mut accepted = 0;
    // Seed 933 once overflowed a subtraction.
    for seed in seeds(0..60).chain([933]) {
        let (mut storm, mut samples) = (Storm::new(seed), Vec::new());
        storm.rage(|Storm { group, rng, .. }| {
            samples.extend(group.on_the_wire().map(|packet| packet.message.clone()).take(8));
            let (id, now) = (rng.random_range(group.ids()), group.now);
            let Some(mut process) = group.running(id).cloned() else { return };
            let mut disk = group.node(id).disk.clone();
            for _ in 0..40 {
                let Some(sample) = samples.iter().rev().take(200).choose(rng) else { return };
                let Some(mut message) = corrupt(sample, rng) else { continue };
                if rng.random() {
                    (message.term, message.to_start) = (process.raft.term(), None);
                }
                process.raft.handle_message(now, rng.random_range(group.ids()), message);
                process.turn(&disk, now);
                while rng.random() && process.sync_one(&mut disk) {}
                accepted += 1;
            }
        });
    }
    assert!(accepted > 0);
}

fn corrupt(message: &Message, rng: &mut SmallRng) -> Option<Message> {
    let mut bytes = postcard::to_stdvec(message).unwrap();
    for _ in 0..rng.random_range(0..3) {
        let at = rng.random_range(0..bytes.len().min(60));
        match rng.random_range(0..4) {
            0 => bytes[at] = rng.random_range(0..4),
            1 => bytes[at] = bytes[at].wrapping_add(rng.random_range(0..9)).wrapping_sub(4),
            2 => bytes[at] = rng.random(),
            _ => _ = bytes.splice(at..=at, postcard::to_stdvec(&u64::MAX).unwrap()),
        }
    }
    postcard::from_bytes(&bytes).ok()
}
