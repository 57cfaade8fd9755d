//! Where each committee's reports are. They form a list on disk, so memory holds only its end.

use super::format::{Entry, Header, Stored, unreadable};
use super::view::{Chain, View};
use crate::Error;
use quorate_planted::planted;
use quorate_protocol::ledger::{Filing, Record};
use quorate_protocol::{Epoch, EpochNumber, Name, PastReports, ReportedKey, ShardId};
use quorate_store::Store;
use serde::{Deserialize, Deserializer, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The index of each committee's last record of one kind. Each such record points to the one before it.
#[derive(Default, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct ListEnds(BTreeMap<Name, u64>);

impl ListEnds {
    /// The index of the committee's last record, or zero if it has none.
    pub fn newest(&self, committee: &Name) -> u64 {
        self.0.get(committee).copied().unwrap_or(0)
    }

    pub fn add(&mut self, committee: Name, index: u64) {
        self.0.insert(committee, index);
    }

    /// The ends as they were after the first `length` entries.
    pub fn within(&self, store: &Store, shard: ShardId, length: u64) -> Result<Self, Error> {
        let mut newest = self.0.clone();
        for index in newest.values_mut() {
            while *index > length {
                *index = Header::read(store, shard, *index)?.earlier.parent;
            }
        }
        newest.retain(|_, index| *index > 0);
        Ok(Self(newest))
    }
}

/// The part of a [`Directory`](super::directory::Directory) that concerns reports.
#[derive(Default, Serialize)]
pub(super) struct Reports {
    ends: ListEnds,
    /// The index of the first [`Record::EndOfElders`].
    end_of_elders: Option<u64>,
}

impl<'de> Deserialize<'de> for Reports {
    /// A directory that was saved before there were reports ends where this would begin.
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (ends, end_of_elders) = Deserialize::deserialize(from).unwrap_or_default();
        Ok(Self { ends, end_of_elders })
    }
}

impl Reports {
    /// The index of the committee's last report, or zero if it has none.
    pub fn newest(&self, committee: &Name) -> u64 {
        self.ends.newest(committee)
    }

    pub fn add(&mut self, index: u64, filing: &Filing) {
        self.ends.add(filing.committee, index);
    }

    pub fn end_elders(&mut self, index: u64) {
        self.end_of_elders.get_or_insert(index);
    }

    /// This part of the directory as it was after the first `length` entries.
    pub fn within(&self, store: &Store, shard: ShardId, length: u64) -> Result<Self, Error> {
        let ends = self.ends.within(store, shard, length)?;
        Ok(Self { ends, end_of_elders: self.end_of_elders.filter(|it| *it <= length) })
    }
}

impl<'a> View<'a> {
    /// The committees that were founded before there were reports.
    pub fn elders(&self) -> impl Iterator<Item = Name> + 'a {
        self.directory.committees(self.end_of_elders())
    }

    /// Whether it is one of the [elders](Self::elders).
    pub fn is_elder(&self, committee: &Name) -> bool {
        self.directory.is_founded_within(committee, self.end_of_elders())
    }

    fn end_of_elders(&self) -> u64 {
        self.entries().min(self.directory.reports.end_of_elders.unwrap_or(u64::MAX))
    }

    /// Whether a key has ever been reported in this committee, or proposed for revocation.
    pub fn has_had_reports(&self, committee: &Name) -> bool {
        self.directory.reports.newest(committee) > 0
    }

    /// A committee's reports since the last pardon that `live` shows, the newest first.
    pub fn reports(&self, live: &Epoch) -> Result<Vec<Filing>, Error> {
        let (mut index, mut all) = (self.directory.reports.newest(&live.committee()), Vec::new());
        while index > 0 {
            let (filing, earlier) = read_report(self.store, self.shard, index)?;
            if filing.since < live.reports_since() {
                break;
            }
            all.extend((index <= self.entries()).then_some(filing));
            index = earlier;
        }
        Ok(all)
    }
}

impl Chain {
    /// The reports since the pardon in epoch `since`, which is 1 if there has been none.
    pub fn past_reports(&self, since: EpochNumber) -> Result<PastReports, Error> {
        let (mut index, mut past) = (self.newest_report, PastReports::default());
        let mut found = BTreeMap::<_, (u64, BTreeSet<_>)>::new();
        while index > 0 {
            let (filing, earlier) = read_report(&self.stored, self.shard, index)?;
            if filing.since < since {
                break;
            }
            past.span_generations |=
                index < self.last_generation && !planted!("search-trusts-a-restart");
            if index <= self.length && !filing.is_flag_of_hold() {
                let (first, reporters) = found.entry(filing.stolen).or_default();
                *first = index;
                reporters.insert(filing.reporter);
            }
            index = earlier;
        }
        for (key, (first, reporters)) in found {
            let link = self.newest.map(|it| it.within(&self.stored, self.shard, first));
            past.first_under.insert(key, link.transpose()?.flatten().map_or(0, |it| it.number));
            past.since_the_last_loss.extend((first > self.last_loss).then_some(key));
            let implied_by = reporters.into_iter().collect();
            past.keys.push(ReportedKey { implied_by, ..ReportedKey::by_nobody(key) });
        }
        Ok(past)
    }
}

/// The report at this index, and the index of its committee's report before.
fn read_report(stored: &impl Stored, shard: ShardId, index: u64) -> Result<(Filing, u64), Error> {
    match Entry::read(stored, shard, index)? {
        Entry { header, record: Record::Report(filing) } => Ok((*filing, header.earlier.parent)),
        _ => Err(unreadable(format!("record {index} should be a report"))),
    }
}
