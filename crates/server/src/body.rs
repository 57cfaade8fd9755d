//! Reading a call's whole body, within the node's budget for all of them.

use crate::room::{Job, Room};
use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::BodyExt;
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
    Broken(#[from] axum::Error),
}

/// Bytes are charged as they arrive, so announcing them costs nothing. They stay charged until the
/// job is dropped.
pub(crate) async fn read(
    mut body: Body,
    most: usize,
    budget: &Arc<Room>,
) -> Result<(Bytes, Job), Unread> {
    if body.size_hint().lower() > most as u64 {
        return Err(Unread::TooLarge);
    }
    let share = budget.enter();
    let collect = async {
        let mut bytes = Vec::new();
        while let Some(frame) = body.frame().await {
            let data = frame?.into_data().unwrap_or_default();
            if bytes.len() + data.len() > most {
                return Err(Unread::TooLarge);
            } else if !share.grow(data.len()) {
                return Err(Unread::NoRoom);
            }
            bytes.extend_from_slice(&data);
        }
        Ok((bytes.into(), share.begin_job()))
    };
    tokio::select! {
        biased;
        read = tokio::time::timeout(BODY_TIMEOUT, collect) => read.unwrap_or(Err(Unread::TooSlow)),
        () = share.evicted() => Err(Unread::NoRoom),
    }
}
