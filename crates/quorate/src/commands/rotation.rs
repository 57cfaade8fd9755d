//! `quorate rotation`.

use super::{Ballot, List, Target, Wait, alarms, missing_from_list, none_missing, print_done};
use crate::describe::{self, fields, holder, moment, past_holder, short};
use crate::edits::{self, Edits};
use crate::exit::usage;
use crate::session::Session;
use crate::signing::Offline;
use crate::{results, terminal};
use anyhow::Result;
use quorate_client::Policies;
use quorate_client::guards::may_open;
use quorate_client::guards::reports_beside_rotation;
use quorate_client::retirement::has_voted;
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{Gap, Outcome, ProposalView};
use quorate_protocol::{
    Choice, Epoch, Failure, Member, Millis, Name, Subject, Succession, Suspect,
};
use quorate_session::error::succeeded;
use quorate_session::signing::{Act, Signable};
use quorate_session::verified::IdPrefix;
use serde_json::json;
use std::sync::Arc;
use std::time::Duration;

/// A thief can lengthen the history or slow its reading, and must not keep out his removal by that.
const TWIN_SEARCH: Duration = Duration::from_secs(10);
/// Whoever is to be removed chooses how many decisions are open.
const LINGERING_SEARCH: Duration = Duration::from_secs(3);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Propose the next epoch, as changes to the live one
    Propose(Box<Propose>),
    /// Verify and show a proposal, what it changes and who it waits for
    Show(Target),
    /// Vote for a proposal; it runs by itself with the deciding vote
    Approve(Ballot),
    /// Agree to join, which proves that you hold the key that a proposal adds
    Consent(Ballot),
    /// Vote against a proposal, or decline to join
    Reject(Ballot),
    /// End a proposal that you made, unless it is approved and waits
    Withdraw(Ballot),
    /// Vote to stop a proposal that has to wait, even one that your key approved
    Veto(Veto),
    /// Wait for the outcome; the exit code is 0 only if the chain holds the proposed epoch
    Wait(Wait),
    /// List a committee's pending proposals
    List(List),
    /// List the proposals that wait, are recoveries or have a veto, and the reports of theft
    Alarms {
        /// [default: the proposals of every committee, and the reports of those that this machine has pinned]
        #[arg(value_parser = edits::name)]
        committee: Option<Name>,
    },
    /// Search the history for revocations that a quorum approved, and that never executed
    Unfinished {
        /// [default: every committee]
        #[arg(value_parser = edits::name)]
        committee: Option<Name>,
    },
}

#[derive(clap::Args)]
pub struct Propose {
    /// The committee's name
    #[arg(value_parser = edits::name)]
    committee: Name,
    #[command(flatten)]
    edits: Edits,
    /// Say that a reported key was not stolen, so that what it signed may be paid; may be repeated.
    /// `lost` says so of any key whose report a restore may have lost
    #[arg(long, value_name = "KEY", value_parser = edits::suspect)]
    pardon: Vec<Suspect>,
    /// Propose although nothing changes, to practise a rotation
    #[arg(long)]
    drill: bool,
    /// How long it stays open [default: 3d, or as long as the epoch allows]
    #[arg(long, value_name = "DURATION", value_parser = edits::millis)]
    life: Option<Millis>,
    /// Also vote for it; proposing is not a vote. With --out, so does whoever signs the file
    #[arg(long)]
    approve: bool,
    #[command(flatten)]
    offline: Offline,
}

#[derive(clap::Args)]
pub struct Veto {
    /// The committee's name
    #[arg(value_parser = edits::name)]
    committee: Name,
    /// The id, or its first digits
    #[arg(required_unless_present = "all")]
    id: Option<IdPrefix>,
    /// Veto every pending proposal that has to wait
    #[arg(long, conflicts_with = "id")]
    all: bool,
    #[command(flatten)]
    offline: Offline,
}

pub async fn run(session: &Session, command: Command) -> Result<()> {
    match command {
        Command::Unfinished { committee } => super::unfinished::run(session, committee).await,
        Command::Propose(args) => propose(session, &args).await,
        Command::Show(target) => {
            let (view, parent) = fetch(session, &target).await?;
            let mut json = json!(view);
            json["awaited"] = awaited(&view, &parent)
                .map(|(_, key)| {
                    let seat = |epoch: &Epoch| {
                        epoch
                            .member(key)
                            .map(|it| json!(it))
                            .or_else(|| epoch.guardian(key).map(|it| json!(it)))
                    };
                    seat(&parent).or_else(|| seat(&view.proposal.body.next))
                })
                .collect();
            let wanted =
                Policies::wanted_for(Some(parent.config()), view.proposal.body.next.config());
            let policies = session.policies(wanted)?;
            session.print(&json, || show(&view, &parent, &policies))
        }
        Command::Approve(ballot) | Command::Consent(ballot) => {
            vote(session, ballot, Choice::Approve).await
        }
        Command::Reject(ballot) => vote(session, ballot, Choice::Reject).await,
        Command::Withdraw(ballot) => vote(session, ballot, Choice::Withdraw).await,
        Command::Veto(Veto { committee, id: Some(id), offline, .. }) => {
            vote(session, Ballot { target: Target { committee, id }, offline }, Choice::Veto).await
        }
        Command::Veto(Veto { committee, offline, .. }) => {
            veto_all(session, committee, &offline).await
        }
        Command::Wait(wait) => {
            let (committee, id) =
                (wait.target.committee, wait.resolve(session, Subject::Proposal).await?);
            wait.bound(session.client()?.wait_proposal(committee, id)).await?;
            let view = session.proven_proposal(committee, id).await?;
            session.print(&view, || headline(&view))?;
            succeeded(view.outcome)
        }
        Command::Alarms { committee } => super::alarms::run(session, committee).await,
        Command::List(list) => {
            let mut proposals = Vec::new();
            let gaps = list.pages(session, |page| proposals.extend(page.proposals)).await?;
            proposals.sort_by_key(|view| view.proposal.body.next.number());
            let live = session.client()?.committee(list.committee).await?.epoch;
            session.print(&Listed { proposals: &proposals, gaps: &gaps }, || {
                table(&proposals, &live) + &missing_from_list(&gaps)
            })?;
            none_missing(&gaps)
        }
    }
}

