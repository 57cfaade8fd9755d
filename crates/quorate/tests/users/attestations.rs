//! No payer believes whoever carries its replies: each pays only on a node's signature over its own nonce.

use crate::desk::{Desk, ONE_NODE, treasury};
use crate::new_values::serve_relay;
use quorate_api::Wire;
use quorate_api::pb::{self, reply::Kind, response::Answer};
use quorate_client::{Challenge, Client, ClusterFile, Moment, Roster, Turn};
use quorate_crypto::SecretKey;
use quorate_protocol::attestation::Attestation;
use quorate_protocol::proof::Certificate;
use quorate_protocol::{Choice, Endorsement, Refusal, Subject, Vote};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

const UNKNOWN: i32 = 6;
const HELD: i32 = 11;
const HONEST: &str = "-k alice.key -k bob.key";
const PAYER: &str = "QUORATE_HOME=payer quorate";

/// One approval, and each way to pay it from a machine that learns nothing but what its cluster file leads to.
struct Payers {
    desk: Desk,
    id: String,
    genesis: String,
}

impl Payers {
    fn new(desk: Desk) -> Self {
        let id = desk
            .id(&format!("quorate decision open treasury rent --reference r --approve {HONEST}"));
        desk.json(&format!("quorate decision certificate treasury {id} --out proof.json"));
        desk.json("quorate committee history treasury --out chain.json");
        let genesis =
            desk.json("quorate committee show treasury")["genesis"].as_str().unwrap().into();
        Self { desk, id, genesis }
    }

    /// The three commands must exit with `code`, and they and Rust's feed must pay only if that is 0.
    #[track_caller]
    fn expect(&self, file: &str, code: i32, saying: &str) {
        let Self { desk, id, genesis } = self;
        let options = format!("-c {file} --genesis {genesis}");
        desk.ok("rm -rf payer state.db* paid");
        desk.exits(code, &format!("{PAYER} decision wait treasury {id} {options}"), saying);
        desk.exits(
            code,
            &format!("{PAYER} verify --approved chain.json proof.json {options}"),
            saying,
        );
        let executor = "executor --committee treasury --state state.db --once --from-start";
        desk.exits(code, &format!("{PAYER} {executor} {options} -- sh -c 'cat > paid'"), saying);
        assert_eq!(desk.path("paid").exists(), code == 0);
        assert_eq!(self.is_paid_by_the_library(file, code), code == 0);
    }

    fn is_paid_by_the_library(&self, file: &str, code: i32) -> bool {
        let first_turn = async {
            let client =
                Client::new(&ClusterFile::load(self.desk.path(file))?, Default::default())?;
            let genesis = Some(self.genesis.parse()?);
            let pin = client.reader().committee("treasury".parse()?, genesis, None).await?;
            let mut feed =
                client.approvals_of([pin], Default::default(), Default::default()).await?;
            // A committee that gives no attestation is passed over in silence, until it gives one.
            let patience = Duration::from_secs(if code == UNKNOWN { 3 } else { 120 });
            let turn = tokio::time::timeout(patience, feed.next()).await;
            anyhow::Ok(matches!(turn, Ok(Ok(Turn::Act(_)))))
        };
        tokio::runtime::Runtime::new().unwrap().block_on(first_turn).unwrap()
    }
}

fn kind(response: &mut pb::Response) -> Option<&mut Kind> {
    match &mut response.answer {
        Some(Answer::Reply(reply)) => reply.kind.as_mut(),
        _ => None,
    }
}

#[test]
fn replies_from_before_a_freeze_pay_nothing_after_it() {
    static REPEATS: AtomicBool = AtomicBool::new(false);
    static SAVED: Mutex<[Option<Kind>; 2]> = Mutex::new([None, None]);
    let repeat = |response: &mut pb::Response| {
        let Some(kind @ (Kind::Committee(_) | Kind::Attestation(_))) = kind(response) else {
            return;
        };
        let saved = &mut SAVED.lock().unwrap()[usize::from(matches!(kind, Kind::Committee(_)))];
        match REPEATS.load(SeqCst) {
            true => *kind = saved.clone().unwrap(),
            false => *saved = Some(kind.clone()),
        }
    };
    let payers = Payers::new(treasury(ONE_NODE));
    let _balancer = serve_relay(&payers.desk, "balanced.toml", |_| true, repeat);
    payers.expect("balanced.toml", 0, "");
    payers.desk.json(&format!("quorate rotation propose treasury --freeze --approve {HONEST}"));
    payers.expect("balanced.toml", HELD, "");
    REPEATS.store(true, SeqCst);
    payers.expect("balanced.toml", UNKNOWN, "answers another request");
}

