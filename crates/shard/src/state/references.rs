//! Promise U: in one committee, at most one decision with a given reference is ever approved.
//!
//! A reference is *taken* while its latest decision is open, approved, interrupted or stopped. Every replica
//! checks that as it applies an open, against the decisions that no checkpoint has archived. The rest
//! are on disk, so the leader *screens* the open against them before it logs it. Nothing falls between
//! the two: a checkpoint archives only what had ended when the leader logged that checkpoint, so before
//! it prepared any later open.
//!
//! An opener's own withdrawal frees a reference, but not for the same question in the same epoch, which is what a
//! backend's retry asks. Only the leader judges that. So a thief can use up no reference beyond his removal.
//!
//! An open that finds its reference taken is logged all the same, spends its id, and is kept among the
//! [duplicates](super::duplicates). Without that: a service signs withdrawal 17 anew and is given the first
//! decision, the signers reject it, a delayed copy of the second request arrives, and a decision opens
//! that nobody is waiting for.

use super::abandoned::{Cuts, Visible};
use super::batch::ClaimEffect;
use super::decision::Decision;
use super::duplicates::Met;
use super::ended::Block;
use super::lookup::{Item, ReadAhead, Search};
use super::stored::{alias_in, reference_in};
use super::{
    Answering, ArchiveReader, Command, LogIndex, Lookup, OutcomeNumber, Serial, ShardState, Slot,
};
use foldhash::HashMap;
use quorate_crypto::Hash;
use quorate_planted::planted;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{
    Answer, Epoch, Failure, Id, MAX_REFERENCE_BYTES, Name, Open, Reference, Refusal, Request,
    Subject, Unknown, is_unseen,
};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use unicode_normalization::UnicodeNormalization;

/// Half a SHA-256. Two texts that shared one would both have to be chosen, by an opener who could
/// mislead nobody but themselves.
pub type Digest = [u8; 16];

fn digest_of(bytes: &[u8]) -> Digest {
    *Hash::of(bytes).0.first_chunk().expect("a hash is longer")
}

/// What a second open must share with a decision to be given it: the payload, and any rule. Otherwise
/// whoever asked under `large` could be given an approval under `small`.
///
/// What it hashes for an open with a rule can be the payload of one without. So it tells two payloads
/// apart only once their rules are known to be the same.
pub(super) fn digest_of_question(open: &Open) -> Digest {
    let payload = digest_of(&open.payload.0);
    open.rule.map_or(payload, |rule| digest_of(&[&payload, rule.as_str().as_bytes()].concat()))
}

/// Stands for a reference within its shard.
pub(super) fn key_of(slot: Slot, reference: &[u8]) -> Digest {
    let (mut bytes, length) =
        ([0; 4 + MAX_REFERENCE_BYTES], reference.len().min(MAX_REFERENCE_BYTES));
    bytes[..4].copy_from_slice(&slot.0.to_le_bytes());
    bytes[4..][..length].copy_from_slice(&reference[..length]);
    digest_of(&bytes[..4 + length])
}

/// What a key of the index stands for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Spelling {
    /// A reference as it was written.
    Own,
    /// Any other spelling of a plain one. Hardly any archive has such a key.
    Alias,
}

/// Stands for all the other spellings of the plain reference that has this key.
///
/// Today's rules refuse those spellings, so a program that wrote them now sends the plain one. If it then
/// retries an open from before the upgrade, that must not be paid again.
pub(crate) fn alias_of(plain: Digest) -> Digest {
    plain.map(|byte| !byte)
}

/// The [alias](alias_of) that covers this reference, unless it is plain itself.
pub(super) fn alias_for(slot: Slot, reference: &[u8]) -> Option<Digest> {
    let text = str::from_utf8(reference).ok().filter(|it| !it.is_ascii())?;
    let space = |c: char| if c.is_whitespace() && c != '\u{3000}' { ' ' } else { c };
    let plain = String::from_iter(text.chars().filter(|c| !is_unseen(*c)).map(space).nfc());
    let plain = plain.trim();
    (plain != text && plain.len() <= MAX_REFERENCE_BYTES)
        .then(|| alias_of(key_of(slot, plain.as_bytes())))
}

