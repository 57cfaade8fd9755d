//! The one mapping from a failure to its code, HTTP status, gRPC status and exit code.

use quorate_protocol::{Failure, Refusal, Unknown};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use tonic::Code;

/// How a family of failures shows on each surface.
struct Class {
    http: u16,
    grpc: Code,
    exit: u8,
}

const INVALID: Class = Class { http: 400, grpc: Code::InvalidArgument, exit: 3 };
const STRANGER: Class = Class { http: 401, grpc: Code::Unauthenticated, exit: 3 };
const FORBIDDEN: Class = Class { http: 403, grpc: Code::PermissionDenied, exit: 3 };
const NOT_FOUND: Class = Class { http: 404, grpc: Code::NotFound, exit: 4 };
const CONFLICT: Class = Class { http: 409, grpc: Code::FailedPrecondition, exit: 3 };
const STALE: Class = Class { http: 409, grpc: Code::Aborted, exit: 5 };
const GONE: Class = Class { http: 410, grpc: Code::OutOfRange, exit: 3 };
/// The request is refused for good, but what it names may have run.
const FORGOTTEN: Class = Class { exit: 6, ..GONE };
const LIMITED: Class = Class { http: 429, grpc: Code::ResourceExhausted, exit: 3 };
const UNKNOWN: Class = Class { http: 503, grpc: Code::Unavailable, exit: 6 };

fn classify(failure: &Failure) -> (&'static str, Class) {
    use {Refusal::*, Unknown::*};
    match failure {
        Failure::Refused(refusal) => match refusal {
            Invalid { .. } => ("invalid", INVALID),
            BadSignature => ("bad_signature", INVALID),
            TooFarAhead { .. } => ("too_far_ahead", INVALID),
            Unauthenticated { .. } => ("unauthenticated", STRANGER),
            Forbidden { .. } => ("forbidden", FORBIDDEN),
            NotAnOpener { .. } => ("not_an_opener", FORBIDDEN),
            NotAVoter { .. } => ("not_a_voter", FORBIDDEN),
            NotTheAuthor => ("not_the_author", FORBIDDEN),
            NoSuchCommittee => ("no_such_committee", NOT_FOUND),
            NoSuchItem => ("no_such_item", NOT_FOUND),
            Stale { .. } => ("stale", STALE),
            ProposalEnded { outcome: quorate_protocol::reply::Outcome::Stale } => {
                ("proposal_ended", STALE)
            }
            ProposalEnded { .. } => ("proposal_ended", CONFLICT),
            DecisionEnded { .. } => ("decision_ended", CONFLICT),
            NameTaken { .. } => ("name_taken", CONFLICT),
            ReferenceTaken { .. } => ("reference_taken", CONFLICT),
            WrongParent { .. } => ("wrong_parent", CONFLICT),
            WrongEpoch { .. } => ("wrong_epoch", CONFLICT),
            WrongGeneration { .. } => ("wrong_generation", CONFLICT),
            AlreadyVoted { .. } => ("already_voted", CONFLICT),
            AlreadyApproved => ("already_approved", CONFLICT),
            WrongRule { .. } => ("wrong_rule", CONFLICT),
            Frozen { .. } => ("frozen", CONFLICT),
            OnHold { .. } => ("on_hold", CONFLICT),
            Reported { .. } => ("reported", CONFLICT),
            TooLate { .. } => ("too_late", CONFLICT),
            OrderRefused { .. } => ("order_refused", CONFLICT),
            Unrecognized { .. } => ("unrecognized", CONFLICT),
            Interrupted => ("interrupted", FORGOTTEN),
            CursorExpired => ("cursor_expired", GONE),
            PastRetention => ("past_retention", FORGOTTEN),
            LimitReached { .. } => ("limit_reached", LIMITED),
        },
        Failure::Unknown(unknown) => match unknown {
            Busy => ("busy", UNKNOWN),
            NotAdmitted { .. } => ("not_admitted", UNKNOWN),
            DiskFull { .. } => ("disk_full", UNKNOWN),
            NoLeader { .. } => ("no_leader", UNKNOWN),
            WaitingForReplicas { .. } => ("waiting_for_replicas", UNKNOWN),
            WaitingForWitnesses { .. } => ("waiting_for_witnesses", UNKNOWN),
            WaitingForClocks { .. } => ("waiting_for_clocks", UNKNOWN),
            TimedOut => ("timed_out", UNKNOWN),
            Disconnected { .. } => ("disconnected", UNKNOWN),
            Unsettled { .. } => ("unsettled", UNKNOWN),
        },
    }
}

/// The name by which a program knows this failure.
pub fn code(failure: &Failure) -> &'static str {
    classify(failure).0
}

/// 4xx for a refusal, and 503 for an unknown outcome.
pub fn http_status(failure: &Failure) -> u16 {
    classify(failure).1.http
}

/// The status of a failed `Call`.
pub fn grpc_code(failure: &Failure) -> Code {
    classify(failure).1.grpc
}

/// 3 refused, 4 not found, 5 stale, 6 unknown. 1 and 2 are left for local and usage errors.
pub fn exit_code(failure: &Failure) -> u8 {
    classify(failure).1.exit
}

/// What a failed request did.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// It had no effect.
    Refused,
    /// It may have had an effect. Send it again: a retry returns the first result.
    Unknown,
}

/// A failure in JSON.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "Error")]
pub struct ErrorBody {
    /// Whether the request may have had an effect.
    pub error: Verdict,
    /// The cause, for programs.
    pub code: String,
    /// The cause, for people.
    pub message: String,
    /// The evidence, such as `named` and `live` for `stale`.
    pub details: Map<String, Value>,
}

impl ErrorBody {
    /// A refusal that the service never saw, such as a missing token.
    pub fn refused(code: &str, message: impl ToString) -> Self {
        let message = message.to_string();
        Self { error: Verdict::Refused, code: code.into(), message, details: Map::new() }
    }
}

impl From<&Failure> for ErrorBody {
    fn from(failure: &Failure) -> Self {
        let (error, tagged) = match failure {
            Failure::Refused(refusal) => (Verdict::Refused, serde_json::json!(refusal)),
            Failure::Unknown(unknown) => (Verdict::Unknown, serde_json::json!(unknown)),
        };
        let code = code(failure);
        let details = tagged[code].as_object().cloned().unwrap_or_default();
        Self { error, code: code.into(), message: failure.to_string(), details }
    }
}
