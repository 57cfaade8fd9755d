//! A receiver on loopback, which checks each delivery with the convention's own library.

use crate::desk::Desk;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header::LOCATION, header::RETRY_AFTER};
use axum::response::{IntoResponse, Response};
use axum::{Router, body::Bytes, routing::post};
use serde_json::Value;
use standardwebhooks::Webhook;
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::net::TcpSocket;
use tokio::runtime::{Builder, Runtime};

#[derive(Clone, Copy)]
pub enum Excuse {
    Fails,
    /// To a page that succeeds.
    Redirects,
    Hangs,
    /// With 429, for so many seconds.
    AsksForRest(u64),
}

#[derive(Default)]
struct Log {
    secret: PathBuf,
    excuses: VecDeque<Excuse>,
    /// It fails a delivery whose type starts otherwise.
    wanted: &'static str,
    /// The id of each try that was signed rightly.
    tried: Vec<String>,
    taken: Vec<(String, Value)>,
}

pub struct Receiver {
    /// It never listens, and keeps the port while the receiver is down.
    port: TcpSocket,
    log: Arc<Mutex<Log>>,
    server: Option<Runtime>,
}

fn bound(address: SocketAddr) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseport(true).and_then(|()| socket.bind(address)).unwrap();
    socket
}

async fn take(State(log): State<Arc<Mutex<Log>>>, headers: HeaderMap, body: Bytes) -> Response {
    let excuse = {
        let mut log = log.lock().unwrap();
        let secret = std::fs::read_to_string(&log.secret).unwrap();
        if Webhook::new(secret.trim()).unwrap().verify(&body, &headers).is_err() {
            return StatusCode::UNAUTHORIZED.into_response();
        }
        let id = headers["webhook-id"].to_str().unwrap().to_owned();
        log.tried.push(id.clone());
        let body: Value = serde_json::from_slice(&body).unwrap();
        let is_wanted = body["type"].as_str().unwrap().starts_with(log.wanted);
        let excuse = log.excuses.pop_front().or((!is_wanted).then_some(Excuse::Fails));
        log.taken.extend(excuse.is_none().then_some((id, body)));
        excuse
    };
    match excuse {
        None => StatusCode::NO_CONTENT.into_response(),
        Some(Excuse::Fails) => StatusCode::INTERNAL_SERVER_ERROR.into_response(),
        Some(Excuse::Redirects) => (StatusCode::FOUND, [(LOCATION, "/login")]).into_response(),
        Some(Excuse::AsksForRest(seconds)) => {
            (StatusCode::TOO_MANY_REQUESTS, [(RETRY_AFTER, seconds)]).into_response()
        }
        Some(Excuse::Hangs) => std::future::pending().await,
    }
}

impl Receiver {
    /// It is down until it is started.
    pub fn new(desk: &Desk, secret: &str) -> Self {
        let log = Arc::new(Mutex::new(Log { secret: desk.path(secret), ..Log::default() }));
        Self { port: bound(([127, 0, 0, 1], 0).into()), log, server: None }
    }

    pub fn url(&self) -> String {
        format!("http://{}/hook?token=hush", self.port.local_addr().unwrap())
    }

    /// It meets its next deliveries with `excuses`.
    pub fn start(&mut self, excuses: &[Excuse]) {
        self.log.lock().unwrap().excuses = excuses.iter().copied().collect();
        let server = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener =
            server.block_on(async { bound(self.port.local_addr()?).listen(16) }).unwrap();
        let routes = Router::new().route("/hook", post(take)).fallback(async || "Please log in");
        server.spawn(axum::serve(listener, routes.with_state(self.log.clone())).into_future());
        self.server = Some(server);
    }

    pub fn take_only(&self, wanted: &'static str) {
        self.log.lock().unwrap().wanted = wanted;
    }

    pub fn stop(&mut self) {
        self.server = None;
    }

    /// With repeats.
    pub fn taken(&self) -> Vec<Value> {
        self.log.lock().unwrap().taken.iter().map(|(_, body)| body.clone()).collect()
    }

    pub fn tried(&self) -> Vec<String> {
        self.log.lock().unwrap().tried.clone()
    }

    /// By id, once it has taken at least so many.
    pub fn wait_for(&self, count: usize) -> BTreeMap<String, Value> {
        let began = Instant::now();
        loop {
            let taken = BTreeMap::from_iter(self.log.lock().unwrap().taken.clone());
            if taken.len() >= count {
                return taken;
            }
            assert!(began.elapsed() < Duration::from_secs(240), "it has only {taken:#?}");
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}
