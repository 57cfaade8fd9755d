//! What is asked of one particular node: its files, how far its shards have come, and whom it lets in.
//!
//! A load balancer gives each connection to any node. So a request names its node, and is made again on
//! a new connection until that node has it.

use anyhow::{Context, Result, bail, ensure};
use quorate_api::{NETWORK_HEADER, NODE_HEADER};
use quorate_client::ClusterFile;
use quorate_core::Kept;
use quorate_crypto::{Hash, PublicKey};
use quorate_node::backup::{Asked, Listing, Packs, Shelved, StoreKind, Wanted};
use quorate_protocol::{NodeId, ShardId, fleet::Node, reply::Progress};
use quorate_server::AccessList;
use reqwest::StatusCode;
use reqwest::blocking::{Client, RequestBuilder, Response};
use serde::de::DeserializeOwned;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Read};
use std::time::{Duration, Instant};

/// How long a node may send nothing.
const PATIENCE: Duration = Duration::from_secs(30);
/// For each address that a node may have. The addresses of one name share it.
const CONNECT_TIME: Duration = Duration::from_secs(10);
/// An address that has led to the same wrong node so often in a row will lead to no other.
const MOST_REPEATS: usize = 32;
/// The wait after a request that was over the credential's rate.
const QUOTA_PAUSE: Duration = Duration::from_millis(250);

pub struct Source {
    http: Client,
    file: ClusterFile,
    token: Option<String>,
    network: Hash,
    /// The address at which each node has answered.
    met: RefCell<BTreeMap<NodeId, String>>,
}

impl Source {
    pub fn new(file: &ClusterFile) -> Result<Self> {
        // The library wants settings even where it will not use them, and a system may have no authority.
        let system = || file.read_authorities().unwrap_or_else(|_| rustls::RootCertStore::empty());
        let tls = file.read_tls()?.unwrap_or_else(|| quorate_client::tls_trusting(system()));
        let http = Client::builder().use_preconfigured_tls(tls).no_proxy().timeout(PATIENCE);
        Ok(Self {
            http: http.connect_timeout(CONNECT_TIME).build()?,
            file: file.clone(),
            token: file.read_token()?,
            network: file.fleet_id(),
            met: RefCell::default(),
        })
    }

    /// The bytes of the files that are not held follow one another, in the listing's order.
    pub fn fetch(
        &self,
        node: &Node,
        store: StoreKind,
        held: &BTreeSet<Hash>,
    ) -> Result<(Listing, impl Read + use<>)> {
        let (mut left, mut ticket) = (held.iter().copied(), None);
        let body = loop {
            let held = left.by_ref().take(Wanted::MOST_HELD).collect();
            let more = left.len() > 0;
            let reply = self.ask(node, &Asked::Files(Wanted { store, held, ticket, more }))?;
            if !more {
                break accepted(reply)?;
            }
            ticket = Some(json(reply)?);
        };
        let (mut body, mut line) = (BufReader::new(body), String::new());
        body.read_line(&mut line)?;
        let listing: Listing = serde_json::from_str(&line)?;
        ensure!(listing.node == node.id, "node {} answers at its address", listing.node);
        Ok((listing, body))
    }

    /// How far the shard has come, by a read that the node takes to its leader.
    pub fn progress(&self, node: &Node, shard: ShardId) -> Result<Progress> {
        let ask =
            |address: &str| self.send(self.http.get(self.url(address, &format!("backup/{shard}"))));
        json(self.at_any_address(node, ask)?)
    }

    /// Has the node inspect one of its files.
    pub fn report_damage(&self, node: &Node, path: &str) -> Result<()> {
        accepted(self.ask(node, &Asked::Inspection { damaged: path.into() })?).map(drop)
    }

    /// Has the node read the packs of these entries from the shelf's stores.
    pub fn read_packs(&self, node: &Node, shelved: Shelved) -> Result<Packs> {
        json(self.ask(node, &Asked::Shelf { shelved })?)
    }

    /// The first entry that the shard still needs, if the node's replica has all that the shard has acknowledged.
    pub fn first_needed(&self, node: &Node, shard: ShardId) -> Result<u64> {
        let floor = self.progress(node, shard)?;
        let kept: Option<Kept> = json(self.ask(node, &Asked::Kept { kept: shard })?)?;
        kept.and_then(|it| it.first_needed(floor)).context("it lags behind its shard")
    }

