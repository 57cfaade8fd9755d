//! Everything that the service can answer.

mod branch;
mod committee;

pub use branch::{Branch, BranchEpoch};
pub use committee::{CommitteeView, Revocation};

use crate::dating::Dating;
use crate::fleet::{Node, RosterHistory};
use crate::majority::is_majority;
use crate::proof::{Certificate, Chain};
use crate::stream::{Bookmark, Located, Notices, Outcomes};
use crate::{
    Alarm, Choice, Clearance, Cursor, Epoch, EpochNumber, Failure, Id, JointTally, Limits, Millis,
    Name, NodeId, Proposal, Reference, ShardId, Signed, Subject, Weight,
};
use quorate_crypto::{Hash, PublicKey};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::{fmt, sync::Arc};

/// Done, refused or unknown.
pub type Answer = Result<Reply, Failure>;

/// An answer and the node that gave it, from which a client learns who leads a shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    /// Done, refused or unknown.
    pub answer: Answer,
    /// For a write, the shard's leader.
    pub served_by: NodeId,
}

/// What a request that is done gives back. [`Request`](crate::Request) says which gets which.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each holds the type of that name")]
pub enum Reply {
    /// The vote is counted, now or by an earlier try.
    Voted(Tally),
    Opened(Opened),
    Committee(CommitteeView),
    Decision(Box<DecisionView>),
    Proposal(Box<ProposalView>),
    Chain(Box<Chain>),
    Certificate(Box<Certificate>),
    Items(Box<Items>),
    Events(Box<Events>),
    Committees(Box<Committees>),
    Network(Box<NetworkView>),
    Fleet(Box<FleetView>),
    Ordered {
        roster_version: u64,
    },
    Roster(Box<RosterHistory>),
    Outcomes(Box<Outcomes>),
    Notices(Box<Notices>),
    /// In place of `Certificate`, for an approval that is [fenced](Clearance::is_fenced).
    HeldCertificate {
        certificate: Box<Certificate>,
        clearance: Clearance,
    },
    Progress(Progress),
    Located(Box<Located>),
    Reports(Box<crate::Reports>),
    /// The shard's present generation. If the name is taken, it is the one that that genesis names, if any,
    /// so that whoever founds the same committee again signs the same bytes.
    Founding {
        generation_id: Option<crate::GenerationId>,
    },
    Attestation(Box<crate::attestation::Attestation>),
    Listing(Box<crate::listing::ListedPage>),
    /// From level 8, in place of an approval's certificate while a [`Revocation`] holds it. The node where the
    /// request entered refuses a client that may not understand holds, and gives any other the [usual form](Self::usual).
    InHold {
        certificate: Box<Certificate>,
        fenced_as: Option<Clearance>,
    },
}

impl Reply {
    /// The reply that gives a certificate, with its clearance if it is [fenced](Clearance::is_fenced).
    pub fn of_certificate(certificate: Box<Certificate>, fenced_as: Option<Clearance>) -> Self {
        match fenced_as {
            Some(clearance) => Self::HeldCertificate { certificate, clearance },
            None => Self::Certificate(certificate),
        }
    }

    /// As a client that understands holds is given it.
    pub fn usual(self) -> Self {
        match self {
            Self::InHold { certificate, fenced_as } => Self::of_certificate(certificate, fenced_as),
            other => other,
        }
    }
}

/// How far a shard's log has come. A copy that has come as far holds all that was acknowledged by then.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Progress {
    /// Counts rebuilds.
    pub lineage: u32,
    /// That of the last entry applied.
    pub term: u64,
    /// That entry.
    pub index: u64,
}

