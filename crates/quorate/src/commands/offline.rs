//! `quorate sign` and `quorate submit`: the two halves of signing by file.

use super::plan;
use crate::describe::{count, holder, list};
use crate::exit::{self, Stop, failure, unverified, usage};
use crate::session::Session;
use crate::signing::{Act, Bundle, Done, Signable, review};
use crate::thaws::Suspicions;
use crate::{files, terminal, verified};
use anyhow::{Context, Result, ensure};
use quorate_client::plan::Plan;
use quorate_protocol::{Choice, Epoch, Failure, Succession, Unknown};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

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

pub enum Contents {
    Plan(Plan),
    Items(Vec<Signable>),
}

pub fn read(path: &Path) -> Result<Contents> {
    let text = quorate_keys::read_text(path)?;
    match Plan::from_json(&text).map_err(unverified).with_context(|| files::shown(path))? {
        Some(plan) => Ok(Contents::Plan(plan)),
        None => Bundle::parse(path, &text).map(Contents::Items),
    }
}

/// Fails if the pin is of another committee. Says whether there is one, and what a signer must be told.
pub fn check_pin(
    session: &Session,
    epoch: &Epoch,
    is_founding: bool,
) -> Result<(bool, Option<String>)> {
    let mut pin = session.pins.get(epoch.network(), epoch.committee())?;
    // A founder may be handed a second draft. Only a committee that was seen to exist is fixed.
    let draft = pin.take_if(|it| is_founding && it.verified.is_none()).map(|it| it.genesis);
    let known = session.pins.check(epoch, pin.as_ref())? | session.in_cluster_file(epoch)?;
    let warning = match draft.filter(|it| *it != epoch.genesis()) {
        Some(other) => Some(format!("replaces your pin of another {}, {other}", epoch.committee())),
        None if known || is_founding => None,
        None => Some("is new to this machine. Compare its genesis, or pass --genesis".into()),
    };
    Ok((pin.is_some(), warning))
}

