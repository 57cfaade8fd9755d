//! The reports that stand in one committee.
//!
//! Every limit is a reporter's own, so nobody's reports crowd out another's. A thief shares the limits of
//! the key that he has copied, so that key's report of itself counts towards none.

mod stored;

use itertools::Itertools;
use quorate_crypto::{PublicKey, Signature};
use quorate_protocol::ledger::Filing;
use quorate_protocol::{
    Endorsement, Epoch, MAX_REPORTS, MAX_REPORTS_OF_STRANGERS, ReportedKey, StandingReport, Suspect,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A reporter and a reported key, each in a tree that may be half empty.
const REPORTER_BYTES: u64 = 160;
const SUSPECT_BYTES: u64 = 80;
/// What a report adds to the bytes of its reporter and its key, without its envelope.
const SIGNED_BYTES: u64 = size_of::<(Arc<Suspect>, Signature)>() as u64;
const IMPLIED_BYTES: u64 = size_of::<Arc<Suspect>>() as u64;

/// The most that a key brings into a docket without room, among so many keys, and without envelopes. It has reported
/// itself and a stranger, has implied one more, and has implied all that it may of the keys that others brought.
pub(in crate::state) fn first_report_bytes(keys: usize) -> u64 {
    let implied = MAX_REPORTS.min(keys + MAX_REPORTS_OF_STRANGERS) as u64;
    REPORTER_BYTES + 3 * SUSPECT_BYTES + 2 * SIGNED_BYTES + implied * IMPLIED_BYTES
}

/// One committee's reports. Each key is held once, since every backer of a revocation reports every key that it names.
#[derive(Clone)]
pub(in crate::state) struct Docket {
    reports: BTreeMap<PublicKey, Own>,
    suspects: BTreeSet<Arc<Suspect>>,
    /// The ledger position of the last report.
    pub position: u64,
    implied: usize,
    signed: usize,
    envelope_bytes: u64,
}

/// One reporter's reports. Both lists are in order, and no key is in both.
#[derive(Clone, Default)]
struct Own {
    /// The reports that a proposal or an approval implies.
    implied: Box<[Arc<Suspect>]>,
    signed: Box<[(Arc<Suspect>, Signature)]>,
}

/// The reporter, the key, and the signature if it has one.
type Entry<'a> = (PublicKey, Suspect, Option<&'a Signature>);

fn standing(&(reporter, key, signature): &Entry<'_>) -> StandingReport {
    StandingReport { key, reporter, is_signed: signature.is_some() }
}

fn edit<T>(list: &mut Box<[T]>, change: impl FnOnce(&mut Vec<T>)) {
    let mut all = std::mem::take(list).into_vec();
    change(&mut all);
    *list = all.into();
}

impl Docket {
    pub const fn new() -> Self {
        Self {
            reports: BTreeMap::new(),
            suspects: BTreeSet::new(),
            position: 0,
            implied: 0,
            signed: 0,
            envelope_bytes: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.implied + self.signed
    }

    /// Roughly the memory that it holds.
    pub fn bytes(&self) -> u64 {
        REPORTER_BYTES * self.reports.len() as u64
            + SUSPECT_BYTES * self.suspects.len() as u64
            + IMPLIED_BYTES * self.implied as u64
            + SIGNED_BYTES * self.signed as u64
            + self.envelope_bytes
    }

    /// Every report, by reporter and then by key.
    fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        self.reports.iter().flat_map(|(by, own)| {
            let implied = own.implied.iter().map(|key| (*by, **key, None));
            implied.merge(own.signed.iter().map(|(key, signature)| (*by, **key, Some(signature))))
        })
    }

    /// Each reporter, with the key that it reported.
    pub fn all(&self) -> impl Iterator<Item = (PublicKey, Suspect)> {
        self.entries().map(|(by, key, _)| (by, key))
    }

    pub fn standing(&self) -> impl Iterator<Item = StandingReport> {
        self.entries().map(|it| standing(&it))
    }

    pub fn has_any_signed(&self) -> bool {
        self.signed > 0
    }

    /// Whether anyone has reported it.
    pub fn names(&self, key: &Suspect) -> bool {
        self.suspects.contains(key)
    }

