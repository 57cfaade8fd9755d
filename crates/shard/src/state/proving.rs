//! Which links a restored shard takes on the word of a node of the lost fleet.
//!
//! That word is weak, since the node's disk may be in anyone's hands. Suppose that a majority gets
//! its key, and a minority has just vetoed their takeover. They sign a receipt for it, and the lock is
//! gone. So a link counts only if it *could* have run between the backup and the restore, by all
//! that this shard knows for itself.

use super::committee::KeptEpoch;
use super::descent::Kinship;
use super::lookup::Search;
use super::{Command, ShardState};
use quorate_planted::planted;
use quorate_protocol::ledger::Record;
use quorate_protocol::proof::Chain;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{
    Ancestry, Birth, Epoch, EpochNumber, Failure, Generation, Id, Link, MAX_EXACT_NUMBER, Millis,
    Name, Proposal, Refusal, Reply, Succession,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

const NOT_OPEN: &str = "its proposal was not open between the backup and the restore";
const NOT_OPEN_BY_DATES: &str = "if the clocks were right, its proposal was not open between the backup \
    and the restore. No generation_id can tell. If it was, propose it again as soon as proving is closed";

/// The time between one backup and its restore. Its fields are a stored layout.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LostPeriod {
    length_ms: Millis,
    /// The backup's time. The next two fields are the backup's too.
    time_ms: Millis,
    generation: Generation,
    ledger_length: u64,
    /// The proposals that were open, each with the longest that it can have waited by the restore.
    open: BTreeMap<Id, Millis>,
    /// The proposals that had ended. The archive has more, but they could not be submitted again.
    ended: BTreeSet<Id>,
    /// The last epoch of each committee that was proved since.
    proved: BTreeMap<Name, EpochNumber>,
}

impl LostPeriod {
    /// An epoch that the restored fleet made has no successor that the lost fleet could know of.
    fn may_have_ended(&self, live: &KeptEpoch) -> bool {
        live.ledger_position <= self.ledger_length
            || planted!("proof-extends-any-epoch")
            || self.proved.get(&live.epoch.committee()) == Some(&live.number)
    }

    /// All that can be said of a proposal by its id. `is_known` says whether this log has had a
    /// generation of that number. One that it has not had began no earlier than `set_back_to_ms`.
    fn is_dated_within(&self, id: &Id, is_known: bool, set_back_to_ms: Millis) -> bool {
        let earliest_ms = if is_known { self.time_ms } else { set_back_to_ms };
        id.submit_by_ms() > earliest_ms
            && (id.generation() == self.generation || !is_known)
            && (!self.ended.contains(id) || planted!("proof-revives-a-vetoed-proposal"))
    }

    /// `parent_ms` is how soon after the backup the parent can have been live. Returns the same for its successor.
    fn check(
        &self,
        (parent, parent_ms): (&Epoch, Millis),
        proposal: &Proposal,
        could_be_submitted: bool,
    ) -> Result<Millis, &'static str> {
        let longest_wait_ms = match self.open.get(&proposal.id()) {
            Some(longest_ms) => *longest_ms,
            None if could_be_submitted => self.length_ms.saturating_sub(parent_ms),
            None => return Err(NOT_OPEN),
        };
        let delay_ms = Succession::of(parent, proposal).delay_ms().unwrap_or(0);
        match longest_wait_ms.checked_sub(delay_ms) {
            Some(left_ms) => Ok(self.length_ms.saturating_sub(left_ms)),
            None => Err("its delay cannot have passed before the restore; propose it again"),
        }
    }
}

/// The earliest that a link can have run. Its successor was proposed no sooner, so their delays add up.
/// Its fields are a stored layout.
#[derive(Default, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Earliest {
    period: usize,
    after_backup_ms: Millis,
}

/// When a link can have run, and the births that show it, if any were needed.
type Placed = (Earliest, Vec<Birth>);

fn command_for(link: &Arc<Link>, descent: Vec<Birth>) -> Command {
    match descent.is_empty() {
        true => Command::Prove(link.clone()),
        false => Command::ProveByDescent(link.clone(), descent),
    }
}

fn refusal(link: &Link, why: impl std::fmt::Display) -> Refusal {
    Refusal::invalid(format!("epoch {}: {why}", link.epoch().number()))
}

pub(super) fn rival(number: EpochNumber) -> Refusal {
    Refusal::invalid(format!("the committee has another epoch {number}"))
}

impl ShardState {
    /// Whether it was restored from a backup, and proving has not been closed.
    pub fn takes_proofs(&self) -> bool {
        !self.saved.lost_periods.is_empty()
    }

    /// While proving is open, whether the lost fleet may have decided under this epoch. Anyone can submit a genesis again.
    pub(super) fn may_be_lost_fleets(&self, live: &KeptEpoch) -> bool {
        self.saved.lost_periods.iter().any(|it| live.number == 1 || it.may_have_ended(live))
    }

