//! The acts of each theme of a plot, for a cast that is drawn.

use super::plots::Act::{self, *};
use super::plots::UNTIL_MENDED_MS;
use super::{Damage, Fault, Faults};
use crate::{Lane, World, pick};
use quorate_core::LOG_DIR;
use quorate_protocol::{NodeId, ShardId};
use quorate_witness::STORE_DIR as WITNESS_DIR;
use rand::Rng;
use rand::seq::SliceRandom;
use strum::{EnumString, VariantArray};

/// Which kinds of fault come in which order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, VariantArray, EnumString)]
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
    /// Some founders are away while the fleet grows. The others then lose their disks, and the later
    /// nodes are heard last.
    Growth,
    /// A shard is cut off just as a move ends, and most of the replicas that it has left then die.
    /// Or most of its old or its new voters die before that.
    Move,
    /// The last holder of a record has damage further back, and so has the best of its lenders.
    LastCopy,
    /// The fleet goes back, or a shard loses every disk, and goes on. Then a disk from any time returns.
    Timelines,
}

impl Theme {
    /// Whether a shard is likely to lose what it has acknowledged.
    pub(super) fn loses_history(self) -> bool {
        matches!(self, Self::Blackout | Self::Exile | Self::Restore | Self::Timelines)
    }
}

/// The standing nodes in a random order: those of a shard, and the rest.
pub(super) struct Cast {
    pub hosts: Vec<NodeId>,
    others: Vec<NodeId>,
}

impl Cast {
    pub fn draw(world: &mut World, faults: &Faults, shard: ShardId) -> Self {
        let mut standing = Vec::from_iter(faults.standing(world));
        standing.shuffle(&mut world.rng);
        let (hosts, others) = standing.iter().partition(|id| faults.hosts().of(shard).contains(id));
        Self { hosts, others }
    }