/// Where a decision or proposal stands. Every value but `Open` is final.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// It has not ended.
    Open = 0,
    /// Decisions only.
    Approved = 1,
    /// Rejections have put approval out of reach.
    Rejected = 2,
    /// Its opener or proposer withdrew it.
    Withdrawn = 3,
    /// Its deadline passed.
    Expired = 4,
    /// Proposals only.
    Executed = 5,
    /// Proposals only: a rival executed first.
    Stale = 6,
    /// Most of the shard restarted while it was open, and it has since expired or been withdrawn.
    /// A lost part of the log may have ended it otherwise, so the service claims neither. A
    /// proposal that has to wait ends so at the restart, since that part may have held vetoes.
    Interrupted = 7,
    /// Proposals only.
    Vetoed = 8,
    /// A thaw or a pardon: a key that it neither revokes nor pardons was reported while it was open.
    /// A change of policy: it would have made a waiting revocation stale.
    Barred = 9,
    /// Made by a client: it has ended in a way that only a newer release knows.
    #[schemars(skip)]
    Unrecognized = 10,
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

/// A decision's count, in weights of the epoch that it captured.
///
/// Under a rule each vote weighs 1, an approval beyond the need of its clause is left out, and the
/// threshold is the sum of the needs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Tally {
    /// The number of the epoch that it captured.
    pub epoch: EpochNumber,
    /// Where it stands.
    pub outcome: Outcome,
    /// The weight for it.
    pub approvals: Weight,
    /// The weight against it.
    pub rejections: Weight,
    /// The weight that approves it.
    pub threshold: Weight,
    /// Every approval has one, as of this reply, except in a page of the feed that may lag. It is unsigned,
    /// so pay only on an attestation.
    #[serde(default)]
    pub clearance: Option<Clearance>,
}

impl Tally {
    /// Whether it is approved, and was not held when the reply was made.
    pub fn may_act(&self) -> bool {
        self.clearance == Some(Clearance::Clear)
    }
}

/// The reply to an open.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self")]
#[schemars(rename = "Opened")]
pub struct Opened {
    /// The captured epoch, which votes must name.
    pub epoch_hash: Hash,
    /// The present count. A retry may find votes in it.
    pub tally: Tally,
    /// Present if the open has a reference: the decision that all this is about. It is not the
    /// request's own id if the reference was taken by the same payload.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<Box<Id>>,
}
crate::stored::in_json_or_as_fields!(Opened { epoch_hash, tally, id });

/// A vote that was counted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Cast {
    /// The voter's name, in the epoch that judges the item.
    pub voter: Name,
    /// The voter's key.
    pub key: PublicKey,
    /// How it voted.
    pub choice: Choice,
}

/// A decision without its payload and signatures, which its certificate holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self")]
#[schemars(rename = "DecisionView")]
pub struct DecisionView {
    /// The committee's name.
    pub committee: Name,
    /// The hash of its request, with its stamp.
    pub id: Id,
    /// The captured epoch, which votes must name.
    pub epoch_hash: Hash,
    /// Its count and its outcome.
    pub tally: Tally,
    /// The opener's name, in the captured epoch.
    pub opener: Name,
    /// When it opened, by the shard's time.
    pub opened_ms: Millis,
    /// When it expires, if it is still open.
    pub deadline_ms: Millis,
    /// Every vote that counts.
    pub votes: Vec<Cast>,
    /// The opener's own id for it, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<Reference>,
    /// The rule that judges it, if the captured epoch has rules.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rule: Option<Name>,
}
crate::stored::in_json_or_as_fields!(DecisionView {
    committee,
    id,
    epoch_hash,
    tally,
    opener,
    opened_ms,
    deadline_ms,
    votes,
    reference,
    rule
});

/// A proposal, and where it stands.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ProposalView {
    /// The hash of its request, with its stamp.
    pub id: Id,
    /// The request, with the whole next epoch.
    pub proposal: Signed<Proposal>,
    /// Where it stands.
    pub outcome: Outcome,
    /// How far each condition of its approval is met.
    pub tally: JointTally,
    /// Every vote that counts, vetoes included.
    pub votes: Vec<Cast>,
    /// Present if it has to wait once it is approved. It stays `open` while it waits.
    pub lock: Option<LockView>,
}

impl ProposalView {
    /// Whether it is approved, and only its delay is left.
    pub fn is_waiting(&self) -> bool {
        self.executes_ms().is_some()
    }

    /// The earliest time at which it executes, while it waits.
    pub fn executes_ms(&self) -> Option<Millis> {
        let lock = self.lock.filter(|_| self.outcome == Outcome::Open)?;
        Some(lock.approved_ms?.saturating_add(lock.delay_ms))
    }
}

