//! A page of outcomes, in the order of their numbers: promise O.
//!
//! `ShardState::answer_feed` finds where the reader's bookmark lies, and whether a gap follows it. The page then takes
//! its outcomes from one `Source`: memory, the archive, or the unnumbered decisions that release 0.1.0 archived.

use super::locate::{Fence, Resumption};
use super::windows::Shelf;
use super::{Cache, PAGE_BYTES};
use crate::state::abandoned::Cuts;
use crate::state::committee::Present;
use crate::state::decision::Decision;
use crate::state::legacy::Inherited;
use crate::state::lineage::{Continuity, Rung};
use crate::state::stored::Row;
use crate::state::{Answering, ArchiveReader, Lookup, OutcomeNumber, ShardState, Slot};
use quorate_protocol::reply::{GapCause, Outcome, Tally};
use quorate_protocol::stream::{Bookmark, Ending, FeedName, FeedQuery, Outcomes};
use quorate_protocol::{Answer, Clearance, Epoch, Failure, Name, Prefixes, Refusal, Reply};
use std::collections::BTreeSet;
use std::sync::{Arc, MutexGuard};

/// A few milliseconds of a reader's time, so that one who catches up does not hold up the others.
const PAGE_ENDINGS: usize = 256;
/// The endings on a page from the archive, whose reader is far behind and wants few round trips.
const ARCHIVED_PAGE_ENDINGS: usize = 1024;
/// The outcomes that one page may pass over, in memory.
pub(in crate::state) const MOST_SCANNED: usize = 16_384;

pub(super) struct Page {
    /// The reply, with no endings yet, and with its bookmark after whatever `source` holds in memory.
    reply: Outcomes,
    source: Source,
    proofs: bool,
    times: bool,
    /// Whether the page was made behind a barrier, so that its live epochs are fresh.
    gives_clearances: bool,
    /// The page's committees that have an unfinished revocation.
    revoking: BTreeSet<Slot>,
    /// Whether the reader had no bookmark, and so has missed nothing that the retention took.
    is_first: bool,
    /// Where the last salvage's hole ends, if this page takes its reader into a new generation.
    hole_end: Option<OutcomeNumber>,
    fence: Option<Fence>,
    /// If the archive has another hash at this rung, the page only sends its reader back to this place.
    unless: Option<(Rung, Shelf, Bookmark)>,
}

enum Source {
    Memory(Vec<Chosen>),
    Inherited(Inherited),
    Archive {
        /// By slot, the live epoch of each committee that is wanted.
        wanted: Vec<Option<Arc<Epoch>>>,
        shelf: Shelf,
        continuity: Continuity,
        cuts: Cuts,
    },
}

#[derive(Clone)]
pub(in crate::state) struct Chosen {
    number: OutcomeNumber,
    decision: Decision,
    live: Arc<Epoch>,
    /// The captured epoch, if that is an older one and in memory.
    older: Option<Arc<Epoch>>,
}

/// Returns the wanted decisions among `rows`, and moves `passed` on. `live` says which are wanted.
fn choose<'a>(
    rows: impl Iterator<Item = (OutcomeNumber, Row<'a>)>,
    most: usize,
    passed: &mut OutcomeNumber,
    live: impl Fn(Slot) -> Option<Arc<Epoch>>,
) -> Result<Vec<Chosen>, quorate_protocol::stored::Unreadable> {
    let mut chosen = Vec::new();
    for (number, row) in rows {
        if let Some(live) = live(row.slot()) {
            chosen.push(Chosen::new(number, row.decode()?, live));
        }
        *passed = number;
        if chosen.len() == most {
            break;
        }
    }
    Ok(chosen)
}

fn fenced(mut page: Outcomes, fence: &Option<Fence>) -> Reply {
    if let Some(fence) = fence {
        page.withhold(|it| !fence.lets_through(it));
    }
    Reply::Outcomes(page.into())
}

