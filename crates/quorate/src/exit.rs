//! How a command fails: one exit code and one JSON form for each kind of error.

use crate::terminal;
use quorate_api::ErrorBody;
use quorate_rules::Failure;
use serde_json::{Value, json};
use std::{io, process::ExitCode};

pub const HELP: &str = "\
Exit codes:
  0 done         3 refused      6 outcome unknown: retry
  1 local error  4 not found    7 does not verify
  2 usage        5 stale        8 ended, but not approved
                                9 declined at the prompt";

/// What a shell reports for a program whose reader went away.
const BROKEN_PIPE: u8 = 141;

/// The errors of the command line itself that scripts can tell apart.
#[derive(Debug, thiserror::Error)]
pub enum Stop {
    #[error("{0}")]
    Usage(String),
    /// An answer or a file contradicts a signature, a hash or a pin.
    #[error("does not verify: {0}")]
    Unverified(String),
    #[error("{0}")]
    NotApproved(String),
    #[error("nothing was signed")]
    Declined,
    /// A result that lists this failure has been printed.
    #[error("{summary}")]
    Partly { code: u8, summary: String },
}

pub fn usage(why: impl ToString) -> anyhow::Error {
    Stop::Usage(why.to_string()).into()
}

pub fn unverified(why: impl ToString) -> anyhow::Error {
    Stop::Unverified(why.to_string()).into()
}

pub fn failure(why: impl Into<Failure>) -> anyhow::Error {
    why.into().into()
}

fn classify(error: &anyhow::Error) -> (u8, &'static str) {
    if let Some(failure) = error.downcast_ref() {
        return (quorate_api::exit_code(failure), quorate_api::code(failure));
    }
    match error.downcast_ref() {
        Some(Stop::Usage(_)) => (2, "usage"),
        Some(Stop::Unverified(_)) => (7, "unverified"),
        Some(Stop::NotApproved(_)) => (8, "not_approved"),
        Some(Stop::Declined) => (9, "declined"),
        Some(Stop::Partly { code, .. }) => (*code, "partly_done"),
        None => (1, "local"),
    }
}

pub fn code(error: &anyhow::Error) -> u8 {
    classify(error).0
}

/// The error as the HTTP API would give it.
pub fn to_json(error: &anyhow::Error) -> Value {
    let mut body = match error.downcast_ref::<Failure>() {
        Some(failure) => json!(ErrorBody::from(failure)),
        None => json!({"error": "local", "code": classify(error).1, "details": {}}),
    };
    body["message"] = format!("{error:#}").into();
    body
}

pub fn report(result: anyhow::Result<()>, json: bool) -> ExitCode {
    let Err(error) = result else { return ExitCode::SUCCESS };
    if error.downcast_ref().is_some_and(|why: &io::Error| why.kind() == io::ErrorKind::BrokenPipe) {
        return BROKEN_PIPE.into();
    }
    let printed = matches!(error.downcast_ref(), Some(Stop::Partly { .. } | Stop::NotApproved(_)));
    if json && !printed {
        // The message on standard error is enough if this fails.
        terminal::print_json(&to_json(&error)).ok();
    }
    terminal::note(format!("error: {error:#}"));
    code(&error).into()
}
