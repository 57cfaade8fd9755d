//! No stand-in gives a zone most of a shard.

use super::Run;
use crate::faults::Theme;
use quorate_protocol::NodeId;
use quorate_protocol::fleet::half_or_more;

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
