//! Reports of stolen keys: how they add up to a freeze, and bar a thaw.
//!
//! Each report is a record of the ledger, and no answer about its committee passes the gate before it.
//! So a report outlasts the loss of its shard, as the freeze does.
//!
//! No open proposal is ever barred. One that would be is refused, and a report ends those that it bars.
//! They could not pass later either: only a rotation settles a report, and that makes them stale.

mod backers;
mod docket;
mod doubts;
mod holds;
mod salvage;
mod unfinished;

pub(super) use backers::{Backing, implied_by};
pub(super) use docket::{Docket, first_report_bytes};
pub(super) use holds::Holds;
pub use salvage::Witnessed;

use super::folded::Next;
use super::legacy::Elders;
use super::share::Holder;
use super::{ShardState, Slot};
use quorate_crypto::{PublicKey, Signature};
use quorate_planted::planted;
use quorate_protocol::ledger::{Filing, Record};
use quorate_protocol::reply::{Change, Outcome};
use quorate_protocol::{
    Epoch, Link, MAX_PARDONED, MAX_REPORTS, MAX_REVOKED, Name, Proposal, Refusal, Reply, Report,
    Reported, ReportedKey, Reports, StandingReport, Suspect,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A leaver's reports stand. Past this many, a committee must settle them before it seats another key.
const MAX_REPORTS_BY_LEAVERS: usize = 1000;

/// What the state stores of all its committees' reports. Its fields are a stored layout.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(super) struct Reporting {
    /// The reports that stand in each committee. No docket is empty.
    pub dockets: BTreeMap<Name, Docket>,
    /// The committees whose next thaw must pardon [`Suspect::LOST`].
    doubted: BTreeSet<Name>,
    pub elders: Elders,
    staged: Option<salvage::Staged>,
}

impl ShardState {
    pub(super) fn docket(&self, committee: Name) -> &Docket {
        static EMPTY: Docket = Docket::new();
        self.saved.reporting.dockets.get(&committee).unwrap_or(&EMPTY)
    }

    pub(super) fn count_reports(&self, committee: Name) -> usize {
        self.docket(committee).len()
    }

    pub(super) fn has_reports_by_leavers(&self, live: &Epoch) -> bool {
        self.docket(live.committee()).all().any(|(by, _)| !live.holds(&by))
    }

    pub(super) fn bytes_of_reports(&self, committee: Name) -> u64 {
        self.docket(committee).bytes() + self.bytes_of_holds(committee)
    }

    /// The ledger position of a committee's last report or hold, unless a rotation has settled them all.
    pub(super) fn gate_of_reports(&self, committee: Name) -> u64 {
        self.docket(committee).position.max(self.gate_of_holds(committee))
    }

    /// The committees in which a signed report stands.
    pub fn reported(&self) -> impl Iterator<Item = Name> {
        let dockets = self.saved.reporting.dockets.iter();
        dockets.filter(|(_, docket)| docket.has_any_signed()).map(|(name, _)| *name)
    }

    pub(super) fn reports_reply(&self, slot: Slot) -> Reply {
        let epoch = self.live_in(slot).clone();
        let stop_threshold = epoch.stop_threshold(self.is_elder(epoch.committee()));
        let mut keys = self.docket(epoch.committee()).view(&epoch);
        keys.extend(self.unreported_subjects(epoch.committee()).map(ReportedKey::by_nobody));
        keys.sort_by_key(|it| it.key);
        if epoch.config().frozen && self.may_have_lost_reports(epoch.committee()) {
            keys.retain(|it| it.key != Suspect::LOST);
            keys.insert(0, ReportedKey::by_nobody(Suspect::LOST));
        }
        Reply::Reports(Box::new(Reports { epoch, stop_threshold, keys }))
    }

