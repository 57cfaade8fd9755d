//! A committee's next configuration, spelled as changes to the live one.

use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::majority::least_majority;
use quorate_protocol::{
    Config, EpochError, Guardian, Member, Millis, Name, RecoveryQuorum, Rule, Safeguards, Weight,
};

const USUAL_RECOVERY_DELAY_MS: Millis = 30 * 24 * 60 * 60 * 1000;

/// What is left out stays as it was. But a rotation, veto or recovery threshold that was at its default follows the default.
#[derive(Debug, Clone, Default, serde::Deserialize, schemars::JsonSchema)]
#[serde(default, deny_unknown_fields)]
#[allow(missing_docs, reason = "the rest set the field of that name")]
pub struct Changes {
    /// New members.
    pub add: Vec<Member>,
    /// New guardians.
    pub guardians: Vec<Guardian>,
    /// Members or guardians who leave. A member leaves its clauses and the stoppers too.
    pub remove: Vec<Name>,
    /// Members or guardians who get a new key.
    pub rekey: Vec<(Name, PublicKey)>,
    /// Keys that are stolen. Each loses any seat.
    pub revoke: Vec<PublicKey>,
    pub weights: Vec<(Name, u16)>,
    pub may_open: Vec<(Name, bool)>,
    /// Each is added, or replaces the rule of its name. The first ends the threshold.
    pub rules: Vec<Rule>,
    /// Rules that end. After the last, `threshold` must be given.
    pub remove_rules: Vec<Name>,
    /// The hash of a new policy's document.
    pub policy: Option<Hash>,
    /// Ends the policy, after which a gate pays nothing.
    pub remove_policy: bool,
    /// Members who may now stop any decision.
    pub stoppers: Vec<Name>,
    /// Members who no longer may.
    pub remove_stoppers: Vec<Name>,
    pub threshold: Option<Weight>,
    pub rotation_threshold: Option<Weight>,
    /// `Some(None)` goes back to the default.
    pub stop_threshold: Option<Option<Weight>>,
    pub max_life_ms: Option<Millis>,
    pub frozen: Option<bool>,
    /// Zero ends the time lock.
    pub rotation_delay_ms: Option<Millis>,
    pub veto_threshold: Option<Weight>,
    pub recovery_threshold: Option<Weight>,
    pub recovery_delay_ms: Option<Millis>,
}

/// Why some changes cannot be made.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum ChangeError {
    #[error("{name} is not a member; the members are {members}")]
    NoSuchMember { name: Name, members: String },
    #[error("a recovery threshold or delay needs a guardian")]
    NoGuardian,
    #[error("there is no rule named {0}")]
    NoSuchRule(Name),
    #[error("{0} is not a stopper")]
    NoSuchStopper(Name),
    #[error(
        "no rotation threshold is safe for these rules: either one clause can rotate another away, or one member can block their own removal. Give weight to more members outside the heaviest clause, or choose the rotation threshold yourself"
    )]
    NoSafeRotation,
    #[error(transparent)]
    Epoch(#[from] EpochError),
}

impl Changes {
    /// The result is not yet checked: only the finished change is judged, when it becomes an epoch.
    pub fn apply(&self, before: &Config) -> Result<Config, ChangeError> {
        let (mut config, mut guardians) = (before.clone(), before.guardians().to_vec());
        for name in &self.remove {
            if guardians.extract_if(.., |it| it.name == *name).count() == 0 {
                member(&mut config, *name)?;
                config.members.retain(|member| member.name != *name);
            }
        }
        config.members.extend_from_slice(&self.add);
        for (name, key) in &self.rekey {
            match guardians.iter_mut().find(|it| it.name == *name) {
                Some(guardian) => guardian.key = *key,
                None => member(&mut config, *name)?.key = *key,
            }
        }
        for key in &self.revoke {
            config.members.retain(|member| member.key != *key);
            guardians.retain(|guardian| guardian.key != *key);
            config.revoke(*key);
        }
        guardians.extend_from_slice(&self.guardians);
        for (name, weight) in &self.weights {
            member(&mut config, *name)?.weight = *weight;
        }
        for (name, may_open) in &self.may_open {
            member(&mut config, *name)?.may_open = *may_open;
        }
        self.change_rules(&mut config)?;
        self.change_stoppers(&mut config)?;
        config.policy = self.policy.or(config.policy.filter(|_| !self.remove_policy));
        let kept = if config.rules.is_empty() { config.threshold } else { 0 };
        config.threshold = self.threshold.unwrap_or(kept);
        config.max_life_ms = self.max_life_ms.unwrap_or(config.max_life_ms);
        config.frozen = self.frozen.unwrap_or(config.frozen);
        config.rotation_threshold = match self.rotation_threshold {
            Some(chosen) => chosen,
            None => following_rotation_threshold(before, &config)?,
        };
        // Otherwise a chosen one could stand in the way of a removal.
        let kept = before.stop_threshold.map(|it| it.min(config.rotation_threshold));
        config.stop_threshold = self.stop_threshold.unwrap_or(kept);
        config.safeguards = self.safeguards(before, &config, guardians)?;
        Ok(config)
    }

