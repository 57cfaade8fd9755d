//! Reports of stolen keys: none is lost, enough of them freeze and fewer do not, and no thaw passes one.

use super::Committee;
use crate::moment::Moment;
use crate::proposal::Proposal;
use crate::record::{
    Answer, Ask, Cast, Choice, Epoch, ItemId, Key, LOST, Micros, Outcome, Refusal, Report,
    Reporting, Rule, Upset,
};
use crate::violation::{Checked, breach, require};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A key that has implied more than this many may have found no place for some.
const MOST_IMPLIED: usize = 16;
const IMPLYING_APPROVERS: usize = 4;

#[derive(Default)]
pub(super) struct Reports {
    signed: BTreeSet<Report>,
    /// By a proposal or an approval that was sent.
    implied: BTreeSet<Report>,
    /// When each of those was first sent.
    first_sent: BTreeMap<Report, Micros>,
    /// The keys whose revocation may have begun to wait, each with the epoch that it would have replaced.
    awaited: BTreeSet<(Key, u64)>,
    /// When each was first shown to stand, and the earliest epoch under which it was.
    standing: BTreeMap<Report, (Micros, u64)>,
    /// The epochs that reports were seen to make.
    pub stops: Vec<Arc<Epoch>>,
}

impl Epoch {
    fn report(&self, reporter: Key, stolen: Key) -> Report {
        let since = self.reporting.pardon.as_ref().map_or(1, |(number, _)| *number);
        Report { since, pardon: self.reporting.pardon_hash, reporter, stolen }
    }

    /// Whether `report` names its last pardon.
    fn is_named_by(&self, report: &Report) -> bool {
        *report == self.report(report.reporter, report.stolen)
    }

    /// Whether `key` is a member, may open, and may vote on a decision.
    fn powers_of(&self, key: Key) -> [bool; 3] {
        let mut clauses = self.rules.iter().flat_map(|it| &it.clauses);
        self.members.iter().find(|it| it.key == key).map_or([false; 3], |it| {
            let decides = match self.rules.is_empty() {
                true => it.weight > 0,
                false => clauses.any(|it| it.keys.contains(&key)),
            };
            [true, it.may_open, decides]
        })
    }

    fn pardoned(&self) -> &[Key] {
        self.reporting.pardon.as_ref().filter(|it| it.0 == self.number).map_or(&[], |it| &it.1)
    }

    fn must_settle(&self, parent: &Self) -> bool {
        parent.frozen && !self.frozen || !self.pardoned().is_empty()
    }

    fn revokes_either(&self, report: &Report) -> bool {
        self.has_revoked(report.stolen) || self.has_revoked(report.reporter)
    }

    fn is_barred_by(&self, report: &Report, parent: &Self) -> bool {
        self.must_settle(parent)
            && parent.is_named_by(report)
            && !self.revokes_either(report)
            && !self.pardoned().contains(&report.stolen)
    }

    /// From level 7 a report refuses it even if it revokes the reporter, and one that comes once it is
    /// open ends it even if it pardons the key.
    fn may_be_barred_by(&self, report: &Report, parent: &Self, was_open: bool) -> bool {
        let is_excused = match was_open {
            true => self.has_revoked(report.reporter),
            false => self.pardoned().contains(&report.stolen),
        };
        self.must_settle(parent)
            && parent.is_named_by(report)
            && !self.has_revoked(report.stolen)
            && !is_excused
    }

    /// That of a committee which this release has founded.
    fn stop_threshold(&self) -> u32 {
        let blocking = (self.weight_where(|_| true) + 1).saturating_sub(self.threshold);
        self.reporting.stop_threshold.unwrap_or(blocking.min(self.rotation_threshold))
    }

