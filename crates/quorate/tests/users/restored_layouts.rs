//! A restored fleet whose machines are grouped otherwise than the lost ones, and a second restore.

use crate::backup::{RESTORED, Stopper, UNPINNED, close_proving};
use crate::desk::{Desk, ONE_NODE, treasury};
use crate::restored_fleets::{HEALTHY, OPERATOR, back_up_machines, in_zones, insist, on_hosts};
use crate::restores::lose_and_restore;
use quorate_client::ClusterFile;
use quorate_crypto::{Algorithm, SecretKey};
use std::collections::BTreeSet;

/// Restores onto these hosts, upsets the fleet, and checks that no machine then has two replicas of a shard.
fn assert_stays_spread(desk: &Desk, head: &str, hosts: &[u8], upset: impl Fn(&[String])) {
    desk.write("new.toml", on_hosts(head, hosts));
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

#[test]
fn a_retention_moves_no_shard_of_a_restored_fleet_onto_one_machine() {
    let desk = Desk::new();
    back_up_machines(&desk, &[11, 12, 13, 14, 15, 16], "aabbcc");
    assert_stays_spread(&desk, "", &[21, 21, 22, 22, 23, 23], |_| {
        insist(&desk, &format!("{UNPINNED} fleet retention 90days {OPERATOR}"));
        desk.ok(&format!("sleep 5 && {HEALTHY} {RESTORED}"));
        insist(&desk, &format!("{UNPINNED} fleet backup --out second"));
    });
    desk.ok("quorate cluster restore --from second --dir again --fleet new.toml");

    desk.write("new.toml", in_zones(on_hosts("", &[21, 22, 23, 24, 25, 26]), "xyxzyz"));
    let restore = "quorate cluster restore --from backup --dir mixed --fleet new.toml";
    desk.exits(1, restore, "losing the zone zx");
}

#[test]
fn a_restored_fleet_heals_by_its_own_machines() {
    let desk = Desk::new();
    back_up_machines(&desk, &[11, 12, 13, 14, 15, 16], "");
    assert_stays_spread(&desk, "", &[21, 22, 23, 21, 22, 23], |dirs| {
        desk.ok(&format!("quorate cluster stop --dir {} 0", dirs[0]));
        insist(&desk, &format!("{UNPINNED} fleet write-off 0 {OPERATOR}"));
        desk.ok(&format!("{HEALTHY} {RESTORED}"));
    });
}

/// An upgrade, too, can give a restored fleet a plan that is worse than where its shards are.
#[test]
fn a_shard_that_is_spread_does_not_go_back_to_a_plan_that_crowds_a_machine() {
    let desk = Desk::new();
    back_up_machines(&desk, &[11, 12, 13, 14], "");
    assert_stays_spread(&desk, "allow_crowding = true", &[21, 21, 22, 23], |dirs| {
        desk.ok("sed -i '1i heal_after = \"2s\"' restored/machines/*/nodes/*/node.toml");
        dirs.iter().for_each(|dir| _ = desk.ok(&format!("quorate cluster down --dir {dir}")));
        dirs.iter().for_each(|dir| _ = desk.ok(&format!("quorate cluster start --dir {dir}")));
        desk.ok(&format!("{HEALTHY} {RESTORED} && quorate cluster stop --dir {} 0", dirs[0]));
        let healed = r#"'"replicas":\[[123],[123],[123]\]'"#;
        let count =
            format!("{UNPINNED} fleet nodes --json | tr -d ' \\n' | grep -o {healed} | wc -l");
        insist(&desk, &format!("[ $({count}) = 8 ]"));
        desk.ok(&format!("quorate cluster start --dir {} && sleep 5", dirs[0]));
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
fn a_fleet_that_is_restored_into_renamed_zones_can_be_led_in_one_of_them() {
    let desk = Desk::new();
    let head = "leading_zones = ['za']\nreplicas = 3\nshards = 2";
    desk.write("old.toml", in_zones(on_hosts(head, &[11, 12, 13]), "abc"));
    desk.write("new.toml", in_zones(on_hosts("", &[21, 22, 23]), "xyz"));
    let dirs = [("net", [11, 12, 13]), ("restored", [21, 22, 23])]
        .map(|(dir, hosts)| hosts.map(|host| format!("{dir}/machines/127.0.0.{host}")));
    let _stoppers = Vec::from_iter(dirs.iter().flatten().map(|dir| Stopper(&desk, dir)));
    let on_each = |dirs: &[String], command| {
        dirs.iter().for_each(|dir| _ = desk.ok(&format!("quorate cluster {command} --dir {dir}")))
    };
    desk.ok("quorate cluster found old.toml --out net");
    on_each(&dirs[0], "start");
    desk.ok(&format!("{HEALTHY} --cluster net/cluster.toml"));
    desk.ok("quorate fleet backup --out backup --timeout 60s --cluster net/cluster.toml");
    on_each(&dirs[0], "down");
    let restore =
        "quorate cluster restore --from backup --dir restored --fleet new.toml --close-proving";
    desk.exits(0, restore, "`quorate fleet leading-zones`");
    on_each(&dirs[1], "start");
    desk.ok(&format!("{HEALTHY} {RESTORED}"));
    insist(&desk, &format!("{UNPINNED} fleet leading-zones zy {OPERATOR}"));
    insist(&desk, &format!("{UNPINNED} fleet leading-zones | grep -x zy"));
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
    // So it stands once the node that gave the receipt has been rekeyed.
    let mut file = ClusterFile::load(desk.path("first/cluster.toml")).unwrap();
    let fresh = SecretKey::generate(Algorithm::Ed25519).public_key();
    let old = std::mem::replace(&mut file.nodes[0].key, fresh);
    file.retire([old]);
    desk.write("rekeyed.toml", file.to_toml());

    let restore = "quorate cluster restore --from backup";
    desk.exits(1, &format!("{restore} --dir second --chain treasury.json"), "--after");
    desk.exits(1, &format!("{restore} --dir third --after net/cluster.toml"), "no restored fleet");
    desk.ok(&format!("{restore} --dir third --chain treasury.json --after rekeyed.toml"));

    // So it stands once that node, and one of the lost fleet, have been distrusted.
    let lost = ClusterFile::load(desk.path("net/cluster.toml")).unwrap().nodes[0].key;
    (file.retired_keys, file.distrusted_keys) = (Vec::new(), vec![old, lost]);
    desk.write("pruned.toml", file.to_toml());
    desk.ok(&format!("{restore} --dir wary --after pruned.toml"));
    let wary = ClusterFile::load(desk.path("wary/cluster.toml")).unwrap();
    assert!(!wary.trust().accepts(&lost) && wary.distrusted_keys.contains(&old));

    let restore = format!("{restore} --after first/cluster.toml");
    let said = desk.ok(&format!("{restore} --dir second --chain treasury.json"));
    assert!(said.contains("treasury is brought up to epoch 2"), "{said}");

    let _stopper = Stopper(&desk, "restored");
    desk.ok(&format!("{restore} --dir restored && quorate cluster up --dir restored"));
    desk.ok(&format!("{UNPINNED} committee prove treasury.json"));
    assert_eq!(desk.json(&format!("{UNPINNED} committee show treasury"))["epoch"], 2);
}

#[test]
fn a_backup_of_a_fleet_on_hold_keeps_whose_receipts_prove() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate fleet backup --out backup");
    desk.json("quorate rotation propose treasury --remove carol --approve -k alice.key -k bob.key");
    desk.ok("quorate committee history treasury --out treasury.json");
    let lost = ClusterFile::load(desk.path("net/cluster.toml")).unwrap().nodes[0].key;
    let _stopper = lose_and_restore(&desk);
    let would_take_its_word = |name: &str, file: &str| {
        desk.ok(&format!("{UNPINNED} fleet backup --out {name}.backup --cluster {file}"));
        desk.ok(&format!("quorate cluster restore --from {name}.backup --dir {name}"));
        let text = desk.read(&format!("{name}/stand-ins.json"));
        let stand_ins = quorate_protocol::checked::open::<quorate_core::StandIns>(&text);
        stand_ins.unwrap().value.earlier.unwrap().nodes.contains(&lost)
    };
    for name in ["second", "third"] {
        assert!(would_take_its_word(name, "restored/cluster.toml"), "the {name} restore");
        desk.ok(&format!(
            "quorate cluster down --dir restored && rm -r restored && mv {name} restored"
        ));
        desk.ok("quorate cluster up --dir restored");
    }
    let mut file = ClusterFile::load(desk.path("restored/cluster.toml")).unwrap();
    file.retired_keys.retain(|key| *key != lost);
    file.distrusted_keys.push(lost);
    desk.write("wary.toml", file.to_toml());
    assert!(!would_take_its_word("wary", "wary.toml"));

    desk.ok(&format!("{UNPINNED} committee prove treasury.json"));
    assert_eq!(desk.json(&format!("{UNPINNED} committee show treasury"))["epoch"], 2);
    close_proving(&desk, "restored");
    assert!(!would_take_its_word("closed", "restored/cluster.toml"));
}
