//! Epochs, changes, payloads and times, in words.

use crate::terminal::{indent, table};
use quorate_client::{Held, Payment, Policies, now_ms, visible, words};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::reply::{Cast, DecisionView, LockView, Outcome, ProposalView, Tally};
use quorate_protocol::{
    Choice, ClauseCount, Config, Epoch, JointTally, Millis, Payload, Succession, Suspect, Terms,
};
use unicode_width::UnicodeWidthChar;

pub use quorate_export::dates::{exact_time, gap, is_certain, time};
pub use words::{
    caveat, change_summary, changes, count, holder, life, list, losses_survived, numbered, quorum,
    ranges, report, rule, short, suspect, verb,
};

pub const UNSEEN: &str =
    "WARNING: this credential's scope hides some committees, and they were NOT searched";

/// Narrow enough that a terminal does not wrap a payload out from behind its margin.
const PAYLOAD_COLUMNS: usize = 72;
const PREVIEW_COLUMNS: usize = 40;

/// Such as `in 3h` or `5min ago`.
pub fn from_now(at: Millis) -> String {
    let now = now_ms();
    let seconds = at.abs_diff(now) / 1000;
    let (size, unit) = [(86_400, "d"), (3600, "h"), (60, "min")]
        .into_iter()
        .find(|(size, _)| seconds >= 2 * size)
        .unwrap_or((1, "s"));
    let span = format!("{}{unit}", (seconds + size / 2) / size);
    if at > now { format!("in {span}") } else { format!("{span} ago") }
}

pub fn moment(at: Millis) -> String {
    format!("{} ({})", time(at), from_now(at))
}

/// Aligned pairs of a label and a value.
pub fn fields<'a>(pairs: impl IntoIterator<Item = (&'a str, String)>) -> String {
    indent(&table(pairs.into_iter().map(|(label, value)| [label.into(), value])))
}

/// One of the [`fields`].
pub fn reference(reference: &quorate_protocol::Reference) -> (&'static str, String) {
    ("reference", visible::escape(reference.as_str(), |_| false))
}

pub fn votes(cast: &[Cast], name: impl Fn(&PublicKey) -> String) -> String {
    list(cast.iter().map(|cast| match cast.choice {
        Choice::Approve => name(&cast.key),
        other => format!("{} ({})", name(&cast.key), verb(other)),
    }))
}

/// The name that a key had in `then`, which says so if the key has left since.
pub fn past_holder(key: &PublicKey, then: &Epoch, live: &Epoch) -> String {
    match live.name_of(key) {
        None if live.has_revoked(key) => format!("{} (revoked key)", holder(key, [then])),
        None if live.number() > then.number() => format!("{} (retired key)", holder(key, [then])),
        _ => holder(key, [then]),
    }
}

/// One of the [`fields`], if a proposal to replace `parent` accuses a key in its nonce.
pub fn accusation(terms: &Terms, parent: &Epoch) -> Option<(&'static str, String)> {
    let whose = suspect(&Suspect::Fingerprint(terms.accused()?), parent.config());
    Some(("accuses", format!("{whose}, so a thaw must revoke or pardon that")))
}

/// One of the [`fields`], unless the clause is met.
pub fn unmet(clause: ClauseCount) -> Option<(&'static str, String)> {
    let lacks = usize::from(clause.need).saturating_sub(clause.approved.len());
    (lacks > 0).then(|| ("needs", format!("{lacks} more of {}", list(clause.waiting))))
}

pub fn approvals(view: &DecisionView) -> String {
    let rule = view.rule.map(|name| format!(" as {name}")).unwrap_or_default();
    format!("{} of {}{rule}", view.tally.approvals, view.tally.threshold)
}

pub fn epoch(epoch: &Epoch) -> String {
    let seats = words::seats(epoch.config()).into_iter();
    let members = seats.map(|(name, role, key)| [name.to_string(), role, key.to_string()]);
    indent(&table(members)) + &fields(words::facts(epoch.config()))
}

/// What follows the approval of a proposal, if anything does. `approved_ms` is when its wait began.
pub fn wait(succession: Succession<'_>, approved_ms: Option<Millis>) -> String {
    let Some(delay_ms) = succession.delay_ms() else { return String::new() };
    let kind = if succession.is_recovery() { "This is a RECOVERY by the guardians. " } else { "" };
    let veto = succession.veto_threshold();
    match approved_ms.map(|at| moment(at.saturating_add(delay_ms))) {
        Some(due) => format!(
            "{kind}It is APPROVED, and executes at {due} unless members of weight {veto} veto it.\n"
        ),
        None => format!(
            "{kind}Once approved it waits {}, and members of weight {veto} can veto it.\n",
            life(delay_ms)
        ),
    }
}

