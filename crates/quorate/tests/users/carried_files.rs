//! Files that pass through other hands: what they pin, what their reviews say, and what `submit` concludes.

use crate::desk::{Desk, ONE_NODE, treasury};
use quorate_protocol::Epoch;
use serde_json::{Value, json};

const PEOPLE: [&str; 6] = ["alice", "bob", "carol", "dana", "erin", "mallory"];

fn found(desk: &Desk, name: &str, members: &str) {
    let members = String::from_iter(members.split(' ').map(|it| format!("{it}.pub -k {it}.key ")));
    desk.json(&format!("quorate committee found {name} --threshold 2 {members}"));
}

/// Runs commands on another machine.
fn at(home: &str, commands: &str) -> String {
    format!("export QUORATE_HOME={home} QUORATE_CLUSTER=net/cluster.toml; {commands}")
}

fn edit(desk: &Desk, file: &str, change: impl FnOnce(&mut Value)) {
    let mut json: Value = desk.read(file).parse().unwrap();
    json.as_object_mut().unwrap().remove("checksum");
    change(&mut json);
    desk.write(file, json.to_string());
}

#[test]
fn a_revocation_fails_while_nobody_has_signed_for_one_of_its_committees() {
    for flags in ["--freeze", ""] {
        let desk = Desk::with_cluster(ONE_NODE, &PEOPLE);
        found(&desk, "hot", "alice bob carol");
        found(&desk, "cold", "dana erin carol");
        desk.ok(&format!("quorate key revoke carol.pub {flags} --out r.json; cp r.json copy.json"));
        desk.exits(
            0,
            "quorate sign r.json -k alice.key -k bob.key -y",
            "nobody has signed for cold",
        );
        desk.exits(10, "quorate submit r.json", "NOT YET STOPPED in cold");
        desk.exits(
            10,
            "quorate submit r.json --json 2>/dev/null",
            "cold: the report is not signed",
        );

        // Nor does it help to cut those items out.
        desk.ok("cp r.json cut.json");
        edit(&desk, "cut.json", |file| {
            file["items"].as_array_mut().unwrap().retain(|it| it["signatures"] != json!([]))
        });
        desk.exits(10, "quorate submit cut.json", "NOT YET STOPPED in cold");
        if flags.is_empty() {
            let is_report = |it: &Value| it["act"].get("report").is_some();
            edit(&desk, "cut.json", |file| {
                file["items"].as_array_mut().unwrap().retain(|it| !is_report(it))
            });
            desk.exits(10, "quorate submit cut.json", "NOT YET STOPPED in cold");
        }

        // Each copy now lacks only what the other has done.
        desk.ok("quorate sign copy.json -k dana.key -k erin.key -y && quorate submit copy.json");
        desk.ok("quorate submit r.json");
    }
}

#[test]
fn a_replacement_fails_while_nobody_has_signed_for_one_of_its_committees() {
    let desk = Desk::with_cluster(ONE_NODE, &PEOPLE);
    found(&desk, "hot", "alice bob carol");
    found(&desk, "cold", "dana erin carol");
    desk.ok("quorate key replace carol.pub mallory.pub --out r.json; cp r.json copy.json");
    desk.ok(
        "quorate sign r.json -k alice.key -k bob.key -y && quorate sign r.json -k mallory.key -y",
    );
    desk.exits(10, "quorate submit r.json", "cold: the proposal is not signed");
    desk.ok("quorate sign copy.json -k dana.key -k erin.key -y && quorate sign copy.json -k mallory.key -y");
    desk.ok("quorate submit copy.json");
}

#[test]
fn a_revocation_marks_the_key_where_it_once_sat_although_it_sits_elsewhere() {
    let by_file = "quorate sign r.json -k alice.key -k bob.key -y && quorate submit r.json";
    for way in ["file", "two files", "online"] {
        let desk = Desk::with_cluster(ONE_NODE, &PEOPLE);
        found(&desk, "hot", "alice bob carol");
        found(&desk, "cold", "alice bob carol");
        let theft = desk.id("quorate decision open cold theft --approve -k carol.key -k bob.key");
        desk.json("quorate rotation propose cold --remove carol --approve -k alice.key -k bob.key");
        match way {
            "file" => {
                _ = desk.ok(&format!("quorate key revoke carol.pub --out r.json && {by_file}"))
            }
            "two files" => {
                desk.ok("quorate key revoke carol.pub --freeze --out r.json");
                desk.exits(10, by_file, "NOT YET STOPPED in cold");
                desk.ok(&by_file.replace("r.json", "r.rest.json"));
            }
            _ => {
                // Dana has no seat in `cold`, and her own committee cannot spare the key.
                found(&desk, "pair", "dana carol");
                desk.exits(
                    10,
                    "quorate key revoke carol.pub --freeze -k dana.key -y",
                    "NOT YET STOPPED in cold, hot",
                );
                desk.ok("quorate key revoke carol.pub --freeze -k alice.key -k bob.key -y");
            }
        }
        desk.exits(11, &format!("quorate decision wait cold {theft}"), "");
    }
}

