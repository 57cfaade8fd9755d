//! Text from outside, in a form in which every character can be seen and none is obeyed.
//!
//! A character stands for itself only where it leaves a mark of its own. Anything else becomes an
//! escape such as `\u{3164}`. Much depends on the neighbours: a Thai vowel after a Thai consonant is
//! part of a word, and the same vowel after a digit is a speck that nobody would notice.

use icu_properties::props::{
    BinaryProperty, CanonicalCombiningClass, DefaultIgnorableCodePoint, EnumeratedProperty,
    GeneralCategory, GeneralCategoryGroup as Group, JoiningType, Script, SoftDotted,
};
use icu_properties::script::ScriptWithExtensions;
use std::borrow::Cow;
use unicode_segmentation::UnicodeSegmentation;

/// Letters and symbols that are drawn as nothing, though no Unicode property says so.
const BLANKS: [char; 6] =
    ['\u{2800}', '\u{fffc}', '\u{13441}', '\u{13442}', '\u{16fe4}', '\u{1d159}'];
/// Enough for Tibetan, Burmese and pointed Hebrew. A taller stack paints over other lines.
const MOST_MARKS: usize = 5;
const NON_JOINER: char = '\u{200c}';
const JOINER: char = '\u{200d}';
const DOT_ABOVE: char = '\u{307}';

/// Shows as escapes whatever cannot be seen, and the backslash, unless `keep` says otherwise.
pub fn escape(text: &str, keep: impl Fn(char) -> bool) -> String {
    pieces(text, keep).collect()
}

/// The same text, in pieces between which a line may be broken.
pub fn pieces(text: &str, keep: impl Fn(char) -> bool) -> impl Iterator<Item = Cow<'_, str>> {
    // Some Burmese vowels are clusters of their own, though they are marks on a letter.
    let starts_anew =
        |(at, cluster): &(usize, &str)| *at == 0 || !cluster.starts_with(|c| is_in(Group::Mark, c));
    let starts = text.grapheme_indices(true).filter(starts_anew).map(|(at, _)| at);
    starts.clone().zip(starts.skip(1).chain([text.len()])).flat_map(move |(at, end)| {
        let cluster = &text[at..end];
        let (shown, hidden) = cluster.split_at(visible_length(cluster, &text[at..]));
        let escapes = hidden.chars().map(|c| match c {
            _ if keep(c) => c.to_string().into(),
            _ => c.escape_default().to_string().into(),
        });
        let shown = Some(shown.into()).filter(|_| !shown.is_empty());
        shown.into_iter().chain(escapes).collect::<Vec<_>>()
    })
}

/// At least one. No line follows the last break to show it, so that stays in the text.
pub fn lines(text: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(text.strip_suffix('\n').unwrap_or(text).split('\n'));
    if let Some(last) = lines.last_mut().filter(|_| text.ends_with('\n')) {
        *last = &text[text.len() - last.len() - 1..];
    }
    lines
}

/// The [`pieces`] of one of the [`lines`]. Spaces at its end are escapes too.
pub fn line(line: &str) -> impl Iterator<Item = Cow<'_, str>> {
    let words = line.trim_end_matches(' ');
    pieces(words, |_| false).chain(std::iter::repeat_n("\\u{20}".into(), line.len() - words.len()))
}

/// How many bytes of `cluster`, with which `text` starts, stand for themselves.
fn visible_length(cluster: &str, text: &str) -> usize {
    if emojis::get(cluster).is_some_and(|emoji| emoji.as_str() == cluster) {
        return cluster.len();
    }
    let (mut letter, mut marks) = (None, Vec::new());
    let mut is_seen = |at: usize, c: char| match c {
        JOINER | NON_JOINER => shapes_letters(&text[..at], c, &text[at + c.len_utf8()..]),
        _ if DefaultIgnorableCodePoint::for_char(c) || BLANKS.contains(&c) || c == '\\' => false,
        _ if is_in(Group::Mark, c) => {
            // A mark that is repeated is drawn over itself.
            let is_new = marks.len() < MOST_MARKS && !marks.contains(&c);
            marks.push(c);
            is_new && letter.is_some_and(|letter| takes_mark(letter, c))
        }
        _ => {
            letter = Some(c).filter(|c| is_in(Group::Letter, *c));
            marks.clear();
            c == ' ' || !is_in(Group::Other.union(Group::Separator), c)
        }
    };
    cluster.char_indices().find(|(at, c)| !is_seen(*at, *c)).map_or(cluster.len(), |(at, _)| at)
}

