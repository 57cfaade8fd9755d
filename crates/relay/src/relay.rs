//! Starts the relay's tasks. Each vault has its own, so one whose shard is down delays no other.

use crate::ethereum::Ethereum;
use crate::gate::ask;
use crate::lane::{BUSY, Lane, NO_CHAIN};
use crate::monitor::{Board, Counts};
use crate::{GateSocket, status};
use anyhow::{Context, Result, anyhow, ensure};
use quorate_client::Client;
use quorate_crypto::Hash;
use quorate_daemons::monitor;
use quorate_gate_api::{MAX_CALLS, Overview, Request, Standing, TransactionHash};
use quorate_protocol::stream::Notice;
use quorate_protocol::{Id, Name, Reference};
use serde::Serialize;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// Between the checks that the gate and the Ethereum node are there, and that the gate has the same vaults and record.
const PULSE: Duration = Duration::from_secs(2);

/// How a relay sends.
#[derive(Debug, Clone, Copy)]
pub struct Options {
    /// How long a transaction may go unmined before its fee is raised.
    pub raise_after: Duration,
}

/// What a relay needs of the program that runs it.
pub trait Host: Send + Sync + 'static {
    /// The text of the policy that has this hash, if it can be found.
    fn document(&self, hash: Hash) -> Result<Option<String>>;
    /// Something has happened to a decision.
    fn event(&self, event: &Event);
    /// Something is wrong, or is right again.
    fn note(&self, text: &str);
}

/// One line of a relay's log.
#[derive(Debug, Clone, Serialize)]
pub struct Event {
    /// The vault's name.
    pub committee: Name,
    /// The decision's id.
    pub id: Id,
    /// Its reference.
    pub reference: Option<Reference>,
    /// One of `waiting`, `held`, `approve`, `reject`, `signed`, `raised`, `paid`, `failed`, `unknown` and `never`.
    pub action: &'static str,
    /// The reason, for those that have one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub why: Option<String>,
    /// The transaction, for those that have one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transaction: Option<TransactionHash>,
}

/// A relay between one gate, its cluster and one Ethereum chain.
pub struct Relay {
    pub(crate) client: Client,
    pub(crate) gate: GateSocket,
    pub(crate) ethereum: Ethereum,
    pub(crate) options: Options,
    pub(crate) host: Box<dyn Host>,
    pub(crate) counts: Counts,
    /// What each vault's last round found.
    pub(crate) boards: Mutex<BTreeMap<Name, Board>>,
    /// A challenge is good for a second, so none is drawn while the gate has no room to hear its answer.
    pub(crate) turns: Semaphore,
}

/// How soon a vault's next round is due.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Pace {
    /// It has no work.
    Idle,
    /// It waits for something.
    Busy,
    /// It has more to do now.
    AtOnce,
}

impl Relay {
    /// Nothing is contacted until it runs.
    pub fn new(
        client: Client,
        gate: GateSocket,
        ethereum: Ethereum,
        options: Options,
        host: impl Host,
    ) -> Arc<Self> {
        let (host, turns) = (Box::new(host), Semaphore::new(MAX_CALLS));
        Arc::new(Self {
            client,
            gate,
            ethereum,
            options,
            host,
            counts: Counts::default(),
            boards: Mutex::default(),
            turns,
        })
    }

    /// Serves `/payments`, `/healthz` and `/metrics`, and returns the address.
    pub async fn listen(self: &Arc<Self>, address: SocketAddr) -> Result<SocketAddr> {
        monitor::serve_with(self.clone(), address, status::routes(self.clone())).await
    }

