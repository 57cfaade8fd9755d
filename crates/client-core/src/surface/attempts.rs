//! What one failed HTTP request means, for a host that goes from node to node.
//!
//! Every request is safe to repeat, and any node takes any request. So a host stays with one node while
//! that answers, and sends the same bytes to the next unless the failure is final.

use super::task::ErrorBody;
use serde::{Deserialize, Serialize};

/// HTTP's own refusals come before the service sees a request, so another node may differ.
const TURNED_AWAY: [&str; 8] = [
    "unauthenticated",
    "foreign_origin",
    "no_such_route",
    "wrong_method",
    "too_slow",
    "too_large",
    "not_json",
    "wrong_network",
];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Attempt {
    failure: ErrorBody,
    is_write: bool,
    /// The one to report, of this request's earlier attempts.
    earlier: Option<ErrorBody>,
}

#[derive(Serialize)]
pub(super) struct Verdict {
    /// No other node need be asked. A refusal that is not final becomes so once every node has given one.
    is_final: bool,
    /// If the host did send this copy, it may yet take effect.
    leaves_doubt: bool,
    /// The host reports this failure if it gives up, and not the earlier one.
    replaces_earlier: bool,
}

impl ErrorBody {
    pub fn is_refusal(&self) -> bool {
        self.error == "refused"
    }

    /// `not_admitted` is the one unknown whose copy has had no effect, and never will.
    pub fn leaves_doubt(&self) -> bool {
        !self.is_refusal() && self.code != "not_admitted"
    }
}

impl Attempt {
    pub fn verdict(&self) -> Verdict {
        let Self { failure, is_write, earlier } = self;
        let is_final = match failure.is_refusal() {
            true => !TURNED_AWAY.contains(&failure.code.as_str()),
            // An id that is not on record is most likely mistyped.
            false => !is_write && failure.code == "unsettled",
        };
        let outranks = |earlier: &ErrorBody| match (earlier.is_refusal(), failure.is_refusal()) {
            (true, true) => true,
            // A node's own account of the trouble says more than a later timeout.
            (false, false) => failure.code != "disconnected",
            // A write that may have run must not pass for refused. Of a read, the refusal says more.
            (_, is_refusal) => is_refusal != *is_write,
        };
        let replaces_earlier = earlier.as_ref().is_none_or(outranks);
        Verdict { is_final, leaves_doubt: failure.leaves_doubt(), replaces_earlier }
    }
}