    /// Whether those who report any one key have the weight `threshold`, or could block every rule.
    fn is_stopped_by<'a>(
        &self,
        reports: impl IntoIterator<Item = &'a Report>,
        threshold: u32,
    ) -> bool {
        let mut reporters = BTreeMap::<Key, Vec<Key>>::new();
        for report in reports {
            if self.is_named_by(report) && !self.revokes_either(report) {
                reporters.entry(report.stolen).or_default().push(report.reporter);
            }
        }
        reporters.values().any(|keys| {
            let reports = |key| keys.contains(&key);
            let is_blocked =
                |rule: &Rule| rule.clauses.iter().any(|it| it.is_lost_without(reports));
            self.weight_where(reports) >= threshold
                || !self.rules.is_empty() && self.rules.iter().all(is_blocked)
        })
    }
}

impl Proposal {
    /// What `reporter` implies by making or approving it.
    fn implies(&self, reporter: Key) -> impl Iterator<Item = Report> {
        self.named.iter().flat_map(move |parent| {
            let revoked = self.next.revoked.iter().filter(|key| !parent.has_revoked(**key));
            revoked.map(move |&stolen| parent.report(reporter, stolen))
        })
    }
}

impl Committee {
    pub(super) fn note_report(&mut self, report: Report) {
        self.reports.signed.insert(report);
        self.reports.first_sent.entry(report).or_insert(self.now);
    }

    pub(super) fn note_backer(&mut self, item: ItemId, key: Key) {
        let proposal = self.proposals.get(&item);
        for report in proposal.into_iter().flat_map(|it| it.implies(key)) {
            self.reports.implied.insert(report);
            self.reports.first_sent.entry(report).or_insert(self.now);
        }
        if let Some(it) = proposal {
            self.reports
                .awaited
                .extend(it.may_have_waited_to_revoke().map(|key| (key, it.named_number())));
        }
    }

    /// Those whose revocation may have waited, and that no epoch up to `live` has since revoked or pardoned.
    fn unsettled_keys(&self, live: &Epoch) -> impl Iterator<Item = Key> {
        let is_left = |&&(key, named): &&(Key, u64)| {
            let pardons = |it: &Epoch| it.number > named && it.pardoned().contains(&key);
            let earlier = std::iter::successors(self.parent_of(live), |it| self.parent_of(it));
            named <= live.number
                && !live.has_revoked(key)
                && !pardons(live)
                && !earlier.take_while(|it| it.number > named).any(|it| pardons(&it))
        };
        self.reports.awaited.iter().filter(is_left).map(|(key, _)| *key)
    }

    /// Whether a revocation may be unfinished under `live`. After a loss or an upgrade, reports may hide one.
    pub(super) fn may_be_revoking(&self, live: &Epoch, moment: &Moment) -> bool {
        let Reports { signed, implied, .. } = &self.reports;
        let is_left =
            |it: &&Report| !live.has_revoked(it.stolen) && self.may_outlast_pardons(live, it);
        self.unsettled_keys(live).next().is_some()
            || signed
                .iter()
                .chain(implied)
                .filter(is_left)
                .any(|it| self.may_hold(live, it, moment))
    }

    /// Whether `report` may hold the approvals though no quorum was seen to accuse its key.
    fn may_hold(&self, live: &Epoch, report: &Report, moment: &Moment) -> bool {
        let sent = self.reports.first_sent[report];
        let is_in_doubt = moment.upset_since(Upset::Loss, sent);
        let mut all = self.reports.signed.iter().chain(&self.reports.implied);
        self.has_demoted(live, report)
            || is_in_doubt
                && (self.may_seem_revoking(live, moment)
                    || std::iter::successors(self.parent_of(live), |it| self.parent_of(it))
                        .any(|it| self.may_seem_revoking(&it, moment))
                    || all.any(|it| self.has_demoted(live, it)))
    }

