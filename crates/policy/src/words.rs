//! A policy, a change of policy and a transfer, in words for a review.
//!
//! A policy is told as one sentence for each thing that it sets. A difference is then the sentences that
//! differ, so it cannot leave out anything that the whole would show.

use crate::{Address, Amount, Asset, Limit, Policy, Tier, Transfer, Units};
use quorate_protocol::{Millis, duration};
use std::collections::BTreeMap;
use std::time::Duration;

/// A sentence, and what it is about. Two versions of one setting have the same subject.
type Statement = (String, String);

impl Policy {
    /// Such as `20 ETH to Acme`. An address that it does not name is given in full.
    pub fn words(&self, transfer: &Transfer) -> String {
        format!("{} to {}", transfer.amount, self.recipient(transfer.to))
    }

    /// All that it sets, in sentences.
    pub fn describe(&self) -> Vec<String> {
        self.statements().into_iter().map(|(_, sentence)| sentence).collect()
    }

    /// What changes from `old` to `new`, in sentences. It is empty only if they are the same text.
    pub fn difference(old: &Self, new: &Self) -> Vec<String> {
        let mut before = BTreeMap::from_iter(old.statements());
        let mut lines = Vec::new();
        for (subject, now) in new.statements() {
            match before.remove(&subject) {
                None => lines.push(format!("Added: {now}")),
                Some(was) if was != now => {
                    lines.extend([format!("Was: {was}"), format!("Now: {now}")])
                }
                Some(_) => {}
            }
        }
        lines.extend(before.into_values().map(|was| format!("Removed: {was}")));
        if lines.is_empty() && old.hash() != new.hash() {
            lines.push("Only its comments or its layout change.".into());
        }
        lines
    }

    /// Such as `50 ETH in any 1day, for this vault`.
    pub fn limit_in_words(&self, limit: &Limit) -> String {
        let vaults = match limit.shared {
            None => "for this vault".into(),
            Some(label) => format!("for all the vaults that share `{label}`"),
        };
        format!("{} in any {}, {vaults}", self.amount(limit.token, limit.units), span(limit.per_ms))
    }

    pub(crate) fn recipient(&self, to: Address) -> String {
        self.names.get(&to).cloned().unwrap_or_else(|| to.to_string())
    }

    pub(crate) fn amount(&self, token: Option<Address>, units: Units) -> Amount {
        let asset = self.asset(token).expect("a policy has every asset that it mentions");
        Amount::from_units(units, asset.decimals, asset.symbol.clone())
    }

    fn statements(&self) -> Vec<Statement> {
        let fee = self.amount(None, self.max_fee);
        let mut all = vec![
            ("chain".into(), format!("It pays on chain {}.", self.chain)),
            ("fee".into(), format!("A transfer's fee is at most {fee}.")),
        ];
        all.extend(self.assets.iter().map(|Asset { symbol, token, decimals, gas }| {
            let kind = match token {
                None => "the chain's own coin".into(),
                Some(token) => format!("the token at {token}, with {decimals} decimals"),
            };
            (
                format!("asset {symbol}"),
                format!("{symbol} is {kind}. A transfer may use {gas} gas."),
            )
        }));
        all.extend(self.names.iter().map(|(address, name)| {
            (format!("address {name}"), format!("It may pay {name}, at {address}."))
        }));
        all.extend(self.tiers.iter().map(|it| (format!("tier {}", it.rule), self.tier(it))));
        all.extend(self.limits.iter().map(|limit| {
            let symbol = self.amount(limit.token, limit.units).symbol;
            let subject = format!("limit {symbol} {} {:?}", limit.per_ms, limit.shared);
            (subject, format!("The limit is {}.", self.limit_in_words(limit)))
        }));
        all
    }

    fn tier(&self, tier: &Tier) -> String {
        let most = either(tier.up_to.iter().map(|(token, units)| self.amount(*token, *units)));
        let to = tier.to.as_ref().map(|to| either(to.iter().map(|it| self.recipient(*it))));
        let to = to.unwrap_or("any address of the policy".into());
        let openers = tier.openers.as_ref().map_or("anyone".into(), |it| either(it.iter()));
        let wait = if tier.wait_ms == 0 {
            "no wait".into()
        } else {
            format!("a wait of {}", span(tier.wait_ms))
        };
        format!(
            "The rule {} pays up to {most} to {to}, if {openers} opens it, with {wait}.",
            tier.rule
        )
    }
}

fn either(items: impl Iterator<Item = impl ToString>) -> String {
    Vec::from_iter(items.map(|it| it.to_string())).join(" or ")
}

fn span(millis: Millis) -> String {
    duration::show(Duration::from_millis(millis))
}
