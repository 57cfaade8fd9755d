//! Bugs of clients, daemons and commands that are still open.

use crate::desk::treasury;
use crate::executor::until;
use std::time::Duration;

/// `cluster revive --fleet` makes such a node. While it leads, its shard gives no certificate from the shelf.
#[test]
#[should_panic(expected = "open bug Y122: ")]
fn a_node_that_lacks_the_shelf_leaves_the_lead_to_one_that_has_it() {
    let desk = treasury("--nodes 3 --shards 1 --threads 1");
    let store = |name| format!("[stores.{name}]\nkind = 'directory'\npath = '{name}'\n");
    desk.write("shelf.toml", format!("key_file = 'shelf.key'\n{}{}", store("a"), store("b")));
    desk.ok("mkdir a b && quorate fleet shelf new-key --out shelf.key");
    let preferred = desk.cluster().charter().roster().founding_replicas(0)[0];
    for node in (0..3).filter(|it| *it != preferred) {
        desk.ok(&format!(
            "sed -i \"1i shelf_file = '../../../shelf.toml'\" net/nodes/{node}/node.toml"
        ));
    }
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    desk.json("quorate fleet shelf order --window 7d -k net/fleet/operator.key --timeout 60s");
    let metrics = format!("curl -fs {}/metrics", desk.cluster().node(preferred).unwrap().http);
    let shows = |metric: &str| desk.run(&metrics).1.contains(&format!("\n{metric} 1\n"));
    until("it knows what it lacks", || shows("quorate_shelf_unconfigured"));
    let leading_s = (0..60).filter(|_| {
        std::thread::sleep(Duration::from_secs(1));
        shows("quorate_replicas_leading")
    });
    assert!(leading_s.take(10).count() < 10, "open bug Y122: it has led for ten seconds");
}
