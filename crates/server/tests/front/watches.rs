//! A watch, against a shard that changes while the watch reads it.

use crate::cluster::*;
use crate::fixtures::*;
use quorate_client::*;
use quorate_protocol::reply::*;
use quorate_protocol::stream::{Bookmark, Tag};
use quorate_protocol::*;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};

/// Its cursor has expired, and a read of its recovery is refused.
async fn failure_of_watch(is_rolled_back: bool) -> Failure {
    let (cluster, generation) = (Cluster::of(1).await, AtomicU8::new(1));
    let cursor = Cursor::FOUNDING;
    cluster.answer(move |request| match *request {
        Request::Committee { .. } if generation.load(SeqCst) == 1 => {
            Some(Err(Refusal::CursorExpired.into()))
        }
        Request::Events { after: Some(_), .. } => Some(Err(Refusal::CursorExpired.into())),
        Request::Events { .. } => {
            let seen = generation.fetch_add(1, SeqCst);
            let mut bookmark = Bookmark::default();
            bookmark.trail.tag = Tag::of(&[if is_rolled_back { seen } else { 1 }; 6]);
            let (events, alarms, time_ms, scope) = Default::default();
            let page = Events { events, alarms, cursor, time_ms, scope, bookmark };
            Some(Ok(Reply::Events(page.into())))
        }
        _ => Some(Err(Refusal::NoSuchCommittee.into())),
    });
    let position = Position::committee(treasury(), Some(cursor));
    cluster.client().await.watch(position).next().await.unwrap_err()
}

#[tokio::test]
async fn a_refusal_ends_no_watch_if_the_shard_went_back_while_it_was_catching_up() {
    assert_eq!(failure_of_watch(true).await, Unknown::Busy.into());
    assert_eq!(failure_of_watch(false).await, Refusal::NoSuchCommittee.into());
}

/// The shard finds such a cursor by its number alone, and so sees no gap.
#[tokio::test]
async fn a_bare_cursor_is_told_of_its_loss_though_its_generations_number_is_drawn_again() {
    let cluster = Cluster::of(1).await;
    let [lost, present] = [1, 2].map(|byte| Tag::of(&[byte; 6]));
    let (mut bookmark, cursor) = (Bookmark::default(), Cursor::origin(7, present));
    bookmark.trail.tag = present;
    cluster.answer(move |request| {
        Some(Ok(match *request {
            Request::Events { after: Some(_), .. } => {
                return Some(Err(Refusal::CursorExpired.into()));
            }
            Request::Events { .. } => {
                let (events, alarms, time_ms, scope) = Default::default();
                Reply::Events(Events { events, alarms, cursor, time_ms, scope, bookmark }.into())
            }
            Request::Committee { .. } => Reply::Committee(CommitteeView {
                revocation: None,
                epoch: genesis().into(),
                generation: 7,
                generation_id: None,
            }),
            Request::Reports { .. } => Reply::Reports(
                Reports { epoch: genesis().into(), stop_threshold: 1, keys: Vec::new() }.into(),
            ),
            Request::Locate { .. } => Reply::Located(Default::default()),
            _ => {
                let (decisions, proposals, next, gaps, dating) = Default::default();
                Reply::Items(Items { decisions, proposals, next, cursor, gaps, dating }.into())
            }
        }))
    });
    let position = Position::committee(treasury(), Some(Cursor::origin(7, lost)));
    let progress = cluster.client().await.watch(position).advance().await.unwrap();
    assert!(progress.restarted);
    assert!(matches!(progress.missing[..], [Missing::Period(Gap { cause: GapCause::Loss, .. })]));
}
