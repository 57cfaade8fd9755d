//! `quorate plan`, and what `sign`, `submit` and `committee pin` do with its file.

use super::offline;
use crate::describe::{self, count, list};
use crate::exit::{self, unverified, usage};
use crate::session::Session;
use crate::terminal::{self, indent, table};
use crate::{edits, files};
use anyhow::{Context, Result};
use quorate_client::plan::{Group, Plan, Review, Step};
use quorate_client::written::{Layout, List, People, next_config};
use quorate_protocol::{Config, Epoch, Name, Suspect};
use quorate_session::Task;
use quorate_session::plans::Enacted;
use quorate_session::signing::Signing;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// The people and the committees as they should be, in TOML
    list: PathBuf,
    /// The file to write, for `quorate sign` and `quorate submit` [default: only compare]
    #[arg(long, value_name = "FILE", value_parser = files::new_path)]
    out: Option<PathBuf>,
    /// This member will not sign, and so is to propose nothing
    #[arg(long, value_name = "NAME", value_parser = edits::name)]
    away: Vec<Name>,
    /// In each committee that thaws, say that this reported key was not stolen
    #[arg(long, value_name = "KEY", value_parser = edits::suspect, requires = "unfreeze")]
    pardon: Vec<Suspect>,
    #[command(flatten)]
    incident: edits::Incident,
}

pub async fn run(session: &Session, args: Args) -> Result<()> {
    let opened = files::read_toml::<List>(&args.list)?.open(&edits::keys_beside(&args.list));
    let (people, layouts) = opened.map_err(usage).with_context(|| files::shown(&args.list))?;
    let compare = async |(name, layout): (&Name, _)| {
        (*name, args.step(session, *name, layout, &people).await)
    };
    session.share_verifier(Default::default);
    let results = session.each(Task::ComparingCommittees, &layouts, compare).await;
    let steps = Vec::from_iter(results.iter().filter_map(|(_, it)| it.as_ref().ok()?.clone()));
    let failures =
        Vec::from_iter(results.iter().filter_map(|(name, it)| Some((*name, it.as_ref().err()?))));
    terminal::note(
        describe_all(Review::of(&steps)) + &other_seats(session, &steps, &layouts).await?,
    );
    let (changed, unchanged) = (steps.len(), layouts.len() - steps.len() - failures.len());
    let mut text =
        format!("{} to change, and {unchanged} as listed\n", count(changed, "committee"));
    let out = args.out.as_ref().filter(|_| changed > 0);
    if let Some(path) = out {
        files::write(path, Plan::new(steps)?.to_json())?;
        text += &format!(
            "wrote {0}; next, `quorate sign {0}` and `quorate submit {0}`\n",
            path.display()
        );
    }
    let failed = failures
        .iter()
        .map(|(name, why)| json!({"committee": name, "failure": exit::to_json(why)}));
    let json = json!({"file": out, "changed": changed, "unchanged": unchanged, "results": Value::from_iter(failed)});
    session.print(&json, || {
        text + &together(failures.iter().map(|(name, why)| (*name, failed_by(why))))
    })?;
    exit::conclude(results.iter().map(|(_, it)| exit::code_of(it)))
}

impl Args {
    async fn step(
        &self,
        session: &Session,
        name: Name,
        layout: &Layout,
        people: &People,
    ) -> Result<Option<Step>> {
        let wanted = |live: &Config| {
            let listed = layout.config(people, &edits::keys_beside(&self.list), live.frozen)?;
            next_config(live, Some(listed), &self.incident.changes(), self.incident.routine)
        };
        let signing = if self.out.is_some() { Signing::ByFile } else { Signing::Now };
        let warn = async |live: &Epoch, next: &Epoch| {
            let warnings = super::rotation::thaw_warnings(session, live, next).await?;
            warnings.lines().for_each(|it| terminal::note(format!("{name}: {it}")));
            Ok(())
        };
        session.draft_step(name, wanted, &self.pardon, &self.away, signing, warn).await
    }
}

/// Warns of each key that leaves a committee of the list, and sits in one that the list lacks.
async fn other_seats(
    session: &Session,
    steps: &[Step],
    listed: &BTreeMap<Name, Layout>,
) -> Result<String> {
    let mut warnings = String::new();
    for (name, key) in BTreeSet::from_iter(steps.iter().flat_map(Step::leavers)) {
        let seats = session.client()?.committees(Some(*key)).await?;
        let others =
            seats.epochs.iter().map(|it| it.committee()).filter(|it| !listed.contains_key(it));
        let unseen = seats.unreachable.iter().map(|shard| format!("perhaps some of shard {shard}"));
        if let others @ [_, ..] = &Vec::from_iter(others.map(|it| it.to_string()).chain(unseen))[..]
        {
            warnings += &format!(
                "WARNING: {name}'s key stays in committees that are not listed: {}\n",
                list(others)
            );
        }
    }
    Ok(warnings)
}

