//! `quorate verify`: checks proofs against the cluster file and the pins, with no network.
//! With `--approved` it also asks a node, since no file can show that an approval may be paid now.

use super::{decision, not_held};
use crate::describe::{self, count, fields, short};
use crate::session::Session;
use crate::{files, terminal, timeline};
use anyhow::Result;
use quorate_client::Held as Reason;
use quorate_client::Permit;
use quorate_client::completeness::Completeness;
use quorate_client::guards::Hindsight;
use quorate_crypto::PublicKey;
use quorate_export::timeline::{Signers, When};
use quorate_export::verify::{Findings, Held, Verified};
use quorate_export::{AllowedGaps, dates};
use quorate_protocol::proof::ProofError;
use quorate_protocol::{Id, Link, Name};
use quorate_session::error::{Stop, succeeded};
use serde_json::json;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// A report names this many.
const MOST_NAMED: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// Audit exports, chains and certificates; a chain comes before its certificates, and a node's
    /// /v1/roster before the proofs that need it
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Ask a node whether these may be paid now. Exit with code 8 unless every certificate is an approval,
    /// 11 if one is held, and 6 if no node answers; needs --genesis, or a committee that was founded or chosen on this machine
    // It makes the exit code a gate for payments. It is off because an auditor verifies rejections too. Turn
    // it on whenever a script acts on the result. See `journal/clients/bugs/t22-verify-exits-0.md`.
    #[arg(long)]
    approved: bool,
    /// Accept an export that cannot show that no decision was cut out, such as one by a release before 0.10.0
    // It lets an auditor check old exports in a script. It is off because whoever removes a decision can remove
    // the signed list too. Turn it on for a file that you know to be old. See `journal/clients/signed-lists.md`.
    #[arg(long)]
    allow_unlisted: bool,
    /// Also show who could sign at this time, such as 2027-01-01T09:30:00Z, or on this day in UTC
    #[arg(long, value_name = "TIME", value_parser = When::parse)]
    at: Option<When>,
    /// With --at, answer although the shard may have lost part of that time. With TIME, a loss that ends later still fails it
    // It gives an answer after a loss. It is off because that may omit a key that could sign. Turn it on once
    // you know that no epoch was lost. See `journal/clients/who-could-sign.md`.
    #[arg(long, requires = "at", value_name = "TIME", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "all", value_parser = AllowedGaps::parse)]
    allow_gaps: Option<AllowedGaps>,
    /// Also write a row for each signature to this spreadsheet
    #[arg(long, value_name = "FILE", value_parser = files::new_path)]
    csv: Option<PathBuf>,
}

pub async fn run(session: &Session, args: Args) -> Result<()> {
    let mut verified = read(session, &args.files, args.approved)?;
    let mut permit = None;
    if args.approved && verified.not_approved.is_none() {
        permit = Some(verified.ask_nodes(&session.pins, session.client()?).await?);
    }
    if let Some(at) = args.at {
        for (committee, findings) in &mut verified.committees {
            findings
                .ask_about(at, args.allow_gaps.unwrap_or_default())
                .map_err(|why| timeline::unanswered(*committee, why))?;
        }
    }
    let doubt = doubt_of_completeness(&verified).filter(|_| !args.allow_unlisted && !args.approved);
    if let Some(csv) = args.csv.as_ref().filter(|_| doubt.is_none()) {
        verified.report(&session.pins)?.write(&args.files, csv)?;
    }
    print(session, &verified)?;
    if !args.approved {
        return doubt.map_or(Ok(()), |why| Err(Stop::Undecided(why).into()));
    }
    verified.not_approved.map_or(Ok(()), succeeded).and(none_held(&verified.held))?;
    // The exit code is the act, and the output may have waited for its reader.
    if !permit.is_some_and(Permit::is_good) {
        verified.ask_nodes(&session.pins, session.client()?).await?;
    }
    none_held(&verified.held)
}