#[test]
fn a_relay_cannot_take_a_hold_out_of_a_reply() {
    let clear = |response: &mut pb::Response| match kind(response) {
        Some(Kind::Committee(view)) => view.revocation = None,
        Some(Kind::Attestation(it)) => it.committees.iter_mut().for_each(|it| it.hold = 0),
        _ => {}
    };
    let payers = Payers::new(treasury(ONE_NODE));
    let _relay = serve_relay(&payers.desk, "relayed.toml", |_| true, clear);
    payers.expect("relayed.toml", 0, "");
    begin_recovery(&payers.desk);
    payers.expect("net/cluster.toml", HELD, "");
    payers.expect("relayed.toml", UNKNOWN, "is not valid");
}

/// A guardian approves the revocation of Carol's key, which then waits. No epoch shows that hold.
fn begin_recovery(desk: &Desk) {
    let propose = "quorate rotation propose treasury --approve";
    desk.json(&format!("{propose} --guardian dana.pub {HONEST} -k dana.key"));
    desk.json(&format!("{propose} --revoke carol.pub -k dana.key"));
}

#[test]
fn no_payer_goes_back_to_the_unsigned_read_if_a_node_signs_none() {
    let as_an_old_node = |response: &mut pb::Response| {
        if let Some(Kind::Attestation(_)) = kind(response) {
            let reason = "the request is of no known kind".into();
            let kind = Some(pb::refusal::Kind::Invalid(pb::refusal::Invalid { reason }));
            response.answer = Some(Answer::Refused(pb::Refusal { kind }));
        }
    };
    let payers = Payers::new(treasury(ONE_NODE));
    let _relay = serve_relay(&payers.desk, "old.toml", |_| true, as_an_old_node);
    payers.expect("old.toml", UNKNOWN, "upgrade them first");
    let executor =
        "executor --committee treasury --state state.db -c old.toml -- sh -c 'cat > paid'";
    payers.desk.ok(&format!(
        "{PAYER} {executor} 2> log & timeout 120 sh -c 'until grep -qs \"upgrade them\" log; do sleep 0.1; done'
         said=$?; kill $!; wait; [ $said = 0 ] && [ ! -e paid ]"
    ));
}

/// A receipt that was asked for without `times` fits any quorum's votes. So a relay could put Bob's vote,
/// which came too late, in the place of the thief's.
#[test]
fn a_relay_cannot_change_who_approved() {
    static FORGED: OnceLock<pb::Certificate> = OnceLock::new();
    let swap = |response: &mut pb::Response| {
        let forged = FORGED.get().unwrap().clone();
        match kind(response) {
            Some(it @ (Kind::Certificate(_) | Kind::HeldCertificate(_))) => {
                *it = Kind::Certificate(forged.into())
            }
            Some(Kind::Outcomes(page)) => page.endings.iter_mut().for_each(|it| {
                let pb::Certificate { open, approvals, receipt, .. } = forged.clone();
                it.proof = Some(pb::Proof { open, approvals, receipt, ..Default::default() });
            }),
            _ => {}
        }
    };
    let desk = treasury(ONE_NODE);
    let id = desk.id(
        "quorate decision open treasury loot --reference r --approve -k alice.key -k carol.key",
    );
    let url = desk.cluster().node(0).unwrap().http;
    let plain =
        desk.ok(&format!("curl -s {url}/v1/committees/treasury/decisions/{id}/certificate"));
    let mut forged: Certificate = serde_json::from_str(&plain).unwrap();
    let bob = quorate_keys::read_secret_key(desk.path("bob.key"), quorate_keys::no_passphrase);
    let late = Vote::sign(
        Subject::Decision,
        &forged.epoch,
        id.parse().unwrap(),
        Choice::Approve,
        &bob.unwrap(),
    );
    let alice = forged.open.body.opener;
    forged.approvals.retain(|it| it.key == alice);
    forged.approvals.push(Endorsement { key: late.voter, signature: late.signature });
    FORGED.set(forged.to_wire()).unwrap();
    desk.json(&format!("quorate rotation propose treasury --revoke carol.pub --approve {HONEST}"));

    let _relay = serve_relay(&desk, "relayed.toml", |_| true, swap);
    let wait = format!("quorate decision wait treasury {id}");
    desk.exits(HELD, &wait, "revoked");
    desk.exits(UNKNOWN, &format!("{wait} -c relayed.toml"), "does not say who voted");
    let executor = "quorate executor --committee treasury --state state.db --once --from-start";
    desk.exits(UNKNOWN, &format!("{executor} -c relayed.toml -- sh -c 'cat > paid'"), "who voted");
    assert!(!desk.path("paid").exists());
    let genesis = forged.epoch.genesis().to_string();
    assert!(!Payers { desk, id, genesis }.is_paid_by_the_library("relayed.toml", UNKNOWN));
}

