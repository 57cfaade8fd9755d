//! `quorate audit export`: a committee's chain and every decision's certificate, one JSON value a line.

use crate::describe::count;
use crate::exit::usage;
use crate::files::{self, Draft, Version};
use crate::session::{IN_FLIGHT, Session};
use crate::{edits, terminal};
use anyhow::Result;
use futures_util::{StreamExt, stream};
use quorate_crypto::Hash;
use quorate_rules::reply::{DecisionView, ProposalView};
use quorate_rules::{Failure, Id, MAX_PAGE, Millis, Name, Refusal};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::{path::PathBuf, time::SystemTime};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the chain, every decision's certificate and every proposal, for `quorate verify`
    Export {
        /// The committee's name
        #[arg(value_parser = edits::name)]
        committee: Name,
        #[arg(long, value_name = "FILE", value_parser = files::new_path)]
        out: PathBuf,
        /// Only decisions opened at or after this UTC time, such as 2027-01-01 or 2027-01-01T09:30:00Z
        #[arg(long, value_name = "TIME", value_parser = time)]
        since: Option<Millis>,
        /// Only decisions opened before this UTC time
        #[arg(long, value_name = "TIME", value_parser = time)]
        until: Option<Millis>,
    },
}

/// The lines of an export that are not a bare chain or certificate. No receipt vouches for them.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Entry {
    Export {
        version: Version,
        committee: Name,
        since_ms: Option<Millis>,
        until_ms: Option<Millis>,
    },
    Proposal(Box<ProposalView>),
    /// A decision whose signatures are past the retention period.
    Unproven(DecisionView),
    /// Counts the values before it, so that a file cut short is noticed.
    End {
        lines: u64,
    },
}

fn time(text: &str) -> Result<Millis> {
    let text = text.trim();
    let full =
        if text.len() == "2027-01-01".len() { format!("{text}T00:00:00Z") } else { text.into() };
    let time = humantime::parse_rfc3339_weak(&full)
        .map_err(|_| usage("expected a UTC time such as 2027-01-01 or 2027-01-01T09:30:00Z"))?;
    Ok(time.duration_since(SystemTime::UNIX_EPOCH)?.as_millis() as Millis)
}

struct Export {
    file: Draft,
    lines: u64,
}

impl Export {
    fn add(&mut self, value: &impl Serialize) -> Result<()> {
        self.lines += 1;
        self.file.append((serde_json::to_string(value)? + "\n").as_bytes())
    }
}

pub async fn run(session: &Session, command: Command) -> Result<()> {
    let Command::Export { committee, out, since, until } = command;
    let client = session.client()?;
    let chain = session.chain(committee).await?;
    let epochs = chain.links.len();
    let mut export = Export { file: Draft::new(&out)?, lines: 0 };
    export.add(&Entry::Export { version: Version, committee, since_ms: since, until_ms: until })?;
    export.add(&chain)?;

    // A decision under a later epoch than the chain's last opened after the export began.
    let period = since.unwrap_or(0)..until.unwrap_or(Millis::MAX);
    let wanted =
        |view: &DecisionView| period.contains(&view.opened_ms) && view.tally.epoch <= epochs as u64;
    // History is in order of `submit_by_ms`, which is never before the opening.
    let mut after =
        period.start.checked_sub(1).map(|before| Id::from_parts(Hash::ZERO, before << 16));
    let (mut certificates, mut unproven, mut proposals) = (0, 0, 0);
    let progress = terminal::progress("exporting", None);
    loop {
        let page = client.history(committee, after, MAX_PAGE).await?;
        let mut fetched = stream::iter(page.decisions.into_iter().filter(wanted))
            .map(async |view| (client.certificate(committee, view.id).await, view))
            .buffered(IN_FLIGHT);
        while let Some((certificate, view)) = fetched.next().await {
            match certificate {
                Err(Failure::Refused(Refusal::PastRetention)) => {
                    unproven += 1;
                    export.add(&Entry::Unproven(view))?;
                }
                certificate => {
                    certificates += 1;
                    export.add(&certificate?)?;
                }
            }
        }
        proposals += page.proposals.len();
        page.proposals
            .into_iter()
            .try_for_each(|view| export.add(&Entry::Proposal(view.into())))?;
        progress.set_message(format!("exported {}", count(certificates, "decision")));
        after = page.next;
        if after.is_none() {
            break;
        }
    }
    export.add(&Entry::End { lines: export.lines })?;
    export.file.publish()?;
    drop(progress);
    let json = json!({
        "file": out, "epochs": epochs, "certificates": certificates, "proposals": proposals, "unproven": unproven,
    });
    session.print(&json, || {
        let mut parts = vec![
            count(epochs, "epoch"),
            count(certificates, "certificate"),
            count(proposals, "proposal"),
        ];
        parts.extend((unproven > 0).then(|| count(unproven, "decision") + " past retention"));
        format!("wrote {}: {}", out.display(), parts.join(", "))
    })
}