/// The wait of a rotation under a time lock, or of a recovery.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LockView {
    /// Whether a guardian proposed it.
    pub recovery: bool,
    /// How long it waits, once it is approved.
    pub delay_ms: Millis,
    /// When the wait began. It executes no earlier than `delay_ms` after, and no longer expires.
    pub approved_ms: Option<Millis>,
    /// The weight that has vetoed it.
    pub veto_weight: Weight,
    /// The weight that stops it.
    pub veto_needed: Weight,
}

/// One page, in the order of [`Id::stamp`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Items {
    /// The page's decisions.
    pub decisions: Vec<DecisionView>,
    /// The page's proposals.
    pub proposals: Vec<ProposalView>,
    /// Pass this as `after` for the next page. Absent on the last.
    pub next: Option<Id>,
    /// A watch from the first page's cursor misses nothing that the list lacks.
    pub cursor: Cursor,
    /// In a history: when items may have opened that it lacks.
    pub gaps: Vec<Gap>,
    /// In a history: how its dates relate to the true time.
    pub dating: Option<Dating>,
}

impl Items {
    /// Allows for a shard whose clocks are slow now. `now_ms` is the reader's time once it has the page.
    pub fn received_at(mut self, now_ms: Millis) -> Self {
        // Less may be the page's journey.
        let is_slow = |it: &&mut Dating| now_ms.saturating_sub(it.now_ms) > Dating::SLACK_MS / 2;
        if let Some(dating) = self.dating.as_mut().filter(is_slow) {
            let slow_ms = now_ms - std::mem::replace(&mut dating.now_ms, now_ms);
            for gap in &mut self.gaps {
                gap.until_ms = gap.until_ms.saturating_add(slow_ms).min(Gap::END_UNKNOWN_MS);
            }
        }
        self
    }
}

/// Items that opened from `from_ms` to `until_ms`, both included, may be missing.
///
/// A loss and the retention run from 0 to a true time, which may move later from one read to the next.
/// A restart begins at the shard's date, and its end may move likewise.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Gap {
    /// Its start.
    pub from_ms: Millis,
    /// Its end.
    pub until_ms: Millis,
    /// Why they may be missing.
    pub cause: GapCause,
}

impl Gap {
    /// The end of a gap that has not ended yet: the start of the year 9999.
    pub const END_UNKNOWN_MS: Millis = 253_370_764_800_000;
}

/// Why a history or a feed may be incomplete.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum GapCause {
    /// They are older than the network's retention.
    Retention,
    /// The shard is known to have lost data.
    Loss,
    /// Most of the shard restarted. Nothing is missing unless most of its disks were rolled back,
    /// which it cannot tell.
    Restart,
}

/// Something that happened to a committee.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Event {
    /// Resume from here, to get what follows it.
    pub cursor: Cursor,
    /// The committee's name.
    pub committee: Name,
    /// The epoch that became live, that the decision captured, that the proposal names, or that took the report.
    pub epoch: EpochNumber,
    /// That epoch's hash.
    pub epoch_hash: Hash,
    /// What happened.
    pub change: Change,
    /// Present if this is not the opening of the proposal in `change`, but an alarm about it.
    pub alarm: Option<Alarm>,
}

/// What an event tells.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variant explains its fields")]
pub enum Change {
    /// The committee was founded, or rotated.
    EpochActivated,
    /// A decision or proposal opened (its outcome is `Open`) or ended.
    Item { subject: Subject, id: Id, outcome: Outcome },
    /// A signed report has been taken. A watch that loses its cursor must read the reports that stand.
    Reported { stolen: PublicKey, reporter: PublicKey },
    /// Made by a client, for an event or an alarm that only a newer release knows.
    #[schemars(skip)]
    Unrecognized,
}

