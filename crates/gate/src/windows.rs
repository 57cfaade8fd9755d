//! Limits over time. The gate reserves a transfer's cost when it votes, and charges it when it signs.
//!
//! Every payment is charged to its vault's windows, and to those of each label in its policies, whether or not
//! a limit reads them. So a limit that is added or made longer counts what was paid before.

use crate::gate::Context;
use crate::{Stop, require};
use alloy_primitives::U256;
use anyhow::Result;
use quorate_crypto::Hash;
use quorate_gate_api::Cost;
use quorate_planted::planted;
use quorate_policy::{Address, Limit, Policy, Units};
use quorate_protocol::Name;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;

/// Whose payments a window counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Scope {
    Vault(Hash),
    Shared(Name),
}

/// A running total of one asset.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Window {
    scope: Scope,
    chain: u64,
    token: Option<Address>,
}

/// Its name in the record.
impl fmt::Display for Window {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.scope {
            Scope::Vault(genesis) => write!(f, "vault {genesis} {}", self.chain)?,
            Scope::Shared(label) => write!(f, "shared {label} {}", self.chain)?,
        }
        self.token.map_or(Ok(()), |token| write!(f, " {token}"))
    }
}

/// What one transfer adds to each window.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Charges {
    genesis: Hash,
    each: Vec<(Window, Units)>,
}

impl Charges {
    pub fn new(genesis: Hash, cost: Cost, policies: &[&Policy]) -> Self {
        let Cost { movement, max_fee, .. } = cost;
        let max_fee = if planted!("gate-charges-no-fee") { 0 } else { max_fee };
        // Both have at most 38 digits, so their sum fits.
        let parts = match movement.token {
            None => vec![(None, movement.units + max_fee)],
            token => vec![(None, max_fee), (token, movement.units)],
        };
        let labels = policies.iter().flat_map(|it| it.limits()).filter_map(|it| it.shared);
        let scopes = BTreeSet::from_iter(labels.map(Scope::Shared).chain([Scope::Vault(genesis)]));
        let each = scopes.into_iter().flat_map(|scope| {
            parts
                .iter()
                .map(move |&(token, units)| (Window { scope, chain: movement.chain, token }, units))
        });
        Self { genesis, each: each.collect() }
    }

    /// A limit that this transfer would pass all by itself.
    pub fn never_fits<'a>(&self, policy: &'a Policy) -> Option<&'a Limit> {
        policy
            .limits()
            .iter()
            .find(|it| self.to(&self.window_of(policy, it)) > U256::from(it.units))
    }

    /// Refuses unless every limit of `policy` has room for this, and for those that are `reserved`.
    pub fn check(
        &self,
        policy: &Policy,
        reserved: &[&Self],
        context: &Context,
    ) -> Result<(), Stop> {
        let (record, now_ms) = (&context.record, context.clock.steady_ms());
        for limit in policy.limits() {
            let window = self.window_of(policy, limit);
            if self.to(&window).is_zero() {
                continue;
            }
            let start_ms = now_ms.saturating_sub(limit.per_ms);
            let is_known = !context.birth.replaces || start_ms >= record.steady_birth_ms()?;
            require!(
                is_known || planted!("gate-starts-a-new-record-empty"),
                "the gate's record is new, so it takes the limit of {} to be used up",
                policy.limit_in_words(limit)
            );
            let charged = record.total(&window, now_ms)? - record.total(&window, start_ms)?;
            let pending: U256 = reserved.iter().chain([&self]).map(|it| it.to(&window)).sum();
            require!(
                charged + pending <= U256::from(limit.units),
                "it would pass the limit of {}",
                policy.limit_in_words(limit)
            );
        }
        Ok(())
    }

    pub fn charge(&self, context: &Context) -> Result<()> {
        let now_ms = context.clock.steady_ms();
        self.each
            .iter()
            .try_for_each(|(window, units)| context.record.charge(window, *units, now_ms))
    }

    fn window_of(&self, policy: &Policy, limit: &Limit) -> Window {
        let label = limit.shared.filter(|_| !planted!("gate-shares-no-limit"));
        let scope = label.map_or(Scope::Vault(self.genesis), Scope::Shared);
        Window { scope, chain: policy.chain(), token: limit.token }
    }

    fn to(&self, window: &Window) -> U256 {
        U256::from(self.each.iter().find(|it| it.0 == *window).map_or(0, |it| it.1))
    }
}
