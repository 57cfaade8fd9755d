//! Reading lists. Each read takes the next page of a walk, so pages are read while items come and go.

use super::{Lane, Task};
use crate::Micros;
use crate::measures::{Count, Kind};
use quorate_protocol::{Id, Reply, Request, Topic};
use rand::seq::IndexedRandom;

/// Small, so that most lists have several pages.
const PAGE: u32 = 25;
const READ_BACK_PAGE: u32 = 500;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum List {
    Pending,
    /// The inbox of the member in the first seat.
    Inbox,
    History,
    /// The whole history, to its end.
    ReadBack,
    /// The committees of the member in the first seat.
    Directory,
}

/// For each list, the id after which its next page starts.
#[derive(Default)]
pub struct Walks([Option<Id>; List::Directory as usize]);

impl Lane<'_> {
    pub(super) fn read_a_list(&mut self, committee: u32, due: Micros) {
        let lists = [List::Pending, List::Inbox, List::History, List::Directory];
        let list = *lists.choose(&mut self.rng).expect("there are lists");
        self.send_anywhere(Task::List(committee, list), due, Kind::Read);
    }

    pub(super) fn build_list(&self, number: u32, list: List) -> Request {
        let (layout, state) = (&self.plan.layout, &self.committees[&number]);
        let (committee, key) =
            (layout.name(number), layout.key(state.known().members[0]).public_key());
        let after = state.walks.0.get(list as usize).copied().flatten();
        let pending = |topic| Request::Pending { topic, after, limit: PAGE };
        match list {
            List::Pending => pending(Topic::Committee(committee)),
            List::Inbox => pending(Topic::Inbox { key, shard: state.shard }),
            List::History => Request::History { committee, after, limit: PAGE },
            List::ReadBack => Request::History { committee, after, limit: READ_BACK_PAGE },
            List::Directory => Request::Committees { key: Some(key), after: None, limit: PAGE },
        }
    }

    pub(super) fn handle_list(&mut self, committee: u32, list: List, reply: &Reply) {
        self.measures.count(Count::Pages, 1);
        let Reply::Items(page) = reply else { return };
        self.committee(committee).walks.0[list as usize] = page.next;
        if list == List::ReadBack && page.next.is_some() {
            let via = self.any_node();
            self.backlog.push_back((Task::List(committee, list), via));
        }
    }
}
