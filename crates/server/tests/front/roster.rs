//! How the client comes to trust a node that its file does not name.

use crate::cluster::patient;
use crate::fixtures::key;
use crate::mock::{self, Setup, TestNode};
use quorate_client::{Client, ClusterFile};
use quorate_protocol::fleet::*;
use quorate_protocol::proof::{Chain, ProofError};
use quorate_protocol::reply::NetworkView;
use quorate_protocol::*;
use std::sync::Arc;

const FOUNDER: u8 = 100;
const HEIR: u8 = 101;
const STRANGER: u8 = 102;

fn node(seed: u8) -> Node {
    let (id, key) = (NodeId::from(seed - FOUNDER), key(seed).public_key());
    let address = format!("127.0.0.1:{seed}");
    Node { id, key, peer_address: address.clone(), client_address: address, zone: "a".into() }
}

fn charter() -> Charter {
    Charter { nodes: vec![node(FOUNDER)], ..mock::charter() }
}

/// Each of `joining` has an order of its own, and only `by` gives a receipt.
fn history(joining: &[u8], by: u8) -> RosterHistory {
    let order = |(from_version, seed): (u64, &u8)| {
        let order =
            Order::ChangeRoster { from_version, put: vec![node(*seed)], remove: Vec::new() };
        let epoch_hash = charter().fleet_genesis().hash();
        let mut signed = SignedOrder::unsigned(order, epoch_hash, 1);
        signed.approvals.push(Endorsement::new(&key(1), &signed.message()));
        Arc::new(signed)
    };
    let (orders, (fleet, receipts)) = ((0..).zip(joining).map(order).collect(), Default::default());
    let mut history = RosterHistory { charter: charter(), fleet, orders, receipts };
    let message = RosterReceipt::message(&history.hashes()[joining.len()]);
    let receipt = Endorsement::new(&key(by), &message);
    history.receipts.push(RosterReceipt { version: history.version(), receipt });
    history
}

fn fleet_chain(receipt_by: u8) -> Chain {
    let link = Link::found(charter().fleet_genesis(), [&key(1)]);
    let receipt = Endorsement::new(&key(receipt_by), &Chain::receipt_message(link.epoch()));
    Chain {
        links: vec![link.into()],
        receipt,
        live: 1,
        time_receipts: Vec::new(),
        births: Vec::new(),
    }
}

/// The founder and the heir with these histories, and a client of the founding file that prefers the heir.
/// The heir's chain has a stranger's receipt.
async fn network(histories: [RosterHistory; 2]) -> (Vec<TestNode>, Client) {
    let (network, mut nodes) = (charter().network(), Vec::new());
    for _ in &histories {
        nodes.push(TestNode::with(Setup { network, ..Setup::default() }).await.unwrap());
    }
    let placed =
        |(seed, at): (u8, &TestNode)| Node { client_address: at.address.to_string(), ..node(seed) };
    let map = NetworkView {
        network,
        limits: Limits::default(),
        replicas: 1,
        roster_version: 1,
        next_node: 2,
        nodes: (FOUNDER..).zip(&nodes).map(placed).collect(),
        written_off: Vec::new(),
        shards: Vec::new(),
        retention_ms: None,
    };
    for ((served_by, node), history) in (0..).zip(&nodes).zip(histories) {
        let map = map.clone();
        node.mock.script(move |request| {
            let reply = match request {
                Request::Roster { .. } => Reply::Roster(history.clone().into()),
                Request::Chain { .. } => {
                    Reply::Chain(fleet_chain([FOUNDER, STRANGER][served_by as usize]).into())
                }
                _ => Reply::Network(map.clone().into()),
            };
            Some(Response { answer: Ok(reply), served_by })
        });
    }
    let mut file = ClusterFile::new(&charter());
    file.add_nodes(&map.nodes[..1]);
    let client = Client::new(&file, patient()).unwrap();
    client.network().await.unwrap();
    (nodes, client.via(1))
}

async fn trusts(client: &Client, seed: u8) -> bool {
    let receipt = Endorsement::new(&key(seed), b"a proof");
    client.trust_for(&receipt).await.unwrap().accepts(&receipt.key)
}

#[tokio::test]
async fn a_trusted_node_is_asked_to_vouch_for_an_order_with_no_kept_receipt() {
    let (nodes, client) = network([history(&[HEIR], FOUNDER), history(&[HEIR], HEIR)]).await;
    assert!(trusts(&client, HEIR).await);
    let asked = || nodes.iter().map(|node| node.mock.seen().len()).sum::<usize>();
    let before = asked();
    let saved = client.history_for(&Endorsement::new(&key(HEIR), b"")).await.unwrap().unwrap();
    assert!(charter().trust().extended(&saved).unwrap().accepts(&node(HEIR).key));
    assert!(trusts(&client, HEIR).await);
    assert_eq!(asked(), before);
}

#[tokio::test]
async fn a_signed_order_that_no_trusted_node_took_brings_in_nobody() {
    let (_nodes, client) = network([history(&[], FOUNDER), history(&[STRANGER], STRANGER)]).await;
    assert!(!trusts(&client, STRANGER).await);
}

#[tokio::test]
async fn a_chain_with_a_strangers_receipt_is_refused_though_the_history_is_true() {
    let (_nodes, client) = network([history(&[HEIR], FOUNDER), history(&[HEIR], FOUNDER)]).await;
    let fleet = || "fleet".parse().unwrap();
    assert_eq!(client.chain(fleet(), None).await, Err(ProofError::Receipt.into()));
    assert_eq!(client.via(0).chain(fleet(), None).await, Ok(fleet_chain(FOUNDER)));
}

#[test]
fn a_later_history_replaces_one_that_it_contradicts_but_not_one_that_it_lags() {
    let known = history(&[HEIR, STRANGER], FOUNDER);
    assert_eq!(history(&[HEIR], HEIR).merged(known.clone()).orders, known.orders);
    let restored = history(&[STRANGER], FOUNDER);
    assert_eq!(restored.clone().merged(known), restored);
}
