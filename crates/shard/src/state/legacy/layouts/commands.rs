//! The commands of an entry since version 3. A new one goes last, and no older one ever changes.

use crate::state;
use quorate_crypto::Hash;
use quorate_protocol::ledger::Ballot;
use quorate_protocol::stored::{V2, layouts};
use quorate_protocol::{Id, Link, Name, Proposal, Signed, Vote, fleet};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

layouts! {
    version 3:
    state::Command => Command,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "state::Command")]
enum Command {
    Propose(#[serde(with = "V2")] Box<Signed<Proposal>>),
    VoteOnProposal(#[serde(with = "V2")] Box<Vote>),
    Found(#[serde(with = "V2")] Arc<Link>),
    Order(#[serde(with = "V2")] Arc<fleet::SignedOrder>),
    Adopt(#[serde(with = "V2")] Box<state::Adoption>),
    Witnessed {
        #[serde(with = "V2")]
        ballot: Ballot,
        length: u64,
    },
    WitnessBy {
        roster_version: u64,
    },
    Stage {
        #[serde(with = "V2")]
        ballot: Ballot,
        #[serde(with = "V2")]
        piece: Box<state::Salvaged>,
    },
    Mark {
        lease_ms: u64,
    },
    Age {
        lived_ms: u64,
        retention_ms: u64,
    },
    SetTimeBack,
    Tick,
    RosterReceipt(#[serde(with = "V2")] Box<fleet::RosterReceipt>),
    Restored {
        taken_ms: u64,
        until_ms: u64,
    },
    Prove(#[serde(with = "V2")] Arc<Link>),
    Served {
        span_ms: u64,
    },
    Limits(#[serde(with = "V2")] quorate_protocol::Limits),
    CloseProving,
    Founder(Box<(Name, Hash, Name)>),
    /// Since version 5.
    HistoryLost {
        through: u64,
    },
    Hold {
        closed_by_ms: Option<u64>,
    },
    /// Since version 6.
    Report(#[serde(with = "V2")] Box<quorate_protocol::Report>),
    Enact {
        #[serde(with = "V2")]
        approved: Box<quorate_protocol::Approved>,
        has_room: bool,
    },
    Implied(Box<(Name, Vec<(quorate_crypto::PublicKey, quorate_protocol::Suspect)>)>),
    StageReports {
        #[serde(with = "V2")]
        ballot: Ballot,
        piece: Vec<state::Witnessed>,
    },
    ProveByDescent(#[serde(with = "V2")] Arc<Link>, Vec<quorate_protocol::Birth>),
    /// Since version 7.
    Abandon(Vec<state::Slot>),
    Part(state::Parting),
    ProposeInPlace(#[serde(with = "V2")] Box<Signed<Proposal>>),
    Wiped,
    /// Since version 8.
    RecordHolds,
    RecordOutcomes,
    Searched(Box<state::Finding>),
    Shelved(Box<state::Shelved>),
    Excuse(state::Excuse),
    MaySeal,
    Activate {
        length: u64,
    },
    /// Since version 9.
    Lease {
        until_ms: u64,
    },
    Met(Box<[Id; 2]>),
}
