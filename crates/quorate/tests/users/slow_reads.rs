//! Reads that never end, or that end too soon.

use crate::desk::{ONE_NODE, Running, treasury};
use crate::executor::until;
use crate::new_values::serve_relay;
use quorate_api::pb::{self, reply::Kind, response::Answer};
use quorate_client::{Client, ClusterFile, Options};
use quorate_protocol::Request;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::{Duration, Instant};

/// A list that is never answered stands for one that a flood has made long.
#[test]
fn no_step_of_a_removal_waits_for_the_list_of_open_decisions() {
    let desk = treasury(ONE_NODE);
    let both = "-k alice.key -k bob.key";
    desk.json(&format!("quorate rotation propose treasury --rotation-delay 2d --approve {both}"));
    let passes = |it: &Request| !matches!(it, Request::Pending { .. });
    let _relay = serve_relay(&desk, "relay.toml", passes, |_| ());
    let propose = "quorate rotation propose treasury --remove carol -c relay.toml";
    desk.exits(0, &format!("{propose} -y"), "could not be listed");
    let id = desk.id(propose);
    for (verb, outcome) in [("approve", "open"), ("veto", "vetoed")] {
        let voted =
            desk.json(&format!("quorate rotation {verb} treasury {id} {both} -c relay.toml"));
        assert_eq!(voted["outcome"], outcome);
    }
}

/// A chain that is never answered stands for one that waits behind other committees' reads of a slow disk.
#[test]
fn a_veto_from_a_new_home_waits_for_no_chain() {
    let desk = treasury(ONE_NODE);
    let both = "-k alice.key -k bob.key";
    desk.json(&format!("quorate rotation propose treasury --rotation-delay 2d --approve {both}"));
    let passes = |it: &Request| !matches!(it, Request::Chain { .. });
    let _relay = serve_relay(&desk, "relay.toml", passes, |_| ());
    for is_named in [true, false] {
        let id = desk.id(&format!("quorate rotation propose treasury --drill --approve {both}"));
        let which = if is_named { &id } else { "--all" };
        let veto = format!("quorate rotation veto treasury {which} {both} -c relay.toml -y");
        desk.ok(&format!("QUORATE_HOME=new-{is_named} {veto}"));
        assert_eq!(desk.json(&format!("quorate rotation show treasury {id}"))["outcome"], "vetoed");
    }
}

#[test]
fn the_library_vetoes_without_the_chain_and_only_under_its_genesis() {
    let desk = treasury(ONE_NODE);
    let approve = "--approve -k alice.key -k bob.key";
    desk.json(&format!("quorate rotation propose treasury --rotation-delay 2d {approve}"));
    let id = desk.id(&format!("quorate rotation propose treasury --drill {approve}"));
    let passes = |it: &Request| !matches!(it, Request::Chain { .. });
    let relay = serve_relay(&desk, "relay.toml", passes, |_| ());
    relay.block_on(async {
        let file = ClusterFile::load(desk.path("relay.toml")).unwrap();
        let options = Options { deadline: Duration::from_secs(60), ..Options::default() };
        let (client, name) = (Client::new(&file, options).unwrap(), "treasury".parse().unwrap());
        let stranger = client.vetoable(name, quorate_crypto::Hash([1; 32])).await.unwrap_err();
        assert!(stranger.to_string().contains("another genesis"), "{stranger}");

        let genesis = client.committee(name).await.unwrap().epoch.genesis();
        let [takeover] = &client.vetoable(name, genesis).await.unwrap()[..] else { panic!() };
        for file in ["alice.key", "bob.key"] {
            let key = quorate_keys::read_secret_key(desk.path(file), quorate_keys::no_passphrase)
                .unwrap();
            let veto = takeover.veto(key.public_key(), |message| key.sign(message));
            client.vote_on_proposal(veto).await.unwrap();
        }
    });
    assert_eq!(desk.json(&format!("quorate rotation show treasury {id}"))["outcome"], "vetoed");
}

/// The decision has ended, so the node answers at once, as one does that has too many waiters.
#[test]
fn a_poll_that_is_answered_at_once_with_no_news_is_not_repeated_in_a_busy_loop() {
    static POLLS: AtomicU32 = AtomicU32::new(0);
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury rent");
    desk.json(&format!("quorate decision withdraw treasury {id}"));
    let reopen = |it: &mut pb::Response| {
        if let Some(Answer::Reply(pb::Reply { kind: Some(Kind::Decision(view)) })) = &mut it.answer
        {
            view.tally.as_mut().unwrap().outcome = pb::Outcome::Open as i32;
            POLLS.fetch_add(1, SeqCst);
        }
    };
    let (_relay, began) = (serve_relay(&desk, "relay.toml", |_| true, reopen), Instant::now());
    let _wait =
        Running::start(&desk, &format!("quorate decision wait treasury {id} -c relay.toml"));
    until("it has asked eight times", || POLLS.load(SeqCst) >= 8);
    assert!(began.elapsed() > Duration::from_secs(3), "{} polls", POLLS.load(SeqCst));
}
