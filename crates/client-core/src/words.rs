//! Configurations and their changes, in words. Names and keys are plain ASCII, so none of it needs escaping.

use quorate_crypto::PublicKey;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{
    Choice, Clause, Clearance, Config, Epoch, Id, Member, Millis, Name, ReportedKey, Rule, Suspect,
    Weight,
};
use std::collections::BTreeSet;
use std::fmt::Display;
use std::time::Duration;

const DAY_MS: Millis = 86_400_000;

/// A mark, a subject and a detail.
pub type Row = [String; 3];

/// Enough of an id that two in one committee do not share them by chance.
pub const SHOWN_DIGITS: usize = 12;

/// The digits of an id that people are shown.
pub fn short(id: Id) -> String {
    format!("{id:.SHOWN_DIGITS$}")
}

/// Such as `node 3` or `nodes 0,1,5-9`, which the fleet's commands also read.
pub fn numbered(noun: &str, numbers: &[u32]) -> String {
    format!("{noun}{} {}", if numbers.len() == 1 { "" } else { "s" }, ranges(numbers))
}

/// Such as `0,1,5-9`, of numbers that are in order.
pub fn ranges(numbers: &[u32]) -> String {
    let run = |run: &[u32]| match run {
        [first, _, .., last] => format!("{first}-{last}"),
        _ => list(run).replace(' ', ""),
    };
    let runs: Vec<_> = numbers.chunk_by(|a, b| b.checked_sub(*a) == Some(1)).map(run).collect();
    runs.join(",")
}

/// The name that a key has in the first of `epochs` that holds it. If another of them gives that
/// name to another key, this says which of the two it is.
pub fn holder<'a>(key: &PublicKey, epochs: impl IntoIterator<Item = &'a Epoch>) -> String {
    let epochs: Vec<_> = epochs.into_iter().collect();
    let Some((own, name)) = epochs.iter().find_map(|it| Some((it, it.name_of(key)?))) else {
        return key.to_string();
    };
    let is_namesake = |other: (Name, &PublicKey)| other.0 == name && other.1 != key;
    match epochs.iter().find(|epoch| epoch.config().holders().any(is_namesake)) {
        Some(other) if other.number() > own.number() => format!("{name} (old key)"),
        Some(_) => format!("{name} (new key)"),
        None => name.to_string(),
    }
}

/// What must follow an outcome, lest it be taken for more than it is.
pub fn caveat(outcome: Outcome) -> &'static str {
    match outcome {
        Outcome::Interrupted => {
            "; it has ended, but most of its shard restarted while it was open, so the service cannot vouch for how"
        }
        Outcome::Unrecognized => "; it has ended in a way that needs a newer release of quorate",
        _ => "",
    }
}

const MAY_BE_PAID: &str =
    " It may have been paid before, so find that out before you pay it again.";

/// Where a decision stands, in whole sentences. Only its outcome says whether a stop has ended it, so take
/// `stopper` from the method of that name.
pub fn standing(outcome: Outcome, stopper: Option<Name>, clearance: Option<Clearance>) -> String {
    match (outcome, stopper) {
        _ if clearance.is_some_and(|it| it != Clearance::Clear) => {
            "It is approved, but HELD.".into()
        }
        (_, Some(name)) => {
            format!("It is stopped by {name}, and no decision can have its reference again.")
        }
        (Outcome::Interrupted, _) => format!("It is {outcome}{}.{MAY_BE_PAID}", caveat(outcome)),
        _ => format!("It is {outcome}{}.", caveat(outcome)),
    }
}

/// The console does not load this crate, so it has a copy of the words.
#[test]
fn the_console_gives_the_same_advice() {
    assert!(include_str!("../../server/console/decision.js").contains(&format!("{MAY_BE_PAID:?}")));
}

