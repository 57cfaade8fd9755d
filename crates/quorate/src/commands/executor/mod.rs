//! `quorate executor`: hands each approved decision to a program, at least once and in order.
//!
//! A bookmark is saved only after the program has finished with everything before it. So a crash
//! can repeat a decision, and never skips one.

mod state;

use super::decision;
use crate::coprocess::Coprocess;
use crate::daemon::{self, FIRST_PAUSE, pauses};
use crate::exit::{self, Stop};
use crate::session::Session;
use crate::verified::feed::Prover;
use crate::{edits, terminal};
use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use quorate_client::{Feed, FeedOptions};
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::{Bookmark, Outcomes, Selection};
use quorate_protocol::{Id, Name, ShardId};
use serde_json::json;
use state::{Followed, State};
use std::collections::{BTreeMap, BTreeSet};
use std::{ffi::OsString, path::PathBuf, process::Stdio, time::Duration};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval, sleep};

/// Pages that are being verified, or wait for the program.
const PAGES_AHEAD: usize = 32;
const SAVE_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    /// Keep the place in the feed here
    #[arg(long, value_name = "FILE")]
    state: PathBuf,
    /// Only this committee [default: all]
    #[arg(long, value_name = "NAME", value_parser = edits::name)]
    committee: Option<Name>,
    /// Only committees whose names start with this
    #[arg(long, value_name = "TEXT", value_parser = edits::name, conflicts_with = "committee")]
    prefix: Option<Name>,
    /// Take share I of N, counted from 0, while other executors take the rest
    #[arg(long, value_name = "I/N", default_value = "0/1", value_parser = quorate_bench::parse_part)]
    part: (u32, u32),
    /// With a new state file, skip what has already been approved
    #[arg(long)]
    from_now: bool,
    /// Exit once it has caught up, or the program fails
    #[arg(long)]
    once: bool,
    /// Go on although approvals are lost or past the retention
    #[arg(long)]
    allow_gaps: bool,
    /// Put the whole certificate in each line
    #[arg(long)]
    certificate: bool,
    /// Start the program once. It reads a line for each decision, and prints the id when that is done
    #[arg(long)]
    long_lived: bool,
    /// Reads a decision as JSON, and exits 0 when that is done
    #[arg(last = true, required = true, value_name = "PROGRAM")]
    program: Vec<OsString>,
}

/// A page whose approvals have been verified.
struct Batch {
    shard: ShardId,
    gap: Option<GapCause>,
    approvals: Vec<Approval>,
    bookmark: Bookmark,
    newest: u64,
}

struct Approval {
    id: Id,
    line: String,
    bookmark: Bookmark,
}

struct Executor<'a> {
    args: &'a Args,
    state: State,
    coprocess: Option<Coprocess>,
}

pub async fn run(session: &Session, args: Args) -> Result<()> {
    let Args { committee, prefix, part, .. } = args;
    let state = State::open(
        &args.state,
        Followed { network: session.cluster()?.network, committee, prefix, part },
    )?;
    let program = args.program.clone();
    let coprocess = args.long_lived.then(|| Coprocess::new(move || command(&program)));
    coprocess.iter().try_for_each(Coprocess::start)?;
    let mut executor = Executor { args: &args, state, coprocess };
    let ended = daemon::until_stopped(async {
        let feed =
            persist(&args, async || open_feed(session, &args, &executor.state).await).await?;
        let (shards, (batches, ready)) = (feed.shards().to_vec(), mpsc::channel(1));
        tokio::select! {
            () = fetch(session, &args, feed, batches) => unreachable!("the feed has no end"),
            ended = executor.execute(ready, shards) => ended,
        }
    });
    let ended = ended.await;
    executor.state.save().await.and(ended)
}

fn command(program: &[OsString]) -> Command {
    let mut command = Command::new(&program[0]);
    command.args(&program[1..]).kill_on_drop(true);
    command
}

async fn open_feed(session: &Session, args: &Args, state: &State) -> Result<Feed> {
    let (client, (part, parts)) = (session.client()?, args.part);
    let all = 0..client.network().await?.shards.len() as ShardId;
    if let Some(committee) = args.committee {
        session.live(committee).await?;
    }
    let options = FeedOptions {
        selection: Selection { committee: args.committee, prefix: args.prefix, proofs: true },
        after: state.bookmarks().clone(),
        from_now: args.from_now,
        shards: Some(all.filter(|shard| shard % parts == part).collect()),
    };
    Ok(client.feed(options).await?)
}

/// Tries again for as long as the cluster gives no answer.
async fn persist<T>(args: &Args, mut attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    loop {
        match attempt().await {
            Err(why) if exit::is_unanswered(&why) && !args.once => {
                terminal::note(format!("waiting for the cluster: {why:#}"));
                sleep(FIRST_PAUSE).await;
            }
            result => return result,
        }
    }
}

/// Verifies several pages at a time, and passes them on in order.
async fn fetch(session: &Session, args: &Args, feed: Feed, batches: mpsc::Sender<Result<Batch>>) {
    let prover = Prover::new(session);
    let pages = stream::unfold(feed, async |mut feed| {
        let page = persist(args, async || Ok(feed.next().await?)).await;
        Some((page, feed))
    });
    let verified = pages.map(async |page| verify(&prover, args, page?).await).buffered(PAGES_AHEAD);
    // The executor outlives this.
    verified.for_each(async |batch| drop(batches.send(batch).await)).await
}

