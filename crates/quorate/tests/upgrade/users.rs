//! The files that users of releases 0.8.0 to 0.11.0 keep: a plan, an export, chosen pins, an executor's state,
//! a watch that owes a report's alarm, and a backup. From 0.10.0 they also have a shelf.

use crate::desk::Desk;
use crate::restored::{restore, time};
use crate::{FIXTURE, Node, name, opens_its_directory};
use quorate_node::config::read_json;
use quorate_protocol::proof::Chain;
use quorate_protocol::{Reply, Request};
use serde_json::Value;

const VERSIONS: [u32; 4] = [6, 7, 8, 9];

fn unpack(version: u32) -> Desk {
    let desk = Desk::new();
    desk.ok(&format!("tar xJf '{FIXTURE}/../v{version}-users/files.tar.xz' --no-same-owner"));
    desk
}

#[test]
fn its_directory_opens_with_the_freeze_that_a_report_made() {
    VERSIONS.into_iter().for_each(check_directory);
}

fn check_directory(version: u32) {
    assert!(opens_its_directory(&unpack(version)));
    let desk = unpack(version);
    let read = Request::Chain { committee: name("vault"), from: 1, limit: 9, times: true };
    let Reply::Chain(chain) = Node::start_at(&desk, time(&desk, "stopped")).ask(read) else {
        panic!()
    };
    assert_eq!(chain.links, read_json::<Chain>(&desk.path("chain.json")).unwrap().links);
    assert!(chain.links[1].epoch().config().reported.is_some());
}

#[test]
fn its_export_gives_the_same_spreadsheet_and_its_plan_the_same_geneses() {
    VERSIONS.into_iter().for_each(check_export_and_plan);
}

fn check_export_and_plan(version: u32) {
    let desk = unpack(version);
    desk.ok("quorate verify -c cluster.toml audit.jsonl --allow-unlisted --csv again.csv");
    // Release 0.10.0 exported a payment's transaction whether or not that was ever mined.
    let mined = regex::Regex::new("nonce [0-9]+ of 0x[0-9a-fA-F]{40}").unwrap();
    let words = if version < 9 { "$0, NOT KNOWN TO BE FINAL" } else { "$0" };
    let expected = mined.replace_all(&desk.read("audit.csv"), words).into_owned();
    assert_eq!(desk.read("again.csv"), expected);
    desk.ok("QUORATE_HOME=new quorate committee pin plan.json -c cluster.toml --yes");
    for home in ["home", "new"] {
        let verify = format!("QUORATE_HOME={home} quorate verify -c cluster.toml chain.json");
        assert_eq!(desk.json(&verify)["committees"][0]["pinned"], true);
    }
}

#[test]
fn its_executor_needs_no_genesis_and_keeps_its_orders_and_its_watch_the_report() {
    VERSIONS.map(unpack).into_iter().for_each(check_executor_and_watch);
}

fn check_executor_and_watch(desk: Desk) {
    let quorate = restore(&desk);
    let id = |payment: &str| desk.read(&format!("{payment}.id")).trim().to_owned();
    let pay =
        "executor --committee treasury --state executor.db --once --allow-gaps -- tee -a paid";
    // In another home, so that this one stays as that release left it.
    super::restored::pardon_the_loss(&desk, &quorate.replace("=home", "=elsewhere"));
    desk.exits(11, &format!("{quorate} {pay}"), "approvals are held");
    let paid = desk.read("paid");
    assert!(paid.lines().count() == 1 && paid.contains(&id("released")), "{paid}");
    let status = desk.json(&format!("{quorate} executor status --state executor.db"));
    let held = Vec::from_iter(status["approvals"].as_array().unwrap().iter().map(|it| &it["id"]));
    assert_eq!(held, [&id("held")]);

    desk.ok(&format!("{quorate} watch -k alice.key --state watch.json --count 0 -- tee -a paged"));
    assert!(desk.read("paged").contains(r#""reported""#), "{}", desk.read("paged"));
}

#[test]
fn the_packs_on_its_shelf_still_give_each_certificate() {
    [8, 9].map(unpack).into_iter().for_each(check_shelf);
}

fn check_shelf(desk: Desk) {
    desk.ok("quorate fleet shelf verify --backup backup --shelf shelf.toml");
    let quorate = restore(&desk);
    desk.ok(&format!("{quorate} audit export treasury vault hot --allow-gaps --out again.jsonl"));
    let votes = |file| {
        let lines = Vec::from_iter(desk.read(file).lines().map(|it| it.parse::<Value>().unwrap()));
        let certificates = lines.iter().filter(|it| it.get("open").is_some());
        Vec::from_iter(certificates.map(|it| (it["open"].clone(), it["votes"].clone())))
    };
    assert_eq!(votes("audit.jsonl").len(), 7);
    assert_eq!(votes("again.jsonl"), votes("audit.jsonl"));
}
