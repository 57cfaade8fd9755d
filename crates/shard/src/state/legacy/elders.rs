//! The committees that were founded before there were reports.
//!
//! Their clients accused keys in nonces, and left revocations unfinished. Those proposals are in the chain
//! and the archive, where no replica looks as it applies. So before an elder's first thaw or pardon, a
//! leader holds an *inquiry*: it reads both, a stretch at a time, and logs what they imply.

use crate::state::lookup::{Item, ReadAhead, Search};
use crate::state::reports::{Backing, Docket, implied_by};
use crate::state::returners::furthered_by;
use crate::state::{ArchiveReader, Command, Lookup, ProposalState, ShardState, Slot};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::ledger::{Filing, Record};
use quorate_protocol::{Epoch, EpochNumber, Failure, Id, Link, Name, Request, Suspect};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

const LINKS_PER_STRETCH: u64 = 64;
const ITEMS_PER_STRETCH: usize = 1024;
/// The most reports that one inquiry finds, so that they fit in one entry.
const MOST_FOUND: usize = 16_000;

/// Version 6 stores it as it is.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(in crate::state) struct Elders {
    /// The elders, each with whether its inquiry is over.
    all: BTreeMap<Name, bool>,
    /// Whether the ledger is known to have a [`Record::EndOfElders`].
    have_ended: bool,
}

impl Elders {
    pub fn add(&mut self, committee: Name) {
        self.all.insert(committee, false);
    }
}

/// The progress of each inquiry, by its committee's genesis. A retry goes on from where the last try had come.
pub(in crate::state) type Inquiries = BTreeMap<Hash, Arc<Mutex<Progress>>>;

pub(in crate::state) struct Progress {
    /// The last link and the last archived item that have been read.
    link: EpochNumber,
    item: Option<Id>,
    is_over: bool,
    found: Docket,
}

/// What is left of one committee's inquiry.
pub(in crate::state) struct Inquiry {
    progress: Arc<Mutex<Progress>>,
    at_the_gate: Vec<Arc<Link>>,
}

fn lock(progress: &Mutex<Progress>) -> MutexGuard<'_, Progress> {
    progress.lock().expect("no holder of this lock panics")
}

impl Progress {
    fn note(&mut self, live: &Epoch, implied: impl IntoIterator<Item = (PublicKey, Suspect)>) {
        let (committee, since, revocations) = (live.committee(), 1, live.revocations());
        for (reporter, stolen) in implied {
            if !revocations.settles(&stolen, &reporter)
                && self.found.len() < MOST_FOUND
                && self.found.has_place(live, &reporter, &stolen, false)
            {
                self.found.add(&Filing { committee, since, stolen, reporter, signature: None }, 0);
            }
        }
    }
}

impl ProposalState {
    /// What it implies of keys that `live` has not revoked.
    fn implied(&self, live: &Epoch) -> Vec<(PublicKey, Suspect)> {
        let revocations = live.revocations();
        let suspects = self.suspects().into_iter().filter(|it| !revocations.covers(it));
        suspects
            .flat_map(|stolen| self.backers(Backing::Seated).map(move |by| (by, stolen)))
            .collect()
    }
}

impl Inquiry {
    /// Reads one stretch. Unless it fails, the request goes on: to the next stretch, or to the log.
    pub fn advance(
        &self,
        Lookup { slot, live, .. }: &Lookup,
        links: &mut ReadAhead<'_, impl ArchiveReader>,
    ) -> Result<(), Failure> {
        let Progress { link, item, .. } = *lock(&self.progress);
        if link < live.number() {
            let mut parent = links.link_or_gated(link, &self.at_the_gate)?;
            for number in link + 1..=live.number().min(link + LINKS_PER_STRETCH) {
                let next = links.link_or_gated(number, &self.at_the_gate)?;
                let mut progress = lock(&self.progress);
                progress.note(live, implied_by(&next, parent.epoch(), Backing::Seated));
                (progress.link, parent) = (progress.link.max(number), next);
            }
            return Ok(());
        }
        let records = links.archive.archived_after(*slot, item.as_ref(), ITEMS_PER_STRETCH)?;
        for (id, record) in &records {
            let read =
                Item::decode(*slot, id, record).map_err(|why| links.archive.unreadable(why))?;
            if let Item::Proposal(proposal) = read {
                lock(&self.progress).note(live, proposal.implied(live));
            }
        }
        let mut progress = lock(&self.progress);
        if progress.item == item {
            progress.item = records.last().map(|(id, _)| *id).or(item);
            progress.is_over |= records.len() < ITEMS_PER_STRETCH;
        }
        Ok(())
    }
}