/// One page of a watch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Events {
    /// In the order of the shard's log.
    pub events: Vec<Event>,
    /// The events that have an `alarm`. Their cursors say where they belong among the others. They are
    /// listed apart so that a reader which does not know them sees each proposal open only once.
    pub alarms: Vec<Event>,
    /// Resume from here. It moves on even when no event matched.
    pub cursor: Cursor,
    /// The shard's time. Unless the page is full, whatever opens after `cursor` opens no earlier.
    pub time_ms: Millis,
    /// A fingerprint of the scope that it was cut down to, or 0. If that changes, a cursor passes over events.
    pub scope: u32,
    /// The shard's place at `time_ms`. Once the cursor has expired, `Locate` says what followed this.
    pub bookmark: Bookmark,
}

impl Events {
    /// Whether a cursor from before this page is of another generation, which may have had the same number.
    pub fn is_past(&self, earlier: Cursor) -> bool {
        let origin = Cursor::origin(self.cursor.generation, self.bookmark.trail.tag);
        let tells_apart =
            origin.sequence != 0 && origin <= self.cursor && earlier != Cursor::FOUNDING;
        earlier.generation != origin.generation
            || tells_apart && !(origin..=self.cursor).contains(&earlier)
    }
}

/// One page of live epochs, by name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Committees {
    /// The live epoch of each.
    pub epochs: Vec<Arc<Epoch>>,
    /// Pass this as `after` for the next page. Absent on the last.
    pub next: Option<Name>,
    /// Shards whose committees may be missing from this page.
    pub unreachable: Vec<ShardId>,
}

/// What a client needs to sign and route.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NetworkView {
    /// The network's id.
    pub network: Hash,
    /// Those that hold now.
    pub limits: Limits,
    /// How long ended items are kept. Absent if they are kept for ever.
    pub retention_ms: Option<Millis>,
    /// How many replicas a shard should have.
    pub replicas: u32,
    /// How many orders have changed the roster.
    pub roster_version: u64,
    /// The lowest number that a joining node may take.
    pub next_node: NodeId,
    /// The roster.
    pub nodes: Vec<Node>,
    /// Nodes that are declared gone for good.
    pub written_off: Vec<NodeId>,
    /// By shard number.
    pub shards: Vec<ShardView>,
}

/// Where a shard is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ShardView {
    /// Counts rebuilds.
    pub lineage: u32,
    /// The lineage in which its log began.
    #[serde(default)]
    pub log: u32,
    /// The answering node's last status proved that it needs a rebuild.
    pub lost: bool,
    /// The likeliest leader first.
    pub replicas: Vec<NodeId>,
}

/// The reports of every node that could be reached.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct FleetView {
    /// The view of the node that was asked.
    pub network: NetworkView,
    /// One for each node that answered. Removed nodes are asked while a shard needs them.
    pub reports: Vec<NodeReport>,
    /// Nodes of the roster that did not report.
    pub down: Vec<NodeId>,
    /// The epoch that a write-off or rebuild must name, provided that most nodes reported. It is
    /// given even while the fleet committee cannot be read, and is not a read of that committee.
    pub order_epoch: Option<Arc<Epoch>>,
    /// Those that still witness a shard. Each must keep a majority.
    #[serde(default)]
    pub older_rosters: Vec<OlderRoster>,
    /// Nodes that lead nothing for now, and whose replicas are not replaced.
    #[serde(default)]
    pub drained: Vec<NodeId>,
    /// The fleet was restored, and takes nothing new until its committee closes proving.
    #[serde(default)]
    pub on_hold: bool,
    /// Nodes whose receipts a client cannot verify with the fleet's first cluster file, since no node that it
    /// trusts has vouched for their keys.
    #[serde(default)]
    pub unvouched: Vec<NodeId>,
    /// Nodes that have long been down, and for which no shard would wait after a power cut.
    #[serde(default)]
    pub excused: Vec<NodeId>,
    /// How far apart its zones are, and which of them lead. A node of release 0.9.0 does not say.
    #[serde(default)]
    pub regions: Option<crate::fleet::Regions>,
}

/// The roster at an earlier version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct OlderRoster {
    /// That version.
    pub version: u64,
    /// Its nodes, removed ones included.
    pub nodes: Vec<NodeId>,
}

