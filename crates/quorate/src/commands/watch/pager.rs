//! Hands news to the program that tells a person.

use crate::{daemon, terminal};
use anyhow::{Context, Result};
use serde_json::Value;
use std::{ffi::OsString, process::Stdio, time::Duration};
use tokio::{io::AsyncWriteExt, process::Command};

/// A program that hangs would silence every later alarm.
const PATIENCE: Duration = Duration::from_secs(60);

/// Returns once the program, if there is one, has taken it.
pub async fn deliver(program: &[OsString], body: &Value) -> Result<()> {
    let Some((name, arguments)) = program.split_first() else { return Ok(()) };
    let line = format!("{body}\n");
    for pause in daemon::pauses() {
        let mut command = Command::new(name);
        // Standard output is for the events alone.
        command.args(arguments).stdin(Stdio::piped()).stdout(std::io::stderr()).kill_on_drop(true);
        let mut child =
            command.spawn().with_context(|| format!("cannot run {}", name.display()))?;
        let (mut input, line) = (child.stdin.take().expect("it is piped"), line.as_bytes());
        let run = async move {
            // A program that does not read it is judged by its exit code.
            let _ = input.write_all(line).await;
            drop(input);
            child.wait().await
        };
        let why = match tokio::time::timeout(PATIENCE, run).await {
            Ok(Ok(status)) if status.success() => break,
            Ok(status) => status?.to_string(),
            Err(_) => "it did not end in time".into(),
        };
        terminal::note(format!("{} did not take an alarm ({why}); trying again", name.display()));
        tokio::time::sleep(pause).await;
    }
    Ok(())
}
