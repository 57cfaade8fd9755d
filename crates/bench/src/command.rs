//! `quorate bench`.

use crate::abuser::{ABUSES, Abuser};
use crate::clock::Clock;
use crate::deal::{LANE_PER_S, deal, shards_of};
use crate::faults::{FaultKind, Injector, Scripted};
use crate::followers::Followers;
use crate::lane::{Cues, Plan};
use crate::layout::Layout;
use crate::measures::Count;
use crate::report::{Raw, Report, Setting, VERSION};
use crate::session::{Results, Session};
use crate::target::Target;
use crate::{Micros, SECOND, Workload, micros, seconds};
use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, value_parser};
use quorate_client::Options;
use quorate_cluster::LocalOptions;
use quorate_observer::{Network, Upset};
use serde::Deserialize;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::sync_channel;
use std::{fs, io, process::ExitCode, thread, time::Duration};

/// The exit code of a run that broke no promise, but left requests unanswered or saw a node crash.
const INCOMPLETE: u8 = 6;
/// Decisions and proposals kept in memory for the read-back, about 1 KiB each.
const READ_BACK: f64 = 50_000.0;
const READ_BACK_UNDER_FAULTS: f64 = 1_000_000.0;
/// The share of reads that go to any node, and not to their leader as the client would send them.
/// Under faults all do, since a node that was cut off is where a stale read would come from.
const STRAY_READS: f64 = 0.25;
/// The decisions of a larger committee count for more.
const USUAL_SIZE: f64 = 18.0;
/// Each of its votes is answered with the whole proposal, which is decoded and checked.
const DECISIONS_PER_PROPOSAL: f64 = 10.0;
/// So many reads cost a lane as much as a decision, since half of them bring a whole committee to decode.
const READS_PER_DECISION: f64 = 3.0;
/// The most by which a node's clock may differ from the bench's, unless a fault sets it wrong.
const CLOCK_ERROR: Micros = 2 * SECOND;
const ROTATION_HINTS: usize = 1024;
/// When an outage ends, some seconds' answers come within half a second. A lane that is sized for the
/// steady load would then be late with its votes, and make the run void.
const BURST_AFTER_OUTAGE: f64 = 6.0;
/// More lanes mean smaller batches, so a heavy load keeps the lanes that it has when calm.
const MOST_LANES_FOR_BURSTS: f64 = 4.0;