#[test]
fn an_attestation_by_a_retired_key_pays_nothing() {
    let Payers { desk, id, genesis } = Payers::new(treasury(ONE_NODE));
    let mut file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
    let successor = SecretKey::from_seed([9; 32]).public_key();
    file.retired_keys.push(std::mem::replace(&mut file.nodes[0].key, successor));
    desk.write("retired.toml", file.to_toml());
    let options = format!("treasury {id} -c retired.toml --genesis {genesis}");
    desk.exits(UNKNOWN, &format!("{PAYER} decision show {options}"), "has left the fleet");
    desk.ok(&format!(
        "{PAYER} decision show treasury {id} -c net/cluster.toml --genesis {genesis}"
    ));
    desk.exits(UNKNOWN, &format!("{PAYER} decision wait {options}"), "has left the fleet");
}

/// The payers' file still lists the removed node, so only the true attestation tells them that it has left.
#[test]
fn nothing_is_paid_on_a_receipt_that_a_balancer_signs_with_a_key_that_has_left() {
    static FORGED: OnceLock<pb::Endorsement> = OnceLock::new();
    static IS_FORGING: [AtomicBool; 2] = [const { AtomicBool::new(false) }; 2];
    let forge = |response: &mut pb::Response| match kind(response) {
        Some(Kind::Certificate(it)) if IS_FORGING[0].load(SeqCst) => {
            it.receipt = FORGED.get().cloned()
        }
        Some(Kind::Outcomes(page)) if IS_FORGING[1].load(SeqCst) => {
            let proofs = page.endings.iter_mut().flat_map(|it| &mut it.proof);
            proofs.for_each(|it| it.receipt = FORGED.get().cloned());
        }
        _ => {}
    };
    let desk = treasury("--nodes 2 --replicas 1 --shards 1");
    let _balancer = serve_relay(&desk, "old.toml", |_| true, forge);
    let key = desk.path("net/nodes/1/node.key");
    let stolen = quorate_keys::read_secret_key(key, quorate_keys::no_passphrase).unwrap();
    desk.ok("quorate cluster remove --dir net 1");
    let payers = Payers::new(desk);
    let mut proof: serde_json::Value =
        serde_json::from_str(&payers.desk.read("proof.json")).unwrap();
    let mut forged: Certificate = serde_json::from_value(proof.clone()).unwrap();
    forged.sign_anew(|message| Endorsement::new(&stolen, message));
    FORGED.set(forged.receipt.clone().to_wire()).unwrap();

    // A feed that is read from a removed leader looks the same, so its payers fetch each certificate again.
    IS_FORGING[1].store(true, SeqCst);
    payers.expect("old.toml", 0, "");
    IS_FORGING[0].store(true, SeqCst);
    proof["receipt"] = serde_json::json!(forged.receipt);
    payers.desk.write("proof.json", proof.to_string());
    payers.expect("old.toml", UNKNOWN, "has left the fleet");
}

/// The cluster file still lists the removed node. A payer that has had no true attestation since the removal
/// has the same knowledge as one whose fleet never changed, so it cannot refuse that key.
#[test]
fn one_true_attestation_tells_a_payer_that_a_key_has_left() {
    static STOLEN: Mutex<Option<SecretKey>> = Mutex::new(None);
    let forge = |response: &mut pb::Response| {
        if let Some(Kind::Attestation(wire)) = kind(response)
            && let Some(key) = &*STOLEN.lock().unwrap()
        {
            let it = Attestation::from_wire(wire.clone()).unwrap();
            let sign = |message: &[u8]| Endorsement::new(key, message);
            *wire = Attestation::new(it.fleet, it.nonce, 0, it.committees, None, sign).to_wire();
        }
    };
    let desk = treasury("--nodes 2 --replicas 1 --shards 1");
    let _relay = serve_relay(&desk, "old.toml", |_| true, forge);
    let key = desk.path("net/nodes/1/node.key");
    let stolen = quorate_keys::read_secret_key(key, quorate_keys::no_passphrase).unwrap();
    desk.ok("quorate cluster remove --dir net 1");
    let file = ClusterFile::load(desk.path("old.toml")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let [told, untold] = [(); 2].map(|()| Client::new(&file, Default::default()).unwrap());
        let name = "treasury".parse().unwrap();
        told.reader().attest_one(name).await.unwrap();
        *STOLEN.lock().unwrap() = Some(stolen);
        let refusal = told.reader().attest_one(name).await.unwrap_err().to_string();
        assert!(refusal.contains("has left the fleet"), "{refusal}");
        untold.reader().attest_one(name).await.unwrap();
    });
}