/// A decision's reference, and what tells the same payload from another.
pub(super) struct Claim {
    key: Digest,
    pub reference: Reference,
    pub payload: Digest,
}

impl Claim {
    pub fn new(slot: Slot, reference: Reference, payload: Digest) -> Self {
        Self { key: key_of(slot, reference.as_bytes()), reference, payload }
    }
}

impl Decision {
    pub fn reference(&self) -> Option<&Reference> {
        self.claim.as_ref().map(|claim| &claim.reference)
    }

    /// Whether a stopper has withdrawn it, and not its opener.
    fn is_stopped(&self) -> bool {
        self.outcome == Outcome::Withdrawn
            && self.votes.choice_of(self.opener, true).is_none()
            && !planted!("stop-frees-the-reference")
    }

    /// An interrupted one may have been approved in a lost part of the log. A stopped one must not be
    /// opened again by a backend's retry.
    fn keeps_reference(&self) -> bool {
        if planted!("interrupted-decision-frees-its-reference")
            && self.outcome == Outcome::Interrupted
        {
            return false;
        }
        !matches!(self.outcome, Outcome::Rejected | Outcome::Withdrawn | Outcome::Expired)
            || self.is_stopped()
    }

    fn keeps_reference_for_good(&self) -> bool {
        self.keeps_reference() && self.outcome != Outcome::Open
    }

    /// Whether it was withdrawn, and `open` asks the same again.
    fn is_undone_by(&self, open: &Open) -> bool {
        self.outcome == Outcome::Withdrawn
            && self.claim.as_ref().is_some_and(|it| it.payload == digest_of_question(open))
    }

    /// The answer to another open with its reference.
    fn answer_rival(&self, open: &Open, captured: &Epoch, lookup: &Lookup) -> Answer {
        let has_its_rule = self.jury(captured).rule().map(|it| it.name) == open.rule;
        match &self.claim {
            Some(claim) if has_its_rule && claim.payload == digest_of_question(open) => {
                Ok(self.opened(captured, lookup.present()))
            }
            _ => Err(Refusal::ReferenceTaken { id: self.id.into() }.into()),
        }
    }
}

/// Where an open stands as to its reference.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Use {
    /// The reference is free, or the open has none.
    Free,
    /// The reference is taken, so the open is to be turned away.
    Taken,
    /// The reference's decision has ended without approval, and the witnesses have yet to hear. Until then, a recovery
    /// can still make that `interrupted`.
    Ending,
    /// The reference is free, but an old decision has it in another spelling.
    Respelt,
    /// Only the archive knows.
    Unscreened,
}

/// What the archive has said of a reference. That is of use until more decisions leave memory.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "each holds the edition of memory at the time")]
pub enum Screened {
    #[default]
    No,
    Free(u16),
    Taken(u16),
    Respelt(u16),
    /// Its opener has withdrawn the same question, which had captured this epoch. A [`Keeper`] comes with it.
    Withdrawn(u16, u32),
}

/// An ended decision that keeps its reference, as an open met it. The retention may drop it while that
/// open is being turned away, so the open takes it along for its answer.
#[derive(Clone)]
pub(crate) struct Keeper(Box<Decision>);

impl Keeper {
    pub fn id(&self) -> Id {
        self.0.id
    }
}

#[derive(Clone, Copy)]
enum Latest {
    InArena(Serial),
    Ended { number: OutcomeNumber, keeps_reference: bool },
}

/// The latest decision of each reference that is in memory.
#[derive(Default)]
pub(super) struct References {
    latest: HashMap<Digest, Latest>,
    /// The keys of `latest` that have an [alias](alias_of), as pairs of the alias and the key.
    aliases: BTreeSet<(Digest, Digest)>,
    /// The last outcome that has left memory.
    forgotten: OutcomeNumber,
    /// The checkpoints that archived it and later ones, each with its last.
    checkpoints: VecDeque<(LogIndex, OutcomeNumber)>,
    /// Whatever has left memory was archived by this entry. Zero if no reference has.
    left_at: LogIndex,
    /// Counts the times that decisions have left. It may wrap, since a request waits only for seconds.
    edition: u16,
}

