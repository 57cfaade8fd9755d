//! The relay's tasks. Each vault has its own, so one whose shard is down delays no other.

use crate::deciding::Tracked;
use crate::ethereum::Ethereum;
use crate::gate::ask;
use crate::monitor::{Board, Counts};
use crate::sending::Flight;
use crate::{GateSocket, status};
use anyhow::{Context, Result, ensure};
use quorate_client::Client;
use quorate_client_core::Service;
use quorate_crypto::Hash;
use quorate_daemons::monitor;
use quorate_gate_api::{Account, MAX_CALLS, Overview, Request, Standing, TransactionHash, Verdict};
use quorate_protocol::stream::Notice;
use quorate_protocol::{EpochNumber, Id, MAX_PAGE, Name, Reference};
use serde::Serialize;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// Between the rounds of a vault that has work. The gate counts a wait only if it gets a read each second.
const BUSY: Duration = Duration::from_millis(500);
/// Between those of one that has none. This is how soon a very deep reorganisation is noticed.
const IDLE: Duration = Duration::from_secs(30);
/// Between the checks that the gate and the Ethereum node are there, and that the gate has the same vaults.
const PULSE: Duration = Duration::from_secs(2);
/// A read that takes longer is of no use to the gate.
const READ_PATIENCE: Duration = Duration::from_secs(1);

/// How a relay sends.
#[derive(Debug, Clone, Copy)]
pub struct Options {
    /// A transaction is final once it has so many blocks, its own included. Without it, the node says what is.
    pub confirmations: Option<u64>,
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
    /// One of `waiting`, `held`, `approve`, `reject`, `signed`, `raised`, `paid`, `failed` and `never`.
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
    turns: Semaphore,
}

/// One vault's task.
pub(crate) struct Lane {
    pub relay: Arc<Relay>,
    pub account: Account,
    pub chain: u64,
    pub tracked: BTreeMap<Id, Tracked>,
    /// The payments that are not mined, by nonce.
    pub flights: BTreeMap<u64, Flight>,
    /// Every lower nonce is final, and has been reported or was final at the start.
    pub settled: Option<u64>,
    /// Whether the last attestation did not count, so that another node should give the next.
    wants_another_node: bool,
    /// The last version of the roster whose history was fetched for the gate.
    roster_version: u64,
}

/// How soon a vault's next round is due.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Pace {
    Idle,
    Busy,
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
        loop {
            let found = self.survey().await;
            self.counts.is_connected.store(found.is_ok(), Relaxed);
            self.tell_change(
                &mut trouble,
                found.as_ref().err(),
                "the gate and the Ethereum node answer",
            );
            if let Some((overview, chain)) = found.ok().filter(|it| serving.as_ref() != Some(it)) {
                ensure!(
                    overview.network == self.client.trust().network,
                    "the gate trusts another network than this cluster file's"
                );
                tasks.shutdown().await;
                self.boards.lock().expect(POISON).clear();
                self.counts.chain.store(chain, Relaxed);
                self.start(&overview, chain, &mut tasks);
                self.host.note(&format!(
                    "vaults to relay for on chain {chain}: {}",
                    overview.accounts.len()
                ));
                serving = Some((overview, chain));
            }
            tasks.try_join_next().transpose().context("a task of the relay has failed")?;
            sleep(PULSE).await;
        }
    }

    async fn survey(&self) -> Result<(Overview, u64)> {
        Ok((ask!(self.gate, Request::Overview, Overview), self.ethereum.chain().await?))
    }

    fn start(self: &Arc<Self>, overview: &Overview, chain: u64, tasks: &mut JoinSet<()>) {
        let mut bells = BTreeMap::new();
        for &account in &overview.accounts {
            let (relay, bell) = (self.clone(), Arc::new(Notify::new()));
            bells.insert(account.vault, bell.clone());
            let (tracked, flights) = Default::default();
            let lane = Lane {
                relay,
                account,
                chain,
                tracked,
                flights,
                settled: None,
                wants_another_node: false,
                roster_version: 0,
            };
            tasks.spawn(lane.run(bell));
        }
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
                        Notice::Epoch(it) => it.committee(),
                        _ => continue,
                    };
                    bells.get(&vault).inspect(|bell| bell.notify_one());
                }
            }
        });
    }

    /// Notes a failure unless it is the same as the last, and notes its end.
    fn tell_change(&self, last: &mut Option<String>, now: Option<&anyhow::Error>, cure: &str) {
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

    /// Gives the gate a vault's links after epoch `known`, at least up to `wanted`.
    pub(crate) async fn teach_links(
        &self,
        vault: Name,
        mut known: EpochNumber,
        wanted: EpochNumber,
    ) -> Result<()> {
        while known < wanted {
            let page = self.client.links(vault, known + 1, MAX_PAGE, false).await?;
            known += page.links.len() as u64;
            self.gate.call(&Request::Links { vault, page: page.into() }).await?;
        }
        Ok(())
    }
}

