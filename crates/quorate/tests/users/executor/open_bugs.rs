//! Wrong payments that can still happen. `journal/clients/payments-still-at-risk.md` says why.

use super::{EXECUTOR, PAY};
use crate::desk::{Desk, ONE_NODE, treasury};
use quorate_protocol::{Choice, Subject, Vote};

/// What one more run pays, whatever its exit code.
fn paid_by(desk: &Desk, options: &str) -> Vec<String> {
    desk.write("given", "");
    desk.write("pay", PAY);
    desk.run(&format!("{EXECUTOR} --once --from-start {options} -- sh pay"));
    desk.paid()
}

#[test]
#[should_panic(expected = "open bug T14: ")]
fn a_revoked_key_cannot_spoil_an_honest_decision_that_was_open() {
    let desk = treasury(ONE_NODE);
    let id = desk.approve("treasury", "rent", "alice");
    desk.json("quorate key revoke carol.pub -k alice.key -k bob.key");
    let vote = async {
        let file = quorate_client::ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
        let client = quorate_client::Client::new(&file, Default::default()).unwrap();
        let key = quorate_keys::read_secret_key(desk.path("carol.key"), || unreachable!()).unwrap();
        let id = id.parse().unwrap();
        let epoch = client.certificate("treasury".parse().unwrap(), id).await.unwrap().epoch;
        _ = client.vote(Vote::sign(Subject::Decision, &epoch, id, Choice::Approve, &key)).await;
    };
    tokio::runtime::Runtime::new().unwrap().block_on(vote);
    desk.run(&format!("quorate decision approve treasury {id} -p bob -y"));
    assert_eq!(paid_by(&desk, ""), ["rent"], "open bug T14: the thief's vote has it held");
}
