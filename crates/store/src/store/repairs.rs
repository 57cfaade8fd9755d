//! The store's part in scrubbing and repair: what to inspect next, and what to make of a finding.
//!
//! Inspections and repairs share the background lane with checkpoints and deletions. So no file is
//! deleted or added to while a job works on it.

use super::{Background, Store};
use crate::archive::Rebuild;
use crate::catalog::Change;
use crate::files::FileName;
use crate::job::Work;
use crate::log::Rewrite;
use crate::repair::{CheckpointRepair, Finding, Inspection, Repair, Repaired, Scrubber, Tally};
use crate::{Error, GroupId, Health, Scrub, Supply, Want, checkpoint, unless_damaged};
use std::collections::{BTreeMap, BTreeSet};

/// A repair that found the disk full waits this long.
const FULL_RETRY_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct Repairs {
    /// The caller's clock. Nothing is scrubbed until it has been given.
    now_ms: Option<u64>,
    scrubber: Scrubber,
    scrubbing: Option<Inspection>,
    /// The inspection of a suspect, which goes at full speed.
    urgent: Option<Inspection>,
    /// A tail that is past correcting. It is rewritten once it is sealed.
    wrecked_tail: Option<FileName>,
    pub open: BTreeMap<FileName, Repair>,
    /// Groups that the caller no longer reads.
    abandoned: BTreeSet<GroupId>,
    retry_ms: u64,
    /// The batch that names the last file to have replaced a damaged one.
    pub replaced_by: u64,
    pub repaired: u64,
}

impl Repairs {
    pub fn is_scrubber_due(&self) -> bool {
        self.now_ms.is_some_and(|now_ms| self.scrubber.is_due(now_ms))
    }

    pub fn charge_scrubber(&mut self, pace: Scrub, bytes: u64) {
        self.scrubber.charge(self.now_ms.unwrap_or(0), pace, bytes);
    }

    /// The file has been replaced, so its inspection must start again.
    pub fn forget_progress_in(&mut self, name: FileName) {
        self.scrubbing.take_if(|it| it.name == name);
    }
}

/// What the background lane has been given.
pub(super) enum Mending {
    Scrubbing,
    Inspecting,
    Repairing { name: FileName, wants: Vec<(GroupId, Want)>, count: usize, supplies: Vec<Held> },
}

/// A supply that came while its repair was on the lane.
type Held = (GroupId, Want, Supply);

impl Store {
    /// Tells the time on a monotonic clock. Call it about ten times a second, and then ask for jobs.
    pub fn tick(&mut self, now_ms: u64) {
        self.log.tick(now_ms);
        self.tick_twins(now_ms);
        self.tick_vetting();
        self.tick_rereading(now_ms);
        self.rolls.may_be_due = true;
        self.repairs.now_ms = Some(now_ms);
        if self.repairs.scrubber.is_between_passes(now_ms) {
            let files =
                self.log.catalog.files().chain(self.log.tail().map(|(name, ..)| name)).collect();
            self.repairs.scrubber.start_pass(now_ms, self.options.scrub, files);
        }
    }

    /// How fast the scrubber should read, in bytes a second. That is enough to get through the store in a
    /// week, or without limit while it finds much room to give back.
    pub fn wanted_scrub_rate(&self) -> u64 {
        let scrubber = &self.repairs.scrubber;
        match scrubber.passes < self.compactions.hurries_until_pass {
            true => u64::MAX,
            false => scrubber.bytes_in_pass() / (7 * 24 * 60 * 60),
        }
    }

    /// Changes how far apart the scrubber's passes start, from the next one on.
    pub fn set_scrub_interval(&mut self, every_ms: u64) {
        self.options.scrub.every_ms = every_ms;
    }

    /// Changes how fast the scrubber reads.
    pub fn set_scrub_rate(&mut self, bytes_per_s: u64) {
        self.options.scrub.bytes_per_s = bytes_per_s;
    }

