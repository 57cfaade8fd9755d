//! Many requests in one call. A small batch can have a huge reply, so that is encoded as it is read.

use super::body::{parse, parse_json, read};
use super::problem::Problem;
use super::{App, Caller, encoded_json};
use crate::intake::{Decoded, InOrder};
use axum::body::Body;
use axum::extract::{Extension, Request, State};
use axum::{http::StatusCode, response::Response};
use futures_util::stream;
use quorate_api::MAX_BATCH_REQUESTS;
use quorate_api::json::{BatchAnswer, BatchRequest};
use quorate_protocol::Refusal;
use serde_json::value::RawValue;
use std::{convert::Infallible, iter};

/// A piece of the reply ends with the answer that takes it past this size.
const PIECE_BYTES: usize = 256 << 10;

pub(super) async fn answer(
    State(app): App,
    Extension(grant): Caller,
    call: Request,
) -> Result<Response, Problem> {
    let (body, _share) = read(call, &app.gauges.body_bytes, &grant).await?;
    let requests = parse(body, &grant, decode).await?.map_err(Problem::of)?;
    let mut responses = app.intake.call_many(&grant, requests).await;
    let first = piece(b'[', &mut responses);
    if responses.len() == 0 {
        return Ok(encoded_json(StatusCode::OK, first.into()));
    }
    let rest = iter::from_fn(move || (responses.len() > 0).then(|| piece(b',', &mut responses)));
    let pieces = stream::iter(iter::once(first).chain(rest).map(Ok::<_, Infallible>));
    Ok(encoded_json(StatusCode::OK, Body::from_stream(pieces)))
}

fn decode(body: &[u8]) -> Result<Vec<Decoded>, Refusal> {
    let items: Vec<&RawValue> = parse_json(body)?;
    if items.len() > MAX_BATCH_REQUESTS {
        return Err(Refusal::invalid(format!(
            "a batch holds at most {MAX_BATCH_REQUESTS} requests"
        )));
    }
    let decode =
        |item: &RawValue| parse_json::<BatchRequest>(item.get().as_bytes()).map(Into::into);
    Ok(items.into_iter().map(decode).collect())
}

fn piece(opening: u8, responses: &mut InOrder) -> Vec<u8> {
    let mut bytes = vec![opening];
    while bytes.len() < PIECE_BYTES
        && let Some(response) = responses.next()
    {
        bytes.extend((bytes.len() > 1).then_some(b','));
        serde_json::to_writer(&mut bytes, &BatchAnswer::from(response.answer))
            .expect("replies have string keys only");
    }
    if responses.len() == 0 {
        bytes.extend(b"]\n");
    }
    bytes
}
