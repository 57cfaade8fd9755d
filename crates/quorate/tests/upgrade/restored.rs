//! Fleets that were restored under versions 4 and 5, each with its backup, a home and an executor's state.
//!
//! The orders of version 4 name no restore, and its log notes no hold. Version 5 has both, a checkpoint
//! with the hold, a freeze that names a key, and an executor that has paid and was rewound.
//! Versions 6 and 7 are only a node, with what a restore now adds: proved births, and reports that may be lost.

use crate::desk::Desk;
use crate::{FIXTURE, Node, exported, key, name};
use quorate_client::ClusterFile;
use quorate_node::config::read_json;
use quorate_protocol::dating::Dating;
use quorate_protocol::reply::GapCause;
use quorate_protocol::{Clearance, Millis, Nonce, Open, Reply, Request, Suspect, Terms};
use serde_json::{Value, json};

const VERSIONS: [u32; 2] = [4, 5];
const DAY_MS: Millis = 86_400_000;

fn unpack(version: u32) -> Desk {
    let desk = Desk::new();
    desk.ok(&format!("tar xJf '{FIXTURE}/../v{version}-restored/files.tar.xz' --no-same-owner"));
    desk
}

/// The command that closed proving had returned by then. Version 4's order had its deadline later.
fn closed_ms(desk: &Desk, version: u32) -> Millis {
    time(desk, "closed") - if version == 4 { 4000 } else { 1000 }
}

pub fn time(desk: &Desk, of: &str) -> Millis {
    desk.read(&format!("{of}.ms")).trim().parse().unwrap()
}

#[test]
fn its_node_keeps_its_orders_and_decisions_and_is_not_held_again() {
    VERSIONS.map(unpack).into_iter().for_each(check_node);
}

fn check_node(desk: Desk) {
    let mut node = Node::start_at(&desk, time(&desk, "stopped") + DAY_MS / 2);
    let Reply::Roster(history) = node.ask(Request::ROSTER) else { panic!() };
    ClusterFile::load(desk.path("cluster.toml")).unwrap().trust().extended(&history).unwrap();
    assert_eq!(history.version(), 2, "an order of the lost fleet's, and one of its own");

    let (certificates, committee) = (exported(&desk).0, name("treasury"));
    assert_eq!(certificates.len(), 5);
    for certificate in &certificates {
        let id = certificate.open.body.id();
        let is_by_carol = certificate.open.body.opener == key(&desk, "carol.key").public_key();
        // Only her key is revoked. The rest wait for a pardon of the loss, as level 7 demands.
        let held = if is_by_carol { Clearance::Revoked } else { Clearance::Frozen };
        let read = match node.ask(Request::Certificate {
            committee,
            id,
            generation_id: None,
            times: false,
        }) {
            Reply::HeldCertificate { certificate, clearance } if clearance == held => certificate,
            other => panic!("it should be {held:?}: {other:?}"),
        };
        assert_eq!(
            (&read.open, read.outcome, &read.approvals),
            (&certificate.open, certificate.outcome, &certificate.approvals)
        );
    }

    let Reply::Committee(live) = node.ask(Request::Committee { committee }) else { panic!() };
    let (alice, now_ms) = (key(&desk, "alice.key"), node.now().wall_ms);
    let terms = Terms {
        generation: live.generation,
        generation_id: live.generation_id,
        nonce: Nonce::ZERO,
        submit_by_ms: now_ms + 60_000,
        deadline_ms: now_ms + 60_000,
    };
    let (opener, reference) = (alice.public_key(), "new".parse().ok());
    let open = Open { opener, terms, reference, ..certificates[0].open.body.clone() };
    node.ask(Request::Open(open.sign(&alice).into()));
}

/// Release 0.4.0 gave the same numbers to all the nodes that it restored.
#[test]
fn its_segments_are_vetted_once() {
    for version in VERSIONS {
        let desk = unpack(version);
        let node = Node::start_at(&desk, time(&desk, "stopped"));
        let files = desk.ok("ls data/log/*.log data/log/*vetted");
        assert!(files.contains("/vetted") && !files.contains("/unvetted"), "{files}");
        node.restart(&desk);
        assert_eq!(desk.ok("ls data/log/*.log data/log/*vetted"), files);
    }
}

#[test]
fn the_time_of_its_hold_becomes_a_gap_and_the_time_since_the_upgrade_does_not() {
    VERSIONS.into_iter().for_each(check_gap);
}

fn check_gap(version: u32) {
    let desk = unpack(version);
    let mut node = Node::start_at(&desk, time(&desk, "stopped") + DAY_MS);
    for _ in 0..2 {
        let history = Request::History { committee: name("treasury"), after: None, limit: 1 };
        let Reply::Items(page) = node.ask(history) else { panic!() };
        let losses = Vec::from_iter(page.gaps.iter().filter(|it| it.cause == GapCause::Loss));
        let (on_hold, upgraded) = (time(&desk, "on-hold"), node.now().wall_ms + Dating::SLACK_MS);
        assert!(losses.iter().any(|it| (it.from_ms..it.until_ms).contains(&on_hold)), "{losses:?}");
        assert!(losses.iter().all(|it| it.until_ms <= upgraded), "{losses:?}");
        node = node.restart(&desk);
    }
}