    /// Whether a loss or an upgrade under `epoch` may have found reports that pass for a quorum's.
    fn may_seem_revoking(&self, epoch: &Epoch, moment: &Moment) -> bool {
        let Some(safeguards) = &epoch.safeguards else { return false };
        let Reports { signed, implied, awaited, .. } = &self.reports;
        let mut reporters = BTreeMap::<Key, BTreeSet<Key>>::new();
        let is_enough = |it: &Report| {
            let by = reporters.entry(it.stolen).or_default();
            by.insert(it.reporter);
            let guardians = safeguards.guardians.iter().filter(|key| by.contains(key)).count();
            by.len() >= IMPLYING_APPROVERS
                || epoch.weight_where(|key| by.contains(&key)) >= epoch.rotation_threshold
                || guardians as u32 >= safeguards.recovery_threshold.max(1)
                || epoch.number > it.since && !(epoch.holds(it.stolen) && epoch.holds(it.reporter))
        };
        !moment.header.is_whole
            || !awaited.is_empty()
            || signed
                .iter()
                .chain(implied)
                .filter(|it| !epoch.has_revoked(it.stolen))
                .any(is_enough)
    }

    /// Whether it names the last pardon, or each pardon since has had its reporter revoked and left its key out.
    fn may_outlast_pardons(&self, live: &Epoch, report: &Report) -> bool {
        let spares = |it: &Epoch| {
            it.pardoned().is_empty()
                || it.has_revoked(report.reporter) && !it.pardoned().contains(&report.stolen)
        };
        let earlier = std::iter::successors(self.parent_of(live), |it| self.parent_of(it));
        live.is_named_by(report)
            || live.has_revoked(report.reporter)
                && spares(live)
                && earlier.take_while(|it| it.number > report.since).all(|it| spares(&it))
    }

    fn may_be_carried(&self, live: &Epoch, listed: &Report, moment: &Moment) -> bool {
        self.reports.signed.iter().chain(&self.reports.implied).any(|it| {
            (it.reporter, it.stolen) == (listed.reporter, listed.stolen)
                && it.since < listed.since
                && self.may_outlast_pardons(live, it)
                && (self.may_hold(live, it, moment)
                    || self.unsettled_keys(live).any(|key| key == it.stolen))
        })
    }

    /// Whether a rotation since the pardon that `report` names has taken a power from its key, and may
    /// have found it standing.
    fn has_demoted(&self, live: &Epoch, report: &Report) -> bool {
        let epochs = std::iter::successors(self.parent_of(live), |it| self.parent_of(it));
        let mut after = live.powers_of(report.stolen);
        let first = report.since.max(self.chain.reported_by(self.reports.first_sent[report]));
        epochs.take_while(|it| it.number >= first).any(|parent| {
            let before = parent.powers_of(report.stolen);
            std::iter::zip(before, std::mem::replace(&mut after, before))
                .any(|(had, has)| had && !has)
        })
    }

    /// The freeze that the reports sent so far may have made of `parent`. Its hash is unknown.
    pub(super) fn possible_stop(&self, parent: &Epoch) -> Option<Epoch> {
        let is_due =
            !parent.frozen && parent.is_stopped_by(&self.reports.signed, parent.stop_threshold());
        is_due.then(|| Epoch {
            number: parent.number + 1,
            parent: parent.hash,
            frozen: true,
            ..parent.clone()
        })
    }

    pub(super) fn has_reports(&self) -> bool {
        !self.reports.signed.is_empty()
    }

    /// An answer gives a whole epoch that nobody has proposed, and that lists a reported key.
    pub(super) fn admit_stop(&mut self, epoch: &Epoch) -> Checked {
        let Some((stolen, by)) = epoch.reporting.reported.clone() else { return Ok(()) };
        let parent = self.parent_of(epoch).ok_or_else(|| breach!(P3, "its parent is no epoch"))?;
        let reports = by.iter().map(|&reporter| parent.report(reporter, stolen));
        let reports = BTreeSet::from_iter(reports);
        require!(reports.is_subset(&self.reports.signed), Justification, "nobody sent its reports");
        require!(
            parent.is_stopped_by(&reports, parent.stop_threshold()),
            Justification,
            "too few reported"
        );
        let reporting = Reporting { reported: Some((stolen, by)), ..parent.reporting.clone() };
        let due = self.possible_stop(&parent).map(|it| Epoch { hash: epoch.hash, reporting, ..it });
        require!(due.as_ref() == Some(epoch), P2, "reports would make {due:?}");
        self.reports.stops.push(Arc::new(epoch.clone()));
        Ok(())
    }

