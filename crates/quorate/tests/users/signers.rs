//! What the command line tells those who sign, watch and audit is true, and is all of it.

use crate::desk::{Desk, ONE_NODE, Running, treasury};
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
fn a_refusal_that_can_clear_is_unknown_for_a_file_that_others_may_have_sent() {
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
        assert_eq!(result(&desk, 6, "quorate submit fresh.json")["code"], "unsettled");
    }
    // With a reference it is the service that refuses, and no other copy exists.
    let online = "quorate decision open treasury other --reference r";
    assert_eq!(result(&desk, 3, online)["code"], "frozen");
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
    desk.exits(9, "echo n | quorate key replace carol.pub dana.pub --revoke", "FROZEN");
    let mut signer = Running::start(&desk, "quorate signer -p bob --json -- echo approve");
    assert_eq!(signer.next()["action"], "abstain");
    rotate("--unfreeze");
    assert_eq!(signer.next()["action"], "approve");
}

#[test]
fn no_option_makes_the_signer_approve_in_a_freeze_or_for_a_revoked_key() {
    let desk = treasury(ONE_NODE);
    let theft = desk.id("quorate decision open treasury theft -p carol");
    let backed = desk.id("quorate decision open treasury backed");
    desk.json(&format!("quorate decision approve treasury {backed} -p carol"));
    let honest = desk.id("quorate decision open treasury honest");
    let sign = || desk.ok("quorate signer -p bob --once --trust-policy -- echo approve");
    let approvals = || {
        let show = |id| desk.json(&format!("quorate decision show treasury {id}"));
        [&theft, &backed, &honest].map(|id| show(id)["approvals"].take())
    };
    desk.json("quorate key revoke carol.pub --freeze -k alice.key -k bob.key");
    assert!(sign().contains("opened by a key that is REVOKED"));
    assert_eq!(approvals(), [0, 1, 0]);
    desk.json("quorate rotation propose treasury --unfreeze --approve -k alice.key -k bob.key");
    sign();
    assert_eq!(approvals(), [0, 1, 1]);
}

#[test]
fn a_long_lived_signer_learns_of_a_freeze_while_the_node_of_its_inbox_is_paused() {
    let desk = treasury("--nodes 3 --shards 1");
    let id = desk.id("quorate decision open treasury theft --approve -p carol");
    let wait_for = |file| format!("until [ -e {file} ]; do sleep 0.02; done");
    let policy =
        format!("while read -r _; do touch asked; {}; echo {id} approve; done", wait_for("go"));
    let signer = format!(
        "quorate signer -p bob --via 2 --json --long-lived -- timeout 120 sh -c '{policy}'"
    );
    let mut signer = Running::start(&desk, &signer);
    desk.ok(&format!("timeout 60 sh -c '{}'", wait_for("asked")));
    desk.cluster().pause(2).unwrap();
    desk.json("quorate rotation propose treasury --revoke carol.pub --freeze --approve -k alice.key -k bob.key --via 0");
    desk.write("go", "");
    assert_eq!(signer.next()["action"], "abstain");
    desk.cluster().resume(2).unwrap();
    assert_eq!(desk.json(&format!("quorate decision show treasury {id}"))["approvals"], 1);
}

