//! `quorate cluster migrate`: brings stopped nodes of release 0.8.0 or earlier to level 7.
//!
//! Level 7 holds the approvals of some committees, and only a rotation ends a hold. So the command first
//! names those committees, while the old release can still settle them. It reads them from the ledgers that
//! every node keeps as a witness, and writes nothing until the operator has agreed.

use anyhow::{Context, Result, bail};
use quorate_client::words::list;
use quorate_node::{OldNode, read_ledgers};
use quorate_protocol::ledger::{Filing, Record};
use quorate_protocol::{Birth, Epoch, GenerationCause, GenerationId, Name, ReportedKey, Suspect};
use quorate_witness::View;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::PathBuf;

const TERMS: &str = "\
This cannot be undone. Migrate every node of the fleet, and start none of them with an older release again.
You also give your word that each directory above is the one on which its node last ran. Check that its disk is
mounted, and that no newer data lies under the mount point.";

/// Migrates the nodes that these files configure, if the operator `agrees`. Returns what to tell them.
pub fn migrate(config_files: &[PathBuf], agrees: bool) -> Result<String> {
    let found = config_files.iter().map(|file| OldNode::find(file));
    let nodes = found.filter_map(Result::transpose).collect::<Result<Vec<_>>>()?;
    if nodes.is_empty() {
        return Ok("No node here needs a migration, so nothing was changed.".into());
    }
    let mut out = std::io::stdout();
    for OldNode { config, level, .. } in &nodes {
        writeln!(out, "node {}: level {level}, in {}", config.id, config.data_dir.display())?;
    }
    for OldNode { config, .. } in nodes.iter().filter(|it| it.has_missed_a_start) {
        writeln!(
            out,
            "WARNING: the files of node {} are older than its last start, so they are an old copy, and will \
             count as an empty disk. Mount its disk first, or unmount that if the node has run without it",
            config.id
        )?;
    }
    writeln!(out, "{}{TERMS}", Review::of(&nodes))?;
    if !agrees {
        bail!("nothing was changed; run this again with --yes to migrate");
    }
    for node in &nodes {
        let id = node.config.id;
        if let Some(doubt) = node.migrate().with_context(|| format!("cannot migrate node {id}"))? {
            writeln!(
                out,
                "WARNING: the directory of node {id} counts as an empty disk: {doubt:#}"
            )?;
        }
    }
    Ok("Migrated to level 7. Start the nodes, and order `quorate fleet finish-upgrade` once all are healthy."
        .into())
}

/// The committees whose approvals level 7 will hold, by the ledgers of some nodes.
#[derive(Default)]
struct Review {
    /// Their standing reports may be all that is left of a revocation which a quorum had approved.
    reported: BTreeSet<Name>,
    /// The same under an earlier epoch, so it is level 8 that may hold them.
    reported_earlier: BTreeSet<Name>,
    /// They are older than reports, and have had safeguards. Only their shard's log shows whether a revocation has
    /// had to wait.
    unreported: BTreeSet<Name>,
    /// Their fleet was restored, and they have not pardoned the loss since.
    unpardoned: BTreeSet<Name>,
    /// Why some nodes' ledgers could not be read.
    unread: Vec<String>,
}

impl Review {
    /// A node may lag, so the longest ledger of each shard is the one that counts.
    fn of(nodes: &[OldNode]) -> Self {
        let (mut review, mut longest) = (Self::default(), BTreeMap::<_, (u64, Self)>::new());
        for node in nodes {
            let mut read = || {
                let ledgers = read_ledgers(&node.config.data_dir, node.shards)?;
                for shard in 0..node.shards {
                    let ledger = ledgers.accepted(shard);
                    let length = ledger.head().length;
                    if longest.get(&shard).is_none_or(|(known, _)| *known < length) {
                        longest.insert(shard, (length, Self::of_shard(ledger, node.is_restored)?));
                    }
                }
                anyhow::Ok(())
            };
            review
                .unread
                .extend(read().err().map(|why| format!("node {}: {why:#}", node.config.id)));
        }
        for (_, shard) in longest.into_values() {
            review.reported.extend(shard.reported);
            review.reported_earlier.extend(shard.reported_earlier);
            review.unreported.extend(shard.unreported);
            review.unpardoned.extend(shard.unpardoned);
        }
        review
    }

