//! How many requests of each credential wait for a round of the fleet.

use super::pages::Reader;
use quorate_protocol::Verified;
use std::collections::BTreeMap;

/// No count is zero.
#[derive(Default)]
pub(super) struct Waiting(BTreeMap<Reader, usize>);

impl Waiting {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of(&self, reader: Reader) -> usize {
        self.0.get(&reader).copied().unwrap_or(0)
    }

    pub fn add(&mut self, request: &Verified) {
        *self.0.entry(request.reader()).or_default() += 1;
    }

    pub fn remove(&mut self, request: &Verified) {
        let count = self.0.get_mut(&request.reader()).expect("it was added");
        *count -= 1;
        if *count == 0 {
            self.0.remove(&request.reader());
        }
    }
}
