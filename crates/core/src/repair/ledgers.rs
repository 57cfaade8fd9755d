//! Borrowing and lending the records of ledgers. It needs only the witness's store, so a node does it
//! in the same way whether it runs or is [mending](crate::Mending). It asks for ever.

use super::MAX_LOANS;
use super::errand::{Errands, Lack, Turn};
use crate::frame::Message;
use crate::outbox::Outbox;
use crate::{Job, Stop};
use quorate_protocol::{NodeId, ShardId};
use quorate_store::{GroupId, Store, Supply, Want};
use quorate_witness::files::{self, ORDERS, Voucher};
use serde::{Deserialize, Serialize};

/// Stands for the detached orders. A node of 0.8.0 says that it has no such ledger.
const OF_ORDERS: ShardId = ORDERS as ShardId;

fn group_of(shard: ShardId) -> GroupId {
    if shard == OF_ORDERS { ORDERS } else { shard.into() }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum LedgerMessage {
    /// Unless the want proves itself, only a node whose ledger fits the voucher may supply it.
    Ask(ShardId, Want, Option<Voucher>),
    Lend(ShardId, Want, Supply),
}

#[derive(Default)]
pub(crate) struct LedgerRepairs {
    errands: Errands<ShardId>,
    loans_out: usize,
}

impl LedgerRepairs {
    /// Says whether there is anything to ask for.
    pub fn note_wants(&mut self, store: &Store, shards: u32) -> bool {
        let of_ledgers = store.wants().into_iter().filter(|(group, want)| {
            *group < shards.into() || want.needs_same_log_through().is_none()
        });
        self.errands.set(of_ledgers.map(|(group, want)| (group as ShardId, want)).collect());
        !self.errands.is_empty()
    }

    /// The `lenders` are asked from the last to the first.
    pub fn ask(
        &mut self,
        now: u64,
        store: &Store,
        lenders: &[NodeId],
        outbox: &mut Outbox,
    ) -> Result<(), Stop> {
        for (shard, want, turn) in self.errands.advance(now, |_| lenders.to_vec()) {
            let Turn::Ask(lender) = turn else { continue };
            let voucher = match want.needs_same_log_through() {
                Some(_) => Voucher::over(store, shard, want.entries())?,
                None => None,
            };
            outbox
                .send(lender, Message::Ledger(Box::new(LedgerMessage::Ask(shard, want, voucher))));
        }
        Ok(())
    }

    pub fn handle(
        &mut self,
        store: &mut Store,
        from: NodeId,
        message: LedgerMessage,
        outbox: &mut Outbox,
    ) -> Result<(), Stop> {
        match message {
            LedgerMessage::Ask(..) if self.loans_out >= MAX_LOANS => {}
            // Nodes store them in any order.
            LedgerMessage::Ask(OF_ORDERS, want @ Want::Entry { .. }, _) => {
                let mut all = files::orders(store)?.into_iter().flatten();
                let found = all.find(|it| want.is_met_by(ORDERS, it));
                let supply = found.map_or(Supply::Absent, |it| Supply::Entries(vec![it]));
                lend(from, OF_ORDERS, want, supply, outbox);
            }
            LedgerMessage::Ask(shard, want, voucher) => {
                let shared = voucher.map_or(Ok(0), |it| it.shared_with(store, shard))?;
                match want.within(shared).map(|part| store.lend(group_of(shard), &part)) {
                    Some(loan) => {
                        self.loans_out += 1;
                        outbox.output.jobs.push(Job::of_ledger_loan(from, shard, want, loan));
                    }
                    None => lend(from, shard, want, Supply::Absent, outbox),
                }
            }
            LedgerMessage::Lend(shard, want, supply) => {
                let take = |want: &Want| store.supply(group_of(shard), want, supply);
                self.errands.handle_answer(from, (shard, want), Lack::Other, take);
            }
        }
        Ok(())
    }

    pub fn handle_loan(
        &mut self,
        to: NodeId,
        shard: ShardId,
        want: Want,
        supply: Supply,
        outbox: &mut Outbox,
    ) {
        self.loans_out -= 1;
        lend(to, shard, want, supply, outbox);
    }
}

fn lend(to: NodeId, shard: ShardId, want: Want, supply: Supply, outbox: &mut Outbox) {
    outbox.send(to, Message::Ledger(Box::new(LedgerMessage::Lend(shard, want, supply))));
}