    /// The held keys that no report names, since those who accused them had no place left for one.
    fn unreported_subjects(&self, committee: Name) -> impl Iterator<Item = Suspect> {
        let is_loss = self.is_held_for_a_loss(committee);
        self.held_subjects(committee).filter(move |it| {
            !(self.docket(committee).names(it) || is_loss && *it == Suspect::LOST)
        })
    }

    /// Checks a report. Returns its committee's slot, and whether it would change anything.
    pub(super) fn check_report(&self, report: &Report) -> Result<(Slot, bool), Refusal> {
        let Report { committee, since, reporter, .. } = *report;
        let slot = self.slot_of(committee)?;
        let (live, docket) = (self.live_in(slot), self.docket(committee));
        if report.genesis != live.genesis() {
            return Err(Refusal::NameTaken { genesis: live.genesis() });
        }
        if since > live.number() {
            return Err(Refusal::WrongEpoch { epoch: live.reports_since() });
        }
        if live.has_revoked(&report.stolen) && !self.may_yet_matter(slot, &report.stolen)? {
            return Ok((slot, false));
        }
        // The number is not enough: a restore may have lost a pardon, and another been given in its place.
        let follows_its_pardon =
            report.pardon == live.pardon_hash() || planted!("report-outlives-a-lost-pardon");
        if since != live.reports_since() || !follows_its_pardon {
            return Err(Refusal::Stale { named: since, live: live.number() });
        }
        let stolen = report.stolen.into();
        if docket.has(&reporter, &stolen, true) {
            return Ok((slot, false));
        }
        if !live.holds(&reporter) && !planted!("stranger-reports") {
            return Err(Refusal::NotAVoter { epoch: live.number() });
        }
        let member = Holder(slot, live.seat_of(&reporter));
        for (name, used, limit) in docket.limits(live, &reporter, &stolen, true) {
            self.check_limit(name, member, used as u64, limit as u64)?;
        }
        Ok((slot, true))
    }

    /// Whether a report may yet matter, of a key that counts as revoked. A full list says that of one which is about to
    /// get a seat too.
    fn may_yet_matter(&self, slot: Slot, key: &PublicKey) -> Result<bool, Refusal> {
        let live = self.live_in(slot);
        if !self.rules().takes_reports_of_newcomers() || key.is_among(&live.config().revoked) {
            return Ok(false);
        }
        // No freeze could follow from it, since a chain takes that spelling for revoked.
        if let Some(seated) = live.keys().find(|it| it.identity() == key.identity()) {
            let whose = format!("{}; report this key as it is seated, {seated}", live.committee());
            return Err(Refusal::limit("revoked_keys", MAX_REVOKED as u64, whose));
        }
        let rivals = self.committee(slot).rivals.iter().map(|serial| &self.saved.proposals[serial]);
        Ok(rivals.filter(|it| it.outcome == Outcome::Open).any(|it| it.next.holds(&it.parent, key)))
    }

    /// A leader always has room for a key's first signed report, and for that of itself.
    pub(super) fn check_room_to_report(&self, slot: Slot, report: &Report) -> Result<(), Refusal> {
        let (docket, by) = (self.docket(report.committee), &report.reporter);
        if report.stolen == *by || docket.has(by, &report.stolen.into(), true) {
            return Ok(());
        }
        self.check_share_of_reports(slot, by, docket.counted(*by, true).count())
    }

    /// Room is set aside for all that a key can imply of seated keys and of reported ones, and of one more.
    pub(super) fn check_room_to_imply(
        &self,
        slot: Slot,
        by: &PublicKey,
        suspects: &[Suspect],
    ) -> Result<(), Refusal> {
        let live = self.live_in(slot);
        let docket = self.docket(live.committee());
        let is_stranger = |it: &&Suspect| !it.key().is_some_and(|key| live.holds(key));
        let new = suspects.iter().filter(is_stranger).filter(|it| !docket.names(it)).count();
        if new == 0 {
            return Ok(());
        }
        let earlier = docket.counted(*by, false).filter(is_stranger).count();
        match (earlier + new).min(MAX_REPORTS) {
            0 | 1 => Ok(()),
            strangers => self.check_share_of_reports(slot, by, strangers - 1),
        }
    }

