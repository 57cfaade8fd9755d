//! A roster without a live majority would witness nothing, not even the order that puts it right.
//!
//! So the node where a change enters surveys the fleet before it passes the order on. The shard cannot
//! judge that, since it replays its orders. Newcomers are not heard until they are admitted, so here
//! they count as up, and shards keep their old witnesses until a survey has reached most of the new.
//! Blank nodes are not among those, since a power cut would then leave neither roster to rely on.

use super::{Statuses, holdings, older_rosters, turns, vouching};
use crate::host::{Caller, Host, Origin, Pending};
use quorate_planted::planted;
use quorate_protocol::fleet::{
    MAX_NODES, Node, Order, Roster, has_enough_zones, outlive_any_machine,
};
use quorate_protocol::majority::is_half_or_more;
use quorate_protocol::reply::OlderRoster;
use quorate_protocol::{Failure, NodeId, Refusal, Request, Unknown};
use quorate_witness::Ceiling;
use std::collections::BTreeSet;

/// In a smaller roster no key could ever be replaced, if the others had to be a majority.
const LEAST_NODES_TO_SPARE_ONE: usize = 3;
/// No number is used twice, so an order that skipped to the last would end all growth.
const LAST_NUMBER_TO_SKIP_TO: NodeId = NodeId::MAX / 2;

/// Whether this is a change of roster that has entered here, and has yet to be [passed](pass_on).
pub(crate) fn awaits_survey(caller: &Caller, request: &Request) -> bool {
    let moves =
        |it: &Order| matches!(it, Order::ChangeRoster { .. } | Order::SetLeadingZones { .. });
    matches!(request, Request::Order(it) if moves(&it.order))
        && matches!(caller.origin, Origin::Client(_))
        && !caller.is_surveyed
}

/// Sends it to the fleet committee's shard, with a fresh deadline, unless it would do harm.
pub(super) fn pass_on(host: &mut Host, pending: Pending, reached: &Statuses) {
    let Request::Order(signed) = &*pending.request else { unreachable!("it awaited a survey") };
    // This node may have missed the revival that shut out one of its keys.
    let lag = holdings::lag(host, reached).or_else(|| turns::hindrance(host));
    let lag = lag.map(|reason| Unknown::Disconnected { reason }.into());
    if let Some(failure) = check(host, &signed.order, reached).err().or(lag) {
        return host.reply(pending.caller, Err(failure));
    }
    let mut pending = Pending::new(host.clock(), pending.caller.origin, pending.request);
    pending.caller.is_surveyed = true;
    host.io.returned.push(pending.into());
}

pub(super) fn has_majority(roster: &Roster, reached: &Statuses) -> bool {
    !are_half(roster, |node| !reached.contains_key(&node))
}

/// Whether shards may take this roster for their witnesses.
pub(super) fn can_witness(roster: &Roster, reached: &Statuses) -> bool {
    !are_half(roster, |node| reached.get(&node).is_none_or(|it| it.report.blank))
}

/// The blank nodes that may have lost something. That leaves out newcomers whose roster has yet to witness the fleet
/// committee, if a `ceiling` from after the survey shows that.
pub(super) fn lost_disks(
    host: &Host,
    reached: &Statuses,
    ceiling: Option<&Ceiling>,
) -> BTreeSet<NodeId> {
    let blank = reached.iter().filter(|(_, it)| it.report.blank).map(|(node, _)| *node);
    let witnesses = host.witness.accepted(host.fleet_shard).witnesses();
    let is_taken_up = witnesses == host.witness.roster().version();
    let roster = ceiling.filter(|_| !is_taken_up).and_then(|_| host.witness.roster_at(witnesses));
    blank.filter(|node| roster.as_ref().is_none_or(|it| *node < it.next_id())).collect()
}

