//! A ticket holds all that the server needs to know about an unanswered request, so that it keeps
//! no table of them.

use crate::Ticket;

const SESSION_BITS: u32 = 21;
const WEIGHT_BITS: u32 = 10;

pub(crate) const SESSION_IDS: u32 = 1 << SESSION_BITS;
pub(crate) const MAX_WEIGHT: u32 = (1 << WEIGHT_BITS) - 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct TicketFields {
    pub session: u32,
    /// The client's name for the request.
    pub tag: u32,
    pub weight: u32,
    /// Whether it is counted as waiting rather than in flight.
    pub waits: bool,
}

impl From<TicketFields> for Ticket {
    fn from(TicketFields { session, tag, weight, waits }: TicketFields) -> Self {
        let high = (session << WEIGHT_BITS | weight) << 1 | u32::from(waits);
        u64::from(high) << 32 | u64::from(tag)
    }
}

impl From<Ticket> for TicketFields {
    fn from(ticket: Ticket) -> Self {
        let high = (ticket >> 32) as u32;
        Self {
            session: high >> (WEIGHT_BITS + 1),
            tag: ticket as u32,
            weight: high >> 1 & MAX_WEIGHT,
            waits: high & 1 == 1,
        }
    }
}
