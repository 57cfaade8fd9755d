//! The command line's guards, exit codes and long-running commands, against real nodes.

use crate::desk::{Desk, ONE_NODE, Running, treasury};
use serde_json::{Value, json};

fn edit_json(desk: &Desk, file: &str, pointer: &str, value: Value) {
    let mut json: Value = serde_json::from_str(&desk.read(file)).unwrap();
    *json.pointer_mut(pointer).unwrap() = value;
    desk.write(file, json.to_string());
}

#[test]
fn each_kind_of_failure_has_its_exit_code() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury hello");
    desk.exits(1, "quorate inbox --key missing.key", "missing.key");
    desk.exits(2, "quorate decision open treasury hello", "pass --yes");
    desk.exits(2, "quorate rotation propose treasury --remove zed -y", "zed is not a member");
    desk.exits(2, "quorate rotation propose treasury --threshold 4 -y", "threshold 4 must be");
    desk.exits(2, "quorate rotation propose treasury -y", "changes nothing");
    desk.exits(2, "quorate decision open treasury hello --life 8d -y", "at most 7days");
    desk.exits(
        3,
        &format!("quorate decision approve treasury {id} -p dana -y"),
        "no vote in epoch 1",
    );
    desk.exits(3, &format!("quorate decision withdraw treasury {id} -p bob -y"), "only the opener");
    desk.exits(
        3,
        "quorate committee found treasury dana.pub --threshold 1 -p dana -y",
        "another committee",
    );
    desk.exits(4, "quorate committee show nothing --json", r#""code":"no_such_committee""#);
    desk.exits(4, "quorate decision show treasury 0123456789ab", "no such decision");
    desk.exits(
        6,
        &format!("quorate decision wait treasury {id} --at-most 100ms"),
        "still open, or its shard",
    );
    desk.exits(
        9,
        &format!("echo n | quorate decision approve treasury {id}"),
        "nothing was signed",
    );
    assert_eq!(desk.json(&format!("quorate decision show treasury {id}"))["votes"], json!([]));

    let reject = format!("quorate decision reject treasury {}", id[..6].to_uppercase());
    assert_eq!(
        desk.json(&format!("{reject} -k alice.key -k bob.key -k carol.key"))["outcome"],
        "rejected"
    );
    desk.json(&format!("{reject} -p bob"));
    desk.exits(3, &format!("{reject} -p carol -y"), "has ended: rejected");
    desk.exits(8, &format!("quorate decision wait treasury {id}"), "rejected");

    let loser = desk.id("quorate rotation propose treasury --remove alice -p bob");
    let winner = desk
        .id("quorate rotation propose treasury --weight alice=2 --approve -k alice.key -k bob.key");
    desk.exits(5, &format!("quorate rotation approve treasury {loser} -p carol -y"), "stale");
    desk.exits(8, &format!("quorate rotation wait treasury {loser}"), "stale");
    desk.ok(&format!("quorate rotation wait treasury {winner}"));
}

#[test]
fn an_open_with_an_unknown_outcome_is_kept_and_runs_once() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate decision open treasury once --out open.json");
    desk.json("quorate sign open.json");
    desk.cluster().pause(0).unwrap();
    desk.exits(6, "quorate submit open.json --timeout 500ms", "run `quorate submit");
    desk.cluster().resume(0).unwrap();
    assert_eq!(
        desk.id("quorate submit home/unsettled/*.json"),
        desk.id("quorate submit open.json")
    );
    assert_eq!(
        desk.json("quorate decision list treasury")["decisions"].as_array().unwrap().len(),
        1
    );
}

