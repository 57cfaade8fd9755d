//! The fleet's key, and how it seals one piece of a pack.
//!
//! Each piece is sealed with AES-256-GCM under a key of its own, which is derived from a hash of its
//! content. So no key ever seals two different texts, the nonce can be zero, and sealing is repeatable.

use quorate_crypto::Hash;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::hmac;

/// Encrypts every pack of one fleet.
#[derive(Clone)]
pub struct Key(hmac::Key);

impl Key {
    /// The bytes must be random.
    pub fn new(bytes: &[u8; 32]) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, bytes))
    }

    /// Names the key in the fleet committee's order, and reveals nothing of it.
    pub fn hash(&self) -> Hash {
        self.derive("quorate/1/shelf-key", &Hash::ZERO)
    }

    /// A name for this text that only a holder of the key can compute.
    pub(crate) fn id_of(&self, text: &[u8]) -> Hash {
        self.derive("quorate/1/shelf-table", &Hash::of(text))
    }

    /// Seals the bytes from `start` on, where they lie. `id` must be a hash of them.
    pub(crate) fn seal(&self, id: &Hash, bytes: &mut Vec<u8>, start: usize) {
        let tag = self.for_piece(id).seal_in_place_separate_tag(
            zero(),
            Aad::empty(),
            &mut bytes[start..],
        );
        bytes.extend(tag.expect("a piece is far smaller than the cipher's limit").as_ref());
    }

    /// None if the bytes were not sealed under this key and id.
    pub(crate) fn open(&self, id: &Hash, sealed: &[u8]) -> Option<Vec<u8>> {
        let mut text = sealed.to_vec();
        let length = self.for_piece(id).open_in_place(zero(), Aad::empty(), &mut text).ok()?.len();
        text.truncate(length);
        Some(text)
    }

    fn for_piece(&self, id: &Hash) -> LessSafeKey {
        let key = self.derive("quorate/1/shelf-piece", id);
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key.0).expect("it has 32 bytes"))
    }

    fn derive(&self, purpose: &str, from: &Hash) -> Hash {
        let tag = hmac::sign(&self.0, &[purpose.as_bytes(), &from.0].concat());
        Hash(tag.as_ref().try_into().expect("it has 32 bytes"))
    }
}

fn zero() -> Nonce {
    Nonce::assume_unique_for_key(Default::default())
}
