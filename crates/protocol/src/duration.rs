//! Durations as people write them, in every option and file.
//!
//! `6m` is six minutes to some and six months to others. As a recovery delay or a retention, the
//! wrong guess gives a committee away or deletes its history, so no guess is made.

use std::time::Duration;

/// Reads such as `90s`, `1h 30min` or `7 Days`.
pub fn parse(text: &str) -> Result<Duration, String> {
    let lower = text.trim().to_lowercase();
    if lower.split(|c: char| !c.is_alphabetic()).any(|unit| unit == "m") {
        return Err(format!(
            "in {text:?}, `m` could be minutes or months; write `min` or `months`"
        ));
    }
    humantime::parse_duration(&lower)
        .map_err(|_| format!("{text:?} is not a duration such as 90s, 15min or 7d"))
}

/// In words that [`parse`] reads as the same.
pub fn show(duration: Duration) -> String {
    let text = humantime::format_duration(duration).to_string();
    let spell = |part: &str| format!("{part}{}", if part.ends_with('m') { "in" } else { "" });
    Vec::from_iter(text.split(' ').map(spell)).join(" ")
}

#[test]
fn a_bare_m_is_neither_read_nor_shown() {
    for text in ["6m", "6M", "1y 6 m", "1h30m", "6m 1s"] {
        assert!(parse(text).unwrap_err().contains("minutes or months"), "{text}");
    }
    for (written, shown) in [(" 6 Minutes", "6min"), ("5400500ms", "1h 30min 500ms"), ("0", "0s")] {
        assert_eq!(parse(written).map(show).as_deref(), Ok(shown));
        assert_eq!(parse(shown), parse(written));
    }
}
