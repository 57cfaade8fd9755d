//! `quorate signer`: the arguments and the log of [`quorate_daemons::signer`].

use crate::describe::{self, short};
use crate::session::Session;
use crate::{daemon, edits, exit, terminal};
use anyhow::{Result, ensure};
use quorate_client::now_ms;
use quorate_daemons::signer::{Daemon, Log, Options, Program, ProgramPolicy, Verdict};
use quorate_programs::Guard;
use quorate_protocol::{Id, Name};
use serde_json::json;
use std::ffi::OsString;
use std::net::SocketAddr;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Args {
    /// Vote only in this committee; may be repeated [default: all]
    #[arg(long = "committee", value_name = "NAME", value_parser = edits::name)]
    committees: Vec<Name>,
    /// Policy programs run at once, and signatures made at once
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    /// Judge what is waiting now, and exit
    #[arg(long)]
    once: bool,
    /// Approve as the policy says even if a key that opened or approved has since left, unless it was revoked
    // It saves sending a departed member's open decisions to people. It is off because a policy that
    // trusts names would finish a thief's decision after a key was replaced and not revoked. Turn it on
    // if the policy ignores who signed, or reads `opener_retired`. See `journal/clients/what-a-signer-sees.md`.
    #[arg(long)]
    trust_policy: bool,
    /// Serve /healthz and /metrics here, such as 127.0.0.1:9400
    #[arg(long, value_name = "ADDRESS", conflicts_with = "once")]
    listen: Option<SocketAddr>,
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

pub async fn run(session: &Session, args: Args) -> Result<()> {
    daemon::guard::over(async |guard| vote(session, args, guard).await).await
}

async fn vote(session: &Session, args: Args, guard: Guard) -> Result<()> {
    let Args { committees, jobs, trust_policy, long_lived, .. } = args;
    // A passphrase is asked for before any program can write to the terminal.
    session.signers()?;
    let program = Program {
        command: args.program,
        long_lived,
        timeout: args.policy_timeout,
        variables: args.policy_env,
    };
    let policy = ProgramPolicy::start(program, guard)?;
    let signer = Daemon::new(session, policy, Options { committees, jobs, trust_policy }, session)?;
    if args.once {
        let results = signer.run_once().await?;
        let acted = |result: &&Result<Verdict>| matches!(result, Ok(Verdict::Voted(_)) | Err(_));
        return exit::conclude(results.iter().filter(acted).map(exit::code_of));
    }
    terminal::never_block_on_notes();
    daemon::listen(signer.monitor(), args.listen).await?;
    daemon::until_stopped(signer.run_for_ever()).await
}

impl Log for Session {
    fn judged(&self, committee: Name, id: Id, result: &Result<Verdict>) -> Result<()> {
        let mut json = json!({"time_ms": now_ms(), "committee": committee, "id": id});
        let mut act = |action: &str| {
            json["action"] = action.into();
            action.to_string()
        };
        let text = match result {
            Ok(Verdict::Needless) => return Ok(()),
            Ok(Verdict::Abstained) => act("abstain"),
            Ok(Verdict::Voted(choice)) => act(describe::verb(*choice)),
            Ok(Verdict::HeldBack { doubts, .. }) => {
                let text = format!("{}: {}", act("abstain"), doubts.join("; "));
                json["warnings"] = json!(doubts);
                text
            }
            Err(why) => {
                json["failure"] = exit::to_json(why);
                let unknown = exit::code(why) == exit::UNKNOWN;
                format!("{}: {why:#}", if unknown { "no answer" } else { "no vote" })
            }
        };
        self.print(&json, || {
            format!("{} {committee} {} {text}", describe::time(now_ms()), short(id))
        })
    }

    fn note(&self, text: &str) {
        terminal::note(text);
    }
}