impl References {
    pub fn bytes(&self) -> u64 {
        const BYTES_OF_EACH: u64 = 160;
        BYTES_OF_EACH * self.latest.len() as u64
    }

    pub fn note_ending(&mut self, decision: &Decision, number: OutcomeNumber) {
        if let Some(claim) = &decision.claim {
            let keeps_reference = decision.keeps_reference();
            self.latest.insert(claim.key, Latest::Ended { number, keeps_reference });
            self.note_alias(decision.slot, claim);
        }
    }

    fn note_alias(&mut self, slot: Slot, claim: &Claim) {
        self.aliases.extend(alias_for(slot, claim.reference.as_bytes()).map(|it| (it, claim.key)));
    }

    /// The outcomes up to `last` have left memory.
    pub fn forget(&mut self, last: OutcomeNumber) {
        if std::mem::replace(&mut self.forgotten, last) != last {
            self.checkpoints.retain(|(_, archived)| *archived >= last);
            self.left_at = self.checkpoints.front().map_or(self.left_at, |(index, _)| *index);
            self.latest
                .retain(|_, it| !matches!(it, Latest::Ended { number, .. } if *number <= last));
            self.aliases.retain(|(_, key)| self.latest.contains_key(key));
            self.latest.shrink_to(4 * self.latest.len());
            self.edition = self.edition.wrapping_add(1);
        }
    }
}

impl ShardState {
    /// The entry that opened the first decision with a reference. No earlier checkpoint has archived one.
    pub fn first_reference_at(&self) -> Option<LogIndex> {
        self.saved.first_reference_at
    }

    /// Refuses a free reference that looks like another. One that is on record is found as it was written.
    ///
    /// To normalise it instead would part it from the bytes that were signed, and from those on record.
    pub(super) fn check_spelling(&self, reference: &Reference) -> Result<(), Refusal> {
        reference.check_new()?;
        let text = reference.as_str();
        if !self.rules().refuses_second_spellings() || text.is_ascii() {
            return Ok(());
        }
        reference.check_all_seen()?;
        if !unicode_normalization::is_nfc(text) && !planted!("reference-has-two-spellings") {
            return Err(Refusal::invalid(
                "the reference is not in Unicode's normal form NFC, so it has another spelling that looks the same",
            ));
        }
        Ok(())
    }

    /// Where an open stands as to its reference, for a leader, who goes by all that it has in memory.
    pub fn use_of(&self, open: &Open, screened: Screened) -> Use {
        let Some((slot, key)) = self.key_of(open) else { return Use::Free };
        let References { left_at, edition, .. } = self.references;
        let archived = match screened {
            _ if left_at == 0 || planted!("reference-leaves-with-the-memory") => Use::Free,
            Screened::Free(at) if at == edition => Use::Free,
            Screened::Taken(at) if at == edition => Use::Taken,
            Screened::Respelt(at) if at == edition => Use::Respelt,
            Screened::Withdrawn(at, epoch) if at == edition => {
                if self.keeps_withdrawals_of(slot, epoch) { Use::Taken } else { Use::Free }
            }
            _ => Use::Unscreened,
        };
        match self.use_in_memory(&key, 0).unwrap_or(archived) {
            Use::Free if self.withdrawn_in_memory(open, slot, &key).is_some() => Use::Taken,
            Use::Free => self.use_of_other_spellings(alias_of(key), archived),
            own => own,
        }
    }

    /// `epoch` is the low half of an epoch's number.
    fn keeps_withdrawals_of(&self, slot: Slot, epoch: u32) -> bool {
        self.rules().keeps_withdrawals()
            && self.committee(slot).live().number as u32 == epoch
            && !planted!("retry-undoes-a-withdrawal")
    }

