//! One proposal: it runs only against the epoch that it names, and only with joint approval.

use crate::chain::Chain;
use crate::item::{Item, check_withdrawal};
use crate::moment::Moment;
use crate::record::{
    Answer, Ask, Cast, Choice, Epoch, JointTally, Key, Micros, Outcome, Refusal, Upset, Vote,
};
use crate::succession::Succession;
use crate::violation::{Checked, breach, require};
use std::collections::BTreeSet;
use std::sync::Arc;

pub(crate) struct Proposal {
    pub item: Item,
    /// None if nobody has founded or proposed its parent.
    pub named: Option<Arc<Epoch>>,
    pub next: Arc<Epoch>,
    /// It was interrupted or refused as stale, and so can never execute.
    is_out: bool,
    wait: Wait,
}

/// What is known of a proposal's time lock, if it has one.
#[derive(Default)]
struct Wait {
    /// Its delay, counted from when enough approvals had first been sent.
    earliest_end: Option<Micros>,
    /// When an answer first showed that it is approved and waits.
    shown_at: Option<Micros>,
    /// When an answer first showed it open, with the old epoch's quorum. No loss of a shard undoes that.
    backed_at: Option<Micros>,
    /// Whose vetoes were ever shown to count. No loss lets it execute against them.
    vetoers: BTreeSet<Key>,
}

impl Proposal {
    pub fn new(mut item: Item, named: Option<Arc<Epoch>>, next: Epoch) -> Self {
        item.judged_by = Some(next.parent);
        Self { item, named, next: Arc::new(next), is_out: false, wait: Wait::default() }
    }

    pub fn shake(&mut self, moment: &Moment) {
        if moment.upset_since(Upset::FleetLoss, moment.sent) {
            (self.is_out, self.item.outcome) = (false, None);
        }
        self.wait.shown_at = None;
        self.item.shake(moment);
    }

    pub fn named_number(&self) -> u64 {
        self.next.number.saturating_sub(1)
    }

    /// The epochs whose members it concerns.
    pub fn sides(&self) -> impl Iterator<Item = &Arc<Epoch>> + Clone {
        self.named.iter().chain([&self.next])
    }

