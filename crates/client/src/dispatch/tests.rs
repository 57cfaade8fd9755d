//! Tunnels and slow links, with no node.

use super::*;
use crate::NodeEntry;
use quorate_crypto::{Hash, SecretKey};
use quorate_protocol::Payload;
use quorate_protocol::fleet::Node;
use quorate_protocol::reply::{NetworkView, ShardView};
use quorate_protocol::stream::FeedQuery;
use std::net::TcpListener;

fn file(address: &str) -> ClusterFile {
    let (hash, key) = (Hash::ZERO, SecretKey::from_seed([1; 32]).public_key());
    let node = format!("{{ id = 0, key = '{key}', address = '{address}' }}");
    let text =
        format!("version = 1\nnetwork = '{hash}'\nfleet_genesis = '{hash}'\nnodes = [{node}]");
    toml::from_str(&text).unwrap()
}

/// A map that lists the file's first node alone, at another address.
fn view(file: &ClusterFile) -> NetworkView {
    let node = Node {
        id: 0,
        key: file.nodes[0].key,
        peer_address: String::new(),
        client_address: "walled:1".into(),
        zone: String::new(),
    };
    NetworkView {
        network: file.network,
        limits: Default::default(),
        retention_ms: None,
        replicas: 1,
        roster_version: 1,
        next_node: 1,
        nodes: vec![node],
        written_off: Vec::new(),
        shards: Vec::new(),
    }
}

#[test]
fn a_tunnel_is_tried_again_after_the_rosters_address_has_failed() {
    let (file, now) = (file("tunnel:1"), Instant::now());
    let view = view(&file);
    let mut routes = Routes::new(&file, None, 1);
    for expected in ["tunnel:1", "walled:1", "tunnel:1", "walled:1"] {
        routes.adopt(&view);
        assert_eq!(routes.address(0), expected);
        routes.mark_down(0, now);
        routes.turn_address(0);
    }
}

#[test]
fn the_files_only_address_outlasts_its_nodes_unless_it_was_their_own() {
    for (address, entries, expected) in [
        ("balancer:1", 2, ["balancer:1", "new:1"]),
        ("balancer:1", 1, ["new:1", "balancer:1"]),
        ("walled:1", 1, ["new:1", "new:1"]),
    ] {
        let mut file = file(address);
        file.nodes.resize(entries, NodeEntry { id: 1, ..file.nodes[0].clone() });
        let (mut routes, mut view) = (Routes::new(&file, None, 1), view(&file));
        routes.adopt(&view);
        (view.nodes[0].id, view.nodes[0].client_address, view.next_node) = (2, "new:1".into(), 3);
        for expected in expected {
            routes.adopt(&view);
            assert_eq!(routes.address(2), expected);
            routes.turn_address(2);
        }
    }
}

#[test]
#[should_panic(expected = "open bug Z60: ")]
fn two_balancers_outlast_their_nodes_too() {
    let mut file = file("balancer:1");
    let entry =
        |id| NodeEntry { id, address: format!("balancer:{}", id % 2), ..file.nodes[0].clone() };
    file.nodes = Vec::from_iter((0..4).map(entry));
    let (mut routes, mut view) = (Routes::new(&file, None, 1), view(&file));
    routes.adopt(&view);
    (view.nodes[0].id, view.nodes[0].client_address, view.next_node) = (4, "new:1".into(), 5);
    let tried = [(); 4].map(|()| {
        routes.adopt(&view);
        let address = routes.address(4).to_owned();
        routes.turn_address(4);
        address
    });
    assert!(tried.iter().any(|it| it.starts_with("balancer")), "open bug Z60: it dials {tried:?}");
}

#[tokio::test]
async fn a_page_that_is_arriving_is_waited_for_until_it_stops() {
    const PATIENCE: u32 = 10;
    let mute = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, now) = (mute.local_addr().unwrap().to_string(), Instant::now());
    let dialer = Dialer::new(&file(&address)).unwrap();
    let mut link = Link::open(&dialer, (0, 0), &address, &unbounded_channel().0);
    link.vigil.note_heard();
    let page = Request::Outcomes(FeedQuery::default().into());
    link.push(Job::new(page, None, Sink::Nobody, now, Duration::ZERO), Default::default());
    for tick in 0..1000 {
        if tick % 5 == 0 {
            link.vigil.note_piece();
        }
        assert_eq!(link.tick(PATIENCE), Condition::Fine);
        assert!(link.take_expired(now).is_empty());
    }
    assert_eq!((0..200).map(|_| link.tick(PATIENCE)).last(), Some(Condition::Gone));
    assert_eq!(link.take_expired(now).len(), 1);
}

