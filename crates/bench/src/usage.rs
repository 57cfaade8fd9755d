//! CPU time, memory and disk writes of the nodes on this machine, and of the generator.

use quorate_cluster::LocalCluster;
use quorate_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Use {
    /// Between the warm-up and the end of arrivals.
    pub cpu_s: f64,
    /// The most seen at any sample.
    pub rss_mib: f64,
    pub last_rss_mib: f64,
    /// Over the same time as `cpu_s`.
    pub written_bytes: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Usage {
    pub nodes: BTreeMap<NodeId, Use>,
    pub generator: Use,
}

impl Usage {
    /// Parts on one machine measure the same nodes, which count once.
    pub fn merge(&mut self, other: Self) {
        self.nodes.extend(other.nodes);
        self.generator.cpu_s += other.generator.cpu_s;
        self.generator.rss_mib = self.generator.rss_mib.max(other.generator.rss_mib);
    }
}

/// Samples often, because a node that is killed takes its counters with it.
#[derive(Default)]
pub struct Meter {
    system: System,
    /// CPU time and bytes written, at the last sample.
    totals: HashMap<Pid, (u64, u64)>,
    pub usage: Usage,
}

impl Meter {
    /// `counts` says whether the time since the last sample is measured.
    pub fn sample(&mut self, cluster: Option<&LocalCluster>, counts: bool) {
        let nodes = cluster.iter().flat_map(|it| it.ids().into_iter().map(|id| (id, it.pid(id))));
        let nodes = nodes.filter_map(|(id, pid)| Some((Some(id), pid?)));
        let (owners, pids): (Vec<_>, Vec<_>) = nodes
            .chain([(None, std::process::id())])
            .map(|(owner, pid)| (owner, Pid::from_u32(pid)))
            .unzip();
        let wanted = ProcessRefreshKind::nothing()
            .without_tasks()
            .with_cpu()
            .with_memory()
            .with_disk_usage();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&pids), true, wanted);
        for (owner, pid) in owners.into_iter().zip(pids) {
            let Some(process) = self.system.process(pid) else { continue };
            let used = match owner {
                Some(node) => self.usage.nodes.entry(node).or_default(),
                None => &mut self.usage.generator,
            };
            let cpu_ms = process.accumulated_cpu_time();
            let written = process.disk_usage().total_written_bytes;
            let (before_ms, written_before) =
                self.totals.insert(pid, (cpu_ms, written)).unwrap_or_default();
            if counts {
                used.cpu_s += cpu_ms.saturating_sub(before_ms) as f64 / 1e3;
                used.written_bytes += written.saturating_sub(written_before);
            }
            used.last_rss_mib = process.memory() as f64 / f64::from(1 << 20);
            used.rss_mib = used.rss_mib.max(used.last_rss_mib);
        }
    }
}
