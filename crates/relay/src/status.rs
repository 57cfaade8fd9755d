//! Whether a reference was paid: `GET /payments/VAULT?reference=TEXT`, and its client.
//!
//! The relay is not trusted, so its answer carries the gate's voucher. Only that may make a backend pay again
//! under a new reference. Whether a transaction is final is the relay's word, which any Ethereum node can check.

use crate::ethereum::Receipt;
use crate::gate::ask;
use crate::relay::{POISON, Relay};
use anyhow::{Context, Result, bail, ensure};
use axum::extract::{Path, State as Shared};
use axum::http::{StatusCode, Uri, header::CONTENT_TYPE};
use axum::response::IntoResponse;
use axum::{Router, routing::get};
use quorate_gate_api::{Fate, Payment, Request, Transaction, Verdict, Voucher};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Epoch, Failure, Name, Reference};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(30);
pub(crate) const BEFORE_THE_RECORD: &str = "it opened before the gate's record replaced a lost one";

/// What has become of a reference.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The vault's name.
    pub committee: Name,
    /// The reference.
    pub reference: Reference,
    /// How far it has come.
    pub state: State,
    /// The reason, if it is `unsigned`, `never` or `unknown`.
    pub why: Option<String>,
    /// The number of the block that holds its transaction.
    pub block: Option<u64>,
    /// The gate's word for the transaction that was mined, or else for the newest, or that there is never one.
    pub voucher: Option<Voucher>,
}

/// How far a payment has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// The gate has signed nothing for it so far.
    Unsigned,
    /// The gate has signed it, and the Ethereum node has it in no block.
    Signed,
    /// Its transaction is in a block that is not final yet.
    Mined,
    /// Its transaction is final, and has paid.
    Paid,
    /// Its transaction is final, and has moved nothing.
    Failed,
    /// The gate has not paid it, and never will.
    Never,
    /// A record that the gate has lost may have paid it. Only the chain can tell.
    Unknown,
}

impl Status {
    /// Fails unless its voucher is by a gate of the vault, and fits its state. `chain` is the vault's, verified.
    pub fn verify<'a>(&self, chain: impl IntoIterator<Item = &'a Epoch>) -> Result<()> {
        let needs_voucher = !matches!(self.state, State::Unsigned | State::Unknown);
        let Some(voucher) = &self.voucher else {
            ensure!(!needs_voucher, "the relay's answer lacks the gate's voucher");
            return Ok(());
        };
        ensure!(
            voucher.is_valid(chain),
            "the relay's voucher is not signed by a gate of {}",
            self.committee
        );
        let fits = voucher.reference == self.reference
            && needs_voucher
            && voucher.transaction.is_none() == (self.state == State::Never);
        ensure!(fits, "the relay's answer does not agree with the gate's voucher");
        Ok(())
    }
}

/// Such as `paid by transaction 0x… in block 7`.
impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hash =
            self.voucher.as_ref().and_then(|it| it.transaction).map(|it| it.hash.to_string());
        let (hash, block) = (hash.unwrap_or_default(), self.block.unwrap_or_default());
        match self.state {
            State::Unsigned => write!(f, "not signed so far"),
            State::Signed => {
                write!(f, "signed as transaction {hash}, which is not known to be mined")
            }
            State::Mined => {
                write!(f, "mined as transaction {hash} in block {block}, which is not final yet")
            }
            State::Paid => write!(f, "paid by transaction {hash} in block {block}"),
            State::Failed => {
                write!(f, "not paid, since transaction {hash} failed in block {block}")
            }
            State::Never => write!(f, "never paid"),
            State::Unknown => write!(f, "unknown to the gate, and may have been paid"),
        }?;
        let why = self.why.as_ref().map(|why| why.replace(|it: char| !it.is_ascii_graphic(), " "));
        why.map_or(Ok(()), |why| write!(f, ", since {why}"))
    }
}

/// A connection to a relay's `--listen` address.
pub struct RelayClient {
    url: reqwest::Url,
    http: reqwest::Client,
}

impl RelayClient {
    /// Connects when it is first used.
    pub fn new(url: &str) -> Result<Self> {
        Ok(Self {
            url: crate::http_url(url).context("the relay's address")?,
            http: crate::http_client(PATIENCE)?,
        })
    }

    /// The relay's answer, which the caller should [verify](Status::verify).
    pub async fn status(&self, vault: Name, reference: &Reference) -> Result<Status> {
        let mut url = self.url.clone();
        url.path_segments_mut()
            .expect("an HTTP URL has a path")
            .pop_if_empty()
            .extend(["payments", vault.as_str()]);
        url.query_pairs_mut().append_pair("reference", reference.as_str());
        let response = self.http.get(url).send().await.context("the relay does not answer")?;
        let (code, body) = (response.status(), response.bytes().await?);
        if !code.is_success() {
            let error = serde_json::from_slice::<serde_json::Value>(&body).unwrap_or_default();
            bail!("the relay answers {code}: {}", error["message"]);
        }
        let status: Status =
            serde_json::from_slice(&body).context("the relay's answer is malformed")?;
        ensure!(
            (status.committee, &status.reference) == (vault, reference),
            "the relay answers another question"
        );
        Ok(status)
    }
}

