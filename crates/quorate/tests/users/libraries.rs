//! A Rust program does a member's work with no command line, and the command line agrees with it.

use crate::desk::{Desk, ONE_NODE, treasury};
use anyhow::Result;
use quorate_daemons::signer::{Case, Daemon, Log, Policy, Verdict};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Choice, Clearance, Id, Name, Payload};
use quorate_session::decisions::NewDecision;
use quorate_session::error::Stop;
use quorate_session::retiring::{Admission, Plan, Planner, Question, Retirement, Reviewer};
use quorate_session::signing::{Batch, Bundle, Signing};
use quorate_session::{Session, Settings};
use std::time::Duration;

fn name() -> Name {
    "treasury".parse().unwrap()
}

fn session(desk: &Desk, people: &[&str]) -> Session {
    let key = |who| {
        let path = desk.path(&format!("{who}.key"));
        quorate_keys::open_signer(path.to_str().unwrap(), quorate_keys::no_passphrase)
            .unwrap()
            .into()
    };
    Session::new(Settings::new(desk.path("home"), desk.path("net/cluster.toml")))
        .with_keys(people.iter().map(key).collect())
}

async fn open(session: &Session, text: &'static str) -> Result<Id> {
    let payload = Payload(text.into());
    let new = NewDecision {
        committee: name(),
        payload,
        reference: None,
        no_reference: true,
        rule: None,
        life_ms: None,
    };
    let item = session.draft_open(new, Signing::Now).await?;
    Ok(session.carry_out(item).await?.id().unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_program_opens_and_votes_and_shares_its_files_with_the_command_line() -> Result<()> {
    let desk = treasury(ONE_NODE);
    let alice = session(&desk, &["alice"]);
    let id = open(&alice, "rent").await?;
    assert_ne!(open(&alice, "rent").await?, id);

    let draft = async |signing| {
        alice.draft_vote(alice.decision(name(), id).await?, Choice::Approve, signing).await
    };
    let keyless = session(&desk, &[]);
    assert!(keyless.carry_out(draft(Signing::Now).await?).await.is_err_and(|it| it.is::<Stop>()));
    assert_eq!(alice.carry_out(draft(Signing::Now).await?).await?.outcome(), Some(Outcome::Open));
    Bundle::write(&desk.path("vote.json"), &[draft(Signing::ByFile).await?])?;
    desk.ok("quorate sign vote.json -k bob.key -y");
    let mut batch = Batch::default();
    batch.add(Bundle::read(&desk.path("vote.json"))?)?;
    assert_eq!(batch.submit(&keyless).await.remove(0)?.outcome(), Some(Outcome::Approved));
    desk.ok(&format!("quorate decision wait treasury {id}"));
    Ok(())
}

struct Says(bool);

impl Reviewer for Says {
    fn review(&self, _: &Planner<'_>, _: &[&Plan], _: &[Admission]) {}

    fn confirm(&self, _: &Planner<'_>, question: Question) -> Result<()> {
        assert_eq!(question.committees, 1);
        if self.0 { Ok(()) } else { Err(Stop::Declined.into()) }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_program_revokes_a_key_only_if_its_reviewer_agrees() -> Result<()> {
    let desk = treasury(ONE_NODE);
    let stolen =
        desk.id("quorate decision open treasury loot --approve -k carol.key -k bob.key").parse()?;
    let (honest, old) =
        (session(&desk, &["alice", "bob"]), session(&desk, &["carol"]).signing_keys()?[0]);
    let goal = Retirement { old, heir: None, revoke: true, freeze: false };
    let planner =
        |reviewer| Planner::new(&honest, goal, Default::default(), Signing::Now, reviewer);
    let clearance = async || {
        let certificate = honest.decision(name(), stolen).await.unwrap();
        honest.verdict_for_paying(&certificate).await.unwrap().clearance
    };

    let declined = planner(&Says(false))?.carry_out(Duration::ZERO).await;
    assert!(declined.is_err_and(|it| matches!(it.downcast(), Ok(Stop::Declined))));
    assert_eq!(clearance().await, Some(Clearance::Clear));

    let planner = planner(&Says(true))?;
    let retired = planner.carry_out(Duration::ZERO).await?;
    assert_eq!((retired.left.ways_in(&planner), retired.left.unstopped(&planner)), (0, vec![]));
    assert_eq!(clearance().await, Some(Clearance::Revoked));
    Ok(())
}

struct Refunds;

impl Policy for Refunds {
    async fn ask(&self, case: Case<'_>) -> Result<Option<Choice>> {
        Ok(case.open().payload.0.starts_with(b"refund").then_some(Choice::Approve))
    }
}

struct Silence;

impl Log for Silence {
    fn judged(&self, _: Name, _: Id, _: &Result<Verdict>) -> Result<()> {
        Ok(())
    }

    fn note(&self, _: &str) {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_policy_in_rust_votes_but_cannot_finish_what_a_departed_key_began() -> Result<()> {
    let desk = treasury(ONE_NODE);
    let bob = session(&desk, &["bob"]);
    let signer = Daemon::new(&bob, Refunds, Default::default(), &Silence)?;
    let refund = desk.id("quorate decision open treasury refund-1 --approve");
    assert!(matches!(signer.run_once().await?[..], [Ok(Verdict::Voted(Choice::Approve))]));
    desk.ok(&format!("quorate decision wait treasury {refund}"));

    desk.id("quorate decision open treasury refund-2 --approve -k carol.key");
    desk.json("quorate rotation propose treasury --remove carol --approve -k alice.key -k bob.key");
    assert!(matches!(signer.run_once().await?[..], [Ok(Verdict::HeldBack { .. })]));
    Ok(())
}

#[cfg(feature = "outside-tools")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_program_whose_clock_is_minutes_behind_the_nodes_gets_terms_that_they_take() -> Result<()>
{
    let desk = treasury(ONE_NODE);
    let library = quorate_bench::LIBFAKETIME;
    let ahead = format!("LD_PRELOAD='{library}' FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME=+180s");
    desk.ok(&format!("quorate cluster down --dir net && {ahead} quorate cluster up --dir net"));
    let key = quorate_keys::read_secret_key(desk.path("alice.key"), || unreachable!())?;
    let client = session(&desk, &[]).client()?.clone();
    let view = client.committee(name()).await?;
    let open = |terms| {
        let (genesis, opener, payload) =
            (view.epoch.genesis(), key.public_key(), Payload::default());
        let (committee, reference, rule) = (name(), None, None);
        let open =
            quorate_protocol::Open { committee, genesis, opener, terms, payload, reference, rule };
        client.open_without_reference(open.sign(&key))
    };
    assert!(open(quorate_client::terms(&view, 600_000)).await.is_err());
    open(client.terms(&view, 600_000).await?).await?;
    Ok(())
}
