//! Loads what a batch will need into the processor's cache. None of this changes any result.
//!
//! Decisions lie all over hundreds of megabytes, so a vote is mostly a chain of waits for memory.
//! These loops take one link of that chain for many votes at a time, and the waits overlap.

use super::{Command, Serial, ShardState};
use quorate_protocol::Request;
use std::hint::black_box;

impl ShardState {
    /// Readies [`ShardState::prepare`] for these requests.
    pub fn warm<'a>(&self, requests: impl Iterator<Item = &'a Request>) {
        let ids = requests.filter_map(|request| {
            if let Request::Vote(vote) = request { Some(&vote.id) } else { None }
        });
        let serials: Vec<_> = ids.filter_map(|id| self.serials.get(id).copied()).collect();
        self.warm_decisions(serials.iter().copied());
        for decision in serials
            .iter()
            .filter_map(|serial| self.saved.decisions.get(self.likely_place(*serial)?))
        {
            let captured = self.captured_by(decision);
            black_box((
                captured.hash().0[0],
                captured.committee(),
                captured.seat_tags().first().copied(),
            ));
        }
    }

    pub(super) fn warm_commands(&self, commands: &[Command]) {
        self.warm_decisions(
            commands.iter().filter_map(|command| Some(command.as_vote()?.decision)),
        );
    }

    fn warm_decisions(&self, serials: impl Iterator<Item = Serial>) {
        let decisions =
            serials.filter_map(|serial| self.saved.decisions.get(self.likely_place(serial)?));
        black_box(decisions.fold(0, |sum, decision| sum ^ decision.touch()));
    }
}
