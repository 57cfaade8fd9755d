//! Reads entries from the stores.
//!
//! A reader that must not wait asks the cache with [`Shelf::cached`]. If that misses, another thread calls
//! [`Shelf::fetch`], and the reader tries again.

use crate::cache::{Cache, Piece};
use crate::list::reaching;
use crate::pack::{Block, Table};
use crate::stores::PATIENCE;
use crate::{Error, List, Pack, PackRef, Shelf};
use bytes::Bytes;
use quorate_crypto::Hash;
use quorate_planted::planted;
use quorate_protocol::ShardId;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, MutexGuard};
use std::time::Duration;

/// Every store gets a short time first, so that a slow one does not hide a quick one.
const PATIENCES: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(10)];
/// A decision's votes follow its open, so a read takes this much of what comes next.
const AHEAD_BYTES: u64 = 1 << 20;

/// What the cache knows of an entry.
#[derive(Debug, PartialEq)]
pub enum Cached {
    /// Its bytes.
    Entry(Bytes),
    /// It is in no pack.
    Unlisted,
    /// No store had it when all were last asked.
    Lost,
    /// It must be fetched.
    Unknown,
}

impl Shelf {
    /// Looks for an entry, and asks no store.
    pub fn cached(&self, list: &List, index: u64) -> Cached {
        let cache = self.cache();
        let missing =
            |hash| if cache.lost.contains(&hash) { Cached::Lost } else { Cached::Unknown };
        let mut next = reaching(list.roots(), index);
        while let Some(pack) = next.filter(|it| it.reaches_from <= index) {
            let Some(Piece::Table(table)) = cache.get(&pack.hash) else {
                return missing(pack.hash);
            };
            if index >= pack.first {
                let Block { entries, hash, .. } = blocks_from(&table, index)[0].clone();
                return match cache.get(&hash) {
                    Some(Piece::Block(all)) => {
                        Cached::Entry(all[(index - entries.start) as usize].clone())
                    }
                    _ => missing(hash),
                };
            }
            next = reaching(&table.children, index);
        }
        Cached::Unlisted
    }

    /// Brings an entry into the cache, or notes there that it is lost.
    pub fn fetch(&self, shard: ShardId, list: &List, index: u64) -> Result<(), Error> {
        let Some(pack) = self.find(shard, list, index)?.filter(|it| it.first <= index) else {
            return Ok(());
        };
        let table = self.table(shard, &pack)?;
        let blocks = blocks_from(&table, index);
        let (wanted, start) = (&blocks[0], blocks[0].place.start);
        if self.cache().get(&wanted.hash).is_some() {
            return Ok(());
        }
        let blocks = &blocks[..blocks.partition_point(|it| it.place.start < start + AHEAD_BYTES)];
        let end = blocks[blocks.len() - 1].place.end;
        let range = pack.table_bytes + start..pack.table_bytes + end;
        let read = self.read(shard, &pack, range, &PATIENCES, |stretch| {
            let open = |it: &Block| Some((it.clone(), it.open(&self.key, &stretch, start)?));
            Some(Vec::from_iter(blocks.iter().map_while(open))).filter(|it| !it.is_empty())
        });
        // The wanted block goes in last, so that it stays longest.
        for (block, entries) in self.noting_loss(wanted.hash, read)?.into_iter().rev() {
            let size = (block.place.end - block.place.start) as usize;
            self.cache().insert(block.hash, Piece::Block(entries.into()), size);
        }
        Ok(())
    }

    /// Reads on from the entry `from`, to about `most_bytes`. It may give fewer, or none.
    pub fn entries(
        &self,
        shard: ShardId,
        list: &List,
        from: u64,
        most_bytes: usize,
    ) -> Result<Vec<Bytes>, Error> {
        self.fetch(shard, list, from)?;
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while bytes < most_bytes
            && let Cached::Entry(entry) = self.cached(list, from + entries.len() as u64)
        {
            bytes += entry.len();
            entries.push(entry);
        }
        Ok(entries)
    }

