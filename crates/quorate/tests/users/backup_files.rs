//! A backup's directory: success means that it restores, and nothing in it is lost to a later backup.

use crate::backup::{RESTORED, Stopper, approve, close_proving, connect};
use crate::desk::{Desk, ONE_NODE, treasury};
use quorate_protocol::stream::{FeedQuery, Selection};
use quorate_protocol::{Choice, Open, Payload, Reply, Request, Subject, Vote};
use quorate_store::{Options, RealDisk, Store};
use serde_json::Value;
use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use tokio::runtime::Runtime;

const BACK_UP: &str = "quorate fleet backup --out backup";
const VERIFY: &str = "quorate fleet backup --verify backup";
const RESTORE: &str = "quorate cluster restore --from backup --dir restored";
const PAY: &str = "quorate decision open treasury pay --approve -k alice.key -k bob.key";
const THREE_NODES: &str = "--nodes 3 --shards 1 --threads 1";
const V1_BACKUP: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v2-backup/files.tar.xz");

/// Approves `count` decisions of `bytes` each, one after another.
pub fn approve_many(desk: &Desk, count: usize, bytes: usize) {
    let key = |file| quorate_keys::read_secret_key(desk.path(file), quorate_keys::no_passphrase);
    let keys = ["alice.key", "bob.key"].map(|file| key(file).unwrap());
    Runtime::new().unwrap().block_on(async {
        let (client, committee) = (connect(desk, "net"), "treasury".parse().unwrap());
        let live = client.committee(committee).await.unwrap();
        for _ in 0..count {
            let (genesis, opener) = (live.epoch.genesis(), keys[0].public_key());
            let (terms, payload) =
                (quorate_client::terms(&live, 600_000), Payload(vec![7; bytes].into()));
            let open =
                Open { committee, genesis, opener, terms, payload, reference: None, rule: None }
                    .sign(&keys[0]);
            client.open_without_reference(open.clone()).await.unwrap();
            for key in &keys {
                let vote = Vote::sign(
                    Subject::Decision,
                    &live.epoch,
                    open.body.id(),
                    Choice::Approve,
                    key,
                );
                client.vote(vote).await.unwrap();
            }
        }
    });
}

/// The node then has a checkpoint, an archive, and segments that it copied from its peers.
fn refill(desk: &Desk, node: u32) {
    replace_disk(desk, node);
    desk.ok("quorate fleet status --healthy --wait 120s");
}

/// Returns once every node is ready.
fn replace_disk(desk: &Desk, node: u32) {
    desk.ok(&format!("quorate cluster stop --dir net {node} && rm -r net/nodes/{node}/data"));
    desk.ok("quorate cluster up --dir net");
}

/// Each file of the backup, by its path on the node and its stamp.
fn files(desk: &Desk) -> Vec<(String, String)> {
    let manifest: Value = serde_json::from_str(&desk.read("backup/backup.json")).unwrap();
    let listings = manifest["logs"].as_array().unwrap().iter().chain([&manifest["witness"]]);
    let text = |file: &Value, field| file[field].as_str().unwrap().to_owned();
    let files = listings.flat_map(|listing| listing["files"].as_array().unwrap());
    files.map(|file| (text(file, "path"), text(file, "stamp"))).collect()
}

fn flip(desk: &Desk, file: &str, at: usize) {
    let byte = fs::read(desk.path(file)).unwrap()[at];
    let file = fs::File::options().write(true).open(desk.path(file)).unwrap();
    file.write_all_at(&[byte ^ 1], at as u64).and_then(|()| file.sync_all()).unwrap();
}

fn contents(desk: &Desk) -> String {
    desk.ok("find backup -type f | sort | xargs sha256sum")
}

