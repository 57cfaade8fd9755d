//! What is asked of one particular node: its files, how far its shards have come, and whom it lets in.

use anyhow::{Result, ensure};
use quorate_api::NETWORK_HEADER;
use quorate_client::ClusterFile;
use quorate_crypto::{Hash, PublicKey};
use quorate_node::backup::{Asked, Listing, Wanted};
use quorate_protocol::{ShardId, fleet::Node, reply::Progress};
use quorate_server::AccessList;
use reqwest::StatusCode;
use reqwest::blocking::{Client, RequestBuilder, Response};
use serde::de::DeserializeOwned;
use std::io::{BufRead, BufReader, Read};
use std::time::{Duration, Instant};

/// How long a node may send nothing.
const PATIENCE: Duration = Duration::from_secs(30);
/// The wait after a request that was over the credential's rate.
const QUOTA_PAUSE: Duration = Duration::from_millis(250);

pub struct Source {
    http: Client,
    file: ClusterFile,
    token: Option<String>,
    network: Hash,
}

impl Source {
    pub fn new(file: &ClusterFile) -> Result<Self> {
        // The library wants settings even where it will not use them, and a system may have no authority.
        let system = || file.read_authorities().unwrap_or_else(|_| rustls::RootCertStore::empty());
        let tls = file.read_tls()?.unwrap_or_else(|| quorate_client::tls_trusting(system()));
        let http = Client::builder().use_preconfigured_tls(tls).no_proxy().timeout(PATIENCE);
        Ok(Self {
            http: http.build()?,
            file: file.clone(),
            token: file.read_token()?,
            network: file.fleet_id(),
        })
    }

    /// The bytes of the files that are not held follow one another, in the listing's order.
    pub fn fetch(&self, node: &Node, wanted: &Wanted) -> Result<(Listing, impl Read + use<>)> {
        let body = accepted(self.ask(node, &Asked::Files(wanted.clone()))?)?;
        let (mut body, mut line) = (BufReader::new(body), String::new());
        body.read_line(&mut line)?;
        let listing: Listing = serde_json::from_str(&line)?;
        ensure!(listing.node == node.id, "node {} answers at its address", listing.node);
        Ok((listing, body))
    }

    /// How far the shard has come, by a read that the node takes to its leader.
    pub fn progress(&self, node: &Node, shard: ShardId) -> Result<Progress> {
        self.get(node, &format!("backup/{shard}"))
    }

    /// Has the node inspect one of its files.
    pub fn report_damage(&self, node: &Node, path: &str) -> Result<()> {
        accepted(self.ask(node, &Asked::Inspection { damaged: path.into() })?).map(drop)
    }

    /// A node of release 0.6.0 or earlier does not know the question.
    pub fn provers(&self, node: &Node) -> Result<Vec<PublicKey>> {
        let response = self.ask(node, &Asked::Provers { provers: true })?;
        if response.status() == StatusCode::BAD_REQUEST {
            return Ok(Vec::new());
        }
        Ok(serde_json::from_reader(accepted(response)?)?)
    }

    pub fn access(&self, node: &Node) -> Result<AccessList> {
        self.get(node, "access")
    }

    fn get<T: DeserializeOwned>(&self, node: &Node, path: &str) -> Result<T> {
        let request = self.http.get(self.url(node, path));
        Ok(serde_json::from_reader(accepted(self.send(request)?)?)?)
    }

    fn ask(&self, node: &Node, asked: &Asked) -> Result<Response> {
        let request = self.http.post(self.url(node, "backup"));
        self.send(
            request.header("content-type", "application/json").body(serde_json::to_vec(asked)?),
        )
    }

    fn url(&self, node: &Node, path: &str) -> String {
        let scheme = if self.file.uses_tls(&node.client_address) { "https" } else { "http" };
        format!("{scheme}://{}/{path}", node.client_address)
    }

    fn send(&self, request: RequestBuilder) -> Result<Response> {
        let request = self.token.iter().fold(request, |it, token| it.bearer_auth(token));
        let request = request.header(NETWORK_HEADER, self.network.to_string());
        let send = || request.try_clone().expect("its body is in memory").send();
        let is_over = |it: &Response| it.status() == StatusCode::TOO_MANY_REQUESTS;
        Ok(within_rate(send, |it| it.as_ref().is_ok_and(is_over))?)
    }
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
