//! The caller's own id for a decision: promise U.

use crate::MAX_REFERENCE_BYTES;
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

    /// The same, but it refuses other unseen characters at the ends. Kept, a file's byte order mark
    /// would make a second reference of the first. Dropped, it would too, if the API had been given it.
    pub fn pasted_for_open(text: &str) -> Result<Self, String> {
        let reference = Self::pasted(text).map_err(|why| why.to_string())?;
        let ends = [reference.as_str().chars().next(), reference.as_str().chars().next_back()];
        match ends.into_iter().flatten().find(|c| c.is_whitespace() || *c == '\u{feff}') {
            None => Ok(reference),
            Some(unseen) => Err(format!(
                "it has the unseen character U+{:04X} at an end; before you open it without that, \
                 check that `decision find` has no decision with it",
                u32::from(unseen)
            )),
        }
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
