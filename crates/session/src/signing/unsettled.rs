//! Requests that have had no answer yet.
//!
//! Running a command again would sign a new request and might act twice. So a request is saved before
//! it is sent, since the command may be killed at any moment from then on.

use super::{Bundle, Signable};
use crate::session::Session;
use anyhow::Result;
use quorate_crypto::Hash;
use std::fs;
use std::path::PathBuf;

/// Where a request is saved.
pub struct Unsettled {
    pub path: PathBuf,
    /// An earlier run has left it, so a copy may be on its way.
    pub was_sent_before: bool,
}

impl Unsettled {
    pub fn save(&self, item: &Signable) -> Result<()> {
        Bundle::keep(&self.path, item)
    }

    pub fn forget(self) {
        // One that the user was told to submit stays, so that submitting twice is safe.
        if !self.was_sent_before {
            _ = fs::remove_file(self.path);
        }
    }
}

impl Session {
    pub(super) fn unsettled(&self, item: &Signable) -> Unsettled {
        let digest = Hash::of(&item.message(item.signatures[0].key));
        let name = item.item().map_or(digest, |(_, id)| Hash::of(&id.0));
        let path = self.home().join(format!("unsettled/{name:.16}.json"));
        Unsettled { was_sent_before: path.exists(), path }
    }
}
