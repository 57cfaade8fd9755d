//! A restored fleet that closed proving beside the fleet of its backup would fork every chain.

use crate::backend;
use crate::input::Input;
use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use quorate_core::StandIns;
use quorate_protocol::fleet::{Node, Order};
use quorate_protocol::{Refusal, Request, Response, Unknown, Verified};
use quorate_server::Ticket;
use std::sync::Arc;
use tokio::{runtime::Handle, sync::Mutex};

const PROBES_AT_ONCE: usize = 256;

/// Fails if one of these nodes still runs within this machine's reach. Their keys tell them from
/// stand-ins that have taken their addresses.
pub async fn check_fleet_is_off(old: impl IntoIterator<Item = Node>) -> Result<()> {
    let probe = async |node: Node| crate::transport::answers(&node).await.then_some(node);
    let mut probes = stream::iter(old).map(probe).buffer_unordered(PROBES_AT_ONCE);
    while let Some(answer) = probes.next().await {
        if let Some(Node { id, peer_address, .. }) = answer {
            bail!(
                "node {id} of the old fleet still answers at {peer_address}, so closing proving would let \
                 each committee rotate in two ways; stop that fleet for good first, and leave a drill on hold"
            );
        }
    }
    Ok(())
}

/// The nodes that a restore has replaced.
pub struct OldFleet {
    /// Locked while they are being called, so that orders cannot multiply the calls.
    nodes: Arc<Mutex<Vec<Node>>>,
    runtime: Handle,
}

impl OldFleet {
    pub fn of(stand_ins: &StandIns) -> Self {
        let nodes = stand_ins.nodes.values().flat_map(|it| it.replaces.clone());
        Self { nodes: Arc::new(Mutex::new(nodes.collect())), runtime: Handle::current() }
    }

    /// Takes each order to close proving out of `batch`. The core gets it only if no old node answers.
    pub fn screen(&self, node: &backend::Node, batch: &mut Vec<(Ticket, Verified)>) {
        let closes = |(_, it): &mut (_, Verified)| matches!(&**it, Request::Order(signed) if signed.order == Order::CloseProving {});
        for (ticket, order) in batch.extract_if(.., closes) {
            let (queue, responder, served_by) =
                (node.input_queue.clone(), node.responder.clone(), node.id);
            let old = self.nodes.clone().try_lock_owned();
            self.runtime.spawn(async move {
                let failure = match old {
                    Err(_) => Unknown::Busy.into(),
                    Ok(old) => match check_fleet_is_off(old.clone()).await {
                        Ok(()) => return queue.push(Input::Requests(vec![(ticket, order)])),
                        Err(why) => Refusal::order(why).into(),
                    },
                };
                responder.respond(vec![(ticket, Response { answer: Err(failure), served_by })]);
            });
        }
    }
}
