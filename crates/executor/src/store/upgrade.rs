//! Reads what releases 0.2.0 and 0.3.0 stored: a state in JSON, and orders in a file beside it.
//!
//! The new state takes the old one's name in one step, and already holds the orders. Their file is
//! removed only after that, so a crash at any point loses nothing.

use super::location::{Location, remove_if_present};
use crate::record::{Approval, Backlog, Followed, Hold, Obstacle, Order, Origin, Record, Ruling};
use anyhow::{Context, Result, ensure};
use quorate_client::Bookmarks;
use quorate_protocol::stream::Bookmark;
use quorate_protocol::{EpochNumber, Id, Millis, Name, checked};
use serde::{Deserialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{io::Read, time::UNIX_EPOCH};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct State {
    version: u32,
    follows: Followed,
    bookmarks: Bookmarks,
    #[serde(default)]
    committees: BTreeMap<Name, Committee>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Committee {
    queue: Vec<Id>,
    more_after: Option<Bookmark>,
    obstacle: Option<Obstacle>,
    held: Vec<Held>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Held {
    id: Id,
    removed_in: EpochNumber,
    why: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Orders {
    version: u32,
    orders: BTreeMap<Id, OldOrder>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OldOrder {
    committee: Name,
    verdict: Ruling,
    at_ms: Millis,
}

/// Whether the state is anything but a database. This process must not have it open as one, since
/// to close any handle of a file drops SQLite's locks on it.
pub fn is_due(location: &Location) -> Result<bool> {
    const HEADER: &[u8] = b"SQLite format 3\0";
    let mut start = Vec::new();
    let read = File::open(&location.real)
        .and_then(|it| it.take(HEADER.len() as u64).read_to_end(&mut start));
    read.with_context(|| format!("cannot read {}", location.given.display()))?;
    Ok(start != HEADER)
}

/// An earlier release's state and orders, in the order of their keys.
pub fn read(location: &Location) -> Result<Option<Vec<Record>>> {
    if !is_due(location)? {
        return Ok(None);
    }
    let State { version, follows, bookmarks, committees } = read_checked(&location.given)?;
    ensure!(version == 1, "{} is of an unknown version", location.given.display());
    let upgraded_ms = Some(UNIX_EPOCH.elapsed()?.as_millis() as Millis);
    let origin = Origin { follows, from_now: false, upgraded_ms, is_unasked: false };
    let mut records = vec![Record::Origin(origin)];
    records.extend(bookmarks.into_iter().map(|(shard, it)| Record::Bookmark(shard, it.into())));
    let mut number = 0;
    for (committee, Committee { queue, more_after, obstacle, held }) in committees {
        let mut approval = |id, may_have_started| {
            number += 1;
            Approval { number, committee, id, may_have_started, reference: None }
        };
        // Those releases did not record what they had started.
        records.extend(held.into_iter().map(|Held { id, removed_in, why }| {
            let hold = Hold { since: removed_in, why, ..Hold::default() };
            Record::Held(approval(id, true), hold)
        }));
        records.extend(queue.into_iter().map(|id| Record::Waiting(approval(id, true))));
        let backlog = Backlog { more_after, obstacle };
        records.extend(
            (backlog != Backlog::default()).then(|| Record::Backlog(committee, backlog.into())),
        );
    }
    records.extend(orders(location)?);
    Ok(Some(records))
}

/// They also count for a state that is made anew, as they did in those releases.
pub fn orders(location: &Location) -> Result<impl Iterator<Item = Record> + use<>> {
    let mut all = Vec::new();
    for path in order_files(location).into_iter().filter(|it| it.exists()) {
        let Orders { version, orders } = read_checked(&path)?;
        ensure!(version == 1, "{} is of an unknown version", path.display());
        all.extend(orders.into_iter().map(|(id, OldOrder { committee, verdict, at_ms })| Order {
            excuses_reference: false,
            committee,
            id,
            ruling: verdict,
            at_ms,
            // Those releases could read no epoch that revokes a key.
            excused: Some(Vec::new()),
            answered: None,
            reference: None,
        }));
    }
    Ok((1..).zip(all).map(|(number, order)| Record::Order(number, order)))
}

/// Removes the orders that were read.
pub fn tidy(location: &Location) -> Result<()> {
    for path in order_files(location) {
        remove_if_present(&path.with_added_extension("lock"))?;
        remove_if_present(&path)?;
    }
    Ok(())
}

/// They lay beside whichever name the operator gave, a link's too.
fn order_files(Location { given, real }: &Location) -> Vec<PathBuf> {
    let names = given.is_symlink().then_some(given).into_iter().chain([real]);
    names.map(|it| it.with_added_extension("orders")).collect()
}

fn read_checked<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read = || anyhow::Ok(checked::open(&fs::read_to_string(path)?)?.value);
    read().with_context(|| path.display().to_string())
}
