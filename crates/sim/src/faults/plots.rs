//! Faults that follow one another with a purpose. Chance alone takes far too long to line them up.
//!
//! A plot only says which kinds of fault come in which order. Its victims, its times and the fate
//! of its disks are drawn, and the same bounds hold as for any other fault.

use super::{Fate, Fault, Faults};
use crate::backup::Backup;
use crate::load::Load;
use crate::orders::sign;
use crate::{Lane, Losses, World, pick};
use quorate_protocol::fleet::Order;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Id, Name, NodeId, Request, ShardId};
use rand::Rng;
use rand::seq::SliceRandom;
use std::collections::VecDeque;
use strum::VariantArray;

/// The longest that a plot waits for a rotation or a replacement.
const PATIENCE_MS: u64 = 9000;
const RETRY_MS: u64 = 300;
/// Longer than any plot. It ends with a mending.
const UNTIL_MENDED_MS: u64 = 1_000_000;

/// Which kinds of fault come in which order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, VariantArray)]
pub enum Theme {
    /// A record reaches a bare majority. Then the power fails, most of those lose their disks, and
    /// the rest of them are heard last.
    Blackout,
    /// A replica is cut off, and perhaps written off. Then others lose their disks and join it.
    Exile,
    /// Replicas go down in turn, each once the last is replaced, while the copy of the history crawls.
    Attrition,
    /// A few faults stay as they are, for longer than any timeout.
    Stalemate,
    /// A new fleet is made from a backup that lacks some epochs, and is shown true and false proofs.
    Restore,
}

#[derive(Debug)]
enum Act {
    /// Draws the rest of the acts.
    Begin(Theme),
    Wait(u64),
    /// Waits for the disks that earlier faults took, so that the bounds leave room.
    AwaitRecovery,
    Strike(Fault, Vec<NodeId>),
    /// Kills them, and nobody starts them.
    KeepDown(Vec<NodeId>),
    Start(Vec<NodeId>),
    /// In place of any other cut.
    Isolate(Vec<NodeId>),
    /// The machines are up before their switch is.
    IsolateEach,
    Lag(Vec<NodeId>, Lane, u64),
    LosePieces(f64),
    Lose(Vec<NodeId>),
    WriteOff(NodeId),
    /// Waits until a rotation is reported.
    Rotate,
    AwaitReplacement(NodeId),
    /// Waits until it can be done.
    TakeBackup,
    /// Members save every committee's chain.
    SaveChains,
    /// A forgery that is still on its way could be as good as true for the next fleet.
    AwaitProofs,
    /// Does nothing unless the backup was taken, and no proof is on its way.
    RestoreFleet,
    Prove,
    Forge,
    Mend,
}
use Act::*;

pub(crate) struct Plot {
    committee: Name,
    shard: ShardId,
    acts: VecDeque<Act>,
    /// When the first of the acts had its turn.
    since: Option<u64>,
    /// The latest try at a rotation, and its time.
    proposal: Option<(Id, u64)>,
    /// With the time when it was taken.
    backup: Option<(Backup, u64)>,
    /// No other fault comes between its acts.
    pub is_alone: bool,
}

/// The standing nodes in a random order: those of a shard, and the rest.
struct Cast {
    hosts: Vec<NodeId>,
    others: Vec<NodeId>,
}

impl Plot {
    pub fn new(theme: Theme, world: &mut World, faults: &mut Faults, committee: Name) -> Self {
        tracing::debug!(now = world.now(), ?theme, %committee, "plot");
        faults.summary.note("plots", theme);
        let shard = committee.shard(world.scenario.shards);
        let is_alone = theme == Theme::Stalemate || world.rng.random_bool(0.85);
        if is_alone {
            faults.sequels.retain(|(_, it)| !it.restores());
        }
        let acts =
            [Mend, AwaitRecovery, Wait(world.rng.random_range(0..1000)), Begin(theme)].into();
        Self { committee, shard, acts, since: None, proposal: None, backup: None, is_alone }
    }

    pub fn is_over(&self) -> bool {
        self.acts.is_empty()
    }

    /// Plays the acts that are due.
    pub fn advance(&mut self, world: &mut World, faults: &mut Faults, load: &mut Load) {
        while let Some(act) = self.acts.pop_front() {
            if self.since.is_none() {
                tracing::debug!(now = world.now(), ?act, "act");
                self.begin(&act, world, faults, load);
            }
            let waited_ms = world.now() - *self.since.get_or_insert(world.now());
            let is_done = match act {
                Wait(span_ms) => waited_ms >= span_ms,
                AwaitRecovery => {
                    faults.has_recovered() && load.is_founded() || waited_ms >= PATIENCE_MS
                }
                TakeBackup => self.take_backup(world, faults, load) || waited_ms >= PATIENCE_MS,
                AwaitProofs => !load.client.is_proving() || waited_ms >= PATIENCE_MS,
                Rotate => self.rotate(world, load) || waited_ms >= PATIENCE_MS,
                AwaitReplacement(id) => self.is_replaced(world, id) || waited_ms >= PATIENCE_MS,
                _ => true,
            };
            if !is_done {
                return self.acts.push_front(act);
            }
            self.since = None;
        }
    }

