//! Every message of the protocol, by its fields.

use super::{Malformed, Wire};
use crate::pb;
use quorate_crypto::Hash;
use quorate_protocol::attestation::{
    Attestation, AttestedCommittee, AttestedDecision, AttestedDecisions,
};
use quorate_protocol::dating::{DateOffset, Dating};
use quorate_protocol::fleet::{
    Charter, Node, Order, Regions, RosterHistory, RosterReceipt, RoundTrip, ShelfTerms,
    SignedOrder, ZoneView,
};
use quorate_protocol::listing::{ListedDecision, ListedPage, Listing, ListingScope};
use quorate_protocol::proof::{Certificate, Chain, TimeReceipt};
use quorate_protocol::reply::*;
use quorate_protocol::stream::*;
use quorate_protocol::*;

/// Converts one field, naming it if it is malformed.
macro_rules! field {
    ($name:ident) => {
        Wire::from_wire($name).map_err(|why| why.within(stringify!($name)))?
    };
}

/// Lets a message be a required field, or a boxed case, of another.
macro_rules! nested {
    ($type:ty, $wire:ident) => {
        impl Wire<Option<pb::$wire>> for $type {
            #[inline]
            fn to_wire(&self) -> Option<pb::$wire> {
                Some(self.to_wire())
            }
            #[inline]
            fn from_wire(wire: Option<pb::$wire>) -> Result<Self, Malformed> {
                Self::from_wire(wire.ok_or_else(|| Malformed::new("it is missing"))?)
            }
        }
        impl Wire<Box<pb::$wire>> for $type {
            fn to_wire(&self) -> Box<pb::$wire> {
                Box::new(self.to_wire())
            }
            fn from_wire(wire: Box<pb::$wire>) -> Result<Self, Malformed> {
                Self::from_wire(*wire)
            }
        }
    };
}

macro_rules! structs {
    ($($type:ident { $($field:ident),* })*) => {$(
        impl Wire<pb::$type> for $type {
            #[inline]
            fn to_wire(&self) -> pb::$type {
                pb::$type { $($field: self.$field.to_wire()),* }
            }
            #[inline]
            fn from_wire(pb::$type { $($field),* }: pb::$type) -> Result<Self, Malformed> {
                Ok(Self { $($field: field!($field)),* })
            }
        }
        nested!($type, $type);
    )*};
}

/// An enum as a message with one `oneof kind`. Cases before the `;` wrap a value; each after it
/// has a nested message of its own name. Those after `not` are never sent over the API.
macro_rules! oneofs {
    ($($type:ident in $module:ident {
        $($wrapper:ident),*; $($case:ident { $($field:ident),* })* $(, not $inside:ident)*
    })*) => {$(
        impl Wire<pb::$type> for $type {
            #[inline]
            fn to_wire(&self) -> pb::$type {
                use pb::$module::Kind;
                let kind = match self {
                    $(Self::$wrapper(value) => Kind::$wrapper(value.to_wire()),)*
                    $(Self::$case { $($field),* } => {
                        Kind::$case(pb::$module::$case { $($field: $field.to_wire()),* })
                    })*
                    $(Self::$inside { .. } => return pb::$type { kind: None },)*
                };
                pb::$type { kind: Some(kind) }
            }
            #[inline]
            fn from_wire(wire: pb::$type) -> Result<Self, Malformed> {
                use pb::$module::Kind;
                let unknown = concat!("the ", stringify!($module), " is of no known kind");
                Ok(match wire.kind.ok_or_else(|| Malformed::new(unknown))? {
                    $(Kind::$wrapper(value) => Self::$wrapper(Wire::from_wire(value)?),)*
                    $(Kind::$case(pb::$module::$case { $($field),* }) => {
                        Self::$case { $($field: field!($field)),* }
                    })*
                })
            }
        }
        nested!($type, $type);
    )*};
}

/// A value of a newer release is read as the one after `else`, if there is one. One in `{}` after that
/// is never sent.
macro_rules! enumerations {
    ($($type:ident { $($case:ident),* } $(, else $newer:ident { $($unsent:ident)? })?)*) => {$(
        impl Wire<i32> for $type {
            #[inline]
            fn to_wire(&self) -> i32 {
                match self {
                    $(Self::$case => pb::$type::$case.into(),)*
                    $($(Self::$unsent => pb::$type::Unspecified.into(),)?)?
                }
            }
            #[inline]
            fn from_wire(wire: i32) -> Result<Self, Malformed> {
                match pb::$type::try_from(wire) {
                    $(Ok(pb::$type::$case) => Ok(Self::$case),)*
                    Ok(pb::$type::Unspecified) => Err(Malformed::new("it is missing")),
                    Err(why) => None$(.or(Some(Self::$newer)))?.ok_or_else(|| Malformed::new(why)),
                }
            }
        }
    )*};
}

