//! What the fleet committee can tell the fleet.

use super::leading::check_list;
use super::roster::{check_limits, check_retention};
use super::{FleetError, MAX_NODES, Node, ShelfTerms};
use crate::canonical::Canonical;
use crate::ledger::Placement;
use crate::{Endorsement, Epoch, Limits, Millis, NodeId, Refusal, ShardId};
use quorate_crypto::{Hash, PublicKey};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// A change to the fleet.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Order {
    /// Makes the next version of the roster. A node in `put` joins, or replaces the key, addresses
    /// and zone of the node with its number.
    ChangeRoster { from_version: u64, put: Vec<Node>, remove: Vec<NodeId> },
    /// Declares these nodes and their disks gone for good. From level 7, each must still have its first key.
    WriteOff { nodes: Vec<NodeId> },
    /// Restarts a shard that has lost every replica, from what the witnesses hold.
    Rebuild { shard: ShardId, lineage: u32, replicas: Vec<NodeId> },
    /// Makes the next version of the roster, with the same nodes and this retention. With none,
    /// ended items are kept for ever.
    SetRetention { from_version: u64, retention_ms: Option<Millis> },
    /// Makes the next version of the roster, with the same nodes and these limits.
    SetLimits { from_version: u64, limits: Limits },
    /// A restored fleet takes no more proofs of epochs that its backup lacked.
    CloseProving {},
    /// Rebuilds a shard that has lost most of its replicas, and keeps what the rest hold. They must be
    /// among `replicas`. `log` is the lineage in which their log began.
    Resume { shard: ShardId, lineage: u32, replicas: Vec<NodeId>, log: u32 },
    /// Gives dead nodes' places to new machines with empty disks. Each of `nodes` takes over from the
    /// node that has its number, and the key at the same position in `replaces`. Readers trust the new
    /// keys only once a change of roster has put the same entries.
    Revive { nodes: Vec<Node>, replaces: Vec<PublicKey> },
    /// The change of roster with this [digest](Order::digest) is intended, although the fleet would
    /// then stop with one of its zones.
    AllowFatalZone { from_version: u64, change: Hash },
    /// Until then these nodes lead nothing, and their replicas are not replaced. Of two orders for
    /// one node, the one that was made later stands.
    Drain { nodes: Vec<NodeId>, made_ms: Millis, until_ms: Millis },
    /// Ends a rolling upgrade: every node goes on at this [level](super::Level), and none can go back.
    RaiseLevel { level: u32 },
    /// A write-off, with the present keys of those of `nodes` that have been revived or rekeyed. So it
    /// cannot hit a later holder of a number. It needs level 7.
    WriteOffByKey { nodes: Vec<NodeId>, keys: Vec<PublicKey> },
    /// A step by which nodes agree on a write-off or a revival. It has no effect, and no client can send it.
    /// It holds the fields of the [intended](Order::intended) order, is stored with that one's signatures,
    /// and needs level 8.
    // Skipping it would renumber the later variants for readers, and not for writers.
    #[serde(deserialize_with = "refuse")]
    #[schemars(skip)]
    Intent {
        turn: u32,
        round: u32,
        written_off: Vec<NodeId>,
        revived: Vec<Node>,
        keys: Vec<PublicKey>,
    },
    /// Makes the next version of the roster, with the same nodes and this shelf. It needs level 8.
    SetShelf { from_version: u64, shelf: ShelfTerms },
    /// Makes the next version of the roster, with the same nodes and these leading zones, the best first.
    /// With none, all zones lead alike. It needs level 8.
    SetLeadingZones { from_version: u64, zones: Vec<String> },
}

fn refuse<'de, D: serde::Deserializer<'de>, T>(_: D) -> Result<T, D::Error> {
    Err(serde::de::Error::custom("only nodes make intents"))
}

impl Order {
    /// A detached order needs no shard, so it works while the fleet committee's own shard is down.
    pub fn is_detached(&self) -> bool {
        self.roster_version().is_none()
    }

    /// The version of the roster that this order changes, unless it is detached.
    pub fn roster_version(&self) -> Option<u64> {
        match *self {
            Self::ChangeRoster { from_version, .. }
            | Self::SetRetention { from_version, .. }
            | Self::SetShelf { from_version, .. }
            | Self::SetLeadingZones { from_version, .. }
            | Self::SetLimits { from_version, .. } => Some(from_version),
            Self::WriteOff { .. }
            | Self::WriteOffByKey { .. }
            | Self::Rebuild { .. }
            | Self::Resume { .. }
            | Self::Revive { .. }
            | Self::AllowFatalZone { .. }
            | Self::Drain { .. }
            | Self::RaiseLevel { .. }
            | Self::Intent { .. }
            | Self::CloseProving {} => None,
        }
    }

