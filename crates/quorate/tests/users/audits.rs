//! What an auditor can learn from an export, and what not.

#[cfg(feature = "outside-tools")]
mod clocks;
mod completeness;
mod spreadsheets;

use crate::backup::{Stopper, UNPINNED};
use crate::desk::{Desk, ONE_NODE, treasury};
use serde_json::{Value, json};

const DAY_MS: i64 = 86_400_000;

fn time(ms: i64) -> String {
    jiff::Timestamp::from_millisecond(ms).unwrap().to_string()
}

/// Waits for a time that is well past the end of every gap, since a stalled node moves that end on.
pub fn after_the_gaps(desk: &Desk, quorate: &str) -> String {
    let export = format!("rm -f probe; {quorate} audit export treasury --allow-gaps --out probe");
    for _ in 0..200 {
        let from_ms = desk.json(&export)["coverage"]["complete_from_ms"].as_i64().unwrap();
        let now_ms = jiff::Timestamp::now().as_millisecond();
        if from_ms + 8000 < now_ms {
            return time(now_ms);
        }
        desk.ok("sleep 0.5");
    }
    panic!("a gap never ends");
}

#[test]
fn an_export_shows_offline_who_could_sign_at_a_time() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate rotation propose treasury --remove carol --approve -k alice.key -k bob.key");
    desk.json("quorate audit export treasury --out audit.jsonl");
    let exported_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    desk.ok("quorate cluster down --dir net");
    let rotated_ms = desk.json("quorate verify audit.jsonl")["committees"][0]["activated_ms"][1]
        .as_i64()
        .unwrap();
    let at = |ms| format!("quorate verify audit.jsonl --at {}", time(ms));
    assert!(desk.exits(0, &at(rotated_ms - 1), "epoch 1 was live:").contains("carol"));
    let answer = desk.exits(0, &at(rotated_ms), "any of epochs 1 to 2 may have been live");
    assert!(answer.contains("carol  if epoch 1 was still live") && !answer.contains("on trust"));
    // Her last decision can stay open for a week.
    let answer = desk.exits(0, &at(rotated_ms + DAY_MS), "epoch 2 was live, unless");
    let (live, earlier) = answer.split_once("Could also sign:").unwrap();
    assert!(!live.contains("carol") && earlier.contains("carol  on any open decision of epoch 1"));
    assert!(desk.ok(&at(rotated_ms + 7 * DAY_MS)).contains("carol"));
    // However little uptime the shard counted, it knows to within 3 s that the rotation preceded the export.
    let closed_ms = exported_ms + 3000 + 7 * DAY_MS;
    assert!(!desk.exits(0, &at(closed_ms + 1), "epoch 2 was live").contains("carol"));
    desk.exits(4, &at(1), "founded later");

    let moved =
        desk.read("audit.jsonl").replace(&rotated_ms.to_string(), &(rotated_ms + 1).to_string());
    desk.write("audit.jsonl", moved);
    desk.exits(7, &at(rotated_ms), "receipt");
}

/// The live epoch's number, and each other key's name with why it could sign.
fn signers(answer: &Value) -> Value {
    let earlier = answer["signers"]["earlier_keys"].as_array().unwrap();
    let earlier = Value::from_iter(earlier.iter().map(|it| json!([it["name"], it["because"]])));
    json!([answer.get("epoch").unwrap_or(&answer["at"]["number"]), earlier])
}

#[test]
fn a_date_covers_its_whole_day() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate rotation propose treasury --remove carol --approve -k alice.key -k bob.key");
    let at = |time: &str| desk.json(&format!("quorate committee show treasury --at {time}"));
    let rotated_ms = at("2999-01-01")["activated_ms"].as_i64().unwrap();
    let on = |days| signers(&at(&time(rotated_ms + days * DAY_MS)[..10]));
    assert_eq!(on(0), json!([2, [["carol", "live_that_day"]]]));
    assert_eq!(on(7), json!([2, [["carol", "open_decision"]]]));
    assert_eq!(on(8), json!([2, []]));
}

