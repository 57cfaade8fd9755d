//! Follows one lane of a history, and hands each record to the committee that it is about.

use crate::Violation;
use crate::committee::{Committee, Totals};
use crate::feed::Feeds;
use crate::moment::Circumstances;
use crate::record::{Fact, Header, Micros, Record, Upset};
use crate::verdict::{Findings, Verdict};
use crate::violation::Breach;
use foldhash::HashMap;

/// Characters of a record quoted in a violation.
const MAX_QUOTE: usize = 600;

/// Judges one lane's records, in the order in which they were made.
pub struct Checker {
    circumstances: Circumstances,
    committees: HashMap<u32, Committee>,
    feeds: Feeds,
    totals: Totals,
    verdict: Verdict,
}

impl Checker {
    /// A checker that has seen no record.
    pub fn new(header: Header) -> Self {
        Self {
            circumstances: Circumstances { header, ..Circumstances::default() },
            committees: HashMap::default(),
            feeds: Feeds::default(),
            totals: Totals::default(),
            verdict: Verdict::default(),
        }
    }

    /// Returns the promise that this record breaks. The findings count it too.
    pub fn handle(&mut self, record: &Record) -> Option<Violation> {
        self.verdict.records += 1;
        match *record {
            Record::About { committee, at, ref fact } => {
                let violation = self.handle_fact(committee, at, fact)?;
                self.verdict.add(violation.clone());
                return Some(violation);
            }
            Record::Upset { shard, at, kind, is_over } => {
                self.circumstances.upsets.entry(shard).or_default().record(kind, at, is_over);
                if matches!(kind, Upset::Loss | Upset::FleetLoss) && !is_over {
                    let is_hit = |it: &&mut Committee| shard.is_none_or(|shard| shard == it.shard);
                    for committee in self.committees.values_mut().filter(is_hit) {
                        committee.shake(&self.circumstances.moment(committee.shard, at, at));
                    }
                }
            }
            Record::Feed { shard, at, step } => {
                let moment = self.circumstances.moment(shard, at, at);
                let Breach(promise, why) = self.feeds.handle(shard, step, &moment).err()?;
                let violation = Violation {
                    promise,
                    committee: format!("shard {shard}"),
                    unix_s: moment.unix_s(),
                    detail: format!("{why}: {step:?}"),
                };
                self.verdict.add(violation.clone());
                return Some(violation);
            }
            Record::Retention(kept) => {
                let least = self.circumstances.retention.get_or_insert(kept);
                *least = kept.min(*least);
            }
        }
        None
    }

    fn handle_fact(&mut self, number: u32, at: Micros, fact: &Fact) -> Option<Violation> {
        if let Fact::Proposing { terms, .. } = fact {
            self.circumstances.note_proposal(terms.submit_by, at);
        }
        let header = &self.circumstances.header;
        let shard = if let Fact::Named { shard, .. } = *fact { shard } else { 0 };
        let new = || Committee::new(shard, header.is_whole);
        let committee = self.committees.entry(number).or_insert_with(new);
        let sent = match *fact {
            Fact::Answered { sent, .. }
            | Fact::Cleared { sent, .. }
            | Fact::Disowned { sent, .. } => sent,
            _ => at,
        };
        let moment = self.circumstances.moment(committee.shard, sent, at);
        self.totals.count(fact);
        let Breach(promise, why) = committee.handle(fact, &moment, self.totals).err()?;
        let quote: String = format!("{fact:?}").chars().take(MAX_QUOTE).collect();
        Some(Violation {
            promise,
            committee: committee.name.clone(),
            unix_s: moment.unix_s(),
            detail: format!("{why}: {quote}"),
        })
    }

    /// Ends the lane. [`judge`](crate::judge) then compares its findings with the other lanes'.
    pub fn finish(self) -> Findings {
        let chains = self.committees.into_values().map(|each| (each.name, each.chain));
        Findings {
            header: self.circumstances.header,
            chains: chains.collect(),
            verdict: self.verdict,
        }
    }
}
