//! Many signatures at once, with the verdicts of [`PublicKey::verify`].
//!
//! Members sign again and again, so each Ed25519 key gets a table that makes its next signatures
//! cheap. Every signature is still judged by its own equation: nothing is combined at random, and
//! a bad signature costs its neighbours nothing.
//!
//! # Why the verdicts equal the reference's
//!
//! The reference accepts when S < L, the key A and R both decode, neither has small order, and
//! `[S]B - [k]A` encodes to the bytes of R. We decide only the *ordinary* claims: those where the
//! bytes alone show that S < L and that neither point has small order, and where A decodes. What
//! is left of the rule is the comparison, which also proves that R decodes. An [`Engine`] multiplies
//! by the very integers S and k, never by others that agree with them modulo L, so a key with a
//! torsion part is judged rightly too. Every other claim goes to the reference.

mod cache;
#[cfg(test)]
pub(crate) mod tests;

use crate::challenge::{Transcript, challenges};
use crate::engine::{Engine, KeyTable, Table, WideTable};
use crate::key::Encoded;
use crate::{PublicKey, Signature};
use cache::Cache;
use curve25519_dalek::constants::EIGHT_TORSION;
use std::sync::{LazyLock, RwLock};

/// Claims that share one inversion, and one hold on the cache's lock.
const CLAIMS_PER_ROUND: usize = 128;

/// A point or a scalar as RFC 8032 encodes it.
pub(crate) type Bytes = [u8; 32];

/// The claim that `key` signed `message`.
#[derive(Clone, Copy)]
pub struct Claim<'a> {
    pub key: &'a PublicKey,
    pub message: &'a [u8],
    pub signature: &'a Signature,
}

/// Checks many signatures. One instance serves every thread of a process.
pub struct BulkVerifier {
    engine: Engine,
    cache: RwLock<Tables>,
}

struct Tables {
    narrow: Cache<KeyTable>,
    /// For the busiest keys.
    wide: Cache<WideTable>,
}

