//! A restored fleet's roster names the lost nodes, so it does not say which nodes share a machine.

use quorate_protocol::fleet::Node;

/// Knows where the nodes of a roster really are.
pub trait Serving {
    /// Who does the work of this entry of a roster.
    fn serving<'a>(&'a self, entry: &'a Node) -> &'a Node;
}
