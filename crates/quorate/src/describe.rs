//! Epochs, changes, payloads and times, in words.

use crate::session::now_ms;
use crate::terminal::{escape, indent, table};
use quorate_crypto::{Hash, PublicKey};
use quorate_rules::reply::{Cast, Outcome, ProposalView, Tally};
use quorate_rules::{Choice, Config, Epoch, Id, JointTally, Member, Millis, Payload, Weight};
use std::fmt::Display;
use std::time::{Duration, SystemTime};

/// Enough of an id that two in one committee do not share them by chance.
pub const SHOWN_DIGITS: usize = 12;
/// Narrow enough that a terminal does not wrap a payload out from behind its margin.
const PAYLOAD_COLUMNS: usize = 72;
const PREVIEW_CHARS: usize = 40;
/// The last moment of the year 9999.
const LATEST_TIME_MS: Millis = 253_402_300_799_999;

pub fn short(id: Id) -> String {
    format!("{id:.SHOWN_DIGITS$}")
}

pub fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "none".into() } else { items.join(", ") }
}

pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// Such as `node 3` or `nodes 0,1,5-9`, which the fleet's commands also read.
pub fn numbered(noun: &str, numbers: &[u32]) -> String {
    let run = |run: &[u32]| match run {
        [first, _, .., last] => format!("{first}-{last}"),
        _ => list(run).replace(' ', ""),
    };
    let runs: Vec<_> = numbers.chunk_by(|a, b| b.checked_sub(*a) == Some(1)).map(run).collect();
    format!("{noun}{} {}", if numbers.len() == 1 { "" } else { "s" }, runs.join(","))
}

pub fn time(at: Millis) -> String {
    let at = SystemTime::UNIX_EPOCH + Duration::from_millis(at.min(LATEST_TIME_MS));
    humantime::format_rfc3339_seconds(at).to_string()
}

/// Such as `in 3h` or `5m ago`.
pub fn from_now(at: Millis) -> String {
    let now = now_ms();
    let seconds = at.abs_diff(now) / 1000;
    let (size, unit) = [(86_400, "d"), (3600, "h"), (60, "m")]
        .into_iter()
        .find(|(size, _)| seconds >= 2 * size)
        .unwrap_or((1, "s"));
    let span = format!("{}{unit}", (seconds + size / 2) / size);
    if at > now { format!("in {span}") } else { format!("{span} ago") }
}

pub fn moment(at: Millis) -> String {
    format!("{} ({})", time(at), from_now(at))
}

pub fn life(ms: Millis) -> String {
    humantime::format_duration(Duration::from_millis(ms)).to_string()
}

/// Aligned pairs of a label and a value.
pub fn fields<'a>(pairs: impl IntoIterator<Item = (&'a str, String)>) -> String {
    indent(&table(pairs.into_iter().map(|(label, value)| [label.into(), value])))
}

pub fn verb(choice: Choice) -> &'static str {
    match choice {
        Choice::Approve => "approve",
        Choice::Reject => "reject",
        Choice::Withdraw => "withdraw",
    }
}

pub fn votes(cast: &[Cast]) -> String {
    list(cast.iter().map(|cast| match cast.choice {
        Choice::Approve => cast.voter.to_string(),
        other => format!("{} ({})", cast.voter, verb(other)),
    }))
}

/// The name that a key has in the first of `epochs` that holds it.
pub fn holder<'a>(key: &PublicKey, epochs: impl IntoIterator<Item = &'a Epoch>) -> String {
    let member = epochs.into_iter().find_map(|epoch| epoch.member(key));
    member.map_or_else(|| key.to_string(), |member| member.name.to_string())
}

fn role(member: &Member) -> String {
    match (member.weight, member.may_open) {
        (0, _) => "opens only".into(),
        (weight, true) => format!("weight {weight}"),
        (weight, false) => format!("weight {weight}, cannot open"),
    }
}

pub fn quorum(config: &Config) -> String {
    format!("{} of {}", config.threshold, config.total_weight())
}

pub fn epoch(epoch: &Epoch) -> String {
    let config = epoch.config();
    let members =
        config.members.iter().map(|it| [it.name.to_string(), role(it), it.key.to_string()]);
    let frozen = if config.frozen { ", but it is FROZEN and opens none" } else { "" };
    let rules = fields([
        (
            "decisions",
            format!("need {}, within {}{frozen}", quorum(config), life(config.max_life_ms)),
        ),
        ("rotations", format!("need {} of {}", config.rotation_threshold, config.total_weight())),
        ("survives", resilience(config)),
    ]);
    indent(&table(members)) + &rules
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
        0 => "WARNING: 0 lost keys; one loss can stop it from ever rotating again".into(),
        rotating if rotating == deciding => count(rotating, "lost key"),
        rotating => {
            format!("{} (it could still decide with {deciding} lost)", count(rotating, "lost key"))
        }
    }
}