    /// Damage, repairs and the scrubber's progress.
    pub fn health(&self) -> Health {
        let Repairs { scrubber, open, wrecked_tail, repaired, .. } = &self.repairs;
        let on_lane = match &self.background {
            Some(Background::Mending(Mending::Repairing { count, .. })) => *count,
            _ => 0,
        };
        let unclear = self.is_inspecting() || wrecked_tail.is_some();
        let is_replacing = self.repairs.replaced_by > self.durable();
        let damaged = open.values().map(Repair::count).sum::<usize>()
            + on_lane
            + self.rolls.spoilt.len()
            + usize::from(is_replacing)
            + usize::from(!self.log.withheld.is_empty() || !self.log.doubts.is_empty());
        Health {
            damaged: damaged.max(unclear.into()).try_into().unwrap_or(u32::MAX),
            repaired: *repaired,
            scrubbed_bytes: scrubber.bytes,
            scrub_passes: scrubber.passes,
            scrub_left_files: scrubber.files_left(),
        }
    }

    /// Whether a read has met damage whose extent is not yet known. Some of it may need no peer.
    pub fn is_inspecting(&self) -> bool {
        self.repairs.urgent.is_some()
            || matches!(self.background, Some(Background::Mending(Mending::Inspecting)))
            || self.dir.suspects().iter().any(|name| !self.is_under_repair(*name))
    }

    /// What the repairs are waiting for. Get each from another store's [`Store::lend`].
    pub fn wants(&self) -> Vec<(GroupId, Want)> {
        let mut wants: Vec<_> = self.repairs.open.values().flat_map(Repair::wants).collect();
        if let Some(Background::Mending(Mending::Repairing { wants: more, .. })) = &self.background
        {
            wants.extend_from_slice(more);
        }
        wants
    }

    /// Takes what was wanted, and says whether it was of use. Mind [`Want::needs_same_log_through`].
    pub fn supply(&mut self, group: GroupId, want: &Want, supply: Supply) -> bool {
        if let Supply::History(piece) = supply {
            return self.supply_history(group, want, *piece);
        }
        // A record from further on would point at entries that this log does not have.
        if matches!(supply, Supply::Records { as_of, .. } if as_of > self.last_index(group))
            || matches!(
                supply,
                Supply::Absent | Supply::Damaged | Supply::Later | Supply::Superseded(_)
            )
        {
            return false;
        }
        if let Some(Background::Mending(Mending::Repairing { wants, supplies, .. })) =
            &mut self.background
            && wants.iter().any(|(id, it)| *id == group && it == want)
        {
            supplies.push((group, want.clone(), supply));
            return true;
        }
        self.repairs.open.values_mut().any(|repair| repair.supply(group, want, &supply))
    }

    /// Lets the rewrite that waits for these entries go past the first, which is then wanted by itself.
    pub fn go_on_without(&mut self, group: GroupId, want: &Want) {
        let entries = want.entries();
        // A rewrite may span entries of a neighbour, whose good copy it must not hide.
        let is_damaged = matches!(self.entry(group, entries.start), Err(Error::Damaged { .. }));
        if !is_damaged || self.has_failed_reads() {
            return;
        }
        for repair in self.repairs.open.values_mut() {
            if let Repair::Segment { rewrite, .. } = repair {
                rewrite.go_on_without(group, &entries);
            }
        }
    }

    /// Removes the damaged checkpoint at `index` instead of repairing it, unless it is the base.
    ///
    /// The newest one may be given up only in a group with no archive.
    pub fn give_up_checkpoint(&mut self, group: GroupId, index: u64) {
        let is_base = self.base(group).is_some_and(|base| base.index == index);
        for repair in self.repairs.open.values_mut() {
            if let Repair::Checkpoint(repair) = repair
                && (repair.group, repair.file.index) == (group, index)
                && !is_base
            {
                repair.forsake();
            }
        }
    }

    /// Stops repairing a group that will not be read again. Its files stay.
    pub fn abandon(&mut self, group: GroupId) {
        self.repairs.abandoned.insert(group);
        self.prune_repairs();
    }

