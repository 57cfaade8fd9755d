//! Posts what a watch tells, by the Standard Webhooks convention.
//!
//! The [queue](crate::Queue) keeps each piece of news until it is taken here. Its details are read at each
//! try, so the state file holds only the events, and a restart loses nothing.

mod message;
mod rest;
mod secrets;

pub use message::Kind;
pub use rest::Rest;
pub use secrets::Secrets;

use crate::ROUTINE;
use anyhow::{Context, Result, anyhow, ensure};
use jiff::Timestamp;
use message::SEEN_MS;
use quorate_client::Client;
use quorate_crypto::PublicKey;
use reqwest::{Url, header::CONTENT_TYPE, redirect::Policy};
use serde_json::Value;
use std::time::Duration;

/// The convention advises 15 to 30 s. Every other delivery waits meanwhile.
const PATIENCE: Duration = Duration::from_secs(15);

/// Where a receiver listens. It often holds a token, so no message repeats it.
pub struct Address(Url);

impl Address {
    /// Nothing, unless it starts with `https://` or `http://`.
    pub fn parse(text: &str) -> Option<Self> {
        Url::parse(text).ok().filter(|it| matches!(it.scheme(), "http" | "https")).map(Self)
    }
}

/// One receiver, and the events that it has chosen.
pub struct Webhook {
    url: Url,
    http: reqwest::Client,
    secrets: Secrets,
    writer: message::Writer,
}

impl Webhook {
    /// `key` is that of a watch by key. With no `kinds`, it posts them all.
    pub fn new(
        Address(url): Address,
        secrets: Secrets,
        client: Client,
        key: Option<PublicKey>,
        kinds: Vec<Kind>,
    ) -> Result<Self> {
        let mut authorities = rustls::RootCertStore::empty();
        authorities.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        // A redirect may lead to a login page, whose success would lose the event.
        let http = reqwest::Client::builder()
            .use_preconfigured_tls(quorate_client::tls_trusting(authorities))
            .redirect(Policy::none())
            .user_agent(concat!("quorate/", env!("CARGO_PKG_VERSION")))
            .timeout(PATIENCE)
            .build()?;
        Ok(Self { url, http, secrets, writer: message::Writer { client, key, kinds } })
    }

    /// What is to be kept for it, if `news` may be of a chosen kind.
    pub fn select(&self, mut news: Value) -> Option<Value> {
        let kind = Kind::of(&news);
        if !self.writer.may_want(kind) {
            return None;
        }
        news[SEEN_MS] = Timestamp::now().as_millisecond().into();
        if matches!(kind, Some(Kind::Opens | Kind::Outcomes)) {
            news[ROUTINE] = true.into();
        }
        Some(news)
    }

    /// Succeeds once the receiver has taken it, or if it turns out to be of no chosen kind.
    /// A failure has a [`Rest`] if the receiver has asked for one.
    pub async fn deliver(&self, news: Value) -> Result<()> {
        let id = message::id_of(&news);
        let written = self.writer.write(news).await.context("its details cannot be read")?;
        let Some(body) = written.map(|it| it.to_string()) else { return Ok(()) };
        let seconds = Timestamp::now().as_second();
        let request = (self.http.post(self.url.clone()))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", &id)
            .header("webhook-timestamp", seconds)
            .header("webhook-signature", self.secrets.sign(&format!("{id}.{seconds}.{body}")));
        let answer = request.body(body).send().await.map_err(|why| anyhow!(why.without_url()))?;
        let status = answer.status();
        if let Some(rest) = Rest::asked_by(&answer).filter(|_| !status.is_success()) {
            return Err(anyhow!("it answered {status}").context(rest));
        }
        ensure!(!status.is_redirection(), "it answered {status}, and no redirect is followed");
        ensure!(status.is_success(), "it answered {status}");
        Ok(())
    }
}
