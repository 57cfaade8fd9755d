//! Every route under `/v1`.

use super::streams::{self, FeedParameters, InboxParameters};
use super::table::{Route, Table};
use axum::routing::get;
use quorate_api::json::{Founding, LiveEpoch, Ordered};
use quorate_crypto::PublicKey;
use quorate_protocol::attestation::Attestation;
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::listing::{ListedPage, ListingScope};
use quorate_protocol::proof::{Certificate, Chain};
use quorate_protocol::reply::*;
use quorate_protocol::stream::{Bookmark, FeedQuery, Located, Notice, Outcomes, Selection};
use quorate_protocol::*;
use schemars::JsonSchema;
use serde::Deserialize;
use std::num::NonZeroU64;

pub(super) fn table() -> Table {
    [committees, signed_reads, decisions, proposals, reports, lists, streams, places, fleet]
        .iter()
        .fold(Table::default(), |all, add| add(all))
}

fn committees(table: Table) -> Table {
    let found = Route("found", "/v1/committees", "Found a committee from its signed genesis");
    let prove = Route("prove", "/v1/chains", "Show a restored fleet the epochs that it lacks");
    let list = Route("listCommittees", "/v1/committees", "List live epochs by name");
    let read = Route("getCommittee", "/v1/committees/{committee}", "Read the live epoch");
    let chain = Route("getChain", "/v1/committees/{committee}/chain", "Read a page of the chain");
    let founding = Route(
        "getFounding",
        "/v1/committees/{committee}/founding",
        "Read the generation that a founding of this name must name",
    );
    table
        .get::<_, Founding>(founding, |Named { committee }| Request::Founding { committee })
        .post::<_, LiveEpoch>(found, Request::Found)
        .post::<_, LiveEpoch>(prove, Request::Prove)
        .get::<_, Committees>(list, |CommitteesPage { key, after, limit }| Request::Committees {
            key,
            after,
            limit: limit.0,
        })
        .get::<_, LiveEpoch>(read, |Named { committee }| Request::Committee { committee })
        .get::<_, Chain>(chain, |ChainPage { committee, from, limit, times }| Request::Chain {
            committee,
            from: from.map_or(1, NonZeroU64::get),
            limit: limit.0,
            times,
        })
}

fn signed_reads(table: Table) -> Table {
    let attest =
        Route("attest", "/v1/attestation", "Have a node sign how some committees stand now");
    let listing = Route(
        "getListing",
        "/v1/committees/{committee}/listing",
        "Read a page of the history, with a signed list of its decisions",
    );
    table
        .get::<_, Attestation>(attest, |Attest { nonce, committees, decisions }| Request::Attest {
            nonce,
            committees: committees.0,
            decisions: decisions.map_or_else(Vec::new, |it| it.0),
        })
        .get::<_, ListedPage>(
            listing,
            |ListingPage { committee, from_ms, until_ms, after, limit }| {
                let scope = ListingScope { committee, from_ms, until_ms, after }.into();
                Request::Listing { scope, limit: limit.0 }
            },
        )
}

fn decisions(table: Table) -> Table {
    let open = Route("open", "/v1/decisions", "Open a decision");
    let vote = Route("vote", "/v1/votes", "Vote on, consent to or withdraw a decision or proposal");
    let batch = Route("batch", "/v1/batch", "Send many signed requests, each judged alone");
    let read = Route(
        "getDecision",
        "/v1/committees/{committee}/decisions/{id}",
        "Read a decision, or wait for its end",
    );
    let certificate = Route(
        "getCertificate",
        "/v1/committees/{committee}/decisions/{id}/certificate",
        "Read a decision's request and signed votes, with a receipt",
    );
    let referenced = Route(
        "getReferenced",
        "/v1/committees/{committee}/references/{reference}",
        "Read the latest decision that has this reference",
    );
    table
        .post::<_, Opened>(open, Request::Open)
        .post::<_, Voted>(vote, Request::Vote)
        .batch(batch)
        .get::<_, DecisionView>(read, |item: Item| item.request(Subject::Decision))
        .get::<_, DecisionView>(referenced, |Referenced { committee, reference }| {
            Request::Referenced { committee, reference }
        })
        .get::<_, Certificate>(certificate, |Decision { committee, id, generation_id, times }| {
            Request::Certificate { committee, id, generation_id, times }
        })
}

