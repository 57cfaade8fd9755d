//! A founding is public, so a thief must not be able to send it again once a loss has taken its committee.

use super::{ONE_SHARD, OTHER};
use crate::backup::{close_proving, connect};
use crate::desk::{Desk, ONE_NODE, roll_back, treasury};
use crate::executor::{NOTHING, until};
use crate::restores::lose_and_restore;
use quorate_crypto::SecretKey;
use quorate_protocol::proof::Chain;
use quorate_protocol::{Config, Epoch, Failure, Link, Member, Refusal};

const FOUND: &str = "quorate committee found vault alice.pub bob.pub carol.pub --threshold 1";
const KEYS: &str = "-k alice.key -k bob.key -k carol.key";

fn restart(desk: &Desk, meanwhile: &str) {
    desk.ok(&format!(
        "quorate cluster down --dir net && {meanwhile} && quorate cluster up --dir net"
    ));
}

/// The executor pins the vault, and the thief saves its chain.
fn found_vault(desk: &Desk) {
    desk.json(&format!("{FOUND} {KEYS}"));
    assert_eq!(desk.execute(0, "", ""), NOTHING);
    desk.json("quorate committee history vault --out chain.json");
}

/// The executor's machine does not hear of it.
fn revoke_carol(desk: &Desk) {
    desk.json(&format!("{OTHER} key revoke carol.pub -k alice.key -k bob.key"));
}

fn send(desk: &Desk, fleet: &str, founding: Link) -> Option<Failure> {
    let found = async { connect(desk, fleet).found(founding).await };
    tokio::runtime::Runtime::new().unwrap().block_on(found).err()
}

fn assert_that_the_thief_cannot_found_it(desk: &Desk, fleet: &str) {
    let chain: Chain = serde_json::from_str(&desk.read("chain.json")).unwrap();
    assert_eq!(send(desk, fleet, Link::clone(&chain.links[0])), Some(Refusal::Interrupted.into()));

    // Even with every founder's key he gets only another genesis, which no payer has pinned.
    let cluster = format!("--cluster {fleet}/cluster.toml");
    let again = desk.json(&format!("QUORATE_HOME=thief {FOUND} {KEYS} {cluster}"));
    assert_ne!(again["genesis"].as_str().unwrap(), chain.links[0].epoch().hash().to_string());
}

fn assert_that_a_new_committee_needs_no_pardon(desk: &Desk, fleet: &str) {
    let cluster = format!("--cluster {fleet}/cluster.toml");
    desk.json(&format!(
        "quorate committee found young dana.pub --threshold 1 -k dana.key {cluster}"
    ));
    let id = desk.approve("young", &format!("rent {cluster}"), "dana");
    desk.ok(&format!("quorate decision wait young {id} {cluster}"));
}

/// `lose` empties the fleet's disk, or puts back the copy `old`, which is from before the founding.
fn lose_the_vault(lose: &str) -> Desk {
    let desk = treasury(ONE_NODE);
    restart(&desk, "cp -R net/nodes/0/data old");
    found_vault(&desk);
    revoke_carol(&desk);
    restart(
        &desk,
        &format!("{lose} && quorate node --config net/nodes/0/node.toml --accept-empty"),
    );
    desk
}

#[test]
fn a_restored_fleet_refuses_the_founding_of_a_committee_that_its_backup_lacks() {
    let desk = treasury(ONE_SHARD);
    desk.json("quorate fleet backup --out backup");
    found_vault(&desk);
    revoke_carol(&desk);
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    assert_that_the_thief_cannot_found_it(&desk, "restored");
    assert_that_a_new_committee_needs_no_pardon(&desk, "restored");
}

#[test]
fn so_does_a_fleet_that_was_wiped() {
    let desk = lose_the_vault("rm -r net/nodes/0/data");
    assert_that_the_thief_cannot_found_it(&desk, "net");
    assert_that_a_new_committee_needs_no_pardon(&desk, "net");
}

#[test]
fn so_does_one_that_was_rolled_back() {
    assert_that_the_thief_cannot_found_it(&lose_the_vault(&roll_back(0, "old")), "net");
}

/// It has forgotten its level, so it must also refuse what an earlier release has founded.
#[test]
fn so_does_one_that_lost_its_lists_of_peers_too() {
    let desk = lose_the_vault("rm -r net/nodes/0/data net/nodes/0/node.peers.json");
    let chain: Chain = serde_json::from_str(&desk.read("chain.json")).unwrap();
    assert_eq!(send(&desk, "net", Link::clone(&chain.links[0])), Some(Refusal::Interrupted.into()));
    let (key, name) = (SecretKey::from_seed([7; 32]), "elder".parse().unwrap());
    let config = Config::new(vec![Member::voter(name, key.public_key())], 1);
    let elder = Epoch::first(chain.links[0].epoch().network(), name, config).unwrap();
    let refusal = send(&desk, "net", Link::found(elder, [&key])).unwrap();
    assert!(refusal.to_string().contains("must name one generation"), "{refusal}");

    // At that level a founding with a stamp waits.
    desk.json("quorate fleet finish-upgrade -k net/fleet/operator.key");
    until("it founds again", || {
        desk.run("quorate committee found young dana.pub --threshold 1 -k dana.key -y").0 == 0
    });
    assert_that_the_thief_cannot_found_it(&desk, "net");
}

/// These are the two executions of *Past the bounds*. In the first, Carol is honest and must be paid. In
/// the second she is revoked, and the files of the node are put back. The payer never read in between.
#[test]
fn a_rollback_to_after_the_founding_is_a_power_cut_to_everyone() {
    for is_stolen in [false, true] {
        let desk = treasury(ONE_NODE);
        found_vault(&desk);
        restart(&desk, "cp -a net/nodes/0 young && cp state.json young.json");
        if is_stolen {
            revoke_carol(&desk);
        }
        restart(&desk, "rm -r net/nodes/0 && cp -a young net/nodes/0 && cmp state.json young.json");
        desk.approve("vault", "by-carol", "carol");
        assert_eq!(desk.execute(0, "", ""), ["by-carol"]);
    }
}

#[test]
fn a_founding_by_file_lapses_at_a_power_cut_unless_it_was_submitted() {
    let desk = treasury(ONE_NODE);
    let draft = |file: &str| {
        desk.ok(&format!("{FOUND} --out {file} && quorate sign {file} {KEYS} -y"));
    };
    draft("first.json");
    restart(&desk, "true");
    desk.exits(6, "quorate submit first.json", "draft it again");
    draft("second.json");
    let founded = desk.json("quorate submit second.json");
    restart(&desk, "true");
    assert_eq!(desk.json("quorate submit second.json")["genesis"], founded["genesis"]);
    assert_eq!(desk.json(&format!("{FOUND} {KEYS}"))["genesis"], founded["genesis"]);
}
