//! Abuses of connections: holding them, sending slowly and not reading.

use super::Abuser;
use quorate_protocol::Vote;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

/// For each node.
const IDLE_CONNECTIONS: usize = 500;
const SLOW_BODIES: usize = 64;
const BODY_BYTES: usize = quorate_api::MAX_MESSAGE_BYTES;
/// Between losing a connection and opening the next.
const PAUSE: Duration = Duration::from_secs(1);

fn post(abuser: &Abuser, length: usize, body: &[u8]) -> Arc<[u8]> {
    let token = abuser.file.token.as_deref().unwrap_or_default();
    let head = format!(
        "POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\
         Content-Type: application/json\r\nContent-Length: {length}\r\n\r\n"
    );
    [head.as_bytes(), body].concat().into()
}

pub(super) fn start(abuser: &Arc<Abuser>) {
    let nearly_whole = post(abuser, BODY_BYTES, &vec![b' '; BODY_BYTES - 1]);
    let abuses = [
        ("idle_connections", IDLE_CONNECTIONS, Arc::default()),
        ("slow_bodies", SLOW_BODIES, nearly_whole),
    ];
    for (abuse, count, bytes) in abuses.into_iter().filter(|it| abuser.commits(it.0)) {
        for node in abuser.file.nodes.iter().cycle().take(count * abuser.file.nodes.len()) {
            tokio::spawn(hold(abuser.clone(), abuse, node.address.clone(), bytes.clone()));
        }
    }
}

/// Sends `bytes` and nothing more, and starts again whenever the node has had enough.
async fn hold(abuser: Arc<Abuser>, abuse: &'static str, address: String, bytes: Arc<[u8]>) {
    loop {
        if let Ok(mut socket) = TcpStream::connect(&address).await {
            abuser.count(abuse, ["opened"]);
            if socket.write_all(&bytes).await.is_ok() {
                drop(socket.read(&mut [0]).await);
            }
        }
        sleep(PAUSE).await;
    }
}

/// Sends each node a batch that repeats `vote`, and leaves the reply unread for a while.
pub(super) fn ask_for_a_huge_reply(abuser: &Arc<Abuser>, vote: &Vote) {
    let body = serde_json::json!(vec![serde_json::json!({"vote": vote}); 4000]).to_string();
    let call = post(abuser, body.len(), body.as_bytes());
    for node in abuser.file.nodes.iter().filter(|_| abuser.commits("unread_replies")) {
        let (abuser, address, call) = (abuser.clone(), node.address.clone(), call.clone());
        tokio::spawn(async move {
            let mut socket = TcpStream::connect(address).await?;
            socket.write_all(&call).await?;
            abuser.count("unread_replies", ["sent"]);
            sleep(10 * PAUSE).await;
            std::io::Result::Ok(())
        });
    }
}
