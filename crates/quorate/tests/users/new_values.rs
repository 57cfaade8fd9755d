//! The command line and the Rust client, behind a node that speaks as a newer release might.

mod relay;

pub use relay::{Rpc, serve_before_node, serve_relay};

use crate::desk::{Desk, ONE_NODE, Running, treasury};
use quorate_api::pb::{self, reply::Kind, response::Answer};

const NEW_VALUE: i32 = 99;

/// A hash that covers a field which the reader lacks.
fn add_safeguard(epoch: &mut pb::Epoch) {
    epoch.hash = Some(vec![7; 32].into());
}

fn add_safeguard_to(view: &mut pb::ProposalView) {
    view.proposal
        .iter_mut()
        .flat_map(|it| &mut it.body)
        .flat_map(|it| &mut it.next)
        .for_each(add_safeguard);
}

/// Whatever is withdrawn has a new outcome, and each proposal and the committee `vault` a new safeguard.
fn make_newer(response: &mut pb::Response) {
    let rename = |outcome: &mut i32| {
        if *outcome == pb::Outcome::Withdrawn as i32 {
            *outcome = NEW_VALUE;
        }
    };
    let kind = match &mut response.answer {
        Some(Answer::Reply(pb::Reply { kind: Some(kind) })) => kind,
        Some(Answer::Refused(refusal)) => {
            return drop(refusal.kind.take_if(|it| {
                matches!(
                    it,
                    pb::refusal::Kind::NotTheAuthor(_) | pb::refusal::Kind::NoSuchCommittee(_)
                )
            }));
        }
        _ => return,
    };
    match kind {
        Kind::Items(page) => {
            page.decisions
                .iter_mut()
                .flat_map(|it| &mut it.tally)
                .for_each(|it| rename(&mut it.outcome));
            page.proposals.iter_mut().for_each(add_safeguard_to);
        }
        Kind::Proposal(view) => add_safeguard_to(view),
        Kind::Committees(page) => {
            page.epochs.iter_mut().filter(|it| it.committee == "vault").for_each(add_safeguard)
        }
        Kind::Outcomes(page) => page
            .endings
            .iter_mut()
            .flat_map(|it| &mut it.tally)
            .for_each(|it| rename(&mut it.outcome)),
        Kind::Events(page) => {
            for change in page.events.iter_mut().flat_map(|it| &mut it.change) {
                let is_proposal =
                    |it: &pb::change::Item| it.subject == pb::Subject::Proposal as i32;
                change
                    .kind
                    .take_if(|it| matches!(it, pb::change::Kind::Item(item) if is_proposal(item)));
            }
        }
        _ => {}
    }
}

fn serve_newer(desk: &Desk) -> tokio::runtime::Runtime {
    serve_relay(desk, "newer.toml", |_| true, make_newer)
}

#[test]
fn a_list_shows_a_new_outcome_and_names_what_it_leaves_out_which_is_never_signed() {
    let desk = treasury(ONE_NODE);
    let _newer = serve_newer(&desk);
    desk.json("quorate committee found vault alice.pub --threshold 1");
    let [open, ended] =
        ["a", "b"].map(|it| desk.id(&format!("quorate decision open treasury {it}")));
    desk.json(&format!("quorate decision withdraw treasury {ended}"));
    let proposal = desk.id("quorate rotation propose treasury --drill");

    let (code, text) = desk.run("quorate decision list treasury --all -c newer.toml");
    assert!([&open[..12], "unrecognized"].iter().all(|it| text.contains(it)), "{text}");
    assert!(code == 10 && text.contains(&format!("LEFT OUT: {proposal}")), "{text}");
    let (code, text) = desk.run("quorate committee list -c newer.toml");
    assert!(
        code == 10 && text.contains("treasury") && text.contains("LEFT OUT: committee vault"),
        "{text}"
    );

    for verb in ["show", "approve -y"] {
        desk.exits(
            3,
            &format!("quorate rotation {verb} treasury {proposal} -c newer.toml -p bob"),
            "newer release",
        );
    }
    assert_eq!(
        desk.json(&format!("quorate rotation show treasury {proposal}"))["tally"]["old_weight"],
        0
    );
    desk.exits(
        3,
        "quorate committee show nowhere -c newer.toml",
        "refused, and the reason needs a newer release",
    );
}

#[test]
fn a_watch_a_signer_and_an_executor_go_on_past_what_they_do_not_know() {
    let desk = treasury(ONE_NODE);
    let _newer = serve_newer(&desk);
    desk.ok("quorate watch treasury --state watch.json --count 0 -c newer.toml");
    desk.json("quorate rotation propose treasury --drill");
    let ended = desk.id("quorate decision open treasury ended");
    desk.json(&format!("quorate decision withdraw treasury {ended}"));
    let paid = desk.id("quorate decision open treasury paid --approve");

    let mut watch =
        Running::start(&desk, "quorate watch treasury --state watch.json --json -c newer.toml");
    assert_eq!(watch.next()["change"], "unrecognized");
    assert_eq!(watch.next()["change"]["item"]["id"], ended);
    let mut signer =
        Running::start(&desk, "quorate signer -p bob -c newer.toml --json -- echo approve");
    let vote = signer.next();
    assert!(vote["id"] == paid && vote["action"] == "approve", "{vote}");
    desk.ok("quorate executor --committee treasury --state state.json --once --from-start -c newer.toml -- sh -c 'cat >> given'");
    assert!(desk.read("given").lines().map(|line| line.contains(&paid)).eq([true]));
}

#[test]
fn a_new_watch_tells_of_an_open_proposal_that_it_cannot_read() {
    let desk = treasury(ONE_NODE);
    let _newer = serve_newer(&desk);
    desk.json("quorate rotation propose treasury --drill");
    let (_, said) = desk.run("quorate watch treasury --count 0 --json -c newer.toml");
    assert_eq!(said.matches(r#""change":"unrecognized""#).count(), 1, "{said}");
}
