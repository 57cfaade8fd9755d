use crate::fixtures::*;
use crate::mock::*;
use base64::prelude::{BASE64_STANDARD, Engine};
use quorate_client::{Client, ClusterFile, Options};
use quorate_protocol::{Failure, Refusal};
use quorate_server::{Security, SetupError, Tls};
use serde_json::json;
use std::{net::Ipv4Addr, time::Duration};

const TOKEN: &str = "0123456789abcdef";

fn certificate() -> Tls {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    Tls { certificate_pem: made.cert.pem(), key_pem: made.signing_key.serialize_pem() }
}

async fn exposed(tls: Option<Tls>, token: Option<&str>) -> Result<TestNode, SetupError> {
    let security = Security { tls, token: token.map(String::from), named: None };
    TestNode::with(Setup { ip: Ipv4Addr::UNSPECIFIED, security, ..Setup::default() }).await
}

async fn try_vote(file: &ClusterFile, deadline: Duration) -> Result<(), Failure> {
    let client = Client::new(file, Options { deadline, ..Options::default() }).unwrap();
    client.vote(vote()).await.map(drop)
}

#[tokio::test]
async fn a_listener_off_loopback_needs_tls_and_a_sound_token() {
    let tls = || Some(certificate());
    assert!(matches!(exposed(None, None).await, Err(SetupError::Exposed(_))));
    assert!(matches!(exposed(tls(), None).await, Err(SetupError::Exposed(_))));
    assert!(matches!(exposed(None, Some(TOKEN)).await, Err(SetupError::Exposed(_))));
    assert!(matches!(exposed(tls(), Some("short")).await, Err(SetupError::WeakToken(_))));
    let mismatched = Tls { key_pem: certificate().key_pem, ..certificate() };
    assert!(matches!(exposed(Some(mismatched), Some(TOKEN)).await, Err(SetupError::Tls(_))));
}

#[tokio::test]
async fn a_client_off_loopback_needs_the_token_and_checks_the_certificate() {
    let tls = certificate();
    let node = exposed(Some(tls.clone()), Some(TOKEN)).await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    let authority = directory.path().join("ca.pem");
    std::fs::write(&authority, tls.certificate_pem).unwrap();
    let mut file = cluster_file([node.address]);
    file.ca_file = Some(authority.clone());
    let long = Duration::from_secs(60);

    for token in [None, Some("fedcba9876543210".into())] {
        file.token = token;
        let Err(Failure::Refused(Refusal::Unauthenticated { reason })) =
            try_vote(&file, long).await
        else {
            panic!("the vote was not refused");
        };
        assert!(reason.contains("needs its token"), "{reason}");
    }
    assert_eq!(node.mock.seen(), []);
    file.token = Some(TOKEN.into());
    assert_eq!(try_vote(&file, long).await, Ok(()));

    std::fs::write(&authority, certificate().certificate_pem).unwrap();
    assert!(matches!(try_vote(&file, Duration::from_millis(300)).await, Err(Failure::Unknown(_))));
    assert_eq!(node.mock.seen().len(), 1);
}

#[tokio::test]
async fn without_the_token_http_tells_only_up_and_ready() {
    let security = Security { tls: None, token: Some(format!("{TOKEN}\r\n")), named: None };
    let node = TestNode::with(Setup { security, ..Setup::default() }).await.unwrap();
    for path in ["/", "/metrics", "/openapi.json", "/v1/fleet", "/healthz/../v1/fleet"] {
        let page = node.get(path).await;
        assert_eq!(page.failure(), (401, "unauthenticated".into()));
        assert!(page.head.contains("www-authenticate: Basic"));
    }
    assert_eq!(node.get("/healthz").await.body + &node.get("/readyz").await.body, "up\nready\n");
    let basic = |pair: String| format!("Basic {}", BASE64_STANDARD.encode(pair));
    for (credential, status) in [
        (format!("Bearer {TOKEN}"), 200),
        (basic(format!("anyone:{TOKEN}")), 200),
        (basic(format!("{TOKEN}:")), 401),
        (format!("Bearer {TOKEN}0"), 401),
        ("Bearer ".into(), 401),
    ] {
        let headers = ["Host: quorate.example", &format!("Authorization: {credential}")];
        assert_eq!(node.http("GET /v1/fleet", &headers, "").await.status, status, "{credential}");
    }
}

