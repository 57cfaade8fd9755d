//! Reading bodies and parameters, within bounds and with errors that name the field.

use super::problem::Problem;
use crate::body::{self, Unread};
use crate::credential::Grant;
use crate::room::{Job, Room};
use axum::extract::Request;
use axum::http::{StatusCode, header::CONTENT_TYPE};
use bytes::Bytes;
use quorate_api::{MAX_MESSAGE_BYTES, MAX_REASON_CHARS};
use quorate_protocol::{Refusal, Unknown};
use serde::{Deserialize, de::DeserializeOwned};
use std::{fmt::Display, sync::Arc};

/// The body, and its share of `budget`.
pub(super) async fn read(
    call: Request,
    budget: &Arc<Room>,
    grant: &Grant,
) -> Result<(Bytes, Job), Problem> {
    // A browser sends this type to another origin only if that origin agrees, and none here does.
    let content_type = call.headers().get(CONTENT_TYPE).and_then(|it| it.to_str().ok());
    let essence = content_type.and_then(|it| it.split(';').next()).unwrap_or_default();
    if !essence.trim().eq_ignore_ascii_case("application/json") {
        let advice = "send the header `Content-Type: application/json`";
        return Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "not_json", advice));
    }
    body::read(call.into_body(), MAX_MESSAGE_BYTES, budget, grant).await.map_err(|why| match why {
        Unread::TooLarge => Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", why),
        Unread::TooSlow => Problem::new(StatusCode::REQUEST_TIMEOUT, "too_slow", why),
        Unread::OverQuota(refusal) => Problem::of(refusal),
        Unread::NoRoom => Problem::of(Unknown::SHED),
        // `invalid` would pass judgement on the request, and so on any earlier copy of it.
        Unread::Broken(why) => Problem::of(Unknown::Disconnected { reason: why.to_string() }),
    })
}

pub(super) async fn parse<T: Send + 'static>(
    body: Bytes,
    grant: &Grant,
    parse: impl FnOnce(&[u8]) -> Result<T, Refusal> + Send + 'static,
) -> Result<Result<T, Refusal>, Problem> {
    body::parse(body, grant, move |body| parse(&body)).await.map_err(Problem::of)
}

pub(super) fn parse_json<'a, T: Deserialize<'a>>(text: &'a [u8]) -> Result<T, Refusal> {
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
    // Tracking the path costs an allocation for each field, so only a failure pays for it.
    serde_json::from_slice(text).map_err(|plain| {
        let mut again = serde_json::Deserializer::from_slice(text);
        match serde_path_to_error::deserialize::<_, T>(&mut again) {
            Err(located) => invalid(located),
            Ok(_) => invalid(plain),
        }
    })
}

/// Reads the path's parameters and the query as one structure.
pub(super) fn parse_parameters<'a, T: DeserializeOwned>(
    path: impl IntoIterator<Item = (&'a str, &'a str)>,
    query: &str,
) -> Result<T, Refusal> {
    // A loop that passes on where the last page ended has nothing to pass the first time.
    let given = form_urlencoded::parse(query.as_bytes())
        .filter(|(name, value)| name != "after" || !value.trim().is_empty());
    let all = form_urlencoded::Serializer::new(String::new())
        .extend_pairs(given)
        .extend_pairs(path)
        .finish();
    let pairs = serde_urlencoded::Deserializer::new(form_urlencoded::parse(all.as_bytes()));
    serde_path_to_error::deserialize(pairs).map_err(invalid)
}

fn invalid(why: impl Display) -> Refusal {
    Refusal::invalid(format!("{:.MAX_REASON_CHARS$}", why.to_string()))
}