#[test]
fn an_approval_that_a_slow_key_signed_across_a_freeze_is_not_sent() {
    for mode in ["--", "--long-lived --"] {
        let desk = treasury(ONE_NODE);
        let id = desk.id("quorate decision open treasury pay");
        desk.ok(&format!(
            "quorate decision approve treasury {id} --out v && quorate sign v -p bob -y"
        ));
        let file: Value = serde_json::from_str(&desk.read("v")).unwrap();
        let signature = file["items"][0]["signatures"][0]["signature"].as_str().unwrap();
        let freeze =
            "quorate rotation propose treasury --freeze --approve -k alice.key -k carol.key -y";
        desk.write(
            "key.sh",
            format!("[ $1 = sign ] || exec cat bob.pub; {freeze} >&2; sleep 0.2; echo {signature}"),
        );
        let answer = if mode == "--" { "approve".into() } else { format!("{id} approve") };
        let policy = format!("while read -r _; do echo {answer}; done");
        let signer =
            format!("quorate signer -k 'command:sh key.sh' --json {mode} sh -c '{policy}'");
        assert_eq!(Running::start(&desk, &signer).next()["action"], "abstain", "{mode}");
    }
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
    desk.ok("sed 's/,\"coverage\".*/}}/' audit.jsonl > silent.jsonl");
    desk.exits(7, "quorate verify silent.jsonl", "its signed list does not cover");
    desk.ok("grep -v listing silent.jsonl | sed 's/\"lines\":4/\"lines\":2/' > older.jsonl");
    desk.exits(0, "quorate verify older.jsonl --allow-unlisted", "NOT STATED");
}

/// What a watch prints up to its `count`th event, as pairs of an id or an epoch, and an outcome.
fn watched(desk: &Desk, watch: &str, count: usize) -> Vec<(String, String)> {
    let output = desk.ok(&format!("quorate watch {watch} --count {count} --json 2>/dev/null"));
    let pair = |line| {
        let event: Value = serde_json::from_str(line).unwrap();
        let item = &event["change"]["item"];
        match (item["id"].as_str(), item["outcome"].as_str()) {
            (Some(id), Some(outcome)) => (id.into(), outcome.into()),
            _ => (
                format!("{} {}", event["committee"].as_str().unwrap(), event["epoch"]),
                "live".into(),
            ),
        }
    };
    output.lines().map(pair).collect()
}

fn assert_same(mut seen: Vec<(String, String)>, expected: &[(&str, &str)]) {
    let mut expected: Vec<_> =
        expected.iter().map(|(a, b)| (a.to_string(), b.to_string())).collect();
    seen.sort();
    expected.sort();
    assert_eq!(seen, expected);
}

const RESTART: &str = "quorate cluster down --dir net && quorate cluster up --dir net";

#[test]
fn a_saved_watch_tells_each_outcome_once_across_a_restart_of_everything() {
    let desk = treasury("--nodes 1 --shards 1");
    let open = |options: &str| desk.id(&format!("quorate decision open treasury pay {options}"));
    let approve = |id: &str| desk.json(&format!("quorate decision approve treasury {id} -p bob"));
    let both = "--approve -k alice.key -k bob.key";
    let (_before, early, lasting) = (open(both), open("--approve"), open("--approve"));
    let watches = ["treasury --state committee.json", "--state inbox.json"];
    watches.iter().for_each(|watch| assert_same(watched(&desk, watch, 0), &[]));
    let (told, half_told) = (open(both), open("--approve"));
    for watch in watches {
        let expected = [(&*told, "open"), (&told, "approved"), (&half_told, "open")];
        assert_same(watched(&desk, watch, 3), &expected);
    }

    approve(&early);
    approve(&half_told);
    let unseen = open(both);
    let rotation =
        desk.id(&format!("quorate rotation propose treasury --remove alice {both} -k carol.key"));
    let without_alice = open("-p bob");
    desk.json("quorate committee found other carol.pub --threshold 1 -p carol");
    desk.json("quorate committee found own alice.pub --threshold 1");
    desk.ok(RESTART);
    let missed = [
        (&*early, "approved"),
        (&half_told, "approved"),
        (&unseen, "open"),
        (&unseen, "approved"),
        (&rotation, "open"),
        (&rotation, "executed"),
        ("treasury 2", "live"),
    ];
    for (watch, also) in watches.iter().zip([(&*without_alice, "open"), ("own 1", "live")]) {
        assert_same(watched(&desk, watch, 8), &[&missed[..], &[also]].concat());
    }

    approve(&lasting);
    desk.ok(RESTART);
    for watch in watches {
        assert_same(watched(&desk, watch, 1), &[(&lasting, "approved")]);
    }
}