    /// Whether such a report would add nothing.
    pub fn has(&self, by: &PublicKey, stolen: &Suspect, is_signed: bool) -> bool {
        self.reports.get(by).is_some_and(|own| {
            own.signed.iter().any(|(key, _)| **key == *stolen)
                || !is_signed && own.implied.iter().any(|key| **key == *stolen)
        })
    }

    pub fn add(&mut self, filing: &Filing, position: u64) {
        self.insert((filing.reporter, filing.stolen, filing.signature.as_ref()));
        self.position = position;
    }

    fn insert(&mut self, (by, stolen, signature): Entry<'_>) {
        if self.has(&by, &stolen, signature.is_some()) {
            return;
        }
        let key = self.suspects.get(&stolen).cloned().unwrap_or_else(|| Arc::new(stolen));
        self.suspects.insert(key.clone());
        let Own { implied, signed } = self.reports.entry(by).or_default();
        self.implied -= implied.len();
        if let Some(signature) = signature {
            edit(implied, |all| all.retain(|it| *it != key));
            let at = signed.partition_point(|it| it.0 < key);
            edit(signed, |all| all.insert(at, (key, signature.clone())));
            self.signed += 1;
            self.envelope_bytes += signature.envelope().len() as u64;
        } else {
            let at = implied.partition_point(|it| *it < key);
            edit(implied, |all| all.insert(at, key));
        }
        self.implied += implied.len();
    }

    pub fn retain(&mut self, stands: impl Fn(&StandingReport) -> bool) {
        if self.standing().all(|it| stands(&it)) {
            return;
        }
        let all = std::mem::replace(self, Self { position: self.position, ..Self::new() });
        all.entries().filter(|it| stands(&standing(it))).for_each(|it| self.insert(it));
    }

    /// Signed reports and implied ones are counted apart, so that no approval uses up the former.
    pub fn counted(&self, by: PublicKey, is_signed: bool) -> impl Iterator<Item = &Suspect> {
        let own = self.reports.get(&by);
        let signed = own.filter(|_| is_signed).into_iter().flat_map(|it| &it.signed);
        let implied = own.filter(|_| !is_signed).into_iter().flat_map(|it| &it.implied);
        let own = signed.map(|(key, _)| key).chain(implied).map(|key| &**key);
        own.filter(move |stolen| **stolen != by.into())
    }

    /// Each limit that a new report must be under: its name, its use and its size.
    pub fn limits(
        &self,
        live: &Epoch,
        by: &PublicKey,
        stolen: &Suspect,
        is_signed: bool,
    ) -> impl Iterator<Item = (&'static str, usize, usize)> + use<> {
        let is_stranger = |it: &&Suspect| !matches!(it, Suspect::Key(key) if live.holds(key));
        let own = || self.counted(*by, is_signed);
        let all = || ("reports_per_member", own().count(), MAX_REPORTS);
        let strangers = || {
            ("reports_of_strangers", own().filter(is_stranger).count(), MAX_REPORTS_OF_STRANGERS)
        };
        let all = (*stolen != (*by).into()).then(all);
        all.into_iter().chain(is_stranger(&stolen).then(strangers))
    }

    pub fn has_place(
        &self,
        live: &Epoch,
        by: &PublicKey,
        stolen: &Suspect,
        is_signed: bool,
    ) -> bool {
        self.limits(live, by, stolen, is_signed).all(|(_, used, limit)| used < limit)
    }

    /// The signed reports by voters of `live`, by the key that they are about, unless that is revoked.
    pub fn by_voters_of(&self, live: &Epoch) -> BTreeMap<PublicKey, Vec<Endorsement>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (key, stolen, signature) in self.entries() {
            if let (Suspect::Key(stolen), Some(signature)) = (stolen, signature)
                && live.is_voter(&key)
                && !live.has_revoked(&stolen)
            {
                all.entry(stolen)
                    .or_default()
                    .push(Endorsement { key, signature: signature.clone() });
            }
        }
        all
    }

    pub fn view(&self, live: &Epoch) -> Vec<ReportedKey> {
        let mut all = BTreeMap::new();
        for (by, key, signature) in self.entries() {
            let reported = all.entry(key).or_insert_with(|| ReportedKey::by_nobody(key));
            if signature.is_some() {
                reported.weight += live.weight_of(&by);
                reported.by.push(by);
            } else {
                reported.implied_by.push(by);
            }
        }
        all.into_values().collect()
    }
}
