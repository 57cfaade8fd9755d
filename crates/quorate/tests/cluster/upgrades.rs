//! With the trial level, this binary stands in for the next release.

use crate::harness::Network;
use crate::rolling::{Release, roll_forward_back_and_forward_and_finish};
use quorate_protocol::fleet::{LEVEL, TRIAL_LEVEL};

#[test]
fn a_fleet_rolls_forward_back_and_forward_and_finishes_under_load() {
    let this = Release { command: "quorate".into(), level: LEVEL };
    let next = Release { command: "QUORATE_TRIAL_LEVEL=true quorate".into(), level: TRIAL_LEVEL };
    roll_forward_back_and_forward_and_finish(&Network::up(5, 5), &this, &next);
}
