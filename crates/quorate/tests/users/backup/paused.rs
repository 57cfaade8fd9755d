//! Proving does not close while the old fleet may go on.

use super::{Stopper, UNPINNED, close_proving};
use crate::desk::{ONE_NODE, treasury};

#[test]
fn proving_does_not_close_beside_a_fleet_that_is_only_paused() {
    let desk = treasury(ONE_NODE);
    let _stopper = Stopper(&desk, "restored");
    desk.ok("quorate fleet backup --out backup --timeout 60s");
    let restore = "quorate cluster restore --from backup";
    desk.ok(&format!("{restore} --dir restored && quorate cluster up --dir restored"));
    let old = desk.cluster().status()[0].pid.unwrap();
    desk.ok(&format!("kill -STOP {old}"));
    let tries = [
        format!("{UNPINNED} fleet close-proving -k net/fleet/operator.key --yes --timeout 60s"),
        format!("{restore} --dir closed --close-proving"),
    ];
    let ends = tries.map(|it| desk.run(&it));
    desk.ok(&format!("kill -CONT {old} && quorate cluster down --dir net"));
    for (code, said) in ends {
        assert!(code != 0 && said.contains("may only be paused"), "{code}: {said}");
    }
    close_proving(&desk, "restored");
}
