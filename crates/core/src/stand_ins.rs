//! The nodes that a restore put in the places of the roster's.
//!
//! A backup holds no node's private key, and the roster changes only by the fleet committee's order,
//! which needs a running fleet. So restored nodes keep the roster, and read its old entries as theirs.
//! The network's id stays too, since every signature binds it. So they go by the id of their restore,
//! wherever a node, a disk or a client of the fleet that the backup came from could be taken for theirs.

use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::fleet::Node;
use quorate_protocol::proof::{ProofError, Trust};
use quorate_protocol::{NodeId, Refusal, Request};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const WHOSE_RECEIPT: &str = "A restored fleet trusts only the nodes that ran at the time of its backup. If this \
    receipt is by one that joined later, prove another copy of the chain, or repeat the rotations once proving is closed";

/// The default is that of a fleet that was never restored.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StandIns {
    /// Drawn at random by each restore. Those of releases before 0.4.0 have none.
    #[serde(default)]
    pub restore: Option<Hash>,
    /// What its orders are signed for, if it has no id. See [`Self::with_id_for_orders`].
    #[serde(skip)]
    pub orders_for: Option<Hash>,
    /// The stand-ins of the backup's fleet, if that was itself restored. No roster has their addresses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_stand_ins: Vec<Node>,
    /// The stand-ins, by the number that each has taken.
    pub nodes: BTreeMap<NodeId, StandIn>,
    /// Whose receipt shows that an epoch was activated after the backup.
    pub earlier: Option<Trust>,
    /// Nodes that had been removed. They have no stand-ins, so a shard that still names one must not wait for it.
    #[serde(default)]
    pub gone: BTreeSet<NodeId>,
    /// The restore itself has closed proving, in place of the fleet committee.
    #[serde(default)]
    pub has_closed_proving: bool,
}

/// A restored node, in the place of one that the roster lists.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StandIn {
    /// The stand-in's own key and addresses.
    pub node: Node,
    /// Every entry that the roster had held under this number. A later order overrides the stand-in.
    pub replaces: Vec<Node>,
}

impl StandIns {
    /// An earlier release drew no id, and its clients send none. But its stand-ins' keys are its own, so
    /// its orders can be told from those of the fleet that it came from.
    pub fn with_id_for_orders(self) -> Self {
        let first = self.nodes.values().next().filter(|_| self.restore.is_none());
        Self { orders_for: first.map(|it| Hash::of(it.node.key.as_bytes())), ..self }
    }

    /// Who does the work of this entry of a roster.
    pub fn resolve<'a>(&'a self, entry: &'a Node) -> &'a Node {
        let stand_in = self.nodes.get(&entry.id).filter(|it| it.replaces.contains(entry));
        stand_in.map_or(entry, |it| &it.node)
    }

    /// Whose receipts prove an epoch while the fleet is on hold. One without an id was never on hold.
    pub fn provers(&self) -> Vec<PublicKey> {
        let began_on_hold = self.restore.is_some() && !self.has_closed_proving;
        let earlier = self.earlier.iter().filter(|_| began_on_hold);
        earlier.flat_map(|it| it.nodes.iter().filter(|key| it.accepts(key))).copied().collect()
    }

    /// What only the node where a request enters can judge, since a log outlives its fleet.
    pub(crate) fn check(&self, request: &Request) -> Result<(), Refusal> {
        match request {
            // Members' signatures are no proof that a rotation ran: its proposal may have been withdrawn.
            Request::Prove(chain) => {
                let never = || Refusal::invalid("this fleet was not restored from a backup");
                let earlier = self.earlier.as_ref().ok_or_else(never)?;
                chain.check_receipts(earlier).map_err(|why| match why {
                    ProofError::Receipt => Refusal::invalid(format!("{why}. {WHOSE_RECEIPT}")),
                    why => Refusal::invalid(why),
                })
            }
            Request::Order(signed) if signed.restore != self.restore.or(self.orders_for) => {
                let advise = |id| {
                    format!(
                        ", and this one needs `orders_for = \"{id}\"` at the top of cluster.toml"
                    )
                };
                Err(Refusal::order(format!(
                    "it was signed for another fleet of this network; a restore makes a new one{}",
                    self.orders_for.map(advise).unwrap_or_default()
                )))
            }
            _ => Ok(()),
        }
    }
}

impl quorate_shard::Serving for StandIns {
    fn serving<'a>(&'a self, entry: &'a Node) -> &'a Node {
        self.resolve(entry)
    }
}
