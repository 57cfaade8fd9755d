//! The one place where a shard's answers are released.
//!
//! Without it: the shard commits epoch N on its five replicas and says so, the five are among the
//! 1,499 machines that burn, and a survivor reads N - 1. So an answer that reveals N waits here
//! until a majority of the fleet holds N. It is never replaced by an older answer.

use crate::host::{Caller, Host};
use quorate_protocol::ledger::Head;
use quorate_protocol::{ShardId, Unknown};
use quorate_shard::state::Gated;

pub(super) struct Gate {
    witnessed: Head,
    held: Vec<(Caller, Gated)>,
    /// The highest position that an answer has waited for.
    waits_for: u64,
}

impl Gate {
    pub fn new(witnessed: Head) -> Self {
        Self { witnessed, held: Vec::new(), waits_for: 0 }
    }

    pub fn witnessed(&self) -> Head {
        self.witnessed
    }

    pub fn waits_for(&self) -> u64 {
        self.waits_for
    }

    pub fn held(&self) -> usize {
        self.held.len()
    }

    pub fn pass(&mut self, host: &mut Host, caller: Caller, gated: Gated) {
        if gated.reveals <= self.witnessed.length {
            host.reply(caller, gated.answer);
        } else {
            self.waits_for = self.waits_for.max(gated.reveals);
            self.held.push((caller, gated));
        }
    }

    pub fn open_to(&mut self, host: &mut Host, witnessed: Head) {
        if witnessed.length > self.witnessed.length {
            self.witnessed = witnessed;
            for (caller, gated) in std::mem::take(&mut self.held) {
                self.pass(host, caller, gated);
            }
        }
    }

    /// Gives up on the answers that are due by `time`.
    pub fn expire(&mut self, host: &mut Host, shard: ShardId, time: u64) {
        for (caller, _) in self.held.extract_if(.., |(caller, _)| caller.until <= time) {
            host.reply(caller, Err(Unknown::WaitingForWitnesses { shard }.into()));
        }
    }
}
