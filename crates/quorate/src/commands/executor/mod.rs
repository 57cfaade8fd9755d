//! `quorate executor`: hands each approved decision to a program, at least once and in order.
//!
//! The [`reader`] deals the feed's approvals into one queue for each committee, and a [`lane`] works
//! each queue off. Queues and bookmarks are saved together ([`state`]), and an approval leaves its
//! queue only once the program has said that it is done. So a crash can repeat a decision and never
//! skips one, and a committee that cannot go on holds up no other.

mod incident;
mod lane;
mod monitor;
mod operator;
mod orders;
mod pool;
mod program;
mod prover;
mod reader;
mod state;

use crate::daemon;
use crate::describe::count;
use crate::exit::{self, Stop};
use crate::session::Session;
use crate::{edits, terminal};
use anyhow::{Error, Result};
use futures_util::{StreamExt, stream::FuturesUnordered};
use monitor::Monitor;
use orders::OrderBook;
use program::Program;
use prover::Prover;
use quorate_protocol::Name;
use state::{Followed, Obstacle, State};
use std::cell::{Cell, RefCell};
use std::{collections::HashSet, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::time::{Instant, sleep};

const SAVE_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<operator::Command>,
    /// Keep the place in the feed, and what waits, here
    #[arg(long, value_name = "FILE", required = true)]
    state: Option<PathBuf>,
    /// Only this committee [default: those founded on this machine, or pinned with --genesis]
    #[arg(long, value_name = "NAME", value_parser = edits::name)]
    committee: Option<Name>,
    /// Only those whose names start with this
    #[arg(long, value_name = "TEXT", value_parser = edits::name, conflicts_with = "committee")]
    prefix: Option<Name>,
    /// Also act for unpinned committees under --prefix. Whoever may found one there can then be paid
    #[arg(long, requires = "prefix")]
    trust_prefix: bool,
    /// Take share I of N, counted from 0, while other executors take the rest
    #[arg(long, value_name = "I/N", default_value = "0/1", value_parser = quorate_bench::parse_part)]
    part: (u32, u32),
    /// With a new state file, skip what has already been approved
    #[arg(long)]
    from_now: bool,
    /// Exit once it has done all that it can
    #[arg(long)]
    once: bool,
    /// Go on although approvals are lost or past the retention
    #[arg(long)]
    allow_gaps: bool,
    /// Put the whole certificate in each line
    #[arg(long)]
    certificate: bool,
    /// Serve /healthz and /metrics here, such as 127.0.0.1:9401
    #[arg(long, value_name = "ADDRESS", conflicts_with = "once")]
    listen: Option<SocketAddr>,
    #[command(flatten)]
    program: program::Args,
}

/// All its futures run on one thread, and none holds a borrow across an `await`.
struct Executor<'a> {
    session: &'a Session,
    args: &'a Args,
    /// How many the network has.
    shards: Cell<u32>,
    state: State,
    orders: OrderBook,
    prover: Prover<'a>,
    program: Program,
    monitor: Arc<Monitor>,
    /// The committees that have a lane, and the way to give one more its own.
    lanes: RefCell<HashSet<Name>>,
    new_lanes: mpsc::UnboundedSender<Name>,
    turns: Semaphore,
    /// Lanes that met an obstacle have their own, so that a shard which is away stops no other.
    stuck_turns: Semaphore,
    /// Ends every lane's pause.
    wake: Notify,
    /// The reader has stopped, so a lane that meets an obstacle ends too.
    is_closing: Cell<bool>,
}

