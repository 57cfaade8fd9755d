//! Reads a policy, and refuses any that is malformed or could mislead a reviewer.

use crate::{Address, Amount, Symbol, Units, quoted};
use quorate_crypto::Hash;
use quorate_protocol::{Config, Millis, Name, duration, is_unseen};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};

/// The size of the largest document, which has room for about 15,000 addresses.
pub const MAX_POLICY_BYTES: usize = 1 << 20;
/// The longest time that a limit can cover.
pub const MAX_WINDOW_MS: Millis = 366 * DAY_MS;

const DAY_MS: Millis = 86_400_000;
const MAX_LIMITS: usize = 100;
const COIN_DECIMALS: u8 = 18;
const MAX_DECIMALS: u8 = 30;
/// Enough for a usual token, and for a recipient that is a contract. Gas that is not used costs nothing.
const DEFAULT_GAS: u64 = 100_000;
const GAS: std::ops::RangeInclusive<u64> = 21_000..=10_000_000;

/// What a vault may pay, to whom and how fast. Every value of this type has been checked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Policy {
    text: String,
    hash: Hash,
    pub(crate) chain: u64,
    pub(crate) max_fee: Units,
    pub(crate) assets: Vec<Asset>,
    pub(crate) names: BTreeMap<Address, String>,
    pub(crate) tiers: Vec<Tier>,
    pub(crate) limits: Vec<Limit>,
}

/// The chain's own coin, or an ERC-20 token.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Asset {
    /// What transfers call it.
    pub symbol: Symbol,
    /// Its contract. The coin has none.
    pub token: Option<Address>,
    /// How many digits of its smallest unit come after the point.
    pub decimals: u8,
    /// The most gas that one transfer of it may use.
    pub gas: u64,
}

/// What decisions under one rule of the committee may pay.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Tier {
    /// The rule's name.
    pub rule: Name,
    /// The largest transfer of each asset that it may pay at all, by the asset's token.
    pub up_to: BTreeMap<Option<Address>, Units>,
    /// The only addresses that it may pay, if that is not all of the policy's.
    pub to: Option<BTreeSet<Address>>,
    /// The only members whose transfers it pays, if that is not everyone who may open.
    pub openers: Option<BTreeSet<Name>>,
    /// How long the gate waits after everyone else has approved, so that a stopper can act.
    pub wait_ms: Millis,
}

/// The most that may be paid of one asset in any stretch of time of one length.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Limit {
    /// The asset's token. A limit on the coin also counts every transfer's `max_fee`.
    pub token: Option<Address>,
    /// The length of the stretch.
    pub per_ms: Millis,
    /// With a label, it counts the payments of every vault of the gate whose policy has that label.
    pub shared: Option<Name>,
    /// The most.
    pub units: Units,
}

/// Why a text is no policy, or why a policy does not fit its committee.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the policy is not valid: {0}")]
pub struct PolicyError(String);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    chain: u64,
    max_fee: Amount,
    assets: BTreeMap<Symbol, WrittenAsset>,
    addresses: BTreeMap<String, Address>,
    tiers: BTreeMap<Name, WrittenTier>,
    limits: Vec<WrittenLimit>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenAsset {
    token: Option<Address>,
    decimals: u8,
    gas: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenTier {
    up_to: Vec<Amount>,
    to: Option<Vec<String>>,
    openers: Option<BTreeSet<Name>>,
    wait: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenLimit {
    amount: Amount,
    per: String,
    shared: Option<Name>,
}

/// Returns the message as an error unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err(format!($($message)+));
        }
    };
}

impl Policy {
    /// Reads and checks a document.
    pub fn parse(text: &str) -> Result<Self, PolicyError> {
        Self::read(text).map_err(PolicyError)
    }

    /// The hash that an epoch would hold for `text`. It covers the exact bytes, comments included.
    pub fn hash_of(text: &str) -> Hash {
        let length = (text.len() as u64).to_be_bytes();
        Hash::of(&[b"quorate/1/policy\0", &length[..], text.as_bytes()].concat())
    }

    /// The hash that an epoch holds for it.
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// The document as it was written.
    pub fn text(&self) -> &str {
        &self.text
    }

    /// The id of the one chain on which it pays.
    pub fn chain(&self) -> u64 {
        self.chain
    }

    /// The most that one transfer's fee may be, in the coin's smallest unit.
    pub fn max_fee(&self) -> Units {
        self.max_fee
    }

    /// Its limits over time. Each asset has at least one.
    pub fn limits(&self) -> &[Limit] {
        &self.limits
    }

    /// Its tiers, in the order of their names.
    pub fn tiers(&self) -> &[Tier] {
        &self.tiers
    }

    /// The address that it gives this name.
    pub fn address(&self, name: &str) -> Option<Address> {
        self.names.iter().find(|it| it.1 == name).map(|it| *it.0)
    }