#[test]
fn a_node_is_avoided_while_it_says_that_it_is_starved() {
    let (mut file, now) = (file("a:1"), Instant::now());
    file.nodes.push(file.nodes[0].clone());
    file.nodes[1].id = 1;
    let mut routes = Routes::new(&file, None, 1);
    let job = Job::new(Request::Network, Some(0), Sink::Nobody, now, Duration::ZERO);
    for (percent, expected) in [(99, 0), (100, 1)] {
        routes.note_crowding(0, crowding::Crowding(percent), now);
        assert_eq!(routes.pick(&job, now), expected);
    }
    assert_eq!(routes.pick(&job, now + Duration::from_secs(3)), 0);
}

#[test]
fn a_crowded_leaders_shard_takes_a_detour_only_to_a_follower_with_room() {
    let (mut file, now) = (file("a:1"), Instant::now());
    file.nodes.push(file.nodes[0].clone());
    file.nodes[1].id = 1;
    let shard = |replicas| ShardView { lineage: 0, log: 0, lost: false, replicas };
    let shards = vec![shard(vec![0, 1]), shard(vec![1, 0])];
    let write_to = |shard| {
        let mut job = backlog::tests::open(0, now);
        job.shard = Some(shard);
        job
    };
    for (own_writes, has_refused, expected) in [(10, false, 1), (60, false, 0), (10, true, 0)] {
        let mut routes = Routes::new(&file, None, u32::MAX);
        routes.adopt(&NetworkView { next_node: 1, shards: shards.clone(), ..view(&file) });
        (0..100).for_each(|_| assert_eq!(routes.pick(&write_to(0), now), 0));
        (0..own_writes).for_each(|_| assert_eq!(routes.pick(&write_to(1), now), 1));
        if has_refused {
            routes.note_full(1);
        }
        routes.note_crowding(0, crowding::Crowding(60), now);
        assert_eq!(routes.pick(&write_to(0), now), expected, "{own_writes} {has_refused}");
        routes.note_full(1);
        assert_eq!(routes.pick(&write_to(0), now), 0, "a refusal ends a detour");
    }
}

#[test]
fn a_removed_node_is_passed_over_though_it_still_holds_the_shard() {
    let (mut file, now) = (file("a:1"), Instant::now());
    file.nodes.push(file.nodes[0].clone());
    file.nodes[1].id = 1;
    let shards = vec![ShardView { lineage: 0, log: 0, lost: false, replicas: vec![1] }];
    let mut job = Job::new(Request::Network, None, Sink::Nobody, now, Duration::ZERO);
    job.shard = Some(0);
    // An unlisted node has been removed only if the roster has passed its number.
    for (next_node, expected) in [(1, 1), (2, 0)] {
        let mut routes = Routes::new(&file, None, 1);
        routes.adopt(&NetworkView { next_node, shards: shards.clone(), ..view(&file) });
        assert_eq!(routes.pick(&job, now), expected);
    }
}

/// A client of three nodes that never speak, whose `request` has moved enough and is out on node 0.
fn with_moved_job(mute: &TcpListener, request: Request) -> Dispatcher {
    let (mut dispatcher, mut job) = with_new_job(mute, request);
    job.stalls = MAX_MOVES;
    dispatcher.attempt(job);
    dispatcher
}

fn with_new_job(mute: &TcpListener, request: Request) -> (Dispatcher, Job) {
    let mut file = file(&mute.local_addr().unwrap().to_string());
    file.nodes = Vec::from_iter((0..3).map(|id| NodeEntry { id, ..file.nodes[0].clone() }));
    let dispatcher = Dispatcher::new(
        Dialer::new(&file).unwrap(),
        Routes::new(&file, None, 1),
        Options::default(),
        Arc::default(),
        Omissions::default(),
        unbounded_channel().0,
    );
    let job = Job::new(request, Some(0), Sink::Nobody, dispatcher.now, Duration::from_secs(60));
    (dispatcher, job)
}

