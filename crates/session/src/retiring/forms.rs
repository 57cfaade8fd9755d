//! One P-256 key has many forms: the plain one, and a passkey at each origin. Its thief has them all,
//! but the service lists a key's seats, and adds up its reports, under the one form that it is given.

use super::Planner;
use anyhow::Result;
use quorate_crypto::{Algorithm, PublicKey};
use quorate_protocol::{Epoch, Name, ShardId};
use std::collections::BTreeMap;
use std::sync::Arc;

pub fn is_same(one: &PublicKey, other: &PublicKey) -> bool {
    one.identity() == other.identity()
}

/// The other forms of a stolen key, and the committees that seat each.
#[derive(Default)]
pub struct OtherForms {
    /// The live epochs that hold each form.
    pub seats: BTreeMap<PublicKey, Vec<Arc<Epoch>>>,
    /// Shards that were not searched.
    pub unreachable: Vec<ShardId>,
}

impl OtherForms {
    /// It reads the list of all committees, so it comes after whatever is urgent.
    pub(crate) async fn find(planner: &Planner<'_>) -> Result<Self> {
        let (old, mut found) = (&planner.goal.old, Self::default());
        if planner.goal.revoke && matches!(old.algorithm(), Algorithm::P256 | Algorithm::Passkey) {
            let all = planner.session.client()?.committees(None).await?;
            found.unreachable = all.unreachable;
            for live in &all.epochs {
                if let Some(form) = live.keys().find(|key| is_same(key, old) && *key != old) {
                    found.seats.entry(*form).or_default().push(live.clone());
                }
            }
        }
        Ok(found)
    }

    /// The committees among those that are not frozen.
    pub fn unstopped(&self) -> impl Iterator<Item = Name> {
        self.seats.values().flatten().filter(|it| !it.config().frozen).map(|it| it.committee())
    }
}
