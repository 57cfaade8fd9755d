//! An executor looks at a committee's pin before each payment, since any command may have moved it.
//! The file is read every time, and parsed only if its text has changed.

use super::Pin;
use anyhow::Result;
use quorate_crypto::Hash;
use quorate_files::json;
use std::sync::{LazyLock, Mutex};
use std::{collections::HashMap, ffi::OsString, path::Path};

/// Past so many members in all, which take about 30 MB, everything is forgotten.
const MOST_MEMBERS: usize = 1 << 18;

#[derive(Default)]
struct Parsed {
    /// By path, each with the hash of its text.
    pins: HashMap<OsString, (Hash, Pin)>,
    members: usize,
}

pub fn read(path: &Path) -> Result<Pin> {
    static PARSED: LazyLock<Mutex<Parsed>> = LazyLock::new(Mutex::default);
    let lock = || PARSED.lock().expect("no holder panics");
    let text = quorate_keys::read_text(path)?;
    let hash = Hash::of(text.as_bytes());
    if let Some((_, pin)) = lock().pins.get(path.as_os_str()).filter(|it| it.0 == hash) {
        return Ok(pin.clone());
    }
    let (pin, mut parsed) = (json::parse_checked::<Pin>(path, &text)?, lock());
    if parsed.members > MOST_MEMBERS {
        *parsed = Parsed::default();
    }
    parsed.members += pin.verified.as_ref().map_or(1, |epoch| epoch.size());
    parsed.pins.insert(path.into(), (hash, pin.clone()));
    Ok(pin)
}

#[test]
fn a_pin_that_changes_or_is_damaged_is_never_taken_from_memory() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("treasury.pin");
    for genesis in [b"a", b"a", b"b", b"a"].map(|it| Hash::of(it)) {
        json::write_checked(&path, &serde_json::json!({"version": 1, "genesis": genesis})).unwrap();
        assert_eq!(read(&path).unwrap().genesis, genesis);
    }
    std::fs::write(&path, "{").unwrap();
    assert!(read(&path).is_err());
}
