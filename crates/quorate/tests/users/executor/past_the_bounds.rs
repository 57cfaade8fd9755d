//! Pairs of executions that look the same to the service and to a payer, and that need opposite answers.
//! `docs/promises.md` lists them under "Past the bounds".

use super::{HELD, NOTHING};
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

/// If Bob stays silent, P4 demands that the thief's vote approves the decision. If Bob is about to approve, it
/// would be better left open. The service must answer before it knows which.
#[test]
fn a_revoked_keys_vote_ends_an_open_decision_whether_or_not_an_honest_one_follows() {
    for bob_approves in [false, true] {
        let desk = treasury(ONE_NODE);
        let id = desk.approve("treasury", "rent", "alice");
        desk.json("quorate key revoke carol.pub -k alice.key -k bob.key");
        let tally = approve_as_carols_thief(&desk, &id);
        assert_eq!((tally.outcome, tally.clearance), (Outcome::Approved, Some(Clearance::Revoked)));
        if bob_approves {
            desk.run(&format!("quorate decision approve treasury {id} -p bob -y"));
        }
        assert_eq!(desk.execute(HELD, "", "revoked"), NOTHING);
        desk.order(&format!("release treasury {id}"));
        assert_eq!(desk.execute(0, "", ""), ["rent"]);
    }
}

/// Carol's last approval is her own, or a thief's. The members know of no theft, so they sign the same rotations.
#[test]
fn a_key_that_left_before_a_freeze_is_paid_whether_or_not_it_was_stolen_until_it_is_revoked() {
    for payload in ["rent", "loot"] {
        let desk = treasury(ONE_NODE);
        let id = desk.approve("treasury", payload, "carol bob");
        for change in ["--remove carol", "--freeze", "--unfreeze"] {
            desk.rotate(change);
        }
        assert_eq!(desk.execute(0, "", ""), [payload]);
        desk.rotate("--revoke carol.pub");
        desk.exits(HELD, &format!("quorate decision wait treasury {id}"), "revoked key");
    }
}
