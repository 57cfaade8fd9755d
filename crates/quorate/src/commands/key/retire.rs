//! `quorate key replace` and `key revoke`: one change, in every committee that holds the old key.
//!
//! Committees share nothing, so each has its own [`Plan`] and its own result. A plan looks at what
//! is pending before it proposes, which makes the command safe to run again and the same for everyone.

use super::admissions::{Admission, Admissions};
use super::first::First;
use super::forms::OtherForms;
use super::left::{Left, none_left};
use super::plan::{Plan, Planner};
use super::scope;
use super::steps::{Steps, failed, result_json, result_text};
use crate::commands::nothing;
use crate::describe::count;
use crate::exit::{self, Partly, usage};
use crate::session::Session;
use crate::signing::Offline;
use crate::{edits, files, terminal};
use anyhow::{Result, ensure};
use quorate_client::retirement::Retirement;
use quorate_crypto::PublicKey;
use quorate_protocol::{Millis, Name};
use quorate_session::Task;
use quorate_session::error::all_reached;
use quorate_session::signing::Bundle;
use serde_json::{Value, json};
use std::collections::{BTreeSet, HashSet};
use std::io::{self, IsTerminal};
use std::mem;
use std::path::Path;
use std::time::{Duration, Instant};

/// For the others on a call to read their own questions.
const USUAL_WAIT_MS: Millis = 60_000;
const LOOK_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Replace {
    /// The public key to retire
    #[arg(value_parser = quorate_keys::read_public_key)]
    old: PublicKey,
    /// The public key that takes its seats
    #[arg(value_parser = quorate_keys::read_public_key)]
    new: PublicKey,
    /// The old key is stolen: also do all that `key revoke` does
    #[arg(long)]
    revoke: bool,
    /// The old key was not stolen. A frozen committee needs this or --revoke
    // It lets an honest member leave during a freeze. It is off because the thaw then pays what that key
    // approved. Turn it on only if you know that it was not stolen. See `journal/clients/stopping-a-key.md`.
    #[arg(long, conflicts_with = "revoke")]
    routine: bool,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
pub struct Revoke {
    /// The public key to remove
    #[arg(value_parser = quorate_keys::read_public_key)]
    old: PublicKey,
    /// Freeze every committee first, even one that could drop the key at once
    // It holds every payment while you look. It is off because each committee then needs a thaw. Turn it on
    // if the thief may have more than this key. See `journal/clients/stopping-a-key.md`.
    #[arg(long)]
    freeze: bool,
    /// Also reject the open decisions that the key opened
    // It ends the thief's decisions before someone approves them. It is off because it ends the owner's too.
    // Turn it on if they are easy to open anew. See
    // `journal/clients/bugs/t18-reject-opened-after-the-removal.md`.
    #[arg(long)]
    reject_opened: bool,
    /// Also mark it in this committee, where it has no seat; may be repeated
    #[arg(long = "also-in", value_name = "NAME", value_parser = edits::name)]
    also_in: Vec<Name>,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
struct Common {
    /// How long new proposals stay open [default: 3d]
    #[arg(long, value_name = "DURATION", value_parser = edits::millis)]
    life: Option<Millis>,
    /// How long to wait for the others' reports, so as to sign the removal too [default: 1min if asked at a terminal, or else none]
    #[arg(long, value_name = "DURATION", value_parser = edits::delay)]
    wait: Option<Millis>,
    /// With a scoped credential: exit 0 though a revoked key may sit in committees that it cannot see
    // It lets a tenant's script succeed. It is off because the key may still sign elsewhere. Turn it on if
    // the key sits only in your own committees. See `journal/rules/standing-alarms.md`.
    #[arg(long)]
    within_scope: bool,
    #[command(flatten)]
    offline: Offline,
}

pub async fn replace(session: &Session, args: Replace) -> Result<()> {
    let Replace { old, new, revoke, routine, common } = args;
    if old == new {
        return Err(usage("the two keys are the same"));
    }
    let goal = Retirement { old, heir: Some(new), revoke, freeze: false };
    run(Planner { is_routine: routine, ..common.planner(session, goal)? }, &[], &common).await
}

pub async fn revoke(session: &Session, args: Revoke) -> Result<()> {
    let Revoke { old, freeze, reject_opened, also_in, common } = args;
    let goal = Retirement { old, heir: None, revoke: true, freeze };
    run(Planner { reject_opened, ..common.planner(session, goal)? }, &also_in, &common).await
}

impl Common {
    fn planner<'a>(&'a self, session: &'a Session, goal: Retirement) -> Result<Planner<'a>> {
        let Self { life, offline, .. } = self;
        let keys = offline.out.is_none().then(|| session.signing_keys()).transpose()?;
        let (reject_opened, is_routine) = (false, false);
        Ok(Planner { session, goal, reject_opened, is_routine, keys, life: *life, offline })
    }

    fn wait(&self, session: &Session) -> Duration {
        let is_attended = !session.options.yes && io::stdin().is_terminal();
        Duration::from_millis(self.wait.unwrap_or(if is_attended { USUAL_WAIT_MS } else { 0 }))
    }
}

async fn run(planner: Planner<'_>, also_in: &[Name], common: &Common) -> Result<()> {
    let (Planner { session, goal, offline, .. }, old) = (&planner, planner.goal.old);
    let client = session.client()?;
    let (mut first, mut filed) = (First::default(), BTreeSet::new());
    match &offline.out {
        Some(path) if goal.freeze => filed = file_reports(&planner, also_in, path).await?,
        None if goal.revoke => first = First::send(&planner, also_in).await?,
        _ => {}
    }
    // In this order, a proposal that executes meanwhile is found as one or the other.
    let mut admissions = first.outlast(planner.admissions(&[]).await)?;
    let holders = client.committees(Some(old)).await.map(|it| (it.epochs, it.unreachable));
    let (holders, unlisted) = first.outlast(holders.map_err(Into::into))?;
    // No failure of these may keep the key from being retired where it sits.
    let mut unexamined = mem::take(&mut first.unexamined);
    let is_idle = holders.is_empty() && first.steps.is_empty() && first.former.is_empty();
    let mut former = mem::take(&mut first.former);
    if goal.revoke && is_idle && unexamined.is_empty() {
        let found = planner.former_seats_anywhere().await;
        former = found.map_err(|why| unexamined.push(why)).unwrap_or_default();
    }
    let is_scoped = scope::is_limited(session, old, &unlisted).await;
    let is_scoped = is_scoped.map_err(|why| unexamined.push(why)).unwrap_or_default();
    let revoked = planner.left_to_reject().await.map_err(|why| unexamined.push(why));
    let seatless = [&former, &revoked.unwrap_or_default(), also_in].concat();
    // Otherwise they are looked for once everything is signed.
    if offline.out.is_some() && !seatless.is_empty() {
        admissions = planner.admissions(&seatless).await?;
    }
    let all_seen = || match is_scoped && goal.revoke && !common.within_scope {
        true => {
            let summary =
                "run this with a credential that sees all committees, or pass --within-scope";
            Err(Partly { code: exit::UNKNOWN, summary: summary.into() }.into())
        }
        false => Ok(()),
    };
    let mut unreachable = BTreeSet::from_iter(unlisted.into_iter().chain(admissions.unreachable));
    let tried = HashSet::<_>::from_iter(first.opposed.iter().map(Admission::id));
    admissions.found.retain(|it| !tried.contains(&it.id()));
    let (mut opposed, unopposed): (Vec<_>, Vec<_>) =
        admissions.found.into_iter().partition(Admission::has_votes);
    let names = holders.iter().map(|epoch| epoch.committee());
    let names = names.chain(first.steps.keys().copied());
    let names = Vec::from_iter(BTreeSet::from_iter(names.chain(seatless.iter().copied())));
    let mut plans = planner
        .session
        .each(Task::CheckingCommittees, &names, |name| first.rest_of(&planner, *name))
        .await;
    for plan in plans.iter_mut().flatten().filter(|it| filed.contains(&it.live.committee())) {
        (plan.report, plan.warnings) = (None, String::new());
    }
    let signing = review(&planner, &plans.iter().flatten().collect::<Vec<_>>(), &opposed);
    if let Some(path) = &offline.out {
        let items = plans.iter().flatten().flat_map(Plan::items).cloned();
        let items = Vec::from_iter(opposed.iter().flat_map(Admission::signables).chain(items));
        match (filed.is_empty(), items.is_empty()) {
            (true, true) => {
                session.print(&json!({"items": 0}), || "there is nothing to sign".into())?
            }
            (true, false) => session.write_unsigned(path, &items)?,
            (false, true) => {}
            (false, false) => {
                let rest = path.with_extension("rest.json").display().to_string();
                Bundle::write(
                    &files::new_path(&rest).map_err(|why| usage(format!("{rest}: {why}")))?,
                    &items,
                )?;
                terminal::note(format!(
                    "wrote the other votes to {rest}; sign and submit that too"
                ));
            }
        }
        for (name, why) in
            names.iter().zip(&plans).filter_map(|(name, it)| Some((name, it.as_ref().err()?)))
        {
            terminal::note(format!("{name} {}: {why:#}", exit::label(why)));
        }
        unopposed.iter().for_each(|it| terminal::note(it.warning(goal).trim_end()));
        is_scoped.then(|| terminal::note(scope::UNSEEN));
        let forms = OtherForms::find(&planner).await?;
        forms.warnings().lines().for_each(terminal::note);
        unreachable.extend(&forms.unreachable);
        all_reached(&Vec::from_iter(unreachable))?;
        all_examined(admissions.unexamined.iter().chain(&unexamined))?;
        none_left(unopposed.len() + forms.unstopped().count())?;
        let code = |plan: &Result<Plan>| plan.as_ref().map_or_else(exit::code, Plan::code);
        return exit::conclude(plans.iter().map(code)).and_then(|()| all_seen());
    }
    let question = format!("Sign in {}?", count(signing, "committee"));
    let mut is_declined = false;
    if signing > 0 && !first.is_confirmed {
        session.confirm(&question)?;
    } else if plans.iter().flatten().any(Plan::rotates) && session.confirm(&question).is_err() {
        is_declined = true;
        opposed.clear();
    }
    let opposition = planner.session.each(Task::Opposing, &opposed, |it| planner.oppose(it)).await;
    let results = planner
        .session
        .each(Task::Signing, plans, async |plan| match is_declined {
            true => Ok(Steps::declined(plan?)),
            false => Ok(Steps::carry_out(&planner, plan?).await),
        })
        .await;
    let mut results =
        Vec::from_iter(names.iter().zip(results).map(|(name, it)| first.joined(*name, it)));
    await_freezes(&planner, &mut results, common.wait(session)).await;
    unexamined.append(&mut first.unexamined);
    let opposition =
        first.opposed.iter().zip(&first.opposition).chain(opposed.iter().zip(&opposition));
    let opposition = Vec::from_iter(
        opposition.flat_map(|(it, all)| all.iter().map(|vote| (it.committee(), vote))),
    );
    // What was done is printed even if this fails.
    let left = Left::find(&planner, &names, &seatless).await.unwrap_or_else(|why| Left {
        admissions: Admissions { unexamined: vec![why], ..<_>::default() },
        ..<_>::default()
    });
    unreachable.extend(&left.admissions.unreachable);
    let unreachable = Vec::from_iter(unreachable);

    let rows = || names.iter().zip(&results);
    let json = rows().map(|(name, steps): (_, &Result<Steps>)| match steps {
        Ok(steps) => steps.json(*name),
        Err(why) => json!({"committee": name, "failure": exit::to_json(why)}),
    });
    let json = json!({
        "results": json.collect::<Vec<_>>(),
        "opposed": Value::from_iter(opposition.iter().map(|(name, vote)| result_json(*name, vote))),
        "admissions": Value::from_iter(left.admissions.found.iter().map(|it| it.json(goal))),
        "admitted": left.admitted,
        "unfinished": left.unfinished.keys().collect::<Vec<_>>(),
        "unstopped": left.unstopped(&planner),
        "unreachable": unreachable,
        "scoped": is_scoped,
    });
    session.print(&json, || {
        let lines = rows().map(|(name, steps)| match steps {
            Ok(steps) => steps.text(*name),
            Err(why) => failed(*name, why),
        });
        let held = match names.len() {
            0 if is_scoped => "no committee in this credential's scope holds the old key\n".into(),
            0 => format!("{}\n", nothing("no committee holds the old key", &unreachable)),
            _ => lines.collect(),
        };
        let votes: String =
            opposition.iter().map(|(name, vote)| result_text(*name, vote)).collect();
        held + &votes + &left.warnings(&planner)
    })?;
    is_scoped.then(|| terminal::note(scope::UNSEEN));
    all_examined(left.admissions.unexamined.iter().chain(&unexamined))?;
    all_reached(&unreachable)?;
    let concluded = exit::conclude(results.iter().filter_map(|steps| match steps {
        Ok(steps) => steps.code(),
        Err(why) => Some(exit::code(why)),
    }));
    if exit::code_of(&concluded) != exit::UNKNOWN {
        left.conclude(&planner)?;
    }
    concluded.and_then(|()| all_seen())
}

/// Writes a file of the reports alone, and returns their committees. It reads only the list of the
/// key's seats, so that nothing else a thief does can delay it.
async fn file_reports(
    planner: &Planner<'_>,
    also_in: &[Name],
    path: &Path,
) -> Result<BTreeSet<Name>> {
    let client = planner.session.client()?;
    let mut listed = client.committees(Some(planner.goal.old)).await?.epochs;
    let named = planner
        .session
        .each(Task::CheckingCommittees, also_in, |name| client.committee(*name))
        .await;
    listed.extend(named.into_iter().flatten().map(|it| it.epoch));
    let mut filed = BTreeSet::new();
    let plans = listed.into_iter().map(|it| planner.outline(it));
    let plans = plans.filter(|it| it.report.is_some() && filed.insert(it.live.committee()));
    let plans = Vec::from_iter(plans);
    if review(planner, &Vec::from_iter(&plans), &[]) > 0 {
        let reports = Vec::from_iter(plans.into_iter().filter_map(|it| it.report));
        planner.session.write_unsigned(path, &reports)?;
    }
    Ok(filed)
}

/// A removal names the frozen epoch, so it can be signed only once the last report has come.
async fn await_freezes(planner: &Planner<'_>, all: &mut [Result<Steps>], wait: Duration) {
    let began = Instant::now();
    loop {
        let all = all.iter_mut().flatten();
        let mut waiting = Vec::from_iter(all.filter(|it| it.awaits_freeze(planner)));
        if waiting.is_empty() || began.elapsed() >= wait {
            return;
        }
        let what =
            format!("waiting for the others' reports in {}", count(waiting.len(), "committee"));
        let progress = terminal::progress(what, None);
        tokio::time::sleep(LOOK_EVERY).await;
        let own = planner.own_committees().await.unwrap_or_default();
        let stopped = own.iter().filter(|it| planner.goal.is_stopped(it));
        let stopped = HashSet::<_>::from_iter(stopped.map(|it| it.committee()));
        waiting.retain(|it| stopped.contains(&it.plan.live.committee()));
        drop(progress);
        planner.session.each(Task::Signing, waiting, |it| it.resume(planner)).await;
    }
}

fn all_examined<'a>(failures: impl Iterator<Item = &'a anyhow::Error>) -> Result<()> {
    let whys = Vec::from_iter(failures.map(|why| format!("{why:#}")));
    let summary =
        format!("the key may have seats or proposals that could not be read: {}", whys.join("; "));
    ensure!(whys.is_empty(), Partly { code: exit::UNKNOWN, summary });
    Ok(())
}

/// Shows what would be signed, and returns in how many committees.
pub fn review(planner: &Planner<'_>, plans: &[&Plan], opposed: &[Admission]) -> usize {
    let row = |plan: &&Plan| {
        let live = &*plan.live;
        [
            live.committee().to_string(),
            format!("genesis {:.12}", live.genesis()),
            format!("epoch {} -> {}", live.number(), live.number() + 1),
            live.name_of(&planner.goal.old)
                .map_or("no seat now".into(), |name| format!("{name}'s seat")),
            plan.summary(planner),
        ]
    };
    let rows = plans.iter().filter(|plan| plan.items().next().is_some()).map(row);
    let rows: Vec<_> = rows.chain(opposed.iter().map(Admission::row)).collect();
    let warnings: String = plans.iter().map(|plan| &*plan.warnings).collect();
    let signing = BTreeSet::from_iter(rows.iter().map(|[committee, ..]| committee)).len();
    if signing == 0 {
        warnings.lines().for_each(terminal::note);
        return 0;
    }
    let Retirement { old, heir, revoke, .. } = planner.goal;
    let title = match heir {
        Some(new) if revoke => format!("REVOKE {old}\n   FOR {new}\nin:"),
        Some(new) => format!("REPLACE {old}\n   WITH {new}\nin:"),
        None => format!("REVOKE {old}\nin:"),
    };
    terminal::note(format!("{title}\n{}{warnings}", terminal::indent(&terminal::table(rows))));
    signing
}
