//! How a proposal says that a key is stolen, where its epoch cannot yet revoke that key.
//!
//! A freeze that changes anything else waits out a time lock, and some committees cannot drop a key at all. So the
//! key is named in the proposal's nonce. That is signed, stays in the chain once the proposal has executed, and
//! means nothing to the service or to an older client. `journal/rules/thaws.md` has the other options.

use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::{Epoch, MAX_REVOKED, Nonce, Terms};

const TAG: &[u8; 8] = b"accuses:";

/// The proposal's times still tell it from an earlier one.
pub fn nonce(key: &PublicKey) -> Nonce {
    let (mut nonce, hash) = (Nonce::ZERO, Hash::of(key.to_string().as_bytes()));
    let (tag, fingerprint) = nonce.0.split_at_mut(TAG.len());
    tag.copy_from_slice(TAG);
    fingerprint.copy_from_slice(&hash.0[..fingerprint.len()]);
    nonce
}

fn is_made(terms: &Terms) -> bool {
    terms.nonce.0.starts_with(TAG)
}

pub fn names(terms: &Terms, key: &PublicKey) -> bool {
    is_made(terms) && terms.nonce == nonce(key)
}

/// Whether it accuses a key that `epoch` has not revoked.
pub fn stands(terms: &Terms, epoch: &Epoch) -> bool {
    let listed = &epoch.config().revoked;
    match listed.len() {
        // Once the list is full, every key without a seat is revoked.
        MAX_REVOKED => epoch.keys().any(|key| names(terms, key)),
        _ => is_made(terms) && !listed.iter().any(|key| names(terms, key)),
    }
}

pub fn names_another(terms: &Terms, key: &PublicKey) -> bool {
    is_made(terms) && !names(terms, key)
}

/// The line of a review, if a proposal to replace `parent` accuses a key.
pub fn fact(terms: &Terms, parent: &Epoch) -> Option<(&'static str, String)> {
    is_made(terms).then(|| {
        let seat = parent.config().holders().find(|(_, key)| names(terms, key));
        let whose = seat.map_or("a key with no seat".into(), |(name, _)| format!("{name}'s key"));
        ("accuses", format!("{whose}, so a thaw is refused until that is revoked"))
    })
}
