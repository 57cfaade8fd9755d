//! Whether a policy allows one transfer, apart from its waits and its limits over time.

use crate::{Address, Policy, Transfer, Units};
use quorate_planted::planted;
use quorate_protocol::{Millis, Name};
use serde::{Deserialize, Serialize};

/// What a transfer does on a chain. Unlike a symbol, it means the same under every policy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Movement {
    /// The chain's id.
    pub chain: u64,
    /// The token's contract, or `None` for the chain's own coin.
    pub token: Option<Address>,
    /// The recipient.
    pub to: Address,
    /// How much of it.
    pub units: Units,
}

/// The terms on which a policy allows a transfer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Allowed {
    /// What is paid.
    pub movement: Movement,
    /// The most gas that it may use.
    pub gas: u64,
    /// The most that its fee may be, in the coin's smallest unit.
    pub max_fee: Units,
    /// How long it must wait after its approvers.
    pub wait_ms: Millis,
}

/// Why a policy does not allow a transfer.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Breach(String);

impl Policy {
    /// Judges a transfer that `opener` has opened under `rule`, and that captured this policy.
    pub fn judge(
        &self,
        transfer: &Transfer,
        rule: Option<Name>,
        opener: Name,
    ) -> Result<Allowed, Breach> {
        let (token, units) = self.measure(&transfer.amount).map_err(Breach)?;
        self.allows(Movement { chain: self.chain, token, to: transfer.to, units }, rule, opener)
    }

    /// Judges what a transfer was taken to mean under the policy that it captured, which may be another.
    pub fn allows(
        &self,
        movement: Movement,
        rule: Option<Name>,
        opener: Name,
    ) -> Result<Allowed, Breach> {
        let Movement { chain, token, to, units } = movement;
        let breach = |why: String| Err(Breach(why));
        let Some(asset) = self.asset(token).filter(|_| chain == self.chain) else {
            return breach("the policy does not have that asset".into());
        };
        if !self.names.contains_key(&to) && !planted!("gate-pays-any-address") {
            return breach(format!("{to} is not among the policy's addresses"));
        }
        let Some(tier) = self.tiers.iter().find(|it| Some(it.rule) == rule) else {
            return breach("the policy has no tier for the decision's rule".into());
        };
        let (rule, symbol) = (tier.rule, &asset.symbol);
        let Some(most) = tier.up_to.get(&token) else {
            return breach(format!("the tier {rule} does not pay {symbol}"));
        };
        if units > *most && !planted!("gate-ignores-tiers") {
            return breach(format!("the tier {rule} pays at most {}", self.amount(token, *most)));
        }
        if tier.to.as_ref().is_some_and(|it| !it.contains(&to)) {
            return breach(format!("the tier {rule} does not pay {}", self.recipient(to)));
        }
        if tier.openers.as_ref().is_some_and(|it| !it.contains(&opener)) {
            return breach(format!("the tier {rule} does not pay what {opener} opens"));
        }
        Ok(Allowed { movement, gas: asset.gas, max_fee: self.max_fee, wait_ms: tier.wait_ms })
    }
}
