//! Nothing can be cut out of an export, since the nodes sign the list of its decisions.

use crate::desk::{Desk, ONE_NODE, treasury};
use serde_json::{Value, json};

const UNKNOWN: i32 = 6;
const FALSE: i32 = 7;

fn lines(desk: &Desk, file: &str) -> Vec<Value> {
    desk.read(file).lines().map(|line| line.parse().unwrap()).collect()
}

fn is_hidden(line: &Value) -> bool {
    line["open"]["body"]["payload"] == hex::encode("hidden")
}

/// Writes `lines` with a count that fits them.
fn forge(desk: &Desk, mut lines: Vec<Value>) -> &'static str {
    let count = lines.len() - 1;
    lines[count]["end"]["lines"] = count.into();
    desk.write("forged.jsonl", String::from_iter(lines.iter().map(|it| format!("{it}\n"))));
    "quorate verify forged.jsonl"
}

/// Returns the id of `hidden`. `early.jsonl` was made while that was still open.
fn two_approvals() -> (Desk, String) {
    let desk = treasury(ONE_NODE);
    desk.json(
        "quorate decision open treasury honest --reference a --approve -k alice.key -k bob.key",
    );
    let id = desk.id("quorate decision open treasury hidden --reference b --approve");
    desk.json("quorate audit export treasury --out early.jsonl");
    desk.json(&format!("quorate decision approve treasury {id} -p bob"));
    desk.json("quorate audit export treasury --out audit.jsonl");
    (desk, id)
}

#[test]
fn an_export_from_which_an_approval_was_cut_does_not_verify() {
    let (desk, id) = two_approvals();
    let verdict = desk.exits(0, "quorate verify audit.jsonl", "2 approved");
    assert!(verdict.contains("verified from the founding until"), "{verdict}");
    let found = desk.json("quorate verify audit.jsonl");
    assert_eq!(found["committees"][0]["completeness_verified"], true);
    let whole = lines(&desk, "audit.jsonl");
    desk.ok(forge(&desk, whole.clone()));

    let cut = Vec::from_iter(whole.iter().filter(|it| !is_hidden(it)).cloned());
    desk.exits(FALSE, forge(&desk, cut.clone()), "was cut out");
    desk.exits(FALSE, "quorate verify forged.jsonl --allow-unlisted", "was cut out");

    let is_listed = |line: &Value| line["listing"].to_string().contains(&id);
    let mut edited = cut.clone();
    for line in edited.iter_mut().filter(|it| is_listed(it)) {
        line["listing"]["decisions"].as_array_mut().unwrap().retain(|it| it["id"] != id);
    }
    desk.exits(FALSE, forge(&desk, edited), "is not valid");
    let without_its_page = Vec::from_iter(cut.iter().filter(|it| !is_listed(it)).cloned());
    desk.exits(FALSE, forge(&desk, without_its_page), "a page of the signed list was cut out");

    let in_its_place = |other: Value| {
        let swap = |it: &Value| if is_hidden(it) { other.clone() } else { it.clone() };
        forge(&desk, whole.iter().map(swap).collect())
    };
    let while_open = lines(&desk, "early.jsonl").into_iter().find(is_hidden).unwrap();
    desk.exits(FALSE, in_its_place(while_open), "cut out or replaced");
    let url = desk.cluster().node(0).unwrap().http;
    let view = desk.ok(&format!("curl -s {url}/v1/committees/treasury/decisions/{id}"));
    let unproven = json!({"unproven": view.parse::<Value>().unwrap()});
    desk.exits(UNKNOWN, in_its_place(unproven), "no signed gap");
}

#[test]
fn a_true_list_of_another_time_or_committee_covers_no_cut() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate committee found vault alice.pub --threshold 1");
    desk.json("quorate audit export treasury --out before.jsonl");
    // The export's period must end after the earlier list was signed.
    desk.ok("sleep 0.1");
    desk.json(
        "quorate decision open treasury hidden --reference b --approve -k alice.key -k bob.key",
    );
    desk.json("quorate audit export treasury --out audit.jsonl");
    desk.json("quorate audit export treasury --since 2999-01-01 --out late.jsonl");
    desk.json("quorate audit export vault --out vault.jsonl");
    let is_listing = |line: &Value| line.get("listing").is_some();
    for (other, saying) in [
        ("before.jsonl", "a period that its signed list does not cover"),
        ("late.jsonl", "a period that its signed list does not cover"),
        ("vault.jsonl", "another committee"),
    ] {
        let mut forged = lines(&desk, "audit.jsonl");
        forged.retain(|it| !is_hidden(it) && !is_listing(it));
        let end = forged.pop();
        forged.extend(lines(&desk, other).into_iter().filter(is_listing).chain(end));
        desk.exits(FALSE, forge(&desk, forged), saying);
    }
}

/// What an earlier release exported has no list either, and `formats.rs` gives such files the same verdict.
#[test]
fn an_export_without_its_list_passes_only_if_the_auditor_allows_that() {
    let (desk, _) = two_approvals();
    let mut stripped = lines(&desk, "audit.jsonl");
    stripped.retain(|it| !is_hidden(it) && it.get("listing").is_none());
    let verify = forge(&desk, stripped);
    let verdict = desk.exits(UNKNOWN, &format!("{verify} --csv rows.csv"), "may have been cut out");
    assert!(verdict.contains("1 approved") && !desk.path("rows.csv").exists(), "{verdict}");
    desk.exits(0, &format!("{verify} --allow-unlisted"), "NOT VERIFIED: it has no signed list");
    let found = desk.json(&format!("{verify} --allow-unlisted"));
    assert_eq!(found["committees"][0]["completeness_verified"], false);
}

/// The relay stands in for a retention that drops, amid the export, a decision whose date was ahead of its gap.
#[test]
fn no_export_is_written_that_lacks_a_listed_decision_with_no_signed_gap_for_it() {
    use quorate_api::Wire;
    use quorate_api::pb::{self, reply::Kind, response::Answer};
    let drop_all = |response: &mut pb::Response| {
        let Some(Answer::Reply(reply)) = &mut response.answer else { return };
        match &mut reply.kind {
            Some(Kind::Outcomes(page)) => page.endings.clear(),
            Some(Kind::Certificate(_) | Kind::Decision(_)) => {
                let refusal = quorate_protocol::Refusal::PastRetention;
                response.answer = Some(Answer::Refused(refusal.to_wire()))
            }
            _ => {}
        }
    };
    let (desk, _) = two_approvals();
    let _relay = crate::new_values::serve_relay(&desk, "relayed.toml", |_| true, drop_all);
    let export = "quorate audit export treasury --out cut.jsonl -c relayed.toml";
    desk.exits(UNKNOWN, export, "was dropped meanwhile");
    assert!(!desk.path("cut.jsonl").exists());
}
