//! From every node's report to what an operator must know. `quorate fleet status` shows this, and
//! `quorate cluster` waits on it.

mod forks;
mod remedy;
mod stopping;
mod upgrade;
mod witnesses;

pub use forks::{Fork, Timeline};
pub use remedy::Remedy;
pub use stopping::Obstacle;
pub use upgrade::Upgrade;

use quorate_protocol::fleet::{Node, Regions, ShelfTerms, fatal_zones, has_enough_zones};
use quorate_protocol::majority::{is_half_or_more, is_majority};
use quorate_protocol::reply::{FleetView, NetworkView, NodeReport, ReplicaReport, ShardView};
use quorate_protocol::{Millis, NodeId, ShardId};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use witnesses::Witnesses;

/// A judgement of the fleet, from its nodes' reports.
#[derive(Debug, Serialize)]
pub struct Health {
    /// Every shard serves.
    pub serving: bool,
    /// Every shard serves, and nothing below needs attention. So the fleet can lose any one node,
    /// unless it was founded with one replica of each shard, and any one zone if it has three.
    pub healthy: bool,
    /// It is healthy, or would be but for history that no replica has. No wait and no order brings that back.
    pub healthy_but_for_loss: bool,
    /// It was restored, and takes nothing new until proving is closed. A drill is healthy all the same.
    pub on_hold: bool,
    /// A write-off of every node that is down could be given now.
    pub takes_orders: bool,
    /// That of the node that was asked.
    pub roster_version: u64,
    /// The lowest level that any node is at.
    pub level: u32,
    /// A rolling upgrade that is under way.
    pub upgrade: Option<Upgrade>,
    /// Absent if ended items are kept for ever.
    pub retention_ms: Option<Millis>,
    /// How many replicas a shard should have.
    pub replicas: u32,
    /// How many the roster holds.
    pub nodes: usize,
    /// Nodes that did not report and are not written off.
    pub down: Vec<NodeId>,
    /// Nodes that have long been down, and for which no shard would wait after a power cut.
    pub excused: Vec<NodeId>,
    /// Those that are still in the roster, where they count against every majority.
    pub written_off: Vec<NodeId>,
    /// So many are written off that one more failure would stop every rotation.
    pub bare_majority: bool,
    /// In a fleet of three zones or more, those with which it would stop.
    pub fatal_zones: Vec<String>,
    /// How far apart the zones are, and which of them lead.
    pub regions: Option<Regions>,
    /// Nodes that lead nothing for now, and whose replicas are not replaced. They leave the fleet healthy.
    pub drained: Vec<NodeId>,
    /// Nodes that have found their data directories empty, and have not caught up since.
    pub blank: Vec<NodeId>,
    /// With those that are written off they are half the roster, and so some shard cannot start.
    pub lacks_disks: bool,
    /// Nodes whose witness has not caught up since they started, or has yet to be taken back after an excuse.
    pub catching_up: Vec<NodeId>,
    /// Some roster that has a say lacks a majority of witnesses that count, without which nothing rotates.
    pub few_witnesses: bool,
    /// The silent nodes of such a roster, if most of it runs and every shard serves. Those that run may be unable to
    /// catch up until these are started or written off.
    pub awaited_witnesses: Vec<NodeId>,
    /// Nodes that are copying history, each with about how many old log entries it still lacks.
    pub entries_to_copy: BTreeMap<NodeId, u64>,
    /// Nodes with records that await repair.
    pub damaged: Vec<NodeId>,
    /// Nodes that tell of lost history, or of trouble with the shelf. `held_back` has their words.
    pub history_at_risk: Vec<NodeId>,
    /// Nodes with less free space than their reserve.
    pub disk_low: Vec<NodeId>,
    /// Nodes that do not find themselves in the roster under the key that they hold.
    pub not_in_roster: Vec<NodeId>,
    /// Nodes whose receipts a client cannot verify with the fleet's first cluster file.
    pub unvouched: Vec<NodeId>,
    /// Nodes that clients refuse, since their TLS certificate has expired or is not valid yet.
    pub bad_certificate: Vec<NodeId>,
    /// What is wrong with the `ca_file` of whoever asks.
    pub bad_authorities: Vec<String>,
    /// Removed nodes that still count in the roster which witnesses some shard.
    pub still_witnessing: Vec<NodeId>,
    /// The silent nodes of each such roster that has no majority. Its shards' rotations wait for them.
    pub missing_witnesses: Vec<NodeId>,
    /// Nodes that are about to stop.
    pub stopping: Vec<NodeId>,
    /// Nodes whose tokens or credentials differ from those that most have.
    pub other_access: Vec<NodeId>,
    /// Nodes that report, and yet do not answer a shard that waits for them.
    pub mute: Vec<NodeId>,
    /// Nodes that a shard waits for, and that joined after the newest roster known here.
    pub later: Vec<NodeId>,
    /// How many nodes were prepared and have not joined. That is usual while the fleet grows.
    pub prepared: u32,
    /// These harm nobody else, so they leave the fleet healthy.
    pub near_limits: Vec<quorate_protocol::reply::NearLimit>,
    /// What slows each node down. The fleet could still lose any one, so it stays healthy.
    pub held_back: BTreeMap<NodeId, Vec<String>>,
    /// Where an operator must choose between timelines.
    pub forks: Vec<Fork>,
    /// By shard number.
    pub shards: Vec<ShardHealth>,
    #[serde(skip)]
    roster: BTreeSet<NodeId>,
    #[serde(skip)]
    orders_need_all: bool,
    /// A power cut could give a say back to a roster that is not among those.
    #[serde(skip)]
    may_relapse: bool,
    #[serde(skip)]
    witnesses: Witnesses,
    /// Nodes that some other has lately called in vain.
    #[serde(skip)]
    unreached: BTreeSet<NodeId>,
    #[serde(skip)]
    next_node: NodeId,
}

