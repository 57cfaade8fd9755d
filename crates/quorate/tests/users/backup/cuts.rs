//! A backup may be cut at any entry of a rotation.

use super::{Stopper, UNPINNED, connect};
use crate::desk::{Desk, treasury};
use quorate_protocol::{Choice, Proposal, Subject, Vote, checked};
use serde_json::Value;
use tokio::runtime::Runtime;

/// Makes a backup, and returns its manifest.
fn back_up(desk: &Desk) -> Value {
    desk.ok("quorate fleet backup --out backup --timeout 60s");
    checked::open(&desk.read("backup/backup.json")).unwrap().value
}

/// Only a busy shard seals its rotations.
fn rotate_while_busy(desk: &Desk) {
    let key = |file| quorate_keys::read_secret_key(desk.path(file), quorate_keys::no_passphrase);
    let keys = ["alice.key", "bob.key"].map(|file| key(file).unwrap());
    Runtime::new().unwrap().block_on(async {
        let (client, name) = (connect(desk, "net"), "treasury".parse().unwrap());
        let live = client.committee(name).await.unwrap();
        let next = live.epoch.successor(live.epoch.config().clone()).unwrap().into();
        let terms = quorate_client::terms(&live, 600_000);
        let proposal = Proposal { next, proposer: keys[0].public_key(), terms };
        let id = proposal.id();
        client.propose(proposal.sign(&keys[0])).await.unwrap();
        for key in &keys {
            futures_util::future::join_all((0..100).map(|_| client.committee(name))).await;
            let vote = Vote::sign(Subject::Proposal, &live.epoch, id, Choice::Approve, key);
            client.vote_on_proposal(vote).await.unwrap();
        }
    });
}

#[test]
fn a_true_chain_is_taken_wherever_the_backup_has_cut_its_rotation() {
    const CUT: &str = "/logs/0/cuts/0/index";
    let desk = treasury("--nodes 3 --shards 1 --threads 1");
    let cut_of = |manifest: &Value| manifest.pointer(CUT).unwrap().as_u64().unwrap();
    let first = cut_of(&back_up(&desk));
    rotate_while_busy(&desk);
    let mut manifest = back_up(&desk);
    desk.json("quorate rotation propose treasury --drill --approve -k alice.key -k bob.key");
    desk.ok("quorate committee history treasury --times --out later.json");
    desk.ok("quorate cluster down --dir net");

    for cut in first..=cut_of(&manifest) {
        *manifest.pointer_mut(CUT).unwrap() = cut.into();
        desk.write("backup/backup.json", checked::seal(&manifest));
        desk.ok("rm -rf restored elsewhere");
        desk.ok("quorate cluster restore --from backup --dir restored --chain later.json");
        let _stopper = Stopper(&desk, "restored");
        desk.ok("quorate cluster up --dir restored");
        desk.exits(
            0,
            &format!("{UNPINNED} committee show treasury --timeout 60s"),
            "epoch 3 (live)",
        );
    }
}