    /// The withdrawn decision that this open must not open again, if that is in memory.
    fn withdrawn_in_memory(&self, open: &Open, slot: Slot, key: &Digest) -> Option<Id> {
        let (latest, _) = self.latest_in_memory(key)?;
        (latest.is_undone_by(open) && self.keeps_withdrawals_of(slot, latest.epoch as u32))
            .then_some(latest.id)
    }

    /// Names the withdrawn decision that turns an open away. A later one can take its reference, and the index then
    /// finds only that. `archived` is what the open's screening has met.
    pub(super) fn name_withdrawn(
        &self,
        open: &Open,
        id: Id,
        screened: Screened,
        archived: Option<Id>,
    ) -> Option<Command> {
        let (slot, key) =
            self.key_of(open).filter(|_| !planted!("duplicate-forgets-a-withdrawal"))?;
        let holder = match self.references.latest.contains_key(&key) {
            true => self.withdrawn_in_memory(open, slot, &key),
            false => archived.filter(|_| matches!(screened, Screened::Withdrawn(..))),
        };
        Some(Command::Met(Box::new([id, holder?])))
    }

    /// See [`Command::Met`].
    pub(super) fn apply_met(&mut self, [id, holder]: [Id; 2]) {
        if let Some((_, met @ Met::ArchivedBefore(_))) = self.saved.duplicates.get_mut(&id) {
            *met = Met::Decision(holder);
        }
    }

    fn use_of_other_spellings(&self, alias: Digest, archived: Use) -> Use {
        let others = self.references.aliases.range((alias, [0; 16])..=(alias, [u8::MAX; 16]));
        let mut uses = others.filter_map(|(_, key)| self.use_in_memory(key, 0));
        match uses.find(|it| *it != Use::Free) {
            Some(Use::Taken) => Use::Respelt,
            Some(ending) => ending,
            // The archive spoke of the plain spelling, of which memory has a later decision.
            None if archived == Use::Taken => Use::Free,
            None => archived,
        }
    }

    /// The decision that has ended with the reference of this open, and keeps it, if that is in memory.
    pub(crate) fn keeper_of(&self, open: &Open) -> Option<Keeper> {
        let (latest, _) = self.latest_in_memory(&self.key_of(open)?.1)?;
        latest.keeps_reference_for_good().then(|| Keeper(latest.into()))
    }

    pub(crate) fn key_of(&self, open: &Open) -> Option<(Slot, Digest)> {
        let (reference, slot) = (open.reference.as_ref()?, self.slot_of(open.committee).ok()?);
        Some((slot, key_of(slot, reference.as_bytes())))
    }

    /// Takes no notice of the outcomes up to `ignored`.
    fn use_in_memory(&self, key: &Digest, ignored: OutcomeNumber) -> Option<Use> {
        match *self.references.latest.get(key)? {
            Latest::InArena(serial) if self.in_arena(serial).keeps_reference() => Some(Use::Taken),
            Latest::InArena(_) if planted!("reference-is-free-before-witnessing") => {
                Some(Use::Free)
            }
            Latest::InArena(_) => Some(Use::Ending),
            Latest::Ended { number, .. } if number <= ignored => None,
            Latest::Ended { keeps_reference: true, .. } => Some(Use::Taken),
            Latest::Ended { .. } => Some(Use::Free),
        }
    }

    fn in_arena(&self, serial: Serial) -> &Decision {
        &self.decisions[self.decisions.find(serial).expect("its ending was noted as it left")]
    }

    /// Judges an open's reference as every replica does. They differ in how long they keep what is archived, so that
    /// must not count.
    pub(super) fn judge_claim(
        &self,
        slot: Slot,
        effect: Option<ClaimEffect>,
    ) -> (Option<Claim>, Use) {
        let Some(ClaimEffect { reference, payload, is_taken, .. }) = effect else {
            return (None, Use::Free);
        };
        let claim = Claim::new(slot, reference, payload);
        let in_memory = self.use_in_memory(&claim.key, self.ended.archived());
        let in_memory =
            if planted!("reference-is-checked-only-on-arrival") { None } else { in_memory };
        (Some(claim), if is_taken { Use::Taken } else { in_memory.unwrap_or(Use::Free) })
    }

