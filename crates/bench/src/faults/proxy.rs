//! Partitions, by a loopback proxy for each node's way to each other node. Clients are never cut off.

use anyhow::{Result, ensure};
use quorate_cluster::LocalCluster;
use quorate_protocol::NodeId;
use std::collections::BTreeMap;
use std::io;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::{runtime::Runtime, sync::watch};

/// The number of listeners is the square of this.
pub const MAX_PROXIED_NODES: usize = 32;

/// What `side` sends to the other nodes does not arrive (`mute`), nor what they send to it (`deaf`).
#[derive(Debug, Clone, Default)]
pub struct Cut {
    pub side: Vec<NodeId>,
    pub mute: bool,
    pub deaf: bool,
    /// Connections close. Otherwise they stall, and what they held arrives late.
    pub resets: bool,
}

impl Cut {
    fn blocks(&self, from: NodeId, to: NodeId) -> bool {
        match (self.side.contains(&from), self.side.contains(&to)) {
            (true, false) => self.mute,
            (false, true) => self.deaf,
            _ => false,
        }
    }
}

pub struct Proxies {
    cut: watch::Sender<Cut>,
    addresses: BTreeMap<(NodeId, NodeId), String>,
}

impl Proxies {
    pub fn start(runtime: &Runtime, cluster: &LocalCluster) -> Result<Self> {
        let nodes = cluster.status();
        ensure!(
            nodes.len() <= MAX_PROXIED_NODES,
            "partitions need {MAX_PROXIED_NODES} nodes or fewer"
        );
        let mut proxies = Self { cut: watch::Sender::default(), addresses: BTreeMap::new() };
        for from in &nodes {
            for to in nodes.iter().filter(|to| to.id != from.id) {
                let address = proxies.listen(runtime, (from.id, to.id), to.peer.clone())?;
                proxies.addresses.insert((from.id, to.id), address);
            }
        }
        Ok(proxies)
    }

    fn listen(
        &self,
        runtime: &Runtime,
        pair: (NodeId, NodeId),
        peer: String,
    ) -> io::Result<String> {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
        let (address, cut) = (listener.local_addr()?.to_string(), self.cut.subscribe());
        runtime.spawn(async move {
            loop {
                if let Ok((caller, _)) = listener.accept().await {
                    tokio::spawn(relay(caller, peer.clone(), pair, cut.clone()));
                }
            }
        });
        Ok(address)
    }

    pub fn dial_table(&self, node: NodeId) -> BTreeMap<NodeId, String> {
        let own = self.addresses.iter().filter(|((from, _), _)| *from == node);
        own.map(|((_, to), address)| (*to, address.clone())).collect()
    }

    pub fn set(&self, cut: Cut) {
        self.cut.send_replace(cut);
    }

    pub fn is_cut(&self) -> bool {
        !self.cut.borrow().side.is_empty()
    }
}

async fn relay(
    mut caller: TcpStream,
    peer: String,
    (from, to): (NodeId, NodeId),
    cut: watch::Receiver<Cut>,
) -> io::Result<()> {
    let mut callee = TcpStream::connect(peer).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    tokio::select! {
        ended = pump(from_caller, to_callee, (from, to), cut.clone()) => ended,
        ended = pump(from_callee, to_caller, (to, from), cut) => ended,
    }
}

/// Copies one direction. A stall holds back the end of the stream too.
async fn pump(
    mut source: ReadHalf<'_>,
    mut sink: WriteHalf<'_>,
    (from, to): (NodeId, NodeId),
    mut cut: watch::Receiver<Cut>,
) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let length = source.read(&mut buffer).await.unwrap_or(0);
        let passable = cut.wait_for(|cut| cut.resets || !cut.blocks(from, to)).await;
        if passable.map_or(true, |cut| cut.blocks(from, to)) || length == 0 {
            return Ok(());
        }
        sink.write_all(&buffer[..length]).await?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{Read, Write};
    use std::net;

    #[test]
    fn a_cut_holds_back_one_direction_until_it_heals_or_resets() {
        let runtime = Runtime::new().unwrap();
        let peer = net::TcpListener::bind("127.0.0.1:0").unwrap();
        let proxies = Proxies { cut: watch::Sender::default(), addresses: BTreeMap::new() };
        let address = proxies.listen(&runtime, (1, 2), peer.local_addr().unwrap().to_string());
        let mute = Cut { side: vec![1], mute: true, deaf: false, resets: false };
        proxies.set(mute.clone());
        let mut one = net::TcpStream::connect(address.unwrap()).unwrap();
        let (mut two, _) = peer.accept().unwrap();
        let mut byte = [0];

        one.write_all(b"a").unwrap();
        two.write_all(b"b").unwrap();
        one.read_exact(&mut byte).unwrap();
        two.set_nonblocking(true).unwrap();
        assert_eq!(two.read(&mut byte).unwrap_err().kind(), io::ErrorKind::WouldBlock);

        two.set_nonblocking(false).unwrap();
        proxies.set(Cut::default());
        two.read_exact(&mut byte).unwrap();
        assert_eq!(&byte, b"a");

        proxies.set(Cut { resets: true, ..mute });
        one.write_all(b"c").unwrap();
        assert_eq!(two.read(&mut byte).unwrap(), 0);
    }
}