#[derive(serde::Serialize)]
struct Listed<'a> {
    proposals: &'a [ProposalView],
    gaps: &'a [Gap],
}

async fn fetch(session: &Session, target: &Target) -> Result<(ProposalView, Arc<Epoch>)> {
    session.proposal(target.committee, target.resolve(session, Subject::Proposal).await?).await
}

async fn propose(session: &Session, args: &Propose) -> Result<()> {
    let view = session.live(args.committee).await?;
    let config = args.edits.apply(session, view.epoch.config())?;
    let next = Arc::new(session.successor(&view.epoch, config, &args.pardon).await?);
    if describe::changes(view.epoch.config(), next.config()).is_empty() && !args.drill {
        return Err(usage("this changes nothing; pass --drill if that is what you want"));
    }
    let warnings = lingering_votes(session, &view.epoch, &next).await?
        + &thaw_warnings(session, &view.epoch, &next).await?;
    let terms = session.proposal_terms(&view, args.life, args.offline.signing()).await?;
    let by_file = args.approve && args.offline.out.is_some();
    let mut item = Signable::new(view.epoch.clone(), Act::Propose { terms, next });
    if by_file {
        item.ask_any_proposer_to_approve();
    }
    print_done(
        session,
        session.start(item, &warnings, args.approve && !by_file, &args.offline).await?,
    )
}

async fn vote(session: &Session, ballot: Ballot, choice: Choice) -> Result<()> {
    let Target { committee, id } = &ballot.target;
    // A proposer can withdraw the one that was read, and make another with its digits. A review shows that.
    let id = match choice {
        Choice::Approve if session.options.yes && !id.is_whole() => {
            // This one waits out an outage, which must not pass for a long history.
            ballot.target.resolve(session, Subject::Proposal).await?;
            let search = session.resolve_among(*committee, Subject::Proposal, id, true);
            let advice = "it takes too long to rule out a twin of those digits; give the whole id, or leave out --yes";
            tokio::time::timeout(TWIN_SEARCH, search).await.map_err(|_| usage(advice))??
        }
        _ => ballot.target.resolve(session, Subject::Proposal).await?,
    };
    let (view, parent) = match choice {
        Choice::Veto => session.proposal_to_veto(*committee, id).await?,
        _ => session.proposal(*committee, id).await?,
    };
    let item = session.draft_rotation_vote(&view, parent.clone(), choice, ballot.offline.signing());
    let item =
        item.map_err(|why| if why.is::<Failure>() { why.context(headline(&view)) } else { why })?;
    let next = &view.proposal.body.next;
    let mut warnings = String::new();
    if choice == Choice::Approve {
        warnings += &lingering_votes(session, &parent, next).await?;
        warnings += &thaw_warnings(session, &parent, next).await?;
    }
    print_done(session, session.ask_and_send_one(item, &warnings, &ballot.offline).await?)
}

/// A majority can approve hundreds of proposals at once, and each needs its own vetoes.
async fn veto_all(session: &Session, committee: Name, offline: &Offline) -> Result<()> {
    let live = session.live_for_a_veto(committee).await?;
    let pending = session.client()?.vetoable(committee, live.genesis()).await?;
    let veto = |view| Signable::vote_on(live.clone(), view, Choice::Veto);
    let items: Vec<_> = pending.iter().map(|it| veto(it.seen())).collect();
    if items.is_empty() {
        return session.print(&json!({"results": []}), || "no pending proposal has to wait".into());
    }
    let results = session.ask_and_send(items, "", offline).await?;
    results.map_or(Ok(()), |results| results::print_all(session, results))
}

