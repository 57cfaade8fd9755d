//! K108. A confirmed order may be on a bare majority, and a node catches up without asking for the orders.

use crate::script::Script;
use quorate_protocol::NodeId;
use quorate_protocol::fleet::Order;
use quorate_sim::Scenario;
use quorate_store::SimImage;

type Copies = [(NodeId, SimImage)];

/// Nine nodes, of which one has died. Five others, none of them a replica, confirm its write-off while the three
/// replicas are cut off. Three of the five then lose their disks, and the other two are cut off if they `are_away`.
/// Says whether the dead node's revival is accepted too.
fn accepts_a_rival(are_away: bool, lose_disks: impl Fn(&mut Script, &[NodeId], &Copies)) -> bool {
    let mut script = Script::new(Scenario { has_one_zone: true, ..Scenario::calm(9, 3, 1) });
    let replicas = script.replicas(0);
    let others = script.others(&replicas);
    let (dead, last, lost) = (others[0], &others[1..3], &others[3..]);
    script.cut_power(&[dead]);
    let copies = script.back_up(lost);
    script.world.sleep(4000);
    script.world.isolate(&replicas);
    script.order(last[0], Order::WriteOff { nodes: vec![dead] }).unwrap();

    script.cut_power(lost);
    script.world.drop_frames();
    script.world.cuts.clear();
    script.world.isolate(if are_away { last } else { &[] });
    lose_disks(&mut script, lost, &copies);
    script.world.sleep(20_000);
    let [revival, _] = script.revival(replicas[0], &[dead]);
    (0..5).any(|_| script.world.call(replicas[0], script.sign_order(revival.clone())).is_ok())
}

fn wipe(script: &mut Script, nodes: &[NodeId], _: &Copies) {
    nodes.iter().for_each(|id| crate::growths::wipe(script, *id));
    script.start(nodes);
}

#[test]
#[should_panic(expected = "open bug K108: ")]
fn a_write_off_stands_although_most_of_its_holders_are_wiped_and_the_rest_are_away() {
    assert!(!accepts_a_rival(false, wipe));
    assert!(!accepts_a_rival(true, wipe), "open bug K108: the node was revived too");
}

#[test]
#[should_panic(expected = "open bug K108: ")]
fn so_it_does_if_they_are_rolled_back() {
    let roll_back = |script: &mut Script, _: &[NodeId], copies: &Copies| script.restore(copies);
    assert!(!accepts_a_rival(false, roll_back));
    assert!(!accepts_a_rival(true, roll_back), "open bug K108: the node was revived too");
}
