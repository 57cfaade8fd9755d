//! The prices of a transaction, and when the gate signs a payment again.
//!
//! A nonce is bound only to its chain, recipient, asset and amount. Its gas and its cap follow the live policy,
//! so that a vote can free a vault whose first unmined transaction holds up all the later ones.
//!
//! Nodes replace a transaction only by one with both prices a tenth higher. So every price leaves room for one
//! more step under the cap, except the last. That offers all of its price as a tip, since no tip can follow it.

use crate::gate::{Gate, survivable};
use crate::vault::Clear;
use crate::windows::Charges;
use crate::{Stop, refused, require};
use quorate_gate_api::{Bid, Cost, Fate, Fees, Verdict};
use quorate_planted::planted;
use quorate_policy::{Movement, Units};
use quorate_protocol::{Name, Reference};

impl Gate {
    /// Signs a payment again with the same nonce. Only the prices come from the relay.
    pub(crate) fn raise(
        &mut self,
        vault: Name,
        reference: &Reference,
        bid: Bid,
        clear: &Result<Clear, String>,
    ) -> Result<Verdict, Stop> {
        let clear = clear.clone().map_err(refused)?;
        let Some(Fate::Signed(mut payment)) = self.fate(vault, reference)? else {
            return Err(refused("the gate has signed no payment for that reference"));
        };
        let (was, old) = (payment.cost, payment.newest().fees);
        let cost = Cost { gas: self.live_gas(vault, was.movement).unwrap_or(was.gas), ..was };
        let dearer = survivable(self.dearer(vault, cost, bid))?;
        payment.cost = dearer.as_ref().map_or(cost, |(cost, _)| *cost);
        let new = next(bid, payment.cost);
        // Each of these can happen only so often, which bounds how many transactions one payment has. More gas
        // lowers the highest price, and an earlier release priced transactions at the cap with a low tip.
        let is_a_step = new.most > old.most + old.most / 10 && new.tip >= old.tip;
        let is_the_last =
            new.tip == top_price(bid, payment.cost) && new.tip >= old.most && old.tip < old.most;
        let is_dearer = dearer.is_ok() && new.most > old.most && new.tip >= old.tip;
        require!(
            is_a_step || is_the_last || is_dearer || cost.gas != was.gas,
            "its fee cannot rise by a tenth, since {}",
            dearer.as_ref().err().map_or("the live policy's `max_fee` is too low", String::as_str)
        );
        let transaction = self.sign(vault, &payment, new, clear)?;
        payment.transactions.push(transaction);
        if let Ok((_, charges)) = dearer
            && !planted!("gate-raises-a-cap-for-free")
        {
            charges.charge(&self.context)?;
        }
        let fate = Fate::Signed(payment);
        self.context.record.raise(self.vaults[&vault].key.genesis, reference, &fate)?;
        Ok(Verdict::Sealed(fate.into()))
    }

    /// Nothing if the live policy is not known, or lacks the asset.
    fn live_gas(&self, vault: Name, Movement { chain, token, .. }: Movement) -> Option<u64> {
        let live = self.vaults[&vault].live_policy().ok()?;
        let asset = live.asset(token).filter(|_| live.chain() == chain);
        asset.map(|it| it.gas).filter(|_| !planted!("gate-keeps-the-gas"))
    }

    /// A payment's cost with the live policy's higher `max_fee`, and what the difference adds to the windows. It
    /// refuses unless the bid needs that.
    fn dearer(&self, vault: Name, cost: Cost, bid: Bid) -> Result<(Cost, Charges), Stop> {
        require!(first(bid, cost).most < bid.most, "the relay asks for too little");
        let vault = &self.vaults[&vault];
        let live = vault.live_policy()?;
        require!(
            live.chain() == cost.movement.chain && live.max_fee() > cost.max_fee,
            "the live policy has no higher `max_fee` on its chain"
        );
        let difference = Cost {
            movement: Movement { token: None, units: 0, ..cost.movement },
            max_fee: live.max_fee() - cost.max_fee,
            ..cost
        };
        let charges = Charges::new(vault.key.genesis, difference, &[&live]);
        if !planted!("gate-raises-a-cap-past-a-limit") {
            charges.check(&live, &self.reserved(None), &self.context)?;
        }
        Ok((Cost { max_fee: live.max_fee(), ..cost }, charges))
    }
}

/// The relay's prices, lowered so that a step of an eighth still fits under the cap.
pub(crate) fn first(bid: Bid, cost: Cost) -> Fees {
    let top = top_price(bid, cost);
    let room = if planted!("gate-leaves-no-last-step") { top } else { top / 9 * 8 };
    let most = bid.most.min(room);
    Fees { most, tip: bid.tip.min(most) }
}

/// The prices of a raise: the relay's if they leave room for another, and else the last.
fn next(bid: Bid, cost: Cost) -> Fees {
    let (fees, top) = (first(bid, cost), top_price(bid, cost));
    let has_room = fees.most == bid.most || planted!("gate-leaves-no-last-step");
    if has_room { fees } else { Fees { most: top, tip: top } }
}

fn top_price(bid: Bid, cost: Cost) -> Units {
    if planted!("gate-has-no-cap-on-fees") { Units::MAX / 2 } else { cost.top_price(bid.data_fee) }
}
