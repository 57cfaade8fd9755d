//! A restore may have lost a revocation, so each committee is held until it says that none is missing.

use super::{ONE_SHARD, OTHER};
use crate::backup::{RESTORED, close_proving, connect, pardon_the_loss};
use crate::desk::treasury;
use crate::executor::{HELD, NOTHING};
use crate::restores::lose_and_restore;
use quorate_protocol::{Link, proof::Chain};

const WAY_OUT: &str = "--pardon lost";

#[test]
fn a_thief_is_not_paid_after_a_restore_has_lost_his_revocation() {
    let desk = treasury(ONE_SHARD);
    let loot = desk.approve("treasury", "loot", "carol bob");
    desk.approve("treasury", "rent", "alice bob");
    desk.json("quorate fleet backup --out backup");
    let revoke = "key revoke carol.pub -k alice.key -k bob.key";
    desk.json(&format!("{OTHER} {revoke}"));
    let _stopper = lose_and_restore(&desk);
    let options = format!("{RESTORED} --allow-gaps");
    assert_eq!(desk.execute(HELD, &options, WAY_OUT), NOTHING);
    close_proving(&desk, "restored");
    assert_eq!(desk.execute(HELD, &options, WAY_OUT), NOTHING);
    desk.exits(0, "quorate executor status --state state.json", WAY_OUT);
    desk.exits(0, &format!("quorate committee show treasury {RESTORED}"), WAY_OUT);
    desk.exits(HELD, &format!("quorate decision wait treasury {loot} {RESTORED}"), "pardon `lost`");

    // Another key may have been stolen too.
    desk.json(&format!("quorate {revoke} {RESTORED}"));
    desk.ok("quorate cluster down --dir restored && quorate cluster up --dir restored");
    assert_eq!(desk.execute(HELD, RESTORED, WAY_OUT), NOTHING);
    pardon_the_loss(&desk);
    assert_eq!(desk.execute(HELD, RESTORED, "revoked"), ["rent"]);
}

#[test]
fn nor_if_he_sends_the_founding_of_a_committee_that_the_backup_lacks() {
    let desk = treasury(ONE_SHARD);
    desk.json("quorate fleet backup --out backup");
    let keys = "-k alice.key -k bob.key -k carol.key";
    desk.json(&format!(
        "quorate committee found vault alice.pub bob.pub carol.pub --threshold 1 {keys}"
    ));
    assert_eq!(desk.execute(0, "", ""), NOTHING);
    desk.json("quorate committee history vault --out chain.json");
    desk.json(&format!("{OTHER} key revoke carol.pub -k alice.key -k bob.key"));
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    let chain: Chain = serde_json::from_str(&desk.read("chain.json")).unwrap();
    let found = async { connect(&desk, "restored").found(Link::clone(&chain.links[0])).await };
    tokio::runtime::Runtime::new().unwrap().block_on(found).unwrap();
    desk.approve("vault", &format!("loot {RESTORED}"), "carol");
    assert_eq!(desk.execute(HELD, &format!("{RESTORED} --allow-gaps"), WAY_OUT), NOTHING);
    let honest = "quorate committee found young dana.pub --threshold 1 -k dana.key -y";
    desk.exits(0, &format!("{honest} {RESTORED}"), WAY_OUT);
}

