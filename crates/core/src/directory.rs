//! Decides whether a data directory is the one on which its node last ran.
//!
//! A node can be shown the wrong directory: a bare mount point, the copy that it once refilled under one,
//! or the original after a move to a new disk. Each of those lacks what the node has confirmed since. So
//! the node keeps a [`Token`] both in its directory and in its list of peers, which lies elsewhere, and a
//! directory counts only if it holds the token that the list names. No date has any say.
//!
//! The node renews the token at each start on a directory that counts, and when it has caught up on one
//! that did not. It does so before it tells any peer anything. It renews it again at an orderly stop, so
//! that a copy from the same run does not count. A renewal has four durable steps:
//!
//! 1. It leaves the [next](Token::next) token in the directory, beside the old one.
//! 2. It names that token in the list.
//! 3. It removes the directory's other tokens.
//! 4. It records that sweep inside a file of a fixed name, in the directory and in each store's folder, and
//!    then in the name of another file.
//!
//! The directory holds the list's token after each step, so a crash at any point changes no verdict. A
//! start on a directory that does not count renews nothing, so the true disk counts once it is mounted.
//!
//! An old copy that is unpacked over the directory brings back its token beside the list's. So does a
//! crash before step 3, and so does a sync of the newest data onto an old copy. Step 4 tells these apart,
//! since unpacking overwrites the first record and cannot remove the second. If the list of that copy's time
//! comes back with it, the second record names a later token than the list does, which no crash leaves.
//! A store's folder that goes back alone has an old record or none, although the name says that step 4 has ended.

use quorate_planted::planted;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Ends each token whose sweep is recorded in the stores' folders too. Release 0.10.0 reads it as part of `RANDOM`.
const IN_STORES: &str = "-s";

/// Names one start or stop of a node on one directory, as `LINE-NUMBER-RANDOM-s`.
///
/// The line is drawn once for an empty directory, and its copies inherit it. The number counts renewals.
/// Neither can make a directory count. Release 0.9.0 drew just a line.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Token(pub String);

impl Token {
    /// The token that follows the one that the list names, for a directory that holds `held`.
    ///
    /// It sorts after the tokens of its line. Release 0.9.0 reads only a directory's first token, so it
    /// is not misled by a renewal that never reached the list.
    pub fn next(named: Option<&Self>, held: &BTreeSet<Self>, random: u64) -> Self {
        let own = named.filter(|it| held.contains(it)).or(held.first());
        let line = own.map_or_else(|| format!("{random:016x}"), |it| it.line().into());
        let last = held.iter().chain(named).map(Self::number).max().unwrap_or(0);
        Self(format!("{line}-{:010}-{random:016x}{IN_STORES}", last.saturating_add(1)))
    }

    fn line(&self) -> &str {
        self.0.split_once('-').map_or(&self.0, |(line, _)| line)
    }

    /// Its place among the tokens of its line.
    pub fn number(&self) -> u32 {
        self.0.split('-').nth(1).and_then(|it| it.parse().ok()).unwrap_or(0)
    }
}

/// What a node's list of peers says of its data directory.
#[derive(Debug, Clone, PartialEq)]
pub enum Listed {
    /// The node has been made, and has never started.
    NeverRan,
    /// The list is missing or damaged, or names no directory.
    Nothing,
    /// The node last counted on the directory that holds this token.
    Token(Token),
}

/// What a directory's stores and marks show.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Contents {
    /// The directory holds only what it was given when its node was made.
    New,
    /// The directory lacks ledgers, or it has lacked them and its node has not caught up on it since.
    Lost,
    /// A node has caught up on it at some time.
    Ledgers,
}

/// What a start finds in a data directory.
#[derive(Debug, Clone)]
pub struct Found {
    /// Whether it has any data.
    pub contents: Contents,
    /// The directory's tokens. It has more than one if a renewal was cut short, or if another copy was unpacked over
    /// it.
    pub tokens: BTreeSet<Token>,
    /// The tokens that were each once the directory's only one.
    pub swept_for: BTreeSet<Token>,
    /// The last sweep of the copy whose files were written last, if that can be read.
    pub last_sweep: Option<Token>,
    /// The last sweep that each store's folder records, or `None` if it has no record. One that is damaged is left
    /// out, since damage does not make a disk old.
    pub sweeps_of_stores: Vec<Option<Token>>,
    /// Release 0.9.0 has since moved the node to a copy of it. That release renewed no token, and left a
    /// mark in the copy instead.
    pub has_missed_a_move: bool,
    /// Its ledgers lack records that the node had synced under the list's token.
    pub has_gone_back: bool,
    /// An operator has said, since the node's last start, that the node last ran on it.
    pub is_trusted: bool,
}

