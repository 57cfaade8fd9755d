//! The reports of stolen keys that a watch has had no event of.
//!
//! The history holds no reports. Those that stand can be read, and an epoch names those that froze it.
//! Of any other that has been settled, the chain shows only that there may have been one.

use super::catch_up::about_epoch;
use super::{Missing, Reads, Source};
use quorate_protocol::reply::{Change, Event};
use quorate_protocol::{Cursor, Epoch, Failure, Name, Refusal, Reports};

/// The signed reports that stand, as events of the live epoch.
pub(super) async fn standing(
    client: &Reads<impl Source>,
    committee: Name,
    at: Cursor,
) -> Result<Vec<Event>, Failure> {
    let Reports { epoch, keys, .. } = match client.reports(committee).await {
        // The watch's other reads tell of these.
        Err(Failure::Refused(Refusal::NoSuchCommittee | Refusal::Unrecognized { .. })) => {
            return Ok(Vec::new());
        }
        read => read?,
    };
    let signed = keys.iter().filter_map(|it| Some((*it.key.key()?, &it.by)));
    let changes = signed.flat_map(|(stolen, by)| {
        by.iter().map(move |&reporter| Change::Reported { stolen, reporter })
    });
    Ok(changes.map(|change| about_epoch(at, &epoch, change)).collect())
}

/// Those that made `epoch`, as events of its parent.
pub(super) fn that_froze(parent: &Epoch, epoch: &Epoch, at: Cursor) -> Vec<Event> {
    let reported =
        epoch.config().reported.iter().filter(|it| Some(*it) != parent.config().reported.as_ref());
    let changes = reported
        .flat_map(|it| it.by.iter().map(|&reporter| Change::Reported { stolen: it.key, reporter }));
    changes.map(|change| about_epoch(at, parent, change)).collect()
}

/// Present if `epoch` pardons or revokes a key, other than the one whose reports the chain names.
pub(super) fn settled_by(parent: &Epoch, epoch: &Epoch) -> Option<Missing> {
    let (old, new) = (parent.config(), epoch.config());
    let named = old.reported.as_ref().map(|it| &it.key);
    let pardon = new.pardon.iter().filter(|it| it.epoch == epoch.number());
    let pardoned = pardon.flat_map(|it| &it.keys).map(|it| it.key());
    // A full list stands for every key that leaves.
    let leavers = old.holders().map(|(_, key)| key).filter(|key| epoch.has_revoked(key));
    let revoked = new.revoked.difference(&old.revoked).chain(leavers).map(Some);
    let is_other = pardoned.chain(revoked).any(|key| key.is_none() || key != named);
    is_other.then(|| Missing::Reports { committee: epoch.committee(), epoch: epoch.number() })
}
