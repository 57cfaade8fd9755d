//! The last events, as a checkpoint holds them. Each `u32` is a place in `epochs`.

use quorate_protocol::reply::{LockView, Outcome};
use quorate_protocol::stored::V1;
use quorate_protocol::{Alarm, AlarmCause, Epoch, Id};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Default, Serialize, Deserialize)]
pub(in crate::state) struct Tail {
    #[serde(with = "V1")]
    pub epochs: Vec<Arc<Epoch>>,
    /// The oldest first.
    pub events: Vec<Event>,
}

impl Tail {
    pub fn bytes(&self) -> u64 {
        let size = postcard::ser_flavors::Size::default();
        postcard::serialize_with_flavor(self, size).expect("it serialises") as u64
    }
}

#[derive(Serialize, Deserialize)]
pub(in crate::state) enum Event {
    Decision {
        slot: crate::state::Slot,
        epoch: u64,
        /// Present if its committee no longer keeps that epoch.
        freed: Option<u32>,
        id: Id,
        #[serde(with = "V1")]
        outcome: Outcome,
    },
    Activation {
        epoch: u32,
        parent: Option<u32>,
    },
    Proposal {
        parent: u32,
        next: Option<u32>,
        id: Id,
        #[serde(with = "V1")]
        outcome: Outcome,
        alarm: Option<RaisedAlarm>,
    },
    Report {
        epoch: u32,
        stolen: quorate_crypto::PublicKey,
        reporter: quorate_crypto::PublicKey,
    },
    FoldedProposal {
        parent: u32,
        added: Arc<[quorate_crypto::PublicKey]>,
        id: Id,
        #[serde(with = "V1")]
        outcome: Outcome,
        alarm: Option<RaisedAlarm>,
    },
}

#[derive(Serialize, Deserialize)]
pub(in crate::state) struct RaisedAlarm(#[serde(with = "StoredAlarm")] pub Alarm);

#[derive(Serialize, Deserialize)]
#[serde(remote = "Alarm")]
struct StoredAlarm {
    #[serde(with = "Cause")]
    cause: AlarmCause,
    #[serde(with = "Lock")]
    lock: LockView,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "AlarmCause")]
enum Cause {
    Recovery,
    Waiting,
    Veto,
    Interrupted,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "LockView")]
struct Lock {
    recovery: bool,
    delay_ms: u64,
    approved_ms: Option<u64>,
    veto_weight: u32,
    veto_needed: u32,
}
