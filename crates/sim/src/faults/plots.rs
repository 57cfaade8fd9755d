//! Faults that follow one another with a purpose. Chance alone takes far too long to line them up.
//!
//! A plot only says which kinds of fault come in which order. Its victims, its times and the fate
//! of its disks are drawn, and the same bounds hold as for any other fault.

use super::themes::Cast;
use super::{Damage, Fate, Fault, Faults, Theme};
use crate::backup::Backup;
use crate::load::Load;
use crate::{Lane, Losses, World, pick};
use quorate_consensus::Membership;
use quorate_protocol::fleet::Order;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Id, Name, NodeId, Reply, Request, ShardId};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::{BTreeSet, VecDeque};

/// The longest that a plot waits for a rotation or a replacement.
const PATIENCE_MS: u64 = 9000;
const RETRY_MS: u64 = 300;
/// Longer than any plot. It ends with a mending.
pub(super) const UNTIL_MENDED_MS: u64 = 1_000_000;

#[derive(Debug)]
pub(super) enum Act {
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
    /// From each other too, and on top of any other cut.
    IsolateEach(Vec<NodeId>),
    /// Waits for the instant at which the shard leaves its joint membership.
    CutOffAsTheMoveEnds {
        old: Vec<NodeId>,
        /// The rest of the fleet still hears it.
        is_heard: bool,
    },
    /// Waits until the shard is joint, and so long again. Then most of its new or its old voters die.
    BreakMove {
        after_ms: u64,
        spares_old: bool,
    },
    CutBothWays,
    /// Adds so many machines and removes these, once no other change is under way.
    ChangeRoster(u32, Vec<NodeId>),
    /// Waits until every shard is witnessed by the newest roster, whose minority may then be lost.
    AwaitRoster,
    /// They lose the list of admitted nodes that is kept apart from their data.
    Forget(Vec<NodeId>),
    Destroy(Vec<NodeId>),
    /// Does nothing if other faults may come, which could take the good copies.
    Spoil(NodeId, &'static str, Damage),
    /// Does nothing if other faults may come, either.
    SmashArchives(Vec<NodeId>),
    Lag(Vec<NodeId>, Lane, u64),
    LosePieces(f64),
    /// Most clocks go wrong, for a spell that is likely to outlast the next few acts.
    MisleadClocks,
    Lose(Vec<NodeId>),
    LoseShard(Vec<NodeId>),
    GoBack,
    PutBack(Vec<NodeId>),
    /// Starts them, and asks each for the live epochs at every step for this long.
    Question(Vec<NodeId>, u64),
    /// Waits until an approval is reported.
    Decide,
    WriteOff(NodeId),
    /// Waits until a rotation is reported.
    Rotate,
    AwaitReplacement(NodeId),
    /// Suspends the shard's leader for this long, and cuts it off with a minority of its followers.
    Depose(u64),
    /// Waits until that leader wakes. The next try at a backup goes through it or one of those.
    AwaitWaking,
    /// Waits until it can be done.
    TakeBackup,
    /// Members save every committee's chain.
    SaveChains,
    /// A forgery that is still on its way could be as good as true for the next fleet.
    AwaitForgeries,
    /// Does nothing unless the backup was taken, and no forgery is on its way.
    RestoreFleet,
    Prove,
    Forge,
    CloseProving,
    Mend,
}
use Act::*;

impl Act {
    /// Whether the dates around it could be taken for the bounds of a loss.
    fn copies_or_loses(&self) -> bool {
        matches!(
            self,
            TakeBackup | Strike(Fault::Backup, _) | RestoreFleet | GoBack | Lose(_) | LoseShard(_)
        )
    }
}

pub(crate) struct Plot {
    committee: Name,
    shard: ShardId,
    acts: VecDeque<Act>,
    /// When the first of the acts had its turn.
    since: Option<u64>,
    /// The latest try at a rotation, and its time.
    proposal: Option<(Id, u64)>,
    /// Every try at an approval, with its time.
    decisions: Vec<(Option<Id>, u64)>,
    /// With the time when it began.
    backup: Option<(Backup, u64)>,
    /// The leader that was deposed, and then its followers.
    deposed: Vec<NodeId>,
    /// No other fault comes between its acts.
    pub is_alone: bool,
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
        Self {
            committee,
            shard,
            acts,
            since: None,
            proposal: None,
            decisions: Vec::new(),
            backup: None,
            deposed: Vec::new(),
            is_alone,
        }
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
                AwaitWaking => self
                    .deposed
                    .first()
                    .is_none_or(|id| world.machines[*id as usize].paused_until <= world.now()),
                AwaitForgeries => !load.proofs.is_forging(&load.client) || waited_ms >= PATIENCE_MS,
                ChangeRoster(added, ref removed) => {
                    let is_given = change_roster(world, faults, load, added, removed);
                    if !is_given && waited_ms >= PATIENCE_MS {
                        // The rest of the plot needs that roster.
                        self.acts = [Mend].into();
                    }
                    is_given || waited_ms >= PATIENCE_MS
                }
                AwaitRoster => await_roster(world, faults, load) || waited_ms >= PATIENCE_MS,
                CutOffAsTheMoveEnds { ref old, is_heard } => {
                    self.cut_off_at_end_of_move(world, old, is_heard) || waited_ms >= PATIENCE_MS
                }
                BreakMove { after_ms, spares_old } => {
                    self.break_move(world, faults, after_ms, spares_old) || waited_ms >= PATIENCE_MS
                }
                Question(ref nodes, span_ms) => {
                    self.question(world, load, nodes);
                    waited_ms >= span_ms
                }
                Decide => self.decide(world, load) || waited_ms >= PATIENCE_MS,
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
                faults.is_founded = load.is_founded();
                faults.spares_disks = *theme == Theme::Restore;
                let misleads = faults.kinds.contains(&Fault::WrongTimeSource);
                for act in Cast::draw(world, faults, self.shard).play(*theme, world) {
                    if misleads && act.copies_or_loses() && world.rng.random_bool(0.4) {
                        self.acts.extend([MisleadClocks, Wait(pick(&mut world.rng, &[0, 2000]))]);
                    }
                    self.acts.push_back(act);
                }
                self.acts.push_back(Mend);
            }
            MisleadClocks => {
                faults.summary.add("runs", "wrong_clocks_at_losses", 1);
                faults.mislead_clocks(world, 12_000)
            }
            Rotate => self.proposal = None,
            Decide => self.decisions.clear(),
            LoseShard(hosts) => faults.lose_shard(world, hosts),
            GoBack => faults.go_back(world),
            PutBack(nodes) => faults.put_back(world, nodes),
            Question(nodes, _) => {
                faults.start_at.retain(|id, _| !nodes.contains(id));
                nodes
                    .iter()
                    .filter(|id| !faults.destroyed.contains(id))
                    .for_each(|id| world.start(*id))
            }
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
            Depose(span_ms) => self.depose(world, faults, *span_ms),
            RestoreFleet => self.restore_fleet(world, faults, load),
            Prove => load
                .committees
                .keys()
                .for_each(|it| load.proofs.prove(world, &mut load.client, *it)),
            CloseProving => load.close_proving(world),
            Forge => (0..3).for_each(|_| load.forge(world, self.committee)),
            Wait(_) | AwaitRecovery | AwaitForgeries | TakeBackup | AwaitReplacement(_) => {}
            ChangeRoster(..) | AwaitWaking | AwaitRoster | CutOffAsTheMoveEnds { .. } => {}
            BreakMove { .. } => {}
            CutBothWays => world.cuts.extend(world.cuts.clone().into_iter().map(|(a, b)| (b, a))),
            Forget(nodes) => nodes.iter().for_each(|id| faults.forget(world, *id)),
            Destroy(nodes) => faults.lose(world, nodes, &Fate::Destroyed),
            Spoil(id, dir, damage) if self.is_alone => faults.damage(world, *id, dir, *damage),
            SmashArchives(nodes) if self.is_alone => {
                for disk in nodes.iter().map(|id| &world.machines[*id as usize].disk) {
                    super::damage::smash_archives(&mut world.rng, disk);
                }
            }
            Spoil(..) | SmashArchives(_) => {}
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
            IsolateEach(nodes) => nodes.iter().for_each(|id| world.isolate(&[*id])),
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
                    let order = Order::WriteOff { nodes: vec![*id] };
                    load.orders.committee.send(world, &mut load.client, 0, &order);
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

