//! The gRPC and HTTP front of a node.

mod backend;

pub use backend::{Backend, Metric, Ticket};
