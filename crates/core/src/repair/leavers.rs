//! A replica that its shard has left may have the last good copy of a record.
//!
//! It is asked each time that it asks for leave to drop its copy. It has no say in a round's verdict,
//! since its log may be short, or one that the shard has lost.

use super::errand::{Lack, MAX_ASKED};
use super::last_resort::lacked_by_all;
use super::{Repairs, ask};
use crate::Stop;
use crate::host::Host;
use crate::shard::{Group, Shards};
use quorate_protocol::NodeId;
use quorate_store::Want;

/// What this node's repairs need of a leaver's copy.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    Nothing,
    /// The leaver may have an entry that it cannot lend, for want of a proof that its log is the same.
    SetAside,
    /// The leaver may yet lend something.
    Kept,
}

impl Repairs {
    pub fn borrow_from_leaver(
        &mut self,
        host: &mut Host,
        shards: &Shards,
        leaver: NodeId,
        group: Group,
    ) -> Result<Need, Stop> {
        self.backfills.note_leaver(group, leaver);
        let wants = host.disk.store.wants().into_iter().filter(|(id, _)| *id == group.id());
        let mut wants = Vec::from_iter(
            wants.map(|(_, want)| (self.errands.lack_of(leaver, &(group, want.clone())), want)),
        );
        let needs = wants.iter().map(|(lack, want)| need(want, *lack));
        // A start forgets the damage that was found before it.
        let may_want_more =
            host.disk.store.is_inspecting() || host.disk.store.health().scrub_passes == 0;
        let most = needs.chain(may_want_more.then_some(Need::Kept)).max();
        // The wants that the leaver has not answered come first.
        wants.sort();
        for (_, want) in wants.into_iter().take(MAX_ASKED) {
            ask(host, shards, leaver, group, want)?;
        }
        Ok(most.unwrap_or(Need::Nothing))
    }
}

/// What one want needs of a leaver's copy. `lack` is the leaver's answer, if it has given one.
fn need(want: &Want, lack: Option<Lack>) -> Need {
    // The leaver's log may yet supply the later entries, or those from which a file is computed again.
    let is_about_all = !want.entries().is_empty() && lacked_by_all(want) == want.entries();
    match lack.filter(|_| is_about_all) {
        None => Need::Kept,
        Some(Lack::Other) if want.needs_same_log_through().is_some() => Need::SetAside,
        Some(_) => Need::Nothing,
    }
}
