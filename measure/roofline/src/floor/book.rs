//! A shard's open decisions. The leader and its followers change them by the same two functions.

use crate::system::u32_at;
use crate::world::Id;
use quorate_roofline::prefetch;

/// The id, the committee, the threshold and the opener's seat. A vote's effect is 4 bytes: place and seat.
pub const OPEN_EFFECT: usize = 44;

#[repr(C, align(128))]
pub struct Decision {
    pub id: Id,
    opened_at: u32,
    pub voted: u32,
    pub committee: u16,
    approvals: u8,
    threshold: u8,
    /// How many entries after the open each seat's vote lies, for the certificate.
    offsets: [u16; 32],
}

pub struct Book {
    pub decisions: Vec<Decision>,
    free: Vec<u32>,
    pub ended: i64,
}

impl Book {
    pub fn new() -> Self {
        // Address space, so that decisions never move.
        Self { decisions: Vec::with_capacity(1 << 21), free: vec![], ended: 0 }
    }

    pub fn prefetch(&self, place: u32) {
        if let Some(decision) = self.decisions.get(place as usize) {
            prefetch(decision);
            prefetch(&decision.offsets[31]);
        }
    }

    pub fn open(&mut self, index: u32, effect: &[u8]) -> u32 {
        let (id, committee) = (effect[..40].try_into().unwrap(), u32_at(effect, 40) as u16);
        let decision = Decision {
            id,
            opened_at: index,
            voted: 0,
            committee,
            approvals: 0,
            threshold: effect[42],
            offsets: [0; 32],
        };
        match self.free.pop() {
            Some(place) => {
                self.decisions[place as usize] = decision;
                place
            }
            None => {
                self.decisions.push(decision);
                self.decisions.len() as u32 - 1
            }
        }
    }

    /// Gives the approvals. A decision that ends is encoded once, as 20 bytes and two for each vote.
    pub fn vote(&mut self, index: u32, effect: u32, archive: &mut Vec<u8>) -> u8 {
        let (it, seat) = (&mut self.decisions[(effect >> 8) as usize], effect & 31);
        assert!(it.voted >> seat & 1 == 0, "replicas differ");
        (it.voted, it.approvals) = (it.voted | 1 << seat, it.approvals + 1);
        it.offsets[seat as usize] = (index - it.opened_at) as u16;
        if it.approvals == it.threshold {
            archive.extend_from_slice(&it.id[..14]);
            archive.extend_from_slice(&it.opened_at.to_le_bytes());
            archive.extend_from_slice(&it.committee.to_le_bytes());
            let mut seats = it.voted;
            while seats != 0 {
                archive
                    .extend_from_slice(&it.offsets[seats.trailing_zeros() as usize].to_le_bytes());
                seats &= seats - 1;
            }
            self.free.push(effect >> 8);
            self.ended += 1;
        }
        it.approvals
    }

    /// Votes come first in an entry, and then opens.
    pub fn apply(&mut self, index: u32, votes: &[u8], opens: &[u8], archive: &mut Vec<u8>) {
        let votes = votes.as_chunks().0.iter().map(|it| u32::from_le_bytes(*it));
        votes.clone().for_each(|it| self.prefetch(it >> 8));
        votes.for_each(|it| _ = self.vote(index, it, archive));
        opens.chunks(OPEN_EFFECT).for_each(|it| _ = self.open(index, it));
    }
}

/// From an id to its place in a book. Only a leader has one. A cell holds four bytes of the id, and the place.
pub struct Index(Vec<(u32, u32)>);

const VACANT: u32 = u32::MAX;

impl Index {
    pub fn new(room: usize) -> Self {
        Self(vec![(0, VACANT); room.next_power_of_two()])
    }

    fn cells(&self, from: u32) -> impl Iterator<Item = usize> + use<> {
        let mask = self.0.len() - 1;
        (from as usize..).map(move |at| at & mask)
    }

    pub fn prefetch(&self, id: &Id) {
        prefetch(&self.0[u32_at(id, 0) as usize & (self.0.len() - 1)])
    }

    /// The cells and places that may be this id's.
    pub fn candidates(&self, id: &Id) -> impl Iterator<Item = (usize, u32)> {
        let tag = u32_at(id, 0);
        let taken = self.cells(tag).take_while(|at| self.0[*at].1 != VACANT);
        taken.filter(move |at| self.0[*at].0 == tag).map(|at| (at, self.0[at].1))
    }

    pub fn insert(&mut self, id: &Id, place: u32) {
        let at = self.cells(u32_at(id, 0)).find(|at| self.0[*at].1 == VACANT).unwrap();
        self.0[at] = (u32_at(id, 0), place);
    }

    pub fn remove(&mut self, mut hole: usize) {
        let mask = self.0.len() - 1;
        for at in self.cells(hole as u32 + 1) {
            let (tag, place) = self.0[at];
            if place == VACANT {
                break;
            }
            if at.wrapping_sub(tag as usize) & mask >= at.wrapping_sub(hole) & mask {
                (self.0[hole], hole) = (self.0[at], at);
            }
        }
        self.0[hole].1 = VACANT;
    }
}
