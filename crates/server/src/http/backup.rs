//! `POST /backup`, `GET /backup/{shard}` and `GET /access`, from which `quorate` makes backups and new nodes.

use super::body::{parse, read};
use super::{App, Caller, Problem, Shared, json};
use crate::AccessList;
use axum::body::Body;
use axum::extract::{Extension, Path, Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use futures_util::stream::poll_fn;
use quorate_api::NODE_HEADER;
use quorate_protocol::{Refusal, Reply, ShardId};

/// A load balancer may have brought what is meant for another node. The client then calls again.
fn misdirected(app: &Shared, headers: &HeaderMap) -> Option<Response> {
    let own = app.intake.backend.node()?.to_string();
    headers.get(NODE_HEADER).filter(|meant| **meant != own)?;
    let problem =
        Problem::new(StatusCode::MISDIRECTED_REQUEST, "other_node", format!("this is node {own}"));
    Some(([(NODE_HEADER, own)], problem).into_response())
}

pub(super) async fn access(
    State(app): App,
    Extension(grant): Caller,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    grant.permit_everything("read who has access").map_err(Problem::of)?;
    if let Some(refusal) = misdirected(&app, &headers) {
        return Ok(refusal);
    }
    let credentials = app.gauges.credentials.access().hashed_credentials();
    Ok(json(StatusCode::OK, &AccessList { credentials, caller: grant.account.name }))
}

/// What a backup of the shard must hold. Only a leader that a majority confirms says so.
pub(super) async fn progress(
    State(app): App,
    Extension(grant): Caller,
    Path(shard): Path<ShardId>,
) -> Result<Response, Problem> {
    grant.permit_everything("back the node up").map_err(Problem::of)?;
    let asked = app.intake.call(&grant, Ok(quorate_protocol::Request::Progress { shard })).await;
    let Reply::Progress(progress) = asked.answer.map_err(Problem::of)? else {
        unreachable!("that is the reply to this request");
    };
    Ok(json(StatusCode::OK, &progress))
}

/// The backend gives both bodies their meaning.
pub(super) async fn backup(
    State(app): App,
    Extension(grant): Caller,
    call: Request,
) -> Result<Response, Problem> {
    grant.permit_everything("back the node up").map_err(Problem::of)?;
    let refusal = misdirected(&app, call.headers());
    // It is read in any case, or the refusal could be lost with the connection.
    let (request, _share) = read(call, &app.gauges.body_bytes, &grant).await?;
    if let Some(refusal) = refusal {
        return Ok(refusal);
    }
    let start = move |request: &[u8]| app.intake.backend.backup(request).map_err(Refusal::invalid);
    let mut pieces = parse(request, &grant, start).await?.map_err(Problem::of)?;
    Ok(Body::from_stream(poll_fn(move |context| pieces.poll_recv(context))).into_response())
}