    /// Call this before the restore ends what is open.
    pub(super) fn open_proving(&mut self, lost: Range<Millis>) {
        let (id, is_origin) = (self.generation_id(), self.is_at_origin());
        let saved = &mut self.saved;
        if saved.lost_periods.is_empty() {
            saved.backups = Default::default();
            saved.last_proved.clear();
        }
        if saved.rules().names_generations() {
            saved.backups.insert(saved.generation, id, is_origin);
        }
        let mut period = LostPeriod {
            length_ms: lost.end.saturating_sub(lost.start),
            time_ms: saved.time_ms,
            generation: saved.generation,
            ledger_length: saved.ledger.head().length,
            open: BTreeMap::new(),
            ended: BTreeSet::new(),
            proved: BTreeMap::new(),
        };
        for proposal in saved.proposals.values() {
            if proposal.outcome == Outcome::Open {
                let since_ms =
                    proposal.timer.map_or(lost.start, |it| it.approved_ms.min(lost.start));
                period.open.insert(proposal.id, lost.end.saturating_sub(since_ms));
            } else {
                period.ended.insert(proposal.id);
            }
        }
        saved.lost_periods.push(period);
    }

    /// The mark makes a rollback of this entry a proven loss, which closes proving too.
    pub(super) fn close_proving(&mut self) {
        if !std::mem::take(&mut self.saved.lost_periods).is_empty() {
            self.saved.ledger.mark();
        }
    }

    /// What proves the first link of `chain` that this shard lacks. Admission has checked that they
    /// are consecutive.
    ///
    /// The later ones are judged too, so that a chain that is refused has had no effect.
    pub(super) fn next_proved(&self, chain: &Chain) -> Result<Option<Command>, Refusal> {
        let live = self.live_epoch(chain.links[0].epoch().committee());
        let number = live.map_or(0, |live| live.number());
        let (held, lacking) =
            chain.links.split_at(chain.links.partition_point(|it| it.epoch().number() <= number));
        if held.last().is_some_and(|it| it.epoch().number() == number && Some(it.epoch()) != live) {
            return Err(rival(number));
        }
        let Some(next) = lacking.first() else { return Ok(None) };
        let shown = Ancestry::of(&chain.births);
        let (mut ran, descent) = self.period_of_next(next, &shown)?;
        let command = command_for(next, descent);
        // A large one is checked once it is logged, and is refused here only if that has failed.
        if command.large_link().is_none() || self.verdict_on(next) == Some(false) {
            self.check_signed(next)?;
        }
        for [parent, link] in lacking.array_windows() {
            (ran, _) = self.period_of(link, &shown, Some(parent.epoch()), ran)?;
        }
        Ok(Some(command))
    }

    /// The search for a chain that ends before the live epoch, whose like may be only on the disk.
    pub(super) fn search_for_proof(&self, chain: &Chain) -> Option<Search> {
        let last = chain.links.last()?.epoch();
        let live = self.live_epoch(last.committee()).filter(|it| it.number() > last.number())?;
        Some(Search::Proved { last: last.clone(), reply: self.committee_reply(live).into() })
    }

    pub(super) fn answer_proof(&self, chain: &Chain) -> Result<Option<Reply>, Failure> {
        if self.next_proved(chain)?.is_some() {
            return Ok(None);
        }
        let live = self.live_epoch(chain.links[0].epoch().committee());
        Ok(Some(self.committee_reply(live.ok_or(Refusal::NoSuchCommittee)?)))
    }

    /// The command that would make `link` live. The caller has checked its receipt.
    pub fn check_proof(&self, link: &Arc<Link>, births: &[Birth]) -> Result<Command, Refusal> {
        let (_, descent) = self.period_of_next(link, &Ancestry::of(births))?;
        self.check_signed(link).map(|()| command_for(link, descent))
    }

    /// The earliest lost period in which `link` can have followed the live epoch. It checks no signature.
    fn period_of_next(&self, link: &Link, shown: &Ancestry) -> Result<Placed, Refusal> {
        if !self.takes_proofs() {
            return Err(Refusal::invalid("this fleet takes no more proofs"));
        }
        let slot = self.slot_of(link.epoch().committee()).ok();
        let live = slot.map(|slot| self.committee(slot).live());
        let fits = |period: &LostPeriod| live.is_none_or(|live| period.may_have_ended(live));
        let period = self.saved.lost_periods.iter().position(fits);
        let period =
            period.ok_or_else(|| refusal(link, "its parent was activated after the restore"))?;
        let proved = self.saved.last_proved.get(&link.epoch().committee()).copied();
        let earliest = proved.filter(|it| it.period == period);
        let earliest = earliest.unwrap_or(Earliest { period, after_backup_ms: 0 });
        let period = self.period_of(link, shown, live.map(|live| &*live.epoch), earliest)?;
        link.epoch().check_new().map_err(|why| refusal(link, why))?;
        self.check_succession_of(link).map(|()| period)
    }