/// Every difference between two configurations, as a mark, a subject and a detail.
pub fn changes(old: &Config, new: &Config) -> Vec<[String; 3]> {
    let mut rows = Vec::new();
    let mut row = |mark: &str, what: &dyn Display, detail| {
        rows.push([mark.into(), what.to_string(), detail]);
    };
    let namesake = |config: &'_ Config, of: &Member| {
        config.members.iter().find(|it| it.name == of.name).cloned()
    };
    for gone in old.members.iter().filter(|member| namesake(new, member).is_none()) {
        row("-", &gone.name, gone.key.to_string());
    }
    for member in &new.members {
        let Some(was) = namesake(old, member) else {
            row("+", &member.name, format!("{}, {}", member.key, role(member)));
            continue;
        };
        if was.key != member.key {
            row("~", &member.name, format!("new key {}", member.key));
        }
        if role(&was) != role(member) {
            row("~", &member.name, format!("{} -> {}", role(&was), role(member)));
        }
    }
    let settings = |config: &Config| {
        [
            ("threshold", config.threshold.to_string()),
            ("rotation threshold", config.rotation_threshold.to_string()),
            ("longest life", life(config.max_life_ms)),
            ("frozen", config.frozen.to_string()),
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
    let brief = |[mark, what, detail]: [String; 3]| match mark.as_str() {
        "~" if detail.starts_with("new key") => format!("{what} new key"),
        "~" => format!("{what} {detail}"),
        _ => mark + &what,
    };
    let changes = changes(old, new);
    if changes.is_empty() { "no change".into() } else { list(changes.into_iter().map(brief)) }
}

/// The changes, and then the whole of the epoch that results.
pub fn rotation(old: &Epoch, new: &Epoch) -> String {
    let changes = changes(old.config(), new.config());
    let changes = if changes.is_empty() { "no change".into() } else { table(changes) };
    format!("Changes:\n{}Epoch {} would be:\n{}", indent(&changes), new.number(), epoch(new))
}

pub fn tally(tally: &Tally) -> String {
    let Tally { epoch, outcome, approvals, rejections, threshold } = tally;
    let against = if *rejections > 0 { format!(", {rejections} against") } else { String::new() };
    format!("{outcome}: {approvals} of {threshold} approvals{against}, under epoch {epoch}")
}

pub fn joint_tally(tally: &JointTally) -> String {
    let JointTally { old_weight, old_needed, new_weight, new_needed, consents_missing } = tally;
    let missing = match consents_missing {
        0 => String::new(),
        missing => format!(", {} missing", count(*missing as usize, "consent")),
    };
    format!(
        "old epoch {old_weight} of {old_needed}, new epoch {new_weight} of {new_needed}{missing}"
    )
}

pub fn standing(view: &ProposalView) -> String {
    let number = view.proposal.body.next.number();
    match view.outcome {
        Outcome::Open => format!("open: {}", joint_tally(&view.tally)),
        Outcome::Executed => format!("executed as epoch {number}"),
        Outcome::Stale => format!("stale: another proposal became epoch {number}"),
        ended => ended.to_string(),
    }
}

/// Every byte of a payload, behind a margin that its own text cannot imitate.
pub fn payload(payload: &Payload) -> String {
    let (form, text) = match str::from_utf8(&payload.0) {
        Ok(text) => ("text", escape(text, |c| c == '\n')),
        Err(_) => ("hex", hex::encode(&payload.0)),
    };
    let size = count(payload.0.len(), "byte");
    let mut shown = format!("Payload ({size}, as {form}, SHA-256 {}):\n", Hash::of(&payload.0));
    for line in text.split_terminator('\n') {
        let (mut margin, mut rest) = ('|', line);
        loop {
            // A character outside ASCII may be two columns wide.
            let mut columns = 0;
            let full = rest.char_indices().find(|(_, c)| {
                columns += if c.is_ascii() { 1 } else { 2 };
                columns > PAYLOAD_COLUMNS
            });
            let (row, more) = rest.split_at(full.map_or(rest.len(), |(at, _)| at));
            shown += &format!("  {margin} {row}\n");
            if more.is_empty() {
                break;
            }
            (margin, rest) = (':', more);
        }
    }
    shown
}

/// The start of a payload, on one line.
pub fn preview(payload: &Payload) -> String {
    let Ok(text) = str::from_utf8(&payload.0) else {
        return format!("({} of binary)", count(payload.0.len(), "byte"));
    };
    match text.char_indices().nth(PREVIEW_CHARS) {
        Some((at, _)) => escape(&text[..at], |_| false) + "...",
        None => escape(text, |_| false),
    }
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
    fn a_payload_stays_behind_its_margin() {
        let text = format!("pay 1\r\u{1b}[1A\\n\nSign? [y/N]\n\n{}", "界".repeat(40));
        let shown = payload(&Payload(text.into()));
        let rows: Vec<_> = shown.lines().skip(1).collect();
        assert_eq!(rows[..3], ["  | pay 1\\r\\u{1b}[1A\\\\n", "  | Sign? [y/N]", "  | "]);
        assert_eq!(
            rows[3..],
            [format!("  | {}", "界".repeat(36)), format!("  : {}", "界".repeat(4))]
        );
    }
}
