//! Stolen keys that no epoch marks: their revocation is unfinished, or they only left in a freeze.

use super::{HELD, NOTHING};
use crate::desk::{Desk, ONE_NODE, treasury};
use quorate_client::{Client, ClusterFile, HoldCause, Turn};
use quorate_protocol::Clearance;

const UNSETTLED: &str = "a key that may be stolen has been neither revoked nor pardoned";

impl Desk {
    /// Has a guardian approve the revocation of Carol's key. Returns that recovery.
    fn begin_recovery(&self) -> String {
        self.rotate("--guardian dana.pub -k dana.key");
        let recover = "quorate rotation propose treasury --revoke carol.pub --approve";
        let id = self.id(&format!("{recover} -k dana.key"));
        let approve = format!("quorate rotation approve treasury {id} -k alice.key -k bob.key -y");
        self.exits(10, &approve, "is approved, and waits");
        id
    }

    /// How a wait, a pin and a library's feed judge the first approval, which is `id`.
    #[track_caller]
    fn expect_hold(&self, id: &str, cause: Option<HoldCause>) {
        let expected = cause.map_or(Clearance::Clear, HoldCause::clearance);
        let code = if expected == Clearance::Clear { 0 } else { HELD };
        self.exits(code, &format!("quorate decision wait treasury {id}"), "");
        let shown = self.json(&format!("quorate decision show treasury {id}"));
        assert_eq!(shown["clearance"], expected.to_string());
        assert_eq!(shown["held"]["cause"], serde_json::json!(cause));
        let first_turn = async {
            let file = ClusterFile::load(self.path("net/cluster.toml"))?;
            let client = Client::new(&file, Default::default())?;
            let genesis = serde_json::from_value(shown["genesis"].clone())?;
            let pin = client.reader().committee("treasury".parse()?, genesis, None).await?;
            let certificate = client.reader().certificate(&pin, id.parse()?).await?;
            let live = client.reader().live(&pin).await?;
            let held = pin.held(&certificate, live.revocation);
            assert_eq!(held.as_ref().map(|it| it.cause), cause);
            if let Some(it) = &held {
                let answer = format!("HELD, since {}. {}", it.why, it.remedy);
                self.exits(HELD, &format!("quorate decision wait treasury {id}"), &answer);
                self.ok(&format!("quorate decision certificate treasury {id} --out {id}.json"));
                self.ok("quorate committee history treasury --out chain.json");
                let verify = format!("quorate verify --approved chain.json {id}.json");
                self.exits(HELD, &verify, &format!("since {}. {}", it.why, it.remedy));
                self.ok(&format!("rm chain.json {id}.json"));
                self.exits(0, "quorate decision list treasury --all", "approved (HELD)");
            }
            let mut feed =
                client.approvals_of([pin], Default::default(), Default::default()).await?;
            match feed.next().await? {
                Turn::Act(_) => Ok(Clearance::Clear),
                Turn::Held(_, clearance) => {
                    assert_eq!(feed.reason(), held.as_ref());
                    Ok(clearance)
                }
                Turn::Gap(cause) => anyhow::bail!("{cause:?}"),
            }
        };
        assert_eq!(tokio::runtime::Runtime::new().unwrap().block_on(first_turn).unwrap(), expected);
    }
}

#[test]
fn a_thief_is_not_paid_while_the_recovery_that_revokes_his_keys_waits() {
    let desk = treasury(ONE_NODE);
    let recovery = desk.begin_recovery();
    let id = desk.approve("treasury", "loot", "carol bob");
    assert_eq!(desk.execute(HELD, "", UNSETTLED), NOTHING);
    desk.expect_hold(&id, Some(HoldCause::UnsettledKey));
    desk.exits(0, "quorate decision list treasury --all", "HELD");

    desk.json(&format!("quorate rotation veto treasury {recovery} -k carol.key -k bob.key"));
    assert_eq!(
        desk.execute(HELD, "", "revoke or pardon each key"),
        NOTHING,
        "the thief's veto pays him"
    );
    let listed = desk.json("quorate rotation unfinished")["unfinished"].take();
    assert_eq!((&listed[0]["proposal"], &listed[0]["is_held"]), (&recovery.into(), &true.into()));
    desk.rotate("--pardon carol.pub");
    desk.rotate("--pardon dana.pub");
    desk.exits(0, "quorate rotation unfinished treasury", "no unfinished revocation");
    desk.expect_hold(&id, None);
    assert_eq!(desk.execute(0, "", ""), ["loot"]);
}

