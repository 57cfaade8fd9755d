//! Shows the open decisions of keys that leave.

use crate::describe::{self, count, list, short};
use crate::terminal::{indent, table};
use quorate_crypto::PublicKey;
use quorate_protocol::Name;
use quorate_session::lingering::Lingering;

/// Open decisions that a review names for each key that leaves.
const MOST_NAMED: usize = 20;

fn row(it: &Lingering) -> [String; 4] {
    let parts = [(it.opened, "opened"), (it.approved, "approved"), (it.may_vote, "can vote")];
    [
        short(it.id),
        list(parts.iter().filter(|(has, _)| *has).map(|(_, part)| part)),
        describe::tally(&it.view.tally),
        format!("expires {}", describe::from_now(it.view.deadline_ms)),
    ]
}

/// Those of `all` in which `key` has a part, or nothing if there are none.
pub fn warning(all: &[Lingering], name: Name, key: &PublicKey) -> Option<String> {
    let own: Vec<_> = all.iter().filter(|it| it.key == *key).collect();
    let committee = own.first()?.view.committee;
    let mut rows = table(own.iter().take(MOST_NAMED).map(|it| row(it)));
    if own.len() > MOST_NAMED {
        rows += &format!("... see `quorate decision list {committee}`");
    }
    Some(format!(
        "WARNING: the key that {name} holds now counts on {} of {committee}, also after the rotation:\n{}",
        count(own.len(), "open decision"),
        indent(&rows),
    ))
}