#[test]
fn a_rewind_a_fork_and_an_impostor_are_noticed() {
    let desk = treasury(ONE_NODE);
    let restart = |between: &str| {
        desk.ok(&format!(
            "quorate cluster down --dir net && {between} && quorate cluster up --dir net"
        ));
    };
    let rotate = |home: &str, change: &str| {
        desk.json(&format!("QUORATE_HOME={home} quorate rotation propose treasury {change} --approve -c net/cluster.toml -k alice.key -k bob.key"));
    };
    restart("cp -R net/nodes/0/data epoch-1");
    rotate("home", "--max-life 1d");
    desk.ok("quorate committee show treasury");
    desk.exits(
        7,
        &format!("quorate committee show treasury --genesis {}", "1".repeat(64)),
        "--genesis says",
    );

    restart(&crate::desk::roll_back(0, "epoch-1"));
    desk.exits(7, "quorate decision open treasury hello -y", "rewind or a fork");
    desk.exits(7, "quorate committee history treasury", "rewind or a fork");
    rotate("elsewhere", "--max-life 2d");
    desk.exits(7, "quorate decision open treasury hello -y", "rewind or a fork");
    rotate("elsewhere", "--max-life 3d");
    desk.exits(7, "quorate decision open treasury hello -y", "does not follow");

    restart("rm -r net/nodes/0/data && quorate node --config net/nodes/0/node.toml --accept-empty");
    desk.json("QUORATE_HOME=impostor quorate committee found treasury alice.pub --threshold 1 -c net/cluster.toml -k alice.key");
    desk.exits(7, "quorate decision open treasury hello -y", "but the pin says");
    desk.ok("quorate committee forget treasury");
    desk.exits(0, "quorate committee show treasury", "first use of treasury");
}

#[test]
fn files_are_signed_offline_merged_and_never_taken_on_trust() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury 'pay 10'");
    desk.json(&format!("quorate decision approve treasury {id} --out a.json"));
    desk.exits(
        2,
        &format!("quorate decision approve treasury {id} --out alice.key"),
        "not overwritten",
    );
    desk.exits(2, "quorate submit a.json", "not signed");
    desk.ok("cp a.json b.json; cp a.json altered.json; cp a.json later.json");
    desk.exits(0, "QUORATE_HOME=vault quorate sign a.json -k alice.key -y", "new to this machine");
    assert!(!desk.ok("QUORATE_HOME=vault quorate sign b.json -k bob.key -y").contains("WARNING"));
    desk.exits(3, "quorate sign b.json -p dana -y", "no vote");

    edit_json(
        &desk,
        "altered.json",
        "/items/0/act/vote_on_decision/open/body/payload",
        json!("00"),
    );
    desk.exits(7, "quorate sign altered.json -y", "altered");
    desk.ok("cp a.json flipped.json");
    edit_json(&desk, "flipped.json", "/items/0/act/vote_on_decision/choice", json!("reject"));
    desk.exits(7, "quorate submit flipped.json", "signature of alice is not for this request");
    edit_json(&desk, "later.json", "/version", json!(2));
    desk.exits(1, "quorate sign later.json -y", "reads version 1, not 2");

    desk.write("b.json", format!("\u{feff}{}", desk.read("b.json").replace('\n', " \r\n")));
    assert_eq!(desk.json("quorate submit a.json b.json a.json")["outcome"], "approved");

    desk.json("quorate audit export treasury --out audit.jsonl");
    desk.ok("quorate verify audit.jsonl --approved");
    let auditor = "QUORATE_HOME=auditor quorate verify audit.jsonl -c net/cluster.toml";
    desk.exits(0, auditor, "NOT PINNED");
    desk.exits(2, &format!("{auditor} --approved"), "needs --genesis");
    desk.exits(7, "sed '$d' audit.jsonl > cut.jsonl; quorate verify cut.jsonl", "cut short");
    desk.exits(7, "sed 3d audit.jsonl > thin.jsonl; quorate verify thin.jsonl", "taken out");
    desk.exits(7, ": > empty.json; quorate verify empty.json", "no proof");
    desk.exits(2, "sed -n 3p audit.jsonl > alone.json; quorate verify alone.json", "give a chain");
    assert_eq!(
        desk.json("quorate audit export treasury --until 2020-01-01 --out old.jsonl")["certificates"],
        0
    );
    assert_eq!(
        desk.json("quorate audit export treasury --since 2020-01-01 --out new.jsonl")["certificates"],
        1
    );
}

