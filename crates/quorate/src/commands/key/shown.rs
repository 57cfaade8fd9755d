//! How a key's retirement is shown: its review, its question, its results and what is left.

use crate::describe::{self, count, short};
use crate::exit::{self, Partly};
use crate::session::Session;
use crate::{results, terminal};
use anyhow::{Result, ensure};
use quorate_client::retirement::{Retirement, Threat};
use quorate_protocol::{Choice, Epoch, Name, Succession};
use quorate_session::retiring::{
    Admission, Left, OtherForms, Plan, Planner, Question, Reviewer, Skipped, Steps, Warning,
};
use quorate_session::signing::{Act, Done, Signing};
use serde_json::{Value, json};
use std::sync::Arc;

pub struct Asker<'a>(pub &'a Session);

impl Reviewer for Asker<'_> {
    fn review(&self, planner: &Planner<'_>, plans: &[&Plan], opposed: &[Admission]) {
        let row = |plan: &&Plan| {
            let live = &*plan.live;
            [
                live.committee().to_string(),
                format!("genesis {:.12}", live.genesis()),
                format!("epoch {} -> {}", live.number(), live.number() + 1),
                live.name_of(&planner.goal.old)
                    .map_or("no seat now".into(), |name| format!("{name}'s seat")),
                summary(plan, planner),
            ]
        };
        let rows = plans.iter().filter(|plan| plan.items().next().is_some()).map(row);
        let rows: Vec<_> = rows.chain(opposed.iter().map(admission_row)).collect();
        let warnings: String = plans
            .iter()
            .flat_map(|plan| plan.warnings.iter().map(|it| warning(plan, it)))
            .collect();
        if rows.is_empty() {
            warnings.lines().for_each(terminal::note);
            return;
        }
        let Retirement { old, heir, revoke, .. } = planner.goal;
        let title = match heir {
            Some(new) if revoke => format!("REVOKE {old}\n   FOR {new}\nin:"),
            Some(new) => format!("REPLACE {old}\n   WITH {new}\nin:"),
            None => format!("REVOKE {old}\nin:"),
        };
        terminal::note(format!("{title}\n{}{warnings}", terminal::indent(&terminal::table(rows))));
    }

    fn confirm(&self, planner: &Planner<'_>, question: Question) -> Result<()> {
        if question.covers_later_votes {
            let opened =
                if planner.options.reject_opened { ", and rejects what it opened" } else { "" };
            terminal::note(format!(
                "Without asking again, this then votes against proposals that would give the key power{opened}."
            ));
        }
        self.0.confirm(&format!("Sign in {}?", count(question.committees, "committee")))
    }
}

fn warning(plan: &Plan, warning: &Warning) -> String {
    let committee = plan.live.committee();
    match warning {
        Warning::Frozen => format!("WARNING: {committee} is FROZEN, and stays so.\n"),
        Warning::CannotDrop(why) => format!("WARNING: {committee} CANNOT drop this key: {why}.\n"),
        Warning::NeedsOldKey => {
            format!("WARNING: {committee} cannot rotate without the old key's own vote.\n")
        }
        Warning::StalesWaiting => {
            format!("WARNING: in {committee} this makes a waiting proposal stale.\n")
        }
        Warning::ProposedByOldKey => format!(
            "WARNING: in {committee} only the old key has proposed this, and it can withdraw. Run this again after another voter has.\n"
        ),
        Warning::Lingers(name) => {
            crate::lingering::warning(&plan.lingering, *name, &plan.lingering[0].key)
                .unwrap_or_default()
        }
    }
}

fn why_skipped(skipped: &Skipped) -> String {
    match skipped {
        Skipped::Done => "it no longer holds the old key".into(),
        Skipped::NoVote => "you have no vote in it".into(),
        Skipped::Waiting(view) => format!("it is {}", describe::standing(view)),
        Skipped::Voted(view) => format!("you have voted, and it is {}", describe::standing(view)),
        Skipped::Unproposed => "a voter must propose the swap before the new key consents".into(),
    }
}