    /// How soon `link` can have run, if its parent ran no sooner than `after`. It checks no signature.
    fn period_of(
        &self,
        link: &Link,
        shown: &Ancestry,
        parent: Option<&Epoch>,
        after: Earliest,
    ) -> Result<Placed, Refusal> {
        link.check_as_made(parent).map_err(|why| refusal(link, why))?;
        let life_ms = link.epoch().config().max_life_ms;
        if life_ms.max(link.activated_ms().unwrap_or(0)) > MAX_EXACT_NUMBER {
            return Err(refusal(link, "it holds a time that no clock shows"));
        }
        let (Link::Rotation { proposal, .. }, Some(parent)) = (link, parent) else {
            return Ok((after, Vec::new()));
        };
        let (saved, generation) = (&self.saved, proposal.body.terms.generation);
        let is_known = generation == saved.generation || saved.recovery.used.contains(&generation);
        let (id, mut why, mut ids_cannot_tell) = (proposal.body.id(), "", false);
        // An earlier release allowed for no time that was set back, and a replay must find the period that it did.
        let periods = saved.lost_periods.iter().enumerate().skip(after.period);
        let as_logged = periods.clone().map(|(at, it)| (at, it, it.time_ms));
        let if_set_back =
            periods.clone().map(|(at, it)| (at, it, self.earliest_after_backup(it.time_ms)));
        let if_misdated =
            periods.map(|(at, it)| (at, it, self.earliest_after_generation(it.generation)));
        for (at, period, set_back_to_ms) in as_logged.chain(if_set_back).chain(if_misdated) {
            let (could_be_submitted, descent) =
                match saved.backups.kinship(period.generation, link, shown) {
                    Kinship::Same => {
                        (period.is_dated_within(&id, true, period.time_ms), Vec::new())
                    }
                    Kinship::Descendant(descent) => (true, descent),
                    Kinship::Stranger => (false, Vec::new()),
                    Kinship::Unknown => {
                        ids_cannot_tell = true;
                        (period.is_dated_within(&id, is_known, set_back_to_ms), Vec::new())
                    }
                };
            let adds_up = saved.rules().adds_up_proved_waits() && at == after.period;
            let parent_ms = if adds_up { after.after_backup_ms } else { 0 };
            match period.check((parent, parent_ms), &proposal.body, could_be_submitted) {
                Ok(after_backup_ms) => {
                    return Ok((Earliest { period: at, after_backup_ms }, descent));
                }
                // A restore may log an empty period after its own.
                Err(_) if period.length_ms == 0 && !why.is_empty() => {}
                Err(flaw) => why = flaw,
            }
        }
        let is_by_dates = why == NOT_OPEN && ids_cannot_tell && !is_known;
        Err(refusal(link, if is_by_dates { NOT_OPEN_BY_DATES } else { why }))
    }

    /// All that is asked of a link without the rule `keeps_lost_periods`.
    fn check_signed(&self, link: &Arc<Link>) -> Result<(), Refusal> {
        self.check_succession_of(link)?;
        if self.passes_precheck(link) {
            return Ok(());
        }
        link.check_signatures(0..usize::MAX, &self.verifier).map_err(|why| refusal(link, why))
    }

    fn check_succession_of(&self, link: &Link) -> Result<(), Refusal> {
        let epoch = link.epoch();
        if epoch.network() != self.fleet_genesis.network() {
            return Err(Refusal::invalid("the chain is of another network"));
        }
        let live = self.live_epoch(epoch.committee()).map(|live| &**live);
        link.check_rules(live).map_err(|why| refusal(link, why))
    }

    /// Whatever is open under the old epoch may rest on a key that had been removed by then.
    pub(super) fn apply_proved(&mut self, link: Arc<Link>, births: &[Birth]) {
        let placed = match self.rules().keeps_lost_periods() {
            true => self.period_of_next(&link, &Ancestry::of(births)),
            false => Ok(Placed::default()),
        };
        let Ok((ran, descent)) = placed.and_then(|it| self.check_signed(&link).map(|()| it)) else {
            return;
        };
        for birth in descent {
            if self.saved.backups.note_proved(&birth) {
                self.saved.ledger.append(Record::ProvedBirth(birth));
            }
        }
        let (name, number) = (link.epoch().committee(), link.epoch().number());
        for period in &mut self.saved.lost_periods[ran.period..] {
            period.proved.insert(name, number);
        }
        if self.rules().adds_up_proved_waits() {
            self.saved.last_proved.insert(name, ran);
        }
        let slot = self.slot_for(name);
        self.interrupt(|of| of == slot);
        self.committee_mut(slot).rivals.clear();
        self.hold_proved(slot);
        self.note_end_of_loss();
        self.append_link(slot, link);
    }
}
