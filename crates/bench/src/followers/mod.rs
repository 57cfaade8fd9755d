//! With `--signers`: the connections on which operators hear of decisions, and the executor.
//!
//! They run on threads of their own, note when each thing arrived, and leave it for the lane that
//! opened it. A request's nonce says which that is.

mod executor;

use crate::clock::Clock;
use crate::lane::{Plan, Recorder};
use crate::{Micros, SECOND};
use anyhow::{Context, Result, bail};
use quorate_check::Findings;
use quorate_client::{Client, ClusterFile, InboxStream, Options};
use quorate_crypto::Hash;
use quorate_protocol::stream::{Ending, MAX_INBOX_KEYS, Notice};
use quorate_protocol::{Failure, Id, Nonce, ShardId};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::{task::JoinSet, time::sleep};

/// Deliveries a second that one thread decodes with room to spare.
const DELIVERIES_PER_THREAD: f64 = 200_000.0;
/// With many connections each delivery has a packet of its own, and costs several times as much.
const CONNECTIONS_PER_THREAD: f64 = 2500.0;
const POLL: Duration = Duration::from_millis(10);

/// What the lanes and the followers of one machine share.
pub struct Followers {
    /// This machine's. Operator `n` is on connection `n % connections`.
    pub connections: u32,
    /// Those on which this machine has decisions.
    pub shards: Vec<ShardId>,
    /// A signer has missed a decision if its vote had been due for this long when that ended.
    pub missed_after: Micros,
    part: u16,
    trays: Vec<Mutex<Vec<Delivery>>>,
    /// Connections, and the executor, that have yet to catch up for the first time.
    behind: AtomicUsize,
    /// The feed has said that outcomes are missing.
    pub has_gap: AtomicBool,
}

pub struct Delivery {
    pub slot: usize,
    pub id: Id,
    pub at: Micros,
    pub what: Delivered,
}

pub enum Delivered {
    /// `epoch` is what votes must name.
    Notice {
        connection: u32,
        epoch: Hash,
    },
    Ending(Box<Ending>),
}

impl Followers {
    pub fn new(
        connections: u32,
        shards: Vec<ShardId>,
        part: u32,
        lanes: usize,
        has_faults: bool,
    ) -> Arc<Self> {
        Arc::new(Self {
            connections,
            shards,
            missed_after: if has_faults { 8 * SECOND } else { SECOND / 2 },
            part: part as u16,
            trays: (0..lanes).map(|_| Mutex::default()).collect(),
            behind: AtomicUsize::new(connections as usize + 1),
            has_gap: false.into(),
        })
    }

    /// Makes a random nonce lead back to a lane's item.
    pub fn address(&self, nonce: &mut Nonce, lane: u16, slot: usize) {
        let address = u64::from(self.part) << 48 | u64::from(lane) << 32 | slot as u64;
        nonce.0[..8].copy_from_slice(&address.to_le_bytes());
    }

    fn leave(&self, nonce: &Nonce, id: Id, at: Micros, what: Delivered) {
        let address = u64::from_le_bytes(*nonce.0.first_chunk().expect("a nonce has 16 bytes"));
        let (part, lane, slot) = ((address >> 48) as u16, (address >> 32) as u16, address as u32);
        if let Some(tray) = self.trays.get(usize::from(lane)).filter(|_| part == self.part) {
            tray.lock().expect("no holder panics").push(Delivery {
                slot: slot as usize,
                id,
                at,
                what,
            });
        }
    }

    pub fn take(&self, lane: u16) -> Vec<Delivery> {
        std::mem::take(&mut self.trays[usize::from(lane)].lock().expect("no holder panics"))
    }

    pub fn have_caught_up(&self) -> bool {
        self.behind.load(SeqCst) == 0
    }

    /// Runs until `is_over`, and returns what the checker found in the feed.
    pub fn run(
        self: &Arc<Self>,
        plan: &Plan,
        file: &ClusterFile,
        clock: &Clock,
        recorder: Recorder,
        is_over: impl Fn() -> bool,
    ) -> Result<Findings> {
        let workload = &plan.layout.workload;
        let deliveries =
            workload.mean_rate() * f64::from(workload.size.most()) / f64::from(plan.part.1);
        let threads = (deliveries / DELIVERIES_PER_THREAD
            + f64::from(self.connections) / CONNECTIONS_PER_THREAD)
            .ceil() as usize;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .enable_all()
            .build()?;
        runtime.block_on(async {
            let deadline = Duration::from_micros(plan.patience);
            let client = Client::new(file, Options { deadline, ..Options::default() })?;
            let nodes = client.network().await?.nodes;
            let mut signers = JoinSet::new();
            for (connection, node) in (0..self.connections).zip(nodes.iter().cycle().skip(plan.part.0 as usize)) {
                let operators = (connection..workload.operators).step_by(self.connections as usize);
                let keys = Vec::from_iter(operators.map(|it| plan.layout.key(it).public_key()));
                if !(1..=MAX_INBOX_KEYS).contains(&keys.len()) {
                    bail!("--signers must give each connection from 1 to {MAX_INBOX_KEYS} operators");
                }
                let stream = client.via(node.id).follow_inbox(&keys).rejoining().on_shards(self.shards.clone());
                signers.spawn(self.clone().hear(connection, stream, *clock));
            }
            let end = async {
                while !is_over() {
                    sleep(POLL).await;
                }
            };
            let mut executor = executor::Executor::new(self, &client, plan, clock, recorder);
            tokio::select! {
                Some(failed) = signers.join_next() => return Err(failed?).context("an inbox failed"),
                Err(why) = executor.collect() => return Err(why).context("the feed failed"),
                () = end => {}
            }
            drop(signers);
            if !plan.cues.abort.load(SeqCst) {
                executor.reread().await.context("the feed cannot be read again")?;
            }
            Ok(executor.finish())
        })
    }

    /// Returns only a refusal, or a failure before it has first caught up.
    async fn hear(
        self: Arc<Self>,
        connection: u32,
        mut stream: InboxStream,
        clock: Clock,
    ) -> Failure {
        let mut has_caught_up = false;
        loop {
            let notices = match stream.next().await {
                Ok(notices) => notices,
                Err(Failure::Unknown(_)) if has_caught_up => continue,
                Err(why) => return why,
            };
            let at = clock.now();
            for notice in notices {
                // The id is computed, so a notice counts only if it holds the very request.
                let (nonce, id, epoch) = match &notice {
                    Notice::Decision(it) if it.open.body.id() == it.id => {
                        (it.open.body.terms.nonce, it.id, it.epoch_hash)
                    }
                    Notice::Proposal(view) => {
                        let proposal = &view.proposal.body;
                        (proposal.terms.nonce, proposal.id(), proposal.next.parent())
                    }
                    Notice::CaughtUp {} if !std::mem::replace(&mut has_caught_up, true) => {
                        self.behind.fetch_sub(1, SeqCst);
                        continue;
                    }
                    _ => continue,
                };
                self.leave(&nonce, id, at, Delivered::Notice { connection, epoch });
            }
        }
    }
}
