//! Audit exports, the [`Report`] that makes a spreadsheet of them, and the [`timeline`] of who could sign.
//!
//! An export is one JSON value a line. It has a *section* for each committee: a header, the chain,
//! each decision's certificate with the times of its votes, the proposals, any vouchers of a gate with how each payment stood,
//! and its [`Coverage`].

#![warn(missing_docs)]

mod allowed;
mod coverage;
pub mod dates;
pub mod listing;
mod payments;
mod report;
mod section;
mod spans;
pub mod timeline;
pub mod verify;

pub use allowed::AllowedGaps;
pub use coverage::Coverage;
pub use payments::{Answer, Payments, lacking_document};
pub use quorate_gate_api::Voucher;
pub use report::Report;
pub use section::{Entry, Summary};

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use quorate_client::Client;
use quorate_crypto::Hash;
use quorate_files::Draft;
use quorate_policy::Policy;
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::proof::{Chain, Receipt};
use quorate_protocol::{Millis, Name, Reference, Refusal};
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Seek, Write};
use std::{path::Path, sync::Arc};

/// Sections that are read at once. A quiet committee's is mostly waiting for answers.
const SECTIONS_AT_ONCE: usize = 64;
/// A section that waits for its turn in the file is kept on disk beyond this.
const MOST_HELD_BYTES: usize = 1 << 20;

/// Why nothing is written, where neither the service nor a file has failed.
#[derive(Debug, thiserror::Error)]
pub enum Refused {
    /// What was asked for makes no sense.
    #[error("{0}")]
    Usage(String),
    /// Part of the period is lost, or past the retention.
    #[error("{0}")]
    Incomplete(Refusal),
    /// This decision has no certificate, and may yet pass.
    #[error(
        "decision {0} is open, and has lost its payload or a signature; --allow-gaps lists it without them"
    )]
    Unproven(quorate_protocol::Id),
}

/// What an export needs of the program that makes it, which knows what it trusts.
pub trait Host {
    /// The connection to the service.
    fn client(&self) -> &Client;
    /// A committee's verified chain from its genesis, with times.
    fn chain(&self, committee: Name) -> impl Future<Output = Result<Chain>>;
    /// See [`Client::history_for`].
    fn history_for(
        &self,
        receipt: &Receipt,
    ) -> impl Future<Output = Result<Option<Arc<RosterHistory>>>>;
    /// What has become of a vault's approval, if the program has a relay to ask.
    fn payment(
        &self,
        _vault: Name,
        _reference: &Reference,
    ) -> impl Future<Output = Result<Option<Answer>>> {
        async { Ok(None) }
    }
    /// The policy with this hash. It is asked for only after a voucher, if it takes that to tell who the gate is.
    fn policy(&self, hash: Hash) -> impl Future<Output = Result<Arc<Policy>>> {
        async move { anyhow::bail!("the policy {hash} is not here") }
    }
    /// So many more decisions are written.
    fn note_progress(&self, decisions: usize);
}

/// What is to be exported.
pub struct Export {
    /// Each gets a section, in this order.
    pub committees: Vec<Name>,
    /// Only decisions that may have opened at or after this.
    pub since_ms: Option<Millis>,
    /// Only decisions whose opening is dated before this.
    pub until_ms: Option<Millis>,
    /// For these committees, only what an earlier export with this coverage lacks.
    pub after: BTreeMap<Name, Coverage>,
    /// It is written although these parts of the period are gone.
    pub allow_gaps: AllowedGaps,
}

impl Export {
    /// Writes the whole file or none, and returns a summary of each section.
    pub async fn write(&self, host: &impl Host, path: &Path) -> Result<Vec<Summary>> {
        let (mut file, mut summaries) = (Draft::new(path)?, Vec::new());
        let folder = file.path().with_file_name(".");
        let mut append = |bytes: &[u8]| file.append(bytes).map(|()| write_behind(&file, bytes));
        if let [only] = self.committees[..] {
            summaries.push(self.section(host, only, &mut append).await.context(only)?);
        } else {
            let read = async |committee: &Name| {
                let mut held = tempfile::spooled_tempfile_in(MOST_HELD_BYTES, &folder);
                let mut hold = |bytes: &[u8]| Ok(held.write_all(bytes)?);
                let summary =
                    self.section(host, *committee, &mut hold).await.context(*committee)?;
                held.rewind()?;
                anyhow::Ok((summary, BufReader::with_capacity(MOST_HELD_BYTES, held)))
            };
            let mut sections = stream::iter(&self.committees).map(read).buffered(SECTIONS_AT_ONCE);
            while let Some((summary, mut held)) = sections.next().await.transpose()? {
                while let piece @ [_, ..] = held.fill_buf()? {
                    let length = append(piece).map(|()| piece.len())?;
                    held.consume(length);
                }
                summaries.push(summary);
            }
        }
        file.publish().map(|()| summaries)
    }
}

/// Only a page of certificates is worth the system call.
fn write_behind(file: &Draft, written: &[u8]) {
    if written.len() >= 64 << 10 {
        file.write_behind();
    }
}
