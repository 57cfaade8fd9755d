//! Abuses of connections: holding them, sending slowly and not reading.

use super::Abuser;
use anyhow::Result;
use quorate_protocol::Vote;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

/// For each node.
const IDLE_CONNECTIONS: usize = 500;
const SLOW_BODIES: usize = 64;
const BODY_BYTES: usize = quorate_api::MAX_MESSAGE_BYTES;
/// Between losing a connection and opening the next.
const PAUSE: Duration = Duration::from_secs(1);

fn post(abuser: &Abuser, length: usize, body: &[u8]) -> Arc<[u8]> {
    let token = abuser.file.read_token().ok().flatten().unwrap_or_default();
    let head = format!(
        "POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\
         Content-Type: application/json\r\nContent-Length: {length}\r\n\r\n"
    );
    [head.as_bytes(), body].concat().into()
}

trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// Connects, and sends `bytes`.
async fn send(abuser: &Abuser, address: &str, bytes: &[u8]) -> Result<Box<dyn Socket>> {
    let plain = TcpStream::connect(address).await?;
    let (host, _) = address.rsplit_once(':').unwrap_or_default();
    let mut socket: Box<dyn Socket> = match &abuser.tls {
        Some(tls) => {
            let host = host.trim_matches(['[', ']']).to_owned();
            Box::new(tls.connect(host.try_into()?, plain).await?)
        }
        None => Box::new(plain),
    };
    socket.write_all(bytes).await?;
    socket.flush().await?;
    Ok(socket)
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
        let sent = send(&abuser, &address, &bytes).await;
        abuser.count(abuse, [if sent.is_ok() { "opened" } else { "cut_off" }]);
        if let Ok(mut socket) = sent {
            drop(socket.read(&mut [0]).await);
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
            let _socket = send(&abuser, &address, &call).await?;
            abuser.count("unread_replies", ["sent"]);
            sleep(10 * PAUSE).await;
            anyhow::Ok(())
        });
    }
}
