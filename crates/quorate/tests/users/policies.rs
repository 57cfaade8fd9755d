//! Policies, stoppers and reasons, from the command line. No gate runs here, so its key votes by hand.

use crate::desk::{Desk, ONE_NODE};
use serde_json::json;

const ALL: &str = "-k a.key -k b.key -k c.key -k bot.key -k risk.key -k gate.key";
const ACME: &str = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed";
/// A machine that has seen no document.
const ELSEWHERE: &str = "QUORATE_HOME=elsewhere QUORATE_CLUSTER=net/cluster.toml";
const PAY: &str = "quorate decision open v0 --pay '20 ETH' --to Acme --rule large -k bot.key";

fn policy(most: &str) -> String {
    format!(
        "chain = 1\nmax_fee = '0.005 ETH'\nlimits = [{{ amount = '500 ETH', per = '24h' }}]\n\
         assets.ETH = {{ decimals = 18 }}\naddresses.Acme = '{ACME}'\ntiers.large = {{ up_to = ['{most}'] }}\n"
    )
}

fn list(more: &str) -> String {
    let person = |who| format!("people.{who} = '{who}.pub'\n");
    let vault = |number| {
        format!(
            "[committees.v{number}]\npolicy = 'policy.toml'\nstoppers = ['risk', 'c']\n{more}\n\
             members = ['a', 'b', 'c', {{ name = 'bot', weight = 0 }}, {{ name = 'risk', weight = 0, may_open = false }}, \
             {{ name = 'gate', weight = 0, may_open = false }}]\nrules.large = '2 of a,b,c; 1 of gate'\nrotation_threshold = 2\n"
        )
    };
    String::from_iter(["a", "b", "c", "bot", "risk", "gate"].map(person))
        + &String::from_iter((0..2).map(vault))
}

/// Two vaults with one policy, founded by a plan.
fn vaults(more: &str) -> Desk {
    let desk = Desk::with_cluster(ONE_NODE, &["a", "b", "c", "bot", "risk", "gate"]);
    desk.write("policy.toml", policy("40 ETH"));
    desk.write("list.toml", list(more));
    desk.exits(0, "quorate plan list.toml --out found.json", "It may pay Acme");
    desk.ok(&format!("quorate sign found.json -y {ALL} && quorate submit found.json"));
    desk
}

fn policy_of(desk: &Desk, vault: &str) -> serde_json::Value {
    desk.json(&format!("quorate committee show {vault}"))["policy"].take()
}

#[test]
fn a_plan_carries_its_policy_and_shows_the_difference_once() {
    let desk = vaults("");
    let before = policy_of(&desk, "v0");
    desk.write("policy.toml", policy("90 ETH"));
    desk.ok("quorate plan list.toml --out edit.json && rm policy.toml");
    let review = desk.ok(&format!("{ELSEWHERE} quorate sign edit.json --review"));
    for words in ["Was: The rule large pays up to 40 ETH", "Now: The rule large pays up to 90 ETH"]
    {
        assert_eq!(review.matches(words).count(), 1, "{review}");
    }
    assert!(!review.contains("It may pay Acme"), "{review}");

    desk.write("altered.json", desk.read("edit.json").replace("90 ETH", "41 ETH"));
    let (code, refusal) = desk.run("quorate sign altered.json -y -k a.key");
    assert!(code != 0 && refusal.contains("that document is not here"), "{refusal}");
    desk.ok("quorate sign edit.json -y -k a.key -k b.key && quorate submit edit.json");
    assert!(before.is_string() && policy_of(&desk, "v0") != before);
    assert_eq!(policy_of(&desk, "v0"), policy_of(&desk, "v1"));
}

#[test]
fn nobody_backs_a_policy_without_its_document() {
    let desk = vaults("");
    let unknown = "7".repeat(64);
    desk.exits(
        2,
        &format!("quorate rotation propose v0 --policy {unknown} -y -k a.key"),
        "that document is not here",
    );
    desk.ok("mkdir documents");
    desk.write("documents/next.toml", policy("90 ETH"));
    let id = desk.id("quorate rotation propose v0 --policy documents/next.toml --approve -k a.key");
    let approve = format!("{ELSEWHERE} quorate rotation approve v0 {id} -y -k b.key");
    desk.exits(2, &approve, "pass --policies FOLDER");
    desk.exits(
        0,
        &format!("{ELSEWHERE} quorate rotation reject v0 {id} -y -k c.key"),
        "cannot be shown",
    );
    let review = desk.exits(0, &format!("{approve} --policies documents"), "is executed");
    assert!(
        review.contains("This is all of the new one") && review.contains("up to 90 ETH"),
        "{review}"
    );
}

