//! `quorate fleet finish-upgrade`, and what the status says of a rolling upgrade.

use super::{How, give};
use crate::describe::numbered;
use crate::session::Session;
use anyhow::Result;
use quorate_cluster::{Health, Upgrade};
use quorate_protocol::fleet::Order;

pub async fn finish(session: &Session, how: &How) -> Result<()> {
    let fleet = session.client()?.fleet().await?;
    let health = Health::of(&fleet);
    let raise = health.upgrade.iter().map(|it| Order::RaiseLevel { level: it.level });
    let orders = session.fleet().while_ailing(&fleet, raise.collect())?;
    match health.upgrade {
        Some(_) => give(session, orders, "", how).await,
        None => session.print(&serde_json::json!({"results": []}), || {
            format!(
                "the fleet is at level {}, and no node that answers speaks a higher one",
                health.level
            )
        }),
    }
}

pub fn describe(Upgrade { level, behind, is_ordered }: &Upgrade) -> String {
    let next = match (behind.is_empty(), is_ordered) {
        (false, _) => format!("the new release is not yet on {}", numbered("node", behind)),
        (true, false) => "you can still go back; `quorate fleet finish-upgrade` ends that".into(),
        (true, true) => "it is ordered, and the nodes are following".into(),
    };
    format!("to level {level}: {next}")
}
