//! `quorate sign` and `quorate submit`: the two halves of signing by file.

use crate::describe::{holder, list};
use crate::session::Session;
use crate::signing::{Act, Bundle, Signable, review};
use crate::{terminal, verified};
use anyhow::Result;
use quorate_rules::Epoch;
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
    let mut unpinned: Vec<&Epoch> = Vec::new();
    let mut shown = String::new();
    let epochs: Vec<_> = items.iter().map(|item| item.epoch.clone()).collect();
    for (item, epoch) in items.iter().zip(&epochs) {
        let pin = session.pins.get(epoch.network(), epoch.committee())?;
        // A founder may be handed a second draft. Only a committee that was seen to exist is fixed.
        let pin = pin.filter(|pin| item.act != Act::Found || pin.verified.is_some());
        let known = session.pins.check(epoch, pin.as_ref())? || session.in_cluster_file(epoch)?;
        if let Some(earlier) = unpinned.iter().find(|it| it.committee() == epoch.committee()) {
            anyhow::ensure!(
                earlier.genesis() == epoch.genesis(),
                "the file holds two committees of one name"
            );
        } else if pin.is_none() {
            unpinned.push(epoch);
        }
        shown += &review(item);
        if !known && item.act != Act::Found {
            shown += "WARNING: this machine does not know this committee. Compare its genesis, or pass --genesis.\n";
        }
    }
    if args.review {
        return session.print(&json!({"items": items}), || shown);
    }
    let keys = session.signing_keys()?;
    items.iter().try_for_each(|item| item.check_signers(&keys))?;
    terminal::note(shown);
    session.sign(&mut items)?;
    Bundle::write(&args.file, &items)?;
    for epoch in unpinned {
        session.pins.pin_genesis(epoch)?;
        terminal::note(verified::first_use(epoch));
    }
    let lacking = items.iter().find_map(|item| item.check_complete(&item.signed_by()).err());
    let signers = |item: &Signable| {
        item.signed_by().iter().map(|key| holder(key, item.epochs())).collect::<Vec<_>>()
    };
    let json = json!({
        "file": args.file, "complete": lacking.is_none(),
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
        [item] => session.submit_one(item).await?.print(session),
        items => session.print_results(session.submit(items).await),
    }
}