pub(super) fn check(host: &Host, order: &Order, reached: &Statuses) -> Result<(), Failure> {
    let (old, gone) = (host.witness.roster(), host.witness.written_off());
    if order.roster_version() > Some(old.version()) {
        return Err(Unknown::Busy.into());
    }
    // The shard says whether it is done already, or what is wrong with it.
    let Ok(new) = old.apply(order) else { return Ok(()) };
    if new.next_id() > LAST_NUMBER_TO_SKIP_TO.max(old.next_id().saturating_add(MAX_NODES as NodeId))
    {
        let reason =
            format!("that would leave too few numbers; new nodes start at {}", old.next_id());
        return Err(Refusal::order(reason).into());
    }
    let put = if let Order::ChangeRoster { put, .. } = order { &put[..] } else { &[] };
    if let Some(Node { id, .. }) = put.iter().find(|it| host.serving(it) != *it) {
        let reason =
            format!("a revival or a restore has shut out that key of node {id}; give it a new one");
        return Err(Refusal::order(reason).into());
    }
    // Only the roster's nodes show their successors' keys, so no write-off could tell its two machines apart.
    let is_unlisted = |it: &&Node| host.serving(it) != host.settings.stand_ins.resolve(it);
    let leaves = |it: &&Node| new.node(it.id).is_none() && !gone.contains(&it.id);
    if let Some(Node { id, .. }) = old.nodes().iter().filter(leaves).find(is_unlisted) {
        let reason = format!(
            "node {id} was revived, and its new key is not listed yet; first run the same `quorate \
             fleet revive` again, or write the node off"
        );
        return Err(Refusal::order(reason).into());
    }
    let real = |node: &Node| host.serving(node).clone();
    // The roster keeps its own entries apart, but does not know the stand-ins.
    let serving = Vec::from_iter(new.nodes().iter().map(real));
    Roster::check_nodes(&serving, host.settings.charter.replicas).map_err(Refusal::order)?;
    // Such a node is cut off as soon as the order is witnessed, in every roster.
    let must_restart = |node: NodeId| {
        let (before, after) = (old.node(node).map(real), new.node(node).map(real));
        old.nodes().len() >= LEAST_NODES_TO_SPARE_ONE
            && before
                .zip(after)
                .is_some_and(|(a, b)| (a.key, a.peer_address) != (b.key, b.peer_address))
    };
    let stops_without = |is_out: &dyn Fn(NodeId) -> bool| {
        let is_out = |node| is_out(node) || gone.contains(&node) || must_restart(node);
        are_half(&new, is_out)
            || old.nodes().iter().any(|node| must_restart(node.id)) && are_half(old, is_out)
    };
    let outlives_a_machine = |roster: &Roster| {
        let standing = roster.nodes().iter().filter(|node| !gone.contains(&node.id));
        let replicas = host.settings.charter.replicas as usize;
        outlive_any_machine(Vec::from_iter(standing.map(real)).iter(), replicas)
    };
    let were_serving = Vec::from_iter(old.nodes().iter().map(real));
    let comes_to_crowd = |domain| {
        let were = Vec::from_iter(old.all_crowded(&were_serving, domain).map(|(shard, ..)| shard));
        // In a fleet that is crowded already, a new key must not have to wait for more machines.
        let is_judged = were.is_empty() || new.next_id() > old.next_id();
        new.all_crowded(&serving, domain).find(|(shard, ..)| is_judged && !were.contains(shard))
    };
    let is_allowed = |change| {
        host.fleet.standing.allowed_changes(old.version()).any(|it| it == change)
            || reached.values().any(|it| it.allowed_changes.contains(&change))
    };
    // Once a zone is written off, each of the other two is fatal already. So it can be replaced, or dropped.
    let newly_fatal_zone = || {
        let is_promised = |nodes: &[Node]| has_enough_zones(nodes, host.settings.charter.replicas);
        let were = old.fatal_zones(&were_serving, |node| gone.contains(&node));
        let are = new.fatal_zones(&serving, |node| gone.contains(&node));
        let zone = if planted!("a-zone-may-become-fatal") {
            None
        } else {
            are.difference(&were).next().copied()
        };
        zone.filter(|_| is_promised(&were_serving) || is_promised(&serving))
    };
    // A zone that is fatal already must not get most of further shards by a mere growth.
    let is_at_leisure =
        old.nodes().iter().all(|it| new.node(it.id).is_some() && !gone.contains(&it.id));
    let worse_zone = || Some(comes_to_crowd(Node::zone).filter(|_| is_at_leisure)?.1);
    // No leave can be stored by a growth whose newcomers never came, and no shard has yet relied on them.
    let calls_off_a_growth = || {
        let is_it =
            |older: &OlderRoster| older.nodes.iter().eq(new.nodes().iter().map(|it| &it.id));
        put.is_empty() && !has_majority(old, reached) && older_rosters(host).iter().any(is_it)
    };
    let is_silent = |node| old.node(node).is_some() && !reached.contains_key(&node);
    if stops_without(&|_| false) {
        let dead = Vec::from_iter(gone.iter().filter(|node| new.node(**node).is_some()));
        let advice = match dead.is_empty() {
            true => "change fewer nodes at a time".into(),
            false => format!("first remove nodes {dead:?}, which are written off"),
        };
        Err(Refusal::order(format!("that would leave no majority to witness anything; {advice}"))
            .into())
    } else if outlives_a_machine(old) && !outlives_a_machine(&new) {
        let reason = "one machine would hold half the nodes or most of a shard, and its loss would \
                      lose decisions; add nodes on other machines first, or with the same order";
        Err(Refusal::order(reason).into())
    } else if let Some((shard, machine, _)) =
        comes_to_crowd(Node::machine).filter(|_| outlives_a_machine(&new))
    {
        let reason = format!(
            "{machine} would hold most of shard {shard}, since the roster names lost machines; \
             put the restored nodes with the same order, as `quorate fleet` does"
        );
        Err(Refusal::order(reason).into())
    } else if stops_without(&is_silent) {
        let reason = "too few nodes answer for that roster to have a majority; start the others, or remove them first";
        Err(Unknown::Disconnected { reason: reason.into() }.into())
    } else if vouching::would_end_trust(host, &new, reached) {
        let reason = "that would replace the last nodes that clients trust, before one has vouched for the newer keys; \
                      see `quorate fleet status`";
        Err(Unknown::Disconnected { reason: reason.into() }.into())
    } else if let Some(zone) = newly_fatal_zone()
        .or_else(worse_zone)
        .filter(|_| !is_allowed(order.digest()) && !calls_off_a_growth())
    {
        let reason = format!(
            "the zone {zone} would hold most of a shard or half the nodes, so the fleet would stop \
             with it; add nodes to the smaller zones too, or order this with --allow-fatal-zone"
        );
        Err(Refusal::order(reason).into())
    } else {
        Ok(())
    }
}

fn are_half(roster: &Roster, counts: impl Fn(NodeId) -> bool) -> bool {
    is_half_or_more(
        roster.nodes().iter().filter(|node| counts(node.id)).count(),
        roster.nodes().len(),
    )
}
