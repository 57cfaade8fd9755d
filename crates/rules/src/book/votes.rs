//! The votes that a decision has counted.
//!
//! Every replica does this for every vote, and saves it at every checkpoint. So the votes are kept
//! as the bytes that a checkpoint holds, behind a filter that spares reading them for a new voter.

use crate::{Choice, Seat};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Counted {
    pub seat: Seat,
    pub choice: Choice,
    /// How many entries after the open its signature stands in the log.
    pub offset: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Votes {
    /// Bit `seat % 64` is set for each vote.
    filter: u64,
    #[serde(with = "serde_bytes")]
    encoded: Vec<u8>,
}

impl Votes {
    pub fn with_room_for(votes: usize) -> Self {
        Self { filter: 0, encoded: Vec::with_capacity(votes * 4) }
    }

    pub fn push(&mut self, vote: Counted) {
        self.filter |= 1 << (vote.seat % 64);
        self.encoded = postcard::to_extend(&vote, std::mem::take(&mut self.encoded))
            .expect("a vote serialises");
    }

    /// In the order they were counted.
    pub fn iter(&self) -> impl Iterator<Item = Counted> {
        let mut rest = &self.encoded[..];
        std::iter::from_fn(move || {
            let (vote, after) = postcard::take_from_bytes(rest).ok()?;
            rest = after;
            Some(vote)
        })
    }

    /// The seat's vote, or its withdrawal: an opener who has voted may still withdraw.
    pub fn choice_of(&self, seat: Seat, withdrawal: bool) -> Option<Choice> {
        if self.filter & 1 << (seat % 64) == 0 {
            return None;
        }
        let is_it =
            |vote: &Counted| vote.seat == seat && (vote.choice == Choice::Withdraw) == withdrawal;
        self.iter().find(is_it).map(|vote| vote.choice)
    }
}
