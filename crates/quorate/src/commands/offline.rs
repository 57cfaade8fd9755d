//! `quorate sign` and `quorate submit`: the two halves of signing by file.

use super::plan;
use crate::describe::{count, holder, list};
use crate::exit::{self, Partly, usage};
use crate::session::Session;
use crate::signing::review;
use crate::{results, terminal};
use anyhow::{Result, ensure};
use quorate_protocol::Name;
use quorate_session::signing::{Batch, Contents, PinWarning, Signable, SigningFile};
use serde_json::json;
use std::collections::BTreeSet;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Sign {
    /// The signature is added to this file
    file: PathBuf,
    /// Only show what would be signed
    #[arg(long)]
    review: bool,
}

#[derive(clap::Args)]
pub struct Submit {
    /// Copies of one file that were signed apart are merged
    #[arg(required = true)]
    files: Vec<PathBuf>,
}

pub fn pin_warning(committee: Name, warning: PinWarning) -> String {
    match warning {
        PinWarning::Replaces(other) => format!("replaces your pin of another {committee}, {other}"),
        PinWarning::Unknown => {
            "is new to this machine. Compare its genesis, or pass --genesis".into()
        }
    }
}

pub async fn sign(session: &Session, args: Sign) -> Result<()> {
    let items = match Contents::read(&args.file)? {
        Contents::Plan(it) => return plan::sign(session, it, &args.file, args.review).await,
        Contents::Items(items) => items,
    };
    let file = SigningFile::new(session, &args.file, items)?;

    let mut shown = review(file.items());
    for &(committee, warning) in file.warnings() {
        shown += &format!("WARNING: {committee} {}.\n", pin_warning(committee, warning));
    }
    if args.review {
        return session.print(&json!({"items": file.items()}), || shown);
    }
    file.check_keys()?;

    terminal::note(shown);
    session.confirm_signing(file.items())?;
    let items = file.sign()?;
    let begun = items.iter().filter(|item| !item.signatures.is_empty());
    let lacking = begun.filter_map(|item| item.check_complete(&item.signed_by()).err()).next();
    let signers = |item: &Signable| {
        item.signed_by().iter().map(|key| holder(key, item.epochs())).collect::<Vec<_>>()
    };
    let json = json!({
        "file": args.file.to_string_lossy(), "complete": lacking.is_none(),
        "signed_by": items.iter().map(signers).collect::<Vec<_>>(),
    });
    session.print(&json, || {
        let next =
            lacking.as_ref().map_or("it is ready for `quorate submit`".into(), ToString::to_string);
        let mut seen = BTreeSet::new();
        let names = items.iter().flat_map(signers).filter(|name| seen.insert(name.clone()));
        format!("{} is signed by {}; {next}", args.file.display(), list(names))
    })
}

pub async fn submit(session: &Session, args: Submit) -> Result<()> {
    let mut batch = Batch::default();
    for path in &args.files {
        let held = match Contents::read(path)? {
            Contents::Items(held) => held,
            Contents::Plan(it) if batch.is_empty() => {
                return plan::submit(session, it, &args.files[1..]).await;
            }
            Contents::Plan(_) => return Err(usage("submit a plan apart from other files")),
        };
        batch.add(held)?;
    }
    if let unsigned @ 1.. = batch.left_out() {
        terminal::note(format!("leaving out {} that nobody has signed", count(unsigned, "item")));
    }
    let mut results = batch.submit(session).await;
    let unstopped = results.iter().flatten().filter(|it| it.has_stopped() == Some(false));
    let unstopped = Vec::from_iter(unstopped.map(|it| it.item.epoch.committee()));
    match results.len() {
        1 => results::print(session, &results.remove(0)?)?,
        _ => results::print_all(session, results)?,
    }
    let summary = format!("the key is NOT YET STOPPED in {}", list(&unstopped));
    ensure!(unstopped.is_empty(), Partly { code: exit::PARTLY_DONE, summary });
    Ok(())
}
