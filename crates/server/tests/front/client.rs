//! Routing and failover. A faulty node here never answers, so an answer shows that the client left it.

use crate::cluster::*;
use crate::fixtures::*;
use crate::mock::*;
use quorate_client::*;
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::proof::{Chain, ProofError};
use quorate_protocol::reply::*;
use quorate_protocol::*;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::{sync::Arc, time::Duration};

async fn server_of_vote(client: &Client) -> NodeId {
    let Response { answer, served_by } = client.call(Request::Vote(vote())).await;
    assert_eq!(answer, Ok(Reply::Voted(TALLY)));
    served_by
}

fn votes(count: u64) -> impl Iterator<Item = Submission> {
    let request = Request::Vote(vote());
    (0..count).map(move |tag| Submission { tag, request: request.clone(), via: None })
}

async fn gather(answers: &mut BulkReceiver, count: usize) -> Vec<Finished> {
    let mut all = Vec::new();
    while all.len() < count {
        all.extend(answers.recv().await);
    }
    all.sort_by_key(|finished| finished.tag);
    all
}

#[tokio::test]
async fn requests_follow_the_leader_unless_a_node_is_chosen() {
    let cluster = Cluster::of(3).await;
    (0..3).for_each(|id| cluster.script(id, |_| Some(counted(2))));
    let client = cluster.client().await;
    for _ in 0..5 {
        server_of_vote(&client).await;
    }
    assert_eq!(cluster.seen(), [1, 0, 4]);
    server_of_vote(&client.via(1)).await;
    assert_eq!(cluster.seen(), [1, 1, 4]);
}

