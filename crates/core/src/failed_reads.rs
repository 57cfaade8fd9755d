//! Notices that readers keep being turned away by this node's own files, whatever the scrubber thinks of them.

/// A read may fail for this long without anything being wrong: a repair or a trim has overtaken it.
const PATIENCE_MS: u64 = 5000;
/// Longer than a client rests between its tries.
const LULL_MS: u64 = 10_000;

/// The first and the last of the failures that have come with no lull between them.
#[derive(Default)]
pub(crate) struct FailedReads(Option<(u64, u64)>);

impl FailedReads {
    pub fn note(&mut self, now: u64) {
        self.0 = Some((self.recent(now).map_or(now, |(first, _)| first), now));
    }

    pub fn are_lasting(&self, now: u64) -> bool {
        self.recent(now).is_some_and(|(first, last)| last >= first + PATIENCE_MS)
    }

    fn recent(&self, now: u64) -> Option<(u64, u64)> {
        self.0.filter(|(_, last)| now < last + LULL_MS)
    }
}