    /// The asset with this token, or the coin for `None`.
    pub fn asset(&self, token: Option<Address>) -> Option<&Asset> {
        self.assets.iter().find(|it| it.token == token)
    }

    /// Checks that a committee of this configuration could pay under each tier.
    pub fn check_against(&self, config: &Config) -> Result<(), PolicyError> {
        let gates = self.tiers.iter().map(|tier| Ok((tier.rule, tier.check_against(config)?)));
        let gates = gates.collect::<Result<Vec<_>, _>>().map_err(PolicyError)?;
        match gates.array_windows().find(|[one, next]| one.1 != next.1) {
            None => Ok(()),
            Some([(rule, gate), (other_rule, other)]) => Err(PolicyError(format!(
                "the gate must be the last clause of each tier's rule, but {rule} ends with {gate}, and {other_rule} with {other}"
            ))),
        }
    }

    /// The member with which the rules of all its tiers end, if there is one.
    pub fn gate_in(&self, config: &Config) -> Option<Name> {
        let last =
            |tier: &Tier| config.rules.iter().find(|it| it.name == tier.rule)?.lone_last_member();
        let gate = last(self.tiers.first()?)?;
        self.tiers.iter().all(|it| last(it) == Some(gate)).then_some(gate)
    }

    /// The token and the units that `amount` stands for.
    pub(crate) fn measure(&self, amount: &Amount) -> Result<(Option<Address>, Units), String> {
        let asset = self.assets.iter().find(|it| it.symbol == amount.symbol);
        let asset = asset.ok_or_else(|| format!("the policy has no asset {}", amount.symbol))?;
        Ok((asset.token, amount.units(asset.decimals)?))
    }

    fn read(text: &str) -> Result<Self, String> {
        require!(text.len() <= MAX_POLICY_BYTES, "it has over {MAX_POLICY_BYTES} bytes");
        // Some editors begin each file with a byte order mark. The hash covers it like any other byte.
        let body = text.strip_prefix('\u{feff}').unwrap_or(text);
        for (number, line) in (1..).zip(body.lines()) {
            let hides = |it: &char| *it != '\t' && (it.is_control() || is_unseen(*it));
            if let Some(hidden) = line.chars().find(hides).map(u32::from) {
                return Err(format!(
                    "line {number} has the character U+{hidden:04X}, which cannot be seen"
                ));
            }
        }
        let written: Written = toml::from_str(body).map_err(|why| {
            let before = &body.as_bytes()[..why.span().map_or(0, |it| it.start)];
            let line = 1 + before.iter().filter(|it| **it == b'\n').count();
            let message = why.message().trim().chars().filter(|it| !it.is_control());
            // The parser blames a missing quote for a no-break space or a curly quote.
            let odd =
                body.lines().nth(line - 1).and_then(|it| it.chars().find(|it| !it.is_ascii()));
            let odd = odd.map(|it| format!(", which has the character U+{:04X}", u32::from(it)));
            format!(
                "line {line}{}: {}",
                odd.unwrap_or_default(),
                String::from_iter(message.take(300))
            )
        })?;
        require!((1..1 << 53).contains(&written.chain), "`chain` is out of range");
        let mut policy = Self {
            text: text.into(),
            hash: Self::hash_of(text),
            chain: written.chain,
            max_fee: 0,
            assets: read_assets(written.assets)?,
            names: read_names(&written.addresses)?,
            tiers: Vec::new(),
            limits: Vec::new(),
        };
        for (address, name) in &policy.names {
            let is_token = policy.asset(Some(*address)).is_some();
            require!(
                !is_token,
                "the address of {name} is a token's, so a payment to it would be lost"
            );
        }
        let (token, max_fee) = policy.measure(&written.max_fee)?;
        require!(token.is_none(), "`max_fee` must be in the chain's own coin");
        policy.max_fee = max_fee;
        for (rule, tier) in written.tiers {
            let tier = policy.read_tier(rule, tier, &written.addresses);
            policy.tiers.push(tier.map_err(|why| format!("in the tier {rule}, {why}"))?);
        }
        policy.limits = policy.read_limits(&written.limits)?;
        Ok(policy)
    }

    fn read_tier(
        &self,
        rule: Name,
        written: WrittenTier,
        addresses: &BTreeMap<String, Address>,
    ) -> Result<Tier, String> {
        let mut up_to = BTreeMap::new();
        for amount in &written.up_to {
            let (token, units) = self.measure(amount)?;
            require!(up_to.insert(token, units).is_none(), "`up_to` has {} twice", amount.symbol);
        }
        let find = |name: &String| {
            let address = addresses.get(name).copied();
            address.ok_or_else(|| format!("{} is not among the addresses", quoted(name)))
        };
        let to: Option<BTreeSet<_>> =
            written.to.map(|it| it.iter().map(find).collect()).transpose()?;
        let is_idle = up_to.is_empty()
            || to.as_ref().is_some_and(BTreeSet::is_empty)
            || written.openers.as_ref().is_some_and(BTreeSet::is_empty);
        require!(!is_idle, "a list is empty, so it could pay nothing");
        let wait_ms = written.wait.map_or(Ok(0), |it| read_duration(&it))?;
        Ok(Tier { rule, up_to, to, openers: written.openers, wait_ms })
    }

