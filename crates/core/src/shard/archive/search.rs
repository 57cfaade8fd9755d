//! One stretch of a leader's search of its old history, on its way to another thread and back.

use super::{Group, Inheritance, Stored};
use crate::Stop;
use crate::host::Host;
use crate::stop::unless_damaged;
use quorate_protocol::Unknown;
use quorate_shard::Stretch;
use quorate_witness::ReportList;

pub(crate) struct Searching {
    pub group: Group,
    pub instance: u64,
    stretch: Box<Stretch>,
    stored: Stored,
    /// Absent while this node's copy of the ledger lags or is damaged. The stretch is then read again later.
    reports: Option<ReportList>,
}

impl Searching {
    pub fn new(
        host: &Host,
        group: Group,
        instance: u64,
        inheritance: &Inheritance,
        stretch: Box<Stretch>,
    ) -> Result<Self, Stop> {
        let name = stretch.committee();
        let view = host.witness.view(group.shard, stretch.witnessed).map_err(Stop::from);
        let view = unless_damaged(view)?.flatten();
        let chains = view.map(|it| [(name, it.chain(&name))].into_iter().collect());
        let stored = Stored::new(host, group, inheritance, chains.ok_or(Unknown::Busy));
        let reports = view.map(|it| it.report_list(&name));
        Ok(Self { group, instance, stretch, stored, reports })
    }

    pub fn run(&mut self) {
        let Self { stretch, stored, reports, .. } = self;
        stretch.run(stored, |since| {
            stored.check(reports.as_ref().ok_or(Unknown::Busy)?.first_reports(since))
        });
    }

    pub(crate) fn finish(self) -> Result<Stretch, Stop> {
        self.stored.fault.into_inner().map_or(Ok(*self.stretch), Err)
    }
}