impl ShardState {
    /// The next page of the feed, cut down to the committees in `scope`.
    pub fn answer_feed(&self, query: &FeedQuery, scope: &Prefixes) -> Answering {
        let head = match self.name_feed(query, scope) {
            Ok(name) => Bookmark { feed: Some(name), ..self.bookmark() },
            Err(refusal) => return Answering::Done(self.gated_by(Err(refusal.into()), 0)),
        };
        let resumption = match &query.after {
            Some(bookmark) => self.resume(bookmark),
            None if query.from_now => self.resume(&head.starting_here()),
            None => Resumption { gap: self.first_notice(), ..Resumption::default() },
        };
        let resumed = resumption.place(head);
        let Resumption { mut number, mut gap, fence, unless, .. } = resumption;
        let unless = unless.map(|(rung, instead)| (rung, self.shelf(), instead.place(head)));
        let wanted = |slot: Slot| {
            let live = &self.saved.committees.get(slot.0 as usize)?.epochs.last()?.epoch;
            let name = live.committee();
            (query.selection.covers(&name) && scope.covers(&name)).then(|| live.clone())
        };
        let place = query.after.and_then(|bookmark| bookmark.inherited);
        let is_at_start = query.after.is_none() && !query.from_now;
        let inherited =
            (is_at_start || place.is_some()).then(|| self.inherited(place, wanted)).flatten();
        if place.is_some() && inherited.is_none() && gap != Some(GapCause::Loss) {
            gap = Some(GapCause::Retention);
        }
        while inherited.is_none()
            && let Some(last) = self.saved.recovery.continuity.hole_after(number)
        {
            (number, gap) = (last, Some(GapCause::Loss));
        }
        // Within a generation only this place shows that the loss is a new one, so the page does not move on from it.
        let goes_back = gap == Some(GapCause::Loss)
            && query.after.is_some_and(|it| it.trail.tag == head.trail.tag && number < it.number);
        let source = match (inherited, self.ended.rows_after(number)) {
            (Some(inherited), _) => Source::Inherited(inherited),
            (None, _) if goes_back => Source::Memory(Vec::new()),
            (None, Some(rows)) => {
                let chosen = choose(rows.take(MOST_SCANNED), PAGE_ENDINGS, &mut number, wanted);
                let mut chosen = chosen.expect("it was encoded or checked here");
                for each in chosen.iter_mut().filter(|it| it.decision.epoch != it.live.number()) {
                    each.older = self.epoch(each.decision.slot, each.decision.epoch).cloned();
                }
                Source::Memory(chosen)
            }
            (None, None) => Source::Archive {
                wanted: (0..self.saved.committees.len() as u32).map(Slot).map(wanted).collect(),
                continuity: self.saved.recovery.continuity.clone(),
                shelf: self.shelf(),
                cuts: self.saved.abandoned.cuts.clone(),
            },
        };
        let (shard, bookmark) = (query.shard, Bookmark { number, ..resumed });
        let mut reply =
            Outcomes { shard, gap, bookmark, newest: head.number, ..Outcomes::default() };
        let proofs = query.selection.proofs;
        proofs.then(|| self.streams.recent.want());
        let gives_clearances = !query.may_lag;
        let reveals = if gives_clearances { self.gate_of_clearances(&source) } else { 0 };
        let needs_reader = |it: &Chosen| proofs || gives_clearances && it.needs_signers();
        let revoking = self.revoking_in(&source);
        match source {
            Source::Memory(chosen) if unless.is_none() && !chosen.iter().any(needs_reader) => {
                reply.endings = chosen
                    .iter()
                    .map(|it| it.ending(it.tally(gives_clearances, &revoking)))
                    .collect();
                Answering::Done(self.gated_by(Ok(fenced(reply, &fence)), reveals))
            }
            source => {
                let page = Page {
                    reply,
                    source,
                    proofs,
                    times: query.selection.times,
                    gives_clearances,
                    revoking,
                    is_first: query.after.is_none(),
                    hole_end: gap.and(self.saved.recovery.continuity.end_of_last_hole()),
                    fence,
                    unless,
                };
                self.hand_to_reader(super::Page::Feed(page.into()), reveals)
            }
        }
    }

    fn revoking_in(&self, source: &Source) -> BTreeSet<Slot> {
        let is_revoking = |slot: &Slot| self.is_revoking(*slot);
        match source {
            Source::Memory(all) => {
                all.iter().map(|it| it.decision.slot).filter(is_revoking).collect()
            }
            Source::Inherited(inherited) => inherited.slots().filter(is_revoking).collect(),
            Source::Archive { wanted, .. } => {
                let wanted = (0..).zip(wanted).filter(|(_, it)| it.is_some());
                wanted.map(|(at, _)| Slot(at)).filter(is_revoking).collect()
            }
        }
    }

    /// The ledger position that the clearances of a page from `source` may reveal.
    fn gate_of_clearances(&self, source: &Source) -> u64 {
        let of_any = |slot: Slot| self.clearance_position(slot);
        match source {
            Source::Memory(chosen) => {
                chosen.iter().map(|it| self.gate_of_clearance(&it.decision)).max()
            }
            Source::Inherited(inherited) => inherited.slots().map(of_any).max(),
            Source::Archive { wanted, .. } => (0..)
                .zip(wanted)
                .filter(|(_, it)| it.is_some())
                .map(|(at, _)| of_any(Slot(at)))
                .max(),
        }
        .unwrap_or(0)
    }