fn is_in(group: Group, c: char) -> bool {
    group.contains(GeneralCategory::for_char(c))
}

fn takes_mark(letter: char, mark: char) -> bool {
    let scripts = ScriptWithExtensions::new();
    let belongs = |script| scripts.has_script(mark, script);
    (belongs(Script::for_char(letter)) || belongs(Script::Inherited))
        && !(mark == DOT_ABOVE && SoftDotted::for_char(letter))
}

/// Persian and the Indic scripts spell with joiners, in the places that domain names allow them:
/// after a virama, and for the non-joiner also between letters that would otherwise join.
fn shapes_letters(before: &str, joiner: char, after: &str) -> bool {
    use JoiningType as Joins;
    let follows_virama = before
        .chars()
        .next_back()
        .is_some_and(|c| CanonicalCombiningClass::for_char(c) == CanonicalCombiningClass::Virama);
    let Some(next) = after.chars().next().filter(|c| is_in(Group::Letter, *c)) else {
        return false;
    };
    let last = before.chars().rev().map(Joins::for_char).find(|it| *it != Joins::Transparent);
    let would_join = matches!(last, Some(Joins::DualJoining | Joins::LeftJoining))
        && matches!(Joins::for_char(next), Joins::DualJoining | Joins::RightJoining);
    follows_virama || (joiner == NON_JOINER && would_join)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shown(text: &str) -> String {
        escape(text, |_| false)
    }

    #[test]
    fn ordinary_text_is_left_alone() {
        for text in [
            "pay \"Acme\" 40,000 € for O'Neil",
            "โอนเงินให้สมชาย ๕๐๐ บาท น้ำ",
            "राम को पाँच सौ रुपये भेजें क्षि क्\u{200d}ष",
            "ادْفَعْ لِمُحَمَّدٍ ٥٠٠",
            "می\u{200c}خواهم",
            "שָׁלוֹם",
            "Nguye\u{302}\u{303}n Việt Nam и\u{306} α\u{301}",
            "தமிழ் বাংলা ខ្មែរ မြန်မာ ကျော် བསྒྲུབས ශ්\u{200d}රී",
            "支払い は\u{3099} 송금 \u{1112}\u{1161}\u{11ab}",
            "👍🏽 ❤\u{fe0f} 👨\u{200d}👩\u{200d}👧 🇯🇵 1\u{fe0f}\u{20e3}",
            "🏴\u{e0067}\u{e0062}\u{e0073}\u{e0063}\u{e0074}\u{e007f}",
        ] {
            assert_eq!(shown(text), text);
        }
    }

    #[test]
    fn nothing_hides_beside_a_letter_a_digit_or_an_emoji() {
        let hides = |c: &char| {
            DefaultIgnorableCodePoint::for_char(*c)
                || is_in(Group::Control.union(Group::Format).union(Group::Separator), *c)
        };
        for c in ('\0'..=char::MAX).filter(hides).chain(BLANKS).filter(|c| *c != ' ') {
            for text in [format!("{c}"), format!("a{c}b"), format!("1{c}0"), format!("😀{c}😀")]
            {
                assert!(!shown(&text).contains(c), "{text:?}");
            }
        }
    }

    #[test]
    fn a_mark_is_escaped_where_it_would_be_missed() {
        for (text, expected) in [
            ("1\u{338}0", "1\\u{338}0"),
            ("a\u{e34}", "a\\u{e34}"),
            (" \u{301}", " \\u{301}"),
            ("i\u{307}", "i\\u{307}"),
            ("e\u{301}\u{301}", "e\u{301}\\u{301}"),
            ("\u{3164}\u{301}", "\\u{3164}\\u{301}"),
            ("🏴\u{e0070}\u{e007f}", "🏴\\u{e0070}\\u{e007f}"),
            ("\\u{3164}\r\n", "\\\\u{3164}\\r\\n"),
        ] {
            assert_eq!(shown(text), expected);
        }
    }
}
