//! A row from each lane's table, with all the addresses computed and checked at once.

use super::lanes::{Lanes, MAX_LANES, Word};
use super::point::Row;
use crate::engine::Bytes;
use std::{marker::PhantomData, ptr};

pub struct Picker<'a, L: Lanes> {
    starts: L::Word,
    /// What each length lacks of 2^63.
    slack: L::Word,
    tables: PhantomData<&'a [Row]>,
}

impl<'a, L: Lanes> Picker<'a, L> {
    #[inline(always)]
    pub fn new(cpu: L, tables: [&'a [Row]; MAX_LANES]) -> Self {
        let words = tables.map(|rows| -> Bytes {
            let words = [rows.as_ptr().expose_provenance() as u64, rows.len() as u64, 0, 0];
            bytemuck::must_cast(words.map(u64::to_le))
        });
        let [starts, lengths, ..] = cpu.load(|lane| &words[lane]);
        Self { starts, slack: cpu.splat(1 << 63) - lengths, tables: PhantomData }
    }

    /// Panics if an index is out of bounds. Spare lanes repeat the others.
    #[inline(always)]
    pub fn rows(&self, indexes: L::Word) -> [&'a Row; MAX_LANES] {
        const { assert!(size_of::<Row>() == (1 << 6) + (1 << 5)) };
        let beyond = (indexes | (indexes + self.slack)).has_bit(63);
        assert!(beyond.trailing_zeros() as usize >= L::LANES, "a row beyond its table");
        let addresses = (self.starts + (indexes << 6) + (indexes << 5)).to_array();
        // SAFETY: each is the address of an element of a slice that is borrowed for 'a.
        std::array::from_fn(|lane| unsafe {
            &*ptr::with_exposed_provenance(addresses[lane % L::LANES] as usize)
        })
    }
}

#[cfg(test)]
fn check<L: Lanes>(cpu: L) {
    let all = [Row::IDENTITY; 4 * MAX_LANES];
    for short in 0..L::LANES {
        let tables = std::array::from_fn(|lane| &all[4 * lane..][..4 - usize::from(lane == short)]);
        let picker = Picker::new(cpu, tables);
        let rows = picker.rows(cpu.splat(2));
        assert!((0..MAX_LANES).all(|lane| ptr::eq(rows[lane], &tables[lane % L::LANES][2])));
        for index in [3, 1 << 59, 1 << 63, (1 << 63) + 3, u64::MAX] {
            let pick = std::panic::AssertUnwindSafe(|| picker.rows(cpu.splat(index)));
            assert!(std::panic::catch_unwind(pick).is_err());
        }
    }
}

#[test]
fn no_lane_can_pick_a_row_beyond_its_table() {
    check(super::portable::Portable);
    #[cfg(target_arch = "x86_64")]
    {
        super::avx2::Avx2::detect().into_iter().for_each(check);
        super::ifma::Ifma::detect().into_iter().for_each(check);
    }
}
