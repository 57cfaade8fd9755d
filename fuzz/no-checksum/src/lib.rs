//! A checksum that is always zero.

pub mod xxh3 {
    pub fn xxh3_64(_bytes: &[u8]) -> u64 {
        0
    }

    pub fn xxh3_64_with_seed(_bytes: &[u8], _seed: u64) -> u64 {
        0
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
