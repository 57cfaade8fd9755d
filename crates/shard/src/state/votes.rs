//! The votes that a decision has counted.
//!
//! Every replica does this for every vote, and saves it at every checkpoint. So the votes are kept
//! as the bytes that a checkpoint holds, behind a filter that spares reading them for a new voter.

use quorate_protocol::{Choice, MAX_MEMBERS, Seat};

/// From the lowest bit: the choice, the seat and the offset.
const VOTE_BYTES: usize = 7;
const CHOICE_BITS: u32 = 2;
const SEAT_BITS: u32 = 10;
const _: () = assert!(MAX_MEMBERS <= 1 << SEAT_BITS);

#[derive(Clone, Copy)]
pub(super) struct Counted {
    pub seat: Seat,
    pub choice: Choice,
    /// How many entries after the open its signature stands in the log. 44 bits last for centuries.
    pub offset: u64,
}

#[derive(Clone)]
pub(super) struct Votes {
    /// Bit `seat % 64` is set for each vote.
    pub filter: u64,
    pub packed: Vec<u8>,
}

impl Votes {
    pub fn with_room_for(votes: usize) -> Self {
        Self { filter: 0, packed: Vec::with_capacity(votes * VOTE_BYTES) }
    }

    pub fn push(&mut self, Counted { seat, choice, offset }: Counted) {
        self.filter |= 1 << (seat % 64);
        let bits = (offset << SEAT_BITS | u64::from(seat)) << CHOICE_BITS | choice as u64;
        self.packed.extend_from_slice(&bits.to_le_bytes()[..VOTE_BYTES]);
    }

    /// In the order they were counted.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Counted> + ExactSizeIterator {
        self.packed.as_chunks::<VOTE_BYTES>().0.iter().map(|vote| {
            let mut bytes = [0; 8];
            bytes[..VOTE_BYTES].copy_from_slice(vote);
            let bits = u64::from_le_bytes(bytes);
            let choice = match bits % (1 << CHOICE_BITS) {
                1 => Choice::Approve,
                2 => Choice::Reject,
                _ => Choice::Withdraw,
            };
            let rest = bits >> CHOICE_BITS;
            Counted { seat: (rest % (1 << SEAT_BITS)) as Seat, choice, offset: rest >> SEAT_BITS }
        })
    }

    /// The seat's vote, or its withdrawal: an opener who has voted may still withdraw.
    pub fn choice_of(&self, seat: Seat, withdrawal: bool) -> Option<Choice> {
        if self.filter & 1 << (seat % 64) == 0 {
            return None;
        }
        let is_it =
            |vote: &Counted| vote.seat == seat && (vote.choice == Choice::Withdraw) == withdrawal;
        self.iter().rfind(is_it).map(|vote| vote.choice)
    }
}
