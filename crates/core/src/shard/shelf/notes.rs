//! What a node's status says of the shelf.

use super::TROUBLE_SHOWN_MS;
use crate::host::Host;
use crate::shard::{Shard, Shards};
use quorate_protocol::fleet::ShelfTerms;

/// A lag or an overrun that has lasted so long is shown.
const SHOWN_AFTER_MS: u64 = 60_000;
/// A log overruns if it spans more windows than this.
const MOST_WINDOWS: u64 = 2;

/// A log that reaches far past the window.
#[derive(Clone, Copy)]
pub(super) struct Overrun {
    since: u64,
    /// An open decision needs those entries, so the shelf is not at fault.
    is_needed: bool,
}

impl Shard {
    /// The entries up to the time `before` are past the window.
    pub(super) fn note_overrun(&mut self, host: &Host, window_ms: u64, before: u64) {
        let (store, id) = (&host.disk.store, self.group().id());
        let since = self.shelf.overrun.map_or(host.clock(), |it| it.since);
        // A drill makes no packs, so its logs only grow.
        let overruns =
            store.span_of_log_ms(id) > MOST_WINDOWS * window_ms && !host.may_be_a_drill();
        self.shelf.overrun = overruns.then(|| Overrun {
            since,
            is_needed: !store.withholds(id)
                && store.shelvable_through(id, u64::MAX, before).is_none(),
        });
    }
}

impl Host {
    /// What needs its operator's attention, if anything. It names one shard for each trouble, which bounds a status.
    pub fn trouble_with_shelf(&self, shards: &Shards) -> Option<String> {
        let unconfigured = "its `shelf_file` lacks the fleet's key or one of the stores";
        let failure =
            self.shelf.trouble.as_ref().filter(|(_, at)| self.clock() < at + TROUBLE_SHOWN_MS);
        let lags = shards.iter().map(|(id, it)| (it.shelf_lag_ms(self), id));
        let lag = lags.max().filter(|(lag_ms, _)| *lag_ms >= SHOWN_AFTER_MS);
        let notes = [
            self.lacks_shelf().then(|| unconfigured.into()),
            failure.map(|(shown, _)| shown.clone()),
            lag.map(|(lag_ms, shard)| {
                format!("a pack of shard {shard} has been due for {} s", lag_ms / 1000)
            }),
            shards.iter().find_map(|(id, it)| it.shelf.scrubber.trouble(*id)),
            self.overrun(shards, false),
        ];
        let notes = Vec::from_iter(notes.into_iter().flatten());
        (!notes.is_empty()).then(|| ShelfTerms::NOTE.to_owned() + &notes.join(", and "))
    }

    /// Names a log that an open decision keeps on a disk which still has room for it.
    pub fn log_kept_for_a_decision(&self, shards: &Shards) -> Option<String> {
        self.overrun(shards, true)
    }

    fn overrun(&self, shards: &Shards, is_needed: bool) -> Option<String> {
        // A disk that is nearly full may not last that long.
        let patience_ms = if self.disk.is_tight { 0 } else { SHOWN_AFTER_MS };
        let is_it =
            |it: Overrun| it.is_needed == is_needed && self.clock() >= it.since + patience_ms;
        let (shard, _) = shards.iter().find(|(_, it)| it.shelf.overrun.is_some_and(is_it))?;
        let cause = if is_needed { ", since a decision has long been open" } else { "" };
        Some(format!("its log of shard {shard} reaches far past the window{cause}"))
    }
}
