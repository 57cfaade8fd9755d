//! Epochs, read from this node's copy of the ledgers once a majority of the fleet has vouched for it.

use crate::Stop;
use crate::host::Host;
use itertools::Itertools;
use quorate_crypto::PublicKey;
use quorate_planted::planted;
use quorate_protocol::fleet::{Charter, RosterHistory, RosterReceipt, SignedOrder, since};
use quorate_protocol::ledger::{Cause, Head, Record};
use quorate_protocol::proof::Chain;
use quorate_protocol::reply::{CommitteeView, Committees, Revocation};
use quorate_protocol::{
    Answer, Epoch, GenerationCause, Link, MAX_PAGE_SEATS, Name, Prefixes, Refusal, Reply, Request,
    ShardId, Unknown, Verified,
};
use quorate_witness::View;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

/// Reading any epoch from the store costs as much as this many members do.
const LEAST_SEATS: usize = 8;
/// A list's page ends once its links have cost this much. A small epoch may have come by a large link.
const MOST_BYTES_LISTED: u64 = 2 << 20;
/// A page of a chain reads so many links at a time, and so at most that many which it has no room for.
const LINKS_AT_ONCE: u64 = 8;
/// The most records of holds that one read takes from the store. Past that, only the shard can tell.
const MOST_HOLDS_READ: usize = 64;

pub(super) fn answer(
    host: &Host,
    request: &Verified,
    heads: &[(ShardId, Option<Head>)],
) -> Result<Answer, Stop> {
    let (mut views, mut unreachable) = (Vec::new(), Vec::new());
    for &(shard, head) in heads {
        let view = head.map(|head| host.witness.view(shard, head)).transpose()?.flatten();
        match view
            .or_else(|| planted!("stale-fallback-read").then(|| host.witness.witnessed(shard)))
        {
            Some(view) => views.push(view),
            None => unreachable.push(shard),
        }
    }
    // With nothing to go by, an empty list would claim that there are no committees.
    let Some(view) = views.first() else {
        return Ok(Err(Unknown::WaitingForWitnesses { shard: heads[0].0 }.into()));
    };
    if let Request::Committees { key, after, limit } = &**request {
        return Ok(Ok(Reply::Committees(Box::new(list(
            host,
            &views,
            unreachable,
            key.as_ref(),
            request.scope(),
            *after,
            *limit,
        )?))));
    }
    let Some(committee) = request.committee() else {
        return Ok(Err(Refusal::invalid("the request names no committee").into()));
    };
    if let Request::Founding { .. } = **request {
        return founding(host, view, committee, heads[0].0);
    }
    let Some(epoch) = view.epoch(&committee)? else {
        // Until its shard first serves, the fleet committee is in the charter only.
        let is_early = committee == Name::fleet();
        return Ok(Err(if is_early {
            Unknown::NoLeader { shard: heads[0].0 }.into()
        } else {
            Refusal::NoSuchCommittee.into()
        }));
    };
    let Request::Chain { from, limit, times, .. } = **request else {
        let (generation, generation_id) = (view.generation(), view.generation_id());
        let revocation = revocation(host, view, &epoch)?;
        let view = CommitteeView { epoch, generation, generation_id, revocation };
        return Ok(Ok(Reply::Committee(view)));
    };
    let first = from.max(1);
    let links = links_of_a_page(view, &committee, first, limit)?;
    let link =
        |number: u64| links.get((number - first) as usize).cloned().ok_or(Unknown::Busy.into());
    let chain =
        Chain::page(first, limit, times, epoch.number(), link, |message| host.receipt(message));
    Ok(chain.map(|chain| Reply::Chain(Box::new(chain.with_births(&view.births())))))
}

/// Up to `limit` links from `first` on, or enough to fill a page.
fn links_of_a_page(
    view: &View,
    committee: &Name,
    first: u64,
    limit: u32,
) -> Result<Vec<Arc<Link>>, Stop> {
    let newest = view.epoch_number(committee)?.unwrap_or(0);
    let last = newest.min(first.saturating_add(u64::from(limit) - 1));
    let (mut links, mut seats) = (Vec::new(), 0);
    for from in (first..=last).step_by(LINKS_AT_ONCE as usize) {
        let more = view.links(committee, from, last.min(from + LINKS_AT_ONCE - 1))?;
        seats += more.iter().map(|link| link.size()).sum::<usize>();
        links.extend(more);
        if seats >= MAX_PAGE_SEATS {
            break;
        }
    }
    Ok(links)
}

/// The generation that a founding of `committee` must name.
fn founding(host: &Host, view: &View, committee: Name, shard: ShardId) -> Result<Answer, Stop> {
    let generation_id = match view.links(&committee, 1, 1)?.first() {
        Some(genesis) => genesis.epoch().config().stamps().next(),
        // The shard has yet to serve for the first time.
        None if view.generation_id().is_none() => {
            return Ok(Err(Unknown::NoLeader { shard }.into()));
        }
        None => view.generation_id().filter(|_| needs_a_stamp(host, view)),
    };
    Ok(Ok(Reply::Founding { generation_id }))
}

/// The payers of 0.9.0 take a stamp for a revoked key, and then no longer hold the approvals of a key that
/// leaves in a freeze. A leader of 0.9.0 allows such a rotation. So while the fleet can have such a leader, a
/// founding gets a stamp only on a shard that has lost data, which takes no founding without one.
fn needs_a_stamp(host: &Host, view: &View) -> bool {
    host.level >= since::STAMPED_FOUNDINGS
        || host.settings.stand_ins.earlier.is_some()
        || view.births().iter().any(|it| it.cause.is_loss())
}