/// Who says that which key is stolen.
pub fn report(reported: &ReportedKey, live: &Epoch) -> String {
    if reported.key == Suspect::LOST {
        return "REPORTS MAY BE LOST with part of the history, as in a restore. Ask the members which keys \
            were stolen. A thaw must then revoke those, and pass `--pardon lost`"
            .into();
    }
    let mut by = Vec::from_iter(&reported.by);
    by.extend(reported.implied_by.iter().filter(|it| !reported.by.contains(it)));
    let mut by = Vec::from_iter(by.into_iter().map(|key| holder(key, [live])));
    by.sort();
    let whose = suspect(&reported.key, live.config());
    if by.is_empty() {
        return format!(
            "{whose} is held as stolen, since a quorum approved its revocation: {}",
            reported.key
        );
    }
    format!("{whose} is reported as stolen by {}: {}", list(by), reported.key)
}

/// Joined by commas, or `none`.
pub fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "none".into() } else { items.join(", ") }
}

/// Such as `1 key` or `2 keys`.
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// Exactly, and in no unit above a day, since months and years have no one length.
pub fn life(ms: Millis) -> String {
    let rest = quorate_protocol::duration::show(Duration::from_millis(ms % DAY_MS));
    let days = count((ms / DAY_MS) as usize, "day").replace(' ', "");
    match ms {
        ..DAY_MS => rest,
        _ if ms.is_multiple_of(DAY_MS) => days,
        _ => format!("{days} {rest}"),
    }
}

/// A reported or pardoned key, by its holder's name if `config` seats it.
pub fn suspect(suspect: &Suspect, config: &Config) -> String {
    if *suspect == Suspect::LOST {
        return "any key whose report was lost".into();
    }
    let seat = config.holders().find(|(_, key)| suspect.is(key));
    seat.map_or("a key with no seat".into(), |(name, _)| format!("{name}'s key"))
}

fn role(member: &Member, config: &Config) -> String {
    match (member.weight, member.may_open) {
        (0, may_open) if config.clauses().all(|it| !it.members.contains(&member.name)) => {
            match (may_open, config.stoppers.contains(&member.name)) {
                (true, true) => "opens and stops only".into(),
                (false, true) => "stops only".into(),
                (_, false) => "opens only".into(),
            }
        }
        (weight, true) => format!("weight {weight}"),
        (weight, false) => format!("weight {weight}, cannot open"),
    }
}

/// The name, role and key of each member and guardian.
pub fn seats(config: &Config) -> Vec<(Name, String, PublicKey)> {
    let guardians = config.guardians().iter().map(|it| (it.name, "guardian".into(), it.key));
    config.members.iter().map(|it| (it.name, role(it, config), it.key)).chain(guardians).collect()
}

/// What a decision needs.
pub fn quorum(config: &Config) -> String {
    match config.rules.len() {
        0 => format!("{} of {}", config.threshold, config.total_weight()),
        _ => format!(
            "rule {}",
            Vec::from_iter(config.rules.iter().map(|it| it.name.as_str())).join(" or ")
        ),
    }
}

/// One of the [`facts`].
pub fn rule(name: Name, config: &Config) -> (&'static str, String) {
    let found = config.rules.iter().find(|rule| rule.name == name);
    ("rule", format!("{name}: {}", found.map_or("no such rule now".into(), Rule::condition)))
}