fn describe_all(Review { founders, groups, submit_by_ms }: Review) -> String {
    let founder = |&(name, key, seats): &(Name, _, usize)| {
        let is_shared = founders.iter().filter(|it| it.0 == name || it.1 == key).count() > 1;
        let warning = if is_shared { "; WARNING: this name or key is listed twice" } else { "" };
        [name.to_string(), format!("{key}"), format!("in {seats}{warning}")]
    };
    let mut text = indent(&table(founders.iter().map(founder)));
    for Group { is_new, changes, committees } in &groups {
        let mark =
            if 4 * committees.len() <= groups[0].committees.len() { "EXCEPTION: " } else { "" };
        let deed = if *is_new { "FOUND" } else { "ROTATE" };
        let names = match committees.iter().all(|(_, seats)| seats.is_empty()) {
            true => list(committees.iter().map(|(name, _)| name)),
            false => {
                table(committees.iter().map(|(name, seats)| [name.to_string(), seats.clone()]))
            }
        };
        let (committees, changes) = (count(committees.len(), "committee"), table(changes.clone()));
        text += &format!("{mark}{deed} {committees}\n{}{}", indent(&names), indent(&changes));
    }
    text + &describe::fields(submit_by_ms.map(|at| ("submit by", describe::moment(at))))
}

pub async fn sign(session: &Session, mut plan: Plan, path: &Path, only_review: bool) -> Result<()> {
    let keys = if only_review { Vec::new() } else { session.signing_keys()? };
    let steps = if only_review { plan.steps().iter().collect() } else { plan.steps_of(&keys) };
    anyhow::ensure!(!steps.is_empty(), usage("these keys have no say in this plan"));
    let pins = session.check_steps(&steps)?;
    let warning = |&(name, it)| (name, format!("WARNING: each {}", offline::pin_warning(name, it)));
    let warnings = pins.warnings.iter().map(warning);
    let review = Review::of(steps.iter().copied());
    let (json, shown) = (json!(review), describe_all(review) + &together(warnings));
    if only_review {
        return session.print(&json, || shown);
    }
    terminal::note(shown);
    session.confirm(&format!("Sign for {}?", count(steps.len(), "committee")))?;
    session.sign_plan(&mut plan, path, pins).await?;
    let awaited = BTreeSet::from_iter(plan.steps().iter().flat_map(|step| plan.awaited(step)));
    session.print(&json!({"file": path.to_string_lossy(), "complete": awaited.is_empty(), "awaited": awaited}), || {
        match awaited.is_empty() {
            true => format!("{} is ready for `quorate submit`", path.display()),
            false => format!("{} still needs some or all of {}", path.display(), list(&awaited)),
        }
    })
}

pub async fn submit(session: &Session, mut plan: Plan, copies: &[PathBuf]) -> Result<()> {
    for path in copies {
        plan.merge(&quorate_keys::read_text(path)?)
            .map_err(unverified)
            .with_context(|| files::shown(path))?;
    }
    let results = session.submit_plan(&plan).await?;
    let json = results.iter().map(|(epoch, result)| match result {
        Ok(state) => {
            json!({"committee": epoch.committee(), "genesis": epoch.genesis(), "state": word(state)})
        }
        Err(why) => json!({"committee": epoch.committee(), "failure": exit::to_json(why)}),
    });
    session.print(&json!({"results": Value::from_iter(json)}), || {
        let state =
            |result: &Result<Enacted>| result.as_ref().map_or_else(failed_by, |it| word(it).into());
        together(results.iter().map(|(epoch, result)| (epoch.committee(), state(result))))
    })?;
    exit::conclude(results.iter().map(|(_, it)| exit::code_of(it)))
}

fn word(enacted: &Enacted) -> &'static str {
    match enacted {
        Enacted::Founded => "founded",
        Enacted::Waiting => "waiting",
        Enacted::Executed => "executed",
    }
}

fn failed_by(why: &anyhow::Error) -> String {
    format!("{} {why:#}", exit::label(why))
}

/// One line for each thing that is said, with the committees of which it is. The rarest comes last.
fn together(said: impl IntoIterator<Item = (Name, String)>) -> String {
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    said.into_iter().for_each(|(name, words)| alike.entry(words).or_default().push(name));
    let mut alike = Vec::from_iter(alike);
    alike.sort_by_key(|(_, names)| std::cmp::Reverse(names.len()));
    let line =
        |(words, names): (_, Vec<_>)| format!("{words} ({}): {}\n", names.len(), list(names));
    alike.into_iter().map(line).collect()
}