type SignedOpen = Signed<Open>;
type SignedProposal = Signed<Proposal>;

enumerations! {
    Subject { Decision, Proposal }
    Choice { Approve, Reject, Withdraw, Veto }
    Outcome { Open, Approved, Rejected, Withdrawn, Expired, Executed, Stale, Interrupted, Vetoed, Barred },
        else Unrecognized { Unrecognized }
    AlarmCause { Recovery, Waiting, Veto, Interrupted }
    GenerationCause { Origin, Founding, Restart, TimeSetBack, Salvage, Rebuild, Wipe, Restore }
    GapCause { Retention, Loss, Restart }, else Loss {}
    Clearance { Clear, Frozen, Revoked }, else Frozen {}
    Revocation { Unfinished, Unknown, Lost }, else Unfinished {}
}

structs! {
    Cursor { generation, sequence, hash }
    Vote { committee, subject, id, epoch_hash, choice, voter, signature }
    Terms { generation, generation_id, nonce, submit_by_ms, deadline_ms }
    Open { committee, genesis, opener, terms, payload, reference, rule }
    SignedOpen { body, signature }
    Proposal { next, proposer, terms }
    SignedProposal { body, signature }
    Endorsement { key, signature }
    Member { name, key, weight, may_open }
    Config {
        members, threshold, rotation_threshold, max_life_ms, frozen, safeguards, revoked,
        stop_threshold, reported, pardon, rules, policy, stoppers
    }
    Rule { name, clauses }
    Clause { need, members, except_opener }
    Approved { proposal, approvals }
    Report { committee, genesis, since, pardon, stolen, reporter, signature }
    Reported { key, by }
    Pardon { epoch, keys, nonce }
    Reports { epoch, stop_threshold, keys }
    ReportedKey { key, weight, by, implied_by }
    Safeguards { rotation_delay_ms, veto_threshold, recovery }
    RecoveryQuorum { guardians, threshold, delay_ms }
    Guardian { name, key }
    Wait { approved_ms, vetoes }
    Node { id, key, peer_address, client_address, zone }
    SignedOrder { order, epoch_hash, deadline_ms, approvals, restore }
    Charter { nonce, shards, replicas, limits, fleet, nodes, retention_ms, leading_zones }
    RosterHistory { charter, fleet, orders, receipts }
    RosterReceipt { version, receipt }
    Tally { epoch, outcome, approvals, rejections, threshold, clearance }
    JointTally { old_weight, old_needed, new_weight, new_needed, consents_missing }
    Opened { epoch_hash, tally, id }
    CommitteeView { epoch, generation, generation_id, revocation }
    Attestation { fleet, nonce, roster_version, committees, receipt, decisions }
    AttestedDecisions { now_ms, each, reported }
    AttestedDecision { id, epoch_hash, opened_ms, outcome, approvals, rejections, withdrawal }
    AttestedCommittee { committee, genesis, epoch, hash, generation, generation_id, hold }
    ListingScope { committee, from_ms, until_ms, after }
    Listing { scope, next, now_ms, gaps, decisions, receipt }
    ListedDecision { id, opened_ms, epoch, outcome }
    ListedPage { items, listing }
    Cast { voter, key, choice }
    DecisionView {
        committee, id, epoch_hash, tally, opener, opened_ms, deadline_ms, votes, reference, rule
    }
    ProposalView { id, proposal, outcome, tally, votes, lock }
    LockView { recovery, delay_ms, approved_ms, veto_weight, veto_needed }
    Chain { links, receipt, live, time_receipts, births }
    Birth { parent, cause, salt }
    TimeReceipt { first, last, receipt }
    Certificate { open, epoch, opened_ms, outcome, approvals, rejections, withdrawal, receipt, voted_ms }
    Items { decisions, proposals, next, cursor, gaps, dating }
    Dating { now_ms, uptime_ms, offsets, trusted_until_ms }
    DateOffset { uptime_ms, offset_ms }
    Gap { from_ms, until_ms, cause }
    Event { cursor, committee, epoch, epoch_hash, change, alarm }
    Alarm { cause, lock }
    Events { events, alarms, cursor, time_ms, scope, bookmark }
    Located { gap, from_ms, generations, shared_ms }
    Committees { epochs, next, unreachable }
    ShelfTerms { stores, key_hash, window_ms, has_one_store }
    Limits {
        max_life_ms, open_per_member, proposals_per_member, decisions_per_shard, foundings_per_min,
        rotations_per_min
    }
    ShardView { lineage, log, lost, replicas }
    NetworkView {
        network, limits, retention_ms, replicas, roster_version, next_node, nodes, written_off,
        shards
    }
    ReplicaReport {
        shard, sure, leads, serving, term, applied, waiting_for, roster_version, moving,
        entries_to_copy
    }
    NodeReport {
        node, version, disk_low, witness_sure, lacks, damaged, replicas, near_limits, access,
        not_in_roster, stopping, prepared, bad_certificate, blank, branches, held_back, unreached,
        level, newest_level
    }
    Branch { shard, timeline, witnessed, rival, epochs }
    BranchEpoch { committee, number, hash }
    NearLimit { name, committee, whose, used, limit }
    PageSignature { roster_version, shards, cut_for, gone, receipt }
    Ending { number, committee, id, tally, opened_ms, proof }
    Proof { open, approvals, rejections, withdrawal, receipt, voted_ms }
    Invitation { id, open, epoch, epoch_hash, opened_ms }
    OlderRoster { version, nodes }
    FleetView {
        network, reports, down, order_epoch, older_rosters, drained, on_hold, unvouched, excused,
        regions
    }
    Regions { leading_zones, advised_zones, zones }
    ZoneView { name, nodes, leads, round_trips }
    RoundTrip { to, ms }
}