    /// Notes an open that is turned away, by what every replica knows, like [`Self::judge_claim`].
    pub(super) fn turn_away(&mut self, slot: Slot, id: Id, claim: Claim) {
        let is_unarchived = self.use_in_memory(&claim.key, self.ended.archived()).is_some();
        let met = match is_unarchived.then(|| self.latest_in_memory(&claim.key)).flatten() {
            Some((holder, _)) => Met::Decision(holder.id),
            None => Met::ArchivedBefore(self.decisions.next_serial()),
        };
        self.saved.duplicates.insert(id, (slot, met));
    }

    /// Gives the reference to the decision that opens next.
    pub(super) fn take_reference(
        &mut self,
        index: LogIndex,
        slot: Slot,
        claim: Claim,
    ) -> Arc<Claim> {
        self.references.note_alias(slot, &claim);
        self.saved.first_reference_at.get_or_insert(index);
        self.references.latest.insert(claim.key, Latest::InArena(self.decisions.next_serial()));
        claim.into()
    }

    /// The checkpoint of the present entry has archived the outcomes after `before`.
    pub(super) fn note_archiving_of_references(&mut self, before: OutcomeNumber) {
        if let (Some(_), Some(marks)) = (self.saved.first_reference_at, &self.saved.ledger.marks)
            && self.ended.archived() > before
        {
            self.saved.references_archived_at = marks.entry.index;
            self.references.checkpoints.push_back((marks.entry.index, self.ended.archived()));
        }
    }

    pub(super) fn collect_references(&mut self) {
        let (forgotten, left_at) = (self.ended.forgotten(), self.saved.references_archived_at);
        let edition = self.references.edition.wrapping_add(1);
        self.references = References { forgotten, left_at, edition, ..References::default() };
        if self.saved.first_reference_at.is_none() {
            return;
        }
        for (number, row) in self.ended.rows_after(forgotten).into_iter().flatten() {
            self.references
                .note_ending(&row.decode().expect("it was encoded or checked here"), number);
        }
        for decision in self.decisions.all() {
            if let Some(claim) = &decision.claim {
                self.references.latest.insert(claim.key, Latest::InArena(decision.serial));
                self.references.note_alias(decision.slot, claim);
            }
        }
    }

    /// The latest decision in memory with this reference, and the ledger position that it reveals.
    fn latest_in_memory(&self, key: &Digest) -> Option<(Decision, u64)> {
        match *self.references.latest.get(key)? {
            Latest::InArena(serial) => {
                let decision = self.in_arena(serial);
                Some((decision.clone(), decision.ledger_position.max(self.gate_of(serial))))
            }
            Latest::Ended { number, .. } => {
                let (_, row) = self.ended.rows_after(number - 1)?.next()?;
                Some((row.decode().expect("it was encoded or checked here"), 0))
            }
        }
    }

    /// Answers a read by reference, or an open that can open nothing any more and is not in memory.
    pub(super) fn answer_by_reference(
        &self,
        committee: Name,
        reference: &Reference,
        own: Option<Id>,
        otherwise: Failure,
    ) -> Result<Answering, Refusal> {
        let slot = self.slot_of(committee)?;
        let key = key_of(slot, reference.as_bytes());
        let (latest, reveals) = self.latest_in_memory(&key).unzip();
        let resident = latest.map(|it| (self.epoch(slot, it.epoch).cloned(), Box::new(it)));
        let has_lost_some = self.has_lost_some();
        let through = self.references.left_at;
        let met = own.and_then(|id| self.saved.duplicates.get(&id)).map(|(_, met)| *met);
        let ended = match own.is_some() && resident.is_some() {
            true => self.ended.blocks_after(self.ended.archived()),
            false => Vec::new(),
        };
        let search = Referenced {
            key,
            own,
            met,
            resident,
            keeper: None,
            ended,
            through,
            has_lost_some,
            otherwise,
        };
        let reveals = self.reveals(Some(committee)).max(reveals.unwrap_or(0));
        self.lookup(committee, Search::Referenced(search), reveals)
    }

