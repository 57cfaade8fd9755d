//! What a witness starts with may be of another timeline, so it leaves the node only after a *comparison*.
//!
//! A copy of the fleet rotates on shard 1, and the original on shard 0. One of the copy's disks then turns up. Its
//! ledger of shard 1 merely extends everyone else's, and only its other ledger shows where it is from. A receiver
//! cannot judge that, since an empty or lagging one would pass the records on as its own. So the holder does.
//!
//! A ledger is *inherited* while the witness is unsure of it, and it ends where it did at the start. Until the
//! witness is *cleared*, it gives nobody the records of such a ledger, finds no ceiling that others lack a part of,
//! and does not become sure with more than the leader has. Nor does it pass on the [orders](crate::inheritance) that
//! it started with. It compares only once one of those is wanted, so most starts never do.
//!
//! The comparison is a roll call, in which a node of another timeline stays silent. The witness is cleared once
//! everyone agrees whom a [ceiling](crate::poll) would wait for, or else other nodes that have been running and
//! are half of the fleet.
//!
//! A copy's ledgers may all just extend the original's. But every sure majority has every witnessed record. So a sure
//! node that lacks one *denies* it, and the witness stops once a majority has denied the same one. After a power cut
//! nobody is sure, and only a [census](crate::census) can show as much.
//!
//! A node that lacks what a census has counted *objects*. The comparison is *contested* while the objectors would be
//! most of the fleet if the silent nodes joined them. It then makes no exception for a status or for the roster.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use quorate_planted::planted;
use quorate_protocol::ledger::{Head, Record};
use quorate_protocol::majority::{is_half_or_more, is_majority};
use quorate_protocol::{Name, NodeId, ShardId};
use quorate_store::unless_damaged;
use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::census::{self, Census};
use crate::context::Context;
use crate::fleet::Fleet;
use crate::ledger::{Fork, Ledgers, Stamp, View};
use crate::message::{Ask, Body, Delegation, Offer};
use crate::relay::overlay::Block;
use crate::relay::positions::Positions;
use crate::relay::waves::WaveId;
use crate::tally::Tally;
use crate::{Error, gossip};

/// A comparison goes on for this long after it began, or after a shard last waited for it.
const RUN_MS: u64 = 5000;
/// After a power cut, half the fleet may have a record that the other half wants, and that the shard's next leader will
/// publish anyway. So a comparison for which no poll waits is put off, by so long for each node of the fleet.
const DELAY_MS_PER_NODE: RangeInclusive<u64> = 4..=20;
/// How often a poll says that it waits for a holder's records.
const REMIND_MS: u64 = 250;
/// A node that lacks the roster can neither take a wave nor relay it. So these many are asked directly in each try.
const MOST_GUESTS: usize = 32;

/// What a witness puts to the fleet.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Claims {
    /// What is witnessed of each ledger.
    pub witnessed: Vec<Stamp>,
    /// The inherited orders that give nodes up.
    pub orders: Vec<u64>,
    /// An operator has given up some of its ledgers, so the others may be of that timeline too.
    pub is_suspect: bool,
    /// What each node had when it was last counted.
    pub counted: Vec<Census>,
}

