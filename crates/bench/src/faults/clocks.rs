//! Wrong times of day, by libfaketime, so that the node needs no switch for it.
//!
//! Steady clocks are left alone. The kernel would still time the node's waits by the true one.

use anyhow::{Context, Result, ensure};
use quorate_protocol::NodeId;
use std::ffi::OsString;
use std::process::Command;
use std::time::Duration;
use std::{fs, path::PathBuf};
use tempfile::TempDir;

/// How long a node may go on with the offset that it read last.
pub const CACHE: Duration = Duration::from_secs(1);

pub const YEAR_S: i64 = 365 * 24 * 3600;

pub struct Clocks {
    library: OsString,
    /// Holds each node's offset in a file.
    dir: TempDir,
}

impl Clocks {
    /// All start right.
    pub fn new(nodes: &[NodeId]) -> Result<Self> {
        const NEED: &str = "clock faults need the program faketime";
        let asked =
            Command::new("faketime").args(["-m", "-f", "+0", "printenv", "LD_PRELOAD"]).output();
        let asked = asked.context(NEED)?;
        ensure!(asked.status.success(), "{NEED}: {}", String::from_utf8_lossy(&asked.stderr));
        let library = String::from_utf8(asked.stdout)?.trim().into();
        let clocks = Self { library, dir: tempfile::tempdir()? };
        nodes.iter().try_for_each(|&node| clocks.set(node, 0))?;
        Ok(clocks)
    }

    pub fn environment(&self, node: NodeId) -> Vec<(&'static str, OsString)> {
        vec![
            ("LD_PRELOAD", self.library.clone()),
            ("FAKETIME_TIMESTAMP_FILE", self.file(node).into()),
            ("FAKETIME_CACHE_DURATION", CACHE.as_secs().to_string().into()),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
        ]
    }

    pub fn set(&self, node: NodeId, ahead_s: i64) -> Result<()> {
        let draft = self.dir.path().join("draft");
        fs::write(&draft, format!("{ahead_s:+}\n"))?;
        Ok(fs::rename(draft, self.file(node))?)
    }

    fn file(&self, node: NodeId) -> PathBuf {
        self.dir.path().join(node.to_string())
    }
}