#[test]
fn to_accept_one_loss_hides_no_later_one() {
    let desk = treasury("--nodes 1 --shards 1");
    let _stopper = Stopper(&desk, "restored");
    let restore = |lost: &str| {
        desk.ok(&format!("quorate cluster down --dir {lost} && rm -rf restored reader"));
        desk.ok("quorate cluster restore --from backup --dir restored");
        desk.ok("quorate cluster up --dir restored");
        crate::backup::close_proving(&desk, "restored");
    };
    let quorate = "QUORATE_HOME=reader QUORATE_CLUSTER=restored/cluster.toml quorate";
    desk.json("quorate fleet backup --out backup");
    let before = jiff::Timestamp::now();
    restore("net");
    let known = format!("--allow-gaps={}", after_the_gaps(&desk, quorate));
    let export =
        |allow| format!("rm -f audit; {quorate} audit export treasury --out audit {allow}");
    let questions = ["committee show treasury", "verify audit"]
        .map(|command| format!("{quorate} {command} --at {before} {known}"));
    desk.exits(0, &export(known.as_str()), "GAP");
    questions.iter().for_each(|it| drop(desk.exits(0, it, "may be missing")));

    restore("restored");
    desk.exits(3, &export(&known), "--allow-gaps=");
    desk.exits(0, &export("--allow-gaps"), "GAP");
    questions.iter().for_each(|it| drop(desk.exits(6, it, "--allow-gaps=")));

    // The last line is not signed.
    let whole = desk.read("audit");
    let (rest, end) = whole.trim_end().rsplit_once('\n').unwrap();
    let mut end: Value = end.parse().unwrap();
    ["gaps", "other_gaps"].iter().for_each(|it| end["end"]["coverage"][it] = json!([]));
    desk.write("audit", format!("{rest}\n{end}\n"));
    desk.exits(6, &questions[1], "--allow-gaps=");
}

/// The table says how early an epoch may have been dated, so `--at` rests on it.
#[test]
#[should_panic(expected = "open bug Y250: ")]
fn an_edited_table_of_dates_is_noticed() {
    let desk = treasury(ONE_NODE);
    let verify = format!("quorate verify audit --at {}", jiff::Timestamp::now());
    desk.ok("quorate audit export treasury --out audit");
    desk.ok(&verify);
    let whole = desk.read("audit");
    let (rest, end) = whole.trim_end().rsplit_once('\n').unwrap();
    let mut end: Value = end.parse().unwrap();
    for row in end["end"]["coverage"]["dating"]["offsets"].as_array_mut().unwrap() {
        row["offset_ms"] = json!(row["offset_ms"].as_i64().unwrap() + 1000);
    }
    desk.write("audit", format!("{rest}\n{end}\n"));
    assert_ne!(desk.run(&verify).0, 0, "open bug Y250: the table is believed");
}