    fn succession(&self) -> Option<Succession<'_>> {
        let (old, proposer) = (self.named.as_deref()?, self.item.terms.author);
        Some(Succession { old, next: &self.next, proposer })
    }

    fn delay(&self) -> Option<Micros> {
        self.succession()?.delay()
    }

    fn gives_a_say(&self, key: Key) -> bool {
        self.succession().is_some_and(|it| it.gives_a_say(key))
    }

    fn admits(&self, (voter, choice): Cast) -> bool {
        match choice {
            Choice::Withdraw => voter == self.item.terms.author,
            Choice::Veto => self.succession().is_some_and(|it| it.lets_veto(voter)),
            Choice::Approve | Choice::Reject => self.gives_a_say(voter),
        }
    }

    pub fn handle_voting(&mut self, vote: Vote, at: Micros) {
        if self.admits(vote.cast) && self.item.is_signed_for_it(vote) {
            self.item.ballots.send(vote.cast, 1, self.item.held.end.is_some());
            // A ballot that is barred now may count after a loss.
            let was_sent = |key| self.item.ballots.was_sent((key, Choice::Approve));
            if self.wait.earliest_end.is_none()
                && let Some(delay) = self.delay().filter(|_| self.passes_if(was_sent))
            {
                self.wait.earliest_end = Some(at.saturating_add(delay));
            }
        }
    }

    fn passes_if(&self, approves: impl Fn(Key) -> bool) -> bool {
        self.succession().is_some_and(|it| it.passes_if(approves))
    }

    fn is_vetoed_if(&self, vetoes: impl Fn(Key) -> bool) -> bool {
        self.succession().is_some_and(|it| it.is_vetoed_if(vetoes))
    }

    pub fn may_be_approved(&self) -> bool {
        self.passes_if(|key| self.item.ballots.may_count((key, Choice::Approve)))
    }

    /// The keys that it revokes, if it has to wait and the old quorum has sent its approvals.
    pub fn may_have_waited_to_revoke(&self) -> impl Iterator<Item = Key> {
        let was_sent = |key| self.item.ballots.was_sent((key, Choice::Approve));
        let locked = self.succession().filter(|it| it.delay().is_some());
        let is_backed = locked.is_some_and(|it| it.has_old_quorum_if(was_sent));
        self.revokes().filter(move |_| is_backed)
    }

    /// Whether it was seen by then to have the old quorum for a revocation in `live`. No ending lifts that hold.
    pub fn surely_holds(&self, live: &Epoch, by: Micros) -> bool {
        self.next.parent == live.hash
            && self.wait.backed_at.is_some_and(|at| at < by)
            && self.revokes().next().is_some()
    }

    /// Whether it changes the policy. Such a proposal yields to a revocation that waits.
    pub fn is_edit(&self) -> bool {
        self.named.as_ref().is_some_and(|it| it.policy() != self.next.policy())
    }

    /// Whether an edit to `winner` should have yielded to this proposal, if this was open until then.
    pub fn surely_bars(&self, winner: &Epoch) -> bool {
        self.named.as_ref().is_some_and(|it| it.policy() != winner.policy())
            && self.wait.backed_at.is_some()
            && self.revokes().any(|key| !winner.has_revoked(key))
    }

    fn revokes(&self) -> impl Iterator<Item = Key> {
        self.named.iter().flat_map(|old| {
            let keys = old.keys().chain(self.next.revoked.iter().copied());
            keys.filter(|key| self.next.has_revoked(*key) && !old.has_revoked(*key))
        })
    }

    /// Whether its delay, or the vetoes that were ever acknowledged, forbid it to have run by `now`.
    fn is_locked(&self, now: Micros) -> bool {
        self.wait.earliest_end.is_some_and(|end| now < end)
            || self.is_vetoed_if(|key| self.wait.vetoers.contains(&key))
    }

    /// Whether the votes sent by `now` could have executed it.
    pub fn may_have_passed(&self, now: Micros) -> bool {
        self.item.may_exist()
            && !self.is_out
            && self.item.outcome.is_none_or(|outcome| outcome == Outcome::Executed)
            && self.may_be_approved()
            && !self.is_locked(now)
    }

    fn may_be_rejected(&self) -> bool {
        !self.passes_if(|key| !self.item.ballots.may_count((key, Choice::Reject)))
    }

    fn may_be_vetoed(&self) -> bool {
        self.is_vetoed_if(|key| self.item.ballots.may_count((key, Choice::Veto)))
    }

    /// A restart ends one that has to wait, since a lost part of the log may have held vetoes.
    pub fn may_have_failed(&self, moment: &Moment) -> bool {
        self.may_be_rejected()
            || self.may_be_vetoed()
            || self.delay().is_some() && moment.restarted_since(self.item.first_sent)
    }

    /// Whether it is in the inbox of `key` while it is open with these votes.
    pub fn awaits(&self, key: Key, votes: &[Cast]) -> bool {
        let has_cast = |choice| votes.contains(&(key, choice));
        self.awaits_if(key, has_cast, self.passes_if(|by| votes.contains(&(by, Choice::Approve))))
    }

    /// Whether it is in the inbox of `key` while it is open, at every time after `since`.
    pub fn surely_awaits(&self, key: Key, since: Micros) -> bool {
        let may_have_cast = |choice| self.item.ballots.may_count((key, choice));
        let is_waiting = self.wait.shown_at.is_some_and(|at| at <= since);
        let may_be_waiting = self.delay().is_some() && self.may_be_approved();
        [is_waiting, may_be_waiting].into_iter().all(|it| self.awaits_if(key, may_have_cast, it))
    }

    fn awaits_if(&self, key: Key, has_cast: impl Fn(Choice) -> bool, is_waiting: bool) -> bool {
        let can_vote =
            self.gives_a_say(key) && !has_cast(Choice::Approve) && !has_cast(Choice::Reject);
        let can_veto = self.admits((key, Choice::Veto)) && !has_cast(Choice::Veto);
        let is_recovery = self.succession().is_some_and(Succession::is_recovery);
        can_vote && !is_waiting || can_veto && (is_waiting || is_recovery)
    }

    pub fn handle_answer(
        &mut self,
        ask: Ask,
        answer: &Answer,
        moment: &Moment,
        chain: &mut Chain,
    ) -> Checked {
        match (ask, answer) {
            (_, Answer::Proposal { next, outcome, tally, votes }) => {
                require!(*next == self.next.hash, P2, "it is not the epoch that was proposed");
                if let Ask::Vote(_, vote) = ask {
                    require!(
                        self.item.is_signed_for_it(vote),
                        P3,
                        "a vote for another epoch counts"
                    );
                    self.item.ballots.count(vote.cast, moment.at)?;
                    require!(
                        votes.contains(&vote.cast),
                        Durability,
                        "it lacks the vote it answers"
                    );
                }
                let is_link = self.may_be_a_link(*outcome, moment);
                self.item.ballots.show(votes, if is_link { 0 } else { moment.sent }, moment.at)?;
                self.show(*outcome, moment, chain)?;
                self.check_votes(votes, *tally, *outcome, moment.at)
            }
            (_, &Answer::Refused(refusal)) => self.handle_refusal(ask, refusal, moment, chain),
            _ => Err(breach!(Protocol, "the answer does not fit the request")),
        }
    }

    /// Past the retention only a winner's link is left, which holds no rejection.
    fn may_be_a_link(&self, outcome: Outcome, moment: &Moment) -> bool {
        outcome == Outcome::Executed && self.item.may_be_dropped(moment)
    }

    fn check_votes(
        &mut self,
        votes: &[Cast],
        tally: Option<JointTally>,
        outcome: Outcome,
        at: Micros,
    ) -> Checked {
        let chose = |choice| move |key| votes.contains(&(key, choice));
        let sum = self.succession().map(|it| it.tally(chose(Choice::Approve), chose(Choice::Veto)));
        require!(
            tally.is_none() || tally == sum,
            Justification,
            "its tally is not the sum of its votes"
        );
        let passes = self.passes_if(chose(Choice::Approve));
        let is_in_reach = self.passes_if(|key| !chose(Choice::Reject)(key));
        let has_yielded = outcome == Outcome::Barred && self.is_edit();
        let may_wait = self.delay().is_some()
            && matches!(
                outcome,
                Outcome::Open | Outcome::Stale | Outcome::Vetoed | Outcome::Barred
            );
        let follows = (passes == (outcome == Outcome::Executed) || may_wait || has_yielded)
            && is_in_reach != (outcome == Outcome::Rejected)
            && self.is_vetoed_if(chose(Choice::Veto)) == (outcome == Outcome::Vetoed);
        let excused = outcome == Outcome::Interrupted;
        require!(follows || excused, Justification, "its outcome does not follow from its votes");
        if passes && outcome == Outcome::Open {
            self.wait.shown_at.get_or_insert(at);
        }
        let locked = self.succession().filter(|it| it.delay().is_some());
        if outcome == Outcome::Open
            && locked.is_some_and(|it| it.has_old_quorum_if(chose(Choice::Approve)))
        {
            self.wait.backed_at.get_or_insert(at);
        }
        let vetoers = votes.iter().filter(|(_, choice)| *choice == Choice::Veto);
        self.wait.vetoers.extend(vetoers.map(|(key, _)| key));
        let is_overruled = self.item.outcome == Some(Outcome::Executed) && self.is_locked(at);
        require!(!is_overruled, L, "it executed against enough acknowledged vetoes");
        check_withdrawal(votes, outcome)
    }

    fn handle_refusal(
        &mut self,
        ask: Ask,
        refusal: Refusal,
        moment: &Moment,
        chain: &mut Chain,
    ) -> Checked {
        let named = self.named_number();
        if matches!(ask, Ask::Submit(_)) {
            let has_won = self.item.ended_by(moment.sent) == Some(Outcome::Executed);
            require!(!has_won, Retry, "it executed, yet a retry is refused");
        }
        match (ask, refusal) {
            (Ask::Vote(_, vote), Refusal::ProposalEnded(outcome)) => {
                require!(outcome != Outcome::Open, Protocol, "it has not ended");
                if vote.cast.1 != Choice::Reject || !self.may_be_a_link(outcome, moment) {
                    self.item.ballots.bar(vote.cast)?;
                }
                self.show(outcome, moment, chain)
            }
            (Ask::Vote(_, vote), Refusal::NotAVoter { epoch }) => {
                let is_right =
                    epoch == named && vote.cast.1 != Choice::Withdraw && !self.admits(vote.cast);
                require!(is_right, Justification, "a key with a say is refused");
                Ok(())
            }
            (Ask::Vote(_, vote), Refusal::AlreadyApproved) => {
                let is_right = vote.cast == (self.item.terms.author, Choice::Withdraw)
                    && self.delay().is_some()
                    && self.may_be_approved();
                require!(is_right, Justification, "it is no withdrawal of what waits");
                self.item.ballots.bar(vote.cast)
            }
            (Ask::Vote(_, vote), Refusal::WrongEpoch { epoch }) => {
                let is_right = epoch == named && !self.item.is_signed_for_it(vote);
                require!(is_right, Justification, "the vote is signed for the epoch named");
                Ok(())
            }
            (Ask::Submit(_), Refusal::Stale { live }) => {
                require!(live > named, P3, "it names the live epoch");
                require!(self.item.outcome != Some(Outcome::Executed), Retry, "it executed");
                self.is_out = true;
                // Of a loser that the shard no longer holds, it can still tell that it lost.
                if !self.item.may_be_lost(moment) && !self.item.may_be_dropped(moment) {
                    self.item.refuse_as_stale(moment.sent)?;
                }
                chain.show_live(live, moment.sent, moment.at)
            }
            (Ask::Submit(_), Refusal::OnHold) => self.item.refuse(false, moment.sent),
            (Ask::Submit(_), Refusal::WrongParent { .. }) if chain.is_void() => Ok(()),
            (Ask::Submit(_), Refusal::WrongParent { live }) => {
                let is_parent = |epoch: &Arc<Epoch>| epoch.hash == self.next.parent;
                let follows = live == named && chain.epochs.get(&live).is_some_and(is_parent);
                require!(live <= named && !follows, P3, "its parent is epoch {named}");
                self.item.refuse(false, moment.sent)?;
                chain.show_live(live, moment.sent, moment.at)
            }
            (Ask::Submit(_), Refusal::NotAVoter { epoch }) => {
                let is_right = epoch == named && !self.has_a_rightful_proposer();
                require!(is_right, Justification, "its proposer votes in epoch {named}");
                self.item.refuse(true, moment.sent)?;
                chain.show_live(epoch, moment.sent, moment.at)
            }
            (Ask::Submit(_), Refusal::Reported) => self.item.refuse(!chain.is_void(), moment.sent),
            _ => self.item.handle_refusal(ask, refusal, moment),
        }
    }

    fn has_a_rightful_proposer(&self) -> bool {
        self.succession().is_some_and(Succession::has_a_rightful_proposer)
    }

    pub fn show(&mut self, outcome: Outcome, moment: &Moment, chain: &mut Chain) -> Checked {
        let parent = self.named.clone().ok_or_else(|| breach!(P3, "its parent is no epoch"))?;
        let (named, next) = (parent.number, self.next.number);
        let superseded_by = |time| chain.reported_by(time) > named;
        require!(
            !superseded_by(self.item.first_sent),
            P3,
            "it was accepted, though epoch {named} had been replaced before it was sent"
        );
        require!(
            outcome != Outcome::Open || !superseded_by(moment.sent),
            P3,
            "it is still open after epoch {named} was replaced"
        );
        require!(self.has_a_rightful_proposer(), Justification, "its proposer has no vote");
        self.item.check_life(parent.max_life, moment)?;
        let is_news = self.item.held.end.is_none();
        self.item.show(outcome, moment)?;
        match outcome {
            Outcome::Executed => {
                require!(!self.is_out, F, "it was interrupted or refused, yet it executed");
                require!(!self.is_locked(moment.at), L, "it ran early, or though it was vetoed");
                require!(self.may_have_passed(moment.at), Justification, "it lacks joint approval");
                chain.link(&self.next)?;
                chain.report(next, moment.at);
            }
            Outcome::Stale => chain.report(next, moment.at),
            Outcome::Rejected => {
                require!(self.may_be_rejected(), Justification, "too few voted against it");
            }
            Outcome::Vetoed => {
                require!(self.may_be_vetoed(), Justification, "too few vetoed it");
            }
            Outcome::Interrupted if is_news => {
                self.item.check_interruption(self.may_have_failed(moment), moment)?;
                self.is_out = true;
            }
            Outcome::Approved => return Err(breach!(Protocol, "only a decision is approved")),
            _ => {}
        }
        Ok(())
    }
}
