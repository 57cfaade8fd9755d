//! How `submit` ends for a revocation's file. Like `key revoke`, it exits with 0 only once the key is stopped everywhere.

use super::retire::{all_examined, all_seen};
use super::shown::{self, Asker};
use crate::describe::{UNSEEN, list};
use crate::exit::{self, Partly, Stop};
use crate::session::Session;
use crate::{results, terminal};
use anyhow::{Result, ensure};
use quorate_client::retirement::Retirement;
use quorate_crypto::PublicKey;
use quorate_protocol::Name;
use quorate_session::error::all_reached;
use quorate_session::retiring::{Options, Planner};
use quorate_session::signing::{Done, Signing};
use std::collections::{BTreeMap, BTreeSet};

/// `stolen` has each key that the file is to stop, with the committees in which it reports that key.
pub async fn conclude_file(
    session: &Session,
    stolen: &BTreeMap<PublicKey, BTreeSet<Name>>,
    results: Vec<Result<Done>>,
    within_scope: bool,
) -> Result<()> {
    let too_few = results.iter().flatten().filter(|it| it.has_stopped() == Some(false));
    let too_few = Vec::from_iter(too_few.map(|it| it.item.epoch.committee()));
    // A thief can make the search long, so what was sent is told first.
    let sent = results::print_any(session, results);
    let mut left = Ok(());
    for (key, named) in stolen {
        left = left.and(look(session, *key, named, within_scope).await);
    }
    sent?;
    let summary = format!("the key is NOT YET STOPPED in {}", list(&too_few));
    ensure!(too_few.is_empty(), Partly { code: exit::PARTLY_DONE, summary });
    left
}

async fn look(
    session: &Session,
    old: PublicKey,
    named: &BTreeSet<Name>,
    within_scope: bool,
) -> Result<()> {
    let (goal, asker) =
        (Retirement { old, heir: None, revoke: true, freeze: false }, Asker(session));
    let planner = Planner::new(session, goal, Options::default(), Signing::ByFile, &asker)?;
    let (left, is_scoped) = planner.left_by_file(named).await.map_err(|why| {
        Stop::Incomplete(format!("it is not known whether the key is stopped everywhere: {why:#}"))
    })?;
    shown::what_is_left(&left, &planner).lines().for_each(terminal::note);
    is_scoped.then(|| terminal::note(UNSEEN));
    all_examined(left.admissions.unexamined.iter())?;
    all_reached(&Vec::from_iter(BTreeSet::from_iter(left.admissions.unreachable.iter().copied())))?;
    shown::conclude(&left, &planner)?;
    all_seen(is_scoped, within_scope)
}
