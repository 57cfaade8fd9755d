//! Which losses a network can survive, by where its charter puts the replicas.

use crate::{Retention, sizing};
use anyhow::{Result, bail, ensure};
use quorate_protocol::fleet::{Charter, Domain, Node, Roster, half_or_more, has_enough_zones};
use std::collections::{BTreeMap, BTreeSet};

/// A machine or a zone that the network cannot do without.
struct Weakness<'a> {
    place: &'a str,
    consequence: String,
}

/// Refuses zones that differ only as a slip of the hand does, since each would count as its own.
pub fn check_zones<'a>(new: impl Iterator<Item = &'a Node>, present: &'a [Node]) -> Result<()> {
    let plain = |zone: &str| zone.to_lowercase().replace(['-', '_'], "");
    let mut spellings: BTreeMap<_, _> =
        present.iter().map(|it| (plain(&it.zone), &it.zone)).collect();
    for Node { zone, .. } in new {
        let first = *spellings.entry(plain(zone)).or_insert(zone);
        ensure!(first == zone, "the zones {first:?} and {zone:?} look like one; spell them alike");
    }
    Ok(())
}

/// Refuses a network that has several machines and replicas, and still stops with one machine.
/// `nodes` are the roster's, or their stand-ins.
pub fn check_spread(roster: &Roster, nodes: &[Node]) -> Result<()> {
    let could_spread = roster.planned(0).len() > 1 && places(nodes, Node::machine).len() > 1;
    match weakness(roster, nodes, Node::machine).filter(|_| could_spread) {
        Some(Weakness { place, consequence }) => bail!(
            "losing the machine {place} would {consequence}; spread the nodes over more machines, \
             or set `allow_crowding = true`"
        ),
        None => Ok(()),
    }
}

/// Refuses a network of three zones or more that would stop with one, and so never be healthy.
pub fn check_promise_of_zones(charter: &Charter) -> Result<()> {
    let (roster, nodes) = (charter.roster(), &charter.nodes);
    match weakness(&roster, nodes, Node::zone).filter(|_| has_enough_zones(nodes, charter.replicas))
    {
        Some(Weakness { place, consequence }) => bail!(
            "losing the zone {place} would {consequence}; spread the nodes more evenly over the \
             zones, or set `allow_crowding = true`"
        ),
        None => Ok(()),
    }
}

/// Replicas stay with their numbers, which were spread by the zones of the `old` nodes. So this refuses
/// stand-ins in several zones that crowd a shard, unless the old zones did too, or no order could help.
pub fn check_zones_of_stand_ins(roster: &Roster, old: &[Node], nodes: &[Node]) -> Result<()> {
    let (before, now) = (places(old, Node::zone).len(), places(nodes, Node::zone).len());
    let replicas = roster.planned(0).len();
    let were_crowded = BTreeSet::from_iter(roster.all_crowded(old, Node::zone).map(|it| it.0));
    let could_spread = |shard| match before {
        1 => now > 2 && replicas > 1,
        _ => now > 1 && !were_crowded.contains(&shard),
    };
    match roster.all_crowded(nodes, Node::zone).find(|(shard, ..)| could_spread(*shard)) {
        Some((shard, zone, held)) => bail!(
            "losing the zone {zone} would take {held} of the {replicas} replicas of shard {shard}; \
             list the machines in another order, or set `allow_crowding = true`"
        ),
        None => Ok(()),
    }
}

/// What was understood, for the founder to check while it can still be changed.
pub fn describe(charter: &Charter) -> String {
    let Charter { nodes, shards, replicas, limits, fleet, retention_ms, .. } = charter;
    let zones = places(nodes, Node::zone).into_iter().map(|name| {
        let nodes = || nodes.iter().filter(|node| node.zone == name);
        let machines: BTreeSet<_> = nodes().map(Node::machine).collect();
        let place = charter.leading_zones.iter().position(|it| it == name);
        let role = place.map_or(String::new(), |at| format!(", leading zone {}", at + 1));
        format!(
            "{name} ({} on {}{role})",
            count(nodes().count(), "node"),
            count(machines.len(), "machine")
        )
    });
    let members: Vec<_> = fleet.members.iter().map(|member| member.name.to_string()).collect();
    let losing = |domain| match weakness(&charter.roster(), nodes, domain) {
        Some(Weakness { place, consequence }) => {
            format!("NOT survived: {place} would {consequence}")
        }
        None => "survived".into(),
    };
    let limits = toml::to_string(limits).expect("limits serialise");
    let facts = [
        ("zones", Vec::from_iter(zones).join(", ")),
        ("shards", format!("{shards}, with {} each", count(*replicas as usize, "replica"))),
        ("room to grow", sizing::describe(*shards, *replicas)),
        ("retention", Retention(*retention_ms).to_string()),
        ("fleet committee", format!("{} of {}", fleet.threshold, members.join(", "))),
        ("limits", Vec::from_iter(limits.lines()).join(", ")),
        ("losing nodes", format!("any {} survived", replicas / 2)),
        ("losing a machine", losing(Node::machine)),
        ("losing a zone", losing(Node::zone)),
    ];
    facts.map(|(label, fact)| format!("  {label:<17} {fact}")).join("\n")
}

fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

fn places(nodes: &[Node], domain: Domain) -> BTreeSet<&str> {
    nodes.iter().map(domain).collect()
}

fn weakness<'a>(roster: &Roster, nodes: &'a [Node], domain: Domain) -> Option<Weakness<'a>> {
    let of_a_shard = roster.crowded(nodes, domain).map(|(shard, place, held)| {
        let all = roster.planned(shard).len();
        Weakness {
            place,
            consequence: format!("take {held} of the {all} replicas of shard {shard}"),
        }
    });
    of_a_shard.or_else(|| {
        let (place, held) = half_or_more(nodes.iter().map(domain))?;
        let consequence =
            format!("take {held} of the {} nodes, and stop all rotations", nodes.len());
        Some(Weakness { place, consequence })
    })
}