    /// Has a withheld segment replaced, since it is a peer's. Nothing in it is salvaged, and it is kept aside.
    pub fn disown(&mut self, segment: u64) {
        let name = FileName::Segment(segment);
        self.dir.disowned().insert(name);
        self.dir.suspects().insert(name);
        self.repairs.open.remove(&name);
        self.log.close_sealed_segments();
    }

    pub(super) fn is_suspect(&self, name: FileName) -> bool {
        self.is_under_repair(name)
            || self.dir.suspects().contains(&name)
            || self.repairs.urgent.as_ref().is_some_and(|it| it.name == name)
    }

    /// Every file that [`Store::is_suspect`], while the background lane is free.
    pub(super) fn suspects(&self) -> BTreeSet<FileName> {
        let Repairs { open, wrecked_tail, urgent, .. } = &self.repairs;
        let mut all = self.dir.suspects().clone();
        all.extend(open.keys().chain(wrecked_tail).chain(urgent.as_ref().map(|it| &it.name)));
        all
    }

    pub(super) fn is_under_repair(&self, name: FileName) -> bool {
        self.repairs.open.contains_key(&name)
            || self.rolls.spoilt.contains(&name)
            || self.repairs.wrecked_tail == Some(name)
            || matches!(&self.background,
                Some(Background::Mending(Mending::Repairing { name: it, .. })) if *it == name)
    }

    /// The next step of a repair, or of a suspect's inspection.
    pub(super) fn place_repair(&mut self) -> Option<(Background, Work)> {
        let tail = self.log.tail();
        let is_tail = |name: FileName| tail.as_ref().is_some_and(|(it, ..)| *it == name);
        if let Some(sealed) = self.repairs.wrecked_tail.take_if(|name| !is_tail(*name)) {
            self.dir.suspects().insert(sealed);
        }
        let (durable, Repairs { open, now_ms, retry_ms, .. }) = (self.durable(), &mut self.repairs);
        let is_ready = |name: &FileName, it: &mut Repair| {
            let it = &*it;
            // A rewrite would put true entries behind foreign ones, which would then pass.
            let is_withheld = self.log.withheld.iter().any(|it| it.0 == name.number());
            // Nor may it leave out an entry whose bytes the old file may yet give.
            let would_erase = || {
                matches!(it, Repair::Segment { rewrite, .. } if rewrite.is_complete())
                    && self.dir.unread.has_file(*name)
                    && !it.wants().is_empty()
            };
            it.has_work(durable)
                && !(matches!(it, Repair::Segment { .. }) && is_withheld)
                && !would_erase()
        };
        if now_ms.unwrap_or(u64::MAX) >= *retry_ms
            && let Some((name, repair)) = open.extract_if(.., is_ready).next()
        {
            let (wants, count, supplies) = (repair.wants(), repair.count(), Vec::new());
            let tail = tail.filter(|(it, ..)| *it == name).map(|(_, file, _)| file);
            let mending = Mending::Repairing { name, wants, count, supplies };
            return Some((
                Background::Mending(mending),
                Work::Repair { name, repair: repair.into(), tail },
            ));
        }
        while self.repairs.urgent.is_none() {
            let name = self.dir.suspects().pop_first()?;
            self.repairs.urgent = self.inspection(name).filter(|_| !self.is_under_repair(name));
        }
        let inspection = self.repairs.urgent.take()?;
        Some((Background::Mending(Mending::Inspecting), Work::Inspect(inspection.into())))
    }

    pub(super) fn place_scrub(&mut self) -> Option<(Background, Work)> {
        loop {
            let name = self.repairs.scrubber.due(self.repairs.now_ms?)?;
            if let Some(inspection) =
                self.repairs.scrubbing.take().or_else(|| self.inspection(name))
            {
                return Some((
                    Background::Mending(Mending::Scrubbing),
                    Work::Inspect(inspection.into()),
                ));
            }
            self.repairs.scrubber.finish_file();
        }
    }