    /// The feed that `query` reads. Its bookmark must be a place in that one.
    fn name_feed(&self, query: &FeedQuery, scope: &Prefixes) -> Result<FeedName, Refusal> {
        let cut_to = query.selection.cut_to(scope)?;
        let name = FeedName::new(self.fleet_genesis.network(), self.shard, cut_to.as_ref());
        query.after.map_or(Ok(()), |bookmark| name.check(&query.selection, bookmark))?;
        Ok(name.selecting(&query.selection))
    }

    /// Whether every outcome that waited for no more than this `length` of the ledger has its number.
    pub fn has_numbered_up_to(&self, length: u64) -> bool {
        self.held.is_empty() || self.saved.ledger.witnessed().length >= length
    }

    /// Whether `query` may be answered late, and this state holds its bookmark. One that it lacks
    /// may be a newer leader's, and then it is no loss.
    pub(super) fn continues_feed(&self, query: &FeedQuery) -> bool {
        let is_held = |it: &Bookmark| {
            let Resumption { number, gap, .. } = self.resume(it);
            (number, gap, it.inherited) == (it.number, None, None)
        };
        query.may_lag && query.after.as_ref().is_some_and(is_held)
    }

    /// The next page, if any replica may give it, and with no gate.
    ///
    /// What is in memory may belong to a tail that a recovery has committed and is about to mend. And
    /// a bookmark that named the term of that recovery, with the old generation, would later be told of a loss.
    pub fn archived_page(&self, query: &FeedQuery, scope: &Prefixes) -> Option<Box<Lookup>> {
        let recovery = &self.saved.recovery;
        let is_settled = !recovery.continuity.is_in_doubt()
            && recovery.position <= self.saved.ledger.witnessed().length;
        let is_old =
            self.continues_feed(query) && self.ended.rows_after(query.after?.number).is_none();
        match (is_settled && is_old).then(|| self.answer_feed(query, scope))? {
            Answering::Lookup(lookup) => Some(lookup),
            _ => None,
        }
    }

    /// The committees of the outcomes after `number`, unless those have left memory.
    pub fn committees_ended_after(
        &self,
        number: OutcomeNumber,
    ) -> Option<impl Iterator<Item = Name>> {
        let rows = self.ended.rows_after(number)?;
        Some(rows.map(|(_, row)| self.committee(row.slot()).live().epoch.committee()))
    }
}

impl Chosen {
    pub fn new(number: OutcomeNumber, decision: Decision, live: Arc<Epoch>) -> Self {
        Self { number, decision, live, older: None }
    }

    /// The captured epoch if that is in memory, or else another of its committee.
    fn epoch(&self) -> &Arc<Epoch> {
        self.older.as_ref().unwrap_or(&self.live)
    }

    /// Whether its clearance depends on who signed, and so on the captured epoch.
    fn needs_signers(&self) -> bool {
        self.decision.outcome == Outcome::Approved
            && Clearance::whoever_signed(&self.live, self.decision.epoch).is_none()
    }

    /// The decision's tally. It has no clearance if that needs its signers.
    fn tally(&self, with_clearance: bool, revoking: &BTreeSet<Slot>) -> Tally {
        let is_due = with_clearance && self.decision.outcome == Outcome::Approved;
        let clearance = Clearance::whoever_signed(&self.live, self.decision.epoch);
        let clearance = clearance.map(|it| it.held_if(revoking.contains(&self.decision.slot)));
        Tally { clearance: clearance.filter(|_| is_due), ..self.decision.count() }
    }

    fn ending(&self, tally: Tally) -> Ending {
        let (Self { number, live, .. }, Decision { id, opened_ms, .. }) = (self, &self.decision);
        Ending {
            number: *number,
            committee: live.committee(),
            id: *id,
            tally,
            opened_ms: *opened_ms,
            proof: None,
        }
    }
}

impl Page {
    pub fn needs_archive(&self) -> bool {
        self.unless.is_some() || !matches!(self.source, Source::Memory(_))
    }

    pub fn committees(&self) -> Vec<Name> {
        match &self.source {
            Source::Memory(chosen) => {
                let lacking = chosen.iter().filter(|it| it.epoch().number() != it.decision.epoch);
                lacking.map(|it| it.live.committee()).collect()
            }
            Source::Inherited(inherited) => inherited.committees().collect(),
            Source::Archive { wanted, .. } => {
                let needs_old = |live: &Epoch| self.proofs || live.config().has_revoked_any();
                let rotated = wanted.iter().flatten().filter(|it| it.number() > 1 && needs_old(it));
                rotated.map(|live| live.committee()).collect()
            }
        }
    }

