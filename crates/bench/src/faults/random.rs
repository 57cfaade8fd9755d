//! Choosing faults by chance. The seed fixes the draws; whom they hit depends on who leads.

use super::proxy::{Cut, MAX_PROXIED_NODES};
use super::{Action, Injector, clocks};
use crate::{MILLISECOND, Micros, SECOND};
use quorate_protocol::{NodeId, ShardId};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::io::Write;
use std::ops::Range;

pub(super) const GAP: Range<Micros> = SECOND..5 * SECOND;
const LENGTH: Range<Micros> = 50 * MILLISECOND..3 * SECOND;
/// From the deciding vote of a rotation to the fault: across its commit, witnessing and reply.
const INTO_ROTATION: Range<Micros> = 0..20 * MILLISECOND;
/// The age of the disk that a rollback restores.
const COPY_AGE: Range<Micros> = SECOND / 2..8 * SECOND;
/// A node takes a while to notice its clock's offset, so that fault lasts this much longer.
const CLOCK_DELAY: Micros = clocks::CACHE.as_micros() as Micros;
/// Seconds by which a clock is wrong, either way: a minute, an hour and a year.
const CLOCK_ERRORS: [i64; 3] = [60, 3600, clocks::YEAR_S];
/// How long the minority of an ambush falls behind.
const AMBUSH_LAG: Micros = SECOND;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultKind {
    /// Kill from one node to all, and start them again
    Kill,
    /// Freeze nodes for a while
    Pause,
    /// Cut some nodes off from the rest, one way or both
    Partition,
    /// Kill nodes and empty their disks
    Wipe,
    /// Kill nodes and restore earlier copies of their disks
    Rollback,
    /// Each of the five above
    All,
    /// Flip a bit in an old file on each of one node to all
    Rot,
    /// Set the time of day wrong on one node to all; needs faketime
    Clock,
    /// Restore earlier copies of most or all of a shard's disks; needs over twice as many nodes as replicas
    ShardRollback,
}

impl FaultKind {
    pub(super) fn expand(kinds: &[Self], nodes: usize) -> Vec<Self> {
        if !kinds.contains(&Self::All) {
            return kinds.to_vec();
        }
        let mut all = vec![Self::Kill, Self::Pause, Self::Wipe, Self::Rollback];
        match nodes {
            0 | 1 => {}
            2..=MAX_PROXIED_NODES => all.push(Self::Partition),
            _ => {
                _ = writeln!(
                    std::io::stderr(),
                    "leaving out partitions, which need {MAX_PROXIED_NODES} nodes or fewer"
                )
            }
        }
        all.extend(
            kinds
                .iter()
                .filter(|kind| matches!(kind, Self::Rot | Self::Clock | Self::ShardRollback)),
        );
        all
    }
}

