//! Opens streams to nodes, and carries their batches.

use crate::{ClusterFile, ConfigError};
use futures_util::stream;
use quorate_api::NETWORK_HEADER;
use quorate_api::pb::{RequestBatch, ResponseBatch, quorate_client::QuorateClient};
use quorate_rules::NodeId;
use std::{convert::Infallible, error::Error, time::Duration};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tonic::metadata::MetadataMap;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint};
use tonic::{Code, Extensions, Status};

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
    /// The node turned the client away before reading any request, and will again.
    pub denied: bool,
}

#[derive(Clone)]
pub(super) struct Dialer {
    tls: Option<ClientTlsConfig>,
    metadata: MetadataMap,
}

impl Dialer {
    pub fn new(file: &ClusterFile) -> Result<Self, ConfigError> {
        let tls = match file.read_authorities()? {
            Some(pem) => Some(ClientTlsConfig::new().ca_certificate(Certificate::from_pem(pem))),
            None => file.tls.then(|| ClientTlsConfig::new().with_native_roots()),
        };
        let mut metadata = MetadataMap::new();
        metadata.insert(NETWORK_HEADER, file.network.to_string().parse().expect("hex is ASCII"));
        if let Some(token) = file.read_token()? {
            let header = format!("Bearer {token}").parse().map_err(|_| ConfigError::Token)?;
            metadata.insert("authorization", header);
        }
        let has_port = |address: &str| {
            let authority = address.parse::<tonic::codegen::http::uri::Authority>();
            authority.is_ok_and(|authority| authority.port_u16().is_some())
        };
        match file.nodes.iter().find(|node| !has_port(&node.address)) {
            Some(node) => Err(ConfigError::Address(node.id)),
            None if file.nodes.is_empty() => Err(ConfigError::NoNodes),
            None => Ok(Self { tls, metadata }),
        }
    }

    /// Runs one stream until it breaks.
    pub async fn run(
        self,
        (node, serial): (NodeId, u64),
        address: String,
        batches: UnboundedReceiver<RequestBatch>,
        news: UnboundedSender<News>,
    ) {
        // The dispatcher aborts this task before it stops listening.
        let tell = |what| drop(news.send(News { node, serial, what }));
        let Err(error) = self.exchange(&address, batches, |batch| tell(Ok(batch))).await;
        let status = error.downcast_ref::<Status>();
        let cause = match status.filter(|status| status.source().is_none()) {
            Some(status) => status.message().into(),
            None => root_cause(&*error).to_string(),
        };
        let denied = status.is_some_and(|status| {
            matches!(status.code(), Code::Unauthenticated | Code::PermissionDenied)
        });
        tell(Err(Broken { reason: format!("node {node} at {address}: {cause}"), denied }));
    }

    async fn exchange(
        self,
        address: &str,
        mut batches: UnboundedReceiver<RequestBatch>,
        deliver: impl Fn(ResponseBatch),
    ) -> Result<Infallible, Box<dyn Error + Send + Sync>> {
        let endpoint = match self.tls {
            Some(tls) => Endpoint::from_shared(format!("https://{address}"))?.tls_config(tls)?,
            None => Endpoint::from_shared(format!("http://{address}"))?,
        };
        let endpoint = endpoint.http2_keep_alive_interval(KEEP_ALIVE).keep_alive_while_idle(true);
        let mut client = QuorateClient::new(endpoint.connect().await?)
            .max_decoding_message_size(MAX_RESPONSE_BYTES);
        let requests = stream::poll_fn(move |cx| batches.poll_recv(cx));
        let call = tonic::Request::from_parts(self.metadata, Extensions::new(), requests);
        let mut responses = client.exchange(call).await?.into_inner();
        loop {
            deliver(responses.message().await?.ok_or("it ended the stream")?);
        }
    }
}

fn root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a (dyn Error + 'static) {
    error.source().map_or(error, root_cause)
}
