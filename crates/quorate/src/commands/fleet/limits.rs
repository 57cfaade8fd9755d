//! `quorate fleet limits`: what any one member, committee or shard may use.

use super::{How, give};
use crate::describe::fields;
use crate::exit::usage;
use crate::session::Session;
use anyhow::Result;
use quorate_protocol::Limits;
use quorate_protocol::fleet::Order;

#[derive(clap::Args)]
pub struct Args {
    /// Such as open_per_member=5000; the others stay [default: show them all]
    #[arg(value_name = "NAME=NUMBER", value_parser = setting)]
    changes: Vec<(String, u64)>,
    #[command(flatten)]
    how: How,
}

fn setting(text: &str) -> Result<(String, u64), String> {
    let (name, number) = text.split_once('=').ok_or("expected NAME=NUMBER")?;
    let name = name.trim().to_lowercase().replace('-', "_");
    let names = Limits::default().named().map(|(name, _)| name);
    if !names.contains(&name.as_str()) {
        return Err(format!("the limits are {}", names.join(", ")));
    }
    Ok((name, number.trim().replace('_', "").parse().map_err(|_| "expected a whole number")?))
}

pub async fn run(session: &Session, Args { changes, how }: Args) -> Result<()> {
    let network = session.fleet().confirmed().await?.network;
    if changes.is_empty() {
        let rows = network.limits.named().map(|(name, value)| (name, value.to_string()));
        return session.print(&network.limits, || fields(rows));
    }
    let mut limits = serde_json::json!(network.limits);
    changes.into_iter().for_each(|(name, value)| limits[name] = value.into());
    let limits = serde_json::from_value(limits)
        .map_err(|why| usage(format!("a limit is too large: {why}")))?;
    let order = Order::SetLimits { from_version: network.roster_version, limits };
    give(session, session.fleet().orders(vec![order]).await?, "", &how).await
}