    pub fn finish(&self, mut cache: MutexGuard<'_, Cache>, archive: &impl ArchiveReader) -> Answer {
        let mut reply = self.reply.clone();
        if let Some((rung, shelf, bookmark)) = &self.unless
            && cache.windows.contradict(*rung, shelf, archive)?
        {
            (reply.gap, reply.bookmark) = (Some(GapCause::Loss), *bookmark);
            return Ok(Reply::Outcomes(reply.into()));
        }
        let mut archived;
        let chosen = match &self.source {
            Source::Memory(chosen) => chosen,
            Source::Inherited(inherited) => {
                (archived, reply.bookmark.inherited) = inherited.choose(archive)?;
                reply.gap = archive.lost().map(|_| GapCause::Loss).or(reply.gap);
                &archived
            }
            Source::Archive { wanted, shelf, continuity, cuts } => {
                let passed = &mut reply.bookmark.number;
                let found = cache.windows.find(*passed + 1, shelf, archive)?;
                let first = found.and_then(|it| it.first_from(*passed + 1));
                let kept_after = first.map_or(shelf.last, |first| first - 1);
                let excused = shelf.kept_after(archive).filter(|_| archive.lost().is_none());
                if let Some(excused) = excused.map(|it| continuity.past_holes(it.max(*passed)))
                    && kept_after > excused
                {
                    return Err(archive.lacks_outcome(excused + 1));
                }
                if kept_after > *passed {
                    *passed = kept_after;
                    // What a salvage lost is past the retention only once a later outcome is.
                    if archive.lost().is_some() || continuity.hole_after(kept_after - 1).is_some() {
                        reply.gap = Some(GapCause::Loss);
                    } else if !self.is_first && reply.gap != Some(GapCause::Loss) {
                        reply.gap = Some(GapCause::Retention);
                    }
                }
                let rows = found.map(|it| it.rows_from(*passed + 1)).into_iter().flatten();
                let wanted = |slot: Slot| wanted.get(slot.0 as usize)?.clone();
                archived = choose(rows, ARCHIVED_PAGE_ENDINGS, passed, wanted)
                    .map_err(|why| archive.unreadable(why))?;
                archived.retain(|it| !cuts.hide_outcome(it.number));
                &archived
            }
        };
        // The salvage may have lost a freeze, which held what lies before its hole too.
        if self.hole_end.is_some_and(|end| reply.bookmark.number < end) {
            reply.gap = Some(GapCause::Loss);
        }
        let (mut collected, mut bytes) = (Vec::<(&Chosen, _, _)>::new(), 0);
        for each in chosen {
            let (mut tally, mut found) = (each.tally(true, &self.revoking), None);
            if (self.gives_clearances || self.proofs) && each.needs_signers() {
                let captured = cache.epoch(each.epoch(), each.decision.epoch, archive)?;
                each.decision.check_seats(&captured).map_err(|why| archive.unreadable(why))?;
                let is_revoking = self.revoking.contains(&each.decision.slot);
                tally = each.decision.tally(&captured, Present { live: &each.live, is_revoking });
            }
            // An epoch that may be stale clears nothing, but is enough to keep a proof back.
            let is_fenced = tally.clearance.is_some_and(|it| it.is_fenced(&each.live));
            tally.clearance.take_if(|_| !self.gives_clearances);
            if self.proofs && !is_fenced {
                let captured = cache.epoch(each.epoch(), each.decision.epoch, archive)?;
                found = match cache.evidence.signed_by_members(
                    &each.decision,
                    &captured,
                    self.times,
                    archive,
                ) {
                    Err(Failure::Refused(Refusal::PastRetention | Refusal::Interrupted)) => None,
                    // The rest may be on the shelf, and a page that waited for all of it might never end.
                    Err(Failure::Unknown(_)) if let Some((last, tally, _)) = collected.last() => {
                        reply.bookmark = reply.bookmark.after(&Chosen::ending(last, *tally));
                        break;
                    }
                    signed => Some((signed?, captured)),
                };
            }
            bytes += found.as_ref().map_or(0, |(signed, _)| signed.bytes());
            collected.push((each, tally, found));
            if bytes > PAGE_BYTES {
                reply.bookmark = reply.bookmark.after(&each.ending(tally));
                break;
            }
        }
        drop(cache);
        let messages = Vec::from_iter(collected.iter().filter_map(|(each, _, found)| {
            found
                .as_ref()
                .map(|(signed, captured)| signed.receipt_message(&each.decision, captured))
        }));
        let messages = Vec::from_iter(messages.iter().map(|message| &message[..]));
        let mut receipts = archive.receipts(&messages).into_iter();
        for (each, tally, found) in collected {
            let proof = found.and_then(|(signed, _)| Some(signed.with_receipt(receipts.next()?)));
            reply.endings.push(Ending { proof, ..each.ending(tally) });
        }
        Ok(fenced(reply, &self.fence))
    }
}