#[test]
fn a_revocations_second_file_fails_while_its_vetoes_are_too_few() {
    let desk = Desk::with_cluster(ONE_NODE, &PEOPLE);
    let all = "-k alice.key -k bob.key -k dana.key -k erin.key";
    found(&desk, "hot", "alice bob carol");
    desk.json(&format!(
        "quorate committee found cold alice.pub bob.pub dana.pub erin.pub --threshold 2 {all} --rotation-delay 2d --veto-threshold 2"
    ));
    desk.json(&format!(
        "quorate rotation propose cold --add carol.pub --approve {all} -k carol.key"
    ));
    desk.ok("quorate key revoke carol.pub --freeze --out r.json");
    desk.ok("quorate sign r.json -k alice.key -k bob.key -y && quorate sign r.rest.json -k alice.key -y");
    desk.exits(10, "quorate submit r.json", "would ADMIT the key");
    desk.exits(10, "quorate submit r.rest.json", "would ADMIT the key");
    desk.ok("quorate sign r.rest.json -k bob.key -y && quorate submit r.rest.json");
}

#[test]
fn submit_sends_no_other_founding_than_the_one_that_was_signed_here() {
    let list = |who| {
        format!(
            "people.{who} = '{who}.pub'\ncommittees.vault = {{ members = ['{who}'], threshold = 1 }}"
        )
    };
    for draft in ["committee found vault WHO.pub --threshold 1", "plan WHO.toml"] {
        let desk = Desk::with_cluster(ONE_NODE, &PEOPLE);
        for who in ["alice", "mallory"] {
            desk.write(&format!("{who}.toml"), list(who));
            let sign =
                format!("quorate {draft} --out WHO.json && quorate sign WHO.json -k WHO.key -y");
            desk.ok(&at(who, &sign.replace("WHO", who)));
        }
        desk.exits(7, &at("alice", "quorate submit mallory.json"), "committee forget vault");
        let other = "00".repeat(32);
        desk.exits(
            7,
            &at("new", &format!("quorate submit mallory.json --genesis {other}")),
            "--genesis says",
        );
        desk.exits(4, &at("new", "quorate committee show vault"), "");
        desk.ok(&at("alice", "quorate submit alice.json"));
    }
}

#[test]
fn another_item_of_the_same_genesis_does_not_hide_that_a_founding_replaces_a_pin() {
    let desk = treasury(ONE_NODE);
    desk.ok("quorate committee found vault alice.pub bob.pub --threshold 2 --out a.json && quorate sign a.json -y");
    desk.ok("quorate committee found vault alice.pub dana.pub --threshold 1 --out b.json");
    desk.json("quorate rotation propose treasury --drill --approve -k alice.key -k bob.key");
    desk.ok("quorate key revoke carol.pub --freeze --out r.json");
    let mut decoy = desk.read("r.json").parse::<Value>().unwrap()["items"][0].take();
    edit(&desk, "b.json", |file| {
        let founding: Epoch = serde_json::from_value(file["items"][0]["epoch"].clone()).unwrap();
        decoy["epoch"]["genesis"] = json!(founding.genesis());
        decoy["epoch"]["committee"] = "decoy".into();
        file["items"].as_array_mut().unwrap().insert(0, decoy);
    });
    desk.exits(0, "quorate sign b.json --review", "vault replaces your pin");
}

