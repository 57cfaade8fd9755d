//! Chains and certificates. The fuzzer cannot sign, so whatever verifies must say what the story says.

#![no_main]

use quorate_fuzz::{STORY, Shard, VERIFIER, decode};
use quorate_protocol::proof::{Certificate, Chain, Trust};
use quorate_protocol::{Epoch, Reply};
use std::sync::{Arc, LazyLock};

struct Truth {
    trust: Trust,
    epochs: Vec<Arc<Epoch>>,
    certificate: Box<Certificate>,
}

static TRUTH: LazyLock<Truth> = LazyLock::new(|| {
    let (mut shard, mut epochs, mut found) = (Shard::after_story(), Vec::new(), None);
    let trust = STORY.charter.trust();
    for request in &STORY.next {
        match shard.serve(request) {
            Some(Ok(Reply::Chain(chain))) => {
                chain.verify_any_genesis(&trust).expect("or no mutation of it would get far");
                epochs.extend(chain.links.iter().map(|link| link.epoch().clone()))
            }
            Some(Ok(Reply::Certificate(certificate))) => found = Some(certificate),
            _ => {}
        }
    }
    let certificate = found.unwrap();
    certificate.verify(&trust, &STORY.first, &VERIFIER).expect("as with the chain");
    Truth { trust, epochs, certificate }
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Truth { trust, epochs, certificate: real } = &*TRUTH;
    if let Some(chain) = decode::<Chain>(input) {
        for trusted in [None, Some(&STORY.first)] {
            if chain.verify_unpinned(trust, trusted, &Default::default()).is_ok() {
                assert!(chain.links.iter().all(|link| epochs.contains(link.epoch())));
            }
        }
    }
    if let Some(claim) = decode::<Certificate>(input)
        && let Ok(outcome) = claim.verify(trust, &STORY.first, &VERIFIER)
    {
        assert_eq!(
            (&claim.open, claim.opened_ms, outcome),
            (&real.open, real.opened_ms, real.outcome)
        );
        assert!(real.approvals.iter().all(|approval| claim.approvals.contains(approval)));
    }
});
