//! `quorate committee prove`: brings a committee of a restored fleet up to an epoch that it had reached.

use crate::session::Session;
use crate::verified::{epoch_in, last_epoch};
use crate::{exit, terminal};
use anyhow::{Context, Result};
use quorate_cluster::read_chains;
use quorate_protocol::{proof::Chain, reply::CommitteeView};
use serde_json::json;
use std::{collections::BTreeMap, path::PathBuf};

pub async fn run(session: &Session, files: &[PathBuf]) -> Result<()> {
    let (trust, mut chains) = (session.offline_trust()?, Vec::new());
    for path in files {
        chains.extend(read_chains(path, &trust)?.into_iter().map(|chain| (path, chain)));
    }
    let (is_alone, mut live) = (chains.len() == 1, BTreeMap::new());
    let (mut codes, mut failed) = (Vec::new(), Vec::new());
    for (path, chain) in chains {
        let committee = chain.links[0].epoch().committee();
        let proved = prove(session, chain).await;
        let proved = proved.with_context(|| path.display().to_string());
        codes.push(exit::code_of(&proved));
        match proved {
            Ok(view) => drop(live.insert(committee, view.epoch.number())),
            Err(why) if is_alone => return Err(why),
            Err(why) => {
                terminal::note(format!("{} {committee}: {why:#}", exit::label(&why)));
                failed.push(json!({"committee": committee, "error": exit::to_json(&why)}));
            }
        }
    }
    session.print(&json!({"epochs": live, "failed": failed}), || {
        live.iter().map(|(name, number)| format!("{name} is at epoch {number}\n")).collect()
    })?;
    exit::conclude(codes)
}

async fn prove(session: &Session, chain: Chain) -> Result<CommitteeView> {
    let last = last_epoch(&chain)?;
    let pin = session.pins.get(last.network(), last.committee())?;
    session.pins.check(&last, pin.as_ref())?;
    // A pin that this chain lacks stays, so that the next read is held to it.
    let known = pin.and_then(|pin| pin.verified);
    let goes_on = known.is_none_or(|known| epoch_in(&chain, known.number()) == Some(&known));
    let view = session.client()?.prove(chain).await?;
    if goes_on {
        session.pins.pin_verified(&last)?;
    }
    Ok(view)
}
