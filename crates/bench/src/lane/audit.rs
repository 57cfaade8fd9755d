//! After the load and the faults: is everything that was acknowledged still there?

use super::lists::List;
use super::{Lane, Task};
use crate::measures::Count;
use crate::{Micros, SECOND};
use quorate_protocol::{Subject, reply::NetworkView};
use rand::seq::{IndexedRandom, IteratorRandom};

const ROSTER_LIFE: Micros = 20 * SECOND;
/// Each committee's live epoch is read on this many nodes.
const NODES_PER_COMMITTEE: usize = 3;
/// Chains, certificates and histories that each lane reads.
const PROOFS: usize = 32;

impl Lane<'_> {
    /// The fleet may change during a run. The read-back starts from the `last` roster.
    pub(super) fn handle_roster(&mut self, view: &NetworkView, last: bool) {
        let ids = view.nodes.iter().map(|node| node.id);
        self.nodes = ids.filter(|id| !view.written_off.contains(id)).collect();
        self.observer.retention(view.retention_ms);
        self.roster_due = self.now + ROSTER_LIFE;
        if last {
            // A real reader must not take this from the service. Here it is the proofs that are
            // under test, and nodes that joined after the cluster file was read sign them too.
            self.observer.network.trust.nodes.extend(view.nodes.iter().map(|node| node.key));
            self.start_read_back();
        }
    }

    fn start_read_back(&mut self) {
        let nodes = &self.nodes;
        for &committee in self.committees.keys() {
            let some = nodes.choose_multiple(&mut self.rng, NODES_PER_COMMITTEE);
            self.backlog.extend(some.map(|&node| (Task::Committee(committee), Some(node))));
        }
        let mut longest: Vec<_> = self.committees.iter().collect();
        longest.sort_by_key(|&(number, it)| (std::cmp::Reverse(it.chain.len()), number));
        let longest = longest.into_iter().take(PROOFS).map(|(&number, _)| number);
        let chains = longest.clone().map(Task::Chain);
        let lists = longest
            .filter(|&it| self.plan.layout.workload.list_share > 0.0 && self.knows_every_item(it));
        let histories: Vec<_> = lists.map(|number| Task::List(number, List::ReadBack)).collect();

        let (items, rng) = (self.items.iter(), &mut self.rng);
        let decisions =
            items.clone().filter(|(_, it)| it.accepted && it.subject() == Subject::Decision);
        let certificates =
            decisions.map(|(slot, _)| Task::Certificate(slot)).choose_multiple(rng, PROOFS);
        let mut tasks: Vec<_> = chains.chain(histories).chain(certificates).collect();
        let mut again = Vec::new();
        for (slot, item) in items {
            // One that was refused is read too: it must not exist.
            tasks.push(Task::Item(slot));
            tasks.extend(item.reference.as_ref().map(|_| Task::Referenced(slot)));
            again.extend((item.accepted && item.request.is_some()).then_some(slot));
        }
        for slot in again {
            self.items[slot].submissions += 1;
            tasks.push(Task::Submit(slot));
        }
        self.backlog.extend(tasks.into_iter().map(|task| (task, nodes.choose(rng).copied())));
        self.measures.count(Count::ReadBack, self.backlog.len() as u64);
    }
}