/// All that it says besides who has a seat, as labels and values.
pub fn facts(config: &Config) -> Vec<(&'static str, String)> {
    let frozen = if config.frozen { ", but it is FROZEN and opens none" } else { "" };
    let is_weak = config.rotation_threshold <= config.weight_of_a_faction();
    let weak = if is_weak { "; WARNING: one clause can rotate another away" } else { "" };
    let rules = [
        (
            "decisions",
            format!("need {}, within {}{frozen}", quorum(config), life(config.max_life_ms)),
        ),
        (
            "rotations",
            format!("need {} of {}{weak}", config.rotation_threshold, config.total_weight()),
        ),
        ("survives", resilience(config)),
    ];
    let revoked =
        config.has_revoked_any().then(|| ("revoked", count(config.revoked_keys().count(), "key")));
    let stop = config.stop_threshold.map(|it| ("stops", format!("at reports of weight {it}")));
    let named = config.rules.iter().map(|it| rule(it.name, config));
    let policy = config.policy.map(|it| ("policy", it.to_string()));
    let stoppers = (!config.stoppers.is_empty()).then(|| ("stoppers", list(&config.stoppers)));
    named
        .chain(policy)
        .chain(stoppers)
        .chain(rules)
        .chain(stop)
        .chain(safeguards(config))
        .chain(revoked)
        .collect()
}

fn safeguards(config: &Config) -> Vec<(&'static str, String)> {
    let Some(safeguards) = &config.safeguards else { return Vec::new() };
    let (delay_ms, veto) = (safeguards.rotation_delay_ms, safeguards.veto_threshold);
    let lock =
        (delay_ms > 0).then(|| ("time lock", format!("{}, except for a freeze", life(delay_ms))));
    let recovery = safeguards.recovery.as_ref().map(|it| {
        let guardians = count(it.guardians.len(), "guardian");
        (
            "recovery",
            format!("needs {} of {guardians}, and waits {}", it.threshold, life(it.delay_ms)),
        )
    });
    let mut veto_rule = format!("needs {veto} of {}", config.total_weight());
    if veto < config.default_veto_threshold() {
        veto_rule += "; WARNING: one stolen key can veto its own removal";
    }
    if delay_ms > 0 && !can_minority_veto(config, veto) {
        veto_rule += "; WARNING: the members whom a majority outvotes are too few to veto";
    }
    lock.into_iter().chain(recovery).chain([("veto", veto_rule)]).collect()
}

/// Whether some members have the weight `veto` while the rest can rotate, or nobody can be outvoted.
/// It tries the lightest members and the heaviest, so with odd weights it may wrongly say no.
fn can_minority_veto(config: &Config, veto: Weight) -> bool {
    let spare = config.total_weight() - config.rotation_threshold;
    let mut weights: Vec<_> = config.members.iter().map(|it| Weight::from(it.weight)).collect();
    weights.sort_unstable();
    let add = |sum, weight: &Weight| if sum + weight <= spare { sum + weight } else { sum };
    let outvoted = weights.iter().fold(0, add).max(weights.iter().rev().fold(0, add));
    outvoted == 0 || outvoted >= veto
}

/// How many keys can be lost, whichever they are, before `needed` is out of reach.
pub fn losses_survived(config: &Config, needed: Weight) -> usize {
    let mut weights: Vec<_> = config.members.iter().map(|it| Weight::from(it.weight)).collect();
    weights.sort_unstable_by(|a, b| b.cmp(a));
    let left = weights.iter().scan(config.total_weight(), |left, weight| {
        *left -= weight;
        Some(*left)
    });
    left.take_while(|left| *left >= needed).count()
}

fn resilience(config: &Config) -> String {
    let deciding = losses_survived(config, config.threshold);
    match losses_survived(config, config.rotation_threshold) {
        0 if config.recovery().is_some() => {
            "0 lost keys; one loss can leave it to the guardians".into()
        }
        0 => "WARNING: 0 lost keys; one loss can stop it from ever rotating again".into(),
        rotating if !config.rules.is_empty() => resilience_of_rules(config, rotating),
        rotating if rotating == deciding => count(rotating, "lost key"),
        rotating => {
            format!("{} (it could still decide with {deciding} lost)", count(rotating, "lost key"))
        }
    }
}