impl Claims {
    /// Whether a node with these ledgers and orders knows that the claims are of another timeline.
    pub fn contradict(&self, ledgers: &Ledgers, fleet: &Fleet) -> Result<bool, Error> {
        let lacks_an_order = self.orders.iter().any(|id| !fleet.orders().contains_key(id));
        for (shard, theirs) in ledgers.shards().zip(&self.witnessed) {
            let has_swept =
                ledgers.get(shard).witnessed.rank().is_of_later_sweep_than(theirs.rank());
            if lacks_an_order && has_swept || ledgers.has_passed_by(shard, *theirs)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The shards whose witnessed records a node with these ledgers denies. An unsure one may have been rolled back,
    /// so its word counts only against a suspect.
    pub fn denied_by(&self, ledgers: &Ledgers, is_own: bool) -> Result<Vec<ShardId>, Error> {
        let mut denied = Vec::new();
        for (shard, theirs) in ledgers.shards().zip(&self.witnessed) {
            let own = ledgers.get(shard);
            let would_know = own.is_sure() && !planted!("timelines-nobody-denies")
                || self.is_suspect && is_own && !own.is_given_up();
            if would_know && ledgers.lacks(shard, theirs.head)? {
                denied.push(shard);
            }
        }
        Ok(denied)
    }
}

/// Why a comparison may do without nodes that are down, although only they may know that a disk is a copy's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Sparing {
    /// The fleet committee is giving them up.
    Order,
    /// No order can be signed or judged until the fleet committee's last epoch has spread.
    Epoch,
    /// A status must show what that would cost, and so where each shard is. It counts only for a witness that knows of
    /// a move which others lack.
    Status,
}

struct Run {
    ask: Arc<Ask>,
    /// A wave for each roster that is in use, by its version.
    waves: BTreeMap<u64, WaveId>,
    invites_at: u64,
    until: u64,
}

#[derive(Default)]
pub(crate) struct Comparison {
    /// Whether the fleet's level has comparisons.
    pub is_spoken: bool,
    is_cleared: bool,
    /// Where each ledger ended at the start.
    began: Vec<Head>,
    is_suspect: bool,
    due_at: Option<u64>,
    run: Option<Run>,
    agreed: BTreeSet<NodeId>,
    /// Those of them that were sure of some shard, and denied nothing.
    running: BTreeSet<NodeId>,
    /// For a shard and a witnessed length of its ledger, the witnesses that have denied it.
    deniers: BTreeMap<(ShardId, u64), Positions>,
    /// The censuses that it puts to the fleet, and the nodes that had gone back behind theirs when they last answered.
    counted: Vec<Census>,
    objectors: BTreeSet<NodeId>,
    /// Since when only the silent nodes could show that there is no fork.
    disputed_at: Option<u64>,
    /// The forks that have not been proved, here or at a holder, and when each note lapses.
    disputes: BTreeMap<ShardId, (Fork, u64)>,
    /// What they have witnessed of each ledger, where that differs.
    seen: BTreeMap<ShardId, BTreeSet<Stamp>>,
    /// Those of them that lacked the newest roster.
    behind: BTreeSet<NodeId>,
    /// The nodes that an order is about to give up. Its ceiling does not wait for them either. Each has the time
    /// by which that order is in force, or has failed.
    given_up: BTreeMap<(NodeId, Sparing), u64>,
    /// Who has gone without a shard's records after some length, or else without orders.
    askers: BTreeSet<(NodeId, Option<(ShardId, u64)>)>,
    /// When a poll of each shard last waited for a comparison.
    awaited_at: BTreeMap<ShardId, u64>,
    /// When a poll of each shard may next remind a holder.
    reminds_at: BTreeMap<ShardId, u64>,
}

impl Comparison {
    pub fn of(ledgers: &Ledgers) -> Self {
        let began = ledgers.shards().map(|shard| ledgers.get(shard).accepted.head).collect();
        let is_suspect = ledgers.shards().any(|shard| ledgers.get(shard).is_given_up())
            && !planted!("timelines-other-ledgers-are-above-suspicion");
        let counted = census::stored(ledgers).unwrap_or_default();
        Self { began, is_suspect, counted, ..Self::default() }
    }

    pub fn is_suspect(&self) -> bool {
        self.is_suspect
    }

    pub fn next_deadline(&self) -> Option<u64> {
        self.run.as_ref().map(|run| run.invites_at.min(run.until)).or(self.due_at)
    }

    pub fn was_awaited(&self, now: u64, shard: ShardId, stretch: u64) -> bool {
        self.awaited_at.get(&shard).is_some_and(|at| now < at + RUN_MS * stretch)
    }