/// Play a workload against a cluster and check every answer; exits 1 if a promise is broken
#[derive(Debug, clap::Args)]
#[command(group = ArgGroup::new("target").required(true).args(["nodes", "cluster", "merge"]))]
pub struct Args {
    /// The workload, such as workloads/smoke.toml
    #[arg(required_unless_present = "merge", conflicts_with = "merge")]
    file: Option<PathBuf>,
    /// Run on a fresh local cluster of this many nodes, in $TMPDIR or /var/tmp
    #[arg(long, value_name = "N")]
    nodes: Option<u32>,
    /// Run on the cluster that this file describes
    #[arg(long, value_name = "cluster.toml")]
    cluster: Option<PathBuf>,
    /// Replicas of each shard of the fresh cluster
    #[arg(long, value_name = "R")]
    replicas: Option<u32>,
    /// Shards of the fresh cluster
    #[arg(long, value_name = "S", conflicts_with = "cluster")]
    shards: Option<u32>,
    /// How long the fresh cluster keeps finished decisions; for a running one, the least that it will be set to
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u32).range(1..))]
    retention: Option<u32>,
    /// Multiply the rates of decisions and reads
    #[arg(long, default_value_t = 1.0, value_name = "F")]
    scale: f64,
    /// Replace the workload's seed
    #[arg(long)]
    seed: Option<i64>,
    /// Replace the workload's duration; the warm-up is cut to half of it at most
    #[arg(long, value_name = "SECONDS")]
    duration: Option<f64>,
    /// Replace the workload's ttl_ms. From 60 on, requests have the clients' usual minute to be submitted
    #[arg(long, value_name = "SECONDS")]
    ttl: Option<u16>,
    /// Committees are named this, then their number
    #[arg(long, default_value = "c")]
    prefix: String,
    /// Lanes of the generator, each with two more threads, for its sockets and its checker [default: one for each 10,000 decisions a second, and up to four for a lighter load under faults]
    #[arg(long, value_parser = value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    /// Signed requests a second that a lane sends to one shard's leader before it uses the other replicas too
    #[arg(long, value_name = "RATE", default_value_t = Options::default().spread_above_per_s)]
    spread_above: u32,
    /// Wait this long after the read-back before the last look at the nodes' memory
    #[arg(long, default_value_t = 0, value_name = "SECONDS")]
    settle: u16,
    /// Spread the operators over this many inbox streams, and collect every certificate from the feed
    #[arg(long, value_name = "C", value_parser = value_parser!(u32).range(1..), conflicts_with = "shed")]
    signers: Option<u32>,
    /// Give every open a reference, and sign some anew and send them again
    // It checks the promise of references under load. It is off because it costs the nodes about 15% more
    // CPU, and the figures are made without it. Turn it on to model a payer's traffic. See
    // `journal/speed/measurements.md`.
    #[arg(long)]
    references: bool,
    /// Inject faults of these kinds at random, into a cluster on this machine
    #[arg(long, value_delimiter = ',', value_name = "KIND,...")]
    faults: Vec<FaultKind>,
    /// Seeds the choice of faults
    #[arg(long, default_value_t = 1, value_name = "S")]
    fault_seed: u64,
    /// Inject these faults at these seconds, as in 20:kill-leader,30:heal
    #[arg(long, value_delimiter = ',', value_name = "SECONDS:STEP,...")]
    fault_at: Vec<Scripted>,
    /// Shards will lose most of their disks, so allow acknowledged votes and decisions to be lost
    // It lets a run go past the promises. It is off because the checker then excuses lost data. Turn it on
    // only if the faults wipe most of a shard. See `journal/clients/off-by-default.md`.
    #[arg(long)]
    expect_rebuilds: bool,
    /// Run a tenant beside the workload that abuses the cluster in these ways [default: all at once]
    #[arg(long, conflicts_with = "merge", num_args = 0.., require_equals = true, value_delimiter = ',', value_name = "ABUSE,...", value_parser = ABUSES)]
    abuser: Option<Vec<String>>,
    /// With --cluster: the token of a credential for `abuser-` alone. What the abuser founds stays for ever
    #[arg(long, value_name = "FILE", requires = "abuser", conflicts_with = "nodes")]
    abuser_token_file: Option<PathBuf>,
    /// With --abuser: the memory budget of each local node
    #[arg(long, default_value_t = 2048, requires = "abuser", conflicts_with = "cluster")]
    memory_mib: u32,
    /// Drop an open that a node turns away as busy, as a client in an overload would
    // It shows what the nodes carry in an overload. It is off because dropped opens hide their waits. Turn it
    // on when you offer more than the cluster can take. See `journal/serving/api.md`.
    #[arg(long)]
    shed: bool,
    /// Give up when the cluster is this late with an answer, after the load and the faults
    #[arg(long, default_value_t = 60, value_name = "SECONDS", value_parser = value_parser!(u32).range(1..))]
    patience: u32,
    /// Record every request and answer, for `quorate check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Copy the logs of local nodes here at the end
    #[arg(long, value_name = "DIR")]
    keep_logs: Option<PathBuf>,
    /// Play share I of N, counted from 0, while other machines play the rest
    #[arg(long, value_name = "I/N", value_parser = parse_part, requires = "start_at", conflicts_with = "nodes")]
    part: Option<(u32, u32)>,
    /// Start the load at this time, in seconds since 1970
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: Option<f64>,
    /// Run nothing, and join the JSON reports of the parts of one run
    #[arg(long, num_args = 1.., value_name = "REPORT")]
    merge: Vec<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

/// Reads `I/N`.
pub fn parse_part(text: &str) -> Result<(u32, u32), &'static str> {
    let (part, parts) = text.split_once('/').unwrap_or_default();
    let numbers = part.parse().ok().zip(parts.parse().ok());
    numbers.filter(|(part, parts)| part < parts).ok_or("a part is I/N, with I from 0 to N - 1")
}

/// Call this outside any tokio runtime.
pub fn run(args: Args) -> Result<ExitCode> {
    let raw = match &args.file {
        Some(file) => play(&args, file)?,
        None => merge(&args.merge)?,
    };
    let report = Report::from(&raw);
    let text = if args.json { serde_json::to_string(&report)? } else { report.to_string() };
    writeln!(io::stdout(), "{text}")?;
    let incomplete = report.unanswered > 0 || !raw.faults.crashes.is_empty();
    let dropped = raw.measures.counts.get(&Count::Dropped).copied().unwrap_or(0);
    if dropped > 0 {
        eprintln!("the cluster was overloaded, and {dropped} decisions were never opened");
    }
    Ok(ExitCode::from(match report.violations {
        0 if incomplete => INCOMPLETE,
        0 => 0,
        _ => 1,
    }))
}

