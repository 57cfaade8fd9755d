//! Promise S for scripts and for the Rust client: nothing tells them to pay an approval that is held.

use crate::desk::{Desk, ONE_NODE, treasury};
use quorate_client::{Approvals, Client, ClusterFile, Committee, Options, Owing, Turn};
use quorate_crypto::{Hash, SecretKey};
use quorate_protocol::{Choice, Endorsement, MAX_REVOKED, Subject, Vote};
use quorate_protocol::{proof::Certificate, stream::Selection};
use serde_json::Value;

const HONEST: &str = "-k alice.key -k bob.key";

fn approved(desk: &Desk, committee: &str, payload: &str, keys: &str) -> String {
    desk.id(&format!(
        "quorate decision open {committee} {payload} --reference {payload} --approve {keys}"
    ))
}

/// As the desk's user has verified it.
pub fn chosen(desk: &Desk, committee: &str) -> Committee {
    let network = ClusterFile::load(desk.path("net/cluster.toml")).unwrap().network;
    let pins = quorate_pins::Pins { folder: desk.path("home/pins"), demanded: None };
    let pin = pins.get(network, committee.parse().unwrap()).unwrap().unwrap();
    Committee::trusting(pin.verified.unwrap())
}

fn rotate(desk: &Desk, edits: &str) {
    desk.json(&format!("quorate rotation propose treasury {edits} --approve {HONEST}"));
}

fn get(desk: &Desk, path: &str) -> String {
    let node = &ClusterFile::load(desk.path("net/cluster.toml")).unwrap().nodes[0].address;
    desk.ok(&format!("curl -sf 'http://{node}/v1/{path}'"))
}

