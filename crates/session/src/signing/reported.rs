//! The opens with no reference whose results this home has reported, so that an equal one is meant.
//!
//! Each day has a file of ids. To lose one can cause only a refusal, so nothing here is synced.

use super::{Act, Signable, Signing};
use crate::error::usage;
use crate::session::Session;
use crate::verified::read_error;
use anyhow::{Context, Result};
use quorate_client::equals::{self, Question};
use quorate_protocol::{Id, Millis};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;

const FOLDER: &str = "reported-opens";
const DAY_MS: Millis = 24 * 60 * super::MINUTE_MS;
/// Longer than most decisions stay open.
const DAYS_KEPT: u64 = 7;

impl Session {
    pub(super) fn note_reported(&self, id: Id) -> Result<()> {
        let (folder, today) = (self.home().join(FOLDER), quorate_client::now_ms() / DAY_MS);
        let path = folder.join(today.to_string());
        if !path.exists() {
            quorate_files::private::write_at_home(&path, "")?;
            for file in fs::read_dir(folder)?.flatten() {
                let day = file.file_name().to_string_lossy().parse::<u64>();
                if day.is_ok_and(|day| day + DAYS_KEPT < today) {
                    _ = fs::remove_file(file.path());
                }
            }
        }
        Ok(File::options().append(true).open(path)?.write_all(format!("{id}\n").as_bytes())?)
    }

    /// Another machine may have been killed with this very open, and both decisions could be paid.
    pub(crate) async fn refuse_if_unreported(
        &self,
        item: &Signable,
        signing: Signing,
    ) -> Result<()> {
        let Act::Open { payload, rule, reference: None, .. } = &item.act else { return Ok(()) };
        let (client, committee, mut reported) =
            (self.client()?, item.epoch.committee(), BTreeSet::new());
        for file in fs::read_dir(self.home().join(FOLDER)).into_iter().flatten().flatten() {
            let ids = fs::read_to_string(file.path()).unwrap_or_default();
            reported.extend(ids.lines().flat_map(str::parse).map(|id: Id| id.hash()));
        }
        let openers = if signing == Signing::ByFile { Vec::new() } else { self.signing_keys()? };
        let barred =
            Box::pin(equals::barred((client, client), committee, &openers, &reported)).await;
        let barred = barred.map_err(read_error).context(
            "nothing was sent, since an open with no --reference needs a look at the history",
        )?;
        barred.get(&Question::of(payload, *rule)).map_or(Ok(()), |equal| Err(usage(equal)))
    }
}