#[test]
fn a_running_watch_tells_of_a_rollback_of_everything_and_a_signer_outlasts_it() {
    let desk = treasury("--nodes 1 --shards 1");
    let open = || desk.id("quorate decision open treasury pay --approve");
    let restart = |between: &str| desk.ok(&RESTART.replace("&&", &format!("&& {between} &&")));
    restart("cp -R net/nodes/0/data backup");
    desk.ok("quorate watch --state state.json --count 0");
    let start_watch = || Running::start(&desk, "quorate watch --state state.json --json");
    let mut watch = start_watch();
    let expect = |watch: &mut Running, id: &str, outcome: &str| {
        let item = &watch.next()["change"]["item"];
        assert_eq!([&item["id"], &item["outcome"]], [id, outcome]);
    };
    let lost = open();
    expect(&mut watch, &lost, "open");
    let policy = format!("if grep -q {lost}; then echo abstain; else echo approve; fi");
    let mut signer =
        Running::start(&desk, &format!("quorate signer -p bob --json -- sh -c '{policy}'"));
    assert_eq!(signer.next()["action"], "abstain");

    restart(&crate::desk::roll_back(0, "backup"));
    expect(&mut watch, &lost, "interrupted");
    assert_eq!(watch.next()["missing"]["period"]["cause"], "loss");
    crate::executor::until("it exits at the gap", || !watch.is_alive());
    let mut watch = start_watch();
    let later = open();
    expect(&mut watch, &later, "open");
    expect(&mut watch, &later, "approved");
}

#[test]
fn a_state_file_without_a_memory_misses_nothing() {
    let desk = treasury(ONE_NODE);
    let pay = || desk.id("quorate decision open treasury pay --approve -k alice.key -k bob.key");
    let first = pay();
    desk.ok("quorate watch treasury --state new.json --count 0");
    let mut state: Value = serde_json::from_str(&desk.read("new.json")).unwrap();
    state["position"][0].as_array_mut().unwrap().truncate(2);
    desk.write("edited.json", state.to_string());
    desk.exits(1, "quorate watch treasury --state edited.json --count 0", "it is damaged");
    // The release that wrote no memory wrote no checksum either.
    state.as_object_mut().unwrap().remove("checksum");
    ["valid.json", "expired.json"].iter().for_each(|file| desk.write(file, state.to_string()));
    let second = pay();
    let since = [(&*second, "open"), (&second, "approved")];
    assert_same(watched(&desk, "treasury --state valid.json", 2), &since);

    desk.ok(RESTART);
    let before = [("treasury 1", "live"), (&first, "open"), (&first, "approved")];
    assert_same(
        watched(&desk, "treasury --state expired.json", 5),
        &[&before[..], &since].concat(),
    );
    let third = desk.id("quorate decision open treasury pay");
    assert_same(watched(&desk, "treasury --state valid.json", 1), &[(&third, "open")]);
}