#[test]
fn a_founding_that_a_carrier_adds_to_a_plan_is_shown_to_signers_and_never_pinned_unseen() {
    let desk = Desk::with_cluster(ONE_NODE, &PEOPLE);
    desk.write("ours.toml", "people = { alice = 'alice.pub', bob = 'bob.pub' }\ncommittees.acme-1 = { members = ['alice', 'bob'], threshold = 2 }");
    desk.write("his.toml", "people.mallory = 'mallory.pub'\ncommittees.acme-2 = { members = ['mallory'], threshold = 1 }");
    desk.ok(&at("alice", "quorate plan ours.toml --out ours.json && quorate sign ours.json -k alice.key -y; cp ours.json true.json"));
    desk.ok(&at(
        "mallory",
        "quorate plan his.toml --out his.json && quorate sign his.json -k mallory.key -y",
    ));
    let his: Value = desk.read("his.json").parse().unwrap();
    edit(&desk, "ours.json", |plan| {
        for part in ["signatures", "plan"] {
            plan[part].as_array_mut().unwrap().push(his[part][0].clone());
        }
    });

    desk.exits(
        0,
        &at("bob", "quorate sign ours.json -k bob.key -y"),
        "in which you have no say (1): acme-2",
    );
    let review = desk.exits(2, &at("bob", "quorate committee pin ours.json"), "acme-2");
    assert!(review.contains("one key can approve alone") && !review.contains("acme-1"), "{review}");
    desk.exits(9, &at("payer", "echo n | quorate committee pin ours.json"), "acme-2");
    desk.exits(
        7,
        &at("payer", "quorate committee pin ours.json --signed-by alice.pub -y"),
        "has signed acme-2",
    );
    assert!(!desk.path("payer/pins").exists());
    desk.exits(
        0,
        &at("payer", "quorate committee pin true.json --signed-by alice.pub"),
        "pinned 1 committee",
    );
    desk.exits(0, &at("alice", "quorate committee pin true.json"), "pinned 1 committee");

    // Another founding of a pinned name takes a yes, whoever has signed it.
    desk.ok(&at("alice", "sed -i 's/= 2/= 1/' ours.toml; quorate plan ours.toml --out next.json && quorate sign next.json -k alice.key -y"));
    desk.exits(
        2,
        &at("payer", "quorate committee pin next.json --signed-by alice.pub"),
        "replaces your pin",
    );
}

#[test]
fn a_review_takes_no_name_and_no_rule_from_an_epoch_that_is_neither_signed_nor_verified() {
    let desk = Desk::with_cluster(ONE_NODE, &PEOPLE);
    let all = "-k alice.key -k bob.key -k carol.key -k dana.key";
    desk.json(&format!(
        "quorate committee found treasury alice.pub bob.pub carol.pub dana.pub --rule 'big=4 of alice,bob,carol,dana' {all}"
    ));
    desk.json(&format!("quorate rotation propose treasury --drill --approve {all}"));
    desk.ok("quorate key revoke carol.pub --freeze --out r.json && quorate decision open treasury x --rule big --out open.json");
    desk.exits(0, "quorate sign r.json --review", "REPORT carol's key as stolen in treasury");
    desk.exits(0, "quorate sign open.json --review", "big: 4 of");

    let [carol, dana] =
        ["carol", "dana"].map(|it| desk.read(&format!("{it}.pub")).trim().to_owned());
    let swapped =
        desk.read("r.json").replace(&carol, "@").replace(&dana, &carol).replace('@', &dana);
    let forge = |change: &dyn Fn(&mut Value)| {
        desk.write("forged.json", &swapped);
        edit(&desk, "forged.json", |file| change(&mut file["items"][0]["epoch"]));
    };
    forge(&|_| ());
    desk.exits(7, "quorate sign forged.json --review", "the file was altered");
    let review =
        desk.exits(0, &at("new", "quorate sign forged.json --review"), "cannot say whose key");
    assert!(!review.contains("carol") && review.contains(&dana), "{review}");
    let review = desk.ok(&at("new", "quorate sign open.json --review"));
    assert!(review.contains("big") && !review.contains("4 of"), "{review}");
    forge(&|epoch| epoch["number"] = 9.into());
    let review = desk.exits(0, "quorate sign forged.json --review", "REPORT dana's key");
    assert!(review.contains("WARNING: the file claims a later epoch"), "{review}");
    forge(&|epoch| epoch["committee"] = "drill".into());
    desk.exits(7, "quorate sign forged.json --review", "pinned here as treasury");
}

#[test]
fn a_forged_hindsight_hides_no_warning_that_the_pin_gives() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury theft --approve -k carol.key");
    desk.json("quorate rotation propose treasury --remove carol --approve -k alice.key -k bob.key");
    desk.ok(&format!("quorate decision approve treasury {id} --out vote.json"));
    edit(&desk, "vote.json", |file| {
        let item = &mut file["items"][0];
        item["hindsight"]["live"]["config"] = item["epoch"]["config"].clone();
        item["hindsight"]["live"]["number"] = 3.into();
    });
    desk.exits(0, "quorate sign vote.json --review", "opened by a key that is RETIRED in epoch 2");
}

