//! Whether a reference was paid: `GET /payments/VAULT?reference=TEXT`, and its client.
//!
//! The relay is not trusted, so its answer carries the gate's voucher. Only that may make a backend pay again
//! under a new reference. Whether a transaction is final is the relay's word, which any Ethereum node can check.

use crate::gate::ask;
use crate::relay::{POISON, Relay};
use crate::teaching::Courier;
use anyhow::{Context, Result, anyhow, bail, ensure};
use axum::extract::{Path, State as Shared};
use axum::http::{StatusCode, Uri, header::CONTENT_TYPE};
use axum::response::IntoResponse;
use axum::{Router, routing::get};
use quorate_crypto::Hash;
use quorate_gate_api::{Fate, Request, Verdict, Voucher};
use quorate_policy::Policy;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Epoch, Failure, Name, Reference, Refusal};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(30);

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
    /// Fails unless its vouchers are by the vault's gate, and fit its state. The arguments are as for [`Voucher::check`].
    pub fn verify(
        &self,
        chain: &[&Epoch],
        document: impl Fn(Hash) -> Option<Arc<Policy>>,
    ) -> Result<()> {
        let needs_voucher = !matches!(self.state, State::Unsigned | State::Unknown);
        ensure!(
            self.voucher.is_some() || !needs_voucher,
            "the relay's answer lacks the gate's voucher"
        );
        for voucher in self.voucher.iter().chain(&self.candidates) {
            voucher.check(chain, &document)?;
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
        let mut url = self.url_of(["payments", vault.as_str()]);
        url.query_pairs_mut().append_pair("reference", reference.as_str());
        let body = self.get(url).await?;
        let status: Status =
            serde_json::from_slice(&body).context("the relay's answer is malformed")?;
        ensure!(
            (status.committee, &status.reference) == (vault, reference),
            "the relay answers another question"
        );
        Ok(status)
    }

    /// The policy with this hash, as the gate has it.
    pub async fn policy(&self, hash: Hash) -> Result<Policy> {
        let text: String =
            serde_json::from_slice(&self.get(self.url_of(["policies", &hash.to_string()])).await?)
                .context("the relay's answer is malformed")?;
        ensure!(Policy::hash_of(&text) == hash, "the relay gives another policy than {hash}");
        Ok(Policy::parse(&text)?)
    }

    fn url_of(&self, path: [&str; 2]) -> reqwest::Url {
        let mut url = self.url.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(path);
        url
    }

    async fn get(&self, url: reqwest::Url) -> Result<Vec<u8>> {
        let response = self.http.get(url).send().await.context("the relay does not answer")?;
        let (code, body) = (response.status(), response.bytes().await?);
        if !code.is_success() {
            let error = serde_json::from_slice::<serde_json::Value>(&body).unwrap_or_default();
            bail!("the relay answers {code}: {}", error["message"]);
        }
        Ok(body.into())
    }
}

pub(crate) fn routes(relay: Arc<Relay>) -> Router {
    Router::new()
        .route("/payments/{vault}", get(answer))
        .route("/policies/{hash}", get(document))
        .with_state(relay)
}

fn error(code: StatusCode, why: anyhow::Error) -> (StatusCode, serde_json::Value) {
    (code, json!({"message": format!("{why:#}")}))
}

async fn document(
    Shared(relay): Shared<Arc<Relay>>,
    Path(hash): Path<String>,
) -> impl IntoResponse {
    let find = async |hash| anyhow::Ok(ask!(relay.gate, Request::Document(hash), Document));
    let (code, body) = match hash.parse() {
        Err(_) => error(StatusCode::BAD_REQUEST, anyhow!("a policy's hash is 64 hex digits")),
        Ok(hash) => match find(hash).await {
            Ok(Some(text)) => (StatusCode::OK, json!(text)),
            Ok(None) => error(
                StatusCode::NOT_FOUND,
                anyhow!("the gate has not been given the policy {hash}"),
            ),
            Err(why) => error(StatusCode::SERVICE_UNAVAILABLE, why),
        },
    };
    (code, [(CONTENT_TYPE, "application/json")], format!("{body}\n"))
}

async fn answer(
    Shared(relay): Shared<Arc<Relay>>,
    Path(vault): Path<String>,
    uri: Uri,
) -> impl IntoResponse {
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
    pub async fn status(self: &Arc<Self>, vault: Name, reference: Reference) -> Result<Status> {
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
            Some(Fate::Unknown { why }) => {
                Status { state: State::Unknown, why: Some(why), ..status }
            }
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
    async fn look_up(self: &Arc<Self>, status: &mut Status) -> Result<Option<Box<Fate>>> {
        let (vault, reference) = (status.committee, &status.reference);
        let known = self
            .boards
            .lock()
            .expect(POISON)
            .get(&vault)
            .and_then(|it| it.reasons.get(reference).cloned());
        let courier = Courier::new(self.clone(), vault);
        let standing = courier.standing().await?;
        let view = match self.client.referenced(vault, reference.clone()).await {
            // These say nothing of the reference.
            Err(
                why @ Failure::Refused(
                    Refusal::Unauthenticated { .. }
                    | Refusal::Forbidden { .. }
                    | Refusal::LimitReached { .. },
                ),
            ) => return Err(why.into()),
            Err(Failure::Refused(why)) => {
                // The fleet may have lost the decision, and the gate its payment.
                let is_doubted = standing.birth.replaces;
                status.state = if is_doubted { State::Unknown } else { State::Unsigned };
                let doubt = "the gate's record has replaced a lost one, and the fleet has no such decision: ";
                status.why = Some(format!("{}{why}", if is_doubted { doubt } else { "" }));
                return Ok(None);
            }
            answer => answer?,
        };
        let (outcome, is_tracked) = (view.tally.outcome, known.is_some());
        let mut why = match outcome {
            Outcome::Open | Outcome::Approved if is_tracked => known,
            _ => Some(format!("its decision is {outcome}")),
        };
        let is_owed = standing.owed.iter().any(|it| it.id == view.id);
        if outcome != Outcome::Open
            || view.id.generation() != self.client.committee(vault).await?.generation
        {
            let certificate = self.client.certificate(vault, view.id).await?;
            match courier.act(vec![(certificate, None)], Vec::new()).await?.pop() {
                Some(Verdict::Sealed(fate)) => return Ok(Some(fate)),
                Some(Verdict::Held(held)) if standing.birth.replaces && !is_owed => {
                    bail!("the gate cannot tell for now: {held}")
                }
                Some(Verdict::Held(held)) if !is_tracked => why = Some(held),
                _ => {}
            }
        }
        status.why = why;
        Ok(None)
    }
}
