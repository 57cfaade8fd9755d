//! Wrong times of day, by libfaketime, so that the node needs no switch for it.
//!
//! Steady clocks are left alone. The kernel would still time the node's waits by the true one.

use anyhow::{Result, ensure};
use quorate_protocol::NodeId;
use std::ffi::OsString;
use std::process::Command;
use std::time::Duration;
use std::{fs, path::PathBuf};
use tempfile::TempDir;

/// For `LD_PRELOAD`; the loader expands `$LIB`. The program `faketime` is no way to it: that fails
/// whenever it gets the process id of a node that was killed, whose semaphore stays behind.
pub const LIBFAKETIME: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";

/// How long a node may go on with the offset that it read last.
pub const CACHE: Duration = Duration::from_secs(1);

pub const YEAR_S: i64 = 365 * 24 * 3600;

pub struct Clocks {
    /// Holds each node's offset in a file.
    dir: TempDir,
}

impl Clocks {
    /// All start right.
    pub fn new(nodes: &[NodeId]) -> Result<Self> {
        // The loader only complains of a library that it lacks.
        let said = Command::new("true").env("LD_PRELOAD", LIBFAKETIME).output()?.stderr;
        let said = String::from_utf8_lossy(&said);
        ensure!(said.is_empty(), "clock faults need the package faketime: {said}");
        let clocks = Self { dir: tempfile::tempdir()? };
        nodes.iter().try_for_each(|&node| clocks.set(node, 0))?;
        Ok(clocks)
    }

    pub fn environment(&self, node: NodeId) -> Vec<(&'static str, OsString)> {
        vec![
            ("LD_PRELOAD", LIBFAKETIME.into()),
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
