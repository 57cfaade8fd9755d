//! A committee whose list of revoked keys is full.

use crate::backup::connect;
use crate::desk::{Desk, ONE_NODE, treasury};
use crate::new_values::serve_relay;
use futures_util::future::try_join_all;
use quorate_api::{Wire, pb};
use quorate_crypto::{Algorithm, PublicKey, SecretKey};
use quorate_keys::{no_passphrase, read_secret_key};
use quorate_protocol::reply::CommitteeView;
use quorate_protocol::*;
use std::sync::OnceLock;
use tokio::runtime::Runtime;

const BOTH: &str = "--approve -k alice.key -k bob.key";

/// Carol's key is revoked, and the list has no room to name it.
fn without_carol() -> Desk {
    let desk = treasury(ONE_NODE);
    let stranger =
        |_| format!(" --revoke {}", SecretKey::generate(Algorithm::Ed25519).public_key());
    let strangers = String::from_iter((0..MAX_REVOKED).map(stranger));
    desk.json(&format!("quorate rotation propose treasury {BOTH} {strangers}"));
    desk.json(&format!("quorate rotation propose treasury {BOTH} --revoke carol.pub"));
    desk
}

fn adding(live: &CommitteeView, key: PublicKey, by: &SecretKey) -> Signed<Proposal> {
    let mut config = live.epoch.config().clone();
    config.members.push(Member::voter("newcomer".parse().unwrap(), key));
    let (next, terms) =
        (live.epoch.successor(config).unwrap().into(), quorate_client::terms(live, 600_000));
    Proposal { next, proposer: by.public_key(), terms }.sign(by)
}

/// Has Bob propose her key under another name, with no check on the way.
fn propose_her_return(desk: &Desk) -> Result<Id, Failure> {
    let key = |file| read_secret_key(desk.path(file), no_passphrase).unwrap();
    Runtime::new().unwrap().block_on(async {
        let (client, bob) = (connect(desk, "net"), key("bob.key"));
        let live = client.committee("treasury".parse().unwrap()).await.unwrap();
        let proposal = adding(&live, key("carol.key").public_key(), &bob);
        client.propose(proposal).await.map(|view| view.id)
    })
}

#[test]
fn no_command_proposes_the_return_of_a_key_that_a_full_list_stands_for() {
    let desk = without_carol();
    let add = |key| format!("quorate rotation propose treasury --add newcomer={key} --yes");
    desk.exits(2, &format!("{} {BOTH}", add("carol.pub")), "never have a seat again");
    desk.ok(&format!("quorate key generate fresh.key && {} {BOTH}", add("fresh.pub")));
}

/// The relay stands for a node of release 0.5.0, which took such a proposal.
#[test]
fn no_command_approves_the_return_of_a_key_that_a_full_list_stands_for() {
    static SHOWN: OnceLock<pb::Reply> = OnceLock::new();
    let desk = without_carol();
    let key = |file| read_secret_key(desk.path(file), no_passphrase).unwrap();
    let view = Runtime::new().unwrap().block_on(async {
        let (client, bob) = (connect(&desk, "net"), key("bob.key"));
        let live = client.committee("treasury".parse().unwrap()).await.unwrap();
        let mut view =
            client.propose(adding(&live, key("dana.key").public_key(), &bob)).await.unwrap();
        let her_return = adding(&live, key("carol.key").public_key(), &bob);
        (view.id, view.proposal) = (her_return.body.id(), her_return);
        view
    });
    let approve = format!("quorate rotation approve treasury {} -k alice.key --yes", view.id);
    SHOWN.set(Reply::Proposal(view.into()).to_wire()).unwrap();
    let show_it = |response: &mut pb::Response| {
        if !matches!(response.answer, Some(pb::response::Answer::Reply(_))) {
            response.answer = SHOWN.get().cloned().map(pb::response::Answer::Reply);
        }
    };
    let _relay = serve_relay(&desk, "older.toml", |_| true, show_it);
    desk.exits(2, &format!("{approve} -c older.toml"), "never have a seat again");
}

#[test]
fn the_service_refuses_the_return_of_a_key_that_a_full_list_stands_for() {
    let refusal = propose_her_return(&without_carol()).expect_err("the service takes it");
    assert!(refusal.to_string().contains("never have a seat again"), "{refusal}");
}

#[test]
fn many_proposals_of_one_member_that_add_keys_are_taken_and_approved_together() {
    let desk = without_carol();
    let key = |file| read_secret_key(desk.path(file), no_passphrase).unwrap();
    Runtime::new().unwrap().block_on(async {
        let (client, alice, bob) = (connect(&desk, "net"), key("alice.key"), key("bob.key"));
        let live = client.committee("treasury".parse().unwrap()).await.unwrap();
        let newcomer =
            |_| adding(&live, SecretKey::generate(Algorithm::Ed25519).public_key(), &bob);
        let proposals = Vec::from_iter((0..40).map(newcomer));
        let taken = try_join_all(proposals.into_iter().map(|it| client.propose(it))).await.unwrap();
        let approve = |id| Vote::sign(Subject::Proposal, &live.epoch, id, Choice::Approve, &alice);
        let approvals = taken.iter().map(|it| client.vote_on_proposal(approve(it.id)));
        assert!(try_join_all(approvals).await.unwrap().iter().all(|it| it.votes.len() == 1));
    });
}