/// A judgement of one shard.
#[derive(Debug, Serialize)]
pub struct ShardHealth {
    /// Its number.
    pub shard: ShardId,
    /// Whether it serves, or why not.
    pub state: ShardState,
    /// Absent if no node reports that it leads.
    pub leader: Option<NodeId>,
    /// The nodes on which it is placed.
    pub replicas: Vec<NodeId>,
    /// Replicas in the roster that did not report.
    pub missing: Vec<NodeId>,
    /// Replicas on removed nodes. Those must run until the shard has left.
    pub leaving: Vec<NodeId>,
    /// Replicas that restarted, and whose votes do not count yet.
    pub unsure: Vec<NodeId>,
    /// Replicas that vote, but are no copy of its history yet.
    pub copying: Vec<NodeId>,
    /// Nodes that must answer, or be written off, before it can serve.
    pub waiting_for: Vec<NodeId>,
    /// Nodes that are up, but that one of its replicas does not hear.
    pub unheard: Vec<NodeId>,
    /// It is not yet on the nodes, or witnessed by the roster, that the last order asks for.
    pub moving: bool,
    /// The versions of the rosters that its replicas would take for its witnesses after a power cut.
    #[serde(skip)]
    rosters: BTreeSet<u64>,
    /// Nodes that report a replica which the map lacks. The map may lag, so they may be voters.
    #[serde(skip)]
    unplaced: Vec<NodeId>,
}

/// Whether a shard serves, or why not.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ShardState {
    /// Its leader takes requests.
    Serving,
    /// It has a leader, which a majority of the fleet has yet to witness.
    AwaitingWitnesses,
    /// It has no leader, and waits for no replica.
    Electing,
    /// It needs nodes to come back, or to be written off.
    Waiting,
    /// A majority of its replicas are written off.
    Lost,
    /// Its witnesses hold two timelines, and none knows which is live.
    Forked,
}

