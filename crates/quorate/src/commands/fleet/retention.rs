//! `quorate fleet retention`: how long the whole network keeps what has ended.

use super::{How, give};
use crate::session::Session;
use anyhow::Result;
use quorate_cluster::Retention;
use quorate_protocol::fleet::Order;

#[derive(clap::Args)]
pub struct Args {
    /// Such as 90days, or `forever` [default: show the present one]
    #[arg(value_name = "DURATION")]
    new: Option<Retention>,
    #[command(flatten)]
    how: How,
}

pub async fn run(session: &Session, Args { new, how }: Args) -> Result<()> {
    let network = session.fleet().confirmed().await?.network;
    let old = Retention(network.retention_ms);
    let Some(new) = new else {
        let shown = serde_json::json!({"retention_ms": old.0});
        return session.print(&shown, || format!("retention: {old}"));
    };
    let warning = match new.is_shorter_than(old) {
        true => format!(
            "WARNING: this shortens the retention, which is now: {old}. Export what you need first.\n"
        ),
        false => String::new(),
    };
    let order = Order::SetRetention { from_version: network.roster_version, retention_ms: new.0 };
    give(session, session.fleet().orders(vec![order]).await?, &warning, &how).await
}
