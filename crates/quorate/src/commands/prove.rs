//! `quorate committee prove`: brings a committee of a restored fleet up to an epoch that it had reached.

use crate::exit::failure;
use crate::session::Session;
use anyhow::{Context, Result};
use quorate_cluster::read_chains;
use quorate_protocol::{Epoch, Refusal, proof::Chain};
use serde_json::json;
use std::{collections::BTreeMap, path::PathBuf, sync::Arc};

/// Returns the live epoch. A shard compares only that one, so a shorter chain is compared here.
async fn prove(session: &Session, chain: Chain) -> Result<Arc<Epoch>> {
    let (client, last) = (session.client()?, chain.links.last().map(|it| it.epoch().clone()));
    let live = client.prove(chain).await?.epoch;
    if let Some(last) = last.filter(|last| last.number() < live.number()) {
        let links = client.chain(last.committee(), None).await?.links;
        if links.iter().all(|link| *link.epoch() != last) {
            let why = format!("the committee has another epoch {}", last.number());
            return Err(failure(Refusal::invalid(why)));
        }
    }
    Ok(live)
}

pub async fn run(session: &Session, files: &[PathBuf]) -> Result<()> {
    let (trust, mut live) = (session.offline_trust()?, BTreeMap::new());
    for path in files {
        for chain in read_chains(path, &trust)? {
            let proved = prove(session, chain).await;
            let epoch = proved.with_context(|| path.display().to_string())?;
            live.insert(epoch.committee(), epoch.number());
        }
    }
    session.print(&json!({"epochs": live}), || {
        live.iter().map(|(name, number)| format!("{name} is at epoch {number}\n")).collect()
    })
}
