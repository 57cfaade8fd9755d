//! `quorate audit export`. `quorate-export` writes the file, and this says whom to trust.

use super::verify;
use crate::describe::{self, count};
use crate::exit::usage;
use crate::session::Session;
use crate::{edits, files, terminal};
use anyhow::{Context, Result};
use indicatif::ProgressBar;
use quorate_client::Client;
use quorate_client::ledger::Unpaid;
use quorate_crypto::Hash;
use quorate_export::{AllowedGaps, Answer, Coverage, Export, Host, Summary, dates};
use quorate_policy::Policy;
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::proof::{Chain, Receipt};
use quorate_protocol::{Millis, Name, Reference};
use quorate_relay::status::{RelayClient, State, Status};
use quorate_session::error::all_reached;
use serde_json::json;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write chains, every decision's certificate and every proposal, for `quorate verify`
    ///
    /// If part of the period is gone, it is refused with exit code 3 and writes nothing. Code 6 means that another try may succeed.
    Export {
        /// The committees' names
        #[arg(value_parser = edits::name, required_unless_present_any = ["prefix", "all"])]
        committees: Vec<Name>,
        /// Every committee whose name starts with this
        #[arg(long, value_parser = edits::name)]
        prefix: Option<Name>,
        /// Every committee that the credential may read
        #[arg(long, conflicts_with = "prefix")]
        all: bool,
        #[arg(long, value_name = "FILE", value_parser = files::new_path)]
        out: PathBuf,
        /// Then verify it, and write a row for each signature to this spreadsheet
        #[arg(long, value_name = "FILE", value_parser = files::new_path)]
        csv: Option<PathBuf>,
        /// Link each approval of a vault to its transaction, by the gate's voucher from this relay
        #[arg(long, env = "QUORATE_RELAY", value_name = "URL")]
        relay: Option<String>,
        /// Only decisions that may have opened at or after this time, such as 2027-01-01 (UTC) or 2027-01-01T09:30:00+01:00
        #[arg(long, value_name = "TIME", value_parser = dates::parse)]
        since: Option<Millis>,
        /// Go on from this earlier export, with what it lacks, has as open, or has as a payment that was not final. The two may overlap, and `verify` of both counts everything once
        #[arg(long, value_name = "EXPORT", conflicts_with = "since")]
        after: Option<PathBuf>,
        /// Only decisions whose opening is dated before this time
        #[arg(long, value_name = "TIME", value_parser = dates::parse)]
        until: Option<Millis>,
        /// Write what there is, although part of the period is lost or past the retention. With TIME, a loss that ends later still fails it
        // It gives an export after a loss. It is off because a script would take that for the whole period.
        // Turn it on once the auditor knows of the gap. See `journal/clients/off-by-default.md`.
        #[arg(long, value_name = "TIME", num_args = 0..=1, require_equals = true)]
        #[arg(default_missing_value = "all", value_parser = AllowedGaps::parse)]
        allow_gaps: Option<AllowedGaps>,
    },
}

struct Desk<'a> {
    session: &'a Session,
    client: &'a Client,
    relay: Option<RelayClient>,
    progress: ProgressBar,
}

impl Host for Desk<'_> {
    fn client(&self) -> &Client {
        self.client
    }

    async fn chain(&self, committee: Name) -> Result<Chain> {
        self.session.whole_chain(committee, true).await
    }

    async fn history_for(&self, receipt: &Receipt) -> Result<Option<Arc<RosterHistory>>> {
        self.session.history_for(receipt).await
    }

    async fn payment(&self, vault: Name, reference: &Reference) -> Result<Option<Answer>> {
        let Some(relay) = &self.relay else { return Ok(None) };
        let Status { voucher, candidates: mut vouchers, is_final, state, .. } =
            relay.status(vault, reference).await?;
        let transaction = voucher.as_ref().and_then(|it| Some(it.transaction?.hash));
        let other = voucher.filter(|it| !vouchers.contains(it));
        vouchers.extend(other);
        let unpaid = match state {
            State::Failed => Some(Unpaid::Failed),
            State::Unknown => Some(Unpaid::Unknown),
            _ => None,
        };
        Ok(Some(Answer { vouchers, transaction, is_final, unpaid }))
    }

    async fn policy(&self, hash: Hash) -> Result<Arc<Policy>> {
        let relay = self.relay.as_ref().expect("only a relay gives vouchers");
        super::payment::document(self.session, relay, hash).await
    }

    fn note_progress(&self, decisions: usize) {
        self.progress.inc(decisions as u64);
        let done = count(self.progress.position() as usize, "decision");
        self.progress.set_message(format!("exported {done}"));
    }
}

pub async fn run(session: &Session, command: Command) -> Result<()> {
    let Command::Export {
        committees,
        prefix,
        all,
        out,
        csv,
        relay,
        since,
        after,
        until,
        allow_gaps,
    } = command;
    if csv.as_deref().map(std::path::absolute).transpose()? == Some(std::path::absolute(&out)?) {
        return Err(usage("--out and --csv need a file each"));
    }
    let (client, mut names) = (session.client()?, BTreeSet::from_iter(committees));
    let is_of_one = names.len() == 1 && !all && prefix.is_none();
    if all || prefix.is_some() {
        let (found, start) =
            (client.committees(None).await?, prefix.as_ref().map_or("", Name::as_str));
        all_reached(&found.unreachable).and_then(|()| session.tell_left_out())?;
        names.extend(
            found
                .epochs
                .iter()
                .map(|it| it.committee())
                .filter(|it| it.as_str().starts_with(start)),
        );
        session.share_verifier(Default::default);
    }
    if names.is_empty() {
        return Err(usage("this credential can read no such committee"));
    }
    let committees = Vec::from_iter(names);
    let read = |path: PathBuf| Coverage::read(&path, &committees).context(files::shown(&path));
    let after = after.map(read).transpose()?.unwrap_or_default();
    let allow_gaps = allow_gaps.unwrap_or_default();
    let export = Export { committees, since_ms: since, until_ms: until, after, allow_gaps };
    let relay = relay.as_deref().map(RelayClient::new).transpose()?;
    let desk = Desk { session, client, relay, progress: terminal::progress("exporting", None) };
    let sections = export.write(&desk, &out).await?;
    drop(desk);
    csv.iter().try_for_each(|csv| verify::write_report(session, &out, csv))?;

    let total = Summary::of_all(&sections);
    let mut json = if is_of_one { json!(sections[0]) } else { json!({"committees": sections}) };
    json["file"] = json!(out);
    session.print(&json, || {
        let facts = describe::fields(Summary::facts(&sections));
        let csv = csv.map(|it| format!("verified it, and wrote {}\n", it.display()));
        format!("wrote {}: {total}\n{facts}{}", out.display(), csv.unwrap_or_default())
    })
}