/// Why a directory counts as its node's disk, or why it does not.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Verdict {
    /// The node has never run, and the directory was made with it.
    First,
    /// The node last ran on it.
    Own,
    /// The list cannot tell, and an operator has said that the node last ran on it.
    Trusted,
    /// The directory has no data that counts.
    Empty,
    /// The node has since caught up on a directory that shares no past with it.
    Another,
    /// The node has since run on a copy of it, or on its original, or has come further on it than it shows.
    Older,
    /// An old copy has been unpacked over it, or a store's folder is old or missing.
    Mixed,
    /// The list names no directory.
    Unlisted,
    /// The list is from before the directory's last start, so it may have missed a later one elsewhere.
    ListIsOlder,
    /// The list says that the node has never run, so it does not last from one start to the next.
    ListIsUnused,
}

impl Verdict {
    /// Whether the node starts with its own data. Otherwise it is blank until it has caught up.
    pub fn counts(self) -> bool {
        matches!(self, Self::First | Self::Own | Self::Trusted)
    }

    /// Whether only an operator can know if the node last ran on the directory.
    pub fn is_unproven(self) -> bool {
        matches!(self, Self::Unlisted | Self::ListIsOlder | Self::ListIsUnused)
    }
}

impl Found {
    /// Whether the list names this directory and no other.
    pub fn is_named_by(&self, listed: &Listed) -> bool {
        let Listed::Token(named) = listed else { return false };
        let is_named = |it: &Token| {
            it == named || planted!("a-copy-passes-for-its-original") && it.line() == named.line()
        };
        self.tokens.iter().any(is_named) && !self.has_missed_a_move
    }

    /// Whether another copy's files have been written over those of the node's last run.
    ///
    /// Release 0.9.0 recorded no sweep, so nothing shows whether a copy of its time lies above or below.
    fn is_mixed(&self, listed: &Listed) -> bool {
        let Listed::Token(named) = listed else { return false };
        let is_overwritten = self.last_sweep.as_ref() != Some(named);
        let mut others = self.tokens.iter().filter(|it| *it != named);
        let has_come_with_its_list = self.tokens.contains(named)
            && self.swept_for.iter().any(|it| it.number() > named.number())
            && !planted!("an-unpacked-list-hides-the-mix");
        let has_old_store = named.0.ends_with(IN_STORES)
            && self.sweeps_of_stores.iter().any(|it| it.as_ref() != Some(named))
            && !planted!("an-old-store-counts");
        has_come_with_its_list
            || self.swept_for.contains(named) && has_old_store
            || self.swept_for.contains(named) && others.any(|it| is_overwritten || it.number() == 0)
    }
}

/// Judges a directory by its node's list. An operator's word counts only where the list cannot tell.
pub fn judge(listed: &Listed, found: &Found) -> Verdict {
    let is_named = found.is_named_by(listed);
    let verdict = match (found.contents, listed) {
        // The first start may have been cut short after it had named the directory.
        (Contents::New, _) if is_named || *listed == Listed::NeverRan => Verdict::First,
        (Contents::New | Contents::Lost, _) => Verdict::Empty,
        (Contents::Ledgers, _)
            if found.is_mixed(listed) && !planted!("a-mixed-directory-counts") =>
        {
            Verdict::Mixed
        }
        (Contents::Ledgers, _) if is_named && found.has_gone_back => Verdict::Older,
        (Contents::Ledgers, _) if is_named || planted!("any-directory-counts") => Verdict::Own,
        (Contents::Ledgers, Listed::NeverRan) => Verdict::ListIsUnused,
        (Contents::Ledgers, Listed::Nothing) => Verdict::Unlisted,
        (Contents::Ledgers, Listed::Token(named)) => {
            let kin = found.tokens.iter().filter(|it| it.line() == named.line());
            match kin.map(Token::number).min() {
                None => Verdict::Another,
                Some(number) if number <= named.number() => Verdict::Older,
                Some(_) => Verdict::ListIsOlder,
            }
        }
    };
    if found.is_trusted && verdict.is_unproven() { Verdict::Trusted } else { verdict }
}

#[cfg(test)]
mod tests {
    use super::Contents::{Ledgers, Lost, New};
    use super::Verdict::*;
    use super::*;

    fn tokens(names: &str) -> BTreeSet<Token> {
        names.split_whitespace().map(|it| Token(it.into())).collect()
    }

