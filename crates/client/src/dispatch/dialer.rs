//! Opens streams to nodes, and carries their batches.

use crate::{ClusterFile, ConfigError, NodeEntry};
use futures_util::{Stream, TryFutureExt, stream};
use http_body_util::BodyExt;
use hyper_util::rt::TokioIo;
use quorate_api::pb::{
    InboxQuery, NoticeBatch, RequestBatch, ResponseBatch, TaggedRequest,
    quorate_client::QuorateClient,
};
use quorate_api::{
    NETWORK_HEADER, UNDERSTANDS_HEADER, UNDERSTANDS_HOLDS, UNDERSTANDS_REASONS, decode_request,
};
use quorate_crypto::Hash;
use quorate_dial::Names;
use quorate_planted::planted;
use quorate_protocol::NodeId;
use rustls::{ClientConfig, pki_types::ServerName};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::{convert::Infallible, error::Error, time::Duration};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::sync::{Notify, oneshot};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tonic::metadata::MetadataMap;
use tonic::transport::{Channel, Endpoint, Uri};
use tonic::{Code, Extensions, Status, Streaming};
use tower::{BoxError, ServiceExt, service_fn};

/// The largest batch of responses. A node ends a batch long before, unless one page is this large.
const MAX_RESPONSE_BYTES: usize = 128 << 20;
/// Frees the socket of a stream that was given up while its node was paused.
const KEEP_ALIVE: Duration = Duration::from_secs(20);

/// What happened on one stream.
pub(super) struct News {
    pub node: NodeId,
    /// Tells this stream from earlier ones to the same node.
    pub serial: u64,
    pub what: Result<ResponseBatch, Broken>,
}

pub(super) struct Broken {
    pub reason: String,
    pub extent: Extent,
}

/// How far a stream got.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Extent {
    /// No node has answered the stream, or one of another network turned it away. No write was sent.
    Unread,
    /// The node turned the client's credentials away before reading any request.
    Denied,
    /// Any request may have been read.
    Open,
}

#[derive(Clone)]
pub(crate) struct Dialer {
    file: Arc<ClusterFile>,
    names: Names,
    shown: Arc<Mutex<Shown>>,
}

/// The hashes of the tokens that are in use. A stream keeps the token that it began with.
#[derive(Default)]
struct Shown {
    latest: Option<Arc<Hash>>,
    all: Vec<Weak<Hash>>,
}

impl Dialer {
    pub fn new(file: &ClusterFile) -> Result<Self, ConfigError> {
        if file.tls || file.ca_file.is_some() {
            file.read_authorities()?;
        }
        metadata(file, file.read_token()?)?;
        let has_port = |address: &str| {
            let authority = address.parse::<tonic::codegen::http::uri::Authority>();
            authority.is_ok_and(|authority| authority.port_u16().is_some())
        };
        match file.nodes.iter().find(|node| !has_port(&node.address)) {
            Some(node) => Err(ConfigError::Address(node.id)),
            None if file.nodes.is_empty() => Err(ConfigError::NoNodes),
            None => Ok(Self {
                file: Arc::new(file.clone()),
                names: Names::default(),
                shown: Arc::default(),
            }),
        }
    }

    /// The hashes of the latest stream's token, and of those of the streams that are still open.
    pub fn tokens(&self) -> Vec<Hash> {
        let shown = self.shown.lock().expect("no holder of this lock panics");
        shown.all.iter().filter_map(|it| it.upgrade().as_deref().copied()).collect()
    }

    /// A stream holds the result for as long as it lasts.
    fn show(&self, token: &str) -> Arc<Hash> {
        let Shown { latest, all } = &mut *self.shown.lock().expect("no holder of this lock panics");
        let digest = Hash::of(token.trim().as_bytes());
        latest.take_if(|it| **it != digest);
        all.retain(|it| it.strong_count() > 0);
        let new = || {
            let it = Arc::new(digest);
            all.push(Arc::downgrade(&it));
            it
        };
        latest.get_or_insert_with(new).clone()
    }

