//! No stand-in gives a zone most of a shard.

use super::Run;
use crate::Scenario;
use crate::faults::Theme;
use quorate_protocol::fleet::{Node, Roster, half_or_more};
use quorate_protocol::reply::FleetView;
use quorate_protocol::{NodeId, ShardId};
use std::collections::BTreeMap;

/// A shard cannot leave a removed node while too few others live, or if one zone would get most of it.
/// A fleet that began in one zone guards its zones too, once its roster spreads the shard over them.
pub(super) fn has_room(
    scenario: &Scenario,
    roster: &Roster,
    fleet: &FleetView,
    shard: ShardId,
) -> bool {
    let replicas = scenario.replicas;
    let planned = roster.planned(shard).iter().map(|id| roster.node(*id).expect("it is listed"));
    let is_unguarded = scenario.has_one_zone && half_or_more(planned.map(Node::zone)).is_some();
    let most = if is_unguarded { replicas } else { replicas / 2 };
    let mut places = BTreeMap::new();
    for node in fleet.network.nodes.iter().filter(|it| !fleet.down.contains(&it.id)) {
        let taken = places.entry(&node.zone).or_insert(0);
        *taken = most.min(*taken + 1);
    }
    places.values().sum::<u32>() >= replicas
}

impl Run {
    pub(super) fn judge_stand_ins(&mut self) {
        let Self { world, load, faults, .. } = self;
        // A new roster or a rebuild may crowd a shard by itself.
        if world.scenario.changes_roster
            || matches!(world.scenario.theme, Some(Theme::Growth | Theme::Move))
            || !faults.destroyed.is_empty()
        {
            return;
        }
        let crowded = |nodes: &[NodeId]| {
            half_or_more(nodes.iter().map(|id| world.charter.nodes[*id as usize].zone()))
        };
        for (shard, raft) in
            world.ids().filter_map(|id| world.core(id)).flat_map(|it| it.replicas())
        {
            let voters =
                Vec::from_iter(raft.membership().into_iter().flat_map(|it| it.voters.clone()));
            let planned = world.first_roster.planned(shard);
            if crowded(planned).is_none() && voters.iter().any(|it| !planned.contains(it)) {
                assert_eq!(
                    crowded(&voters),
                    None,
                    "stand-ins have put shard {shard} on {voters:?}"
                );
                load.client.summary.add("modes", "stand_ins", 1);
            }
        }
    }
}