    /// Runs for ever, through any outage. It fails only if the gate is of another network.
    pub async fn run(self: Arc<Self>) -> Result<()> {
        let (mut serving, mut tasks, mut trouble) = (None, JoinSet::new(), None);
        let (mut asking, mut chain) = (JoinSet::new(), NO_CHAIN);
        let mut answer = Err(anyhow!("the Ethereum node has not answered yet"));
        loop {
            // Votes, epochs and stops need no chain, so a late answer is left for a later pulse.
            if asking.is_empty() {
                let relay = self.clone();
                asking.spawn(async move { relay.ethereum.chain().await });
            }
            if let Ok(Some(new)) = timeout(PULSE, asking.join_next()).await {
                answer = new?.map(|id| chain = id);
            }
            let overview = self.overview().await;
            let failure = overview.as_ref().err().or(answer.as_ref().err());
            let is_connected = failure.is_none();
            self.tell_change(&mut trouble, failure, "the gate and the Ethereum node answer");
            let found = overview.ok().map(|it| (it, chain));
            if let Some((overview, chain)) = found.filter(|it| serving.as_ref() != Some(it)) {
                ensure!(
                    overview.network == self.client.trust().network,
                    "the gate trusts another network than this cluster file's"
                );
                self.counts.is_connected.store(false, Relaxed);
                tasks.shutdown().await;
                self.boards.lock().expect(POISON).clear();
                self.counts.chain.store(chain, Relaxed);
                self.start(&overview, chain, &mut tasks);
                let place = match chain {
                    NO_CHAIN => "with no chain so far".into(),
                    _ => format!("on chain {chain}"),
                };
                self.host
                    .note(&format!("vaults to relay for {place}: {}", overview.accounts.len()));
                serving = Some((overview, chain));
            }
            self.counts.is_connected.store(is_connected, Relaxed);
            tasks.try_join_next().transpose().context("a task of the relay has failed")?;
            sleep(PULSE).await;
        }
    }

    async fn overview(&self) -> Result<Overview> {
        Ok(ask!(self.gate, Request::Overview, Overview))
    }

    fn start(self: &Arc<Self>, overview: &Overview, chain: u64, tasks: &mut JoinSet<()>) {
        let (mut lanes, keys) = (BTreeMap::new(), Arc::<[_]>::from(&overview.keys[..]));
        for &account in &overview.accounts {
            let lane = Arc::new(Lane::new(self.clone(), account, chain));
            lanes.insert(account.vault, lane.clone());
            tasks.spawn(lane.clone().decide());
            lane.post_lessons(false);
            tasks.spawn(lane.clone().teach(keys.clone()));
            if chain != NO_CHAIN {
                tasks.spawn(lane.send());
            }
        }
        tasks.spawn(self.clone().follow_endings(lanes.clone()));
        let (relay, mut inbox) = (self.clone(), self.client.follow_inbox(&overview.keys));
        tasks.spawn(async move {
            let mut trouble = None;
            loop {
                let notices = inbox.next().await.context("cannot follow the gate's inbox");
                relay.counts.follows_inbox.store(notices.is_ok(), Relaxed);
                relay.tell_change(
                    &mut trouble,
                    notices.as_ref().err(),
                    "the gate's inbox is followed again",
                );
                let Ok(notices) = notices else {
                    sleep(BUSY).await;
                    continue;
                };
                for notice in notices {
                    let vault = match notice {
                        Notice::Decision(it) => it.open.body.committee,
                        Notice::Epoch(it) => {
                            lanes.get(&it.committee()).inspect(|it| it.epochs.notify_one());
                            it.committee()
                        }
                        _ => continue,
                    };
                    lanes.get(&vault).inspect(|it| it.decisions.notify_one());
                }
            }
        });
    }

    /// Notes a failure unless it is the same as the last, and notes its end.
    pub(crate) fn tell_change(
        &self,
        last: &mut Option<String>,
        now: Option<&anyhow::Error>,
        cure: &str,
    ) {
        let now = now.map(|why| format!("{why:#}"));
        if *last != now {
            self.host.note(now.as_deref().unwrap_or(cure));
            *last = now;
        }
    }

    pub(crate) fn alarm(&self, vault: Name, text: &str) {
        self.counts.alarms.fetch_add(1, Relaxed);
        self.host.note(&format!("ALARM: in {vault}, {text}"));
    }

    pub(crate) async fn standing(&self, vault: Name, chain: u64) -> Result<Standing> {
        Ok(ask!(self.gate, Request::Standing { vault, chain }, Standing))
    }
}

pub(crate) const POISON: &str = "no holder of this lock panics";