    pub(super) fn apply_report(&mut self, report: &Report) {
        if let Ok((slot, true)) = self.check_report(report) {
            let Report { stolen, reporter, signature, .. } = report.clone();
            self.announce(self.live_in(slot).clone(), None, Change::Reported { stolen, reporter });
            self.file(slot, reporter, stolen.into(), Some(signature));
            self.stop_if_due(slot);
        }
    }

    /// Whoever makes or approves a proposal says that its [suspects](Proposal::suspects) are stolen.
    /// That bars a thaw however the proposal ends, since a thief may be who ends it.
    pub(super) fn imply(&mut self, slot: Slot, by: PublicKey, suspects: &[Suspect]) {
        if self.rules().keeps_reports() {
            suspects.iter().for_each(|stolen| self.file(slot, by, *stolen, None));
        }
    }

    fn file(&mut self, slot: Slot, by: PublicKey, stolen: Suspect, signature: Option<Signature>) {
        let live = self.live_in(slot).clone();
        let (docket, is_signed) = (self.docket(live.committee()), signature.is_some());
        if docket.has(&by, &stolen, is_signed)
            || live.has_revoked(&by)
            || !docket.has_place(&live, &by, &stolen, is_signed)
        {
            return;
        }
        self.record_report(slot, by, stolen, signature);
        // A pardon that is under way was signed without this report in sight, so it does not cover it.
        // That gives a reporter no more power, since a report of any other key bars it too.
        let settlement =
            if self.rules().reports_bar_pardons() { Epoch::revocations } else { Epoch::settlement };
        // A folded one that the report leaves standing is seldom unfolded.
        let is_suspect = |next: &Next| {
            let mut keys = stolen.key().into_iter().chain([&by]);
            next.must_settle(&live) && !keys.any(|key| next.has_revoked(&live, key))
        };
        self.bar_among(slot, is_suspect, |next| !settlement(next).settles(&stolen, &by));
    }

    pub(super) fn record_report(
        &mut self,
        slot: Slot,
        reporter: PublicKey,
        stolen: Suspect,
        signature: Option<Signature>,
    ) {
        let live = self.live_in(slot);
        let (committee, since) = (live.committee(), live.reports_since());
        let filing = Filing { committee, since, stolen, reporter, signature };
        let position = self.saved.ledger.append(Record::Report(Box::new(filing.clone())));
        self.edit_docket(slot, |docket| docket.add(&filing, position));
    }

    /// Ends the open proposals that would bring such an epoch.
    fn bar(&mut self, slot: Slot, is_unfit: impl Fn(&Epoch) -> bool) {
        self.bar_among(slot, |_| true, is_unfit);
    }

    fn bar_among(
        &mut self,
        slot: Slot,
        is_suspect: impl Fn(&Next) -> bool,
        is_unfit: impl Fn(&Epoch) -> bool,
    ) {
        let is_barred = |serial: &_| {
            let rival = &self.saved.proposals[serial];
            rival.outcome == Outcome::Open
                && rival.parent.hash() == self.live_in(slot).hash()
                && is_suspect(&rival.next)
                && is_unfit(&rival.next())
        };
        for serial in Vec::from_iter(self.committee(slot).rivals.iter().copied().filter(is_barred))
        {
            self.end_proposal(serial, Outcome::Barred);
        }
    }

    fn edit_docket(&mut self, slot: Slot, edit: impl FnOnce(&mut Docket)) {
        let committee = self.live_in(slot).committee();
        let dockets = &mut self.saved.reporting.dockets;
        let mut docket = dockets.remove(&committee).unwrap_or(Docket::new());
        let before = docket.bytes();
        edit(&mut docket);
        let after = docket.bytes();
        dockets.extend((after > 0).then_some((committee, docket)));
        self.charge_reports(slot, before, after);
    }