async fn verify(prover: &Prover<'_>, args: &Args, page: Outcomes) -> Result<Batch> {
    let Outcomes { shard, mut gap, mut endings, bookmark, newest } = page;
    endings.retain(|ending| ending.tally.outcome == Outcome::Approved);
    if endings.extract_if(.., |ending| ending.proof.is_none()).count() > 0
        && gap != Some(GapCause::Loss)
    {
        gap = Some(GapCause::Retention);
    }
    let is_whole = args.certificate;
    let show = move |certificate: &Certificate| {
        let mut line = decision::without_votes(certificate);
        if is_whole {
            line["certificate"] = json!(certificate);
        }
        line.to_string()
    };
    let lines = persist(args, async || prover.prove(endings.clone(), show).await).await?;
    let approvals = endings.iter().zip(lines).map(|(ending, line)| Approval {
        id: ending.id,
        line,
        bookmark: bookmark.after(ending),
    });
    Ok(Batch { shard, gap, approvals: approvals.collect(), bookmark, newest })
}

impl Executor<'_> {
    async fn execute(
        &mut self,
        mut ready: mpsc::Receiver<Result<Batch>>,
        shards: Vec<ShardId>,
    ) -> Result<()> {
        // For each shard, the newest outcome when this began.
        let (mut goals, mut behind) = (BTreeMap::new(), BTreeSet::from_iter(shards));
        let (mut saves, mut has_caught_up) = (interval(SAVE_EVERY), false);
        saves.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            if behind.is_empty() && !std::mem::replace(&mut has_caught_up, true) {
                self.state.save().await?;
                if self.args.once {
                    return Ok(());
                }
                terminal::note("caught up; following the feed");
            }
            let batch = tokio::select! {
                Some(batch) = ready.recv() => batch?,
                _ = saves.tick() => {
                    self.state.save_soon().await?;
                    continue;
                }
            };
            self.check_gap(&batch)?;
            self.hand_over(&batch).await?;
            self.state.advance(batch.shard, batch.bookmark);
            if batch.bookmark.has_passed(*goals.entry(batch.shard).or_insert(batch.newest)) {
                behind.remove(&batch.shard);
            }
        }
    }

    fn check_gap(&self, Batch { shard, gap, .. }: &Batch) -> Result<()> {
        let what = match gap {
            None => return Ok(()),
            Some(GapCause::Restart) => {
                terminal::note(format!(
                    "shard {shard} has restarted; nothing is missing unless its disks were rolled back"
                ));
                return Ok(());
            }
            Some(GapCause::Retention) => "has dropped outcomes that this executor had not reached",
            Some(GapCause::Loss) => "has lost outcomes, which may include approvals",
        };
        let summary = format!("GAP: shard {shard} {what}");
        if !self.args.allow_gaps {
            let summary = format!("{summary}; to go on, pass --allow-gaps");
            return Err(Stop::Partly { code: exit::UNKNOWN, summary }.into());
        }
        terminal::note(summary);
        Ok(())
    }

    /// Nothing overtakes a decision that the program fails on.
    async fn hand_over(&mut self, batch: &Batch) -> Result<()> {
        let (mut rest, mut pauses) = (&batch.approvals[..], pauses());
        while let Err(why) = self.try_all(batch.shard, &mut rest).await {
            let why = why.context(format!("decision {}", rest[0].id));
            self.coprocess.iter().for_each(Coprocess::stop);
            self.state.save().await?;
            if self.args.once {
                return Err(why);
            }
            terminal::note(format!("{why:#}; trying again"));
            sleep(pauses.next().expect("there is no last")).await;
        }
        Ok(())
    }

    /// Takes off `rest` what is done. After a failure, something is left.
    async fn try_all(&mut self, shard: ShardId, rest: &mut &[Approval]) -> Result<()> {
        let mut asked = Vec::new().into_iter();
        if let Some(coprocess) = self.coprocess.as_ref().filter(|_| !rest.is_empty()) {
            coprocess.start()?;
            asked = Vec::from_iter(rest.iter().map(|it| coprocess.ask(it.id, it.line.clone())))
                .into_iter();
        }
        while let [first, later @ ..] = rest {
            match asked.next() {
                Some(answer) => {
                    let answer = answer.await?;
                    ensure!(answer.is_empty(), "the program printed {answer:?} after the id");
                    self.state.advance(shard, first.bookmark);
                }
                None => {
                    self.run_program(&first.line).await?;
                    self.state.advance(shard, first.bookmark);
                    self.state.save().await?;
                }
            }
            *rest = later;
        }
        Ok(())
    }

    async fn run_program(&self, line: &str) -> Result<()> {
        let child = command(&self.args.program).stdin(Stdio::piped()).spawn();
        let mut child =
            child.with_context(|| format!("cannot run {}", self.args.program[0].display()))?;
        let mut input = child.stdin.take().expect("it is piped");
        // A program may act without reading, so only its status is judged.
        let feed = async move { input.write_all(format!("{line}\n").as_bytes()).await };
        let status = tokio::join!(feed, child.wait()).1?;
        ensure!(status.success(), "the program failed ({status})");
        Ok(())
    }
}