impl Wire<pb::Outcomes> for Outcomes {
    fn to_wire(&self) -> pb::Outcomes {
        let Self { shard, gap, ref endings, bookmark, newest, ref withheld, other_gap, .. } = *self;
        pb::Outcomes {
            shard,
            gap: gap.to_wire(),
            endings: endings.to_wire(),
            bookmark: bookmark.to_wire(),
            newest,
            withheld: withheld.to_wire(),
            other_gap: other_gap.to_wire(),
            signature: self.signature.as_deref().map(Wire::to_wire),
        }
    }
    fn from_wire(wire: pb::Outcomes) -> Result<Self, Malformed> {
        let pb::Outcomes { shard, gap, endings, bookmark, newest, withheld, other_gap, signature } =
            wire;
        let signature = signature.map(PageSignature::from_wire).transpose()?.map(Box::new);
        let (withheld, other_gap) = (field!(withheld), field!(other_gap));
        let (gap, endings, bookmark) = (field!(gap), field!(endings), field!(bookmark));
        Ok(Self { shard, gap, endings, bookmark, newest, withheld, other_gap, signature })
    }
}
nested!(Outcomes, Outcomes);

impl Wire<pb::FeedQuery> for FeedQuery {
    fn to_wire(&self) -> pb::FeedQuery {
        pb::FeedQuery {
            shard: self.shard,
            selection: self.selection.to_wire(),
            after: self.after.to_wire(),
            from_now: self.from_now,
            wait_ms: self.wait_ms,
            may_lag: self.may_lag,
            nonce: self.nonce.to_wire(),
            missed: self.missed.to_wire(),
        }
    }
    fn from_wire(wire: pb::FeedQuery) -> Result<Self, Malformed> {
        let pb::FeedQuery { shard, selection, after, from_now, wait_ms, may_lag, nonce, missed } =
            wire;
        let (selection, after) = (field!(selection), field!(after));
        let (nonce, missed, cut_for) = (field!(nonce), field!(missed), None);
        Ok(Self { shard, selection, after, from_now, wait_ms, may_lag, nonce, missed, cut_for })
    }
}
nested!(FeedQuery, FeedQuery);