    pub(super) fn handle_reports(&mut self, ask: Ask, answer: &Answer, moment: &Moment) -> Checked {
        let Moment { sent, at, .. } = *moment;
        match (ask, answer) {
            (_, Answer::Reports { epoch, stop_threshold, standing }) => {
                self.show_epoch(epoch, at)?;
                self.chain.show_live(epoch.number, sent, at)?;
                if let Ask::Report(own) = ask {
                    let counts = epoch.has_revoked(own.stolen) || standing.contains(&(own, true));
                    require!(counts, T, "it lacks the report that it answers");
                }
                let is_elders =
                    !moment.header.is_whole && *stop_threshold == epoch.rotation_threshold;
                require!(
                    *stop_threshold == epoch.stop_threshold() || is_elders,
                    P2,
                    "it has another stop threshold"
                );
                let signed = standing.iter().filter(|it| it.1).map(|it| &it.0);
                // A restored fleet freezes nothing until proving is closed.
                let is_excused = epoch.frozen || self.chain.is_void();
                require!(
                    !epoch.is_stopped_by(signed, *stop_threshold) || is_excused,
                    T,
                    "enough have reported, yet it is not frozen"
                );
                self.check_standing(epoch, standing, moment)
            }
            (Ask::Report(own), &Answer::Refused(Refusal::NotAVoter { epoch })) => {
                require!(
                    self.may_be(epoch, |it| !it.holds(own.reporter)),
                    Justification,
                    "its reporter has a seat"
                );
                self.chain.show_live(epoch, sent, at)
            }
            (Ask::Report(own), &Answer::Refused(Refusal::Stale { live })) => {
                require!(
                    self.may_be(live, |it| !it.is_named_by(&own)),
                    Justification,
                    "no pardon has voided it"
                );
                self.chain.show_live(live, sent, at)
            }
            (Ask::Report(own), Answer::Refused(Refusal::Interrupted)) => {
                let may_be_void = self.may_be_live(sent, |it| !it.is_named_by(&own));
                require!(may_be_void, Justification, "no pardon has voided it");
                Ok(())
            }
            (Ask::Report(own), Answer::Refused(Refusal::WrongEpoch { .. })) => {
                let is_early = self.may_be_live(sent, |it| it.number < own.since);
                require!(is_early, Justification, "the epoch that it names has come");
                Ok(())
            }
            (Ask::Report(_), Answer::Refused(Refusal::OnHold)) => {
                require!(
                    moment.upset_since(Upset::FleetLoss, 0),
                    Justification,
                    "nothing was lost"
                );
                Ok(())
            }
            _ => Err(breach!(Protocol, "the answer does not fit the request")),
        }
    }

    fn check_standing(
        &mut self,
        live: &Epoch,
        listed: &[(Report, bool)],
        moment: &Moment,
    ) -> Checked {
        let Reports { signed, implied, standing, .. } = &self.reports;
        for (report, is_signed) in listed {
            let was_sent = if *is_signed { signed } else { implied }.contains(report);
            // A pardon that revokes its reporter carries it on, if its key is held.
            let is_carried = || !is_signed && self.may_be_carried(live, report, moment);
            require!(
                was_sent || is_carried() || !moment.header.is_whole,
                Justification,
                "nobody sent {report:x?}"
            );
            let is_settled = live.revoked.contains(&report.stolen);
            require!(!is_settled, Justification, "{report:x?} is settled");
        }
        for (report, (at, _)) in standing.iter().filter(|_| !self.chain.is_void()) {
            let stands =
                !live.revokes_either(report) || self.outlasts_reporter(report, live, moment);
            let is_due = *at <= moment.sent && live.is_named_by(report) && stands;
            require!(
                !is_due || listed.iter().any(|it| it.0 == *report),
                T,
                "{report:x?} is missing"
            );
        }
        listed.iter().for_each(|(report, _)| self.note_standing(*report, live.number, moment.at));
        Ok(())
    }

