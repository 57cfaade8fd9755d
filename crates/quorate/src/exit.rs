//! How a command fails: one exit code and one JSON form for each kind of error.

pub use quorate_session::error::{Stop, failure, label, unverified, usage};

use crate::{results, terminal};
use quorate_api::ErrorBody;
use quorate_export::Refused;
use quorate_keys::conceal;
use quorate_pins::Distrust;
use quorate_protocol::{Failure, Refusal};
use serde_json::{Value, json};
use std::io;
use std::process::ExitCode;

pub const HELP: &str = "\
Exit codes:
  0 done         4 not found                  8 ended, but not approved
  1 local error  5 stale                      9 declined at the prompt
  2 usage        6 unknown, or incomplete    10 partly done
  3 refused      7 does not verify           11 approvals are held";

pub const USAGE: u8 = 2;
const REFUSED: u8 = 3;
pub const UNKNOWN: u8 = 6;
pub const PARTLY_DONE: u8 = 10;
pub const HELD: u8 = 11;
/// What a shell reports for a program whose reader went away.
const BROKEN_PIPE: u8 = 141;

/// A result that lists this failure has been printed.
#[derive(Debug, thiserror::Error)]
#[error("{summary}")]
pub struct Partly {
    pub code: u8,
    pub summary: String,
}

fn classify(error: &anyhow::Error) -> (u8, &'static str) {
    if let Some(failure) = error.downcast_ref() {
        return (quorate_api::exit_code(failure), quorate_api::code(failure));
    }
    if let Some(Partly { code, .. }) = error.downcast_ref() {
        return (*code, "partly_done");
    }
    match error.downcast_ref() {
        Some(Stop::Usage(_)) => (USAGE, "usage"),
        Some(Stop::Untraceable(why)) => (UNKNOWN, quorate_api::code(&why.clone().into())),
        Some(Stop::NoVoteCounted(votes)) => classify(votes.gravest()),
        Some(Stop::NotApproved(_)) => (8, "not_approved"),
        Some(Stop::Undecided(_)) => (UNKNOWN, "undecided"),
        Some(Stop::Declined) => (9, "declined"),
        Some(Stop::Incomplete(_)) => (UNKNOWN, "partly_done"),
        None => match error.downcast_ref() {
            Some(Refused::Usage(_)) => (USAGE, "usage"),
            Some(Refused::Unproven(_)) => (UNKNOWN, "undecided"),
            Some(Refused::Incomplete(why)) => (REFUSED, quorate_api::code(&why.clone().into())),
            None => match error.downcast_ref() {
                Some(Distrust::Unverified(_)) => (7, "unverified"),
                Some(Distrust::Undecided(_)) => (UNKNOWN, "undecided"),
                None => (1, "local"),
            },
        },
    }
}

pub fn code(error: &anyhow::Error) -> u8 {
    classify(error).0
}

pub fn code_of<T>(result: &Result<T, anyhow::Error>) -> u8 {
    result.as_ref().map_or_else(code, |_| 0)
}

/// The exit code of several requests. A refusal's code says that nothing took effect, so it is
/// given only if that is true of them all.
pub fn overall(codes: impl IntoIterator<Item = u8>) -> u8 {
    let join = |so_far, next| match (so_far, next) {
        (UNKNOWN, _) | (_, UNKNOWN) => UNKNOWN,
        (0, 0) => 0,
        (0 | PARTLY_DONE, _) | (_, 0 | PARTLY_DONE) => PARTLY_DONE,
        (first, _) => first,
    };
    codes.into_iter().reduce(join).unwrap_or(0)
}

/// Follows a printed list of results, which have these exit codes.
pub fn conclude(codes: impl IntoIterator<Item = u8>) -> anyhow::Result<()> {
    let codes: Vec<_> = codes.into_iter().collect();
    let failed = codes.iter().filter(|code| **code != 0).count();
    let summary = format!("{failed} of {} did not wholly succeed", codes.len());
    match overall(codes) {
        0 => Ok(()),
        code => Err(Partly { code, summary }.into()),
    }
}

/// The error as the HTTP API would give it.
pub fn to_json(error: &anyhow::Error) -> Value {
    let bare = |kind| json!({"error": kind, "code": classify(error).1, "details": {}});
    let mut body = match (error.downcast_ref::<Failure>(), error.downcast_ref()) {
        (Some(failure), _) => json!(ErrorBody::from(failure)),
        (_, Some(Stop::Untraceable(_))) => bare("unknown"),
        _ if matches!(error.downcast_ref(), Some(Refused::Incomplete(_))) => bare("refused"),
        (_, Some(Stop::NoVoteCounted(votes))) => {
            let mut body = to_json(votes.gravest());
            body["keys"] = results::votes_json(votes);
            body
        }
        _ => bare("local"),
    };
    body["message"] = conceal(format!("{error:#}")).into();
    body
}

pub fn report(result: anyhow::Result<()>, json: bool) -> ExitCode {
    let Err(error) = result else { return ExitCode::SUCCESS };
    if error.downcast_ref().is_some_and(|why: &io::Error| why.kind() == io::ErrorKind::BrokenPipe) {
        return BROKEN_PIPE.into();
    }
    let printed = error.is::<Partly>()
        || matches!(error.downcast_ref(), Some(Stop::Incomplete(_) | Stop::NotApproved(_)));
    if json && !printed {
        // The message on standard error is enough if this fails.
        terminal::print_json(&to_json(&error)).ok();
    }
    terminal::note(conceal(format!("error: {error:#}")));
    if let Some(Failure::Refused(Refusal::Unauthenticated { .. })) = error.downcast_ref() {
        terminal::note(
            "the token is wrong or missing: see `token` or `token_file` in the cluster file",
        );
    }
    code(&error).into()
}

#[test]
fn several_requests_are_refused_only_if_each_is() {
    for (codes, expected) in [
        (&[][..], 0),
        (&[0, 0], 0),
        (&[5, 3], 5),
        (&[0, 3], PARTLY_DONE),
        (&[3, 1, 0], PARTLY_DONE),
        (&[3, PARTLY_DONE], PARTLY_DONE),
        (&[3, UNKNOWN], UNKNOWN),
        (&[0, UNKNOWN, 3], UNKNOWN),
    ] {
        assert_eq!(overall(codes.iter().copied()), expected, "{codes:?}");
    }
}
