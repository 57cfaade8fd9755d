//! The gate or the Ethereum node changes under a relay, between two of its steps.

use crate::balancer::serve_relay;
use crate::rig::{ETH, Rig, until, with_tools};
use futures_util::future::BoxFuture;
use quorate_api::Wire;
use quorate_api::pb::{self, reply::Kind, response::Answer};
use quorate_gate_api::{Fate, Reply, Request, Standing};
use quorate_protocol::{Choice, Refusal};
use quorate_relay::GateSocket;
use quorate_relay::ethereum::{Ethereum, Node, Trouble};
use quorate_relay::status::State;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tokio::runtime::Runtime;

fn ask_gate(rig: &Rig, request: Request) -> Reply {
    Runtime::new().unwrap().block_on(GateSocket(rig.desk.path("gate.sock")).call(&request)).unwrap()
}

/// A question to the relay would make it show the decision to the gate.
fn sealed(rig: &Rig, reference: &str) -> Option<Fate> {
    let (vault, reference) = ("v0".parse().unwrap(), reference.parse().unwrap());
    let Reply::Found(fate) = ask_gate(rig, Request::Find { vault, reference }) else { panic!() };
    fate.map(|it| *it)
}

fn standing(rig: &Rig) -> Standing {
    let request = Request::Standing { vault: "v0".parse().unwrap(), chain: 31337 };
    let Reply::Standing(standing) = ask_gate(rig, request) else { panic!() };
    standing
}

fn health(rig: &Rig) -> Result<(), String> {
    let (code, said) = rig.desk.run(&format!("curl -sf {}/healthz", rig.relay_url()));
    (code == 0).then_some(()).ok_or(said + &rig.desk.read("relay.log"))
}

/// Mines a block just after it has said that it has no receipt.
struct Hasty(Ethereum);

impl Node for Hasty {
    fn request<'a>(
        &'a self,
        method: &'a str,
        params: &'a Value,
    ) -> BoxFuture<'a, Result<Value, Trouble>> {
        Box::pin(async move {
            let answer = self.0.call(method, params.clone()).await.map_err(Trouble::Away)?;
            if method == "eth_getTransactionReceipt" && answer.is_null() {
                self.0.call("evm_mine", json!([])).await.map_err(Trouble::Away)?;
            }
            Ok(answer)
        })
    }
}

#[test]
fn a_payment_that_is_mined_while_it_is_judged_is_not_unknown() {
    let mut rig = Rig::new(1, "--no-mining");
    rig.start_relay("--raise-after 1h");
    rig.open("w-1", "1 ETH");
    until("a transaction in the pool", || {
        let pool = rig.rpc("txpool_status", json!([]));
        (pool["pending"] == "0x1").then_some(()).ok_or(pool.to_string())
    });
    let Some(Fate::Signed(payment)) = sealed(&rig, "w-1") else { panic!("it is not signed") };
    let url = format!("http://{}", rig.await_line("anvil", "Listening on "));
    let ethereum = Ethereum::of(Hasty(Ethereum::new(&url).unwrap())).with_confirmations(Some(1));
    let finding = Runtime::new().unwrap().block_on(ethereum.judge(&payment, Duration::ZERO));
    assert_eq!(finding.unwrap().state, State::Paid);
}

#[test]
fn a_relay_is_healthy_only_once_the_gate_has_the_stops_from_its_restart() {
    let mut rig = Rig::new(1, "");
    rig.start_relay("");
    until("health", || health(&rig));
    rig.gate = None;
    rig.open_all("slow", [(0, "stopped".into(), "1 ETH")]);
    rig.await_line("relay", "v0: the gate at ");
    rig.vote("stopped", Choice::Withdraw);
    rig.start_gate();
    rig.await_line("relay", "v0 is served again");
    until("health", || health(&rig));
    assert!(matches!(sealed(&rig, "stopped"), Some(Fate::Never { .. })));
}

/// Y411. So it goes while the nodes' credentials are being changed.
#[test]
fn a_stop_whose_certificate_is_forbidden_for_a_while_is_not_passed_over() {
    static FORBIDS: AtomicBool = AtomicBool::new(true);
    let forbid = |response: &mut pb::Response| {
        let Some(Answer::Reply(reply)) = &response.answer else { return };
        if matches!(reply.kind, Some(Kind::Certificate(_))) && FORBIDS.load(SeqCst) {
            let refusal = Refusal::Forbidden { reason: "not just now".into() };
            response.answer = Some(Answer::Refused(refusal.to_wire()))
        }
    };
    let mut rig = Rig::new(1, "");
    rig.open_all("slow", [(0, "stopped".into(), "1 ETH")]);
    rig.vote("stopped", Choice::Withdraw);
    let _balancer = serve_relay(&rig.desk, "relayed.toml", |_| true, forbid);
    rig.start_relay("-c relayed.toml");
    rig.await_line("relay", "not just now");
    assert!(health(&rig).is_err());
    FORBIDS.store(false, SeqCst);
    until("health", || health(&rig));
    assert!(matches!(sealed(&rig, "stopped"), Some(Fate::Never { .. })));
}