#[test]
fn a_flipped_bit_in_any_file_of_a_backup_is_refused_by_name_and_the_next_backup_repairs_it() {
    let desk = treasury(THREE_NODES);
    approve_many(&desk, 100, 32_768);
    refill(&desk, 2);
    desk.json(BACK_UP);
    let all = files(&desk);
    let kinds = BTreeSet::from_iter(all.iter().filter_map(|(path, _)| path.split('.').next_back()));
    assert!(kinds.is_superset(&["log", "checkpoint", "archive"].into()), "{all:?}");

    let stored = all.iter().map(|(_, stamp)| (format!("backup/files/{stamp}"), &**stamp, 4));
    for (file, name, places) in stored.chain([("backup/backup.json".into(), "backup.json", 60)]) {
        let size = fs::metadata(desk.path(&file)).unwrap().len() as usize;
        for at in (0..size).step_by(size.div_ceil(places)).chain([size - 1]) {
            flip(&desk, &file, at);
            desk.exits(1, VERIFY, name);
            desk.exits(1, RESTORE, name);
            flip(&desk, &file, at);
        }
    }

    flip(&desk, "backup/backup.json", 100);
    let before = contents(&desk);
    desk.exits(1, BACK_UP, "backup.json");
    assert_eq!(contents(&desk), before);
    flip(&desk, "backup/backup.json", 100);

    all.iter().for_each(|(_, stamp)| flip(&desk, &format!("backup/files/{stamp}"), 40));
    desk.json(BACK_UP);
    desk.ok(&format!("{VERIFY} && {RESTORE}"));
}