    fn read_limits(&self, written: &[WrittenLimit]) -> Result<Vec<Limit>, String> {
        require!(written.len() <= MAX_LIMITS, "it has over {MAX_LIMITS} limits");
        let (mut limits, mut seen) = (Vec::new(), BTreeSet::new());
        for WrittenLimit { amount, per, shared } in written {
            let ((token, units), per_ms) = (self.measure(amount)?, read_duration(per)?);
            require!(per_ms >= 1000, "a limit must cover at least a second");
            let is_new = seen.insert((token, per_ms, *shared));
            require!(is_new, "two limits on {} cover the same time and vaults", amount.symbol);
            limits.push(Limit { token, per_ms, shared: *shared, units });
        }
        // The coin needs one even if no tier pays it, or a flood of tiny transfers could burn it all in fees.
        for Asset { symbol, token, .. } in &self.assets {
            require!(limits.iter().any(|it| it.token == *token), "{symbol} has no limit");
        }
        limits.sort();
        Ok(limits)
    }
}

impl Tier {
    /// Returns the member that its rule takes for the gate.
    fn check_against(&self, config: &Config) -> Result<Name, String> {
        let name = self.rule;
        let rule = config.rules.iter().find(|it| it.name == name);
        let rule =
            rule.ok_or_else(|| format!("the tier {name} is not one of the committee's rules"))?;
        let Some(gate) = rule.lone_last_member() else {
            return Err(format!(
                "the last clause of the rule {name} must be the gate alone, as in `1 of gate`"
            ));
        };
        for opener in self.openers.iter().flatten() {
            let may_open = config.members.iter().any(|it| it.name == *opener && it.may_open);
            require!(may_open, "the tier {name} lists {opener}, who is not a member that may open");
        }
        require!(
            self.wait_ms < config.max_life_ms,
            "the tier {name} waits for longer than the committee's decisions can live"
        );
        Ok(gate)
    }
}

fn read_assets(written: BTreeMap<Symbol, WrittenAsset>) -> Result<Vec<Asset>, String> {
    let (mut assets, mut tokens) = (Vec::new(), BTreeSet::new());
    for (symbol, WrittenAsset { token, decimals, gas }) in written {
        let gas = gas.unwrap_or(DEFAULT_GAS);
        require!(
            tokens.insert(token),
            "{symbol} has the same `token` as another asset, or both lack one"
        );
        require!(decimals <= MAX_DECIMALS, "{symbol} has over {MAX_DECIMALS} decimals");
        require!(
            token.is_some() || decimals == COIN_DECIMALS,
            "{symbol} has no `token`, so it is the chain's own coin, which has {COIN_DECIMALS} decimals"
        );
        require!(
            GAS.contains(&gas),
            "the `gas` of {symbol} must be from {} to {}",
            GAS.start(),
            GAS.end()
        );
        assets.push(Asset { symbol, token, decimals, gas });
    }
    require!(tokens.contains(&None), "one asset must be the chain's own coin, with no `token`");
    Ok(assets)
}

fn read_names(written: &BTreeMap<String, Address>) -> Result<BTreeMap<Address, String>, String> {
    let (mut names, mut looks) = (BTreeMap::new(), BTreeSet::new());
    for (name, address) in written {
        let is_plain = name.len() <= 40
            && name.starts_with(|it: char| it.is_ascii_alphabetic())
            && name.chars().all(|it| it.is_ascii_alphanumeric() || " .-_&".contains(it));
        require!(
            is_plain,
            "{} cannot name an address: use up to 40 ASCII letters, digits, spaces and `.-_&`, starting with a letter",
            quoted(name)
        );
        let look = name.to_ascii_lowercase().replace(|it: char| !it.is_ascii_alphanumeric(), "");
        let look = look.replace(['i', '1'], "l").replace('0', "o");
        require!(looks.insert(look), "the name {name} looks too like that of another address");
        require!(
            address.0 != [0; 20],
            "the address of {name} is zero, so a payment to it would be lost"
        );
        require!(names.insert(*address, name.clone()).is_none(), "{address} has two names");
    }
    Ok(names)
}

fn read_duration(text: &str) -> Result<Millis, String> {
    let millis = duration::parse(text)?.as_millis();
    require!(millis <= MAX_WINDOW_MS.into(), "{} is longer than 366 days", quoted(text));
    Ok(millis as Millis)
}