/// What a rotation does, or fails to do, about reported and held keys.
pub async fn thaw_warnings(session: &Session, live: &Epoch, next: &Epoch) -> Result<String> {
    let warning = |it| {
        format!(
            "WARNING: {}. This revokes whoever said so, but NOT THAT KEY. If it was true, revoke that key too.\n",
            describe::report(it, live)
        )
    };
    let dropped = session.dropped_reports(live, next).await?;
    let mut text = String::from_iter(dropped.iter().map(warning));
    if live.demoted_by(next).any(|it| !next.has_revoked(&it.key)) {
        let words = |it: &_| reports_beside_rotation(next, it);
        let (_, warnings) = alarms::warnings_of_reports(session, live.committee(), words).await?;
        text += &alarms::as_warnings(warnings);
    }
    let pardoned = || next.pardoned().into_iter().flatten().filter_map(Suspect::key);
    if pardoned().next().is_some() {
        let mut leavers = alarms::of_leavers(session, live).await?;
        text += &alarms::as_warnings(pardoned().filter_map(|key| leavers.remove(key)));
    }
    Ok(text)
}

/// A decision is judged by the epoch that it captured, so a key that leaves keeps its part in those now open.
async fn lingering_votes(session: &Session, old: &Arc<Epoch>, new: &Epoch) -> Result<String> {
    let loses = |it: &&Member| {
        (old.decides(&it.key) && !new.decides(&it.key)) || (it.may_open && !may_open(new, &it.key))
    };
    let leaving: Vec<_> = old.members().iter().filter(loses).collect();
    let keys: Vec<_> = leaving.iter().map(|member| member.key).collect();
    let listing = tokio::time::timeout(LINGERING_SEARCH, session.lingering(old, &keys));
    let Ok(Ok(lingering)) = listing.await else {
        return Ok(format!(
            "WARNING: the keys that leave still count on the decisions that are open now. Those could not be listed \
             in time; see `quorate decision list {}`.\n",
            old.committee()
        ));
    };
    let warning = |member: &&Member| {
        crate::lingering::warning(&lingering, member.name, &member.key).unwrap_or_else(|| {
            format!("The key that {} holds now counts on no open decision.\n", member.name)
        })
    };
    Ok(leaving.iter().map(warning).collect())
}

/// Those who have a say and have not voted, until it is approved.
fn awaited<'a>(
    view: &'a ProposalView,
    parent: &'a Epoch,
) -> impl Iterator<Item = (Name, &'a PublicKey)> {
    let succession = Succession::of(parent, &view.proposal.body);
    let added = succession.new.config().holders().filter(|(_, key)| !parent.holds(key));
    parent.config().holders().chain(added).filter(move |(_, key)| {
        view.outcome == Outcome::Open
            && !view.is_waiting()
            && succession.has_a_say(key)
            && !has_voted(view, key)
    })
}

fn headline(view: &ProposalView) -> String {
    let committee = view.proposal.body.next.committee();
    format!("{committee} proposal {} is {}", short(view.id), describe::standing(view))
}

fn show(view: &ProposalView, parent: &Epoch, policies: &Policies) -> String {
    let body = &view.proposal.body;
    let name = |key: &PublicKey| holder(key, [parent, &body.next]);
    let mut facts = vec![
        ("id", view.id.to_string()),
        ("proposer", format!("{}, {}", name(&body.proposer), body.proposer)),
        ("votes", describe::votes(&view.votes, name)),
    ];
    facts.extend(describe::accusation(&body.terms, parent));
    if view.outcome == Outcome::Open && !view.is_waiting() {
        let label = |(own, key): (Name, &PublicKey)| match parent.holds(key) {
            true => name(key),
            false => format!("{own} (new key, must consent)"),
        };
        facts.push(("may vote", describe::list(awaited(view, parent).map(label))));
        facts.push(("expires", moment(body.terms.deadline_ms)));
    }
    let approved_ms = view.lock.filter(|_| view.is_waiting()).and_then(|lock| lock.approved_ms);
    let change = describe::rotation(parent, &body.next)
        + &describe::policy(Some(parent.config()), body.next.config(), policies);
    let wait = describe::wait(Succession::of(parent, body), approved_ms);
    format!("{}\n{}{change}{wait}", headline(view), fields(facts))
}

/// A list has no parent epochs, so a key that a proposal would drop is known by its vote alone.
fn voter(view: &ProposalView, key: &PublicKey, live: &Epoch) -> String {
    let next = &*view.proposal.body.next;
    match view.votes.iter().find(|cast| cast.key == *key) {
        _ if next.follows(live) => holder(key, [live, next]),
        Some(cast) if !next.holds(key) => format!("{} (old key)", cast.voter),
        _ => past_holder(key, next, live),
    }
}

fn table(proposals: &[ProposalView], live: &Epoch) -> String {
    let row = |view: &ProposalView| {
        let next = &view.proposal.body.next;
        let change = if next.follows(live) {
            describe::change_summary(live.config(), next.config())
        } else {
            String::new()
        };
        [
            short(view.id),
            next.number().to_string(),
            describe::standing(view),
            describe::votes(&view.votes, |key| voter(view, key, live)),
            change,
        ]
    };
    terminal::listing(
        ["PROPOSAL", "EPOCH", "STANDING", "VOTES", "CHANGE"],
        proposals.iter().map(row),
        "no proposals",
    )
}