#[test]
fn what_is_past_the_retention_fails_an_export_and_is_reported_by_a_watch() {
    let desk = treasury("--nodes 1 --shards 1 --retention 1s");
    let pay = "quorate decision open treasury pay --approve -k alice.key -k bob.key";
    desk.ok("quorate watch treasury --state state.json --count 0");
    let show = format!("quorate decision show treasury {} --json", desk.id_with_life(pay, 2));
    let is_dropped = |_| {
        desk.id_with_life(pay, 2);
        desk.ok("sleep 0.2");
        desk.run(&show).1.contains("past_retention")
    };
    assert!((0..600).any(is_dropped), "the retention dropped nothing");

    let export = "quorate audit export treasury --out audit.jsonl";
    desk.exits(3, export, "is past the retention; pass --since");
    desk.exits(3, &format!("{export} --since 2020-01-01"), "nothing is written");
    assert!(!desk.path("audit.jsonl").exists());
    desk.ok(&format!("{export} --allow-gaps"));
    assert!(!desk.exits(0, "quorate verify audit.jsonl", "GAP").contains("from the founding"));
    desk.exits(6, "quorate decision list treasury --all", "This list is incomplete");
    desk.exits(6, &show.replace("show", "wait"), "past_retention");

    desk.ok(RESTART);
    desk.exits(6, "quorate watch treasury --state state.json --json", r#"{"missing":{"period""#);
    let next = desk.id("quorate decision open treasury pay");
    assert_same(watched(&desk, "treasury --state state.json", 1), &[(&next, "open")]);
}

#[test]
fn what_a_restart_leaves_in_doubt_is_never_said_to_have_had_no_effect() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury pay");
    desk.json("quorate decision open treasury late --out late.json");
    desk.json("quorate sign late.json");
    desk.ok("quorate watch treasury --state state.json --count 0");
    desk.ok(RESTART);

    desk.exits(6, "quorate submit late.json", "MAY HAVE TAKEN EFFECT");
    let late = result(&desk, 6, "quorate submit late.json");
    assert_eq!([&late["error"], &late["code"]], ["unknown", "interrupted"]);
    desk.exits(0, &format!("quorate decision withdraw treasury {id} -y"), "cannot vouch for how");
    desk.exits(6, &format!("quorate decision wait treasury {id}"), "is interrupted");
    assert_same(watched(&desk, "treasury --state state.json", 1), &[(&id, "interrupted")]);
    desk.ok("quorate audit export treasury --out audit.jsonl");
    let report = desk.exits(0, "quorate verify audit.jsonl", "most of the shard restarted");
    assert!(report.contains("1 interrupted") && report.contains("from the founding"), "{report}");
}

#[test]
fn a_wrong_token_is_named_and_stops_the_signer() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate decision open treasury pay");
    let mut signer = Running::start(&desk, "quorate signer -p bob --json -- echo approve");
    assert_eq!(signer.next()["action"], "approve");
    desk.ok("echo a-token-that-no-client-has > net/nodes/0/token; chmod 600 net/nodes/0/token
         sed -i '1i token_file = \"token\"' net/nodes/0/node.toml
         quorate cluster stop --dir net 0 && quorate cluster start --dir net 0");
    let last = std::iter::repeat_with(|| signer.next()).find(|line| line.get("error").is_some());
    assert_eq!(last.unwrap()["code"], "unauthenticated");
    desk.exits(3, "quorate inbox", "the token is wrong or missing");
    desk.exits(3, "quorate watch treasury --state state.json", "the token is wrong or missing");
}

#[test]
fn a_trusted_policy_is_asked_again_if_the_opener_left_after_its_input_was_made() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury pay -p carol");
    desk.write(
        "policy.sh",
        "grep -q 'opener_retired.:true' && exec echo abstain
        touch asked; until [ -e go ]; do sleep 0.02; done; echo approve",
    );
    let signer = "quorate signer -p bob --json --trust-policy -- timeout 120 sh policy.sh";
    let mut signer = Running::start(&desk, signer);
    desk.ok("timeout 60 sh -c 'until [ -e asked ]; do sleep 0.02; done'");
    desk.json("quorate rotation propose treasury --remove carol --approve -k alice.key -k bob.key");
    desk.write("go", "");
    assert_eq!(signer.next()["action"], "abstain");
    assert_eq!(desk.json(&format!("quorate decision show treasury {id}"))["approvals"], 0);
}

#[test]
fn a_signer_whose_own_key_is_revoked_approves_nothing() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury pay --approve");
    desk.json("quorate key revoke carol.pub -k alice.key -k bob.key");
    desk.exits(0, "quorate signer -p carol --once --trust-policy -- echo approve", "REVOKED");
    desk.json(&format!("quorate decision approve treasury {id} -p bob"));
    desk.ok(&format!("quorate decision wait treasury {id}"));
}
