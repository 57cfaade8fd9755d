//! `quorate sign` and `quorate submit`: the two halves of signing by file.

use crate::describe::{holder, list};
use crate::pins::Pin;
use crate::session::Session;
use crate::signing::{Act, Bundle, Signable, review};
use crate::{terminal, verified};
use anyhow::Result;
use quorate_protocol::Failure;
use serde_json::json;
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

pub async fn sign(session: &Session, args: Sign) -> Result<()> {
    let mut items = Bundle::read(&args.file)?;
    let mut shown = String::new();
    let mut unpinned = Vec::new();
    for item in &mut items {
        let mut pin = session.pins.get(item.epoch.network(), item.epoch.committee())?;
        pin.iter().flat_map(|pin| &pin.verified).for_each(|known| item.learn(known, &[]));
        let Signable { act, epoch, .. } = &*item;
        // A founder may be handed a second draft. Only a committee that was seen to exist is fixed.
        let is_draft = |pin: &mut Pin| *act == Act::Found && pin.verified.is_none();
        if let Some(Pin { genesis, .. }) = pin.take_if(is_draft)
            && genesis != epoch.genesis()
        {
            shown += &format!(
                "WARNING: this replaces your pin of another {}, {genesis}.\n",
                epoch.committee()
            );
        }
        let known = session.pins.check(epoch, pin.as_ref())? | session.in_cluster_file(epoch)?;
        if pin.is_none() && !unpinned.contains(epoch) {
            unpinned.push(epoch.clone());
            if !known && *act != Act::Found {
                shown += &format!(
                    "WARNING: {} is new to this machine. Compare its genesis, or pass --genesis.\n",
                    epoch.committee()
                );
            }
        }
    }
    let shown = review(&items) + &shown;
    if args.review {
        return session.print(&json!({"items": items}), || shown);
    }
    let keys = session.signing_keys()?;
    items.iter().try_for_each(|item| item.check_signers(&keys))?;
    terminal::note(shown);
    session.sign(&mut items)?;
    Bundle::write(&args.file, &items)?;
    for epoch in unpinned {
        session.pins.pin_genesis(&epoch)?;
        if !session.in_cluster_file(&epoch)? {
            terminal::note(verified::first_use(&epoch));
        }
    }
    let lacking = items.iter().find_map(|item| item.check_complete(&item.signed_by()).err());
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
        format!("{} is signed by {}; {next}", args.file.display(), list(signers(&items[0])))
    })
}

pub async fn submit(session: &Session, args: Submit) -> Result<()> {
    let mut items: Vec<Signable> = Vec::new();
    for path in &args.files {
        for item in Bundle::read(path)? {
            if !items.iter_mut().any(|held| held.merge(&item)) {
                items.push(item);
            }
        }
    }
    match items.as_slice() {
        [item] => session.submit_one(item).await.map_err(|why| qualify(why, item))?.print(session),
        items => session.print_results(session.submit(items).await),
    }
}

/// Anyone who holds the file can send it, and we know only of the copies sent from here.
fn qualify(error: anyhow::Error, item: &Signable) -> anyhow::Error {
    match error.downcast_ref() {
        Some(Failure::Refused(why)) if item.requests().iter().any(|it| why.can_clear(it)) => {
            error.context("refused for now; a copy that anyone else submits may still take effect")
        }
        _ => error,
    }
}