    pub fn play(self, theme: Theme, world: &mut World) -> Vec<Act> {
        match theme {
            _ if self.hosts.len() < 3 => Vec::new(),
            Theme::Blackout => self.blackout(world),
            Theme::Exile => self.exile(world),
            Theme::Attrition => self.attrition(world),
            Theme::Stalemate => self.stalemate(world),
            Theme::Growth => self.growth(world),
            Theme::Move if world.rng.random() => self.broken_move(world),
            Theme::Move => self.end_of_a_move(world),
            Theme::Timelines => {
                let all = [self.hosts.clone(), self.others].concat();
                super::timelines::plot(world, &self.hosts, &all)
            }
            Theme::LastCopy => self.last_copy(world),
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
            _ if is_needed => IsolateEach(all.clone()),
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

    fn growth(self, world: &mut World) -> Vec<Act> {
        let rng = &mut world.rng;
        let founders = [self.hosts, self.others].concat();
        let (absent, present) = founders.split_at(rng.random_range(1..=(founders.len() - 1) / 2));
        let added = (2 * present.len() + 1 - founders.len()) as u32 + pick(rng, &[0, 0, 1, 2]);
        let later =
            Vec::from_iter(world.machines.len() as NodeId..world.machines.len() as NodeId + added);
        let removed = if rng.random_bool(0.2) { &present[..1] } else { &[] };
        let mut acts = vec![
            if rng.random() { KeepDown(absent.to_vec()) } else { IsolateEach(absent.to_vec()) },
            ChangeRoster(added + removed.len() as u32, removed.to_vec()),
            AwaitRoster,
            Rotate,
            Wait(pick(rng, &[0, 1000])),
        ];
        acts.extend(match rng.random_range(0..3) {
            0 => vec![Lose(present.to_vec())],
            forgetful => {
                vec![
                    Strike(Fault::Wipe, present.to_vec()),
                    Forget(present[2 - forgetful..1].to_vec()),
                ]
            }
        });
        let delay = if rng.random() { Isolate(later) } else { Strike(Fault::Pause, later) };
        acts.extend([Mend, delay, Wait(rng.random_range(3000..7000))]);
        acts
    }

    fn end_of_a_move(self, world: &mut World) -> Vec<Act> {
        let (rng, left) = (&mut world.rng, self.hosts[1..3].to_vec());
        vec![
            ChangeRoster(0, left.clone()),
            CutOffAsTheMoveEnds { old: self.hosts, is_heard: rng.random() },
            Wait(rng.random_range(300..1500)),
            CutBothWays,
            Destroy(left),
            Wait(rng.random_range(4000..8000)),
            Rotate,
            Wait(2000),
        ]
    }

    fn broken_move(self, world: &mut World) -> Vec<Act> {
        let (rng, left) = (&mut world.rng, self.hosts[1..3].to_vec());
        let (after_ms, spares_old) = (pick(rng, &[0, 0, 5, 20, 50, 100]), rng.random());
        let mut acts = vec![ChangeRoster(0, left), BreakMove { after_ms, spares_old }];
        acts.extend(match rng.random_range(0..4) {
            0 => Some(Strike(Fault::PowerCutOfAll, self.hosts[..1].to_vec())),
            1 => Some(Lose(self.hosts[..1].to_vec())),
            2 => Some(Isolate(self.hosts[..1].to_vec())),
            _ => None,
        });
        acts.extend([Wait(rng.random_range(4000..8000)), Mend, Rotate, Wait(2000)]);
        acts
    }

    fn last_copy(self, world: &mut World) -> Vec<Act> {
        let rng = &mut world.rng;
        let all = [self.hosts, self.others].concat();
        let (holders, missing) = all.split_at(all.len() / 2 + 1);
        let (holder, lender) = (holders[0], missing[0]);
        let (dir, lane) = pick(
            rng,
            &[
                (WITNESS_DIR, Lane::Witness),
                (WITNESS_DIR, Lane::Witness),
                (LOG_DIR, Lane::Background),
            ],
        );
        let mut acts = vec![Rotate, Wait(500), IsolateEach(missing[1..].to_vec())];
        acts.extend((0..rng.random_range(1..6)).map(|_| Rotate));
        acts.extend([
            Wait(1000),
            IsolateEach(vec![lender]),
            Rotate,
            Strike(Fault::PowerCut, all.clone()),
            Lose(holders[1..].to_vec()),
            Spoil(
                holder,
                dir,
                pick(rng, &[Damage::LostSegment, Damage::LostSegment, Damage::SpoiltEntry]),
            ),
        ]);
        let sectors = [Damage::ZeroedSector, Damage::UnreadableBlock];
        for dir in [LOG_DIR, WITNESS_DIR] {
            acts.extend(
                (0..rng.random_range(0..3)).map(|_| Spoil(holder, dir, pick(rng, &sectors))),
            );
        }
        acts.extend((0..rng.random_range(0..8)).map(|_| Spoil(lender, dir, Damage::SpoiltEntry)));
        let delay = match rng.random_range(0..4) {
            0 => KeepDown(missing.to_vec()),
            _ => Lag(vec![lender], lane, 3000),
        };
        acts.extend([Mend, delay, Wait(rng.random_range(4000..9000))]);
        acts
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
        if rng.random_bool(0.25) {
            // The lenders repair their archives between a refill's checkpoint and its copy of them.
            let (refilled, lenders) = self.hosts.split_at(1);
            let mut acts = vec![LosePieces(1.0), Lose(refilled.to_vec())];
            acts.extend([Wait(rng.random_range(1000..4000)), SmashArchives(lenders.to_vec())]);
            acts.extend([LosePieces(0.0), Wait(rng.random_range(1000..5000))]);
            return acts;
        }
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
    let mut acts = vec![Mend];
    if rng.random_bool(0.4) {
        acts.extend([Depose(rng.random_range(2000..5000)), Rotate, AwaitWaking]);
    }
    acts.push(TakeBackup);
    acts.extend((0..pick(rng, &[0, 1, 1, 2, 3])).map(|_| Rotate));
    acts.extend([SaveChains, Wait(rng.random_range(100..2000)), AwaitForgeries]);
    acts.extend(rng.random_bool(0.5).then_some(Prove));
    acts.extend([RestoreFleet, Mend, AwaitRecovery]);
    let mut shown = [Forge, Prove, Rotate, Forge];
    if rng.random_bool(0.4) {
        shown.shuffle(rng);
    }
    for act in shown {
        acts.extend(matches!(act, Rotate).then_some(CloseProving));
        acts.extend([act, Wait(500)]);
    }
    acts
}
