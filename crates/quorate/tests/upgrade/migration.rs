//! The offline migration, by the real command, on the data directory of each earlier release.

use crate::desk::Desk;
use crate::{FIXTURE, copy_of_fixture};
use std::io::{BufRead, BufReader};
use std::process::Stdio;

const MIGRATE: &str = "quorate cluster migrate --config node.toml";
/// Changes if any file is made, removed or written.
const DIGEST: &str = "find data node.peers.json -type f 2>/dev/null | sort | xargs sha256sum";
const NOTHING_HELD: &str = "this holds no committee's approvals";

fn unpack(fixture: &str) -> Desk {
    let desk = Desk::new();
    desk.ok(&format!("tar xJf '{FIXTURE}/../{fixture}/files.tar.xz' --no-same-owner"));
    desk
}

fn configure(desk: &Desk) {
    let is_restored = desk.path("stand-ins.json").exists();
    let stand_ins = if is_restored { "stand_ins = 'stand-ins.json'\n" } else { "" };
    let paths = "key = 'node.key'\ncharter = 'charter.json'\ndata_dir = 'data'\n";
    let ports = "peer_listen = '127.0.0.1:0'\nclient_listen = '127.0.0.1:0'\n";
    desk.write("node.toml", format!("id = 0\n{paths}{stand_ins}{ports}"));
}

/// Starts the node, and says whether it logs `words` before it exits. It is then killed.
fn logs(desk: &Desk, words: &str) -> bool {
    let mut command = desk.shell("exec quorate node --config node.toml");
    let mut node = command.stderr(Stdio::piped()).spawn().unwrap();
    let log = BufReader::new(node.stderr.take().unwrap()).lines().map(Result::unwrap);
    let has_logged = log.inspect(|line| println!("{line}")).any(|it| it.contains(words));
    node.kill().unwrap();
    node.wait().unwrap();
    has_logged
}

/// Migrates the desk's one node if it needs that, and starts it.
pub fn opens_its_directory(desk: &Desk) -> bool {
    configure(desk);
    desk.ok(&format!("{MIGRATE} --yes"));
    logs(desk, "opened the data")
}

#[test]
fn older_data_is_refused_untouched_until_it_is_migrated_and_then_counts_as_the_disk() {
    let packed = [
        ("v1-dropped", 1),
        ("v4-restored", 4),
        ("v5-restored", 5),
        ("v5-floor", 5),
        ("v5-open", 5),
        ("v6-restored", 6),
        ("v6-users", 6),
    ];
    let desks = packed.map(|(fixture, level)| (unpack(fixture), level));
    for (desk, level) in desks.into_iter().chain([(copy_of_fixture(), 1)]) {
        configure(&desk);
        let before = desk.ok(DIGEST);
        for option in ["", "--accept-empty", "--give-up-timeline"] {
            let start = format!("quorate node --config node.toml {option}");
            let said = desk.exits(1, &start, &format!("holds data of level {level},"));
            assert!(said.contains("quorate cluster migrate --config FILE"), "{said}");
        }
        let review = desk.exits(1, MIGRATE, "run this again with --yes");
        assert!(
            review.contains("HOLDS THE APPROVALS") != review.contains(NOTHING_HELD),
            "{review}"
        );
        assert_eq!(desk.ok(DIGEST), before);

        let said = desk.exits(0, &format!("{MIGRATE} --yes"), "Migrated to level 7");
        assert!(!said.contains("could not be checked") && !said.contains("empty disk"), "{said}");
        desk.exits(0, &format!("{MIGRATE} --yes"), "nothing was changed");
        assert!(logs(&desk, "opened the data"));
        assert!(desk.read("data/owner").starts_with("quorate/7 "));
        desk.ok("quorate disk inspect --config node.toml");
    }
}

#[test]
fn data_of_level_7_needs_no_migration() {
    for desk in ["v7-restored", "v7-users"].map(unpack) {
        configure(&desk);
        desk.exits(0, MIGRATE, "nothing was changed");
        assert!(logs(&desk, "opened the data"));
        assert!(desk.read("data/owner").starts_with("quorate/7 "));
    }
}

/// Z71. Release 0.7.0 made no reports, so its ledgers do not show which revocations have had to wait.
#[test]
fn the_review_names_each_committee_from_before_reports_that_has_had_safeguards() {
    let desk = unpack("v5-open");
    configure(&desk);
    let review = desk.exits(1, MIGRATE, "run this again with --yes");
    assert!(!review.contains(NOTHING_HELD), "{review}");
    let held = review.lines().find(|it| it.contains("HOLDS THE APPROVALS")).unwrap();
    assert!(held.ends_with(": early, late"), "{review}");
}

#[test]
fn the_review_names_the_committee_that_has_yet_to_pardon_a_restore() {
    let desk = unpack("v6-restored");
    configure(&desk);
    desk.exits(1, MIGRATE, "or was founded after it: frozen\n");
}

#[test]
fn ledgers_that_cannot_be_read_are_named_in_the_review_and_bar_no_migration() {
    let desk = unpack("v6-users");
    configure(&desk);
    desk.ok("for file in data/witness/*; do printf damaged >$file; done");
    let said = desk.exits(0, &format!("{MIGRATE} --yes"), "could not be checked");
    assert!(!said.contains(NOTHING_HELD), "{said}");
}

/// A start would record level 7 in its list of peers, and release 0.9.0 would then raise the true disk.
#[test]
fn a_node_of_level_6_does_not_start_on_a_bare_mount_point() {
    let desk = unpack("v6-users");
    configure(&desk);
    let list = desk.read("node.peers.json");
    desk.ok("mv data disk");
    desk.exits(1, "quorate node --config node.toml", "this node last ran at level 6");
    assert_eq!(desk.read("node.peers.json"), list);

    // If the disk is really lost, the node is migrated all the same, and refills.
    desk.exits(0, &format!("{MIGRATE} --yes"), "counts as an empty disk");
    assert!(logs(&desk, "opened the data"));
    desk.ok("rm -r data; mv disk data");
    desk.exits(1, "quorate node --config node.toml", "holds data of level 6");
}

/// E8, with a list of peers that release 0.8.0 itself wrote.
#[test]
fn a_copy_from_before_the_last_start_is_migrated_as_an_empty_disk() {
    let desk = unpack("v6-users");
    configure(&desk);
    desk.ok("find data -exec touch -r node.peers.json -d '-1 hour' {} +");
    let before = desk.ok(DIGEST);
    desk.exits(1, MIGRATE, "the files of node 0 are older than its last start");
    assert_eq!(desk.ok(DIGEST), before);
    desk.exits(0, &format!("{MIGRATE} --yes"), "counts as an empty disk");
    desk.exits(1, "quorate node --config node.toml --trust-disk", "did not last catch up on");
    desk.exits(1, "quorate disk inspect --config node.toml", "does not count");
}