#[test]
fn waiting_exits_11_for_an_approval_that_is_held() {
    let desk = treasury(ONE_NODE);
    let sound = approved(&desk, "treasury", "sound", HONEST);
    let stolen = approved(&desk, "treasury", "stolen", "-k alice.key -k carol.key");
    let wait = |code, id: &str, saying| {
        desk.exits(code, &format!("quorate decision wait treasury {id}"), saying)
    };
    rotate(&desk, "--freeze");
    wait(11, &sound, "HELD, since the committee is frozen");
    rotate(&desk, "--unfreeze");
    rotate(&desk, "--remove carol");
    wait(0, &stolen, "is approved");

    let revoke =
        format!("quorate rotation propose treasury --revoke carol.pub --approve {HONEST} --yes");
    desk.exits(0, &revoke, "revoke a key with no seat");
    wait(0, &sound, "is approved");
    wait(11, &stolen, "HELD, since it rests on a revoked key");
    desk.exits(11, &format!("quorate decision wait treasury {stolen} --json"), r#""revoked""#);
    desk.exits(0, &format!("quorate decision show treasury {stolen}"), "carol (revoked key)");
    desk.exits(0, "quorate decision list treasury --all", "approved (HELD)");
    desk.exits(11, "quorate decision open treasury stolen --reference stolen --yes", "revoked key");
    desk.exits(
        2,
        &format!("quorate rotation propose treasury --add carol.pub {HONEST} --yes"),
        "is revoked",
    );
}

#[test]
fn a_vote_that_was_never_sent_clears_no_saved_approval() {
    let desk = treasury(ONE_NODE);
    let sound = approved(&desk, "treasury", "sound", HONEST);
    let stolen = desk.id("quorate decision open treasury stolen --approve -k alice.key");
    desk.json(&format!("quorate decision reject treasury {stolen} -k bob.key"));
    desk.json(&format!("quorate decision approve treasury {stolen} -k carol.key"));
    let plain = |id: &str| get(&desk, &format!("committees/treasury/decisions/{id}/certificate"));
    let ours = |id: &str| desk.ok(&format!("quorate decision certificate treasury {id}"));
    let (old, new) = (plain(&stolen), ours(&stolen));
    rotate(&desk, "--revoke carol.pub");
    desk.ok("quorate committee history treasury --out chain.json");

    let bob = quorate_keys::read_secret_key(desk.path("bob.key"), quorate_keys::no_passphrase);
    let bob = bob.unwrap();
    let with_bob = |saved: &str, kept| {
        let mut it: Certificate = serde_json::from_str(saved).unwrap();
        let (epoch, id) = (it.epoch.hash(), it.open.body.id());
        let vote = Vote::message_for(Subject::Decision, &epoch, &id, Choice::Approve);
        it.rejections.clear();
        it.approvals.truncate(kept);
        it.approvals.push(Endorsement::new(&bob, &vote));
        serde_json::to_string(&it).unwrap()
    };
    let gate = |saved: String, code, saying| {
        std::fs::write(desk.path("proof.json"), saved).unwrap();
        desk.exits(code, "quorate verify chain.json proof.json --approved", saying);
    };
    gate(with_bob(&old, 2), 6, "fetch the certificate again");
    gate(with_bob(&old, 1), 6, "fetch the certificate again");
    gate(with_bob(&new, 2), 11, "rests on a revoked key");
    gate(with_bob(&new, 1), 7, "the receipt is not signed");
    gate(ours(&sound), 0, "is approved");
    gate(plain(&sound), 6, "fetch the certificate again");
    desk.exits(0, "quorate verify chain.json proof.json --csv rows.csv", "MAY BE HELD");
    assert!(!desk.read("rows.csv").contains(",clear,"));
}

#[test]
fn a_key_that_leaves_with_or_during_a_freeze_must_be_revoked_and_is_not_by_a_guess() {
    for (before, edits) in [("--drill", "--freeze"), ("--freeze", ""), ("--freeze", "--unfreeze")] {
        let desk = treasury(ONE_NODE);
        rotate(&desk, before);
        let remove = format!("quorate rotation propose treasury {edits} --remove carol -y");
        desk.exits(2, &remove, "If it was stolen, revoke it");
        desk.exits(0, &format!("{remove} --revoke carol.pub"), "revoke carol's key");
    }
}

#[test]
fn verifying_offline_goes_by_the_newest_epoch_that_it_knows() {
    let desk = treasury(ONE_NODE);
    let sound = approved(&desk, "treasury", "sound", HONEST);
    let stolen = approved(&desk, "treasury", "stolen", "-k alice.key -k carol.key");
    desk.ok(&format!("quorate decision certificate treasury {sound} --out sound.json"));
    desk.ok(&format!("quorate decision certificate treasury {stolen} --out stolen.json"));
    desk.ok("quorate committee history treasury --out old.json");
    rotate(&desk, "--revoke carol.pub");
    desk.ok("quorate committee history treasury --out new.json");
    desk.write(
        "saved.json",
        get(&desk, &format!("committees/treasury/decisions/{stolen}/certificate")),
    );
    desk.ok(&format!("quorate decision certificate treasury {stolen} --out late.json"));
    let genesis = &desk.json("quorate committee show treasury")["genesis"];

    let stranger =
        format!("QUORATE_HOME=other quorate verify --cluster net/cluster.toml --genesis {genesis}");
    assert!(
        !desk.exits(0, &format!("{stranger} old.json stolen.json"), "is approved").contains("HELD")
    );
    desk.exits(
        11,
        &format!("{stranger} old.json stolen.json --approved"),
        "rests on a revoked key",
    );
    for files in [
        "new.json stolen.json",
        "old.json stolen.json sound.json new.json",
        "old.json saved.json",
        "old.json late.json",
    ] {
        desk.exits(11, &format!("{stranger} {files} --approved"), "rests on a revoked key");
        desk.exits(0, &format!("{stranger} {files}"), "HELD");
    }
    desk.exits(0, &format!("{stranger} new.json sound.json --approved"), "is approved");
    desk.exits(11, "quorate verify old.json stolen.json --approved", "rests on a revoked key");
}

#[test]
fn verifying_offline_knows_what_this_machine_has_just_revoked_or_frozen() {
    for (command, saying) in [
        ("key revoke carol.pub", "rests on a revoked key"),
        ("rotation propose treasury --freeze --approve", "frozen"),
    ] {
        let desk = treasury(ONE_NODE);
        let stolen = approved(&desk, "treasury", "stolen", "-k alice.key -k carol.key");
        desk.ok(&format!("quorate decision certificate treasury {stolen} --out stolen.json"));
        desk.ok("quorate committee history treasury --out old.json");
        desk.json(&format!("quorate {command} {HONEST}"));
        desk.exits(11, "quorate verify old.json stolen.json --approved", saying);
    }
}

const THAW: &str = "quorate rotation propose treasury --unfreeze -k alice.key --yes";

/// Frozen, under a time lock.
fn locked() -> Desk {
    let desk = treasury(ONE_NODE);
    rotate(&desk, "--rotation-delay 1h");
    rotate(&desk, "--freeze");
    desk
}

#[test]
fn a_thaw_is_refused_while_a_revocation_is_open() {
    let desk = locked();
    let thaw = desk.id("quorate rotation propose treasury --unfreeze");
    let approve = format!("quorate rotation approve treasury {thaw}");
    desk.ok(&format!("{approve} --out vote.json && quorate sign vote.json --yes"));
    let id = desk.id("quorate rotation propose treasury --revoke carol.pub");

    desk.exits(3, THAW, "carol's key is reported as stolen by alice");
    for command in [&format!("{approve} --yes"), "quorate submit vote.json"] {
        desk.exits(3, command, "barred");
    }
    desk.ok(&format!("quorate rotation withdraw treasury {id} --yes"));
    desk.exits(3, THAW, "reported as stolen");
    desk.exits(0, &format!("{THAW} --pardon carol.pub"), "PARDON carol's key");
}

#[test]
fn a_thaw_is_refused_after_a_restart_has_cancelled_a_revocation() {
    let desk = locked();
    rotate(&desk, "--revoke carol.pub");
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    desk.exits(3, THAW, "carol's key is reported");
    desk.ok(&format!("{THAW} --revoke carol.pub"));
}

#[test]
fn a_thaw_is_refused_after_a_rival_has_made_a_revocation_stale_even_if_it_was_the_thiefs() {
    let desk = treasury(ONE_NODE);
    rotate(&desk, "--freeze");
    desk.json("quorate rotation propose treasury --revoke alice.pub -k carol.key");
    desk.json("quorate rotation propose treasury --revoke carol.pub");
    rotate(&desk, "--drill");
    desk.exits(3, THAW, "carol's key is reported");
    rotate(&desk, "--revoke carol.pub");
    desk.exits(3, THAW, "alice's key is reported");
    rotate(&desk, "--unfreeze --pardon alice.pub");
}

#[test]
fn a_key_is_stopped_on_a_low_disk() {
    let desk = treasury(ONE_NODE);
    rotate(&desk, "--rotation-delay 1h");
    desk.ok("quorate cluster down --dir net");
    desk.ok("sed -i '1i disk_reserve_mib = 4000000000' net/nodes/0/node.toml");
    desk.ok("quorate cluster up --dir net");
    desk.json("quorate rotation propose treasury --drill");
    desk.ok(&format!(
        "timeout 120 quorate key revoke carol.pub --freeze {HONEST} --yes --timeout 1h"
    ));
    desk.exits(0, "quorate committee show treasury", "FROZEN");
    desk.exits(3, THAW, "carol's key is reported");
}

#[test]
fn a_thaw_is_refused_however_a_revocations_freeze_came_about() {
    let stories: [&dyn Fn(&Desk); 2] = [
        // A removal with a freeze, which the stolen key approves just before it is withdrawn.
        &|desk| {
            let id = desk.id("quorate rotation propose treasury --revoke carol.pub --freeze");
            desk.json(&format!("quorate rotation approve treasury {id} -k carol.key"));
            desk.json(&format!("quorate rotation withdraw treasury {id}"));
        },
        // Another rotation comes between a report and the freeze.
        &|desk| {
            desk.exits(10, "quorate key revoke carol.pub -y", "NOT YET STOPPED in treasury");
            let id =
                desk.id(&format!("quorate rotation propose treasury --drill --approve {HONEST}"));
            desk.exits(0, &format!("quorate rotation wait treasury {id}"), "executed");
        },
    ];
    for story in stories {
        let desk = treasury(ONE_NODE);
        rotate(&desk, "--rotation-delay 1s");
        story(&desk);
        rotate(&desk, "--freeze");
        desk.exits(3, THAW, "carol's key is reported");
    }
}

#[test]
fn a_thaw_is_refused_if_a_revocation_could_not_drop_its_key() {
    for before in ["--threshold 3", "--threshold 3 --freeze"] {
        let desk = treasury(ONE_NODE);
        rotate(&desk, &format!("{before} -k carol.key"));
        let revoke = format!("quorate key revoke carol.pub --freeze {HONEST} -k carol.key --yes");
        desk.exits(0, &revoke, "CANNOT drop this key");
        desk.exits(3, THAW, "carol's key is reported");
    }
}

#[test]
fn a_thaw_is_refused_if_the_stolen_key_is_the_only_voter() {
    for before in ["--drill", "--freeze"] {
        let desk = treasury(ONE_NODE);
        rotate(&desk, "--remove bob --remove carol --threshold 1");
        desk.json(&format!("quorate rotation propose treasury {before} --approve -k alice.key"));
        desk.exits(0, "quorate key revoke alice.pub --freeze --yes", "CANNOT drop this key");
        desk.exits(3, THAW, "alice's key is reported");
        desk.json("quorate key replace alice.pub dana.pub --revoke -k alice.key -k dana.key");
        desk.json("quorate rotation propose treasury --unfreeze --approve -p dana");
    }
}

#[test]
fn a_revocation_bars_the_thaw_of_a_bare_freeze_that_was_proposed_before() {
    let all = format!("{HONEST} -k carol.key");
    for (change, revokers) in [
        ("--rotation-delay 1h", "-k alice.key"),
        ("--rotation-delay 1h", HONEST),
        ("--threshold 3", HONEST),
        ("--threshold 3", &all),
    ] {
        let desk = treasury(ONE_NODE);
        rotate(&desk, &format!("{change} -k carol.key"));
        let freeze = desk.id("quorate rotation propose treasury --freeze --approve");
        desk.run(&format!("quorate key revoke carol.pub --freeze {revokers} --yes"));
        desk.run(&format!("quorate rotation approve treasury {freeze} {all} --yes"));
        desk.exits(0, "quorate committee show treasury", "FROZEN");
        desk.exits(3, THAW, "carol's key is reported");
    }
}

#[cfg(feature = "outside-tools")]
#[test]
fn a_thaw_is_refused_if_the_freeze_came_days_and_a_rotation_after_the_revocation() {
    let desk = treasury(ONE_NODE);
    desk.exits(10, "quorate key revoke carol.pub --freeze -y", "1 of the 2 reports");
    let library = quorate_bench::LIBFAKETIME;
    let library = format!("LD_PRELOAD='{library}' FAKETIME_DONT_FAKE_MONOTONIC=1");
    let days = ["1", "9"].map(|it| format!("{library} FAKETIME=+{it}d"));
    for (clock, change) in days.iter().zip(["--drill", "--freeze"]) {
        desk.ok("quorate cluster down --dir net");
        desk.ok(&format!("{clock} quorate cluster up --dir net"));
        desk.json(&format!(
            "{clock} quorate rotation propose treasury {change} --approve {HONEST}"
        ));
    }
    desk.exits(3, &format!("{} {THAW}", days[1]), "carol's key is reported");
}

#[test]
fn a_thaw_is_refused_if_a_restore_may_have_lost_a_revocation() {
    let desk = locked();
    desk.json("quorate fleet backup --out backup");
    desk.json(&format!("quorate key revoke carol.pub {HONEST}"));
    let _stopper = crate::restores::lose_and_restore(&desk);
    crate::backup::close_proving(&desk, "restored");
    let thaw = format!("{THAW} {}", crate::backup::RESTORED);
    desk.exits(3, &thaw, "REPORTS MAY BE LOST");
    // Another key may have been reported too.
    desk.exits(3, &format!("{thaw} --revoke carol.pub"), "REPORTS MAY BE LOST");
    let pardon = format!("{thaw} --revoke carol.pub --pardon lost");
    desk.exits(0, &pardon, "PARDON any key whose report was lost");
}

#[test]
fn a_thaw_is_refused_although_the_list_of_revoked_keys_is_full() {
    let desk = treasury(ONE_NODE);
    let key = |nth: usize| SecretKey::from_seed(Hash::of(&nth.to_le_bytes()).0).public_key();
    let strangers: String = (0..MAX_REVOKED).map(|it| format!("--revoke {} ", key(it))).collect();
    rotate(&desk, &format!("{strangers} --freeze"));
    desk.json("quorate key revoke carol.pub");
    desk.exits(3, THAW, "carol's key is reported");
    desk.json("quorate key revoke carol.pub -p bob");
    desk.ok(THAW);
}

#[test]
fn a_revocation_stops_a_thaw_that_the_stolen_key_could_finish() {
    let desk = treasury(ONE_NODE);
    rotate(&desk, "--freeze");
    let thaw = desk.id("quorate rotation propose treasury --unfreeze --approve");
    // Bob lacks a second vote for the removal.
    desk.ok("quorate key revoke carol.pub -p bob --yes");
    assert_eq!(desk.json(&format!("quorate rotation show treasury {thaw}"))["outcome"], "barred");
    desk.exits(0, "quorate key revoke carol.pub --yes", "is executed as epoch 3");
}

#[test]
fn http_gives_the_clearance_in_reads_pages_and_streams() {
    let desk = treasury(ONE_NODE);
    let id = approved(&desk, "treasury", "stolen", "-k alice.key -k carol.key");
    let ask = |path: &str| get(&desk, path).parse::<Value>().unwrap();
    let clearances = || {
        let (read, page) = (
            ask(&format!("committees/treasury/decisions/{id}")),
            ask("outcomes/0?committee=treasury"),
        );
        [read["tally"]["clearance"].clone(), page["endings"][0]["tally"]["clearance"].clone()]
    };
    assert_eq!(clearances(), ["clear"; 2]);
    let late = desk.id("quorate decision open treasury late --approve -k carol.key");
    let node = &ClusterFile::load(desk.path("net/cluster.toml")).unwrap().nodes[0].address;
    let follow = format!("curl -sN 'http://{node}/v1/outcomes?committee=treasury' >stream");
    let _stream = crate::desk::Running::start(&desk, &follow);
    let streamed = |what: &str| {
        desk.ok(&format!("timeout 120 sh -c 'until grep -qs {what} stream; do sleep 0.1; done'"))
    };
    streamed("clear");

    rotate(&desk, "--revoke carol.pub");
    assert_eq!(clearances(), ["revoked"; 2]);
    let revoked = ask("committees/treasury")["revoked"].take();
    assert!(revoked.as_array().unwrap().contains(&desk.read("carol.pub").trim().into()));
    desk.exits(0, &format!("quorate decision approve treasury {late} --yes"), "HELD");
    streamed("revoked");
}

async fn next(approvals: &mut Approvals) -> String {
    let text = |payload: &[u8]| String::from_utf8_lossy(payload).into_owned();
    match approvals.next().await.unwrap() {
        Turn::Act(it) => format!("pay {}", text(&it.open.body.payload.0)),
        Turn::Held(it, clearance) => format!("{clearance} {}", text(&it.open.body.payload.0)),
        Turn::Gap(cause) => panic!("{cause:?}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_rust_payer_stops_between_two_payments_and_goes_on_after_a_restart_and_the_thaw() {
    let desk = treasury("--nodes 1 --shards 1");
    desk.json("quorate committee found payroll alice.pub --threshold 1");
    approved(&desk, "treasury", "first", HONEST);
    approved(&desk, "treasury", "second", HONEST);
    approved(&desk, "treasury", "stolen", "-k alice.key -k carol.key");
    approved(&desk, "treasury", "third", HONEST);
    approved(&desk, "payroll", "wages", "");
    let file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
    let client = Client::new(&file, Options::default()).unwrap();
    let pinned = ["treasury", "payroll"].map(|it| chosen(&desk, it));
    let mut approvals =
        client.approvals_of(pinned.clone(), Selection::default(), Owing::default()).await.unwrap();
    assert_eq!(next(&mut approvals).await, "pay first");
    rotate(&desk, "--freeze --revoke carol.pub");
    for expected in ["frozen second", "revoked stolen", "frozen third", "pay wages"] {
        assert_eq!(next(&mut approvals).await, expected);
    }

    let saved = serde_json::to_string(approvals.position()).unwrap();
    let saved = serde_json::from_str(&saved).unwrap();
    let mut approvals = client.approvals_of(pinned, Selection::default(), saved).await.unwrap();
    approved(&desk, "payroll", "bonus", "");
    assert_eq!(next(&mut approvals).await, "pay bonus");
    rotate(&desk, "--unfreeze");
    approved(&desk, "treasury", "fourth", HONEST);
    for expected in ["pay second", "pay third", "pay fourth"] {
        assert_eq!(next(&mut approvals).await, expected);
    }
}

#[test]
fn waiting_needs_a_genesis_that_somebody_chose() {
    let desk = treasury(ONE_NODE);
    let id = approved(&desk, "treasury", "sound", HONEST);
    let genesis = chosen(&desk, "treasury").head().genesis();
    let elsewhere = "QUORATE_HOME=elsewhere QUORATE_CLUSTER=net/cluster.toml quorate decision";
    let wait = format!("{elsewhere} wait treasury {id}");
    desk.exits(2, &wait, "nobody has given the genesis of treasury");
    // A pin of first use is no choice.
    desk.ok(&format!("{elsewhere} show treasury {id}"));
    desk.exits(2, &wait, "nobody has given the genesis of treasury");
    desk.exits(7, &format!("{wait} --genesis {}", Hash::of(b"another")), "--genesis says");
    desk.ok(&format!("{wait} --genesis {genesis}"));
    desk.ok(&wait);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_rust_payer_takes_no_committee_that_only_the_server_has_chosen() {
    let desk = treasury(ONE_NODE);
    approved(&desk, "treasury", "sound", HONEST);
    let file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
    let (client, ours) =
        (Client::new(&file, Options::default()).unwrap(), chosen(&desk, "treasury"));
    let read = async |genesis| client.reader().committee(ours.name(), genesis, None).await.unwrap();
    let follow =
        |pinned: Vec<_>| client.approvals_of(pinned, Selection::default(), Owing::default());
    for (pinned, why) in [(vec![], "no committee is pinned"), (vec![read(None).await], "genesis")] {
        assert!(follow(pinned).await.is_err_and(|it| it.to_string().contains(why)), "{why}");
    }
    let mut approvals = follow(vec![read(Some(ours.head().genesis())).await]).await.unwrap();
    assert_eq!(next(&mut approvals).await, "pay sound");
}

#[test]
fn the_gate_of_verify_does_not_take_the_fleet_committee_for_chosen() {
    let desk = treasury(ONE_NODE);
    let id = approved(&desk, "fleet", "loot", "-k net/fleet/operator.key");
    desk.ok("quorate committee history fleet --out chain.json");
    desk.ok(&format!("quorate decision certificate fleet {id} --out proof.json"));
    let verify = "quorate verify chain.json proof.json";
    desk.exits(0, verify, "as pinned");
    desk.exits(2, &format!("{verify} --approved"), "--genesis");
    let genesis = chosen(&desk, "fleet").head().genesis();
    desk.ok(&format!("{verify} --approved --genesis {genesis}"));
}
