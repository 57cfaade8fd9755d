//! A restore may have lost a revocation, so each committee is held until it says that none is missing.

use super::{ONE_SHARD, OTHER};
use crate::backup::{RESTORED, close_proving, pardon_the_loss};
use crate::desk::treasury;
use crate::executor::{HELD, NOTHING};
use crate::restores::lose_and_restore;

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
    desk.exits(HELD, &format!("quorate decision wait treasury {loot} {RESTORED}"), WAY_OUT);

    // Another key may have been stolen too.
    desk.json(&format!("quorate {revoke} {RESTORED}"));
    desk.ok("quorate cluster down --dir restored && quorate cluster up --dir restored");
    assert_eq!(desk.execute(HELD, RESTORED, WAY_OUT), NOTHING);
    pardon_the_loss(&desk);
    assert_eq!(desk.execute(HELD, RESTORED, "revoked"), ["rent"]);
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