#[test]
fn after_a_restore_no_key_that_could_sign_is_left_out() {
    let desk = treasury(ONE_NODE);
    let _stopper = Stopper(&desk, "restored");
    let rotate = "rotation propose treasury --approve -k alice.key -k bob.key";
    desk.json("quorate fleet backup --out backup");
    desk.json(&format!("quorate {rotate} --remove carol"));
    desk.json("quorate committee history treasury --times --out chain.json");
    let chain = desk.json("quorate verify chain.json");
    let [founded_ms, rotated_ms] =
        [0, 1].map(|nth| chain["committees"][0]["activated_ms"][nth].as_i64().unwrap());
    desk.ok("quorate cluster down --dir net");
    desk.ok("quorate cluster restore --from backup --dir restored");
    desk.ok("quorate cluster up --dir restored");
    let show = |ms| format!("{UNPINNED} committee show treasury --at {}", time(ms));
    let verify = |ms| format!("{UNPINNED} verify audit.jsonl --at {}", time(ms));
    let export = format!(
        "rm -f audit.jsonl; {UNPINNED} audit export treasury --allow-gaps --out audit.jsonl"
    );
    let check = |ms, expected: Option<Value>| {
        desk.ok(&export);
        let Some(expected) = expected else {
            return [show(ms), verify(ms)].iter().for_each(|it| drop(desk.exits(6, it, "restore")));
        };
        assert_eq!(signers(&desk.json(&show(ms))), expected);
        assert_eq!(signers(&desk.json(&verify(ms))["committees"][0]), expected);
    };
    let later_ms = founded_ms + 30 * DAY_MS;
    check(rotated_ms, None);
    check(later_ms, None);

    desk.json(&format!("{UNPINNED} committee prove chain.json"));
    check(rotated_ms - 1, None);
    let saved = desk.json(&format!("quorate verify chain.json --at {}", time(rotated_ms - 1)));
    assert_eq!(signers(&saved["committees"][0]), json!([1, []]));
    check(rotated_ms, None);
    check(later_ms, None);
    crate::backup::close_proving(&desk, "restored");
    check(later_ms, Some(json!([2, []])));
    desk.exits(6, &show(rotated_ms - 1), "--allow-gaps");
    for asking in [show(rotated_ms - 1), verify(rotated_ms - 1)] {
        assert!(desk.exits(0, &(asking + " --allow-gaps"), "may be missing").contains("carol"));
    }
    desk.exits(0, &format!("quorate verify chain.json --at {}", time(later_ms)), "on trust");
    desk.exits(0, &format!("quorate verify chain.json --at {}", time(later_ms)), "A restore would");

    desk.json(&format!("{UNPINNED} {rotate} --drill"));
    check(later_ms, Some(json!([3, []])));
}

/// The fixture's `treasury` got its three epochs from release 0.1.0, which recorded no times.
#[test]
fn an_epoch_with_no_recorded_time_is_named_only_where_nothing_else_can_have_been_live() {
    let desk = Desk::new();
    desk.ok(concat!("cp -R '", env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v1/.' ."));
    let chain: Value = desk.read("chain.json").parse().unwrap();
    let terms = chain["links"][2].pointer("/rotation/proposal/body/terms").expect("it has terms");
    let [submit_by_ms, deadline_ms] =
        ["submit_by_ms", "deadline_ms"].map(|it| terms[it].as_i64().unwrap());
    let at = |ms| format!("quorate verify chain.json -c cluster.toml --at {}", time(ms));
    let epoch_at = |ms| desk.json(&at(ms))["committees"][0]["at"]["number"].take();
    assert_eq!(epoch_at(deadline_ms), json!(3));
    desk.exits(6, &at(submit_by_ms), "one of epochs 1 to 3");
    desk.exits(6, &at(submit_by_ms - 90_000_000), "may have been founded later");
}

#[test]
fn an_export_that_starts_where_the_last_was_complete_has_the_outcome_of_what_was_open() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury pay --approve");
    std::thread::sleep(std::time::Duration::from_millis(5));
    desk.json("quorate decision open treasury later");
    let first = desk.json("quorate audit export treasury --out first");
    desk.json(&format!("quorate decision approve treasury {id} -p bob"));
    let since = time(first["coverage"]["complete_until_ms"].as_i64().unwrap());
    desk.json(&format!("quorate audit export treasury --out second --since {since}"));
    desk.exits(0, "quorate verify second", "1 approved");
}

#[test]
fn a_restore_takes_an_export_whose_receipt_is_by_a_key_that_is_newer_than_the_backup() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate fleet backup --out backup");
    desk.ok("quorate key generate node.key");
    desk.json("quorate fleet rekey 0 node.pub -k net/fleet/operator.key");
    desk.ok("quorate cluster stop --dir net 0 && cp node.key net/nodes/0/node.key");
    desk.ok("quorate cluster up --dir net");
    desk.json("quorate key revoke carol.pub -k alice.key -k bob.key");
    desk.ok("quorate audit export treasury --out export && quorate cluster down --dir net");
    let _stopper = Stopper(&desk, "restored");
    desk.ok("quorate cluster restore --from backup --dir restored --chain export");
    desk.ok("quorate cluster up --dir restored");
    let live = desk.json(&format!("{UNPINNED} committee show treasury"));
    assert_eq!(live["revoked"], json!([desk.read("carol.pub").trim()]));
}