#[test]
fn a_revocation_and_a_recovery_need_no_document_and_keep_the_policy() {
    let desk = vaults("");
    let before = policy_of(&desk, "v0");
    assert!(before.is_string());
    desk.ok("rm -r policy.toml home/policies");
    desk.ok("quorate key revoke bot.pub -y -k a.key -k b.key");
    assert_eq!(desk.json("quorate committee show v0")["epoch"], 2);
    assert_eq!(policy_of(&desk, "v0"), before);
    // A file for a recovery lists the new members, and need not know of the policy.
    let seat = |who| format!("[[members]]\nname = '{who}'\nkey = '{who}.pub'\n");
    desk.write(
        "new.toml",
        "threshold = 2\n".to_owned() + &String::from_iter(["a", "b", "c"].map(seat)),
    );
    desk.exits(
        0,
        "quorate rotation propose v1 --file new.toml --approve -y -k a.key -k b.key",
        "is executed",
    );
    assert_eq!(policy_of(&desk, "v1"), before);
    desk.exits(
        0,
        "quorate rotation propose v1 --policy none -y -k a.key",
        "a gate then pays nothing",
    );
}

#[test]
fn an_edit_is_not_proposed_while_a_revocation_waits() {
    let desk = vaults("rotation_delay = '1d'");
    desk.run("quorate rotation propose v0 --revoke bot.pub --approve -y -k a.key -k b.key");
    desk.write("next.toml", policy("90 ETH"));
    desk.exits(
        2,
        "quorate rotation propose v0 --policy next.toml -y -k a.key",
        "waits to revoke a key",
    );
    desk.ok("quorate rotation propose v1 --policy next.toml -y -k a.key");
}

