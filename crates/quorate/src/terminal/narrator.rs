//! The notes and spinners for what a session tells of its work.

use super::{note, progress};
use crate::describe::{self, count};
use indicatif::ProgressBar;
use quorate_session::{Notice, Observer, Progress, Task};

pub struct Narrator;

impl Observer for Narrator {
    fn notice(&self, notice: Notice<'_>) {
        note(match notice {
            Notice::FirstUse(it) => {
                format!("first use of {}: pinned its genesis {}", it.committee(), it.genesis())
            }
            Notice::ScopedSearch => describe::UNSEEN.into(),
            Notice::ClusterFileUnchanged(why) => {
                format!("the cluster file stays as it was: {why:#}")
            }
        });
    }

    fn begin(&self, task: Task, steps: Option<usize>) -> Box<dyn Progress> {
        let what = match task {
            Task::VerifyingEpochs(name, count) => &format!("verifying {count} epochs of {name}"),
            Task::VerifyingChain(name) => &format!("verifying the chain of {name}"),
            Task::SearchingHistory => "searching the history",
            Task::Submitting => "submitting",
            Task::Pinning => "pinning",
            Task::ProbingNodes => "making sure that the nodes are down",
            Task::ComparingCommittees => "comparing committees",
            Task::ListingProposals => "listing proposals",
            Task::CheckingProposals => "checking proposals",
            Task::CheckingCommittees => "checking committees",
            Task::CheckingAgain => "checking again",
            Task::ReadingChains => "reading chains",
            Task::ReadingHistories => "reading histories",
            Task::Opposing => "opposing",
            Task::Signing => "signing",
            Task::AwaitingReports(left) => {
                &format!("waiting for the others' reports in {}", count(left, "committee"))
            }
        };
        Box::new(Spinner(progress(what, steps)))
    }
}

struct Spinner(ProgressBar);

impl Progress for Spinner {
    fn advance(&self) {
        self.0.inc(1);
    }
}
