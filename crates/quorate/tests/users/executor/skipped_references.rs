//! A restore frees the reference of a skipped decision, and it is approved again.

use super::{HELD, NOTHING};
use crate::backup::{RESTORED, close_proving, pardon_the_loss};
use crate::desk::{Desk, ONE_NODE, treasury};
use crate::restores::lose_and_restore;
use quorate_executor::record::{Approval, Record};
use quorate_executor::store::Location;
use serde_json::json;

#[test]
fn a_skipped_reference_is_not_paid_when_it_is_opened_again_after_a_restore() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate fleet backup --out backup");
    assert_eq!(desk.execute(0, "", ""), NOTHING);
    let id = desk.approve("treasury", "rent --reference may", "alice bob");
    desk.order(&format!("skip treasury {id}"));
    assert_eq!(desk.execute(0, "", ""), NOTHING);
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    pardon_the_loss(&desk);
    let id = desk.approve("treasury", &format!("rent --reference may {RESTORED}"), "alice bob");
    desk.approve("treasury", &format!("wages --reference june {RESTORED}"), "alice bob");
    let paid = desk.execute(HELD, &format!("{RESTORED} --allow-gaps"), "which was skipped");
    assert_eq!(paid, ["wages"]);
    desk.order(&format!("release treasury {id} {RESTORED}"));
    assert_eq!(desk.execute(0, RESTORED, ""), ["rent"]);
}

#[test]
fn nor_is_one_that_was_skipped_once_the_service_had_lost_it() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate fleet backup --out backup");
    let id = desk.approve("treasury", "bad --reference may", "alice bob");
    assert_eq!(desk.execute(1, "", ""), NOTHING);
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    pardon_the_loss(&desk);
    desk.order(&format!("skip treasury {id} {RESTORED}"));
    desk.approve("treasury", &format!("rent --reference may {RESTORED}"), "alice bob");
    let paid = desk.execute(HELD, &format!("{RESTORED} --allow-gaps"), "which was skipped");
    assert_eq!(paid, NOTHING);
}

/// Stores a skip as release 0.8.0 did.
fn skip_blindly(desk: &Desk, id: &str) {
    let order = json!({"committee": "treasury", "id": id, "ruling": "skipped", "at_ms": 1});
    let mut store = Location::of(&desk.path("state.json")).unwrap().open().unwrap();
    store.order(&[serde_json::from_value(order).unwrap()]).unwrap();
}

#[test]
fn a_skip_by_an_earlier_release_learns_its_reference_at_the_next_start() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate fleet backup --out backup");
    assert_eq!(desk.execute(0, "", ""), NOTHING);
    skip_blindly(&desk, &desk.approve("treasury", "rent --reference may", "alice bob"));
    assert_eq!(desk.execute(0, "", ""), NOTHING);
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    pardon_the_loss(&desk);
    desk.approve("treasury", &format!("rent --reference may {RESTORED}"), "alice bob");
    desk.approve("treasury", &format!("wages --reference june {RESTORED}"), "alice bob");
    let paid = desk.execute(HELD, &format!("{RESTORED} --allow-gaps"), "which was skipped");
    assert_eq!(paid, ["wages"]);
}

#[test]
fn no_reference_is_paid_while_that_of_a_skip_is_lost_until_an_operator_states_it() {
    for (stated, code, paid) in
        [("--reference may", HELD, &["wages"][..]), ("--no-reference", 0, &["rent", "wages"])]
    {
        let desk = treasury(ONE_NODE);
        desk.json("quorate fleet backup --out backup");
        let id = desk.approve("treasury", "bad --reference may", "alice bob");
        assert_eq!(desk.execute(1, "", ""), NOTHING);
        // As release 0.8.0 queued it.
        let mut store = Location::of(&desk.path("state.json")).unwrap().open().unwrap();
        let mut changes = Vec::new();
        let strip = |record: Record| {
            if let Record::Waiting(it) = record {
                changes.push((
                    record.key(),
                    Some(Record::Waiting(Approval { reference: None, ..it })),
                ));
            }
        };
        store.read(strip).unwrap();
        store.save(changes).unwrap();
        let _stopper = lose_and_restore(&desk);
        close_proving(&desk, "restored");
        pardon_the_loss(&desk);
        desk.order(&format!("skip treasury {id} {RESTORED}"));
        for open in ["tip", "rent --reference may", "wages --reference june"] {
            desk.approve("treasury", &format!("{open} {RESTORED}"), "alice bob");
        }
        assert_eq!(desk.execute(2, &format!("{RESTORED} --allow-gaps"), "--no-reference"), ["tip"]);
        desk.order(&format!("skip treasury {id} {stated} {RESTORED}"));
        assert_eq!(desk.execute(code, RESTORED, ""), paid);
    }
}

#[test]
fn a_release_for_a_revoked_key_does_not_excuse_a_skipped_reference() {
    let desk = treasury(ONE_NODE);
    assert_eq!(desk.execute(0, "", ""), NOTHING);
    let skipped = desk.approve("treasury", "lease --reference may", "alice");
    desk.order(&format!("skip treasury {skipped}"));
    desk.json(&format!("quorate decision withdraw treasury {skipped}"));
    let id = desk.approve("treasury", "rent --reference may", "carol bob");
    desk.json("quorate key revoke carol.pub -k alice.key -k bob.key");
    for reason in ["revoked", "which was skipped"] {
        assert_eq!(desk.execute(HELD, "", reason), NOTHING);
        desk.order(&format!("release treasury {id}"));
    }
    assert_eq!(desk.execute(0, "", ""), ["rent"]);
}
