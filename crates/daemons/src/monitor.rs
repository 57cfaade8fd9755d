//! A daemon's `/healthz` and `/metrics`.

use anyhow::{Context, Result};
use axum::{Router, extract::State, http::StatusCode, routing::get};
use quorate_metrics::Metric;
use std::{net::SocketAddr, sync::Arc};
use tokio::net::TcpListener;

/// A name, its help and its value. A name that ends in `_total` is a counter, and any other a gauge.
pub type Sample = (&'static str, &'static str, u64);

/// The readings of one daemon.
pub trait Monitored: Send + Sync + 'static {
    /// What its metrics are named for.
    const DAEMON: &str;

    /// Why it is not healthy.
    fn trouble(&self) -> Option<&'static str>;

    /// Its metrics, as of now.
    fn samples(&self) -> Vec<Sample>;
}

/// Returns the address that it serves on.
pub async fn serve<M: Monitored>(daemon: Arc<M>, address: SocketAddr) -> Result<SocketAddr> {
    serve_with(daemon, address, Router::new()).await
}

/// The same, with `more` routes of the daemon's own.
pub async fn serve_with<M: Monitored>(
    daemon: Arc<M>,
    address: SocketAddr,
    more: Router,
) -> Result<SocketAddr> {
    let listener =
        TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    let address = listener.local_addr()?;
    let health = async |State(it): State<Arc<M>>| match it.trouble() {
        None => (StatusCode::OK, "ok\n".into()),
        Some(trouble) => (StatusCode::SERVICE_UNAVAILABLE, format!("{trouble}\n")),
    };
    let metrics = async |State(it): State<Arc<M>>| metrics(&*it);
    let routes = Router::new().route("/healthz", get(health)).route("/metrics", get(metrics));
    tokio::spawn(axum::serve(listener, routes.with_state(daemon).merge(more)).into_future());
    Ok(address)
}

fn metrics<M: Monitored>(daemon: &M) -> String {
    let healthy = ("healthy", "1 if /healthz says ok", daemon.trouble().is_none().into());
    let named = |(name, help, value): Sample| {
        Metric::new(format!("quorate_{}_{name}", M::DAEMON), help, value as f64)
    };
    quorate_metrics::page(daemon.samples().into_iter().chain([healthy]).map(named).collect())
}