pub(crate) const POISON: &str = "no holder of this lock panics";

impl Lane {
    async fn run(mut self, bell: Arc<Notify>) {
        let (relay, vault, mut trouble) = (self.relay.clone(), self.account.vault, None);
        loop {
            // Transactions are sent while the cluster is down, and votes are cast while the chain's node is.
            let (decided, sent) = (self.decide().await, self.send().await);
            let pace = decided.and_then(|pace| Ok(pace.max(sent?))).context(vault);
            relay.tell_change(
                &mut trouble,
                pace.as_ref().err(),
                &format!("{vault} is served again"),
            );
            self.post(pace.is_err());
            match pace {
                Ok(Pace::AtOnce) => {}
                Ok(Pace::Busy) => _ = timeout(BUSY, bell.notified()).await,
                Ok(Pace::Idle) => _ = timeout(IDLE, bell.notified()).await,
                Err(_) => sleep(BUSY).await,
            }
        }
    }

    /// Has a node attest the vault to the gate, and asks the gate for this work on that read.
    pub async fn act(
        &mut self,
        decisions: Vec<crate::deciding::Shown>,
        raises: Vec<(Reference, quorate_gate_api::Fees)>,
    ) -> Result<Vec<Verdict>> {
        let (relay, vault) = (self.relay.clone(), self.account.vault);
        let captured =
            Vec::from_iter(decisions.iter().filter_map(|(it, _)| it.epoch.config().policy));
        loop {
            let standing = relay.standing(vault, self.chain).await?;
            self.teach_documents(&standing, &captured).await?;
            let turn = relay.turns.acquire().await?;
            let nonce = ask!(relay.gate, Request::Challenge, Challenge);
            let elsewhere = std::mem::replace(&mut self.wants_another_node, true);
            let reader = relay.client.with_deadline(READ_PATIENCE);
            let attestation = reader
                .attestation(nonce, &[vault], elsewhere)
                .await
                .context("no node attests it")?;
            let (live, version) = (
                attestation.committees.first().map_or(0, |it| it.epoch),
                attestation.roster_version,
            );
            let lacks_roster = version > standing.roster_version && version != self.roster_version;
            if live <= standing.epoch && !lacks_roster {
                let act = quorate_gate_api::Act { vault, attestation, decisions, raises };
                let verdicts = ask!(relay.gate, Request::Act(act.into()), Verdicts);
                self.wants_another_node = false;
                return Ok(verdicts);
            }
            drop(turn);
            if lacks_roster {
                let (history, _) = relay.client.roster().await?;
                relay.gate.call(&Request::Roster(Arc::unwrap_or_clone(history).into())).await?;
                self.roster_version = version;
            }
            relay.teach_links(vault, standing.epoch, live).await?;
            self.wants_another_node = false;
        }
    }

    /// If a document cannot be found, the gate holds the decisions that need it, and says why.
    async fn teach_documents(&self, standing: &Standing, captured: &[Hash]) -> Result<()> {
        let needed = std::collections::BTreeSet::from_iter(captured.iter().chain(&standing.policy));
        for hash in needed.into_iter().filter(|it| !standing.documents.contains(it)) {
            if let Some(text) = self.relay.host.document(*hash)? {
                // The gate may lack the epoch that names it, and is then offered it again.
                _ = self
                    .relay
                    .gate
                    .call(&Request::Policy { vault: self.account.vault, text })
                    .await;
            }
        }
        Ok(())
    }
}
