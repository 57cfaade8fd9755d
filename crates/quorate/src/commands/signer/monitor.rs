//! The signer's `/healthz` and `/metrics`.

use crate::clock::now_ms;
use anyhow::{Context, Result};
use axum::{Router, extract::State, http::StatusCode, routing::get};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use tokio::net::TcpListener;

/// A node sends something each second, and one that does not is left within three.
const STALE_MS: u64 = 5000;

#[derive(Default)]
pub struct Monitor {
    pub approved: AtomicU64,
    pub rejected: AtomicU64,
    pub abstained: AtomicU64,
    pub failed: AtomicU64,
    pub in_hand: AtomicU64,
    pub connections: AtomicU64,
    /// When the inbox was last heard from.
    pub heard_ms: AtomicU64,
    pub is_caught_up: AtomicBool,
    /// The last decision that it tried got no vote and no abstention.
    pub is_failing: AtomicBool,
}

impl Monitor {
    /// Returns the address that it serves on.
    pub async fn serve(self: &Arc<Self>, address: SocketAddr) -> Result<SocketAddr> {
        let listener = TcpListener::bind(address)
            .await
            .with_context(|| format!("cannot listen on {address}"))?;
        let address = listener.local_addr()?;
        let health = async |State(it): State<Arc<Self>>| match it.trouble() {
            None => (StatusCode::OK, "ok\n"),
            Some(trouble) => (StatusCode::SERVICE_UNAVAILABLE, trouble),
        };
        let metrics = async |State(it): State<Arc<Self>>| it.metrics();
        let routes = Router::new().route("/healthz", get(health)).route("/metrics", get(metrics));
        tokio::spawn(axum::serve(listener, routes.with_state(self.clone())).into_future());
        Ok(address)
    }

    fn trouble(&self) -> Option<&'static str> {
        if now_ms().abs_diff(self.heard_ms.load(Relaxed)) > STALE_MS {
            Some("it is not reading its inbox\n")
        } else if !self.is_caught_up.load(Relaxed) {
            Some("a shard has yet to say what is waiting\n")
        } else {
            self.is_failing.load(Relaxed).then_some("its last decision failed\n")
        }
    }

    fn metrics(&self) -> String {
        let healthy = AtomicU64::new(self.trouble().is_none().into());
        let all = [
            ("approvals_total", "Approvals that were counted", &self.approved),
            ("rejections_total", "Rejections that were counted", &self.rejected),
            (
                "abstentions_total",
                "Decisions on which it abstained, or held an approval back",
                &self.abstained,
            ),
            (
                "failures_total",
                "Tries that failed, in the policy, the key or the cluster",
                &self.failed,
            ),
            ("connections_total", "Times that it opened its inbox", &self.connections),
            ("in_hand", "Decisions being judged, or waiting to be tried again", &self.in_hand),
            ("healthy", "1 if /healthz says ok", &healthy),
        ];
        let sample = |(name, help, value): (&str, &str, &AtomicU64)| {
            let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
            let (name, value) = (format!("quorate_signer_{name}"), value.load(Relaxed));
            format!("# HELP {name} {help}\n# TYPE {name} {kind}\n{name} {value}\n")
        };
        all.map(sample).concat()
    }
}
