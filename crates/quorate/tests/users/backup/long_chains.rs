//! A chain that is longer than one request may be.

use crate::backup::{RESTORED, connect};
use crate::desk::{Desk, ONE_NODE, treasury};
use crate::new_values::serve_relay;
use crate::restores::lose_and_restore;
use quorate_api::pb::{self, reply::Kind, response::Answer};
use quorate_client::ClusterFile;
use quorate_crypto::SecretKey;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Choice, Config, Link, Member, Proposal, Request, Subject, Vote};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use tokio::runtime::Runtime;

/// With so many members, `ROTATIONS` links take more than 2 MiB.
const MEMBERS: u8 = 250;
const ROTATIONS: u64 = 140;

fn keys() -> Vec<SecretKey> {
    (0..MEMBERS).map(|nth| SecretKey::from_seed([nth; 32])).collect()
}

fn found(desk: &Desk) {
    let keys = keys();
    let member = |(nth, key): (u8, &SecretKey)| {
        Member::voter(format!("a-member-with-a-long-name-{nth}").parse().unwrap(), key.public_key())
    };
    let mut members = Vec::from_iter((0..=u8::MAX).zip(&keys).map(member));
    // The first can rotate alone.
    members[0].weight = MEMBERS.into();
    let config = Config::new(members, 1);
    Runtime::new().unwrap().block_on(async {
        let client = connect(desk, "net");
        let genesis = client.first_epoch("vault".parse().unwrap(), config).await;
        client.found(Link::found(genesis.unwrap(), &keys)).await.unwrap();
    });
}

/// Then saves the chain in `file`, with its times.
fn rotate(desk: &Desk, times: u64, file: &str) {
    let key = &keys()[0];
    Runtime::new().unwrap().block_on(async {
        let client = connect(desk, "net");
        for _ in 0..times {
            let live = client.committee("vault".parse().unwrap()).await.unwrap();
            let next = live.epoch.successor(live.epoch.config().clone()).unwrap().into();
            let terms = quorate_client::terms(&live, 600_000);
            let proposal = Proposal { next, proposer: key.public_key(), terms };
            let vote =
                Vote::sign(Subject::Proposal, &live.epoch, proposal.id(), Choice::Approve, key);
            client.propose(proposal.sign(key)).await.unwrap();
            assert_eq!(client.vote_on_proposal(vote).await.unwrap().outcome, Outcome::Executed);
        }
    });
    desk.ok(&format!("quorate committee history vault --times --out {file}"));
}

#[test]
fn a_long_chain_proves_the_epochs_that_a_backup_lacks() {
    let desk = treasury(ONE_NODE);
    found(&desk);
    desk.json("quorate fleet backup --out backup");
    rotate(&desk, ROTATIONS / 2, "earlier.json");
    rotate(&desk, ROTATIONS / 2, "whole.json");
    let _stopper = lose_and_restore(&desk);

    let prove = |file| format!("quorate committee prove {file} {RESTORED}");
    desk.exits(3, &prove("whole.json"), "First prove a chain that was saved earlier");
    assert_eq!(desk.json(&prove("earlier.json"))["epochs"]["vault"], 1 + ROTATIONS / 2);
    for _ in 0..2 {
        assert_eq!(desk.json(&prove("whole.json"))["epochs"]["vault"], 1 + ROTATIONS);
    }
}

/// The relay stands for a node whose check of the proof outlasts the command's timeout, and which answers all else.
#[test]
#[should_panic(expected = "open bug Y387: ")]
fn a_proof_goes_on_although_its_check_outlasts_a_timeout() {
    static RELAY: OnceLock<String> = OnceLock::new();
    static WAS_SENT: AtomicBool = AtomicBool::new(false);
    static HAS_TIMED_OUT: AtomicBool = AtomicBool::new(false);
    let passes = |request: &Request| {
        if let Request::Prove(_) = request {
            WAS_SENT.store(true, SeqCst);
            return HAS_TIMED_OUT.load(SeqCst);
        }
        // The command then asks how far the proof has come.
        let is_look = matches!(request, Request::Committee { .. });
        HAS_TIMED_OUT.fetch_or(is_look && WAS_SENT.load(SeqCst), SeqCst);
        true
    };
    // Otherwise the client could go around the relay.
    let hide_the_node = |response: &mut pb::Response| {
        if let Some(Answer::Reply(pb::Reply { kind: Some(Kind::Network(map)) })) =
            &mut response.answer
        {
            map.nodes[0].client_address.clone_from(RELAY.get().unwrap());
        }
    };
    let desk = treasury(ONE_NODE);
    desk.json("quorate fleet backup --out backup");
    desk.json("quorate rotation propose treasury --drill --approve -k alice.key -k bob.key");
    desk.ok("quorate committee history treasury --out chain.json");
    let _stopper = lose_and_restore(&desk);
    desk.ok("mv net lost && ln -s restored net");
    let _relay = serve_relay(&desk, "slow.toml", passes, hide_the_node);
    RELAY.set(ClusterFile::load(desk.path("slow.toml")).unwrap().nodes.remove(0).address).unwrap();
    let (code, said) = desk.run("quorate committee prove chain.json -c slow.toml --timeout 3s");
    assert!(code != 6, "open bug Y387: {said}");
    assert_eq!(code, 0, "{said}");
}
