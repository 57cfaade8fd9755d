//! Epochs, changes, payloads and times, in words.

use crate::session::now_ms;
use crate::terminal::{indent, table};
use crate::visible;
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::reply::{Cast, Gap, GapCause, Outcome, ProposalView, Tally};
use quorate_protocol::{Choice, Config, Epoch, Id, JointTally, Member, Millis, Payload, Weight};
use std::fmt::Display;
use std::time::{Duration, SystemTime};
use unicode_width::UnicodeWidthChar;

/// Enough of an id that two in one committee do not share them by chance.
pub const SHOWN_DIGITS: usize = 12;
/// Narrow enough that a terminal does not wrap a payload out from behind its margin.
const PAYLOAD_COLUMNS: usize = 72;
const PREVIEW_COLUMNS: usize = 40;
const DAY_MS: Millis = 86_400_000;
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
    format!("{noun}{} {}", if numbers.len() == 1 { "" } else { "s" }, ranges(numbers))
}

pub fn ranges(numbers: &[u32]) -> String {
    let run = |run: &[u32]| match run {
        [first, _, .., last] => format!("{first}-{last}"),
        _ => list(run).replace(' ', ""),
    };
    let runs: Vec<_> = numbers.chunk_by(|a, b| b.checked_sub(*a) == Some(1)).map(run).collect();
    runs.join(",")
}

pub fn time(at: Millis) -> String {
    humantime::format_rfc3339_seconds(system_time(at)).to_string()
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

/// Exactly, and in no unit above a day, since months and years have no one length.
pub fn life(ms: Millis) -> String {
    let rest = humantime::format_duration(Duration::from_millis(ms % DAY_MS));
    let days = count((ms / DAY_MS) as usize, "day").replace(' ', "");
    match ms {
        ..DAY_MS => rest.to_string(),
        _ if ms.is_multiple_of(DAY_MS) => days,
        _ => format!("{days} {rest}"),
    }
}

/// A time to the millisecond, for one that may be typed back.
pub fn exact_time(at: Millis) -> String {
    humantime::format_rfc3339_millis(system_time(at)).to_string()
}

fn system_time(at: Millis) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(at.min(LATEST_TIME_MS))
}

/// Whether items of that time are known to be gone, as they are not after a mere restart.
pub fn is_certain(gap: &Gap) -> bool {
    gap.cause != GapCause::Restart
}

pub fn gap(gap: &Gap) -> String {
    let (from, until) = (exact_time(gap.from_ms), exact_time(gap.until_ms));
    match gap.cause {
        GapCause::Retention => format!("what opened up to {until} is past the retention"),
        GapCause::Loss => format!("the shard lost data on what opened from {from} to {until}"),
        GapCause::Restart => format!(
            "most of the shard restarted from {from} to {until}, which loses nothing unless most of its disks were rolled back"
        ),
    }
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
        Choice::Veto => "veto",
    }
}

pub fn votes(cast: &[Cast], name: impl Fn(&PublicKey) -> String) -> String {
    list(cast.iter().map(|cast| match cast.choice {
        Choice::Approve => name(&cast.key),
        other => format!("{} ({})", name(&cast.key), verb(other)),
    }))
}

/// The name that a key has in the first of `epochs` that holds it. If another of them gives that
/// name to another key, this says which of the two it is.
pub fn holder<'a>(key: &PublicKey, epochs: impl IntoIterator<Item = &'a Epoch>) -> String {
    let epochs: Vec<_> = epochs.into_iter().collect();
    let Some((own, member)) = epochs.iter().find_map(|it| Some((it, it.member(key)?))) else {
        return key.to_string();
    };
    let is_namesake = |other: &Member| other.name == member.name && other.key != *key;
    match epochs.iter().find(|epoch| epoch.members().iter().any(is_namesake)) {
        Some(other) if other.number() > own.number() => format!("{} (old key)", member.name),
        Some(_) => format!("{} (new key)", member.name),
        None => member.name.to_string(),
    }
}