    #[test]
    fn each_list_and_directory_has_its_verdict_with_and_without_an_operators_word() {
        let named = |it: &str| Listed::Token(Token(it.into()));
        for (listed, contents, held, verdicts) in [
            (Listed::NeverRan, New, "", [First; 2]),
            (Listed::NeverRan, New, "a-1-x", [First; 2]),
            (named("a-1-x"), New, "a-1-x", [First; 2]),
            (named("a-1-x"), New, "", [Empty; 2]),
            (Listed::Nothing, New, "", [Empty; 2]),
            (Listed::NeverRan, Lost, "", [Empty; 2]),
            (Listed::Nothing, Lost, "", [Empty; 2]),
            (named("a-5-x"), Lost, "a-5-x", [Empty; 2]),
            (named("a-5-x"), Ledgers, "a-5-x", [Own; 2]),
            (named("a-5-x"), Ledgers, "a-5-x a-6-y", [Own; 2]),
            (named("a-6-y"), Ledgers, "a-5-x a-6-y", [Own; 2]),
            (named("a-5-x"), Ledgers, "a-5-x a-6-y / a-5-x", [Own; 2]),
            (named("a-6-y"), Ledgers, "a-5-x a-6-y / a-5-x", [Own; 2]),
            (named("a-6-y"), Ledgers, "a-6-y / a-5-x a-6-y", [Own; 2]),
            (named("a-6-y"), Ledgers, "a-5-x a-6-y / a-5-x a-6-y", [Own; 2]),
            (named("a-7-z"), Ledgers, "a-5-x a-6-y a-7-z / a-5-x a-6-y", [Own; 2]),
            (named("a-6-y"), Ledgers, "a-6-y / a-6-y unreadable", [Own; 2]),
            (named("a-6-y"), Ledgers, "a-5-x a-6-y / a-6-y a-5-x", [Mixed; 2]),
            (named("a-1-x"), Ledgers, "a-1-x b-9-y / a-1-x b-9-y", [Mixed; 2]),
            (named("a-1-x"), Ledgers, "a a-1-x / a-1-x", [Mixed; 2]),
            (named("a-5-x"), Ledgers, "a-5-x a-6-y / a-6-y a-5-x", [Mixed; 2]),
            (named("a"), Ledgers, "a a-1-x / a-1-x", [Mixed; 2]),
            (named("a-5-x"), Ledgers, "a-6-y / a-6-y", [ListIsOlder, Trusted]),
            (named("a"), Ledgers, "a", [Own; 2]),
            (named("a"), Ledgers, "a a-1-x", [Own; 2]),
            (named("a"), Ledgers, "a unmoved", [Older; 2]),
            (named("a-1-x"), Ledgers, "a", [Older; 2]),
            (named("a-6-y"), Ledgers, "a-5-x", [Older; 2]),
            (named("a-6-y"), Ledgers, "a-6-z", [Older; 2]),
            (named("a-6-y"), Ledgers, "a-5-x a-7-z", [Older; 2]),
            (named("a-5-x"), Ledgers, "b-9-x", [Another; 2]),
            (named("a-5-x"), Ledgers, "", [Another; 2]),
            (named("a"), Ledgers, "b", [Another; 2]),
            (named("a-5-x"), Ledgers, "a-6-y", [ListIsOlder, Trusted]),
            (named("a"), Ledgers, "a-1-x", [ListIsOlder, Trusted]),
            (Listed::Nothing, Ledgers, "a-5-x", [Unlisted, Trusted]),
            (Listed::Nothing, Ledgers, "", [Unlisted, Trusted]),
            (Listed::NeverRan, Ledgers, "a-5-x", [ListIsUnused, Trusted]),
        ] {
            // The marks of sweeps follow the slash, and the one that was written last ends the line.
            let (names, marks) = held.split_once('/').unwrap_or((held, ""));
            let (tokens, swept_for) = (tokens(names), tokens(marks));
            let last_sweep = marks.split_whitespace().last().map(|it| Token(it.into()));
            let has_missed_a_move = held.ends_with(" unmoved");
            let found = Found {
                contents,
                tokens,
                swept_for,
                last_sweep,
                sweeps_of_stores: Vec::new(),
                has_missed_a_move,
                has_gone_back: false,
                is_trusted: false,
            };
            let verdict = |is_trusted| judge(&listed, &Found { is_trusted, ..found.clone() });
            assert_eq!([false, true].map(verdict), verdicts, "{listed:?}, {contents:?}, {held:?}");
        }
    }

    #[test]
    fn the_next_token_keeps_its_directorys_line_and_sorts_after_it() {
        for (named, held, next) in [
            ("", "", "00000000000000ff-0000000001"),
            ("a-0000000009-x", "", "00000000000000ff-0000000010"),
            ("a", "a", "a-0000000001"),
            ("b-0000000009-x", "a-0000000002-x b-0000000009-x", "b-0000000010"),
            ("b-0000000009-x", "a-0000000002-x", "a-0000000010"),
            ("a-0000000002-x", "a-0000000002-x a-0000000003-x", "a-0000000004"),
        ] {
            let held = tokens(held);
            let drawn = Token::next(tokens(named).first(), &held, 255);
            assert_eq!(drawn.0, format!("{next}-00000000000000ff-s"));
            assert!(held.iter().all(|it| *it < drawn));
        }
    }
}
