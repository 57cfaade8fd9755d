//! The state: one SQLite table of [`Record`]s, which the executor and operators' commands share.
//!
//! A command writes only orders. The executor reads them in the transaction that marks its next
//! payments as started, so one of the two always sees the other. SQLite checks its own structure and
//! not what it holds, so each row has a checksum.

mod location;
mod overview;
mod stays;
mod upgrade;

pub use location::Location;
pub use overview::{Overview, Remainder};
pub use stays::Stays;

use crate::record::{Approval, Changes, Key, Order, Record};
use anyhow::{Context, Result, ensure};
use rusqlite::{Connection, OpenFlags, Rows, TransactionBehavior::Immediate};
use std::collections::{BTreeMap, HashSet};
use std::{path::Path, time::Duration};

const FORMAT: u32 = 8;
/// Its records are read as they are. Its executor cannot read all of today's.
const OLDEST_FORMAT: u32 = 4;
/// A commit returns once it would survive a power cut.
const SETTINGS: &str = "PRAGMA synchronous = FULL; PRAGMA cache_size = -16384";
const TABLE: &str =
    "CREATE TABLE records (key TEXT PRIMARY KEY, value TEXT, checksum INTEGER) WITHOUT ROWID";
/// How long a write waits for another process's.
const WRITE_PATIENCE: Duration = Duration::from_secs(60);

pub struct Store {
    connection: Connection,
    name: String,
    /// The number of the last order that it has given out.
    last_order: u64,
    /// A later save could move a bookmark past approvals that the failed one was to record.
    has_failed: bool,
}

impl Store {
    fn connect(path: &Path, name: &Path) -> Result<Self> {
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let connection = Connection::open_with_flags(path, flags)?;
        connection.busy_timeout(WRITE_PATIENCE)?;
        connection.execute_batch(SETTINGS)?;
        Ok(Self { connection, name: name.display().to_string(), last_order: 0, has_failed: false })
    }

    /// Makes a state of an empty file.
    fn fill(path: &Path, records: Vec<Record>) -> Result<()> {
        let mut store = Self::connect(path, path)?;
        store.connection.execute_batch(&format!("PRAGMA user_version = {FORMAT}; {TABLE}"))?;
        store.save(records.into_iter().map(|it| (it.key(), Some(it))).collect())?;
        store.connection.pragma_update(None, "journal_mode", "WAL")?;
        Ok(store.connection.close().map_err(|(_, why)| why)?)
    }

    fn open(Location { given, real }: &Location) -> Result<Self> {
        let open = || {
            let store = Self::connect(real, given)?;
            let (format, known) = (store.format()?, OLDEST_FORMAT..=FORMAT);
            ensure!(known.contains(&format), "this program reads format {FORMAT}, not {format}");
            let check: String =
                store.connection.pragma_query_value(None, "quick_check", |it| it.get(0))?;
            ensure!(check == "ok", "it is damaged: {check}");
            Ok(store)
        };
        open().with_context(|| given.display().to_string())
    }

    fn format(&self) -> Result<u32> {
        Ok(self.connection.pragma_query_value(None, "user_version", |it| it.get(0))?)
    }

    /// For the holder of the lock, before it writes.
    fn raise_format(self) -> Result<Self> {
        if self.format()? < FORMAT {
            let raised = self.connection.pragma_update(None, "user_version", FORMAT);
            raised.with_context(|| format!("cannot write {}", self.name))?;
        }
        Ok(self)
    }

    /// Visits the records in the order of their keys.
    pub fn read(&mut self, mut visit: impl FnMut(Record)) -> Result<()> {
        let mut read = || {
            decode(self.connection.prepare("SELECT * FROM records")?.query([])?, |record| {
                if let Record::Order(number, _) = record {
                    self.last_order = number;
                }
                visit(record);
            })
        };
        read().with_context(|| self.name.clone())
    }

