//! Times and gaps, as people type and read them.

use jiff::{Timestamp, civil, tz::Offset};
use quorate_protocol::reply::{Gap, GapCause};
use quorate_protocol::{Link, MAX_SUBMIT_WINDOW_MS, Millis};
use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime};

/// The times from `from_ms` until `until_ms`, in words.
pub fn period(from_ms: Millis, until_ms: Millis) -> String {
    match from_ms {
        _ if from_ms >= until_ms => "for NO period".into(),
        0 => format!("from the founding until {}", exact_time(until_ms)),
        _ => format!("from {} until {}", exact_time(from_ms), exact_time(until_ms)),
    }
}

/// The last moment of the year 9999.
const LATEST_TIME_MS: Millis = 253_402_300_799_999;

/// Reads a time that a person typed. With no offset, it is in UTC.
pub fn parse(text: &str) -> Result<Millis, &'static str> {
    let text = text.trim();
    let at = text.parse::<Timestamp>().or_else(|why| match text.contains('[') {
        true => Err(why),
        false => Offset::UTC.to_timestamp(text.parse::<civil::DateTime>()?),
    });
    at.map(|at| at.as_millisecond().max(0) as Millis).map_err(
        |_| "expected a time such as 2027-01-01, 2027-01-01T09:30:00Z or 2027-01-01T09:30+01:00",
    )
}

/// A time to the second.
pub fn time(at: Millis) -> String {
    humantime::format_rfc3339_seconds(system_time(at)).to_string()
}

/// A time to the millisecond, for one that may be typed back.
pub fn exact_time(at: Millis) -> String {
    humantime::format_rfc3339_millis(system_time(at)).to_string()
}

fn system_time(at: Millis) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(at.min(LATEST_TIME_MS))
}

/// Whether items of that time are known to be gone, as they are not after a mere restart.
pub fn is_certain(gap: &Gap) -> bool {
    gap.cause != GapCause::Restart
}

/// What is gone, in words.
pub fn gap(gap: &Gap) -> String {
    let (from, until) = (exact_time(gap.from_ms), exact_time(gap.until_ms));
    match gap.cause {
        GapCause::Retention => format!("what opened up to {until} is past the retention"),
        GapCause::Loss if gap.until_ms == Gap::END_UNKNOWN_MS => {
            "this fleet was restored, and all is a gap until its committee runs `quorate fleet close-proving`".into()
        }
        GapCause::Loss if gap.from_ms == 0 => format!("the shard lost data on what opened up to {until}"),
        GapCause::Loss => format!("the shard lost data on what opened from {from} to {until}"),
        GapCause::Restart => format!(
            "most of the shard restarted from {from} to {until}, which loses nothing unless most of its disks were rolled back"
        ),
    }
}

/// The earliest and the latest time at which it can have been activated.
pub fn bounds(link: &Link) -> RangeInclusive<Millis> {
    match (link.activated_ms(), link) {
        (Some(at), _) => at..=at,
        (None, Link::Genesis { .. } | Link::Stop { .. }) => 0..=Millis::MAX,
        (None, Link::Rotation { wait: Some(wait), .. }) => wait.approved_ms..=Millis::MAX,
        (None, Link::Rotation { proposal, .. }) => {
            let terms = &proposal.body.terms;
            terms.submit_by_ms.saturating_sub(MAX_SUBMIT_WINDOW_MS)..=terms.deadline_ms
        }
    }
}

#[test]
fn a_time_may_have_any_offset_or_none() {
    for text in [
        "2027-01-01",
        " 2027-01-01 00:00:00",
        "2027-01-01t00:00:00.000z",
        "2027-01-01T05:30:00+05:30",
        "2026-12-31 16:00-0800",
    ] {
        assert_eq!(parse(text), Ok(1_798_761_600_000), "{text}");
    }
    for text in ["01/02/2027", "2027-01-01T00:00[Europe/Paris]", "2027-02-30"] {
        assert!(parse(text).is_err(), "{text}");
    }
}
