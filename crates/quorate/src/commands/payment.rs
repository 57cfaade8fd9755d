//! `quorate payment`: asks a relay whether a reference was paid, and checks the gate's voucher.

use crate::edits;
use crate::exit::{self, Partly, unverified};
use crate::session::Session;
use anyhow::Result;
use quorate_client::Policies;
use quorate_crypto::Hash;
use quorate_export::lacking_document;
use quorate_policy::Policy;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Name, Reference};
use quorate_relay::status::{RelayClient, State, Status};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The exit code of a payment that has ended without paying.
const NOT_PAID: u8 = 8;
const GLANCE: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    /// The vault's name
    #[arg(value_parser = edits::name)]
    vault: Name,
    /// What its opener gave to `decision open --reference`
    #[arg(value_parser = Reference::pasted)]
    reference: Reference,
    /// The address at which `quorate relay` listens
    #[arg(long, env = "QUORATE_RELAY", value_name = "URL")]
    relay: String,
    /// Wait up to this long for it to be paid, or to end unpaid
    #[arg(long, value_name = "DURATION", value_parser = edits::duration)]
    wait: Option<Duration>,
}

pub async fn run(session: &Session, Args { vault, reference, relay, wait }: Args) -> Result<()> {
    let (relay, started) = (RelayClient::new(&relay)?, Instant::now());
    let status = loop {
        // The relay's answer comes second, so that it tells of the rejection.
        let is_rejected = wait.is_some() && is_rejected(session, vault, &reference).await;
        let (answer, is_late) =
            (relay.status(vault, &reference).await, started.elapsed() >= wait.unwrap_or_default());
        match answer {
            Ok(it) if is_late || it.has_ended() => break it,
            Ok(it) if is_rejected && it.state == State::Unsigned => break it,
            Err(why) if is_late => {
                let why = format!("whether it was paid is not known: {why:#}");
                return Err(exit::Stop::Undecided(why).into());
            }
            _ => tokio::time::sleep(POLL).await,
        }
    };
    verify(session, &relay, &status).await?;
    session.print(&status, || format!("{vault} {} is {status}", reference.as_str()))?;
    let (code, summary) = match status.state {
        State::Paid => return Ok(()),
        State::Failed | State::Never => (NOT_PAID, "it has ended without paying"),
        State::Unknown => {
            (exit::UNKNOWN, "it may have been paid, so look at the vault's account on the chain")
        }
        State::Unsigned | State::Signed | State::Mined => {
            (exit::UNKNOWN, "it is not known to be paid, and may still be")
        }
    };
    Err(Partly { code, summary: summary.into() }.into())
}

/// It only ends a wait early, so the service's word will do, and so will a failure to get it.
async fn is_rejected(session: &Session, vault: Name, reference: &Reference) -> bool {
    let Ok(client) = session.client() else { return false };
    let found = tokio::time::timeout(GLANCE, client.referenced(vault, reference.clone())).await;
    matches!(found, Ok(Ok(it)) if it.tally.outcome == Outcome::Rejected)
}

/// Checks the gate's voucher against the vault's chain.
pub async fn verify(session: &Session, relay: &RelayClient, status: &Status) -> Result<()> {
    let chain = session.whole_chain(status.committee, false).await?;
    session.require_choice(status.committee)?;
    let (chain, mut documents) =
        (Vec::from_iter(chain.links.iter().map(|it| &**it.epoch())), Policies::default());
    let has_vouchers = status.voucher.is_some() || !status.candidates.is_empty();
    while has_vouchers && let Some(hash) = lacking_document(&chain, &documents) {
        documents.add(document(session, relay, hash).await?);
    }
    status
        .verify(&chain, |it| documents.get(it).cloned())
        .map_err(|why| unverified(why.to_string()))
}

/// The policy with this hash, from this machine or else from the gate.
pub async fn document(session: &Session, relay: &RelayClient, hash: Hash) -> Result<Arc<Policy>> {
    match session.policy(hash)? {
        Some(own) => Ok(own),
        None => Ok(relay.policy(hash).await?.into()),
    }
}