    pub fn listed(&self) -> &[NodeEntry] {
        &self.file.nodes
    }

    /// Opens an inbox on a connection of its own. `heard` is told of each piece of a batch.
    pub async fn inbox(
        &self,
        address: &str,
        query: InboxQuery,
        heard: Arc<Notify>,
    ) -> Result<Streaming<NoticeBatch>, BoxError> {
        let metadata = metadata(&self.file, self.file.read_token()?)?;
        let call = tonic::Request::from_parts(metadata, Extensions::new(), query);
        let note = move |frame| {
            heard.notify_one();
            frame
        };
        let channel = (self.connect(address).await?)
            .map_response(move |response| response.map(|body| body.map_frame(note)));
        let mut client = QuorateClient::new(channel).max_decoding_message_size(MAX_RESPONSE_BYTES);
        Ok(client.inbox(call).await?.into_inner())
    }

    /// The token and the authorities are read for each stream, so that a running client follows a change of them.
    async fn connect(&self, address: &str) -> Result<Channel, BoxError> {
        connect(address, self.names.clone(), self.file.read_tls_for(address)?.map(connector)).await
    }

    /// Whether the certificate at `address` is accepted, unless no handshake gets that far.
    pub async fn accepts_certificate(&self, address: &str) -> Option<bool> {
        let tls = connector(self.file.read_tls_for(address).ok()??);
        let Err(error) =
            shake_hands(tls, self.names.clone(), format!("http://{address}").parse().ok()?).await
        else {
            return Some(true);
        };
        let cause = error.downcast_ref::<std::io::Error>()?.get_ref()?.downcast_ref()?;
        matches!(cause, rustls::Error::InvalidCertificate(_)).then_some(false)
    }

    /// Runs one stream until it breaks. `is_arriving` is set at each piece of a batch, and cleared at its end.
    pub(super) async fn run(
        self,
        (node, serial): (NodeId, u64),
        address: String,
        batches: UnboundedReceiver<RequestBatch>,
        news: UnboundedSender<News>,
        is_arriving: Arc<AtomicBool>,
    ) {
        // The dispatcher aborts this task before it stops listening.
        let tell = |what| drop(news.send(News { node, serial, what }));
        let mut extent = Extent::Unread;
        let deliver = |batch| tell(Ok(batch));
        let Err(error) = self.exchange(&address, batches, &mut extent, is_arriving, deliver).await;
        let status = error.downcast_ref::<Status>();
        let cause = match status.filter(|status| status.source().is_none()) {
            Some(status) => status.message().into(),
            None => root_cause(&*error).to_string(),
        };
        tell(Err(Broken { reason: format!("node {node} at {address}: {cause}"), extent }));
    }

    async fn exchange(
        self,
        address: &str,
        batches: UnboundedReceiver<RequestBatch>,
        extent: &mut Extent,
        is_arriving: Arc<AtomicBool>,
        deliver: impl Fn(ResponseBatch),
    ) -> Result<Infallible, BoxError> {
        let token = self.file.read_token()?;
        let _in_use = token.as_deref().map(|it| self.show(it));
        let metadata = metadata(&self.file, token)?;
        let flag = is_arriving.clone();
        let note = move |frame| {
            flag.store(true, Relaxed);
            frame
        };
        let channel = (self.connect(address).await?)
            .map_response(move |response| response.map(|body| body.map_frame(note)));
        let mut client = QuorateClient::new(channel).max_decoding_message_size(MAX_RESPONSE_BYTES);
        let (tell_answered, answered) = oneshot::channel();
        let requests = writing_after(answered, batches);
        let call = tonic::Request::from_parts(metadata, Extensions::new(), requests);
        let answer = client.exchange(call).await.inspect_err(|status| {
            if matches!(status.code(), Code::Unauthenticated | Code::PermissionDenied) {
                *extent = Extent::Denied;
            }
        });
        let mut responses = answer?.into_inner();
        *extent = Extent::Open;
        _ = tell_answered.send(());
        loop {
            deliver(responses.message().await?.ok_or("it ended the stream")?);
            is_arriving.store(false, Relaxed);
        }
    }
}

