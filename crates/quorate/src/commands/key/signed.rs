//! `quorate key signed`: everything that the service holds with one key's signature.

use crate::commands::{missing_from_list, none_missing, nothing};
use crate::describe::{self, short};
use crate::session::Session;
use crate::{edits, terminal};
use anyhow::Result;
use quorate_crypto::PublicKey;
use quorate_protocol::Name;
use quorate_session::error::all_reached;
use quorate_session::retiring::{Row, Trail};
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    /// The public key
    #[arg(value_name = "KEY", value_parser = quorate_keys::read_public_key)]
    signer: PublicKey,
    /// Look only in these [default: every committee]
    #[arg(value_name = "COMMITTEE", value_parser = edits::name)]
    committees: Vec<Name>,
}

pub async fn run(session: &Session, Args { signer, committees }: Args) -> Result<()> {
    let Trail { rows, gaps, unreachable, .. } = session.signed_by(signer, committees).await?;
    session.print(&json!({"signed": rows, "gaps": gaps, "unreachable": unreachable}), || {
        let cells = |row: &Row| {
            [
                match (row.time_ms, row.submit_by_ms) {
                    (Some(ms), _) => describe::time(ms),
                    (None, Some(ms)) => format!("proposed before {}", describe::time(ms)),
                    (None, None) => "not recorded".into(),
                },
                row.committee.to_string(),
                row.kind.into(),
                row.id.map(short).unwrap_or_default(),
                row.epoch.to_string(),
                row.signed.join(", "),
                row.outcome.to_string(),
            ]
        };
        let headings = ["TIME", "COMMITTEE", "KIND", "ID", "EPOCH", "SIGNED", "OUTCOME"];
        let empty = nothing("this key has signed nothing that is kept", &unreachable);
        let missing = gaps.iter().map(|(name, gaps)| (name, missing_from_list(gaps)));
        let missing = missing.filter(|(_, text)| !text.is_empty());
        terminal::listing(headings, rows.iter().map(cells), empty)
            + &missing.map(|(name, text)| format!("{name}: {text}")).collect::<String>()
    })?;
    all_reached(&unreachable).and(none_missing(gaps.values().flatten()))
}