    fn begin(&mut self, act: &Act, world: &mut World, faults: &mut Faults, load: &mut Load) {
        match act {
            Begin(theme) => {
                faults.spares_disks = *theme == Theme::Restore;
                self.acts.extend(Cast::draw(world, faults, self.shard).play(*theme, world));
                self.acts.push_back(Mend);
            }
            Rotate => self.proposal = None,
            SaveChains => {
                for &committee in load.committees.keys() {
                    let times = world.rng.random();
                    load.client.send(
                        world,
                        0,
                        Request::Chain { committee, from: 1, limit: 1000, times },
                    );
                }
            }
            RestoreFleet => self.restore_fleet(world, faults, load),
            Prove => load
                .committees
                .keys()
                .for_each(|it| load.proofs.prove(world, &mut load.client, *it)),
            Forge => (0..3).for_each(|_| load.forge(world, self.committee)),
            Wait(_) | AwaitRecovery | AwaitProofs | TakeBackup | AwaitReplacement(_) => {}
            Strike(fault, nodes) => nodes.iter().for_each(|id| faults.strike(world, *fault, *id)),
            KeepDown(nodes) => {
                for &id in nodes {
                    faults.strike(world, Fault::Kill, id);
                    faults.start_at.insert(id, world.now() + UNTIL_MENDED_MS);
                }
            }
            Start(nodes) => faults.start_at.retain(|id, _| !nodes.contains(id)),
            Isolate(nodes) => {
                world.cuts.clear();
                world.isolate(nodes);
            }
            IsolateEach => world.ids().for_each(|id| world.isolate(&[id])),
            Lag(nodes, lane, lag_ms) => {
                for &id in nodes {
                    world.machine(id).slow_lanes_ms.insert(*lane, *lag_ms);
                }
            }
            LosePieces(share) => world.lost_pieces = *share,
            Lose(nodes) => {
                let fate = match world.rng.random_range(0..8) {
                    0 if world.scenario.losses != Losses::OfEverything => Fate::Destroyed,
                    1 | 2 => faults.draw_rollback(world),
                    _ => Fate::WIPED,
                };
                faults.lose(world, nodes, &fate);
            }
            WriteOff(id) => {
                if faults.condemn(world, *id) {
                    load.client.send(world, 0, sign(world, Order::WriteOff { nodes: vec![*id] }));
                }
            }
            Mend => faults.relent(world),
        }
    }

    /// Proposes anew until one has executed.
    fn rotate(&mut self, world: &mut World, load: &mut Load) -> bool {
        let (now, committee) = (world.now(), self.committee);
        if self.proposal.is_some_and(|(id, _)| load.outcomes.get(&id) == Some(&Outcome::Executed)) {
            return true;
        }
        if self.proposal.is_none_or(|(_, at)| !load.is_hurrying() && now >= at + RETRY_MS) {
            self.proposal = load.hurry_rotation(world, committee).map(|id| (id, now));
        }
        false
    }

    fn take_backup(&mut self, world: &World, faults: &Faults, load: &mut Load) -> bool {
        let backup = faults.has_recovered().then(|| Backup::take(world)).flatten();
        self.backup = backup.map(|it| (it, world.now()));
        load.proofs.note_backup(&load.outcomes);
        self.backup.is_some()
    }

    fn restore_fleet(&mut self, world: &mut World, faults: &mut Faults, load: &mut Load) {
        let Some((backup, taken_at)) = self.backup.take().filter(|_| !load.client.is_proving())
        else {
            return;
        };
        faults.summary.add("runs", "restores", 1);
        let mut chains = load.note_restore();
        chains.retain(|_| world.rng.random_bool(0.25));
        let client = &mut load.client;
        client.chains.go_back(world.now(), taken_at);
        for chain in faults.restore_fleet(world, backup, &chains) {
            chain.links.iter().for_each(|link| client.chains.show(link.epoch(), world.now()));
        }
        client.trust_every_machine(world);
    }

    fn is_replaced(&self, world: &World, id: NodeId) -> bool {
        let memberships = |node| world.replica(node, self.shard)?.membership();
        world.ids().filter_map(memberships).any(|it| !it.contains(id) && it.learners.is_empty())
    }
}

impl Cast {
    fn draw(world: &mut World, faults: &Faults, shard: ShardId) -> Self {
        let mut standing = Vec::from_iter(faults.standing(world));
        standing.shuffle(&mut world.rng);
        let (hosts, others) = standing.iter().partition(|id| faults.hosts().of(shard).contains(id));
        Self { hosts, others }
    }

    fn play(self, theme: Theme, world: &mut World) -> Vec<Act> {
        match theme {
            _ if self.hosts.len() < 3 => Vec::new(),
            Theme::Blackout => self.blackout(world),
            Theme::Exile => self.exile(world),
            Theme::Attrition => self.attrition(world),
            Theme::Stalemate => self.stalemate(world),
            Theme::Restore => {
                (0..pick(&mut world.rng, &[1, 1, 1, 2])).flat_map(|_| restore(world)).collect()
            }
        }
    }