#[tokio::test]
async fn a_web_page_cannot_borrow_loopback() {
    let node = TestNode::start().await;
    for host in ["rebound.example", "localhost.example:80", "127.0.0.1.example"] {
        let page = node.http("GET /v1/fleet", &[&format!("Host: {host}")], "").await;
        assert_eq!(page.failure(), (403, "foreign_origin".into()));
    }
    let body = json!(vote()).to_string();
    let post = async |host: &str, origin: &str, kind: &str| {
        let headers =
            [format!("Host: {host}"), format!("Origin: {origin}"), format!("Content-Type: {kind}")];
        node.http("POST /v1/votes", &headers.each_ref().map(String::as_str), &body).await.status
    };
    assert_eq!(post("localhost:1", "https://page.example", "application/json").await, 403);
    assert_eq!(post("localhost:1", "http://localhost:2", "application/json").await, 403);
    assert_eq!(post("localhost:1", "null", "application/json").await, 403);
    assert_eq!(post("localhost:1", "http://localhost:1", "text/plain").await, 415);
    assert_eq!(node.mock.seen(), []);
    assert_eq!(post("[::1]:1", "http://[::1]:1", "application/json; charset=utf-8").await, 200);
}

#[tokio::test]
async fn the_console_loads_behind_a_proxy_that_changes_the_host() {
    let node = TestNode::start().await;
    let headers = ["Host: 127.0.0.1:7401", "Origin: http://quorate.example:8080"];
    assert_eq!(node.http("GET /console/main.js", &headers, "").await.status, 200);
    assert_eq!(node.http("GET /v1/fleet", &headers, "").await.status, 403);
    assert_eq!(node.http("GET /console/../v1/fleet", &headers, "").await.status, 404);
}

#[tokio::test]
async fn a_node_of_another_network_gives_no_answer() {
    let node = TestNode::start().await;
    let mut file = cluster_file([node.address]);
    file.network.0[0] ^= 1;
    assert!(matches!(try_vote(&file, Duration::from_millis(300)).await, Err(Failure::Unknown(_))));
    assert_eq!(node.mock.seen(), []);
}

#[tokio::test]
async fn a_token_is_changed_under_a_running_client_and_one_node_at_a_time() {
    const NEXT: &str = "fedcba9876543210";
    let security = |token: &str| Security { tls: None, token: Some(token.into()), named: None };
    let start = || TestNode::with(Setup { security: security(TOKEN), ..Setup::default() });
    let nodes = [start().await.unwrap(), start().await.unwrap()];
    let token_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&token_file, TOKEN).unwrap();
    let mut file = cluster_file(nodes.iter().map(|node| node.address));
    file.token_file = Some(token_file.path().into());
    let client = Client::new(&file, crate::cluster::patient()).unwrap();

    let both = format!("{NEXT}\r\n\r\n {TOKEN}\r\n");
    nodes[1].credentials.replace(&security(&both)).unwrap();
    for weak in [format!("{NEXT}\nshort"), "\n".into()] {
        assert!(matches!(
            nodes[1].credentials.replace(&security(&weak)),
            Err(SetupError::WeakToken(_))
        ));
    }
    let status = async |token| {
        let headers = ["Host: localhost", &format!("Authorization: Bearer {token}")];
        nodes[1].http("GET /v1/fleet", &headers, "").await.status
    };
    assert_eq!([status(TOKEN).await, status(NEXT).await], [200, 200]);

    std::fs::write(&token_file, both).unwrap();
    assert_eq!(client.via(0).vote(vote()).await, Ok(TALLY));
    assert_eq!(nodes[0].mock.seen(), []);
    nodes[1].credentials.replace(&security(NEXT)).unwrap();
    assert_eq!([status(TOKEN).await, status(NEXT).await], [401, 200]);
}

/// The sockets that a process has accepted on this port, and not yet closed.
fn accepted(port: u16) -> usize {
    let (table, local) =
        (std::fs::read_to_string("/proc/net/tcp").unwrap(), format!(":{port:04X}"));
    let rows = table.lines().skip(1).map(|row| Vec::from_iter(row.split_whitespace()));
    let is_listening = |state| state == "0A";
    let inodes = rows.filter(|it| it[1].ends_with(&local) && !is_listening(it[3])).map(|it| it[9]);
    std::collections::BTreeSet::from_iter(inodes.filter(|inode| *inode != "0")).len()
}

#[test]
fn handshakes_that_have_lost_their_places_count_until_their_sockets_are_closed() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
        let security =
            Security { tls: Some(certificate()), token: Some(TOKEN.into()), named: None };
        let limits = quorate_server::ServerLimits { connections: 4, ..Default::default() };
        let node = TestNode::with(Setup { security, limits, ..Setup::default() }).await.unwrap();
        // No handshake gets a thread until this is dropped.
        let (stall, stalled) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || stalled.recv());
        let mut callers = Vec::new();
        for _ in 0..50 {
            callers.push(tokio::net::TcpStream::connect(node.address).await.unwrap());
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let open = accepted(node.address.port());
        assert!(open <= 5, "it has {open} sockets for 4 places");

        drop(stall);
        // Those that waited are accepted in their turn, and take each other's places.
        for caller in &mut callers[..46] {
            let read = tokio::io::AsyncReadExt::read(caller, &mut [0]).await.unwrap();
            assert_eq!(read, 0);
        }
    });
}