    /// Opens anew until two are approved. The first only shows that the shard's upset is over.
    fn decide(&mut self, world: &mut World, load: &mut Load) -> bool {
        let (now, committee) = (world.now(), self.committee);
        if self.decisions.last().is_none_or(|(_, at)| now >= at + RETRY_MS) {
            load.client.send(world, 0, Request::Committee { committee });
            self.decisions.push((load.open(world, committee), now));
        }
        let outcomes = self.decisions.iter().filter_map(|(id, _)| load.outcomes.get(id.as_ref()?));
        outcomes.filter(|it| **it == Outcome::Approved).count() > 1
    }

    fn question(&self, world: &mut World, load: &mut Load, nodes: &[NodeId]) {
        for &id in nodes {
            load.client.probe(world, id, Request::Committees { key: None, after: None, limit: 9 });
            load.client.probe(world, id, Request::Committee { committee: self.committee });
        }
    }

    fn depose(&mut self, world: &mut World, faults: &Faults, span_ms: u64) {
        let mut hosts = Cast::draw(world, faults, self.shard).hosts;
        let leads = |id| world.replica(id, self.shard).is_some_and(|it| it.leader() == Some(id));
        hosts.sort_by_key(|id| !leads(*id));
        hosts.truncate(hosts.len().saturating_sub(1) / 2);
        let now = world.now();
        if let Some(&leader) = hosts.first().filter(|id| world.machine(**id).paused_until <= now) {
            world.machine(leader).paused_until = now + span_ms;
            world.machine(leader).monotonic_error_ms -= span_ms as i64;
            world.isolate(&hosts);
            self.deposed = hosts;
        }
    }