impl Tables {
    fn of(&self, transcripts: &[Transcript<'_>]) -> Vec<Option<Table<'_>>> {
        let get = |key| {
            self.wide.get(key).map(Table::Wide).or_else(|| self.narrow.get(key).map(Table::Narrow))
        };
        transcripts.iter().map(|transcript| get(transcript.key)).collect()
    }

    /// Keys that have earned a wide table: as many as are built at once for the price of one, or none.
    fn busy_keys(
        &self,
        transcripts: &[Transcript<'_>],
        tables: &[Option<Table<'_>>],
        lanes: usize,
    ) -> Vec<Bytes> {
        if !self.wide.has_room() {
            return Vec::new();
        }
        let narrow =
            transcripts.iter().zip(tables).filter(|it| matches!(it.1, Some(Table::Narrow(_))));
        let mut busy =
            Vec::from_iter(narrow.map(|it| *it.0.key).filter(|key| self.narrow.is_busy(key)));
        busy.sort_unstable();
        busy.dedup();
        busy.truncate(if busy.len() < lanes { 0 } else { lanes });
        // No other thread builds them too, and a key that loses its wide table must earn it again.
        busy.iter().for_each(|key| self.narrow.forget_uses(key));
        busy
    }
}

impl Default for BulkVerifier {
    fn default() -> Self {
        Self::new(Self::DEFAULT_CACHE_BYTES)
    }
}

impl BulkVerifier {
    /// Enough for 80,000 keys, or without IFMA for 40,000 and wide tables for 10,000 of them.
    pub const DEFAULT_CACHE_BYTES: usize = 512 << 20;

    /// A verifier on [`Engine::chosen`]. Its tables grow with the keys it meets, to `cache_bytes`.
    pub fn new(cache_bytes: usize) -> Self {
        Self::on(Engine::chosen(), cache_bytes)
    }

    pub fn on(engine: Engine, cache_bytes: usize) -> Self {
        // Eight lanes already take rows as fast as memory gives them.
        let wide_bytes = if engine.0.lanes() < 8 { cache_bytes / 2 } else { 0 };
        let (narrow, wide) = (Cache::new(cache_bytes - wide_bytes), Cache::new(wide_bytes));
        Self { engine, cache: RwLock::new(Tables { narrow, wide }) }
    }

    /// One verdict per claim, each equal to that of [`PublicKey::verify`].
    pub fn verify(&self, claims: &[Claim<'_>]) -> Vec<bool> {
        let mut verdicts = Vec::with_capacity(claims.len());
        for round in claims.chunks(CLAIMS_PER_ROUND) {
            verdicts.extend(self.judge(round).into_iter().zip(round).map(|(verdict, claim)| {
                verdict.unwrap_or_else(|| claim.key.verify(claim.message, claim.signature))
            }));
        }
        verdicts
    }

    /// The name of the engine in use.
    pub fn engine(&self) -> &'static str {
        self.engine.name()
    }

    /// How many keys have a table.
    pub fn cached_keys(&self) -> usize {
        self.read().narrow.len()
    }

    /// The memory of those tables.
    pub fn cached_bytes(&self) -> usize {
        let tables = self.read();
        tables.narrow.bytes() + tables.wide.bytes()
    }

    /// `None` leaves a claim to the reference.
    fn judge(&self, claims: &[Claim<'_>]) -> Vec<Option<bool>> {
        let (places, transcripts): (Vec<_>, Vec<_>) = (claims.iter().enumerate())
            .filter_map(|(place, claim)| Some((place, ordinary(claim)?)))
            .unzip();
        let mut cache = self.read();
        for Transcript { key, .. } in &transcripts {
            cache.narrow.prefetch(key);
            cache.wide.prefetch(key);
        }
        let challenges = challenges(self.engine, &transcripts);
        let mut tables = cache.of(&transcripts);

        // Building a table costs little more than one verification without it, so there is no
        // path without it. No lock is held meanwhile.
        let lacking = transcripts.iter().zip(&tables).filter(|(_, table)| table.is_none());
        let mut strangers: Vec<_> = lacking.map(|(transcript, _)| *transcript.key).collect();
        strangers.sort_unstable();
        strangers.dedup();
        let mut fresh = Vec::new();
        if !strangers.is_empty() {
            drop(cache);
            fresh = self.engine.0.prepare(&strangers);
            cache = self.read();
            tables = cache.of(&transcripts);
        }

        let busy = cache.busy_keys(&transcripts, &tables, self.engine.0.lanes());
        let mut pending = Vec::with_capacity(places.len());
        let mut equations = Vec::with_capacity(places.len());
        for (((place, transcript), k), table) in
            places.into_iter().zip(&transcripts).zip(challenges).zip(tables)
        {
            let stranger = strangers.binary_search(transcript.key).ok();
            // No table means a key off the curve, or one evicted a moment ago.
            let table = stranger.map_or(table, |i| fresh[i].as_deref().map(Table::Narrow));
            if let Some(key) = table.filter(|_| is_short(&k)) {
                equations.push(Equation { s: *halves(&claims[place]).1, k, key });
                pending.push((place, transcript.r, stranger));
            }
        }
        let points = self.engine.0.evaluate(&equations);
        drop(cache);

        let mut verdicts = vec![None; claims.len()];
        let mut proven = Vec::new();
        for ((place, r, stranger), point) in pending.into_iter().zip(points) {
            let valid = point == *r;
            verdicts[place] = Some(valid);
            // Keys come from anyone, and only a valid signature earns one a place.
            if let Some(i) = stranger.filter(|_| valid) {
                proven.extend(fresh[i].take().map(|table| (strangers[i], table)));
            }
        }
        let widened = self.engine.0.prepare_wide(&busy);
        if !proven.is_empty() || !busy.is_empty() {
            let mut cache = self.cache.write().expect("no panic under the lock");
            proven.into_iter().for_each(|(key, table)| cache.narrow.admit(key, &table));
            for (key, table) in busy.into_iter().zip(widened) {
                cache.wide.admit(key, &table.expect("a key with a table is on the curve"));
            }
        }
        verdicts
    }

    fn read(&self) -> std::sync::RwLockReadGuard<'_, Tables> {
        self.cache.read().expect("no panic under the lock")
    }
}

/// Asks for `[s]B - [k]A`. Both scalars are [`is_short`].
pub(crate) struct Equation<'a> {
    pub s: Bytes,
    pub k: Bytes,
    pub key: Table<'a>,
}

/// R and S.
fn halves<'a>(claim: &Claim<'a>) -> (&'a Bytes, &'a Bytes) {
    let halves = claim.signature.0.as_chunks().0;
    (&halves[0], &halves[1])
}

fn ordinary<'a>(claim: &Claim<'a>) -> Option<Transcript<'a>> {
    let Encoded::Ed25519(key) = &claim.key.0 else { return None };
    let (r, s) = halves(claim);
    let ordinary = is_short(s) && is_ordinary_point(r) && is_ordinary_point(key);
    ordinary.then_some(Transcript { r, key, message: claim.message })
}

/// Below 2^252, and so below L. One honest scalar in 2^127 is not.
fn is_short(scalar: &Bytes) -> bool {
    scalar[31] < 0x10
}

/// If these bytes encode a point, they do so canonically, and it does not have small order.
///
/// Only the middle of y is looked at. It is all ones whenever y is not below the modulus. The
/// other way to be non-canonical, a sign on x = 0, belongs to two points of small order.
fn is_ordinary_point(point: &Bytes) -> bool {
    fn middle(point: &Bytes) -> u64 {
        u64::from_le_bytes(point.as_chunks().0[1])
    }
    static SMALL_ORDER: LazyLock<[u64; 8]> =
        LazyLock::new(|| EIGHT_TORSION.map(|point| middle(&point.compress().0)));
    middle(point) != u64::MAX && !SMALL_ORDER.contains(&middle(point))
}
