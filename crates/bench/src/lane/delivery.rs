//! With `--signers`: a member votes only once its inbox has the item, and an approval is not done
//! with until the executor has its certificate.

use super::Lane;
use super::item::{Planned, Slot};
use crate::Micros;
use crate::followers::{Delivered, Delivery};
use crate::measures::{Count, Kind};
use foldhash::HashMap;
use quorate_crypto::Hash;
use quorate_protocol::reply::{Cast, DecisionView, Outcome};
use quorate_protocol::stream::Ending;
use quorate_protocol::{Choice, Id, Reply, Request, Subject};
use std::collections::VecDeque;
use std::sync::atomic::Ordering::SeqCst;

/// One certificate in this many has its signatures checked. All have their votes checked.
const VERIFY_EVERY: u64 = 256;

/// What the followers have had of one item.
#[derive(Default)]
pub struct Deliveries {
    /// When its request was due.
    due: Micros,
    /// The connections that hold it, and the epoch that they were told.
    connections: Vec<u32>,
    epoch: Option<Hash>,
    /// Votes that are due, and wait for their connections.
    deferred: Vec<Planned>,
    /// The connections that gave a later decision of its committee before its deadline.
    passed_by: Vec<u32>,
    pub deciding_due: Option<Micros>,
    collected_at: Option<Micros>,
    /// It is approved, and the executor does not have it.
    pub is_awaited: bool,
}

impl Deliveries {
    pub fn of(due: Micros) -> Self {
        Self { due, ..Self::default() }
    }
}

/// By committee and connection: the decisions whose votes were held back, and when, the oldest first.
pub type Untold = HashMap<(u32, u32), VecDeque<(Micros, Slot, Id)>>;

/// A vote that still waited for its notice when the lane saw its item end.
#[derive(Clone, Copy)]
struct Uncast {
    due: Micros,
    /// Zero for a proposal that was seen to wait, since that outlives its deadline.
    deadline: Micros,
    end_seen_at: Micros,
    is_passed: bool,
}

impl Uncast {
    /// Only an expired decision is known to have been open when it was passed.
    fn is_skipped(self, outcome: Option<Outcome>) -> bool {
        self.is_passed && outcome == Some(Outcome::Expired)
    }

    fn is_missed(self, outcome: Option<Outcome>, missed_after: Micros) -> bool {
        // No notice is owed after the deadline, however long an outage hides the end.
        let owed_until = match self.deadline {
            0 => self.end_seen_at,
            deadline => self.end_seen_at.min(deadline),
        };
        let is_overdue = self.due + missed_after < owed_until;
        match outcome {
            Some(Outcome::Expired) => is_overdue || self.is_skipped(outcome),
            Some(Outcome::Approved | Outcome::Rejected | Outcome::Executed) => is_overdue,
            // Any other end may have come long before this lane saw it.
            _ => false,
        }
    }
}

