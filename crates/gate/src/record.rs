//! What survives a restart of the gate, in one SQLite file that only one process can have open.
//!
//! Each commit that seals a reference or learns an epoch adds a random *mark*, which the gate then writes to its token. So a
//! record that lacks the token's mark is an old copy, and is refused. Such a copy would give a paid
//! reference a second nonce, and would forget what the windows have been charged.

use crate::Token;
use crate::rules::Promise;
use crate::windows::Window;
use alloy_primitives::U256;
use anyhow::{Context, Result, ensure};
use quorate_crypto::{Hash, PublicKey};
use quorate_gate_api::{Birth, Fate, MAX_BATCH, Payment};
use quorate_planted::planted;
use quorate_policy::{Policy, Units};
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::{EpochNumber, Id, Millis, Reference};
use rusqlite::{Connection, OpenFlags, OptionalExtension, Params, params};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

const FORMAT: u32 = 1;
const TABLES: &str = "
    CREATE TABLE facts (name TEXT PRIMARY KEY, json TEXT NOT NULL);
    CREATE TABLE marks (mark BLOB NOT NULL);
    CREATE TABLE documents (hash BLOB PRIMARY KEY, text TEXT NOT NULL);
    CREATE TABLE promises (id BLOB PRIMARY KEY, genesis BLOB NOT NULL, json TEXT NOT NULL);
    CREATE TABLE fates (
        genesis BLOB NOT NULL, reference TEXT NOT NULL, chain INTEGER, nonce INTEGER, json TEXT NOT NULL,
        PRIMARY KEY (genesis, reference), UNIQUE (genesis, chain, nonce));
    CREATE TABLE charges (
        name TEXT NOT NULL, steady_ms INTEGER NOT NULL, total BLOB NOT NULL,
        PRIMARY KEY (name, steady_ms)) WITHOUT ROWID;";

/// The gate's file, while it is open.
pub struct Record {
    db: Connection,
    /// Whether anything since the last commit must never be forgotten.
    needs_mark: Cell<bool>,
}

impl Record {
    /// Makes the record for a token. One that has had a record before gets another only with `replaces`.
    pub fn create(path: &Path, token: &dyn Token, now_ms: Millis, replaces: bool) -> Result<()> {
        let is_used = token.mark()?.is_some() || !token.keys().is_empty();
        ensure!(
            replaces || !is_used,
            "the token has had a record before. If that is lost, pass --replace-lost-record"
        );
        File::options().write(true).create_new(true).mode(0o600).open(path).with_context(|| {
            format!(
                "cannot create {}. If an old or unfinished record is there, move it away",
                path.display()
            )
        })?;
        let record = Self::connect(path)?;
        record.begin()?;
        record.db.execute_batch(TABLES)?;
        record.db.pragma_update(None, "user_version", FORMAT)?;
        record.set_fact("birth", &Birth { at_ms: now_ms, replaces: is_used })?;
        let mark = record.add_mark()?;
        record.db.execute_batch("COMMIT")?;
        token.set_mark(mark)
    }

    /// Opens the record, unless it is an old copy or another token's.
    pub fn open(path: &Path, token: &dyn Token) -> Result<Self> {
        let name = path.display();
        ensure!(path.exists(), "there is no record at {name}. `quorate-gate init` makes one");
        let record = Self::connect(path)?;
        let format: u32 = record.db.pragma_query_value(None, "user_version", |it| it.get(0))?;
        ensure!(
            format == FORMAT,
            "{name} has format {format}, and this gate reads format {FORMAT}"
        );
        let mark = token.mark()?.context("the token has no mark, so this record is not its own")?;
        let sql = "SELECT rowid FROM marks WHERE mark = ? ORDER BY rowid DESC LIMIT 1";
        ensure!(
            record.one::<i64>(sql, [mark.0])?.is_some() || planted!("gate-takes-an-old-record"),
            "{name} is an old copy, or the record of another token, and could pay a reference twice. Put the \
             newest record back. If that is lost, move this one away and run \
             `quorate-gate init --replace-lost-record`"
        );
        // The gate may have died between its commit and the token.
        token.set_mark(record.newest_mark()?)?;
        Ok(record)
    }

    /// Forgets the newest epoch that the gate has seen of a vault, so that it takes a chain that was rolled back.
    pub fn rewind(&self, genesis: Hash) -> Result<()> {
        self.run("DELETE FROM facts WHERE name = ?", [format!("pin {genesis}")])
    }

    fn connect(path: &Path) -> Result<Self> {
        let connect = || {
            let db = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
            db.busy_timeout(Duration::ZERO)?;
            db.set_prepared_statement_cache_capacity(32);
            db.execute_batch(
                "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
                 BEGIN EXCLUSIVE; COMMIT",
            )?;
            rusqlite::Result::<_>::Ok(Self { db, needs_mark: false.into() })
        };
        connect().with_context(|| {
            format!("cannot open {}, which a running gate keeps locked", path.display())
        })
    }

    pub(crate) fn begin(&self) -> Result<()> {
        Ok(self.db.execute_batch("BEGIN")?)
    }

