//! Many requests in one call. A small batch can have a huge reply, so that is encoded as it is read.

use super::body::{parse, parse_json, read};
use super::problem::Problem;
use super::{App, Caller, encoded_json};
use crate::credential::Grant;
use crate::intake::{Decoded, InOrder};
use axum::body::Body;
use axum::extract::{Extension, Request, State};
use axum::{http::StatusCode, response::Response};
use futures_util::{StreamExt, stream};
use quorate_api::MAX_BATCH_REQUESTS;
use quorate_api::json::{BatchAnswer, BatchRequest};
use quorate_protocol::{Refusal, Unknown};
use serde::de::{Deserialize, Deserializer, Error, SeqAccess, Visitor};
use serde_json::value::RawValue;

/// A piece of the reply ends with the answer that takes it past this size.
const PIECE_BYTES: usize = 256 << 10;

pub(super) async fn answer(
    State(app): App,
    Extension(grant): Caller,
    call: Request,
) -> Result<Response, Problem> {
    let (body, _share) = read(call, &app.gauges.body_bytes, &grant).await?;
    let requests = parse(body, &grant, decode).await?.map_err(Problem::of)?;
    let responses = app.intake.call_many(&grant, requests).await;
    let (first, rest) = next_piece(&grant, b'[', responses).await.map_err(Problem::of)?;
    if rest.len() == 0 {
        return Ok(encoded_json(StatusCode::OK, first.into()));
    }
    let rest = stream::try_unfold((grant, rest), async |(grant, rest)| {
        if rest.len() == 0 {
            return Ok(None);
        }
        next_piece(&grant, b',', rest).await.map(|(piece, rest)| Some((piece, (grant, rest))))
    });
    Ok(encoded_json(StatusCode::OK, Body::from_stream(stream::iter([Ok(first)]).chain(rest))))
}

async fn next_piece(
    grant: &Grant,
    opening: u8,
    mut responses: InOrder,
) -> Result<(Vec<u8>, InOrder), Unknown> {
    grant
        .account
        .work_on(responses.unread(), move || (piece(opening, &mut responses), responses))
        .await
}

/// A batch's items, not yet parsed. It stops at the limit, since `0,` is an item.
struct Items<'a>(Vec<&'a RawValue>);

impl<'de> Deserialize<'de> for Items<'de> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_seq(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Items<'de> {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        while let Some(item) = items.next_element()? {
            if self.0.len() == MAX_BATCH_REQUESTS {
                let why = format!("a batch holds at most {MAX_BATCH_REQUESTS} requests");
                return Err(A::Error::custom(why));
            }
            self.0.push(item);
        }
        Ok(self)
    }
}

fn decode(body: &[u8]) -> Result<Vec<Decoded>, Refusal> {
    let Items(items) = parse_json(body)?;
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
