//! A leader's dealings with the witnesses: the sweep before it may serve, and publishing after.
//!
//! An election by every replica proves only that the winner has the best log *left*. If most of the
//! shard's disks were rolled back, that log may lack a reported epoch, or name replicas that have
//! long been retired. So the winner asks the fleet before it writes anything, and adopts what the
//! fleet holds before it serves.

use super::Core;
use crate::Stop;
use crate::host::Host;
use quorate_consensus::{Index, Role};
use quorate_rules::Name;
use quorate_rules::book::{Adoption, Command, Salvage};
use quorate_rules::fleet::Roster;
use quorate_rules::ledger::{Ballot, Head, Placement, Record};
use quorate_witness::View;

pub(super) enum Tenure {
    /// The leader has not yet applied its first entry, so its book may be behind.
    Starting,
    Sweeping,
    Swept {
        ballot: Ballot,
        best: Head,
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
    pub fn new(host: &mut Host, core: &Core) -> Self {
        if core.raft.role() == Role::Provisional { Self::sweep(host, core) } else { Self::Starting }
    }

    pub fn sweep(host: &mut Host, core: &Core) -> Self {
        host.witness.sweep(host.clock(), core.group.shard, core.placement());
        Self::Sweeping
    }

    /// Reads what the sweep found at once, since an unwitnessed suffix may leave the local copy.
    pub fn swept(
        host: &Host,
        core: &Core,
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
    pub fn advance(&mut self, host: &mut Host, core: &mut Core) {
        let ledger = core.book.ledger();
        match self {
            Self::Adopting(index) if core.applied < *index => {}
            Self::Starting | Self::Adopting(_) => {
                *self = match ledger.ballot() {
                    Some(ballot) => Self::Publishing { ballot, published: None },
                    None => Self::sweep(host, core),
                };
                self.advance(host, core);
            }
            Self::Swept { ballot, best, salvage } if core.applied == core.raft.last_index() => {
                let has_lost =
                    !ledger.extends(*best) || ledger.placement().lineage != core.group.lineage;
                let salvage = has_lost.then(|| Salvage::clone(salvage));
                let adoption = Adoption { ballot: *ballot, placement: core.placement(), salvage };
                if let Ok(index) =
                    core.propose(host, vec![Command::Adopt(Box::new(adoption))], false)
                {
                    if has_lost {
                        tracing::warn!(
                            shard = core.group.shard,
                            "data was lost; restoring from the witnesses"
                        );
                    }
                    *self = Self::Adopting(index);
                }
            }
            Self::Publishing { ballot, published } if *published != Some(ledger.head()) => {
                let tail = ledger.records_after(ledger.witnessed().length).cloned().collect();
                host.witness.publish(core.group.shard, *ballot, ledger.witnessed(), tail);
                *published = Some(ledger.head());
            }
            Self::Sweeping | Self::Swept { .. } | Self::Publishing { .. } => {}
        }
    }

    pub fn ballot(&self) -> Option<Ballot> {
        if let Self::Publishing { ballot, .. } = self { Some(*ballot) } else { None }
    }
}

fn salvage(host: &Host, core: &Core, view: &View<'_>, witnessed: Head) -> Result<Salvage, Stop> {
    let mut tail = Vec::new();
    each_record(view, witnessed.length, |record| tail.push(record))?;
    let epochs = view.committees().filter_map(|name| view.epoch(&name).transpose());
    let founding = || Placement::first(0, host.first_roster.planned(core.group.shard));
    let is_fleet = Name::fleet().shard(host.settings.charter.shards) == core.group.shard;
    Ok(Salvage {
        witnessed,
        tail,
        epochs: epochs.collect::<Result<_, _>>()?,
        generation: view.generation(),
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
