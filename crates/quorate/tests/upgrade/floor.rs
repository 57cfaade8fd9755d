//! What release 0.6.0 was the first to store: `owner.copy`, an executor's state of format 6 with a
//! floor and a release, and a watch's state with an invited alarm.

use crate::desk::Desk;
use crate::restored::{restore, time};
use crate::{FIXTURE, Node, name, opens_its_directory};
use quorate_protocol::{Reply, Request};

fn unpack() -> Desk {
    let desk = Desk::new();
    desk.ok(&format!("tar xJf '{FIXTURE}/../v5-floor/files.tar.xz' --no-same-owner"));
    desk
}

#[test]
fn its_copy_mends_its_owner_file() {
    let desk = unpack();
    let (owner, committee) = (desk.read("data/owner"), name("treasury"));
    desk.write("data/owner", "damaged");
    assert!(opens_its_directory(&desk));
    assert_eq!(desk.read("data/owner").trim(), owner.trim().replace("quorate/5", "quorate/7"));

    let desk = unpack();
    let live = Node::start_at(&desk, time(&desk, "stopped")).ask(Request::Committee { committee });
    assert!(matches!(live, Reply::Committee(it) if it.epoch.number() == 2));
}

/// That backup is the only way back, and a scheduled job would replace it just after the upgrade.
#[test]
fn no_backup_of_the_upgraded_fleet_replaces_its_backup() {
    let desk = unpack();
    let (quorate, before) = (restore(&desk), desk.read("backup/backup.json"));
    desk.exits(1, &format!("{quorate} fleet backup --out backup"), "an earlier release");
    assert_eq!(desk.read("backup/backup.json"), before);
    desk.exits(0, "quorate fleet backup --verify backup", "is whole");
}

#[test]
fn its_executor_keeps_its_floor_and_its_release_and_its_watch_the_invited_alarm() {
    let desk = unpack();
    let quorate = restore(&desk);
    let id = |payment: &str| desk.read(&format!("{payment}.id")).trim().to_owned();
    let pay =
        "executor --committee treasury --state executor.db --once --allow-gaps -- tee -a paid";
    super::restored::choose_anew(&desk, quorate, &format!("{quorate} {pay}"));
    super::restored::pardon_the_loss(&desk, quorate);
    desk.exits(11, &format!("{quorate} {pay}"), "before --from-now");
    let paid = desk.read("paid");
    assert!(paid.lines().count() == 1 && paid.contains(&id("released")), "{paid}");
    let status = desk.json(&format!("{quorate} executor status --state executor.db"));
    let held = Vec::from_iter(status["approvals"].as_array().unwrap().iter().map(|it| &it["id"]));
    assert_eq!(held, [&id("by-hand")]);

    desk.ok(&format!("{quorate} watch -k alice.key --state watch.json --count 0 -- tee -a paged"));
    let paged = desk.read("paged");
    assert!(
        paged.lines().any(|it| it.contains(r#""invited":true"#) && it.contains("lure")),
        "{paged}"
    );
}