#[test]
fn a_committee_file_may_be_untidy_but_not_mistyped() {
    let desk = Desk::with_cluster(ONE_NODE, &["alice"]);
    desk.write("secret", "correct horse\r\n");
    desk.ok("mkdir keys; QUORATE_PASSPHRASE_FILE=secret quorate key generate keys/bot.key --algorithm p256 --encrypt");
    let file = "\u{feff}threshold = 2 \r\nmax_life = \" 48h\"\r\n[[members]]\r\nname = \"Alice \"\r\nkey = \"../alice.pub\"\r\nweight = 2\r\n\
                [[members]]\r\nname = \"bot\"\r\nkey = \" bot.pub\"\r\nweight = 0\r\n";
    desk.write("keys/ops.toml", file.replace("weight = 2", "wieght = 2"));
    let found = "QUORATE_PASSPHRASE_FILE=secret quorate committee found ops --file keys/ops.toml -k alice.key -k keys/bot.key";
    desk.exits(1, found, "unknown field `wieght`");
    desk.write("keys/ops.toml", file);
    desk.json(found);
    let ops = desk.json("quorate committee show OPS");
    assert_eq!(
        (&ops["max_life_ms"], &ops["members"][0]["name"]),
        (&json!(172_800_000), &json!("alice"))
    );
    assert_eq!(
        desk.json("quorate committee list -k keys/bot.key")["committees"][0]["seat"]["weight"],
        0
    );
    desk.exits(1, "quorate key generate alice.key", "never overwritten");
}

#[test]
fn a_duration_that_could_be_minutes_or_months_is_refused_everywhere() {
    let desk = treasury(ONE_NODE);
    let member = "[[members]]\nname = 'alice'\nkey = 'alice.pub'";
    desk.write("t.toml", format!("threshold = 1\nrotation_delay = '6m'\n{member}"));
    for command in [
        "committee found t --file t.toml -y",
        "rotation propose treasury --recovery-delay 6M -y",
        "decision open treasury pay --life 6m -y",
        "fleet retention 6m -y",
        "cluster up --dir net --timeout 6m",
    ] {
        desk.exits(2, &format!("quorate {command}"), "minutes or months");
    }
    desk.exits(9, "echo n | quorate rotation propose treasury --rotation-delay 6min", "6min");
}

#[test]
fn a_hostile_payload_stays_text_and_never_meets_a_shell() {
    let desk = treasury(ONE_NODE);
    let payload =
        "\u{1b}]0;owned\u{7}\u{9b}2J\r\u{202e}'; touch owned; $(touch owned)\nSign as alice? [y/N]";
    desk.write("payload", payload);
    let id = desk.id("quorate decision open treasury --file payload");
    for command in [
        "inbox",
        &format!("decision show treasury {id}"),
        &format!("decision show treasury {id} --json"),
        &format!("decision reject treasury {id} -y"),
    ] {
        let output = desk.ok(&format!("quorate {command}"));
        assert!(
            output.contains("owned")
                && output.chars().all(|c| c == '\n' || (' '..='~').contains(&c)),
            "{output:?}"
        );
        assert!(!output.contains("\nSign as"), "{output}");
    }
    desk.exits(0, "quorate signer -p bob --once -- sh -c 'cat > seen; echo abstain'", "abstain");
    assert_eq!(serde_json::from_str::<Value>(&desk.read("seen")).unwrap()["payload_text"], payload);
    assert!(!desk.path("owned").exists());
}

#[test]
fn key_replace_approves_the_swap_and_nothing_else() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate committee found solo bob.pub --threshold 1 -p bob");
    let trojan =
        desk.id("quorate rotation propose treasury --rekey bob=dana.pub --threshold 1 -p carol");
    let replace = |who: &str| {
        desk.json(&format!("quorate key replace bob.pub dana.pub -p {who}"))["results"].clone()
    };
    assert!(replace("dana")[1]["skipped"].as_str().unwrap().contains("must propose"));
    let first = replace("alice");
    assert_eq!(
        (&first[0]["skipped"], &first[1]["outcome"]),
        (&json!("you have no vote in it"), &json!("open"))
    );
    assert!(replace("alice")[1]["skipped"].as_str().unwrap().contains("you have voted"));
    replace("carol");
    assert_eq!(replace("dana")[1]["outcome"], "executed");
    let trojan = desk.json(&format!("quorate rotation show treasury {trojan}"));
    assert_eq!((&trojan["outcome"], &trojan["votes"]), (&json!("stale"), &json!([])));
}