    /// Refuses a thaw or a pardon that leaves a report standing, even one that it implies itself.
    /// By today's rules it also refuses to let a key leave in a freeze without being revoked.
    pub(super) fn check_not_barred(
        &self,
        proposal: &Proposal,
        live: &Epoch,
    ) -> Result<(), Refusal> {
        let (next, docket) = (&proposal.next, self.docket(live.committee()));
        let is_overdue = || {
            docket.len() > MAX_REPORTS_BY_LEAVERS
                && docket.all().filter(|(by, _)| !live.holds(by)).count() > MAX_REPORTS_BY_LEAVERS
                && next.keys().any(|key| !live.holds(key))
        };
        if next.must_settle(live) || is_overdue() {
            let (reporter, settlement) = (proposal.proposer, next.settlement());
            let own = proposal.suspects(live).into_iter();
            let own = own.map(|key| StandingReport { key, reporter, is_signed: false });
            let stands = |it: &StandingReport| match self.rules().reports_outlive_reporters() {
                true => !settlement.ends(it, live),
                false => !settlement.settles(&it.key, &it.reporter),
            };
            let standing = docket.standing().chain(own).filter(stands);
            let mut keys = BTreeSet::from_iter(standing.map(|it| it.key));
            keys.extend(
                self.unreported_subjects(live.committee()).filter(|it| !settlement.covers(it)),
            );
            let thaws = live.config().frozen && !next.config().frozen;
            let is_in_doubt = thaws && self.may_have_lost_reports(live.committee());
            keys.extend(Some(Suspect::LOST).filter(|it| is_in_doubt && !settlement.covers(it)));
            let may_stay = next.may_leave(live, &keys) && !is_overdue();
            if !keys.is_empty() && !may_stay && !planted!("thaw-passes-a-report") {
                // Seated keys come first, so that a pardon of those listed is taken.
                let mut keys = Vec::from_iter(keys);
                keys.sort_by_key(|it| !it.key().is_some_and(|key| live.holds(key)));
                keys.truncate(MAX_PARDONED);
                keys.sort();
                return Err(Refusal::Reported { keys });
            }
            // Under such an epoch a leader of an earlier release may have refused it for good.
            if !keys.is_empty() && self.is_legacy_epoch(live) {
                let whose = "this pardon, which may leave out no report until the committee has \
                    rotated after `finish-upgrade`; `rotation propose --drill` will do";
                return Err(Refusal::limit("pardoned_keys", MAX_PARDONED as u64, whose));
            }
        }
        if self.rules().revokes_leavers_in_a_freeze() && !planted!("key-leaves-in-a-freeze") {
            live.check_leavers(next).map_err(Refusal::invalid)?;
        }
        proposal.check_carried(live).map_err(Refusal::invalid)
    }

    /// The reports that outlast the pardon of `next`, since it is partial or their keys are held.
    fn left_out_by(&self, slot: Slot, next: &Epoch, parent: &Epoch) -> Vec<Filing> {
        if !self.rules().allows_partial_pardons() || next.pardoned().is_none() {
            return Vec::new();
        }
        let (committee, since, settlement) =
            (next.committee(), next.reports_since(), next.settlement());
        let (is_partial, held) = (next.pardons_in_part(parent), self.held_past(slot, next));
        let stands = |it: &StandingReport| {
            held.contains(&it.key) || is_partial && !settlement.ends(it, parent)
        };
        let left_out = self.docket(committee).standing().filter(stands);
        // Their signatures name an earlier pardon.
        let anew = |StandingReport { key, reporter, .. }| Filing {
            committee,
            since,
            stolen: key,
            reporter,
            signature: None,
        };
        left_out.map(anew).collect()
    }

