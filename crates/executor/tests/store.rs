//! The state on disk: what release 0.3.0 left, and damage.

use quorate_executor::record::{Obstacle, Record};
use quorate_executor::store::{Location, Overview};
use std::{fs, os::unix::fs::symlink, path::Path};
use tempfile::TempDir;

/// With `tests/v3/made-by.sh`'s files. The state was used through a link, so its orders lie beside that.
fn old_state() -> (TempDir, Location) {
    let (folder, from) = (TempDir::new().unwrap(), Path::new("tests/v3"));
    let own = |name: &str| folder.path().join(name);
    fs::copy(from.join("state.json"), own("state")).unwrap();
    fs::copy(from.join("state.json.orders"), own("link.orders")).unwrap();
    symlink("state", own("link")).unwrap();
    let location = Location::of(&own("link")).unwrap();
    (folder, location)
}

fn records(state: &Location) -> anyhow::Result<Vec<Record>> {
    let mut records = Vec::new();
    state.read(|record| records.push(record))?;
    Ok(records)
}

#[test]
fn a_state_of_release_0_3_opens_whole() {
    let (folder, state) = old_state();
    let (before, orders) = (records(&state).unwrap(), folder.path().join("link.orders"));
    let old_orders = fs::read(&orders).unwrap();
    drop(state.open().unwrap());
    assert!(!orders.exists() && folder.path().join("link").is_symlink());
    // A crash may leave that file.
    fs::write(&orders, old_orders).unwrap();
    drop(state.open().unwrap());
    let after = records(&state).unwrap();
    assert_eq!(before.len(), after.len());
    assert!(before.iter().all(|it| matches!(it, Record::Origin(_)) || after.contains(it)));

    let overview = Overview::of(&state).unwrap();
    let left = overview.committees.iter().map(|(name, it)| {
        let kind = match &it.backlog.obstacle {
            Some(Obstacle::Failing(_)) => "Failing".into(),
            other => format!("{other:?}"),
        };
        format!("{name}: {} held, {} waiting, {kind}", it.held.len(), it.waiting.len())
    });
    let expected = [
        "failing: 0 held, 2 waiting, Failing",
        "frozen: 0 held, 1 waiting, Some(Frozen(2))",
        "robbed: 1 held, 1 waiting, None",
        "stranger: 0 held, 1 waiting, Some(Unpinned)",
    ];
    assert_eq!(Vec::from_iter(left), expected);
}

#[test]
fn a_state_of_format_4_is_read_at_any_time_and_written_only_once_its_executor_has_stopped() {
    let (folder, state) = old_state();
    drop(state.open().unwrap());
    let database = || rusqlite::Connection::open(folder.path().join("state")).unwrap();
    database().pragma_update(None, "user_version", 4).unwrap();
    let format = || database().pragma_query_value(None, "user_version", |it| it.get::<_, u32>(0));

    let (executor, before) = (state.lock().unwrap(), records(&state).unwrap());
    let refusal = state.open().err().expect("its executor could not read what is written");
    assert!(refusal.to_string().contains("restart the executor"), "{refusal:#}");
    assert_eq!(format(), Ok(4));
    drop(executor);
    drop(state.open().unwrap());
    assert_eq!((format(), records(&state).unwrap()), (Ok(8), before));
}

#[test]
fn a_flipped_bit_changes_nothing_or_is_refused_by_name() {
    let (folder, state) = old_state();
    drop(state.open().unwrap());
    let (expected, path) = (records(&state).unwrap(), folder.path().join("state"));
    let whole = fs::read(&path).unwrap();
    // The long runs of zeros are free space.
    let is_used = |at: &usize| whole[at.saturating_sub(8)..=*at].iter().any(|byte| *byte != 0);
    for at in (0..whole.len()).filter(is_used) {
        let mut bytes = whole.clone();
        bytes[at] ^= 1 << (at % 8);
        fs::write(&path, bytes).unwrap();
        match records(&state) {
            Ok(records) => assert_eq!(records, expected, "byte {at}"),
            Err(why) => assert!(format!("{why:#}").contains("link"), "byte {at}: {why:#}"),
        }
    }
}
