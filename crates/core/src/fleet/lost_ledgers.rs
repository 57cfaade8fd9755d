//! How a blank node catches up with a lost shard, which has no leader to ask.
//!
//! It would stay blank, and so count for no order, not even the one that rebuilds that shard. So it takes a
//! [`Ceiling`] in the leader's place. It then holds all that was witnessed, as any node that has restarted does. It is
//! still not sure of that shard, and not ready.

use crate::Data;
use crate::host::Host;
use quorate_protocol::ShardId;
use quorate_witness::{Ceiling, Token};
use std::collections::BTreeSet;

const POLL_EVERY_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct LostLedgers {
    poll: Option<(Token, Vec<ShardId>)>,
    polls_at: u64,
    /// The shards of which it has had a ceiling since it started.
    copied: BTreeSet<ShardId>,
}

impl LostLedgers {
    pub fn advance(&mut self, host: &mut Host) {
        let (now, witness) = (host.clock(), &host.witness);
        if host.condition.data == Data::Own || self.poll.is_some() || now < self.polls_at {
            return;
        }
        self.polls_at = now + POLL_EVERY_MS;
        let is_lost =
            |it: &ShardId| witness.placement(*it).is_lost(|it| witness.written_off().contains(it));
        let wanted = witness.unsure().iter().copied().filter(|it| !self.copied.contains(it));
        let wanted = Vec::from_iter(wanted);
        if !wanted.is_empty() && wanted.iter().all(is_lost) {
            let asked = wanted.iter().map(|it| (*it, BTreeSet::new())).collect();
            self.poll = Some((host.witness.poll(now, asked), wanted));
        }
    }

    /// Says whether that poll was its own.
    pub fn handle_polled(&mut self, token: Token, ceilings: &[Option<Ceiling>]) -> bool {
        let Some((_, shards)) = self.poll.take_if(|it| it.0 == token) else { return false };
        let found = shards.into_iter().zip(ceilings).filter(|(_, it)| it.is_some());
        self.copied.extend(found.map(|(shard, _)| shard));
        true
    }

    /// Whether the node's disk has every ledger, those of lost shards too.
    pub fn has_all(&self, host: &Host) -> bool {
        let witness = &host.witness;
        let is_copied =
            |it| self.copied.contains(&it) && witness.last_write(it) <= witness.store().durable();
        host.witness_is_sure()
            || !self.copied.is_empty()
                && (0..host.settings.charter.shards)
                    .all(|it| witness.is_restored(it) || is_copied(it))
    }
}