    /// A new inspection of the file, unless the file is not needed, is not yet written, or is being replaced.
    pub(super) fn inspection(&self, name: FileName) -> Option<Inspection> {
        if self.repairs.open.get(&name).is_some_and(|repair| repair.draft(name).is_some()) {
            return None;
        }
        let catalog = &self.log.catalog;
        match name {
            FileName::Segment(number) => match self.log.tail()? {
                (tail, file, end) if tail == name => {
                    Some(Inspection::of_segment(name, Some((file, end))))
                }
                _ => catalog.needs_segment(number).then(|| Inspection::of_segment(name, None)),
            },
            FileName::Checkpoint(number) => {
                let (_, file) = catalog.checkpoint(number)?;
                let is_written = self.log.unwritten_base(number).is_none();
                is_written.then(|| Inspection::of_frames(name, checkpoint::file_size(file.size)))
            }
            FileName::Volume(number) => {
                Some(Inspection::of_frames(name, catalog.volume(number)?.2.size))
            }
            FileName::Roll(_) => {
                let file = catalog.roll(name).filter(|_| !self.rolls.spoilt.contains(&name))?;
                Some(Inspection::of_frames(name, checkpoint::file_size(file.size)))
            }
            FileName::Draft(_) | FileName::Twin(_) => None,
        }
    }

    pub(super) fn finish_inspection(
        &mut self,
        inspection: Inspection,
        tally: Tally,
        result: Result<Option<Finding>, Error>,
    ) -> Result<(), Error> {
        let is_scrub =
            matches!(self.background.take(), Some(Background::Mending(Mending::Scrubbing)));
        let (name, repairs) = (inspection.name, &mut self.repairs);
        repairs.repaired += tally.corrected;
        if tally.corrected > 0 {
            self.log.close_sealed_segments();
        }
        if is_scrub {
            repairs.charge_scrubber(self.options.scrub, tally.bytes);
            repairs.scrubber.bytes += tally.bytes;
        }
        let finding = match result {
            Ok(None) => {
                *(if is_scrub { &mut repairs.scrubbing } else { &mut repairs.urgent }) =
                    Some(inspection);
                return Ok(());
            }
            Ok(Some(Finding::Nothing)) if !is_scrub && self.lacks_entries(name)? => Finding::Wreck,
            Ok(Some(finding)) => finding,
            // A correction did not fit. The next read or pass finds the damage again.
            Err(Error::Full) => Finding::Nothing,
            Err(error) => return Err(error),
        };
        if is_scrub {
            self.repairs.scrubber.finish_file();
            self.note_shares(name.number(), inspection.shares());
            if inspection.lacks_labels() && matches!(finding, Finding::Nothing) {
                self.compactions.unlabelled.insert(name.number());
            }
        }
        if self.dir.disowned().contains(&name) {
            self.log.close_sealed_segments();
        }
        if self.inspection(name).is_some()
            && let Some(mut repair) = self.plan_repair(name, finding)?
        {
            // A spoilt entry may have no good copy anywhere, and the others' labels must not wait for it.
            if let Repair::Segment { rewrite, .. } = &mut repair
                && inspection.lacks_labels()
                && !self.dir.unread.has_file(name)
                && self.has_room_for_labels(name.number())
            {
                rewrite.add_labels();
            }
            self.call_off_compaction_of(name);
            self.repairs.open.insert(name, repair);
            self.prune_repairs();
        }
        Ok(())
    }

    /// Whether a read has failed in a sound segment because that is a peer's, with other entries.
    fn lacks_entries(&self, name: FileName) -> Result<bool, Error> {
        let (FileName::Segment(number), Some((tail, ..))) = (name, self.log.tail()) else {
            return Ok(false);
        };
        let is_read = |group| !self.repairs.abandoned.contains(group);
        Ok(name != tail && self.log.lacking_in(number)?.iter().any(is_read))
    }