    /// Whether it had been shown by `time`, in the only form that was sent. One that was implied
    /// counts anew when it is signed.
    fn was_shown(&self, report: &Report, time: Micros) -> bool {
        let Reports { signed, implied, standing, .. } = &self.reports;
        standing.get(report).is_some_and(|(at, _)| *at <= time)
            && signed.contains(report) != implied.contains(report)
            && !self.chain.is_void()
    }

    /// From level 7, only a thaw or a pardon ends a report whose key is not revoked, if it is signed
    /// or the key has a seat.
    fn outlasts_reporter(&self, report: &Report, live: &Epoch, moment: &Moment) -> bool {
        let weighs_in =
            |epoch: &Epoch| self.reports.signed.contains(report) || epoch.holds(report.stolen);
        let leaves_it = |number: u64| {
            let pair = self.chain.epochs.get(&number).zip(self.chain.epochs.get(&(number + 1)));
            pair.is_some_and(|(parent, next)| !next.must_settle(parent) && weighs_in(parent))
        };
        moment.header.first_level >= 7
            && self.was_shown(report, moment.sent)
            && !live.has_revoked(report.stolen)
            && weighs_in(live)
            && (self.reports.standing[report].1..live.number).all(leaves_it)
    }

    /// A restored fleet refuses a thaw for the reports that it may have lost, until those are pardoned.
    fn may_be_in_doubt(&self, thaw: &Proposal, moment: &Moment) -> bool {
        let is_after_the_loss = |epoch: &Epoch| {
            let mut makers = self.proposals.values().filter(|it| it.next.hash == epoch.hash);
            moment.header.is_whole
                && makers.all(|it| !moment.upset_since(Upset::FleetLoss, it.item.first_sent))
        };
        let mut ancestors = std::iter::successors(thaw.named.clone(), |it| self.parent_of(it));
        moment.upset_since(Upset::FleetLoss, 0)
            && !thaw.next.frozen
            && thaw.named.as_ref().is_none_or(|parent| parent.frozen)
            && !thaw.next.pardoned().contains(&LOST)
            && !ancestors.any(|it| it.pardoned().contains(&LOST) && is_after_the_loss(&it))
    }

    fn note_standing(&mut self, report: Report, number: u64, at: Micros) {
        let (_, earliest) = self.reports.standing.entry(report).or_insert((at, number));
        *earliest = number.min(*earliest);
    }

    pub(super) fn may_be_barred(&self, proposal: &Proposal, was_open: bool) -> bool {
        let is_pardoned = |it: &Report| {
            proposal.next.pardoned().contains(&it.stolen)
                && self.was_shown(it, proposal.item.first_sent)
                && !(was_open
                    && self.reports.awaited.contains(&(it.stolen, proposal.named_number())))
        };
        let mut sent =
            self.reports.signed.iter().chain(&self.reports.implied).filter(|it| !is_pardoned(it));
        let bars = |parent| sent.any(|it| proposal.next.may_be_barred_by(it, parent, was_open));
        proposal.named.as_deref().is_some_and(bars) || was_open && self.may_have_yielded(proposal)
    }

    /// An edit of the policy is barred as it would execute, if that would make a waiting revocation stale.
    fn may_have_yielded(&self, edit: &Proposal) -> bool {
        let rivals = self.proposals.values().filter(|it| it.next.parent == edit.next.parent);
        let mut awaited = rivals.flat_map(Proposal::may_have_waited_to_revoke);
        edit.is_edit() && edit.may_be_approved() && awaited.any(|key| !edit.next.has_revoked(key))
    }

