//! A restored fleet that closed proving beside the fleet of its backup would fork every chain.

use crate::backend;
use crate::input::Input;
use crate::transport::{Silent, who_answers};
use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use quorate_core::StandIns;
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::fleet::{Node, Order};
use quorate_protocol::{Refusal, Request, Response, Unknown, Verified};
use quorate_server::Ticket;
use std::sync::Arc;
use tokio::{runtime::Handle, sync::Mutex};

const PROBES_AT_ONCE: usize = 256;

/// How the nodes of the old fleet are told from others that have taken their addresses. Keys cannot do that,
/// since a node may have been rekeyed or revived after the backup. A fleet goes by the id of its restore, or
/// else of its network.
#[derive(Debug, Clone)]
pub enum Suspects {
    /// The old fleet has one of these ids.
    Of(Vec<Hash>),
    /// Any but the restored fleet, if that exists yet. No backup knows the id of another restore.
    AllBut(Option<Hash>),
}

impl Suspects {
    /// The key of the process at this node's address, unless that shows itself to be no suspect.
    async fn at(&self, node: &Node) -> Option<Result<PublicKey, Silent>> {
        let (fleets, clears) = match self {
            // No fleet has that id, so only the old key tells.
            Self::Of(fleets) if fleets.is_empty() => (vec![Hash::ZERO], Some(false)),
            Self::Of(fleets) => (fleets.clone(), Some(false)),
            Self::AllBut(own) => (vec![own.unwrap_or(Hash::ZERO)], Some(true)),
        };
        for fleet in fleets {
            let Ok(answer) = who_answers(&node.peer_address, fleet).await? else {
                return Some(Err(Silent));
            };
            if answer.key == node.key || answer.is_of_fleet != clears {
                return Some(Ok(answer.key));
            }
        }
        None
    }
}

/// Fails if a node of the old fleet still runs, or may be paused, at one of these nodes' addresses, within this machine's reach.
pub async fn check_fleet_is_off(old: Vec<Node>, suspects: Suspects) -> Result<()> {
    let suspects = &suspects;
    let probe = async |node: Node| Some((suspects.at(&node).await?, node));
    let mut probes = stream::iter(old).map(probe).buffer_unordered(PROBES_AT_ONCE);
    while let Some(answer) = probes.next().await {
        match answer {
            None => {}
            Some((Ok(key), Node { id, peer_address, .. })) => bail!(
                "node {id} of the old fleet still answers at {peer_address}, with the key {key}, so closing proving \
                 would let each committee rotate in two ways; stop that fleet for good first, and leave a drill on \
                 hold. If that key is of some other fleet, stop its node until proving is closed"
            ),
            Some((Err(Silent), Node { id, peer_address, .. })) => bail!(
                "a machine runs at {peer_address} and neither answers nor refuses calls, so node {id} of the old fleet \
                 may only be paused, and closing proving would let each committee rotate in two ways; end that process \
                 for good first. If it is another program or a firewall, have that port refuse calls until proving is closed"
            ),
        }
    }
    Ok(())
}

/// The nodes that a restore has replaced.
pub struct OldFleet {
    /// Locked while they are being called, so that orders cannot multiply the calls.
    nodes: Arc<Mutex<Vec<Node>>>,
    suspects: Suspects,
    runtime: Handle,
}

impl OldFleet {
    pub fn of(stand_ins: &StandIns) -> Self {
        let nodes = stand_ins.nodes.values().flat_map(|it| it.replaces.clone());
        let nodes = nodes.chain(stand_ins.earlier_stand_ins.clone());
        // A restore that drew no id is not on hold, and its nodes greet as the old ones did.
        let suspects = match stand_ins.restore {
            own @ Some(_) => Suspects::AllBut(own),
            None => Suspects::Of(Vec::new()),
        };
        Self { nodes: Arc::new(Mutex::new(nodes.collect())), suspects, runtime: Handle::current() }
    }

    /// Takes each order to close proving out of `batch`. The core gets it only if no old node answers.
    pub fn screen(&self, node: &backend::Node, batch: &mut Vec<(Ticket, Verified)>) {
        let closes = |(_, it): &mut (_, Verified)| matches!(&**it, Request::Order(signed) if signed.order == Order::CloseProving {});
        for (ticket, order) in batch.extract_if(.., closes) {
            let (queue, responder, served_by) =
                (node.input_queue.clone(), node.responder.clone(), node.id);
            let (old, suspects) = (self.nodes.clone().try_lock_owned(), self.suspects.clone());
            self.runtime.spawn(async move {
                let failure = match old {
                    Err(_) => Unknown::Busy.into(),
                    Ok(old) => match check_fleet_is_off(old.clone(), suspects).await {
                        Ok(()) => return queue.push(Input::Requests(vec![(ticket, order)])),
                        Err(why) => Refusal::order(why).into(),
                    },
                };
                responder.respond(vec![(ticket, Response { answer: Err(failure), served_by })]);
            });
        }
    }
}
