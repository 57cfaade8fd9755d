//! The cluster under test: one that the bench makes and removes, or one that is already there.

use anyhow::{Context, Result};
use quorate_client::{Client, ClusterFile, Options};
use quorate_cluster::{LocalCluster, LocalOptions};
use quorate_protocol::NodeId;
use quorate_protocol::reply::{FleetView, NetworkView};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::{env, fs, time::Duration};
use tempfile::TempDir;

pub struct Target {
    pub file: ClusterFile,
    /// The nodes on this machine, if the cluster file lies among them.
    pub local: Option<LocalCluster>,
    /// Present if the bench made the cluster.
    scratch: Option<TempDir>,
    /// Where the nodes' logs are copied at the end.
    pub keep_logs: Option<PathBuf>,
}

impl Target {
    /// Starts nothing yet.
    pub fn found(options: &LocalOptions) -> Result<Self> {
        // /tmp is often in memory, where an fsync costs nothing.
        let parent = env::var_os("TMPDIR").filter(|dir| !dir.is_empty());
        let parent = parent.map_or("/var/tmp".into(), PathBuf::from);
        let scratch = tempfile::Builder::new().prefix("quorate-bench-").tempdir_in(&parent);
        let scratch = scratch.with_context(|| {
            format!("cannot make a directory in {}; set TMPDIR", parent.display())
        })?;
        let local = LocalCluster::found(&env::current_exe()?, scratch.path(), options)?;
        let file = ClusterFile::load(local.cluster_file())?;
        Ok(Self { file, local: Some(local), scratch: Some(scratch), keep_logs: None })
    }

    pub fn open(path: &Path) -> Result<Self> {
        let file = ClusterFile::load(path)?;
        let path = path.canonicalize()?;
        let local = LocalCluster::open(&env::current_exe()?, path.parent().unwrap_or(&path)).ok();
        let local = local.filter(|local| local.cluster_file() == path);
        Ok(Self { file, local, scratch: None, keep_logs: None })
    }

    pub fn is_scratch(&self) -> bool {
        self.scratch.is_some()
    }

    /// The nodes of a scratch cluster that are not running, though nothing here has stopped them.
    pub fn crashes(&self) -> Result<Vec<String>> {
        let Some(local) = self.local.as_ref().filter(|_| self.is_scratch()) else {
            return Ok(Vec::new());
        };
        let gone = local.ids().into_iter().filter(|&node| local.pid(node).is_none());
        gone.map(|node| describe_crash(local, node)).collect()
    }

    pub fn network(&self, patience: Duration) -> Result<NetworkView> {
        ask(&self.file, patience, async |client| client.network().await).context("no node answers")
    }

    pub fn fleet(&self, patience: Duration) -> Result<FleetView> {
        ask(&self.file, patience, async |client| client.fleet().await)
    }

    fn close(&self, local: &LocalCluster) -> Result<()> {
        if self.is_scratch() {
            local.down()?;
        }
        let Some(dir) = &self.keep_logs else { return Ok(()) };
        fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
        for node in local.status().into_iter().filter(|node| node.log.exists()) {
            fs::copy(&node.log, dir.join(format!("node{}.log", node.id)))?;
        }
        Ok(())
    }
}

pub fn ask<T>(
    file: &ClusterFile,
    deadline: Duration,
    question: impl AsyncFnOnce(Client) -> Result<T, quorate_protocol::Failure>,
) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        Ok(question(Client::new(file, Options { deadline, ..Options::default() })?).await?)
    })
}

pub fn describe_crash(cluster: &LocalCluster, node: NodeId) -> Result<String> {
    const LINES: usize = 4;
    let log = fs::read(cluster.node(node)?.log)?;
    let log = String::from_utf8_lossy(&log);
    let lines: Vec<_> = log.lines().collect();
    // A backtrace may follow a panic's message.
    let panic = lines.iter().rposition(|line| line.contains("panicked at"));
    let from = panic.unwrap_or(lines.len().saturating_sub(LINES));
    let last_words: Vec<_> = lines.into_iter().skip(from).take(LINES).collect();
    Ok(format!("node {node} exited by itself:\n{}", last_words.join("\n")))
}

impl Drop for Target {
    fn drop(&mut self) {
        if let Some(Err(why)) = self.local.as_ref().map(|local| self.close(local)) {
            _ = writeln!(std::io::stderr(), "cannot clean up: {why:#}");
        }
    }
}