    fn is_needed(&self) -> bool {
        self.is_spoken && !self.is_cleared
    }
}

/// What the status says of a second timeline. A mere dispute is not passed on in gossip, so that it can end.
pub(crate) fn fork(cx: &Context, shard: ShardId) -> Option<Fork> {
    let ledger = cx.ledgers.get(shard);
    let dispute = cx.comparison.disputes.get(&shard).filter(|it| cx.now < it.1);
    ledger.fork().or(dispute.map(|it| it.0).filter(|_| !ledger.is_sure()))
}

/// Notes a dispute for a while. A holder's own knowledge outranks another's word.
pub(crate) fn note_dispute(cx: &mut Context, shard: ShardId, what: Fork) {
    let until = cx.now + RUN_MS * cx.peers.stretch + cx.peers.backoff(0);
    if what != Fork::Rumoured || !matches!(fork(cx, shard), Some(Fork::Met(_))) {
        cx.comparison.disputes.insert(shard, (what, until));
    }
}

/// Whether this witness is sure of some shard, and so in a fleet that runs.
pub(crate) fn is_running(ledgers: &Ledgers) -> bool {
    ledgers.unsure().len() < ledgers.shards().len()
}

fn is_in_doubt(cx: &Context, shard: ShardId) -> bool {
    let ledger = cx.ledgers.get(shard);
    cx.comparison.is_needed()
        && !ledger.is_sure()
        && ledger.accepted.head == cx.comparison.began[shard as usize]
        && ledger.accepted.head != Head::EMPTY
        && !planted!("timelines-each-ledger-counts-alone")
}

/// Whether the local copy must wait for a comparison before it counts against one that ends at `other`.
pub(crate) fn holds_back(cx: &mut Context, shard: ShardId, other: Head) -> bool {
    let waits = is_in_doubt(cx, shard) && other != cx.ledgers.get(shard).accepted.head;
    if waits {
        cx.comparison.awaited_at.insert(shard, cx.now);
        demand(cx, true);
    }
    waits
}

/// The answer to a fetch. Without its records it still shows where the two copies part.
pub(crate) fn piece(
    cx: &mut Context,
    to: NodeId,
    shard: ShardId,
    fleet_shard: ShardId,
    after: u64,
) -> Result<Offer, Error> {
    let mut offer = cx.ledgers.offer(shard, after)?;
    // Without the roster a node is silent in every status, and no operator could tell whom the fleet waits for.
    let needs_roster = shard == fleet_shard
        && cx.comparison.behind.contains(&to)
        && is_most(cx, cx.fleet.newest().version(), &cx.comparison.agreed)
        && (!is_contested(cx)
            || planted!("timelines-an-objector-gets-the-roster")
            || planted!("timelines-the-roster-brings-later-records"));
    if needs_roster
        && is_in_doubt(cx, shard)
        && let Some(stamp) = least_with_the_roster(cx, shard)?
    {
        cx.comparison.askers.insert((to, Some((shard, after))));
        return cx.ledgers.offer_witnessed(shard, stamp, after);
    }
    if is_in_doubt(cx, shard) && !offer.records.is_empty() && !needs_roster {
        offer.records.clear();
        cx.comparison.askers.insert((to, Some((shard, after))));
        demand(cx, false);
    }
    Ok(offer)
}

/// The least that an agreeing node has witnessed of the fleet committee's ledger, of those that have all its rosters.
/// The later records may be a copy's.
fn least_with_the_roster(cx: &Context, fleet_shard: ShardId) -> Result<Option<Stamp>, Error> {
    let own = cx.ledgers.get(fleet_shard).witnessed;
    let all = roster_of(cx.ledgers.view_of_held(fleet_shard, own.head));
    let seen = cx.comparison.seen.get(&fleet_shard).into_iter().flatten();
    for theirs in seen.filter(|it| **it < own) {
        let view = unless_damaged(cx.ledgers.view(fleet_shard, theirs.head))?.flatten();
        if view.is_some_and(|it| roster_of(it) == all) {
            return Ok((!planted!("timelines-the-roster-brings-later-records")).then_some(*theirs));
        }
    }
    Ok(None)
}

/// The version of the last roster in a prefix of the fleet committee's ledger.
fn roster_of(view: View) -> u64 {
    view.landmarks().filter(|it| matches!(it, Record::Roster(_))).count() as u64
}

/// Tells a holder that a poll here waits for its records.
pub(crate) fn await_records(cx: &mut Context, holder: NodeId, shard: ShardId) {
    if cx.comparison.is_spoken {
        cx.comparison.awaited_at.insert(shard, cx.now);
    }
    let due = cx.comparison.reminds_at.entry(shard).or_default();
    if cx.comparison.is_spoken && cx.now >= *due {
        *due = cx.now + REMIND_MS;
        cx.peers.send(holder, Body::Awaited { shard });
    }
}

pub(crate) fn handle_awaited(cx: &mut Context, shard: ShardId) {
    if is_in_doubt(cx, shard) {
        demand(cx, true);
    }
}

pub(crate) fn do_without(cx: &mut Context, nodes: &BTreeSet<NodeId>, why: Sparing) {
    let until = cx.now + 2 * RUN_MS * cx.peers.stretch;
    cx.comparison.given_up.extend(nodes.iter().map(|node| ((*node, why), until)));
}

/// Tells every roster that is in use, since a removed node may be the only holder of a record that a poll waits for.
pub(crate) fn tell_to_do_without(cx: &mut Context, nodes: BTreeSet<NodeId>, why: Sparing) {
    let ask = Arc::new(Ask::DoWithout((nodes, why)));
    for roster in rosters_in_use(cx) {
        let Some(overlay) = cx.fleet.overlay(roster) else { continue };
        let wave = cx.waves.launch(cx.now, &mut cx.peers, (roster, overlay), ask.clone());
        cx.waves.release(wave);
    }
}

/// Whether a peer must go without this order for now.
pub(crate) fn withholds(cx: &mut Context, to: NodeId, order: u64) -> bool {
    let waits = cx.comparison.is_needed()
        && cx.inheritance.orders().contains(&order)
        && !is_running(&cx.ledgers)
        && !planted!("timelines-order-needs-no-comparison");
    if waits {
        cx.comparison.askers.insert((to, None));
        demand(cx, false);
    }
    waits
}

fn demand(cx: &mut Context, is_urgent: bool) {
    let own = &mut cx.comparison;
    match &mut own.run {
        Some(run) if is_urgent => run.until = cx.now + RUN_MS * cx.peers.stretch,
        Some(_) => {}
        None if is_urgent => own.due_at = Some(cx.now),
        None => {
            let (least, most, nodes) =
                (DELAY_MS_PER_NODE.start(), DELAY_MS_PER_NODE.end(), cx.peers.fleet_size);
            let mut wait = || cx.rng.random_range(least * nodes..=most * nodes);
            own.due_at = own.due_at.or_else(|| Some(cx.now + wait()));
        }
    }
}

/// Notes who has answered as a guest, and knows only an older roster.
pub(crate) fn handle_report(cx: &mut Context, from: NodeId, wave: WaveId, tally: &Tally) {
    let own = &mut cx.comparison;
    let is_own = own.run.as_ref().is_some_and(|run| run.waves.values().any(|it| *it == wave));
    if is_own && tally.starts.contains_key(&from) && tally.roster < cx.fleet.newest().version() {
        own.behind.insert(from);
    }
}

/// Says whether the witness has just been cleared.
pub(crate) fn advance(cx: &mut Context) -> Result<bool, Error> {
    if cx.comparison.due_at.take_if(|at| *at <= cx.now).is_some() && is_wanted(cx) {
        let witnessed = cx.ledgers.shards().map(|it| cx.ledgers.get(it).witnessed).collect();
        let orders = cx.inheritance.orders().iter().copied().collect();
        let is_suspect = cx.comparison.is_suspect;
        let counted = cx.comparison.counted.clone();
        cx.comparison.run = Some(Run {
            ask: Arc::new(Ask::Compare(Claims { witnessed, orders, is_suspect, counted })),
            waves: BTreeMap::new(),
            invites_at: cx.now + cx.peers.backoff(0),
            until: cx.now + (RUN_MS + cx.peers.backoff(0)) * cx.peers.stretch,
        });
    }
    let Some(mut run) = cx.comparison.run.take() else { return Ok(false) };
    for roster in rosters_in_use(cx) {
        let Some(overlay) = cx.fleet.overlay(roster) else { continue };
        let launch = || cx.waves.launch(cx.now, &mut cx.peers, (roster, overlay), run.ask.clone());
        let wave = *run.waves.entry(roster).or_insert_with(launch);
        take_answers(cx, wave)?;
        if let Some(shard) = take_denials(cx, &run.ask, roster, wave) {
            tracing::error!(shard, "this disk holds records that most of the fleet has never had");
            cx.ledgers.contradicted = Some(shard);
            run.waves.into_values().for_each(|wave| cx.waves.release(wave));
            return Ok(false);
        }
    }
    let missing = missing(cx);
    let has_most = |roster: &u64| {
        let (running, all) = count_in(cx, *roster, &cx.comparison.running);
        is_half_or_more(running, all)
    };
    let is_agreed = run.waves.keys().any(has_most)
        || missing.is_empty() && is_most(cx, cx.fleet.newest().version(), &cx.comparison.agreed);
    let has_forked = has_forked(cx);
    if has_forked {
        rivals(cx, &run).into_iter().for_each(|(shard, it)| cx.ledgers.note_fork(shard, it));
    }
    let is_disputed = !has_forked && is_disputed(cx)?;
    cx.comparison.disputed_at = is_disputed.then(|| cx.comparison.disputed_at.unwrap_or(cx.now));
    cx.comparison.is_cleared = is_agreed && !has_forked && !is_disputed;
    if cx.comparison.is_cleared {
        for (node, want) in std::mem::take(&mut cx.comparison.askers) {
            let body = match want {
                Some((shard, after)) => Body::Offer(cx.ledgers.offer(shard, after)?.into()),
                None => gossip::inventory(cx, false),
            };
            cx.peers.send(node, body);
        }
    }
    if cx.comparison.is_cleared || cx.now >= run.until {
        run.waves.into_values().for_each(|wave| cx.waves.release(wave));
        return Ok(cx.comparison.is_cleared);
    }
    if cx.now >= run.invites_at {
        run.invites_at = cx.now + cx.peers.backoff(0);
        // An objector may give up its timeline, and no wave would bring that news from one that lacks the roster.
        let Comparison { objectors, behind, .. } = &cx.comparison;
        let guests = missing.into_iter().chain(objectors & behind).collect();
        invite(cx, &run, guests);
        // The nodes of a fleet do not all start at once.
        if cx.comparison.disputed_at.is_some_and(|at| cx.now >= at + RUN_MS * cx.peers.stretch) {
            show_dispute(cx, &run);
        }
    }
    cx.comparison.run = Some(run);
    Ok(false)
}

/// A demand may have waited until the witness had copied something newer, or had become sure.
fn is_wanted(cx: &Context) -> bool {
    cx.ledgers.unsure().iter().any(|shard| is_in_doubt(cx, *shard))
        || !cx.inheritance.orders().is_empty() && !is_running(&cx.ledgers)
}

fn rosters_in_use(cx: &Context) -> BTreeSet<u64> {
    let ledgers = cx.ledgers.shards().map(|shard| cx.ledgers.get(shard));
    let witnessing = ledgers.flat_map(|it| it.rosters_up_to(it.accepted.head.length));
    witnessing.chain([cx.fleet.newest().version()]).collect()
}

/// Only the higher of two copies can tell that they conflict. If this one does, it cannot tell whose answer that was.
fn take_answers(cx: &mut Context, wave: WaveId) -> Result<(), Error> {
    let (tally, own) = (cx.waves.tally(wave), &mut cx.comparison);
    for (shard, finding) in &tally.findings {
        for stamp in &finding.witnessed {
            if cx.ledgers.has_passed_by(*shard, *stamp)? {
                return Ok(());
            }
        }
    }
    for (shard, finding) in &tally.findings {
        own.seen.entry(*shard).or_default().extend(&finding.witnessed);
    }
    own.objectors.retain(|node| !tally.starts.contains_key(node));
    own.objectors.extend(&tally.named);
    own.agreed.extend(tally.starts.keys());
    own.running.extend(tally.starts.keys().filter(|node| !tally.blank.contains(node)));
    // The disk that is in doubt may have replaced the only one that it shares with an epoch's majority.
    own.running.remove(&cx.peers.me);
    Ok(())
}

/// Whether most of the fleet has lost what a census has counted, or has never had it.
///
/// That is most of every roster in use, since most of the nodes from before a growth may now be few.
fn has_forked(cx: &Context) -> bool {
    !cx.comparison.objectors.is_empty()
        && (rosters_in_use(cx).into_iter().all(|it| most_object(cx, it))
            || planted!("timelines-a-census-outlives-its-roster") && most_object(cx, 0))
}

fn is_contested(cx: &Context) -> bool {
    let Comparison { objectors, agreed, .. } = &cx.comparison;
    let may_object = |node: NodeId| objectors.contains(&node) || !agreed.contains(&node);
    !objectors.is_empty() && rosters_in_use(cx).into_iter().all(|it| are_most(cx, it, may_object))
}

/// Whether the objectors are most of the fleet as one of the nodes knows it, and too few of the later nodes answer.
///
/// Either a copy has grown, or most of the old nodes have gone back and the new ones are down. Only those can tell,
/// so not even an order spares them: with them, most of the disks would be lost.
fn is_disputed(cx: &Context) -> Result<bool, Error> {
    if !is_contested(cx) || planted!("timelines-a-copy-outgrows-its-census") {
        return Ok(false);
    }
    let fleet_shard = Name::fleet().shard(cx.ledgers.shards().end);
    let seen = cx.comparison.seen.get(&fleet_shard).into_iter().flatten();
    for theirs in seen.filter(|it| it.head != Head::EMPTY) {
        let view = unless_damaged(cx.ledgers.view(fleet_shard, theirs.head))?.flatten();
        if view.is_some_and(|it| most_object(cx, roster_of(it))) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Has the status show both sides.
fn show_dispute(cx: &mut Context, run: &Run) {
    let rivals = rivals(cx, run);
    let shards = Vec::from_iter(rivals.keys().copied());
    rivals.into_iter().for_each(|(shard, it)| note_dispute(cx, shard, it));
    for node in &cx.comparison.objectors {
        cx.peers.send(*node, Body::Disputed { shards: shards.clone() });
    }
}

/// For each shard, some node's ledger that ends before what the last census has counted.
fn rivals(cx: &Context, run: &Run) -> BTreeMap<ShardId, Fork> {
    let findings = run.waves.values().flat_map(|it| &cx.waves.tally(*it).findings);
    let rivals = findings.filter_map(|(shard, finding)| {
        let counted = cx.comparison.counted.first()?.heads[*shard as usize].length;
        let rival = finding.witnessed.iter().find(|it| it.head.length < counted)?;
        Some((*shard, Fork::Met(rival.head)))
    });
    rivals.collect()
}

fn most_object(cx: &Context, roster: u64) -> bool {
    are_most(cx, roster, |node| cx.comparison.objectors.contains(&node))
}

/// Whether most nodes of a roster pass the test, written off or not. A roster that is unknown here has no say.
fn are_most(cx: &Context, roster: u64, test: impl Fn(NodeId) -> bool) -> bool {
    cx.fleet.roster(roster).is_none_or(|roster| {
        is_majority(roster.nodes().iter().filter(|it| test(it.id)).count(), roster.nodes().len())
    })
}

/// Returns a shard whose witnessed records most of its witnesses have denied.
fn take_denials(cx: &mut Context, ask: &Ask, roster: u64, wave: WaveId) -> Option<ShardId> {
    let Ask::Compare(claims) = ask else { return None };
    let nodes = cx.fleet.overlay(roster)?.len();
    for (&shard, finding) in &cx.waves.tally(wave).findings {
        let ledger = cx.ledgers.get(shard);
        let head = ledger.witnessed.head;
        if claims.witnessed[shard as usize].head == head && ledger.rosters_up_to(0) == [roster] {
            let deniers = cx.comparison.deniers.entry((shard, head.length)).or_default();
            deniers.merge(&finding.unsure);
            if is_majority(deniers.len(), nodes) {
                return Some(shard);
            }
        }
    }
    None
}

/// The nodes of the newest roster that have yet to agree, and that every ceiling would wait for.
fn missing(cx: &Context) -> Vec<NodeId> {
    let mut spared = cx.fleet.written_off().clone();
    let mut heeds_a_status = None;
    let needs_an_order = is_contested(cx)
        && !planted!("timelines-a-status-outweighs-an-objector")
        && !planted!("timelines-a-status-spares-the-silent")
        && !planted!("timelines-an-empty-disk-spares");
    for (&(node, why), _) in cx.comparison.given_up.iter().filter(|it| cx.now < *it.1) {
        let is_spared = match why {
            Sparing::Order => true,
            _ if needs_an_order => false,
            Sparing::Epoch => true,
            Sparing::Status => *heeds_a_status.get_or_insert_with(|| knows_of_a_move(cx)),
        };
        spared.extend(is_spared.then_some(node));
    }
    for shard in cx.ledgers.shards() {
        spared.extend(cx.ledgers.get(shard).excused_throughout());
    }
    let nodes = cx.fleet.newest().nodes().iter().map(|node| node.id);
    nodes.filter(|it| !spared.contains(it) && !cx.comparison.agreed.contains(it)).collect()
}

/// Whether some shard's last placement here lies past what this witness, or one that has agreed, has witnessed.
/// An empty disk lacks every move that there has ever been, so it is left out.
fn knows_of_a_move(cx: &Context) -> bool {
    planted!("timelines-a-status-spares-the-silent")
        || cx.ledgers.shards().any(|shard| {
            let own = cx.ledgers.get(shard);
            let seen = cx.comparison.seen.get(&shard).into_iter().flatten();
            let seen = seen.filter(|it| it.head != Head::EMPTY || planted!("timelines-an-empty-disk-spares"));
            seen.chain([&own.witnessed]).any(|it| {
                matches!(cx.ledgers.view(shard, it.head), Ok(Some(view)) if view.placement() != own.placements().next())
            })
        })
}

fn is_most(cx: &Context, roster: u64, nodes: &BTreeSet<NodeId>) -> bool {
    let (some, all) = count_in(cx, roster, nodes);
    is_majority(some, all)
}

/// How many of these nodes stand in that roster, and its size.
fn count_in(cx: &Context, roster: u64, nodes: &BTreeSet<NodeId>) -> (usize, usize) {
    let counts = |id: &NodeId| nodes.contains(id) && !cx.fleet.written_off().contains(id);
    cx.fleet.roster(roster).map_or((0, 1), |roster| {
        (roster.nodes().iter().filter(|it| counts(&it.id)).count(), roster.nodes().len())
    })
}

/// Asks some nodes as guests of the founding roster, which every node knows.
fn invite(cx: &mut Context, run: &Run, nodes: Vec<NodeId>) {
    let Some(&wave) = run.waves.get(&cx.fleet.newest().version()) else { return };
    for node in nodes.into_iter().choose_multiple(&mut cx.rng, MOST_GUESTS) {
        let delegation = Delegation {
            ticket: cx.peers.ticket(wave),
            name: wave,
            roster: 0,
            block: Block::EMPTY,
            lifetime: cx.peers.backoff(0),
            climbs: false,
            ask: run.ask.clone(),
        };
        cx.peers.send(node, Body::Delegation(delegation));
    }
}
