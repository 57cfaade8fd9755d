//! An open with no reference is run again, by a machine that knows nothing of the first.

use crate::desk::{Desk, ONE_NODE, treasury};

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
