//! The policy program. A payload reaches it only as JSON on standard input, and no shell is involved.
//!
//! It parses what strangers wrote, so it gets none of the signer's environment that it was not
//! promised: that is where PINs, the agent's socket and a key service's credentials are.

use crate::edits;
use anyhow::{Context, Result, bail, ensure};
use quorate_executor::program::Coprocess;
use quorate_programs::{Ended, Guard, Tree};
use quorate_protocol::{Choice, Id};
use serde_json::Value;
use std::{env, ffi::OsString, process::Stdio, time::Duration};
use tokio::process::Command;

const MAX_ANSWER_BYTES: u64 = 256;
const HARMLESS_VARIABLES: [&str; 9] =
    ["HOME", "LANG", "LC_ALL", "LC_CTYPE", "LOGNAME", "PATH", "TMPDIR", "TZ", "USER"];

#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct Args {
    /// Start the program once. It reads a line for each decision, and prints the id and its answer
    // It saves a process and a read for each decision: thousands of votes a second, against
    // a hundred or so. It is off because the program must speak this other protocol, and sees no votes. Turn
    // it on for a policy that is written so. See `journal/clients/fresh-epochs.md`.
    #[arg(long)]
    pub long_lived: bool,
    /// Stop the program after this long, and try again later
    #[arg(long, default_value = "30s", value_name = "DURATION", value_parser = edits::duration)]
    policy_timeout: Duration,
    /// Pass this environment variable to the program, besides PATH, HOME and the like; may be repeated
    #[arg(long, value_name = "NAME", value_parser = variable_name)]
    policy_env: Vec<String>,
    /// Reads a decision as JSON, and prints `approve`, `reject` or `abstain`
    #[arg(last = true, required = true, value_name = "PROGRAM")]
    program: Vec<OsString>,
}

fn variable_name(text: &str) -> Result<String> {
    ensure!(!text.is_empty() && !text.contains('='), "give the name alone, and export its value");
    Ok(text.into())
}

impl Args {
    fn command(&self) -> Command {
        let names = HARMLESS_VARIABLES.into_iter().chain(self.policy_env.iter().map(|it| &**it));
        let mut command = Command::new(&self.program[0]);
        let variables = names.filter_map(|name| Some((name, env::var_os(name)?)));
        command.args(&self.program[1..]).env_clear().envs(variables);
        command
    }
}

pub struct Policy {
    args: Args,
    guard: Guard,
    coprocess: Option<Coprocess>,
}

impl Policy {
    pub fn start(args: Args, guard: Guard) -> Result<Self> {
        let own = args.clone();
        let coprocess =
            args.long_lived.then(|| Coprocess::new(move || own.command(), guard.clone()));
        coprocess.iter().try_for_each(Coprocess::start)?;
        Ok(Self { args, guard, coprocess })
    }

    /// No choice means that it abstains.
    pub async fn ask(&self, id: Id, decision: &Value) -> Result<Option<Choice>> {
        let answer = async {
            let Some(coprocess) = &self.coprocess else { return self.run(decision).await };
            coprocess.start()?;
            coprocess.ask(id, decision.to_string()).await
        };
        let answer = tokio::time::timeout(self.args.policy_timeout, answer).await;
        let answer = answer.inspect_err(|_| self.coprocess.iter().for_each(Coprocess::stop));
        match answer.context("the policy did not answer in time")??.trim() {
            "approve" => Ok(Some(Choice::Approve)),
            "reject" => Ok(Some(Choice::Reject)),
            "abstain" => Ok(None),
            other => bail!("the policy printed {other:?}, not approve, reject or abstain"),
        }
    }

    async fn run(&self, decision: &Value) -> Result<String> {
        let mut command = self.args.command();
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut tree = Tree::start(command, Some(self.guard.clone()))?;
        match tree.run(format!("{decision}\n").as_bytes(), MAX_ANSWER_BYTES).await? {
            Ended::Well(answer) => Ok(String::from_utf8_lossy(&answer).into()),
            Ended::Badly(status) => bail!("the policy failed ({status})"),
            Ended::Overlong => bail!("the policy printed more than one word"),
        }
    }
}