    fn plan_repair(
        &mut self,
        name: FileName,
        mut finding: Finding,
    ) -> Result<Option<Repair>, Error> {
        let (catalog, number) = (&self.log.catalog, name.number());
        if let Finding::Entries(spoilt) = &mut finding {
            spoilt.retain(|it| {
                !self.repairs.abandoned.contains(&it.group) && self.log.may_keep_at(number, it)
            });
            spoilt.sort_by_key(|it| (it.group, it.index));
        }
        let lacks_nothing = match &finding {
            Finding::Entries(spoilt) => spoilt.is_empty(),
            other => matches!(other, Finding::Nothing),
        };
        // What is needed of those blocks is only in memory, and cannot be written back by itself.
        if lacks_nothing && matches!(name, FileName::Segment(_)) && self.dir.unread.has_file(name) {
            finding = Finding::Wreck;
        }
        Ok(match (finding, name) {
            (Finding::Nothing, _) => None,
            (Finding::Entries(spoilt), _) => {
                Some(Repair::Entries(spoilt.into_iter().map(|it| (it, None)).collect()))
            }
            (Finding::Wreck, _) if self.log.tail().is_some_and(|(tail, ..)| tail == name) => {
                // Memory still has all that its changes said, and a rollover writes that down.
                self.repairs.wrecked_tail = Some(name);
                self.log.roll_over();
                None
            }
            (finding @ (Finding::Wreck | Finding::Rewritten(_)), _) => {
                let mut rewrite = Rewrite::new(number, self.log.ranges_in(number)?.into_iter());
                if let Finding::Rewritten(spoilt) = finding {
                    rewrite = rewrite.mending(spoilt);
                }
                Some(Repair::Segment { rewrite, after: self.staged() })
            }
            (Finding::Frame(offset), FileName::Checkpoint(_)) => {
                let owner = catalog.checkpoint(number).expect("only a needed file is repaired");
                let stored = self.dir.open(name).and_then(|file| file.stored_checksum(offset));
                let (chunk, checksum) = (checkpoint::chunk_at(offset), unless_damaged(stored)?);
                let spare = self.new_file_number();
                Some(Repair::Checkpoint(CheckpointRepair::new(owner, spare, chunk, checksum)))
            }
            (Finding::Frame(_), FileName::Roll(_)) => {
                self.rolls.spoilt.insert(name);
                self.rolls.may_be_due = true;
                None
            }
            (Finding::Frame(_), _) => {
                let (group, after, old) =
                    catalog.volume(number).expect("only a needed file is repaired");
                let rebuild = Rebuild::new(old.clone(), after, self.next_file);
                self.next_file += 1;
                Some(Repair::Volume { group, first_index: self.first_index(group), rebuild })
            }
        })
    }

    pub(super) fn finish_repair(
        &mut self,
        mut repair: Repair,
        result: Result<Option<Repaired>, Error>,
    ) -> Result<(), Error> {
        let Some(Background::Mending(Mending::Repairing { name, supplies, .. })) =
            self.background.take()
        else {
            panic!("the job is another store's");
        };
        supplies.iter().for_each(|(group, want, it)| _ = repair.supply(*group, want, it));
        let (number, catalog) = (name.number(), &self.log.catalog);
        let is_finished = match result {
            Ok(None) => false,
            Ok(Some(Repaired::InPlace(count))) => {
                self.repairs.repaired += count;
                if let Repair::Checkpoint(_) = repair {
                    self.dir.suspects().insert(name);
                }
                !matches!(repair, Repair::Entries(_))
            }
            Ok(Some(Repaired::Segment)) => {
                self.log.close_sealed_segments();
                self.note_replaced(name);
                // The new file may have taken spoilt entries along.
                self.dir.suspects().extend((!repair.wants().is_empty()).then_some(name));
                true
            }
            Ok(Some(Repaired::Checkpoint { group, with })) => {
                let is_base = self.group(group).and_then(|it| it.base).map(|it| it.number);
                if catalog.checkpoint(number).is_some()
                    && (with.is_some() || is_base != Some(number))
                {
                    self.stage_replacement(group, name, Change::ReplaceCheckpoint { number, with });
                } else {
                    self.call_off(name, &repair);
                }
                true
            }
            Ok(Some(Repaired::Volume { group, with })) => {
                if catalog.volume(number).is_some() {
                    self.stage_replacement(group, name, Change::ReplaceVolume { number, with });
                } else {
                    self.call_off(name, &repair);
                }
                true
            }
            Err(Error::Full) => {
                self.repairs.retry_ms = self.repairs.now_ms.unwrap_or(0) + FULL_RETRY_MS;
                false
            }
            // The file or its draft has met more damage. Start again.
            Err(Error::Damaged { .. }) => {
                self.call_off(name, &repair);
                true
            }
            Err(error) => return Err(error),
        };
        if !is_finished {
            self.repairs.open.insert(name, repair);
            self.prune_repairs();
        }
        Ok(())
    }

