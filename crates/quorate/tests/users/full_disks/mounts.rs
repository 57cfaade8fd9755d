//! Nodes that start on a bare mount point, and then get their disks back.

use super::on_small_disks;
use crate::desk::treasury;

/// Keeps each disk while it is not mounted on its node's data directory.
const DISKS: &str = r#"
for node in net/nodes/*; do mkdir $node/disk && mount --bind $node/data $node/disk; done
attach() { mount --bind net/nodes/$1/disk net/nodes/$1/data; }
detach() { umount net/nodes/$1/data; }
start() { quorate cluster start --dir net $*; }
stop() { quorate cluster stop --dir net $*; }
heal() { quorate fleet status --healthy --wait 120s; }
"#;

#[test]
fn a_shard_of_a_running_fleet_waits_for_disks_that_are_not_mounted() {
    let script = r#"
        id=$(quorate decision open treasury pay -y --timeout 90s --json | grep -o '"id": *"[^"]*' | head -1 | cut -d'"' -f4)
        replicas=$(quorate fleet status --json | tr -d ' \n' | sed -E 's/.*"replicas":\[([0-9,]*).*/\1/; s/,/ /g')
        stop $replicas
        for node in $replicas; do detach $node; done
        start $replicas
        if quorate fleet status --wait 10s; then exit 1; fi
        for node in $replicas; do sleep 3; stop $node; attach $node; start $node; done
        heal
        quorate decision show treasury $id --timeout 90s --json | grep '"outcome": *"open"'
    "#;
    on_small_disks(&treasury("--nodes 7 --replicas 3 --shards 1"), &format!("{DISKS}{script}"));
}

/// The file system with its list of peers is full before one start, and turns read-only during the next.
#[test]
fn a_node_that_cannot_note_its_directory_never_becomes_ready() {
    let script = r#"
        stop 2
        mkdir root && mount -t tmpfs -o size=64k root root && mv net/nodes/2/node.peers.json root
        sed -i "1i peers_file = '$PWD/root/node.peers.json'" net/nodes/2/node.toml
        detach 2; start 2; heal; stop 2; attach 2
        run() { timeout 90 quorate node --config net/nodes/2/node.toml > $1 2>&1 || true; }

        cat /dev/zero > root/filler || true
        run first
        grep 'must note that' first
        rm root/filler

        stop 0 1
        run second &
        until grep -qs 'opened the data directory' second; do sleep 0.1; done
        until mount -o remount,bind,ro $PWD/root; do sleep 0.1; done
        start 0 1
        wait
        grep 'which it cannot write' second
        mount -o remount,bind,rw $PWD/root
        start 2
        heal
    "#;
    on_small_disks(&treasury("--nodes 3 --shards 1"), &format!("{DISKS}{script}"));
}
