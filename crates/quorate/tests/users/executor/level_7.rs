//! Fleets at level 7, where a key can still leave in a freeze without being revoked.

use crate::backup::{RESTORED, Stopper, close_proving};
use crate::desk::Desk;
use quorate_client::{Changes, Client, ClusterFile};
use quorate_cluster::{LocalCluster, LocalOptions};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Approved, Proposal, checked};

/// The usual treasury, on one node that has yet to finish its upgrade.
pub fn treasury() -> Desk {
    let desk = Desk::new();
    let options =
        LocalOptions { nodes: 1, replicas: 1, shards: Some(2), ..LocalOptions::default() };
    LocalCluster::found(env!("CARGO_BIN_EXE_quorate").as_ref(), &desk.path("net"), &options)
        .unwrap();
    desk.start_at_level_7("net");
    for who in ["alice", "bob", "carol", "dana"] {
        desk.ok(&format!("quorate key generate {who}.key"));
        desk.ok(&format!("quorate profile add {who} --cluster net/cluster.toml --key {who}.key"));
    }
    let (members, keys) = ("alice.pub bob.pub carol.pub", "-k alice.key -k bob.key -k carol.key");
    desk.json(&format!("quorate committee found treasury {members} --threshold 2 {keys}"));
    desk
}

impl Desk {
    /// Starts a fleet of one node that has just been founded or restored, as if release 0.9.0 had done that.
    pub(super) fn start_at_level_7(&self, dir: &str) {
        let path = format!("{dir}/nodes/0/node.peers.json");
        let mut peers: serde_json::Value = checked::open(&self.read(&path)).unwrap().value;
        peers["data_format"] = 7.into();
        self.write(&path, checked::seal(&peers));
        // Only a restore has claimed the directory by now.
        for claim in ["owner", "owner.copy"].map(|it| format!("{dir}/nodes/0/data/{it}")) {
            if let Ok(text) = std::fs::read_to_string(self.path(&claim)) {
                let first = text.lines().next().unwrap();
                self.write(&claim, first.replace("quorate/9", "quorate/7") + "\n");
            }
        }
        self.ok(&format!("quorate cluster up --dir {dir}"));
    }

    /// Has Alice and Bob remove a member in an epoch that is frozen, as only an earlier client would.
    pub(super) fn remove_in_a_freeze(&self, who: &str, dir: &str) {
        let keys = ["alice.key", "bob.key"]
            .map(|it| quorate_keys::read_secret_key(self.path(it), || unreachable!()).unwrap());
        let changes = Changes {
            remove: vec![who.parse().unwrap()],
            frozen: Some(true),
            ..Changes::default()
        };
        let enact = async {
            let file = ClusterFile::load(self.path(&format!("{dir}/cluster.toml")))?;
            let client = Client::new(&file, Default::default())?;
            let view = client.committee("treasury".parse()?).await?;
            let next = view.epoch.successor(changes.apply(view.epoch.config())?)?.into();
            let terms = quorate_client::terms(&view, 60_000);
            let proposal = Proposal { next, proposer: keys[0].public_key(), terms }.sign(&keys[0]);
            anyhow::Ok(client.enact(Approved::by(proposal, &keys)).await?.outcome)
        };
        assert_eq!(
            tokio::runtime::Runtime::new().unwrap().block_on(enact).unwrap(),
            Outcome::Executed
        );
    }
}

#[test]
fn the_last_order_of_an_upgrade_names_the_committees_that_are_held_and_they_stay_so() {
    let desk = treasury();
    desk.json("quorate committee found spared alice.pub --threshold 1");
    desk.json("quorate fleet backup --out backup");
    desk.ok(
        "quorate cluster down --dir net && quorate cluster restore --from backup --dir restored",
    );
    let _stopper = Stopper(&desk, "restored");
    desk.start_at_level_7("restored");
    close_proving(&desk, "restored");
    desk.json(&format!("quorate rotation propose spared --pardon lost --approve {RESTORED}"));
    let finish = format!("quorate fleet finish-upgrade -k net/fleet/operator.key {RESTORED}");
    let said = desk.exits(9, &format!("echo n | {finish}"), "`committee show` names: treasury\n");
    assert!(said.contains("the 2 committees") && !said.contains("spared"), "{said}");
    desk.json(&finish);
    desk.ok("timeout 120 sh -c 'until grep -q quorate/9 restored/nodes/0/data/owner; do sleep 0.1; done'");
    let hold =
        |name| desk.json(&format!("quorate committee show {name} {RESTORED}"))["revocation"].take();
    assert_eq!([hold("treasury"), hold("spared")], ["lost".into(), serde_json::Value::Null]);
}