    /// The last checkpoint whose outcomes can leave memory with no open waiting the longer for that, if
    /// the index is complete up to `indexed`.
    pub(crate) fn may_forget_through(&self, indexed: Option<LogIndex>) -> LogIndex {
        let is_first = self.saved.first_reference_at.is_some() && self.references.left_at == 0;
        // Otherwise no index is needed, or opens wait for all of it, which may take hours to make.
        indexed.unwrap_or(if is_first { 0 } else { LogIndex::MAX })
    }

    /// What any thread needs to screen references for this state.
    pub fn screening(&self) -> Screening {
        let References { left_at: through, edition, .. } = self.references;
        Screening {
            through,
            edition,
            lost_through: self.lost_through(),
            cuts: self.saved.abandoned.cuts.clone(),
        }
    }
}

/// See [`ShardState::screening`].
pub struct Screening {
    cuts: Cuts,
    through: LogIndex,
    edition: u16,
    lost_through: LogIndex,
}

impl Screening {
    /// Asks only the index, which is quick. [`Screened::No`] means that the archive must be read.
    pub fn glance(
        &self,
        key: &Digest,
        spelling: Spelling,
        archive: &impl ArchiveReader,
    ) -> Result<Screened, Failure> {
        // What is left of an archive frees nothing until the log has noted the loss, and holds references.
        if archive.lost().is_some_and(|it| it.through > self.lost_through) {
            return Err(Unknown::Busy.into());
        }
        let may_be_taken = archive.may_be_referenced(key, spelling, self.through)?;
        Ok(if may_be_taken { Screened::No } else { Screened::Free(self.edition) })
    }

    /// Reads the archive if it must.
    pub(crate) fn look(
        &self,
        slot: Slot,
        key: &Digest,
        open: &Open,
        archive: &impl ArchiveReader,
    ) -> Result<(Screened, Option<Keeper>), Failure> {
        let archive = &Visible(archive, &self.cuts);
        Ok(match archived(slot, key, self.through, archive)? {
            Some(it) if it.keeps_reference() => (Screened::Taken(self.edition), Some(Keeper(it))),
            Some(it) if it.is_undone_by(open) && it.reference() == open.reference.as_ref() => {
                (Screened::Withdrawn(self.edition, it.epoch as u32), Some(Keeper(it)))
            }
            _ => (Screened::Free(self.edition), None),
        })
    }
}

/// The latest decision with this key or alias in the archive.
fn archived(
    slot: Slot,
    key: &Digest,
    through: LogIndex,
    archive: &impl ArchiveReader,
) -> Result<Option<Box<Decision>>, Failure> {
    let records = if through == 0 { Vec::new() } else { archive.referenced(slot, key, through)? };
    let has_key = |(_, record): &&(_, Vec<u8>)| {
        [reference_in, alias_in]
            .iter()
            .any(|name_in| name_in(slot, record).is_some_and(|it| it.0 == *key))
    };
    let item = records.iter().find(has_key).map(|(id, record)| Item::decode(slot, id, record));
    match item.transpose().map_err(|why| archive.unreadable(why))? {
        Some(Item::Decision(decision)) => Ok(Some(decision)),
        _ => Ok(None),
    }
}

/// A decision, after its captured epoch if that is in memory.
type Found = (Option<Arc<Epoch>>, Box<Decision>);

/// The search of a [`Lookup`] by reference.
pub(super) struct Referenced {
    key: Digest,
    /// The id of an open that may have been archived itself.
    pub own: Option<Id>,
    /// What that open met, if memory knows that it was turned away.
    met: Option<Met>,
    /// The latest decision that has it, if that is in memory.
    resident: Option<Found>,
    /// The decision that this copy of the open has met, which may since have been dropped.
    keeper: Option<Keeper>,
    /// Holds any earlier ones that are not archived.
    ended: Vec<Arc<Block>>,
    through: LogIndex,
    /// The shard is known to have lost decisions that it would still keep.
    has_lost_some: bool,
    pub otherwise: Failure,
}