/// What the judgement of each shard needs of the whole fleet.
struct Nodes {
    roster_version: u64,
    roster: BTreeSet<NodeId>,
    up: BTreeSet<NodeId>,
    gone: BTreeSet<NodeId>,
    excused: BTreeSet<NodeId>,
    /// Too few witnesses are sure, so a sweep needs every node. Enough are up to write off the rest.
    sweeps_need_all: bool,
}

#[derive(Default)]
struct ShardReports<'a> {
    replicas: Vec<(NodeId, &'a ReplicaReport)>,
    lacking: BTreeSet<NodeId>,
}

impl Health {
    /// Judges the answer to a `Fleet` request.
    pub fn of(fleet: &FleetView) -> Self {
        let FleetView { network, reports: all_reports, down, older_rosters, .. } = fleet;
        let roster = BTreeSet::from_iter(network.nodes.iter().map(|node| node.id));
        // A removed node speaks only for the replicas that it still has to hold.
        let reports = Vec::from_iter(all_reports.iter().filter(|it| roster.contains(&it.node)));
        let are_most = |count: usize| is_majority(count, network.nodes.len());
        let witnesses = Witnesses::of(fleet);
        let sure = reports.iter().filter(|report| witnesses.counts(report.node)).count();
        let nodes = Nodes {
            sweeps_need_all: are_most(reports.len()) && !are_most(sure),
            roster_version: network.roster_version,
            roster,
            up: all_reports.iter().map(|report| report.node).collect(),
            gone: network.written_off.iter().copied().collect(),
            excused: fleet.excused.iter().copied().collect(),
        };
        let mut by_shard = BTreeMap::<_, ShardReports>::new();
        for report in all_reports {
            let counts = |shard: ShardId| {
                is_placed(network, report.node, shard)
                    || nodes.roster.contains(&report.node) && !is_phantom(network, report, shard)
            };
            for replica in report.replicas.iter().filter(|it| counts(it.shard)) {
                by_shard.entry(replica.shard).or_default().replicas.push((report.node, replica));
            }
            for shard in report.lacks.iter().filter(|it| counts(**it)) {
                by_shard.entry(*shard).or_default().lacking.insert(report.node);
            }
        }
        let mut shards: Vec<_> = (0..)
            .zip(&network.shards)
            .map(|(shard, view)| {
                ShardHealth::of(shard, view, by_shard.remove(&shard).unwrap_or_default(), &nodes)
            })
            .collect();
        let down = Vec::from_iter(down.iter().copied().filter(|node| !nodes.gone.contains(node)));
        let mut forks = Fork::all_in(all_reports, &down);
        let unreached = BTreeSet::from_iter(all_reports.iter().flat_map(|it| &it.unreached));
        for fork in &mut forks {
            fork.later.extend(unreached.range::<&NodeId, _>(&network.next_node..).copied());
        }
        for shard in shards.iter_mut().filter(|it| it.state != ShardState::Serving) {
            if forks.iter().any(|fork| fork.shards.contains(&shard.shard)) {
                (shard.state, shard.waiting_for) = (ShardState::Forked, Vec::new());
            }
        }
        let reporting = |ails: fn(&NodeReport) -> bool| {
            Vec::from_iter(reports.iter().filter(|it| ails(it)).map(|it| it.node))
        };
        let to_copy =
            |it: &NodeReport| (it.node, it.replicas.iter().map(|it| it.entries_to_copy).sum());
        let written_off: Vec<_> = nodes.roster.intersection(&nodes.gone).copied().collect();
        let size = nodes.roster.len();
        let serving = shards.iter().all(|shard| shard.state == ShardState::Serving);
        let few_witnesses = witnesses.short_rosters(|_| true).next().is_some();
        let awaited_witnesses =
            if serving { witnesses.awaited(&nodes.up, &nodes.gone) } else { Vec::new() };
        let awaited = shards.iter().flat_map(|it| &it.waiting_for).chain(&awaited_witnesses);
        let awaited = BTreeSet::from_iter(awaited.copied());
        let would_strand = older_rosters.iter().any(|it| {
            let silent = &BTreeSet::from_iter(it.nodes.iter().copied()) - &nodes.up;
            !silent.is_disjoint(&awaited) && it.would_end(&nodes.gone, &silent)
        });
        let may_relapse = shards.iter().flat_map(|it| &it.rosters).any(|&version| {
            version < network.roster_version && older_rosters.iter().all(|it| it.version != version)
        });
        let older_rosters: Vec<BTreeSet<_>> =
            older_rosters.iter().map(|it| it.nodes.iter().copied().collect()).collect();
        let removed = BTreeSet::from_iter(older_rosters.iter().flat_map(|it| it - &nodes.roster));
        let silent = older_rosters.iter().map(|it| (it.len(), it - &nodes.up));
        let short = silent.filter(|(size, silent)| is_half_or_more(silent.len(), *size));
        let missing_witnesses = BTreeSet::from_iter(short.flat_map(|(_, silent)| silent));
        let mut blank = reporting(|it| it.blank);
        let all_blank =
            BTreeSet::from_iter(all_reports.iter().filter(|it| it.blank).map(|it| it.node));
        let lost_disks = &all_blank | &nodes.gone;
        let is_intact = |it: &BTreeSet<_>| is_majority((it - &lost_disks).len(), it.len());
        // Newcomers have had nothing to lose until some shard takes their roster up.
        let mut replicas = all_reports.iter().flat_map(|it| &it.replicas);
        let older_will_do = !older_rosters.is_empty()
            && older_rosters.iter().all(is_intact)
            && replicas.all(|it| it.roster_version < network.roster_version);
        let mut lacks_disks = !blank.is_empty() && !is_intact(&nodes.roster) && !older_will_do;
        for roster in older_rosters.iter().filter(|it| !it.is_disjoint(&all_blank)) {
            if is_majority((roster & &lost_disks).len(), roster.len()) {
                lacks_disks = true;
                blank = Vec::from_iter(&BTreeSet::from_iter(blank) | &(roster & &all_blank));
            }
        }
        // Others also wait for a replica that they have yet to hear. It names itself only for its disk.
        let awaits_its_disk = |node: &NodeReport| {
            let mut real = node.replicas.iter().filter(|it| !is_phantom(network, node, it.shard));
            node.blank && real.any(|it| it.waiting_for.contains(&node.node))
        };
        for report in all_reports.iter().filter(|it| awaits_its_disk(it)) {
            lacks_disks = true;
            blank = Vec::from_iter(&BTreeSet::from_iter(blank) | &[report.node].into());
        }
        let mut health = Self {
            serving,
            lacks_disks: !serving && lacks_disks,
            blank,
            fatal_zones: fatal_zones_of(network),
            regions: fleet.regions.clone(),
            drained: fleet.drained.clone(),
            on_hold: fleet.on_hold,
            orders_need_all: nodes.sweeps_need_all,
            unreached: all_reports.iter().flat_map(|it| it.unreached.iter().copied()).collect(),
            level: reports.iter().map(|it| it.level).min().unwrap_or(0),
            upgrade: Upgrade::of(&reports),
            healthy: false,
            healthy_but_for_loss: false,
            takes_orders: fleet.order_epoch.is_some() && !would_strand,
            roster_version: network.roster_version,
            retention_ms: network.retention_ms,
            replicas: network.replicas,
            nodes: size,
            down,
            excused: fleet.excused.clone(),
            bare_majority: !written_off.is_empty() && is_half_or_more(written_off.len() + 1, size),
            written_off,
            catching_up: (reports.iter().filter(|it| !witnesses::is_sure(fleet, it)))
                .map(|it| it.node)
                .collect(),
            few_witnesses,
            awaited_witnesses,
            entries_to_copy: reports
                .iter()
                .copied()
                .map(to_copy)
                .filter(|(_, left)| *left > 0)
                .collect(),
            damaged: reporting(|it| it.damaged > 0),
            history_at_risk: reporting(NodeReport::has_history_at_risk),
            disk_low: reporting(|it| it.disk_low),
            not_in_roster: reporting(|it| it.not_in_roster),
            unvouched: fleet.unvouched.clone(),
            bad_certificate: reporting(|it| it.bad_certificate),
            bad_authorities: Vec::new(),
            still_witnessing: removed.difference(&nodes.gone).copied().collect(),
            missing_witnesses: missing_witnesses.difference(&nodes.gone).copied().collect(),
            stopping: reporting(|it| it.stopping),
            other_access: with_other_access(&reports),
            mute: awaited.intersection(&nodes.up).copied().collect(),
            later: awaited.range(network.next_node..).copied().collect(),
            prepared: reports.iter().map(|it| it.prepared).max().unwrap_or(0),
            near_limits: all_reports.iter().flat_map(|it| it.near_limits.clone()).collect(),
            held_back: (reports.iter().filter(|it| !it.held_back.is_empty()))
                .map(|it| (it.node, it.held_back.clone()))
                .collect(),
            forks,
            shards,
            roster: nodes.roster,
            may_relapse,
            witnesses,
            next_node: network.next_node,
        };
        let ailing = [
            &health.down,
            &health.catching_up,
            &health.damaged,
            &reporting(has_trouble_with_shelf),
            &health.disk_low,
            &health.not_in_roster,
            &health.unvouched,
            &health.bad_certificate,
            &health.missing_witnesses,
            &health.stopping,
            &health.other_access,
        ];
        health.healthy_but_for_loss = ailing.iter().all(|nodes| nodes.is_empty())
            && !health.few_witnesses
            && !health.bare_majority
            && health.fatal_zones.is_empty()
            && health.shards.iter().all(ShardHealth::is_sound);
        health.healthy = health.healthy_but_for_loss && health.history_at_risk.is_empty();
        health
    }

