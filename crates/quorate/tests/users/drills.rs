//! A backup that is restored beside the fleet which it came from.

use crate::desk::{Desk, ONE_NODE, treasury};
use quorate_client::{Client, ClusterFile, Options};
use quorate_protocol::fleet::{Order, SignedOrder};
use quorate_protocol::{Endorsement, Failure, MAX_EXACT_NUMBER, Name};
use std::time::Duration;

/// With none of the command line's checks.
#[tokio::main(flavor = "current_thread")]
async fn close_by_the_api(desk: &Desk) -> Result<u64, Failure> {
    let file = ClusterFile::load(desk.path("restored/cluster.toml")).unwrap();
    let options = Options { deadline: Duration::from_secs(90), ..Options::default() };
    let client = Client::new(&file, options).unwrap();
    let fleet = client.committee(Name::fleet()).await.unwrap().epoch;
    let key = quorate_keys::read_secret_key(
        desk.path("net/fleet/operator.key"),
        quorate_keys::no_passphrase,
    )
    .unwrap();
    let mut signed = SignedOrder::unsigned(Order::CloseProving {}, fleet.hash(), MAX_EXACT_NUMBER);
    signed.restore = file.id_in_orders();
    signed.approvals.push(Endorsement::new(&key, &signed.message()));
    client.order(signed).await
}

#[test]
fn a_drill_cannot_close_proving_while_the_live_fleet_answers() {
    let desk = treasury(ONE_NODE);
    desk.ok("quorate fleet backup --out backup");
    assert_it_closes_only_once_the_live_fleet_is_off(desk);
}

#[test]
fn a_drill_cannot_close_proving_beside_a_live_fleet_that_has_new_keys() {
    let desk = treasury(ONE_NODE);
    desk.ok("quorate fleet backup --out backup && quorate key generate new.key");
    desk.ok("quorate fleet rekey 0 new.pub -k net/fleet/operator.key -y");
    desk.ok("quorate cluster stop --dir net 0 && cp new.key net/nodes/0/node.key");
    desk.ok("quorate cluster start --dir net 0 && quorate fleet status --healthy --wait 60s");
    assert_it_closes_only_once_the_live_fleet_is_off(desk);
}

/// Loses the fleet, and puts one that is restored from `backup` in its directory.
fn replace_by_a_restore(desk: &Desk) {
    desk.ok("quorate fleet backup --out backup && quorate cluster down --dir net && mv net lost");
    desk.ok(
        "quorate cluster restore --from backup --dir net --close-proving && cp -r lost/fleet net",
    );
}

#[test]
fn a_drill_cannot_close_proving_while_a_live_fleet_that_was_itself_restored_answers() {
    let desk = treasury(ONE_NODE);
    replace_by_a_restore(&desk);
    desk.ok("quorate cluster up --dir net && quorate fleet status --healthy --wait 60s");
    desk.ok("rm -r backup && quorate fleet backup --out backup");
    assert_it_closes_only_once_the_live_fleet_is_off(desk);
}

#[test]
fn a_drill_cannot_close_proving_while_another_restore_answers_at_the_backups_addresses() {
    let desk = treasury(ONE_NODE);
    replace_by_a_restore(&desk);
    let manifest: serde_json::Value = desk.read("backup/backup.json").parse().unwrap();
    let (address, config) =
        (&manifest["network"]["nodes"][0]["peer_address"], "net/nodes/0/node.toml");
    desk.ok(&format!("sed -i '/^peer_listen/d' {config}"));
    desk.write(config, format!("peer_listen = {address}\n{}", desk.read(config)));
    desk.ok("quorate cluster up --dir net");
    assert_it_closes_only_once_the_live_fleet_is_off(desk);
}

fn assert_it_closes_only_once_the_live_fleet_is_off(desk: Desk) {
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
    let refusal = close_by_the_api(&desk).unwrap_err().to_string();
    assert!(refusal.contains("of the old fleet still answers"), "{refusal}");
    let open = format!("quorate decision open treasury pay {drill}");
    desk.exits(3, &open, "takes nothing new");

    desk.ok(&format!("quorate cluster down --dir net && quorate submit order.json {drill}"));
    desk.ok(&open);
}