    /// Reads the whole pack from one store that has a good copy, and asks no further one.
    pub fn any_good_copy(&self, shard: ShardId, pack: PackRef) -> Result<Pack, Error> {
        let patiences = [PATIENCES[0], PATIENCES[1], PATIENCE];
        self.read(shard, &pack, 0..pack.size + 1, &patiences, |it| Pack::check(&self.key, pack, it))
    }

    /// Has the stores asked again for what they lacked. Call it every few seconds.
    pub fn forget_losses(&self) {
        self.cache().lost.clear();
    }

    /// The first pack that ends at `index` or later.
    pub fn find(&self, shard: ShardId, list: &List, index: u64) -> Result<Option<PackRef>, Error> {
        Ok(self.path(shard, list, index)?.pop())
    }

    /// The packs whose tables lead to the one that [`Self::find`] gives, and then that one.
    pub fn path(&self, shard: ShardId, list: &List, index: u64) -> Result<Vec<PackRef>, Error> {
        let mut path = Vec::from_iter(reaching(list.roots(), index));
        while let Some(pack) = path.last().filter(|it| it.height > 0 && index < it.first)
            && let Some(child) = reaching(&self.table(shard, pack)?.children, index)
        {
            path.push(child);
        }
        Ok(path)
    }

    pub(crate) fn table(&self, shard: ShardId, pack: &PackRef) -> Result<Arc<Table>, Error> {
        if let Some(Piece::Table(table)) = self.cache().get(&pack.hash) {
            return Ok(table);
        }
        let read = self.read(shard, pack, 0..pack.table_bytes, &PATIENCES, |it| {
            Table::open(&self.key, pack, &it)
        });
        let table = Arc::new(self.noting_loss(pack.hash, read)?);
        self.cache().insert(pack.hash, Piece::Table(table.clone()), 2 * pack.table_bytes as usize);
        Ok(table)
    }

    /// Takes the first copy that `open` accepts.
    fn read<T>(
        &self,
        shard: ShardId,
        pack: &PackRef,
        range: Range<u64>,
        patiences: &[Duration],
        open: impl Fn(Bytes) -> Option<T>,
    ) -> Result<T, Error> {
        let (object, mut failure) = (self.name_of(shard, pack), None);
        let mut unanswered = Vec::from_iter(0..self.stores.len());
        unanswered.rotate_left(self.favourite.load(Relaxed));
        for &patience in patiences {
            failure = None;
            for at in std::mem::take(&mut unanswered) {
                let (name, store) = &self.stores[at];
                let lack = match store.get(&object, range.clone(), patience) {
                    Ok(copy) => match copy.and_then(&open) {
                        Some(opened) => {
                            self.favourite.store(at, Relaxed);
                            return Ok(opened);
                        }
                        None => self.check_label(*name, &**store, patience),
                    },
                    Err(why) => Err(Error::Failed(*name, why)),
                };
                if let Err(why) = lack {
                    failure = Some(why);
                    unanswered.push(at);
                }
            }
        }
        let gives_its_label = |at: &usize| {
            let (name, store) = &self.stores[*at];
            self.check_label(*name, &**store, PATIENCES[0]).is_ok()
        };
        Err(match failure.filter(|_| !planted!("silent-store-has-lost-it")) {
            Some(Error::Failed(name, why)) if unanswered.iter().all(gives_its_label) => {
                Error::Unreadable(name, Box::new(*pack), why)
            }
            failure => failure.unwrap_or(Error::Lost(*pack)),
        })
    }

    fn noting_loss<T>(&self, piece: Hash, read: Result<T, Error>) -> Result<T, Error> {
        if let Err(Error::Lost(_)) = read {
            self.cache().lost.insert(piece);
        }
        read
    }

    fn cache(&self) -> MutexGuard<'_, Cache> {
        self.cache.lock().expect("no holder of this lock panics")
    }
}

/// The block with this entry, and those after it.
fn blocks_from(table: &Table, index: u64) -> &[Block] {
    &table.blocks[table.blocks.partition_point(|it| it.entries.end <= index)..]
}