/// What holds a committee's approvals, as far as the ledger can tell.
fn revocation(host: &Host, view: &View<'_>, live: &Epoch) -> Result<Option<Revocation>, Stop> {
    if view.has_every_hold() {
        return Ok(match view.holds(live, MOST_HOLDS_READ)? {
            Some(holds) => Cause::shown(
                holds.iter().map(|it| it.cause).filter(|_| !planted!("witness-hides-a-hold")),
            ),
            None => Some(Revocation::Unknown),
        });
    }
    // No record shows whether a pardon of the loss came before the last restore or after it.
    let is_wiped = || view.births().iter().any(|it| it.cause == GenerationCause::Wipe);
    let is_restored = (host.settings.stand_ins.earlier.is_some() || is_wiped())
        && live.committee() != Name::fleet();
    // An elder's oldest revocations left no reports, and its shard may have yet to find them.
    let may_be_unsearched = || {
        host.level >= since::RECORDED_HOLDS
            && live.may_have_had_safeguards()
            && view.is_elder(&live.committee())
    };
    let may_be_held = is_restored || view.has_had_reports(&live.committee()) || may_be_unsearched();
    Ok(may_be_held.then_some(Revocation::Unknown))
}

/// The orders that made the roster, and the receipts that are stored with them.
pub(super) fn roster_records(host: &Host) -> (Vec<Arc<SignedOrder>>, Vec<RosterReceipt>) {
    let (mut orders, mut receipts) = (Vec::new(), Vec::new());
    for record in host.witness.witnessed(host.fleet_shard).landmarks() {
        match record {
            Record::Roster(order) => orders.push(order.clone()),
            Record::RosterReceipt(receipt) => receipts.push(receipt.clone()),
            _ => {}
        }
    }
    (orders, receipts)
}

/// The roster's history without the fleet committee's chain, for this node's own use.
pub(super) fn roster_orders(host: &Host) -> RosterHistory {
    let (charter, (orders, receipts)) = ((*host.settings.charter).clone(), roster_records(host));
    RosterHistory { charter, fleet: Vec::new(), orders, receipts }
}

/// This needs no majority: it proves itself, and a short one only leaves newer keys unknown.
pub(crate) fn roster_history(host: &Host) -> Result<RosterHistory, Stop> {
    let (charter, name) = (Charter::clone(&host.settings.charter), Name::fleet());
    let ledger = host.witness.witnessed(name.shard(charter.shards));
    let (orders, receipts) = roster_records(host);
    let mut fleet = ledger.links(&name, 2, ledger.epoch_number(&name)?.unwrap_or(1))?;
    let last_epoch = orders.last().map(|order| order.epoch_hash);
    let last_needed = fleet.iter().position(|link| Some(link.epoch().hash()) == last_epoch);
    fleet.truncate(last_needed.map_or(0, |at| at + 1));
    // No receipt here vouches for a time, so only a link that is invalid without one keeps it.
    let undated = |link: Arc<Link>| if link.wait().is_some() { link } else { link.dated(None) };
    let fleet = fleet.into_iter().map(undated).collect();

    let mut history = RosterHistory { charter, fleet, orders, receipts };
    let version = history.version();
    let receipt = host.receipt(&RosterReceipt::message(&history.hashes()[version as usize]));
    history.receipts.push(RosterReceipt { version, receipt });
    Ok(history)
}

fn list(
    host: &Host,
    views: &[View<'_>],
    unreachable: Vec<ShardId>,
    key: Option<&PublicKey>,
    scope: &Prefixes,
    after: Option<Name>,
    limit: u32,
) -> Result<Committees, Stop> {
    let names = |view| names_in(view, key, scope, after).map(move |name| (name, view));
    let mut names = views.iter().map(names).kmerge_by(|a, b| a.0 < b.0).peekable();
    let (mut page, mut seats) = (Committees { epochs: Vec::new(), next: None, unreachable }, 0);
    let most_cost = host.witness.read_cost() + MOST_BYTES_LISTED;
    while let Some((name, view)) = names.next() {
        let Some(epoch) = view.epoch(&name)? else { continue };
        // An epoch that does not hold the key costs as much to read, so a page may end with none.
        seats += epoch.size().max(LEAST_SEATS);
        page.epochs.extend(key.is_none_or(|key| epoch.holds(key)).then_some(epoch));
        let is_full = seats >= MAX_PAGE_SEATS || host.witness.read_cost() >= most_cost;
        if page.epochs.len() == limit as usize || is_full {
            page.next = names.peek().map(|_| name);
            break;
        }
    }
    Ok(page)
}

/// The committees in `scope` that follow `after`. Each prefix is a range of names, so those outside are never visited.
fn names_in<'a>(
    view: &'a View<'_>,
    key: Option<&'a PublicKey>,
    scope: &'a Prefixes,
    after: Option<Name>,
) -> impl Iterator<Item = Name> {
    let prefixes = scope.starts().map_or(vec![None], |all| all.iter().copied().map(Some).collect());
    prefixes.into_iter().flat_map(move |prefix| {
        let start = match prefix.map(|it| it.first).filter(|first| Some(*first) > after) {
            Some(prefix) => Included(prefix),
            None => after.map_or(Unbounded, Excluded),
        };
        view.names_from(key, start).take_while(move |name| prefix.is_none_or(|it| it.covers(name)))
    })
}