/// Weights do not count under a rule, so it can be stopped by fewer losses than the `rotating` that
/// rotations survive.
fn resilience_of_rules(config: &Config, rotating: usize) -> String {
    let may_open = |name: &Name| config.members.iter().any(|it| it.name == *name && it.may_open);
    let spare = |it: &Clause| {
        let opener = it.except_opener && it.members.iter().any(may_open);
        it.members.len() - usize::from(it.need) - usize::from(opener)
    };
    let Some(least) = config.clauses().map(spare).min().filter(|it| *it < rotating) else {
        return count(rotating, "lost key");
    };
    let weakest = config.rules.iter().filter(|it| it.clauses.iter().any(|it| spare(it) == least));
    let stopped = match &Vec::from_iter(weakest.map(|it| it.name))[..] {
        [one] => format!("the rule {one}"),
        many => format!("the rules {}", list(many)),
    };
    let (survived, lost) = (count(rotating, "lost key"), count(least + 1, "lost key"));
    format!("{survived} for rotations, but {lost} can stop {stopped}")
}

/// Every difference between two configurations, as a mark, a subject and a detail.
pub fn changes(old: &Config, new: &Config) -> Vec<Row> {
    let mut rows = Vec::new();
    let mut row = |mark: &str, what: &dyn Display, detail| {
        rows.push([mark.into(), what.to_string(), detail]);
    };
    let (before, after) = (seats(old), seats(new));
    for (name, _, key) in before.iter().filter(|was| after.iter().all(|is| is.0 != was.0)) {
        row("-", name, key.to_string());
    }
    for (name, role, key) in &after {
        let Some((_, old_role, old_key)) = before.iter().find(|was| was.0 == *name) else {
            row("+", name, format!("{key}, {role}"));
            continue;
        };
        if old_key != key {
            row("~", name, format!("new key {key}, in place of {old_key}"));
        }
        if old_role != role {
            row("~", name, format!("{old_role} -> {role}"));
        }
    }
    for rule in old.rules.iter().filter(|was| new.rules.iter().all(|is| is.name != was.name)) {
        row("-", &format!("rule {}", rule.name), rule.condition());
    }
    for rule in new.rules.iter().filter(|is| !old.rules.contains(is)) {
        let what = format!("rule {}", rule.name);
        match old.rules.iter().find(|was| was.name == rule.name) {
            Some(was) => row("~", &what, change_of_rule(was, rule)),
            None => row("+", &what, rule.condition()),
        }
    }
    for (mark, from, to) in [("-", old, new), ("+", new, old)] {
        for name in from.stoppers.iter().filter(|it| !to.stoppers.contains(it)) {
            let can = if mark == "+" { "can" } else { "can no longer" };
            row(mark, &format!("stopper {name}"), format!("{can} stop any open decision"));
        }
    }
    match (old.policy, new.policy) {
        (None, Some(is)) => row("+", &"policy", is.to_string()),
        (Some(was), Some(is)) if was != is => {
            row("~", &"policy", format!("{was:.SHOWN_DIGITS$} -> {is:.SHOWN_DIGITS$}"))
        }
        (Some(was), None) => {
            row("!", &"END the policy", format!("{was}; a gate then pays nothing"))
        }
        _ => {}
    }
    for key in new.revoked.difference(&old.revoked) {
        let holder = before.iter().find(|was| was.2.identity() == key.identity());
        let whose = holder.map_or("a key with no seat".into(), |was| format!("{}'s key", was.0));
        row("!", &format!("revoke {whose}"), format!("{key}; what rests on it is held for good"));
    }
    if let (None, Some(reported)) = (&old.reported, &new.reported) {
        let what = format!("{} is reported", suspect(&reported.key.into(), old));
        row("!", &what, reported.key.to_string());
    }
    for key in new.pardon.iter().filter(|_| new.pardon != old.pardon).flat_map(|it| &it.keys) {
        let what = format!("PARDON {}", suspect(key, old));
        row("!", &what, format!("{key}; it was not stolen, so what it signed may be paid"));
    }
    let settings = |config: &Config| {
        let (safeguards, recovery) = (config.safeguards.as_ref(), config.recovery());
        let or_none = |value: Option<String>| value.unwrap_or("none".into());
        [
            ("threshold", or_none(config.rules.is_empty().then(|| config.threshold.to_string()))),
            ("rotation threshold", config.rotation_threshold.to_string()),
            ("stop threshold", config.stop_threshold.map_or("default".into(), |it| it.to_string())),
            ("longest life", life(config.max_life_ms)),
            ("frozen", config.frozen.to_string()),
            (
                "rotation delay",
                or_none(safeguards.map(|it| it.rotation_delay_ms).filter(|ms| *ms > 0).map(life)),
            ),
            ("veto threshold", or_none(safeguards.map(|it| it.veto_threshold.to_string()))),
            ("recovery threshold", or_none(recovery.map(|it| it.threshold.to_string()))),
            ("recovery delay", or_none(recovery.map(|it| life(it.delay_ms)))),
        ]
    };
    for ((what, was), (_, is)) in settings(old).into_iter().zip(settings(new)) {
        if was != is {
            row("~", &what, format!("{was} -> {is}"));
        }
    }
    rows
}

