//! What a client and an operator are told while clocks disagree.

use crate::{Millis, NodeId, Unknown};

/// The clocks of some nodes, no majority of which agrees. A node that is not heard has none.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Dispute(pub Vec<(NodeId, Option<Millis>)>);

impl Dispute {
    fn nodes(&self, fits: impl Fn(Option<Millis>) -> bool) -> Vec<NodeId> {
        self.0.iter().filter(|(_, clock)| fits(*clock)).map(|(node, _)| *node).collect()
    }

    /// Why a request waits that is late from `limit_ms` on.
    pub fn about(&self, limit_ms: Millis) -> Unknown {
        Unknown::WaitingForClocks {
            ahead: self.nodes(|it| it.is_some_and(|ms| ms >= limit_ms)),
            behind: self.nodes(|it| it.is_some_and(|ms| ms < limit_ms)),
            unheard: self.nodes(|it| it.is_none()),
        }
    }

    /// Gives each clock's distance from `own_ms`, and the way out.
    pub fn describe(&self, own_ms: Millis) -> String {
        let offsets = Vec::from_iter(self.0.iter().filter_map(|(node, clock)| {
            Some(format!("node {node} {:+.1} s", ((*clock)? as f64 - own_ms as f64) / 1000.0))
        }));
        format!("{}; {}", offsets.join(", "), way_out(&self.nodes(|it| it.is_none())))
    }
}

pub(crate) fn way_out(unheard: &[NodeId]) -> String {
    match unheard {
        [] => "correct the wrong clocks".into(),
        nodes => format!("correct the wrong clocks, or start nodes {nodes:?}"),
    }
}