/// What signing would do, on one line.
fn summary(plan: &Plan, planner: &Planner<'_>) -> String {
    let is_first = planner.goal.reports_first(&plan.live);
    let report = |now, text: &str| plan.report.as_ref().filter(|_| now).map(|_| text.into());
    let mut steps = Vec::from_iter(report(is_first, "report it, to freeze"));
    // A file holds only what could be planned.
    let may_follow = plan.report.is_some() && planner.signing() == Signing::Now;
    if let Some(next) = plan.next.as_ref().filter(|_| may_follow || !plan.votes.is_empty()) {
        let verb = match plan.votes.last().map(|it| &it.act) {
            Some(Act::Propose { .. }) => "propose and approve",
            _ => "approve",
        };
        let change = describe::change_summary(plan.live.config(), next.config());
        steps.push(format!("{verb}: {change}"));
        let delay_ms = Succession::by_vote(&plan.live, next).delay_ms();
        steps.extend(delay_ms.map(|ms| format!("it then waits {}", describe::life(ms))));
    }
    steps.extend(report(!is_first, "unless that executes, report it, to freeze"));
    if !plan.rejections.is_empty() {
        steps.push(format!("reject {}", count(plan.rejections.len(), "decision")));
    }
    steps.join("; ")
}

/// The columns of a review, like those of a plan.
pub fn admission_row(it: &Admission) -> [String; 5] {
    let (parent, next) = (&*it.parent, &it.view.proposal.body.next);
    let verbs = Vec::from_iter(it.votes.iter().map(|(choice, _)| describe::verb(*choice)));
    [
        it.committee().to_string(),
        format!("genesis {:.12}", parent.genesis()),
        format!("epoch {} -> {}", parent.number(), next.number()),
        format!("proposal {}", short(it.id())),
        format!(
            "{}: {}",
            verbs.join(" and "),
            describe::change_summary(parent.config(), next.config())
        ),
    ]
}

/// What it would do, and what can still stop it.
pub fn admission_warning(it: &Admission, goal: &Retirement) -> String {
    let (next, old) = (&it.view.proposal.body.next, &goal.old);
    let harm = match it.threat {
        Threat::Admits => "would ADMIT the key".into(),
        Threat::IsTheKeys => {
            let change = describe::change_summary(it.parent.config(), next.config());
            format!("is THE KEY'S OWN, and can execute ({change})")
        }
        Threat::Thaws => "would THAW the committee on the key's own vote".into(),
        Threat::Outruns if next.holds(old) => {
            "would KEEP the key, and make its removal stale".into()
        }
        Threat::Outruns if !it.parent.holds(old) => "would make the revocation stale".into(),
        Threat::Outruns => "would drop the key UNMARKED, and make its revocation stale".into(),
    };
    let remedy = match goal.remedy(&it.view, &it.parent) {
        Some(Choice::Withdraw) => {
            "its proposer withdraws it, or the committee rotates first".into()
        }
        Some(choice) => format!("enough members {} it", describe::verb(choice)),
        None => "the committee rotates first, as by a freeze".into(),
    };
    format!(
        "WARNING: in {}, proposal {} {harm}, unless {remedy}. It is {}.\n",
        it.committee(),
        short(it.id()),
        describe::standing(&it.view)
    )
}

pub fn admission_json(it: &Admission, goal: &Retirement) -> Value {
    json!({
        "committee": it.committee(), "id": it.id(), "lock": it.view.lock,
        "remedy": goal.remedy(&it.view, &it.parent),
    })
}

/// Nothing if there was nothing to do.
pub fn code(steps: &Steps) -> Option<u8> {
    let codes = steps.results().map(|it| it.as_ref().map_or_else(exit::code, results::code));
    let codes: Vec<_> = codes.chain(steps.plan.obstacle.as_ref().map(exit::code)).collect();
    (!codes.is_empty()).then(|| exit::overall(codes))
}

