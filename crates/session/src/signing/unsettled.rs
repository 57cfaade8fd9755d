//! Requests whose result this machine's user has yet to be told.
//!
//! Running a command again would sign a new request and might act twice. So a request is saved before
//! it is sent, since the command may be killed at any moment from then on.

use super::{Act, Bundle, Signable};
use crate::error::Stop;
use crate::session::Session;
use anyhow::{Context, Result};
use quorate_crypto::Hash;
use quorate_protocol::Id;
use std::fs;
use std::path::PathBuf;

const REQUESTS: &str = "unsettled";
const NOTES: &str = "unsettled-opens";

/// Where a request is saved.
pub struct Unsettled {
    pub path: PathBuf,
    /// Only for an open that is unsafe to repeat. It is named for the payload, and holds `path`.
    note: Option<PathBuf>,
    id: Option<Id>,
    /// An earlier run has left it, so a copy may be on its way.
    pub was_sent_before: bool,
}

impl Unsettled {
    pub fn save(&self, item: &Signable) -> Result<()> {
        Bundle::keep(&self.path, item)?;
        let Some(note) = &self.note else { return Ok(()) };
        quorate_files::private::write_at_home(note, &*self.path.to_string_lossy())
    }

    pub fn forget(self) {
        // One that the user was told to submit stays, so that submitting twice is safe.
        let path = (!self.was_sent_before).then_some(self.path);
        self.note.into_iter().chain(path).for_each(|it| _ = fs::remove_file(it));
    }
}

/// What the names of its notes start with. An open with a reference is safe to repeat, and has none.
fn payload_name(item: &Signable) -> Option<String> {
    let Act::Open { payload, reference: None, .. } = &item.act else { return None };
    Some(format!("{:.32}", Hash::of(&[&item.epoch.genesis().0[..], &payload.0].concat())))
}

impl Session {
    pub(super) fn unsettled(&self, item: &Signable) -> Unsettled {
        let digest = Hash::of(&item.message(item.signatures[0].key));
        let name = item.item().map_or(digest, |(_, id)| Hash::of(&id.0));
        let path = self.home().join(format!("{REQUESTS}/{name:.16}.json"));
        let note = payload_name(item).map(|payload| {
            // An earlier release named it for the payload alone.
            let left = self.notes_of(&payload).find(|(noted, _)| *noted == path.to_string_lossy());
            left.map_or(self.home().join(format!("{NOTES}/{payload}-{name:.16}")), |(_, note)| note)
        });
        Unsettled { was_sent_before: path.exists(), path, note, id: item.item().map(|(_, id)| id) }
    }

    /// For a request that has taken effect. An open stays noted until [`Self::forget_reported`].
    pub(super) fn settle(&self, request: Unsettled) {
        match request.note {
            Some(_) => self.unreported.lock().expect("no holder panics").push(request),
            None => request.forget(),
        }
    }

    /// Call it once what became of this session's opens has been shown or recorded. Until then this
    /// home refuses to open their payloads again, unless they have a reference.
    pub fn forget_reported(&self) {
        for request in self.unreported.lock().expect("no holder panics").drain(..) {
            request.id.into_iter().for_each(|id| _ = self.note_reported(id));
            request.forget();
        }
    }

    /// The notes of a payload, each after the path that it holds.
    fn notes_of(&self, payload: &str) -> impl Iterator<Item = (String, PathBuf)> {
        let notes = fs::read_dir(self.home().join(NOTES)).into_iter().flatten().flatten();
        let notes = notes.filter(move |it| it.file_name().to_string_lossy().starts_with(payload));
        // One that has gone since it was listed has been reported.
        notes.filter_map(|it| Some((fs::read_to_string(it.path()).ok()?, it.path())))
    }

    /// An open that cannot be noted would be made twice if its command were killed and run again.
    pub(crate) fn require_room_for_a_note(&self, item: &Signable) -> Result<()> {
        let Some(name) = payload_name(item) else { return Ok(()) };
        for folder in [REQUESTS, NOTES] {
            quorate_files::private::draft_at_home(&self.home().join(folder).join(format!("trial-{name}")))
                .and_then(|mut it| it.append(name.as_bytes()))
                .context("nothing was sent, since only --reference or a note in QUORATE_HOME makes an open safe to repeat")?;
        }
        Ok(())
    }

    /// To sign it again would make a second decision, and both could be paid.
    pub(crate) fn refuse_if_unsettled(&self, item: &Signable) -> Result<()> {
        let Some(name) = payload_name(item) else { return Ok(()) };
        let Some((path, note)) = self.notes_of(&name).next() else { return Ok(()) };
        Err(Stop::Undecided(format!(
            "an earlier open of this payload may have gone through; run `quorate submit {path}` to find out, \
             or give a --reference to open another all the same. The note of it is {}",
            note.display()
        ))
        .into())
    }
}
