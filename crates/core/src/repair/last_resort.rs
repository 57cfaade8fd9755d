//! What a node does when no peer supplies what it wants.
//!
//! A checkpoint or an archived record is computed again from the log. An entry is simply asked for
//! again and again, unless a replica cannot start or lead without it. Only then is anything given up, only
//! on the other holders' word, and only after the store has been set aside.

use super::errand::Verdict;
use super::{Place, Repairs};
use crate::Stop;
use crate::host::Host;
use crate::router::Shards;
use crate::shard::{Group, Replay, Shard};
use crate::stop::unless_damaged;
use quorate_store::{Run, Supply, Want};

impl Repairs {
    pub(super) fn do_without(
        &mut self,
        host: &mut Host,
        shards: &mut Shards,
        place: Place,
        want: Want,
        verdict: Verdict,
    ) -> Result<(), Stop> {
        tracing::debug!(?place, ?want, "no node has supplied this");
        let is_gone = verdict == Verdict::Gone;
        let group = match place {
            Place::Log(group) => group,
            Place::Ledger(shard) if is_gone => {
                return Ok(host.witness.give_up(shard, want.entries())?);
            }
            Place::Ledger(_) => return Ok(()),
        };
        let base = host.disk.store.base(group.id()).map(|base| base.index);
        let is_base = matches!(want, Want::Checkpoint { index, .. } if Some(index) == base);
        host.lacks_a_base |= is_base;
        let start = match &want {
            Want::Checkpoint { index, .. } if !is_base => Some(index - 1),
            // The entries that made them may not have been copied yet.
            Want::Records(lost)
                if Some(lost.after) < base && !host.disk.store.is_whole(group.id()) =>
            {
                return Ok(());
            }
            Want::Records(lost) => Some(lost.after),
            _ => None,
        };
        if let Some(start) = start {
            if !self.replays.contains_key(&group)
                && let Some(replay) = unless_damaged(Replay::new(host, group, start))?
            {
                tracing::warn!(shard = group.shard, "replaying the log to repair a file");
                self.replays.insert(group, (want, replay));
            }
            return Ok(());
        }
        // A leader that can neither apply an entry nor send it would hold its shard up for ever.
        let is_stuck =
            |it: &Shard| it.group() == group && it.leads() && want.entries().start > it.applied();
        if is_gone && shards.get(&group.shard).is_some_and(is_stuck) {
            shards.remove(&group.shard).expect("it was just found").close(host)?;
            self.open_later(group);
            return Ok(());
        }
        // A stalled ledger may name holders that have long been replaced.
        if is_gone && self.closed.contains(&group) && host.witness.stalled_at(group.shard).is_none()
        {
            self.start_without(host, group, &want, is_base)?;
            self.open_closed(host, shards)?;
        }
        Ok(())
    }

    /// Makes a closed replica an older copy of itself, if `want` is what keeps it closed.
    fn start_without(
        &mut self,
        host: &mut Host,
        group: Group,
        want: &Want,
        is_base: bool,
    ) -> Result<(), Stop> {
        let (store, id, shard) = (&mut host.disk.store, group.id(), group.shard);
        let checkpointed = store.checkpoint_index(id).unwrap_or(0);
        if unless_damaged(store.recover(id).map_err(Stop::from))?.is_some() {
            let is_damaged = |index: &u64| store.entry(id, *index).is_err();
            let first = (checkpointed + 1..=store.last_index(id)).find(is_damaged);
            if let Some(index) = first.filter(|index| want.entries().contains(index)) {
                tracing::error!(
                    shard,
                    index,
                    "no replica has a damaged entry; cutting the log short"
                );
                store.set_aside(id)?;
                store.truncate(id, index);
            }
            return Ok(());
        }
        let cannot_replay = match self.replays.get(&group) {
            Some((_, replay)) => want.entries().contains(&replay.next_index()),
            None => is_base && store.checkpoint_up_to(id, checkpointed - 1).is_err(),
        };
        if cannot_replay {
            tracing::error!(shard, "no replica has a damaged checkpoint; copying the shard anew");
            store.set_aside(id)?;
            store.drop_group(id);
        }
        Ok(())
    }

    /// Takes the first replay that can go on a little further. Returns whether one could.
    pub(super) fn replay(&mut self, host: &mut Host) -> Result<bool, Stop> {
        // A trim may have overtaken one. It starts again from the new base, if it is still wanted.
        let store = &host.disk.store;
        self.replays.retain(|group, (want, replay)| {
            let next = Some(replay.next_index()).filter(|it| *it >= store.first_index(group.id()));
            next.is_some() && next <= want.needs_same_log_through()
        });
        let mut progress = None;
        for (&group, (want, replay)) in &mut self.replays {
            let last = want.needs_same_log_through().expect("only an entry proves itself");
            let mut records = Run::new();
            let keep = |key: &_, record: &[u8]| {
                if matches!(want, Want::Records(lost) if lost.includes(key)) {
                    records.push(key, record);
                }
            };
            let Some(state) = unless_damaged(replay.advance(host, last, keep))? else { continue };
            let is_over = state.is_some();
            let supply = match &*want {
                Want::Records(lost) => Some(lost.supply(records, is_over)),
                _ => state.map(Supply::State),
            };
            if let Some(supply) = supply {
                host.disk.store.supply(group.id(), want, supply);
            }
            progress = Some((group, is_over));
            break;
        }
        self.replays.retain(|group, _| progress != Some((*group, true)));
        Ok(progress.is_some())
    }
}