#[test]
fn the_signer_and_the_watch_miss_nothing_across_restarts_and_failovers() {
    let desk = treasury("--nodes 3 --shards 2");
    desk.write("policy.sh", "if [ -e broken ]; then echo approve; exit 1; fi; if grep -q '\"payload_text\":\"good'; then echo approve; else echo reject; fi");
    let signer = || Running::start(&desk, "quorate signer -p bob --json -- sh policy.sh");
    let open = |text: &str| desk.id(&format!("quorate decision open treasury {text}"));
    let expect = |signer: &mut Running, id: &str, action: &str| {
        // An answer lost in a failover is logged as an error, and tried again.
        let line = std::iter::repeat_with(|| signer.next())
            .find(|line| line.get("failure").is_none())
            .unwrap();
        assert_eq!((&line["id"], &line["action"]), (&json!(id), &json!(action)));
    };
    desk.ok("quorate watch treasury --state position.json --count 0");

    desk.write("broken", "");
    let mut opened = vec![open("good")];
    let mut running = signer();
    assert!(running.next()["failure"]["message"].as_str().unwrap().contains("the policy failed"));
    desk.ok("rm broken");
    expect(&mut running, &opened[0], "approve");
    drop(running);

    opened.push(open("bad"));
    let mut running = signer();
    expect(&mut running, &opened[1], "reject");
    for node in 0..3 {
        desk.cluster().kill(node).unwrap();
        opened.push(open("good"));
        expect(&mut running, opened.last().unwrap(), "approve");
        desk.ok("quorate cluster up --dir net");
    }

    let events = desk
        .shell("quorate watch treasury --state position.json --count 5 --json")
        .output()
        .unwrap();
    let events = serde_json::Deserializer::from_slice(&events.stdout).into_iter::<Value>();
    let seen: Vec<_> = events.map(|event| event.unwrap()["change"]["item"]["id"].clone()).collect();
    assert_eq!(seen, opened);
}

#[test]
fn the_fleet_grows_rekeys_and_refuses_a_false_write_off() {
    let desk = treasury("--nodes 3 --shards 2");
    let order = |order: &str| format!("quorate fleet {order} -k net/fleet/operator.key");
    desk.exits(3, &order("write-off 1 -y"), "still answering: node 1");
    desk.exits(2, &order("write-off 9 -y"), "node 9 is not in the roster");
    desk.exits(3, &order("rebuild 0 -y"), "not lost");
    desk.exits(3, "quorate fleet remove 1 -y", "no vote");

    // A node may come back between the signing and the submitting.
    desk.cluster().kill(2).unwrap();
    desk.exits(0, &order("write-off 2 --out gone.json"), "bare majority");
    desk.json("quorate sign gone.json -k net/fleet/operator.key");
    desk.ok("quorate cluster up --dir net");
    desk.exits(3, "quorate submit gone.json", "still answering: node 2");

    desk.ok("cp net/cluster.toml old.toml; quorate cluster prepare --dir net --nodes 1; quorate cluster start --dir net");
    assert_eq!(desk.json(&order("add net/joining.json"))["results"][0]["roster_version"], 1);
    desk.ok("quorate cluster up --dir net");
    desk.exits(2, "quorate fleet trust -c old.toml", "pass --yes");
    assert_eq!(desk.json("quorate fleet trust -c old.toml")["added"][0]["id"], 3);

    desk.ok("quorate key generate new.key");
    desk.json(&order("rekey 0 new.pub"));
    desk.ok("quorate cluster stop --dir net 0 && cp new.key net/nodes/0/node.key && quorate cluster up --dir net");
    assert_eq!(
        desk.json("quorate fleet nodes --via 0")["nodes"][0]["key"],
        desk.read("new.pub").trim()
    );
    desk.ok("quorate decision open treasury hello --approve --via 0 -y");
}

#[test]
fn no_epoch_is_made_whose_lives_are_too_short_to_rotate_again() {
    let desk = treasury(ONE_NODE);
    let rotate = "quorate rotation propose treasury --approve -k alice.key -k bob.key -y";
    let found = "quorate committee found other -y";
    desk.write(
        "short.toml",
        "threshold = 1\nmax_life = '59s'\n[[members]]\nname = 'alice'\nkey = 'alice.pub'",
    );
    for command in [
        format!("{rotate} --max-life 1ms"),
        format!("{found} alice.pub --threshold 1 --max-life 59s"),
        format!("{found} --file short.toml"),
    ] {
        desk.exits(2, &command, "at least a minute");
    }
    desk.ok(&format!("{rotate} --max-life 1min && {rotate} --max-life 7days"));
}