pub(crate) fn routes(relay: Arc<Relay>) -> Router {
    Router::new().route("/payments/{vault}", get(answer)).with_state(relay)
}

async fn answer(
    Shared(relay): Shared<Arc<Relay>>,
    Path(vault): Path<String>,
    uri: Uri,
) -> impl IntoResponse {
    let error = |code, why: anyhow::Error| (code, json!({"message": format!("{why:#}")}));
    let (code, body) = match question(&vault, &uri) {
        Err(why) => error(StatusCode::BAD_REQUEST, why),
        Ok((vault, reference)) => match relay.status(vault, reference).await {
            Ok(status) => (StatusCode::OK, json!(status)),
            Err(why) => error(StatusCode::SERVICE_UNAVAILABLE, why),
        },
    };
    (code, [(CONTENT_TYPE, "application/json")], format!("{body}\n"))
}

/// The reference is not part of the path, where a client would take `..` for a step up.
fn question(vault: &str, uri: &Uri) -> Result<(Name, Reference)> {
    let url = reqwest::Url::parse(&format!("http://relay/?{}", uri.query().unwrap_or_default()))?;
    match &Vec::from_iter(url.query_pairs())[..] {
        [(name, reference)] if name == "reference" => Ok((vault.parse()?, reference.parse()?)),
        _ => bail!("the query must be `reference=TEXT` alone"),
    }
}

impl Relay {
    /// What has become of a reference.
    pub async fn status(&self, vault: Name, reference: Reference) -> Result<Status> {
        let mut fate =
            ask!(self.gate, Request::Find { vault, reference: reference.clone() }, Found);
        let mut status = Status {
            committee: vault,
            reference,
            state: State::Unsigned,
            why: None,
            block: None,
            voucher: None,
        };
        if fate.is_none() {
            fate = self.look_up(&mut status).await?;
        }
        Ok(match fate.map(|it| *it) {
            None => status,
            Some(Fate::Never { why, voucher }) => {
                Status { state: State::Never, why: Some(why), voucher: Some(voucher), ..status }
            }
            Some(Fate::Signed(payment)) => {
                // It is read first, so that a block which is undone meanwhile cannot pass for final.
                let final_block = self.ethereum.final_block(self.options.confirmations).await?;
                let found = self.find_receipt(&payment).await?;
                let state = match found {
                    None => State::Signed,
                    Some((_, receipt)) if receipt.block > final_block => State::Mined,
                    Some((_, receipt)) if receipt.has_paid => State::Paid,
                    Some(_) => State::Failed,
                };
                let voucher = found.map_or(payment.newest(), |(it, _)| it).voucher.clone();
                Status {
                    state,
                    block: found.map(|(_, it)| it.block),
                    voucher: Some(voucher),
                    ..status
                }
            }
        })
    }

    /// Notes why the gate has sealed nothing for a reference. Its decision may have ended while no relay was
    /// running, so the gate is shown that now, and may then seal it.
    async fn look_up(&self, status: &mut Status) -> Result<Option<Box<Fate>>> {
        let (vault, reference) = (status.committee, &status.reference);
        let known = self
            .boards
            .lock()
            .expect(POISON)
            .get(&vault)
            .and_then(|it| it.reasons.get(reference).cloned());
        let view = match self.client.referenced(vault, reference.clone()).await {
            Err(Failure::Refused(why)) => {
                status.why = Some(why.to_string());
                return Ok(None);
            }
            answer => answer?,
        };
        let (outcome, is_tracked) = (view.tally.outcome, known.is_some());
        let mut why = match outcome {
            Outcome::Open | Outcome::Approved if is_tracked => known,
            _ => Some(format!("its decision is {outcome}")),
        };
        if outcome != Outcome::Open {
            let certificate = Box::new(self.client.certificate(vault, view.id).await?);
            let standing = self.standing(vault, self.counts.chain.load(Relaxed)).await?;
            self.teach_links(vault, standing.epoch, certificate.epoch.number()).await?;
            match ask!(self.gate, Request::Ended { vault, certificate }, Verdicts).pop() {
                Some(Verdict::Sealed(fate)) => return Ok(Some(fate)),
                Some(Verdict::Held(held)) if !is_tracked => why = Some(held),
                Some(Verdict::Unknown) => {
                    (status.state, why) = (State::Unknown, Some(BEFORE_THE_RECORD.into()))
                }
                _ => {}
            }
        }
        status.why = why;
        Ok(None)
    }

    /// Whichever of a payment's transactions is in a block. It need not be the one with the highest fee.
    pub(crate) async fn find_receipt<'a>(
        &self,
        payment: &'a Payment,
    ) -> Result<Option<(&'a Transaction, Receipt)>> {
        for transaction in payment.transactions.iter().rev() {
            if let Some(receipt) =
                self.ethereum.receipt(transaction.hash, payment.cost.movement).await?
            {
                return Ok(Some((transaction, receipt)));
            }
        }
        Ok(None)
    }
}
