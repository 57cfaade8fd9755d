//! Reading a call's whole body, within the node's budget for all of them.

use crate::account::Pool;
use crate::credential::Grant;
use crate::limits::UNIT_BYTES;
use crate::room::{Job, Room};
use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::BodyExt;
use quorate_protocol::{Refusal, Unknown};
use std::{sync::Arc, time::Duration};

const BODY_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Debug, thiserror::Error)]
pub(crate) enum Unread {
    #[error("a body holds at most {} bytes", quorate_api::MAX_MESSAGE_BYTES)]
    TooLarge,
    #[error("the body is overdue")]
    TooSlow,
    #[error("busy, retry")]
    NoRoom,
    #[error(transparent)]
    OverQuota(#[from] Refusal),
    #[error(transparent)]
    Broken(#[from] axum::Error),
}

/// Bytes are charged as they arrive, so announcing them costs nothing. They stay charged until the
/// job is dropped.
pub(crate) async fn read(
    mut body: Body,
    most: usize,
    budget: &Arc<Room>,
    grant: &Grant,
) -> Result<(Bytes, Job), Unread> {
    if body.size_hint().lower() > most as u64 {
        return Err(Unread::TooLarge);
    }
    let share = budget.enter(Some(grant.account.clone()));
    let mut bytes = Vec::new();
    let collect = async {
        while let Some(frame) = body.frame().await {
            let data = frame?.into_data().unwrap_or_default();
            if bytes.len() + data.len() > most {
                return Err(Unread::TooLarge);
            }
            // Only bodies count here, since this one may remove the member whose waits fill the quota.
            // A vote always fits.
            if bytes.len() + data.len() > UNIT_BYTES {
                let bodies = grant.account.held(Pool::Bodies) + data.len();
                grant.account.check_memory(&grant.terms.quota, bodies)?;
            }
            if !share.grow(data.len()) {
                return Err(Unread::NoRoom);
            }
            bytes.extend_from_slice(&data);
        }
        Ok((std::mem::take(&mut bytes).into(), share.begin_job()))
    };
    let read = tokio::select! {
        biased;
        read = tokio::time::timeout(BODY_TIMEOUT, collect) => read.unwrap_or(Err(Unread::TooSlow)),
        () = share.evicted() => Err(Unread::NoRoom),
    };
    read.inspect_err(|_| grant.account.waste(bytes.len()))
}

/// Gives what `parse` made of the body. One that it refuses is waste.
pub(crate) async fn parse<T: Send + 'static>(
    body: Bytes,
    grant: &Grant,
    parse: impl FnOnce(Bytes) -> Result<T, Refusal> + Send + 'static,
) -> Result<Result<T, Refusal>, Unknown> {
    let bytes = body.len();
    let parsed = grant.account.work_on(bytes, move || parse(body)).await?;
    Ok(parsed.inspect_err(|_| grant.account.waste(bytes)))
}