/// The inbox tells nothing of a decision under a rule that the gate is not in, as of one that has ended too soon.
#[test]
fn a_stop_that_the_inbox_does_not_tell_of_reaches_the_gate_before_the_next_search() {
    let mut rig = Rig::new(1, "");
    rig.desk.json("quorate rotation propose v0 --rule 'notes=1 of ann' --policies . --approve");
    rig.start_relay("");
    until("health", || health(&rig));
    // Searches alone would take 30 s for each, which is more than `until` allows for all.
    let mut stops = 0;
    until("eight stops in turn", || {
        if stops == 0 || sealed(&rig, &format!("w-{stops}")).is_some() {
            stops += 1;
            rig.open_all("notes", [(0, format!("w-{stops}"), "1 ETH")]);
            let stop = format!("quorate decision stop v0 --reference w-{stops}");
            rig.desk.json(&format!("{stop} --policies . -k ann.key"));
        }
        (stops > 8).then_some(()).ok_or(rig.desk.read("relay.log"))
    });
}

#[test]
fn a_relay_is_healthy_only_once_a_new_record_has_the_stops() {
    let mut rig = Rig::new(1, "");
    rig.open_all("slow", [(0, "stopped".into(), "1 ETH")]);
    rig.vote("stopped", Choice::Withdraw);
    rig.start_relay("");
    until("health", || health(&rig));
    rig.gate = None;
    until("sickness", || health(&rig).err().map(drop).ok_or(String::new()));
    rig.desk.ok(&with_tools("rm gate.db* && quorate-gate init --replace-lost-record"));
    rig.start_gate();
    until("health", || health(&rig));
    assert!(matches!(sealed(&rig, "stopped"), Some(Fate::Unknown { .. })));
}

#[test]
fn a_relay_that_starts_without_ethereum_carries_votes_epochs_and_stops() {
    let mut rig = Rig::new(1, "");
    rig.open_all("slow", [(0, "stopped".into(), "1 ETH")]);
    rig.vote("stopped", Choice::Withdraw);
    rig.open("w-1", "1 ETH");
    rig.hang_chain();
    rig.start_relay("--confirmations 1");
    rig.await_line("relay", "w-1 approve");
    rig.await_line("relay", "with no chain so far");
    rig.await_line("relay", "stopped never");
    rig.desk.json("quorate rotation propose v0 --rule 'notes=1 of ann' --policies . --approve");
    until("the second epoch", || (standing(&rig).epoch == 2).then_some(()).ok_or(String::new()));
    assert!(health(&rig).is_err());
    assert!(sealed(&rig, "w-1").is_none());

    rig.wake_chain();
    assert_eq!(rig.await_status("w-1", "is paid by"), 0);
    assert_eq!(rig.received(None), ETH);
    until("health", || health(&rig));
}

/// The gate's cluster file names only a node that has left.
#[test]
fn a_running_relay_teaches_a_new_record_the_roster() {
    let mut rig = Rig::new(1, "");
    rig.desk.ok("cp net/cluster.toml first.toml && sed -i s,net/cluster,first, gate.toml");
    rig.start_gate();
    rig.start_relay("--confirmations 1");
    rig.desk.ok("quorate cluster grow --dir net --nodes 1 && quorate cluster remove --dir net 0");
    let open = "quorate decision open v0 --pay '1 ETH' --to Acme --policies . -p backend";
    rig.desk.json(&format!("{open} --rule small --reference w-1"));
    rig.await_status("w-1", "is paid by");
    let before = standing(&rig).roster_version;

    rig.gate = None;
    rig.desk.ok(&with_tools("rm gate.db* && quorate-gate init --replace-lost-record"));
    rig.start_gate();
    rig.desk.json(&format!("{open} --rule small --reference w-2"));
    until("the roster, and the links that its node gives", || {
        let now = standing(&rig);
        let is_taught = now.roster_version >= before && now.epoch == 1;
        is_taught.then_some(()).ok_or(rig.desk.read("relay.log"))
    });
}
