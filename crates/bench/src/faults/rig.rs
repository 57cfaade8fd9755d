//! What must be in place before nodes start: proxies between them, and clocks that can be set.

use super::clocks::Clocks;
use super::proxy::Proxies;
use crate::target::Target;
use anyhow::{Context, Result};
use std::io::Write;

pub struct Rig<'a> {
    target: &'a Target,
    pub proxies: Option<Proxies>,
    pub clocks: Option<Clocks>,
}

impl<'a> Rig<'a> {
    /// Returns when the cluster serves with it.
    pub fn install(
        target: &'a Target,
        proxies: Option<Proxies>,
        clocks: Option<Clocks>,
    ) -> Result<Self> {
        let rig = Self { target, proxies, clocks };
        if target.is_scratch() || !rig.is_empty() {
            rig.restart()?;
        }
        Ok(rig)
    }

    fn is_empty(&self) -> bool {
        self.proxies.is_none() && self.clocks.is_none()
    }

    fn restart(&self) -> Result<()> {
        let cluster = self.target.local.as_ref().context("the cluster is not on this machine")?;
        for node in cluster.ids() {
            cluster.kill(node)?;
            cluster
                .set_dial(node, self.proxies.iter().flat_map(|it| it.dial_table(node)).collect())?;
            cluster.set_environment(
                node,
                self.clocks.iter().flat_map(|it| it.environment(node)).collect(),
            );
        }
        cluster.start_all()?;
        cluster.wait_until_serving(cluster.patience())
    }
}

impl Drop for Rig<'_> {
    /// A cluster that outlives the bench must not go on depending on it.
    fn drop(&mut self) {
        if !self.target.is_scratch() && !self.is_empty() {
            (self.proxies, self.clocks) = (None, None);
            if let Err(why) = self.restart() {
                _ = writeln!(std::io::stderr(), "cannot restart the nodes as they were: {why:#}");
            }
        }
    }
}