fn proposals(table: Table) -> Table {
    let propose = Route("propose", "/v1/proposals", "Propose the next epoch");
    let read = Route(
        "getProposal",
        "/v1/committees/{committee}/proposals/{id}",
        "Read a proposal, or wait for its end",
    );
    let enact = Route("enact", "/v1/rotations", "Apply a proposal with all its approvals");
    let all = Route("listProposals", "/v1/proposals", "List the open proposals of every committee");
    let own = Route(
        "listCommitteeProposals",
        "/v1/committees/{committee}/proposals",
        "List a committee's open proposals",
    );
    let inbox = Route(
        "listInboxProposals",
        "/v1/inbox/{key}/{shard}/proposals",
        "List the open proposals of one shard that concern a key",
    );
    table
        .post::<_, ProposalView>(propose, Request::Propose)
        .post::<_, ProposalView>(enact, Request::Enact)
        .gather::<ProposalsPage, Proposals>(all, get(super::proposals::list))
        .get::<_, Items>(own, |OwnProposalsPage { committee, alarming, after, limit }| {
            let committee = Some(committee);
            Request::Proposals { shard: 0, committee, key: None, alarming, after, limit: limit.0 }
        })
        .get::<_, Items>(inbox, |InboxProposalsPage { key, shard, alarming, after, limit }| {
            let key = Some(key);
            Request::Proposals { shard, committee: None, key, alarming, after, limit: limit.0 }
        })
        .get::<_, ProposalView>(read, |item: Item| item.request(Subject::Proposal))
}

fn reports(table: Table) -> Table {
    let report = Route("report", "/v1/reports", "Report that a key is stolen");
    let list =
        Route("listReports", "/v1/committees/{committee}/reports", "List the reports that stand");
    table
        .post::<_, Reports>(report, Request::Report)
        .get::<_, Reports>(list, |Named { committee }| Request::Reports { committee })
}

fn lists(table: Table) -> Table {
    let pending = Route(
        "listPending",
        "/v1/committees/{committee}/pending",
        "List open decisions and pending proposals",
    );
    let history = Route(
        "listHistory",
        "/v1/committees/{committee}/history",
        "List every decision and proposal that is still kept",
    );
    let events = Route("watch", "/v1/committees/{committee}/events", "Wait for events");
    let inbox =
        Route("listInbox", "/v1/inbox/{key}/{shard}", "List what a key can vote on in one shard");
    let inbox_events = Route(
        "watchInbox",
        "/v1/inbox/{key}/{shard}/events",
        "Wait for a key's events in one shard",
    );
    table
        .get::<_, Items>(pending, |ItemsPage { committee, after, limit }| Request::Pending {
            topic: Topic::Committee(committee),
            after,
            limit: limit.0,
        })
        .get::<_, Items>(history, |ItemsPage { committee, after, limit }| Request::History {
            committee,
            after,
            limit: limit.0,
        })
        .get::<_, Events>(events, |Watch { committee, generation, sequence, hash, wait_ms }| {
            watch(Topic::Committee(committee), generation, sequence, hash, wait_ms)
        })
        .get::<_, Items>(inbox, |InboxPage { key, shard, after, limit }| Request::Pending {
            topic: Topic::Inbox { key, shard },
            after,
            limit: limit.0,
        })
        .get::<_, Events>(
            inbox_events,
            |InboxWatch { key, shard, generation, sequence, hash, wait_ms }| {
                watch(Topic::Inbox { key, shard }, generation, sequence, hash, wait_ms)
            },
        )
}

fn streams(table: Table) -> Table {
    let inbox = Route("followInbox", "/v1/inbox", "Follow what some keys can vote on");
    let follow = Route("followOutcomes", "/v1/outcomes", "Follow the outcomes of several shards");
    let table = table
        .stream::<InboxParameters, Notice>(inbox, get(streams::inbox))
        .stream::<FeedParameters, Outcomes>(follow, get(streams::feed));
    let feed =
        Route("listOutcomes", "/v1/outcomes/{shard}", "Wait for the next outcomes of one shard");
    table.get::<_, Outcomes>(feed, |page: FeedPage| {
        let FeedPage {
            shard,
            committee,
            prefix,
            proofs,
            times,
            _references,
            after,
            from_now,
            wait_ms,
            may_lag,
            nonce,
            missed,
        } = page;
        let (wait_ms, cut_for) = (wait_ms.0, None);
        let selection = Selection { committee, prefix, proofs, times };
        Request::Outcomes(
            FeedQuery {
                shard,
                selection,
                after,
                from_now,
                wait_ms,
                may_lag,
                nonce,
                missed,
                cut_for,
            }
            .into(),
        )
    })
}

