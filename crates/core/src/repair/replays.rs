//! Computes lost checkpoints and archived records again, a step at a time on the reader lane.

use crate::host::Host;
use crate::shard::{Group, Replay};
use crate::stop::unless_damaged;
use crate::{Job, Stop};
use quorate_consensus::Index;
use quorate_store::{Run, Snapshot, Supply, Want};
use std::collections::BTreeMap;

/// What one step reads and applies.
const STEP_BYTES: usize = 256 << 10;
/// How soon a step that met damage is tried again.
const RETRY_MS: u64 = 50;

/// At most one for each group.
#[derive(Default)]
pub(super) struct Replays(BTreeMap<Group, Running>);

struct Running {
    want: Want,
    next_index: Index,
    /// Absent while it is on the lane.
    replay: Option<Replay>,
    retry_at: u64,
}

/// One step, on its way to the lane and back.
pub(crate) struct ReplayStep {
    group: Group,
    want: Want,
    replay: Replay,
    log: Snapshot,
    /// What it has for the store, and whether that is the last.
    made: Result<(Option<Supply>, bool), Stop>,
}

impl ReplayStep {
    pub fn run(&mut self) {
        let (want, mut records) = (&self.want, Run::new());
        let last = want.needs_same_log_through().expect("only an entry proves itself");
        let keep = |index, key: &_, record: &[u8]| {
            if matches!(want, Want::Records(lost) if lost.includes(index, key)) {
                records.push(key, record);
            }
        };
        self.made = self.replay.advance(&self.log, STEP_BYTES, last, keep).map(|state| {
            let is_over = state.is_some();
            match want {
                Want::Records(lost) => (Some(lost.supply(records, is_over)), is_over),
                _ => (state.map(Supply::State), is_over),
            }
        });
    }
}

impl Replays {
    /// The entry that the group's replay needs next, if it has one.
    pub fn next_index(&self, group: Group) -> Option<Index> {
        self.0.get(&group).map(|running| running.next_index)
    }

    pub fn begin(&mut self, group: Group, want: Want, replay: Replay) {
        let next_index = replay.next_index();
        self.0.insert(group, Running { want, next_index, replay: Some(replay), retry_at: 0 });
    }

    pub fn retain(&mut self, is_wanted: impl Fn(Group, &Want) -> bool) {
        self.0.retain(|group, running| is_wanted(*group, &running.want));
    }

    /// Hands out a step of the replay that has waited longest, if the disk has slack.
    pub fn advance(&mut self, host: &mut Host) {
        // A trim may have overtaken one. It starts again from the new base, if it is still wanted.
        self.0.retain(|group, it| {
            it.next_index >= host.disk.store.first_index(group.id())
                && Some(it.next_index) <= it.want.needs_same_log_through()
        });
        let due = self.0.iter_mut().filter(|(_, it)| it.retry_at <= host.clock());
        if let Some((&group, running)) = due.min_by_key(|(_, it)| it.retry_at)
            && let Some(replay) = running.replay.take_if(|_| host.disk.slack.begin_read())
        {
            let (want, log) = (running.want.clone(), host.disk.store.snapshot(group.id()));
            let step = ReplayStep { group, want, replay, log, made: Ok((None, false)) };
            host.outbox.output.jobs.push(Job::of_replay(step));
        }
    }

    pub fn finish(&mut self, host: &mut Host, step: ReplayStep) -> Result<(), Stop> {
        let ReplayStep { group, want, replay, made, .. } = step;
        host.disk.slack.finish_read(STEP_BYTES);
        // One that was begun meanwhile has its own state.
        let Some(running) = self.0.get_mut(&group).filter(|it| it.replay.is_none()) else {
            return Ok(());
        };
        (running.next_index, running.replay) = (replay.next_index(), Some(replay));
        let made = unless_damaged(made)?;
        running.retry_at = host.clock() + if made.is_some() { 0 } else { RETRY_MS };
        let (supply, is_over) = made.unwrap_or_default();
        if let Some(supply) = supply {
            host.disk.store.supply(group.id(), &want, supply);
        }
        if is_over {
            self.0.remove(&group);
        }
        Ok(())
    }
}
