//! `quorate fleet backup`.

use crate::describe::{count, time};
use crate::exit::{PARTLY_DONE, Partly};
use crate::session::Session;
use crate::terminal;
use anyhow::{Result, ensure};
use indicatif::HumanBytes;
use quorate_cluster::{take_backup, verify_backup};
use std::path::PathBuf;
use tokio::runtime::Handle;
use tokio::task::block_in_place;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Args {
    /// Make a backup in this directory, or bring the one there up to date
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Check every byte of the backup in this directory; needs no cluster
    #[arg(long, value_name = "DIR")]
    verify: Option<PathBuf>,
}

pub fn run(session: &Session, Args { out, verify }: Args) -> Result<()> {
    let progress = terminal::progress(if out.is_some() { "copying" } else { "verifying" }, None);
    let summary = block_in_place(|| match (&out, verify) {
        (Some(dir), _) => {
            take_backup(session.cluster()?, session.client()?, &Handle::current(), dir)
        }
        (None, dir) => verify_backup(&dir.expect("clap requires one of the two")),
    })?;
    drop(progress);
    for missing in &summary.missing {
        terminal::note(format!("WARNING: the backup lacks {missing}, which no node had"));
    }
    let is_whole = summary.missing.is_empty();
    session.print(&summary, || {
        let (shards, at) = (count(summary.shards, "shard"), time(summary.taken_ms));
        let (all, new) = (HumanBytes(summary.bytes), HumanBytes(summary.new_bytes));
        let state = if is_whole { "whole" } else { "incomplete" };
        match out {
            Some(_) => format!("backed up {shards} as of {at}: {all}, of which {new} is new"),
            None => format!("the backup of {shards} as of {at} is {state}: {all}"),
        }
    })?;
    let summary = "the backup is incomplete; a restore brings back the rest".into();
    ensure!(is_whole, Partly { code: PARTLY_DONE, summary });
    Ok(())
}
