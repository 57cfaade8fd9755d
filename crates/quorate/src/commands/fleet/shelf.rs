//! `quorate fleet shelf`: the object stores to which old log entries move.

use super::{How, give};
use crate::describe::{count, life};
use crate::session::Session;
use crate::{edits, terminal};
use anyhow::{Context, Result, ensure};
use indicatif::HumanBytes;
use quorate_buckets::ShelfFile;
use quorate_cluster::{prune_shelf, verify_shelf};
use quorate_protocol::Millis;
use quorate_protocol::fleet::{Order, ShelfTerms};
use quorate_shelf::Shelf;
use serde_json::json;
use std::path::{Path, PathBuf};
use tokio::task::block_in_place;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the fleet's shelf, and any trouble that its nodes have with it
    Status,
    /// Draw the key that encrypts the shelf; keep copies, since nothing can replace it
    NewKey {
        /// The file to make
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Order that old log entries move to the shelf, or change its window, or add a second store
    Order {
        #[command(flatten)]
        at: At,
        /// How long nodes keep their own copies, such as 7days
        #[arg(long, value_name = "DURATION", value_parser = edits::millis)]
        window: Millis,
        /// Order it with a single store
        // It saves the cost of a second store. It is off because that store's loss then takes every old payload
        // and certificate. Turn it on if the store keeps copies of its own that nobody can delete. See
        // `journal/storage/the-shelf.md`.
        #[arg(long)]
        one_store: bool,
        #[command(flatten)]
        how: How,
    },
    /// Label a store that was emptied or replaced, so that the nodes fill it again
    Label(At),
    /// Read every pack that a backup needs from every store; needs no cluster
    Verify {
        #[command(flatten)]
        at: At,
        /// The directory that `quorate fleet backup` wrote
        #[arg(long, value_name = "DIR")]
        backup: PathBuf,
    },
    /// Count the packs that were past the retention at a backup, or delete them, which needs the running fleet
    Prune {
        #[command(flatten)]
        at: At,
        /// The oldest backup that you may still restore
        #[arg(long, value_name = "DIR")]
        backup: PathBuf,
        /// Delete them; a bucket with versioning keeps their old versions
        #[arg(long)]
        delete: bool,
    },
}

#[derive(clap::Args)]
pub struct At {
    /// The file that names the shelf's key and stores
    #[arg(long, value_name = "FILE", default_value = "shelf.toml")]
    shelf: PathBuf,
}

pub async fn run(session: &Session, command: Command) -> Result<()> {
    match command {
        Command::Status => status(session).await,
        Command::NewKey { out } => {
            let key_hash = quorate_buckets::write_new_key(&out)?;
            session.print(&json!({"key_hash": key_hash}), || {
                format!("wrote a key with the hash {key_hash}")
            })
        }
        Command::Order { at, window, one_store, how } => {
            let shelf = open(session, &at.shelf)?;
            let (stores, key_hash) = (shelf.names().collect(), shelf.key_hash());
            let terms =
                ShelfTerms { stores, key_hash, window_ms: window, has_one_store: one_store };
            ensure!(
                terms.stores.len() > 1 || one_store,
                "{} has one store, whose loss would take every old payload; add another, or give --one-store",
                at.shelf.display()
            );
            terms.check()?;
            let (from_version, old) = ordered(session).await?;
            old.map_or(Ok(()), |old| terms.check_after(&old))?;
            block_in_place(|| shelf.label_stores())?;
            let order = Order::SetShelf { from_version, shelf: terms };
            give(session, session.fleet().orders(vec![order]).await?, "", &how).await
        }
        Command::Label(at) => {
            let (shelf, terms) = (open(session, &at.shelf)?, ordered(session).await?.1);
            let terms = terms
                .context("the fleet has no shelf; `quorate fleet shelf order` labels its stores")?;
            ensure!(
                terms.key_hash == shelf.key_hash(),
                "{} names another key than the fleet's",
                at.shelf.display()
            );
            block_in_place(|| shelf.label_stores())?;
            session.print(&json!({"stores": Vec::from_iter(shelf.names())}), || {
                "every store has its label".into()
            })
        }
        Command::Verify { at, backup } => {
            let progress = terminal::progress("verifying", None);
            let found = block_in_place(|| verify_shelf(&ShelfFile::load(&at.shelf)?, &backup))?;
            drop(progress);
            session.print(&found, || {
                let faults = String::from_iter(found.faults.iter().map(|it| format!("\n{it}")));
                format!("read {}: {}{faults}", count(found.packs, "pack"), HumanBytes(found.bytes))
            })?;
            ensure!(found.faults.is_empty(), "the shelf lacks a copy of what the backup needs");
            Ok(())
        }
        Command::Prune { at, backup, delete } => {
            let fleet = if delete { Some((session.cluster()?, session.client()?)) } else { None };
            let found = prune_shelf(&ShelfFile::load(&at.shelf)?, &backup, fleet).await?;
            session.print(&found, || {
                let packs =
                    format!("{}: {}", count(found.packs, "expired pack"), HumanBytes(found.bytes));
                if delete {
                    format!("deleted {packs}\na bucket with versioning frees no room until its own rules expire the old versions")
                } else {
                    format!("--delete would delete {packs}")
                }
            })
        }
    }
}

fn open(session: &Session, path: &Path) -> Result<Shelf> {
    ShelfFile::load(path)?.open(session.cluster()?.network)
}

/// The roster's version, and the shelf of its last order for one.
async fn ordered(session: &Session) -> Result<(u64, Option<ShelfTerms>)> {
    let (history, _) = session.client()?.roster().await?;
    let terms = history.orders.iter().rev().find_map(|it| match &it.order {
        Order::SetShelf { shelf, .. } => Some(shelf.clone()),
        _ => None,
    });
    Ok((history.version(), terms))
}

async fn status(session: &Session) -> Result<()> {
    let (terms, fleet) = (ordered(session).await?.1, session.client()?.fleet().await?);
    let notes = fleet.reports.iter().flat_map(|it| it.held_back.iter().map(|note| (it.node, note)));
    let notes = notes.filter_map(|(node, note)| {
        Some(format!("node {node}: {}", note.strip_prefix(ShelfTerms::NOTE)?))
    });
    let troubles = Vec::from_iter(notes);
    session.print(&json!({"shelf": terms, "troubles": troubles}), || match &terms {
        None => "the fleet has no shelf".into(),
        Some(ShelfTerms { stores, key_hash, window_ms, .. }) => format!(
            "stores: {}\nkey: {key_hash}\nwindow: {}\n{}",
            Vec::from_iter(stores.iter().map(|it| it.as_str())).join(", "),
            life(*window_ms),
            match troubles.is_empty() {
                true => "no node lags, or has met a fault lately".into(),
                false => terminal::escape(&troubles.join("\n"), |it| it == '\n'),
            }
        ),
    })
}
