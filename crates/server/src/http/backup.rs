//! `POST /backup`, which only `quorate fleet backup` calls. The backend gives both bodies their meaning.

use super::{App, Caller, Problem, body::read};
use axum::body::Body;
use axum::extract::{Extension, Request, State};
use futures_util::stream::poll_fn;
use quorate_protocol::Refusal;

pub(super) async fn backup(
    State(app): App,
    Extension(grant): Caller,
    call: Request,
) -> Result<Body, Problem> {
    grant.permit_everything("back the node up").map_err(Problem::of)?;
    let (request, _share) = read(call, &app.gauges.body_bytes, &grant).await?;
    let started = app.intake.backend.backup(&request);
    let mut pieces = started.map_err(|why| Problem::of(Refusal::invalid(why)))?;
    Ok(Body::from_stream(poll_fn(move |context| pieces.poll_recv(context))))
}
