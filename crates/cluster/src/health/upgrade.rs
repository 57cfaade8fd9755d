//! How far a rolling upgrade has come.

use quorate_protocol::NodeId;
use quorate_protocol::reply::NodeReport;
use serde::Serialize;

/// Some node speaks a higher level than some node is at. The fleet can be healthy meanwhile.
#[derive(Debug, Serialize)]
pub struct Upgrade {
    /// The highest level that any node speaks.
    pub level: u32,
    /// Nodes whose release does not speak it.
    pub behind: Vec<NodeId>,
    /// Some node is at that level, so there is no way back.
    pub is_ordered: bool,
}

impl Upgrade {
    /// The one that is under way, if any.
    pub fn of(reports: &[&NodeReport]) -> Option<Self> {
        let level = reports.iter().map(|it| it.newest_level).max()?;
        reports.iter().any(|it| it.level < level).then(|| Self {
            level,
            behind: reports.iter().filter(|it| it.newest_level < level).map(|it| it.node).collect(),
            is_ordered: reports.iter().any(|it| it.level == level),
        })
    }
}
