//! Pairs of executions that look the same to the service and to a payer, and that need opposite answers.
//! `docs/promises.md` lists them under "Past the bounds".

use super::HELD;
use crate::desk::{ONE_NODE, treasury};

/// Carol's last approval is her own, or a thief's. The members know of no theft, so they sign the same rotations.
#[test]
fn a_key_that_left_before_a_freeze_is_paid_whether_or_not_it_was_stolen_until_it_is_revoked() {
    for payload in ["rent", "loot"] {
        let desk = treasury(ONE_NODE);
        let id = desk.approve("treasury", payload, "carol bob");
        for change in ["--remove carol", "--freeze", "--unfreeze"] {
            desk.rotate(change);
        }
        assert_eq!(desk.execute(0, "", ""), [payload]);
        desk.rotate("--revoke carol.pub");
        desk.exits(HELD, &format!("quorate decision wait treasury {id}"), "revoked key");
    }
}

/// K33. One report is too few to freeze, and holds only what that key has signed.
#[test]
fn one_report_of_a_key_that_has_left_holds_its_approvals_and_no_others() {
    let desk = treasury(ONE_NODE);
    let id = desk.approve("treasury", "loot", "carol bob");
    desk.approve("treasury", "rent", "alice bob");
    desk.rotate("--remove carol --add dana.pub -k dana.key");
    desk.run("quorate key revoke carol.pub --freeze -k alice.key --wait 0s -y");
    let wait = format!("quorate decision wait treasury {id}");
    desk.exits(HELD, &wait, "has left and is reported");
    desk.ok("quorate committee history treasury --out chain.json");
    desk.run(&format!("quorate decision certificate treasury {id} --out loot.json"));
    let verify = "quorate verify --approved chain.json loot.json";
    desk.exits(HELD, verify, "has left and is reported");
    assert_eq!(desk.execute(HELD, "", "is reported as stolen"), ["rent"]);

    desk.rotate("--pardon carol.pub");
    desk.ok(&wait);
    desk.ok(verify);
    desk.order(&format!("release treasury {id}"));
    assert_eq!(desk.execute(0, "", ""), ["loot"]);
}
