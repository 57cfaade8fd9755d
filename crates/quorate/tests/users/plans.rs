//! `quorate plan`: many committees, and one signature from each person.

use crate::desk::{Desk, ONE_NODE};
use quorate_client::plan::Plan;
use quorate_client::{Client, ClusterFile, Options};
use quorate_crypto::{Algorithm, SecretKey};
use quorate_protocol::{Endorsement, Failure, Refusal, Request};
use serde_json::{Value, json};

const PEOPLE: [&str; 7] = ["a", "b", "c", "d", "e", "heir", "bot"];
const VAULTS: usize = 12;

/// `third` sits in every vault. The odd ones have a rule, and every third has `e` too.
fn write_list(desk: &Desk, third: &str, edit: impl Fn(String) -> String) {
    let people = String::from_iter(PEOPLE.map(|who| format!("{who} = '{who}.pub'\r\n")));
    let vault = |number: usize| {
        let quorum = ["threshold = 2", "rules.pay = '1 of Finance; 1 of audit'"][number % 2];
        let more = if number.is_multiple_of(3) { "'e', " } else { "" };
        let members = format!("['finance', 'audit', {more}{{ name = 'bot', weight = 0 }}]");
        format!("[committees.v{number:02}]\nmembers = {members}\n{quorum}\n")
    };
    let (groups, vaults) =
        (format!("finance = ['a', 'b']\naudit = ['{third}', 'd']"), (0..VAULTS).map(vault));
    let list =
        format!("\u{feff}[people]\n{people}[groups]\n{groups}\n{}", String::from_iter(vaults));
    desk.write("list.toml", edit(list));
}

fn sign(desk: &Desk, file: &str, signers: &str) {
    desk.ok(&format!(
        "for who in {signers}; do quorate sign {file} -k $who.key --yes || exit; done"
    ));
}

fn founded() -> Desk {
    let desk = Desk::with_cluster(ONE_NODE, &PEOPLE);
    write_list(&desk, "c", |list| list);
    desk.exits(0, "quorate plan list.toml --out found.json", "12 committees to change");
    sign(&desk, "found.json", "a b c d bot");
    desk.exits(10, "quorate submit found.json", "needs some or all of e (4): v00, v03, v06, v09");
    desk.exits(0, "echo y | quorate sign found.json -k e.key", "Sign for 4 committees?");
    desk.exits(0, "quorate submit found.json", "founded (12)");
    desk
}

fn read_plan(desk: &Desk, file: &str) -> Plan {
    Plan::from_json(&desk.read(file)).unwrap().unwrap()
}

#[test]
fn a_leaver_is_replaced_everywhere_and_a_stale_vault_or_an_altered_path_fails_alone() {
    let desk = founded();
    desk.exits(0, "quorate plan list.toml", "0 committees to change, and 12 as listed");
    write_list(&desk, "heir", |list| list.replacen("threshold = 2", "threshold = 1", 1));
    desk.ok("quorate plan list.toml --out swap.json --away a; cp swap.json copy.json");
    let review = desk.exits(9, "echo n | quorate sign swap.json -k d.key", "ROTATE 6 committees");
    let (usual, exception) =
        review.split_once("EXCEPTION: ROTATE 1 committee\n  v00\n").expect(&review);
    assert!(usual.contains("-c, +heir in clause 2") && !usual.contains("threshold"), "{review}");
    assert!(
        exception.contains("2 -> 1") && exception.contains("one key can approve alone"),
        "{review}"
    );

    sign(&desk, "swap.json", "b c d");
    sign(&desk, "copy.json", "heir");
    desk.write("copy.json", format!("{:#}", desk.read("copy.json").parse::<Value>().unwrap()));
    desk.json("quorate rotation propose v07 --drill --approve -k a.key -k b.key -k d.key");
    let mut plan = read_plan(&desk, "swap.json");
    plan.merge(&desk.read("copy.json")).unwrap();
    let mut requests = Vec::from_iter(plan.requests().into_iter().take(3).map(Result::unwrap));
    let Request::Enact(approved) = &mut requests[1] else { panic!("it is a rotation") };
    let mut signature = approved.approvals[0].signature.as_bytes().to_vec();
    *signature.last_mut().unwrap() ^= 1;
    approved.approvals[0].signature = signature[..].try_into().unwrap();
    let answers = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
        let client = Client::new(&file, Options::default()).unwrap();
        futures_util::future::join_all(requests.into_iter().map(|it| client.call(it))).await
    });
    let failures = Vec::from_iter(answers.into_iter().map(|it| it.answer.err()));
    assert_eq!(failures, [None, Some(Failure::Refused(Refusal::BadSignature)), None]);

    let said = desk.exits(10, "quorate submit swap.json copy.json", "executed (11)");
    assert!(said.contains("stale: names epoch 1, the committee is at 2 (1): v07"), "{said}");
    desk.exits(0, "quorate plan list.toml", "1 committee to change");
    desk.ok("quorate committee history v01 --out chain.json; quorate cluster down --dir net");
    desk.exits(0, "QUORATE_HOME=new quorate verify chain.json -c net/cluster.toml", "2 epochs");
}

