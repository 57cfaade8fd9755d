//! A committee whose list of revoked keys is full.

use crate::backup::connect;
use crate::desk::{Desk, ONE_NODE, treasury};
use futures_util::future::try_join_all;
use quorate_crypto::{Algorithm, PublicKey, SecretKey};
use quorate_keys::{no_passphrase, read_secret_key};
use quorate_protocol::reply::CommitteeView;
use quorate_protocol::*;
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