impl Lane<'_> {
    pub(super) fn handle_deliveries(&mut self) {
        let Some(followers) = &self.plan.followers else { return };
        let mut deliveries = followers.take(self.number);
        // A notice may come twice, or for what this lane has done with.
        deliveries.retain(|it| self.items.get(it.slot).is_some_and(|item| item.id == it.id));
        for Delivery { slot, at, what, .. } in deliveries {
            match what {
                _ if !self.items.contains(slot) => {}
                Delivered::Notice { connection, epoch } => {
                    self.handle_notice(slot, connection, epoch, at)
                }
                Delivered::Ending(ending) => self.handle_ending(slot, *ending, at),
            }
        }
    }

    fn connection_of(&self, vote: &Planned) -> Option<u32> {
        let followers = self.plan.followers.as_ref().filter(|_| vote.choice != Choice::Withdraw)?;
        Some(vote.voter % followers.connections)
    }

    fn handle_notice(&mut self, slot: Slot, connection: u32, epoch: Hash, at: Micros) {
        let item = &mut self.items[slot];
        if item.deliveries.connections.contains(&connection) {
            return;
        }
        item.deliveries.connections.push(connection);
        if *item.deliveries.epoch.get_or_insert(epoch) != epoch {
            item.deliveries.epoch = Some(Hash::ZERO);
        }
        let (due, is_decision) = (item.deliveries.due, item.subject() == Subject::Decision);
        let deferred = std::mem::take(&mut item.deliveries.deferred);
        if is_decision {
            self.measures.wait(Kind::Notify, due - self.start, at.saturating_sub(due));
            self.note_passed(self.items[slot].committee, connection, due, at);
        }
        for planned in deferred {
            // The wait so far was for the notice, and has been measured as that.
            let is_free = self.connection_of(&planned) == Some(connection);
            self.cast_planned(
                slot,
                Planned { due: if is_free { self.now } else { planned.due }, ..planned },
            );
        }
    }

    /// A stream gives a committee's open decisions in order. So with one that was sent no sooner than
    /// `sent`, it must have given all that were accepted by then.
    fn note_passed(&mut self, committee: u32, connection: u32, sent: Micros, at: Micros) {
        let Some(untold) = self.untold.get_mut(&(committee, connection)) else { return };
        while let Some((_, slot, id)) = untold.pop_front_if(|(since, ..)| *since < sent) {
            if let Some(item) =
                self.items.get_mut(slot).filter(|it| it.id == id && at < it.deadline)
            {
                item.deliveries.passed_by.push(connection);
            }
        }
        if untold.is_empty() {
            self.untold.remove(&(committee, connection));
        }
    }

    /// Holds back a vote whose voter has not been told the item, or not its true epoch.
    pub(super) fn defer(&mut self, slot: Slot, planned: Planned) -> bool {
        let Some(connection) = self.connection_of(&planned) else { return false };
        let item = &mut self.items[slot];
        let is_told = item.deliveries.connections.contains(&connection)
            && item.deliveries.epoch == Some(item.epoch.epoch.hash());
        // A member with no weight is told of no decision.
        if !is_told
            && !item.ended
            && (item.subject() == Subject::Proposal || item.epoch.weight_of(planned.voter) > 0)
        {
            item.deliveries.deferred.push(planned);
            if item.subject() == Subject::Decision {
                let untold = self.untold.entry((item.committee, connection)).or_default();
                untold.push_back((self.now, slot, item.id));
            }
        }
        !is_told
    }

    /// The item has just been seen to end.
    pub(super) fn await_collection(&mut self, slot: Slot, outcome: Option<Outcome>) {
        let Some(followers) = &self.plan.followers else { return };
        let deferred = std::mem::take(&mut self.items[slot].deliveries.deferred);
        let item = &self.items[slot];
        let uncast = Vec::from_iter(deferred.iter().map(|vote| {
            let is_passed =
                self.connection_of(vote).is_some_and(|it| item.deliveries.passed_by.contains(&it));
            Uncast { due: vote.due, deadline: item.deadline, end_seen_at: self.now, is_passed }
        }));
        let missed = uncast.iter().filter(|it| it.is_missed(outcome, followers.missed_after));
        self.measures.count(Count::NoticesMissed, missed.count() as u64);
        let skipped = uncast.iter().filter(|it| it.is_skipped(outcome));
        self.measures.count(Count::NoticesSkipped, skipped.count() as u64);
        let deliveries = &mut self.items[slot].deliveries;
        deliveries.is_awaited =
            outcome == Some(Outcome::Approved) && deliveries.collected_at.is_none();
        self.uncollected += u64::from(deliveries.is_awaited);
    }

    fn handle_ending(&mut self, slot: Slot, ending: Ending, at: Micros) {
        let deliveries = &mut self.items[slot].deliveries;
        if deliveries.collected_at.is_some() {
            return;
        }
        deliveries.collected_at = Some(at);
        let was_awaited = std::mem::take(&mut deliveries.is_awaited);
        self.measures.count(Count::Collected, 1);
        self.heard = self.now;
        self.time_collection(slot);
        self.check_ending(slot, ending);
        if was_awaited {
            self.uncollected -= 1;
            self.retire_if_unused(slot);
        }
    }

    /// The deciding vote's answer and the certificate come in either order.
    pub(super) fn time_collection(&mut self, slot: Slot) {
        if let Deliveries { deciding_due: Some(due), collected_at: Some(at), .. } =
            self.items[slot].deliveries
        {
            self.measures.wait(Kind::Deliver, due - self.start, at.saturating_sub(due));
        }
    }

    /// The checker takes it as the answer to a read that was sent when the open was due.
    fn check_ending(&mut self, slot: Slot, ending: Ending) {
        let item = &self.items[slot];
        let (epoch, Ending { committee, id, tally, opened_ms, .. }) = (&item.epoch.epoch, &ending);
        let Some(proof) = ending.proof.as_ref().filter(|_| item.accepted) else { return };
        let request = Request::Item {
            committee: *committee,
            subject: Subject::Decision,
            id: *id,
            wait_ms: 0,
            generation_id: None,
        };
        let mut sent = self.observer.sending(item.deliveries.due, &request, false);
        sent.may_lag = true;
        // A node that has joined since the start is trusted only from the read-back on.
        let is_known = self.observer.network.trust.accepts(&proof.receipt.key);
        let reply = if is_known && item.serial.is_multiple_of(VERIFY_EVERY) {
            self.measures.count(Count::Proofs, 1);
            Reply::Certificate(
                ending.into_certificate(epoch.clone()).expect("it has a proof").into(),
            )
        } else {
            let by_choice = [
                (Choice::Approve, &proof.approvals[..]),
                (Choice::Reject, &proof.rejections),
                (Choice::Withdraw, proof.withdrawal.as_slice()),
            ];
            // The checker knows members by their keys alone.
            let casts = by_choice.into_iter().flat_map(|(choice, all)| {
                all.iter().map(move |by| Cast { voter: *committee, key: by.key, choice })
            });
            Reply::Decision(Box::new(DecisionView {
                committee: *committee,
                id: proof.open.body.id(),
                epoch_hash: epoch.hash(),
                tally: *tally,
                opener: *committee,
                opened_ms: *opened_ms,
                deadline_ms: proof.open.body.terms.deadline_ms,
                votes: casts.collect(),
                reference: None,
                rule: None,
            }))
        };
        self.observer.answered(self.now, &sent, &Ok(reply));
    }

    /// Whether the executor has every approval, or it is no use waiting for the rest.
    pub(super) fn has_done_collecting(&mut self) -> bool {
        let has_gap = self.plan.followers.as_ref().is_some_and(|it| it.has_gap.load(SeqCst));
        let patience = if has_gap { self.plan.patience / 10 } else { self.plan.patience };
        if self.uncollected > 0 && self.now > self.heard + patience {
            let count = if has_gap { Count::ApprovalsInGaps } else { Count::ApprovalsMissed };
            self.measures.count(count, std::mem::take(&mut self.uncollected));
            for (_, item) in &mut self.items {
                if std::mem::take(&mut item.deliveries.is_awaited) && !has_gap {
                    self.observer.uncollected(self.now, item.epoch.epoch.committee(), &item.id);
                }
            }
        }
        self.uncollected == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEEN_LATE: Uncast = Uncast { due: 4, deadline: 6, end_seen_at: 16, is_passed: false };
    const ENDS: [Outcome; 4] =
        [Outcome::Approved, Outcome::Rejected, Outcome::Executed, Outcome::Expired];

    #[test]
    fn a_waiting_proposals_notice_is_owed_until_it_executes() {
        assert!(Uncast { deadline: 0, ..SEEN_LATE }.is_missed(Some(Outcome::Executed), 8));
    }

    #[test]
    fn an_end_that_an_outage_hid_is_no_missed_notice() {
        assert!(!ENDS.into_iter().any(|end| SEEN_LATE.is_missed(Some(end), 8)));
    }

    #[test]
    fn a_long_wait_within_an_items_life_is_a_missed_notice() {
        let vote = Uncast { deadline: 13, ..SEEN_LATE };
        assert!(ENDS.into_iter().all(|end| vote.is_missed(Some(end), 8)));
        assert!(!Uncast { end_seen_at: 5, ..vote }.is_missed(Some(Outcome::Approved), 8));
    }

    #[test]
    fn a_decision_that_was_passed_while_open_is_missed_however_short_its_life() {
        let vote = Uncast { end_seen_at: 6, is_passed: true, ..SEEN_LATE };
        assert!(vote.is_missed(Some(Outcome::Expired), 8));
        assert!(!vote.is_missed(Some(Outcome::Approved), 8));
    }
}