/// The name that a key had in `then`, which says so if the key has left since.
pub fn past_holder(key: &PublicKey, then: &Epoch, live: &Epoch) -> String {
    match live.member(key) {
        None if live.number() > then.number() => format!("{} (retired key)", holder(key, [then])),
        _ => holder(key, [then]),
    }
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
            row("~", &member.name, format!("new key {}, in place of {}", member.key, was.key));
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
    let count = format!("{approvals} of {threshold} approvals{against}, under epoch {epoch}");
    format!("{outcome}: {count}{}", caveat(*outcome))
}

/// What must follow an outcome, lest it be taken for more than it is.
pub fn caveat(outcome: Outcome) -> &'static str {
    match outcome {
        Outcome::Interrupted => {
            "; it has ended, but most of its shard restarted while it was open, so the service cannot vouch for how"
        }
        _ => "",
    }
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
        ended => format!("{ended}{}", caveat(ended)),
    }
}

/// Every byte of a payload, behind a margin that its own text cannot imitate.
pub fn payload(payload: &Payload) -> String {
    let (form, text) = match str::from_utf8(&payload.0) {
        Ok(text) => ("text", text.into()),
        Err(_) => ("hex", hex::encode(&payload.0)),
    };
    let size = count(payload.0.len(), "byte");
    let mut shown = format!("Payload ({size}, as {form}, SHA-256 {}):\n", Hash::of(&payload.0));
    // No line follows the last break to show it, so it stays in the text as an escape.
    let (lines, last_break) = text.split_at(text.strip_suffix('\n').unwrap_or(&text).len());
    let mut lines = lines.split('\n').peekable();
    while let Some(line) = lines.next() {
        let line = line.to_owned() + if lines.peek().is_none() { last_break } else { "" };
        let margins = std::iter::once('|').chain(std::iter::repeat(':'));
        for (margin, row) in margins.zip(wrap(&line, PAYLOAD_COLUMNS)) {
            shown += &format!("  {margin} {row}\n");
        }
    }
    shown
}

/// At least one row. Spaces at the end of `line` are shown as escapes.
fn wrap(line: &str, columns: usize) -> Vec<String> {
    let words = line.trim_end_matches(' ');
    let spaces = std::iter::repeat_n("\\u{20}".into(), line.len() - words.len());
    let (mut rows, mut row, mut used) = (Vec::new(), String::new(), 0);
    for piece in visible::pieces(words, |_| false).chain(spaces) {
        // The most that a terminal may give it: not all of them join emoji or draw Greek narrow.
        let width: usize = piece.chars().filter_map(UnicodeWidthChar::width_cjk).sum();
        if used + width > columns && used > 0 {
            // A space that ended a row could not be seen, so it starts the next.
            let carried =
                if row.ends_with(' ') && !row.trim().is_empty() { row.pop() } else { None };
            rows.push(std::mem::replace(&mut row, String::from_iter(carried)));
            used = row.len();
        }
        used += width;
        row += &piece;
    }
    rows.push(row);
    rows
}

/// The start of a payload, on one line.
pub fn preview(payload: &Payload) -> String {
    let Ok(text) = str::from_utf8(&payload.0) else {
        return format!("({} of binary)", count(payload.0.len(), "byte"));
    };
    let start = &text[..text.floor_char_boundary(16 * PREVIEW_COLUMNS)];
    let mut rows = wrap(start, PREVIEW_COLUMNS);
    let is_cut = rows.len() > 1 || start.len() < text.len();
    rows.swap_remove(0) + if is_cut { "..." } else { "" }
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
            assert_eq!((life(ms).as_str(), crate::edits::millis(text)), (text, Ok(ms)));
        }
    }

    #[test]
    fn blanks_at_the_end_of_a_line_are_seen() {
        let rows = |text: &'static str| {
            let shown = payload(&Payload(text.into()));
            shown.lines().skip(1).collect::<Vec<_>>().join("\n")
        };
        assert_eq!(rows("pay \nnow\n"), "  | pay\\u{20}\n  | now\\n");
        assert_eq!(rows("pay\nnow"), "  | pay\n  | now");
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
