//! `quorate disk inspect`, and the words in which a node explains its verdict on a data directory.

use crate::command::read_stand_ins;
use crate::config::{Config, read_charter};
use crate::known_peers::KnownPeers;
use crate::offline::peers_file;
use crate::own_disk::{self, KEEP_THE_LIST};
use anyhow::{Result, ensure};
use quorate_core::directory::{Listed, Verdict, judge};
use serde_json::json;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// Prints the verdict that the node's next start would reach, and fails if the directory does not count.
/// A directory that the node would not open gets no verdict, and the error says why.
pub fn run(config_file: &Path, dir: Option<PathBuf>, as_json: bool) -> Result<()> {
    let config = Config::load(config_file)?;
    let (id, list) = (config.id, peers_file(&config, config_file));
    let dir = dir.unwrap_or(config.data_dir.clone());
    let charter = read_charter(&config.charter)?;
    let network = charter.network();
    let stand_ins = read_stand_ins(&config)?;
    let fleet = stand_ins.restore.unwrap_or(network);
    let known = KnownPeers::load(&list, fleet, id)?.among(&stand_ins, &charter);
    crate::owner::check_usable(&dir, fleet, id, own_disk::listed_level(&known, &dir)?)?;
    let (listed, found) = (known.disk.listed(), own_disk::examine(&known, &dir)?);
    let verdict = judge(&listed, &found);
    let named = if let Listed::Token(token) = &listed { Some(&*token.0) } else { None };
    let held = Vec::from_iter(found.tokens.iter().map(|it| &*it.0));
    if as_json {
        let report = json!({
            "node": id,
            "directory": dir.display().to_string(),
            "tokens": held,
            "list": list.display().to_string(),
            "listed_token": named,
            "verdict": code(verdict),
            "counts": verdict.counts(),
            "reason": reason(verdict),
            "next_step": next_step(verdict),
        });
        _ = writeln!(io::stdout(), "{report:#}");
    } else {
        let held = if held.is_empty() { "no token".into() } else { held.join(" and ") };
        _ = writeln!(io::stdout(), "{}: {}", code(verdict), reason(verdict));
        _ = writeln!(io::stdout(), "  {} holds {held}", dir.display());
        _ = writeln!(io::stdout(), "  {} names {}", list.display(), named.unwrap_or("no token"));
        _ = writeln!(io::stdout(), "Next step: {}", next_step(verdict));
    }
    ensure!(verdict.counts(), "{} does not count as the disk of node {id}", dir.display());
    Ok(())
}

fn code(verdict: Verdict) -> &'static str {
    match verdict {
        Verdict::First => "first",
        Verdict::Own => "own",
        Verdict::Trusted => "trusted",
        Verdict::Empty => "empty",
        Verdict::Another => "another",
        Verdict::Older => "older",
        Verdict::Mixed => "mixed",
        Verdict::Unlisted => "unlisted",
        Verdict::ListIsOlder => "list_is_older",
        Verdict::ListIsUnused => "list_is_unused",
    }
}

pub fn reason(verdict: Verdict) -> &'static str {
    match verdict {
        Verdict::First => "The node has never run, and this directory was made for it.",
        Verdict::Own => "The node last ran on this directory.",
        Verdict::Trusted => "An operator has said that the node last ran on this directory.",
        Verdict::Empty => "The directory has no data, or the node has yet to catch up on it.",
        Verdict::Another => "The node has since caught up on another directory.",
        Verdict::Older => {
            "The node has since run or stopped on a newer copy of this directory, or had come further on it."
        }
        Verdict::Mixed => {
            "The directory has been mixed with an old copy, or its folder `log` or `witness` is old or missing."
        }
        Verdict::Unlisted => {
            "The node cannot tell this directory from an old copy, since its list of peers is missing, is damaged or names none."
        }
        Verdict::ListIsOlder => {
            "The node cannot tell this directory from an old copy, since its list of peers is older than the directory."
        }
        Verdict::ListIsUnused => {
            "The list of peers says that the node has never run, but this directory has been used, so the node will not start."
        }
    }
}

pub fn next_step(verdict: Verdict) -> String {
    const REFILL: &str = "Otherwise let the node run, and it catches up from the others.";
    const WAITS: &str = "If `quorate fleet status` then says that shards wait for you";
    match verdict {
        Verdict::First | Verdict::Own => "Start the node, unless it is running.".into(),
        Verdict::Trusted => "Start the node, or restart it if it is running.".into(),
        Verdict::Empty | Verdict::Another | Verdict::Older => format!(
            "If its disk is not mounted, stop the node and mount it. If it last ran without that disk, \
             its newest data lies under the mount point. {REFILL} {WAITS}, and the newest data is gone, \
             restore a backup, or accept the loss with `quorate node --config FILE --accept-empty`."
        ),
        Verdict::Mixed => format!(
            "If its disk is not mounted, stop the node and mount it. If you have a whole copy from its \
             last stop, put that in an empty directory in place of this one. {REFILL} If it cannot open \
             its stores, move the directory aside first. {WAITS}, restore a backup, or accept the loss \
             with `quorate node --config FILE --accept-empty`."
        ),
        Verdict::Unlisted | Verdict::ListIsOlder => format!(
            "If its disk is not mounted, stop the node and mount it. {REFILL} {WAITS}, find the directory on \
             which the node last ran, which may lie under the mount point. Only with that one in place, run \
             `quorate node --config FILE --trust-disk` and restart the node."
        ),
        Verdict::ListIsUnused => {
            format!("{KEEP_THE_LIST}, delete this copy of the list, and start the node.")
        }
    }
}
