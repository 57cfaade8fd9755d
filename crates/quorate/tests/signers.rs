//! What the command line tells those who sign, watch and audit is true, and is all of it.

mod desk;

use desk::{Desk, ONE_NODE, Running, treasury};
use serde_json::{Value, json};

/// The JSON result of a command that exits with `code`.
#[track_caller]
fn result(desk: &Desk, code: i32, command: &str) -> Value {
    let output = desk.exits(code, &format!("{command} --yes --json 2>/dev/null"), "");
    serde_json::from_str(&output).unwrap()
}

fn column<'a>(rows: &'a Value, field: &str) -> Vec<&'a Value> {
    rows.as_array().unwrap().iter().map(|row| &row[field]).collect()
}

fn key(desk: &Desk, who: &str) -> String {
    desk.read(&format!("{who}.pub")).trim().into()
}

#[test]
fn each_key_has_its_own_result_and_the_exit_code_covers_them_all() {
    let desk = treasury(ONE_NODE);
    let rejected_by_bob = |kind: &str, start: &str| {
        let id = desk.id(&format!("quorate {kind} {start}"));
        desk.json(&format!("quorate {kind} reject treasury {id} -p bob"));
        format!("quorate {kind} approve treasury {id}")
    };
    for (kind, start) in
        [("decision", "open treasury pay"), ("rotation", "propose treasury --drill")]
    {
        let approve = rejected_by_bob(kind, start);
        let partly = result(&desk, 10, &format!("{approve} -k alice.key -k bob.key"));
        assert_eq!(column(&partly["keys"], "result"), ["counted", "refused"]);
        assert_eq!(partly["keys"][1]["failure"]["code"], "already_voted");
        desk.exits(10, &format!("{approve} -k bob.key -k carol.key -y"), "carol  counted");
    }

    let approve = rejected_by_bob("decision", "open treasury pay");
    desk.json(&approve);
    let reject = approve.replace("approve", "reject");
    desk.json(&format!("{approve} --out vote.json"));
    desk.json("quorate sign vote.json -p bob");
    desk.exits(3, "quorate submit vote.json", "already voted");
    desk.json("quorate decision open treasury other --out open.json");
    desk.json("quorate sign open.json");
    desk.exits(10, "quorate submit vote.json open.json", "is open");
    desk.json(&format!("{reject} --out both.json"));
    desk.json("quorate sign both.json -k carol.key -k alice.key");
    let settled = desk.json("quorate submit both.json");
    assert_eq!(column(&settled["keys"], "result"), ["counted", "not_needed"]);
}

#[test]
fn an_open_whose_approval_fails_is_not_reported_as_without_effect() {
    let desk = treasury(ONE_NODE);
    let broken_token = "command:sh -c 'test $0 = public-key && cat bob.pub'";
    desk.write("spec", broken_token);
    let open = "quorate decision open treasury pay --approve -k alice.key -k \"$(cat spec)\"";
    let opened = result(&desk, 10, open);
    assert_eq!(
        (&opened["outcome"], &opened["failure"]["error"]),
        (&json!("open"), &json!("local"))
    );
    assert_eq!(desk.json("quorate decision list treasury")["decisions"][0]["id"], opened["id"]);
}

#[test]
fn a_refusal_that_can_clear_is_unknown_while_an_earlier_run_has_no_answer() {
    let desk = treasury(ONE_NODE);
    for file in ["lost.json", "fresh.json"] {
        desk.json(&format!("quorate decision open treasury pay --out {file}"));
        desk.json(&format!("quorate sign {file}"));
    }
    let rotate = |change| {
        desk.json(&format!(
            "quorate rotation propose treasury {change} --approve -k alice.key -k bob.key"
        ))
    };
    rotate("--freeze");
    desk.cluster().pause(0).unwrap();
    desk.exits(6, "quorate submit lost.json --timeout 300ms", "may have gone through");
    desk.cluster().resume(0).unwrap();
    assert_eq!(result(&desk, 6, "quorate submit lost.json")["code"], "unsettled");
    for _ in 0..2 {
        assert_eq!(result(&desk, 3, "quorate submit fresh.json")["code"], "frozen");
    }
    rotate("--unfreeze");
    desk.json("quorate submit lost.json");
}

