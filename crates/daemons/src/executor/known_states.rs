//! The states that executors have used under one home.
//!
//! A state may be missing because of a wrong folder or a volume that is not mounted. A new one would
//! know neither what was paid nor what was skipped, so only the first is made without being asked for.

use anyhow::{Result, ensure};
use quorate_crypto::Hash;
use quorate_executor::record::Followed;
use quorate_files::Version;
use quorate_protocol::checked;
use quorate_session::error::usage;
use serde::{Deserialize, Serialize};
use std::fs;
use std::path::Path;

const FOLDER: &str = "executors";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Known {
    version: Version,
    state: String,
    follows: Followed,
}

pub fn note(home: &Path, state: &Path, follows: Followed) -> Result<()> {
    let state = fs::canonicalize(state)?.display().to_string();
    let text = checked::seal(&Known { version: Version, state, follows });
    let path = home.join(format!("{FOLDER}/{:.16}.json", Hash::of(text.as_bytes())));
    if path.exists() { Ok(()) } else { quorate_files::private::write_at_home(&path, text) }
}

/// Fails if a state has been used here for any committee that the `missing` one would pay for.
pub fn check_first(home: &Path, missing: &Path, follows: Followed) -> Result<()> {
    let notes = fs::read_dir(home.join(FOLDER)).into_iter().flatten().flatten().map(|it| it.path());
    for note in notes.filter(|it| it.extension() == Some("json".as_ref())) {
        let known: Known = quorate_files::json::read_checked(&note)?;
        let ask = format!(
            "there is no state at {}, but an executor has paid for these committees with {}. A new state would not know \
             what that paid or skipped. To make one all the same, run with --once and either --from-start or --from-now",
            missing.display(),
            known.state
        );
        ensure!(!may_overlap(known.follows, follows), usage(ask));
    }
    Ok(())
}

fn may_overlap(one: Followed, other: Followed) -> bool {
    let includes = |outer: Followed, inner: Followed| {
        inner.committee.or(inner.prefix).is_none_or(|name| outer.selection().covers(&name))
    };
    let are_other_parts = one.part.1 == other.part.1 && one.part.0 != other.part.0;
    one.network == other.network
        && !are_other_parts
        && (includes(one, other) || includes(other, one))
}