#[test]
fn a_client_that_does_not_say_that_it_understands_holds_gets_no_proof_during_one() {
    let desk = treasury("--nodes 1 --shards 1");
    let id = desk.approve("treasury", "loot", "carol bob");
    let node = desk.cluster().node(0).unwrap().http.clone();
    let get = |options: &str, path: &str| -> serde_json::Value {
        desk.ok(&format!("curl -sS {options} '{node}/v1/{path}'")).parse().unwrap()
    };
    let certificate = format!("committees/treasury/decisions/{id}/certificate");
    let proofs = |options: &str| {
        let feed = get(options, "outcomes/0?proofs=true")["endings"][0]["proof"].take();
        [feed.is_object(), get(options, &certificate)["receipt"].is_object()]
    };
    assert_eq!(proofs(""), [true, true]);

    let recovery = desk.begin_recovery();
    assert_eq!(proofs(""), [false, false]);
    assert!(get("", &certificate).to_string().contains("quorate-understands: holds"));
    assert_eq!(proofs("-H 'Quorate-Understands: more, holds'"), [true, true]);
    // Past the bounds: a payer's last look at its committee is the read that a member makes before a veto.
    assert_eq!(get("", "committees/treasury")["revocation"], "unfinished");
    assert_eq!(get("", &format!("committees/treasury/proposals/{recovery}"))["outcome"], "open");

    desk.rotate("--freeze --pardon carol.pub");
    assert_eq!(proofs(""), [false, true], "every payer sees a freeze");
}

#[test]
fn a_pin_tells_a_freeze_from_a_revoked_key() {
    let desk = treasury(ONE_NODE);
    let id = desk.approve("treasury", "loot", "carol bob");
    desk.rotate("--freeze");
    desk.expect_hold(&id, Some(HoldCause::Frozen));
    desk.rotate("--revoke carol.pub");
    desk.expect_hold(&id, Some(HoldCause::RevokedKey));
}

#[test]
fn a_thief_is_not_paid_once_the_guardians_have_approved_it_and_the_new_members_have_yet_to() {
    let desk = treasury(ONE_NODE);
    desk.rotate("--guardian dana.pub -k dana.key");
    desk.json("quorate rotation propose treasury --revoke carol.pub --approve -k dana.key");
    desk.approve("treasury", "loot", "carol bob");
    assert_eq!(desk.execute(HELD, "", UNSETTLED), NOTHING);
}

#[test]
fn nor_after_a_restart_has_cancelled_it() {
    let desk = treasury(ONE_NODE);
    desk.begin_recovery();
    let id = desk.approve("treasury", "loot", "carol bob");
    desk.approve("treasury", "rent", "alice bob");
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    assert_eq!(desk.execute(HELD, "", UNSETTLED), NOTHING);
    desk.exits(HELD, &format!("quorate decision wait treasury {id}"), "revocation");
    desk.exits(0, "quorate committee show treasury", UNSETTLED);

    desk.rotate("--revoke carol.pub");
    assert_eq!(desk.execute(HELD, "", "revoked"), ["rent"]);
}

#[test]
fn every_payer_holds_the_approvals_of_a_key_that_left_in_a_freeze() {
    let desk = super::level_7::treasury();
    let id = desk.approve("treasury", "loot", "carol bob");
    let honest = desk.approve("treasury", "rent", "alice bob");
    desk.json(&format!("quorate decision certificate treasury {id} --out loot.json"));
    desk.json("quorate committee history treasury --out chain1.json");
    desk.rotate("--freeze");
    desk.json("quorate committee history treasury --out chain2.json");
    desk.remove_in_a_freeze("carol", "net");
    desk.rotate("--unfreeze");
    desk.json(&format!("quorate decision certificate treasury {honest} --out rent.json"));
    for old in ["chain1.json", "chain2.json"] {
        desk.exits(HELD, &format!("quorate verify --approved {old} loot.json"), "left in a freeze");
        desk.ok(&format!("quorate verify --approved {old} rent.json"));
    }
    assert_eq!(desk.execute(HELD, "", "retired in an incident"), ["rent"]);
    desk.expect_hold(&id, Some(HoldCause::LeftInFreeze));
    desk.ok(&format!("quorate decision wait treasury {honest}"));
    desk.json("quorate committee history treasury --out chain.json");
    desk.exits(HELD, "quorate verify --approved chain.json loot.json", "left in a freeze");
}

