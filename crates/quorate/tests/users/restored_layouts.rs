//! A restored fleet whose machines are grouped otherwise than the lost ones, and a second restore.

use crate::backup::{RESTORED, Stopper, UNPINNED, close_proving};
use crate::desk::{Desk, ONE_NODE, treasury};
use crate::restored_fleets::{HEALTHY, OPERATOR, back_up_machines, in_zones, insist, on_hosts};
use crate::restores::lose_and_restore;
use std::collections::BTreeSet;

/// Restores onto these hosts, gives the order, and checks that no machine then has two replicas of a shard.
fn assert_stays_spread(desk: &Desk, hosts: &[u8], upset: impl Fn(&[String])) {
    desk.write("new.toml", on_hosts("", hosts));
    desk.ok("quorate cluster restore --from backup --dir restored --fleet new.toml");
    let dirs = [21, 22, 23].map(|host| format!("restored/machines/127.0.0.{host}"));
    let _stoppers = dirs.each_ref().map(|dir| Stopper(desk, dir));
    dirs.iter().for_each(|dir| _ = desk.ok(&format!("quorate cluster start --dir {dir}")));
    desk.ok(&format!("{HEALTHY} {RESTORED}"));
    upset(&dirs);

    let listed = desk.json(&format!("{UNPINNED} fleet nodes --timeout 60s"));
    for shard in listed["shards"].as_array().unwrap() {
        let replicas = shard["replicas"].as_array().unwrap();
        let machines = replicas.iter().map(|id| hosts[id.as_u64().unwrap() as usize]);
        assert_eq!(BTreeSet::from_iter(machines).len(), 3, "{shard}");
    }
}

/// The founding plan crowds a zone, so the first order of any kind makes a new plan.
#[test]
fn a_retention_moves_no_shard_of_a_restored_fleet_onto_one_machine() {
    let desk = Desk::new();
    back_up_machines(&desk, &[11, 12, 13, 14, 15, 16], "aaabbc");
    assert_stays_spread(&desk, &[21, 21, 22, 22, 23, 23], |_| {
        insist(&desk, &format!("{UNPINNED} fleet retention 90days {OPERATOR}"));
        desk.ok(&format!("sleep 5 && {HEALTHY} {RESTORED}"));
    });
}

#[test]
fn a_restored_fleet_heals_by_its_own_machines() {
    let desk = Desk::new();
    back_up_machines(&desk, &[11, 12, 13, 14, 15, 16], "");
    assert_stays_spread(&desk, &[21, 22, 23, 21, 22, 23], |dirs| {
        desk.ok(&format!("quorate cluster stop --dir {} 0", dirs[0]));
        insist(&desk, &format!("{UNPINNED} fleet write-off 0 {OPERATOR}"));
        desk.ok(&format!("{HEALTHY} {RESTORED}"));
    });
}

/// A later growth is planned and judged by the zones that the stand-ins have.
#[test]
fn stand_ins_have_the_zones_of_their_file_and_crowd_none_in_silence() {
    let desk = Desk::new();
    back_up_machines(&desk, &[11, 12, 13, 14, 15, 16], "");
    let restore = |zones| {
        desk.write("new.toml", in_zones(on_hosts("", &[21, 22, 23, 24, 25, 26]), zones));
        "quorate cluster restore --from backup --dir restored --fleet new.toml"
    };
    desk.exits(1, restore("xxyyzz"), "losing the zone zx");
    desk.ok(restore("xyzxyz"));
    let contacts = desk.read("restored/contacts.json");
    assert!(["zx", "zy", "zz"].iter().all(|zone| contacts.contains(zone)), "{contacts}");
}

#[test]
fn a_second_restore_from_one_backup_takes_the_chains_that_were_saved_after_the_first() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate fleet backup --out backup");
    let first = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    desk.json(&format!(
        "{UNPINNED} rotation propose treasury --remove carol --approve -k alice.key -k bob.key"
    ));
    desk.ok(&format!("{UNPINNED} committee history treasury --out treasury.json"));
    drop(first);
    desk.ok("mv restored first");

    let restore = "quorate cluster restore --from backup";
    desk.exits(1, &format!("{restore} --dir second --chain treasury.json"), "--after");
    let restore = format!("{restore} --after first/cluster.toml");
    let said = desk.ok(&format!("{restore} --dir second --chain treasury.json"));
    assert!(said.contains("treasury is brought up to epoch 2"), "{said}");

    let _stopper = Stopper(&desk, "restored");
    desk.ok(&format!("{restore} --dir restored && quorate cluster up --dir restored"));
    desk.ok(&format!("{UNPINNED} committee prove treasury.json"));
    assert_eq!(desk.json(&format!("{UNPINNED} committee show treasury"))["epoch"], 2);
}
