//! Whether a reference was paid: `GET /payments/VAULT?reference=TEXT`, and its client.
//!
//! The relay is not trusted, so its answer carries the gate's voucher. Only that may make a backend pay again
//! under a new reference. Whether a transaction is final is the relay's word, which any Ethereum node can check.

use crate::gate::ask;
use crate::relay::{POISON, Relay};
use anyhow::{Context, Result, bail, ensure};
use axum::extract::{Path, State as Shared};
use axum::http::{StatusCode, Uri, header::CONTENT_TYPE};
use axum::response::IntoResponse;
use axum::{Router, routing::get};
use quorate_gate_api::{Fate, Request, Verdict, Voucher};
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
    /// The gate's word for the transaction that was mined, or for the newest while it is `signed`, or that there
    /// is never one.
    pub voucher: Option<Voucher>,
    /// The gate's word for every transaction that it has signed, oldest first. At most one is ever mined.
    #[serde(default)]
    pub candidates: Vec<Voucher>,
    /// Whether it is `never`, or a final block has the transaction of `voucher`. Any other answer may change.
    #[serde(default, rename = "final")]
    pub is_final: bool,
}

/// How far a payment has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// The gate has signed nothing for it so far.
    Unsigned,
    /// The gate has signed it, and its nonce is not used yet.
    Signed,
    /// Its transaction is in a block that is not final yet.
    Mined,
    /// Its transaction is final, and has paid the whole amount.
    Paid,
    /// Its transaction is final, and has moved nothing.
    Failed,
    /// The gate has not paid it, and never will.
    Never,
    /// It may have been paid, by a record that the gate has lost or by a transaction that the relay cannot judge.
    Unknown,
}

impl Status {
    /// Fails unless its voucher is by a gate of the vault, and fits its state. `chain` is the vault's, verified.
    pub fn verify<'a>(&self, chain: impl IntoIterator<Item = &'a Epoch>) -> Result<()> {
        let needs_voucher = !matches!(self.state, State::Unsigned | State::Unknown);
        ensure!(
            self.voucher.is_some() || !needs_voucher,
            "the relay's answer lacks the gate's voucher"
        );
        let chain = Vec::from_iter(chain);
        for voucher in self.voucher.iter().chain(&self.candidates) {
            ensure!(
                voucher.is_valid(chain.iter().copied()),
                "the relay's voucher is not signed by a gate of {}",
                self.committee
            );
            let fits = voucher.reference == self.reference
                && self.state != State::Unsigned
                && voucher.transaction.is_none() == (self.state == State::Never);
            ensure!(fits, "the relay's answer does not agree with the gate's voucher");
        }
        Ok(())
    }

    /// Whether waiting is of no use. A receipt that is missing may only be late.
    pub fn has_ended(&self) -> bool {
        match self.state {
            State::Paid | State::Failed | State::Never => true,
            State::Unknown => self.is_final || self.candidates.is_empty(),
            State::Unsigned | State::Signed | State::Mined => false,
        }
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
            State::Unknown if self.candidates.is_empty() => {
                write!(f, "unknown to the gate, and may have been paid")
            }
            State::Unknown => {
                let named =
                    self.voucher.as_ref().map_or(&self.candidates[..], std::slice::from_ref);
                let hashes = named.iter().filter_map(|it| Some(it.transaction?.hash.to_string()));
                let hashes = Vec::from_iter(hashes).join(" or ");
                write!(f, "unknown, and may have been paid by transaction {hashes}")
            }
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
            candidates: Vec::new(),
            is_final: false,
        };
        if fate.is_none() {
            fate = self.look_up(&mut status).await?;
        }
        Ok(match fate.map(|it| *it) {
            None => status,
            Some(Fate::Never { why, voucher }) => Status {
                state: State::Never,
                why: Some(why),
                voucher: Some(voucher),
                is_final: true,
                ..status
            },
            Some(Fate::Signed(payment)) => {
                let finding = self.ethereum.judge(&payment, Duration::ZERO).await?;
                let named = match finding.state {
                    State::Signed => Some(payment.newest()),
                    _ => finding.mined.map(|(transaction, _)| transaction),
                };
                Status {
                    state: finding.state,
                    is_final: finding.is_final(),
                    block: finding.mined.map(|(_, block)| block.number),
                    voucher: named.map(|it| it.voucher.clone()),
                    candidates: payment.transactions.iter().map(|it| it.voucher.clone()).collect(),
                    why: finding.why,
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
}
