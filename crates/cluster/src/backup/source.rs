//! Fetching a store's files from a node.

use super::file_path;
use anyhow::{Context, Result, bail, ensure};
use quorate_api::NETWORK_HEADER;
use quorate_client::ClusterFile;
use quorate_crypto::Hash;
use quorate_node::backup::{Listing, Wanted};
use quorate_protocol::fleet::Node;
use reqwest::blocking::Client;
use std::io::{BufRead, BufReader};
use std::{path::Path, time::Duration};

/// How long a node may send nothing.
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Source {
    http: Client,
    scheme: &'static str,
    token: Option<String>,
    network: Hash,
}

impl Source {
    pub fn new(file: &ClusterFile) -> Result<Self> {
        let tls = file.read_tls()?;
        let scheme = if tls.is_some() { "https" } else { "http" };
        // The library wants settings even where it will not use them.
        let tls =
            tls.unwrap_or_else(|| quorate_client::tls_trusting(rustls::RootCertStore::empty()));
        let http = Client::builder().use_preconfigured_tls(tls).no_proxy().timeout(PATIENCE);
        Ok(Self { http: http.build()?, scheme, token: file.read_token()?, network: file.network })
    }

    /// Returns once every file of the listing is durable in `dir`.
    pub fn fetch(&self, node: &Node, wanted: &Wanted, dir: &Path) -> Result<Listing> {
        let fetched = self.try_fetch(node, wanted, dir);
        fetched.with_context(|| format!("cannot copy from node {}", node.id))
    }

    fn try_fetch(&self, node: &Node, wanted: &Wanted, dir: &Path) -> Result<Listing> {
        let request = self.http.post(format!("{}://{}/backup", self.scheme, node.client_address));
        let request = self.token.iter().fold(request, |it, token| it.bearer_auth(token));
        let response = request
            .header(NETWORK_HEADER, self.network.to_string())
            .header("content-type", "application/json")
            .body(serde_json::to_vec(wanted)?)
            .send()?;
        if !response.status().is_success() {
            bail!("it says {}: {}", response.status(), response.text()?.trim());
        }
        let (mut body, mut line) = (BufReader::new(response), String::new());
        body.read_line(&mut line)?;
        let listing: Listing = serde_json::from_str(&line)?;
        ensure!(listing.node == node.id, "node {} answers at its address", listing.node);
        for listed in listing.files.iter().filter(|it| !wanted.held.contains(&it.stamp)) {
            // The last backup may name this file, and stays whole until the new one is.
            let draft = tempfile::NamedTempFile::new_in(dir.join(super::FILES))?;
            quorate_store::write_bulk(draft.path(), &mut body, listed.size)?;
            draft.persist(file_path(dir, &listed.stamp))?;
        }
        Ok(listing)
    }
}
