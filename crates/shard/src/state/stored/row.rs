//! A decision in version 2: its archive record, behind the key that it has there.
//!
//! ```text
//! row    = id:40 slot:u32 length:u16 record
//! record = 2 body
//! ```

use super::DECISION;
use crate::state::decision::Decision;
use crate::state::votes::Votes;
use crate::state::{OutcomeNumber, Serial, Slot};
use quorate_protocol::reply::Outcome;
use quorate_protocol::stored::{Unreadable, V2};
use quorate_protocol::{Id, Quorum};
use serde::{Deserialize, Serialize};

const HEADER_BYTES: usize = size_of::<Id>() + 4 + 2;

#[derive(Serialize, Deserialize)]
struct Body<'a> {
    /// Zero if it has none: it is open or held, or was archived by the rules of version 1.
    outcome_number: u64,
    serial: Serial,
    opened_at: u64,
    epoch: u64,
    opener: u16,
    opened_before_submit_by_ms: u64,
    deadline_after_submit_by_ms: u64,
    #[serde(with = "V2")]
    outcome: Outcome,
    approvals: u32,
    rejections: u32,
    #[serde(with = "V2")]
    quorum: Quorum,
    #[serde(with = "serde_bytes")]
    votes: &'a [u8],
}

pub(super) fn encode_record(decision: &Decision, outcome_number: OutcomeNumber, to: &mut Vec<u8>) {
    let Decision { serial, opened_at, epoch, opener, outcome, approvals, rejections, .. } =
        *decision;
    let submit_by_ms = decision.id.submit_by_ms();
    let body = Body {
        outcome_number,
        serial,
        opened_at,
        epoch,
        opener,
        opened_before_submit_by_ms: submit_by_ms.wrapping_sub(decision.opened_ms),
        deadline_after_submit_by_ms: decision.deadline_ms.wrapping_sub(submit_by_ms),
        outcome,
        approvals,
        rejections,
        quorum: decision.quorum,
        votes: decision.votes.as_bytes(),
    };
    to.push(DECISION);
    postcard::to_io(&body, to).expect("stored values serialise");
}

pub(super) fn decode_body(slot: Slot, id: &Id, body: &[u8]) -> Result<Decision, Unreadable> {
    let body: Body<'_> = postcard::from_bytes(body)?;
    let Body { serial, opened_at, epoch, opener, outcome, approvals, rejections, quorum, .. } =
        body;
    Ok(Decision {
        approvals,
        rejections,
        quorum,
        outcome,
        opener,
        slot,
        epoch,
        ledger_position: 0,
        opened_at,
        votes: Votes::from_bytes(body.votes),
        serial,
        id: *id,
        opened_ms: id.submit_by_ms().wrapping_sub(body.opened_before_submit_by_ms),
        deadline_ms: id.submit_by_ms().wrapping_add(body.deadline_after_submit_by_ms),
    })
}

#[derive(Clone, Copy)]
pub(in crate::state) struct Row<'a> {
    id: Id,
    slot: Slot,
    bytes: &'a [u8],
}

impl<'a> Row<'a> {
    pub fn encode(decision: &Decision, outcome_number: OutcomeNumber, to: &mut Vec<u8>) {
        Self::write(decision.slot, &decision.id, to, |to| {
            encode_record(decision, outcome_number, to)
        });
    }

    /// Makes a row of a record from the archive.
    pub fn wrap(slot: Slot, id: &Id, record: &[u8], to: &mut Vec<u8>) {
        Self::write(slot, id, to, |to| to.extend_from_slice(record));
    }

    /// None for a proposal, and for a decision that the rules of version 1 archived.
    pub fn outcome_number_in(record: &[u8]) -> Option<OutcomeNumber> {
        let [DECISION, body @ ..] = record else { return None };
        postcard::from_bytes(body).ok().filter(|number| *number > 0)
    }

    fn write(slot: Slot, id: &Id, to: &mut Vec<u8>, record: impl FnOnce(&mut Vec<u8>)) {
        to.extend_from_slice(&id.0);
        to.extend_from_slice(&slot.0.to_le_bytes());
        to.extend_from_slice(&[0; 2]);
        let start = to.len();
        record(to);
        let length = u16::try_from(to.len() - start).expect("a thousand votes take under 13 KB");
        to[start - 2..start].copy_from_slice(&length.to_le_bytes());
    }

    /// The whole rows at the start of `bytes`.
    pub fn all_in(mut bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let (id, after_id) = bytes.split_first_chunk()?;
            let (slot, after_slot) = after_id.split_first_chunk()?;
            let length = usize::from(u16::from_le_bytes(*after_slot.first_chunk()?));
            let row;
            (row, bytes) = bytes.split_at_checked(HEADER_BYTES + length)?;
            Some(Self { id: Id(*id), slot: Slot(u32::from_le_bytes(*slot)), bytes: row })
        })
    }

    pub fn decode_all(bytes: &[u8]) -> Result<Vec<Decision>, Unreadable> {
        if Row::all_in(bytes).map(|row| row.bytes.len()).sum::<usize>() != bytes.len() {
            return Err(postcard::Error::DeserializeUnexpectedEnd.into());
        }
        Row::all_in(bytes).map(|row| row.decode()).collect()
    }

    pub fn id(&self) -> &Id {
        &self.id
    }

    pub fn slot(&self) -> Slot {
        self.slot
    }

    pub fn as_bytes(&self) -> &'a [u8] {
        self.bytes
    }

    pub fn record(&self) -> &'a [u8] {
        &self.bytes[HEADER_BYTES..]
    }

    pub fn decode(&self) -> Result<Decision, Unreadable> {
        match self.record() {
            [DECISION, body @ ..] => decode_body(self.slot, &self.id, body),
            _ => Err(Unreadable::NoVersion),
        }
    }
}