/// Ticks until a node that has never been heard counts as silent, and once more.
fn wait_out_patience(dispatcher: &mut Dispatcher) {
    let patience = Options::default().patience.div_duration_f32(TICK).round() as u32;
    (0..3 * patience + 2).for_each(|_| dispatcher.tick());
}

#[tokio::test]
async fn a_request_that_has_never_stalled_leaves_a_silent_node_though_no_other_has_answered() {
    let mute = TcpListener::bind("127.0.0.1:0").unwrap();
    let read = Request::Committee { committee: "a".parse().unwrap() };
    let (mut dispatcher, job) = with_new_job(&mute, read);
    dispatcher.attempt(job);
    assert!(dispatcher.link(0).has_jobs());
    wait_out_patience(&mut dispatcher);
    assert!(!dispatcher.link(0).has_jobs());
}

#[tokio::test]
async fn a_small_request_leaves_a_silent_node_however_often_it_has_moved() {
    let mute = TcpListener::bind("127.0.0.1:0").unwrap();
    for (payload_bytes, stays) in [(0, false), (SMALL_BYTES, true)] {
        let mut open = backlog::tests::open(0, Instant::now()).request.clone();
        if let Request::Open(open) = &mut open {
            open.body.payload = Payload(vec![0; payload_bytes].into());
        }
        let mut dispatcher = with_moved_job(&mute, open.clone());
        dispatcher.link(1).vigil.note_heard();
        wait_out_patience(&mut dispatcher);
        assert_eq!(dispatcher.link(0).has_jobs(), stays);
        assert_eq!(dispatcher.doubts.holds(&open), !stays, "the copy that it left may yet arrive");
    }
}

#[tokio::test]
#[should_panic(expected = "open bug Z82: ")]
async fn so_does_a_large_one_while_another_node_answers() {
    let mute = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut open = backlog::tests::open(0, Instant::now()).request.clone();
    if let Request::Open(open) = &mut open {
        open.body.payload = Payload(vec![0; SMALL_BYTES].into());
    }
    let mut dispatcher = with_moved_job(&mute, open);
    dispatcher.link(1).vigil.note_heard();
    wait_out_patience(&mut dispatcher);
    assert!(!dispatcher.link(0).has_jobs(), "open bug Z82: it stays until the stream is closed");
}

/// More are submitted than the window takes, so that it is full of those that stay.
#[tokio::test]
async fn writes_leave_a_silent_node_only_once_a_scout_has_been_answered_elsewhere() {
    let mute = TcpListener::bind("127.0.0.1:0").unwrap();
    let open = backlog::tests::open(u64::MAX, Instant::now()).request.clone();
    let mut dispatcher = with_moved_job(&mute, open.clone());
    dispatcher.link(1).vigil.note_heard();
    for _ in 0..5000 {
        let life = Duration::from_secs(60);
        dispatcher.attempt(Job::new(open.clone(), Some(0), Sink::Nobody, dispatcher.now, life));
    }
    wait_out_patience(&mut dispatcher);
    assert_eq!(dispatcher.pausing.len(), 1);

    dispatcher.fill_windows();
    let out = |it: &mut Dispatcher, node| it.link(node).take_if(|_| true);
    let scouts = Vec::from_iter([1, 2].into_iter().flat_map(|node| out(&mut dispatcher, node)));
    assert_eq!(scouts.len(), 1, "the first that left has made room for one");
    dispatcher.backlog.settle(&scouts[0], None);
    dispatcher.tick();
    assert!(!dispatcher.link(0).has_jobs());
}

#[tokio::test]
async fn a_client_that_hears_nobody_sends_no_more_copies_until_a_node_answers_its_greeting() {
    let mute = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut dispatcher = with_moved_job(&mute, Request::Network);
    for links in [2, 3] {
        wait_out_patience(&mut dispatcher);
        assert_eq!((dispatcher.links.len(), dispatcher.link(0).has_jobs()), (links, true));
    }
    dispatcher.link(2).vigil.note_heard();
    dispatcher.tick();
    assert!(!dispatcher.link(0).has_jobs());
}
