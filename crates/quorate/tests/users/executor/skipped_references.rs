//! A restore frees the reference of a skipped decision, and it is approved again.

use super::{HELD, NOTHING};
use crate::backup::{RESTORED, close_proving, pardon_the_loss};
use crate::desk::{ONE_NODE, treasury};
use crate::restores::lose_and_restore;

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
