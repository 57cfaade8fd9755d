//! Asks the processor for memory that will soon be needed, so that the waits for it overlap.

const LINE_BYTES: usize = 64;
/// Only the start of a large committee's list, or of an entry, is worth asking for.
const MOST_LINES: usize = 6;

pub(crate) fn prefetch<T: ?Sized>(value: &T) {
    prefetch_at_most(value, MOST_LINES);
}

pub(crate) fn prefetch_at_most<T: ?Sized>(value: &T, most_lines: usize) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let lines = (start.addr() % LINE_BYTES + size_of_val(value)).div_ceil(LINE_BYTES);
    for line in 0..lines.min(most_lines) {
        branches::prefetch_read_data::<_, 0>(start.wrapping_add(line * LINE_BYTES));
    }
}
