//! `quorate key replace` and `key revoke`: one change, in every committee that holds the old key.
//!
//! Committees share nothing, so each has its own [`Plan`] and its own result. A plan looks at what
//! is pending before it proposes, which makes the command safe to run again and the same for everyone.

use super::admissions::{Admission, Admissions};
use super::first::First;
use super::plan::{Goal, Plan, Planner};
use super::{each, scope};
use crate::commands::{all_reached, nothing};
use crate::describe::{self, count};
use crate::exit::{self, Stop, usage};
use crate::session::Session;
use crate::signing::{Act, Done, Offline, Signable};
use crate::{edits, terminal};
use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, future, stream};
use quorate_crypto::PublicKey;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Millis, Name, Reply};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::mem;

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
    /// Also freeze each committee; one with a time lock freezes first, since that does not wait
    #[arg(long)]
    freeze: bool,
    /// Also reject the open decisions that the key opened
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
    /// With a scoped credential: exit 0 though a revoked key may sit in committees that it cannot see
    #[arg(long)]
    within_scope: bool,
    #[command(flatten)]
    offline: Offline,
}

pub async fn replace(session: &Session, args: Replace) -> Result<()> {
    let Replace { old, new, revoke, common } = args;
    if old == new {
        return Err(usage("the two keys are the same"));
    }
    run(session, old, Goal { heir: Some(new), revoke, ..Goal::default() }, &[], &common).await
}

pub async fn revoke(session: &Session, args: Revoke) -> Result<()> {
    let Revoke { old, freeze, reject_opened, also_in, common } = args;
    let goal = Goal { heir: None, revoke: true, freeze, reject_opened };
    run(session, old, goal, &also_in, &common).await
}

/// What became of one committee's plan.
pub struct Report {
    pub plan: Plan,
    /// Nothing if there was no proposal to sign.
    rotation: Option<Result<Done>>,
    pub rejections: Vec<Result<Done>>,
}

