//! Several scripted nodes, each behind a path that can fail.

use crate::fixtures::*;
use crate::mock::*;
use quorate_client::*;
use quorate_protocol::fleet::Node;
use quorate_protocol::reply::*;
use quorate_protocol::*;
use std::{io, net::SocketAddr, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

pub const DEADLINE: Duration = Duration::from_secs(60);

/// Mistakes no slow test machine for a stalled node.
pub fn patient() -> Options {
    Options { deadline: DEADLINE, patience: DEADLINE, ..Options::default() }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Path {
    Clear,
    /// Bytes go nowhere, as to a paused process.
    Frozen,
    /// Connections close, as to a killed one.
    Cut,
    /// The client's next open is held back and its connection closes. It arrives once the path clears.
    Delaying,
}

/// Stands between the client and a node.
async fn relay(to: SocketAddr) -> (SocketAddr, watch::Sender<Path>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, (path, state)) = (listener.local_addr().unwrap(), watch::channel(Path::Clear));
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut state = state.clone();
            tokio::spawn(async move {
                let mut far = TcpStream::connect(to).await?;
                tokio::select! {
                    biased;
                    _ = state.wait_for(|path| *path != Path::Clear) => {}
                    copied = tokio::io::copy_bidirectional(&mut near, &mut far) => return copied.map(drop),
                }
                if *state.borrow() == Path::Delaying {
                    return delay(near, far, state).await;
                }
                drop(state.wait_for(|path| *path != Path::Frozen).await);
                Ok(())
            });
        }
    });
    (address, path)
}

async fn delay(
    mut near: TcpStream,
    mut far: TcpStream,
    mut state: watch::Receiver<Path>,
) -> io::Result<()> {
    let (mut held, copy) = (Vec::new(), encoded(&Request::Open(open(0).into())));
    while !held.windows(copy.len()).any(|bytes| bytes == copy) {
        if near.read_buf(&mut held).await? == 0 {
            return Ok(());
        }
    }
    drop(near);
    drop(state.wait_for(|path| *path == Path::Clear).await);
    far.write_all(&held).await?;
    tokio::io::copy(&mut far, &mut tokio::io::sink()).await.map(drop)
}

/// Nodes that count every vote as themselves, unless `leader` names the one that they forward to.
pub struct Cluster {
    pub nodes: Vec<TestNode>,
    pub paths: Vec<watch::Sender<Path>>,
    pub file: ClusterFile,
    pub map: NetworkView,
}

impl Cluster {
    pub async fn of(size: u32) -> Self {
        let (mut nodes, mut relays) = (Vec::new(), Vec::new());
        for _ in 0..size {
            let node = TestNode::start().await;
            relays.push(relay(node.address).await);
            nodes.push(node);
        }
        let (addresses, paths): (Vec<_>, _) = relays.into_iter().unzip();
        let file = cluster_file(addresses);
        let listed = |NodeEntry { id, key, address }| Node {
            id,
            key,
            peer_address: String::new(),
            client_address: address,
            zone: String::new(),
        };
        let map = NetworkView {
            retention_ms: None,
            network: NETWORK,
            limits: Limits::default(),
            replicas: size,
            roster_version: 0,
            next_node: size,
            nodes: file.nodes.iter().cloned().map(listed).collect(),
            written_off: Vec::new(),
            shards: vec![ShardView {
                lineage: 0,
                log: 0,
                lost: false,
                replicas: (0..size).collect(),
            }],
        };
        let cluster = Self { nodes, paths, file, map };
        (0..size).for_each(|id| cluster.script(id, move |_| Some(counted(id))));
        cluster
    }

    /// The node still gives out the map.
    pub fn script(
        &self,
        id: NodeId,
        script: impl Fn(&Request) -> Option<Response> + Send + 'static,
    ) {
        let map = Response { answer: Ok(Reply::Network(self.map.clone().into())), served_by: id };
        let mock = &self.nodes[id as usize].mock;
        mock.script(
            move |request| {
                if *request == Request::Network { Some(map.clone()) } else { script(request) }
            },
        );
    }

    pub fn answer(&self, script: impl Fn(&Request) -> Option<Answer> + Send + 'static) {
        self.script(0, move |request| {
            script(request).map(|answer| Response { answer, served_by: 0 })
        });
    }

    /// A [`patient`] client that has the map.
    pub async fn client(&self) -> Client {
        self.client_with(patient()).await
    }

    pub async fn client_with(&self, options: Options) -> Client {
        let client = Client::new(&self.file, Options { deadline: DEADLINE, ..options }).unwrap();
        client.network().await.unwrap();
        client
    }

    pub fn seen(&self) -> Vec<usize> {
        self.nodes.iter().map(|node| node.mock.seen().len()).collect()
    }
}