/// It fails with the reason of an approval whose clearance is the gravest.
fn none_held(held: &Held) -> Result<()> {
    let Some(gravest) = held.gravest() else { return Ok(()) };
    let known = held.reasons.values().find(|it| it.cause.clearance() == gravest).cloned();
    not_held(known.or_else(|| Reason::of_clearance(gravest)).as_ref())
}

fn doubt_of_completeness(verified: &Verified) -> Option<String> {
    verified.committees.values().find_map(|findings| {
        findings.completeness.iter().find_map(|it| match it {
            Completeness::Verified { .. } => None,
            Completeness::Unknown(why) => Some(format!(
                "the proofs are true, but a decision may have been cut out of the export of {}: {why}. \
                 Make a new export, or pass --allow-unlisted",
                findings.committee
            )),
        })
    })
}

fn print(session: &Session, verified: &Verified) -> Result<()> {
    let Verified { committees, seen, latest, unproven, held, unvouched, .. } = verified;
    let only = latest.as_ref().filter(|_| seen.len() == 1);
    let json = json!({
        "committees": committees.values().collect::<Vec<_>>(),
        "decision": only.map(quorate_daemons::lines::to_json),
        "unproven": unproven,
        "held": held.clearances,
        "reasons": held.reasons,
        "unvouched": unvouched,
    });
    session.print(&json, || {
        let mut text: String = committees
            .values()
            .map(|it| describe_findings(it, only.is_none() || !it.exports.is_empty()))
            .collect();
        text.extend(only.map(|certificate| {
            let last = committees[&certificate.epoch.committee()].last().clone();
            decision::show(certificate, &Hindsight::of(certificate, last))
        }));
        text += &describe_held(held);
        for id in unvouched.iter().take(MOST_NAMED) {
            text += &format!("MAY BE HELD: {}, since {}.\n", short(*id), ProofError::Unvouched);
        }
        if unvouched.len() > MOST_NAMED {
            let all = count(unvouched.len(), "approval");
            text += &format!("MAY BE HELD: {all} in all; --json lists them.\n");
        }
        if *unproven > 0 {
            text += &format!("Listed without proof: {}.", count(*unproven, "decision"));
        }
        text
    })
}

/// Verifies an export, and makes a spreadsheet of it.
pub fn write_report(session: &Session, export: &Path, csv: &Path) -> Result<()> {
    let files = [export.into()];
    read(session, &files, false)?.report(&session.pins)?.write(&files, csv)
}

fn read(session: &Session, files: &[PathBuf], is_for_paying: bool) -> Result<Verified> {
    let (cluster, progress) = (session.cluster()?, terminal::progress("verifying", None));
    let show = |seen| progress.set_message(format!("verified {}", count(seen, "decision")));
    Verified::read(&session.pins, &|it| session.policy(it), cluster, files, is_for_paying, show)
}

/// A row for each key that ever had a seat, under each name that it had.
fn seats(findings: &Findings) -> Vec<[String; 4]> {
    let mut seats = BTreeMap::<_, Vec<u32>>::new();
    for (number, link) in (1..).zip(&findings.chain.links) {
        for member in link.epoch().members() {
            seats.entry((member.name, member.key)).or_default().push(number);
        }
    }
    let mut seats = Vec::from_iter(seats);
    seats.sort_by_key(|((name, _), epochs)| (*name, epochs[0]));
    let row = |((name, key), epochs): ((Name, PublicKey), Vec<u32>)| {
        let retired = match findings.last().member(&key) {
            Some(_) => "",
            None if findings.last().has_revoked(&key) => " (REVOKED key)",
            None => " (retired key)",
        };
        let signed = findings.last_signed_ms.get(&key).map(|at| describe::time(*at));
        let signed = signed.unwrap_or("none here".into());
        [format!("{name}{retired}"), describe::ranges(&epochs), signed, key.to_string()]
    };
    seats.into_iter().map(row).collect()
}

