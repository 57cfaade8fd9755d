//! The fatal zones of the newest roster, for the metrics. Finding them reads every shard's plan.

use crate::host::Host;
use quorate_protocol::fleet::has_enough_zones;

#[derive(Default)]
pub(crate) struct FatalZones {
    /// The roster's version, and how many nodes were written off.
    as_of: Option<(u64, usize)>,
    pub names: Vec<String>,
}

pub(crate) fn update(host: &mut Host) {
    let (roster, gone) = (host.witness.roster(), host.witness.written_off());
    let as_of = Some((roster.version(), gone.len()));
    if host.fatal_zones.as_of == as_of {
        return;
    }
    let nodes = Vec::from_iter(roster.nodes().iter().map(|it| host.serving(it).clone()));
    let is_promised = has_enough_zones(&nodes, host.settings.charter.replicas);
    let fatal = is_promised.then(|| roster.fatal_zones(&nodes, |node| gone.contains(&node)));
    let names = fatal.into_iter().flatten().map(String::from).collect();
    host.fatal_zones = FatalZones { as_of, names };
}
