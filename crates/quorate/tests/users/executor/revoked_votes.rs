//! A revoked key's approval of a decision that was already open counts only at the deadline.

use super::{HELD, NOTHING};
use crate::desk::{Desk, ONE_NODE, treasury};
use quorate_protocol::{Choice, Subject, Vote};
use std::time::Duration;

/// Carol is revoked, and her thief approves. The command line signs with no revoked key, so he has a client of his own.
fn approve_as_carols_thief(desk: &Desk, id: &str) {
    desk.json("quorate key revoke carol.pub -k alice.key -k bob.key");
    let vote = async {
        let file = quorate_client::ClusterFile::load(desk.path("net/cluster.toml"))?;
        let options =
            quorate_client::Options { deadline: Duration::from_secs(5), ..Default::default() };
        let client = quorate_client::Client::new(&file, options)?;
        let key = quorate_keys::read_secret_key(desk.path("carol.key"), || unreachable!())?;
        let id = id.parse()?;
        let epoch = client.certificate("treasury".parse()?, id).await?.epoch;
        anyhow::Ok(
            client.vote(Vote::sign(Subject::Decision, &epoch, id, Choice::Approve, &key)).await,
        )
    };
    let why = tokio::runtime::Runtime::new().unwrap().block_on(vote).unwrap().unwrap_err();
    assert!(why.to_string().contains("kept until the deadline"), "{why}");
}

/// With Bob's approval, the honest members alone have met the threshold.
#[test]
fn a_revoked_key_cannot_spoil_an_honest_decision_that_was_open() {
    let desk = treasury(ONE_NODE);
    let id = desk.approve("treasury", "rent", "alice");
    approve_as_carols_thief(&desk, &id);
    desk.json(&format!("quorate decision approve treasury {id} -p bob"));
    assert_eq!(desk.execute(0, "", ""), ["rent"]);
}

#[test]
fn a_decision_that_needed_a_revoked_keys_vote_is_held_until_it_is_released() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury rent --approve -p alice --life 40s");
    approve_as_carols_thief(&desk, &id);
    desk.exits(HELD, &format!("quorate decision wait treasury {id}"), "");
    assert_eq!(desk.execute(HELD, "", "revoked"), NOTHING);
    desk.order(&format!("release treasury {id}"));
    assert_eq!(desk.execute(0, "", ""), ["rent"]);
}
