//! `quorate relay`: the arguments and the log of [`quorate_relay`].

use crate::describe::{self, short};
use crate::exit::usage;
use crate::session::Session;
use crate::{daemon, edits, terminal};
use anyhow::{Result, ensure};
use quorate_client::now_ms;
use quorate_crypto::Hash;
use quorate_relay::ethereum::Ethereum;
use quorate_relay::{Event, GateSocket, Host, Options, Relay};
use serde_json::json;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Args {
    /// The socket of `quorate-gate run`
    #[arg(long, value_name = "SOCKET")]
    gate: PathBuf,
    /// An Ethereum node's JSON-RPC address
    #[arg(long, env = "QUORATE_RPC", hide_env_values = true, value_name = "URL")]
    rpc: String,
    /// Count a transaction as final once it has so many blocks [default: once the node says that it is finalized]
    #[arg(long, value_name = "BLOCKS", value_parser = clap::value_parser!(u64).range(1..=100))]
    confirmations: Option<u64>,
    /// Ask the gate for a higher fee when a transaction has gone unmined for so long
    #[arg(long, default_value = "1min", value_name = "DURATION", value_parser = edits::duration)]
    raise_after: Duration,
    /// Serve /payments, /healthz and /metrics here, such as 127.0.0.1:9402
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
}

struct Console {
    policies: Vec<PathBuf>,
    json: bool,
}

pub async fn run(session: &Session, args: Args) -> Result<()> {
    let Args { gate, rpc, confirmations, raise_after, listen } = args;
    let policies = session.options.policies.clone();
    ensure!(!policies.is_empty(), usage("pass --policies FOLDER, with the vaults' policies"));
    let console = Console { policies, json: session.options.json };
    console.document(Hash::ZERO)?;
    let (client, options) = (session.client()?.clone(), Options { raise_after });
    let ethereum = Ethereum::new(&rpc)?.with_confirmations(confirmations);
    let relay = Relay::new(client, GateSocket(gate), ethereum, options, console);
    terminal::never_block();
    if let Some(address) = listen {
        terminal::note(format!(
            "payments, health and metrics are at http://{}",
            relay.listen(address).await?
        ));
    }
    daemon::until_stopped(relay.run()).await
}

impl Host for Console {
    fn document(&self, hash: Hash) -> Result<Option<String>> {
        Ok(quorate_pins::policies::find(&self.policies, hash)?.map(|it| it.text().into()))
    }

    fn event(&self, event: &Event) {
        let Event { committee, id, reference, action, why, transaction } = event;
        // The gate's record has all that matters, so a log that cannot be written stops no payment.
        _ = if self.json {
            let mut line = json!(event);
            line["time_ms"] = now_ms().into();
            terminal::print_json(&line)
        } else {
            let reference = reference.as_ref().map_or("-", |it| it.as_str());
            let transaction = transaction.map(|it| format!(" {it}")).unwrap_or_default();
            let why = why.as_ref().map(|it| format!(": {it}")).unwrap_or_default();
            terminal::print(format!(
                "{} {committee} {} {reference} {action}{transaction}{why}",
                describe::time(now_ms()),
                short(*id)
            ))
        };
    }

    fn note(&self, text: &str) {
        terminal::note(text);
    }
}
