//! Exit codes that scripts act on: 0 only for what is so, and 3 only for what can never take effect.

use crate::desk::{Desk, ONE_NODE, Running, treasury};
use quorate_protocol::{Nonce, Open, Payload, Proposal, Request, Terms};
use serde_json::Value;
use std::collections::HashMap;

fn approve(desk: &Desk, words: &str) -> String {
    let id = desk.id(&format!("quorate decision open treasury {words} --approve"));
    desk.json(&format!("quorate decision approve treasury {id} -p bob"));
    id
}

/// Stops the cluster, and copies its first node's data. The copy gets the token of the node's last start.
fn copy_disk(desk: &Desk, from: &str, to: &str) {
    desk.ok(&format!("quorate cluster down --dir net && cp -R {from} copy"));
    desk.ok(&format!("cp net/nodes/0/data/id-* copy && rm -rf {to} && mv copy {to}"));
    desk.ok("quorate cluster up --dir net");
}

#[test]
fn digits_that_fit_an_ended_decision_and_an_open_one_name_neither() {
    let desk = treasury(ONE_NODE);
    let rejected = desk.id("quorate decision open treasury large");
    desk.json(&format!("quorate decision reject treasury {rejected} -k bob.key -k carol.key"));
    let certificate = desk.json(&format!("quorate decision certificate treasury {rejected}"));
    let sample: Open = serde_json::from_value(certificate["open"]["body"].clone()).unwrap();
    let paying = |sum: u32| Open { payload: Payload(sum.to_string().into()), ..sample.clone() };
    let twin = (0..).map(paying).find(|it| it.id().to_string()[..4] == rejected[..4]).unwrap();
    let alice = quorate_keys::read_secret_key(desk.path("alice.key"), || unreachable!()).unwrap();
    let file = quorate_client::ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
    let open = async {
        let client = quorate_client::Client::new(&file, Default::default()).unwrap();
        client.open_without_reference(twin.sign(&alice)).await.unwrap();
    };
    tokio::runtime::Runtime::new().unwrap().block_on(open);

    for command in ["wait --at-most 1s", "show"] {
        let line = format!("quorate decision {command} treasury {}", &rejected[..4]);
        desk.exits(2, &line, "give more digits");
    }
    desk.exits(8, &format!("quorate decision wait treasury {}", &rejected[..12]), "rejected");
}

#[test]
fn an_approval_verifies_only_under_a_genesis_that_somebody_gave() {
    let desk = treasury(ONE_NODE);
    let id = approve(&desk, "pay");
    desk.ok("quorate committee history treasury --out chain");
    desk.ok(&format!("quorate decision certificate treasury {id} --out proof"));
    let genesis = desk.json("quorate committee show treasury")["genesis"].take();
    let elsewhere =
        |command: &str| format!("QUORATE_HOME=other quorate {command} -c net/cluster.toml");
    desk.ok(&elsewhere("committee show treasury"));
    desk.exits(2, &elsewhere("verify --approved chain proof"), "needs --genesis");
    desk.ok(&elsewhere(&format!("committee show treasury --genesis {genesis}")));
    desk.ok(&elsewhere("verify --approved chain proof"));
}

#[test]
fn an_export_that_has_lost_both_its_ends_does_not_verify() {
    let desk = treasury(ONE_NODE);
    (0..4).for_each(|_| drop(approve(&desk, "pay")));
    desk.ok("quorate audit export treasury --out whole && quorate verify whole");
    desk.exits(7, "sed -n 2,5p whole > cut && quorate verify cut", "lost both its ends");
}

#[test]
fn a_chain_without_times_does_not_say_who_could_sign_before_its_founding() {
    let desk = treasury(ONE_NODE);
    desk.ok("quorate committee history treasury --out chain");
    desk.exits(6, "quorate verify chain --at 2001-01-01T00:00:00Z", "may have been founded later");
}