impl Injector<'_> {
    /// Puts one fault and its undoing on the agenda. `rotation` is one that is about to execute.
    /// Returns the time from which another fault may follow.
    pub(super) fn draw_fault(
        &mut self,
        now: Micros,
        rotation: Option<(ShardId, Micros)>,
    ) -> Micros {
        // Kinds come in turn, so that a short run has them all; and each fault has its own stream,
        // so that one whose draws depend on the cluster does not shift the rest.
        let rng = &mut SmallRng::from_rng(&mut self.rng);
        if self.turns.is_empty() {
            self.turns = self.kinds.clone();
            self.turns.shuffle(rng);
        }
        let kind = self.turns.pop().expect("some kind is on");
        let (length, age) = (rng.random_range(LENGTH), rng.random_range(COPY_AGE));
        let leaders = self.scout.leaders();
        let (at, aim) = match (rng.random_range(0..3), rotation) {
            (0, _) => (now, None),
            (1, Some((shard, due))) => {
                (due + rng.random_range(INTO_ROTATION), leaders.iter().find(|it| it.0 == shard))
            }
            _ => (now, leaders.choose(rng)),
        };
        if let Some(&(shard, leader)) = aim
            && matches!(kind, FaultKind::Wipe | FaultKind::Rollback)
            && self.kinds.contains(&FaultKind::Partition)
            && rng.random_bool(0.5)
        {
            return self.plan_ambush(kind, now, shard, leader, rng);
        }
        if kind == FaultKind::ShardRollback {
            let shards = self.scout.latest().fleet.network.shards.len() as ShardId;
            let shard = aim.map_or_else(|| rng.random_range(0..shards), |&(shard, _)| shard);
            self.plan_shard_rollback(shard, (now, now + age, length), rng);
            return now + rng.random_range(GAP);
        }
        let mut victims = self.line_up(aim.copied(), rng);
        let (all, minority) = (victims.len(), ((victims.len() - 1) / 2).max(1));
        let most = match (kind, rng.random_range(0..10)) {
            (_, 0..5) => 1,
            (FaultKind::Kill, 9) | (FaultKind::Rot, _) | (FaultKind::Clock, 8..) => all,
            (FaultKind::Clock, 7) => all / 2 + 1,
            (FaultKind::Kill | FaultKind::Pause | FaultKind::Partition, 8) => all / 2 + 1,
            _ => rng.random_range(minority.min(2)..=minority),
        };
        victims.truncate(most);

        let mut plan = |at, action| self.agenda.push((at, action));
        match kind {
            FaultKind::All | FaultKind::ShardRollback => unreachable!("it was dealt with"),
            FaultKind::Kill => {
                plan(at, Action::Kill(victims.clone()));
                // They come back one by one, so that a shard sees every number of sure replicas.
                victims.iter().for_each(|&it| {
                    plan(at + rng.random_range(0..length), Action::Start(vec![it]))
                });
            }
            FaultKind::Pause => {
                plan(at, Action::Pause(victims.clone()));
                plan(at + length, Action::Resume(victims));
            }
            FaultKind::Partition => {
                let ways = [(true, true), (true, true), (true, false), (false, true)];
                let (mute, deaf) = ways[rng.random_range(0..ways.len())];
                plan(
                    at,
                    Action::Partition(Cut {
                        side: victims,
                        mute,
                        deaf,
                        resets: rng.random_bool(0.3),
                    }),
                );
                plan(at + length, Action::Reconnect);
            }
            FaultKind::Rot => victims.iter().for_each(|&node| plan(at, Action::Rot(node))),
            FaultKind::Clock => {
                let error = CLOCK_ERRORS[rng.random_range(0..CLOCK_ERRORS.len())];
                plan(
                    at,
                    Action::SetClocks(victims.clone(), if rng.random() { error } else { -error }),
                );
                plan(at + CLOCK_DELAY + length, Action::SetClocks(victims, 0));
            }
            FaultKind::Wipe => {
                victims.iter().for_each(|&node| plan(at, Action::Wipe(node)));
                plan(at + length, Action::Start(victims));
            }
            FaultKind::Rollback => {
                // The copy is taken now. A rotation is too near for it to grow old.
                let at = if at > now { at } else { now + age };
                victims.iter().for_each(|&node| plan(now, Action::CopyDisk(node)));
                victims.iter().for_each(|&node| plan(at, Action::Rollback(node)));
                plan(at + length, Action::Start(victims));
            }
        }
        now + rng.random_range(GAP)
    }

    /// The disks are copied at one time and restored at another, and stay down for `length`.
    fn plan_shard_rollback(
        &mut self,
        shard: ShardId,
        (copied, restored, length): (Micros, Micros, Micros),
        rng: &mut SmallRng,
    ) {
        let mut victims = self.scout.replicas(shard);
        victims.shuffle(rng);
        // One that is spared usually gives the shard everything back, so that is the rarer case.
        if rng.random_bool(0.25) {
            victims.truncate(victims.len() / 2 + 1);
        }
        self.agenda.extend(victims.iter().map(|&node| (copied, Action::CopyDisk(node))));
        self.agenda.push((restored, Action::ShardRollback(victims.clone())));
        self.agenda.push((restored + length, Action::Start(victims)));
    }

    /// The schedule in which trusting one lost disk loses data, and which chance seldom finds: a
    /// minority misses some writes, and is then left alone with a replica that has forgotten them.
    fn plan_ambush(
        &mut self,
        kind: FaultKind,
        now: Micros,
        shard: ShardId,
        leader: NodeId,
        rng: &mut SmallRng,
    ) -> Micros {
        let mut others = self.scout.replicas(shard);
        others.retain(|node| *node != leader);
        let behind: Vec<_> = others.choose_multiple(rng, others.len() / 2).copied().collect();
        let cut = |side| Action::Partition(Cut { side, mute: true, deaf: true, resets: true });
        let loss = match kind {
            FaultKind::Rollback => {
                self.agenda.push((now, Action::CopyDisk(leader)));
                Action::Rollback(leader)
            }
            _ => Action::Wipe(leader),
        };
        let turn = now + AMBUSH_LAG;
        self.agenda.extend([
            (now, cut(behind.clone())),
            (turn, loss),
            (turn, cut([behind, vec![leader]].concat())),
            (turn, Action::Start(vec![leader])),
            (turn + LENGTH.end, Action::Reconnect),
        ]);
        // Another partition would replace this one, and spoil it.
        turn + LENGTH.end + GAP.start
    }

    /// Every node, in the order in which they are hit: the aimed-at leader, its shard, the rest.
    fn line_up(&self, aim: Option<(ShardId, NodeId)>, rng: &mut SmallRng) -> Vec<NodeId> {
        let mut nodes = self.nodes.clone();
        nodes.shuffle(rng);
        if let Some((shard, leader)) = aim {
            let replicas = self.scout.replicas(shard);
            nodes.sort_by_key(|node| (*node != leader, !replicas.contains(node)));
        }
        nodes
    }
}