impl Lookup {
    /// Hands it what its open has met.
    pub(crate) fn bring(&mut self, keeper: Option<&Keeper>) {
        if let Search::Referenced(search) = &mut self.search {
            search.keeper = keeper.cloned();
        }
    }
}

impl Referenced {
    pub fn finish(
        &self,
        lookup: &Lookup,
        request: &Request,
        links: &mut ReadAhead<'_, impl ArchiveReader>,
    ) -> Answer {
        let archive = links.archive;
        let latest = || match self.resident.clone() {
            None => {
                Ok(archived(lookup.slot, &self.key, self.through, archive)?.map(|it| (None, it)))
            }
            resident => Ok::<_, Failure>(resident),
        };
        let Request::Open(open) = request else {
            return match latest()? {
                Some((captured, decision)) => {
                    lookup.answer_decision(request, &decision, captured, links)
                }
                None if self.has_lost_some || archive.lost().is_some() => {
                    Err(Refusal::Interrupted.into())
                }
                None => Err(self.otherwise.clone()),
            };
        };
        let answer_rival = |(captured, holder): Found, links: &mut ReadAhead<'_, _>| {
            let captured = captured.map_or_else(|| links.epoch(holder.epoch), Ok)?;
            holder.check_seats(&captured).map_err(|why| archive.unreadable(why))?;
            holder.answer_rival(&open.body, &captured, lookup)
        };
        let (mut met, mut absence) = (self.met, self.otherwise.clone());
        if let (Some(id), None) = (&self.own, met) {
            if let Some(Item::Decision(own)) = lookup.archived(id, archive)? {
                return lookup.answer_decision(request, &own, None, links);
            }
            met = Met::archived(lookup.slot, id, archive)?;
            absence = lookup.absence(Subject::Decision, id, &self.otherwise, archive);
        }
        if let Some(met) = met {
            let holder = match met {
                Met::Decision(id) => self.find(&id, lookup, archive)?,
                Met::ArchivedBefore(serial) => {
                    let brought = self.keeper.clone().map(|Keeper(it)| (None, it));
                    latest()?.into_iter().chain(brought).find(|(_, it)| it.serial < serial)
                }
            };
            let may_be_dropped =
                archive.lost().is_none() && lookup.recall.horizon(true).opened_ms > 0;
            let gone = if may_be_dropped { Refusal::PastRetention } else { Refusal::Interrupted };
            let gone = match met {
                Met::Decision(id) => lookup.absence(Subject::Decision, &id, &gone.into(), archive),
                Met::ArchivedBefore(_) => gone.into(),
            };
            return answer_rival(holder.ok_or(gone)?, links);
        }
        // "Too late" is true of this request, but its sender may take it for "never opened". Nothing
        // records this answer, so only a decision that keeps the reference for good can be given.
        use Refusal::{Interrupted, PastRetention, TooLate};
        let is_over =
            matches!(absence, Failure::Refused(TooLate { .. } | Interrupted | PastRetention));
        let is_final = |(_, it): &Found| it.keeps_reference_for_good();
        let holder = is_over.then(latest).transpose()?.flatten().filter(is_final);
        match holder.map(|holder| answer_rival(holder, links)) {
            None | Some(Err(Failure::Refused(_))) => Err(absence),
            Some(answer) => answer,
        }
    }

    /// A decision with this reference, wherever it is.
    fn find(
        &self,
        id: &Id,
        lookup: &Lookup,
        archive: &impl ArchiveReader,
    ) -> Result<Option<Found>, Failure> {
        if self.resident.as_ref().is_some_and(|(_, latest)| latest.id == *id) {
            return Ok(self.resident.clone());
        }
        if let Some(Item::Decision(decision)) = lookup.archived(id, archive)? {
            return Ok(Some((None, decision)));
        }
        let row = self.ended.iter().flat_map(|block| block.rows()).find(|(_, row)| row.id() == id);
        Ok(row.map(|(_, row)| (None, row.decode().expect("it was encoded or checked here").into())))
    }
}
