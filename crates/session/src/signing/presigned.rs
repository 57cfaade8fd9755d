//! Lets a key sign the items of many committees with one signature.
//!
//! A wallet takes a person's touch for each signature, and a revocation may cover thousands of committees.
//! So the key first signs one [`Batch`] of every message that it is about to be asked for. The items then
//! go their usual way, and find their signatures here. Any other message still goes to the key.

use super::{Act, Signable};
use crate::Session;
use anyhow::Result;
use quorate_crypto::{Batch, PublicKey, Signature};
use quorate_keys::Signer;
use quorate_protocol::Endorsement;
use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};

/// A key that is not in memory, with the messages that it has signed in batches.
pub(crate) struct Presigned {
    key: Arc<dyn Signer>,
    signatures: Mutex<HashMap<Vec<u8>, Signature>>,
}

impl Presigned {
    pub fn new(key: Arc<dyn Signer>) -> Self {
        Self { key, signatures: Mutex::default() }
    }

    fn signatures(&self) -> MutexGuard<'_, HashMap<Vec<u8>, Signature>> {
        self.signatures.lock().expect("no holder of this lock panics")
    }

    fn sign_together(&self, items: &[Signable]) -> Result<()> {
        let key = self.public_key();
        let (mut committees, mut messages) = (BTreeSet::new(), BTreeSet::new());
        for item in items.iter().filter(|it| it.may_sign(&key).is_ok()) {
            let message = item.message(key);
            if !item.signed_by().contains(&key) && !self.signatures().contains_key(&message) {
                committees.insert(item.epoch.committee());
                messages.insert(message);
            }
        }
        // A wallet shows what a lone item does, and only the root of a batch.
        if committees.len() < 2 {
            return Ok(());
        }
        for messages in Vec::from_iter(messages).chunks(Batch::MAX_MESSAGES) {
            let batch = Batch::new(messages)?;
            let over_root = self.key.sign(&batch.message())?;
            let signed = |(nth, message): (usize, &Vec<u8>)| {
                (message.clone(), batch.signature_for(nth, &over_root))
            };
            self.signatures().extend(messages.iter().enumerate().map(signed));
        }
        Ok(())
    }
}

impl Signer for Presigned {
    fn public_key(&self) -> PublicKey {
        self.key.public_key()
    }

    fn sign(&self, message: &[u8]) -> quorate_keys::Result<Signature> {
        self.sign_about(message, None)
    }

    fn sign_about(&self, message: &[u8], open: Option<&[u8]>) -> quorate_keys::Result<Signature> {
        let found = self.signatures().get(message).cloned();
        found.map_or_else(|| self.key.sign_about(message, open), Ok)
    }
}

impl Session {
    /// Whether any of our keys gains by [`Self::presign`].
    pub(crate) fn signs_in_batches(&self) -> bool {
        self.outside_keys().is_ok_and(|it| !it.is_empty())
    }

    /// Has each of our keys that is not in memory sign, at once, all that it can of these items.
    /// Call it only for items that the user has confirmed. Opens and votes on decisions are left out,
    /// since no batch may hold them.
    pub(crate) fn presign<'a>(&self, items: impl IntoIterator<Item = &'a Signable>) -> Result<()> {
        if !self.signs_in_batches() {
            return Ok(());
        }
        let (keys, mut all) = (self.signing_keys()?, Vec::new());
        for item in items {
            match item.act {
                Act::Found | Act::Report { .. } | Act::VoteOnProposal { .. } => {
                    all.push(item.clone())
                }
                Act::Propose { .. } if item.signatures.is_empty() => {
                    let proposers =
                        keys.iter().filter(|it| item.approve && item.may_sign(it).is_ok());
                    all.extend(proposers.filter_map(|key| approval_if_proposed_by(item, *key)));
                    all.push(item.clone());
                }
                _ => {}
            }
        }
        self.outside_keys()?.iter().try_for_each(|key| key.sign_together(&all))
    }
}

/// A proposal's id depends on who proposes it, but not on that key's signature.
fn approval_if_proposed_by(proposal: &Signable, key: PublicKey) -> Option<Signable> {
    let signatures = vec![Endorsement { key, signature: Signature::ZERO }];
    Signable { signatures, ..proposal.clone() }.approval(proposal.epoch.clone())
}