#[test]
fn a_freeze_from_a_list_takes_effect_at_once_in_any_order_or_says_that_it_has_not() {
    let all = "-k alice.key -k bob.key -k carol.key";
    let locked = |desk: &Desk, name: &str| {
        desk.json(&format!("quorate committee found {name} carol.pub alice.pub bob.pub --threshold 2 --rotation-delay 2d {all}"));
    };
    let desk = Desk::with_cluster(ONE_NODE, &PEOPLE);
    ["alike", "drifted", "single"].iter().for_each(|it| locked(&desk, it));
    let vault = |name, threshold| {
        format!(
            "committees.{name} = {{ members = ['alice', 'bob', 'carol'], threshold = {threshold}, rotation_delay = '2d' }}\n"
        )
    };
    let people = "people = { alice = 'alice.pub', bob = 'bob.pub', carol = 'carol.pub' }\n";
    desk.write("list.toml", [people, &vault("alike", 2), &vault("drifted", 3)].concat());
    desk.ok(&format!(
        "quorate plan list.toml --freeze --out f.json && quorate sign f.json {all} -y"
    ));
    let said = desk.exits(10, "quorate submit f.json", "executed (1): alike");
    assert!(said.contains("NOT YET FROZEN") && said.contains("(1): drifted"), "{said}");

    let member = |it| format!("[[members]]\nname = '{it}'\nkey = '{it}.pub'\n");
    desk.write(
        "one.toml",
        "threshold = 2\nrotation_delay = '2d'\n".to_owned()
            + &["alice", "bob", "carol"].map(member).concat(),
    );
    let frozen = desk
        .json(&format!("quorate rotation propose single --file one.toml --freeze --approve {all}"));
    assert_eq!(frozen["outcome"], "executed");
}

#[test]
fn a_proposed_freeze_or_revocation_that_waits_says_that_payments_go_on() {
    let all = "-k alice.key -k bob.key -k carol.key";
    let desk = Desk::with_cluster(ONE_NODE, &PEOPLE);
    for name in ["mixed", "online", "filed", "frozen"] {
        desk.json(&format!("quorate committee found {name} alice.pub bob.pub carol.pub --threshold 2 --rotation-delay 2d {all}"));
    }
    let propose = |what: &str| format!("quorate rotation propose {what} --approve {all} -y");
    desk.exits(10, &propose("mixed --freeze --revoke carol.pub"), "NOT YET FROZEN");
    desk.exits(10, &propose("online --revoke carol.pub"), "NOT YET REVOKED");
    desk.ok("quorate rotation propose filed --revoke carol.pub --approve --out r.json");
    desk.ok(&format!("quorate sign r.json {all} -y"));
    desk.exits(10, "quorate submit r.json", "NOT YET REVOKED");
    desk.ok(&propose("frozen --freeze"));
    desk.ok(&propose("frozen --revoke carol.pub"));
}

#[test]
fn a_plan_says_what_took_effect_although_it_cannot_pin_that() {
    let desk = treasury(ONE_NODE);
    let people = "people = { alice = 'alice.pub', bob = 'bob.pub' }\n";
    let vault =
        |name| format!("committees.{name} = {{ members = ['alice', 'bob'], threshold = 2 }}\n");
    desk.write("list.toml", [people, &vault("treasury"), &vault("fresh")].concat());
    desk.ok(
        "quorate plan list.toml --out p.json && quorate sign p.json -k alice.key -k bob.key -y",
    );
    // A file in place of the folder stops root too.
    desk.ok("mkdir relay && touch relay/pins");
    let said = desk.exits(10, &at("relay", "quorate submit p.json"), "founded, but");
    assert!(said.contains("executed, but") && !said.contains("FAILED"), "{said}");
    assert_eq!(desk.json("quorate committee show treasury")["epoch"], 2);
}

#[test]
fn a_guardian_whose_freeze_waits_is_sent_to_the_members() {
    let desk = treasury(ONE_NODE);
    let members = "--approve -k alice.key -k bob.key";
    desk.json(&format!(
        "quorate rotation propose treasury --guardian dana.pub {members} -k dana.key"
    ));
    let freeze = "quorate rotation propose treasury --freeze";
    let id = desk.id(&format!("{freeze} --approve -k dana.key"));
    let agree = format!("quorate rotation approve treasury {id} -k alice.key -k bob.key -y");
    let said = desk.exits(10, &agree, "NOT YET FROZEN");
    assert!(said.contains(&format!("have the members run `{freeze}`")), "{said}");
    assert_eq!(desk.json(&format!("{freeze} {members}"))["outcome"], "executed");
}

#[test]
fn a_review_says_that_the_names_of_a_carriers_first_epoch_may_be_old() {
    let desk = treasury(ONE_NODE);
    desk.ok("quorate key revoke carol.pub --freeze --out r.json");
    desk.json("quorate key replace carol.pub dana.pub -k alice.key -k bob.key -k dana.key");
    let review = desk.exits(0, &at("new", "quorate sign r.json --review"), "REPORT carol's key");
    assert!(review.contains("WARNING: a report or an open signs no epoch"), "{review}");
}
