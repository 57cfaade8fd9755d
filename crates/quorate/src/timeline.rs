//! The words and the exit codes for `--at`, which asks who could sign at a given time.

use crate::describe::{self, exact_time};
use crate::exit::{Stop, failure};
use crate::terminal::{indent, table};
use quorate_export::AllowedGaps;
use quorate_export::timeline::{Because, EarlierKey, Signers, Unanswered};
use quorate_protocol::{EpochNumber, Link, Name, Refusal};

pub fn unanswered(committee: Name, why: Unanswered) -> anyhow::Error {
    let summary = match why {
        Unanswered::Lost(gap) => format!(
            "the shard may have lost or misdated the epoch that {committee} had then: {}; {} answers from the chain as it is",
            describe::gap(&gap),
            AllowedGaps::option_for(gap.until_ms)
        ),
        Unanswered::SetBack => why.to_string(),
        Unanswered::FoundedLater(ms) => {
            return failure(Refusal::NoSuchCommittee)
                .context(format!("{committee} was founded later, at {}", exact_time(ms)));
        }
        Unanswered::FoundingUndated => {
            format!("{committee} may have been founded later, since that time is not recorded here")
        }
        Unanswered::Undated(first, last) => format!(
            "one of epochs {first} to {last} of {committee} was live then, and their times are not recorded here"
        ),
    };
    Stop::Undecided(summary).into()
}

/// It begins a sentence that goes on to describe the live epoch.
pub fn phrase(signers: &Signers) -> String {
    let is_day = signers.when.from_ms < signers.when.until_ms;
    let when = if is_day { "At the end of that day, in UTC," } else { "At that time" };
    match (signers.earliest_epoch, signers.place as EpochNumber + 1) {
        (first, last) if first == last => format!("{when} epoch {last} was live"),
        (first, last) => format!(
            "{when} any of epochs {first} to {last} may have been live. By the recorded dates, epoch {last} was live"
        ),
    }
}

pub fn describe_the_rest(signers: &Signers) -> String {
    let row = |EarlierKey { name, key, epoch, because }: &EarlierKey| {
        let because = match because {
            Because::MayHaveBeenLive => format!("if epoch {epoch} was still live"),
            Because::LiveThatDay => format!("epoch {epoch} was live earlier that day"),
            Because::OpenDecision => format!("on any open decision of epoch {epoch}"),
            Because::Restore => format!("if a restore had put epoch {epoch} back"),
        };
        [name.to_string(), because, key.to_string()]
    };
    let mut text = String::new();
    if !signers.earlier_keys.is_empty() {
        text +=
            &format!("Could also sign:\n{}", indent(&table(signers.earlier_keys.iter().map(row))));
    }
    for gap in &signers.gaps {
        text += &format!("An epoch may be missing or misdated: {}.\n", describe::gap(gap));
    }
    if signers.dates_on_trust {
        text +=
            "This takes the recorded dates on trust, since no uptime of that time is known here.\n";
    }
    text
}

pub fn activation(link: &Link) -> String {
    link.activated_ms().map_or("not recorded".into(), exact_time)
}
