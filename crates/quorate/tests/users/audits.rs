//! What an auditor can learn from an export, and what not.

use crate::desk::{Desk, ONE_NODE, treasury};
use serde_json::{Value, json};

fn time(ms: i64) -> String {
    jiff::Timestamp::from_millisecond(ms).unwrap().to_string()
}

#[test]
fn an_export_is_never_verified_as_complete() {
    let desk = treasury(ONE_NODE);
    for payload in ["honest", "hidden"] {
        desk.json(&format!(
            "quorate decision open treasury {payload} --approve -k alice.key -k bob.key"
        ));
    }
    desk.json("quorate audit export treasury --out audit.jsonl");
    let whole = desk.read("audit.jsonl");
    let kept = whole.lines().filter(|line| !line.contains(&hex::encode("hidden")));
    let mut lines: Vec<Value> = kept.map(|line| line.parse().unwrap()).collect();
    let count = lines.len() - 1;
    lines[count]["end"]["lines"] = count.into();
    desk.write("cut.jsonl", String::from_iter(lines.iter().map(|it| format!("{it}\n"))));

    let verdict = desk.exits(0, "quorate verify cut.jsonl", "1 approved");
    let about_completeness = Vec::from_iter(verdict.lines().filter(|it| it.contains("complete")));
    assert!(matches!(about_completeness[..], [line] if line.contains("NOT VERIFIED")), "{verdict}");
    assert_eq!(
        desk.json("quorate verify cut.jsonl")["committees"][0]["completeness_verified"],
        false
    );
}

#[test]
fn an_export_shows_offline_who_could_sign_at_a_time() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate rotation propose treasury --remove carol --approve -k alice.key -k bob.key");
    desk.json("quorate audit export treasury --out audit.jsonl");
    desk.ok("quorate cluster down --dir net");
    let rotated_ms = desk.json("quorate verify audit.jsonl")["committees"][0]["activated_ms"][1]
        .as_i64()
        .unwrap();
    let at = |ms| format!("quorate verify audit.jsonl --at {}", time(ms));
    assert!(desk.exits(0, &at(rotated_ms - 1), "epoch 1 was live:").contains("carol"));
    assert!(!desk.exits(0, &at(rotated_ms), "epoch 2 was live, unless").contains("carol"));
    desk.exits(4, &at(1), "founded later");

    let moved =
        desk.read("audit.jsonl").replace(&rotated_ms.to_string(), &(rotated_ms + 1).to_string());
    desk.write("audit.jsonl", moved);
    desk.exits(7, &at(rotated_ms), "receipt");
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
    assert_eq!([epoch_at(submit_by_ms - 90_000_000), epoch_at(deadline_ms)], [json!(1), json!(3)]);
    desk.exits(6, &at(submit_by_ms), "one of epochs 1 to 3");
}
