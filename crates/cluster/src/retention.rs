//! A retention as people write it. A slip here deletes history, so nothing is guessed.

use quorate_protocol::{MAX_EXACT_NUMBER, MIN_RETENTION_MS, Millis};
use serde::{Deserialize, Deserializer};
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

/// How long a network keeps ended items. With none, it keeps them for ever.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Retention(pub Option<Millis>);

impl Retention {
    /// Whether a change from `other` to this deletes history.
    pub fn is_shorter_than(self, other: Self) -> bool {
        self.0.unwrap_or(Millis::MAX) < other.0.unwrap_or(Millis::MAX)
    }

    /// None for ever.
    pub fn duration(self) -> Option<Duration> {
        self.0.map(Duration::from_millis)
    }
}

impl FromStr for Retention {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim().to_lowercase();
        if text.replace(' ', "") == "forever" {
            return Ok(Self(None));
        }
        let span = quorate_protocol::duration::parse(&text)
            .map_err(|why| format!("{why}; a retention may also be `forever`"))?;
        match Millis::try_from(span.as_millis()) {
            Ok(span @ MIN_RETENTION_MS..=MAX_EXACT_NUMBER) => Ok(Self(Some(span))),
            _ => Err("a retention is `forever`, or a second or more, such as 90days".into()),
        }
    }
}

impl<'de> Deserialize<'de> for Retention {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
    }
}

/// In words that parse again, and whole days where they fit.
impl fmt::Display for Retention {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(span) = self.0 else { return f.write_str("for ever") };
        let units =
            [(86_400_000, "day"), (3_600_000, "hour"), (60_000, "minute"), (1000, "second")];
        match units.into_iter().find(|(size, _)| span % size == 0) {
            Some((size, unit)) if span == size => write!(f, "1 {unit}"),
            Some((size, unit)) => write!(f, "{} {unit}s", span / size),
            None => write!(f, "{span} ms"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_shown_in_words_that_mean_the_same() {
        for (written, shown) in [
            (" 90Days ", "90 days"),
            ("6min", "6 minutes"),
            ("1h", "1 hour"),
            ("1500ms", "1500 ms"),
            ("Forever", "for ever"),
        ] {
            let retention: Retention = written.parse().unwrap();
            assert_eq!((retention.to_string().as_str(), shown.parse()), (shown, Ok(retention)));
        }
    }

    #[test]
    fn what_is_unclear_or_cannot_work_is_refused() {
        for text in ["6m", "6M", "1y 6 m", "0s", "90", "", "500000000years"] {
            assert!(text.parse::<Retention>().is_err(), "{text}");
        }
    }
}
