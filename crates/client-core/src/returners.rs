//! A full list of revoked keys stands for every key without a seat, so no such key may come back.

use crate::{Committee, Error, Reader, Service};
use foldhash::HashSet;
use quorate_crypto::PublicKey;
use quorate_protocol::{Epoch, MAX_REVOKED};

impl<S: Service> Reader<S> {
    /// Fails if `next` seats a key that a full list stands for. The service refuses that too, but a node
    /// of release 0.5.0 does not, and nobody should sign what is of no use.
    pub async fn check_added_keys(&self, committee: &Committee, next: &Epoch) -> Result<(), Error> {
        self.returner(committee, next).await?.map_or(Ok(()), |why| Err(Error::Invalid(why)))
    }

    /// The same, for a caller that must tell such a key from a chain that does not verify. It gives the reason.
    pub async fn returner(
        &self,
        committee: &Committee,
        next: &Epoch,
    ) -> Result<Option<String>, Error> {
        let is_full = |it: &Epoch| it.config().revoked.len() == MAX_REVOKED;
        if !is_full(next) || next.number() == 1 {
            return Ok(None);
        }
        let parent = self.epoch(committee, next.number() - 1).await?;
        let added = Vec::from_iter(next.config().holders().filter(|it| !parent.holds(it.1)));
        if added.is_empty() {
            return Ok(None);
        }
        let earlier = self.ancestors(parent.clone(), 1).await?;
        let keys = earlier.iter().flat_map(|it| it.keys()).chain(parent.keys());
        let seen = HashSet::from_iter(keys.map(PublicKey::identity));
        let found = added.iter().find(|(_, key)| seen.contains(key.identity()));
        Ok(found.map(|(name, _)| {
            format!(
                "the key of {name} has left, and counts as revoked since the list of those is full; \
                 it can never have a seat again"
            )
        }))
    }
}
