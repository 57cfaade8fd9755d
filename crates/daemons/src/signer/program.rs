//! The policy program. A payload reaches it only as JSON on standard input, and no shell is involved.
//!
//! It parses what strangers wrote, so it gets none of the signer's environment that it was not
//! promised: that is where PINs, the agent's socket and a key service's credentials are.

use super::{Answer, Case, Policy};
use anyhow::{Result, bail, ensure};
use quorate_executor::program::Coprocess;
use quorate_planted::planted;
use quorate_programs::{Command, Ended, Guard, Tree, one_line};
use quorate_protocol::Choice;
use quorate_session::error::usage;
use std::env;
use std::ffi::OsString;
use std::process::Stdio;
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::sleep;

const MAX_ANSWER_BYTES: u64 = 512;
const HARMLESS_VARIABLES: [&str; 9] =
    ["HOME", "LANG", "LC_ALL", "LC_CTYPE", "LOGNAME", "PATH", "TMPDIR", "TZ", "USER"];

/// A program that reads a decision as [JSON](Case::to_json), and prints `approve`, `reject` or `abstain`.
/// A reason may follow `reject` on its line.
#[derive(Debug, Clone)]
pub struct Program {
    /// Its name, and its arguments.
    pub command: Vec<OsString>,
    /// It is started once, reads a line for each decision, and prints the id before each answer.
    pub long_lived: bool,
    /// It is stopped if an answer takes longer. A long-lived one's time for a line begins once it has
    /// answered all earlier ones.
    pub timeout: Duration,
    /// The environment variables that it gets, besides `PATH`, `HOME` and the like.
    pub variables: Vec<String>,
}

impl Program {
    fn command(&self) -> Command {
        let names = HARMLESS_VARIABLES.into_iter().chain(self.variables.iter().map(|it| &**it));
        let mut command = Command::new(&self.command);
        command.variables =
            names.filter_map(|name| Some((name.into(), env::var_os(name)?))).collect();
        command
    }
}

/// The policy that asks a [`Program`].
pub struct ProgramPolicy {
    program: Program,
    guard: Guard,
    coprocess: Option<Coprocess>,
    /// Held for the oldest line that a long-lived program owes.
    oldest: Mutex<()>,
}

impl ProgramPolicy {
    /// `guard` ends the program if this process is killed.
    pub fn start(program: Program, guard: Guard) -> Result<Self> {
        ensure!(!program.command.is_empty(), usage("the policy names no program"));
        let own = program.clone();
        let coprocess =
            program.long_lived.then(|| Coprocess::new(move || own.command(), guard.clone()));
        coprocess.iter().try_for_each(Coprocess::start)?;
        Ok(Self { program, guard, coprocess, oldest: Mutex::default() })
    }

    async fn run(&self, decision: &str) -> Result<String> {
        let mut command = self.program.command();
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut tree = Tree::start(command, Some(self.guard.clone()))?;
        match tree.run(format!("{decision}\n").as_bytes(), MAX_ANSWER_BYTES).await? {
            Ended::Well(answer) => Ok(String::from_utf8_lossy(&answer).into()),
            Ended::Badly(_) if planted!("failed-policy-approves") => Ok("approve".into()),
            Ended::Badly(status) => bail!("the policy failed ({status})"),
            Ended::Overlong => bail!("the policy printed more than one answer"),
        }
    }
}

impl Policy for ProgramPolicy {
    async fn ask(&self, case: Case<'_>) -> Result<Option<Choice>> {
        Ok(self.answer(case).await?.map(|it| it.choice()))
    }

    async fn answer(&self, case: Case<'_>) -> Result<Option<Answer>> {
        let (id, decision) = (case.id(), one_line(case.to_json()));
        let answer = async {
            let Some(coprocess) = &self.coprocess else { return self.run(&decision).await };
            coprocess.start()?;
            coprocess.ask(id, decision).await
        };
        let is_overdue = async {
            let _turn = if self.program.long_lived { Some(self.oldest.lock().await) } else { None };
            sleep(self.program.timeout).await;
        };
        let answer = tokio::select! {
            biased;
            answer = answer => answer?,
            () = is_overdue => {
                self.coprocess.iter().for_each(Coprocess::stop);
                bail!("the policy did not answer in time");
            }
        };
        match answer.trim() {
            "approve" => Ok(Some(Answer::Plain(Choice::Approve))),
            "reject" => Ok(Some(Answer::Plain(Choice::Reject))),
            other if let Some(reason) = other.strip_prefix("reject ") => {
                Ok(Some(Answer::Rejection(reason.trim_start().parse()?)))
            }
            "abstain" => Ok(None),
            other => bail!("the policy printed {other:?}, not approve, reject or abstain"),
        }
    }

    fn has_taken_all(&self) -> bool {
        self.coprocess.as_ref().is_some_and(Coprocess::has_read_all)
    }

    fn takes_invitations(&self) -> bool {
        self.program.long_lived
    }
}
