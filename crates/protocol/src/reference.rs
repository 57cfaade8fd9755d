//! The caller's own id for a decision: promise U.

use crate::{MAX_REFERENCE_BYTES, Refusal};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;
use std::{borrow::Cow, fmt, str::FromStr};

/// A UUID with a short prefix needs no allocation.
const INLINE_BYTES: usize = 48;

/// Text by which an opener knows a decision, such as the number of a withdrawal. In one committee,
/// at most one decision with a given reference is ever approved.
///
/// References are compared byte for byte. One that differed from another only by a stray space or line
/// ending would be paid a second time, so there is no such reference.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Reference(SmallVec<[u8; INLINE_BYTES]>);

/// The text is no reference.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "a reference is 1 to {MAX_REFERENCE_BYTES} bytes of text, with no control character and no space at either end"
)]
pub struct ReferenceError;

impl Reference {
    /// Drops from the ends only what no reference has there, such as a line ending. So any text
    /// that the API takes names the same reference here.
    pub fn pasted(text: &str) -> Result<Self, ReferenceError> {
        text.trim_matches(|c: char| c == ' ' || c.is_control()).parse()
    }

    /// Refuses a reference that looks like another, since it holds a character that nobody sees, such
    /// as a file's byte order mark. One that is on record stays valid.
    pub fn check_new(&self) -> Result<(), Refusal> {
        if self.0.is_ascii() {
            return Ok(());
        }
        let text = self.as_str();
        let is_stray = |&(at, c): &(usize, char)| {
            let (before, after) = (text[..at].chars().next_back(), &text[at + c.len_utf8()..]);
            // Persian, the Indic scripts and emoji are spelt with joiners and selectors.
            let may_shape = before.is_some_and(|it| !it.is_ascii());
            match c {
                '\u{200c}' | '\u{200d}' => {
                    !may_shape || after.chars().next().is_none_or(|it| it.is_ascii())
                }
                '\u{fe00}'..='\u{fe0f}' | '\u{e0100}'..='\u{e01ef}' => !may_shape,
                // The wide space of Chinese and Japanese is seen, except at an end.
                '\u{3000}' => before.is_none() || after.is_empty(),
                _ => (c.is_whitespace() && c != ' ') || is_ignorable(c),
            }
        };
        refuse_unseen(text.char_indices().find(is_stray).map(|(_, unseen)| unseen))
    }

    /// What level 7 asks besides. Whether a joiner or a selector shows depends on the font, so none is taken.
    pub fn check_all_seen(&self) -> Result<(), Refusal> {
        refuse_unseen(self.as_str().chars().find(|c| is_unseen(*c)))
    }

    /// It may hold any printable character, so escape it before it is shown.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("it was made from text")
    }

    /// The same, as it is signed.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

fn refuse_unseen(found: Option<char>) -> Result<(), Refusal> {
    found.map(u32::from).map_or(Ok(()), |unseen| {
        Err(Refusal::invalid(format!("the reference has the unseen character U+{unseen:04X}")))
    })
}

/// Whether some font draws it as nothing.
pub fn is_unseen(c: char) -> bool {
    is_ignorable(c) || is_blank(c)
}

/// Letters and symbols that are drawn as nothing, though no Unicode property says so.
fn is_blank(c: char) -> bool {
    matches!(u32::from(c), 0x2800 | 0xfffc | 0x13441 | 0x13442 | 0x16fe4 | 0x1d159)
}

/// Unicode's `Default_Ignorable_Code_Point`, which also covers the places that it keeps for more.
fn is_ignorable(c: char) -> bool {
    matches!(u32::from(c),
        0xad | 0x34f | 0x61c | 0x115f..=0x1160 | 0x17b4..=0x17b5 | 0x180b..=0x180f | 0x200b..=0x200f
        | 0x202a..=0x202e | 0x2060..=0x206f | 0x3164 | 0xfe00..=0xfe0f | 0xfeff | 0xffa0
        | 0xfff0..=0xfff8 | 0x1bca0..=0x1bca3 | 0x1d173..=0x1d17a | 0xe0000..=0xe0fff)
}

impl fmt::Debug for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

impl FromStr for Reference {
    type Err = ReferenceError;
    fn from_str(text: &str) -> Result<Self, ReferenceError> {
        let is_valid = (1..=MAX_REFERENCE_BYTES).contains(&text.len())
            && !text.contains(char::is_control)
            && text.trim_matches(' ') == text;
        is_valid.then(|| Self(SmallVec::from_slice(text.as_bytes()))).ok_or(ReferenceError)
    }
}

impl Serialize for Reference {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for Reference {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        struct Text;
        impl de::Visitor<'_> for Text {
            type Value = Reference;
            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a reference")
            }
            fn visit_str<E: de::Error>(self, text: &str) -> Result<Reference, E> {
                text.parse().map_err(E::custom)
            }
        }
        from.deserialize_str(Text)
    }
}

impl schemars::JsonSchema for Reference {
    fn schema_name() -> Cow<'static, str> {
        "Reference".into()
    }
    fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
        schemars::json_schema!({"type": "string", "minLength": 1, "maxLength": MAX_REFERENCE_BYTES})
    }
}

#[test]
fn a_new_reference_may_be_in_any_script_but_hides_nothing() {
    let is_taken = |text: &str| text.parse::<Reference>().unwrap().check_new().is_ok();
    for text in ["w 17", "ü", "請求\u{3000}17", "می\u{200c}خواهم", "❤\u{fe0f}", "👨\u{200d}👩"]
    {
        assert!(is_taken(text), "{text:?}");
    }
    for unseen in "\u{feff}\u{a0}\u{ad}\u{200b}\u{200d}\u{200e}\u{2028}\u{202e}\u{fe0f}".chars() {
        for text in [format!("{unseen}w1"), format!("w{unseen}1"), format!("w1{unseen}")] {
            assert!(!is_taken(&text), "{text:?}");
        }
    }
    assert!(!is_taken("請求\u{3000}") && !is_taken("می\u{200c}"));
}
