//! Reads a pack from every store, and puts a bad copy again. This runs on the shelf's lane.

use super::work::read_entries;
use quorate_protocol::ShardId;
use quorate_shelf::{Error, PackRef, Scrubbed, Shelf};
use quorate_store::Snapshot;

/// What came of the packs that one job has read.
#[derive(Default)]
pub(super) struct Tally {
    pub bytes: u64,
    pub mended: u64,
    /// Some store had no good copy of one, so the shard's flag is raised.
    pub has_met_a_bad_copy: bool,
}

pub(super) struct Mender<'a> {
    pub shelf: &'a Shelf,
    pub shard: ShardId,
    /// A pack that no store has is made again from here.
    log: &'a Snapshot,
    may_write: bool,
    pub tally: Tally,
}

impl<'a> Mender<'a> {
    pub fn new(shelf: &'a Shelf, shard: ShardId, log: &'a Snapshot, may_write: bool) -> Self {
        Self { shelf, shard, log, may_write, tally: Tally::default() }
    }

    /// Succeeds only if every store now has a good copy.
    pub fn mend(&mut self, pack: PackRef) -> Result<(), Error> {
        let Self { shelf, shard, log, .. } = *self;
        let Scrubbed { good, mut bad, mut unreadable, mut failures } = shelf.scrub(shard, pack);
        self.tally.bytes += pack.size;
        // A bucket with versioning would keep each of those puts.
        let is_futile =
            |name: &mut _| unreadable.contains_key(name) && shelf.is_futile(*name, &pack);
        let futile = Vec::from_iter(bad.extract_if(.., is_futile));
        failures.extend(futile.iter().filter_map(|name| unreadable.remove(name)));
        let Some(first_bad) = bad.first() else { return failures.pop().map_or(Ok(()), Err) };
        if !self.may_write {
            return Err(Error::NotKept(*first_bad));
        }
        // One bad copy is seldom alone, and once this one is mended nothing else would tell a new leader.
        if !std::mem::replace(&mut self.tally.has_met_a_bad_copy, true) {
            failures.extend(shelf.flag(shard, true).err());
        }
        let own = || read_entries(log, pack.first..=pack.last, usize::MAX);
        let Some(good) = good.or_else(|| shelf.remake(shard, pack, &own()?)) else {
            let doubt = failures.pop().or(unreadable.into_values().next());
            return Err(doubt.unwrap_or(Error::Lost(pack)));
        };
        for name in bad {
            tracing::warn!(shard, store = %name, first = pack.first, "putting a pack on the shelf again");
            let put = shelf.put_in(name, shard, &good);
            let checked = put.and_then(|()| shelf.read_back_from(name, shard, &good));
            if let Err(Error::Unreadable(..)) = checked {
                shelf.note_futile_put(name, &pack);
            }
            match checked {
                Ok(()) => self.tally.mended += 1,
                Err(why) => {
                    tracing::warn!(shard, error = %why, "the copy is not mended");
                    // A store that can neither read nor replace this object may still take the others.
                    failures.push(unreadable.remove(&name).unwrap_or(why));
                }
            }
        }
        failures.pop().map_or(Ok(()), Err)
    }
}