#[test]
fn a_signature_fits_no_other_plan_and_a_plan_hides_nothing() {
    let desk = founded();
    desk.exits(2, "quorate sign found.json -k heir.key --yes", "no say");
    desk.write(
        "forged.json",
        desk.read("found.json").replacen("\"threshold\":2", "\"threshold\":1", 1),
    );
    desk.exits(7, "quorate submit forged.json", "is not for this plan");
    desk.exits(7, "quorate submit found.json forged.json", "no copy of the same plan");

    desk.json("quorate committee found other c.pub --threshold 1 -k c.key");
    write_list(&desk, "heir", |list| list);
    desk.exits(
        0,
        "quorate plan list.toml --out swap.json",
        "c's key stays in committees that are not listed: other",
    );
    let plan: Value = desk.read("swap.json").parse().unwrap();
    for (place, value) in [
        ("/plan/0/rotate/parent/config/threshold", json!(3)),
        ("/plan/0/rotate/proposal/terms/nonce", json!(hex::encode("accuses:12345678"))),
        ("/plan/1", plan["plan"][0].clone()),
    ] {
        let mut altered = plan.clone();
        *altered.pointer_mut(place).unwrap() = value;
        desk.write("altered.json", altered.to_string());
        desk.exits(7, "quorate sign altered.json -k a.key --yes", "the plan for v00 was altered");
    }
    for (from, to, why) in [
        ("'e', ", "'eve', ", "eve has no `key`"),
        ("'e', ", "'a', ", "two members or guardians are named a"),
        ("threshold = 2", "", "either `threshold` or `rules`"),
    ] {
        write_list(&desk, "c", |list| list.replacen(from, to, 1));
        desk.exits(10, "quorate plan list.toml", why);
    }
    write_list(&desk, "c", |list| list.replace("v01", "V00"));
    desk.exits(2, "quorate plan list.toml", "v00 is listed twice");
}

#[test]
fn one_plan_thaws_every_vault_but_only_if_it_settles_the_theft() {
    let desk = founded();
    desk.ok("quorate key revoke c.pub --freeze --out reports.json");
    sign(&desk, "reports.json", "a b d");
    desk.ok("quorate submit reports.json");
    desk.exits(3, "quorate plan list.toml --unfreeze", "reports that stand");
    write_list(&desk, "heir", |list| list);
    desk.exits(2, "quorate plan list.toml --unfreeze", "If it was stolen, revoke it");
    desk.exits(
        0,
        "quorate plan list.toml --unfreeze --revoke c.pub --out thaw.json",
        "revoke c's key",
    );
    sign(&desk, "thaw.json", "a b d heir");
    desk.exits(0, "quorate submit thaw.json", "executed (12)");

    desk.json("quorate decision open v01 pay --rule pay --approve -k a.key -k heir.key");
    let payer = "QUORATE_HOME=payer QUORATE_CLUSTER=net/cluster.toml quorate";
    let pay =
        format!("{payer} executor --committee v01 --state state --once --from-start -- tee paid");
    desk.exits(2, &pay, "genesis");
    desk.exits(2, &format!("{payer} committee pin thaw.json"), "founds no committee");
    desk.exits(
        0,
        &format!("{payer} committee pin found.json --signed-by a.pub"),
        "pinned 12 committees",
    );
    desk.ok(&pay);
    assert_eq!(desk.read("paid").lines().count(), 1);
}

#[test]
fn a_passkey_and_a_wallet_each_sign_once_and_a_time_lock_still_waits() {
    let desk = Desk::with_cluster(ONE_NODE, &PEOPLE);
    let keys = [Algorithm::Passkey, Algorithm::Ethereum]
        .map(|it| SecretKey::from_bytes(it, &[7; 32]).unwrap());
    for (third, file, state) in
        [("c", "found.json", "founded (12)"), ("heir", "swap.json", "waiting (6)")]
    {
        write_list(&desk, third, |list| {
            let [a, b] = keys.each_ref().map(|it| it.public_key().to_string());
            let list = list.replace("a.pub", &a).replace("b.pub", &b);
            list.replace("threshold = 2", "threshold = 2\nrotation_delay = '1d'")
        });
        desk.ok(&format!("quorate plan list.toml --out {file}"));
        let mut plan = read_plan(&desk, file);
        for key in &keys {
            plan.add(Endorsement::new(key, &plan.message(&key.public_key()).unwrap())).unwrap();
        }
        desk.write(file, plan.to_json());
        sign(&desk, file, &format!("{third} d e {}", if third == "c" { "bot" } else { "" }));
        desk.exits(0, &format!("quorate submit {file}"), state);
    }
}

#[test]
fn a_new_vault_that_is_unlike_the_rest_is_an_exception() {
    let desk = Desk::with_cluster(ONE_NODE, &PEOPLE);
    let people = String::from_iter(PEOPLE.map(|who| format!("people.{who} = '{who}.pub'\n")));
    let review = |usual: &str, odd: &str| {
        let vault = |number| {
            let layout = if number == 5 { odd } else { usual };
            let layout = layout.replace("CLIENT", ["e", "heir", "bot"][number % 3]);
            format!("committees.v{number:02} = {{ members = ['a', 'b', 'c', {layout} }}\n")
        };
        desk.write("list.toml", people.clone() + &String::from_iter((0..VAULTS).map(vault)));
        let review = desk.ok("quorate plan list.toml");
        assert!(review.contains("EXCEPTION: FOUND 1 committee\n  v05"), "{review}");
        review
    };
    let alike = review("'d'], threshold = 3", "'e'], threshold = 3");
    assert_eq!(alike.matches("3 of 4: a, b, c, d").count(), 1, "{alike}");
    review("'CLIENT'], threshold = 3", "'CLIENT'], threshold = 2");
    let rule = "'CLIENT'], rules.pay = '1 of a,b except opener; 1 of c,CLIENT'";
    review(rule, &rule.replace(" except opener", ""));
}
