//! Connections: accepting them, bounding them, and giving each call to gRPC or HTTP.

use crate::access::{Access, Denial, MIN_TOKEN_CHARS};
use crate::intake::Intake;
use crate::metrics::Gauges;
use crate::{Backend, Responder, Security, ServerLimits, grpc, http};
use axum::http::{Request, header::CONTENT_TYPE};
use axum::response::Response;
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use quorate_crypto::{BulkVerifier, Hash};
use quorate_rules::NodeId;
use rustls::pki_types::pem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{convert::Infallible, error::Error, io, net::SocketAddr, pin::pin, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;
use tonic::Status;
use tower::ServiceExt;

/// For the TLS handshake, and then for a connection's first allowed call.
const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// For a client that neither sends nor reads. It outlasts the longest wait.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// For the calls on a connection that is closing.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
/// After `accept` fails, as it does when the process has no file descriptor left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
const CALLS_PER_CONNECTION: u32 = 256;
const MAX_HEAD_BYTES: u32 = 16 << 10;
/// Unread bytes on one HTTP/2 stream. A connection may hold twice as many.
const WINDOW_BYTES: u32 = 2 << 20;

/// Paths that tell only whether the node is up and ready, and need no credential.
const OPEN_PATHS: [&str; 3] = ["/healthz", "/readyz", "/grpc.health.v1.Health/Check"];

pub struct Options {
    pub node: NodeId,
    pub network: Hash,
    pub security: Security,
    pub limits: ServerLimits,
    pub verifier: Arc<BulkVerifier>,
    /// The one through which the backend answers.
    pub responder: Responder,
}

#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    #[error("{0} is not a loopback address, so clients need both TLS and a token")]
    Exposed(SocketAddr),
    #[error("a token is at least {MIN_TOKEN_CHARS} ASCII characters, with no spaces")]
    WeakToken,
    #[error("the TLS certificate is not valid PEM: {0}")]
    Certificate(pem::Error),
    #[error("the TLS key is not valid PEM: {0}")]
    Key(pem::Error),
    #[error("the TLS certificate and key are unusable: {0}")]
    Tls(#[from] rustls::Error),
    #[error("the listener has no address: {0}")]
    Address(#[from] io::Error),
}

pub struct Server {
    listener: TcpListener,
    front: Arc<Front>,
}

/// What all connections share.
struct Front {
    tls: Option<TlsAcceptor>,
    access: Access,
    protocols: Builder<TokioExecutor>,
    grpc: tonic::service::Routes,
    http: axum::Router,
    gauges: Arc<Gauges>,
    responder: Responder,
}

impl Server {
    /// Refuses a listener off loopback that lacks TLS or a token.
    pub fn new(
        listener: TcpListener,
        options: Options,
        backend: Arc<dyn Backend>,
    ) -> Result<Self, SetupError> {
        let access = Access::new(&options.security, listener.local_addr()?, options.network)?;
        let tls = options.security.tls.as_ref().map(|tls| tls.acceptor()).transpose()?;
        let intake = Arc::new(Intake::new(&options, backend));
        let gauges = Arc::new(Gauges {
            connections: Arc::new(Semaphore::new(options.limits.connections as usize)),
            streams: Arc::new(Semaphore::new(options.limits.streams as usize)),
            denied: AtomicU64::default(),
        });
        let front = Front {
            tls,
            access,
            protocols: protocols(),
            grpc: grpc::routes(&intake, gauges.streams.clone()),
            http: http::router(intake, gauges.clone()),
            gauges,
            responder: options.responder,
        };
        Ok(Self { listener, front: Arc::new(front) })
    }

    /// Serves until `shutdown`, then takes no new request and lets those in flight finish.
    /// Reads that wait for a change are told to retry.
    pub async fn run(self, shutdown: impl Future<Output = ()>) {
        let Self { listener, front } = self;
        let stopping = watch::Sender::new(());
        tokio::select! {
            () = shutdown => {}
            never = front.accept_all(&listener, &stopping) => match never {},
        }
        drop(listener);
        front.responder.stop();
        stopping.send_replace(());
        stopping.closed().await;
    }
}

fn protocols() -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(4 * MAX_HEAD_BYTES as usize);
    builder
        .http2()
        .timer(TokioTimer::new())
        .max_concurrent_streams(CALLS_PER_CONNECTION)
        .max_header_list_size(MAX_HEAD_BYTES)
        .max_frame_size(256 << 10)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(2 * WINDOW_BYTES);
    builder
}

type ConnectionResult = Result<(), Box<dyn Error + Send + Sync>>;

impl Front {
    async fn accept_all(
        self: &Arc<Self>,
        listener: &TcpListener,
        stopping: &watch::Sender<()>,
    ) -> Infallible {
        loop {
            let socket = match listener.accept().await {
                Ok((socket, _)) => socket,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    sleep(ACCEPT_PAUSE).await;
                    continue;
                }
            };
            let place = self.gauges.connections.clone().acquire_owned().await;
            let (front, stopping) = (self.clone(), stopping.subscribe());
            tokio::spawn(async move {
                if let Err(error) = front.greet(socket, stopping).await {
                    tracing::debug!(%error, "a client's connection failed");
                }
                drop(place);
            });
        }
    }

    async fn greet(
        self: Arc<Self>,
        socket: TcpStream,
        mut stopping: watch::Receiver<()>,
    ) -> ConnectionResult {
        socket.set_nodelay(true)?;
        let mut socket = TimeoutStream::new(socket);
        socket.set_read_timeout(Some(IDLE_TIMEOUT));
        socket.set_write_timeout(Some(IDLE_TIMEOUT));
        let socket = Box::pin(socket);
        let Some(tls) = &self.tls else { return self.converse(socket, stopping).await };
        let socket = tokio::select! {
            secured = timeout(GREETING_TIMEOUT, tls.accept(socket)) => secured??,
            _ = stopping.changed() => return Ok(()),
        };
        self.converse(socket, stopping).await
    }

    async fn converse(
        self: &Arc<Self>,
        socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        mut stopping: watch::Receiver<()>,
    ) -> ConnectionResult {
        let welcome = Arc::new(AtomicBool::new(false));
        let (front, flag) = (self.clone(), welcome.clone());
        let service = hyper::service::service_fn(move |call: Request<Incoming>| {
            let access = front.access.check(call.uri(), call.headers());
            flag.fetch_or(access.is_ok(), Relaxed);
            front.clone().dispatch(call, access)
        });
        // A stranger must not hold a place for long, however busy it keeps the connection.
        let unwelcome = async {
            sleep(GREETING_TIMEOUT).await;
            if welcome.load(Relaxed) {
                std::future::pending().await
            }
        };
        let mut connection = pin!(self.protocols.serve_connection(TokioIo::new(socket), service));
        tokio::select! {
            ended = &mut connection => return ended,
            _ = stopping.changed() => {}
            () = unwelcome => {}
        }
        connection.as_mut().graceful_shutdown();
        timeout(DRAIN_TIMEOUT, connection).await?
    }

    async fn dispatch(
        self: Arc<Self>,
        call: Request<Incoming>,
        access: Result<(), Denial>,
    ) -> Result<Response, Infallible> {
        let content_type = call.headers().get(CONTENT_TYPE);
        let is_grpc = content_type.is_some_and(|it| it.as_bytes().starts_with(b"application/grpc"));
        match access {
            Err(denial) if !OPEN_PATHS.contains(&call.uri().path()) => {
                self.gauges.denied.fetch_add(1, Relaxed);
                Ok(if is_grpc { grpc_denial(denial).into_http() } else { http::denial(denial) })
            }
            _ if is_grpc => Ok(self.grpc.clone().oneshot(call).await?.map(axum::body::Body::new)),
            _ => self.http.clone().oneshot(call).await,
        }
    }
}

fn grpc_denial(denial: Denial) -> Status {
    match denial {
        Denial::Token => Status::unauthenticated(denial.to_string()),
        Denial::Host | Denial::Origin => Status::permission_denied(denial.to_string()),
        Denial::Network => Status::failed_precondition(denial.to_string()),
    }
}
