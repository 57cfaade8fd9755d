//! Requests that the witnesses answer: lists, fleet status, detached orders, and reads of a committee
//! whose shard is down.

mod orders;
mod reads;

use crate::host::{Caller, Host, Pending};
use crate::router::Shards;
use crate::{Stop, format, map};
use bytes::Bytes;
use quorate_rules::ledger::Head;
use quorate_rules::reply::{FleetView, NodeReport};
use quorate_rules::{EpochNumber, Name, NodeId, Reply, Request, ShardId, Unknown, Verified};
use quorate_witness::{MAX_STATUS_BYTES, Token};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Requests that wait for the witnesses.
const MAX_WAITING: usize = 20_000;

/// What a node tells a survey.
#[derive(Serialize, Deserialize)]
struct Status {
    /// The newest epoch of the fleet committee that it holds.
    fleet_epoch: EpochNumber,
    /// Shards for which its own log names voters that are mostly written off.
    stuck: Vec<ShardId>,
    report: NodeReport,
}

/// Requests wait here in groups, so that one round of the fleet serves all that came in one step.
#[derive(Default)]
pub(crate) struct Fleet {
    to_refresh: BTreeMap<Option<ShardId>, Vec<Pending>>,
    to_survey: Vec<Pending>,
    asked: BTreeMap<Token, Vec<Pending>>,
    waiting: usize,
    surveying: Option<Token>,
}

impl Fleet {
    /// Takes a request that belongs to no shard, or a read whose shard, `stranded_on`, is down.
    pub fn accept(
        &mut self,
        host: &mut Host,
        shards: &Shards,
        stranded_on: Option<ShardId>,
        pending: Pending,
    ) {
        let group = match &*pending.request {
            Request::Network => {
                return host
                    .reply(pending.caller, Ok(Reply::Network(map::network(host, shards).into())));
            }
            _ if self.waiting >= MAX_WAITING => {
                return host.reply(pending.caller, Err(Unknown::Busy.into()));
            }
            Request::Fleet | Request::Order(_) => &mut self.to_survey,
            _ => self.to_refresh.entry(stranded_on).or_default(),
        };
        group.push(pending);
        self.waiting += 1;
    }

    pub fn advance(&mut self, host: &mut Host) {
        for (shard, group) in std::mem::take(&mut self.to_refresh) {
            let shards = shard
                .map_or_else(|| (0..host.settings.charter.shards).collect(), |shard| vec![shard]);
            self.asked.insert(host.witness.refresh(host.clock(), &shards), group);
        }
        if !self.to_survey.is_empty() && self.surveying.is_none() {
            let token = *self.surveying.insert(host.witness.survey(host.clock()));
            self.asked.insert(token, std::mem::take(&mut self.to_survey));
        }
    }

    fn take(&mut self, token: Token) -> impl Iterator<Item = (Caller, Verified)> + use<> {
        let group = self.asked.remove(&token).unwrap_or_default();
        self.waiting -= group.len();
        group.into_iter().map(|pending| (pending.caller, pending.request))
    }

    pub fn handle_refreshed(
        &mut self,
        host: &mut Host,
        token: Token,
        heads: &[(ShardId, Option<Head>)],
    ) -> Result<(), Stop> {
        for (caller, request) in self.take(token) {
            let answer = reads::answer(host, &request, heads)?;
            host.reply(caller, answer);
        }
        Ok(())
    }

    pub fn handle_surveyed(
        &mut self,
        host: &mut Host,
        shards: &Shards,
        token: Token,
        statuses: &[(NodeId, Bytes)],
    ) -> Result<(), Stop> {
        self.surveying = None;
        let decode = |(node, bytes): &(NodeId, Bytes)| {
            Some((*node, format::decode::<Status>(bytes).ok()?.0))
        };
        let statuses: BTreeMap<_, _> = statuses.iter().filter_map(decode).collect();
        for (caller, request) in self.take(token) {
            let answer = if let Request::Order(signed) = &*request {
                orders::carry_out(host, signed, &statuses)?
            } else if statuses.keys().all(|id| host.witness.roster().node(*id).is_none()) {
                // Only a removed node that is cut off hears nobody of the roster, not even itself.
                Err(Unknown::TimedOut.into())
            } else {
                let mut network = map::network(host, shards);
                for (shard, view) in (0..).zip(&mut network.shards) {
                    view.lost = orders::is_lost(host, shard, &statuses);
                }
                let down = network
                    .nodes
                    .iter()
                    .map(|node| node.id)
                    .filter(|id| !statuses.contains_key(id))
                    .collect();
                let reports = statuses.values().map(|status| status.report.clone()).collect();
                let order_epoch = orders::authority(host, &statuses)?;
                Ok(Reply::Fleet(Box::new(FleetView { network, reports, down, order_epoch })))
            };
            host.reply(caller, answer);
        }
        Ok(())
    }
}

/// Sets what this node tells surveys.
pub(crate) fn publish_status(host: &mut Host, shards: &Shards) -> Result<(), Stop> {
    let fleet = Name::fleet();
    let fleet_epoch =
        host.witness.witnessed(fleet.shard(host.settings.charter.shards)).epoch_number(&fleet)?;
    // A report is under 64 bytes, so this leaves out nothing below a thousand shards on a node.
    let replicas = shards
        .values()
        .filter(|shard| shard.is_member(host))
        .take(MAX_STATUS_BYTES / 64 - 1)
        .map(|shard| shard.report(host))
        .collect();
    let report = NodeReport {
        node: host.id(),
        disk_low: host.disk.is_low,
        witness_sure: host.witness_is_sure(),
        lacks: Vec::new(),
        damaged: 0,
        replicas,
    };
    let stuck =
        shards.iter().filter(|(_, it)| it.is_stuck(host)).map(|(shard, _)| *shard).collect();
    let mut bytes = Vec::new();
    format::encode(&Status { fleet_epoch: fleet_epoch.unwrap_or(1), stuck, report }, &mut bytes);
    host.witness.set_status(bytes.into());
    Ok(())
}