/// The changes, and then the whole of the epoch that results.
pub fn rotation(old: &Epoch, new: &Epoch) -> String {
    let changes = changes(old.config(), new.config());
    let changes = if changes.is_empty() { "no change".into() } else { table(changes) };
    format!("Changes:\n{}Epoch {} would be:\n{}", indent(&changes), new.number(), epoch(new))
}

/// What a new policy says, or how it differs from the old one. It is empty if the policy stays.
pub fn policy(old: Option<&Config>, new: &Config, policies: &Policies) -> String {
    let lines =
        String::from_iter(policies.changes(old, new).into_iter().map(|[.., line]| line + "\n"));
    if lines.is_empty() { lines } else { format!("Policy:\n{}", indent(&lines)) }
}

/// What a decision would pay. It goes above the payload.
pub fn payment(payment: Option<Payment>) -> String {
    let Payment { words, warning } = payment.unwrap_or_default();
    let words = words.map(|it| format!("Pays {it}.\n")).unwrap_or_default();
    words + &warning.map(|it| format!("WARNING: {it}.\n")).unwrap_or_default()
}

/// The reason that a rejection gives, in quotes.
pub fn reason(reason: &str) -> String {
    format!("\"{}\"", visible::escape(reason, |_| false))
}

pub fn tally(tally: &Tally) -> String {
    let Tally { epoch, outcome, approvals, rejections, threshold, clearance } = tally;
    let against = if *rejections > 0 { format!(", {rejections} against") } else { String::new() };
    let count = format!("{approvals} of {threshold} approvals{against}, under epoch {epoch}");
    let held =
        clearance.and_then(Held::of_clearance).map(|it| format!("; but HELD, since {}", it.why));
    format!("{outcome}: {count}{}{}", caveat(*outcome), held.unwrap_or_default())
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

pub fn vetoes(lock: LockView) -> String {
    format!("{} of {} vetoes", lock.veto_weight, lock.veto_needed)
}

pub fn standing(view: &ProposalView) -> String {
    let number = view.proposal.body.next.number();
    match view.outcome {
        Outcome::Open => match view.lock {
            Some(lock) if let Some(due) = view.executes_ms() => {
                format!("approved, and waits until {}: {}", moment(due), vetoes(lock))
            }
            Some(lock) if lock.veto_weight > 0 => {
                format!("open: {}, {}", joint_tally(&view.tally), vetoes(lock))
            }
            _ => format!("open: {}", joint_tally(&view.tally)),
        },
        Outcome::Interrupted if view.lock.is_some() => {
            "interrupted: most of its shard restarted, which may have lost vetoes; propose it again"
                .into()
        }
        Outcome::Executed => format!("executed as epoch {number}"),
        Outcome::Stale => format!("stale: another proposal became epoch {number}"),
        Outcome::Barred if view.proposal.body.next.config().policy.is_some() => {
            "barred: a report of theft or a waiting revocation stands in its way; propose it again once that is settled".into()
        }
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
    for line in visible::lines(&text) {
        let margins = std::iter::once('|').chain(std::iter::repeat(':'));
        for (margin, row) in margins.zip(wrap(line, PAYLOAD_COLUMNS)) {
            shown += &format!("  {margin} {row}\n");
        }
    }
    shown
}

/// At least one row.
fn wrap(line: &str, columns: usize) -> Vec<String> {
    let (mut rows, mut row, mut used) = (Vec::new(), String::new(), 0);
    for piece in unbroken(line, columns - 1) {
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

/// The pieces of a line, with each number or word as one if it has at most `longest` characters.
/// A row that ended inside an amount would show a smaller one.
fn unbroken(line: &str, longest: usize) -> Vec<String> {
    let is_in_word =
        |piece: &str| piece.chars().all(|c| c.is_ascii_alphanumeric() || ".,_'".contains(c));
    let (pieces, mut joined) = (Vec::from_iter(visible::line(line)), Vec::new());
    for word in pieces.chunk_by(|a, b| is_in_word(a) && is_in_word(b)) {
        match word.len() <= longest {
            true => joined.push(word.concat()),
            false => joined.extend(word.iter().map(ToString::to_string)),
        }
    }
    joined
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
