//! The safety rules, checked after every turn of every replica.

use std::collections::BTreeMap;

use quorate_consensus::{Entry, Index, Membership, NodeId, Role, Round, StartId, Term};

use crate::host::{Applied, Disk, Process, State};

#[derive(Default)]
pub struct Checker {
    /// The one committed log, with the state after each entry.
    pub log: Vec<(Entry, State)>,
    /// How far the log was known to be committed by the end of each term.
    commits: BTreeMap<Term, usize>,
    leaders: BTreeMap<Term, StartId>,
    reads: Vec<Read>,
    pub reads_answered: usize,
    pub bases_installed: usize,
}

struct Read {
    start: StartId,
    round: Round,
    /// What some replica had applied before the read began.
    must_see: Index,
}

impl Checker {
    pub fn membership(&self) -> Option<&Membership> {
        self.log.last()?.1.summary.membership.as_ref()
    }

    pub fn begin_read(&mut self, process: &mut Process) -> bool {
        let Ok(round) = process.raft.request_round() else { return false };
        self.reads.push(Read { start: process.start, round, must_see: self.log.len() as Index });
        true
    }

    pub fn check(&mut self, id: NodeId, process: &Process, disk: &Disk, applied: Vec<Applied>) {
        let (raft, term) = (&process.raft, process.raft.term());
        if raft.role() == Role::Leader {
            if let Some(rival) = self.leaders.insert(term, process.start) {
                assert_eq!(rival, process.start, "two leaders in term {term}");
            } else if let Some(index) = self.commits.range(..term).map(|it| *it.1).max() {
                assert!(disk.holds(&self.log[index - 1].0), "leader {id} lacks a commit");
            }
        }
        for (entry, state) in applied {
            self.bases_installed += usize::from(entry.is_none());
            match self.log.get(state.summary.index as usize - 1) {
                Some((first, agreed)) => {
                    assert_eq!(entry.as_ref().unwrap_or(first), first, "a commit was overwritten");
                    assert_eq!(&state, agreed, "replicas diverged");
                }
                None => {
                    self.log.push((entry.expect("a base that nobody applied"), state));
                    self.commits.insert(term, self.log.len());
                }
            }
        }
        let confirmed = raft.confirmed_round();
        let is_answered = |read: &mut Read| read.start == process.start && read.round <= confirmed;
        for read in self.reads.extract_if(.., is_answered) {
            assert!(raft.commit_index() >= read.must_see, "a stale read on {id}");
            self.reads_answered += 1;
        }
    }
}
