//! `quorate fleet finish-upgrade`, and what the status says of a rolling upgrade.

use super::{How, give};
use crate::describe::numbered;
use crate::session::Session;
use anyhow::Result;
use quorate_client::words::list;
use quorate_cluster::{Health, Upgrade};
use quorate_protocol::fleet::Order;
use quorate_protocol::{Epoch, Name, Suspect};
use quorate_session::Task;
use std::{fmt::Display, sync::Arc};

pub async fn finish(session: &Session, how: &How) -> Result<()> {
    let fleet = session.client()?.fleet().await?;
    let health = Health::of(&fleet);
    let raise = health.upgrade.iter().map(|it| Order::RaiseLevel { level: it.level });
    let orders = session.fleet().while_ailing(&fleet, raise.collect())?;
    match health.upgrade {
        Some(_) => give(session, orders, &warning_of_holds(session).await?, how).await,
        None => session.print(&serde_json::json!({"results": []}), || {
            format!(
                "the fleet is at level {}, and no node that answers speaks a higher one",
                health.level
            )
        }),
    }
}

/// Names the committees whose payments level 7 will hold, while a pardon can still spare them that.
async fn warning_of_holds(session: &Session) -> Result<String> {
    let (client, cluster) = (session.client()?, session.cluster()?);
    let unchecked = |why: &dyn Display| {
        format!(
            "WARNING: some committees could not be checked for what will hold their approvals: {why}\n"
        )
    };
    let found = match client.committees(None).await {
        Ok(found) => found,
        Err(why) => return Ok(unchecked(&why)),
    };
    let epochs = Vec::from_iter(found.epochs.iter().filter(|it| it.committee() != Name::fleet()));
    let read = |epoch: &&Arc<Epoch>| client.reports(epoch.committee());
    let reports = session.each(Task::CheckingCommittees, &epochs, read).await;
    let reported = reports.iter().flatten().filter(|it| it.epoch.may_have_been_revoking(&it.keys));
    let is_restored = cluster.restore.or(cluster.orders_for).is_some();
    let may_owe_pardon = |epoch: &Epoch| {
        is_restored
            && epoch.config().pardon.as_ref().is_none_or(|it| !it.keys.contains(&Suspect::LOST))
    };
    let warn = |names: Vec<Name>, until: &str| match names.is_empty() {
        true => String::new(),
        false => format!(
            "WARNING: this HOLDS THE APPROVALS of each of these, {until}: {}\n",
            list(names)
        ),
    };
    let mut text = warn(
        reported.map(|it| it.epoch.committee()).collect(),
        "until it has revoked or pardoned the keys that are reported there",
    );
    text += &warn(
        epochs.iter().filter(|it| may_owe_pardon(it)).map(|it| it.committee()).collect(),
        "unless it has rotated with `--pardon lost` since the restore, or was founded after it",
    );
    if let Some(why) = reports.iter().find_map(|it| it.as_ref().err()) {
        text += &unchecked(why);
    } else if !found.unreachable.is_empty() {
        text += &unchecked(&format!("no answer from {}", numbered("shard", &found.unreachable)));
    }
    Ok(text)
}

pub fn describe(Upgrade { level, behind, is_ordered }: &Upgrade) -> String {
    let next = match (behind.is_empty(), is_ordered) {
        (false, _) => format!("the new release is not yet on {}", numbered("node", behind)),
        (true, false) => "you can still go back; `quorate fleet finish-upgrade` ends that".into(),
        (true, true) => "it is ordered, and the nodes are following".into(),
    };
    format!("to level {level}: {next}")
}