    /// Returns the orders that are new, once the changes would survive a power cut.
    pub fn save(&mut self, changes: Changes) -> Result<Vec<Order>> {
        let save = || {
            ensure!(!std::mem::replace(&mut self.has_failed, true), "an earlier write has failed");
            let (transaction, mut orders) =
                (self.connection.transaction_with_behavior(Immediate)?, Vec::new());
            write(&transaction, changes)?;
            scan(&transaction, [self.last_order + 1, u64::MAX].map(Key::Order), |record| {
                if let Record::Order(number, order) = record {
                    self.last_order = number;
                    orders.push(order);
                }
            })?;
            transaction.commit()?;
            self.has_failed = false;
            anyhow::Ok(orders)
        };
        save().with_context(|| format!("cannot write {}", self.name))
    }

    /// Stores the orders, and returns those of their approvals that wait or are held just then.
    pub fn order(&mut self, orders: &[Order]) -> Result<Vec<Approval>> {
        let mut order = || {
            let transaction = self.connection.transaction_with_behavior(Immediate)?;
            let last = "SELECT max(key) FROM records WHERE key BETWEEN 'order' AND 'order~'";
            let last: Option<String> = transaction.query_one(last, [], |row| row.get(0))?;
            let last = last.map_or(Ok(0), |it| u64::from_str_radix(&it["order ".len()..], 16))?;
            let records =
                (last + 1..).zip(orders).map(|(number, it)| Record::Order(number, it.clone()));
            write(&transaction, records.map(|it| (it.key(), Some(it))).collect())?;
            let found = find(&transaction, orders)?;
            transaction.commit()?;
            // All else can be read from the feed again, so an order must not lie only in the `-wal` file.
            self.connection.query_one("PRAGMA wal_checkpoint(FULL)", [], |_| Ok(()))?;
            anyhow::Ok(found)
        };
        order().with_context(|| format!("cannot write {}", self.name))
    }

    /// Those of the orders' approvals that still wait or are held.
    pub fn find(&self, orders: &[Order]) -> Result<Vec<Approval>> {
        find(&self.connection, orders).with_context(|| self.name.clone())
    }
}

fn find(connection: &Connection, orders: &[Order]) -> Result<Vec<Approval>> {
    let ids = HashSet::<_>::from_iter(orders.iter().map(|it| it.id));
    let mut found = Vec::new();
    let mut note = |record| match record {
        Record::Waiting(it) | Record::Held(it, _) if ids.contains(&it.id) => found.push(it),
        _ => {}
    };
    scan(connection, [0, u64::MAX].map(Key::Waiting), &mut note)?;
    ids.iter().try_for_each(|id| scan(connection, [Key::Held(*id); 2], &mut note))?;
    Ok(found)
}

/// Visits the records from the first key to the last.
fn scan(connection: &Connection, keys: [Key; 2], visit: impl FnMut(Record)) -> Result<()> {
    let mut query = connection.prepare_cached("SELECT * FROM records WHERE key BETWEEN ? AND ?")?;
    decode(query.query(keys.map(|it| it.to_string()))?, visit)
}

fn decode(mut rows: Rows, mut visit: impl FnMut(Record)) -> Result<()> {
    while let Some(row) = rows.next()? {
        let (key, value) = (row.get_ref(0)?.as_str()?, row.get_ref(1)?.as_str()?);
        ensure!(
            row.get::<_, i64>(2)? == checksum(key, value),
            "it is damaged: a checksum does not match"
        );
        visit(serde_json::from_str(value)?);
    }
    Ok(())
}

fn write(connection: &Connection, changes: Changes) -> Result<()> {
    let mut put = connection.prepare_cached("REPLACE INTO records VALUES (?, ?, ?)")?;
    let mut delete = connection.prepare_cached("DELETE FROM records WHERE key = ?")?;
    let mut last = BTreeMap::new();
    last.extend(changes);
    for (key, record) in last {
        let key = key.to_string();
        match record.as_ref().map(serde_json::to_string).transpose()? {
            Some(value) => put.execute((&key, &value, checksum(&key, &value))),
            None => delete.execute([key]),
        }?;
    }
    Ok(())
}

fn checksum(key: &str, value: &str) -> i64 {
    use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
    xxh3_64_with_seed(value.as_bytes(), xxh3_64(key.as_bytes())).cast_signed()
}
