//! `quorate fleet finish-upgrade`, and what the status says of a rolling upgrade.

use super::{How, give};
use crate::commands::alarms::of_leavers;
use crate::describe::numbered;
use crate::session::Session;
use anyhow::Result;
use quorate_client::words::{count, list};
use quorate_cluster::{Health, Upgrade};
use quorate_protocol::fleet::{Order, since};
use quorate_protocol::reply::{CommitteeView, Revocation};
use quorate_protocol::{Epoch, Name};
use quorate_session::Task;
use std::{fmt::Display, sync::Arc};

pub async fn finish(session: &Session, how: &How) -> Result<()> {
    let fleet = session.client()?.fleet().await?;
    let health = Health::of(&fleet);
    let raise = health.upgrade.iter().map(|it| Order::RaiseLevel { level: it.level });
    let orders = session.fleet().while_ailing(&fleet, raise.collect())?;
    match health.upgrade {
        Some(_) if health.level >= since::RECORDED_HOLDS.into() => {
            give(session, orders, "", how).await
        }
        Some(_) => give(session, orders, &warning_of_holds(session).await?, how).await,
        None => session.print(&serde_json::json!({"results": []}), || {
            format!(
                "the fleet is at level {}, and no node that answers speaks a higher one",
                health.level
            )
        }),
    }
}

/// Names the committees whose payments level 8 will hold, while a pardon can still spare them that.
///
/// It records each hold that stands. It adds one for each committee of a restored fleet that has never
/// given a pardon, since a thief may have founded that committee again below level 7.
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
    let read = |epoch: &&Arc<Epoch>| client.committee(epoch.committee());
    let views = session.each(Task::CheckingCommittees, &epochs, read).await;
    let names = |is_meant: &dyn Fn(&CommitteeView) -> bool| {
        Vec::from_iter(
            views.iter().flatten().filter(|it| is_meant(it)).map(|it| it.epoch.committee()),
        )
    };
    let will_be_held = |it: &CommitteeView| {
        cluster.was_restored()
            && it.epoch.config().pardon.is_none()
            && it.revocation != Some(Revocation::Lost)
    };
    let line = |names: Vec<Name>, words: &str| match names.is_empty() {
        true => String::new(),
        false => format!("WARNING: {words}: {}\n", list(names)),
    };
    let mut text = line(
        names(&will_be_held),
        "this HOLDS THE APPROVALS of each of these, until it has rotated with `--pardon lost`",
    );
    text += &line(
        names(&|it| matches!(it.revocation, Some(Revocation::Unfinished | Revocation::Lost))),
        "these are held already, and stay so until they revoke or pardon what `committee show` names",
    );
    text += &line(
        names(&|it| it.revocation == Some(Revocation::Unknown)),
        "these may be held already, but their shards did not answer",
    );
    let read = |epoch: &&Arc<Epoch>| {
        let epoch = Arc::clone(epoch);
        async move { of_leavers(session, &epoch).await.map(|it| !it.is_empty()) }
    };
    let leavers = session.each(Task::CheckingCommittees, &epochs, read).await;
    let with_leavers = epochs.iter().zip(&leavers).filter(|(_, it)| matches!(it, Ok(true)));
    text += &line(
        with_leavers.map(|(epoch, _)| epoch.committee()).collect(),
        "in each of these a key left in a freeze and was not revoked. This release's payers hold the \
         approvals that rest on it, and `committee history` names it",
    );
    let clear = views.iter().flatten().filter(|it| it.revocation.is_none());
    let rotated = Vec::from_iter(clear.map(|it| &it.epoch).filter(|it| it.number() > 1));
    let read = |live: &&Arc<Epoch>| may_be_doubted(session, Arc::clone(live));
    let doubts = session.each(Task::CheckingCommittees, &rotated, read).await;
    let doubted = rotated.iter().zip(&doubts).filter(|(_, it)| matches!(it, Ok(true)));
    text += &line(
        doubted.map(|(live, _)| live.committee()).collect(),
        "this MAY HOLD THE APPROVALS of each of these, until it revokes or pardons what `committee show` \
         names. A key's reporters there may have been a quorum under an earlier epoch",
    );
    text += &format!(
        "This review covers the {} that your credential may read. Each shard will also search its \
         history for revocations from before level 7 that never executed, and hold their committees. \
         `quorate rotation unfinished` lists those now.\n",
        count(epochs.len(), "committee")
    );
    if let Some(why) = views.iter().find_map(|it| it.as_ref().err()) {
        text += &unchecked(why);
    } else if let Some(why) = leavers.iter().chain(&doubts).find_map(|it| it.as_ref().err()) {
        text += &unchecked(why);
    } else if !found.unreachable.is_empty() {
        text += &unchecked(&format!("no answer from {}", numbered("shard", &found.unreachable)));
    }
    Ok(text)
}

/// Whether the search of the old history may hold a committee for its reports alone.
async fn may_be_doubted(session: &Session, live: Arc<Epoch>) -> Result<bool> {
    let reported = session.client()?.reports(live.committee()).await?.keys;
    if reported.is_empty() {
        return Ok(false);
    }
    let chain = session.ancestors(live.clone(), 1).await?;
    let earlier = chain.iter().map(|it| &**it).filter(|it| it.number() < live.number());
    Ok(Epoch::any_may_have_accused(earlier, &reported))
}

pub fn describe(Upgrade { level, behind, is_ordered }: &Upgrade) -> String {
    let next = match (behind.is_empty(), is_ordered) {
        (false, _) => format!("the new release is not yet on {}", numbered("node", behind)),
        (true, false) => "you can still go back; `quorate fleet finish-upgrade` ends that".into(),
        (true, true) => "it is ordered, and the nodes are following".into(),
    };
    format!("to level {level}: {next}")
}