    fn blackout(self, world: &mut World) -> Vec<Act> {
        let rng = &mut world.rng;
        let all = [self.hosts.clone(), self.others].concat();
        let (holders, missing) = all.split_at(all.len() / 2 + 1);
        let miss = match rng.random_range(0..3) {
            0 => Isolate(missing.to_vec()),
            _ => Lag(missing.to_vec(), Lane::Witness, pick(rng, &[50, 2000, 2000, 2000, 2000])),
        };
        let (lost, late) = holders.split_at(holders.len() - pick(rng, &[1, 1, 1, 1, 1, 2]));
        let dark = if rng.random_bool(0.7) { all.clone() } else { [lost, missing].concat() };
        // A shard elects nobody while one of its replicas is away, so that one can only be slow.
        let is_needed = late.iter().any(|id| self.hosts.contains(id));
        let delay = match rng.random_range(0..4) {
            0 | 1 if is_needed => Strike(Fault::SlowLink, late.to_vec()),
            _ if is_needed => IsolateEach,
            0 | 1 => Isolate(late.to_vec()),
            _ => KeepDown(late.to_vec()),
        };
        vec![
            miss,
            Rotate,
            Wait(pick(rng, &[0, 20, 100])),
            Strike(Fault::PowerCut, dark),
            Lose(lost.to_vec()),
            Mend,
            delay,
            Wait(rng.random_range(3000..7000)),
        ]
    }

    fn exile(self, world: &mut World) -> Vec<Act> {
        let rng = &mut world.rng;
        let (exile, rest) = (self.hosts[0], &self.hosts[1..]);
        let joiners = &rest[..pick(rng, &[rest.len() / 2, rest.len(), rest.len(), rest.len()])];
        let mut acts = vec![Isolate(vec![exile])];
        if rng.random_bool(0.3) {
            // Another replica restarts meanwhile, so that a shard of three needs the write-off.
            acts.push(Strike(Fault::Kill, rest[..rng.random_range(0..=1)].to_vec()));
            acts.extend([Wait(rng.random_range(500..3000)), WriteOff(exile), Wait(1500)]);
        }
        acts.extend([
            Rotate,
            Lose(joiners.to_vec()),
            Isolate([joiners, &[exile]].concat()),
            Wait(rng.random_range(3000..7000)),
        ]);
        acts
    }

    fn attrition(self, world: &mut World) -> Vec<Act> {
        let rng = &mut world.rng;
        let mut acts = vec![match rng.random_range(0..8) {
            0 => Lag(self.hosts.clone(), Lane::Reader, 2000),
            1 => Lag(self.others.clone(), Lane::Background, UNTIL_MENDED_MS),
            _ => LosePieces(pick(rng, &[0.7, 1.0, 1.0])),
        }];
        let (down, kept) = self.hosts.split_at(self.hosts.len() - pick(rng, &[0, 1, 1, 1, 2]));
        acts.extend(down.iter().flat_map(|id| [KeepDown(vec![*id]), AwaitReplacement(*id)]));
        if rng.random_bool(0.3) {
            acts.extend([Start(down.to_vec()), Wait(rng.random_range(0..4000))]);
        }
        let last = if kept.is_empty() { &down[down.len() - 1..] } else { kept };
        acts.extend([Lose(last.to_vec()), Wait(rng.random_range(3000..8000))]);
        acts
    }

    fn stalemate(self, world: &mut World) -> Vec<Act> {
        use Fault::*;
        let (rng, mut acts) = (&mut world.rng, Vec::new());
        let all = [self.hosts.clone(), self.others].concat();
        for _ in 0..rng.random_range(1..=3) {
            let among = if rng.random() { &self.hosts } else { &all };
            let victim = vec![pick(rng, among)];
            let lasting = [Partition, OneWayPartition, FullDisk, SlowDisk, SlowLane, SlowLink];
            acts.push(match rng.random_range(0..5) {
                0 | 1 => KeepDown(victim),
                2 => Lose(victim),
                _ => Strike(pick(rng, &lasting), victim),
            });
            acts.push(Wait(pick(rng, &[0, 300, 2000, 12_000])));
        }
        acts.push(Strike(pick(rng, &[Kill, PlannedStop, PowerCutOfAll]), self.hosts[..1].to_vec()));
        acts.push(Wait(pick(rng, &[15_000, 15_000, 15_000, 130_000])));
        acts
    }
}

fn restore(world: &mut World) -> Vec<Act> {
    let rng = &mut world.rng;
    let mut acts = vec![Mend, TakeBackup];
    acts.extend((0..pick(rng, &[0, 1, 1, 2, 3])).map(|_| Rotate));
    acts.extend([
        SaveChains,
        Wait(rng.random_range(100..2000)),
        AwaitProofs,
        RestoreFleet,
        Mend,
        AwaitRecovery,
    ]);
    let mut shown = [Forge, Prove, Rotate, Forge];
    if rng.random_bool(0.4) {
        shown.shuffle(rng);
    }
    acts.extend(shown.into_iter().flat_map(|act| [act, Wait(500)]));
    acts
}
