//! Posts what a watch tells, by the Standard Webhooks convention.
//!
//! The [pager](super::pager) keeps each piece of news until it is taken here. Its details are read at each
//! try, so the state file holds only the events, and a restart loses nothing.

mod message;
mod secrets;

use super::news::{News, ROUTINE};
use crate::exit::usage;
use anyhow::{Context, Result, anyhow, ensure};
use message::{Kind, SEEN_MS};
use quorate_client::Client;
use quorate_crypto::PublicKey;
use reqwest::{Url, header::CONTENT_TYPE, redirect::Policy};
use secrets::Secrets;
use serde_json::Value;
use std::{path::PathBuf, time::Duration};

/// The convention advises 15 to 30 s. Every other delivery waits meanwhile.
const PATIENCE: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
#[group(id = "delivery")]
pub struct Args {
    /// Post each event to this address, signed, until it answers with a status of 2xx
    #[arg(long, value_name = "URL", requires_all = ["state", "webhook_secret"], conflicts_with = "program")]
    webhook: Option<String>,
    /// Holds the secret that signs them, `whsec_...`. With several lines, each secret signs
    #[arg(long, value_name = "FILE", requires = "webhook")]
    webhook_secret: Option<PathBuf>,
    /// The events to post, with commas between them [default: all]
    #[arg(long, value_name = "KINDS", value_delimiter = ',', requires = "webhook")]
    events: Vec<Kind>,
}

pub struct Webhook {
    url: Url,
    http: reqwest::Client,
    secrets: Secrets,
    writer: message::Writer,
}

impl Args {
    pub fn is_given(&self) -> bool {
        self.webhook.is_some()
    }

    /// `key` is that of a watch by key.
    pub fn open(self, client: &Client, key: Option<PublicKey>) -> Result<Option<Webhook>> {
        let (Some(url), Some(secrets)) = (self.webhook, self.webhook_secret) else {
            return Ok(None);
        };
        // An address often holds a token, so no message repeats it.
        let url = Url::parse(&url).ok().filter(|it| matches!(it.scheme(), "http" | "https"));
        let url = url.ok_or_else(|| {
            usage("--webhook takes an address that starts with https:// or http://")
        })?;
        let mut authorities = rustls::RootCertStore::empty();
        authorities.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        // A redirect may lead to a login page, whose success would lose the event.
        let http = reqwest::Client::builder()
            .use_preconfigured_tls(quorate_client::tls_trusting(authorities))
            .redirect(Policy::none())
            .user_agent(concat!("quorate/", env!("CARGO_PKG_VERSION")))
            .timeout(PATIENCE)
            .build()?;
        let writer = message::Writer { client: client.clone(), key, kinds: self.events };
        Ok(Some(Webhook { url, http, secrets: Secrets::read(&secrets)?, writer }))
    }
}

impl Webhook {
    /// What is to be kept for it, if `news` may be of a chosen kind.
    pub fn select(&self, mut news: News) -> Option<News> {
        let kind = Kind::of(&news.json);
        if !self.writer.may_want(kind) {
            return None;
        }
        // Each try reads the proposal anyway.
        news.unread = None;
        news.json["text"] = news.text.as_str().into();
        news.json[SEEN_MS] = crate::clock::now_ms().into();
        if matches!(kind, Some(Kind::Opens | Kind::Outcomes)) {
            news.json[ROUTINE] = true.into();
        }
        Some(news)
    }

    /// Succeeds once the receiver has taken it, or if it turns out to be of no chosen kind.
    pub async fn deliver(&self, news: Value) -> Result<()> {
        let id = message::id_of(&news);
        let written = self.writer.write(news).await.context("its details cannot be read")?;
        let Some(body) = written.map(|it| it.to_string()) else { return Ok(()) };
        let seconds = crate::clock::now_ms() / 1000;
        let request = (self.http.post(self.url.clone()))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", &id)
            .header("webhook-timestamp", seconds)
            .header("webhook-signature", self.secrets.sign(&format!("{id}.{seconds}.{body}")));
        let status =
            request.body(body).send().await.map_err(|why| anyhow!(why.without_url()))?.status();
        ensure!(!status.is_redirection(), "it answered {status}, and no redirect is followed");
        ensure!(status.is_success(), "it answered {status}");
        Ok(())
    }
}
