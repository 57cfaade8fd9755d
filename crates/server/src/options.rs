//! What a server is started with.

use crate::{Pressure, Responder, Security, ServerLimits, Waits};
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
    /// The one through which the backend answers. The server runs on its fronts.
    pub responder: Responder,
    /// The backend keeps this up to date.
    pub pressure: Pressure,
    /// What `/metrics` shows of waits. The backend adds its own.
    pub waits: Waits,
}
