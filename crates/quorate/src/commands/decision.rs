//! `quorate decision`.

mod stop;
mod trace;

use super::alarms;
use super::{Ballot, List, Target, Wait, missing_from_list, none_missing, not_held, print_done};
use crate::describe::{self, fields, moment, past_holder, short};
use crate::exit::usage;
use crate::session::Session;
use crate::signing::Offline;
use crate::{edits, files, terminal};
use anyhow::{Context, Result};
use quorate_client::guards::Hindsight;
use quorate_client::leavers::{Deed, Leavers};
use quorate_client::{Held, Payment, Policies, VerifiedCertificate};
use quorate_crypto::{PublicKey, Reason};
use quorate_daemons::lines::with_hindsight;
use quorate_policy::Amount;
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::{DecisionView, Gap, Items, Outcome, Tally};
use quorate_protocol::{
    Choice, Clearance, Epoch, EpochNumber, MAX_PAYLOAD_BYTES, Millis, Name, Payload, Reference,
    Subject,
};
use quorate_session::decisions::{NewDecision, Verdict, votes};
use quorate_session::error::succeeded;
use serde_json::json;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;
use std::sync::Arc;

#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "a process has only one")]
pub enum Command {
    /// Open a decision, to be judged by the epoch that is live when it opens
    Open(Open),
    /// Verify and show a decision, its payload and its votes
    Show(Target),
    /// Verify and show the latest decision that has a reference
    Find {
        /// The committee's name
        #[arg(value_parser = edits::name)]
        committee: Name,
        /// What its opener gave to `decision open --reference`
        #[arg(value_parser = Reference::pasted)]
        reference: Reference,
    },
    /// Vote for a decision; votes are final
    Approve(Ballot),
    /// Vote against a decision; votes are final
    Reject {
        #[command(flatten)]
        ballot: Ballot,
        /// Say why, in one line of up to 280 bytes. It is signed with the vote, and all who read the decision see it
        #[arg(long, value_name = "TEXT")]
        reason: Option<Reason>,
    },
    /// End a decision that you opened, which frees its reference for another payload
    Withdraw(Ballot),
    /// As a stopper, end any open decision for good, so that no retry can open it again
    Stop(stop::Args),
    /// Show each step of the decision that has a reference, with its time
    Trace(trace::Args),
    /// Wait for the outcome; the exit code is 0 only for a verified approval, and 11 if that is held.
    /// It needs --genesis, or a committee that was founded or chosen on this machine
    Wait(Wait),
    /// List a committee's open decisions
    List {
        #[command(flatten)]
        list: List,
        /// Only those that this public key voted on
        #[arg(long, value_name = "KEY", value_parser = quorate_keys::read_public_key)]
        voted_by: Option<PublicKey>,
    },
    /// Print the proof of a decision, as JSON
    Certificate {
        #[command(flatten)]
        target: Target,
        /// Write it to a file, for `quorate verify`
        #[arg(long, value_name = "FILE", value_parser = files::new_path)]
        out: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
#[group(skip)]
#[command(group(clap::ArgGroup::new("payload").required(true)))]
pub struct Open {
    /// The committee's name
    #[arg(value_parser = edits::name)]
    committee: Name,
    /// The payload, as text
    #[arg(group = "payload")]
    text: Option<String>,
    /// The payload is these exact bytes; `-` is standard input
    #[arg(long, group = "payload")]
    file: Option<PathBuf>,
    /// The payload, in hex
    #[arg(long, group = "payload")]
    hex: Option<String>,
    /// The payload is a transfer of this amount, such as "20 ETH"
    #[arg(long, group = "payload", requires = "to", value_name = "AMOUNT")]
    pay: Option<Amount>,
    /// Whom --pay pays: a name in the committee's policy, or an address
    #[arg(long, requires = "pay", value_name = "NAME")]
    to: Option<String>,
    /// Your own id for it, of up to 128 bytes. At most one decision with this reference is ever approved,
    /// and opening it again with the same payload gives the first
    #[arg(long, value_name = "TEXT", value_parser = Reference::pasted)]
    reference: Option<Reference>,
    /// Let it have no reference. If the command is then run again, both decisions can be approved
    #[arg(long, env = "QUORATE_NO_REFERENCE", value_parser = clap::builder::BoolishValueParser::new())]
    no_reference: bool,
    /// The rule that judges it, if the committee has rules
    #[arg(long, value_name = "NAME", value_parser = edits::name)]
    rule: Option<Name>,
    /// How long it stays open [default: 1d plus a transfer's wait, or as long as the epoch allows]
    #[arg(long, value_name = "DURATION", value_parser = edits::millis)]
    life: Option<Millis>,
    /// Also vote for it; opening is not a vote
    #[arg(long, conflicts_with = "out")]
    approve: bool,
    #[command(flatten)]
    offline: Offline,
}

pub async fn run(session: &Session, command: Command) -> Result<()> {
    match command {
        Command::Open(args) => open(session, args).await,
        Command::Show(target) => print(session, &fetch(session, &target).await?).await,
        Command::Find { committee, reference } => {
            print(session, &session.find(committee, reference).await?).await
        }
        Command::Approve(ballot) => vote(session, ballot, Choice::Approve, None).await,
        Command::Reject { ballot, reason } => vote(session, ballot, Choice::Reject, reason).await,
        Command::Withdraw(ballot) => vote(session, ballot, Choice::Withdraw, None).await,
        Command::Stop(args) => stop::run(session, args).await,
        Command::Trace(args) => trace::run(session, args).await,
        Command::Wait(args) => wait(session, args).await,
        Command::List { list, voted_by } => {
            let mut decisions = Vec::new();
            let wanted = |view: &DecisionView| {
                voted_by.is_none_or(|key| view.votes.iter().any(|cast| cast.key == key))
            };
            let keep = |page: Items| decisions.extend(page.decisions.into_iter().filter(wanted));
            let gaps = list.pages(session, keep).await?;
            decisions.sort_by_key(|view| view.opened_ms);
            hold_for_leavers(session, list.committee, &mut decisions).await?;
            if session.options.json {
                terminal::print_json(&Listed { decisions: &decisions, gaps: &gaps })?;
                return none_missing(&gaps);
            }
            let live = session.client()?.committee(list.committee).await?.epoch;
            let epochs = session.captured(&live, &decisions).await?;
            terminal::print(table(&decisions, &epochs, &live) + &missing_from_list(&gaps))?;
            none_missing(&gaps)
        }
        Command::Certificate { target, out } => {
            let certificate = fetch(session, &target).await?;
            let verdict = session.verdict(&certificate).await?;
            let mut portable = session.portable(&certificate, &certificate.receipt).await?;
            // A freeze ends, and the file must then still verify as approved.
            portable.clearance = verdict.clearance.filter(|it| *it == Clearance::Revoked);
            let Some(path) = out else { return terminal::print_json(&portable) };
            files::write_json(&path, &portable)?;
            session.print(&json!({"file": path, "outcome": certificate.outcome}), || {
                format!("wrote {}: {}", path.display(), judged(&certificate, &verdict))
            })
        }
    }
}

/// The service's clearance does not know who left in a freeze, so this adds what the chain shows of that.
async fn hold_for_leavers(
    session: &Session,
    committee: Name,
    decisions: &mut [DecisionView],
) -> Result<()> {
    let approved = || decisions.iter().filter(|it| it.tally.clearance.is_some());
    let Some(oldest) = approved().map(|it| it.tally.epoch).min() else { return Ok(()) };
    if session.client()?.committee(committee).await?.epoch.number() <= oldest {
        return Ok(());
    }
    let first = session.epoch(committee, oldest).await?;
    let links = session.client()?.chain(committee, Some(&first)).await?.links;
    let later = links.iter().map(|it| it.epoch()).filter(|it| it.number() > oldest);
    let epochs = Vec::from_iter([&first].into_iter().chain(later));
    let mut leavers = Leavers::default();
    epochs.windows(2).for_each(|step| leavers.note(step[0], step[1]));
    for view in decisions.iter_mut().filter(|it| it.tally.clearance.is_some()) {
        let captured = epochs.get((view.tally.epoch - oldest) as usize);
        let opener = captured.and_then(|it| quorate_session::lingering::opener(view, it));
        let approvals = view.votes.iter().filter(|it| it.choice == Choice::Approve);
        let deeds = approvals.map(|it| (Deed::Approved, it.key));
        let deeds = deeds.chain(opener.map(|it| (Deed::Opened, it.key)));
        view.tally.clearance = view.tally.clearance.max(leavers.hold(view.tally.epoch, deeds));
    }
    Ok(())
}

async fn wait(session: &Session, wait: Wait) -> Result<()> {
    let committee = wait.target.committee;
    session.require_choice(committee)?;
    let id = wait.resolve(session, Subject::Decision).await?;
    // A fleet that has gone back before the pin is not worth waiting for.
    session.live(committee).await?;
    wait.bound(session.client()?.wait_decision(committee, id)).await?;
    let certificate = session.decision(committee, id).await?;
    let mut verdict = session.verdict_for_paying(&certificate).await?;
    session.print(&to_json(&certificate, &verdict), || judged(&certificate, &verdict))?;
    succeeded(certificate.outcome).and(not_held(verdict.held.as_ref()))?;
    // The exit code is the act, and the output may have waited for its reader.
    if !verdict.permit.is_good() {
        verdict = session.verdict_for_paying(&certificate).await?;
    }
    not_held(verdict.held.as_ref())
}

fn to_json(certificate: &Certificate, verdict: &Verdict) -> serde_json::Value {
    let mut json = with_hindsight(certificate, &verdict.live);
    json["clearance"] = json!(verdict.clearance);
    json["held"] = json!(verdict.held);
    if let Some(stopper) = certificate.stopper() {
        json["stopped_by"] = json!(stopper);
    }
    let reasons = BTreeMap::from_iter(certificate.reasons());
    if !reasons.is_empty() {
        json["reasons"] = json!(reasons);
    }
    json
}

#[derive(serde::Serialize)]
struct Listed<'a> {
    decisions: &'a [DecisionView],
    gaps: &'a [Gap],
}

async fn print(session: &Session, certificate: &VerifiedCertificate) -> Result<()> {
    let verdict = session.verdict(certificate).await?;
    let hindsight = Hindsight::of(certificate, verdict.live.clone());
    let reported = match session.options.json {
        true => String::new(),
        false => alarms::beside_decision(session, certificate).await?.1,
    };
    session.print(&to_json(certificate, &verdict), || {
        let payment = session.payment(&certificate.epoch, &verdict.live, &certificate.open.body);
        show_under(judged(certificate, &verdict), certificate, &hindsight, payment) + &reported
    })
}

async fn fetch(session: &Session, target: &Target) -> Result<VerifiedCertificate> {
    session.decision(target.committee, target.resolve(session, Subject::Decision).await?).await
}

impl Open {
    fn payload(&self) -> Result<Payload> {
        let mut bytes = self.text.clone().unwrap_or_default().into_bytes();
        if let Some(digits) = &self.hex {
            let digits = digits.trim();
            bytes = hex::decode(digits.strip_prefix("0x").unwrap_or(digits))
                .map_err(usage)
                .context("--hex")?;
        }
        if let Some(path) = &self.file {
            let mut read = || {
                let source: Box<dyn Read> =
                    if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
                source.take(MAX_PAYLOAD_BYTES as u64 + 1).read_to_end(&mut bytes)
            };
            read().with_context(|| path.display().to_string())?;
        }
        if bytes.len() > MAX_PAYLOAD_BYTES {
            return Err(usage(format!(
                "a payload is at most {MAX_PAYLOAD_BYTES} bytes; decide on its hash instead"
            )));
        }
        Ok(Payload(bytes.into()))
    }
}

async fn open(session: &Session, args: Open) -> Result<()> {
    let payload = match args.pay.clone().zip(args.to.as_deref()) {
        Some((amount, to)) => session.transfer(args.committee, amount, to).await?,
        None => args.payload()?,
    };
    let Open { committee, reference, no_reference, rule, life: life_ms, .. } = args;
    let new = NewDecision { committee, payload, reference, no_reference, rule, life_ms };
    let item = session.draft_open(new, args.offline.signing()).await?;
    let reported = match args.approve {
        true => alarms::beside_own_open(session, committee).await?,
        false => String::new(),
    };
    print_done(session, session.start(item, &reported, args.approve, &args.offline).await?)
}

async fn vote(
    session: &Session,
    ballot: Ballot,
    choice: Choice,
    reason: Option<Reason>,
) -> Result<()> {
    let (committee, id) =
        (ballot.target.committee, ballot.target.resolve(session, Subject::Decision).await?);
    let certificate = match session.decision(committee, id).await {
        Ok(certificate) => certificate,
        Err(why) => {
            let mut item = session.draft_unseen(committee, id, choice, why).await?;
            item.reason = reason;
            return print_done(session, session.ask_and_send_one(item, "", &ballot.offline).await?);
        }
    };
    // A rejection may race a thief, so it waits for no further read.
    let (reports, reported) = match choice {
        Choice::Approve => alarms::beside_decision(session, &certificate).await?,
        _ => Default::default(),
    };
    let mut item = session.draft_vote(certificate, choice, ballot.offline.signing()).await?;
    item.reason = reason;
    if ballot.offline.out.is_some() {
        item.reported = reports;
    }
    print_done(session, session.ask_and_send_one(item, &reported, &ballot.offline).await?)
}

fn headline(certificate: &Certificate, clearance: Option<Clearance>) -> String {
    let open = &certificate.open.body;
    let stopped =
        certificate.stopper().map(|name| format!("; {name} STOPPED it")).unwrap_or_default();
    format!(
        "{} decision {} is {}{stopped}",
        open.committee,
        short(open.id()),
        describe::tally(&Tally { clearance, ..certificate.tally() })
    )
}

/// The headline, with the cause and the remedy of any hold.
fn judged(certificate: &Certificate, verdict: &Verdict) -> String {
    let line = headline(certificate, None);
    match &verdict.held {
        Some(Held { why, remedy, .. }) => format!("{line}; but HELD, since {why}. {remedy}"),
        None => line,
    }
}

/// A decision as of an epoch alone, with no read of its committee.
pub fn show(certificate: &Certificate, hindsight: &Hindsight) -> String {
    let clearance = certificate.clearance(&hindsight.live);
    let payment = Policies::default().payment_of(&certificate.epoch, &[], &certificate.open.body);
    let payment = payment.map(|it| Payment { warning: None, ..it });
    show_under(headline(certificate, clearance), certificate, hindsight, payment)
}

fn show_under(
    headline: String,
    certificate: &Certificate,
    hindsight: &Hindsight,
    payment: Option<Payment>,
) -> String {
    let (open, epoch, cast) = (&certificate.open.body, &*certificate.epoch, votes(certificate));
    let name = |key: &PublicKey| past_holder(key, epoch, &hindsight.live);
    let mut facts = vec![
        ("id", open.id().to_string()),
        ("opened", moment(certificate.opened_ms)),
        ("opened by", format!("{}, {}", name(&open.opener), open.opener)),
        ("votes", describe::votes(&cast, name)),
    ];
    facts.splice(1..1, open.reference.as_ref().map(describe::reference));
    let reason = |(voter, why)| ("reason", format!("{voter}: {}", describe::reason(why)));
    facts.extend(certificate.reasons().map(reason));
    let (jury, mut warnings) = (certificate.jury().ok(), String::new());
    facts.extend(open.rule.map(|rule| describe::rule(rule, epoch.config())));
    if certificate.outcome == Outcome::Open {
        facts.extend(jury.iter().flat_map(|it| it.clauses(&cast)).filter_map(describe::unmet));
        let voters = jury.iter().flat_map(|it| it.members());
        let silent = voters.filter(|it| cast.iter().all(|cast| cast.key != it.key));
        facts.push(("may vote", describe::list(silent.map(|member| name(&member.key)))));
        facts.push(("expires", moment(open.terms.deadline_ms)));
        warnings = hindsight.warnings(epoch, &open.opener);
    }
    let payload = describe::payment(payment) + &describe::payload(&open.payload);
    format!("{headline}\n{}{payload}{warnings}", fields(facts))
}

fn table(
    decisions: &[DecisionView],
    epochs: &BTreeMap<EpochNumber, Arc<Epoch>>,
    live: &Epoch,
) -> String {
    let row = |view: &DecisionView| {
        let captured = &epochs[&view.tally.epoch];
        let name = |key: &PublicKey| past_holder(key, captured, live);
        [
            short(view.id),
            match view.tally.clearance.filter(|it| *it != Clearance::Clear) {
                Some(_) => format!("{} (HELD)", view.tally.outcome),
                None if view.stopper().is_some() => "stopped".into(),
                None => view.tally.outcome.to_string(),
            },
            view.tally.epoch.to_string(),
            describe::approvals(view),
            describe::time(view.opened_ms),
            quorate_session::lingering::opener(view, captured)
                .map_or(view.opener.to_string(), |it| name(&it.key)),
            describe::votes(&view.votes, name),
        ]
    };
    let headings = ["DECISION", "OUTCOME", "EPOCH", "APPROVALS", "OPENED", "BY", "VOTES"];
    terminal::listing(headings, decisions.iter().map(row), "no decisions")
}
