//! `quorate committee prove`: brings a committee of a restored fleet up to an epoch that it had reached.

use crate::session::Session;
use crate::{exit, terminal};
use anyhow::{Context, Result};
use quorate_cluster::read_chains;
use quorate_session::Proved;
use serde_json::json;
use std::collections::BTreeMap;
use std::path::PathBuf;

pub async fn run(session: &Session, files: &[PathBuf]) -> Result<()> {
    let (trust, mut chains) = (session.pins.offline_trust(session.cluster()?), Vec::new());
    for path in files {
        chains.extend(read_chains(path, &trust)?.into_iter().map(|chain| (path, chain)));
    }
    let (is_alone, mut live) = (chains.len() == 1, BTreeMap::new());
    let (mut codes, mut failed) = (Vec::new(), Vec::new());
    for (path, chain) in chains {
        let committee = chain.links[0].epoch().committee();
        let proved = session.prove(chain).await;
        let proved = proved.with_context(|| path.display().to_string());
        let (code, failure) = match proved {
            Ok(Proved { live: reached, refusal }) => {
                live.insert(committee, reached);
                (if refusal.is_some() { exit::PARTLY_DONE } else { 0 }, refusal.map(exit::failure))
            }
            Err(why) if is_alone => return Err(why),
            Err(why) => (exit::code(&why), Some(why)),
        };
        codes.push(code);
        if let Some(why) = failure {
            terminal::note(format!("{} {committee}: {why:#}", exit::label(&why)));
            failed.push(json!({"committee": committee, "error": exit::to_json(&why)}));
        }
    }
    session.print(&json!({"epochs": live, "failed": failed}), || {
        live.iter().map(|(name, number)| format!("{name} is at epoch {number}\n")).collect()
    })?;
    exit::conclude(codes)
}
