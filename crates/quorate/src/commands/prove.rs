//! `quorate committee prove`: brings a committee of a restored fleet up to an epoch that it had reached.

use crate::session::Session;
use anyhow::{Context, Result};
use quorate_cluster::read_chains;
use serde_json::json;
use std::{collections::BTreeMap, path::PathBuf};

pub async fn run(session: &Session, files: &[PathBuf]) -> Result<()> {
    let (trust, mut live) = (session.offline_trust()?, BTreeMap::new());
    for path in files {
        for chain in read_chains(path, &trust)? {
            let proved = session.client()?.prove(chain).await;
            let epoch = proved.with_context(|| path.display().to_string())?.epoch;
            live.insert(epoch.committee(), epoch.number());
        }
    }
    session.print(&json!({"epochs": live}), || {
        live.iter().map(|(name, number)| format!("{name} is at epoch {number}\n")).collect()
    })
}