    /// What an answer about a proposal says of reports.
    pub(super) fn check_bar(&mut self, item: ItemId, answer: &Answer, moment: &Moment) -> Checked {
        let (proposal, at) = (&self.proposals[&item], moment.at);
        if let Answer::Proposal { outcome: Outcome::Barred, .. }
        | Answer::Refused(Refusal::Reported | Refusal::ProposalEnded(Outcome::Barred)) = answer
        {
            let was_open = !matches!(answer, Answer::Refused(Refusal::Reported));
            let is_in_doubt = !was_open && self.may_be_in_doubt(proposal, moment);
            require!(
                is_in_doubt || self.may_be_barred(proposal, was_open),
                Justification,
                "no report bars it"
            );
        }
        let Answer::Proposal { votes, outcome, .. } = answer else { return Ok(()) };
        if *outcome == Outcome::Stale && !proposal.item.may_be_lost(moment) {
            let winner = self.chain.epochs.get(&proposal.next.number);
            let has_passed_it = winner.is_some_and(|it| proposal.surely_bars(it));
            require!(!has_passed_it, Justification, "an edit made this waiting revocation stale");
        }
        if let Some(parent) = &proposal.named {
            for report in self.reports.standing.keys() {
                let passes = proposal.next.may_be_barred_by(report, parent, false)
                    && self.was_shown(report, proposal.item.first_sent)
                    && self.outlasts_reporter(report, parent, moment);
                require!(!passes, T, "it was taken, though it leaves {report:x?} unsettled");
            }
        }
        let approvers = votes.iter().filter(|(_, choice): &&Cast| *choice == Choice::Approve);
        let backers = approvers
            .take(IMPLYING_APPROVERS)
            .map(|(key, _)| *key)
            .filter(|key| proposal.named.as_ref().is_some_and(|parent| parent.holds(*key)))
            .chain([proposal.item.terms.author]);
        let has_place = |own: &Report| {
            self.reports.implied.iter().filter(|it| it.reporter == own.reporter).count()
                <= MOST_IMPLIED
        };
        let number = proposal.named_number();
        for report in
            Vec::from_iter(backers.flat_map(|key| proposal.implies(key)).filter(has_place))
        {
            self.note_standing(report, number, at);
        }
        Ok(())
    }

    /// Neither an epoch that is known, nor a report that is, may have come first.
    pub(super) fn check_thaws(&self) -> Checked {
        for (report, (_, number)) in &self.reports.standing {
            for (number, parent) in self.chain.epochs.range(number..) {
                let next = self.chain.epochs.get(&(number + 1));
                let passes = next.is_some_and(|next| next.is_barred_by(report, parent));
                require!(!passes, T, "the epoch after {number} leaves {report:x?} unsettled");
            }
        }
        Ok(())
    }

    /// A proposal that came with its approvals is applied whole, or refused.
    pub(super) fn handle_enactment(
        &mut self,
        item: ItemId,
        answer: &Answer,
        moment: &Moment,
    ) -> Checked {
        let proposal =
            self.proposals.get_mut(&item).ok_or_else(|| breach!(Protocol, "it was never sent"))?;
        match answer {
            Answer::Other(_) => {
                require!(!proposal.may_be_approved(), Justification, "it has its approvals");
                return proposal.item.refuse(false, moment.sent);
            }
            Answer::Refused(Refusal::AlreadyVoted(Choice::Reject)) => {
                require!(
                    proposal.item.ballots.most(Choice::Reject) > 0,
                    Justification,
                    "nobody rejected it"
                );
                return Ok(());
            }
            Answer::Proposal { outcome: Outcome::Open, tally, .. } => {
                let waits = tally.and_then(|it| it.lock).is_some_and(|it| it.is_approved);
                require!(waits, Durability, "only a part of it was applied");
            }
            _ => {}
        }
        self.handle_answer(Ask::Submit(item), answer, moment)
    }
}
