//! `quorate key replace` and `key revoke`: one change, in every committee that holds the old key.

use super::shown::{self, Asker, failed, result_json, result_text};
use crate::commands::nothing;
use crate::exit::{self, Partly, Stop, usage};
use crate::session::Session;
use crate::signing::Offline;
use crate::{describe, edits, files, terminal};
use anyhow::{Result, ensure};
use quorate_client::retirement::Retirement;
use quorate_crypto::PublicKey;
use quorate_protocol::{Millis, Name};
use quorate_session::error::all_reached;
use quorate_session::retiring::{Drafted, Options, Planner, Retired};
use quorate_session::signing::Bundle;
use serde_json::{Value, json};
use std::io::{self, IsTerminal};
use std::time::Duration;

/// For the others on a call to read their own questions.
const USUAL_WAIT_MS: Millis = 60_000;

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
    let Replace { old, new, revoke, common } = args;

    let goal = Retirement { old, heir: Some(new), revoke, freeze: false };
    run(session, goal, Options::default(), &common).await
}

pub async fn revoke(session: &Session, args: Revoke) -> Result<()> {
    let Revoke { old, freeze, reject_opened, also_in, common } = args;
    let goal = Retirement { old, heir: None, revoke: true, freeze };
    run(session, goal, Options { reject_opened, also_in, ..Options::default() }, &common).await
}

impl Common {
    fn wait(&self, session: &Session) -> Duration {
        let is_attended = !session.options.yes && io::stdin().is_terminal();
        Duration::from_millis(self.wait.unwrap_or(if is_attended { USUAL_WAIT_MS } else { 0 }))
    }
}

async fn run(session: &Session, goal: Retirement, options: Options, common: &Common) -> Result<()> {
    let (options, asker) = (Options { life_ms: common.life, ..options }, Asker(session));
    let planner = Planner::new(session, goal, options, common.offline.signing(), &asker)?;
    let all_seen = |is_scoped| all_seen(is_scoped && goal.revoke, common.within_scope);
    if let Some(path) = &common.offline.out {
        let filed = if goal.freeze { planner.draft_reports().await? } else { Vec::new() };
        if !filed.is_empty() {
            session.write_unsigned(path, &filed)?;
        }
        let Drafted { items, committees, unopposed, mut unreachable, unexamined, is_scoped } =
            planner.draft(&filed).await?;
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
            committees.iter().filter_map(|(name, it)| Some((name, it.as_ref().err()?)))
        {
            terminal::note(format!("{name} {}: {why:#}", exit::label(why)));
        }
        unopposed
            .iter()
            .for_each(|it| terminal::note(shown::admission_warning(it, &goal).trim_end()));
        is_scoped.then(|| terminal::note(describe::UNSEEN));
        let forms = planner.other_forms().await?;
        shown::other_forms(&forms).lines().for_each(terminal::note);
        unreachable.extend(&forms.unreachable);
        all_reached(&Vec::from_iter(unreachable))?;
        all_examined(unexamined.iter())?;
        shown::none_left(unopposed.len() + forms.unstopped().count())?;
        let faults = committees
            .iter()
            .map(|(_, plan)| plan.as_ref().map_or_else(Some, |it| it.obstacle.as_ref()));
        return exit::conclude(faults.map(|it| it.map_or(0, exit::code)))
            .and_then(|()| all_seen(is_scoped));
    }
    let Retired { committees, opposition, left, unreachable, unexamined, is_scoped } =
        planner.carry_out(common.wait(session)).await?;

    let json = committees.iter().map(|(name, steps)| match steps {
        Ok(steps) => shown::json(steps, *name),
        Err(why) => json!({"committee": name, "failure": exit::to_json(why)}),
    });
    let json = json!({
        "results": json.collect::<Vec<_>>(),
        "opposed": Value::from_iter(opposition.iter().map(|(name, vote)| result_json(*name, vote))),
        "admissions": Value::from_iter(left.admissions.found.iter().map(|it| shown::admission_json(it, &goal))),
        "admitted": left.admitted,
        "unfinished": left.unfinished.keys().collect::<Vec<_>>(),
        "unstopped": left.unstopped(&planner),
        "unreachable": unreachable,
        "scoped": is_scoped,
    });
    session.print(&json, || {
        let lines = committees.iter().map(|(name, steps)| match steps {
            Ok(steps) => shown::text(steps, *name),
            Err(why) => failed(*name, why),
        });
        let held = match committees.len() {
            0 if is_scoped => "no committee in this credential's scope holds the old key\n".into(),
            0 => format!("{}\n", nothing("no committee holds the old key", &unreachable)),
            _ => lines.collect(),
        };
        let votes: String =
            opposition.iter().map(|(name, vote)| result_text(*name, vote)).collect();
        held + &votes + &shown::what_is_left(&left, &planner)
    })?;
    is_scoped.then(|| terminal::note(describe::UNSEEN));
    all_examined(left.admissions.unexamined.iter().chain(&unexamined))?;
    all_reached(&unreachable)?;
    let concluded = exit::conclude(committees.iter().filter_map(|(_, steps)| match steps {
        Ok(steps) => shown::code(steps),
        Err(why) => Some(exit::code(why)),
    }));
    if exit::code_of(&concluded) != exit::UNKNOWN {
        shown::conclude(&left, &planner)?;
    }
    concluded.and_then(|()| all_seen(is_scoped))
}

pub(super) fn all_seen(is_scoped: bool, within_scope: bool) -> Result<()> {
    let summary = "run this with a credential that sees all committees, or pass --within-scope";
    ensure!(!is_scoped || within_scope, Stop::Incomplete(summary.into()));
    Ok(())
}

pub(super) fn all_examined<'a>(failures: impl Iterator<Item = &'a anyhow::Error>) -> Result<()> {
    let whys = Vec::from_iter(failures.map(|why| format!("{why:#}")));
    let summary =
        format!("the key may have seats or proposals that could not be read: {}", whys.join("; "));
    ensure!(whys.is_empty(), Partly { code: exit::UNKNOWN, summary });
    Ok(())
}
