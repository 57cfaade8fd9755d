//! Nodes that must not be believed: copies, earlier starts, and founders that begin again.
