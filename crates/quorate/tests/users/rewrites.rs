//! A command that rewrites a file loses neither another's change nor the file's users.

use crate::desk::{Desk, ONE_NODE, treasury};
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

/// Runs `meanwhile` while `command` waits at its question, and then says yes. Returns whether it succeeded.
fn overlap(desk: &Desk, command: &str, meanwhile: &str) -> bool {
    let mut child =
        desk.shell(command).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(child.stderr.take().unwrap()).split(b']');
    assert!(said.any(|it| it.unwrap().ends_with(b"[y/N")));
    desk.ok(meanwhile);
    child.stdin.take().unwrap().write_all(b"y\n").unwrap();
    child.wait().unwrap().success()
}

#[test]
fn two_signers_of_one_file_lose_no_signature() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury pay");
    desk.ok(&format!("quorate decision approve treasury {id} --out vote"));
    assert!(overlap(&desk, "quorate sign vote", "quorate sign vote -k bob.key -y"));
    desk.exits(0, "quorate submit vote", "is approved");

    // An open has room for one signer.
    desk.ok("quorate decision open treasury rent --out open");
    assert!(!overlap(&desk, "quorate sign open", "quorate sign open -k bob.key -y; cp open bobs"));
    assert_eq!(desk.read("open"), desk.read("bobs"));
}

#[test]
fn an_edit_of_the_cluster_file_outlasts_a_review() {
    let desk = Desk::with_cluster("--nodes 3 --shards 1", &[]);
    desk.write("short.toml", desk.read("net/cluster.toml").rsplit_once("[[nodes]]").unwrap().0);
    let edit = "sed -i '1i token = \"kept\"' short.toml";
    assert!(!overlap(&desk, "quorate fleet trust -c short.toml", edit));
    desk.exits(0, "quorate fleet trust -c short.toml -y", "is updated");
    assert!(desk.read("short.toml").contains("kept"));
}

#[test]
fn profiles_that_are_added_at_once_are_all_kept() {
    let desk = Desk::new();
    desk.ok("quorate key generate a.key; for n in $(seq 24); do quorate profile add p$n -k a.key & done; wait");
    assert_eq!(desk.json("quorate profile list")["profiles"].as_object().unwrap().len(), 24);
}

/// Without root there is no second user, and the same steps run as one.
#[test]
fn what_root_writes_for_another_user_stays_that_users() {
    let desk = treasury(ONE_NODE);
    let user = desk.ok("[ $(id -u) = 0 ] && echo 65534:65533 || echo $(id -u):$(id -g)");
    desk.ok(
        "quorate rotation propose treasury --drill --out request; chmod 660 request; mkdir service",
    );
    desk.ok(&format!("chown -R {} request home service", user.trim()));
    desk.json("quorate sign request");
    for home in ["home", "service", "service"] {
        let quorate = format!("QUORATE_HOME={home} QUORATE_CLUSTER=net/cluster.toml quorate");
        desk.json(&format!("{quorate} profile add bob -k bob.key"));
        desk.json(&format!("{quorate} decision open treasury pay"));
        desk.json(&format!(
            "{quorate} rotation propose treasury --drill --approve -k alice.key -k bob.key"
        ));
    }
    assert_eq!(desk.ok("find request home service -printf '%U:%G\\n' | sort -u"), user);
    assert_eq!(desk.ok("stat -c %a request"), "660\n");
}
