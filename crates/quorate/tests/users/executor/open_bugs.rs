//! A revoked key's vote gets an honest decision held (T14). `journal/clients/payments-still-at-risk.md` says why.

use super::{EXECUTOR, HELD, NOTHING, PAY};
use crate::desk::{Desk, ONE_NODE, treasury};
use quorate_protocol::reply::{Outcome, Tally};
use quorate_protocol::{Choice, Clearance, Subject, Vote};

/// The command line signs with no revoked key, so this is the thief's own client.
fn approve_as_carols_thief(desk: &Desk, id: &str) -> Tally {
    let vote = async {
        let file = quorate_client::ClusterFile::load(desk.path("net/cluster.toml"))?;
        let client = quorate_client::Client::new(&file, Default::default())?;
        let key = quorate_keys::read_secret_key(desk.path("carol.key"), || unreachable!())?;
        let id = id.parse()?;
        let epoch = client.certificate("treasury".parse()?, id).await?.epoch;
        anyhow::Ok(
            client.vote(Vote::sign(Subject::Decision, &epoch, id, Choice::Approve, &key)).await?,
        )
    };
    tokio::runtime::Runtime::new().unwrap().block_on(vote).unwrap()
}

/// Alice has approved a decision, Carol is revoked, and her thief gives the second approval.
fn spoil_a_decision(desk: &Desk) -> String {
    let id = desk.approve("treasury", "rent", "alice");
    desk.json("quorate key revoke carol.pub -k alice.key -k bob.key");
    let tally = approve_as_carols_thief(desk, &id);
    assert_eq!((tally.outcome, tally.clearance), (Outcome::Approved, Some(Clearance::Revoked)));
    id
}

#[test]
fn a_decision_that_needed_a_revoked_keys_vote_is_held_until_it_is_released() {
    let desk = treasury(ONE_NODE);
    let id = spoil_a_decision(&desk);
    assert_eq!(desk.execute(HELD, "", "revoked"), NOTHING);
    desk.order(&format!("release treasury {id}"));
    assert_eq!(desk.execute(0, "", ""), ["rent"]);
}

/// With Bob's approval, the honest members alone have met the threshold.
#[test]
#[should_panic(expected = "open bug T14: ")]
fn a_revoked_key_cannot_spoil_an_honest_decision_that_was_open() {
    let desk = treasury(ONE_NODE);
    let id = spoil_a_decision(&desk);
    desk.run(&format!("quorate decision approve treasury {id} -p bob -y"));
    desk.write("given", "");
    desk.write("pay", PAY);
    desk.run(&format!("{EXECUTOR} --once --from-start -- sh pay"));
    assert_eq!(desk.paid(), ["rent"], "open bug T14: the thief's vote has it held");
}