#[test]
fn its_backup_its_home_and_its_executors_state_keep_their_meaning() {
    VERSIONS.into_iter().for_each(check_files);
}

fn check_files(version: u32) {
    let desk = unpack(version);
    desk.exits(0, "quorate fleet backup --verify backup", "is whole");
    desk.exits(
        0,
        "quorate verify -c cluster.toml audit.jsonl --allow-unlisted",
        "verified treasury: 2 epochs",
    );
    let quorate = restore(&desk);

    let show_at = |ms: Millis| {
        let at = format!("$(date -u -d @{:.3} +%FT%T.%3NZ)", ms as f64 / 1000.0);
        format!("{quorate} committee show treasury --at {at}")
    };
    desk.exits(6, &show_at(time(&desk, "on-hold")), "may have lost");
    desk.ok(&(show_at(closed_ms(&desk, version) + 500) + " --allow-gaps"));

    let id = |payment: &str| desk.read(&format!("{payment}.id")).trim().to_owned();
    let pay = format!(
        "{quorate} executor --committee treasury --state executor.db --once --allow-gaps -- tee -a paid"
    );
    choose_anew(&desk, quorate, &pay);
    pardon_the_loss(&desk, quorate);
    // Such a release names no epoch by its hash, so after a restore it must be given again.
    desk.exits(11, &pay, "approvals are held");
    assert!(!desk.path("paid").exists());
    desk.json(&format!(
        "{quorate} executor release treasury {} --state executor.db",
        id("released")
    ));
    desk.exits(11, &pay, "approvals are held");
    let paid = desk.read("paid");
    assert!(paid.lines().count() == 1 && paid.contains(&id("released")), "{paid}");
    let status = desk.run(&format!("{quorate} executor status --state executor.db --json")).1;
    assert!(status.contains(&id("held")) && !status.contains(&id("skipped")), "{status}");

    desk.exits(6, &format!("{quorate} submit home/unsettled/*.json"), "interrupted");
}

/// Returns the command for the new fleet, in the old home.
pub fn restore(desk: &Desk) -> &'static str {
    let shelf = if desk.path("shelf.toml").exists() { "--shelf $PWD/shelf.toml" } else { "" };
    desk.ok(&format!("quorate cluster restore --from backup --dir net {shelf}"));
    desk.ok("quorate cluster up --dir net");
    let quorate = "QUORATE_HOME=home QUORATE_CLUSTER=net/cluster.toml quorate";
    desk.json(&format!("{quorate} fleet close-proving -k operator.key --timeout 60s"));
    desk.ok(&format!("{quorate} fleet status --healthy --wait 120s"));
    quorate
}

/// The step that ends the hold of a restore.
pub fn pardon_the_loss(desk: &Desk, quorate: &str) {
    let pardon = "rotation propose treasury --pardon lost --approve -k alice.key -k bob.key";
    desk.json(&format!("{quorate} {pardon}"));
}

/// The step of the upgrade: an old pin proves no choice, so `pay` asks for the genesis once.
pub fn choose_anew(desk: &Desk, quorate: &str, pay: &str) {
    desk.exits(2, pay, "--genesis");
    let genesis = desk.json(&format!("{quorate} committee show treasury"))["genesis"].take();
    desk.json(&format!("{quorate} committee show treasury --genesis {genesis}"));
}

#[test]
fn a_freeze_of_version_5_still_names_the_key_that_bars_a_thaw() {
    let desk = unpack(5);
    let quorate = restore(&desk);
    let thaw =
        format!("{quorate} rotation propose vault --unfreeze --approve -k alice.key -k bob.key -y");
    desk.exits(3, &thaw, "dana");
}

#[test]
fn a_node_of_version_6_or_7_keeps_its_proved_epoch_and_who_has_yet_to_pardon_the_loss() {
    [6, 7].map(unpack).into_iter().for_each(check_proofs_and_pardons);
}

fn check_proofs_and_pardons(desk: Desk) {
    let mut node = Node::start_at(&desk, time(&desk, "stopped") + DAY_MS);
    for _ in 0..2 {
        for (text, epochs, unsettled) in [("thawed", 3, vec![]), ("frozen", 2, vec![Suspect::LOST])]
        {
            let (committee, saved) = (name(text), desk.path(&format!("{text}.json")));
            let read = node.ask(Request::Chain { committee, from: 1, limit: 9, times: true });
            let Reply::Chain(read) = read else { panic!("{read:?}") };
            let saved: Value = read_json(&saved).unwrap();
            assert_eq!(read.links.len(), epochs);
            assert_eq!(json!([read.links, read.births]), json!([saved["links"], saved["births"]]));
            let Reply::Reports(reports) = node.ask(Request::Reports { committee }) else {
                panic!()
            };
            assert_eq!(Vec::from_iter(reports.keys.iter().map(|it| it.key)), unsettled);
        }
        node = node.restart(&desk);
    }
}