    /// Must come before `next` enters the ledger. A salvage reads no report that names an earlier pardon
    /// than the live epoch's, and the witnesses may have any prefix of what one entry records.
    pub(super) fn carry_reports_past(&mut self, slot: Slot, next: &Epoch, parent: &Epoch) {
        self.carry_holds_past(slot, next, parent);
        self.flag_if_held(slot, next, parent);
        for filing in self.left_out_by(slot, next, parent) {
            self.saved.ledger.append(Record::Report(filing.into()));
        }
    }

    /// Must follow the activation of `link`. One that is proved may show reports that the backup lacked.
    pub(super) fn settle_reports(&mut self, slot: Slot, link: &Link, parent: &Epoch) {
        let live = link.epoch();
        self.end_doubt_if_pardoned(live);
        if self.count_reports(live.committee()) > 0 {
            self.end_reports(slot, live, parent);
        }
        self.end_holds(slot, live);
        self.end_search_if_pardoned(live);
        self.infer_from_leavers(live, parent);
        for (by, stolen) in implied_by(link, parent, self.backing()) {
            self.imply(slot, by, &[stolen]);
        }
        if let (Link::Stop { reports, .. }, Some(Reported { key, .. })) =
            (link, &live.config().reported)
        {
            reports
                .iter()
                .for_each(|by| self.file(slot, by.key, (*key).into(), Some(by.signature.clone())));
        }
    }

    /// Whether a report stands on as it is when `next` follows `parent`.
    fn outlasts<'a>(
        &self,
        next: &'a Epoch,
        parent: &'a Epoch,
    ) -> impl Fn(&StandingReport) -> bool + use<'a> {
        let (settlement, rules) = (next.settlement(), self.rules());
        move |it| match rules.reports_outlive_reporters() && !next.must_settle(parent) {
            true => !settlement.ends(it, parent),
            // A thaw has covered what stood as it was proposed. The rest is by those whom it revokes.
            false => next.pardoned().is_none() && !settlement.settles(&it.key, &it.reporter),
        }
    }

    /// The keys that will still be reported once `next` has followed `parent`.
    fn reported_past(&self, slot: Slot, next: &Epoch, parent: &Epoch) -> BTreeSet<Suspect> {
        let standing = self.docket(next.committee()).standing().filter(self.outlasts(next, parent));
        let left_out = self.left_out_by(slot, next, parent).into_iter().map(|it| it.stolen);
        standing.map(|it| it.key).chain(left_out).collect()
    }

    fn end_reports(&mut self, slot: Slot, live: &Epoch, parent: &Epoch) {
        let stands = self.outlasts(live, parent);
        let (left_out, position) =
            (self.left_out_by(slot, live, parent), self.saved.ledger.head().length);
        let held = self.held_past(slot, live);
        self.edit_docket(slot, |docket| {
            docket.retain(|it| stands(it) || live.pardoned().is_none() && held.contains(&it.key));
            left_out.iter().for_each(|filing| docket.add(filing, position));
        });
    }

    /// A frozen committee gets no further epoch by reports, so a thief cannot keep making its thaw stale.
    pub(super) fn stop_if_due(&mut self, slot: Slot) {
        let live = self.live_in(slot);
        if live.config().frozen {
            return;
        }
        let name = live.committee();
        let due = self.docket(name).by_voters_of(live).into_iter().find(|(_, reports)| {
            live.is_stopped_by(reports.iter().map(|by| &by.key), self.is_elder(name))
        });
        let Some((key, reports)) = due else { return };
        let reported = Reported { key, by: reports.iter().map(|by| by.key).collect() };
        let epoch = Arc::new(live.stopped(reported).expect("voters have reported it"));
        self.extend_chain(slot, Arc::new(Link::Stop { epoch, reports, activated_ms: None }));
        self.make_rivals_stale(slot);
    }

    /// A salvage or a proof may end between a report, or a rotation, and the freeze that it brought.
    pub(super) fn stop_all_due(&mut self) {
        for slot in Vec::from_iter(self.reported().filter_map(|name| self.slot_of(name).ok())) {
            self.stop_if_due(slot);
        }
    }
}