fn merge(paths: &[PathBuf]) -> Result<Raw> {
    #[derive(Deserialize)]
    struct Part {
        raw: Raw,
    }
    let read = |path: &PathBuf| -> Result<Raw> {
        let Part { raw } = serde_json::from_slice(&fs::read(path)?)?;
        ensure!(raw.version == VERSION, "it has version {}, not {VERSION}", raw.version);
        Ok(raw)
    };
    let parts = paths.iter().map(|path| {
        read(path).with_context(|| format!("{} is not the JSON report of a part", path.display()))
    });
    let whole = parts.reduce(|whole, part| whole?.merge(part?)).context("no report is given")??;
    if whole.covers.len() < whole.setting.parts as usize {
        _ = writeln!(
            io::stderr(),
            "these are only {} of {} parts",
            whole.covers.len(),
            whole.setting.parts
        );
    }
    Ok(whole)
}

fn play(args: &Args, file: &Path) -> Result<Raw> {
    let layout = Layout::new(args.workload(file)?, args.prefix.clone())?;
    let create = |path: &PathBuf| {
        fs::File::create(path).with_context(|| format!("cannot create {}", path.display()))
    };
    let history = args.history.as_ref().map(create).transpose()?;
    // Each lane may connect to every node.
    rlimit::increase_nofile_limit(u64::MAX)?;
    let cues = Cues::default();
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, cues.abort.clone())?;
    }

    let mut target = args.target()?;
    let abuser = args.abuser.as_ref().map(|chosen| match &args.abuser_token_file {
        Some(token_file) => Abuser::invited(&target, token_file, chosen),
        None => Abuser::admit(&mut target, chosen, args.memory_mib),
    });
    let abuser = abuser.transpose()?;
    let (rotations, hints) = sync_channel(ROTATION_HINTS);
    let mut injector = Injector::new(
        &target,
        &args.faults,
        args.fault_seed,
        &args.fault_at,
        hints,
        cues.upsets.clone(),
    )?;
    if let Some(local) = target.local.as_ref().filter(|_| target.is_scratch() && injector.is_none())
    {
        local.start_all()?;
        local.wait_until_serving(local.patience())?;
    }
    let network = target.network(Duration::from_secs(args.patience.min(10).into()))?;
    let replicas = network.shards.iter().map(|shard| shard.replicas.len()).min().unwrap_or(0);

    let (clock, workload) = (Clock::new()?, &layout.workload);
    let part = args.part.unwrap_or((0, 1));
    let setting = Setting {
        workload: file.file_name().unwrap_or_default().to_string_lossy().into(),
        seed: workload.seed,
        scale: args.scale,
        ttl_ms: workload.ttl_ms,
        duration_s: workload.duration_s,
        warmup_s: workload.warmup_s,
        nodes: network.nodes.len(),
        replicas,
        shards: network.shards.len() as u32,
        parts: part.1,
        signers: args.signers,
    };
    let read_back = if injector.is_some() { READ_BACK_UNDER_FAULTS } else { READ_BACK };
    let expected = workload.mean_rate() * workload.duration_s;
    let lanes = deal(
        &layout,
        &network.shards,
        part,
        args.threads(workload, part.1)?,
        args.signers.is_some(),
    );
    let followers = args.signers.map(|signers| {
        let (connections, shards) =
            (signers.div_ceil(part.1), shards_of(&lanes, &layout, setting.shards));
        Followers::new(connections, shards, part.0, lanes.len(), injector.is_some())
    });
    let observed = Network {
        trust: target.file.trust(),
        shards: setting.shards,
        limits: network.limits,
        verifier: Default::default(),
    };
    let header = observed.header(clock.origin_unix_us, CLOCK_ERROR);
    // Whoever else has a hand on the cluster may restart it at any time.
    if !target.is_scratch() {
        cues.upsets.make(None, Upset::Restart, false);
    }
    if args.expect_rebuilds {
        cues.upsets.make(None, Upset::Loss, false);
    }
    let plan = Plan {
        layout,
        network: observed,
        part,
        origin_unix_us: clock.origin_unix_us,
        patience: u64::from(args.patience) * SECOND,
        shed: args.shed,
        references: args.references,
        stray_read_share: if injector.is_some() { 1.0 } else { STRAY_READS },
        read_back_share: (read_back / expected).min(1.0),
        spread_above_per_s: args.spread_above,
        retention_ms: network
            .retention_ms
            .into_iter()
            .chain(args.retention.map(|kept| u64::from(kept) * 1000))
            .min(),
        rotations,
        followers,
        cues,
    };
    let (threads, start_unix_us) = (lanes.len(), args.start_at.map(micros));
    let session = Session {
        plan: &plan,
        target: &target,
        clock: &clock,
        header,
        lanes,
        start_unix_us,
        settle: u64::from(args.settle) * SECOND,
    };
    let (is_over, duration) = (AtomicBool::new(false), micros(setting.duration_s));
    let (results, abuses) = thread::scope(|scope| {
        let abuse =
            |it: Arc<Abuser>| it.run(&plan.cues, &clock, duration, || is_over.load(Relaxed));
        let abuses = scope.spawn(move || abuser.map(abuse).transpose());
        let results = session.run(injector.as_mut(), history);
        is_over.store(true, Relaxed);
        (results, abuses.join().expect("the abuser does not panic"))
    });
    let Results { measures, verdict, usage, mut faults, elections } = results?;
    faults.crashes.extend(target.crashes()?);
    if measures.total(Count::Unanswered) > 0 {
        explain_silence(&target);
    }
    let start_unix_s = seconds(clock.origin_unix_us + plan.cues.start.get().unwrap_or(&0));
    let covers = [part.0].into();
    Ok(Raw {
        version: VERSION,
        setting,
        covers,
        start_unix_s,
        threads,
        measures,
        verdict,
        usage,
        faults,
        elections,
        abuses: abuses?.unwrap_or_default(),
    })
}

