//! Batches that wait to be sealed, in order. A [sheaf](quorate_protocol::sheaf) is a batch of its rows, and
//! any other request is a batch of one.

use super::queue::{FULL_ENTRY_BYTES, MAX_QUEUED, entry_bytes, is_kept_in_shedding};
use crate::{Output, Pending};
use quorate_protocol::sheaf::{Cargo, Verdict};
use quorate_protocol::{Request, Unknown};
use std::collections::VecDeque;

/// So many rows of sheaves surely fit an entry. To measure them would wait for the memory of each in turn.
const SURELY_FITTING_ROWS: usize = 1024;

#[derive(Default)]
pub(super) struct Lane {
    batches: VecDeque<Pending<Cargo>>,
    rows: usize,
}

impl Lane {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn push_back(&mut self, pending: impl Into<Pending<Cargo>>) {
        let pending = pending.into();
        self.rows += pending.request.requests().len();
        self.batches.push_back(pending);
    }

    pub fn push_front(&mut self, pending: Pending) {
        self.rows += 1;
        self.batches.push_front(pending.into());
    }

    /// If it is too long, says `busy` to a quarter of its rows.
    pub fn shed(&mut self, out: &mut Output) {
        if self.rows > MAX_QUEUED {
            let rows = self.batches.iter().flat_map(|Pending { request: cargo, .. }| {
                let credential = cargo.one().and_then(|it| it.credential());
                cargo.requests().iter().map(move |row| (row, credential))
            });
            let mut is_kept = is_kept_in_shedding(rows).into_iter();
            self.refuse_rows(&Unknown::Busy, |_| is_kept.next() == Some(false), out);
        }
    }

    /// Asks about every row, in order. The other rows of a sheaf that loses one come again.
    pub fn refuse_rows(
        &mut self,
        why: &Unknown,
        mut is_unwanted: impl FnMut(&Request) -> bool,
        out: &mut Output,
    ) {
        self.batches.retain(|Pending { caller, request: cargo, .. }| {
            let unwanted = Vec::from_iter(cargo.requests().iter().map(&mut is_unwanted));
            if !unwanted.contains(&true) {
                return true;
            }
            self.rows -= unwanted.len();
            if unwanted.contains(&false) {
                let verdict = |is_unwanted| match is_unwanted {
                    true => Err(why.clone().into()).into(),
                    false => Verdict::Again { in_doubt: caller.in_doubt },
                };
                out.verdicts.push((*caller, unwanted.into_iter().map(verdict).collect()));
            } else {
                out.give_up(*caller, why.clone());
            }
            false
        });
    }

    pub fn expire(&mut self, now: u64, why: &Unknown, out: &mut Output) {
        self.batches.retain(|Pending { caller, request: cargo, .. }| {
            if caller.until <= now {
                self.rows -= cargo.requests().len();
                out.give_up(*caller, why.clone());
            }
            caller.until > now
        });
    }

    /// The batches for the next entry. Each lane has a whole entry's room, so that none can starve another.
    pub fn next_batches(&self) -> impl ExactSizeIterator<Item = &Pending<Cargo>> + Clone {
        let mut bytes = 0;
        let fits = |Pending { request: cargo, .. }: &&Pending<Cargo>| {
            let has_room = bytes < FULL_ENTRY_BYTES;
            if self.rows > SURELY_FITTING_ROWS || cargo.one().is_some() {
                bytes += cargo.requests().iter().map(entry_bytes).sum::<usize>();
            }
            has_room
        };
        self.batches.range(..self.batches.iter().take_while(fits).count())
    }

    /// Takes the first `count`, or all if there are fewer.
    pub fn take(&mut self, count: usize) -> impl Iterator<Item = Pending<Cargo>> {
        let first = ..count.min(self.batches.len());
        self.rows -= self.batches.range(first).map(|it| it.request.requests().len()).sum::<usize>();
        self.batches.drain(first)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::Origin;
    use quorate_crypto::{BulkVerifier, Hash, SecretKey};
    use quorate_protocol::sheaf::Sheaf;
    use quorate_protocol::{
        Choice, Config, Epoch, Id, Member, Name, Subject, Verified, Vote, admit,
    };

    pub fn vote_in(committee: &str) -> Verified {
        let key = SecretKey::from_seed([1; 32]);
        let config = Config::new(vec![Member::voter(Name::fleet(), key.public_key())], 1);
        let epoch = Epoch::first(Hash::ZERO, committee.parse().unwrap(), config).unwrap();
        let vote = Vote::sign(Subject::Decision, &epoch, Id([0; 40]), Choice::Approve, &key);
        admit(vec![Request::Vote(vote)], &BulkVerifier::default()).next().unwrap().unwrap()
    }

    pub fn pending(place: usize, rows: &[Verified]) -> Pending<Cargo> {
        let sheaf = Sheaf::bind(0, rows.iter().map(|it| (0, it.clone())).collect());
        Pending::of_cargo(0, Origin::Sheaf(place), Cargo::Sheaf(sheaf.into()))
    }

    #[test]
    fn rows_count_towards_the_bound_and_only_the_flooding_committee_is_told_busy() {
        let mut rows = vec![vote_in("flood"); 100];
        rows[7] = vote_in("bystander");
        let (mut lane, mut out) = (Lane::default(), Output::default());
        (0..MAX_QUEUED / 100).for_each(|place| lane.push_back(pending(place, &rows)));
        lane.shed(&mut out);
        assert!(out.verdicts.is_empty());
        assert!(lane.next_batches().len() * 100 * 70 < FULL_ENTRY_BYTES + 100 * 70);
        lane.push_back(pending(0, &rows));
        lane.shed(&mut out);
        assert_eq!(lane.rows, 100 * lane.batches.len());
        assert!((MAX_QUEUED * 7 / 10..MAX_QUEUED * 8 / 10).contains(&lane.rows));
        assert_eq!(lane.batches.len() + out.verdicts.len(), MAX_QUEUED / 100 + 1);
        for (_, verdicts) in out.verdicts {
            assert_eq!(verdicts[7], Verdict::Again { in_doubt: false });
            assert_eq!(verdicts[99], Err(Unknown::Busy.into()).into());
        }
    }

    #[test]
    fn a_lone_vote_is_shed_by_the_same_rule_as_a_row() {
        let (mut lane, mut out) = (Lane::default(), Output::default());
        let rows = vec![vote_in("flood"); 100];
        (0..MAX_QUEUED / 100).for_each(|place| lane.push_back(pending(place, &rows)));
        for (ticket, committee) in (0..).zip(["bystander", "flood"]) {
            lane.push_back(Pending::new(0, Origin::Client(ticket), vote_in(committee)));
        }
        lane.shed(&mut out);
        let lone = out.replies.iter().filter_map(|(caller, answer)| match caller.origin {
            Origin::Client(ticket) => Some((ticket, answer.clone())),
            _ => None,
        });
        assert_eq!(Vec::from_iter(lone), [(1, Err(Unknown::Busy.into()))]);
    }
}