    /// No node can know of these.
    #[must_use]
    pub fn with_bad_authorities(mut self, faults: Vec<String>) -> Self {
        self.healthy &= faults.is_empty();
        self.healthy_but_for_loss &= faults.is_empty();
        self.bad_authorities = faults;
        self
    }

    /// The other nodes for which some shard waits, or its rotations do. One order can write them all off.
    pub fn awaited(&self) -> BTreeSet<NodeId> {
        let awaited = self.shards.iter().flat_map(|shard| &shard.waiting_for);
        let awaited = awaited.chain(&self.awaited_witnesses).copied();
        awaited.filter(|node| *node < self.next_node && !self.mute.contains(node)).collect()
    }

    /// The nodes for which an order that gives up only `named` would wait, as after a power cut.
    pub fn left_out_by(&self, named: &[NodeId]) -> Vec<NodeId> {
        let is_awaited = |it: &NodeId| !named.contains(it) && !self.excused.contains(it);
        self.down.iter().copied().filter(|it| self.orders_need_all && is_awaited(it)).collect()
    }

    /// Whether one revival could take the place of a write-off of `nodes`. It can name only those of the roster.
    pub fn may_revive(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().all(|node| self.roster.contains(node))
    }

    pub(crate) fn is_removed(&self, node: NodeId) -> bool {
        node < self.next_node && !self.roster.contains(&node)
    }