/// The changes on one line, without their keys.
pub fn change_summary(old: &Config, new: &Config) -> String {
    let brief = |[mark, what, detail]: Row| match mark.as_str() {
        "~" if detail.starts_with("new key") => format!("{what} new key"),
        "~" => format!("{what} {detail}"),
        "!" => what,
        _ => mark + &what,
    };
    let changes = changes(old, new);
    if changes.is_empty() { "no change".into() } else { list(changes.into_iter().map(brief)) }
}

/// What a vote does.
pub fn verb(choice: Choice) -> &'static str {
    match choice {
        Choice::Approve => "approve",
        Choice::Reject => "reject",
        Choice::Withdraw => "withdraw",
        Choice::Veto => "veto",
    }
}

/// If only people come and go, it names just those, so that it reads the same in every committee.
fn change_of_rule(old: &Rule, new: &Rule) -> String {
    let needs =
        |rule: &Rule| Vec::from_iter(rule.clauses.iter().map(|it| (it.need, it.except_opener)));
    if needs(old) != needs(new) {
        return format!("{} -> {}", old.condition(), new.condition());
    }
    let moves = |(nth, (old, new)): (usize, (&Clause, &Clause))| {
        let [was, is] = [old, new].map(|clause| BTreeSet::from_iter(&clause.members));
        let gone = was.difference(&is).map(|name| format!("-{name}"));
        let moves = list(gone.chain(is.difference(&was).map(|name| format!("+{name}"))));
        (was != is).then(|| format!("{moves} in clause {nth}"))
    };
    let moves = Vec::from_iter((1..).zip(old.clauses.iter().zip(&new.clauses)).filter_map(moves));
    if moves.is_empty() { "in another order".into() } else { moves.join("; ") }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_crypto::SecretKey;

    #[test]
    fn the_heaviest_keys_are_assumed_lost_first() {
        let member = |(seat, weight)| Member {
            weight,
            ..Member::voter(
                format!("m{seat}").parse().unwrap(),
                SecretKey::from_seed([seat; 32]).public_key(),
            )
        };
        let config = Config::new((0..).zip([1, 0, 3, 1, 1]).map(member).collect(), 2);
        assert_eq!([1, 2, 3, 4, 6].map(|needed| losses_survived(&config, needed)), [3, 2, 1, 0, 0]);
    }

    #[test]
    fn a_duration_is_exact_and_reads_back() {
        let hour = DAY_MS / 24;
        for (ms, text) in [
            (1500, "1s 500ms"),
            (167 * hour, "6days 23h"),
            (DAY_MS, "1day"),
            (400 * DAY_MS + 1, "400days 1ms"),
        ] {
            assert_eq!((life(ms).as_str(), crate::written::millis(text)), (text, Ok(ms)));
        }
    }
}