#[test]
fn certificates_of_one_decision_count_by_its_outcome_and_must_agree_on_that() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury pay --approve");
    let save = |file| desk.ok(&format!("quorate decision certificate treasury {id} --out {file}"));
    save("open");
    copy_disk(&desk, "net/nodes/0/data", "before");
    desk.json(&format!("quorate decision approve treasury {id} -p bob"));
    save("approved");
    copy_disk(&desk, "before", "net/nodes/0/data");
    desk.json(&format!("quorate decision reject treasury {id} -k bob.key -k carol.key"));
    save("rejected");

    desk.ok("quorate committee history treasury --out chain");
    for files in ["open approved", "approved open"] {
        let found = desk.json(&format!("quorate verify chain {files}"));
        assert_eq!(found["committees"][0]["decisions"], serde_json::json!({"approved": 1}));
        assert_eq!(found["decision"]["outcome"], "approved");
    }
    desk.exits(7, "quorate verify chain approved rejected", "both approved and rejected");
}

#[test]
fn copies_of_one_open_that_two_keys_have_signed_are_not_submitted() {
    let desk = treasury(ONE_NODE);
    desk.ok("quorate decision open treasury pay --out a && cp a b");
    desk.ok("quorate sign a -y -p alice && quorate sign b -y -p bob");
    for files in ["a b", "b a"] {
        desk.exits(2, &format!("quorate submit {files}"), "a decision of its own");
    }
}

#[test]
fn a_machine_that_was_told_of_an_epoch_refuses_a_fleet_that_has_gone_back_before_it() {
    let desk = treasury(ONE_NODE);
    copy_disk(&desk, "net/nodes/0/data", "before");
    let on = |home: &str, command: &str| {
        format!("env QUORATE_HOME={home} quorate {command} -c net/cluster.toml")
    };
    let signer = on("signer", "signer -k bob.key --json") + " -- echo abstain";
    let signer = Running::start(&desk, &signer);
    let propose = "rotation propose treasury --remove carol --approve -k alice.key -k bob.key";
    desk.json(&on("voter", propose));
    desk.ok("timeout 60 sh -c 'until grep -qs \"number.: *2\" signer/pins/*/treasury.pin; do sleep 0.05; done'");
    drop(signer);

    copy_disk(&desk, "before", "net/nodes/0/data");
    for home in ["voter", "signer"] {
        desk.exits(7, &on(home, "committee show treasury"), "a rewind or a fork");
    }
}

#[test]
fn a_read_of_an_old_item_names_the_rewind() {
    let desk = treasury(ONE_NODE);
    let rotate = |life| {
        let keys = "--approve -k alice.key -k bob.key";
        desk.id(&format!("quorate rotation propose treasury --max-life {life} {keys}"))
    };
    let (decision, proposal) = (approve(&desk, "pay"), rotate("1d"));
    copy_disk(&desk, "net/nodes/0/data", "before");
    rotate("2d");
    copy_disk(&desk, "before", "net/nodes/0/data");
    for (kind, id) in [("rotation", proposal), ("decision", decision)] {
        desk.exits(7, &format!("quorate {kind} show treasury {id}"), "a rewind or a fork");
    }
}

#[test]
fn a_running_signer_does_not_take_an_epoch_for_a_lost_one_of_its_number() {
    let desk = treasury(ONE_NODE);
    copy_disk(&desk, "net/nodes/0/data", "before");
    let policy = r#"while read -r line; do id=${line#*'"id":"'}; echo "${id%%'"'*} reject"; done"#;
    desk.write("policy", policy);
    let signer = "quorate signer -k bob.key --json --long-lived -- sh policy";
    let mut signer = Running::start(&desk, signer);
    let mut rotate_and_open = |life| {
        let keys = "--approve -k alice.key -k bob.key";
        desk.json(&format!("quorate rotation propose treasury --max-life {life} {keys}"));
        // The first may come before the signer's stream has told of the epoch.
        for _ in 0..2 {
            let id = desk.id("quorate decision open treasury pay");
            // It tries again after any failure but a refusal.
            let is_verdict = |it: &Value| {
                it["id"] == *id && (it["failure"].is_null() || it["failure"]["error"] == "refused")
            };
            let verdict = std::iter::repeat_with(|| signer.next()).find(is_verdict).unwrap();
            assert_eq!(verdict["action"], "reject", "{verdict}");
        }
    };
    rotate_and_open("1d");
    copy_disk(&desk, "before", "net/nodes/0/data");
    desk.ok("quorate committee forget treasury -y");
    rotate_and_open("2d");
}