pub async fn run(session: &Session, mut args: Args) -> Result<()> {
    if let Some(command) = args.command.take() {
        return operator::run(session, command).await;
    }
    let path = args.state.as_deref().expect("it is required without a subcommand");
    let Args { committee, prefix, part, .. } = args;
    let follows = Followed { network: session.cluster()?.network, committee, prefix, part };
    let (new_lanes, wanted_lanes) = mpsc::unbounded_channel();
    let executor = Executor {
        session,
        args: &args,
        shards: Cell::new(0),
        state: State::open(path, follows)?,
        orders: OrderBook::beside(path),
        prover: Prover::new(session, args.certificate),
        program: Program::start(args.program.clone())?,
        monitor: Arc::default(),
        lanes: RefCell::default(),
        new_lanes,
        turns: Semaphore::new(lane::TURNS_AT_ONCE),
        stuck_turns: Semaphore::new(lane::TURNS_AT_ONCE),
        wake: Notify::new(),
        is_closing: Cell::new(false),
    };
    if let Some(address) = args.listen {
        let address = daemon::monitor::serve(executor.monitor.clone(), address).await?;
        terminal::note(format!("health and metrics are at http://{address}"));
    }
    let ended = daemon::until_stopped(executor.run(wanted_lanes)).await;
    executor.state.save().await.and(ended)
}

impl Executor<'_> {
    async fn run(&self, mut wanted_lanes: mpsc::UnboundedReceiver<Name>) -> Result<()> {
        self.take_orders()?;
        let feed = self.open_feed().await?;
        self.state.waiting_committees().into_iter().for_each(|it| self.open_lane(it));
        let (mut reader, mut chores) = (Box::pin(self.read(feed)), Box::pin(self.do_chores()));
        let (mut lanes, mut read, mut failures) = (FuturesUnordered::new(), Ok(()), Vec::new());
        while !(self.is_closing.get() && lanes.is_empty() && wanted_lanes.is_empty()) {
            tokio::select! {
                ended = &mut chores => return ended,
                ended = &mut reader, if !self.is_closing.get() => {
                    read = ended;
                    self.is_closing.set(true);
                    self.wake.notify_waiters();
                }
                Some(committee) = wanted_lanes.recv() => lanes.push(self.serve(committee)),
                Some(ended) = lanes.next() => failures.extend(Result::err(ended)),
            }
        }
        self.conclude(read, failures)
    }

    fn open_lane(&self, committee: Name) {
        if self.lanes.borrow_mut().insert(committee) {
            self.new_lanes.send(committee).expect("the receiver outlives all that send");
        }
    }

    async fn do_chores(&self) -> Result<()> {
        loop {
            let began = Instant::now();
            self.take_orders()?;
            self.monitor.count(self.state.census());
            self.state.save().await?;
            // A large state is saved less often. That costs repeats after a crash, and not speed.
            sleep(SAVE_EVERY.max(4 * began.elapsed())).await;
        }
    }

    /// Carries out whatever an operator has ordered since the last call.
    fn take_orders(&self) -> Result<()> {
        if self.orders.refresh()? {
            self.state.obey(&self.orders.get());
            self.state.waiting_committees().into_iter().for_each(|it| self.open_lane(it));
            self.wake.notify_waiters();
        }
        Ok(())
    }

    /// Whether it was told to act for this committee. Anyone may be able to found one.
    fn acts_for(&self, committee: Name) -> Result<bool> {
        let Args { committee: named, trust_prefix, .. } = self.args;
        let network = self.session.cluster()?.network;
        Ok(named.is_some()
            || *trust_prefix
            || self.prover.knows(committee)
            || self.session.pins.is_chosen(network, committee)?)
    }

    fn conclude(&self, read: Result<()>, failures: Vec<Error>) -> Result<()> {
        let census = self.state.census();
        if census.unpinned > 0 {
            let committees = count(census.unpinned, "committee");
            terminal::note(format!("left alone: {committees} {}", Obstacle::Unpinned));
        }
        let mut errors = read.err().into_iter().chain(failures);
        if let Some(first) = errors.next() {
            errors.for_each(|other| terminal::note(format!("also: {other:#}")));
            return Err(first);
        }
        if census.frozen + census.held == 0 {
            return Ok(());
        }
        let summary = "approvals are held; `quorate executor status` lists them".into();
        Err(Stop::Partly { code: exit::HELD, summary }.into())
    }
}
