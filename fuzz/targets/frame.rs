//! A frame from a peer, with consensus, witness and forwarded messages. The target `core`
//! acts on them.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    quorate_fuzz::decode::<quorate_core::Frame>(input);
});