/// The batches of a stream, which stop before the first write until a node has `answered` the stream.
///
/// Up to then a balancer may give all that was sent to a second node, and the first could run a write that
/// the second has refused. Once the balancer has passed the head of an answer on, it can repeat nothing.
fn writing_after(
    answered: oneshot::Receiver<()>,
    batches: UnboundedReceiver<RequestBatch>,
) -> impl Stream<Item = RequestBatch> {
    let is_read =
        |it: &TaggedRequest| decode_request(it.request.clone()).is_ok_and(|it| !it.is_write());
    stream::unfold((batches, Some(answered)), move |(mut batches, mut awaited)| async move {
        let batch = batches.recv().await?;
        if let Some(answered) =
            awaited.take_if(|it| !it.is_empty() || !batch.requests.iter().all(is_read))
            && !planted!("client-writes-on-a-stream-that-may-be-repeated")
        {
            answered.await.ok()?;
        }
        Some((batch, (batches, awaited)))
    })
}

fn metadata(file: &ClusterFile, token: Option<String>) -> Result<MetadataMap, ConfigError> {
    let mut metadata = MetadataMap::new();
    metadata.insert(NETWORK_HEADER, file.fleet_id().to_string().parse().expect("hex is ASCII"));
    let understood = format!("{UNDERSTANDS_HOLDS}, {UNDERSTANDS_REASONS}");
    metadata.insert(UNDERSTANDS_HEADER, understood.parse().expect("it is ASCII"));
    if let Some(token) = token {
        let header = format!("Bearer {token}").parse().map_err(|_| ConfigError::Token)?;
        metadata.insert("authorization", header);
    }
    Ok(metadata)
}

fn connector(mut config: ClientConfig) -> TlsConnector {
    config.alpn_protocols = vec![b"h2".into()];
    Arc::new(config).into()
}

async fn connect(
    address: &str,
    names: Names,
    tls: Option<TlsConnector>,
) -> Result<Channel, BoxError> {
    let endpoint = Endpoint::from_shared(format!("http://{address}"))?
        .user_agent(concat!("quorate/", env!("CARGO_PKG_VERSION")))?
        .http2_keep_alive_interval(KEEP_ALIVE)
        .keep_alive_while_idle(true);
    let Some(tls) = tls else {
        let plain = service_fn(move |uri| dial(names.clone(), uri).map_ok(TokioIo::new));
        return Ok(endpoint.connect_with_connector(plain).await?);
    };
    let secure = service_fn(move |uri| shake_hands(tls.clone(), names.clone(), uri));
    Ok(endpoint.connect_with_connector(secure).await?)
}

async fn shake_hands(
    tls: TlsConnector,
    names: Names,
    uri: Uri,
) -> Result<TokioIo<TlsStream<TcpStream>>, BoxError> {
    let name = ServerName::try_from(host(&uri))?.to_owned();
    Ok(TokioIo::new(tls.connect(name, dial(names, uri).await?).await?))
}

async fn dial(names: Names, uri: Uri) -> std::io::Result<TcpStream> {
    let addresses = names.resolve(host(&uri), uri.port_u16().unwrap_or_default()).await?;
    let socket = quorate_dial::race(addresses).await?;
    socket.set_nodelay(true).map(|()| socket)
}

fn host(uri: &Uri) -> &str {
    uri.host().unwrap_or_default().trim_matches(['[', ']'])
}

fn root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a (dyn Error + 'static) {
    error.source().map_or(error, root_cause)
}