#[test]
fn a_series_of_exports_with_ends_outlasts_the_retention_of_what_they_hold_and_of_no_more() {
    let desk = treasury(ONE_NODE);
    desk.id("quorate decision open treasury slow");
    // Dates are known only to within some seconds.
    let later = || desk.ok("sleep 10; date -u +%Y-%m-%dT%H:%M:%SZ").trim().to_owned();
    let before = later();
    let quick = desk
        .id("quorate decision open treasury quick --life 20s --approve -k alice.key -k bob.key");
    // The retention dates a decision by the last moment at which it could have opened.
    desk.ok("sleep 20");
    for (until, name) in [(before, "short"), (later(), "whole")] {
        desk.json(&format!("quorate audit export treasury --until {until} --out {name}"));
    }
    desk.json("quorate fleet retention 1s -k net/fleet/operator.key");
    let is_dropped =
        |_| desk.run(&format!("sleep 0.2; quorate decision show treasury {quick}")).0 == 6;
    assert!((0..1200).any(is_dropped), "the retention dropped nothing");
    desk.ok("quorate audit export treasury --after whole --out next");
    desk.exits(3, "quorate audit export treasury --after short --out other", "past the retention");
}

#[test]
fn such_a_series_outlasts_the_retention_of_another_committees_decisions() {
    let (code, said) = export_after_anothers_retention("true");
    assert_eq!(code, 0, "{said}");
}

/// The retention's gap is that of the whole shard.
#[test]
#[should_panic(expected = "open bug M22: ")]
fn so_it_does_if_its_end_has_cut_off_a_decision_that_is_kept() {
    let (code, said) = export_after_anothers_retention("quorate decision open treasury kept -y");
    assert!(!said.contains("past the retention"), "open bug M22: nothing is missing, but {said}");
    assert_eq!(code, 0, "{said}");
}

/// `later` runs after the time at which the first export ends.
fn export_after_anothers_retention(later: &str) -> (i32, String) {
    let desk = treasury("--nodes 1 --shards 1");
    desk.json("quorate committee found vault alice.pub --threshold 1");
    let until = desk.ok("sleep 10; date -u +%Y-%m-%dT%H:%M:%SZ").trim().to_owned();
    let other = desk.id("quorate decision open vault other --life 20s --approve");
    desk.ok(&format!("sleep 10; {later}"));
    desk.json(&format!("quorate audit export treasury --until {until} --out first"));
    desk.json("quorate fleet retention 1s -k net/fleet/operator.key");
    let is_dropped =
        |_| desk.run(&format!("sleep 0.2; quorate decision show vault {other}")).0 == 6;
    assert!((0..1200).any(is_dropped), "the retention dropped nothing");
    desk.run("quorate audit export treasury --after first --out next")
}

#[test]
fn a_decision_that_is_open_for_longer_than_the_retention_breaks_no_series_of_exports() {
    let desk = treasury(ONE_NODE);
    let slow = desk.id("quorate decision open treasury slow");
    let quick = desk
        .id("quorate decision open treasury quick --life 20s --approve -k alice.key -k bob.key");
    let is_dropped =
        |_| desk.run(&format!("sleep 0.2; quorate decision show treasury {quick}")).0 == 6;
    desk.json("quorate audit export treasury --out first");
    desk.json("quorate fleet retention 1s -k net/fleet/operator.key");
    assert!((0..1200).any(is_dropped), "the retention dropped nothing");
    let (code, said) = desk.run("quorate audit export treasury --after first --out second");
    assert!(!said.contains("past the retention"), "{said}");
    assert_eq!(code, 0, "{said}");

    // No export holds how the slow one ends.
    desk.json(&format!("quorate decision approve treasury {slow} -k alice.key -k bob.key"));
    let is_dropped =
        |_| desk.run(&format!("sleep 0.2; quorate decision show treasury {slow}")).0 == 6;
    assert!((0..1200).any(is_dropped), "the retention dropped nothing more");
    let (code, said) = desk.run("quorate audit export treasury --after second --out third");
    assert!(code == 3 && said.contains("past the retention"), "{said}");
}