#[test]
fn a_signer_keeps_no_approval_in_hand_that_it_holds_back() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury pay");
    let rotate = |change| {
        desk.json(&format!(
            "quorate rotation propose treasury {change} --approve -k alice.key -k bob.key"
        ))
    };
    rotate("--freeze");
    let port = quorate_cluster::reserve_ports(1).unwrap()[0];
    let signer = format!("quorate signer -p bob --json --listen 127.0.0.1:{port} -- echo approve");
    let mut signer = Running::start(&desk, &signer);
    assert_eq!(signer.next()["action"], "abstain");
    let is_empty = format!("curl -s 127.0.0.1:{port}/metrics | grep -q \"in_hand 0\"");
    desk.ok(&format!("timeout 60 sh -c 'until {is_empty}; do sleep 0.05; done'"));
    rotate("--unfreeze");
    let vote = signer.next();
    assert_eq!((&vote["action"], &vote["id"]), (&"approve".into(), &id.into()));
}

#[cfg(feature = "outside-tools")]
#[test]
fn a_machine_whose_clock_is_minutes_slow_can_still_freeze() {
    let desk = treasury(ONE_NODE);
    let library = quorate_bench::LIBFAKETIME;
    let slow =
        format!("LD_PRELOAD='{library}' FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME=-180s quorate");
    desk.json(&format!("{slow} decision open treasury pay"));
    desk.json(&format!("{slow} key revoke carol.pub --freeze -k alice.key -k bob.key"));
    assert_eq!(desk.json("quorate committee show treasury")["frozen"], true);
}

#[test]
fn a_credential_that_may_only_write_submits_the_last_vote_of_a_rotation() {
    let desk = treasury(ONE_NODE);
    let proposal = desk.id("quorate rotation propose treasury --drill --approve");
    desk.ok(&format!("quorate rotation approve treasury {proposal} --out vote"));
    desk.ok("quorate sign vote -p bob -y");
    desk.write("who.toml", "[courier]\ntokens = ['courier-0123456789abcdef']\nwrite = ['*']");
    let (config, who) = (desk.cluster().node(0).unwrap().config, desk.path("who.toml"));
    let (config, who, pid) = (config.display(), who.display(), desk.cluster().pid(0).unwrap());
    desk.ok(&format!(
        "sed -i \"1i credentials_file = '{who}'\" '{config}' && kill -HUP {pid}
         sed \"1i token = 'courier-0123456789abcdef'\" net/cluster.toml > net/courier.toml
         timeout 60 sh -c 'while quorate committee list; do sleep 0.05; done'"
    ));
    desk.exits(0, "quorate submit vote -c net/courier.toml", "executed");
}

#[test]
fn a_file_cannot_ask_for_an_approval_that_its_review_does_not_show() {
    let desk = treasury(ONE_NODE);
    desk.ok("quorate decision open treasury pay --out open");
    let mut file: Value = desk.read("open").parse().unwrap();
    file["items"][0]["approve"] = true.into();
    desk.write("open", file.to_string());
    desk.exits(7, "quorate sign open -y", "was altered");
}