#[test]
fn nobody_finishes_a_replaced_keys_decision_unwarned() {
    let desk = treasury(ONE_NODE);
    let theft = desk.id("quorate decision open treasury theft --approve -p carol");
    let backed = desk.id("quorate decision open treasury backed");
    desk.json(&format!("quorate decision approve treasury {backed} -p carol"));
    let honest = desk.id("quorate decision open treasury honest --approve");
    let replaced =
        desk.ok("quorate key replace carol.pub dana.pub -k alice.key -k bob.key -k dana.key -y");
    assert!(replaced.contains(&format!("{}  opened, approved", &theft[..12])), "{replaced}");

    let warning =
        format!("opened by a key that is RETIRED in epoch 2: carol's {}", key(&desk, "carol"));
    let approve = format!("quorate decision approve treasury {theft}");
    desk.exits(9, &format!("echo n | {approve} -p bob"), &warning);
    desk.exits(0, &format!("{approve} --out vote.json"), "carol (retired key)");
    desk.exits(0, "QUORATE_HOME=vault quorate sign vote.json --review", &warning);
    desk.exits(0, &format!("quorate decision show treasury {theft}"), &warning);
    desk.exits(0, "quorate inbox -p bob", &warning);

    let outcome =
        |id: &str| desk.json(&format!("quorate decision show treasury {id}"))["outcome"].clone();
    desk.ok("quorate signer -p bob --once -- sh -c 'grep theft >> seen; echo approve'");
    assert_eq!([&theft, &backed, &honest].map(|id| outcome(id)), ["open", "open", "approved"]);
    let seen: Value = serde_json::from_str(&desk.read("seen")).unwrap();
    assert_eq!(
        [&seen["opener_retired"], &seen["votes"][0]["retired"], &seen["frozen"]],
        [true, true, false]
    );
    desk.ok("quorate signer -p bob --once --trust-policy -- echo approve");
    assert_eq!(outcome(&theft), "approved");
}

#[test]
fn the_signer_waits_out_a_freeze() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury pay");
    let rotate = |change| {
        desk.json(&format!(
            "quorate rotation propose treasury {change} --approve -k alice.key -k bob.key"
        ))
    };
    rotate("--freeze");
    desk.exits(9, &format!("echo n | quorate decision approve treasury {id}"), "FROZEN");
    desk.exits(9, "echo n | quorate key replace carol.pub dana.pub", "FROZEN");
    let mut signer = Running::start(&desk, "quorate signer -p bob --json -- echo approve");
    assert_eq!(signer.next()["action"], "abstain");
    rotate("--unfreeze");
    assert_eq!(signer.next()["action"], "approve");
}

#[test]
fn the_old_key_cannot_delay_its_own_replacement() {
    let desk = treasury(ONE_NODE);
    let replace = |keys: &str| desk.json(&format!("quorate key replace carol.pub dana.pub {keys}"));
    for keys in ["-k carol.key -k alice.key", "-p bob"] {
        let decoy = desk.id("quorate rotation propose treasury --rekey carol=dana.pub -p carol");
        replace(keys);
        for view in desk.json("quorate rotation list treasury")["proposals"].as_array().unwrap() {
            if view["proposal"]["body"]["proposer"] == key(&desk, "carol") {
                let id = view["id"].as_str().unwrap();
                desk.json(&format!("quorate rotation withdraw treasury {id} -p carol"));
            }
        }
        desk.exits(8, &format!("quorate rotation wait treasury {decoy}"), "withdrawn");
    }
    assert_eq!(replace("-p dana")["results"][0]["outcome"], "executed");

    // Where the old key's vote is needed, its own proposal still does.
    desk.json(
        "quorate committee found pair alice.pub carol.pub --threshold 2 -k alice.key -k carol.key",
    );
    replace("-p carol");
    replace("-p alice");
    assert_eq!(replace("-p dana")["results"][0]["outcome"], "executed");
}