    /// Tells the node that a backup is complete.
    pub fn report_backup(&self, node: &Node) -> Result<()> {
        accepted(self.ask(node, &Asked::Done { done: true })?).map(drop)
    }

    /// The keys whose receipts prove an epoch to a fleet that is on hold.
    pub fn provers(&self, node: &Node) -> Result<Vec<PublicKey>> {
        json(self.ask(node, &Asked::Provers { provers: true })?)
    }

    pub fn access(&self, node: &Node) -> Result<AccessList> {
        json(self.reach(node, "access", |url| self.http.get(url))?)
    }

    /// Whether it has answered, if only in another's place.
    pub fn has_met(&self, node: NodeId) -> bool {
        self.met.borrow().contains_key(&node)
    }

    fn ask(&self, node: &Node, asked: &Asked) -> Result<Response> {
        self.reach(node, "backup", |url| {
            let body = serde_json::to_vec(asked).expect("its keys are text");
            self.http.post(url).header("content-type", "application/json").body(body)
        })
    }

    /// The answer of that very node.
    fn reach(
        &self,
        node: &Node,
        path: &str,
        request: impl Fn(String) -> RequestBuilder,
    ) -> Result<Response> {
        self.at_any_address(node, |address| {
            let (deadline, mut last, mut repeats) = (Instant::now() + PATIENCE, None, 0);
            while repeats < MOST_REPEATS && Instant::now() < deadline {
                let request = request(self.url(address, path)).header(NODE_HEADER, node.id);
                let response = self.send(request.header("connection", "close"))?;
                if response.status().is_success() {
                    self.met.borrow_mut().insert(node.id, address.into());
                }
                if response.status() != StatusCode::MISDIRECTED_REQUEST {
                    return Ok(response);
                }
                let other = response.headers().get(NODE_HEADER);
                let other = other.and_then(|it| it.to_str().ok()?.parse::<NodeId>().ok());
                self.met.borrow_mut().extend(other.map(|it| (it, address.into())));
                repeats =
                    if std::mem::replace(&mut last, other) == other { repeats + 1 } else { 0 };
            }
            bail!(
                "{address} leads only to other nodes; a load balancer must take its nodes in turn"
            )
        })
    }

    /// The first success, or else what the first address gave.
    fn at_any_address(
        &self,
        node: &Node,
        ask: impl Fn(&str) -> Result<Response>,
    ) -> Result<Response> {
        let met = self.met.borrow().get(&node.id).cloned();
        let filed = self.file.nodes.iter().find(|it| it.id == node.id).map(|it| &*it.address);
        let addresses = [met.as_deref(), filed, Some(&*node.client_address), self.file.balancer()];
        let mut first = None;
        for (nth, address) in addresses.iter().enumerate() {
            let Some(address) = address.filter(|_| !addresses[..nth].contains(address)) else {
                continue;
            };
            let result = ask(address);
            if result.as_ref().is_ok_and(|it| it.status().is_success()) {
                return result;
            }
            first.get_or_insert(result);
        }
        first.expect("the roster gives an address")
    }

    fn url(&self, address: &str, path: &str) -> String {
        let scheme = if self.file.uses_tls(address) { "https" } else { "http" };
        format!("{scheme}://{address}/{path}")
    }

    fn send(&self, request: RequestBuilder) -> Result<Response> {
        let request = self.token.iter().fold(request, |it, token| it.bearer_auth(token));
        let request = request.header(NETWORK_HEADER, self.network.to_string());
        let send = || request.try_clone().expect("its body is in memory").send();
        let is_over = |it: &Response| it.status() == StatusCode::TOO_MANY_REQUESTS;
        Ok(within_rate(send, |it| it.as_ref().is_ok_and(is_over))?)
    }
}

fn json<T: DeserializeOwned>(response: Response) -> Result<T> {
    Ok(serde_json::from_reader(accepted(response)?)?)
}

fn accepted(response: Response) -> Result<Response> {
    let status = response.status();
    ensure!(status.is_success(), "it says {status}: {}", response.text()?.trim());
    Ok(response)
}

/// Asks again for as long as the answer is that the credential is over its rate.
pub fn within_rate<T>(ask: impl Fn() -> T, is_over: impl Fn(&T) -> bool) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let answer = ask();
        if !is_over(&answer) || Instant::now() >= deadline {
            return answer;
        }
        std::thread::sleep(QUOTA_PAUSE);
    }
}