    /// `Ok` once every shard serves, and each of `nodes` carries its whole share or was removed.
    pub(crate) fn check_ready(&self, nodes: &[NodeId]) -> Result<(), String> {
        let first_of = |ailing: &[NodeId]| ailing.iter().copied().find(|it| nodes.contains(it));
        if let Some(node) = nodes.iter().find(|node| **node >= self.next_node) {
            return Err(format!("node {node} has not been voted in"));
        }
        if let Some(node) = first_of(&self.down) {
            return Err(format!("node {node} does not report"));
        }
        if self.lacks_disks {
            return Err(format!("nodes {:?} have no data; see `quorate fleet status`", self.blank));
        }
        for ShardHealth { shard, state, waiting_for, .. } in &self.shards {
            match state {
                ShardState::Serving => {}
                ShardState::Waiting => {
                    return Err(format!("shard {shard} waits for nodes {waiting_for:?}"));
                }
                ShardState::Forked => {
                    return Err(format!(
                        "shard {shard} has two timelines; see `quorate fleet status`"
                    ));
                }
                _ => return Err(format!("shard {shard} has no serving leader")),
            }
        }
        for ShardHealth { shard, unsure, copying, unheard, .. } in &self.shards {
            if let Some(node) = first_of(unheard) {
                return Err(format!("shard {shard} does not hear node {node}"));
            }
            if let Some(node) = first_of(unsure) {
                return Err(format!("node {node} is catching up on shard {shard}"));
            }
            if let Some(node) = first_of(copying) {
                return Err(format!("node {node} is copying the history of shard {shard}"));
            }
        }
        if let Some(node) = first_of(&self.catching_up) {
            return Err(format!("the witness of node {node} is catching up"));
        }
        if let Some(node) = first_of(&self.not_in_roster) {
            return Err(format!("node {node} does not find its key in the roster"));
        }
        first_of(&self.damaged).map_or(Ok(()), |node| Err(format!("node {node} awaits a repair")))
    }