    fn of_shard(ledger: View<'_>, is_restored: bool) -> Result<Self> {
        let (mut review, since_restore) = (Self::default(), generations_since_restore(ledger));
        let elders = BTreeSet::from_iter(ledger.elders());
        for name in ledger.committees().filter(|name| *name != Name::fleet()) {
            let Some(live) = ledger.epoch(&name)? else { continue };
            let reported = standing_reports(&live, ledger.reports(&live)?);
            if live.may_have_been_revoking(&reported) {
                review.reported.insert(name);
            } else if !reported.is_empty() {
                let earlier = ledger.links(&name, 1, live.number() - 1)?;
                if Epoch::any_may_have_accused(earlier.iter().map(|it| &**it.epoch()), &reported) {
                    review.reported_earlier.insert(name);
                }
            }
            if elders.contains(&name) && has_had_safeguards(ledger, &live)? {
                review.unreported.insert(name);
            }
            if is_restored && !has_pardoned_the_restore(ledger, &live, since_restore.as_ref())? {
                review.unpardoned.insert(name);
            }
        }
        Ok(review)
    }
}

impl std::fmt::Display for Review {
    fn fmt(&self, to: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let held = [
            (&self.reported, "until it has revoked or pardoned the keys that are reported there"),
            (
                &self.reported_earlier,
                "from `finish-upgrade` until it has revoked or pardoned the keys that are reported there, \
                 if their reporters may have been a quorum under an earlier epoch",
            ),
            (
                &self.unreported,
                "if a quorum approved a revocation under a release before 0.8.0, and that has not executed. \
                 The hold may begin only at `finish-upgrade`, and lasts until that key is revoked or pardoned",
            ),
            (
                &self.unpardoned,
                "unless it has rotated with `--pardon lost` since the restore, or was founded after it",
            ),
        ];
        for (names, until) in held {
            if !names.is_empty() {
                let names = list(names);
                writeln!(
                    to,
                    "WARNING: this HOLDS THE APPROVALS of each of these, {until}: {names}"
                )?;
            }
        }
        for why in &self.unread {
            writeln!(
                to,
                "WARNING: these ledgers could not be checked for what will be held: {why}"
            )?;
        }
        if held.iter().all(|(names, _)| names.is_empty()) && self.unread.is_empty() {
            writeln!(to, "As far as these nodes know, this holds no committee's approvals.")?;
        }
        Ok(())
    }
}

fn has_had_safeguards(ledger: View<'_>, live: &Epoch) -> Result<bool> {
    let links = ledger.links(&live.committee(), 1, live.number())?;
    Ok(links.iter().any(|it| it.epoch().config().safeguards.is_some()))
}

/// The shard's generations from its last restore on. Releases before 0.8.0 recorded no restore.
fn generations_since_restore(ledger: View<'_>) -> Option<Vec<GenerationId>> {
    let births = ledger.landmarks().filter(|it| matches!(it, Record::Birth(_)));
    let births = Vec::from_iter(births.filter_map(Record::birth));
    let last = births.iter().rposition(|it| it.cause == GenerationCause::Restore)?;
    Some(births[last..].iter().map(Birth::id).collect())
}

/// Whether the committee's last pardon names the loss, and was signed in a generation `since_restore`.
fn has_pardoned_the_restore(
    ledger: View<'_>,
    live: &Epoch,
    since_restore: Option<&Vec<GenerationId>>,
) -> Result<bool> {
    let pardon = live.config().pardon.as_ref().filter(|it| it.keys.contains(&Suspect::LOST));
    let Some(pardon) = pardon else { return Ok(false) };
    let signed_in = ledger.link(&live.committee(), pardon.epoch)?.and_then(|it| it.generation_id());
    Ok(since_restore.is_none_or(|all| signed_in.is_some_and(|id| all.contains(&id))))
}

/// Groups `filings` by the reported key. Below level 7 a report ends when that key or its reporter is revoked.
fn standing_reports(live: &Epoch, filings: Vec<Filing>) -> Vec<ReportedKey> {
    let revocations = live.revocations();
    let standing = filings.into_iter().filter(|it| !revocations.settles(&it.stolen, &it.reporter));
    let mut by_key = BTreeMap::new();
    for (key, reporter) in BTreeSet::from_iter(standing.map(|it| (it.stolen, it.reporter))) {
        by_key.entry(key).or_insert_with(|| ReportedKey::by_nobody(key)).by.push(reporter);
    }
    by_key.into_values().collect()
}
