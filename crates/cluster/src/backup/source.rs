//! Fetching a store's files from a node.

use super::file_path;
use anyhow::{Context, Result, bail, ensure};
use quorate_api::NETWORK_HEADER;
use quorate_client::ClusterFile;
use quorate_crypto::Hash;
use quorate_node::backup::{Listing, Wanted};
use quorate_protocol::fleet::Node;
use reqwest::blocking::Client;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::{path::Path, time::Duration};

/// How long a node may send nothing.
const PATIENCE: Duration = Duration::from_secs(30);
const BUFFER_BYTES: usize = 1 << 20;
/// A sync of a whole file would hold up every other sync on its disk, a node's perhaps.
const SYNC_EVERY_BYTES: u64 = 8 << 20;

pub struct Source {
    http: Client,
    scheme: &'static str,
    token: Option<String>,
    network: Hash,
}

impl Source {
    pub fn new(file: &ClusterFile) -> Result<Self> {
        let authorities = file.read_authorities()?;
        let scheme = if authorities.is_some() { "https" } else { "http" };
        #[allow(deprecated, reason = "ring is the provider that builds with only a C compiler")]
        let provider = rustls::crypto::ring::default_provider();
        let tls = rustls::ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(authorities.unwrap_or_else(rustls::RootCertStore::empty))
            .with_no_client_auth();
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
        let (mut body, mut line) =
            (BufReader::with_capacity(BUFFER_BYTES, response), String::new());
        body.read_line(&mut line)?;
        let listing: Listing = serde_json::from_str(&line)?;
        ensure!(listing.node == node.id, "node {} answers at its address", listing.node);
        for listed in listing.files.iter().filter(|it| !wanted.held.contains(&it.stamp)) {
            // The last backup may name this file, and stays whole until the new one is.
            let draft = tempfile::NamedTempFile::new_in(dir.join(super::FILES))?;
            receive(&mut body, draft.as_file(), listed.size)?;
            draft.persist(file_path(dir, &listed.stamp))?;
        }
        Ok(listing)
    }
}

/// One stretch is synced while the next arrives.
fn receive(from: &mut impl BufRead, to: &File, size: u64) -> Result<()> {
    let (written, to_sync) = std::sync::mpsc::sync_channel(0);
    std::thread::scope(|scope| {
        let syncing = scope.spawn(move || to_sync.iter().try_for_each(|()| to.sync_data()));
        for start in (0..size).step_by(SYNC_EVERY_BYTES as usize) {
            let length = SYNC_EVERY_BYTES.min(size - start);
            let mut buffered = BufWriter::with_capacity(BUFFER_BYTES, to);
            ensure!(
                io::copy(&mut from.take(length), &mut buffered)? == length,
                "its reply broke off"
            );
            buffered.flush()?;
            if written.send(()).is_err() {
                break;
            }
        }
        drop(written);
        Ok(syncing.join().expect("a sync does not panic")?)
    })
}
