//! The calls that stop a stolen key.

use crate::Client;
use crate::client::ask;
use quorate_protocol::reply::ProposalView;
use quorate_protocol::{Approved, Failure, Name, Reply, Report, Reports, Request};

impl Client {
    /// Reports that a key is stolen. The reply has the live epoch, which is frozen if there are now enough.
    ///
    /// That is the node's word, which [`Client::chain`] proves. A report that was signed before the
    /// committee's last pardon is refused as stale. One that names a pardon which a restore lost is
    /// refused too, so sign it again for the live epoch.
    pub async fn report(&self, report: Report) -> Result<Reports, Failure> {
        ask!(self, Request::Report(Box::new(report)), Reply::Reports(reports) => *reports)
    }

    /// The reports that stand, each of which a thaw must [settle](quorate_protocol::Epoch::settlement).
    pub async fn reports(&self, committee: Name) -> Result<Reports, Failure> {
        ask!(self, Request::Reports { committee }, Reply::Reports(reports) => *reports)
    }

    /// Submits a proposal with all its approvals, so that nobody can withdraw, reject or crowd it out.
    ///
    /// It executes or begins its wait. But if it was sent before, the reply says how it stands: check its outcome.
    pub async fn enact(&self, approved: Approved) -> Result<ProposalView, Failure> {
        ask!(self, Request::Enact(Box::new(approved)), Reply::Proposal(view) => *view)
    }
}
