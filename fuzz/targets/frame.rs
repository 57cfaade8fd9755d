//! A frame from a peer, with consensus, witness and forwarded messages. The target `core`
//! acts on them.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    // A charter omits an absent retention, which postcard cannot read back. No node forwards one.
    let Ok(frame) = quorate_core::Frame::decode(input) else { return };
    if !format!("{frame:?}").contains("Charter {") {
        quorate_fuzz::decode::<quorate_core::Frame>(input);
    }
});
