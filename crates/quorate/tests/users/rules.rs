//! Named rules, from the command line.

use crate::desk::{Desk, ONE_NODE, Running};
use serde_json::{Value, json};

const PEOPLE: &str = "-k a.key -k b.key -k c.key -k d.key";

fn vault() -> Desk {
    let desk = Desk::with_cluster(ONE_NODE, &["a", "b", "c", "d", "bot"]);
    let seat = |who| format!("[[members]]\nname = '{who}'\nkey = '{who}.pub'\n");
    let rules = "small = '1 of bot'\nlarge = '1 of bot; 1 of A, b except opener; 1 of c,d'";
    let seats = String::from_iter(["a", "b", "c", "d", "bot"].map(seat));
    desk.write("vault.toml", format!("{seats}weight = 0\nmay_open = false\n[rules]\n{rules}"));
    desk.json(&format!("quorate committee found vault --file vault.toml {PEOPLE} -k bot.key"));
    desk
}

#[test]
fn a_signer_without_weight_and_the_executor_are_told_the_rule() {
    let desk = vault();
    let open = "quorate decision open vault pay -k a.key --yes";
    desk.exits(3, open, "one of its rules: large, small");
    desk.exits(3, &format!("{open} --reference w --rule huge"), "one of its rules");
    desk.exits(3, &format!("{open} --rule large --approve"), "its rule gives its opener no vote");
    let policy = "sh -c 'cat >> seen; echo approve'";
    let mut signer =
        Running::start(&desk, &format!("quorate signer -k bot.key --json -- {policy}"));
    let ids = ["small", "large"].map(|rule| {
        let id = desk.id(&format!("quorate decision open vault pay --rule {rule} -k a.key"));
        assert_eq!(signer.next()["id"], id);
        id
    });
    let large = format!("vault {}", ids[1]);
    desk.exits(0, &format!("quorate decision approve {large} -k c.key -k d.key --yes"), "2 of 3");
    desk.exits(0, &format!("quorate decision show {large}"), "1 more of b\n");
    let clauses = desk.json(&format!("quorate decision show {large}"))["clauses"].take();
    assert_eq!(
        clauses[2],
        json!({"need": 1, "approved": ["c", "d"], "rejected": [], "waiting": []})
    );
    desk.ok(&format!("quorate decision approve {large} --out vote.json"));
    desk.exits(
        0,
        "quorate sign vote.json -k b.key --yes",
        "large: 1 of bot; 1 of a,b except opener",
    );
    desk.exits(0, "quorate submit vote.json", "is approved");

    desk.ok("quorate executor --committee vault --state state --once --from-start -- tee -a paid");
    for file in ["seen", "paid"] {
        let rule = |line: &str| line.parse::<Value>().unwrap()["rule"].take();
        assert_eq!(Vec::from_iter(desk.read(file).lines().map(rule)), ["small", "large"]);
    }
    desk.ok("quorate audit export vault --out audit.jsonl");
    desk.exits(0, "quorate verify audit.jsonl", "2 approved");
}

#[test]
fn a_rotation_shows_its_rules_and_takes_no_unsafe_threshold_by_default() {
    let desk = vault();
    let propose = format!("quorate rotation propose vault --approve {PEOPLE} --yes");
    desk.exits(2, &format!("{propose} --remove d"), "no rotation threshold is safe");
    desk.exits(2, &format!("{propose} --remove b"), "a clause of the rule large");
    desk.exits(2, &format!("{propose} --threshold 2"), "has no threshold");
    let review = desk.ok(&format!("{propose} --remove d --rotation-threshold 2"));
    for words in ["-d in clause 3", "one clause can rotate another away", "is executed"] {
        assert!(review.contains(words), "{words} is not in {review}");
    }
    let plain = "--remove-rule small --remove-rule large --remove bot -k a.key -k b.key";
    let plain = format!("quorate rotation propose vault --approve --yes {plain}");
    desk.exits(2, &plain, "threshold 0 must be");
    desk.exits(0, &format!("{plain} --threshold 2"), "is executed");
    let fleet = "quorate rotation propose fleet --rule 'r=1 of operator' -k net/fleet/operator.key";
    desk.exits(2, fleet, "can have no rules");
}
