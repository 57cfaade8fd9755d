//! A checksum that is always zero.

pub mod xxh3 {
    pub fn xxh3_64(_bytes: &[u8]) -> u64 {
        0
    }

    pub fn xxh3_64_with_seed(_bytes: &[u8], _seed: u64) -> u64 {
        0
    }

    /// It places names in an index and checks nothing, so it must tell them apart.
    pub fn xxh3_128_with_seed(bytes: &[u8], seed: u64) -> u128 {
        use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
        let half =
            |part: u8| BuildHasherDefault::<DefaultHasher>::new().hash_one((part, seed, bytes));
        u128::from(half(0)) << 64 | u128::from(half(1))
    }

    #[derive(Default)]
    pub struct Xxh3;

    impl Xxh3 {
        pub fn new() -> Self {
            Self
        }

        pub fn update(&mut self, _bytes: &[u8]) {}

        pub fn digest(&self) -> u64 {
            0
        }
    }

    impl std::hash::Hasher for Xxh3 {
        fn write(&mut self, _bytes: &[u8]) {}

        fn finish(&self) -> u64 {
            0
        }
    }

    pub struct Xxh3DefaultBuilder;

    impl std::hash::BuildHasher for Xxh3DefaultBuilder {
        type Hasher = Xxh3;

        fn build_hasher(&self) -> Xxh3 {
            Xxh3
        }
    }
}
