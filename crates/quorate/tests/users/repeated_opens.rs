//! An open with no reference is run again, by a machine that knows nothing of the first.

use crate::desk::{Desk, ONE_NODE, treasury};
use futures_util::future::join_all;
use quorate_client::{Client, ClusterFile, Options};
use quorate_crypto::SecretKey;
use quorate_protocol::{Choice, Config, Link, Member, Open, Payload, Request};
use std::{collections::BTreeSet, sync::Mutex, time::Duration};

const OPEN: &str = "quorate decision open treasury rent -c net/cluster.toml -k alice.key";
const EQUAL: &str = "has the same payload";

fn open_decisions(desk: &Desk) -> usize {
    desk.json("quorate decision list treasury")["decisions"].as_array().unwrap().len()
}

#[test]
fn a_killed_open_is_not_made_again_by_another_machine() {
    let desk = treasury(ONE_NODE);
    desk.write("key.sh", "[ $1 = sign ] || exec cat bob.pub; kill -TERM $PPID");
    desk.exits(-1, &format!("exec {OPEN} --approve -y -k 'command:sh key.sh'"), "");
    desk.exits(2, &format!("QUORATE_HOME=other {OPEN} --approve -y"), EQUAL);
    desk.exits(2, &format!("QUORATE_HOME=other {OPEN} --out file"), EQUAL);
    assert_eq!(open_decisions(&desk), 1);
    desk.json(&format!("QUORATE_HOME=other {OPEN} --reference june"));
    assert_eq!(open_decisions(&desk), 2);
}

#[test]
fn only_an_unreported_decision_of_that_opener_that_may_be_paid_bars_an_equal_one() {
    let desk = treasury(ONE_NODE);
    // A long history is searched in another way than a short one.
    for (payload, others) in [("rent", 0), ("wages", 33)] {
        desk.ok(&format!(
            "for n in $(seq {others}); do quorate decision open treasury $n -y; done"
        ));
        let open = OPEN.replace("rent", payload);
        let withdrawn = desk.id(&open);
        desk.json(&format!("quorate decision withdraw treasury {withdrawn}"));
        let approved = desk.id(&format!("QUORATE_HOME=other {open} -k bob.key --approve"));
        desk.exits(2, &format!("{open} -y"), &format!("{approved} {EQUAL} and is approved"));
        desk.json(&format!("QUORATE_HOME=other {open}"));
        desk.json(&open.replace("alice", "carol"));
    }
}

/// The file stands for a request that the network has delayed.
#[test]
#[should_panic(expected = "open bug P1: ")]
fn a_killed_open_that_is_still_on_its_way_is_not_made_again() {
    let desk = treasury(ONE_NODE);
    desk.ok(&format!("{OPEN} --out delayed && quorate sign delayed -y"));
    desk.json(&format!("QUORATE_HOME=other {OPEN}"));
    desk.run("quorate submit delayed");
    assert_eq!(open_decisions(&desk), 1, "open bug P1: it is made twice");
}

/// Founds `crowd`, and has `voters` of its members approve each of so many decisions. `0.key` takes no part.
fn crowd(desk: &Desk, voters: u8, decisions: usize) {
    let keys = Vec::from_iter((0..=voters).map(|it| SecretKey::from_seed([it; 32])));
    for (nth, key) in keys.iter().enumerate() {
        quorate_keys::write_secret_key(desk.path(&format!("{nth}.key")), key, None).unwrap();
    }
    let others = &keys[1..];
    let member = |(nth, key): (_, &SecretKey)| {
        Member::voter(format!("m{nth:03}").parse().unwrap(), key.public_key())
    };
    let config = Config::new(keys.iter().enumerate().map(member).collect(), voters.into());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let options = Options { deadline: Duration::from_secs(90), ..Options::default() };
        let file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
        let client = Client::new(&file, options).unwrap();
        let epoch = client.first_epoch("crowd".parse().unwrap(), config).await.unwrap();
        let view = client.found(Link::found(epoch, &keys)).await.unwrap();
        let decide = async |_| {
            let open = Open {
                committee: view.epoch.committee(),
                genesis: view.epoch.genesis(),
                opener: others[0].public_key(),
                terms: quorate_client::terms(&view, 600_000),
                payload: Payload("flood".into()),
                reference: None,
                rule: None,
            };
            client.open(open.clone().sign(&others[0])).await.unwrap();
            let votes = others.iter().map(|key| open.vote(&view.epoch, Choice::Approve, key));
            for counted in join_all(votes.map(|vote| client.vote(vote))).await {
                counted.unwrap();
            }
        };
        for some in Vec::from_iter(0..decisions).chunks(50 / others.len()) {
            join_all(some.iter().copied().map(&decide)).await;
        }
    });
}

const OPEN_IN_CROWD: &str = "quorate decision open crowd rent -k 0.key";

/// A page of the history also ends at 4,000 votes.
#[test]
fn the_look_sees_past_a_page_that_is_full_of_votes() {
    let desk = treasury(ONE_NODE);
    crowd(&desk, 40, 110);
    let voters = String::from_iter((1..=40).map(|nth| format!(" -k {nth}.key")));
    desk.json(&format!("{OPEN_IN_CROWD} --approve {voters}"));
    desk.exits(2, &format!("QUORATE_HOME=other {OPEN_IN_CROWD} -y -c net/cluster.toml"), EQUAL);
}

#[test]
fn no_flood_lengthens_the_look_or_hides_an_open_decision_from_it() {
    /// A slow read may be sent again, so each counts once.
    static READS: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
    let count = |it: &Request| {
        use Request::{Certificate, History, Pending};
        let is_look = matches!(it, History { .. } | Pending { .. } | Certificate { .. });
        READS.lock().unwrap().extend(is_look.then(|| format!("{it:?}")));
        true
    };
    let desk = treasury(ONE_NODE);
    crowd(&desk, 1, 3000);
    let _relay = crate::new_values::serve_relay(&desk, "counted.toml", count, |_| ());
    desk.json(&format!("{OPEN_IN_CROWD} -c counted.toml"));
    assert_eq!(READS.lock().unwrap().len(), 3);
    desk.exits(2, &format!("QUORATE_HOME=other {OPEN_IN_CROWD} -y -c net/cluster.toml"), EQUAL);
}