pub async fn sign(session: &Session, args: Sign) -> Result<()> {
    let mut items = match read(&args.file)? {
        Contents::Plan(it) => return plan::sign(session, it, &args.file, args.review).await,
        Contents::Items(items) => items,
    };
    let (mut shown, count_read) = (String::new(), items.len());
    let mut unpinned = BTreeMap::new();
    for item in &mut items {
        let pin = session.pins.get(item.epoch.network(), item.epoch.committee())?;
        pin.iter().flat_map(|pin| &pin.verified).for_each(|known| item.learn(known, &[]));
        let Signable { act, epoch, .. } = &*item;
        let (is_pinned, warning) = check_pin(session, epoch, *act == Act::Found)?;
        if !is_pinned && unpinned.insert(epoch.genesis(), epoch.clone()).is_none() {
            shown.extend(warning.map(|it| format!("WARNING: {} {it}.\n", epoch.committee())));
        }
    }
    let shown = review(&items) + &shown;
    if args.review {
        return session.print(&json!({"items": items}), || shown);
    }
    let keys = session.signing_keys()?;
    // A file for many committees has items in which these keys have no say.
    if items.iter().all(|item| item.check_signers(&keys).is_err()) {
        items[0].check_signers(&keys)?;
    }
    terminal::note(shown);
    let unsigned = Vec::from_iter((0..items.len()).filter(|at| items[*at].signatures.is_empty()));
    session.sign(&mut items)?;
    session.add_approvals(&mut items, &unsigned)?;
    save_signed(&args.file, &mut items, count_read)?;
    for epoch in unpinned.into_values() {
        let is_ours = |it: &&Signable| it.signed_by().iter().any(|key| keys.contains(key));
        let is_founder =
            items.iter().filter(is_ours).any(|it| it.act == Act::Found && it.epoch == epoch);
        session.pins.pin_genesis(&epoch, is_founder)?;
        if !session.in_cluster_file(&epoch)? {
            terminal::note(verified::first_use(&epoch));
        }
    }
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

/// Others may have signed the file during the review, and their signatures stay.
fn save_signed(path: &Path, items: &mut [Signable], count_read: usize) -> Result<()> {
    let _lock = files::lock(path)?;
    let present = Bundle::read(path)?;
    let absorbs = |(ours, theirs): (&mut Signable, &Signable)| {
        let (is_same, kept) = (ours.merge(theirs), ours.signed_by());
        is_same && theirs.signed_by().iter().all(|key| kept.contains(key))
    };
    ensure!(
        present.len() == count_read && items.iter_mut().zip(&present).all(absorbs),
        "{} has changed during the review, so your signature was not saved; run this again",
        path.display()
    );
    Bundle::write(path, items)
}

pub async fn submit(session: &Session, args: Submit) -> Result<()> {
    let mut items: Vec<Signable> = Vec::new();
    let mut places = BTreeMap::<_, Vec<usize>>::new();
    for path in &args.files {
        let held = match read(path)? {
            Contents::Items(held) => held,
            Contents::Plan(it) if items.is_empty() => {
                return plan::submit(session, it, &args.files[1..]).await;
            }
            Contents::Plan(_) => return Err(usage("submit a plan apart from other files")),
        };
        for item in held {
            let alike = places.entry(item.epoch.hash()).or_default();
            ensure!(
                !alike.iter().any(|at| is_rival_open(&items[*at], &item)),
                usage(
                    "two keys have signed copies of one open, and each copy is a decision of its own; submit one, and discard the other"
                )
            );
            if !alike.iter().any(|at| items[*at].merge(&item)) {
                alike.push(items.len());
                items.push(item);
            }
        }
    }
    let said = Suspicions::in_items(&items);
    let unsigned = items.iter().filter(|item| item.signatures.is_empty()).count();
    if (1..items.len()).contains(&unsigned) {
        terminal::note(format!("leaving out {} that nobody has signed", count(unsigned, "item")));
        items.retain(|item| !item.signatures.is_empty());
    }
    send_whole(&mut items);
    items.sort_by_key(turn);
    let mut held_back = Vec::new();
    items.retain(|it| said.check(it).map_err(|why| held_back.push(Err(why))).is_ok());
    let mut results = Vec::new();
    for together in items.chunk_by(|a, b| turn(a) == turn(b)) {
        let sent = session.submit(together).await;
        results.extend(sent.into_iter().zip(together).map(|(it, item)| qualify(it, item)));
    }
    results.extend(held_back);
    let unstopped = results.iter().flatten().filter(|it| it.has_stopped() == Some(false));
    let unstopped = Vec::from_iter(unstopped.map(|it| it.item.epoch.committee()));
    match results.len() {
        1 => results.remove(0)?.print(session)?,
        _ => session.print_results(results)?,
    }
    let summary = format!("the key is NOT YET STOPPED in {}", list(&unstopped));
    ensure!(unstopped.is_empty(), Stop::Partly { code: exit::PARTLY_DONE, summary });
    Ok(())
}

/// Makes one request of each proposal and the approvals that pass it.
fn send_whole(items: &mut Vec<Signable>) {
    let id = |item: &Signable| item.item().map(|(_, id)| id);
    let is_proposal = |item: &Signable| matches!(item.act, Act::Propose { .. });
    let proposed = BTreeSet::from_iter(items.iter().filter(|it| is_proposal(it)).filter_map(id));
    for item in items.iter_mut() {
        item.whole |= id(item).is_some_and(|it| proposed.contains(&it))
            && item.passes_with(&item.signed_by());
    }
    let whole = BTreeSet::from_iter(items.iter().filter(|it| it.whole).filter_map(id));
    items.retain(|it| !is_proposal(it) || id(it).is_none_or(|id| !whole.contains(&id)));
}

/// A freeze would make a removal stale, so one that executes at once goes before the reports. Those go
/// before a thaw, which they may bar. A vote must find its proposal there.
fn turn(item: &Signable) -> u8 {
    match &item.act {
        Act::VoteOnProposal { proposal, .. } if item.whole => {
            let waits = Succession::of(&item.epoch, &proposal.body).delay_ms().is_some();
            if waits || proposal.body.next.must_settle(&item.epoch) { 4 } else { 0 }
        }
        Act::Report { .. } => 1,
        Act::Propose { .. } => 2,
        _ => 3,
    }
}

/// Its signer is part of an open's id.
fn is_rival_open(one: &Signable, other: &Signable) -> bool {
    matches!(&one.act, Act::Open { reference: None, .. })
        && one.act == other.act
        && one.item().zip(other.item()).is_some_and(|(one, other)| one != other)
}

/// Anyone who holds the file can send it, and we know only of the copies sent from here.
fn qualify(result: Result<Done>, item: &Signable) -> Result<Done> {
    const ELSEWHERE: &str =
        "refused for now; a copy that anyone else submits may still take effect";
    let result = result.map_err(|error| match error.downcast_ref() {
        Some(Failure::Refused(why)) if item.requests().iter().any(|it| why.can_clear(it)) => {
            match item.item() {
                // Whoever believed a refusal would sign it anew, and both could run.
                Some(_) => {
                    failure(Unknown::Unsettled { reason: why.to_string() }).context(ELSEWHERE)
                }
                None => error.context(ELSEWHERE),
            }
        }
        _ => error,
    });
    result.map_err(|error| match error.downcast_ref() {
        Some(Failure::Refused(_)) if would_revoke(item) => error.context(
            "a refused revocation bars no thaw, so run `quorate key revoke` if that key is NOT YET REVOKED",
        ),
        _ => error,
    })
}

fn would_revoke(item: &Signable) -> bool {
    let is_for = matches!(
        item.act,
        Act::Propose { .. } | Act::VoteOnProposal { choice: Choice::Approve, .. }
    );
    is_for && item.next().is_some_and(|next| next.config().revoked != item.epoch.config().revoked)
}