#[test]
fn so_it_does_in_a_committee_that_has_revoked_another_key_and_after_the_upgrade() {
    let desk = super::level_7::treasury();
    desk.rotate("--add dana.pub -k dana.key -k carol.key");
    desk.rotate("--revoke dana.pub -k carol.key");
    let id = desk.approve("treasury", "loot", "carol bob");
    desk.rotate("--freeze -k carol.key");
    desk.remove_in_a_freeze("carol", "net");
    desk.rotate("--unfreeze");
    let named = "the key of carol left in a freeze in epoch 5 and was not revoked";
    for command in ["show", "history"] {
        desk.exits(0, &format!("quorate committee {command} treasury"), named);
    }
    let finish = "quorate fleet finish-upgrade -k net/fleet/operator.key -y";
    desk.exits(0, finish, "`committee history` names it: treasury\n");
    let pardon = "quorate rotation propose treasury --pardon carol.pub --approve -y";
    desk.exits(0, &format!("{pardon} -k alice.key -k bob.key"), "No pardon changes that");
    desk.expect_hold(&id, Some(HoldCause::LeftInFreeze));
    assert_eq!(desk.execute(HELD, "", "retired in an incident"), NOTHING);
}

#[test]
fn a_verifier_of_files_holds_while_a_revocation_waits() {
    let desk = treasury(ONE_NODE);
    desk.begin_recovery();
    let id = desk.approve("treasury", "loot", "carol bob");
    desk.run(&format!("quorate decision certificate treasury {id} --out loot.json"));
    desk.json("quorate committee history treasury --out chain.json");
    let (code, said) = desk.run("quorate verify --approved chain.json loot.json");
    assert_eq!(code, HELD, "{said}");
}

#[test]
fn the_removal_of_a_reported_key_is_reviewed_as_a_hold_and_is_not_called_a_revocation() {
    let desk = treasury(ONE_NODE);
    let id = desk.approve("treasury", "rent", "alice bob");
    desk.ok("quorate key revoke carol.pub --freeze --out reports.json -p bob");
    desk.exits(10, "quorate sign reports.json -p bob -y && quorate submit reports.json", "");
    let remove = "quorate rotation propose treasury --remove carol --approve -y";
    desk.exits(0, &format!("{remove} -k alice.key -k bob.key"), "HOLDS ALL APPROVALS");
    let cause = "it was reported and has then lost its seat";
    desk.exits(0, "quorate committee show treasury", cause);
    assert_eq!(desk.execute(HELD, "", cause), NOTHING);
    desk.exits(0, "quorate executor status --state state.json", "quorate committee show treasury");
    desk.expect_hold(&id, Some(HoldCause::UnsettledKey));
}

#[test]
fn a_committee_is_shown_as_held_while_the_witnesses_cannot_tell() {
    let desk = treasury("--nodes 3 --replicas 1 --shards 1");
    desk.rotate("--rotation-delay 30d");
    // A read from the witnesses gives up past 64 holds.
    desk.ok("for n in $(seq 70); do quorate key generate old$n.key || exit; done");
    let keys = String::from_iter((1..=70).map(|it| format!(" --revoke old{it}.pub")));
    let propose = "quorate rotation propose treasury --approve -y -k alice.key -k bob.key";
    desk.exits(10, &format!("{propose}{keys}"), "is approved, and waits");
    desk.exits(0, "quorate committee show treasury", UNSETTLED);
    let replica = desk.json("quorate fleet status")["shards"][0]["replicas"][0].take();
    desk.ok(&format!("quorate cluster stop --dir net {replica}"));
    desk.exits(
        0,
        "quorate committee show treasury",
        "HELD, since only the committee's shard can tell",
    );
}
