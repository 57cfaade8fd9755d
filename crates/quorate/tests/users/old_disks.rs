//! Data directories that are put back as they once were.

use crate::desk::{Desk, treasury};

const AWAIT_HEALTH: &str = "quorate fleet status --healthy --wait 120s";

fn data_of(desk: &Desk, node: u32) -> String {
    desk.cluster().node(node).unwrap().data_dir.display().to_string()
}

#[test]
fn one_old_disk_does_not_outrank_a_shard_that_began_again_by_slow_clocks() {
    let desk = treasury("--nodes 7 --replicas 3 --shards 1 --threads 1");
    let status = desk.json(AWAIT_HEALTH);
    let replicas = status["shards"][0]["replicas"].as_array().unwrap();
    let data = [0, 1, 2].map(|at| data_of(&desk, replicas[at].as_u64().unwrap() as u32));
    desk.ok("quorate cluster down --dir net");
    desk.ok(&format!("cp -a {} old && rm -r {}", data[1], data.join(" ")));
    let library = quorate_bench::LIBFAKETIME;
    let slow = format!("LD_PRELOAD='{library}' FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME=-20m");
    desk.ok(&format!("{slow} quorate cluster up --dir net"));
    desk.json(&format!("{slow} {AWAIT_HEALTH}"));
    let open = "quorate decision open treasury pay --approve -k alice.key -k bob.key";
    let paid = desk.id(&format!("{slow} {open}"));

    desk.ok(&format!("quorate cluster down --dir net && rm -r {0} && mv old {0}", data[1]));
    desk.ok("quorate cluster up --dir net");
    assert_eq!(desk.json(&format!("quorate decision show treasury {paid}"))["outcome"], "approved");
}