    /// Once this returns, what was signed since [`Self::begin`] may leave the gate.
    pub(crate) fn commit(&self, token: &dyn Token) -> Result<()> {
        let mut mark = None;
        if self.needs_mark.take() {
            let is_alone = token.mark()? == Some(self.newest_mark()?);
            ensure!(is_alone, "the token's mark has changed, so a second gate is using these keys");
            mark = Some(self.add_mark()?);
        }
        self.db.execute_batch("COMMIT").context("cannot write the record")?;
        mark.map_or(Ok(()), |it| token.set_mark(it))
    }

    fn add_mark(&self) -> Result<Hash> {
        let mark = Hash(rand::random());
        self.run("INSERT INTO marks VALUES (?)", [mark.0]).map(|()| mark)
    }

    fn newest_mark(&self) -> Result<Hash> {
        let mark = self.one("SELECT mark FROM marks ORDER BY rowid DESC LIMIT 1", [])?;
        mark.map(Hash).context("the record has no mark")
    }

    pub(crate) fn birth(&self) -> Result<Birth> {
        self.fact("birth")?.context("the record does not say when it was made")
    }

    /// Where the gate's count of time stood at the record's birth.
    pub(crate) fn steady_birth_ms(&self) -> Result<Millis> {
        Ok(self.fact("steady_birth_ms")?.unwrap_or(self.birth()?.at_ms))
    }

    /// Moves the count on, with all that it has dated, in a commit of its own.
    pub(crate) fn move_count(&self, by_ms: Millis) -> Result<()> {
        self.begin()?;
        // SQLite checks the key row by row, so a charge must not land on one that has yet to move.
        self.run("UPDATE charges SET steady_ms = -(steady_ms + ?)", [by_ms as i64])?;
        self.run("UPDATE charges SET steady_ms = -steady_ms", [])?;
        self.set_fact("steady_birth_ms", &(self.steady_birth_ms()? + by_ms))?;
        self.set_steady_ms(self.steady_ms()? + by_ms)?;
        self.db.execute_batch("COMMIT").context("cannot write the record")
    }

    /// The gate's count of time, which advances only while it runs.
    pub(crate) fn steady_ms(&self) -> Result<Millis> {
        Ok(self.fact("steady_ms")?.unwrap_or(self.birth()?.at_ms))
    }

    pub(crate) fn set_steady_ms(&self, steady_ms: Millis) -> Result<()> {
        self.set_fact("steady_ms", &steady_ms)
    }

    /// The key whose vouchers count for a vault, as of the newest epoch that the gate has seen.
    pub(crate) fn gate_key(&self, genesis: Hash) -> Result<Option<PublicKey>> {
        self.fact(&format!("gate {genesis}"))
    }

    pub(crate) fn set_gate_key(&self, genesis: Hash, key: PublicKey) -> Result<()> {
        self.set_fact(&format!("gate {genesis}"), &key)
    }

    pub(crate) fn roster(&self) -> Result<Option<RosterHistory>> {
        self.fact("roster")
    }

    pub(crate) fn set_roster(&self, history: &RosterHistory) -> Result<()> {
        self.set_fact("roster", history)
    }

    /// The number and the hash of the newest epoch that the gate has ever verified.
    pub(crate) fn pin(&self, genesis: Hash) -> Result<Option<(EpochNumber, Hash)>> {
        self.fact(&format!("pin {genesis}"))
    }

    pub(crate) fn set_pin(&self, genesis: Hash, pin: (EpochNumber, Hash)) -> Result<()> {
        self.needs_mark.set(true);
        self.set_fact(&format!("pin {genesis}"), &pin)
    }

    pub(crate) fn document(&self, hash: Hash) -> Result<Option<Policy>> {
        let text: Option<String> =
            self.one("SELECT text FROM documents WHERE hash = ?", [hash.0])?;
        let policy = text.map(|it| Policy::parse(&it)).transpose()?;
        ensure!(
            policy.as_ref().is_none_or(|it| it.hash() == hash),
            "the record's policy {hash} is damaged"
        );
        Ok(policy)
    }

    pub(crate) fn add_document(&self, policy: &Policy) -> Result<()> {
        self.run(
            "INSERT OR IGNORE INTO documents VALUES (?, ?)",
            params![policy.hash().0, policy.text()],
        )
    }

    pub(crate) fn promises(&self, genesis: Hash) -> Result<Vec<Promise>> {
        self.all("SELECT json FROM promises WHERE genesis = ?", [genesis.0])
    }

    pub(crate) fn set_promise(&self, genesis: Hash, promise: &Promise) -> Result<()> {
        let json = serde_json::to_string(promise)?;
        self.run("REPLACE INTO promises VALUES (?, ?, ?)", params![promise.id.0, genesis.0, json])
    }

    pub(crate) fn drop_promise(&self, id: Id) -> Result<()> {
        self.run("DELETE FROM promises WHERE id = ?", [id.0])
    }