async fn run(
    session: &Session,
    old: PublicKey,
    goal: Goal,
    also_in: &[Name],
    common: &Common,
) -> Result<()> {
    let Common { life, within_scope, offline } = common;
    let keys = offline.out.is_none().then(|| session.signing_keys()).transpose()?;
    let planner = Planner { session, old, goal, keys, life: *life, offline };
    let client = session.client()?;
    let mut first = First::send(&planner, also_in).await?;
    // In this order, a proposal that executes meanwhile is found as one or the other.
    let mut admissions = first.outlast(planner.admissions(&[]).await)?;
    let holders = client.committees(Some(old)).await.map(|it| (it.epochs, it.unreachable));
    let (holders, unlisted) = first.outlast(holders.map_err(Into::into))?;
    // No failure of these may keep the key from being retired where it sits.
    let mut unexamined = mem::take(&mut first.unexamined);
    let is_idle = holders.is_empty() && first.held.is_empty() && first.former.is_empty();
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
    let all_seen = || match is_scoped && goal.revoke && !within_scope {
        true => {
            let summary =
                "run this with a credential that sees all committees, or pass --within-scope";
            Err(Stop::Partly { code: exit::UNKNOWN, summary: summary.into() }.into())
        }
        false => Ok(()),
    };
    let mut unreachable = BTreeSet::from_iter(unlisted.into_iter().chain(admissions.unreachable));
    let tried = HashSet::<_>::from_iter(first.opposed.iter().map(Admission::id));
    admissions.found.retain(|it| !tried.contains(&it.id()));
    let (mut opposed, unopposed): (Vec<_>, Vec<_>) =
        admissions.found.into_iter().partition(Admission::has_votes);
    let names = holders.iter().map(|epoch| epoch.committee());
    let names = names.chain(first.reports.keys().copied());
    let names = Vec::from_iter(BTreeSet::from_iter(names.chain(seatless.iter().copied())));
    let plans = each("checking committees", &names, |name| first.rest_of(&planner, *name)).await;
    let signing = review(&planner, &plans.iter().flatten().collect::<Vec<_>>(), &opposed);
    if let Some(path) = &offline.out {
        let items =
            plans.iter().flatten().flat_map(|plan| plan.votes.iter().chain(&plan.rejections));
        let items = opposed.iter().flat_map(Admission::signables).chain(items.cloned());
        match items.collect::<Vec<_>>().as_slice() {
            [] => session.print(&json!({"items": 0}), || "there is nothing to sign".into())?,
            items => session.write_unsigned(path, items)?,
        }
        for (name, why) in
            names.iter().zip(&plans).filter_map(|(name, it)| Some((name, it.as_ref().err()?)))
        {
            terminal::note(format!("{name} {}: {why:#}", exit::label(why)));
        }
        unopposed.iter().for_each(|it| terminal::note(it.warning(&old).trim_end()));
        is_scoped.then(|| terminal::note(scope::UNSEEN));
        all_reached(&Vec::from_iter(unreachable))?;
        all_examined(admissions.unexamined.iter().chain(&unexamined))?;
        none_left(unopposed.len())?;
        let code = |plan: &Result<Plan>| plan.as_ref().map_or_else(exit::code, Plan::code);
        return exit::conclude(plans.iter().map(code)).and_then(|()| all_seen());
    }
    let question = format!("Sign in {}?", count(signing, "committee"));
    let mut is_declined = false;
    if signing > 0 && !first.is_confirmed {
        session.confirm(&question)?;
    } else if plans.iter().flatten().any(|plan| !plan.votes.is_empty())
        && session.confirm(&question).is_err()
    {
        is_declined = true;
        opposed.clear();
    }
    let opposition = each("opposing", &opposed, |it| planner.oppose(it)).await;
    let reports = each("signing", plans, async |plan| match is_declined {
        true => Ok(Report::declined(plan?)),
        false => Ok(carry_out(&planner, plan?).await),
    })
    .await;
    let reports =
        Vec::from_iter(names.iter().zip(reports).map(|(name, it)| first.joined(*name, it)));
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

    let rows = || names.iter().zip(&reports);
    let json = rows().map(|(name, report): (_, &Result<Report>)| match report {
        Ok(report) => report.json(*name),
        Err(why) => json!({"committee": name, "failure": exit::to_json(why)}),
    });
    let json = json!({
        "results": json.collect::<Vec<_>>(),
        "opposed": Value::from_iter(opposition.iter().map(|(name, vote)| result_json(*name, vote))),
        "admissions": Value::from_iter(left.admissions.found.iter().map(|it| it.json(&old))),
        "admitted": left.admitted,
        "unfinished": left.unfinished.keys().collect::<Vec<_>>(),
        "unreachable": unreachable,
        "scoped": is_scoped,
    });
    session.print(&json, || {
        let lines = rows().map(|(name, report)| match report {
            Ok(report) => report.text(*name),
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
    let concluded = exit::conclude(reports.iter().filter_map(|report| match report {
        Ok(report) => report.code(),
        Err(why) => Some(exit::code(why)),
    }));
    if exit::code_of(&concluded) != exit::UNKNOWN {
        none_left(left.admissions.found.len() + left.admitted.len())?;
    }
    concluded.and_then(|()| all_seen())
}

/// The ways in that the key still has, looked for anew once everything is signed.
#[derive(Default)]
struct Left {
    admissions: Admissions,
    /// Committees that have admitted it since they were listed.
    admitted: Vec<Name>,
    /// Where it is not yet retired, and whether each is frozen.
    unfinished: BTreeMap<Name, bool>,
}

impl Left {
    async fn find(planner: &Planner<'_>, planned: &[Name], seatless: &[Name]) -> Result<Self> {
        let (client, mut admissions) =
            (planner.session.client()?, planner.admissions(seatless).await?);
        let holders = client.committees(Some(planner.old)).await?;
        admissions.unreachable.extend(holders.unreachable);
        // One that cannot be read has a failed plan to show for it.
        let others = each("checking again", seatless, |name| client.committee(*name)).await;
        let live =
            holders.epochs.into_iter().chain(others.into_iter().flatten().map(|it| it.epoch));
        let live = live.filter(|epoch| !planner.is_done(epoch));
        let unfinished = BTreeMap::from_iter(live.map(|it| (it.committee(), it.config().frozen)));
        let admitted = unfinished.keys().filter(|name| planned.binary_search(name).is_err());
        Ok(Self { admissions, admitted: admitted.copied().collect(), unfinished })
    }

    fn warnings(&self, planner: &Planner<'_>) -> String {
        let admitted =
            |name| format!("WARNING: {name} has just ADMITTED the key. Run this again.\n");
        let paying =
            self.unfinished.iter().filter(|(_, is_frozen)| !**is_frozen).map(|(name, _)| name);
        let paying = (planner.goal.revoke && paying.clone().next().is_some()).then(|| {
            format!(
                "WARNING: the key is NOT YET REVOKED in {}. What it signs there is paid, until that or a freeze executes.\n",
                describe::list(paying)
            )
        });
        let open = self.admissions.found.iter().map(|it| it.warning(&planner.old));
        open.chain(self.admitted.iter().map(admitted)).chain(paying).collect()
    }
}

fn all_examined<'a>(failures: impl Iterator<Item = &'a anyhow::Error>) -> Result<()> {
    let whys = Vec::from_iter(failures.map(|why| format!("{why:#}")));
    let summary =
        format!("the key may have seats or proposals that could not be read: {}", whys.join("; "));
    ensure!(whys.is_empty(), Stop::Partly { code: exit::UNKNOWN, summary });
    Ok(())
}

fn none_left(ways_in: usize) -> Result<()> {
    let summary = format!("the key still has {} to a seat or to power", count(ways_in, "way"));
    ensure!(ways_in == 0, Stop::Partly { code: exit::PARTLY_DONE, summary });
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
            live.name_of(&planner.old)
                .map_or("no seat now".into(), |name| format!("{name}'s seat")),
            plan.summary(),
        ]
    };
    let is_idle = |plan: &Plan| plan.votes.is_empty() && plan.rejections.is_empty();
    let rows = plans.iter().filter(|plan| !is_idle(plan)).map(row);
    let rows: Vec<_> = rows.chain(opposed.iter().map(Admission::row)).collect();
    let warnings: String = plans.iter().map(|plan| &*plan.warnings).collect();
    let signing = BTreeSet::from_iter(rows.iter().map(|[committee, ..]| committee)).len();
    if signing == 0 {
        warnings.lines().for_each(terminal::note);
        return 0;
    }
    let (old, Goal { heir, revoke, .. }) = (planner.old, planner.goal);
    let title = match heir {
        Some(new) if revoke => format!("REVOKE {old}\n   FOR {new}\nin:"),
        Some(new) => format!("REPLACE {old}\n   WITH {new}\nin:"),
        None => format!("REVOKE {old}\nin:"),
    };
    terminal::note(format!("{title}\n{}{warnings}", terminal::indent(&terminal::table(rows))));
    signing
}

pub async fn carry_out(planner: &Planner<'_>, plan: Plan) -> Report {
    // Together, since under a rate a thief's thousand decisions would hold up the freeze for minutes.
    let reject = |item: &Signable| sign_and_submit(planner, item.clone());
    let rejections = stream::iter(&plan.rejections).then(reject).collect();
    let (rejections, rotation) = future::join(rejections, rotate(planner, &plan)).await;
    Report { plan, rotation, rejections }
}

async fn rotate(planner: &Planner<'_>, plan: &Plan) -> Option<Result<Done>> {
    let mut rotation = vote(planner, &plan.votes).await;
    let accuses = |done: &Done| matches!(&done.reply, Reply::Proposal(it) if planner.accuses(it));
    let has_sequel =
        |done: &Done| plan.removal_follows || plan.obstacle.is_some() && !accuses(done);
    let Some(Ok(freeze)) =
        rotation.take_if(|it| is_executed(it) && it.as_ref().is_ok_and(has_sequel))
    else {
        return rotation;
    };
    // It names the frozen epoch, so nobody could propose it before.
    let sequel = match planner.rotation(plan.live.committee()).await {
        Ok(next) => vote(planner, &next.votes).await,
        Err(why) => Some(Err(why)),
    };
    Some(Ok(match sequel {
        Some(Ok(sequel)) => sequel,
        failed => Done { setback: failed.and_then(Result::err), ..freeze },
    }))
}

fn is_executed(result: &Result<Done>) -> bool {
    result.as_ref().is_ok_and(|done| done.outcome() == Some(Outcome::Executed))
}

/// The result of the proposal that passed, or else of the last that took a signature of ours.
async fn vote(planner: &Planner<'_>, items: &[Signable]) -> Option<Result<Done>> {
    let mut result: Option<Result<Done>> = None;
    for item in items {
        let latest = sign_and_submit(planner, item.clone()).await;
        result = Some(match (result, latest) {
            (_, done) if is_executed(&done) => return Some(done),
            (_, Ok(done)) if done.is_waiting() => return Some(Ok(done)),
            (Some(Ok(done)), Err(why)) => Ok(Done { setback: Some(why), ..done }),
            (Some(Err(earlier)), Err(_)) if exit::code(&earlier) == exit::UNKNOWN => Err(earlier),
            (_, latest) => latest,
        });
    }
    result
}

async fn sign_and_submit(planner: &Planner<'_>, mut item: Signable) -> Result<Done> {
    let session = planner.session;
    if !matches!(item.act, Act::Propose { .. }) {
        session.sign_confirmed(&mut item)?;
        return session.submit_one(&item).await;
    }
    let voters = session.signers()?.iter().filter(|it| item.epoch.weight_of(&it.public_key()) > 0);
    if let Some(proposer) = voters.min_by_key(|signer| signer.public_key() == planner.old) {
        session.shorten_window(&mut item).await?;
        item.sign(proposer.as_ref())?;
    }
    let proposed = session.submit_one(&item).await?;
    Ok(if item.approve { session.approve_own(proposed).await } else { proposed })
}

fn failed(committee: Name, why: &anyhow::Error) -> String {
    format!("{committee} {}: {why:#}\n", exit::label(why))
}

fn result_json(committee: Name, result: &Result<Done>) -> Value {
    match result {
        Ok(done) => done.json(),
        Err(why) => json!({"committee": committee, "failure": exit::to_json(why)}),
    }
}

fn result_text(committee: Name, result: &Result<Done>) -> String {
    result.as_ref().map_or_else(|why| failed(committee, why), Done::text)
}

impl Report {
    fn declined(plan: Plan) -> Self {
        let rotation = (!plan.votes.is_empty()).then(|| Err(Stop::Declined.into()));
        let left = count(plan.rejections.len(), "decision");
        let left = format!("you have NOT REJECTED {left} that the key opened");
        let rejections = plan.rejections.first().map(|_| Err(Stop::Declined).context(left));
        Self { plan, rotation, rejections: Vec::from_iter(rejections) }
    }

    fn results(&self) -> impl Iterator<Item = &Result<Done>> {
        self.rotation.iter().chain(&self.rejections)
    }

    /// Nothing if there was nothing to do.
    fn code(&self) -> Option<u8> {
        let code = |it: &Result<Done>| it.as_ref().map_or_else(exit::code, Done::code);
        // A bare accusation changes nothing, so it is no part of a success.
        let only_accuses = self.plan.only_accuses();
        let rotation = self.rotation.iter().map(code).filter(|it| *it != 0 || !only_accuses);
        let codes = rotation.chain(self.rejections.iter().map(code));
        let codes: Vec<_> = codes.chain(self.plan.obstacle.as_ref().map(exit::code)).collect();
        (!codes.is_empty()).then(|| exit::overall(codes))
    }

    fn json(&self, committee: Name) -> Value {
        let result = |result| result_json(committee, result);
        let skipped = || json!({"committee": committee, "skipped": self.plan.skipped});
        let mut json = self.rotation.as_ref().map_or_else(skipped, result);
        json["frozen"] = self.plan.live.config().frozen.into();
        json["lingering"] = json!(self.plan.lingering);
        if !self.rejections.is_empty() {
            json["rejections"] = self.rejections.iter().map(result).collect();
        }
        if let Some(why) = &self.plan.obstacle {
            json["cannot"] = format!("{why:#}").into();
        }
        json
    }

    fn text(&self, committee: Name) -> String {
        let mut text: String = self.results().map(|it| result_text(committee, it)).collect();
        match &self.plan.obstacle {
            Some(why) => text += &failed(committee, why),
            None if self.rotation.is_none() => {
                text += &format!("{committee} is skipped: {}\n", self.plan.skipped);
            }
            None => {}
        }
        text
    }
}