    /// `Ok` once no node counts on more prepared nodes than `contacts` has.
    pub(crate) fn check_prepared(&self, contacts: &[Node]) -> Result<(), String> {
        let listed = contacts.iter().filter(|node| node.id >= self.next_node).count();
        let why = || "a node still counts on one that was only prepared".into();
        (self.prepared as usize <= listed).then_some(()).ok_or_else(why)
    }

    /// `Ok` once every shard has followed roster `version`, and needs no removed node.
    pub(crate) fn check_moved(&self, version: u64) -> Result<(), String> {
        if self.roster_version < version {
            return Err(format!("the node asked has yet to hear of roster version {version}"));
        }
        let moving = self.shards.iter().find(|shard| shard.moving);
        moving.map_or(Ok(()), |it| Err(format!("shard {} is still moving", it.shard)))
    }
}

fn is_placed(network: &NetworkView, node: NodeId, shard: ShardId) -> bool {
    network.shards.get(shard as usize).is_some_and(|it| it.replicas.contains(&node))
}

/// A node on an empty disk opens the replicas that it had at the founding, until it learns that those shards have moved.
fn is_phantom(network: &NetworkView, report: &NodeReport, shard: ShardId) -> bool {
    let is_empty = |it: &ReplicaReport| it.shard == shard && !it.sure && it.applied == 0;
    !report.witness_sure
        && !is_placed(network, report.node, shard)
        && report.replicas.iter().any(is_empty)
}

/// A shard in the middle of a move shows its old and its new replicas, and is not healthy anyway.
fn fatal_zones_of(network: &NetworkView) -> Vec<String> {
    let NetworkView { nodes, replicas, written_off, shards, .. } = network;
    if !has_enough_zones(nodes, *replicas) {
        return Vec::new();
    }
    let settled =
        shards.iter().map(|it| &it.replicas[..]).filter(|it| it.len() <= *replicas as usize);
    let fatal = fatal_zones(nodes, |node| written_off.contains(&node), settled);
    fatal.into_iter().map(String::from).collect()
}

fn has_trouble_with_shelf(report: &NodeReport) -> bool {
    report.held_back.iter().any(|note| note.starts_with(ShelfTerms::NOTE))
}

fn with_other_access(reports: &[&NodeReport]) -> Vec<NodeId> {
    let mut counts = BTreeMap::<u32, usize>::new();
    reports.iter().for_each(|report| *counts.entry(report.access).or_default() += 1);
    let usual = counts.into_iter().max_by_key(|(_, count)| *count).map(|(access, _)| access);
    reports.iter().filter(|it| Some(it.access) != usual).map(|it| it.node).collect()
}

