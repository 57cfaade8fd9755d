//! A checksum that is always zero.

pub mod xxh3 {
    pub fn xxh3_64(_bytes: &[u8]) -> u64 {
        0
    }

    pub fn xxh3_64_with_seed(_bytes: &[u8], _seed: u64) -> u64 {
        0
    }
}
