//! Small JSON files that notice damage, such as a node's peers or a backup's manifest.
//!
//! The object gains a field `checksum`: the SHA-256 of the rest, written without spaces and with its
//! keys in order. So an editor may change the line ends, and no bit that carries meaning can flip unseen.

use quorate_crypto::Hash;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

const FIELD: &str = "checksum";

/// Why a file cannot be used. The caller adds its name.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Damaged {
    #[error("it is damaged: its checksum does not match")]
    Mismatch,
    #[error("it is damaged, or of another kind: {0}")]
    Malformed(#[from] serde_json::Error),
}

/// What a file held.
#[derive(Debug)]
pub struct Opened<T> {
    /// Its content.
    pub value: T,
    /// False if it has no checksum, as releases before 0.3.0 wrote it.
    pub was_checked: bool,
}

/// The text of a file that holds `value`, which must be a struct or a map.
pub fn seal(value: &impl Serialize) -> String {
    let mut json = serde_json::to_value(value).expect("stored values serialise");
    json[FIELD] = checksum(&mut json).into();
    format!("{json}\n")
}

/// Reads what [`seal`] wrote, or the same object without a checksum.
pub fn open<T: DeserializeOwned>(text: &str) -> Result<Opened<T>, Damaged> {
    let mut json: Value = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
    let stated = json.as_object_mut().and_then(|fields| fields.remove(FIELD));
    if stated.as_ref().is_some_and(|stated| *stated != checksum(&mut json)) {
        return Err(Damaged::Mismatch);
    }
    Ok(Opened { value: serde_json::from_value(json)?, was_checked: stated.is_some() })
}

fn checksum(json: &mut Value) -> String {
    json.sort_all_objects();
    Hash::of(json.to_string().as_bytes()).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct State {
        next: u64,
        places: BTreeMap<u32, String>,
    }

    fn state() -> State {
        State { next: u64::MAX, places: [(2, "a1".into()), (10, "é".into())].into() }
    }

    #[test]
    fn every_flipped_bit_is_refused() {
        let sealed = seal(&state());
        for bit in 0..sealed.len() * 8 {
            let mut bytes = sealed.clone().into_bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let text = String::from_utf8_lossy(&bytes);
            assert!(open::<State>(&text).is_err(), "{text}");
        }
    }

    #[test]
    fn an_editor_may_reformat_a_file_and_older_files_open_unchecked() {
        let json: Value = serde_json::from_str(&seal(&state())).unwrap();
        let saved = format!("\u{feff}{json:#}").replace('\n', "\r\n");
        let opened = open::<State>(&saved).unwrap();
        assert!(opened.was_checked && opened.value == state());
        let opened = open::<State>(&serde_json::to_string(&state()).unwrap()).unwrap();
        assert!(!opened.was_checked && opened.value == state());
    }
}
