//! The JSON of every signed request, through admission and into a shard.

#![no_main]

use quorate_api::json::BatchRequest;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(request) = serde_json::from_slice::<BatchRequest>(input) {
        let text = serde_json::to_vec(&request).unwrap();
        assert_eq!(serde_json::from_slice::<BatchRequest>(&text).unwrap(), request);
        quorate_fuzz::submit(request.into());
    }
});