/// Says which replicas are not at work, since a scratch cluster is about to be removed.
fn explain_silence(target: &Target) {
    const MAX_LINES: usize = 20;
    match target.fleet(Duration::from_secs(5)) {
        Err(why) => _ = writeln!(io::stderr(), "the fleet does not answer: {why:#}"),
        Ok(fleet) => {
            _ = writeln!(io::stderr(), "nodes down: {:?}", fleet.down);
            let all = fleet.reports.iter().flat_map(|it| it.replicas.iter().map(|r| (it.node, r)));
            let stuck = all
                .filter(|(_, it)| !it.sure || it.leads != it.serving || !it.waiting_for.is_empty());
            stuck
                .take(MAX_LINES)
                .for_each(|(node, replica)| _ = writeln!(io::stderr(), "node {node}: {replica:?}"));
        }
    }
}

impl Args {
    fn workload(&self, file: &Path) -> Result<Workload> {
        ensure!(self.scale > 0.0 && self.scale.is_finite(), "--scale must be above 0");
        let mut workload = Workload::load(file)?;
        workload.scale(self.scale);
        workload.seed = self.seed.unwrap_or(workload.seed);
        workload.ttl_ms = self.ttl.map_or(workload.ttl_ms, |ttl| u32::from(ttl) * 1000);
        if let Some(duration) = self.duration {
            workload.duration_s = duration;
            workload.warmup_s = workload.warmup_s.min(duration / 2.0);
        }
        workload
            .check()
            .context("the workload cannot run with this --scale, --duration or --ttl")?;
        let late = self.fault_at.iter().any(|step| step.at_s >= workload.duration_s);
        ensure!(!late, "--fault-at names a time after the workload's {} s", workload.duration_s);
        Ok(workload)
    }

    fn target(&self) -> Result<Target> {
        let mut target = match &self.cluster {
            Some(file) => Target::open(file)?,
            None => {
                let defaults = LocalOptions::default();
                Target::found(&LocalOptions {
                    nodes: self.nodes.context("give --nodes or --cluster")?,
                    replicas: self.replicas.unwrap_or(defaults.replicas),
                    shards: self.shards,
                    retention: self.retention.map(|kept| Duration::from_secs(kept.into())),
                    ..defaults
                })?
            }
        };
        target.keep_logs = self.keep_logs.clone();
        Ok(target)
    }

    fn threads(&self, workload: &Workload, parts: u32) -> Result<usize> {
        let proposals_per_s = (workload.storms.iter())
            .map(|it| f64::from(it.count) * f64::from(it.proposals) / it.over_s.max(1.0))
            .fold(0.0, f64::max);
        let size = f64::from(workload.size.least() + workload.size.most()) / 2.0;
        let items = workload.highest_rate() + proposals_per_s * DECISIONS_PER_PROPOSAL;
        let load = items * (size / USUAL_SIZE).max(1.0) + workload.reads_per_s / READS_PER_DECISION;
        let mut wanted = load / f64::from(parts) / LANE_PER_S;
        if !self.faults.is_empty() || !self.fault_at.is_empty() {
            wanted = wanted.max((wanted * BURST_AFTER_OUTAGE).min(MOST_LANES_FOR_BURSTS));
        }
        let fitting = (wanted.ceil() as usize).min(thread::available_parallelism()?.get());
        Ok(self.threads.map_or(fitting, usize::from))
    }
}
