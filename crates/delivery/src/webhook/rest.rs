//! A receiver's word that it wants nothing for a while.

use jiff::{Timestamp, fmt::rfc2822::DateTimeParser};
use reqwest::{Response, StatusCode, header::RETRY_AFTER};
use std::time::Duration;

/// A receiver that is gone, or that asks for longer, is tried again after this. No event is ever dropped.
const LONGEST: Duration = Duration::from_secs(60 * 60);
/// After a 429 that does not say how long.
const USUAL: Duration = Duration::from_secs(10);

/// How long a receiver has asked to be left alone. It is the context of a failed delivery.
#[derive(Debug, Clone, Copy)]
pub struct Rest(pub Duration);

impl Rest {
    pub(super) fn asked_by(answer: &Response) -> Option<Self> {
        let header = answer.headers().get(RETRY_AFTER).and_then(|it| it.to_str().ok());
        let asked = match answer.status() {
            StatusCode::GONE => LONGEST,
            StatusCode::TOO_MANY_REQUESTS => header.and_then(retry_after).unwrap_or(USUAL),
            _ => retry_after(header?)?,
        };
        Some(Self(asked.min(LONGEST)))
    }
}

/// The header has a number of seconds, or a date.
fn retry_after(header: &str) -> Option<Duration> {
    let until_date = || {
        let date = DateTimeParser::new().parse_timestamp(header).ok()?;
        date.duration_since(Timestamp::now()).try_into().ok()
    };
    header.parse().ok().map(Duration::from_secs).or_else(until_date)
}

impl std::fmt::Display for Rest {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "it is left alone for {} s, or for at most a minute while an alarm is owed",
            self.0.as_secs()
        )
    }
}

#[test]
fn the_header_is_a_number_or_a_date() {
    assert_eq!(retry_after("120"), Some(Duration::from_secs(120)));
    assert!(retry_after("Tue, 31 Dec 2999 23:59:59 GMT") > Some(LONGEST));
    assert_eq!(["Fri, 31 Dec 1999 23:59:59 GMT", "-1", "soon"].map(retry_after), [None; 3]);
}