oneofs! {
    Request in request {
        Vote, Open, Propose, Found, Order, Prove, Outcomes, Report, Enact;
        Reports { committee }
        Founding { committee }
        Committee { committee }
        Chain { committee, from, limit, times }
        Item { committee, subject, id, wait_ms, generation_id }
        Certificate { committee, id, generation_id, times }
        Referenced { committee, reference }
        Pending { topic, after, limit }
        History { committee, after, limit }
        Proposals { shard, committee, key, alarming, after, limit }
        Events { topic, after, wait_ms }
        Locate { topic, bookmark }
        Committees { key, after, limit }
        Attest { nonce, committees, decisions }
        Listing { scope, limit }
        Network {}
        Fleet {}
        Roster { paged, links, orders },
        not Notices, not Progress
    }
    Topic in topic {
        Committee;
        Inbox { key, shard }
    }
    Link in link {;
        Genesis { epoch, founders, activated_ms }
        Rotation { proposal, approvals, wait, activated_ms }
        Stop { epoch, reports, activated_ms }
    }
    Order in order {;
        ChangeRoster { from_version, put, remove }
        WriteOff { nodes }
        Rebuild { shard, lineage, replicas }
        SetRetention { from_version, retention_ms }
        SetLimits { from_version, limits }
        SetShelf { from_version, shelf }
        SetLeadingZones { from_version, zones }
        CloseProving {}
        Resume { shard, lineage, replicas, log }
        Revive { nodes, replaces }
        AllowFatalZone { from_version, change }
        Drain { nodes, made_ms, until_ms }
        RaiseLevel { level }
        WriteOffByKey { nodes, keys },
        not Intent
    }
    Reply in reply {
        Voted, Opened, Committee, Decision, Proposal, Chain, Certificate, Items, Events, Committees,
        Network, Fleet, Roster, Outcomes, Located, Reports, Attestation, Listing;
        Ordered { roster_version }
        Founding { generation_id }
        HeldCertificate { certificate, clearance },
        not Notices, not Progress, not InHold
    }
    Notice in notice {
        Epoch, Decision, Proposal;
        CaughtUp {}
        Missed { shard }
        Lost { committee, id },
        not Unrecognized
    }
    Change in change {;
        EpochActivated {}
        Reported { stolen, reporter }
        Item { subject, id, outcome },
        not Unrecognized
    }
    Refusal in refusal {;
        Invalid { reason }
        BadSignature {}
        NoSuchCommittee {}
        NoSuchItem {}
        NameTaken { genesis }
        Stale { named, live }
        WrongParent { live }
        WrongEpoch { epoch }
        WrongGeneration { current }
        NotAnOpener { epoch }
        NotAVoter { epoch }
        NotTheAuthor {}
        AlreadyVoted { choice }
        DecisionEnded { tally }
        ProposalEnded { outcome }
        Interrupted {}
        Frozen { epoch }
        TooLate { now_ms }
        TooFarAhead { field, latest_ms }
        LimitReached { name, limit, whose }
        CursorExpired {}
        PastRetention {}
        OrderRefused { reason }
        Unauthenticated { reason }
        AlreadyApproved {}
        Forbidden { reason }
        OnHold { reason }
        Reported { keys }
        WrongRule { epoch, rules }
        ReferenceTaken { id },
        not Unrecognized
    }
    Unknown in unknown {;
        Busy {}
        DiskFull { node }
        NoLeader { shard }
        WaitingForReplicas { shard, nodes }
        WaitingForWitnesses { shard }
        TimedOut {}
        Disconnected { reason }
        Unsettled { reason }
        NotAdmitted { try_another_node }
        WaitingForClocks { ahead, behind, unheard }
    }
}

impl Wire<pb::Epoch> for Epoch {
    fn to_wire(&self) -> pb::Epoch {
        let genesis = if self.number() == 1 { Hash::ZERO } else { self.genesis() };
        pb::Epoch {
            network: self.network().to_wire(),
            committee: self.committee().to_wire(),
            genesis: genesis.to_wire(),
            number: self.number(),
            parent: self.parent().to_wire(),
            config: self.config().to_wire(),
            hash: Some(self.hash().to_wire()),
        }
    }

    fn from_wire(wire: pb::Epoch) -> Result<Self, Malformed> {
        let pb::Epoch { network, committee, genesis, number, parent, config, hash } = wire;
        let (network, genesis, parent) = (field!(network), field!(genesis), field!(parent));
        let epoch = Self::new(network, field!(committee), genesis, number, parent, field!(config))
            .map_err(Malformed::new)?;
        let is_whole = hash.is_none_or(|stated| stated[..] == epoch.hash().0);
        is_whole
            .then_some(epoch)
            .ok_or_else(|| Malformed::new("what is read of it has another hash"))
    }
}
nested!(Epoch, Epoch);

impl Wire<pb::Selection> for Selection {
    fn to_wire(&self) -> pb::Selection {
        let (committee, prefix) = (self.committee.to_wire(), self.prefix.to_wire());
        pb::Selection {
            committee,
            prefix,
            proofs: self.proofs,
            times: self.times,
            references: true,
        }
    }

    fn from_wire(wire: pb::Selection) -> Result<Self, Malformed> {
        let pb::Selection { committee, prefix, proofs, times, references: _ } = wire;
        Ok(Self { committee: field!(committee), prefix: field!(prefix), proofs, times })
    }
}
nested!(Selection, Selection);

/// The tag is left at zero.
impl Wire<pb::Response> for Response {
    #[inline]
    fn to_wire(&self) -> pb::Response {
        use pb::response::Answer;
        let answer = match &self.answer {
            Ok(reply) => Answer::Reply(reply.to_wire()),
            Err(Failure::Refused(refusal)) => Answer::Refused(refusal.to_wire()),
            Err(Failure::Unknown(unknown)) => Answer::Unknown(unknown.to_wire()),
        };
        pb::Response { tag: 0, served_by: self.served_by, answer: Some(answer) }
    }

    #[inline]
    fn from_wire(wire: pb::Response) -> Result<Self, Malformed> {
        use pb::response::Answer;
        let answer = match wire.answer.ok_or_else(|| Malformed::new("it holds no answer"))? {
            Answer::Reply(reply) => Ok(field!(reply)),
            Answer::Refused(refused) => Err(Failure::Refused(field!(refused))),
            Answer::Unknown(unknown) => Err(Failure::Unknown(field!(unknown))),
        };
        Ok(Self { answer, served_by: wire.served_by })
    }
}
