//! `quorate committee prove`: brings a committee of a restored fleet up to an epoch that it had reached.

use crate::session::Session;
use crate::{exit, terminal};
use anyhow::{Context, Result};
use quorate_cluster::read_chains;
use quorate_pins::{epoch_in, last_epoch};
use quorate_protocol::{Epoch, EpochNumber, Failure, Name, Refusal, proof::Chain};
use serde_json::json;
use std::{collections::BTreeMap, path::PathBuf, sync::Arc};

pub async fn run(session: &Session, files: &[PathBuf]) -> Result<()> {
    let (trust, mut chains) = (session.pins.offline_trust(session.cluster()?), Vec::new());
    for path in files {
        chains.extend(read_chains(path, &trust)?.into_iter().map(|chain| (path, chain)));
    }
    let (is_alone, mut live) = (chains.len() == 1, BTreeMap::new());
    let (mut codes, mut failed) = (Vec::new(), Vec::new());
    for (path, chain) in chains {
        let committee = chain.links[0].epoch().committee();
        let proved = prove(session, chain).await;
        let proved = proved.with_context(|| path.display().to_string());
        let (code, failure) = match proved {
            Ok((reached, refusal)) => {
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

/// Returns the live epoch, and why the rest was refused if only a part of the chain was taken.
async fn prove(session: &Session, chain: Chain) -> Result<(EpochNumber, Option<Refusal>)> {
    let last = last_epoch(&chain)?;
    let pin = session.pins.get(last.network(), last.committee())?;
    session.pins.check(&last, pin.as_ref())?;
    // A pin that this chain lacks stays, so that the next read is held to it.
    let known = pin.and_then(|pin| pin.verified);
    let goes_on = known.is_none_or(|known| epoch_in(&chain, known.number()) == Some(&known));
    // A credential may be allowed to prove and not to read.
    let before = live_epoch(session, last.committee()).await.ok().flatten();
    let mut answer = session.client()?.prove(chain.clone()).await;
    if let Err(Failure::Refused(Refusal::Interrupted)) = answer {
        // Only a second try says why the rest is refused.
        answer = session.client()?.prove(chain.clone()).await;
    }
    let view = match answer {
        // Links are taken one at a time, and proving may be closed between two.
        Err(Failure::Refused(why @ Refusal::Invalid { .. })) => {
            let after = live_epoch(session, last.committee()).await.map_err(|unread| {
                exit::Stop::Undecided(format!(
                    "{why}; a part of the chain may have been taken ({unread:#})"
                ))
            })?;
            let is_proved = |it: &Arc<Epoch>| {
                Some(it) != before.as_ref() && epoch_in(&chain, it.number()) == Some(it)
            };
            return match after.filter(is_proved) {
                Some(reached) => Ok((reached.number(), Some(why))),
                None => Err(exit::failure(why)),
            };
        }
        view => view?,
    };
    if goes_on {
        session
            .pins
            .pin_chain(&chain)
            .context("the chain was taken, but this machine cannot pin it")?;
    }
    Ok((view.epoch.number(), None))
}

async fn live_epoch(session: &Session, committee: Name) -> Result<Option<Arc<Epoch>>> {
    match session.client()?.committee(committee).await {
        Err(Failure::Refused(Refusal::NoSuchCommittee)) => Ok(None),
        view => Ok(Some(view?.epoch)),
    }
}
