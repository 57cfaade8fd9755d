//! Every failure over HTTP, in one JSON form.

use crate::access::Denial;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use quorate_api::{ErrorBody, http_status};
use quorate_protocol::Failure;

pub(super) struct Problem(StatusCode, ErrorBody);

impl Problem {
    /// A refusal by HTTP's own rules, which no other surface has.
    pub fn new(status: StatusCode, code: &str, message: impl ToString) -> Self {
        Self(status, ErrorBody::refused(code, message))
    }

    pub fn of(failure: impl Into<Failure>) -> Self {
        let failure = failure.into();
        let status = StatusCode::from_u16(http_status(&failure)).expect("a valid status");
        Self(status, (&failure).into())
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let mut response = super::json(self.0, &self.1);
        let advice = match self.0 {
            StatusCode::SERVICE_UNAVAILABLE => Some((RETRY_AFTER, "1")),
            // Basic is the scheme for which a browser asks its user.
            StatusCode::UNAUTHORIZED => Some((WWW_AUTHENTICATE, "Basic realm=\"Quorate\"")),
            _ => None,
        };
        response
            .headers_mut()
            .extend(advice.map(|(name, it)| (name, HeaderValue::from_static(it))));
        response
    }
}

pub(crate) fn denial(denial: Denial) -> Response {
    let (status, code) = match denial {
        Denial::Token => (StatusCode::UNAUTHORIZED, "unauthenticated"),
        Denial::Host | Denial::Origin => (StatusCode::FORBIDDEN, "foreign_origin"),
        Denial::Network => (StatusCode::MISDIRECTED_REQUEST, "wrong_network"),
    };
    Problem::new(status, code, denial).into_response()
}
