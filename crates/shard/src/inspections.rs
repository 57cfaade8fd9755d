//! The entries whose signatures other threads may check before the replica applies them.
//!
//! The replica never waits for those threads. If it comes to an entry first, it checks that itself, and they
//! skip it. So spare cores take the work off the loop, and a node that has none works as if there were no threads.

use crate::state::Inspected;
use bytes::Bytes;
use quorate_consensus::{Entry, Index, Payload};
use quorate_crypto::BulkVerifier;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, Weak};

/// A replica that has more than this left to apply offers no further entries.
const MOST_BYTES: usize = 8 << 20;

struct Offered {
    data: Bytes,
    result: Mutex<Option<Inspected>>,
}

/// An offer to check one entry. It may be taken up on any thread, at any time, or never.
pub struct Inspection {
    offered: Weak<Offered>,
    /// The size of the entry.
    pub bytes: usize,
    /// The replica leads, so it will apply the entry as soon as that is committed.
    pub is_urgent: bool,
}

impl Inspection {
    /// Whether its replica has neither applied the entry nor dropped it.
    pub fn is_wanted(&self) -> bool {
        self.offered.strong_count() > 0
    }

    /// Checks the entries that are still wanted, and leaves the results for their replicas.
    pub fn run_all(all: &[Self], verifier: &BulkVerifier) {
        let wanted = Vec::from_iter(all.iter().filter_map(|it| it.offered.upgrade()));
        let results = Inspected::all(wanted.iter().map(|it| &*it.data), verifier);
        for (offered, result) in wanted.iter().zip(results) {
            *offered.result.lock().expect("no holder panics") = result;
        }
    }
}

/// One replica's offers, in the order of its log.
#[derive(Default)]
pub(crate) struct Inspections {
    offers: VecDeque<(Index, Arc<Offered>)>,
    bytes: usize,
}

impl Inspections {
    /// Takes each entry as it is appended. It replaces those from its index on.
    pub fn offer(&mut self, entry: &Entry, is_urgent: bool) -> Option<Inspection> {
        while let Some((_, replaced)) = self.offers.pop_back_if(|it| it.0 >= entry.index) {
            self.bytes -= replaced.data.len();
        }
        let Payload::Data(data) = &entry.payload else { return None };
        (Inspected::is_wanted(data) && self.bytes < MOST_BYTES).then(|| {
            let offered = Arc::new(Offered { data: data.clone(), result: Mutex::default() });
            let inspection =
                Inspection { offered: Arc::downgrade(&offered), bytes: data.len(), is_urgent };
            self.bytes += data.len();
            self.offers.push_back((entry.index, offered));
            inspection
        })
    }

    /// Returns the result for this entry if it is ready, and withdraws all offers up to it.
    pub fn take(&mut self, entry: &Entry) -> Option<Inspected> {
        let mut last = None;
        while let Some((_, offered)) = self.offers.pop_front_if(|it| it.0 <= entry.index) {
            self.bytes -= offered.data.len();
            last = Some(offered);
        }
        let Payload::Data(data) = &entry.payload else { return None };
        // A result follows from the bytes alone, and counts only for those very bytes.
        let offered = last.filter(|it| std::ptr::eq(&*it.data, &**data) || it.data == *data)?;
        offered.result.try_lock().ok()?.take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::{Clocks, Command, Draft};
    use quorate_crypto::{Hash, SecretKey};
    use quorate_protocol::{Choice, Config, Epoch, Id, Member, Name, Subject, Vote};

    fn entry(index: Index, choice: Choice) -> Entry {
        let key = SecretKey::from_seed([1; 32]);
        let config = Config::new(vec![Member::voter(Name::fleet(), key.public_key())], 1);
        let epoch = Epoch::first(Hash::ZERO, Name::fleet(), config).unwrap();
        let vote = Vote::sign(Subject::Proposal, &epoch, Id::ZERO, choice, &key);
        let draft = Draft::new(Clocks::default(), vec![Command::VoteOnProposal(vote.into())]);
        Entry { index, term: 1, payload: Payload::Data(draft.encode().into()) }
    }

    #[test]
    fn an_entry_that_its_replica_reaches_first_is_not_checked_again() {
        let (mut inspections, verifier) = (Inspections::default(), BulkVerifier::default());
        let entries = [1, 2].map(|index| entry(index, Choice::Approve));
        let offers = entries.each_ref().map(|it| inspections.offer(it, false).unwrap());
        assert!(inspections.take(&entries[0]).is_none());
        Inspection::run_all(&offers, &verifier);
        assert_eq!(verifier.signatures(), 1);
        assert!(inspections.take(&entries[1]).is_some());
        assert_eq!((inspections.bytes, offers.map(|it| it.is_wanted())), (0, [false; 2]));
    }

    #[test]
    fn a_result_counts_only_for_the_bytes_that_were_checked() {
        for is_offered in [false, true] {
            let mut inspections = Inspections::default();
            let [first, replacement] = [Choice::Approve, Choice::Reject].map(|it| entry(1, it));
            let offer = inspections.offer(&first, false).unwrap();
            Inspection::run_all(&[offer], &BulkVerifier::default());
            is_offered.then(|| inspections.offer(&replacement, false));
            assert!(inspections.take(&replacement).is_none());
        }
    }

    #[test]
    fn a_replica_that_is_far_behind_holds_a_bounded_amount() {
        let (mut inspections, first) = (Inspections::default(), entry(0, Choice::Approve));
        let offers =
            (1..).map_while(|index| inspections.offer(&Entry { index, ..first.clone() }, false));
        assert!((MOST_BYTES..MOST_BYTES + 1000).contains(&offers.map(|it| it.bytes).sum()));
    }
}
