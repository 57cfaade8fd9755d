//! The open proposals of all shards in one list, so that a browser need not ask each.

use super::body::parse_parameters;
use super::problem::Problem;
use super::routes::ProposalsPage;
use super::{App, Caller, json};
use axum::Extension;
use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use axum::response::Response;
use futures_util::{StreamExt, stream};
use quorate_protocol::reply::Items;
use quorate_protocol::{Failure, Id, MAX_PAGE_SEATS, Proposals, Reply, Request, ShardId};

/// Shards that are asked at once.
const FAN_OUT: usize = 32;
/// About what a member takes in a reply.
const SEAT_BYTES: usize = 100;

pub(super) async fn list(
    State(app): App,
    Extension(grant): Caller,
    RawQuery(query): RawQuery,
) -> Result<Response, Problem> {
    let ProposalsPage { key, alarming, after, limit } =
        parse_parameters([], &query.unwrap_or_default()).map_err(Problem::of)?;
    let (intake, limit) = (&app.intake, limit.0);
    let Reply::Network(map) =
        intake.call(&grant, Ok(Request::Network)).await.answer.map_err(Problem::of)?
    else {
        unreachable!("that is the reply to this request");
    };
    let grant = grant.prepaid();
    let ask = |shard| {
        let (intake, grant) = (intake.clone(), grant.clone());
        let request = Request::Proposals { shard, committee: None, key, alarming, after, limit };
        async move { (shard, intake.call(&grant, Ok(request)).await.answer) }
    };
    let shards = map.shards.len();
    let mut parts = stream::iter(0..shards as ShardId).map(ask).buffer_unordered(FAN_OUT);
    let (mut page, mut seats) = (Proposals::default(), 0);
    while let Some((shard, part)) = parts.next().await {
        match part {
            Ok(Reply::Items(part)) => seats = merge(&mut page, *part, limit as usize),
            Ok(_) => unreachable!("that is the reply to this request"),
            Err(Failure::Unknown(_)) if page.unreachable.len() + 1 < shards => {
                page.unreachable.push(shard)
            }
            Err(why) => return Err(Problem::of(why)),
        }
    }
    page.unreachable.sort_unstable();
    let encode = move || json(StatusCode::OK, &page);
    grant.account.work_on(seats * SEAT_BYTES, encode).await.map_err(Problem::of)
}

/// The page ends where the first of its parts does, or where it is full. Returns its seats.
fn merge(page: &mut Proposals, part: Items, limit: usize) -> usize {
    let place = |id: &Id| (id.stamp(), id.hash());
    page.next = page.next.into_iter().chain(part.next).min_by_key(place);
    page.proposals.extend(part.proposals);
    page.proposals.retain(|view| page.next.is_none_or(|end| place(&view.id) <= place(&end)));
    page.proposals.sort_by_key(|view| place(&view.id));
    let mut seats = 0;
    for (count, view) in page.proposals.iter().enumerate() {
        if count == limit || seats >= MAX_PAGE_SEATS {
            page.proposals.truncate(count);
            page.next = page.proposals.last().map(|view| view.id);
            break;
        }
        seats += view.proposal.body.next.size() + view.votes.len();
    }
    seats
}
