//! What a server is started with.

use crate::{Responder, Security, ServerLimits};
use quorate_crypto::{BulkVerifier, Hash};
use quorate_protocol::NodeId;
use std::sync::Arc;

/// How a [`Server`](crate::Server) is set up.
pub struct Options {
    /// This node's number.
    pub node: NodeId,
    /// A client that names another is turned away.
    pub network: Hash,
    /// TLS and credentials.
    pub security: Security,
    /// The ceilings on clients.
    pub limits: ServerLimits,
    /// Checks the signatures of requests.
    pub verifier: Arc<BulkVerifier>,
    /// The one through which the backend answers.
    pub responder: Responder,
}