impl ShardHealth {
    fn of(shard: ShardId, view: &ShardView, reports: ShardReports, nodes: &Nodes) -> Self {
        let (Nodes { roster, up, gone, .. }, ShardReports { replicas: reports, mut lacking }) =
            (nodes, reports);
        let mut replicas = view.replicas.clone();
        replicas.sort_unstable();
        let among = |test: &dyn Fn(&NodeId) -> bool| {
            replicas.iter().copied().filter(test).collect::<Vec<_>>()
        };
        let are_most = |some: Vec<NodeId>| is_majority(some.len(), replicas.len());
        let leader =
            reports.iter().filter(|(_, it)| it.leads).max_by_key(|(_, it)| (it.serving, it.term));
        let sure = |node: &NodeId| reports.iter().any(|(by, it)| by == node && it.sure);
        let is_missing = |node: &NodeId| roster.contains(node) && !up.contains(node);
        // A removed node that is busy copying may miss a survey, so its fellow replicas say if it is down.
        let mut waiting_for = BTreeSet::from_iter(among(&is_missing));
        let awaited =
            BTreeSet::from_iter(reports.iter().flat_map(|(_, it)| it.waiting_for.clone()));
        waiting_for.extend(awaited.iter().filter(|it| !up.contains(it) || leader.is_none()));
        if nodes.sweeps_need_all {
            waiting_for.extend(&(&(roster - up) - &nodes.excused) | &awaited);
        }
        waiting_for.retain(|node| !gone.contains(node));
        // A leader may not have noticed yet that it has lost its majority.
        let state = match leader.filter(|_| !are_most(among(&is_missing))) {
            _ if view.lost => ShardState::Lost,
            Some((_, report)) if report.serving => ShardState::Serving,
            Some(_) if nodes.sweeps_need_all && !waiting_for.is_empty() => ShardState::Waiting,
            Some(_) => ShardState::AwaitingWitnesses,
            None if waiting_for.is_empty() || !are_most(among(&|node| !sure(node))) => {
                ShardState::Electing
            }
            None => ShardState::Waiting,
        };
        waiting_for.retain(|_| state == ShardState::Waiting);
        lacking.extend(among(&|node| up.contains(node) && !sure(node)));
        let copies = |node: &NodeId| {
            reports.iter().any(|(by, it)| by == node && it.sure && it.entries_to_copy > 0)
        };
        let (copying, unsure) = lacking.into_iter().partition(copies);
        let matters =
            |node: &NodeId| replicas.contains(node) || state == ShardState::AwaitingWitnesses;
        let unheard = awaited.intersection(up).copied().filter(matters).collect();
        let leaving = among(&|node| !roster.contains(node));
        let placed = reports.iter().filter(|(by, it)| it.leads || it.sure && replicas.contains(by));
        let rosters = BTreeSet::from_iter(placed.map(|(_, it)| it.roster_version));
        let is_old = |version: &u64| *version < nodes.roster_version;
        Self {
            shard,
            state,
            leader: leader.map(|(node, _)| *node),
            missing: among(&is_missing),
            unsure,
            copying,
            waiting_for: waiting_for.into_iter().collect(),
            unheard,
            moving: !leaving.is_empty()
                || leader.is_some_and(|(_, it)| it.moving || rosters.iter().any(is_old)),
            rosters,
            leaving,
            unplaced: reports
                .iter()
                .map(|(by, _)| *by)
                .filter(|it| !replicas.contains(it))
                .collect(),
            replicas,
        }
    }

    /// It serves where it belongs, with every replica counting.
    pub fn is_sound(&self) -> bool {
        let ailing = [&self.missing, &self.unsure, &self.copying, &self.unheard];
        self.state == ShardState::Serving && !self.moving && ailing.iter().all(|it| it.is_empty())
    }
}

#[cfg(test)]
mod tests;
