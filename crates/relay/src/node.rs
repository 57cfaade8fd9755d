//! The way to an Ethereum node. All calls share it, so all wait together when the node throttles or is away.

use crate::relay::POISON;
use anyhow::{Context, Result, anyhow};
use futures_util::future::BoxFuture;
use quorate_planted::planted;
use reqwest::StatusCode;
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use serde_json::{Value, json};
use std::sync::Mutex;
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// For one request.
const PATIENCE: Duration = Duration::from_secs(10);
/// For a call, with its wait for a place and its retries.
const WHOLE_PATIENCE: Duration = Duration::from_secs(25);
/// How many calls may be on their way.
const PLACES: usize = 32;
/// The pause after a failure doubles from the first to the second.
const BACKOFF: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(2));
/// The longest `Retry-After` that is obeyed.
const MAX_PAUSE: Duration = Duration::from_secs(60);
/// Between the looks of all the vaults that have no work.
const IDLE_GAP: Duration = Duration::from_millis(50);
/// They give way for only so many, since after a start one may have payments that nobody knows of yet.
const MAX_GAPS: usize = 20;
/// The error codes by which providers say "too many requests".
const THROTTLED: [i64; 2] = [-32005, 429];

/// Whatever answers Ethereum's JSON-RPC: a node, or a test's model of one.
pub trait Node: Send + Sync + 'static {
    /// Makes one request, and returns its result.
    fn request<'a>(
        &'a self,
        method: &'a str,
        params: &'a Value,
    ) -> BoxFuture<'a, Result<Value, Trouble>>;
}

/// Why a request has no result.
#[derive(Debug)]
pub enum Trouble {
    /// The node has answered with this error.
    Refused(String),
    /// It wants fewer requests, and may have said how long to wait.
    Throttled(Option<Duration>),
    /// It has given no answer that can be read.
    Away(anyhow::Error),
}

/// The node has answered a call with an error, so another call may succeed at once.
#[derive(Debug)]
pub(crate) struct Refusal(String);

impl std::fmt::Display for Refusal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the Ethereum node refuses {}", self.0)
    }
}

impl std::error::Error for Refusal {}

pub(crate) struct Http {
    url: reqwest::Url,
    client: reqwest::Client,
}

impl Http {
    pub fn new(url: &str) -> Result<Self> {
        let url = crate::http_url(url).context("the Ethereum node's address")?;
        Ok(Self { url, client: crate::http_client(PATIENCE)? })
    }

    async fn post(&self, body: Value) -> Result<Value, Trouble> {
        let away = |why: reqwest::Error| Trouble::Away(why.without_url().into());
        let request = self.client.post(self.url.clone()).header(CONTENT_TYPE, "application/json");
        let response = request.body(body.to_string()).send().await.map_err(away)?;
        let pause = response.headers().get(RETRY_AFTER);
        let pause = pause.and_then(|it| it.to_str().ok()?.parse().ok()).map(Duration::from_secs);
        if response.status() == StatusCode::TOO_MANY_REQUESTS {
            return Err(Trouble::Throttled(pause));
        }
        let bytes = response.error_for_status().map_err(away)?.bytes().await.map_err(away)?;
        let mut answer: serde_json::Map<_, _> = serde_json::from_slice(&bytes)
            .map_err(|why| Trouble::Away(anyhow!("its answer is malformed: {why}")))?;
        match answer.get("error").filter(|it| !it.is_null()) {
            Some(error) if THROTTLED.iter().any(|it| error["code"] == *it) => {
                Err(Trouble::Throttled(pause))
            }
            Some(error) => Err(Trouble::Refused(error["message"].to_string())),
            None => Ok(answer.remove("result").unwrap_or_default()),
        }
    }
}

impl Node for Http {
    fn request<'a>(
        &'a self,
        method: &'a str,
        params: &'a Value,
    ) -> BoxFuture<'a, Result<Value, Trouble>> {
        Box::pin(self.post(json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params})))
    }
}

/// The queue for a node. Calls are served in the order in which they come.
pub(crate) struct Line {
    node: Box<dyn Node>,
    places: Semaphore,
    /// Until when nothing is sent, and how long the next pause is.
    pause: Mutex<(Instant, Duration)>,
    idlers: tokio::sync::Mutex<()>,
}

impl Line {
    pub fn new(node: impl Node) -> Self {
        Self {
            node: Box::new(node),
            places: Semaphore::new(PLACES),
            pause: (Instant::now(), BACKOFF.0).into(),
            idlers: ().into(),
        }
    }

    /// A call that is throttled keeps its place, so a round of several calls ends however low the limit is.
    pub async fn call(&self, method: &str, params: Value) -> Result<Value> {
        let call = async {
            let _place = self.places.acquire().await?;
            loop {
                self.await_pause().await;
                let answer = timeout(PATIENCE, self.node.request(method, &params)).await;
                match answer.unwrap_or_else(|late| Err(Trouble::Away(late.into()))) {
                    Ok(result) => {
                        self.pause.lock().expect(POISON).1 = BACKOFF.0;
                        return Ok(result);
                    }
                    Err(Trouble::Refused(why)) => {
                        return Err(Refusal(format!("{method}: {why}")).into());
                    }
                    Err(Trouble::Throttled(asked)) => self.back_off(asked.unwrap_or_default()),
                    Err(Trouble::Away(why)) => {
                        self.back_off(Duration::ZERO);
                        return Err(why.context("the Ethereum node does not answer"));
                    }
                }
            }
        };
        let answer = timeout(WHOLE_PATIENCE, call).await;
        answer.ok().context("the Ethereum node is too slow, or allows too few calls")?
    }

    /// Returns when a vault that has no work may look at the chain: in its turn, and when payments leave room.
    pub async fn lull(&self) {
        let _turn = self.idlers.lock().await;
        for _ in 0..MAX_GAPS {
            sleep(IDLE_GAP).await;
            self.await_pause().await;
            if self.places.available_permits() > PLACES / 2 {
                return;
            }
        }
    }

    async fn await_pause(&self) {
        while let until = { self.pause.lock().expect(POISON).0 }
            && until > Instant::now()
            && !planted!("relay-never-backs-off")
        {
            sleep_until(until).await;
        }
    }

    /// The failures of calls that were on their way together count as one.
    fn back_off(&self, asked: Duration) {
        let (now, (until, next)) = (Instant::now(), &mut *self.pause.lock().expect(POISON));
        if *until <= now {
            (*until, *next) = (now + *next, BACKOFF.1.min(*next * 2));
        }
        *until = (now + asked.min(MAX_PAUSE)).max(*until);
    }
}