    /// The nodes whose machines and disks it declares gone for good.
    pub fn gives_up(&self) -> Vec<NodeId> {
        match self {
            Self::WriteOff { nodes } | Self::WriteOffByKey { nodes, .. } => nodes.clone(),
            Self::Revive { nodes, .. } => nodes.iter().map(|node| node.id).collect(),
            _ => Vec::new(),
        }
    }

    /// The intent of this order, if it is a write-off or a revival.
    pub fn intent(&self, turn: u32, round: u32) -> Option<Self> {
        let (written_off, revived, keys) = match self.clone() {
            Self::WriteOff { nodes } => (nodes, Vec::new(), Vec::new()),
            Self::WriteOffByKey { nodes, keys } => (nodes, Vec::new(), keys),
            Self::Revive { nodes, replaces } => (Vec::new(), nodes, replaces),
            _ => return None,
        };
        Some(Self::Intent { turn, round, written_off, revived, keys })
    }

    /// The order of which this is an intent.
    pub fn intended(&self) -> Option<Self> {
        let Self::Intent { written_off: nodes, revived, keys, .. } = self.clone() else {
            return None;
        };
        Some(match (revived.is_empty(), keys.is_empty()) {
            (false, _) => Self::Revive { nodes: revived, replaces: keys },
            (true, false) => Self::WriteOffByKey { nodes, keys },
            (true, true) => Self::WriteOff { nodes },
        })
    }

    /// The order that lets this change of roster leave a fatal zone.
    pub fn allowing_a_fatal_zone(&self) -> Option<Self> {
        Some(Self::AllowFatalZone { from_version: self.roster_version()?, change: self.digest() })
    }

    /// The shard that it rebuilds, and where that starts again.
    pub fn rebuilds(&self) -> Option<(ShardId, Placement)> {
        match *self {
            Self::Rebuild { shard, lineage, ref replicas } => {
                Some((shard, Placement::first(lineage, replicas)))
            }
            Self::Resume { shard, lineage, ref replicas, log } => {
                Some((shard, Placement::resuming(log, lineage, replicas)))
            }
            _ => None,
        }
    }

    pub(crate) fn check(&self) -> Result<(), FleetError> {
        let named = match self {
            Self::ChangeRoster { put, remove, .. } => put.len() + remove.len(),
            Self::WriteOff { nodes }
            | Self::Rebuild { replicas: nodes, .. }
            | Self::Resume { replicas: nodes, .. }
            | Self::Drain { nodes, .. } => nodes.len(),
            Self::Revive { nodes, replaces } if nodes.len() == replaces.len() => nodes.len(),
            Self::Revive { .. } => return Err(FleetError::KeysOfRevival),
            Self::WriteOffByKey { nodes, keys } if (1..=nodes.len()).contains(&keys.len()) => {
                nodes.len()
            }
            Self::WriteOffByKey { .. } => return Err(FleetError::KeysOfWriteOff),
            Self::Intent { .. } => return Err(FleetError::NoOrder),
            Self::SetRetention { retention_ms, .. } => return check_retention(*retention_ms),
            Self::SetLimits { limits, .. } => return check_limits(limits),
            Self::SetShelf { shelf, .. } => return shelf.check(),
            Self::SetLeadingZones { zones, .. } => return check_list(zones),
            Self::CloseProving {} | Self::AllowFatalZone { .. } | Self::RaiseLevel { .. } => {
                return Ok(());
            }
        };
        if (1..=MAX_NODES).contains(&named) { Ok(()) } else { Err(FleetError::OrderSize) }
    }

    /// Names it apart from its signatures and its deadline.
    pub fn digest(&self) -> Hash {
        self.write(Canonical::new("quorate/1/order-digest")).hash()
    }

