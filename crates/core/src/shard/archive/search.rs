//! One stretch of a leader's search of its old history, on its way to another thread and back.

use super::{Group, Inheritance, Stored};
use crate::Stop;
use crate::host::Host;
use crate::stop::unless_damaged;
use quorate_protocol::Unknown;
use quorate_shard::Stretch;

pub(crate) struct Searching {
    pub group: Group,
    pub instance: u64,
    stretch: Box<Stretch>,
    stored: Stored,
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
        // While this node's copy of the ledger lags or is damaged, the stretch fails and is read again later.
        let chains = view.map(|it| [(name, it.chain(&name))].into_iter().collect());
        let stored = Stored::new(host, group, inheritance, chains.ok_or(Unknown::Busy));
        Ok(Self { group, instance, stretch, stored })
    }

    pub fn run(&mut self) {
        let (stretch, stored) = (&mut self.stretch, &self.stored);
        let name = stretch.committee();
        stretch.run(stored, |since| {
            stored.check(stored.chains.as_ref().map_err(Unknown::clone)?[&name].past_reports(since))
        });
    }

    pub(crate) fn finish(self) -> Result<Stretch, Stop> {
        self.stored.fault.into_inner().map_or(Ok(*self.stretch), Err)
    }
}