fn places(table: Table) -> Table {
    const SUMMARY: &str = "Find where a bookmark lies in the history";
    let own = Route("locate", "/v1/committees/{committee}/locate", SUMMARY);
    let inbox = Route("locateInInbox", "/v1/inbox/{key}/{shard}/locate", SUMMARY);
    table
        .get::<_, Located>(own, |Place { committee, bookmark }| Request::Locate {
            topic: Topic::Committee(committee),
            bookmark,
        })
        .get::<_, Located>(inbox, |InboxPlace { key, shard, bookmark }| Request::Locate {
            topic: Topic::Inbox { key, shard },
            bookmark,
        })
}

fn fleet(table: Table) -> Table {
    let order = Route("order", "/v1/orders", "Submit an order of the fleet committee");
    let network = Route("getNetwork", "/v1/network", "Read the limits, roster and map of shards");
    let fleet = Route("getFleet", "/v1/fleet", "Read the health of every node");
    let roster = Route("getRoster", "/v1/roster", "Read the signed orders that made the roster");
    table
        .post::<_, Ordered>(order, Request::Order)
        .get::<_, NetworkView>(network, |Nothing {}| Request::Network)
        .get::<_, FleetView>(fleet, |Nothing {}| Request::Fleet)
        .get::<_, RosterHistory>(roster, |RosterPage { links, orders }| Request::Roster {
            paged: links.or(orders).is_some(),
            links: links.unwrap_or(0),
            orders: orders.unwrap_or(0),
        })
}

fn watch(
    topic: Topic,
    generation: Generation,
    sequence: Option<u64>,
    hash: u32,
    wait: WaitMs,
) -> Request {
    let after = sequence.map(|sequence| Cursor { generation, sequence, hash });
    Request::Events { topic, after, wait_ms: wait.0 }
}

/// The tally of a decision, or the whole of a proposal.
struct Voted;

impl JsonSchema for Voted {
    fn schema_name() -> std::borrow::Cow<'static, str> {
        "Voted".into()
    }
    fn json_schema(generator: &mut schemars::SchemaGenerator) -> schemars::Schema {
        let cases = [generator.subschema_for::<Tally>(), generator.subschema_for::<ProposalView>()];
        schemars::json_schema!({"oneOf": cases})
    }
}

/// The most items in the page. The default is 100.
#[derive(Deserialize, JsonSchema)]
pub(super) struct Limit(#[schemars(range(min = 1, max = MAX_PAGE))] pub u32);

impl Default for Limit {
    fn default() -> Self {
        Self(100)
    }
}

/// Names of committees, with commas between them.
#[derive(Deserialize, JsonSchema)]
#[serde(try_from = "String")]
struct Names(Vec<Name>);

impl TryFrom<String> for Names {
    type Error = NameError;
    fn try_from(text: String) -> Result<Self, NameError> {
        text.split(',').map(str::parse).collect::<Result<_, _>>().map(Self)
    }
}

/// Ids, with commas between them.
#[derive(Deserialize, JsonSchema)]
#[serde(try_from = "String")]
struct Ids(Vec<Id>);

impl TryFrom<String> for Ids {
    type Error = <Id as std::str::FromStr>::Err;
    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.split(',').map(str::parse).collect::<Result<_, _>>().map(Self)
    }
}