/// The gate has only its cluster file. The relay is `curl`, and may ask for a committee that does not exist.
#[test]
fn a_gate_with_no_network_checks_what_a_relay_has_fetched() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate committee found vault alice.pub --threshold 1");
    desk.json("quorate rotation propose vault --drill --approve");
    let file = ClusterFile::load(desk.path("net/cluster.toml")).unwrap();
    let known = Roster::new(file.trust(), file.fleet()).learned();
    let url = desk.cluster().node(0).unwrap().http;
    let relay = |query: &str| desk.ok(&format!("curl -s '{url}/v1/attestation?{query}'"));

    let (began, challenge) = (Moment::now(), Challenge::new(Moment::now()));
    let nonce = challenge.nonce();
    let text = relay(&format!("nonce={nonce}&committees=nowhere,treasury,vault"));
    let attestation: Attestation = serde_json::from_str(&text).unwrap();
    let again = Challenge::new(began).check(attestation.clone(), &known, &Default::default());
    assert!(again.unwrap_err().to_string().contains("another request"));
    let attested = challenge.check(attestation, &known, &Default::default()).unwrap();
    let epoch = |name: &str| attested.of(name.parse().unwrap()).map(|it| it.epoch);
    assert_eq!(["nowhere", "treasury", "vault"].map(epoch), [None, Some(1), Some(2)]);
    let later = Moment { uptime_ms: Moment::now().uptime_ms + 1000, ..began };
    assert_eq!(attested.permit().left_ms(later), 0);

    let id =
        desk.id(&format!("quorate decision open treasury rent --reference r --approve {HONEST}"));
    let proof =
        desk.ok(&format!("curl -s {url}/v1/committees/treasury/decisions/{id}/certificate"));
    let (challenge, unknown) = (Challenge::new(Moment::now()), "0".repeat(80));
    let query = format!("nonce={}&decisions={unknown},{id}&committees=treasury", challenge.nonce());
    let attested =
        challenge.check(serde_json::from_str(&relay(&query)).unwrap(), &known, &Default::default());
    let (attested, proof): (_, Certificate) =
        (attested.unwrap(), serde_json::from_str(&proof).unwrap());
    assert_eq!(attested.decisions().unwrap().each, [(&proof).into()]);
    assert!(relay(&format!("{query},vault")).contains("only one committee"));
    let too_many = vec![&id[..]; 65].join(",");
    assert!(
        relay(&format!("nonce={nonce}&committees=treasury&decisions={too_many}"))
            .contains("up to 64")
    );

    assert!(relay(&format!("nonce={nonce}&committees=nowhere")).contains("no_such_committee"));
    let names = |count| vec!["treasury"; count].join(",");
    assert!(relay(&format!("nonce={nonce}&committees={}", names(200))).contains("receipt"));
    assert!(relay(&format!("nonce={nonce}&committees={}", names(201))).contains("1 to 200"));
    let longest = vec!["x".repeat(63); 200].join("%2C");
    assert!(relay(&format!("nonce={nonce}&committees={longest}")).contains("no_such_committee"));
    for query in [format!("nonce={nonce}&committees="), "nonce=00&committees=vault".into()] {
        assert!(relay(&query).contains(r#""code":"invalid""#));
    }
}

/// Past the bounds: the saved files are the same whether or not a hold begins after they were saved.
#[test]
fn files_cannot_show_a_later_hold_so_only_a_node_can_clear_them() {
    for is_held in [false, true] {
        let Payers { desk, genesis, .. } = Payers::new(treasury(ONE_NODE));
        let verify =
            format!("{PAYER} verify -c net/cluster.toml --genesis {genesis} chain.json proof.json");
        let before = desk.json(&verify);
        if is_held {
            begin_recovery(&desk);
        }
        desk.exits(if is_held { HELD } else { 0 }, &format!("{verify} --approved"), "is approved");
        desk.ok("quorate cluster down --dir net");
        assert_eq!(desk.json(&verify), before, "offline, both executions get one verdict");
        desk.exits(UNKNOWN, &format!("{verify} --approved --timeout 1s"), "");
    }
}

/// Serves a relay that alters each page of the feed, and shows that no payer moves on behind it.
fn no_payer_takes_a_page(alter: fn(&mut pb::Response), saying: &str) {
    let payers = Payers::new(treasury(ONE_NODE));
    let Payers { desk, genesis, .. } = &payers;
    desk.id(&format!("quorate decision open treasury wages --approve {HONEST}"));
    let _relay = serve_relay(desk, "relayed.toml", |_| true, alter);
    let executor = format!("{PAYER} executor --committee treasury --genesis {genesis} --once");
    let pay =
        |file| format!("{executor} --state state.db --from-start -c {file} -- sh -c 'cat >> paid'");
    desk.exits(UNKNOWN, &pay("relayed.toml"), saying);
    assert!(!desk.path("paid").exists() && !payers.is_paid_by_the_library("relayed.toml", UNKNOWN));
    desk.ok(&pay("net/cluster.toml").replace("--from-start ", ""));
    assert_eq!(desk.read("paid").lines().count(), 2, "its bookmark had passed neither");
}

#[test]
fn a_balancer_cannot_hide_an_approval_from_the_feed() {
    let hide = |response: &mut pb::Response| {
        if let Some(Kind::Outcomes(page)) = kind(response) {
            page.endings.retain(|it| it.number != 1);
        }
    };
    no_payer_takes_a_page(hide, "is not valid");
}

#[test]
fn no_payer_goes_back_to_unsigned_pages_if_a_node_signs_none() {
    let as_an_old_node = |response: &mut pb::Response| {
        if let Some(Kind::Outcomes(page)) = kind(response) {
            page.signature = None;
        }
    };
    no_payer_takes_a_page(as_an_old_node, "upgrade them first");
}

#[test]
fn a_balancer_cannot_hide_a_shard_from_the_feed() {
    let desk = treasury("--nodes 1 --shards 2 --threads 1");
    let hide = |response: &mut pb::Response| {
        if let Some(Kind::Network(view)) = kind(response) {
            view.shards.truncate(1);
        }
    };
    let _relay = serve_relay(&desk, "relayed.toml", |_| true, hide);
    let executor = "quorate executor --state state.db --once --from-start -c relayed.toml -- true";
    desk.exits(UNKNOWN, executor, "one of 2 shards");
}

#[test]
fn a_balancer_cannot_pass_an_approval_off_as_gone() {
    static REFUSES: AtomicBool = AtomicBool::new(true);
    let strip = |response: &mut pb::Response| match kind(response) {
        Some(Kind::Outcomes(page)) => page.endings.iter_mut().for_each(|it| it.proof = None),
        Some(Kind::Certificate(_)) if REFUSES.load(SeqCst) => {
            response.answer = Some(Answer::Refused(Refusal::PastRetention.to_wire()))
        }
        _ => {}
    };
    let payers = Payers::new(treasury(ONE_NODE));
    let Payers { desk, genesis, .. } = &payers;
    let _relay = serve_relay(desk, "relayed.toml", |_| true, strip);
    let executor = format!("{PAYER} executor --committee treasury --genesis {genesis} --once");
    let pay = "--state state.db --from-start --allow-gaps -c relayed.toml -- sh -c 'cat >> paid'";
    desk.exits(UNKNOWN, &format!("{executor} {pay}"), "has signed that it is there");
    REFUSES.store(false, SeqCst);
    desk.ok(&format!("{executor} {pay}"));
    assert_eq!(desk.read("paid").lines().count(), 1, "its bookmark had not passed it");
    assert!(payers.is_paid_by_the_library("relayed.toml", 0));
}

/// An approval that a freeze has held is fetched by itself after the thaw.
#[test]
fn a_balancer_cannot_pass_an_approval_that_is_owed_off_as_gone() {
    let refuse = |response: &mut pb::Response| {
        if let Some(Kind::Certificate(_)) = kind(response) {
            response.answer = Some(Answer::Refused(Refusal::NoSuchItem.to_wire()))
        }
    };
    let Payers { desk, id, genesis } = Payers::new(treasury(ONE_NODE));
    let _relay = serve_relay(&desk, "relayed.toml", |_| true, refuse);
    let executor = format!("{PAYER} executor --committee treasury --genesis {genesis} --once");
    let pay = |file| {
        format!(
            "{executor} --state state.db --from-start --allow-gaps -c {file} -- sh -c 'cat >> paid'"
        )
    };
    desk.json(&format!("quorate rotation propose treasury --freeze --approve {HONEST}"));
    desk.exits(HELD, &pay("relayed.toml"), "");
    desk.json(&format!("quorate rotation propose treasury --unfreeze --approve {HONEST}"));
    desk.exits(UNKNOWN, &pay("relayed.toml"), "has signed that it is there");
    desk.ok(&pay("net/cluster.toml"));
    assert!(desk.read("paid").contains(&id));
}
