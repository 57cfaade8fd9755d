//! When a restored fleet closed proving, where only its log says so.

use super::log::Log;
use crate::Stop;
use quorate_consensus::Payload;
use quorate_protocol::Millis;
use quorate_shard::state::ShardState;

/// A fleet on hold logs next to nothing. If the closing is not this near, a loss has taken it.
const MOST_BYTES: usize = 64 << 20;

/// The search for it, which is made once for each restore.
#[derive(Default)]
pub(super) struct Closing(Option<(u64, Option<Millis>)>);

impl Closing {
    /// The order's deadline must do where that part of the log is damaged, or past the retention.
    pub fn by_ms(
        &mut self,
        log: &Log<'_>,
        state: &ShardState,
        deadline_ms: Option<Millis>,
    ) -> Option<Millis> {
        let deadline_ms = deadline_ms?;
        Some(self.logged_ms(log, state).map_or(deadline_ms, |it| it.min(deadline_ms)))
    }

    fn logged_ms(&mut self, log: &Log<'_>, state: &ShardState) -> Option<Millis> {
        let term = state.term_before_unnoted_closing()?;
        self.0.take_if(|(searched, _)| *searched != term);
        self.0.get_or_insert_with(|| (term, search(log, state, term).ok().flatten())).1
    }
}

fn search(log: &Log<'_>, state: &ShardState, term: u64) -> Result<Option<Millis>, Stop> {
    let end = state.progress().index + 1;
    let (mut next, mut high) = (log.store.first_index(log.group.id()), end);
    while next < high {
        let middle = next.midpoint(high);
        match log.read(middle, 0)?.first().is_some_and(|entry| entry.term <= term) {
            true => next = middle + 1,
            false => high = middle,
        }
    }
    let (mut bytes, mut latest_ms) = (0, 0);
    while next < end && bytes < MOST_BYTES {
        let entries = log.read(next, 1 << 20)?;
        if entries.is_empty() {
            break;
        }
        for entry in entries.iter().take_while(|entry| entry.index < end) {
            (next, bytes) = (entry.index + 1, bytes + entry.size());
            let Payload::Data(data) = &entry.payload else { continue };
            let Some((time_ms, closes)) = ShardState::time_and_closing(data) else { continue };
            latest_ms = time_ms.max(latest_ms);
            if closes {
                return Ok(Some(latest_ms));
            }
        }
    }
    Ok(None)
}
