//! A frame from a peer, with consensus, witness and forwarded messages. It is not acted on, because
//! peers are trusted not to lie.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    quorate_fuzz::decode::<quorate_core::Frame>(input);
});
