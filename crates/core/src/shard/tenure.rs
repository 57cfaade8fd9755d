//! A leader's dealings with the witnesses: the sweep before it may serve, and publishing after.
//!
//! An election by every replica proves only that the winner has the best log *left*. If most of the
//! shard's disks were rolled back, that log may lack a reported epoch, or name replicas that have
//! long been retired. So the winner asks the fleet before it writes anything, and adopts what the
//! fleet holds before it serves.

use super::Replicated;
use crate::Stop;
use crate::host::Host;
use quorate_consensus::{Index, Role};
use quorate_protocol::Name;
use quorate_protocol::fleet::Roster;
use quorate_protocol::ledger::{Ballot, Head, Placement, Record};
use quorate_shard::state::{Adoption, Batch, Command, Salvage, Salvaged};
use quorate_witness::View;

/// An entry of a salvage is closed at this size. One record or epoch may add 4 MiB, and a roster 8.
const PIECE_BYTES: usize = 1 << 20;

pub(super) enum Tenure {
    /// The leader has not yet applied its first entry, so its book may be behind.
    Starting,
    Sweeping,
    Swept {
        ballot: Ballot,
        best: Head,
        salvage: Box<Salvage>,
    },
    /// Data was lost, and what the witnesses hold is going into the log, piece by piece.
    Salvaging {
        ballot: Ballot,
        found: u64,
        salvage: Box<Salvage>,
    },
    /// The adoption is in the log at this index.
    Adopting(Index),
    /// The ledger has been published up to this head.
    Publishing {
        ballot: Ballot,
        published: Option<Head>,
    },
}

impl Tenure {
    pub fn new(host: &mut Host, core: &Replicated) -> Self {
        if core.raft.role() == Role::Provisional { Self::sweep(host, core) } else { Self::Starting }
    }

    pub fn sweep(host: &mut Host, core: &Replicated) -> Self {
        host.witness.sweep(host.clock(), core.group.shard, core.placement());
        Self::Sweeping
    }

    /// Reads what the sweep found at once, since an unwitnessed suffix may leave the local copy.
    pub fn swept(
        host: &Host,
        core: &Replicated,
        ballot: Ballot,
        witnessed: Head,
        best: Head,
    ) -> Result<Self, Stop> {
        let view = host
            .witness
            .view(core.group.shard, best)?
            .expect("the local copy holds what a sweep found");
        Ok(Self::Swept { ballot, best, salvage: Box::new(salvage(host, core, &view, witnessed)?) })
    }

    /// Moves on as far as it can. The book must hold this leader's first entry.
    pub fn advance(&mut self, host: &mut Host, core: &mut Replicated) -> Result<(), Stop> {
        let ledger = core.book.ledger();
        match self {
            Self::Adopting(index) if core.applied < *index => {}
            Self::Starting | Self::Adopting(_) => {
                *self = match ledger.ballot() {
                    Some(ballot) => Self::Publishing { ballot, published: None },
                    None => Self::sweep(host, core),
                };
                return self.advance(host, core);
            }
            Self::Swept { ballot, best, salvage } if core.applied == core.raft.last_index() => {
                let (ballot, found) = (*ballot, best.length);
                // A fleet that was rolled back may hold less than the log has marked as witnessed.
                let is_whole = found >= ledger.witnessed().length && ledger.extends(*best);
                if is_whole && ledger.placement().lineage == core.group.lineage {
                    return self.adopt(host, core, ballot, found, None);
                }
                tracing::warn!(
                    shard = core.group.shard,
                    "data was lost; restoring from the witnesses"
                );
                *self = Self::Salvaging { ballot, found, salvage: salvage.clone() };
                return self.advance(host, core);
            }
            Self::Salvaging { ballot, found, salvage }
                if core.applied == core.raft.last_index() =>
            {
                let mut rest = salvage.rest.clone();
                let piece = Box::new(rest.take_piece(PIECE_BYTES));
                if rest.is_empty() {
                    let (ballot, found, salvage) = (*ballot, *found, Salvage::clone(salvage));
                    return self.adopt(host, core, ballot, found, Some(salvage));
                }
                // A piece carries no time, so that the adoption sees where the old log ended.
                let commands = vec![Command::Stage { ballot: *ballot, piece }];
                if core.propose(&Batch { commands, ..Batch::default() })?.is_some() {
                    salvage.rest = rest;
                }
            }
            Self::Publishing { ballot, published } if *published != Some(ledger.head()) => {
                let tail = ledger.records_after(ledger.witnessed().length).cloned().collect();
                host.witness.publish(core.group.shard, *ballot, ledger.witnessed(), tail);
                *published = Some(ledger.head());
            }
            Self::Sweeping
            | Self::Swept { .. }
            | Self::Salvaging { .. }
            | Self::Publishing { .. } => {}
        }
        Ok(())
    }

    fn adopt(
        &mut self,
        host: &Host,
        core: &mut Replicated,
        ballot: Ballot,
        found: u64,
        salvage: Option<Salvage>,
    ) -> Result<(), Stop> {
        let (placement, had_intact_quorum) = (core.placement(), core.raft.had_intact_quorum());
        let adoption = Adoption { ballot, placement, found, had_intact_quorum, salvage };
        let commands = vec![Command::Adopt(Box::new(adoption))];
        let batch = Batch { clocks: core.clocks(host), commands, ..Batch::default() };
        if let Some(index) = core.propose(&batch)? {
            *self = Self::Adopting(index);
        }
        Ok(())
    }

    pub fn ballot(&self) -> Option<Ballot> {
        if let Self::Publishing { ballot, .. } = self { Some(*ballot) } else { None }
    }
}

fn salvage(
    host: &Host,
    core: &Replicated,
    view: &View<'_>,
    witnessed: Head,
) -> Result<Salvage, Stop> {
    let mut tail = Vec::new();
    each_record(view, witnessed.length, |record| tail.push(record))?;
    let epochs = view.committees().filter_map(|name| view.epoch(&name).transpose());
    let founding = || Placement::first(0, host.first_roster.planned(core.group.shard));
    let is_fleet = Name::fleet().shard(host.settings.charter.shards) == core.group.shard;
    Ok(Salvage {
        witnessed,
        rest: Salvaged { tail, epochs: epochs.collect::<Result<_, _>>()? },
        generation: view.generation(),
        generations: view.generations().collect(),
        placement: view.placement().cloned().unwrap_or_else(founding),
        roster_version: view.witnesses(),
        roster: is_fleet.then(|| roster_of(host, view)).transpose()?,
    })
}

/// The roster at the end of the fleet committee's ledger.
fn roster_of(host: &Host, view: &View<'_>) -> Result<Roster, Stop> {
    let mut roster = Roster::clone(&host.first_roster);
    each_record(view, 0, |record| {
        if let Record::Roster(signed) = record {
            roster =
                roster.apply(&signed.order).expect("the shard checked each order that it recorded");
        }
    })?;
    Ok(roster)
}

fn each_record(view: &View<'_>, mut after: u64, mut visit: impl FnMut(Record)) -> Result<(), Stop> {
    while after < view.head().length {
        let records = view.records(after, 1 << 20)?;
        after += records.len() as u64;
        records.into_iter().for_each(&mut visit);
    }
    Ok(())
}