impl ShardState {
    pub(in crate::state) fn is_elder(&self, committee: Name) -> bool {
        self.saved.reporting.elders.all.contains_key(&committee)
    }

    /// Whether it is an elder whose first thaw or pardon is yet to come.
    pub(in crate::state) fn has_had_no_inquiry(&self, committee: Name) -> bool {
        self.saved.reporting.elders.all.get(&committee) == Some(&false)
            && self.live_epoch(committee).is_some_and(|live| live.config().pardon.is_none())
    }

    /// Makes every committee an elder, at the log's first entry of version 6.
    pub(in crate::state) fn name_elders(&mut self) {
        self.slots.keys().for_each(|name| self.saved.reporting.elders.add(*name));
    }

    /// Must come before a genesis enters the ledger, so that a rebuilt shard can tell its elders.
    pub(in crate::state) fn end_elders(&mut self) {
        if self.rules().keeps_reports() && !self.saved.reporting.elders.have_ended {
            self.saved.reporting.elders.have_ended = true;
            self.saved.ledger.append(Record::EndOfElders);
        }
    }

    /// The committee whose inquiry must be in the log before `request` is carried out.
    pub(in crate::state) fn awaits_inquiry(&self, request: &Request) -> Option<Slot> {
        let committee = request.committee()?;
        self.saved.reporting.elders.all.get(&committee).filter(|is_over| !**is_over)?;
        let next = match request {
            Request::Reports { .. } => None,
            _ => Some(furthered_by(request, self.voted_on(request))?.next),
        };
        let slot = self.slot_of(committee).ok()?;
        let live = self.live_in(slot);
        // A salvage forgets that an inquiry was over. A pardon shows it, and has voided what it found.
        let matters = next.map_or(live.config().frozen, |next| next.must_settle(live));
        (matters && live.config().pardon.is_none()).then_some(slot)
    }

    /// A proposal that is not in memory as it begins is in the archive by then.
    fn inquiry(&self, slot: Slot) -> Arc<Mutex<Progress>> {
        let live = self.live_in(slot);
        let begin = || {
            let mut progress =
                Progress { link: 1, item: None, is_over: false, found: Docket::new() };
            let resident = self.saved.proposals.values().filter(|it| it.slot == slot);
            progress.note(live, resident.flat_map(|it| it.implied(live)));
            Arc::new(Mutex::new(progress))
        };
        self.sightings.inquiries.borrow_mut().entry(live.genesis()).or_insert_with(begin).clone()
    }

    /// The stretch that must be read before `request` is carried out, if any must.
    pub(in crate::state) fn inquiry_for(&self, request: &Request) -> Option<Search> {
        let progress = self.inquiry(self.awaits_inquiry(request)?);
        let at_the_gate = self.links_at_the_gate(request.committee()?);
        let is_over = lock(&progress).is_over;
        (!is_over).then_some(Search::Inquiry(Inquiry { progress, at_the_gate }))
    }

    /// What a leader logs once it has read all that `request` waits for.
    pub(in crate::state) fn findings_for(&self, request: &Request) -> Option<Command> {
        let progress = self.inquiry(self.awaits_inquiry(request)?);
        let (progress, committee) = (lock(&progress), request.committee()?);
        progress
            .is_over
            .then(|| Command::Implied(Box::new((committee, progress.found.all().collect()))))
    }

    pub(in crate::state) fn apply_implied(
        &mut self,
        (committee, found): (Name, Vec<(PublicKey, Suspect)>),
    ) {
        let Ok(slot) = self.slot_of(committee) else { return };
        let Some(is_over @ false) = self.saved.reporting.elders.all.get_mut(&committee) else {
            return;
        };
        *is_over = true;
        self.doubt_inquiry(slot);
        let live = self.live_in(slot).clone();
        self.sightings.inquiries.get_mut().remove(&live.genesis());
        let revocations = live.revocations();
        for (by, stolen) in found.into_iter().filter(|(_, it)| !revocations.covers(it)) {
            self.imply(slot, by, &[stolen]);
        }
    }
}
