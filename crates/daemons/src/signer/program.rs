//! The policy program. A payload reaches it only as JSON on standard input, and no shell is involved.
//!
//! It parses what strangers wrote, so it gets none of the signer's environment that it was not
//! promised: that is where PINs, the agent's socket and a key service's credentials are.

use super::{Case, Policy};
use anyhow::{Context, Result, bail, ensure};
use quorate_executor::program::Coprocess;
use quorate_programs::{Ended, Guard, Tree};
use quorate_protocol::Choice;
use quorate_session::error::usage;
use serde_json::Value;
use std::env;
use std::ffi::OsString;
use std::process::Stdio;
use std::time::Duration;
use tokio::process::Command;

const MAX_ANSWER_BYTES: u64 = 256;
const HARMLESS_VARIABLES: [&str; 9] =
    ["HOME", "LANG", "LC_ALL", "LC_CTYPE", "LOGNAME", "PATH", "TMPDIR", "TZ", "USER"];

/// A program that reads a decision as [JSON](Case::to_json), and prints `approve`, `reject` or `abstain`.
#[derive(Debug, Clone)]
pub struct Program {
    /// Its name, and its arguments.
    pub command: Vec<OsString>,
    /// It is started once, reads a line for each decision, and prints the id before each answer.
    pub long_lived: bool,
    /// It is stopped if an answer takes longer.
    pub timeout: Duration,
    /// The environment variables that it gets, besides `PATH`, `HOME` and the like.
    pub variables: Vec<String>,
}

impl Program {
    fn command(&self) -> Command {
        let names = HARMLESS_VARIABLES.into_iter().chain(self.variables.iter().map(|it| &**it));
        let mut command = Command::new(&self.command[0]);
        let variables = names.filter_map(|name| Some((name, env::var_os(name)?)));
        command.args(&self.command[1..]).env_clear().envs(variables);
        command
    }
}

/// The policy that asks a [`Program`].
pub struct ProgramPolicy {
    program: Program,
    guard: Guard,
    coprocess: Option<Coprocess>,
}

impl ProgramPolicy {
    /// `guard` ends the program if this process is killed.
    pub fn start(program: Program, guard: Guard) -> Result<Self> {
        ensure!(!program.command.is_empty(), usage("the policy names no program"));
        let own = program.clone();
        let coprocess =
            program.long_lived.then(|| Coprocess::new(move || own.command(), guard.clone()));
        coprocess.iter().try_for_each(Coprocess::start)?;
        Ok(Self { program, guard, coprocess })
    }

    async fn run(&self, decision: &Value) -> Result<String> {
        let mut command = self.program.command();
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut tree = Tree::start(command, Some(self.guard.clone()))?;
        match tree.run(format!("{decision}\n").as_bytes(), MAX_ANSWER_BYTES).await? {
            Ended::Well(answer) => Ok(String::from_utf8_lossy(&answer).into()),
            Ended::Badly(status) => bail!("the policy failed ({status})"),
            Ended::Overlong => bail!("the policy printed more than one word"),
        }
    }
}

impl Policy for ProgramPolicy {
    async fn ask(&self, case: Case<'_>) -> Result<Option<Choice>> {
        let (id, decision) = (case.id(), &case.to_json());
        let answer = async {
            let Some(coprocess) = &self.coprocess else { return self.run(decision).await };
            coprocess.start()?;
            coprocess.ask(id, decision.to_string()).await
        };
        let answer = tokio::time::timeout(self.program.timeout, answer).await;
        let answer = answer.inspect_err(|_| self.coprocess.iter().for_each(Coprocess::stop));
        match answer.context("the policy did not answer in time")??.trim() {
            "approve" => Ok(Some(Choice::Approve)),
            "reject" => Ok(Some(Choice::Reject)),
            "abstain" => Ok(None),
            other => bail!("the policy printed {other:?}, not approve, reject or abstain"),
        }
    }

    fn takes_invitations(&self) -> bool {
        self.program.long_lived
    }
}