pub fn json(steps: &Steps, committee: Name) -> Value {
    let result = |result| result_json(committee, result);
    let skipped = || json!({"committee": committee, "skipped": why_skipped(&steps.plan.skipped)});
    let mut json = steps.rotation.as_ref().map_or_else(skipped, result);
    json["frozen"] = steps.plan.live.config().frozen.into();
    json["lingering"] = json!(steps.plan.lingering);
    if let Some(report) = &steps.report {
        json["report"] = result(report);
    }
    if !steps.rejections.is_empty() {
        json["rejections"] = steps.rejections.iter().map(result).collect();
    }
    if let Some(why) = &steps.plan.obstacle {
        json["cannot"] = format!("{why:#}").into();
    }
    json
}

pub fn text(steps: &Steps, committee: Name) -> String {
    let mut text: String = steps.results().map(|it| result_text(committee, it)).collect();
    match &steps.plan.obstacle {
        Some(why) => text += &failed(committee, why),
        None if steps.rotation.is_none() && steps.report.is_none() => {
            text += &format!("{committee} is skipped: {}\n", why_skipped(&steps.plan.skipped));
        }
        None => {}
    }
    text
}

pub fn failed(committee: Name, why: &anyhow::Error) -> String {
    format!("{committee} {}: {why:#}\n", exit::label(why))
}

pub fn result_json(committee: Name, result: &Result<Done>) -> Value {
    match result {
        Ok(done) => results::json(done),
        Err(why) => json!({"committee": committee, "failure": exit::to_json(why)}),
    }
}

pub fn result_text(committee: Name, result: &Result<Done>) -> String {
    result.as_ref().map_or_else(|why| failed(committee, why), results::text)
}

pub fn other_forms(forms: &OtherForms) -> String {
    String::from_iter(forms.seats.iter().map(|(form, seats)| {
        let names = describe::list(seats.iter().map(|it| it.committee()));
        format!("WARNING: the same key sits as {form} in {names}. Run this for that form too.\n")
    }))
}

pub fn what_is_left(left: &Left, planner: &Planner<'_>) -> String {
    let admitted = |name| format!("WARNING: {name} has just ADMITTED the key. Run this again.\n");
    let open = left.admissions.found.iter().map(|it| admission_warning(it, &planner.goal));
    let mut text: String = open.chain(left.admitted.iter().map(admitted)).collect();
    let (frozen, paying): (Vec<_>, Vec<_>) =
        left.unfinished.values().filter(|_| planner.goal.revoke).partition(|it| it.config().frozen);
    let (ours, others) =
        paying.into_iter().partition(|it| planner.any_of_ours(|key| it.holds(key)));
    let paid = "What it signs there is paid until enough";
    for (epochs, standing, advice) in [
        (frozen, "the key is stopped by a freeze", "Revoke it before the thaw, or with it".into()),
        (ours, "WARNING: the key is NOT YET STOPPED", format!("{paid} members have run this")),
        (
            others,
            "WARNING: the key is NOT YET STOPPED",
            format!("You have no seat there. {paid} of those who do have run this"),
        ),
    ] {
        let names = Vec::<&Arc<Epoch>>::into_iter(epochs).map(|it| it.committee());
        if names.len() > 0 {
            text += &format!("{standing} in {}. {advice}.\n", describe::list(names));
        }
    }
    text + &other_forms(&left.forms)
}

/// Fails while the key can be paid, or has a way in.
pub fn conclude(left: &Left, planner: &Planner<'_>) -> Result<()> {
    none_left(left.ways_in(planner))?;
    let paying = left.unstopped(planner).len();
    let summary = format!("the key is not yet stopped in {}", count(paying, "committee"));
    ensure!(paying == 0, Partly { code: exit::PARTLY_DONE, summary });
    Ok(())
}

pub fn none_left(ways_in: usize) -> Result<()> {
    let summary = format!("the key still has {} to a seat or to power", count(ways_in, "way"));
    ensure!(ways_in == 0, Partly { code: exit::PARTLY_DONE, summary });
    Ok(())
}
