//! The rules of release 0.1.0, where they differ. A refilled replica replays the whole log, and
//! must skip exactly the commands that were skipped then, or later votes would name other decisions.
//!
//! That release logged whole opens, and kept an ended decision in memory until its request was too
//! late. Nothing here runs after a shard's first entry of a later format. A new shard has these rules
//! too, until its first entry.

use crate::state::batch::VoteEffect;
use crate::state::ids::Spent;
use crate::state::lookup::Item;
use crate::state::recovery::Times;
use crate::state::references::Use;
use crate::state::votes::SeatVote;
use crate::state::{
    Clocks, Command, LogIndex, Marks, Retention, Salvage, Serial, ShardState, Snapshot,
};
use quorate_crypto::Signature;
use quorate_protocol::ledger::{Ballot, Record};
use quorate_protocol::reply::GapCause;
use quorate_protocol::{Id, Millis, Open, Signed};

pub(in crate::state) struct FirstBatch {
    pub time_ms: Millis,
    pub checkpoint: bool,
    pub(super) commands: Vec<FirstCommand>,
}

pub(super) enum FirstCommand {
    Vote(VoteEffect, Signature),
    Open(Box<Signed<Open>>),
    Other(Command),
}

impl FirstBatch {
    pub fn open_of(&self, id: &Id) -> Option<Signed<Open>> {
        self.commands.iter().find_map(|command| match command {
            FirstCommand::Open(open) if open.body.id() == *id => Some(Signed::clone(open)),
            _ => None,
        })
    }

    pub fn signature_of(&self, decision: Serial, seat_vote: SeatVote) -> Option<&[u8]> {
        self.commands.iter().find_map(|command| match command {
            FirstCommand::Vote(it, signature)
                if (it.decision, it.seat_vote) == (decision, seat_vote) =>
            {
                Some(signature.as_bytes())
            }
            _ => None,
        })
    }

    /// The batch's commands, without its opens and its votes on decisions.
    pub fn into_commands(self) -> Vec<Command> {
        let other = |it| if let FirstCommand::Other(command) = it { Some(command) } else { None };
        self.commands.into_iter().filter_map(other).collect()
    }
}

impl ShardState {
    pub(in crate::state) fn apply_first_batch(
        &mut self,
        index: LogIndex,
        batch: FirstBatch,
    ) -> Option<Snapshot> {
        let clocks = Clocks::at(batch.time_ms);
        let times = Times { before_ms: self.saved.time_ms, clocks, salt: Default::default() };
        self.advance_time(batch.time_ms);
        for command in batch.commands {
            match command {
                FirstCommand::Vote(effect, _) => _ = self.apply_vote(index, effect),
                FirstCommand::Open(open) => {
                    let now = self.no_earlier(times.clocks);
                    if let Ok(effect) = self.check_open(&open.body, open.body.id(), now, Use::Free)
                    {
                        self.apply_open(index, &effect, None);
                    }
                }
                FirstCommand::Other(command) => {
                    let mut commands = vec![command];
                    self.drop_forged_votes(&mut commands);
                    self.apply_commands(commands, times)
                }
            }
        }
        batch.checkpoint.then(|| self.checkpoint_as_first_release())
    }

    fn checkpoint_as_first_release(&mut self) -> Snapshot {
        let witnessed = self.saved.ledger.witnessed().length;
        let mut retired = Vec::new();
        for serial in Vec::<Serial>::from_iter(self.held.iter().copied()) {
            let place = self.decisions.find(serial).expect("held decisions are in the arena");
            let decision = &self.decisions[place];
            if !self.could_be_accepted(&decision.id) && decision.ledger_position <= witnessed {
                self.held.remove(&serial);
                retired.push(Item::Decision(Box::new(self.drop_decision(place))));
            }
        }
        self.collect_spent();
        retired.extend(self.retire_proposals());
        self.snapshot(self.ended.archived(), retired, self.saved.time_ms)
    }

    /// Checkpoints of version 1 have no spent ids, but hold every decision that one stands for.
    pub(in crate::state) fn collect_spent(&mut self) {
        let mut spent = Spent::default();
        for decision in self.decisions.all().filter(|it| self.could_be_accepted(&it.id)) {
            spent.insert(&decision.id);
        }
        self.spent = spent;
    }

    /// Recovers as release 0.1.0 did, which counted generations, began one only at a salvage, and renumbered its
    /// events.
    pub(in crate::state) fn recover_without_lineage(
        &mut self,
        ballot: Ballot,
        salvage: Option<Salvage>,
    ) {
        if let Some(salvage) = salvage {
            let generation = self.saved.generation.max(salvage.generation) + 1;
            self.salvage(salvage);
            self.saved.generation = generation;
            self.saved.ledger.append(Record::Generation(generation));
            self.collect_spent();
        }
        self.saved.events = self.saved.events.max(ballot.round.saturating_mul(1 << 40));
        self.events.clear();
    }

    pub(super) fn leave_first_release(&mut self) {
        self.collect_spent();
        let saved = &mut self.saved;
        saved.ledger.marks = Some(Marks::default());
        saved.retention = Retention::inheriting(saved.time_ms);
        saved.recovery.settled_ms = saved.time_ms;
        saved.recovery.used.extend(0..saved.generation);
        if saved.generation > 0 {
            saved.recovery.add_gap(0, saved.time_ms, GapCause::Loss);
        }
        self.release_witnessed();
    }
}
