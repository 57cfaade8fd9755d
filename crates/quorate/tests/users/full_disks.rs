//! Disks that another program fills to the last byte. These need leave to make namespaces.

mod mounts;

use crate::desk::{Desk, treasury};

/// Moves each node's data onto a small disk, and starts them. `fill` takes all that is free of one.
const SMALL_DISKS: &str = r#"
set -e
for node in net/nodes/*; do
    sed -i '1i disk_reserve_mib = 8' $node/node.toml
    mv $node/data $node/copy && mkdir $node/data
    mount -t tmpfs -o size=64m disk $node/data
    cp -a $node/copy/. $node/data
done
quorate cluster up --dir net
fill() { cat /dev/zero >> net/nodes/$1/data/filler 2> /dev/null || true; }
for node in net/nodes/*; do
    until [ "$(du -sk $node/data/spare 2> /dev/null | cut -f1)" -ge 2560 ] 2> /dev/null; do sleep 0.1; done
done
"#;

/// The nodes end with the namespace.
fn on_small_disks(desk: &Desk, script: &str) {
    desk.ok("quorate cluster down --dir net");
    desk.write("script", format!("{SMALL_DISKS}{script}"));
    let isolated = "unshare --map-root-user --mount --pid --fork --kill-child --mount-proc";
    desk.ok(&format!("timeout -s KILL 300 {isolated} sh script"));
}

#[test]
fn a_fleet_starts_again_beside_a_disk_that_is_full_to_the_last_byte() {
    // That node keeps only the room for its starts, and the foundings use up the last block of its ledgers.
    let script = r#"
        fill 2
        while ls net/nodes/2/data/spare | grep -qvx '[0-3]'; do
            (cd net/nodes/2/data/spare && rm -f $(ls | grep -vx '[0-3]'))
            fill 2
        done
        for name in $(seq 30); do fill 2; quorate committee found c$name alice.pub --threshold 1 -k alice.key -y --timeout 90s; done
        fill 2
        kill -9 $(cat net/nodes/*/node.pid)
        quorate cluster stop --dir net 0 1 2 # This only waits until they are gone.
        fill 2
        quorate cluster start --dir net 0 1 2
        quorate fleet status --wait 120s
        quorate decision open treasury pay -y --timeout 90s
    "#;
    on_small_disks(&treasury("--nodes 3 --shards 4"), script);
}

/// Y401. A node gives back one file for good when it finds its disk full, and the filler takes that too.
#[test]
fn the_end_of_an_upgrade_does_not_end_a_node_whose_disk_is_full() {
    let script = r#"
        quorate fleet status --wait 120s
        until grep -q 'writes into room' net/nodes/0/node.log; do fill 0; sleep 0.2; done
        sleep 1
        fill 0
        pid=$(cat net/nodes/0/node.pid)
        quorate fleet finish-upgrade -k net/fleet/operator.key -y --timeout 90s
        until grep -q quorate/9 net/nodes/0/data/owner; do kill -0 $pid; sleep 0.2; done
        quorate rotation propose treasury --freeze --approve -k alice.key -k bob.key -y --timeout 90s
    "#;
    on_small_disks(&crate::executor::level_7::treasury(), script);
}

#[test]
fn disks_that_are_full_to_the_last_byte_free_themselves_under_a_retention() {
    fill_until_history_has_gone("");
}

#[test]
fn so_they_do_beside_a_program_that_goes_on_taking_whatever_is_free() {
    fill_until_history_has_gone("for node in 0 1 2; do fill $node; done;");
}

fn fill_until_history_has_gone(meanwhile: &str) {
    // On a starved machine an open can take longer than its life, and is then rightly refused.
    let script = r#"
        yes soon-to-expire | head -c 120000 > payload
        for _ in $(seq 20); do
            life=3
            until quorate decision open treasury --file payload --life ${life}s -y --timeout 90s > said 2>&1; do
                tail -n 3 said
                grep -q 'too late: the time to submit' said
                life=$((2 * life))
            done
        done
        for node in 0 1 2; do fill $node; done
        while grep -qr soon-to-expire net/nodes/*/data/log; do MEANWHILE sleep 0.5; done
    "#;
    let script = script.replace("MEANWHILE", meanwhile);
    on_small_disks(&treasury("--nodes 3 --shards 1 --retention 10s"), &script);
}

/// A pipe whose reader has gone fails each write in the same way.
#[test]
fn no_command_on_a_disk_panics_if_its_output_is_full() {
    let desk = treasury("--nodes 1 --shards 1");
    desk.ok("quorate cluster down --dir net");
    for command in ["disk inspect", "disk inspect --json", "node --give-up-log 0"] {
        desk.ok(&format!("quorate {command} --config net/nodes/0/node.toml > /dev/full"));
    }
}

#[test]
fn a_node_whose_file_system_hangs_stops_when_it_is_told_to() {
    if let Err(why) = std::fs::File::open("/dev/fuse") {
        return eprintln!("no disk can be made to hang here: /dev/fuse: {why}");
    }
    let script = r#"
        exec 3<> /dev/fuse
        mount -i -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 hung net/nodes/0/data
        sleep 3
        pid=$(cat net/nodes/0/node.pid)
        kill $pid
        timeout 120 sh -c "while grep -qs '^State:.[^Z]' /proc/$pid/status; do sleep 0.5; done"
    "#;
    on_small_disks(&treasury("--nodes 1 --shards 1"), script);
}

/// A file system that nobody serves is laid over the data. Closing its device ends the hang.
#[test]
fn a_node_whose_disk_hangs_still_says_that_it_runs() {
    if let Err(why) = std::fs::File::open("/dev/fuse") {
        return eprintln!("no disk can be made to hang here: /dev/fuse: {why}");
    }
    for threads in [1, 2] {
        let desk = treasury(&format!("--nodes 1 --shards 1 --threads {threads}"));
        let url = desk.cluster().node(0).unwrap().http;
        let script = format!(
            r#"
            exec 3<> /dev/fuse
            mount -i -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 hung net/nodes/0/data
            for _ in 1 2 3; do
                sleep 1
                curl -s --max-time 1 {url}/readyz || true
                curl -fsS --max-time 60 {url}/healthz
            done
            "#
        );
        on_small_disks(&desk, &script);
    }
}
