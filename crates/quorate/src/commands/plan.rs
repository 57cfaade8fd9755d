//! `quorate plan`, and what `sign`, `submit` and `committee pin` do with its file.

use super::offline;
use crate::describe::{self, count, list};
use crate::exit::{self, Stop, unverified, usage};
use crate::session::Session;
use crate::terminal::{self, indent, table};
use crate::{edits, files, results};
use anyhow::{Context, Result, ensure};
use quorate_client::plan::{Group, Plan, Review, Step};
use quorate_client::written::{Layout, List, People, next_config};
use quorate_crypto::PublicKey;
use quorate_protocol::{Config, Epoch, Name, Suspect};
use quorate_session::Task;
use quorate_session::plans::CheckedSteps;
use quorate_session::signing::{Contents, Done, Signing};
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
    /// In each committee that thaws, say that this reported key was not stolen. `lost` also ends the hold of a restore
    #[arg(long, value_name = "KEY", value_parser = edits::suspect)]
    pardon: Vec<Suspect>,
    #[command(flatten)]
    incident: edits::Incident,
}

pub async fn run(session: &Session, args: Args) -> Result<()> {
    if !args.incident.unfreeze && args.pardon.iter().any(|it| *it != Suspect::LOST) {
        return Err(usage("--pardon needs --unfreeze, unless it is `--pardon lost`"));
    }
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
    let policies = session.policies_for(&steps)?;
    terminal::note(
        describe_all(Review::of(&steps, &policies))
            + &other_seats(session, &steps, &layouts).await?,
    );
    let (changed, unchanged) = (steps.len(), layouts.len() - steps.len() - failures.len());
    let mut text =
        format!("{} to change, and {unchanged} as listed\n", count(changed, "committee"));
    let out = args.out.as_ref().filter(|_| changed > 0);
    if let Some(path) = out {
        let plan = Plan::new(steps, policies)?;
        session.keep_policies(plan.policies())?;
        files::write(path, plan.to_json())?;
        session.note_drafts(plan.steps()).await?;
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
            let (keys, policies) =
                (edits::keys_beside(&self.list), edits::policies_beside(session, &self.list));
            let listed = layout.config(people, &keys, &policies, live)?;
            next_config(live, Some(listed), &self.incident.changes())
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
    ensure!(!steps.is_empty(), usage("these keys have no say in this plan"));
    let pins = session.check_steps(&steps)?;
    let own = BTreeSet::from_iter(steps.iter().map(|it| it.next().committee()));
    let others = plan.steps().iter().filter(|it| !own.contains(&it.next().committee())).map(|it| {
        let deed = if it.parent().is_none() { "founds" } else { "rotates" };
        (it.next().committee(), format!("The file also {deed} these, in which you have no say"))
    });
    // This machine may have a replaced document that the plan's author lacked.
    let mut policies = session.policies_for(plan.steps())?;
    plan.policies().all().for_each(|it| _ = policies.add(it.clone()));
    let review = Review::of(steps.iter().copied(), &policies);
    let (json, shown) =
        (json!(review), describe_all(review) + &together(others) + &pin_warnings(&pins));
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
        Ok(done) => {
            let mut json = json!({"committee": epoch.committee(), "genesis": epoch.genesis(), "state": word(done)});
            done.setback.iter().for_each(|why| json["failure"] = exit::to_json(why));
            json
        }
        Err(why) => json!({"committee": epoch.committee(), "failure": exit::to_json(why)}),
    });
    session.print(&json!({"results": Value::from_iter(json)}), || {
        let state = |name: Name, result: &Result<Done>| match result {
            Ok(done @ Done { setback: Some(why), .. }) => format!("{}, but {why:#}", word(done)),
            Ok(done) => word(done).into(),
            // Like failures share a line, which lists their committees.
            Err(why) => failed_by(why).replacen(&format!(" {name}: "), " ", 1),
        };
        together(
            results.iter().map(|(epoch, it)| (epoch.committee(), state(epoch.committee(), it))),
        )
    })?;
    exit::conclude(results.iter().map(|(_, it)| it.as_ref().map_or_else(exit::code, results::code)))
}

/// Whoever carried the file may have added a founding of his own, so each needs someone who has reviewed it:
/// this machine's user, now or before, or the holder of a key that the user names.
pub async fn pin(session: &Session, path: &Path, signed_by: &[PublicKey]) -> Result<()> {
    let Contents::Plan(plan) = Contents::read(path)? else { return Err(usage("it is no plan")) };
    let founded = Vec::from_iter(plan.steps().iter().filter(|it| it.parent().is_none()));
    ensure!(!founded.is_empty(), usage("this plan founds no committee"));
    let checked = session.check_steps(&founded)?;
    let mut unreviewed = Vec::new();
    for step in &founded {
        let is_reviewed = match signed_by {
            [] => session.has_reviewed(step.next())?,
            keys => keys.iter().any(|key| plan.is_signed_by(step, key)),
        };
        unreviewed.extend((!is_reviewed).then_some(*step));
    }
    ensure!(
        signed_by.is_empty() || unreviewed.is_empty(),
        unverified(format!(
            "nothing was pinned, since no key of --signed-by has signed {}",
            list(unreviewed.iter().map(|it| it.next().committee()))
        ))
    );
    // An old draft that the same member signed would otherwise replace a later one.
    if !unreviewed.is_empty() || !checked.warnings.is_empty() {
        let replaced = founded
            .iter()
            .filter(|it| checked.warnings.iter().any(|(name, _)| *name == it.next().committee()));
        let shown = BTreeMap::from_iter(
            unreviewed.iter().chain(replaced).map(|it| (it.next().committee(), *it)),
        );
        terminal::note(
            describe_all(Review::of(shown.values().copied(), plan.policies()))
                + &pin_warnings(&checked),
        );
        let question = format!(
            "Pin {}, so that this machine pays what they approve?",
            count(shown.len(), "committee")
        );
        session.confirm(&question).map_err(|why| match why.downcast_ref() {
            Some(Stop::Usage(_)) => usage(
                "nothing was pinned, since nobody is there to review it; name a member's key with --signed-by",
            ),
            _ => why,
        })?;
    }
    session.keep_policies(plan.policies())?;
    session.pin_steps(&Vec::from_iter(founded.iter().copied().cloned())).await?;
    let pins =
        BTreeMap::from_iter(founded.iter().map(|it| (it.next().committee(), it.next().genesis())));
    session.print(&pins, || format!("pinned {}", count(pins.len(), "committee")))
}

fn pin_warnings(checked: &CheckedSteps) -> String {
    let warning = |&(name, it)| (name, format!("WARNING: each {}", offline::pin_warning(name, it)));
    together(checked.warnings.iter().map(warning))
}

fn word(done: &Done) -> &'static str {
    match done.outcome() {
        None => "founded",
        Some(_) if done.is_waiting() => "waiting",
        Some(_) => "executed",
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