#[tokio::test]
async fn a_killed_leader_is_left_and_used_again_once_it_is_back() {
    let cluster = Cluster::of(2).await;
    cluster.script(0, |_| None);
    let client = cluster.client().await.via(0);
    let kill = async {
        cluster.nodes[0].mock.until_seen(1).await;
        cluster.paths[0].send_replace(Path::Cut);
    };
    assert_eq!(tokio::join!(server_of_vote(&client), kill).0, 1);

    cluster.script(0, |_| Some(counted(0)));
    cluster.paths[0].send_replace(Path::Clear);
    while server_of_vote(&client).await != 0 {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn a_paused_node_is_left_even_by_a_wait() {
    let cluster = Cluster::of(2).await;
    cluster.script(0, |_| None);
    let client = cluster.client_with(Options::default()).await.via(0);
    cluster.paths[0].send_replace(Path::Frozen);
    assert_eq!(client.call(wait()).await, counted(1));
}

#[tokio::test]
async fn a_node_that_is_alive_but_cut_off_from_its_peers_is_left() {
    let cluster = Cluster::of(2).await;
    cluster.script(0, |_| None);
    assert_eq!(server_of_vote(&cluster.client_with(Options::default()).await).await, 1);
}

#[tokio::test]
async fn a_client_outlives_every_node_in_its_file() {
    let mut cluster = Cluster::of(3).await;
    cluster.file.nodes.truncate(1);
    let client = cluster.client().await;
    cluster.paths[0].send_replace(Path::Cut);
    assert_ne!(server_of_vote(&client).await, 0);
}

#[tokio::test]
async fn unknowns_are_retried_and_final_refusals_are_not() {
    let cluster = Cluster::of(1).await;
    let tries = AtomicU32::new(0);
    cluster.answer(move |_| {
        Some(Err(match tries.fetch_add(1, SeqCst) {
            0 => Unknown::Busy.into(),
            1 => Unknown::NoLeader { shard: 0 }.into(),
            _ => Refusal::NotAVoter { epoch: 1 }.into(),
        }))
    });
    assert_eq!(
        cluster.client().await.vote(vote()).await,
        Err(Refusal::NotAVoter { epoch: 1 }.into())
    );
    assert_eq!(cluster.seen(), [3]);
}

#[tokio::test]
async fn a_try_that_was_not_admitted_puts_no_refusal_in_doubt() {
    let cluster = Cluster::of(1).await;
    let (tries, frozen) = (AtomicU32::new(0), Refusal::Frozen { epoch: 1 });
    let refusal = frozen.clone();
    cluster.answer(move |_| {
        Some(Err(match tries.fetch_add(1, SeqCst) {
            nth @ 0..2 => Unknown::NotAdmitted { try_another_node: nth == 1 }.into(),
            _ => refusal.clone().into(),
        }))
    });
    assert_eq!(cluster.client().await.open_without_reference(open(0)).await, Err(frozen.into()));
    assert_eq!(cluster.seen(), [3]);
}

#[tokio::test]
async fn a_caller_hears_not_admitted_only_if_no_try_was() {
    let cluster = Cluster::of(1).await;
    let client = cluster.client_with(Options { retry_busy_opens: false, ..patient() }).await;
    for (said, heard) in [
        (Unknown::SHED, Unknown::SHED),
        (Unknown::Busy, Unknown::Busy),
        (Unknown::SHED, Unknown::Busy),
    ] {
        cluster.answer(move |_| Some(Err(said.clone().into())));
        assert_eq!(client.open_without_reference(open(0)).await, Err(heard.into()));
    }
}

/// The deadline is a year off, so only the client's own verdict can end these.
#[tokio::test]
async fn in_a_lasting_overload_an_open_ends_as_not_admitted_only_if_no_try_was() {
    for (said, heard) in [(Unknown::SHED, Unknown::SHED), (Unknown::Busy, Unknown::Busy)] {
        let cluster = Cluster::of(1).await;
        let first = Request::Open(open(1).into());
        let (watched, tries) = (first.clone(), AtomicU32::new(0));
        cluster.answer(move |request| {
            let is_said = *request == watched && tries.fetch_add(1, SeqCst) == 0;
            Some(Err(if is_said { said.clone() } else { Unknown::SHED }.into()))
        });
        let options = Options { deadline: Duration::MAX, ..patient() };
        let client = Client::new(&cluster.file, options).unwrap();
        client.network().await.unwrap();
        let (sender, _answers) = client.bulk();
        let flood = async {
            let request = Request::Open(open(0).into());
            cluster.nodes[0].mock.until_seen(1).await;
            loop {
                sender.submit([Submission { tag: 0, request: request.clone(), via: None }]);
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            response = client.call(first) => assert_eq!(response.answer, Err(heard.into())),
            () = flood => {}
            () = tokio::time::sleep(DEADLINE) => panic!("the open is still kept"),
        }
    }
}

#[tokio::test]
async fn the_deadline_ends_a_request_with_its_most_telling_obstacle() {
    let cluster = Cluster::of(1).await;
    let waiting = Unknown::WaitingForReplicas { shard: 0, nodes: vec![3] };
    let first = std::sync::Mutex::new(Some(waiting.clone()));
    cluster.answer(move |_| {
        Some(Err(first.lock().unwrap().take().unwrap_or(Unknown::TimedOut).into()))
    });
    let client = cluster.client().await;
    let call = tokio::spawn(async move { client.vote(vote()).await });
    cluster.nodes[0].mock.until_seen(2).await;
    tokio::time::pause();
    assert_eq!(call.await.unwrap(), Err(waiting.into()));
}

#[tokio::test]
async fn each_bulk_submission_is_answered_once_across_a_failover() {
    let cluster = Cluster::of(2).await;
    let tries = AtomicU32::new(0);
    cluster.script(0, move |_| tries.fetch_add(1, SeqCst).is_multiple_of(2).then(|| counted(0)));
    let (sender, mut answers) = cluster.client().await.bulk();
    sender.submit(votes(900));
    cluster.nodes[0].mock.until_seen(600).await;
    cluster.paths[0].send_replace(Path::Cut);
    let all = gather(&mut answers, 900).await;
    assert!(all.iter().map(|finished| finished.tag).eq(0..900));
    assert!(all.iter().all(|finished| finished.answer.is_ok()));
    assert!(all.iter().any(|finished| (finished.attempts, finished.entry) == (2, Some(1))));
}

#[tokio::test]
async fn a_backlog_stays_in_the_client_holds_up_no_governance_and_leaves_opens_last() {
    let cluster = Cluster::of(1).await;
    cluster.script(0, |_| None);
    let (mock, client) = (&cluster.nodes[0].mock, cluster.client().await);
    let (sender, mut answers) = client.bulk();
    let last =
        [Request::Open(open(0).into()), read(), Request::Propose(proposal(&genesis()).into())];
    sender.submit(votes(5000));
    sender.submit(last.map(|request| Submission { tag: 5000, request, via: None }));
    // This shares the stream but not the window, so it follows whatever was sent.
    client.network().await.unwrap();
    mock.until_seen(4096 + 1).await;
    assert_eq!(cluster.seen(), [4096 + 1]);
    assert!(mock.seen().iter().any(Request::is_governance));

    cluster.script(0, |_| Some(counted(0)));
    mock.release();
    assert!(gather(&mut answers, 5003).await.iter().all(|finished| finished.answer.is_ok()));
    let seen = mock.seen();
    assert!(matches!(seen[5001..], [Request::Committee { .. }, Request::Open(_)]));
}

#[tokio::test]
async fn governance_that_a_node_holds_back_keeps_no_vote_on_a_decision_from_being_sent() {
    let cluster = Cluster::of(1).await;
    cluster.script(0, |it| (!it.is_governance()).then(|| counted(0)));
    let client = cluster.client().await;
    let (sender, mut answers) = client.bulk();
    let request = Request::Propose(proposal(&genesis()).into());
    sender.submit((0..5000).map(|tag| Submission { tag, request: request.clone(), via: None }));
    sender.submit(votes(10));
    let is_counted = |it: &Finished| it.answer == Ok(Reply::Voted(TALLY));
    assert!(gather(&mut answers, 10).await.iter().all(is_counted));
}

#[tokio::test]
async fn a_hot_shard_is_spread_over_its_replicas() {
    let cluster = Cluster::of(3).await;
    (0..3).for_each(|id| cluster.script(id, |_| Some(counted(0))));
    let options = Options { spread_above_per_s: 10_000, ..patient() };
    let (sender, mut answers) = cluster.client_with(options).await.bulk();
    // They fit the first window, so all are routed in one turn, and no tick ages the loads between.
    sender.submit(votes(4000));
    gather(&mut answers, 4000).await;
    let seen = cluster.seen();
    assert!(seen[0] <= 2001 && seen.iter().all(|count| *count >= 950), "{seen:?}");
}

#[tokio::test]
async fn a_full_client_and_an_oversized_request_answer_at_once() {
    let cluster = Cluster::of(1).await;
    cluster.script(0, |_| None);
    let client = cluster.client_with(Options { max_pending: 3, ..Options::default() }).await;
    let oversized = client.open_without_reference(open(quorate_api::MAX_REQUEST_BYTES)).await;
    assert!(matches!(oversized, Err(Failure::Refused(Refusal::Invalid { .. }))));
    let (sender, mut answers) = client.bulk();
    sender.submit(votes(4));
    let shed = answers.recv().await.remove(0);
    assert_eq!((shed.tag, shed.answer, shed.attempts), (3, Err(Unknown::SHED.into()), 0));
}

/// Serves `links` in pages of two.
fn serve_chain(cluster: &Cluster, links: Vec<Arc<Link>>, receipt_seed: u8) {
    cluster.answer(move |request| {
        let Request::Chain { from, .. } = request else {
            let (fleet, orders, receipts) = Default::default();
            let history = RosterHistory { charter: charter(), fleet, orders, receipts };
            return Some(Ok(Reply::Roster(history.into())));
        };
        let page: Vec<_> = links.iter().skip(*from as usize - 1).take(2).cloned().collect();
        let receipt =
            Endorsement::new(&key(receipt_seed), &Chain::receipt_message(page.last()?.epoch()));
        Some(Ok(Reply::Chain(
            Chain {
                links: page,
                receipt,
                live: links.len() as u64,
                time_receipts: Vec::new(),
                births: Vec::new(),
            }
            .into(),
        )))
    });
}

#[tokio::test]
async fn a_chain_is_joined_from_pages_and_verified() {
    let cluster = Cluster::of(1).await;
    let client = cluster.client().await;
    let first = Link::found(genesis(), [&key(1)]);
    let links = std::iter::successors(Some(first), |link| Some(rotation(link.epoch())));
    let mut links: Vec<_> = links.take(5).map(Arc::new).collect();
    serve_chain(&cluster, links.clone(), 100);
    assert_eq!(client.chain(treasury(), None).await.unwrap().links, links);
    assert_eq!(client.chain(treasury(), Some(links[1].epoch())).await.unwrap().links, links[2..]);
    let other = client.chain("other".parse().unwrap(), None).await;
    assert!(matches!(other, Err(ChainError::Proof(_))));

    // A stranger's receipt, with a history of its own making to back it.
    serve_chain(&cluster, links.clone(), 99);
    assert_eq!(client.chain(treasury(), None).await, Err(ProofError::OtherCharter.into()));
    links[2] = Link::rotation(proposal(links[1].epoch()), Vec::new()).into();
    serve_chain(&cluster, links, 100);
    let unapproved = ProofError::Link(3, LinkError::NotApproved);
    assert_eq!(client.chain(treasury(), None).await, Err(unapproved.into()));
}

#[tokio::test]
async fn a_watch_follows_every_shard_and_resumes_from_a_saved_position() {
    let mut cluster = Cluster::of(1).await;
    cluster.map.shards = vec![cluster.map.shards[0].clone(); 2];
    // Each shard has three events after the list, and gives them out one at a time.
    cluster.answer(|request| match *request {
        Request::Pending { .. } => {
            let cursor = Cursor::FOUNDING;
            Some(Ok(Reply::Items(
                Items {
                    gaps: Vec::new(),
                    dating: None,
                    decisions: Vec::new(),
                    proposals: Vec::new(),
                    next: None,
                    cursor,
                }
                .into(),
            )))
        }
        Request::Events { topic: Topic::Inbox { shard, .. }, after: Some(after), .. }
            if after.sequence < 3 =>
        {
            let cursor = Cursor { sequence: after.sequence + 1, ..after };
            let (epoch, change) = (shard.into(), Change::EpochActivated);
            let event = Event {
                cursor,
                committee: treasury(),
                epoch,
                epoch_hash: NETWORK,
                change,
                alarm: None,
            };
            Some(Ok(Reply::Events(
                Events {
                    events: vec![event],
                    alarms: Vec::new(),
                    cursor,
                    time_ms: 0,
                    scope: 0,
                    bookmark: Default::default(),
                }
                .into(),
            )))
        }
        Request::Events { after: Some(cursor), wait_ms: 0, .. } => Some(Ok(Reply::Events(
            Events {
                events: Vec::new(),
                alarms: Vec::new(),
                cursor,
                time_ms: 0,
                scope: 0,
                bookmark: Default::default(),
            }
            .into(),
        ))),
        Request::Committees { .. } => {
            let none = Committees { epochs: Vec::new(), next: None, unreachable: Vec::new() };
            Some(Ok(Reply::Committees(none.into())))
        }
        _ => None,
    });
    let client = cluster.client().await;
    let mut position = client.inbox(key(1).public_key()).await.unwrap().position;
    let mut seen = Vec::new();
    while seen.len() < 6 {
        let mut watch = client.watch(position);
        seen.extend(
            watch.next().await.unwrap().iter().map(|event| (event.epoch, event.cursor.sequence)),
        );
        position = serde_json::from_value(serde_json::json!(watch.position())).unwrap();
    }
    seen.sort_by_key(|(shard, _)| *shard);
    assert_eq!(seen, [(0, 1), (0, 2), (0, 3), (1, 1), (1, 2), (1, 3)]);
}

#[tokio::test]
async fn an_idle_client_follows_a_wholly_replaced_set_of_nodes() {
    let mut cluster = Cluster::of(2).await;
    let heir = cluster.map.nodes.pop().unwrap();
    cluster.file.nodes.truncate(1);
    cluster.script(0, |_| None);
    let client = cluster.client().await;

    (cluster.map.nodes, cluster.map.roster_version) = (vec![heir], 1);
    cluster.map.shards[0].replicas = vec![1];
    cluster.script(0, |_| None);
    cluster.script(1, |_| Some(counted(1)));
    while client.roster_version() == 0 {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    cluster.paths[0].send_replace(Path::Cut);
    assert_eq!(server_of_vote(&client).await, 1);
}

#[tokio::test]
async fn the_map_of_a_node_outside_the_roster_is_no_answer() {
    let mut cluster = Cluster::of(2).await;
    cluster.map.nodes.remove(0);
    cluster.script(0, |_| None);
    cluster.map.roster_version = 1;
    cluster.script(1, |_| None);
    let client = Client::new(&cluster.file, Options { via: Some(0), ..patient() }).unwrap();
    assert_eq!(client.network().await.unwrap(), cluster.map);
}

#[tokio::test]
async fn a_list_with_shards_missing_is_asked_of_another_node() {
    let cluster = Cluster::of(2).await;
    let page = |epochs, unreachable| Committees { epochs, next: None, unreachable };
    let whole = page(vec![genesis().into()], Vec::new());
    for (served_by, page) in (0..).zip([page(Vec::new(), vec![0]), whole.clone()]) {
        let response = Response { answer: Ok(Reply::Committees(page.into())), served_by };
        cluster.script(served_by, move |_| Some(response.clone()));
    }
    assert_eq!(cluster.client().await.via(0).committees(None).await, Ok(whole));
}

#[tokio::test]
async fn an_inbox_that_no_shard_answers_is_unknown_and_not_empty() {
    let cluster = Cluster::of(1).await;
    cluster.answer(|_| Some(Err(Unknown::NoLeader { shard: 0 }.into())));
    let client = cluster.client().await;
    let call = tokio::spawn(async move { client.inbox(key(1).public_key()).await });
    cluster.nodes[0].mock.until_seen(2).await;
    tokio::time::pause();
    assert_eq!(call.await.unwrap(), Err(Unknown::NoLeader { shard: 0 }.into()));
}

#[tokio::test]
async fn a_node_is_down_only_if_a_second_node_does_not_hear_it_either() {
    let cluster = Cluster::of(4).await;
    // Node 3 is dead, and whichever of the others is asked first is on a slow link.
    let is_first = std::sync::Arc::new(std::sync::atomic::AtomicBool::new(true));
    for id in 0..4 {
        let (network, is_first) = (cluster.map.clone(), is_first.clone());
        cluster.script(id, move |_| {
            if id == 3 {
                return Some(Response { answer: Err(Unknown::TimedOut.into()), served_by: id });
            }
            let is_slow = is_first.swap(false, std::sync::atomic::Ordering::Relaxed);
            let (up, down): (Vec<_>, _) = (0..4).partition(|it| *it == id || !is_slow && *it != 3);
            let reports =
                up.into_iter().map(|node| reply::NodeReport { node, ..Default::default() });
            let (network, reports) = (network.clone(), reports.collect());
            let view = reply::FleetView {
                drained: Vec::new(),
                on_hold: false,
                unvouched: Vec::new(),
                excused: Vec::new(),
                regions: None,
                network,
                reports,
                down,
                order_epoch: None,
                older_rosters: Vec::new(),
            };
            Some(Response { answer: Ok(Reply::Fleet(view.into())), served_by: id })
        });
    }
    let fleet = cluster.client().await.fleet().await.unwrap();
    assert_eq!(Vec::from_iter(fleet.reports.iter().map(|it| it.node)), [0, 1, 2]);
    assert_eq!(fleet.down, [3]);
}

#[tokio::test]
async fn a_node_that_is_cut_off_from_its_peers_is_down_even_if_it_is_asked_first() {
    let cluster = Cluster::of(3).await;
    let first = std::sync::Arc::new(std::sync::OnceLock::new());
    for id in 0..3 {
        let (network, first) = (cluster.map.clone(), first.clone());
        cluster.script(id, move |_| {
            let cut_off = *first.get_or_init(|| id);
            let (up, down): (Vec<_>, _) =
                (0..3).partition(|it| (*it == cut_off) == (id == cut_off));
            let reports =
                up.into_iter().map(|node| reply::NodeReport { node, ..Default::default() });
            let view = reply::FleetView {
                drained: Vec::new(),
                on_hold: false,
                unvouched: Vec::new(),
                excused: Vec::new(),
                regions: None,
                network: network.clone(),
                reports: reports.collect(),
                down,
                order_epoch: None,
                older_rosters: Vec::new(),
            };
            Some(Response { answer: Ok(Reply::Fleet(view.into())), served_by: id })
        });
    }
    let fleet = cluster.client().await.fleet().await.unwrap();
    assert_eq!((fleet.reports.len(), fleet.down), (2, vec![*first.get().unwrap()]));
}
