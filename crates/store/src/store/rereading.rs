//! Asks the drive again for the blocks that it has [failed to read](crate::unread).

use super::{Background, Store};
use crate::Error;
use crate::files::FileName;
use crate::job::Work;

/// The rest between tries is a quarter of the time for which reads have failed, within these bounds.
/// A bad sector can keep a drive busy for seconds.
const LEAST_REST_MS: u64 = 500;
const LONGEST_REST_MS: u64 = 60_000;

/// When the drive is asked next. This exists while any block is unread.
pub(super) struct Rereading {
    since_ms: u64,
    next_ms: u64,
    is_due: bool,
}

impl Store {
    /// Whether the drive has failed to read a block that it has not read or been given since. What lies there
    /// may be sound, so nothing may be called lost, or be given up, because this store cannot show it.
    pub fn has_failed_reads(&self) -> bool {
        !self.dir.unread.is_empty()
    }

    /// The paths of the files with blocks that the drive has failed to read.
    pub fn unread_files(&self) -> Vec<String> {
        self.dir.unread.files().into_iter().map(|name| self.dir.path_of(name)).collect()
    }

    pub(super) fn tick_rereading(&mut self, now_ms: u64) {
        if !self.has_failed_reads() {
            self.rereading = None;
            return;
        }
        let next_ms = now_ms + LEAST_REST_MS;
        let it =
            self.rereading.get_or_insert(Rereading { since_ms: now_ms, next_ms, is_due: false });
        if now_ms >= it.next_ms {
            let rest_ms = ((now_ms - it.since_ms) / 4).clamp(LEAST_REST_MS, LONGEST_REST_MS);
            (it.next_ms, it.is_due) = (now_ms + rest_ms, true);
        }
    }

    pub(super) fn place_rereading(&mut self) -> Option<(Background, Work)> {
        let is_due = std::mem::take(&mut self.rereading.as_mut()?.is_due);
        is_due.then_some((Background::Rereading, Work::Reread))
    }

    pub(super) fn finish_rereading(
        &mut self,
        come_back: Result<Vec<FileName>, Error>,
    ) -> Result<(), Error> {
        self.background = None;
        let come_back = come_back?;
        if !come_back.is_empty() {
            self.inspect_afresh(come_back);
        }
        // A file that is still unread, and under no repair, has yet to be replaced.
        self.dir.suspects().extend(self.dir.unread.files());
        Ok(())
    }
}
