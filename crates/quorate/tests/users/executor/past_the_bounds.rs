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
