//! Loading a ledger, which may have to wait for the repair of a record.
//!
//! Until then the copy is *stalled*. It claims only the prefix that it has read, under the lowest
//! ballot, so that it outranks nobody. It takes no offer and answers no sweep, and so the records
//! behind the damage stay where they are: they may be the good copy that another node needs.

use quorate_rules::ShardId;
use quorate_rules::ledger::{Ballot, Head};
use quorate_store::unless_damaged;

use super::format::{Entry, Header, State};
use super::{Ledgers, Stamp};
use crate::Error;

impl Ledgers {
    /// Reads on from the end of the copy, and takes up `state` if that reaches the end of the store.
    pub(super) fn load(&mut self, shard: ShardId, state: State) -> Result<(), Error> {
        let ledger = &mut self.ledgers[shard as usize];
        for length in ledger.end.length + 1..=self.store.last_index(shard.into()) {
            let Some(entry) = unless_damaged(Entry::read(&self.store, shard, length))? else {
                let head = std::cmp::min_by_key(ledger.end, state.witnessed.head, |it| it.length);
                ledger.promised = state.promised.max(state.accepted.ballot);
                ledger.witnessed = Stamp { ballot: Ballot::default(), head };
                ledger.accepted = ledger.witnessed;
                ledger.stalled = Some(state);
                return Ok(());
            };
            ledger.directory.add(length, &entry.record);
            ledger.end = Head { length, digest: entry.header.digest };
        }
        (ledger.accepted, ledger.witnessed) = (state.accepted, state.witnessed);
        ledger.check_standing();
        Ok(())
    }

    /// Tries the stalled copies again, and says whether any has got further.
    pub fn resume(&mut self) -> Result<bool, Error> {
        let mut any = false;
        for shard in self.shards() {
            let end = self.get(shard).end;
            if let Some(state) = self.get_mut(shard).stalled.take() {
                self.load(shard, state)?;
                if self.get(shard).end != end {
                    self.changed.insert(shard);
                    any = true;
                }
            }
        }
        Ok(any)
    }

    /// The position of the record that a stalled copy waits for.
    pub fn stalled_at(&self, shard: ShardId) -> Option<u64> {
        let ledger = self.get(shard);
        ledger.stalled.as_ref().map(|_| ledger.end.length + 1)
    }

    /// Cuts a stalled copy short of its damage, which makes it an older copy of itself.
    pub fn cut_short(&mut self, shard: ShardId) -> Result<(), Error> {
        let (group, length) = (shard.into(), self.get(shard).end.length);
        // A damaged checkpoint past that point has yet to be removed.
        if self.store.checkpoint_index(group) > Some(length) {
            return Ok(());
        }
        let Some(state) = self.get_mut(shard).stalled.take() else { return Ok(()) };
        tracing::error!(shard, length, "no witness has a damaged record; cutting the ledger short");
        self.store.set_aside(group)?;
        self.store.truncate(group, length + 1);
        let ledger = self.get_mut(shard);
        if state.witnessed.head.length <= length {
            ledger.witnessed = state.witnessed;
            let is_whole = state.accepted.head.length <= length;
            ledger.accepted = if is_whole { state.accepted } else { state.witnessed };
        }
        self.save(shard);
        self.changed.insert(shard);
        Ok(())
    }

    /// A prefix of the stored records that has at least `length` of them.
    pub fn head_reaching(&self, shard: ShardId, length: u64) -> Result<Option<Head>, Error> {
        let ledger = self.get(shard);
        let accepted = ledger.stalled.as_ref().map_or(ledger.end, |state| state.accepted.head);
        let next = self.stored_head(shard, length + 1)?;
        Ok(next.or(Some(accepted).filter(|head| head.length >= length)))
    }

    /// The stored prefix of that length, loaded or not, if its last record can be read.
    pub fn stored_head(&self, shard: ShardId, length: u64) -> Result<Option<Head>, Error> {
        if !(1..=self.store.last_index(shard.into())).contains(&length) {
            return Ok(None);
        }
        let header = unless_damaged(Header::read(&self.store, shard, length))?;
        Ok(header.map(|header| Head { length, digest: header.digest }))
    }
}