/// How long to wait for a change. The default is not to wait.
#[derive(Default, Deserialize, JsonSchema)]
struct WaitMs(#[schemars(range(max = MAX_WAIT_MS))] u32);

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct ProposalsPage {
    /// Only proposals whose old or new epoch holds this key.
    pub key: Option<PublicKey>,
    /// Only proposals that wait, are recoveries, or have a veto.
    #[serde(default)]
    pub alarming: bool,
    pub after: Option<Id>,
    #[serde(default)]
    pub limit: Limit,
}

macro_rules! parameters {
    ($($name:ident $fields:tt)*) => {$(
        #[derive(Deserialize, JsonSchema)]
        #[serde(deny_unknown_fields)]
        struct $name $fields
    )*};
}

parameters! {
    Nothing {}
    Named { committee: Name }
    Attest {
        /// Draw it at random for each request.
        nonce: Nonce,
        /// From 1 to 200.
        committees: Names,
        /// Up to 64, if there is only one committee.
        decisions: Option<Ids>,
    }
    ListingPage {
        committee: Name,
        /// The signed list has only the decisions whose opening is dated at this time or later.
        #[serde(default)] from_ms: Millis,
        /// It has only those whose opening is dated before this time.
        until_ms: Option<Millis>,
        after: Option<Id>,
        #[serde(default)] limit: Limit,
    }
    RosterPage {
        /// With this or `orders`, the reply is a page: what follows so many links of `fleet`.
        links: Option<u32>,
        /// And what follows so many orders. Only the last page has `receipts`.
        orders: Option<u32>,
    }
    Decision {
        committee: Name,
        id: Id,
        /// That of the item's terms. It tells an item that has not come from one that was lost.
        generation_id: Option<GenerationId>,
        /// Also say when each vote was logged, under the receipt.
        #[serde(default)] times: bool,
    }
    Referenced { committee: Name, reference: Reference }
    Item {
        committee: Name,
        id: Id,
        #[serde(default)] wait_ms: WaitMs,
        /// That of the item's terms. It tells an item that has not come from one that was lost.
        generation_id: Option<GenerationId>,
    }
    CommitteesPage {
        /// Only committees whose live epoch holds this key.
        key: Option<PublicKey>,
        after: Option<Name>,
        #[serde(default)] limit: Limit,
    }
    ChainPage {
        committee: Name,
        /// The default is the genesis.
        from: Option<NonZeroU64>,
        /// Also say when each epoch was activated, under a receipt.
        #[serde(default)] times: bool,
        #[serde(default)] limit: Limit,
    }
    ItemsPage { committee: Name, after: Option<Id>, #[serde(default)] limit: Limit }
    OwnProposalsPage {
        committee: Name,
        /// Only proposals that wait, are recoveries, or have a veto.
        #[serde(default)] alarming: bool,
        after: Option<Id>,
        #[serde(default)] limit: Limit,
    }
    InboxProposalsPage {
        key: PublicKey,
        shard: ShardId,
        /// Only proposals that wait, are recoveries, or have a veto.
        #[serde(default)] alarming: bool,
        after: Option<Id>,
        #[serde(default)] limit: Limit,
    }
    InboxPage { key: PublicKey, shard: ShardId, after: Option<Id>, #[serde(default)] limit: Limit }
    FeedPage {
        /// With `committee`, this is only given back in the reply.
        shard: ShardId,
        committee: Option<Name>,
        /// Only committees whose names start with this.
        prefix: Option<Name>,
        #[serde(default)] proofs: bool,
        /// Each proof also says when its votes were logged.
        #[serde(default)] times: bool,
        /// It has no effect: a decision that has a reference comes like any other.
        #[serde(default, rename = "references")] _references: bool,
        /// If absent, it starts with the oldest that is kept, or with `from_now` after the newest.
        after: Option<Bookmark>,
        #[serde(default)] from_now: bool,
        /// With `after`, any replica may answer from what it has, so `newest` may be behind.
        #[serde(default)] may_lag: bool,
        /// With one, the node signs the page.
        nonce: Option<Nonce>,
        /// With `nonce` and `committee`: an approval whose certificate the reader did not get.
        missed: Option<Id>,
        #[serde(default)] wait_ms: WaitMs,
    }
    Place { committee: Name, bookmark: Box<Bookmark> }
    InboxPlace { key: PublicKey, shard: ShardId, bookmark: Box<Bookmark> }
    Watch {
        committee: Name,
        #[serde(default)] generation: Generation,
        /// With `generation`, the cursor. If absent: no events, and the present cursor.
        sequence: Option<u64>,
        /// The cursor's, if it has one.
        #[serde(default)] hash: u32,
        #[serde(default)] wait_ms: WaitMs,
    }
    InboxWatch {
        key: PublicKey,
        shard: ShardId,
        #[serde(default)] generation: Generation,
        /// With `generation`, the cursor. If absent: no events, and the present cursor.
        sequence: Option<u64>,
        /// The cursor's, if it has one.
        #[serde(default)] hash: u32,
        #[serde(default)] wait_ms: WaitMs,
    }
}

impl Item {
    fn request(self, subject: Subject) -> Request {
        let Self { committee, id, wait_ms: WaitMs(wait_ms), generation_id } = self;
        Request::Item { committee, subject, id, wait_ms, generation_id }
    }
}