    fn change_stoppers(&self, config: &mut Config) -> Result<(), ChangeError> {
        for name in &self.remove_stoppers {
            let removed = config.stoppers.extract_if(.., |it| it == name).next();
            removed.ok_or(ChangeError::NoSuchStopper(*name))?;
        }
        config.stoppers.retain(|name| config.members.iter().any(|it| it.name == *name));
        for name in &self.stoppers {
            member(config, *name)?;
            config.stoppers.extend(Some(*name).filter(|it| !config.stoppers.contains(it)));
        }
        Ok(())
    }

    fn change_rules(&self, config: &mut Config) -> Result<(), ChangeError> {
        let Config { members, rules, .. } = config;
        for name in &self.remove_rules {
            let removed = rules.extract_if(.., |rule| rule.name == *name).next();
            removed.ok_or(ChangeError::NoSuchRule(*name))?;
        }
        for clause in rules.iter_mut().flat_map(|rule| &mut rule.clauses) {
            clause.members.retain(|name| members.iter().any(|it| it.name == *name));
        }
        for (nth, rule) in self.rules.iter().enumerate() {
            // A name that is given twice stays twice, so that the epoch is refused.
            let is_first = self.rules[..nth].iter().all(|it| it.name != rule.name);
            match rules.iter_mut().find(|it| it.name == rule.name && is_first) {
                Some(old) => *old = rule.clone(),
                None => rules.insert(rules.partition_point(|it| it.name < rule.name), rule.clone()),
            }
        }
        Ok(())
    }

    fn safeguards(
        &self,
        before: &Config,
        config: &Config,
        guardians: Vec<Guardian>,
    ) -> Result<Option<Safeguards>, ChangeError> {
        let majority = |guardians: &[Guardian]| least_majority(guardians.len() as Weight);
        let (old, old_recovery) = (before.safeguards.as_ref(), before.recovery());
        let rotation_delay_ms =
            self.rotation_delay_ms.or(old.map(|it| it.rotation_delay_ms)).unwrap_or(0);
        let chosen = old_recovery.filter(|it| it.threshold != majority(&it.guardians));
        let threshold = self.recovery_threshold.or(chosen.map(|it| it.threshold));
        let delay_ms = self.recovery_delay_ms.or(old_recovery.map(|it| it.delay_ms));
        let recovery = (!guardians.is_empty()).then(|| RecoveryQuorum {
            threshold: threshold.unwrap_or(majority(&guardians)),
            delay_ms: delay_ms.unwrap_or(USUAL_RECOVERY_DELAY_MS.max(rotation_delay_ms)),
            guardians,
        });
        if recovery.is_none()
            && (self.recovery_threshold.is_some() || self.recovery_delay_ms.is_some())
        {
            return Err(ChangeError::NoGuardian);
        }
        if rotation_delay_ms == 0 && recovery.is_none() && self.veto_threshold.is_none() {
            return Ok(None);
        }
        let chosen =
            old.map(|it| it.veto_threshold).filter(|it| *it != before.default_veto_threshold());
        let veto_threshold =
            self.veto_threshold.or(chosen).unwrap_or(config.default_veto_threshold());
        Ok(Some(Safeguards { rotation_delay_ms, veto_threshold, recovery }))
    }
}

/// One that was chosen stays. But if it was above the default of rules, it does not fall below that unseen.
fn following_rotation_threshold(before: &Config, next: &Config) -> Result<Weight, ChangeError> {
    let (was, old_default) = (before.rotation_threshold, before.default_rotation_threshold());
    let default = || {
        next.check_rules().map_err(EpochError::from)?;
        next.default_rotation_threshold().ok_or(ChangeError::NoSafeRotation)
    };
    match old_default {
        Some(old) if was == old => default(),
        Some(old) if was > old && !next.rules.is_empty() => Ok(was.max(default()?)),
        _ => Ok(was),
    }
}

fn member(config: &mut Config, name: Name) -> Result<&mut Member, ChangeError> {
    match config.members.iter().position(|member| member.name == name) {
        Some(seat) => Ok(&mut config.members[seat]),
        None => {
            let names = Vec::from_iter(config.members.iter().map(|member| member.name.as_str()));
            Err(ChangeError::NoSuchMember { name, members: names.join(", ") })
        }
    }
}