    fn take_backup(&mut self, world: &mut World, faults: &Faults, load: &mut Load) -> bool {
        let (deposed, began_at) = (std::mem::take(&mut self.deposed), world.now());
        let via = deposed.choose(&mut world.rng).copied();
        let via = via.unwrap_or_else(|| load.client.any_node(world));
        load.proofs.note_backup(&load.outcomes);
        let backup = faults.has_recovered().then(|| Backup::take(world, via)).flatten();
        self.backup = backup.map(|it| (it, began_at));
        if !deposed.is_empty() {
            world.cuts.clear();
        }
        self.backup.is_some()
    }

    fn restore_fleet(&mut self, world: &mut World, faults: &mut Faults, load: &mut Load) {
        let Some((backup, taken_at)) =
            self.backup.take().filter(|_| !load.proofs.is_forging(&load.client))
        else {
            return;
        };
        faults.summary.add("runs", "restores", 1);
        let mut chains = load.note_restore();
        chains.retain(|_| world.rng.random_bool(0.25));
        let client = &mut load.client;
        client.chains.go_back(world.now(), taken_at);
        client.dates.note_restore();
        for chain in faults.restore_fleet(world, backup, &chains) {
            chain.links.iter().for_each(|link| client.chains.show(link.epoch(), world.now()));
        }
        client.trust_every_machine(world);
        // Only a fleet without a hold, as old releases restored it, can rotate and still take proofs.
        if world.rng.random_bool(0.75) {
            load.put_on_hold(world);
        } else {
            load.go_without_hold();
        }
    }

    /// Ticks are too far apart to meet that instant, so this runs the world by itself while the shard is joint.
    fn cut_off_at_end_of_move(&self, world: &mut World, old: &[NodeId], is_heard: bool) -> bool {
        let membership = |world: &World| self.leaders_membership(world);
        let until = world.now() + RETRY_MS;
        while membership(world).is_some_and(|it| it.is_joint()) && world.now() < until {
            world.sleep(1);
        }
        let has_moved = |it: &Membership| !it.is_joint() && !old.iter().all(|id| it.contains(*id));
        let Some(new) = membership(world).filter(has_moved) else { return false };
        let side = Vec::from_iter(new.members().chain(old.iter().copied()));
        world.isolate(&side);
        world.cuts.retain(|(from, _)| !is_heard || !side.contains(from));
        true
    }

    fn break_move(
        &self,
        world: &mut World,
        faults: &mut Faults,
        after_ms: u64,
        spares_old: bool,
    ) -> bool {
        let Some(joint) = self.leaders_membership(world).filter(|it| it.is_joint()) else {
            return false;
        };
        let (old, new) = (&joint.outgoing, &joint.voters);
        let victims = Vec::from_iter(if spares_old { new - old } else { old - new });
        world.sleep(after_ms);
        faults.lose(world, &victims[..victims.len().min(new.len() / 2 + 1)], &Fate::Destroyed);
        faults.summary.add("runs", "broken_moves", 1);
        true
    }

    fn leaders_membership(&self, world: &World) -> Option<Membership> {
        let leads = |id| world.replica(id, self.shard).filter(|it| it.leader() == Some(id));
        world.ids().find_map(leads)?.membership().cloned()
    }

    fn is_replaced(&self, world: &World, id: NodeId) -> bool {
        let memberships = |node| world.replica(node, self.shard)?.membership();
        world.ids().filter_map(memberships).any(|it| !it.contains(id) && it.learners.is_empty())
    }
}

fn change_roster(
    world: &mut World,
    faults: &mut Faults,
    load: &mut Load,
    added: u32,
    removed: &[NodeId],
) -> bool {
    let is_given = load.orders.change_roster(world, &mut load.client, added, removed);
    if is_given {
        faults.bounds.fleet_size -= (removed.len() as u32).saturating_sub(added);
    }
    is_given
}

fn await_roster(world: &mut World, faults: &mut Faults, load: &Load) -> bool {
    let (roster, newest) = (&load.orders.roster, world.ids().end - 1);
    if !load.orders.are_settled() || !world.metrics(newest).is_some_and(|it| it.ready) {
        return false;
    }
    let Ok(Reply::Fleet(fleet)) = world.call(newest, Request::Fleet) else { return false };
    let leaders = fleet.reports.iter().flat_map(|it| &it.replicas).filter(|it| it.serving);
    let current = leaders.filter(|it| it.roster_version == roster.version()).map(|it| it.shard);
    let is_over = BTreeSet::from_iter(current).len() == world.scenario.shards as usize;
    if is_over {
        faults.bounds.fleet_size = roster.nodes().len() as u32;
        faults.summary.add("runs", "grown_fleets", 1);
    }
    is_over
}
