//! The policy program. A payload reaches it only as JSON on standard input, and no shell is involved.

use crate::edits;
use anyhow::{Context, Result, bail, ensure};
use quorate_rules::Choice;
use serde_json::Value;
use std::{ffi::OsString, process::Stdio, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;

const MAX_ANSWER_BYTES: u64 = 256;

#[derive(clap::Args)]
pub struct Policy {
    /// Stop the program after this long, and try again later
    #[arg(long, default_value = "30s", value_name = "DURATION", value_parser = edits::duration)]
    policy_timeout: Duration,
    /// Reads a decision as JSON, and prints `approve`, `reject` or `abstain`
    #[arg(last = true, required = true, value_name = "PROGRAM")]
    program: Vec<OsString>,
}

impl Policy {
    /// No choice means that it abstains.
    pub async fn ask(&self, decision: &Value) -> Result<Option<Choice>> {
        let answer = tokio::time::timeout(self.policy_timeout, self.run(decision)).await;
        match answer.context("the policy did not answer in time")??.trim() {
            "approve" => Ok(Some(Choice::Approve)),
            "reject" => Ok(Some(Choice::Reject)),
            "abstain" => Ok(None),
            other => bail!("the policy printed {other:?}, not approve, reject or abstain"),
        }
    }

    async fn run(&self, decision: &Value) -> Result<String> {
        let mut child = Command::new(&self.program[0])
            .args(&self.program[1..])
            .env_remove("QUORATE_PASSPHRASE_FILE")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot run the policy {}", self.program[0].display()))?;
        let (mut input, output) =
            child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let (mut output, mut answer) = (output.take(MAX_ANSWER_BYTES + 1), String::new());
        // A program may answer without reading, so only its status and its answer are judged.
        let feed = async move { input.write_all(format!("{decision}\n").as_bytes()).await };
        let (_, read) = tokio::join!(feed, output.read_to_string(&mut answer));
        ensure!(read? as u64 <= MAX_ANSWER_BYTES, "the policy printed more than one word");
        let status = child.wait().await?;
        ensure!(status.success(), "the policy failed ({status})");
        Ok(answer)
    }
}