/// Two inputs of a 48-bit hash with one output. Only the end of each trail is kept, to save memory.
fn collision(hash: impl Fn(u64) -> u64) -> [u64; 2] {
    let step = |&(_, it): &(u64, u64)| (it % 4096 != 0).then(|| (it, hash(it)));
    let trail = |start| std::iter::successors(Some((start, hash(start))), step);
    let mut ends = HashMap::new();
    let meets = |start| Some((start, ends.insert(trail(start).last()?.1, start)?));
    let (one, other) = (1 << 48..).find_map(meets).unwrap();
    let inputs = HashMap::<_, _>::from_iter(trail(one).map(|(input, output)| (output, input)));
    trail(other).find_map(|(input, output)| Some([input, *inputs.get(&output)?])).unwrap()
}

#[test]
fn a_vote_by_the_shown_digits_goes_to_no_twin_that_has_replaced_its_decision() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury sample");
    desk.json(&format!("quorate decision withdraw treasury {id}"));
    let certificate = desk.json(&format!("quorate decision certificate treasury {id}"));
    let mut sample: Open = serde_json::from_value(certificate["open"]["body"].clone()).unwrap();
    sample.terms.submit_by_ms += 1_800_000;
    let paying = |sum: u64| Open { payload: Payload(sum.to_string().into()), ..sample.clone() };
    let digits = |sum| u64::from_be_bytes(*paying(sum).id().0.first_chunk().unwrap()) >> 16;
    let [read, twin] = collision(digits).map(paying);
    let alice = quorate_keys::read_secret_key(desk.path("alice.key"), || unreachable!()).unwrap();
    let file = quorate_client::ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
    let open = |it: Open| {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = quorate_client::Client::new(&file, Default::default()).unwrap();
            client.open_without_reference(it.sign(&alice)).await.unwrap();
        })
    };
    let id = read.id().to_string();
    open(read);
    desk.json(&format!("quorate decision withdraw treasury {id}"));
    open(twin);
    desk.exits(
        2,
        &format!("quorate decision approve treasury {id:.12} -p bob -y"),
        "give more digits",
    );
}

#[test]
fn nor_does_an_approval_go_to_the_twin_of_a_proposal() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate rotation propose treasury --threshold 3");
    let shown = desk.json(&format!("quorate rotation show treasury {id}"));
    let mut sample: Proposal = serde_json::from_value(shown["proposal"]["body"].clone()).unwrap();
    sample.terms.submit_by_ms += 1_800_000;
    let numbered = |nth: u64| {
        let nonce = Nonce(u128::from(nth).to_be_bytes());
        Proposal { terms: Terms { nonce, ..sample.terms }, ..sample.clone() }
    };
    let digits = |nth| u64::from_be_bytes(*numbered(nth).id().0.first_chunk().unwrap()) >> 16;
    let [read, twin] = collision(digits).map(numbered);
    let alice = quorate_keys::read_secret_key(desk.path("alice.key"), || unreachable!()).unwrap();
    let file = quorate_client::ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
    let propose = |it: Proposal| {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = quorate_client::Client::new(&file, Default::default()).unwrap();
            client.propose(it.sign(&alice)).await.unwrap();
        })
    };
    let id = read.id().to_string();
    propose(read);
    desk.json(&format!("quorate rotation withdraw treasury {id}"));
    propose(twin);
    let approve = format!("quorate rotation approve treasury {id:.12} -p bob -y");
    desk.exits(2, &approve, "give more digits");
}

#[test]
fn a_history_that_is_kept_waiting_keeps_out_no_approval_of_a_rotation() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate rotation propose treasury --threshold 3");
    let passes = |it: &Request| !matches!(it, Request::History { .. });
    let _relay = crate::new_values::serve_relay(&desk, "relay.toml", passes, |_| ());
    let approve = "quorate rotation approve treasury -p bob -y -c relay.toml --timeout 90s";
    desk.exits(2, &format!("{approve} {id:.12}"), "give the whole id");
    desk.ok(&format!("{approve} {id}"));
}