    fn stage_replacement(&mut self, group: GroupId, name: FileName, change: Change) {
        // The tail may have format 1, whose readers would take this change for damage.
        self.log.roll_over();
        self.stage(group, change);
        self.repairs.replaced_by = self.staged();
        self.note_replaced(name);
    }

    fn note_replaced(&mut self, name: FileName) {
        self.repairs.repaired += 1;
        self.repairs.forget_progress_in(name);
    }

    fn call_off(&mut self, name: FileName, repair: &Repair) {
        self.garbage.discard(repair.draft(name));
        self.dir.suspects().insert(name);
    }

    /// Has these files inspected again, since what was found while they could not be read no longer holds. Nor does the
    /// plan of any rewrite, since each goes by its neighbours.
    pub(super) fn inspect_afresh(&mut self, names: Vec<FileName>) {
        let is_stale = |name: &FileName, it: &mut Repair| {
            names.contains(name) || matches!(it, Repair::Segment { .. }) && !it.wants().is_empty()
        };
        for (name, repair) in Vec::from_iter(self.repairs.open.extract_if(.., is_stale)) {
            self.call_off(name, &repair);
        }
        for name in names {
            self.repairs.urgent.take_if(|it| it.name == name);
            self.repairs.forget_progress_in(name);
            self.dir.suspects().insert(name);
        }
    }

    /// Lets go of whatever has been trimmed, replaced or abandoned since it was found damaged.
    pub(super) fn prune_repairs(&mut self) {
        if self.repairs.open.is_empty() {
            return;
        }
        let (log, staged) = (&self.log, self.staged());
        let Repairs { open, abandoned, .. } = &mut self.repairs;
        let is_wanted = |name: FileName, repair: &mut Repair| match repair {
            Repair::Entries(entries) => {
                entries.retain(|(it, _)| {
                    !abandoned.contains(&it.group)
                        && log.kept_in(name.number(), it.group).contains(&it.index)
                });
                !entries.is_empty()
            }
            Repair::Segment { rewrite, after } => {
                for (group, part) in &mut rewrite.parts {
                    let kept = match part.wants().min_by_key(|it| it.start) {
                        Some(lacks) if abandoned.contains(group) => 0..lacks.start,
                        _ => log.kept_in(name.number(), *group),
                    };
                    if part.narrow(kept) {
                        *after = staged;
                    }
                }
                log.catalog.needs_segment(name.number())
            }
            Repair::Checkpoint(CheckpointRepair { group, .. }) => {
                !abandoned.contains(group) && log.catalog.checkpoint(name.number()).is_some()
            }
            Repair::Volume { group, .. } => {
                !abandoned.contains(group) && log.catalog.volume(name.number()).is_some()
            }
        };
        for (name, repair) in open.extract_if(.., |name, repair| !is_wanted(*name, repair)) {
            self.garbage.discard(repair.draft(name));
            self.dir.suspects().extend(self.dir.unread.has_file(name).then_some(name));
        }
    }
}
