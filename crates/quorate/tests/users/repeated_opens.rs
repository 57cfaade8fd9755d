//! A job that opens a payment is killed, and is run again by a machine that knows nothing of the first run.

use crate::desk::{Desk, ONE_NODE, Running, treasury};
use quorate_protocol::{Failure, Open, Payload, Refusal};

/// The desk opts out of references, which a user's shell does not.
const OPEN: &str = "env -u QUORATE_NO_REFERENCE quorate decision open treasury rent -c net/cluster.toml -k alice.key";
const ASKS: &str = "give this open a reference";

fn decisions(desk: &Desk) -> usize {
    desk.json("quorate decision list treasury --all")["decisions"].as_array().unwrap().len()
}

#[test]
fn an_open_needs_a_reference_or_the_word_that_it_needs_none() {
    let desk = treasury(ONE_NODE);
    desk.exits(2, &format!("{OPEN} -y"), ASKS);
    desk.exits(2, &format!("{OPEN} --out file"), ASKS);
    desk.exits(2, "QUORATE_NO_REFERENCE=0 quorate decision open treasury rent -y", ASKS);
    assert!(decisions(&desk) == 0 && !desk.path("file").exists());
    for count in 1..=2 {
        desk.json(&format!("{OPEN} --no-reference"));
        assert_eq!(decisions(&desk), count);
    }
}

#[test]
fn so_does_one_by_the_rust_client() {
    let desk = treasury(ONE_NODE);
    let key =
        quorate_keys::read_secret_key(desk.path("alice.key"), quorate_keys::no_passphrase).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = crate::backup::connect(&desk, "net");
        let view = client.committee("treasury".parse().unwrap()).await.unwrap();
        let open = Open {
            committee: view.epoch.committee(),
            genesis: view.epoch.genesis(),
            opener: key.public_key(),
            terms: quorate_client::terms(&view, 600_000),
            payload: Payload("rent".into()),
            reference: None,
            rule: None,
        };
        let refused = client.open(open.clone().sign(&key)).await;
        let asks = matches!(&refused, Err(Failure::Refused(Refusal::Invalid { reason })) if reason.contains(ASKS));
        assert!(asks && decisions(&desk) == 0, "{refused:?}");
        client.open_without_reference(open.sign(&key)).await.unwrap();
    });
    assert_eq!(decisions(&desk), 1);
}

#[test]
fn an_open_that_is_killed_after_its_answer_is_not_made_again() {
    let desk = treasury(ONE_NODE);
    desk.write("key.sh", "[ $1 = sign ] || exec cat bob.pub; kill -TERM $PPID");
    let open = format!("{OPEN} --reference may --approve -y");
    desk.exits(-1, &format!("exec {open} -k 'command:sh key.sh'"), "");
    assert_eq!(decisions(&desk), 1);
    desk.ok(&format!("QUORATE_HOME=other {open}"));
    assert_eq!(decisions(&desk), 1);
}

/// The file stands for a request that the network has delayed.
#[test]
fn nor_is_one_that_is_still_on_its_way() {
    let desk = treasury(ONE_NODE);
    desk.ok(&format!("{OPEN} --reference may --out delayed && quorate sign delayed -y"));
    desk.json(&format!("QUORATE_HOME=other {OPEN} --reference may"));
    desk.json("quorate submit delayed");
    assert_eq!(decisions(&desk), 1);
}

#[test]
fn one_with_no_reference_that_is_killed_while_it_waits_is_saved_for_a_retry() {
    let desk = treasury(ONE_NODE);
    desk.ok(&format!("{OPEN} --no-reference --out rent && quorate sign rent -y"));
    desk.cluster().pause(0).unwrap();
    let submit = Running::start(&desk, "quorate submit rent --timeout 5min");
    desk.ok("timeout 120 sh -c 'until ls home/unsettled/*.json; do sleep 0.05; done'");
    drop(submit);
    desk.cluster().resume(0).unwrap();
    for flaw in ["token_file = 'absent'", "tls = true\nca_file = 'absent'", "not toml"] {
        desk.write("net/flawed.toml", format!("{flaw}\n{}", desk.read("net/cluster.toml")));
        let retry = "quorate submit home/unsettled/*.json -c net/flawed.toml --timeout 1s";
        assert_ne!(desk.run(retry).0, 0, "{flaw}");
    }
    (0..2).for_each(|_| drop(desk.ok("quorate submit home/unsettled/*.json")));
    assert_eq!(decisions(&desk), 1);
}
