//! A closed replica has no list of packs, so its peers read the shelf for it.
//!
//! They may have shelved and dropped the entries after its checkpoint while it was down. It takes only bytes that
//! have its own checksums, so the disk gets back what it had, whatever log the pack is of.

use super::{RepairMessage, Repairs, holders};
use crate::frame::Message;
use crate::host::Host;
use crate::shard::{Group, Shards};
use quorate_planted::planted;
use quorate_protocol::fleet::since;
use quorate_store::Want;

/// Call this with the wants of a closed replica that no holder has supplied from its disk.
pub(super) fn ask(host: &mut Host, shards: &Shards, group: Group, mut wants: Vec<Want>) {
    wants.retain(|it| it.needs_same_log_through().is_none());
    if wants.is_empty()
        || host.level < since::LOANS_FROM_PACKS
        || host.witness.roster().shelf().is_none()
        || planted!("closed-replica-ignores-the-shelf")
    {
        return;
    }
    for holder in holders(host, shards, group) {
        let ask = RepairMessage::AskPacks(group, wants.clone());
        host.io.outbox.send(holder, Message::Repair(Box::new(ask)));
    }
}

impl Repairs {
    pub(super) fn answer_asks_of_packs(&mut self, host: &mut Host, shards: &mut Shards) {
        for (peer, group, wants) in std::mem::take(&mut self.asks_of_packs) {
            if let Some(local) = shards.get_mut(&group.shard).filter(|it| it.group() == group) {
                local.borrow_for_peer(host, peer, wants);
            }
        }
    }
}