    pub(crate) fn fate(&self, genesis: Hash, reference: &Reference) -> Result<Option<Fate>> {
        let sql = "SELECT json FROM fates WHERE genesis = ? AND reference = ?";
        match self.all(sql, params![genesis.0, reference.as_str()])?.pop() {
            None => self.fact(&name_of_unknown(genesis, reference)),
            sealed => Ok(sealed),
        }
    }

    /// Binds a reference for good.
    pub(crate) fn seal(&self, genesis: Hash, reference: &Reference, fate: &Fate) -> Result<()> {
        self.needs_mark.set(true);
        let (chain, nonce) = match fate {
            Fate::Signed(it) => (Some(it.cost.movement.chain as i64), Some(it.nonce as i64)),
            Fate::Never { .. } => (None, None),
            Fate::Unknown { .. } => {
                return self.set_fact(&name_of_unknown(genesis, reference), fate);
            }
        };
        let sql = match planted!("gate-forgets-references") {
            false => "INSERT INTO fates VALUES (?, ?, ?, ?, ?)",
            true => "REPLACE INTO fates VALUES (?, ?, ?, ?, ?)",
        };
        self.run(
            sql,
            params![genesis.0, reference.as_str(), chain, nonce, serde_json::to_string(fate)?],
        )
    }

    /// Stores a payment again, with one more transaction.
    pub(crate) fn raise(&self, genesis: Hash, reference: &Reference, fate: &Fate) -> Result<()> {
        // A copy that lacked this transaction could not tell that it had paid the reference.
        self.needs_mark.set(true);
        let sql = "UPDATE fates SET json = ? WHERE genesis = ? AND reference = ?";
        self.run(sql, params![serde_json::to_string(fate)?, genesis.0, reference.as_str()])
    }

    pub(crate) fn next_nonce(&self, genesis: Hash, chain: u64) -> Result<Option<u64>> {
        let sql =
            "SELECT nonce FROM fates WHERE genesis = ? AND chain = ? ORDER BY nonce DESC LIMIT 1";
        Ok(self.one::<i64>(sql, params![genesis.0, chain as i64])?.map(|last| last as u64 + 1))
    }

    pub(crate) fn payments(&self, genesis: Hash, chain: u64, from: u64) -> Result<Vec<Payment>> {
        let sql = "SELECT json FROM fates WHERE genesis = ? AND chain = ? AND nonce >= ? ORDER BY nonce LIMIT ?";
        let from = i64::try_from(from).unwrap_or(i64::MAX);
        let fates = self.all(sql, params![genesis.0, chain as i64, from, MAX_BATCH as i64])?;
        let payment = |fate| if let Fate::Signed(it) = fate { Some(it) } else { None };
        Ok(fates.into_iter().filter_map(payment).collect())
    }

    /// All that a window had been charged up to a time. What it was charged between two times is the
    /// difference of two such totals, so a busy day costs no more to sum than a quiet one.
    pub(crate) fn total(&self, window: &Window, until_ms: Millis) -> Result<U256> {
        let sql = "SELECT total FROM charges WHERE name = ? AND steady_ms <= ? ORDER BY steady_ms DESC LIMIT 1";
        let total = self.one::<[u8; 32]>(sql, params![window.to_string(), until_ms as i64])?;
        Ok(total.map_or(U256::ZERO, U256::from_be_bytes))
    }

    pub(crate) fn charge(&self, window: &Window, units: Units, steady_ms: Millis) -> Result<()> {
        let total = (self.total(window, steady_ms)? + U256::from(units)).to_be_bytes::<32>();
        self.run(
            "REPLACE INTO charges VALUES (?, ?, ?)",
            params![window.to_string(), steady_ms as i64, total],
        )?;
        self.set_steady_ms(steady_ms)
    }

    fn fact<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        Ok(self.all("SELECT json FROM facts WHERE name = ?", [name])?.pop())
    }

    fn set_fact(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.run("REPLACE INTO facts VALUES (?, ?)", [name, &serde_json::to_string(value)?])
    }

    fn run(&self, sql: &str, values: impl Params) -> Result<()> {
        self.db.prepare_cached(sql)?.execute(values).map(drop).context("cannot write the record")
    }

    fn one<T: rusqlite::types::FromSql>(
        &self,
        sql: &str,
        values: impl Params,
    ) -> Result<Option<T>> {
        let row = self.db.prepare_cached(sql)?.query_row(values, |it| it.get(0));
        row.optional().context("cannot read the record")
    }

    /// The rows of a query for one column of JSON.
    fn all<T: DeserializeOwned>(&self, sql: &str, values: impl Params) -> Result<Vec<T>> {
        let mut statement = self.db.prepare_cached(sql)?;
        let rows = statement.query_map(values, |it| it.get::<_, String>(0))?;
        let read: Result<_> = rows.map(|json| Ok(serde_json::from_str(&json?)?)).collect();
        read.context("cannot read the record")
    }
}

/// Such a fate is kept among the facts, since release 0.10.0 would fail on it among the others.
fn name_of_unknown(genesis: Hash, reference: &Reference) -> String {
    format!("unknown {genesis} {}", reference.as_str())
}
