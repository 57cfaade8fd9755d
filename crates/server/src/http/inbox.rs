//! An inbox as server-sent events, which `curl` and a browser's `EventSource` can follow.

use super::body::parse_parameters;
use super::problem::Problem;
use super::{App, Caller};
use crate::inbox::Form;
use axum::extract::{RawQuery, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::IntoResponse;
use axum::{Extension, body::Body};
use futures_util::StreamExt;
use quorate_api::ErrorBody;
use quorate_protocol::{Failure, Refusal};
use serde::Deserialize;
use std::convert::Infallible;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Parameters {
    /// With commas between them.
    keys: String,
}

pub(super) async fn follow(
    State(app): App,
    Extension(grant): Caller,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, Problem> {
    let Parameters { keys } =
        parse_parameters([], &query.unwrap_or_default()).map_err(Problem::of)?;
    let keys = keys.split(',').map(|key| key.trim().parse()).collect::<Result<_, _>>();
    let keys = keys.map_err(|why| Problem::of(Refusal::invalid(format!("keys: {why}"))))?;
    let batches =
        app.inboxes.follow(&grant, keys, Vec::new(), Form::Events).await.map_err(Problem::of)?;
    let chunks = batches.map(|batch| {
        Ok::<_, Infallible>(match batch {
            Ok(events) if events.is_empty() => b":\n\n".to_vec(),
            Ok(events) => events.concat(),
            Err(why) => {
                let json = serde_json::to_string(&ErrorBody::from(&Failure::from(why)));
                format!("event: failure\ndata: {}\n\n", json.expect("it serialises")).into_bytes()
            }
        })
    });
    Ok((
        [(CONTENT_TYPE, "text/event-stream"), (CACHE_CONTROL, "no-store")],
        Body::from_stream(chunks),
    ))
}
