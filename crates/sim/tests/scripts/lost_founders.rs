//! Most founders are lost after a growth, before the newcomers witness anything.

use crate::script::Script;
use quorate_protocol::NodeId;
use quorate_protocol::fleet::Order;
use quorate_sim::{Scenario, node};

const LOST: [NodeId; 3] = [0, 1, 2];
const ASKED: NodeId = 3;

/// Five nodes grow to eleven, and the newcomers start only once three founders have stopped.
/// With `rotates`, those three have reported an epoch which the other two missed.
fn lose_founders(rotates: bool) -> Script {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let new = [(); 6].map(|()| script.world.add_machine((0..5).collect()));
    script.cut_power(&new);
    let growth =
        Order::ChangeRoster { from_version: 0, put: new.map(node).into(), remove: Vec::new() };
    script.order(0, growth).unwrap();
    script.world.sleep(3000);
    script.world.isolate(&LOST);
    if rotates {
        script.rotate(0);
    }
    script.cut_power(&LOST);
    script.world.drop_frames();
    script.world.cuts.clear();
    script.start(&new);
    script.world.sleep(10_000);
    script
}

fn is_revived(script: &mut Script) -> bool {
    let [revive, _] = script.revival(ASKED, &LOST);
    (0..20).any(|_| {
        script.world.sleep(1000);
        script.world.call(ASKED, script.sign_order(revive.clone())).is_ok()
    })
}

/// The survivors have the same disks as in the next test.
#[test]
#[should_panic(expected = "open bug E42: ")]
fn founders_that_were_lost_in_a_growth_can_be_revived() {
    assert!(is_revived(&mut lose_founders(false)), "open bug E42: three of eleven are not revived");
}

#[test]
fn founders_that_alone_hold_an_epoch_are_not_revived() {
    assert!(!is_revived(&mut lose_founders(true)));
}