#[test]
fn a_backup_of_a_refilled_node_reads_each_byte_only_a_few_times() {
    let desk = treasury(THREE_NODES);
    approve_many(&desk, 200, 16_384);
    refill(&desk, 2);
    let said = desk.ok(&format!("{BACK_UP} --json > summary.json && grep rchar /proc/$$/io"));
    let read: u64 = said.split_whitespace().next_back().unwrap().parse().unwrap();
    let summary: Value = serde_json::from_str(&desk.read("summary.json")).unwrap();
    assert!(desk.read("backup/backup.json").contains(r#""node":2"#), "another node was copied");
    assert!(read < 10 * summary["bytes"].as_u64().unwrap(), "it read {read} bytes for {summary}");
}

#[test]
fn no_flipped_bit_in_the_cuts_of_a_backup_without_checksums_loses_an_approval() {
    let desk = Desk::new();
    let _stopper = Stopper(&desk, "restored");
    desk.ok(&format!("tar xJf '{V1_BACKUP}' --no-same-owner"));
    let text = desk.read("backup/backup.json");
    let logs = &text[..text.rfind(r#""witness""#).unwrap()];
    for (at, field) in logs.match_indices(r#""index":"#) {
        let start = at + field.len();
        let digits = logs[start..].bytes().take_while(u8::is_ascii_digit).count();
        for (at, bit) in (start..start + digits).flat_map(|at| [1, 2, 4, 8].map(|bit| (at, bit))) {
            let mut bytes = text.clone().into_bytes();
            bytes[at] ^= bit;
            desk.write("backup/backup.json", bytes);
            match desk.run(RESTORE) {
                (0, _) => desk.ok("quorate cluster up --dir restored"),
                (_, said) if said.contains("backup.json") => continue,
                (_, said) => panic!("{said}"),
            };
            let (_, listed) = desk.run(&format!("quorate decision list treasury --all {RESTORED}"));
            assert!(listed.contains("approved"), "bit {bit} of byte {at}: {listed}");
            assert_eq!(
                desk.json(&format!("quorate committee show treasury {RESTORED}"))["epoch"],
                2
            );
            desk.ok("quorate cluster down --dir restored && rm -r restored");
        }
    }
}

#[test]
fn a_backup_replaces_none_that_holds_what_it_lacks() {
    let desk = treasury(ONE_NODE);
    let _stopper = Stopper(&desk, "restored");
    let restart = |between: &str| {
        desk.ok(&format!(
            "quorate cluster down --dir net && {between} && quorate cluster up --dir net"
        ))
    };
    restart("cp -a net/nodes/0/data old");
    approve(&desk, "");
    desk.json(BACK_UP);
    restart("true");
    desk.json(BACK_UP);
    let before = contents(&desk);
    let assert_kept = |options: &str| {
        desk.exits(1, &format!("{BACK_UP} {options}"), "needs another directory");
        assert_eq!(contents(&desk), before);
        desk.json(&format!("rm -rf other && quorate fleet backup --out other {options}"));
    };

    desk.ok(&format!("{RESTORE} && quorate cluster up --dir restored"));
    assert_kept(RESTORED);
    // The log of a disk that was put back soon grows past the backup's.
    restart(&crate::desk::roll_back(0, "old"));
    approve_many(&desk, 20, 1);
    assert_kept("");
    restart("rm -r net/nodes/0/data && quorate node --config net/nodes/0/node.toml --accept-empty");
    assert_kept("");
}

#[test]
fn a_backup_that_holds_an_archive_outlasts_a_second_loss_of_history() {
    let desk = treasury(ONE_NODE);
    let give_up = "quorate node --config net/nodes/0/node.toml --give-up-history 0";
    let start = "quorate cluster up --dir net && \
                 until quorate fleet status | grep 'has the older history'; do sleep 0.1; done";
    let find_archive = "find net/nodes/0/data/log -name '*.archive' -size +0";
    let has_archived = |_| {
        approve_many(&desk, 10, 131_072);
        !desk.ok(find_archive).is_empty()
    };
    assert!((0..100).any(has_archived), "nothing was archived");
    // The checkpoint that wrote it is durable before a later one begins.
    approve_many(&desk, 80, 131_072);
    desk.ok(&format!("quorate cluster down --dir net && {give_up} && {start}"));
    desk.exits(10, BACK_UP, "is incomplete");
    desk.exits(10, BACK_UP, "is incomplete");
    let before = contents(&desk);

    desk.ok("quorate cluster down --dir net");
    for file in desk.ok(find_archive).lines() {
        desk.write(file, vec![7; fs::read(desk.path(file)).unwrap().len()]);
    }
    desk.ok(&format!("{give_up} && {start}"));
    desk.exits(1, BACK_UP, "no node has its older outcomes");
    assert_eq!(contents(&desk), before);
    for _ in 0..2 {
        desk.exits(10, "quorate fleet backup --out other", "is incomplete");
    }
}

#[test]
fn neither_a_refill_nor_the_retention_keeps_a_backup_from_replacing_the_last() {
    let desk = treasury(THREE_NODES);
    let show = format!("quorate decision show treasury {}", desk.id_with_life(PAY, 2));
    approve_many(&desk, 20, 131_072);
    desk.json(BACK_UP);
    refill(&desk, 2);
    desk.json(BACK_UP);
    desk.json("quorate fleet retention 1s -k net/fleet/operator.key");
    let is_dropped = |_| desk.run(&format!("sleep 0.1; {PAY} --life 2s -y; {show}")).0 == 6;
    assert!((0..1200).any(is_dropped), "the retention dropped nothing");
    desk.json(BACK_UP);
}

#[test]
fn an_entry_that_is_damaged_on_every_node_stops_no_backup_and_is_kept_by_an_earlier_one() {
    let desk = treasury(THREE_NODES);
    let _stopper = Stopper(&desk, "restored");
    let id =
        desk.id("quorate decision open treasury the-last-copy --approve -k alice.key -k bob.key");
    approve_many(&desk, 40, 131_072);
    refill(&desk, 2);
    desk.json(BACK_UP);
    for file in desk.ok("grep -l the-last-copy net/nodes/*/data/log/*.log").lines() {
        let bytes = fs::read(desk.path(file)).unwrap();
        flip(&desk, file, bytes.windows(13).position(|it| it == b"the-last-copy").unwrap());
    }

    desk.exits(10, "quorate fleet backup --out other", "lacks entry");
    desk.exits(10, "quorate fleet backup --verify other", "is incomplete: ");
    let partial = Stopper(&desk, "partial");
    desk.exits(0, "quorate cluster restore --from other --dir partial", "lacks entry");
    desk.ok("quorate cluster up --dir partial");
    assert_eq!(desk.json(BACK_UP)["missing"], Value::Array(Vec::new()));
    desk.ok("quorate cluster down --dir net");
    close_proving(&desk, "partial");
    approve(&desk, "--cluster partial/cluster.toml");
    drop(partial);
    desk.ok(&format!("{RESTORE} && quorate cluster up --dir restored"));
    desk.exits(0, &format!("quorate decision show treasury {id} {RESTORED}"), "the-last-copy");
}

#[test]
fn two_entries_with_no_good_copy_stop_no_backup_and_no_reader_once_every_disk_is_replaced() {
    let desk = treasury(THREE_NODES);
    let texts = ["the-first-loss", "the-other-loss"];
    for text in texts {
        desk.id(&format!(
            "quorate decision open treasury {text} --approve -k alice.key -k bob.key"
        ));
    }
    approve_many(&desk, 40, 131_072);
    for text in texts {
        for file in desk.ok(&format!("grep -l {text} net/nodes/*/data/log/*.log")).lines() {
            let bytes = fs::read(desk.path(file)).unwrap();
            flip(
                &desk,
                file,
                bytes.windows(text.len()).position(|it| it == text.as_bytes()).unwrap(),
            );
        }
    }
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    (0..3).for_each(|node| replace_disk(&desk, node));
    while !desk.ok("quorate fleet status --timeout 60s").contains("no replica has entry") {}
    desk.exits(6, "quorate fleet status --healthy --wait 120s", "only since it has lost history");
    desk.ok("quorate fleet status --healthy --wait 120s --accept-loss");

    desk.exits(10, &format!("{BACK_UP} --json > summary.json"), "is incomplete");
    let summary: Value = serde_json::from_str(&desk.read("summary.json")).unwrap();
    assert_eq!(summary["missing"].as_array().unwrap().len(), 2);
    let endings = Runtime::new().unwrap().block_on(async {
        let (client, mut endings) = (connect(&desk, "net"), Vec::new());
        let selection = Selection { proofs: true, ..Selection::default() };
        let mut query = FeedQuery { selection, ..FeedQuery::default() };
        while endings.len() < 42 {
            let answer = client.call(Request::Outcomes(query.clone().into())).await.answer;
            let Ok(Reply::Outcomes(page)) = answer else { panic!("{answer:?}") };
            query.after = Some(page.bookmark);
            endings.extend(page.endings);
        }
        endings
    });
    assert!(endings.iter().map(|it| it.proof.is_some()).eq((0..42).map(|nth| nth >= 2)));
}

/// Also returns the id of that decision, and of a later one.
fn lose_the_entry_of_an_open_decision() -> (Desk, String, String) {
    let desk = treasury("--nodes 1 --shards 1");
    let text = "the-lost-request";
    let lost = desk.id(&format!("quorate decision open treasury {text}"));
    approve_many(&desk, 40, 131_072);
    let later = desk.id("quorate decision open treasury later");
    desk.ok("quorate cluster down --dir net");
    for file in desk.ok(&format!("grep -l {text} net/nodes/*/data/log/*.log")).lines() {
        let bytes = fs::read(desk.path(file)).unwrap();
        flip(&desk, file, bytes.windows(text.len()).position(|it| it == text.as_bytes()).unwrap());
    }
    desk.ok("quorate cluster up --dir net");
    (desk, lost, later)
}

#[test]
fn a_backup_that_breaks_off_before_its_manifest_spoils_no_file_that_has_rotted_further() {
    let desk = treasury(THREE_NODES);
    desk.id("quorate decision open treasury the-last-copy --approve -k alice.key -k bob.key");
    approve_many(&desk, 40, 131_072);
    refill(&desk, 2);
    // Rot leaves a file's time as it is.
    let rot = |nth: usize| {
        for file in desk.ok("grep -l the-last- net/nodes/*/data/log/*.log").lines() {
            let bytes = fs::read(desk.path(file)).unwrap();
            desk.ok(&format!("touch -r {file} unchanged"));
            flip(
                &desk,
                file,
                bytes.windows(9).position(|it| it == b"the-last-").unwrap() + 9 + nth,
            );
            desk.ok(&format!("touch -r unchanged {file}"));
        }
    };
    rot(0);
    desk.exits(10, BACK_UP, "lacks entry");
    desk.ok("cp -a backup broken-off");
    rot(1);
    desk.exits(10, BACK_UP, "lacks entry");
    // All is in place but the manifest.
    desk.ok("cp backup/files/* broken-off/files");
    desk.exits(10, "quorate fleet backup --verify broken-off", "is incomplete: ");
    for command in [VERIFY, BACK_UP, VERIFY] {
        desk.exits(10, command, "lacks entry");
    }
}

#[test]
fn an_export_names_a_decision_whose_entry_has_no_good_copy_and_can_pass_it() {
    let (desk, lost, _) = lose_the_entry_of_an_open_decision();
    let export = "quorate audit export treasury --out all.jsonl";
    desk.exits(6, export, &format!("decision {lost}"));
    let written = desk.json(&format!("{export} --allow-gaps"));
    assert_eq!([&written["unproven"], &written["certificates"]], [1, 41]);
    // No signature says that its entry was lost, so somebody may as well have removed its certificate.
    desk.exits(6, "quorate verify all.jsonl", "no signed gap");
    desk.exits(0, "quorate verify all.jsonl --allow-unlisted", "Listed without proof: 1 decision");
}

/// Y501.
#[test]
fn a_series_of_exports_shows_how_a_decision_without_proof_has_ended() {
    let (desk, lost, _) = lose_the_entry_of_an_open_decision();
    desk.json("quorate audit export treasury --allow-gaps --out 1.jsonl");
    // The node has restarted since the open, so it cannot vouch for how the decision ends.
    desk.json(&format!("quorate decision withdraw treasury {lost} -k alice.key"));
    desk.json("quorate audit export treasury --allow-gaps --after 1.jsonl --out 2.jsonl");
    for (at, (files, outcome)) in [
        ("1.jsonl", ",open,"),
        ("1.jsonl 2.jsonl", ",interrupted,"),
        ("2.jsonl 1.jsonl", ",interrupted,"),
    ]
    .into_iter()
    .enumerate()
    {
        let verify = format!("quorate verify {files} --allow-unlisted --csv {at}.csv");
        desk.exits(0, &verify, "Listed without proof: 1 decision");
        let sheet = desk.read(&format!("{at}.csv"));
        let rows = Vec::from_iter(sheet.lines().filter(|it| it.contains(&lost)));
        assert!(rows.len() == 1 && rows[0].contains(outcome), "{files}: {rows:?}");
    }
}

#[test]
fn an_open_decision_whose_entry_has_no_good_copy_stops_no_inbox() {
    let (desk, lost, later) = lose_the_entry_of_an_open_decision();
    let (node, key) = (desk.cluster().node(0).unwrap().http, desk.read("bob.pub"));
    let url = format!("{node}/v1/inbox?keys={}", key.split_whitespace().next().unwrap());
    desk.ok(&format!(
        "curl -sN --max-time 60 '{url}' > notices & \
         while kill -0 $! && ! grep -qs caught_up notices; do sleep 0.1; done; kill $! || true"
    ));
    let notices = desk.read("notices");
    assert!(notices.contains(&later) && notices.contains("caught_up"), "{notices}");
    assert!(
        notices.contains(&format!(r#""lost":{{"committee":"treasury","id":"{lost}"}}"#)),
        "{notices}"
    );
}

#[test]
fn a_restore_gives_each_shard_to_all_its_replicas_whichever_node_it_came_from() {
    let desk = treasury("--nodes 4 --replicas 3 --shards 4 --threads 1");
    let _stopper = Stopper(&desk, "restored");
    let paid = approve(&desk, "");
    approve_many(&desk, 40, 131_072);
    desk.json(BACK_UP);
    desk.ok(&format!("quorate cluster down --dir net && {RESTORE}"));
    let manifest: Value = serde_json::from_str(&desk.read("backup/backup.json")).unwrap();
    assert!(manifest["logs"].as_array().unwrap().len() > 1);
    for (shard, view) in (0..).zip(manifest["network"]["shards"].as_array().unwrap()) {
        for node in view["replicas"].as_array().unwrap() {
            let disk = RealDisk::open(desk.path(&format!("restored/nodes/{node}/data"))).unwrap();
            let (store, _) = Store::open(Arc::new(disk), "log", Options::default()).unwrap();
            let is_copy = store.entry(shard, 1).is_ok() && store.is_whole(shard);
            assert!(is_copy, "node {node} lacks shard {shard}");
        }
    }
    desk.ok("quorate cluster up --dir restored");
    desk.ok(&format!("quorate decision certificate treasury {paid} {RESTORED}"));
}

#[test]
fn what_an_interrupted_backup_left_is_deleted_before_anything_is_copied() {
    let desk = treasury(ONE_NODE);
    desk.json(BACK_UP);
    let before = contents(&desk);
    desk.write("backup/files/.tmpAbCdEf", "half of a segment");
    desk.write(&format!("backup/files/{}", "0".repeat(64)), "a file that no manifest names");
    desk.cluster().down().unwrap();
    assert_ne!(desk.run(&format!("{BACK_UP} --timeout 100ms")).0, 0);
    assert_eq!(contents(&desk), before);
}
