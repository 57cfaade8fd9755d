//! One P-256 key can sit as a plain key in one committee, and as a passkey in another.

use crate::desk::{Desk, ONE_NODE};
use quorate_client::plan::Plan;
use quorate_crypto::{Algorithm, SecretKey};
use quorate_protocol::Endorsement;
use serde_json::{Value, json};

const OTHERS: &str = "-k a.key -k b.key --yes";

/// Pia's key is `plain.pub` in the committee `plain`, and `passkey.pub` in `passkey` and `former`.
fn desk() -> Desk {
    let desk = Desk::with_cluster(ONE_NODE, &["a", "b"]);
    let keys = [("plain.pub", Algorithm::P256), ("passkey.pub", Algorithm::Passkey)];
    let keys = keys.map(|(file, algorithm)| {
        let key = SecretKey::from_bytes(algorithm, &[7; 32]).unwrap();
        desk.write(file, key.public_key().to_string());
        key
    });
    let vault = |(name, form)| {
        let members = format!("['a', 'b', {{ name = 'pia', key = '{form}.pub' }}]");
        format!("committees.{name} = {{ members = {members}, threshold = 2 }}\n")
    };
    let vaults = [("plain", "plain"), ("passkey", "passkey"), ("former", "passkey")].map(vault);
    desk.write("list.toml", vaults.concat() + "people = { a = 'a.pub', b = 'b.pub' }");
    desk.ok(&format!("quorate plan list.toml --out plan.json && quorate sign plan.json {OTHERS}"));
    let mut plan = Plan::from_json(&desk.read("plan.json")).unwrap().unwrap();
    for key in &keys {
        plan.add(Endorsement::new(key, &plan.message(&key.public_key()).unwrap())).unwrap();
    }
    desk.write("plan.json", plan.to_json());
    desk.ok("quorate submit plan.json");
    desk
}

#[test]
fn revoking_fails_until_every_form_of_the_key_is_stopped() {
    let desk = desk();
    desk.ok(&format!("quorate rotation propose former --remove pia --approve {OTHERS}"));
    let other_form = format!("as {} in passkey", desk.read("passkey.pub"));
    desk.exits(10, "quorate key revoke plain.pub --out votes.json", &other_form);
    let revoke = format!("quorate key revoke plain.pub {OTHERS}");
    desk.exits(10, &revoke, &other_form);
    let json: Value = desk.exits(10, &format!("{revoke} --json 2>/dev/null"), "").parse().unwrap();
    assert_eq!(json["unstopped"], json!(["passkey"]));
    desk.exits(0, "quorate committee show former", "revoked");

    desk.ok(&format!("quorate key revoke passkey.pub {OTHERS}"));
    desk.ok(&revoke);
}

#[test]
fn a_review_and_the_list_of_what_it_signed_know_a_key_in_every_form() {
    let desk = desk();
    let propose =
        format!("quorate rotation propose passkey --remove pia --revoke plain.pub {OTHERS}");
    desk.exits(0, &propose, "revoke pia's key");
    let signed = desk.json("quorate key signed plain.pub")["signed"].take();
    assert_eq!(signed.as_array().unwrap().len(), 3, "{signed}");
}