impl OlderRoster {
    /// Whether a write-off of `named`, after that of `gone`, would take its majority for good.
    pub fn would_end(&self, gone: &BTreeSet<NodeId>, named: &BTreeSet<NodeId>) -> bool {
        let standing = self.nodes.iter().filter(|node| !gone.contains(node));
        let are_most = |count: usize| is_majority(count, self.nodes.len());
        are_most(standing.clone().count())
            && !are_most(standing.filter(|node| !named.contains(node)).count())
    }
}

/// What one node says of itself.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NodeReport {
    /// Its number.
    pub node: NodeId,
    /// The release that it runs.
    pub version: String,
    /// It has less free space than its reserve.
    pub disk_low: bool,
    /// Whether its copy of every shard's ledger has caught up since it started, and can be written.
    pub witness_sure: bool,
    /// Shards placed on this node that it does not yet hold as a sure replica with its whole history.
    pub lacks: Vec<ShardId>,
    /// Damaged records that await repair.
    pub damaged: u32,
    /// One for each shard that it holds.
    pub replicas: Vec<ReplicaReport>,
    /// In the shards that it leads, the nearest first. Only the first few are given.
    #[serde(default)]
    pub near_limits: Vec<NearLimit>,
    /// The same on nodes that have the same tokens and credentials.
    #[serde(default)]
    pub access: u32,
    /// Its own roster does not list it under the key that it holds, so its receipts are worthless.
    #[serde(default)]
    pub not_in_roster: bool,
    /// It is handing over, before a planned stop.
    #[serde(default)]
    pub stopping: bool,
    /// How many of its contacts have yet to join the roster. After a power cut, shards wait for them.
    #[serde(default)]
    pub prepared: u32,
    /// Its TLS certificate has expired or is not valid yet, so clients refuse it.
    #[serde(default)]
    pub bad_certificate: bool,
    /// It has found its data directory empty, and has not caught up since.
    #[serde(default)]
    pub blank: bool,
    /// Its side of each shard in which disks from two timelines have met.
    #[serde(default)]
    pub branches: Vec<Branch>,
    /// What slows it down just now, each in a few words.
    #[serde(default)]
    pub held_back: Vec<String>,
    /// Some of the nodes that it has lately called in vain. They may be down, or cut off from it.
    #[serde(default)]
    pub unreached: Vec<NodeId>,
    /// The level at which it sends and stores.
    #[serde(default)]
    pub level: u32,
    /// The highest level that its release speaks.
    #[serde(default)]
    pub newest_level: u32,
}

impl NodeReport {
    /// Begins each note in [`Self::held_back`] that tells of lost history.
    pub const LOSS: &str = "lost history: ";

    /// Whether it notes lost history, or trouble with the shelf.
    pub fn has_history_at_risk(&self) -> bool {
        let starts = [Self::LOSS, crate::fleet::ShelfTerms::NOTE];
        self.held_back.iter().any(|note| starts.iter().any(|it| note.starts_with(it)))
    }
}

/// A committee, or a member of it, that has lately used four fifths or more of a limit.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NearLimit {
    /// The limit's name.
    pub name: String,
    /// The committee that is charged.
    pub committee: Name,
    /// The committee or member, in words.
    pub whose: String,
    /// How much it has used.
    pub used: u64,
    /// How much it may use.
    pub limit: u64,
}

/// What a node says of one of its replicas.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ReplicaReport {
    /// The shard's number.
    pub shard: ShardId,
    /// Whether this replica's votes and acknowledgements count.
    pub sure: bool,
    /// Whether it is the shard's leader.
    pub leads: bool,
    /// A leader serves once the fleet has witnessed its ballot.
    pub serving: bool,
    /// Its Raft term.
    pub term: u64,
    /// The last entry that it has applied.
    pub applied: u64,
    /// Replicas that a shard without a sure majority waits for, or that its leader does not hear.
    pub waiting_for: Vec<NodeId>,
    /// The version of the roster that witnesses this shard.
    pub roster_version: u64,
    /// On a leader: the shard is not yet on the nodes that the roster plans for it.
    pub moving: bool,
    /// About how many old log entries it has yet to copy. Until this is 0 it may vote, but is no copy
    /// of the shard's history.
    pub entries_to_copy: u64,
}