#[test]
fn signers_are_told_apart_by_key() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate decision open treasury pay --approve -k carol.key -k bob.key");
    let rekey = desk.id("quorate rotation propose treasury --rekey bob=dana.pub --approve");
    desk.json(&format!("quorate rotation reject treasury {rekey} -p bob"));
    desk.json(&format!("quorate rotation consent treasury {rekey} -p dana"));
    for command in [&format!("show treasury {rekey}"), "list treasury"] {
        desk.exits(
            0,
            &format!("quorate rotation {command}"),
            "bob (old key) (reject), bob (new key)",
        );
    }
    desk.json(&format!("quorate rotation approve treasury {rekey} -p carol"));
    desk.json(
        "quorate rotation propose treasury --remove carol --approve -k alice.key -k dana.key",
    );
    desk.exits(0, "quorate committee history treasury", "alice, bob (new key), carol");
    desk.exits(0, "quorate decision list treasury --all", "bob (retired key)");

    desk.json("quorate audit export treasury --out audit.jsonl");
    let report = desk.ok("quorate verify audit.jsonl");
    let row = |who| {
        report
            .lines()
            .rfind(|line| line.ends_with(&key(&desk, who)) && !line.contains("opened"))
            .unwrap()
    };
    for who in ["bob", "carol"] {
        assert!(row(who).contains("(retired key)") && !row(who).contains("none here"), "{report}");
    }
    assert!(row("dana").contains("bob") && row("dana").contains("none here"), "{report}");
}

#[test]
fn a_review_hides_nothing_and_leaves_words_whole() {
    let desk = treasury(ONE_NODE);
    desk.write("payload", "pay\u{3164}\u{2800}1\u{fe0f}0 ให้สมชาย भेजें ❤\u{fe0f}");
    let id = desk.id("quorate decision open treasury --file payload");
    for command in
        [format!("decision show treasury {id}"), format!("decision reject treasury {id} -y")]
    {
        let shown = "pay\\u{3164}\\u{2800}1\\u{fe0f}0 ให้สมชาย भेजें ❤\u{fe0f}";
        desk.exits(0, &format!("quorate {command}"), shown);
    }
    desk.exits(0, "quorate inbox -p bob", "pay\\u{3164}");
    desk.exits(2, "quorate decision show treasury \"$(cat payload)\"", "pay\\u{3164}");
}

#[test]
fn secrets_and_data_are_owner_only_and_not_passed_on() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate decision open treasury pay");
    let said = desk.ok(
        "umask 0; chmod 644 home/profiles.toml; export QUORATE_CLUSTER=net/cluster.toml
         quorate profile add hsm --key \"command:sh -c 'cat alice.pub' --pin 314159x\" && quorate profile list --json &&
         QUORATE_HOME=other quorate audit export treasury --out audit.jsonl &&
         quorate watch treasury --state state.json --count 0",
    );
    assert!(said.contains("command:sh") && !said.contains("314159x"), "{said}");
    assert_eq!(desk.ok("find home other audit.jsonl state.json alice.key -perm /077"), "");
    desk.write(
        "home/profiles.toml",
        desk.read("home/profiles.toml").replace("314159x\"", "314159x"),
    );
    assert!(!desk.exits(1, "quorate profile list", "line").contains("314159x"));

    desk.ok(
        "QUORATE_HOME=other PKCS11_PIN=secret AWS_SECRET_ACCESS_KEY=secret LIMIT=5 \
         quorate signer -c net/cluster.toml -k bob.key --once --policy-env LIMIT -- sh -c 'env > seen; echo abstain'",
    );
    assert!(desk.read("seen").contains("LIMIT=5") && !desk.read("seen").contains("secret"));
}

#[test]
fn an_export_takes_any_offset_and_states_its_period() {
    let desk = treasury(ONE_NODE);
    let export = "quorate audit export treasury --out audit.jsonl";
    desk.exits(2, &format!("{export} --since 2021-01-01 --until 2020-01-01"), "must be before");
    desk.ok(&format!("{export} --since 2020-01-01T02:00:00+02:00 --until 2021-01-01"));
    let period = "from 2020-01-01T00:00:00.000Z until 2021-01-01T00:00:00.000Z";
    desk.exits(0, "quorate verify audit.jsonl", period);
    let older = "sed 's/,\"coverage\".*/}}/' audit.jsonl > older.jsonl; quorate verify older.jsonl";
    desk.exits(0, older, "NOT STATED");
}
