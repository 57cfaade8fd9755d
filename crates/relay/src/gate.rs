//! The relay's end of the gate's socket.

use anyhow::{Context, Result, anyhow};
use quorate_gate_api::{Answer, MAX_LINE_BYTES, Reply, Request};
use std::path::PathBuf;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

/// The gate may be signing a full batch for every other connection first.
const PATIENCE: Duration = Duration::from_secs(30);

/// The path at which a gate listens.
#[derive(Debug, Clone)]
pub struct GateSocket(pub PathBuf);

impl GateSocket {
    /// Sends one request. A refusal is an error, as is a gate that does not answer.
    pub async fn call(&self, request: &Request) -> Result<Reply> {
        let exchange = async {
            let mut line = serde_json::to_vec(request)?;
            line.push(b'\n');
            let mut stream = UnixStream::connect(&self.0).await?;
            stream.write_all(&line).await?;
            line.clear();
            stream.take(MAX_LINE_BYTES as u64).read_to_end(&mut line).await?;
            anyhow::Ok(serde_json::from_slice::<Answer>(&line)?)
        };
        let answer =
            tokio::time::timeout(PATIENCE, exchange).await.unwrap_or_else(|late| Err(late.into()));
        let answer =
            answer.with_context(|| format!("the gate at {} does not answer", self.0.display()))?;
        answer.map_err(|why| anyhow!("the gate refuses: {why}"))
    }
}

/// Sends a request, and gives what is in the one kind of reply that it can have.
macro_rules! ask {
    ($gate:expr, $request:expr, $kind:ident) => {
        match $gate.call(&$request).await? {
            quorate_gate_api::Reply::$kind(inside) => inside,
            _ => anyhow::bail!("the gate gave another kind of reply than was asked for"),
        }
    };
}
pub(crate) use ask;
