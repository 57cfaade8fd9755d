//! What a rotation changes, in the same words for the command line and the page.

use quorate_crypto::PublicKey;
use quorate_protocol::{Config, Member, Millis, Name, Suspect};
use std::fmt::Display;

/// Exactly, and in no unit above a day, since months and years have no one length.
pub fn life(mut ms: Millis) -> String {
    let mut parts = Vec::new();
    for (unit, size) in
        [("day", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)]
    {
        let plural = if unit == "day" && ms / size > 1 { "s" } else { "" };
        parts.extend((ms >= size).then(|| format!("{}{unit}{plural}", ms / size)));
        ms %= size;
    }
    if parts.is_empty() { "0s".into() } else { parts.join(" ") }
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
        (0, _) if config.clauses().all(|it| !it.members.contains(&member.name)) => {
            "opens only".into()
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

/// Every difference between two configurations, as a mark, a subject and a detail.
pub fn changes(old: &Config, new: &Config) -> Vec<[String; 3]> {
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
            Some(was) => row("~", &what, format!("{} -> {}", was.condition(), rule.condition())),
            None => row("+", &what, rule.condition()),
        }
    }
    for key in new.revoked.difference(&old.revoked) {
        let holder = before.iter().find(|was| was.2 == *key);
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