/// The executor has pinned a vault, which then revokes Carol's key. `lose` empties the fleet's disk or
/// puts back the copy `old`. The thief founds the vault again, and approves a payment.
fn found_again_after(lose: &str) -> crate::desk::Desk {
    let desk = treasury(crate::desk::ONE_NODE);
    let restart = |step: &str| {
        desk.ok(&format!(
            "quorate cluster down --dir net && {step} && quorate cluster up --dir net"
        ))
    };
    restart("cp -R net/nodes/0/data old");
    let keys = "-k alice.key -k bob.key -k carol.key";
    desk.json(&format!(
        "quorate committee found vault alice.pub bob.pub carol.pub --threshold 1 {keys}"
    ));
    assert_eq!(desk.execute(0, "", ""), NOTHING);
    desk.json("quorate committee history vault --out chain.json");
    desk.json(&format!("{OTHER} key revoke carol.pub -k alice.key -k bob.key"));
    restart(&format!("{lose} && quorate node --config net/nodes/0/node.toml --accept-empty"));
    let chain: Chain = serde_json::from_str(&desk.read("chain.json")).unwrap();
    let found = async { connect(&desk, "net").found(Link::clone(&chain.links[0])).await };
    tokio::runtime::Runtime::new().unwrap().block_on(found).unwrap();
    desk.approve("vault", "loot", "carol");
    desk
}

#[test]
fn nor_if_he_sends_it_to_a_fleet_that_was_wiped() {
    let desk = found_again_after("rm -r net/nodes/0/data");
    assert_eq!(desk.execute(HELD, "--allow-gaps", WAY_OUT), NOTHING);
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    desk.approve("vault", "rent", "alice");
    assert_eq!(desk.execute(HELD, "", WAY_OUT), NOTHING);
    let settle = format!("quorate rotation propose vault --revoke carol.pub {WAY_OUT} --approve");
    desk.json(&format!("{settle} -k alice.key -k bob.key"));
    assert_eq!(desk.execute(HELD, "", "revoked"), ["rent"]);
}

#[test]
#[should_panic(expected = "open bug M112: ")]
fn nor_to_one_that_was_rolled_back() {
    let desk = found_again_after(&crate::desk::roll_back(0, "old"));
    let listed = desk.run("quorate decision list vault --all").1;
    assert!(listed.contains("approved"), "{listed}");
    assert!(listed.contains("HELD"), "open bug M112: his approval is clear");
}

#[test]
#[should_panic(expected = "open bug M112: ")]
fn nor_to_one_that_lost_its_lists_of_peers_too() {
    let desk = found_again_after("rm -r net/nodes/0/data net/nodes/0/node.peers.json");
    let listed = desk.run("quorate decision list vault --all").1;
    assert!(listed.contains("approved"), "{listed}");
    assert!(listed.contains("HELD"), "open bug M112: his approval is clear");
}

#[test]
fn one_plan_ends_the_hold_in_each_committee_that_has_it() {
    let desk = treasury(ONE_SHARD);
    let seats = "members = ['dana']\nthreshold = 1\n";
    let apply = |options: &str, cluster: &str| {
        desk.ok("rm -f plan.json");
        let plan = desk.json(&format!("quorate plan all.toml --out plan.json {options} {cluster}"));
        desk.ok(&format!("quorate sign plan.json -k dana.key -y {cluster}"));
        desk.json(&format!("quorate submit plan.json {cluster}"));
        plan["changed"].clone()
    };
    let list = |names: &[&str]| {
        let tables = names.iter().map(|name| format!("[committees.{name}]\n{seats}"));
        desk.write(
            "all.toml",
            format!("[people]\ndana = 'dana.pub'\n{}", String::from_iter(tables)),
        );
    };
    list(&["one", "two"]);
    assert_eq!(apply("", ""), 2);
    let ids = ["one", "two"].map(|name| (name, desk.approve(name, "rent", "dana")));
    desk.json("quorate fleet backup --out backup");
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    list(&["one", "two", "young"]);
    assert_eq!(apply("", RESTORED), 1);
    let wait = |code| {
        for (name, id) in &ids {
            desk.exits(code, &format!("quorate decision wait {name} {id} {RESTORED}"), "");
        }
    };
    wait(HELD);
    desk.json(&format!(
        "quorate rotation propose young {WAY_OUT} --approve -k dana.key {RESTORED}"
    ));
    desk.exits(2, "quorate plan all.toml --pardon dana.pub", "--unfreeze");
    assert_eq!(apply(WAY_OUT, RESTORED), 2);
    wait(0);
}
