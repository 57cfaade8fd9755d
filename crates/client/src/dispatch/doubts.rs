//! The writes of which a copy may still be on its way.
//!
//! Such a copy can overtake a refusal. An open meets a frozen committee on its second try; the
//! committee thaws; the first try arrives, and runs. Had the caller been told "refused", it would
//! have opened again and paid twice. So a refusal that can clear settles nothing about these.
//!
//! They are known by their bytes, not their jobs, since a caller who got `Unknown` sends them again.

use bytes::BytesMut;
use foldhash::HashSet;
use quorate_api::encode_request;
use quorate_crypto::Hash;
use quorate_protocol::Request;
use std::mem;

pub(super) struct Doubts {
    newer: HashSet<Hash>,
    older: HashSet<Hash>,
    /// At least this many of the latest are remembered.
    capacity: usize,
}

impl Doubts {
    pub fn new(capacity: usize) -> Self {
        Self { newer: HashSet::default(), older: HashSet::default(), capacity }
    }

    pub fn add(&mut self, request: &Request) {
        if self.newer.len() >= self.capacity {
            self.older = mem::take(&mut self.newer);
        }
        self.newer.extend(digest(request));
    }

    pub fn remove(&mut self, request: &Request) {
        if let Some(digest) = digest(request) {
            self.newer.remove(&digest);
            self.older.remove(&digest);
        }
    }

    pub fn holds(&self, request: &Request) -> bool {
        digest(request).is_some_and(|it| self.newer.contains(&it) || self.older.contains(&it))
    }
}

/// `None` for a request too large to have been sent.
fn digest(request: &Request) -> Option<Hash> {
    encode_request(request, &mut BytesMut::new()).ok().map(|bytes| Hash::of(&bytes))
}