#[test]
fn a_transfer_is_shown_in_words_wherever_it_is_signed() {
    let desk = vaults("");
    desk.exits(0, &format!("{PAY} --reference w-1 -y"), "Pays 20 ETH to Acme.");
    let id = desk.id("quorate decision find v0 w-1");
    desk.exits(0, "quorate inbox -k a.key", "20 ETH to Acme");
    desk.exits(0, &format!("quorate decision approve v0 {id} -y -k a.key"), "Pays 20 ETH to Acme.");
    desk.ok(&format!("quorate decision approve v0 {id} --out vote.json"));
    let review = desk.exits(
        0,
        &format!("{ELSEWHERE} quorate sign vote.json --review"),
        "Pays 20 ETH to Acme.",
    );
    assert!(review.contains("Votes are final."), "{review}");
    desk.exits(
        0,
        &format!("{ELSEWHERE} quorate decision show v0 {id}"),
        &format!("Pays 20 ETH to {ACME}."),
    );

    // A file's own document names nothing unless the epoch has its hash.
    desk.write("altered.json", desk.read("vote.json").replace("Acme", "Mum"));
    let review = desk.ok(&format!("{ELSEWHERE} quorate sign altered.json --review"));
    assert!(review.contains("the address has no name") && !review.contains("Mum"), "{review}");

    let large = desk.id(&PAY.replace("20 ETH", "41 ETH"));
    desk.exits(
        0,
        &format!("quorate decision show v0 {large}"),
        "WARNING: the gate will not pay it",
    );
    desk.exits(2, &format!("{} -y", PAY.replace("Acme", "Nobody")), "no address named Nobody");
    let twice =
        format!(r#"'{{"type":"transfer/1","amount":"1 ETH","amount":"9 ETH","to":"{ACME}"}}'"#);
    desk.exits(
        2,
        &format!("quorate decision open v0 {twice} --rule large -y -k bot.key"),
        "the transfer is malformed",
    );
}

#[test]
fn a_retry_does_not_reopen_a_stopped_payment() {
    let desk = vaults("");
    let id = desk.id(&format!("{PAY} --reference w-1"));
    desk.ok(&format!("quorate decision approve v0 {id} -y -k a.key -k c.key"));
    desk.exits(2, "quorate decision stop v0 --reference w-1 -y -k a.key", "its stoppers: risk, c");
    desk.exits(3, &format!("quorate decision withdraw v0 {id} -y -k c.key"), "");
    desk.exits(0, "quorate decision stop v0 --reference w-1 -y -k c.key", "is withdrawn");
    desk.exits(8, &format!("{PAY} --reference w-1 -y"), "c stopped it");
    let late = "quorate decision stop v0 -y -k risk.key --reference";
    desk.exits(3, &format!("{late} w-1"), "c has already stopped it, so it keeps its reference");
    let withdrawn = desk.id(&format!("{PAY} --reference w-0"));
    desk.ok(&format!("quorate decision withdraw v0 {withdrawn} -y -k bot.key"));
    desk.exits(3, &format!("{late} w-0"), "its opener withdrew it, so its reference can be used");
    desk.exits(3, &format!("{} --reference w-1 -y", PAY.replace("20 ETH", "2 ETH")), "reference");
    desk.exits(3, &format!("quorate decision approve v0 {id} -y -k gate.key"), "withdrawn");
    desk.exits(0, "quorate decision list v0 --all", "stopped");
    assert_eq!(desk.json("quorate decision find v0 w-1")["stopped_by"], "c");

    let second = desk.id(&format!("{PAY} --reference w-2"));
    desk.ok(&format!("quorate decision stop v0 {second} --out stop.json"));
    desk.exits(0, "quorate sign stop.json -y -k risk.key", "STOP a decision of v0");
    desk.exits(0, "quorate submit stop.json", "is withdrawn");
    desk.ok("quorate audit export v0 --out audit.jsonl && quorate verify audit.jsonl");

    let paid = desk.id(&format!("{PAY} --reference w-3"));
    desk.ok(&format!("quorate decision approve v0 {paid} -y -k a.key -k b.key -k gate.key"));
    desk.exits(3, "quorate decision stop v0 --reference w-3 -y -k risk.key", "it is NOT stopped");
}

#[test]
fn a_signers_program_says_why_it_rejects() {
    let desk = vaults("");
    desk.write("serve", "while read -r line; do echo \"$(echo $line | grep -o '[0-9a-f]\\{80\\}' | head -1) reject $1\"; done");
    let long = "x".repeat(280);
    let programs = [
        ("-- echo reject over the limit".into(), "over the limit"),
        (format!("--long-lived -- sh serve {long}"), &long),
    ];
    for (nth, (program, reason)) in programs.into_iter().enumerate() {
        desk.id(&format!("{PAY} --reference w-{nth}"));
        desk.ok(&format!("quorate signer -k gate.key --once {program}"));
        let decision = desk.json(&format!("quorate decision find v0 w-{nth}"));
        assert_eq!(
            (&decision["outcome"], &decision["reasons"]["gate"]),
            (&json!("rejected"), &json!(reason))
        );
    }
}

#[test]
fn a_trace_gives_each_step_with_its_reason() {
    let desk = vaults("");
    let id = desk.id(&format!("{PAY} --reference w-1"));
    let reject = format!("quorate decision reject v0 {id}");
    desk.exits(2, &format!("{reject} --reason {} -y -k b.key", "x".repeat(281)), "280");
    desk.ok(&format!("{reject} --reason 'new address\u{202e}' --out no.json"));
    desk.exits(0, "quorate sign no.json -y -k b.key", r#""new address\u{202e}""#);
    desk.write("altered.json", desk.read("no.json").replace("new address", "all is well"));
    desk.exits(7, "quorate submit altered.json", "altered");
    desk.ok(&format!("quorate submit no.json && quorate decision approve v0 {id} -y -k a.key"));
    desk.exits(0, &format!("quorate decision show v0 {id}"), r#"b: "new address\u{202e}""#);
    desk.exits(0, "quorate decision trace v0 w-1", "waits for 1 more of c; and for 1 more of gate");

    desk.ok("quorate decision stop v0 --reference w-1 -y -k risk.key");
    let trace = desk.json("quorate decision trace v0 w-1");
    let steps = trace["steps"].as_array().unwrap();
    let told = Vec::from_iter(steps.iter().map(|it| json!([it["by"], it["deed"], it["reason"]])));
    let expected = json!([
        ["bot", "opened", null],
        ["b", "rejected", "new address\u{202e}"],
        ["a", "approved", null],
        ["risk", "stopped", null]
    ]);
    assert_eq!(json!(told), expected);
    assert!(steps.iter().all(|it| it["at_ms"].is_u64()));
    assert_eq!(trace["payment"]["words"], "20 ETH to Acme");
}

#[test]
fn a_review_names_no_payee_that_the_live_policy_names_otherwise() {
    let desk = vaults("");
    let id = desk.id(&format!("{PAY} --reference w-1"));
    let approve = format!("quorate decision approve v0 {id}");
    desk.ok(&format!("{approve} --out early.json"));
    let enact = |text: String| {
        desk.write("next.toml", text);
        desk.ok("quorate rotation propose v0 --policy next.toml --approve -y -k a.key -k b.key");
    };
    let screens = |words: &str| {
        desk.ok(&format!("rm -f vote.json && {approve} --out vote.json"));
        for command in [
            "quorate inbox -k a.key".to_owned(),
            format!("quorate decision show v0 {id}"),
            "quorate decision trace v0 w-1".into(),
            "quorate sign early.json --review".into(),
            format!("{ELSEWHERE} quorate sign vote.json --review"),
        ] {
            let said = desk.exits(0, &command, words);
            assert!(said.contains("WARNING") && !said.contains("Pays 20 ETH to Acme"), "{said}");
        }
    };
    enact(policy("40 ETH").replace("Acme", "Globex"));
    screens("it read as 20 ETH to Acme when it opened, and the live policy calls it otherwise");
    // The file's live epoch is unsigned, so its carrier could have chosen that name.
    let review = desk.ok(&format!("{ELSEWHERE} quorate sign vote.json --review"));
    assert!(!review.contains("Globex"), "{review}");
    enact(policy("40 ETH").replace(ACME, &format!("0x{}", "b".repeat(40))));
    screens("the live policy refuses it");

    enact(policy("10 ETH"));
    let review = desk.exits(0, &format!("{approve} -y -k a.key"), "Pays 20 ETH to Acme.");
    assert!(
        review.contains("the live policy refuses it") && !review.contains("10 ETH"),
        "{review}"
    );
    // A machine that has only the old document cannot tell what the address is called now.
    let show = format!("{ELSEWHERE} quorate decision show v0 {id} --policies .");
    desk.ok("rm next.toml");
    desk.exits(0, &show, &format!("Pays 20 ETH to {ACME}."));
}

#[test]
fn a_rotation_that_drops_the_gate_is_refused_unless_it_revokes() {
    let desk = vaults("");
    desk.write("list.toml", list("").replace("2 of a,b,c; 1 of gate", "1 of gate; 3 of a,b,c"));
    desk.exits(2, "quorate plan list.toml --out drop.json", "must be the gate alone");
    let drop = "quorate rotation propose v0 --rule 'large=1 of gate; 3 of a,b,c' --approve -y -k a.key -k b.key";
    desk.exits(2, drop, "must be the gate alone");
    desk.exits(2, &format!("{ELSEWHERE} {drop}"), "no longer ends with gate");
    let drop = drop.replace("1 of gate; ", "");
    let said = desk.exits(0, &format!("{ELSEWHERE} {drop} --revoke gate.pub"), "is executed");
    assert!(said.contains("WARNING: the gate may refuse transfers"), "{said}");
    desk.exits(0, &format!("{PAY} -y --reference w-1"), "its rule does not end with the gate");
}

/// The rule `notes` is no tier, and ends with `c` alone, whom the tier lists as an opener.
#[test]
fn a_rotation_that_leaves_the_gate_in_every_tier_waits_for_no_document() {
    let desk = vaults("rules.notes = '1 of c'");
    desk.write("next.toml", policy("40 ETH").replace("] }\n", "], openers = ['bot', 'c'] }\n"));
    let propose =
        |vault| format!("quorate rotation propose {vault} --approve -y -k a.key -k b.key");
    let (v0, v1) = (propose("v0"), propose("v1"));
    desk.ok(&format!("{v0} --policy next.toml"));
    let removal = "--remove c --rule 'notes=1 of b' --rule 'large=2 of a,b; 1 of gate'";
    desk.exits(0, &format!("{v0} {removal}"), "lists c, who is not a member");

    desk.exits(0, &format!("{ELSEWHERE} QUORATE_POLICIES=gone {v1} --remove bot"), "is executed");
    desk.exits(2, &format!("{ELSEWHERE} {v1} {removal}"), "no longer ends with c");
    desk.ok(&format!("quorate key generate g.key && {v1} --guardian g.pub -k g.key"));
    let recovery =
        format!("{ELSEWHERE} quorate rotation propose v1 {removal} --approve -y -k g.key");
    desk.exits(0, &recovery, "WARNING: the gate may refuse transfers");
}

#[test]
fn a_review_warns_of_a_tier_whose_opener_leaves_and_of_an_open_that_the_policy_refuses() {
    let desk = vaults("");
    desk.write("next.toml", policy("40 ETH").replace("] }\n", "], openers = ['bot'] }\n"));
    let propose = "quorate rotation propose v0 --approve -y -k a.key -k b.key";
    desk.ok(&format!("{propose} --policy next.toml"));
    desk.exits(0, &format!("{} -y", PAY.replace("20 ETH", "41 ETH")), "pays at most 40 ETH");
    desk.exits(0, &format!("{propose} --remove bot"), "lists bot, who is not a member");
}

#[test]
fn no_screen_tells_to_open_a_held_transfer_again() {
    let desk = vaults("");
    let id = desk.id(&format!("{PAY} --reference w-1"));
    desk.ok(&format!("quorate decision approve v0 {id} -y -k a.key -k c.key -k gate.key"));
    desk.ok("quorate rotation propose v0 --revoke bot.pub --approve -y -k a.key -k b.key");
    desk.ok("quorate audit export v0 --out audit.jsonl");
    for command in
        ["decision trace v0 w-1", &format!("decision show v0 {id}"), "verify audit.jsonl"]
    {
        let (_, said) = desk.run(&format!("quorate {command}"));
        let is_safe =
            said.contains("`quorate payment` verifies") && !said.contains("new reference");
        assert!(is_safe, "{command}: {said}");
    }
    // The reply to an open does not say whether its committee is a vault.
    let (_, said) = desk.run(&format!("{} --reference w-1 -y", PAY.replace("bot.key", "a.key")));
    assert!(!said.contains("new reference"), "{said}");
}

#[test]
fn a_review_warns_when_the_tiers_come_to_end_with_another_than_the_gate() {
    let desk = vaults("rules.other = '1 of gate'");
    let propose =
        |vault| format!("quorate rotation propose {vault} --approve -y -k a.key -k b.key");
    let (v0, v1) = (propose("v0"), propose("v1") + " --rotation-threshold 2");
    let swap = "--rule 'large=2 of a,b,c; 1 of bot'";
    desk.exits(0, &format!("{v0} {swap}"), "every tier ends with bot, who was not the gate");

    let readd = format!("{v1} --rule 'large=2 of a,b,c'");
    for (machine, words) in [("", "must be the gate alone"), (ELSEWHERE, "large may be a tier")] {
        desk.ok(&format!("{v1} --remove-rule large"));
        desk.exits(0, &format!("{machine} {readd}"), words);
    }
    desk.ok(&format!("{v1} --remove-rule large"));
    let said = desk.exits(0, &format!("{v1} --rule 'large=2 of a,b,c; 1 of gate'"), "is executed");
    assert!(!said.contains("Policy:"), "{said}");

    let person = list("").replace("committees.v", "committees.w").replace("1 of gate", "1 of risk");
    desk.write("person.toml", person.replace(", may_open = false", ""));
    let plan = "quorate plan person.toml --out person.json";
    desk.exits(0, plan, "every tier ends with risk, who may also open or rotate");
}

#[test]
fn an_open_says_what_it_pays_offline_and_warns_an_opener_whom_its_tier_refuses() {
    let desk = vaults("");
    desk.write("next.toml", policy("40 ETH").replace("] }\n", "], openers = ['bot'] }\n"));
    desk.ok("quorate rotation propose v0 --approve -y -k a.key -k b.key --policy next.toml");
    desk.ok(&format!("{PAY} --reference w-1 --out open.json"));
    let review = "QUORATE_HOME=offline quorate sign open.json --review";
    desk.exits(0, review, &format!("Pays 20 ETH to {ACME}."));

    let open = format!("{} --reference w-2 -y", PAY.replace("bot.key", "a.key"));
    desk.exits(0, &open, "WARNING: the gate will not pay it");
}

#[test]
#[should_panic(expected = "open bug Z19: ")]
fn such_an_opener_is_also_warned_as_he_signs_a_file() {
    const WARNING: &str = "WARNING: the gate will not pay it";
    let desk = vaults("");
    desk.write("next.toml", policy("40 ETH").replace("] }\n", "], openers = ['bot'] }\n"));
    desk.ok("quorate rotation propose v0 --approve -y -k a.key -k b.key --policy next.toml");
    desk.ok(&format!("{} --reference w-1 --out open.json", PAY.replace(" -k bot.key", "")));
    let said = desk.ok("quorate sign open.json -y -k a.key");
    assert!(said.contains(WARNING), "open bug Z19: it says only {said}");
}
