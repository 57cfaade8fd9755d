//! A backup that is restored beside the fleet which it came from.

use crate::desk::{ONE_NODE, treasury};

#[test]
fn a_drill_cannot_close_proving_while_the_live_fleet_answers() {
    let desk = treasury(ONE_NODE);
    desk.ok("quorate fleet backup --out backup");
    let restore = "quorate cluster restore --from backup --dir restored";
    desk.exits(1, &format!("{restore} --close-proving"), "still answers");
    assert!(!desk.path("restored").exists());

    desk.ok(&format!("{restore} && quorate cluster up --dir restored"));
    let _stopper = crate::backup::Stopper(&desk, "restored");
    let drill = "-c restored/cluster.toml --timeout 60s -y";
    let close = format!("quorate fleet close-proving {drill}");
    desk.exits(3, &format!("{close} -k net/fleet/operator.key"), "still answers");
    desk.ok(&format!("{close} --out order.json"));
    desk.ok("quorate sign order.json -k net/fleet/operator.key -c restored/cluster.toml -y");
    desk.exits(3, &format!("quorate submit order.json {drill}"), "still answers");
    let open = format!("quorate decision open treasury pay {drill}");
    desk.exits(3, &open, "takes nothing new");

    desk.ok(&format!("quorate cluster down --dir net && quorate submit order.json {drill}"));
    desk.ok(&open);
}