    fn write(&self, to: Canonical) -> Canonical {
        let id = |to: Canonical, id: &NodeId| to.number(*id);
        match self {
            Self::ChangeRoster { from_version, put, remove } => to
                .number(1u8)
                .number(*from_version)
                .list(put, |to, node| node.write(to))
                .list(remove, id),
            Self::WriteOff { nodes } => to.number(2u8).list(nodes, id),
            Self::Rebuild { shard, lineage, replicas } => {
                to.number(3u8).number(*shard).number(*lineage).list(replicas, id)
            }
            Self::SetRetention { from_version, retention_ms } => {
                to.number(4u8).number(*from_version).number(retention_ms.unwrap_or(0))
            }
            Self::SetLimits { from_version, limits } => {
                limits.write(to.number(5u8).number(*from_version))
            }
            Self::CloseProving {} => to.number(6u8),
            Self::Resume { shard, lineage, replicas, log } => {
                to.number(7u8).number(*shard).number(*lineage).list(replicas, id).number(*log)
            }
            Self::Revive { nodes, replaces } => to
                .number(8u8)
                .list(nodes, |to, node| node.write(to))
                .list(replaces, |to, key| to.key(key)),
            Self::AllowFatalZone { from_version, change } => {
                to.number(9u8).number(*from_version).raw(&change.0)
            }
            Self::Drain { nodes, made_ms, until_ms } => {
                to.number(10u8).list(nodes, id).number(*made_ms).number(*until_ms)
            }
            Self::RaiseLevel { level } => to.number(11u8).number(*level),
            Self::WriteOffByKey { nodes, keys } => {
                to.number(12u8).list(nodes, id).list(keys, |to, key| to.key(key))
            }
            Self::SetLeadingZones { from_version, zones } => {
                to.number(14u8).number(*from_version).list(zones, |to, zone| to.text(zone))
            }
            Self::SetShelf { from_version, shelf } => {
                shelf.write(to.number(15u8).number(*from_version))
            }
            Self::Intent { turn, round, written_off, revived, keys } => to
                .number(13u8)
                .number(*turn)
                .number(*round)
                .list(written_off, id)
                .list(revived, |to, node| node.write(to))
                .list(keys, |to, key| to.key(key)),
        }
    }
}

/// An order with the signatures collected for it so far.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
#[schemars(rename = "SignedOrder")]
pub struct SignedOrder {
    /// What is to be done.
    pub order: Order,
    /// The fleet committee's live epoch. A rotation voids orders that were not yet submitted.
    pub epoch_hash: Hash,
    /// The last moment at which the service may accept the order.
    pub deadline_ms: Millis,
    /// Their weight must meet that epoch's threshold.
    pub approvals: Vec<Endorsement>,
    /// The id of the restore that made the fleet which is to take it. Every fleet that came from one
    /// backup has the same epochs, so nothing else tells them apart.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restore: Option<Hash>,
}
crate::stored::in_json_or_stored_layout!(SignedOrder);

impl SignedOrder {
    /// How many signatures and new nodes it holds.
    pub(crate) fn size(&self) -> usize {
        let nodes = if let Order::ChangeRoster { put, .. } = &self.order { put.len() } else { 0 };
        1 + nodes + self.approvals.len()
    }

    /// An order for a fleet that was never restored, with no approval yet.
    pub fn unsigned(order: Order, epoch_hash: Hash, deadline_ms: Millis) -> Self {
        Self { order, epoch_hash, deadline_ms, approvals: Vec::new(), restore: None }
    }

    /// What each approving member signs.
    pub fn message(&self) -> Vec<u8> {
        let body =
            Canonical::new("quorate/1/order-body").raw(&self.epoch_hash.0).number(self.deadline_ms);
        let body = self.restore.iter().fold(self.order.write(body), |to, id| to.raw(&id.0));
        Canonical::new("quorate/1/order").raw(&body.hash().0).finish()
    }

    /// The order as it is kept for ever. Whoever submits it can add signatures, so only the first by
    /// each of `fleet`'s keys stays.
    pub fn unpadded(&self, fleet: &Epoch) -> Self {
        let (mut kept, mut signers) = (self.clone(), std::collections::BTreeSet::new());
        kept.approvals.retain(|by| fleet.holds(&by.key) && signers.insert(by.key));
        kept.approvals.shrink_to_fit();
        kept
    }

    /// Whether `fleet` gave this order. Admission has already checked each signature.
    pub fn check_authority(&self, fleet: &Epoch, now: Millis) -> Result<(), Refusal> {
        if self.epoch_hash != fleet.hash() {
            return Err(Refusal::WrongEpoch { epoch: fleet.number() });
        }
        // A thaw needs a shard that serves, and may wait out a lock. These orders are how a fleet comes back.
        if fleet.config().frozen && !self.order.is_detached() {
            return Err(Refusal::Frozen { epoch: fleet.number() });
        }
        if now > self.deadline_ms {
            return Err(Refusal::TooLate { now_ms: now });
        }
        let (weight, needed) =
            (fleet.weight_among(self.approvals.iter().map(|by| &by.key)), fleet.config().threshold);
        if weight < needed {
            return Err(Refusal::order(format!(
                "it has {weight} of the {needed} approvals that it needs"
            )));
        }
        Ok(())
    }
}
