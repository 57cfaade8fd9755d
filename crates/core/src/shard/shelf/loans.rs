//! The shelf lends a replica the damaged entries that no peer has, and through it a peer that cannot start.

use super::work::{ShelfJob, Work};
use crate::frame::Message;
use crate::host::Host;
use crate::repair::RepairMessage;
use crate::shard::{Group, Shard};
use crate::{Job, Lane};
use quorate_planted::planted;
use quorate_protocol::NodeId;
use quorate_shelf::{Error, List, Shelf};
use quorate_store::{Supply, Want};

#[derive(Default)]
pub(super) struct Loans {
    is_out: bool,
    /// The last job has left something unsupplied.
    has_failed: bool,
    is_out_for_peer: bool,
}

impl Shard {
    /// Whether the want begins with an entry that is in a pack.
    pub fn has_pack_for(&self, want: &Want) -> bool {
        let is_listed = self.state().shelving().needed().contains(&want.entries().start);
        is_listed && !want.entries().is_empty() && !planted!("repair-ignores-the-shelf")
    }

    /// Asks the shelf for all that the store wants of it. Returns whether that can be counted on.
    pub fn borrow_from_shelf(&mut self, host: &mut Host) -> bool {
        let Some(shelf) = host.shelf.shelf.clone() else { return false };
        if !std::mem::replace(&mut self.shelf.loans.is_out, true) {
            let (group, list) = (self.group(), self.state().shelving().list.clone());
            let own = host.disk.store.wants().into_iter().filter(|it| it.0 == group.id());
            let wants = own.map(|(_, want)| want).filter(|it| self.has_pack_for(it)).collect();
            let work = Work::Lend { wants };
            let job = ShelfJob { group, instance: self.instance, shelf, list, work };
            host.io.outbox.output.jobs.push(Job::of_shelf(Lane::ShelfRead, job));
        }
        !self.shelf.loans.has_failed
    }

    pub(super) fn finish_loan(&mut self, host: &mut Host, lent: Vec<(Want, Supply)>, failed: bool) {
        let group = self.group();
        (self.shelf.loans.is_out, self.shelf.loans.has_failed) = (false, failed);
        // A peer's checkpoint may have replaced the log meanwhile, but no such want outlasts that.
        for (want, supply) in lent {
            host.disk.store.supply(group.id(), &want, supply);
        }
    }

    /// It reads for one peer at a time. Any other asks again.
    pub fn borrow_for_peer(&mut self, host: &mut Host, peer: NodeId, mut wants: Vec<Want>) {
        wants.retain(|it| self.has_pack_for(it));
        let Some(shelf) = host.shelf.shelf.clone().filter(|_| !wants.is_empty()) else { return };
        if !std::mem::replace(&mut self.shelf.loans.is_out_for_peer, true) {
            let (group, list) = (self.group(), self.state().shelving().list.clone());
            let work = Work::LendToPeer { peer, wants };
            let job = ShelfJob { group, instance: self.instance, shelf, list, work };
            host.io.outbox.output.jobs.push(Job::of_shelf(Lane::ShelfRead, job));
        }
    }

    pub(super) fn finish_loan_to(
        &mut self,
        host: &mut Host,
        to: NodeId,
        lent: Vec<(Want, Supply)>,
    ) {
        self.shelf.loans.is_out_for_peer = false;
        for (want, supply) in lent {
            let loan = RepairMessage::LendFromPack(self.group(), want, supply);
            host.io.outbox.send(to, Message::Repair(Box::new(loan)));
        }
    }
}

/// Reads about `room` bytes of what is wanted. A lost pack does not hide the others.
pub(super) fn lend(
    shelf: &Shelf,
    group: Group,
    list: &List,
    wants: Vec<Want>,
    mut room: usize,
) -> (Vec<(Want, Supply)>, Option<Error>) {
    let (mut lent, mut failure) = (Vec::new(), None);
    for want in wants {
        let (mut wanted, mut entries) = (want.entries(), Vec::new());
        while room > 0 && !wanted.is_empty() {
            let read = shelf.entries(group.shard, list, wanted.start, room);
            let read = read.map_err(|why| failure = Some(why)).unwrap_or_default();
            if read.is_empty() {
                break;
            }
            for (entry, _) in read.into_iter().zip(wanted.by_ref()) {
                room = room.saturating_sub(entry.len());
                entries.push(entry);
            }
        }
        lent.extend((!entries.is_empty()).then_some((want, Supply::Entries(entries))));
        if !matches!(failure, None | Some(Error::Lost(_))) {
            break;
        }
    }
    (lent, failure)
}
