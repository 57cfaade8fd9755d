//! `quorate executor`: the arguments and the exit codes of [`quorate_daemons::executor`].

mod operator;

use crate::describe::count;
use crate::exit::{self, Partly, unverified, usage};
use crate::session::Session;
use crate::{daemon, edits, terminal};
use anyhow::{Result, ensure};
use quorate_daemons::executor::{Left, NO_GENESIS, PinnedExecutor, Setup};
use quorate_executor::machine::Rules;
use quorate_executor::record::{Followed, Obstacle};
use quorate_executor::{Halt, Options};
use quorate_protocol::Name;
use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<operator::Command>,
    /// Keep the place in the feed, what waits, and the operators' orders here
    #[arg(long, value_name = "FILE", required = true)]
    state: Option<PathBuf>,
    /// Only this committee [default: all that were founded on this machine, or pinned with --genesis]
    #[arg(long, value_name = "NAME", value_parser = edits::name)]
    committee: Option<Name>,
    /// Only those whose names start with this
    #[arg(long, value_name = "TEXT", value_parser = edits::name, conflicts_with = "committee")]
    prefix: Option<Name>,
    /// Also act for unpinned committees under --prefix. Whoever may found one there can then be paid
    // It saves pinning thousands of committees. It is off because the default token lets anyone
    // found one; turn it on where the credentials give the prefix to you alone (journal/clients/executor.md).
    #[arg(long, requires = "prefix")]
    trust_prefix: bool,
    /// Take share I of N, counted from 0, while other executors take the rest
    #[arg(long, value_name = "I/N", default_value = "0/1", value_parser = quorate_bench::parse_part)]
    part: (u32, u32),
    /// With a new state file, skip what has already been approved
    // It saves paying again what was paid by other means. It is off because an unpaid approval is skipped
    // too. Turn it on when an executor takes over from another payer. See `journal/clients/executor-machine.md`.
    #[arg(long)]
    from_now: bool,
    /// With --once, also pay what is older than the state, though another executor may have paid or skipped that
    // It pays a first backlog, or replaces a lost state. It is off because the new one knows of no payment and no skip. Turn it on
    // once the program's own record would refuse both. See
    // `journal/clients/bugs/y12-a-skipped-approval-was-paid.md`.
    #[arg(long, requires = "once", conflicts_with = "from_now")]
    from_start: bool,
    /// Exit once it has done all that it can
    #[arg(long)]
    once: bool,
    /// With --once, pass the approvals that are lost or past the retention by now
    // It is off because what is missing is then never paid. It needs --once, so that no supervisor
    // gives it again at the next gap (journal/clients/executor-machine.md).
    #[arg(long, requires = "once", conflicts_with = "listen")]
    allow_gaps: bool,
    /// Put the whole certificate in each line
    // It lets the program keep or check the signatures. It is off because each line then grows with the
    // committee. Turn it on if the program archives them. See `journal/clients/off-by-default.md`.
    #[arg(long)]
    certificate: bool,
    /// Serve /healthz and /metrics here, such as 127.0.0.1:9401
    #[arg(long, value_name = "ADDRESS", conflicts_with = "once")]
    listen: Option<SocketAddr>,
    /// Start the program once. It reads a line for each decision, and prints the id when that is done
    // It saves a process and a sync for each payment. It is off because any program can be run for
    // each; turn it on past a hundred payments a second (journal/clients/executor-machine.md).
    #[arg(long)]
    long_lived: bool,
    /// Give a long-lived program many lines at once. Each has then started: no freeze calls it back
    // One read of the live epoch then serves many payments, which the peak needs. It is off because a
    // program that pays its lines in turn would pay them through a freeze. Turn it on past a thousand
    // payments a second, for a program that starts each line as it comes (journal/clients/executor-machine.md).
    #[arg(long, requires = "long_lived")]
    batches: bool,
    /// Programs at once, each for another committee. One that has run for a second no longer counts
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..), conflicts_with = "long_lived")]
    jobs: u16,
    /// Reads a decision as JSON, and exits 0 when that is done
    #[arg(last = true, required = true, value_name = "PROGRAM")]
    program: Vec<OsString>,
}

pub async fn run(session: &Session, mut args: Args) -> Result<()> {
    let ended = match args.command.take() {
        Some(command) => operator::run(session, command).await,
        None => execute(session, args).await,
    };
    ended.map_err(|why| match why.downcast_ref() {
        Some(Halt::Gap(_)) => Partly { code: exit::UNKNOWN, summary: format!("{why:#}") }.into(),
        Some(Halt::Usage(_)) => usage(format!("{why:#}")),
        Some(Halt::Unverified(_)) => unverified(format!("{why:#}")),
        None => why,
    })
}

async fn execute(session: &Session, args: Args) -> Result<()> {
    let Args { committee, prefix, trust_prefix, part, from_now, once, allow_gaps, .. } = args;
    let follows = Followed { network: session.cluster()?.network, committee, prefix, part };

    let rules = match (args.long_lived, args.batches) {
        (false, _) => Rules::per_payment(args.jobs.into()),
        (true, false) => Rules::long_lived(),
        (true, true) => Rules::batches(),
    };

    let options = Options {
        follows,
        from_now,
        rules: Rules { once, allow_gaps, ..rules },
        with_certificate: args.certificate,
        program: args.program,
        is_long_lived: args.long_lived,
    };
    let state = args.state.expect("it is required without a subcommand");
    let setup =
        Setup { state, trust_prefix, may_follow_another: once && (from_now || args.from_start) };
    quorate_programs::adopt_orphans()?;
    let executor =
        PinnedExecutor::open(session, options, setup, daemon::guard::command(), &|text| {
            terminal::note(text)
        })?;
    daemon::listen(executor.monitor(), args.listen).await?;
    if !once {
        terminal::never_block_on_notes();
    }
    let stopped = daemon::until_stopped(std::future::pending());
    let Some(Left { census: left, lacks_every_genesis }) = executor.run(stopped).await? else {
        let summary = "it was stopped before it had done all that it could; run it again".into();
        ensure!(!once, Partly { code: exit::PARTLY_DONE, summary });
        return Ok(());
    };
    if left.unpinned > 0 {
        let committees = count(left.unpinned, "committee");
        terminal::note(format!("left alone: {committees} {}", Obstacle::Unpinned));
    }
    ensure!(!lacks_every_genesis, usage(NO_GENESIS));
    let summary = "a shard has restarted, and approvals still wait; run it again".into();
    ensure!(left.failing == 0, Partly { code: exit::UNKNOWN, summary });
    let summary = "approvals are held; `quorate executor status` lists them".into();
    ensure!(left.frozen + left.held == 0, Partly { code: exit::HELD, summary });
    Ok(())
}
