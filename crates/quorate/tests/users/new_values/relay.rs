//! A service that stands before a real node, and alters its answers.

use crate::desk::Desk;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::{server::conn::auto::Builder, service::TowerToHyperService};
use quorate_api::pb;
use quorate_api::pb::quorate_client::QuorateClient;
use quorate_api::pb::quorate_server::{Quorate, QuorateServer};
use tonic::transport::{Channel, Endpoint};
use tonic::{Request, Response, Status, Streaming};

/// A message whose one field has a number that no message here has.
const NEW_NOTICE: &[u8] = &[0xfa, 0x7f, 0];

/// Stands before a real node.
struct Relay {
    node: QuorateClient<Channel>,
    /// Any other request is never answered.
    passes: fn(&quorate_protocol::Request) -> bool,
    alter: fn(&mut pb::Response),
}

pub type Rpc<T> = Result<Response<BoxStream<'static, Result<T, Status>>>, Status>;

#[tonic::async_trait]
impl Quorate for Relay {
    type ExchangeStream = BoxStream<'static, Result<pb::ResponseBatch, Status>>;
    type InboxStream = BoxStream<'static, Result<pb::NoticeBatch, Status>>;

    async fn call(&self, _: Request<pb::Request>) -> Result<Response<pb::Response>, Status> {
        Err(Status::unimplemented("the client sends only batches"))
    }

    async fn exchange(&self, call: Request<Streaming<pb::RequestBatch>>) -> Rpc<pb::ResponseBatch> {
        // Like a real balancer, it passes the client's headers on.
        let (headers, _, requests) = call.into_parts();
        let requests = requests.filter_map(|batch| std::future::ready(batch.ok()));
        let Self { passes, alter, .. } = *self;
        let requests = requests.map(move |mut batch| {
            batch
                .requests
                .retain(|it| passes(&quorate_api::decode_request(it.request.clone()).unwrap()));
            batch
        });
        let call = Request::from_parts(headers, Default::default(), requests);
        let batches = self.node.clone().exchange(call).await?.into_inner();
        let batches = batches.map_ok(move |mut batch| {
            batch.responses.iter_mut().for_each(alter);
            batch
        });
        Ok(batches.boxed().into())
    }

    async fn inbox(&self, call: Request<pb::InboxQuery>) -> Rpc<pb::NoticeBatch> {
        let batches = self.node.clone().inbox(call.into_inner()).await?.into_inner();
        let first = pb::NoticeBatch { notices: vec![NEW_NOTICE.into()] };
        Ok(stream::iter([Ok(first)]).chain(batches).boxed().into())
    }
}

/// Serves for as long as the result lives, at the address in the cluster file `name`.
pub fn serve_relay(
    desk: &Desk,
    name: &str,
    passes: fn(&quorate_protocol::Request) -> bool,
    alter: fn(&mut pb::Response),
) -> tokio::runtime::Runtime {
    serve_before_node(desk, name, move |node| Relay { node, passes, alter })
}

/// As [`serve_relay`], for any service that stands before node 0.
pub fn serve_before_node<S: Quorate>(
    desk: &Desk,
    name: &str,
    service: impl FnOnce(QuorateClient<Channel>) -> S + Send + 'static,
) -> tokio::runtime::Runtime {
    let (runtime, url) =
        (tokio::runtime::Runtime::new().unwrap(), desk.cluster().node(0).unwrap().http);
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let (real, own) = (&url["http://".len()..], listener.local_addr().unwrap().to_string());
    desk.write(name, desk.read("net/cluster.toml").replace(real, &own));
    runtime.spawn(async move {
        let node = Endpoint::from_shared(url).unwrap();
        let node = QuorateClient::new(node.connect_lazy());
        let service = TowerToHyperService::new(QuorateServer::new(service(node)));
        while let Ok((socket, _)) = listener.accept().await {
            let (builder, service) = (Builder::new(TokioExecutor::new()), service.clone());
            tokio::spawn(
                async move { builder.serve_connection(TokioIo::new(socket), service).await },
            );
        }
    });
    runtime
}