/// Each epoch that reported, revoked or pardoned a key.
fn thefts(findings: &Findings) -> Vec<String> {
    let of_link = |pair: &[Arc<Link>]| {
        let (old, new) = (pair[0].epoch(), pair[1].epoch());
        let marks = describe::changes(old.config(), new.config()).into_iter();
        let marks = Vec::from_iter(marks.filter(|[mark, ..]| mark == "!").map(|[_, what, _]| what));
        (!marks.is_empty()).then(|| format!("in epoch {}: {}", new.number(), describe::list(marks)))
    };
    findings.chain.links.windows(2).filter_map(of_link).collect()
}

fn describe_findings(findings: &Findings, with_signers: bool) -> String {
    let basis =
        if findings.pinned { "as pinned" } else { "NOT PINNED: compare it, or pass --genesis" };
    let mut facts = vec![("genesis", format!("{} ({basis})", findings.genesis))];
    let mut signers = String::new();
    if with_signers {
        facts.extend(thefts(findings).into_iter().map(|it| ("theft", it)));
    }
    if with_signers && !findings.decisions.is_empty() {
        facts.push((
            "decisions",
            describe::list(findings.decisions.iter().map(|(outcome, n)| format!("{n} {outcome}"))),
        ));
        let headings = ["MEMBER", "EPOCHS", "LAST DECISION SIGNED", "KEY"];
        signers = terminal::indent(&terminal::listing(headings, seats(findings), ""));
    }
    facts.extend(findings.payments.facts().into_iter().map(|it| ("payments", it)));
    facts.extend(findings.completeness.iter().map(|it| {
        let verdict = match it {
            Completeness::Verified { from_ms, until_ms } => {
                format!("verified {}, by a node's signed list", dates::period(*from_ms, *until_ms))
            }
            Completeness::Unknown(why) => format!("NOT VERIFIED: {why}"),
        };
        ("completeness", verdict)
    }));
    let claim = "claims to be whole";
    let silent = || vec![(claim, "NOT STATED by this export".into())];
    facts.extend(
        findings
            .exports
            .iter()
            .flat_map(|it| it.as_ref().map_or_else(silent, |it| it.facts(claim))),
    );
    let (epochs, times) = (
        count(findings.epochs, "epoch"),
        if with_signers { times(findings) } else { String::new() },
    );
    let at = findings.signers.as_ref().map(|it| describe_at(findings, it)).unwrap_or_default();
    format!("verified {}: {epochs}\n{}{times}{signers}{at}", findings.committee, fields(facts))
}

fn times(findings: &Findings) -> String {
    if findings.chain.time_receipts.is_empty() {
        return String::new();
    }
    let row = |link: &Arc<Link>| {
        let epoch = link.epoch();
        [epoch.number().to_string(), timeline::activation(link), describe::quorum(epoch.config())]
    };
    let rows = findings.chain.links.iter().map(row);
    terminal::indent(&terminal::listing(["EPOCH", "ACTIVATED", "DECIDES BY"], rows, ""))
}

fn describe_at(findings: &Findings, signers: &Signers) -> String {
    let epoch = findings.chain.links[signers.place].epoch();
    // Nothing under a receipt says how long the last epoch stayed live.
    let unless = if epoch == findings.last() {
        ", unless a later one is missing from these files"
    } else {
        ""
    };
    let restores = match findings.states_all_gaps {
        true => "",
        false => "A restore would change this. A new audit export lists them all.\n",
    };
    format!(
        "{}{unless}:\n{}{}{restores}",
        timeline::phrase(signers),
        describe::epoch(epoch),
        timeline::describe_the_rest(signers)
    )
}

fn describe_held(held: &Held) -> String {
    let line = |(id, Reason { why, remedy, .. }): (&Id, &Reason)| {
        format!("HELD: {}, since {why}. {remedy}\n", short(*id))
    };
    let mut text: String = held.reasons.iter().take(MOST_NAMED).map(line).collect();
    let all = held.clearances.len();
    if all > MOST_NAMED {
        text += &format!("HELD: {} in all; --json lists them.\n", count(all, "approval"));
    }
    text
}
