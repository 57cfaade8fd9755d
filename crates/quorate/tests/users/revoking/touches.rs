//! A key that takes a touch for each signature is asked once for each step of a revocation, however many
//! committees that covers.

use super::ALL;
use crate::desk::{Desk, ONE_NODE};

const VAULTS: usize = 20;

/// Alice, Bob and Carol sit in every vault, and two of them decide.
fn vaults() -> Desk {
    let desk = Desk::with_cluster(ONE_NODE, &["alice", "bob", "carol"]);
    let vault = |number| {
        format!("committees.v{number} = {{ members = ['alice', 'bob', 'carol'], threshold = 2 }}\n")
    };
    let people = "people = { alice = 'alice.pub', bob = 'bob.pub', carol = 'carol.pub' }\n";
    desk.write("list.toml", people.to_owned() + &String::from_iter((0..VAULTS).map(vault)));
    desk.write(
        "device",
        "case $2 in public-key) cat $1.pub;; sign) echo >> $1.touches; cat > message
         openssl pkeyutl -sign -inkey $1.key -rawin -in message;; esac",
    );
    desk.ok(&format!("quorate plan list.toml --out p.json && quorate sign p.json -y {ALL} && quorate submit p.json"));
    desk
}

/// Runs `command` with the device of `who`, and returns how often that was asked to sign.
fn touches(desk: &Desk, who: &str, command: &str) -> usize {
    desk.write(&format!("{who}.touches"), "");
    desk.run(&format!("{command} -y -k 'command:sh device {who}'"));
    desk.read(&format!("{who}.touches")).len()
}

fn count(desk: &Desk, text: &str) -> usize {
    let all = desk.json("quorate committee list")["committees"].take();
    all.as_array().unwrap().iter().filter(|it| it.to_string().contains(text)).count()
}

fn is_gone_everywhere(desk: &Desk) -> bool {
    count(desk, "\"members\":2") == VAULTS
}

#[test]
fn a_removal_takes_one_touch_from_each_person() {
    let desk = vaults();
    let revoke = "quorate key revoke carol.pub";
    assert_eq!(["alice", "bob"].map(|who| touches(&desk, who, revoke)), [1, 1]);
    assert!(is_gone_everywhere(&desk));
}

#[test]
fn a_freeze_takes_one_touch_and_the_removal_after_it_one_more() {
    let desk = vaults();
    let revoke = "quorate key revoke carol.pub --freeze";
    assert_eq!(["alice", "bob"].map(|who| touches(&desk, who, revoke)), [1, 2]);
    assert_eq!(count(&desk, "\"frozen\":true"), VAULTS);
    assert_eq!(touches(&desk, "alice", revoke), 2);
    assert!(is_gone_everywhere(&desk));
}

#[test]
fn a_revocations_file_takes_one_touch_from_each_person() {
    let desk = vaults();
    desk.ok("quorate key revoke carol.pub --out revoke.json");
    assert_eq!(["alice", "bob"].map(|who| touches(&desk, who, "quorate sign revoke.json")), [1, 1]);
    desk.ok("quorate submit revoke.json");
    assert!(is_gone_everywhere(&desk));
}
