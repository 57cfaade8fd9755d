//! `quorate sign` and `quorate submit`: the two halves of signing by file.

use super::alarms::as_warnings;
use super::plan;
use crate::describe::{holder, list};
use crate::exit::usage;
use crate::session::Session;
use crate::signing::review_by;
use crate::{results, terminal};
use anyhow::Result;
use quorate_client::guards::reports_beside;
use quorate_protocol::Name;
use quorate_session::signing::{Act, Batch, Contents, PinWarning, Signable, SigningFile};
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
    /// With a scoped credential: exit 0 though a revoked key may sit in committees that it cannot see
    // It lets a tenant's script succeed. It is off because the key may still sign elsewhere. Turn it on if
    // the key sits only in your own committees. See `journal/rules/standing-alarms.md`.
    #[arg(long)]
    within_scope: bool,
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

    let known = file.known_epochs().iter().map(Option::as_deref);
    let mut shown = review_by(file.items().iter().zip(known.clone()));
    for item in file.items() {
        if let Act::VoteOnDecision { open, .. } = &item.act {
            shown += &as_warnings(reports_beside(&[open.body.opener], &item.reported, &item.epoch));
        }
    }
    let binds_no_epoch =
        |it: &Act| matches!(it, Act::Report { .. } | Act::Open { rule: Some(_), .. });
    let mut named = file.items().iter().zip(known.clone()).filter(|(_, known)| known.is_some());
    if named.any(|(it, _)| binds_no_epoch(&it.act)) {
        shown += "WARNING: a report or an open signs no epoch, and this machine cannot tell whether these names and \
                  rules are still the live ones. Compare the key or the rule with `quorate committee show`.\n";
    }
    for &(committee, warning) in file.warnings() {
        shown += &format!("WARNING: {committee} {}.\n", pin_warning(committee, warning));
    }
    if args.review {
        return session
            .print(&json!({"items": file.items(), "known_epochs": Vec::from_iter(known)}), || {
                shown
            });
    }
    file.check_keys()?;

    terminal::note(shown);
    session.confirm_signing(file.items())?;
    let items = file.sign()?;
    let begun = items.iter().filter(|item| !item.signatures.is_empty());
    let lacking =
        begun.clone().filter_map(|item| item.check_complete(&item.signed_by()).err()).next();
    let begun = BTreeSet::from_iter(begun.map(|it| it.epoch.committee()));
    let untouched = &BTreeSet::from_iter(items.iter().map(|it| it.epoch.committee())) - &begun;
    let lacking = lacking.or_else(|| {
        let why = format!(
            "nobody has signed for {}, so `quorate submit` can send only the rest",
            list(&untouched)
        );
        (!untouched.is_empty()).then(|| usage(why))
    });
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
    let stolen = batch.stolen_keys();
    let results = batch.submit(session).await;
    if stolen.is_empty() {
        return results::print_any(session, results);
    }
    super::key::conclude_file(session, &stolen, results, args.within_scope).await
}
