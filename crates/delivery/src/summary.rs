//! A proposal, in few enough words for a pager.

use quorate_client::words;
use quorate_protocol::{Epoch, reply::ProposalView};
use serde_json::{Value, json};

/// A proposal can change a thousand members, and a pager's service takes only so much.
const LONGEST_CHANGES: usize = 500;

/// The field `proposal` of a piece of news.
pub fn proposal_in_json(view: &ProposalView, parent: &Epoch) -> Value {
    let ((proposer, changes), key) = (proposal_in_words(view, parent), view.proposal.body.proposer);
    json!({"proposer": proposer, "proposer_key": key, "changes": changes, "outcome": view.outcome})
}

/// Its proposer, and its changes.
pub fn proposal_in_words(view: &ProposalView, parent: &Epoch) -> (String, String) {
    let body = &view.proposal.body;
    let name = parent.name_of(&body.proposer).map(|it| it.to_string());
    (name.unwrap_or_else(|| body.proposer.to_string()), changes_in_words(parent, &body.next))
}

pub fn changes_in_words(parent: &Epoch, next: &Epoch) -> String {
    let mut changes = words::change_summary(parent.config(), next.config());
    if let Some((end, _)) = changes.char_indices().nth(LONGEST_CHANGES) {
        changes.replace_range(end.., "... AND MORE, which `quorate rotation show` lists");
    }
    changes
}
